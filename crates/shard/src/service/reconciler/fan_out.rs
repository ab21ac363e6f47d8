//! Lists the destinations of a group's multicasts, and chooses the relays of a large one.

use super::repairs::Task;
use super::turn_queue::Process;
use super::watch::{Watch, get_report_timeout, get_size_class, is_behind};
use crate::outbox::{MulticastSource, ShardOutput};
use crate::service::Server;
use crate::state::group::{Group, Recipient};
use itertools::Itertools;
use listcast_directory::Directory;
use listcast_group::delivery::{BehindMask, FanOut, SizeClass};
use listcast_group::protocol::ToMember;
use listcast_group::{GroupName, Position, Sequence};
use listcast_wire::{
    DestinationSet, DirectoryVersion, Endpoint, Lane, PeerId, PeerIndex, RelaySeed, Threshold, ThresholdKind, Time,
};
use std::time::Duration;

/// In a smaller group, the members soon have keys for all their neighbors, whichever relays a sender chooses.
const MIN_SHARED_MEMBER_COUNT: usize = 512;
/// Other members become the relays at this interval, which costs a key agreement for each.
const ROTATION_INTERVAL: Duration = Duration::from_secs(300);
/// Shared relays carry 50 sends a second, at most 20 Mbit/s each. Further sends spread over all members.
const SHARED_SEND_INTERVAL: Duration = Duration::from_millis(20);
const SHARED_BURST_DURATION: Duration = Duration::from_secs(1);

/// A sender is distant if the round trip to its site exceeds that within the primary's by this much.
const MIN_DISTANT_ROUND_TRIP: Duration = Duration::from_millis(45);

/// From this cluster size on, a sender often lacks the keys of its group's members. Their primary has them for the reports.
const MIN_PRIMARY_SOURCE_PEER_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Cluster, 1024, 5);
/// A process sends at most 64 Mbit/s of such copies, which is twice the mean of a primary in the reference fleet.
const COPY_BYTE_COST: Duration = Duration::from_nanos(125);
const COPY_OVERHEAD_BYTES: Threshold<usize> = Threshold::new(ThresholdKind::Cluster, 100, 80_000);
const COPY_BURST_DURATION: Duration = Duration::from_millis(100);

/// The live peers that are owed a range of messages.
pub(super) struct Destinations {
    pub listed: DestinationSet,
    /// Those that have left and rejoined, and may not know it yet.
    pub unlisted: Vec<Process>,
    behind_mask: BehindMask,
    directory_version: DirectoryVersion,
    /// The live peers whose membership has changed since the lists were made.
    changed_processes: Vec<Process>,
}

impl Destinations {
    /// Records a change of the membership of `peer`. Returns false if new lists are needed, or cost no more than an update.
    pub fn record_change(&mut self, directory: &Directory, peer: PeerId, member_count: usize) -> bool {
        self.changed_processes.extend(directory.find_live_endpoint(&peer).map(|endpoint| (endpoint, peer)));
        self.directory_version == directory.version() && self.changed_processes.len() <= member_count
    }
}

/// Returns the former members of `group`, and the members that [`Server::list_live_members`] has returned, or else all.
pub(super) fn list_candidates(group: &Group, live_peers: Option<Vec<PeerId>>) -> Vec<&Recipient> {
    let Some(peers) = live_peers else { return group.iter_recipients().collect() };
    peers.into_iter().filter_map(|peer| group.find_member(peer)).chain(group.iter_former_members()).collect()
}

impl Watch {
    fn take_destinations(&mut self) -> Option<Destinations> {
        self.large_group.as_mut()?.cached.take()
    }
}

/// Gives a large set the seed with which all multicasts to `name` take the same paths.
pub(in crate::service) fn share_relays(destinations: DestinationSet, name: &GroupName, now: Time) -> DestinationSet {
    let rotation_count = (now - Time(0)).as_secs() / ROTATION_INTERVAL.as_secs();
    let relay_seed = RelaySeed::new((name.get_hash().wrapping_add(rotation_count) % 255) as u8 + 1);
    let is_large = destinations.indexes().len() >= MIN_SHARED_MEMBER_COUNT;
    destinations.with_relay_seed(relay_seed.filter(|_| is_large))
}

/// Returns whether a multicast may tell `recipient` of `sequence`. It says nothing about membership, so a process that
/// has missed an earlier leave would deliver it before that `Left`.
pub(super) fn can_be_listed(
    recipient: &Recipient,
    sequence: Sequence,
    get_received: impl FnOnce() -> Position,
) -> bool {
    let index = recipient.intervals.partition_point(|interval| interval.get_last_sequence() < sequence);
    let previous_leave = recipient.intervals[..index].last().and_then(|interval| interval.get_leave_position());
    index < recipient.intervals.len() && previous_leave.is_none_or(|leave| leave <= get_received())
}

