//! The check of a group: logs its members' acks, and reminds those whose reports are overdue.

use super::fan_out::can_be_listed;
use super::turn_queue::Process;
use super::watch::{Stall, Watch, get_report_timeout, get_size_class, is_peer_behind};
use super::{BURST_DURATION, GROUP_COST_BYTES, LagIndex, RECIPIENT_COST_BYTES};
use crate::service::Server;
use crate::service::live_members::LiveMembers;
use crate::state::entry::{Entry, GroupProgress};
use crate::state::group::Group;
use listcast_directory::Context;
use listcast_group::delivery::{ReportMode, SizeClass};
use listcast_group::{GroupName, Position, get_head_position};
use listcast_wire::PeerId;
use std::time::Duration;

const MAX_REMINDER_INTERVAL: Duration = Duration::from_secs(30);
/// From this reminder on, a member is also asked if it has only an ack to report, because that report may be lost.
const FIRST_POLL_ATTEMPT: u32 = 2;
/// An overloaded primary has probably delayed the multicasts or the reports itself. So it reminds one member per
/// interval, and defers the other groups up to `MAX_DEFERRAL_COUNT` times.
const OVERLOAD_REMINDER_INTERVAL: Duration = Duration::from_millis(10);
pub(super) const MAX_DEFERRAL_COUNT: u8 = 8;
/// The recipients that one turn looks at, unless one group has more.
const TURN_RECIPIENT_COUNT: usize = 4096;
const PREFETCHED_GROUP_COUNT: usize = 32;

/// The live recipients that have not acknowledged the expected events.
#[derive(Default)]
struct Laggards {
    /// Those that a multicast may tell of the head, and those that need their status.
    listed: Vec<Process>,
    unlisted: Vec<Process>,
    /// Whether one has yet to report that it knows of an event, a deletion or a purge, and whether one has yet to acknowledge a message.
    is_receipt_missing: bool,
    is_ack_missing: bool,
}

/// Returns the acks to log and the recipients to remind, and drops the reports that are no longer needed.
fn review_recipients(
    (context, live_members): (&Context, LiveMembers),
    (name, group): (&GroupName, &Group),
    watch: &mut Watch,
    lag_index: &mut LagIndex,
) -> (Vec<(PeerId, Position)>, Laggards) {
    let (mut progress, mut laggards) = (Vec::with_capacity(watch.reports.len()), Laggards::default());
    // A new watch does not know which notices the members have got, as after a failover.
    let notice_index = *watch.notice_index.get_or_insert(watch.expected.event_id);
    let is_notice_overdue = notice_index <= watch.expected.event_id && context.directory.is_version_6_active();
    for recipient in group.iter_recipients() {
        let (peer, intervals) = (recipient.peer, &recipient.intervals[..]);
        let (head, mut acknowledged) = (get_head_position(intervals, group.last_sequence), recipient.acknowledged);
        let mut reported = watch.reports.get_mut(&peer);
        if let Some(reported) = &mut reported {
            acknowledged = acknowledged.max(reported.acknowledged.min(head));
            if acknowledged > recipient.acknowledged || reported.stall == Stall::Denied {
                progress.push((peer, acknowledged));
                reported.stall = Stall::NotAsked;
            }
            reported.is_needed = acknowledged < head;
        }
        let is_overdue = |position: Position| position.find_next(intervals).is_some_and(|next| next <= watch.expected);
        if !is_overdue(acknowledged) {
            continue;
        }
        lag_index.insert_group(peer, name, group);
        let Some(endpoint) = live_members.find_endpoint(recipient) else { continue };
        let reported = reported.map_or_else(Default::default, |reported| *reported);
        let received = reported.get_received(endpoint).unwrap_or_default();
        let needs_notice = is_notice_overdue
            && reported.get_status_index(endpoint) < Some(notice_index)
            && group.has_removed_payloads(recipient, acknowledged.sequence);
        let is_receipt_missing = needs_notice || is_overdue(received.max(acknowledged));
        let is_ack_missing =
            recipient.iter_owed_ranges(acknowledged.sequence, watch.expected.sequence).next().is_some();
        laggards.is_receipt_missing |= is_receipt_missing;
        laggards.is_ack_missing |= is_ack_missing;
        if is_receipt_missing || (is_ack_missing && watch.backoff.attempt_count() >= FIRST_POLL_ATTEMPT) {
            let is_listed = !needs_notice && can_be_listed(recipient, group.last_sequence + 1, || received);
            if is_listed { &mut laggards.listed } else { &mut laggards.unlisted }.push((endpoint, peer));
        }
    }
    watch.reports.retain(|_, reported| std::mem::take(&mut reported.is_needed));
    (progress, laggards)
}

