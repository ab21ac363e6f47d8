//! Serves the members of a large group by multicast, when many of them lack the same messages.

use super::fan_out::{Destinations, share_relays};
use super::reads::Purpose;
use super::watch::{TRANSIT_ALLOWANCE, get_size_class};
use super::{FRAME_COST_BYTES, RECIPIENT_COST_BYTES};
use crate::outbox::ShardOutput;
use crate::service::Server;
use listcast_group::delivery::{Broadcast, Fetch, MessageBatch, ReportMode, get_report_period};
use listcast_group::{GroupName, Sequence};
use listcast_wire::{DestinationSet, Lane, PeerId, RateBudget, Time, encode};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// This many fetches from one sequence are answered directly. Later ones are collected, and share multicasts.
const DIRECT_FETCH_COUNT: u32 = 8;
const COLLECTION_DELAY: Duration = Duration::from_millis(25);
/// Members spread their fetches, so this many in one collection show that a quarter of any group lacks the message.
const WHOLE_GROUP_FETCH_COUNT: usize = 600;
const MAX_REPAIR_BYTES: usize = 32 << 10;
/// The time in which a relay with 100 Mbit/s forwards the copies of one batch, twice over.
const BATCH_INTERVAL: Duration = Duration::from_millis(100);
/// The copies that the source of a multicast sends, and those of a body above the size of a repair.
const BRANCH_COUNT: usize = 16;
const LARGE_BODY_BRANCH_COUNT: usize = 4;

/// The recent fetches from one sequence.
#[derive(Default)]
struct Hole {
    fetch_count: u32,
    /// The collected members, and the last sequence that all of them ask for.
    peers: BTreeSet<PeerId>,
    through: Sequence,
    is_due_for_all: bool,
    was_sent_to_all: bool,
    /// Whether no replica has the message, which only a direct answer can say.
    is_lost: bool,
}

impl Hole {
    fn is_due(&self) -> bool {
        self.is_due_for_all || !self.peers.is_empty()
    }
}

/// Who gets the messages of a hole.
pub(super) struct Repair {
    /// `None` for all members.
    peers: Option<BTreeSet<PeerId>>,
    through: Sequence,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Task {
    RepairHoles,
    RepeatFanOuts,
    /// The members of a very large group report too seldom for a check to notice the loss of its last message in time.
    AnnounceHead,
    SolicitReports,
}

#[derive(Default)]
pub(super) struct LargeGroup {
    /// The destinations of the last send.
    pub cached: Option<Destinations>,
    /// Limits the sends that take the same relays.
    pub relay_budget: RateBudget,
    pub window: super::fan_out_window::FanOutWindow,
    /// By the sequence before the hole.
    holes: BTreeMap<Sequence, Hole>,
    /// The log index of each message whose multicast is not confirmed, and the commit index at the last look at them.
    unconfirmed: BTreeMap<Sequence, u64>,
    answered_index: u64,
    /// The highest message whose receipts somebody waits for.
    solicited_sequence: Sequence,
    next_solicitation_time: Time,
}

impl LargeGroup {
    pub fn forget_holes(&mut self) {
        self.holes.retain(|_, hole| hole.is_due());
    }
}

impl Server<'_> {
    /// Returns whether a multicast will take the place of the answer to `fetch`.
    pub(super) fn collect_hole(&mut self, peer: PeerId, fetch: &Fetch) -> bool {
        let (name, reconciler) = (&fetch.report.group, &mut self.service.reconciler);
        let is_hole = !fetch.needs_commit && fetch.missing_ranges.is_empty();
        let group = self.state.groups.get(name).filter(|group| is_hole && get_size_class(group).is_large());
        let owed_range = group.and_then(|group| {
            group.find_recipient(peer)?.iter_owed_ranges(fetch.after, fetch.through.min(group.last_sequence)).next()
        });
        // A member that asks for a message that it is no longer owed needs its status.
        let Some((_, through)) = owed_range.filter(|&(first, _)| first - 1 == fetch.after) else { return false };
        let Some(watch) = reconciler.watches.groups.get_mut(name) else { return false };
        let hole = watch.large_group.get_or_insert_default().holes.entry(fetch.after).or_default();
        hole.fetch_count = hole.fetch_count.saturating_add(1);
        if hole.fetch_count <= DIRECT_FETCH_COUNT || hole.is_lost {
            return false;
        }
        hole.through = if hole.peers.is_empty() { through } else { hole.through.min(through) };
        hole.peers.insert(peer);
        self.schedule_task(Task::RepairHoles, name, COLLECTION_DELAY);
        true
    }

    pub(super) fn mark_hole_lost(&mut self, name: &GroupName, after: Sequence) {
        if let Some(large_group) = self.find_large_group(name) {
            large_group.holes.entry(after).or_default().is_lost = true;
        }
    }