impl Server<'_> {
    /// Returns those of `recipients` that are live and are owed all of `first..=last`.
    pub(super) fn list_destinations<'a>(
        &self,
        name: &GroupName,
        recipients: impl Iterator<Item = &'a Recipient>,
        (first, last): (Sequence, Sequence),
    ) -> Destinations {
        let (mut unlisted, mut behind_mask) = (Vec::new(), BehindMask::default());
        let is_owed =
            |recipient: &&Recipient| recipient.iter_owed_ranges(first - 1, last).next() == Some((first, last));
        let listed = recipients.filter(is_owed).filter_map(|recipient| {
            let endpoint = self.get_live_members().find_endpoint(recipient)?;
            let find_received = || {
                self.service.reconciler.watches.groups.get(name)?.reports.get(&recipient.peer)?.get_received(endpoint)
            };
            if !can_be_listed(recipient, first, || find_received().unwrap_or_default()) {
                unlisted.push((endpoint, recipient.peer));
                return None;
            }
            if is_behind(recipient, first - 1) {
                behind_mask.insert(endpoint.index);
            }
            Some(endpoint)
        });
        Destinations {
            listed: listed.collect(),
            unlisted,
            behind_mask,
            directory_version: self.context.directory.version(),
            changed_processes: Vec::new(),
        }
    }

    /// Returns the destinations of the message `sequence`, and looks up only the members that have changed since `cached`.
    fn update_destinations(
        &self,
        name: &GroupName,
        group: &Group,
        cached: Option<Destinations>,
        sequence: Sequence,
    ) -> Destinations {
        let Some(mut cached) = cached.filter(|cached| cached.directory_version == self.context.directory.version())
        else {
            return self.list_destinations(name, group.iter_members(), (sequence, sequence));
        };
        let mut changed = std::mem::take(&mut cached.changed_processes);
        if changed.is_empty() {
            return cached;
        }
        changed.sort_unstable_by_key(|(endpoint, _)| endpoint.index);
        changed.dedup();
        let members = changed.iter().filter_map(|&(_, peer)| group.find_member(peer));
        let added = self.list_destinations(name, members, (sequence, sequence));
        let is_unchanged = |index: &PeerIndex| changed.binary_search_by_key(index, |(next, _)| next.index).is_err();
        let indexes =
            cached.listed.indexes().iter().copied().filter(is_unchanged).merge(added.listed.indexes().iter().copied());
        let listed = DestinationSet::new(cached.listed.version().max(added.listed.version()), indexes.collect());
        cached.unlisted.retain(|(endpoint, _)| is_unchanged(&endpoint.index));
        cached.unlisted.extend(added.unlisted);
        Destinations { listed, ..cached }
    }

    /// Returns the live members of `name` in peer order, unless a visit of all members costs no more than their lookups. It
    /// shares the cached destinations with the sends.
    pub(super) fn list_live_members(&mut self, name: &GroupName) -> Option<Vec<PeerId>> {
        let group = self.state.groups.get(name).filter(|group| get_size_class(group).is_large())?;
        let cached = self.service.reconciler.watches.groups.get_mut(name)?.take_destinations();
        let found = self.update_destinations(name, group, cached, group.last_sequence + 1);
        let peers = group.are_lookups_cheaper(found.listed.indexes().len() + found.unlisted.len()).then(|| {
            let listed = found.listed.indexes().iter().filter_map(|&index| self.context.directory.get_peer(index));
            let unlisted = found.unlisted.iter().map(|&(_, peer)| peer);
            listed.map(|record| record.peer_id).chain(unlisted).sorted_unstable().collect()
        });
        let large_group = self.service.reconciler.watches.groups.get_mut(name)?.large_group.get_or_insert_default();
        large_group.cached = Some(Destinations { behind_mask: BehindMask::ALL, ..found });
        peers
    }

    /// Must follow the entry of the message `sequence`. Returns what its multicast needs, unless no member is live.
    pub(in crate::service) fn begin_fan_out(
        &mut self,
        name: &GroupName,
        sequence: Sequence,
        saved_at_ms: Option<u64>,
    ) -> Option<FanOut> {
        let (now, group) = (self.context.now, self.state.groups.get(name)?);
        let (size_class, watches) = (get_size_class(group), &mut self.service.reconciler.watches);
        watches.record_change(self.context, name, group, self.log.get_last_index());
        let cached = size_class.is_large().then(|| watches.groups.get_mut(name)?.take_destinations()).flatten();
        let found = self.update_destinations(name, group, cached, sequence);
        let reconciler = &mut self.service.reconciler;
        found.unlisted.iter().for_each(|&process| reconciler.queue_status(process, name, false));
        let mut fan_out = FanOut {
            destinations: found.listed,
            behind_mask: found.behind_mask,
            needs_confirmation: false,
            saved_at_ms,
        };
        if size_class.is_large() {
            let large_group = reconciler.watches.groups.get_mut(name)?.large_group.get_or_insert_default();
            let listed = fan_out.destinations.clone();
            large_group.cached = Some(Destinations { listed, behind_mask: BehindMask::ALL, ..found });
            if large_group.relay_budget.try_charge_cost(now, SHARED_SEND_INTERVAL, SHARED_BURST_DURATION) {
                fan_out.destinations = share_relays(fan_out.destinations, name, now);
            }
            fan_out.needs_confirmation = fan_out.destinations.relay_seed().is_none()
                && self.environment.multicast_source == MulticastSource::Sender;
        }
        if let Some(declining) = reconciler.watches.groups.get(name).and_then(|watch| watch.declining_members.as_ref())
        {
            // For those members, this is a lost multicast.
            let (listed, directory) = (fan_out.destinations, self.context.directory);
            let is_accepting =
                |&index: &PeerIndex| directory.get_live_endpoint(index).is_none_or(|next| !declining.contains(&next));
            let indexes = listed.indexes().iter().copied().filter(is_accepting).collect();
            fan_out.destinations = DestinationSet::new(listed.version(), indexes).with_relay_seed(listed.relay_seed());
        }
        if size_class.get_report_stride() > 1 {
            reconciler.large_group_timers.set(
                (Task::AnnounceHead, name.clone()),
                now + get_report_timeout(self.context, SizeClass::default()) / 2,
            );
        }
        if fan_out.needs_confirmation {
            self.await_fan_out(name, sequence);
        }
        (!fan_out.destinations.indexes().is_empty()).then_some(fan_out)
    }

    /// The primary multicasts a message to a small group itself if the sender is distant, which saves the way there and back,
    /// and in a large cluster while its budget lasts. See `journal/multicast-source.md`. It is also the root of shared relays:
    /// it knows which of the first hops are slow, and no slow sender's message holds up the later ones.
    pub(in crate::service) fn choose_multicast_source(
        &mut self,
        sender: Endpoint,
        fan_out: &FanOut,
        payload_bytes: usize,
    ) -> MulticastSource {
        let get_round_trip = |endpoint| self.context.get_round_trip(endpoint).smoothed_time();
        let is_distant = get_round_trip(sender) >= get_round_trip(self.context.local) + MIN_DISTANT_ROUND_TRIP;
        if fan_out.destinations.relay_seed().is_some()
            || (is_distant && !fan_out.needs_confirmation)
            || self.try_charge_copies(fan_out, payload_bytes)
        {
            MulticastSource::Primary
        } else {
            self.environment.multicast_source
        }
    }

    fn try_charge_copies(&mut self, fan_out: &FanOut, payload_bytes: usize) -> bool {
        let copy_count = fan_out.destinations.indexes().len();
        let cost = COPY_BYTE_COST * (COPY_OVERHEAD_BYTES.get() + payload_bytes) as u32 * copy_count as u32;
        copy_count < MIN_SHARED_MEMBER_COUNT
            && self.context.directory.live_peer_count() >= MIN_PRIMARY_SOURCE_PEER_COUNT.get()
            && self.environment.multicast_budget.try_charge_cost(self.context.now, cost, COPY_BURST_DURATION)
    }

    /// Returns what the multicast of the saved message `sequence` needs, for a sender that has repeated its call.
    /// The reconciler repairs a message that has left memory.
    pub(in crate::service) fn repeat_fan_out(&mut self, name: &GroupName, sequence: Sequence) -> Option<FanOut> {
        let group = self.state.groups.get(name)?;
        let saved_at_ms = group.find_unstored(sequence).filter(|message| !message.is_deleted)?.saved_at_ms;
        let live_peers = self.list_live_members(name);
        let group = &self.state.groups[name];
        let recipients = list_candidates(group, live_peers).into_iter();
        let destinations = self.list_destinations(name, recipients, (sequence, sequence)).listed;
        let destinations = share_relays(destinations, name, self.context.now);
        let needs_confirmation = get_size_class(group).is_large();
        // An earlier process of a destination may have delivered the message.
        (!destinations.indexes().is_empty()).then_some(FanOut {
            destinations,
            behind_mask: BehindMask::ALL,
            needs_confirmation,
            saved_at_ms,
        })
    }

    pub(in crate::service) fn handle_get_destinations(&mut self, from: Endpoint, token: u64, name: &GroupName) {
        let result = self.find_existing_group(name).map(|group| {
            group.iter_members().filter_map(|member| self.get_live_members().find_endpoint(member)).collect()
        });
        if !self.is_backlogged() {
            self.append_barrier();
            let message = ToMember::Destinations { token, result };
            self.hold_output(ShardOutput::ToMember { to: from, lane: Lane::Data, message }, None);
        }
    }
}
