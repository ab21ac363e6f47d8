//! The first half of a drain: the peer keeps serving until its disk is no longer needed.

use super::Peer;
use listcast_directory::{Directory, PeerRecord, PeerState};
use listcast_shard::EvacuationProgress;
use listcast_wire::Time;
use serde::{Deserialize, Serialize};

/// Why a draining peer cannot stop yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrainProgress {
    /// The shards of this peer that have too few complete copies elsewhere.
    pub remaining_shard_count: usize,
    /// Whether the drain cannot end without another storage host.
    pub is_blocked: bool,
    /// What the drain waits for, as text for an operator.
    pub reason: String,
}

impl Peer {
    /// Starts moving this peer's replicas and its controller role to other peers, unless too few are left. Returns
    /// `None` once its disk is no longer needed. The peer takes no new role until it restarts.
    pub fn evacuate_roles(&mut self, now: Time) -> Option<DrainProgress> {
        let progress = self.get_drain_progress();
        if progress.as_ref().is_none_or(|progress| !progress.is_blocked) {
            self.is_evacuating = true;
            self.cluster.begin_drain();
            self.shards.begin_evacuation(now);
            self.unflushed.shards = true;
        }
        progress
    }

    pub(super) fn get_drain_progress(&self) -> Option<DrainProgress> {
        let create_progress =
            |remaining_shard_count, is_blocked, reason| DrainProgress { remaining_shard_count, is_blocked, reason };
        let Some(context) = self.cluster.get_context(Time::default()) else {
            let shard_count = self.shards.statistics().replicas as usize;
            return (shard_count > 0)
                .then(|| create_progress(shard_count, false, "the peer is not admitted yet".into()));
        };
        let EvacuationProgress { remaining_shard_count, required_copy_count, available_host_count } =
            self.shards.get_evacuation_progress(&context);
        let is_blocked = remaining_shard_count > 0 && available_host_count < required_copy_count;
        let reason = if is_blocked {
            format!(
                "its shards need {required_copy_count} other storage hosts that are neither down nor draining, and there \
                 are {available_host_count}: add a host, or decommission the peers that are gone for good"
            )
        } else if remaining_shard_count > 0 {
            format!("shards with fewer than {required_copy_count} complete copies elsewhere: {remaining_shard_count}")
        } else if context.directory.controllers().contains(&context.local.index) && can_gain_majority(context.directory)
        {
            "most controllers are draining or down, and have yet to be replaced".into()
        } else {
            return None;
        };
        Some(create_progress(remaining_shard_count, is_blocked, reason))
    }
}

/// Returns whether the controllers that stay are no majority, and another host could supply one more.
fn can_gain_majority(directory: &Directory) -> bool {
    let is_staying = |record: &PeerRecord| record.is_storage && record.state == PeerState::Up;
    let controllers = directory.controllers().iter().filter_map(|&index| directory.get_peer(index));
    let hosts: Vec<_> = controllers.filter(is_staying).map(|record| record.host).collect();
    2 * hosts.len() <= directory.controllers().len()
        && directory.iter_peers().any(|(_, record)| is_staying(&record) && !hosts.contains(&record.host))
}
