//! The groups in which somebody may be behind, with what their members have reported.

use super::lag_index::MIN_SWEEP_LENGTH;
use super::readers::Readers;
use super::repairs::LargeGroup;
use super::turn_queue::Process;
use crate::service::Server;
use crate::state::Header;
use crate::state::entry::Entry;
use crate::state::group::{Group, Recipient, get_tick_millis};
use crate::state::hash_ordered_map::{END_PREFIX, HashOrderedMap, HashPrefix, get_hash_prefix};
use listcast_directory::Context;
use listcast_group::delivery::{
    ACK_DELAY_MILLIS, MIN_RELAYED_PEER_COUNT, REPORT_MERGE_DELAY, Report, SizeClass, get_report_period,
};
use listcast_group::{GroupName, Position, Sequence, get_head_position};
use listcast_wire::{Backoff, Endpoint, Incarnation, PeerId, Time, TimerBatches, prefetch_value};
use rustc_hash::{FxHashMap, FxHashSet};
use std::time::Duration;

/// The checks within this time share a wake-up and a log entry. After a takeover, the senders' retries arrive in it.
const CHECK_SLACK: Duration = Duration::from_millis(100);
/// The time that a check allows for a message's commit and multicast, and for the hops of its reports.
pub(super) const TRANSIT_ALLOWANCE: Duration = Duration::from_millis(350);

const MAX_PREFETCHED_REPORT_COUNT: usize = 8;

/// What is known of whether a member's application has stalled.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Stall {
    #[default]
    NotAsked,
    Asked,
    /// By a report that arrived at this time.
    Confirmed(Time),
    /// It makes progress or waits for the system, which the next check logs as progress.
    Denied,
}

/// The newest report of one member.
#[derive(Clone, Copy, Default)]
pub(super) struct Reported {
    /// The process that `received` and `status_index` belong to.
    incarnation: Incarnation,
    received: Position,
    status_index: u64,
    pub acknowledged: Position,
    pub stall: Stall,
    /// Set by a check for the entries that it keeps.
    pub is_needed: bool,
}

impl Reported {
    pub fn get_received(&self, endpoint: Endpoint) -> Option<Position> {
        (self.incarnation == endpoint.incarnation).then_some(self.received)
    }

    pub fn get_status_index(&self, endpoint: Endpoint) -> Option<u64> {
        (self.incarnation == endpoint.incarnation).then_some(self.status_index)
    }
}

#[derive(Default)]
pub(super) struct Watch {
    pub reports: FxHashMap<PeerId, Reported>,
    /// When the next check is due. Without one, the watch only remembers who needs no notification.
    pub check_time: Option<Time>,
    /// A member that has not reported the events up to `expected` by `reminder_time` is notified.
    pub expected: Position,
    pub reminder_time: Time,
    /// Counts the reminders since `expected` was set.
    pub backoff: Backoff,
    /// How often overload has deferred the next reminder.
    pub deferral_count: u8,
    /// The time of the last event after `expected`.
    pub change_time: Option<Time>,
    /// No deletion or purge has a later log index. A member that one concerns gets its status until it reports this index.
    pub notice_index: Option<u64>,
    pub large_group: Option<Box<LargeGroup>>,
    pub readers: Option<Box<Readers>>,
    /// The processes whose last report has declined the group's multicasts. A reminder asks for the next.
    pub declining_members: Option<Box<FxHashSet<Endpoint>>>,
}

#[derive(Default)]
pub(super) struct Watches {
    pub groups: HashOrderedMap<GroupName, Watch>,
    /// May hold checks that were rescheduled.
    timers: TimerBatches<GroupName>,
    /// The number of watches after the last sweep.
    swept_count: usize,
    /// Greater than 0 during a sweep.
    sweep_cursor: HashPrefix,
}

pub(super) fn is_behind(recipient: &Recipient, last_sequence: Sequence) -> bool {
    recipient.acknowledged < get_head_position(&recipient.intervals, last_sequence)
}

pub(super) fn is_peer_behind(group: &Group, peer: PeerId) -> bool {
    group.find_recipient(peer).is_some_and(|recipient| is_behind(recipient, group.last_sequence))
}

