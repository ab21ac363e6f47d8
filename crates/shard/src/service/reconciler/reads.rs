//! Collects the messages of an answer or a repair from memory and from the disk, without waiting for the disk.

use super::fetches::PendingAnswer;
use super::repairs::Repair;
use crate::service::Server;
use crate::state::group::Group;
use crate::state::rows;
use listcast_group::delivery::MessageBatch;
use listcast_group::protocol::Message;
use listcast_group::{GroupName, Sequence};
use listcast_storage::{ReadId, ReadResult};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// The bound on running reads and on answers that wait for the budget. Further reads wait for their turn.
const MAX_READING_BYTES: usize = 4 << 20;
/// Only a compact group has many ranges in a batch.
const MAX_RANGE_COUNT: usize = 256;
/// The lookups of a batch that run at once. Each may wait for a holder of sealed segments.
const MAX_LOOKUP_COUNT: usize = 16;

pub(super) enum Purpose {
    Answer(Box<PendingAnswer>),
    Repair(Repair),
}

struct BatchRead {
    name: GroupName,
    purpose: Purpose,
    batch: MessageBatch,
    /// The rest of the messages that existed at the start. One that is dropped meanwhile ends the batch, so that it is
    /// not taken for replaced.
    ranges: VecDeque<(Sequence, Sequence)>,
    /// The messages from this one on had no row yet when the running disk read started.
    first_unstored_sequence: Sequence,
    /// The running lookups in the order of their sequences, and the results of those that have ended.
    lookups: Vec<(ReadId, Option<ReadResult>)>,
    remaining_bytes: usize,
    max_bytes: usize,
}

#[derive(Default)]
pub(super) struct BatchReads {
    /// By the ID of the first lookup.
    running: FxHashMap<ReadId, BatchRead>,
    first_lookup_ids: FxHashMap<ReadId, ReadId>,
    running_bytes: usize,
    waiting: VecDeque<BatchRead>,
}

impl BatchRead {
    fn get_next_sequence(&self) -> Option<Sequence> {
        self.ranges.front().filter(|_| self.remaining_bytes > 0).map(|&(first, _)| first)
    }

    /// Returns the ranges of the lookups from `first` to `last` that are expected to fill the batch.
    fn plan_lookups(&self, group: Option<&Group>, first: Sequence, last: Sequence) -> Vec<(Sequence, Sequence)> {
        let span = group.and_then(|group| group.backlog.get_spans_after(first - 1).first());
        // The sizes of a compact group's values are unknown.
        let Some(span) = span.filter(|span| span.byte_count > 0) else { return vec![(first, last)] };
        let message_bytes = span.byte_count.div_ceil(span.last - span.first + 1);
        let last = (first + self.remaining_bytes as u64 / message_bytes).min(self.ranges[0].1);
        let is_stored = |next: &Sequence| *next <= last && *next < self.first_unstored_sequence;
        let find_next = |&previous: &Sequence| Some(rows::get_last_readable(previous) + 1).filter(is_stored);
        std::iter::successors(Some(first), find_next).take(MAX_LOOKUP_COUNT).map(|first| (first, last)).collect()
    }

    /// Adds `message` if it is the next.
    fn push_message(&mut self, message: Message) {
        if self.get_next_sequence() == Some(message.sequence) {
            self.ranges[0].0 += 1;
            self.ranges.pop_front_if(|(first, last)| first > last);
            self.remaining_bytes = self.remaining_bytes.saturating_sub(message.get_size());
            self.batch.through = message.sequence;
            self.batch.messages.push(message);
        }
    }
}

