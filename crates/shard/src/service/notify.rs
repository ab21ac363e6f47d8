//! The completeness rule: a primary keeps notifying each live member whose cursor is behind, with backoff.
//!
//! Directory events only trigger it sooner. All of this state is soft, and a new primary rebuilds it from the cursors.

use super::Server;
use super::fan_out::{share_relays, try_charge_shared_send};
use super::fetch::create_status;
use crate::outbox::ShardOutput;
use crate::state::group::{Group, Recipient};
use crate::state::rows::read_messages;
use listcast_directory::DirectoryUpdate;
use listcast_group::protocol::{Broadcast, GroupStatus, SizeClass, ToMember, get_report_period};
use listcast_group::{GroupName, Sequence};
use listcast_storage::StorageError;
use listcast_wire::{
    DestinationSet, DirectoryVersion, Endpoint, Lane, PeerId, PeerIndex, RateBudget, Time, TimerBatches,
};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::time::Duration;

/// The delay of a new primary's first notifications, in which the senders' retries arrive.
const TAKEOVER_DELAY: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(30);
const MAX_STATUSES_PER_FRAME: usize = 256;
/// A directory update with this many departures, and at least one per 500 peers, is a mass failure.
const MIN_MASS_FAILURE_COUNT: usize = 32;
/// After a sign that a large group's multicast was lost, this many checks come at this interval.
const EARLY_CHECK_COUNT: u8 = 3;
const EARLY_CHECK_DELAY: Duration = Duration::from_secs(4);
/// The time within which the directory normally shows the death of a relay.
const DEPARTURE_DELAY: Duration = Duration::from_secs(5);
const MIN_CACHED_MEMBER_COUNT: usize = 128;

/// A group that had a member behind when it was last checked.
#[derive(Default)]
struct Watch {
    /// The head at that time. A member that is still behind it at the next check is notified.
    sequence: Sequence,
    /// When the next check is due. An earlier timer belongs to a check that was rescheduled.
    check_time: Time,
    /// The checks since the head last moved.
    attempt_count: u32,
    /// The remaining checks that come after [`EARLY_CHECK_DELAY`].
    early_check_count: u8,
    /// The peer that does the fan-out of the newest message. The loss of an earlier one shows as a hole.
    last_sender: Option<PeerIndex>,
    fan_outs: Option<Box<FanOuts>>,
}

/// The recent sends to a large group.
struct FanOuts {
    /// Every send from this one on was answered with its destinations.
    first_sequence: Sequence,
    /// The live members, and the directory version at which they were looked up.
    destinations: Option<(DirectoryVersion, DestinationSet)>,
    budget: RateBudget,
    last_send_time: Time,
}

#[derive(Default)]
pub(super) struct Watches {
    groups: FxHashMap<GroupName, Watch>,
    checks: TimerBatches<GroupName>,
}

impl Watches {
    pub fn poll_timeout(&self) -> Option<Time> {
        self.checks.get_earliest()
    }
}

/// Calls `visit` for each group in which one of `peers` has an interval, with that peer's value.
pub(super) fn visit_recipients<'a, T>(
    groups: &'a FxHashMap<GroupName, Group>,
    peers: &mut FxHashMap<PeerId, T>,
    mut visit: impl FnMut(&mut T, &'a GroupName, &'a Group, &'a Recipient),
) {
    for (name, group) in groups {
        let mut visit_match = |found: Option<(&mut T, &'a Recipient)>| {
            if let Some((value, recipient)) = found.filter(|(_, recipient)| !recipient.intervals.is_empty()) {
                visit(value, name, group, recipient);
            }
        };
        if group.recipients.len() > 8 * peers.len() {
            peers.iter_mut().for_each(|(&peer, value)| visit_match(Some(value).zip(group.find_recipient(peer))));
        } else {
            group.recipients.iter().for_each(|next| visit_match(peers.get_mut(&next.peer).zip(Some(next))));
        }
    }
}

