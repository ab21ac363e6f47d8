//! Answers members' fetches.

use super::reads::Purpose;
use super::turn_queue::{Process, TurnQueue};
use super::{FRAME_COST_BYTES, GROUP_COST_BYTES};
use crate::service::Server;
use crate::state::entry::{Entry, GroupProgress};
use listcast_group::delivery::{Fetch, FetchAnswer, MessageBatch};
use listcast_group::protocol::{Message, ToMember};
use listcast_wire::{Endpoint, Lane, PeerId};
use rustc_hash::FxHashSet;
use std::collections::VecDeque;

/// Further fetches are dropped, and their members repeat them. One takes at most 400 bytes.
const MAX_QUEUED_FETCH_COUNT: usize = 1 << 16;
/// A member's whole window. It requests more than `TURN_BYTES` only on a long path.
pub(super) const MAX_ANSWER_BYTES: usize = 1 << 20;
/// A member's turn ends once its started fetches request this much.
pub(super) const TURN_BYTES: usize = 256 << 10;
/// A member that is further behind has no room for live messages.
const MAX_BUFFERED_LAG_BYTES: u64 = 3 << 20;
/// A larger frame is catch-up, and yields to live traffic.
const MAX_DATA_LANE_BYTES: usize = 16 << 10;
/// The windows of this many members bound the answers in flight well enough, so the budget does not count their bytes.
const UNMETERED_READER_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct QueuedFetches {
    /// The member and the ID of each fetch that is queued, is being read or has a queued answer. A repetition of one
    /// is dropped.
    open_ids: FxHashSet<(Endpoint, u64)>,
    fetches: TurnQueue<VecDeque<Fetch>>,
    answers: TurnQueue<Vec<FetchAnswer>>,
    answer_bytes: usize,
    /// The members that last got a large answer.
    recent_readers: VecDeque<Endpoint>,
}

impl QueuedFetches {
    pub fn get_answer_bytes(&self) -> usize {
        self.answer_bytes
    }

    /// Returns whether `member` is one of few that read a backlog.
    fn record_reader(&mut self, member: Endpoint) -> bool {
        let is_recent = self.recent_readers.contains(&member);
        if !is_recent {
            self.recent_readers.truncate(UNMETERED_READER_COUNT - 1);
            self.recent_readers.push_front(member);
        }
        is_recent
    }
}

fn get_answer_bytes(answer: &FetchAnswer) -> usize {
    answer.batch.messages.iter().map(Message::get_size).sum()
}

impl Server<'_> {
    pub(in crate::service) fn queue_fetches(&mut self, process: Process, fetches: Vec<Fetch>) {
        self.environment.statistics.fetch_count += fetches.len() as u64;
        for fetch in fetches {
            self.record_report(process, &fetch.report);
            self.update_requested_omission(process.0.index, &fetch);
            let is_collected = self.share_fetch(process, &fetch) || self.collect_hole(process.1, &fetch);
            let queue = &mut self.service.reconciler.fetches;
            if !is_collected
                && queue.open_ids.len() < MAX_QUEUED_FETCH_COUNT
                && queue.open_ids.insert((process.0, fetch.id))
            {
                queue.fetches.get_or_insert(process).push_back(fetch);
            }
        }
    }

    /// Starts the answers to the member whose turn it is, and returns whether there was one.
    pub(super) fn serve_fetches(&mut self) -> bool {
        let queue = &mut self.service.reconciler.fetches;
        let Some((process, mut queued)) = queue.fetches.pop_work() else { return false };
        let (mut fetches, mut requested_bytes) = (Vec::new(), 0);
        while requested_bytes < TURN_BYTES
            && let Some(fetch) = queued.pop_front()
        {
            requested_bytes += fetch.max_bytes as usize + GROUP_COST_BYTES;
            fetches.push(fetch);
        }
        if !queued.is_empty() {
            *queue.fetches.get_or_insert(process) = queued;
        }
        self.commit_reports(process.1, &fetches);
        self.charge_budget(fetches.len() * GROUP_COST_BYTES);
        fetches.into_iter().for_each(|fetch| self.start_answer(process, fetch));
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

    fn start_answer(&mut self, process: Process, Fetch { id, report, after, through, max_bytes, .. }: Fetch) {
        let Some(status) = self.find_status(&report.group, process.1) else {
            self.service.reconciler.fetches.open_ids.remove(&(process.0, id));
            return;
        };
        let after = after.max(status.acknowledged.sequence).max(status.expired_through);
        let range =
            status.intervals.iter().find_map(|interval| interval.get_overlap(after, through.min(status.last_sequence)));
        match range.filter(|_| max_bytes > 0) {
            Some(range) => self.read_batch(
                &report.group,
                range,
                MAX_ANSWER_BYTES.min(max_bytes as usize),
                Purpose::Answer(process, id, status),
            ),
            None => {
                self.queue_answer(process, FetchAnswer { id, status, batch: MessageBatch::default(), lost_range: None })
            }
        }
    }

    pub(super) fn queue_answer(&mut self, process: Process, answer: FetchAnswer) {
        self.update_omissions(&answer.status.group, &[process.0.index], &answer.batch, MAX_BUFFERED_LAG_BYTES);
        self.service.reconciler.fetches.answer_bytes += get_answer_bytes(&answer);
        self.service.reconciler.fetches.answers.get_or_insert(process).push(answer);
    }

    /// Sends the finished answers of the member whose turn it is, and returns whether there was one.
    pub(super) fn send_answers(&mut self) -> bool {
        let queue = &mut self.service.reconciler.fetches;
        let Some(((to, _), answers)) = queue.answers.pop_work() else { return false };
        answers.iter().for_each(|answer| _ = queue.open_ids.remove(&(to, answer.id)));
        let (small, large): (Vec<_>, _) =
            answers.into_iter().partition(|answer| get_answer_bytes(answer) <= MAX_DATA_LANE_BYTES / 2);
        for answers in [small, large].into_iter().filter(|answers| !answers.is_empty()) {
            let byte_count: usize = answers.iter().map(get_answer_bytes).sum();
            self.service.reconciler.fetches.answer_bytes -= byte_count;
            let lane = if byte_count <= MAX_DATA_LANE_BYTES { Lane::Data } else { Lane::Bulk };
            let is_unmetered = lane == Lane::Bulk && self.service.reconciler.fetches.record_reader(to);
            self.charge_budget(FRAME_COST_BYTES + if is_unmetered { 0 } else { byte_count });
            self.hold_answer(to, lane, answers[0].status.group.clone(), ToMember::Answers(answers));
        }
        true
    }
}
