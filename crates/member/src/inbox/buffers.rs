//! Messages that wait for a predecessor, for a status or for room in the sink.

use super::table::Key;
use listcast_group::Sequence;
use listcast_group::delivery::MessageBatch;
use listcast_group::protocol::Message;
use std::collections::{BTreeMap, VecDeque};

/// All messages of a range of sequences.
struct Run {
    through: Sequence,
    messages: VecDeque<Message>,
}

/// What a buffer knows of one sequence.
pub(super) enum Lookup<'a> {
    /// This message is the first from that sequence on.
    Found(&'a Message),
    /// The messages from there up to this sequence were replaced.
    Replaced(Sequence),
    Missing,
}

#[derive(Default)]
pub(super) struct MessageBuffers {
    /// By group and first sequence. The runs of a group are disjoint.
    runs: BTreeMap<(Key, Sequence), Run>,
    byte_count: usize,
}

impl MessageBuffers {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    fn find_run(&self, key: Key, sequence: Sequence) -> Option<(Sequence, &Run)> {
        let (&(_, first), run) = self.runs.range((key, 0)..=(key, sequence)).next_back()?;
        (sequence <= run.through).then_some((first, run))
    }

    /// Returns the first part of `first..=last` that is not buffered.
    pub fn find_missing_range(&self, key: Key, mut first: Sequence, last: Sequence) -> Option<(Sequence, Sequence)> {
        while let Some((_, run)) = self.find_run(key, first) {
            first = run.through.checked_add(1)?;
        }
        let next_run = self.runs.range((key, first)..=(key, Sequence::MAX)).next();
        (first <= last).then(|| (first, next_run.map_or(last, |(&(_, next), _)| last.min(next - 1))))
    }

    /// Adds the parts of `batch` that are after `after` and not yet buffered.
    pub fn insert_batch(&mut self, key: Key, after: Sequence, batch: MessageBatch) {
        let (mut previous, mut messages) = (batch.after.max(after), batch.messages.into_iter().peekable());
        while previous < batch.through
            && let Some((first, through)) = self.find_missing_range(key, previous + 1, batch.through)
        {
            let run_start = self.find_run(key, first - 1).map_or(first, |(start, _)| start);
            let run = self.runs.entry((key, run_start)).or_insert(Run { through, messages: VecDeque::new() });
            (run.through, previous) = (through, first - 1);
            while let Some(message) = messages.next_if(|message| message.sequence <= through) {
                if previous < message.sequence {
                    previous = message.sequence;
                    self.byte_count += message.get_size();
                    run.messages.push_back(message);
                }
            }
            previous = through;
        }
    }

    pub fn find_message(&self, key: Key, sequence: Sequence) -> Lookup<'_> {
        let Some((_, run)) = self.find_run(key, sequence) else { return Lookup::Missing };
        let index = run.messages.partition_point(|message| message.sequence < sequence);
        run.messages.get(index).map_or(Lookup::Replaced(run.through), Lookup::Found)
    }

    /// Drops the messages of a group that follow the missing `sequence`.
    pub fn discard_after(&mut self, key: Key, sequence: Sequence) {
        for (_, run) in self.runs.extract_if((key, sequence)..=(key, Sequence::MAX), |_, _| true) {
            self.byte_count -= run.messages.iter().map(Message::get_size).sum::<usize>();
        }
    }

    /// Drops the messages of a group up to `sequence`.
    pub fn discard_through(&mut self, key: Key, sequence: Sequence) {
        let mut remainder = None;
        for (_, mut run) in self.runs.extract_if((key, 0)..=(key, sequence), |_, _| true) {
            while let Some(message) = run.messages.pop_front_if(|message| message.sequence <= sequence) {
                self.byte_count -= message.get_size();
            }
            remainder = (run.through > sequence).then_some(run);
        }
        // Under its old first sequence, the run would report the dropped messages as replaced after a rewind.
        self.runs.extend(remainder.map(|run| ((key, sequence + 1), run)));
    }
}