/// Returns the time after an event by which the reports of a group of `size_class` have normally arrived.
pub(super) fn get_report_timeout(context: &Context, size_class: SizeClass) -> Duration {
    let peer_count = context.directory.live_peer_count();
    let period = get_report_period(peer_count, context.directory.settings().retention);
    let merge_delay = if peer_count >= MIN_RELAYED_PEER_COUNT.get() { REPORT_MERGE_DELAY } else { Duration::ZERO };
    period * size_class.get_report_stride() + merge_delay + TRANSIT_ALLOWANCE + 2 * context.network.queueing_delay
}

pub(super) fn get_size_class(group: &Group) -> SizeClass {
    SizeClass::from_member_count(group.get_member_count())
}

/// Returns the idle time of an application that has a message, has acknowledged nothing new, and does not wait.
fn find_ignored_millis((peer, report): (PeerId, &Report), group: &Group) -> Option<u64> {
    let is_ignored = report.is_ignored && report.wait_millis.is_none();
    report.idle_millis.filter(|_| {
        is_ignored && group.find_recipient(peer).is_some_and(|next| next.acknowledged == report.acknowledged)
    })
}

/// Returns whether a group has waited for its turn while the application made progress, for a tick beyond what is logged.
fn has_unlogged_progress((peer, report): (PeerId, &Report), group: &Group, header: &Header) -> bool {
    let logged_clock = group.find_recipient(peer).and_then(|recipient| group.find_idle_start_clock(recipient));
    logged_clock.zip(report.idle_millis).is_some_and(|(logged_clock, idle_millis)| {
        logged_clock + get_tick_millis(group.get_retention_millis(header)) <= header.clock.saturating_sub(idle_millis)
    })
}

/// Returns what the `report` of `peer` says about a stall. A short wait, which each subscription starts with, says nothing.
fn classify_report(now: Time, (peer, report): (PeerId, &Report), group: &Group, header: &Header) -> Option<Stall> {
    let retention_millis = group.get_retention_millis(header);
    let Some(wait_millis) = report.wait_millis else {
        return match report.is_stalled(retention_millis) {
            true => report.is_stalled(retention_millis + ACK_DELAY_MILLIS).then_some(Stall::Confirmed(now)),
            false => Some(Stall::Denied),
        };
    };
    let tick_millis = get_tick_millis(retention_millis);
    (wait_millis >= tick_millis && group.find_recipient(peer)?.progress_clock + tick_millis <= header.clock)
        .then_some(Stall::Denied)
}

impl Watch {
    pub fn prefetch_reports(&self) {
        self.reports.values().take(MAX_PREFETCHED_REPORT_COUNT).for_each(prefetch_value);
    }

    /// Expects the reports of all events of `group` up to the entry `log_index`, the last of which was at `time`.
    pub fn expect_reports(&mut self, context: &Context, group: &Group, log_index: u64, time: Time) {
        self.expected = Position { sequence: group.last_sequence, event_id: log_index };
        self.reminder_time = time + get_report_timeout(context, get_size_class(group));
        self.change_time = None;
        self.backoff.reset();
    }
}

impl Watches {
    pub fn poll_timeout(&self) -> Option<Time> {
        self.timers.get_earliest()
    }

    pub fn pop_due_groups(&mut self, now: Time) -> Option<Vec<GroupName>> {
        self.timers.pop_due(now)
    }

    /// Drops some watches without a check whose members are gone, if the table has doubled since the last sweep.
    pub fn sweep_watches(&mut self, is_behind: impl Fn(PeerId, &GroupName) -> bool) {
        if self.sweep_cursor > 0 || self.groups.len() >= MIN_SWEEP_LENGTH.get().max(2 * self.swept_count) {
            let range = self.groups.get_step_range(self.sweep_cursor);
            self.sweep_cursor = range.end % END_PREFIX;
            let obsolete = self.groups.iter_range(range).filter(|(name, watch)| {
                watch.check_time.is_none() && !watch.reports.keys().any(|&peer| is_behind(peer, name))
            });
            for name in obsolete.map(|(name, _)| name.clone()).collect::<Vec<_>>() {
                self.groups.remove(&name);
            }
            self.swept_count = self.groups.len();
        }
    }

