//! Serves the members of a large group by multicast, when many of them lack the same messages.

use super::fan_out::{Destinations, share_relays};
use super::watch::get_size_class;
use super::{FRAME_COST_BYTES, RECIPIENT_COST_BYTES};
use crate::outbox::ShardOutput;
use crate::service::Server;
use listcast_group::delivery::{Broadcast, Fetch};
use listcast_group::{GroupName, Sequence};
use listcast_wire::{DestinationSet, Lane, PeerId, RateBudget, encode};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// This many fetches from one sequence are answered directly. Later ones are collected, and share multicasts.
const DIRECT_FETCH_COUNT: u32 = 8;
const COLLECTION_DELAY: Duration = Duration::from_millis(25);
/// Members spread their fetches, so this many in one collection show that a quarter of the group lacks the message.
const WHOLE_GROUP_FETCH_COUNT: usize = 128;
const MAX_REPAIR_BYTES: usize = 32 << 10;
/// The copies that the source of a multicast sends.
const BRANCH_COUNT: usize = 16;

/// The recent fetches from one sequence.
#[derive(Default)]
struct Hole {
    fetch_count: u32,
    /// The collected members, and the last sequence that all of them ask for.
    peers: BTreeSet<PeerId>,
    through: Sequence,
    was_sent_to_all: bool,
}

#[derive(Default)]
pub(super) struct LargeGroup {
    /// The destinations of the last send.
    pub cached: Option<Destinations>,
    /// Limits the sends that take the same relays.
    pub relay_budget: RateBudget,
    /// By the sequence before the hole.
    holes: BTreeMap<Sequence, Hole>,
}

impl LargeGroup {
    pub fn forget_holes(&mut self) {
        self.holes.retain(|_, hole| !hole.peers.is_empty());
    }
}

impl Server<'_> {
    /// Returns whether a multicast will take the place of the answer to `fetch`.
    pub(super) fn collect_hole(&mut self, peer: PeerId, fetch: &Fetch) -> bool {
        let (name, reconciler) = (&fetch.report.group, &mut self.service.reconciler);
        let group = self.state.groups.get(name).filter(|group| get_size_class(group).is_large() && !fetch.needs_commit);
        let owed_range = group.and_then(|group| {
            group.find_recipient(peer)?.iter_owed_ranges(fetch.after, fetch.through.min(group.last_sequence)).next()
        });
        // A member that asks for a message that it is no longer owed needs its status.
        let Some((_, through)) = owed_range.filter(|&(first, _)| first - 1 == fetch.after) else { return false };
        let Some(watch) = reconciler.watches.groups.get_mut(name) else { return false };
        let hole = watch.large_group.get_or_insert_default().holes.entry(fetch.after).or_default();
        hole.fetch_count = hole.fetch_count.saturating_add(1);
        if hole.fetch_count <= DIRECT_FETCH_COUNT {
            return false;
        }
        hole.through = if hole.peers.is_empty() { through } else { hole.through.min(through) };
        hole.peers.insert(peer);
        if !reconciler.repair_timers.contains(name) {
            reconciler.repair_timers.set(name.clone(), self.context.now + COLLECTION_DELAY);
        }
        true
    }

    /// Sends one multicast that is due, and returns whether there was one.
    pub(super) fn repair_large_group(&mut self) -> bool {
        if let Some(name) = self.service.reconciler.repair_timers.pop_due(self.context.now) {
            self.repair_largest_hole(&name);
            return true;
        }
        // The members of such a group report too seldom for a check to notice the loss of its last message in time.
        let Some(name) = self.service.reconciler.idle_timers.pop_due(self.context.now) else { return false };
        if let Some(group) = self.state.groups.get(&name) {
            let range = (group.last_sequence, group.last_sequence);
            let destinations = self.list_destinations(&name, group.iter_members(), range).listed;
            self.multicast_head(&name, destinations, false);
        }
        true
    }

    fn repair_largest_hole(&mut self, name: &GroupName) -> Option<()> {
        let reconciler = &mut self.service.reconciler;
        let holes = &mut reconciler.watches.groups.get_mut(name)?.large_group.as_mut()?.holes;
        let (&after, hole) =
            holes.iter_mut().filter(|(_, hole)| !hole.peers.is_empty()).max_by_key(|(_, hole)| hole.peers.len())?;
        let (peers, through) = (std::mem::take(&mut hole.peers), hole.through);
        let is_for_all = peers.len() >= WHOLE_GROUP_FETCH_COUNT && !std::mem::replace(&mut hole.was_sent_to_all, true);
        if holes.values().any(|hole| !hole.peers.is_empty()) {
            reconciler.repair_timers.set(name.clone(), self.context.now);
        }
        // The messages are retained only while one of the members is still owed them.
        let group = self.state.groups.get(name)?;
        peers.iter().filter_map(|&peer| group.find_recipient(peer)).find(|recipient| recipient.is_owed(after + 1))?;
        let batch = self.read_batch(name, (after + 1, through), MAX_REPAIR_BYTES)?;
        let (group, range) = (self.state.groups.get(name)?, (after + 1, batch.through));
        let destinations = if is_for_all {
            self.list_destinations(name, group.recipients.iter(), range)
        } else {
            self.list_destinations(name, peers.iter().filter_map(|&peer| group.find_recipient(peer)), range)
        };
        self.environment.statistics.repair_multicast_count += 1;
        self.multicast_to_group(name, destinations.listed, &Broadcast::Repair(name.clone(), batch));
        Some(())
    }

    pub(super) fn multicast_head(&mut self, name: &GroupName, destinations: DestinationSet, is_repeat: bool) {
        if let Some(group) = self.state.groups.get(name) {
            let (size_class, sequence) = (get_size_class(group), group.last_sequence);
            let head = Broadcast::Head { group: name.clone(), size_class, sequence, is_repeat };
            self.multicast_to_group(name, destinations, &head);
        }
    }

    pub(super) fn multicast_to_group(&mut self, name: &GroupName, destinations: DestinationSet, broadcast: &Broadcast) {
        let (body, destination_count) = (encode(broadcast), destinations.indexes().len());
        if destination_count > 0 {
            let copy_bytes = (FRAME_COST_BYTES + body.len()) * destination_count.min(BRANCH_COUNT);
            self.charge_budget(copy_bytes + destination_count * RECIPIENT_COST_BYTES);
            let destinations = share_relays(destinations, name, self.context.now);
            self.hold_output(ShardOutput::Multicast { destinations, lane: Lane::Data, body }, None);
        }
    }
}