impl Server<'_> {
    /// Reads the messages from `first`, which somebody is owed, up to `last` or about `max_bytes`.
    pub(super) fn read_batch(
        &mut self,
        name: &GroupName,
        (first, last): (Sequence, Sequence),
        max_bytes: usize,
        purpose: Purpose,
    ) {
        let skipped = self.state.groups.get(name).and_then(|group| group.backlog.iter_skipped((first, last)).next());
        let lost_range = skipped.filter(|range| range.0 == first);
        let last = skipped.map_or(last, |range| range.0 - 1);
        let ranges: VecDeque<_> = match self.state.groups.get(name) {
            Some(group) if group.get_compaction().is_some() => {
                group.iter_retained(first - 1, last).take(MAX_RANGE_COUNT).collect()
            }
            Some(group) => group.iter_unskipped((first, last)).collect(),
            None => [(first, last)].into(),
        };
        let through = ranges.front().map_or(last, |(first, _)| first - 1);
        let batch = MessageBatch { after: first - 1, through, messages: Vec::new() };
        let read = BatchRead {
            name: name.clone(),
            purpose,
            batch,
            ranges,
            first_unstored_sequence: 0,
            lookups: Vec::new(),
            remaining_bytes: max_bytes,
            max_bytes,
        };
        if lost_range.is_some() { self.finish_read(read, lost_range) } else { self.continue_read(read) }
    }

    fn continue_read(&mut self, mut read: BatchRead) {
        let group = self.state.groups.get(&read.name);
        while let Some(message) = read.get_next_sequence().and_then(|sequence| group?.find_unstored(sequence)) {
            read.push_message(message.clone());
        }
        let Some((first, &(_, last))) = read.get_next_sequence().zip(read.ranges.back()) else {
            return self.finish_read(read, None);
        };
        if !self.can_start_read() && read.batch.messages.is_empty() {
            return self.service.reconciler.reads.waiting.push_back(read);
        }
        read.first_unstored_sequence = group.map_or(0, |group| group.get_first_unstored_sequence());
        let ranges = read.plan_lookups(group, first, last);
        // The messages may be larger than expected. The first and the last lookup may have few.
        let max_bytes = read.remaining_bytes.min(3 * read.remaining_bytes / ranges.len() + 1);
        for (first, last) in ranges {
            read.lookups.push((self.start_read(rows::get_message_read(&read.name, first, last), max_bytes), None));
        }
        let (reads, first_id) = (&mut self.service.reconciler.reads, read.lookups[0].0);
        reads.first_lookup_ids.extend(read.lookups.iter().map(|(id, _)| (*id, first_id)));
        reads.running_bytes += read.max_bytes;
        reads.running.insert(first_id, read);
    }

    fn finish_read(
        &mut self,
        BatchRead { name, purpose, batch, .. }: BatchRead,
        lost_range: Option<(Sequence, Sequence)>,
    ) {
        match purpose {
            Purpose::Answer(answer) => self.queue_answer(*answer, batch, lost_range),
            Purpose::Repair(repair) if batch.through > batch.after => _ = self.multicast_repair(&name, repair, batch),
            Purpose::Repair(_) if lost_range.is_some() => self.mark_hole_lost(&name, batch.after),
            Purpose::Repair(_) => {}
        }
    }

    /// Returns `result` unless it belongs to a batch.
    pub(in crate::service) fn handle_batch_read(&mut self, id: ReadId, result: ReadResult) -> Option<ReadResult> {
        let reads = &mut self.service.reconciler.reads;
        let Some(first_id) = reads.first_lookup_ids.remove(&id) else { return Some(result) };
        let lookups = &mut reads.running.get_mut(&first_id)?.lookups;
        lookups.iter_mut().find(|lookup| lookup.0 == id)?.1 = Some(result);
        if lookups.iter().any(|(_, result)| result.is_none()) {
            return None;
        }
        let mut read = reads.running.remove(&first_id)?;
        reads.running_bytes -= read.max_bytes;
        let results: Vec<_> = read.lookups.drain(..).filter_map(|(_, result)| result).collect();
        let (previous_through, rows) = (read.batch.through, results.iter().flat_map(|result| &result.rows));
        let group = self.state.groups.get(&read.name);
        for message in rows.filter_map(rows::decode_message).map(Some).chain([None]) {
            while let Some(deleted) = read.get_next_sequence().and_then(|sequence| group?.find_deleted(sequence)) {
                read.push_message(deleted.clone());
            }
            message.into_iter().for_each(|message| read.push_message(message));
        }
        if read.batch.through > previous_through {
            self.continue_read(read);
        } else {
            let lost_range = self.find_lost_range(&read, &results[0]);
            self.finish_read(read, lost_range);
        }
        None
    }

    /// Returns the next messages of `read` if they are retained and have no row on any replica, as after a forced recovery.
    fn find_lost_range(&self, read: &BatchRead, result: &ReadResult) -> Option<(Sequence, Sequence)> {
        let &(first, last) = read.ranges.front()?;
        let is_lost = |&sequence: &Sequence| {
            sequence < read.first_unstored_sequence && self.state.is_row_lost(&read.name, sequence, result)
        };
        let last = (first..=last).take_while(is_lost).last()?;
        tracing::warn!(group = ?read.name, first, last, "no replica has these messages, so a member gets a gap");
        Some((first, last))
    }

    fn can_start_read(&self) -> bool {
        self.service.reconciler.reads.running_bytes + self.service.reconciler.fetches.get_answer_bytes()
            < MAX_READING_BYTES
    }

    /// Starts the read whose turn it is, and returns whether there was one.
    pub(super) fn start_waiting_read(&mut self) -> bool {
        let can_start = self.can_start_read();
        self.service.reconciler.reads.waiting.pop_front_if(|_| can_start).map(|read| self.continue_read(read)).is_some()
    }
}