    /// Makes the check of `name` due no later than `time`.
    pub fn schedule_check(&mut self, name: &GroupName, time: Time) {
        if let Some(watch) = self.groups.get_mut(name).filter(|watch| watch.check_time.is_none_or(|due| time < due)) {
            watch.check_time = Some(time);
            self.timers.insert(name.clone(), time, CHECK_SLACK);
        }
    }

    /// Records that the entry `log_index` has given members of `group` something to report.
    pub fn record_change(&mut self, context: &Context, name: &GroupName, group: &Group, log_index: u64) {
        match self.groups.get_mut(name) {
            Some(watch) if watch.check_time.is_some() && watch.backoff.attempt_count() == 0 => {
                watch.change_time = Some(context.now);
            }
            // The backoff of a member that does not answer must not delay the repair of a new message.
            _ => {
                let watch = self.groups.get_or_insert_default(name);
                watch.reports.reserve(group.get_member_count().min(64).saturating_sub(watch.reports.len()));
                watch.expect_reports(context, group, log_index, context.now);
                let time = watch.reminder_time;
                self.schedule_check(name, time);
            }
        }
    }
}

impl Server<'_> {
    /// Returns whether `report` names a message of a lost history, which would hide the member's later positions.
    fn is_report_undone(&self, report: &Report) -> bool {
        let (header, sequence) = (&self.state.header, report.received.unwrap_or(report.acknowledged).sequence);
        sequence < header.skip_index
            && self
                .state
                .groups
                .get(&report.group)
                .is_some_and(|group| group.resolve_sequence(sequence, header) < sequence)
    }

    /// Starts loading what a call needs if its group has `hash`. The second pass follows the pointers that the first has loaded.
    pub(crate) fn prefetch_for_call(&self, hash: u64, is_second_pass: bool) {
        let group = self.state.groups.prefetch_prefix(get_hash_prefix(hash));
        if !is_second_pass {
            self.service.reconciler.watches.groups.prefetch_prefix(get_hash_prefix(hash));
        } else if let Some(group) = group {
            group.prefetch_members();
            group.prefetch_newest_messages();
        }
    }

    pub(crate) fn prefetch_for_reports(&self, reports: &[Report]) {
        let names = reports.iter().map(|report| &report.group);
        self.service.reconciler.watches.groups.prefetch_values(names, Watch::prefetch_reports);
        let unacknowledged = reports.iter().filter(|report| report.received.is_some() && !report.is_ignored);
        self.state.groups.prefetch_values(unacknowledged.map(|report| &report.group), Group::prefetch_members);
    }

    /// Notes a report for the group's next check, which logs the acks of all its members together.
    pub(in crate::service) fn record_report(&mut self, process: Process, report: &Report) {
        self.record_positions(process, report, true);
    }

    /// Like [`Self::record_report`]. Only a report that `is_periodic` counts for the fan-out window, because the members that
    /// fetch are the slow ones, and send many.
    pub(super) fn record_positions(&mut self, (endpoint, peer): Process, report: &Report, is_periodic: bool) {
        if self.is_report_undone(report) {
            return self.service.reconciler.queue_status((endpoint, peer), &report.group, false);
        }
        let (name, watches) = (&report.group, &mut self.service.reconciler.watches);
        let watch = match watches.groups.get_mut(name) {
            Some(watch) => watch,
            None => {
                let Some(group) = self.state.groups.get(name).filter(|group| is_peer_behind(group, peer)) else {
                    return;
                };
                watches.record_change(self.context, name, group, self.log.get_last_index());
                watches.groups.get_mut(name).expect("record_change has created the watch")
            }
        };
        if report.declines_multicasts {
            watch.declining_members.get_or_insert_default().insert(endpoint);
        } else {
            watch.declining_members.take_if(|members| members.remove(&endpoint) && members.is_empty());
        }
        let reported = watch.reports.entry(peer).or_default();
        reported.status_index =
            (endpoint.incarnation, report.status_index).max((reported.incarnation, reported.status_index)).1;
        let received = (endpoint.incarnation, report.received.unwrap_or(report.acknowledged));
        (reported.incarnation, reported.received) = received.max((reported.incarnation, reported.received));
        // Waits are logged unasked, because the node may be down when the messages are due.
        let is_awaiting_turn = report.received.is_some()
            && !report.is_ignored
            && (self.state.groups.get(name))
                .is_some_and(|group| has_unlogged_progress((peer, report), group, &self.state.header));
        let is_expected = reported.stall != Stall::NotAsked || report.wait_millis > Some(0) || is_awaiting_turn;
        let mut entry = None;
        if (is_expected || (report.is_ignored && report.idle_millis > Some(ACK_DELAY_MILLIS)))
            && let Some(group) = self.state.groups.get(name)
        {
            let (now, header) = (self.context.now, &self.state.header);
            let mut stall = classify_report(now, (peer, report), group, header);
            if let Some(idle_millis) =
                find_ignored_millis((peer, report), group).filter(|_| stall == Some(Stall::Denied))
            {
                // The idle time may be short only because the process is new, so it is no progress.
                let (retention_millis, incarnation) = (group.get_retention_millis(header), endpoint.incarnation);
                let logged = group.find_idleness(peer).unwrap_or_default();
                let is_stalled = logged.is_stalled_after(incarnation, idle_millis, retention_millis);
                stall = is_stalled.then_some(Stall::Confirmed(now));
                let tick_millis = get_tick_millis(retention_millis);
                let has_grown =
                    (incarnation, idle_millis) >= (logged.incarnation, logged.idle_millis.saturating_add(tick_millis));
                entry = (has_grown && !is_stalled && (is_expected || idle_millis >= tick_millis))
                    .then(|| Entry::RecordIdleness { group: name.clone(), peer, incarnation, idle_millis });
            }
            reported.stall = stall.filter(|_| is_expected).unwrap_or(reported.stall);
        }
        let needs_entry = report.acknowledged > reported.acknowledged || reported.stall == Stall::Denied;
        reported.acknowledged = reported.acknowledged.max(report.acknowledged);
        if let Some(large_group) = &mut watch.large_group {
            if is_periodic {
                large_group.window.record_report(self.context, report);
            }
            large_group.cached.take_if(|cached| cached.unlisted.contains(&(endpoint, peer)));
        }
        if needs_entry && (watch.check_time.is_none() || watch.backoff.attempt_count() > 0) {
            let size_class = self.state.groups.get(name).map(get_size_class).unwrap_or_default();
            watches.schedule_check(name, self.context.now + get_report_timeout(self.context, size_class) / 2);
        }
        if let Some(entry) = entry.filter(|_| !self.is_backlogged()) {
            self.append_lazy_entry(entry);
        }
    }

    /// Returns whether the old messages of `peer` in the group `name` may expire. A live peer must say so itself, so
    /// that no lost report causes a gap. It is asked now, and a call within `max_age` of its answer has that.
    pub(in crate::service) fn confirm_stall(&mut self, name: &GroupName, peer: PeerId, max_age: Duration) -> bool {
        if peer.is_device() {
            return self.confirm_device_stall(name, peer, max_age);
        }
        let (Some(endpoint), Some(group)) =
            (self.get_live_members().find_peer_endpoint(peer), self.state.groups.get(name))
        else {
            return true;
        };
        let watches = &mut self.service.reconciler.watches;
        if !watches.groups.contains_key(name) {
            watches.record_change(self.context, name, group, self.log.get_last_index());
        }
        let stall = &mut watches.groups.get_or_insert_default(name).reports.entry(peer).or_default().stall;
        if *stall == Stall::Denied {
            return false;
        }
        let is_confirmed = matches!(std::mem::replace(stall, Stall::Asked), Stall::Confirmed(time) if self.context.now - time <= max_age);
        self.service.reconciler.queue_status((endpoint, peer), name, true);
        is_confirmed
    }
}