impl Server<'_> {
    /// Returns the live peers that are owed `sequence`, unless there are none.
    pub(super) fn get_destinations(&self, name: &GroupName, sequence: Sequence) -> Option<DestinationSet> {
        let recipients = self.state.groups.get(name)?.recipients.iter().filter(|recipient| recipient.is_owed(sequence));
        let destinations: DestinationSet =
            recipients.filter_map(|recipient| self.context.directory.find_live_endpoint(&recipient.peer)).collect();
        (!destinations.indexes().is_empty()).then_some(destinations)
    }

    /// Sends a saved message to the live peers that have not acknowledged it.
    pub(super) fn multicast_message(&mut self, name: &GroupName, sequence: Sequence) -> Result<(), StorageError> {
        let (Some(destinations), Some(group)) = (self.get_destinations(name, sequence), self.state.groups.get(name))
        else {
            return Ok(());
        };
        let size_class = SizeClass::from_member_count(group.member_count);
        if let Some(stored) = read_messages(&mut self.environment.disk, (name, group), (sequence, sequence), 1)?.pop() {
            let message = Broadcast::Message { group: name.clone(), size_class, message: stored.message };
            let destinations = share_relays(destinations, name, self.context.now);
            self.environment.statistics.repair_multicast_count += 1;
            self.hold_output(ShardOutput::Multicast { destinations, lane: Lane::Data, message }, None);
        }
        Ok(())
    }

    /// Returns the destinations of the newest message of `name`, whose fan-out `sender` does.
    pub(super) fn begin_fan_out(
        &mut self,
        name: &GroupName,
        sequence: Sequence,
        sender: PeerIndex,
    ) -> Option<DestinationSet> {
        self.watch_group(name, Some(sender));
        if self.state.groups.get(name)?.member_count < MIN_CACHED_MEMBER_COUNT {
            return self.get_destinations(name, sequence);
        }
        let directory_version = self.context.directory.version();
        let previous = self.service.watches.groups.get_mut(name)?.fan_outs.take();
        let mut fan_outs = previous.unwrap_or_else(|| {
            Box::new(FanOuts {
                first_sequence: sequence,
                destinations: None,
                budget: RateBudget::default(),
                last_send_time: Time(0),
            })
        });
        fan_outs.last_send_time = self.context.now;
        let cached = fan_outs.destinations.take().filter(|(version, _)| *version == directory_version);
        let destinations =
            cached.map(|(_, destinations)| destinations).or_else(|| self.get_destinations(name, sequence))?;
        fan_outs.destinations = Some((directory_version, destinations.clone()));
        let is_shared = try_charge_shared_send(&mut fan_outs.budget, self.context.now);
        self.service.watches.groups.get_mut(name)?.fan_outs = Some(fan_outs);
        Some(if is_shared { share_relays(destinations, name, self.context.now) } else { destinations })
    }

    /// Returns whether the group is large, and this primary has given the sender of `sequence` its destinations.
    pub(super) fn has_begun_fan_out(&self, name: &GroupName, sequence: Sequence) -> bool {
        let fan_outs = self.service.watches.groups.get(name).and_then(|watch| watch.fan_outs.as_ref());
        fan_outs.is_some_and(|fan_outs| fan_outs.first_sequence <= sequence)
    }

    /// Must follow every change of the membership of `name`.
    pub(super) fn forget_destinations(&mut self, name: &GroupName) {
        if let Some(fan_outs) = self.service.watches.groups.get_mut(name).and_then(|watch| watch.fan_outs.as_mut()) {
            fan_outs.destinations = None;
        }
    }

    /// Checks `name` once its members have had time to report. `sender` does the fan-out of a new message.
    pub(super) fn watch_group(&mut self, name: &GroupName, sender: Option<PeerIndex>) {
        match self.service.watches.groups.get_mut(name) {
            Some(watch) if watch.attempt_count == 0 || sender.is_none() => {
                watch.last_sender = sender.or(watch.last_sender)
            }
            // The backoff of a member that does not answer must not delay the repair of a new message.
            watch => {
                let early_check_count = watch.map_or(0, |watch| watch.early_check_count);
                self.schedule_check(name.clone(), Watch { last_sender: sender, early_check_count, ..Watch::default() })
            }
        }
    }

    /// Checks a large group soon. If no later message shows a hole, its members would otherwise wait for the regular
    /// check, which comes after 42 s in a group of 40,000.
    pub(super) fn expedite_checks(&mut self, name: &GroupName) {
        let Some(mut watch) = self.service.watches.groups.remove(name) else { return };
        watch.early_check_count = EARLY_CHECK_COUNT;
        if watch.check_time > self.context.now + EARLY_CHECK_DELAY {
            self.schedule_check(name.clone(), watch);
        } else {
            self.service.watches.groups.insert(name.clone(), watch);
        }
    }

    fn schedule_check(&mut self, name: GroupName, watch: Watch) {
        let Some(group) = self.state.groups.get(&name) else { return };
        let retention = self.context.directory.settings().retention;
        let period = get_report_period(self.context.directory.live_peer_count(), retention);
        let delay = 2 * period + SizeClass::from_member_count(group.member_count).get_report_spread(retention);
        let backoff = (period * ((1 << watch.attempt_count.min(8)) - 1)).min(MAX_BACKOFF).min(retention / 16);
        let is_early = watch.early_check_count > 0 && EARLY_CHECK_DELAY < delay;
        let check_time = self.context.now + if is_early { EARLY_CHECK_DELAY } else { delay + backoff };
        let period = if is_early { TAKEOVER_DELAY } else { period };
        self.service.watches.checks.insert(name.clone(), check_time, period);
        self.service.watches.groups.insert(name, Watch { sequence: group.last_sequence, check_time, ..watch });
    }

    /// Checks every group soon, because notifications of an earlier primary or directory events may have been missed.
    pub(super) fn watch_all_groups(&mut self) {
        let watches = &mut self.service.watches;
        *watches = Watches::default();
        for (name, group) in &self.state.groups {
            self.service.audits.request_group_audit(self.context.now, group);
            if group.recipients.iter().any(|recipient| recipient.is_behind(group.last_sequence)) {
                let early_check_count =
                    if group.member_count >= MIN_CACHED_MEMBER_COUNT { EARLY_CHECK_COUNT } else { 0 };
                watches.checks.insert(name.clone(), self.context.now, TAKEOVER_DELAY);
                watches.groups.insert(
                    name.clone(),
                    Watch { sequence: group.last_sequence, early_check_count, ..Watch::default() },
                );
            }
        }
    }

    pub(super) fn run_watches(&mut self) {
        while let Some(names) = self.service.watches.checks.pop_due(self.context.now) {
            names.into_iter().for_each(|name| self.check_group(name));
        }
    }

    fn check_group(&mut self, name: GroupName) {
        if self.service.watches.groups.get(&name).is_some_and(|watch| self.context.now < watch.check_time) {
            return;
        }
        let (Some(watch), Some(group)) = (self.service.watches.groups.remove(&name), self.state.groups.get(&name))
        else {
            return;
        };
        let (mut members, mut former_members) = (Vec::new(), Vec::new());
        for recipient in group.recipients.iter().filter(|recipient| recipient.is_behind(watch.sequence)) {
            match self.context.directory.find_live_endpoint(&recipient.peer) {
                Some(endpoint) if recipient.intervals[0].is_open() => members.push(endpoint),
                Some(_) => former_members.push(recipient.peer),
                None => {}
            }
        }
        let (sequence, size_class) = (group.last_sequence, SizeClass::from_member_count(group.member_count));
        if members.is_empty() && former_members.is_empty() && sequence == watch.sequence {
            return;
        }
        if !self.is_backlogged() {
            self.environment.statistics.notification_count += (members.len() + former_members.len()) as u64;
            if !members.is_empty() {
                let destinations = share_relays(members.into_iter().collect(), &name, self.context.now);
                let message = Broadcast::Head { group: name.clone(), size_class, sequence };
                self.hold_output(ShardOutput::Multicast { destinations, lane: Lane::Data, message }, None);
            }
            if !former_members.is_empty() {
                self.append_barrier();
            }
            self.push_to_peers(&name, former_members);
        }
        let attempt_count = if sequence == watch.sequence { watch.attempt_count + 1 } else { 0 };
        self.schedule_check(
            name,
            Watch { attempt_count, early_check_count: watch.early_check_count.saturating_sub(1), ..watch },
        );
    }

    pub(super) fn notify_after_update(&mut self, update: &DirectoryUpdate) -> Result<(), StorageError> {
        if update.is_reset {
            self.watch_all_groups();
        }
        self.greet_arrivals(&update.arrived);
        if update.departed.is_empty() {
            return Ok(());
        }
        if update.departed.len() >= MIN_MASS_FAILURE_COUNT.max(self.context.directory.live_peer_count() / 500) {
            let groups = self.service.watches.groups.iter().filter(|(_, watch)| watch.fan_outs.is_some());
            let recent_groups = groups.filter(|(_, watch)| watch.attempt_count < EARLY_CHECK_COUNT.into());
            let names: Vec<GroupName> = recent_groups.map(|(name, _)| name.clone()).collect();
            names.iter().for_each(|name| self.expedite_checks(name));
        }
        let mut departed = update.departed.clone();
        departed.sort_unstable();
        let (mut orphaned_groups, mut active_groups) = (Vec::new(), Vec::new());
        for (name, watch) in &mut self.service.watches.groups {
            if watch.fan_outs.as_ref().is_some_and(|sends| self.context.now - sends.last_send_time < DEPARTURE_DELAY) {
                active_groups.push(name.clone());
            }
            if watch.last_sender.take_if(|sender| departed.binary_search(sender).is_ok()).is_some() {
                orphaned_groups.extend(self.state.groups.get(name).map(|group| (name.clone(), group.last_sequence)));
            }
        }
        active_groups.iter().for_each(|name| self.announce_relay_failures(name, &departed));
        orphaned_groups.into_iter().try_for_each(|(name, sequence)| self.multicast_message(&name, sequence))
    }

    /// Sends each arrived peer its status in all its groups, so that a group's next message needs no round trip.
    fn greet_arrivals(&mut self, indexes: &[PeerIndex]) {
        let directory = self.context.directory;
        let find_arrival =
            |&index: &PeerIndex| Some((directory.get_peer(index)?.peer_id, directory.get_live_endpoint(index)?));
        let mut arrivals: FxHashMap<PeerId, Endpoint> = indexes.iter().filter_map(find_arrival).collect();
        if arrivals.is_empty() {
            return;
        }
        let mut statuses: BTreeMap<Endpoint, Vec<GroupStatus>> = BTreeMap::new();
        let mut behind_groups = Vec::new();
        visit_recipients(&self.state.groups, &mut arrivals, |&mut endpoint, name, group, recipient| {
            let status = create_status(name, self.log.get_last_index(), group.last_sequence, Some(recipient));
            statuses.entry(endpoint).or_default().push(status);
            behind_groups.extend(recipient.is_behind(group.last_sequence).then(|| name.clone()));
        });
        behind_groups.iter().for_each(|name| self.watch_group(name, None));
        if statuses.is_empty() {
            return;
        }
        if self.is_backlogged() {
            return arrivals.into_keys().for_each(|peer| self.handle_lost_statuses(peer));
        }
        self.append_barrier();
        for (to, statuses) in statuses {
            for chunk in statuses.chunks(MAX_STATUSES_PER_FRAME) {
                let message = ToMember::Statuses(chunk.to_vec());
                self.hold_output(ShardOutput::ToMember { to, lane: Lane::Data, message }, None);
            }
        }
    }
}