    pub(super) fn find_large_group(&mut self, name: &GroupName) -> Option<&mut LargeGroup> {
        self.service.reconciler.watches.groups.get_mut(name)?.large_group.as_deref_mut()
    }

    /// Makes `task` due after `delay`, unless it is scheduled.
    fn schedule_task(&mut self, task: Task, name: &GroupName, delay: Duration) {
        let (timers, key) = (&mut self.service.reconciler.large_group_timers, (task, name.clone()));
        if !timers.contains(&key) {
            timers.set(key, self.context.now + delay);
        }
    }

    /// Expects the sender of the newest entry's message to confirm its multicast. If it dies first, one multicast of
    /// the primary replaces a fetch by every member.
    pub(super) fn await_fan_out(&mut self, name: &GroupName, sequence: Sequence) {
        let log_index = self.log.get_last_index();
        self.find_large_group(name).map(|large_group| large_group.unconfirmed.insert(sequence, log_index));
        self.schedule_task(Task::RepeatFanOuts, name, self.get_confirmation_timeout());
    }

    fn get_confirmation_timeout(&self) -> Duration {
        TRANSIT_ALLOWANCE + 2 * self.context.network.queueing_delay
    }

    pub(in crate::service) fn confirm_fan_out(&mut self, name: &GroupName, sequence: Sequence) {
        self.find_large_group(name).map(|large_group| large_group.unconfirmed.remove(&sequence));
    }

    /// Has the acks of the group `name` logged without the usual delays, for a caller that waits for receipts.
    pub(in crate::service) fn solicit_reports(&mut self, name: &GroupName, sequence: Sequence) {
        self.service.reconciler.watches.schedule_check(name, self.context.now);
        if self.state.groups.get(name).is_some_and(|group| get_size_class(group).get_report_stride() > 1)
            && let Some(watch) = self.service.reconciler.watches.groups.get_mut(name)
        {
            let large_group = watch.large_group.get_or_insert_default();
            large_group.solicited_sequence = large_group.solicited_sequence.max(sequence);
            let delay = large_group.next_solicitation_time - self.context.now;
            self.schedule_task(Task::SolicitReports, name, delay);
        }
    }

    /// Runs one task that is due, and returns whether there was one.
    pub(super) fn repair_large_group(&mut self) -> bool {
        let Some((task, name)) = self.service.reconciler.large_group_timers.pop_due(self.context.now) else {
            return false;
        };
        match task {
            Task::RepairHoles => self.repair_largest_hole(&name),
            Task::RepeatFanOuts => self.repeat_overdue_fan_outs(&name),
            Task::AnnounceHead => self.announce_head(&name, Sequence::MAX, ReportMode::Regular),
            Task::SolicitReports => {
                // A member then sends its ack with its next report.
                let directory = self.context.directory;
                let next_time =
                    self.context.now + get_report_period(directory.live_peer_count(), directory.settings().retention);
                let sequence = self.find_large_group(&name).map_or(0, |large_group| {
                    large_group.next_solicitation_time = next_time;
                    std::mem::take(&mut large_group.solicited_sequence)
                });
                self.announce_head(&name, sequence, ReportMode::Urgent)
            }
        };
        true
    }

    /// Multicasts the head to the members that have not acknowledged `sequence`, or the newest message.
    fn announce_head(&mut self, name: &GroupName, sequence: Sequence, report_mode: ReportMode) -> Option<()> {
        let group = self.state.groups.get(name).filter(|group| group.last_sequence > 0)?;
        let members = group.iter_members().filter(|member| member.acknowledged.sequence < sequence);
        let destinations = self.list_destinations(name, members, (group.last_sequence, group.last_sequence)).listed;
        self.multicast_head(name, destinations, report_mode);
        Some(())
    }

    fn repeat_overdue_fan_outs(&mut self, name: &GroupName) -> Option<()> {
        let (commit_index, timeout) = (self.log.get_commit_index(), self.get_confirmation_timeout());
        let LargeGroup { unconfirmed, answered_index, holes, .. } = self.find_large_group(name)?;
        let mut run_start = None;
        while let Some(entry) = unconfirmed.first_entry().filter(|entry| entry.get() <= answered_index) {
            let sequence = entry.remove_entry().0;
            let after = run_start.filter(|after| holes[after].through + 1 == sequence).unwrap_or(sequence - 1);
            let hole = holes.entry(after).or_default();
            (hole.through, hole.is_due_for_all, run_start) = (sequence, true, Some(after));
        }
        *answered_index = commit_index;
        let is_waiting = !unconfirmed.is_empty();
        // A head that arrives before the repetition would make every member fetch.
        let (timers, key) = (&mut self.service.reconciler.large_group_timers, (Task::AnnounceHead, name.clone()));
        if (is_waiting || run_start.is_some()) && timers.contains(&key) {
            timers.set(key, self.context.now + 2 * timeout);
        }
        if is_waiting {
            self.schedule_task(Task::RepeatFanOuts, name, timeout);
        }
        run_start.map(|_| self.schedule_task(Task::RepairHoles, name, Duration::ZERO))
    }

