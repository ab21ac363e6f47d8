//! Decides when a draining peer's copies are no longer needed, from the controllers' records of its shards.

use listcast_directory::{Assignment, Context, PeerState, ShardId, ShardReport};
use listcast_wire::{Endpoint, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const QUERY_INTERVAL: Duration = Duration::from_millis(250);

/// How far a peer's copies are from being safe elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EvacuationProgress {
    /// The shards of this peer that have fewer than `required_copy_count` complete copies elsewhere.
    pub remaining_shard_count: usize,
    /// The complete copies that each shard needs on peers that are not draining.
    pub required_copy_count: usize,
    /// The hosts with another storage peer that is neither down nor draining, counted up to the replica target.
    pub available_host_count: usize,
}

#[derive(Default)]
pub(crate) struct Evacuation {
    /// `None` until the evacuation or the exit begins.
    pub next_query_time: Option<Time>,
    query_count: u64,
    assignments: BTreeMap<ShardId, Assignment>,
}

impl Evacuation {
    pub fn handle_assignment(&mut self, assignment: &Assignment) {
        let is_newer = self.assignments.get(&assignment.shard).is_none_or(|known| known.revision < assignment.revision);
        if self.next_query_time.is_some() && is_newer {
            self.assignments.insert(assignment.shard, assignment.clone());
        }
    }

    pub fn poll_query(&mut self, now: Time, shards: impl Iterator<Item = ShardId>) -> Option<ShardReport> {
        *self.next_query_time.as_mut().filter(|time| **time <= now)? = now + QUERY_INTERVAL;
        self.query_count += 1;
        Some(ShardReport::Query { shards: shards.collect() })
    }

    /// Returns whether this peer's exit would stop the commits of one of `shards` until another target has joined. An
    /// unknown record counts only while the first query is outstanding.
    pub fn is_needed_for_floor(&self, context: &Context, mut shards: impl Iterator<Item = ShardId>) -> bool {
        let Context { directory, local, .. } = *context;
        let is_staying = |peer: &&Endpoint| {
            **peer != local && directory.is_live(**peer) && directory.get_state(peer.index) == Some(PeerState::Up)
        };
        let meets_floor = |peers: &[Endpoint]| peers.iter().filter(is_staying).count() >= directory.get_replica_floor();
        shards.any(|shard| {
            self.assignments.get(&shard).map_or(self.query_count <= 1, |assignment| {
                let members = assignment.get_members();
                members.contains(&local) && !meets_floor(members) && meets_floor(&assignment.target)
            })
        })
    }

    pub fn get_progress(&self, context: &Context, shards: impl Iterator<Item = ShardId>) -> EvacuationProgress {
        let Context { directory, local, .. } = *context;
        let mut hosts = BTreeSet::new();
        for (index, record) in directory.iter_peers() {
            hosts.extend(
                (index != local.index && record.is_storage && record.state == PeerState::Up).then_some(record.host),
            );
            if hosts.len() >= directory.get_replica_target() {
                break;
            }
        }
        let required_copy_count = hosts.len().max(directory.settings().get_min_replica_count());
        // The directory orders concurrent drains, so of two peers at least one does not count the other's copy.
        let is_announced = directory.get_state(local.index) == Some(PeerState::Draining);
        let is_staying = |holder: &Endpoint| directory.get_state(holder.index) == Some(PeerState::Up);
        let is_safe = |assignment: &Assignment| {
            let copy_count = assignment.iter_complete_replicas(directory).filter(is_staying).count();
            is_announced && (assignment.active.is_none() || copy_count >= required_copy_count)
        };
        let remaining_shard_count = shards.filter(|shard| !self.assignments.get(shard).is_some_and(is_safe)).count();
        EvacuationProgress { remaining_shard_count, required_copy_count, available_host_count: hosts.len() }
    }
}
