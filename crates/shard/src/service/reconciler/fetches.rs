//! Answers members' fetches.

use super::turn_queue::{Process, TurnQueue};
use super::{FRAME_COST_BYTES, GROUP_COST_BYTES};
use crate::service::Server;
use crate::state::entry::{Entry, GroupProgress};
use crate::state::rows;
use listcast_group::delivery::{Fetch, FetchAnswer, MessageBatch};
use listcast_group::protocol::{Message, ToMember};
use listcast_group::{GroupName, Sequence};
use listcast_wire::{Endpoint, Lane, PeerId};
use std::collections::BTreeMap;

/// Further fetches are dropped, and their members repeat them. One takes at most 400 bytes.
const MAX_QUEUED_FETCH_COUNT: usize = 1 << 16;
const MAX_ANSWER_BYTES: usize = 256 << 10;
/// A larger frame is catch-up, and yields to live traffic.
const MAX_DATA_LANE_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct QueuedFetches {
    /// By ID, which merges a fetch with its repetitions.
    members: TurnQueue<BTreeMap<u64, Fetch>>,
    fetch_count: usize,
}

fn get_answer_bytes(answer: &FetchAnswer) -> usize {
    answer.batch.messages.iter().map(Message::get_size).sum()
}

impl Server<'_> {
    pub(in crate::service) fn queue_fetches(&mut self, process: Process, fetches: Vec<Fetch>) {
        self.environment.statistics.fetch_count += fetches.len() as u64;
        for fetch in fetches {
            self.record_report(process, &fetch.report);
            if !self.collect_hole(process.1, &fetch)
                && self.service.reconciler.fetches.fetch_count < MAX_QUEUED_FETCH_COUNT
            {
                let queue = &mut self.service.reconciler.fetches;
                queue.fetch_count +=
                    usize::from(queue.members.get_or_insert(process).insert(fetch.id, fetch).is_none());
            }
        }
    }

    /// Answers the member whose turn it is, and returns whether there was one.
    pub(super) fn serve_fetches(&mut self) -> bool {
        let queue = &mut self.service.reconciler.fetches;
        let Some((process @ (endpoint, peer), mut queued)) = queue.members.pop_work() else { return false };
        let (mut fetches, mut requested_bytes) = (Vec::new(), 0);
        while requested_bytes < MAX_ANSWER_BYTES
            && let Some((_, fetch)) = queued.pop_first()
        {
            requested_bytes += fetch.max_bytes as usize + GROUP_COST_BYTES;
            fetches.push(fetch);
        }
        queue.fetch_count -= fetches.len();
        if !queued.is_empty() {
            *queue.members.get_or_insert(process) = queued;
        }
        self.commit_reports(peer, &fetches);
        let answers = fetches.iter().filter_map(|fetch| self.create_answer(peer, fetch));
        let (small, large) = answers.partition(|answer| get_answer_bytes(answer) <= MAX_DATA_LANE_BYTES / 2);
        [small, large].into_iter().for_each(|answers| self.send_answers(endpoint, answers));
        true
    }

    /// Appends the one entry that the answers to those of `fetches` that need a commit wait for.
    fn commit_reports(&mut self, peer: PeerId, fetches: &[Fetch]) {
        let reports = fetches.iter().filter(|fetch| fetch.needs_commit).map(|fetch| &fetch.report);
        let progress = reports.clone().filter_map(|report| {
            let recipient = self.state.groups.get(&report.group)?.find_recipient(peer)?;
            (recipient.acknowledged < report.acknowledged)
                .then(|| GroupProgress { group: report.group.clone(), recipients: vec![(peer, report.acknowledged)] })
        });
        let progress: Vec<_> = progress.collect();
        if !progress.is_empty() {
            self.append_entry(Entry::Progress(progress));
        } else if reports.count() > 0 {
            self.append_barrier();
        }
    }

    fn create_answer(&mut self, peer: PeerId, fetch: &Fetch) -> Option<FetchAnswer> {
        let name = &fetch.report.group;
        let status = self.find_status(name, peer)?;
        let after = fetch.after.max(status.acknowledged.sequence).max(status.expired_through);
        let through = fetch.through.min(status.last_sequence);
        let range = status.intervals.iter().find_map(|interval| interval.get_overlap(after, through));
        let batch = match range.filter(|_| fetch.max_bytes > 0) {
            Some(range) => self.read_batch(name, range, MAX_ANSWER_BYTES.min(fetch.max_bytes as usize))?,
            None => MessageBatch::default(),
        };
        Some(FetchAnswer { id: fetch.id, status, batch })
    }

    /// Reads retained messages from `first` on, up to `last` or about `max_bytes`.
    pub(super) fn read_batch(
        &mut self,
        name: &GroupName,
        (first, last): (Sequence, Sequence),
        max_bytes: usize,
    ) -> Option<MessageBatch> {
        let (mut batch, mut byte_count) =
            (MessageBatch { after: first - 1, through: first - 1, messages: Vec::new() }, 0);
        let group = self.state.groups.get(name)?;
        while byte_count < max_bytes {
            let Some((first, last_consecutive)) = group.iter_retained(batch.through, last).next() else {
                return Some(MessageBatch { through: last, ..batch });
            };
            let old_count = batch.messages.len();
            if let Some(message) = group.find_unstored(first) {
                batch.messages.push(message.clone());
            } else {
                let read = rows::get_message_read(name, first, last_consecutive);
                let result = self.environment.disk.read_blocking(read, max_bytes - byte_count);
                let messages = result.rows.iter().map_while(rows::decode_message).zip(first..);
                batch
                    .messages
                    .extend(messages.map_while(|(next, expected)| (next.sequence == expected).then_some(next)));
            }
            batch.through = batch.messages[old_count..].last()?.sequence;
            byte_count += batch.messages[old_count..].iter().map(Message::get_size).sum::<usize>();
        }
        Some(batch)
    }

    fn send_answers(&mut self, to: Endpoint, answers: Vec<FetchAnswer>) {
        let Some(first_group) = answers.first().map(|answer| answer.status.group.clone()) else { return };
        let byte_count: usize = answers.iter().map(get_answer_bytes).sum();
        self.charge_budget(FRAME_COST_BYTES + answers.len() * GROUP_COST_BYTES + byte_count);
        let lane = if byte_count <= MAX_DATA_LANE_BYTES { Lane::Data } else { Lane::Bulk };
        self.hold_answer(to, lane, first_group, ToMember::Answers(answers));
    }
}
