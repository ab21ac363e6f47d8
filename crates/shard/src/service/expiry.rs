//! Reviews each group when something in it is due: expires old messages, and archives the recipients of absent peers.
//!
//! The schedule is soft state. Only an activation looks at every group.

use super::Server;
use super::calls::Listing;
use super::scans::Scan;
use crate::state::archive::Locator;
use crate::state::devices::DeviceEntry;
use crate::state::entry::{CallEntry, ClockMillis, Effect, Entry};
use crate::state::group::{Group, Recipient, get_tick_millis};
use crate::state::hash_ordered_map::HashPrefix;
use crate::state::member_page::{MAX_PAGE_MEMBER_COUNT, PAGE_MEMBER_COUNT};
use itertools::Itertools;
use listcast_group::{GroupName, MAX_GROUP_MEMBERS, Operation};
use listcast_wire::{PeerId, Threshold, ThresholdKind};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// The delay of the review after a change, and of the next question to a live peer whether it has stalled.
const SHORT_DELAY_MILLIS: u64 = 250;
/// A review takes about 100 ns per recipient, so a large group's reviews after changes take 0.2% of the time.
const RECIPIENTS_PER_DELAY_MILLISECOND: u64 = 20;
/// The recipients that the reviews of one step look at, unless one group has more. A group counts as 16.
const STEP_RECIPIENT_COUNT: Threshold<u64> = Threshold::new(ThresholdKind::Scan, 4096, 1);
const MAX_ARCHIVED_COUNT: usize = 64 * MAX_PAGE_MEMBER_COUNT;
/// Beyond this many, a group's former members are archived even without space, which bounds the size of its record.
const MAX_DEFERRED_COUNT: usize = 2 * MAX_GROUP_MEMBERS;

#[derive(Default)]
pub(super) struct Reviews {
    /// By the step of the clock that the groups need, and then by the clock at which they are due.
    schedules: BTreeMap<u64, BTreeMap<ClockMillis, Vec<GroupName>>>,
    /// The number of names, some of whose reviews have moved.
    name_count: usize,
}

impl Reviews {
    pub fn get_step_millis(&self) -> Option<u64> {
        self.schedules.keys().next().copied()
    }

    pub fn get_next_clock(&self) -> Option<ClockMillis> {
        self.schedules.values().filter_map(|schedule| schedule.keys().next()).min().copied()
    }

    /// Returns whether the steps suit `period_millis` until `clock`.
    fn has_step(&self, clock: ClockMillis, period_millis: u64) -> bool {
        self.schedules
            .get(&get_step_millis(period_millis))
            .is_some_and(|schedule| schedule.keys().next_back() >= Some(&clock))
    }

    fn pop_due(&mut self, clock: ClockMillis) -> Option<GroupName> {
        let is_due = |(_, schedule): &(_, &mut BTreeMap<_, _>)| schedule.keys().next() <= Some(&clock);
        let (&step_millis, schedule) = self.schedules.iter_mut().find(is_due)?;
        let mut batch = schedule.first_entry()?;
        let name = batch.get_mut().pop();
        if batch.get().is_empty() {
            batch.remove();
        }
        if schedule.is_empty() {
            self.schedules.remove(&step_millis);
        }
        self.name_count -= 1;
        name
    }

    fn insert_name(&mut self, name: &GroupName, clock: ClockMillis, period_millis: u64) {
        self.schedules.entry(get_step_millis(period_millis)).or_default().entry(clock).or_default().push(name.clone());
        self.name_count += 1;
    }
}

fn get_step_millis(period_millis: u64) -> u64 {
    1 << get_tick_millis(period_millis).ilog2()
}

fn get_retry_millis(period_millis: u64) -> u64 {
    get_tick_millis(period_millis).max(SHORT_DELAY_MILLIS)
}

/// Returns whether `recipient` will be archived once its peer is absent, or forgotten in time.
fn is_owed_notice(recipient: &Recipient) -> bool {
    !recipient.intervals.first().is_some_and(|first| first.is_open()) || recipient.has_gap()
}

