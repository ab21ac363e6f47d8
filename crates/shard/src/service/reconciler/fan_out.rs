//! Lists the destinations of a group's multicasts, and chooses the relays of a large one.

use super::repairs::Task;
use super::turn_queue::Process;
use super::watch::{get_report_timeout, get_size_class, is_behind};
use crate::outbox::{MulticastSource, ShardOutput};
use crate::service::Server;
use crate::state::group::Recipient;
use listcast_group::delivery::{BehindMask, FanOut, Fetch, MessageBatch, SizeClass};
use listcast_group::protocol::ToMember;
use listcast_group::{GroupName, Position, Sequence};
use listcast_wire::{DestinationSet, DirectoryVersion, Endpoint, Lane, PeerIndex, RelaySeed, Time};
use rustc_hash::FxHashMap;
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

/// A member is omitted for this long after an answer that leaves it far behind. That exceeds its longest backoff.
const OMISSION_DURATION: Duration = Duration::from_secs(5);
/// The same after a fetch that declines multicasts. A member with thousands of backlogs fetches each one only in turn.
const DECLINED_DURATION: Duration = Duration::from_secs(120);

struct Omission {
    end_time: Time,
    /// Whether the member has asked for it, because of its lag in all groups together.
    is_requested: bool,
}

/// The members that would discard a group's live messages. For them, an omission is a lost multicast.
#[derive(Default)]
pub(super) struct OmittedMembers(FxHashMap<PeerIndex, Omission>);

/// The live peers that are owed a range of messages.
pub(super) struct Destinations {
    pub listed: DestinationSet,
    /// Those that have left and rejoined, and may not know it yet.
    pub unlisted: Vec<Process>,
    behind_mask: BehindMask,
    directory_version: DirectoryVersion,
}