    fn repair_largest_hole(&mut self, name: &GroupName) -> Option<()> {
        let whole_group_count = WHOLE_GROUP_FETCH_COUNT.min(self.state.groups.get(name)?.get_member_count() / 4);
        let holes = self.find_large_group(name)?.holes.iter_mut().filter(|(_, hole)| hole.is_due());
        let (&after, hole) = holes.rev().max_by_key(|(_, hole)| (hole.is_due_for_all, hole.peers.len()))?;
        let (peers, through) = (std::mem::take(&mut hole.peers), hole.through);
        let is_for_all =
            std::mem::take(&mut hole.is_due_for_all) || (peers.len() >= whole_group_count && !hole.was_sent_to_all);
        hole.was_sent_to_all |= is_for_all;
        self.schedule_task(Task::RepairHoles, name, Duration::ZERO);
        let repair = Repair { peers: (!is_for_all).then_some(peers), through };
        // A message is retained only while somebody is owed it.
        if !self.list_repaired_members(name, &repair, (after + 1, through))?.indexes().is_empty() {
            self.read_batch(name, (after + 1, through), MAX_REPAIR_BYTES, Purpose::Repair(repair));
        }
        Some(())
    }

    fn list_repaired_members(
        &self,
        name: &GroupName,
        repair: &Repair,
        range: (Sequence, Sequence),
    ) -> Option<DestinationSet> {
        let group = self.state.groups.get(name)?;
        Some(match &repair.peers {
            Some(peers) => {
                self.list_destinations(name, peers.iter().filter_map(|&peer| group.find_recipient(peer)), range).listed
            }
            None => self.list_destinations(name, group.iter_members(), range).listed,
        })
    }

    /// Sends `batch`, and queues the rest of a `repair` for all members.
    pub(super) fn multicast_repair(&mut self, name: &GroupName, repair: Repair, batch: MessageBatch) -> Option<()> {
        let (destinations, after) =
            (self.list_repaired_members(name, &repair, (batch.after + 1, batch.through))?, batch.through);
        self.environment.statistics.repair_multicast_count += 1;
        if repair.peers.is_none() {
            self.restart_report_timeout(name);
        }
        self.multicast_to_group(name, destinations, &Broadcast::Repair(name.clone(), batch));
        if repair.peers.is_none() && after < repair.through {
            let hole = self.find_large_group(name)?.holes.entry(after).or_default();
            (hole.through, hole.is_due_for_all) = (repair.through, true);
            self.service
                .reconciler
                .large_group_timers
                .set((Task::RepairHoles, name.clone()), self.context.now + BATCH_INTERVAL);
        }
        Some(())
    }

    /// Follows a repair for all members, each of which reports it. An earlier reminder would reach members whose reports
    /// are not yet due, and make them fetch the messages of the next repair. See `journal/reminders-during-repair.md`.
    fn restart_report_timeout(&mut self, name: &GroupName) -> Option<()> {
        let watches = &mut self.service.reconciler.watches;
        let (watch, group) = (watches.groups.get_mut(name)?, self.state.groups.get(name)?);
        watch.expect_reports(self.context, group, self.log.get_last_index(), self.context.now);
        let time = watch.reminder_time;
        watches.schedule_check(name, time);
        Some(())
    }

    pub(super) fn multicast_head(&mut self, name: &GroupName, destinations: DestinationSet, report_mode: ReportMode) {
        if let Some(group) = self.state.groups.get(name) {
            let (size_class, sequence) = (get_size_class(group), group.last_sequence);
            let head = Broadcast::Head { group: name.clone(), size_class, sequence, report_mode };
            self.multicast_to_group(name, destinations, &head);
        }
    }

    pub(super) fn multicast_to_group(&mut self, name: &GroupName, destinations: DestinationSet, broadcast: &Broadcast) {
        let (body, destination_count) = (encode(broadcast), destinations.indexes().len());
        if destination_count > 0 {
            let branch_count = if body.len() > 2 * MAX_REPAIR_BYTES { LARGE_BODY_BRANCH_COUNT } else { BRANCH_COUNT };
            let copy_bytes = (FRAME_COST_BYTES + body.len()) * destination_count.min(branch_count);
            self.charge_budget(copy_bytes + destination_count * RECIPIENT_COST_BYTES);
            let destinations = share_relays(destinations, name, self.context.now);
            self.hold_output(ShardOutput::Multicast { destinations, lane: Lane::Data, body }, None);
        }
    }
}
