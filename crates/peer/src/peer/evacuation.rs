//! The first half of a drain: the peer keeps serving until its disk is no longer needed.

use super::Peer;
use listcast_directory::{Context, HostId, PeerRecord, PeerState};
use listcast_shard::EvacuationProgress;
use listcast_wire::{PeerIndex, Time};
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
            // A leader never replaces itself, and keeps the other peers of its host out of the group.
            self.controller.begin_drain(now);
            (self.unflushed.shards, self.unflushed.controller) = (true, true);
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
        let Context { directory, local, .. } = context;
        let is_controller = directory.controllers().contains(&local.index);
        let may_get_role = is_controller || directory.get_peer(local.index).is_some_and(|record| record.is_storage);
        let staying_count = list_staying_hosts(&context).len();
        let lacks_majority = is_controller && 2 * staying_count <= directory.controllers().len();
        let can_gain_majority = || 2 * staying_count > directory.get_controller_floor() || can_add_controller(&context);
        let lacks_shard_hosts = remaining_shard_count > 0 && available_host_count < required_copy_count;
        let is_blocked = lacks_shard_hosts || (lacks_majority && !can_gain_majority());
        let reason = if lacks_shard_hosts {
            format!(
                "its shards need {required_copy_count} other storage hosts that are neither down nor draining, and there \
                 are {available_host_count}: add a host, or decommission the peers that are gone for good"
            )
        } else if is_blocked {
            "the controllers would have no majority without it: add a host, or decommission the peers that are gone for good".into()
        } else if remaining_shard_count > 0 {
            format!("shards with fewer than {required_copy_count} complete copies elsewhere: {remaining_shard_count}")
        } else if lacks_majority {
            "most controllers are draining or down, and have yet to be replaced".into()
        } else if may_get_role && directory.get_state(local.index) != Some(PeerState::Draining) {
            "the controllers have yet to record the drain".into()
        } else {
            return None;
        };
        Some(create_progress(remaining_shard_count, is_blocked, reason))
    }
}

fn is_staying(context: &Context, index: PeerIndex, record: &PeerRecord) -> bool {
    index != context.local.index && record.is_storage && record.state == PeerState::Up
}

/// Returns the host of each other controller that is neither down nor draining.
fn list_staying_hosts(context: &Context) -> Vec<HostId> {
    let find_record = |&index| context.directory.get_peer(index).filter(|record| is_staying(context, index, record));
    context.directory.controllers().iter().filter_map(find_record).map(|record| record.host).collect()
}

/// Returns whether another peer could become a controller. With fewer than three hosts, controllers share them.
fn can_add_controller(context: &Context) -> bool {
    let (directory, hosts) = (context.directory, list_staying_hosts(context));
    directory.iter_peers().any(|(index, record)| {
        is_staying(context, index, &record)
            && !directory.controllers().contains(&index)
            && (directory.storage_host_count() < 3 || !hosts.contains(&record.host))
    })
}