impl Server<'_> {
    /// Makes the review of `group` due within about `delay_millis`. Until then the clock's steps suit `period_millis`.
    fn schedule_review(&mut self, name: &GroupName, delay_millis: u64, period_millis: u64) {
        let Some(group) = self.state.groups.get(name) else { return };
        let slack_millis = 1 << (delay_millis / 2).clamp(1, get_step_millis(period_millis)).ilog2();
        let clock = (self.state.header.clock + delay_millis + 1).next_multiple_of(slack_millis);
        if !(1..=clock).contains(&group.review_clock.get()) {
            group.review_clock.set(clock);
            self.service.reviews.insert_name(name, clock, period_millis);
            self.arm_tick();
        }
        if self.service.reviews.name_count > 3 * self.state.groups.len() + 1024
            && !self.service.scans.iter().any(|scan| matches!(scan, Scan::ScheduleReviews { .. }))
        {
            self.service.reviews = Reviews::default();
            self.start_scan(Scan::ScheduleReviews { keeps_clocks: true });
        }
    }

    fn get_shortest_period(&self, name: &GroupName) -> u64 {
        self.state.groups.get(name).map_or(0, |group| group.get_shortest_period(&self.state.header))
    }

    /// Must follow each send.
    pub(super) fn schedule_expiry(&mut self, name: &GroupName) {
        let Some(group) = self.state.groups.get(name) else { return };
        let delay_millis = group.get_review_delay(&self.state.header);
        if !(1..=self.state.header.clock + delay_millis + delay_millis / 8).contains(&group.review_clock.get()) {
            self.schedule_review(name, delay_millis, group.get_shortest_period(&self.state.header));
        }
        // The next review may have been scheduled while nothing in the group waited for its own period.
        let (group, header) = (&self.state.groups[name], &self.state.header);
        let (clock, period_millis) = (group.review_clock.get(), group.get_shortest_period(header));
        if period_millis < header.retention_millis && !self.service.reviews.has_step(clock, period_millis) {
            self.service.reviews.insert_name(name, clock, period_millis);
            self.arm_tick();
        }
    }

    /// Returns the groups with a predecessor or a history whose messages may cease to be owed by `entry`, outside a review.
    /// The flag says whether the group has a predecessor.
    pub(super) fn list_released_groups(&self, entry: &Entry) -> Vec<(GroupName, bool)> {
        let add_flag = |name: &GroupName| {
            let group = self.state.groups.get(name)?;
            let is_successor = group.get_predecessor().is_some();
            (is_successor || group.get_history_start().is_some()).then(|| (name.clone(), is_successor))
        };
        match entry {
            Entry::Progress(groups) => groups.iter().filter_map(|progress| add_flag(&progress.group)).collect(),
            Entry::RemovePeers { groups, .. } => groups.iter().filter_map(|(name, _)| add_flag(name)).collect(),
            Entry::Call(CallEntry { group, effect: Some(Effect::Ack { .. }), .. })
            | Entry::ReleaseHistory { group, .. } => Vec::from_iter(add_flag(group)),
            Entry::Device(entry) => match &**entry {
                DeviceEntry::Acks(name, _) | DeviceEntry::Join(name, _) | DeviceEntry::Leave(name, _) => {
                    Vec::from_iter(add_flag(name))
                }
                _ => Vec::new(),
            },
            _ => Vec::new(),
        }
    }

    /// Reviews a group of [`Self::list_released_groups`] before its new history ends. That is soon if its predecessor's period
    /// has ceased to apply, or if it exceeds `max_bytes`.
    pub(super) fn review_released_group(&mut self, name: &GroupName, was_successor: bool) {
        let Some(group) = self.state.groups.get(name) else { return };
        if (was_successor && group.get_predecessor().is_none()) || group.compute_excess_bytes() > 0 {
            self.schedule_review(name, SHORT_DELAY_MILLIS, self.get_shortest_period(name));
        } else if group.get_history_start().is_some() {
            self.schedule_expiry(name);
        }
    }

    fn can_expire(&self, group: &Group) -> bool {
        !group.backlog.get_spans_after(0).is_empty()
            || group.get_former_member_count() > 0
            || group.has_deferred_purge()
            || group.has_deferred_deletion()
            || group.get_release_clock(&self.state.header).is_some()
    }

    /// Must follow each other call that has changed a group.
    pub(super) fn review_changed_group(&mut self, name: &GroupName, operation: &Operation) {
        let Some(group) = self.state.groups.get(name) else { return };
        let needs_review = match operation {
            Operation::Leave { .. } if group.is_archiving_due() => {
                self.review_group(name);
                return;
            }
            Operation::Leave { .. } | Operation::Delete | Operation::Purge => true,
            Operation::Update(_) | Operation::CreateWithOptions { .. } => self.can_expire(group),
            Operation::JoinOrCreate { .. } => group.needs_trim() || self.can_expire(group),
            _ => group.needs_trim(),
        };
        if needs_review {
            let period_millis = group.get_shortest_period(&self.state.header);
            let paced_millis = match operation {
                Operation::Delete | Operation::Purge | Operation::Update(_) => 0,
                _ => group.get_sizes().recipient_count / RECIPIENTS_PER_DELAY_MILLISECOND,
            };
            self.schedule_review(
                name,
                paced_millis.clamp(SHORT_DELAY_MILLIS, get_retry_millis(period_millis)),
                period_millis,
            );
        }
    }

    /// Leaves a reader of the group's members time for further pages before they are archived again.
    pub(super) fn schedule_restored_review(&mut self, name: &GroupName) {
        let period_millis = self.get_shortest_period(name);
        self.schedule_review(name, get_retry_millis(period_millis), period_millis);
    }

    /// Must follow the activation, and a change of the cluster's retention period.
    pub(super) fn schedule_all_reviews(&mut self) {
        self.service.reviews = Reviews::default();
        self.restart_scan(Scan::ScheduleReviews { keeps_clocks: false });
    }

    pub(super) fn schedule_reviews(&mut self, range: Range<HashPrefix>, keeps_clocks: bool) {
        let mut due_names = Vec::new();
        for (name, group) in self.state.groups.iter_range(range) {
            if !keeps_clocks {
                group.review_clock.set(0);
                let is_due = self.can_expire(group) || group.iter_members().any(is_owed_notice);
                due_names.extend(is_due.then(|| name.clone()));
            } else if let clock @ 1.. = group.review_clock.get() {
                self.service.reviews.insert_name(name, clock, group.get_shortest_period(&self.state.header));
            }
        }
        for name in &due_names {
            match self.state.groups[name].has_inexact_hold() {
                true => self.schedule_review(name, SHORT_DELAY_MILLIS, self.get_shortest_period(name)),
                false => self.schedule_restored_review(name),
            }
        }
        self.arm_tick();
    }

    /// Runs one step of the reviews that are due, and returns whether more may be due.
    pub(super) fn run_reviews(&mut self) -> bool {
        let (clock, mut recipient_count) = (self.state.header.clock, 0);
        while recipient_count < STEP_RECIPIENT_COUNT.get()
            && let Some(name) = self.service.reviews.pop_due(clock)
        {
            let is_due =
                self.state.groups.get(&name).is_some_and(|next| (1..=clock).contains(&next.review_clock.get()));
            recipient_count += if is_due { 16 + self.review_group(&name) } else { 1 };
        }
        recipient_count >= STEP_RECIPIENT_COUNT.get()
    }

    /// Returns the number of recipients that it has looked at.
    fn review_group(&mut self, name: &GroupName) -> u64 {
        let group = &self.state.groups[name];
        group.review_clock.set(0);
        let recipient_count = group.get_sizes().recipient_count;
        if self.has_returning_recipient(name, group) {
            // The system owes that peer an answer, so its messages must not expire meanwhile.
            self.schedule_restored_review(name);
            return 0;
        }
        self.expire_messages(name);
        let is_archiving_unfinished = self.archive_recipients(name);
        self.evict_history(name);
        let (Some(group), header) = (self.state.groups.get(name), &self.state.header) else { return recipient_count };
        let (period_millis, cluster_millis) = (group.get_shortest_period(header), header.retention_millis);
        let expiry_clock = group.find_first_expiry_clock(header);
        // What is overdue waits for the confirmation of a live peer.
        let retry_millis = get_retry_millis(period_millis);
        let delays =
            expiry_clock.into_iter().chain(group.get_release_clock(header)).map(|due| due.checked_sub(header.clock));
        let delay_millis = delays.map(|delay| delay.unwrap_or(retry_millis)).min();
        let has_notice =
            group.has_deferred_purge() || group.has_deferred_deletion() || group.iter_recipients().any(is_owed_notice);
        if let Some(delay_millis) = is_archiving_unfinished.then_some(SHORT_DELAY_MILLIS).or(delay_millis) {
            let max_millis = if has_notice { cluster_millis / 4 } else { u64::MAX };
            self.schedule_review(name, delay_millis.min(max_millis), period_millis);
        } else if has_notice {
            self.schedule_review(name, cluster_millis / 4, cluster_millis);
        }
        recipient_count
    }

    fn expire_messages(&mut self, name: &GroupName) {
        let (group, header) = (&self.state.groups[name], &self.state.header);
        let is_past = |clock: ClockMillis| clock < header.clock;
        let mut stalled_peers = group.iter_stalled(header).map(|next| next.peer).collect_vec();
        let outdated_peers =
            group.iter_recipients().filter(|next| group.is_outdated(next, header)).map(|next| next.peer).collect_vec();
        let can_release = group.needs_trim()
            || group.has_outdated_purge(header)
            || group.get_release_clock(header).is_some_and(is_past);
        let max_age = Duration::from_millis(3 * get_retry_millis(group.get_shortest_period(header)));
        stalled_peers.retain(|&peer| self.confirm_stall(name, peer, max_age));
        if can_release || !stalled_peers.is_empty() || !outdated_peers.is_empty() {
            self.append_expiry(name, stalled_peers, outdated_peers);
        }
    }

    /// Drops the outdated memberships of the absent `peers`, which have just been restored, so that they take no space.
    pub(super) fn drop_restored_memberships(&mut self, name: &GroupName, mut peers: Vec<PeerId>) {
        let Some(group) = self.state.groups.get(name) else { return };
        peers.retain(|&peer| {
            group.find_recipient(peer).is_some_and(|recipient| group.is_outdated(recipient, &self.state.header))
                && self.context.directory.find_live_endpoint(&peer).is_none()
        });
        if !peers.is_empty() {
            self.append_expiry(name, Vec::new(), peers);
            self.request_notice_folding(self.get_space().is_scarce());
        }
    }

    fn append_expiry(&mut self, name: &GroupName, stalled_peers: Vec<PeerId>, outdated_peers: Vec<PeerId>) {
        let Some(group) = self.state.groups.get(name) else { return };
        let is_unaware = |&peer: &PeerId| group.find_recipient(peer).is_some_and(|next| !next.intervals.is_empty());
        let unaware_peers = outdated_peers.iter().copied().filter(is_unaware).collect_vec();
        let changed_peers = [&stalled_peers[..], &unaware_peers].concat();
        outdated_peers.iter().for_each(|&peer| self.service.restores.forget_absent_clock(name, peer));
        self.append_untimed_entry(Entry::Expire { group: name.clone(), stalled_peers, outdated_peers });
        changed_peers.into_iter().for_each(|peer| self.handle_recipient_change(name, Some(peer)));
        for peer in unaware_peers {
            self.announce_dropped_membership(name, peer);
            self.schedule_notice(peer);
        }
        self.request_notice_folding(false);
    }

    /// Returns whether it has left recipients that could be archived.
    fn archive_recipients(&mut self, name: &GroupName) -> bool {
        let Some(group) = self.state.groups.get(name) else { return false };
        if group.has_inexact_hold() {
            // The hold ends with the last restore, and the review after that archives the recipients in a new one.
            self.state.list_all_archived(name).into_iter().for_each(|locator| self.request_restore(locator, false));
            return false;
        }
        if group.has_deferred_deletion() && self.has_restore_space(group.get_archived_member_count()) {
            self.state.list_archived_members(name).into_iter().for_each(|locator| self.request_restore(locator, false));
        } else if group.has_outdated_deletion(&self.state.header) {
            self.service.restores.outdated_deletions.insert(name.clone());
        }
        let group = &self.state.groups[name];
        let can_archive = |recipient: &&Recipient| {
            group.can_archive(recipient, &self.state.header)
                && (recipient.intervals.is_empty() || recipient.find_live_endpoint(self.context.directory).is_none())
                && !self.state.archive.contains(Locator::for_former_member(name, recipient.peer))
                && !self.iter_pending_decommissions().any(|(_, peer)| peer == recipient.peer)
        };
        let add_absent_clock = |next: &Recipient| {
            let known_clock =
                next.get_open_interval().and_then(|_| self.service.restores.find_absent_clock(name, next.peer));
            (next.peer, known_clock.unwrap_or(self.state.header.clock))
        };
        let list_peers = |recipients: &mut dyn Iterator<Item = &Recipient>| {
            recipients.filter(can_archive).map(add_absent_clock).take(MAX_ARCHIVED_COUNT).collect_vec()
        };
        let mut peers = list_peers(&mut group.iter_members());
        let first_absent_clock = peers.iter().map(|&(_, clock)| clock).min();
        if first_absent_clock.is_some_and(|clock| !group.is_partial_page_due(clock, &self.state.header)) {
            peers.truncate(peers.len() - peers.len() % PAGE_MEMBER_COUNT.get());
        }
        let has_space = self.has_archive_space() || group.get_former_member_count() > MAX_DEFERRED_COUNT;
        peers.extend(list_peers(&mut group.iter_former_members().take_while(|_| has_space)));
        let Some(&(first_peer, _)) = peers.first() else { return false };
        if self.is_call_restoring() || self.iter_listings().any(Listing::has_member_filter) {
            return true;
        }
        let (is_unfinished, old_length) = (peers.len() >= MAX_ARCHIVED_COUNT, self.state.archive.len());
        peers.iter().for_each(|&(peer, _)| self.service.restores.forget_absent_clock(name, peer));
        self.append_untimed_entry(Entry::ArchiveAbsent { group: name.clone(), peers });
        self.record_new_pages();
        self.handle_recipient_change(name, Some(first_peer));
        is_unfinished && self.state.archive.len() > old_length
    }
}