impl Server<'_> {
    /// Checks some of the groups that are due, and returns whether there were any.
    pub(super) fn check_groups(&mut self) -> bool {
        let reconciler = &mut self.service.reconciler;
        if reconciler.due_groups.is_empty() {
            let Some(names) = reconciler.watches.pop_due_groups(self.context.now) else { return false };
            reconciler.due_groups = names.into();
        }
        if self.environment.check_budget.is_exhausted(self.context.now) {
            reconciler.resume_time = Some(self.context.now + BURST_DURATION / 4);
            return false;
        }
        let (mut progress, mut recipient_count) = (Vec::new(), 0);
        for index in 0.. {
            let reconciler = &mut self.service.reconciler;
            if index % PREFETCHED_GROUP_COUNT == 0 {
                let names = reconciler.due_groups.iter().take(PREFETCHED_GROUP_COUNT);
                self.state.groups.prefetch_values(names.clone(), Group::prefetch_for_trim);
                reconciler.watches.groups.prefetch_values(names, Watch::prefetch_reports);
            }
            let Some(name) = reconciler.due_groups.pop_front_if(|_| recipient_count < TURN_RECIPIENT_COUNT) else {
                break;
            };
            recipient_count += GROUP_COST_BYTES / RECIPIENT_COST_BYTES + self.check_group(name, &mut progress);
            self.environment.check_budget.charge_check(self.context.now);
        }
        if !progress.is_empty() {
            self.append_lazy_entry(Entry::Progress(progress));
        }
        self.charge_budget(recipient_count * RECIPIENT_COST_BYTES);
        self.free_obsolete_entries();
        true
    }

    /// Frees what the reconciler holds for recipients that have caught up or left memory, in amortized constant time.
    pub(in crate::service) fn free_obsolete_entries(&mut self) {
        let is_behind = |peer, name: &_| self.state.groups.get(name).is_some_and(|group| is_peer_behind(group, peer));
        self.service.reconciler.lag_index.sweep_entries(self.state);
        self.service.reconciler.watches.sweep_watches(is_behind);
    }

    /// Adds the new acks of the group `name` to `progress`. Returns the number of recipients that it has looked at.
    fn check_group(&mut self, name: GroupName, progress: &mut Vec<GroupProgress>) -> usize {
        let live_members = self.get_live_members();
        let (now, reconciler) = (self.context.now, &mut self.service.reconciler);
        let Some(group) = self.state.groups.get(&name) else {
            reconciler.watches.groups.remove(&name);
            return 0;
        };
        let Some(watch) = reconciler.watches.groups.get_mut(&name) else { return 0 };
        if watch.check_time.take_if(|time| *time <= now).is_none() {
            return 0;
        }
        let (recipients, laggards) =
            review_recipients((self.context, live_members), (&name, group), watch, &mut reconciler.lag_index);
        let timeout = get_report_timeout(self.context, get_size_class(group));
        let mut arrivals = Vec::new();
        if watch.reminder_time <= now {
            let is_overloaded = self.environment.overload_time.is_some_and(|time| now < time + timeout);
            let cost = OVERLOAD_REMINDER_INTERVAL * (laggards.listed.len() + laggards.unlisted.len()) as u32;
            if is_overloaded
                && !cost.is_zero()
                && watch.deferral_count < MAX_DEFERRAL_COUNT
                && (cost > timeout || !reconciler.overload_reminder_budget.try_charge_cost(now, cost, timeout))
            {
                (watch.reminder_time, watch.deferral_count) = (now + timeout, watch.deferral_count + 1);
                while reconciler.arrivals.pop_due(now).is_some() {}
                let processes = laggards.listed.iter().chain(&laggards.unlisted);
                arrivals.extend(processes.filter(|(endpoint, _)| reconciler.arrivals.contains(&endpoint.index)));
            } else {
                watch.deferral_count = 0;
            }
        }
        let (is_reminder_due, is_repeat) = (watch.reminder_time <= now, watch.backoff.attempt_count() > 0);
        let is_settled =
            is_reminder_due && watch.change_time.is_none() && !laggards.is_receipt_missing && !laggards.is_ack_missing;
        if let Some(time) = watch.change_time.filter(|_| is_reminder_due) {
            watch.expect_reports(self.context, group, self.log.get_last_index(), time);
        } else if is_reminder_due {
            let group_retention = Duration::from_millis(group.get_retention_millis(&self.state.header));
            let max_interval = self.context.directory.settings().retention.min(group_retention) / 16;
            let max_interval =
                if laggards.is_receipt_missing { max_interval.min(MAX_REMINDER_INTERVAL) } else { max_interval };
            watch.reminder_time = now + watch.backoff.next_delay(timeout, max_interval);
        }
        if let Some(large_group) = &mut watch.large_group {
            large_group.forget_holes();
        }
        watch.readers.take_if(|readers| readers.remove_expired(now));
        watch.declining_members.take_if(|members| {
            members.retain(|&endpoint| self.context.directory.is_live(endpoint));
            members.is_empty()
        });
        match is_settled {
            true if watch.reports.is_empty() => drop(reconciler.watches.groups.remove(&name)),
            true => watch.reports.shrink_to_fit(),
            false => {
                let time = watch.reminder_time;
                reconciler.watches.schedule_check(&name, time);
            }
        }
        arrivals.into_iter().for_each(|process| reconciler.queue_status(process, &name, false));
        let recipient_count = group.get_sizes().recipient_count as usize;
        if is_reminder_due {
            self.remind_laggards(&name, laggards, is_repeat);
        }
        progress.extend((!recipients.is_empty()).then_some(GroupProgress { group: name, recipients }));
        recipient_count
    }

    fn remind_laggards(&mut self, name: &GroupName, Laggards { mut listed, unlisted, .. }: Laggards, is_repeat: bool) {
        self.environment.statistics.notification_count += (listed.len() + unlisted.len()) as u64;
        if SizeClass::from_member_count(listed.len()).is_large() {
            self.multicast_head(
                name,
                listed.drain(..).map(|(endpoint, _)| endpoint).collect(),
                if is_repeat { ReportMode::Direct } else { ReportMode::Regular },
            );
        }
        for process in listed.into_iter().chain(unlisted) {
            self.service.reconciler.queue_status(process, name, true);
        }
    }
}
