//! Collects the messages of an answer or a repair from memory and from the disk, without waiting for the disk.

use super::fetches::PendingAnswer;
use super::repairs::Repair;
use crate::service::Server;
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
    remaining_bytes: usize,
    max_bytes: usize,
}

#[derive(Default)]
pub(super) struct BatchReads {
    running: FxHashMap<ReadId, BatchRead>,
    running_bytes: usize,
    waiting: VecDeque<BatchRead>,
}

impl BatchRead {
    fn get_next_sequence(&self) -> Option<Sequence> {
        self.ranges.front().filter(|_| self.remaining_bytes > 0).map(|&(first, _)| first)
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
        let id = self.start_read(rows::get_message_read(&read.name, first, last), read.remaining_bytes);
        self.service.reconciler.reads.running_bytes += read.max_bytes;
        self.service.reconciler.reads.running.insert(id, read);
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
        let Some(mut read) = self.service.reconciler.reads.running.remove(&id) else { return Some(result) };
        self.service.reconciler.reads.running_bytes -= read.max_bytes;
        let previous_through = read.batch.through;
        result.rows.iter().filter_map(rows::decode_message).for_each(|message| read.push_message(message));
        if read.batch.through > previous_through {
            self.continue_read(read);
        } else {
            let lost_range = self.find_lost_range(&read, &result);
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
