//! Answers members' fetches.

use super::reads::Purpose;
use super::turn_queue::{Process, TurnQueue};
use super::{FRAME_COST_BYTES, GROUP_COST_BYTES};
use crate::service::Server;
use crate::state::entry::{Entry, GroupProgress};
use listcast_group::Sequence;
use listcast_group::delivery::{Fetch, FetchAnswer, GroupStatus, MessageBatch};
use listcast_group::protocol::{Message, ToMember};
use listcast_wire::{DestinationSet, Endpoint, Lane, PeerId};
use rustc_hash::FxHashSet;
use std::collections::VecDeque;

/// Further fetches are dropped, and their members repeat them. One takes at most 700 bytes.
const MAX_QUEUED_FETCH_COUNT: usize = 1 << 16;
/// The bound on [`Fetch::max_bytes`].
const MAX_ANSWER_BYTES: usize = 1 << 20;
/// A member's turn ends once its started fetches request this much.
const TURN_BYTES: usize = 256 << 10;
/// A frame ends with the answer that reaches this size. Its receiver can use none of it before all has arrived.
const FRAME_BYTES: usize = 64 << 10;
/// The windows of this many members bound the answers in flight well enough, so the budget does not count their bytes.
const UNMETERED_READER_COUNT: usize = 8;

/// An answer without its messages.
pub(super) struct PendingAnswer {
    process: Process,
    id: u64,
    is_backlog: bool,
    /// The member's status at the start of the read.
    status: GroupStatus,
    other_readers: Option<DestinationSet>,
    needs_commit: bool,
}

#[derive(Default)]
pub(super) struct QueuedFetches {
    /// The member and the ID of each fetch that is queued, is being read or has a queued answer. A repetition of one
    /// is dropped.
    open_ids: FxHashSet<(Endpoint, u64)>,
    fetches: TurnQueue<VecDeque<Fetch>>,
    /// Those for the data lane, and those of backlogs.
    answers: TurnQueue<[Vec<FetchAnswer>; 2]>,
    answer_bytes: usize,
    /// The members that last got a large answer.
    recent_readers: VecDeque<Endpoint>,
}

impl QueuedFetches {
    pub fn get_answer_bytes(&self) -> usize {
        self.answer_bytes
    }

    /// Returns whether `member` is one of few that read a backlog.
    fn record_recent_reader(&mut self, member: Endpoint) -> bool {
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
            // A device has no report, and no multicast to members reaches it.
            let is_collected = !process.1.is_device() && {
                self.record_positions(process, &fetch.report, false);
                self.record_reader(process, &fetch);
                self.collect_hole(process.1, &fetch)
            };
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

    fn start_answer(&mut self, process: Process, fetch: Fetch) {
        if self.try_start_answer(process, &fetch).is_none() {
            self.service.reconciler.fetches.open_ids.remove(&(process.0, fetch.id));
        }
    }

    /// Returns `None` if `fetch` gets no answer: the disk has yet to show its status, or a multicast brings its messages.
    fn try_start_answer(&mut self, process: Process, fetch: &Fetch) -> Option<()> {
        let (name, status) = (&fetch.report.group, self.find_status(&fetch.report.group, process.1)?);
        let recipient = self.state.groups.get(name).and_then(|group| group.find_recipient(process.1));
        let through = fetch.through.min(status.last_sequence);
        let range = recipient.and_then(|recipient| recipient.iter_owed_ranges(fetch.after, through).next());
        // Saved messages do not yield to an excess of new ones.
        let is_backlog =
            fetch.is_backlog && !self.service.credit.is_saturated(self.context.now) && !self.is_fan_out_behind(name);
        let mut answer = PendingAnswer {
            process,
            id: fetch.id,
            is_backlog,
            status,
            other_readers: None,
            needs_commit: fetch.needs_commit,
        };
        let Some(mut range) = range.filter(|_| fetch.max_bytes > 0) else {
            self.queue_answer(answer, MessageBatch::default(), None);
            return Some(());
        };
        // A member that asks for a message that it is no longer owed needs its status.
        if !fetch.missing_ranges.is_empty() && !fetch.needs_commit && range.0 - 1 == fetch.after {
            (range, answer.other_readers) = self.share_range(name, process.0.index, range)?;
        }
        self.read_batch(name, range, MAX_ANSWER_BYTES.min(fetch.max_bytes as usize), Purpose::Answer(answer.into()));
        Some(())
    }

    pub(super) fn queue_answer(
        &mut self,
        answer: PendingAnswer,
        batch: MessageBatch,
        lost_range: Option<(Sequence, Sequence)>,
    ) {
        let PendingAnswer { process, id, is_backlog, status, other_readers, needs_commit } = answer;
        let tenancy = self.get_tenancy_revision().filter(|_| needs_commit);
        let other_readers = other_readers.filter(|_| batch.after < batch.through);
        self.environment.statistics.shared_answer_count += u64::from(other_readers.is_some());
        let answer = FetchAnswer { id, status, batch, lost_range, other_readers, tenancy };
        self.service.reconciler.fetches.answer_bytes += get_answer_bytes(&answer);
        self.service.reconciler.fetches.answers.get_or_insert(process)[usize::from(is_backlog)].push(answer);
    }

    /// Sends the finished answers of the member whose turn it is, and returns whether there was one.
    pub(super) fn send_answers(&mut self) -> bool {
        let Some(((to, _), answers)) = self.service.reconciler.fetches.answers.pop_work() else { return false };
        for (answers, lane) in answers.into_iter().zip([Lane::Data, Lane::Backlog]) {
            let (mut answers, mut frame, mut byte_count) = (answers.into_iter().peekable(), Vec::new(), 0);
            while let Some(answer) = answers.next() {
                self.service.reconciler.fetches.open_ids.remove(&(to, answer.id));
                byte_count += get_answer_bytes(&answer);
                frame.push(answer);
                if byte_count >= FRAME_BYTES || answers.peek().is_none() {
                    self.send_frame(to, lane, std::mem::take(&mut frame), std::mem::take(&mut byte_count));
                }
            }
        }
        true
    }

    fn send_frame(&mut self, to: Endpoint, lane: Lane, answers: Vec<FetchAnswer>, byte_count: usize) {
        let queue = &mut self.service.reconciler.fetches;
        queue.answer_bytes -= byte_count;
        let is_unmetered = lane == Lane::Backlog && queue.record_recent_reader(to);
        self.charge_budget(FRAME_COST_BYTES + if is_unmetered { 0 } else { byte_count });
        self.hold_answer(to, lane, answers[0].status.group.clone(), ToMember::Answers(answers));
    }
}