/// Gives a large set the seed with which all multicasts to `name` take the same paths.
pub(super) fn share_relays(destinations: DestinationSet, name: &GroupName, now: Time) -> DestinationSet {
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
            let endpoint = recipient.find_live_endpoint(self.context.directory)?;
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
        }
    }

    /// Omits `members` from the live multicasts to `name` while over `max_lag_bytes` follow the `batch` that they have fetched.
    pub(super) fn update_omissions(
        &mut self,
        name: &GroupName,
        members: &[PeerIndex],
        batch: &MessageBatch,
        max_lag_bytes: u64,
    ) {
        let Some((group, watch)) =
            self.state.groups.get(name).zip(self.service.reconciler.watches.groups.get_mut(name))
        else {
            return;
        };
        let batch_bytes: u64 = batch.messages.iter().map(|message| message.get_size() as u64).sum();
        let mean_bytes = batch_bytes / batch.through.saturating_sub(batch.after).max(1);
        if group.last_sequence.saturating_sub(batch.through).saturating_mul(mean_bytes) > max_lag_bytes {
            let (omitted, end_time) =
                (watch.omitted_members.get_or_insert_default(), self.context.now + OMISSION_DURATION);
            for &index in members {
                let omission = omitted.0.entry(index).or_insert(Omission { end_time, is_requested: false });
                omission.end_time = omission.end_time.max(end_time);
            }
        } else if let Some(omitted) = &mut watch.omitted_members {
            // A member that is still behind fetches again, and decides then.
            let is_kept = |omission: &Omission| omission.is_requested && batch.through < group.last_sequence;
            for index in members {
                if !omitted.0.get(index).is_some_and(is_kept) {
                    omitted.0.remove(index);
                }
            }
        }
    }

    /// Starts or ends the omission that `member` requests with `fetch`.
    pub(super) fn update_requested_omission(&mut self, member: PeerIndex, fetch: &Fetch) {
        let Some(watch) = self.service.reconciler.watches.groups.get_mut(&fetch.report.group) else { return };
        if fetch.declines_multicasts {
            let omission = Omission { end_time: self.context.now + DECLINED_DURATION, is_requested: true };
            watch.omitted_members.get_or_insert_default().0.insert(member, omission);
        } else if let Some(omitted) = &mut watch.omitted_members
            && omitted.0.get(&member).is_some_and(|omission| omission.is_requested)
        {
            omitted.0.remove(&member);
        }
    }

    /// Must follow the entry of the message `sequence`. Returns what its multicast needs, unless no member is live.
    pub(in crate::service) fn begin_fan_out(&mut self, name: &GroupName, sequence: Sequence) -> Option<FanOut> {
        let (now, group) = (self.context.now, self.state.groups.get(name)?);
        let (size_class, watches) = (get_size_class(group), &mut self.service.reconciler.watches);
        watches.record_change(self.context, name, group, self.log.get_last_index());
        let cached = size_class.is_large().then(|| watches.groups.get_mut(name)?.large_group.as_mut()?.cached.take());
        let cached = cached.flatten().filter(|cached| cached.directory_version == self.context.directory.version());
        let found = cached.unwrap_or_else(|| self.list_destinations(name, group.iter_members(), (sequence, sequence)));
        let reconciler = &mut self.service.reconciler;
        found.unlisted.iter().for_each(|&process| reconciler.queue_status(process, name, false));
        let needs_confirmation = size_class.is_large() && self.environment.multicast_source == MulticastSource::Sender;
        let mut fan_out = FanOut { destinations: found.listed, behind_mask: found.behind_mask, needs_confirmation };
        if size_class.is_large() {
            let large_group = reconciler.watches.groups.get_mut(name)?.large_group.get_or_insert_default();
            let listed = fan_out.destinations.clone();
            large_group.cached = Some(Destinations { listed, behind_mask: BehindMask::ALL, ..found });
            if large_group.relay_budget.try_charge_cost(now, SHARED_SEND_INTERVAL, SHARED_BURST_DURATION) {
                fan_out.destinations = share_relays(fan_out.destinations, name, now);
            }
        }
        if let Some(watch) = reconciler.watches.groups.get_mut(name)
            && let Some(mut omitted) = watch.omitted_members.take()
        {
            omitted.0.retain(|_, omission| now < omission.end_time);
            let listed = fan_out.destinations;
            let indexes = listed.indexes().iter().copied().filter(|index| !omitted.0.contains_key(index)).collect();
            fan_out.destinations = DestinationSet::new(listed.version(), indexes).with_relay_seed(listed.relay_seed());
            watch.omitted_members = (!omitted.0.is_empty()).then_some(omitted);
        }
        if size_class.get_report_stride() > 1 {
            reconciler.large_group_timers.set(
                (Task::AnnounceHead, name.clone()),
                now + get_report_timeout(self.context, SizeClass::default()) / 2,
            );
        }
        if needs_confirmation {
            self.await_fan_out(name, sequence);
        }
        (!fan_out.destinations.indexes().is_empty()).then_some(fan_out)
    }

    /// The primary multicasts a distant sender's message to a small group itself, which saves the way there and back. See
    /// `journal/multicast-source.md`.
    pub(in crate::service) fn choose_multicast_source(&self, sender: Endpoint, fan_out: &FanOut) -> MulticastSource {
        let get_round_trip = |endpoint| self.context.get_round_trip(endpoint).smoothed_time();
        let is_distant = get_round_trip(sender) >= get_round_trip(self.context.local) + MIN_DISTANT_ROUND_TRIP;
        if is_distant && !fan_out.needs_confirmation {
            MulticastSource::Primary
        } else {
            self.environment.multicast_source
        }
    }

    /// Returns what the multicast of the saved message `sequence` needs, for a sender that has repeated its call.
    pub(in crate::service) fn repeat_fan_out(&self, name: &GroupName, sequence: Sequence) -> Option<FanOut> {
        let recipients = self.state.groups.get(name).filter(|_| sequence > 0)?.iter_recipients();
        let destinations = self.list_destinations(name, recipients, (sequence, sequence)).listed;
        let destinations = share_relays(destinations, name, self.context.now);
        let needs_confirmation = self.state.groups.get(name).map(get_size_class).is_some_and(SizeClass::is_large);
        // An earlier process of a destination may have delivered the message.
        (!destinations.indexes().is_empty()).then_some(FanOut {
            destinations,
            behind_mask: BehindMask::ALL,
            needs_confirmation,
        })
    }

    pub(in crate::service) fn handle_get_destinations(&mut self, from: Endpoint, token: u64, name: &GroupName) {
        let result = self.find_existing_group(name).map(|group| {
            group.iter_members().filter_map(|member| member.find_live_endpoint(self.context.directory)).collect()
        });
        if !self.is_backlogged() {
            self.append_barrier();
            let message = ToMember::Destinations { token, result };
            self.hold_output(ShardOutput::ToMember { to: from, lane: Lane::Data, message }, None);
        }
    }
}
