//! The leader's answer to a status query.

use super::shard_table::{ShardTable, is_settled};
use crate::consensus::Replica;
use listcast_directory::control::{ClusterStatus, ControllerStatus, UnavailableShard};
use listcast_directory::{Assignment, Directory, PeerState, ShardId};
use listcast_wire::{Endpoint, Time};
use rustc_hash::FxHashSet;

enum Outage {
    TooFewHosts,
    NoLiveReplica,
    Blocked,
    NoQuorum,
    Recovering,
}

/// Scans every peer and shard, which takes a few milliseconds for 150,000 peers.
pub(super) fn create_status(now: Time, directory: &Directory, shards: &ShardTable, replica: &Replica) -> ClusterStatus {
    let mut status = ClusterStatus {
        directory_version: directory.version(),
        live_peer_count: directory.live_peer_count(),
        shard_count: directory.shard_count(),
        controllers: list_controllers(replica),
        ..ClusterStatus::default()
    };
    let mut storage_hosts = FxHashSet::default();
    let mut peer_counts = vec![0; directory.site_count()];
    for (_, peer) in directory.iter_peers().filter(|(_, peer)| peer.is_live()) {
        peer_counts[usize::from(peer.site.0)] += 1;
        storage_hosts.extend((peer.is_storage && peer.state == PeerState::Up).then_some(peer.host));
    }
    let site_names = (0..).map_while(|site| directory.get_site_name(listcast_directory::SiteId(site)));
    status.live_peers_by_site =
        site_names.map(str::to_owned).zip(peer_counts).filter(|&(_, count)| count > 0).collect();
    let mut outages = Vec::new();
    for (shard, _) in directory.iter_shards() {
        let assignment = shards.assignments.get(&shard).map(|assignment| &**assignment);
        let live_count = assignment.map_or(0, |assignment| count_live_members(directory, assignment));
        let replica_count = assignment.map(|assignment| assignment.get_replica_count(directory.settings()));
        let expected_count = replica_count.unwrap_or(directory.settings().replica_count.into());
        status.under_replicated_shard_count += usize::from(live_count < expected_count.min(storage_hosts.len()));
        status.moving_shard_count += usize::from(assignment.is_some_and(|assignment| !is_settled(assignment)));
        let Some(outage) = find_outage(directory, shards, assignment, storage_hosts.len()) else { continue };
        outages.push((shard, outage, shards.find_recoverable_epoch(now, directory, shard)));
    }
    status.unavailable_shard_count = outages.len();
    outages.sort_by_key(|(.., recoverable_epoch)| recoverable_epoch.is_none());
    for (shard, outage, recoverable_epoch) in outages.into_iter().take(ClusterStatus::MAX_LISTED_SHARDS) {
        let description = describe_outage(directory, shards, shard, &outage, storage_hosts.len());
        status.unavailable_shards.push(UnavailableShard { recoverable_epoch, ..description });
    }
    status
}

fn list_controllers(replica: &Replica) -> Vec<ControllerStatus> {
    let members = replica.get_members().iter().map(|member| ControllerStatus {
        peer_id: member.peer_id,
        is_leader: member.raft_id == replica.options.raft_id,
        is_voter: member.is_voter,
    });
    let mut controllers: Vec<_> = members.collect();
    controllers.sort_by_key(|controller| !controller.is_leader);
    controllers
}

fn count_live_members(directory: &Directory, assignment: &Assignment) -> usize {
    assignment.get_members().iter().filter(|&&member| directory.is_live(member)).count()
}

fn get_missing_replicas(shards: &ShardTable, shard: ShardId) -> Option<&[Endpoint]> {
    let blockage = shards.watches.get(&shard)?.blockage.as_ref()?;
    Some(&blockage.missing_replicas[..]).filter(|replicas| !replicas.is_empty())
}

fn find_outage(
    directory: &Directory,
    shards: &ShardTable,
    assignment: Option<&Assignment>,
    host_count: usize,
) -> Option<Outage> {
    let Some(assignment) = assignment else { return Some(Outage::TooFewHosts) };
    let write_quorum = directory.settings().get_write_quorum(assignment.get_members().len());
    let is_primary_live = directory.is_live(assignment.primary);
    if assignment.is_activated() && is_primary_live && count_live_members(directory, assignment) >= write_quorum {
        None
    } else if host_count < directory.settings().get_min_replica_count() {
        Some(Outage::TooFewHosts)
    } else if !is_primary_live {
        Some(Outage::NoLiveReplica)
    } else if get_missing_replicas(shards, assignment.shard).is_some() {
        Some(Outage::Blocked)
    } else {
        Some(if assignment.is_activated() { Outage::NoQuorum } else { Outage::Recovering })
    }
}

fn describe_outage(
    directory: &Directory,
    shards: &ShardTable,
    shard: ShardId,
    outage: &Outage,
    host_count: usize,
) -> UnavailableShard {
    let members = shards.assignments.get(&shard).map_or(&[][..], |assignment| assignment.get_members());
    let down_members = members.iter().filter(|member| directory.get_live_endpoint(member.index).is_none());
    let awaited = get_missing_replicas(shards, shard).map_or_else(|| down_members.copied().collect(), <[_]>::to_vec);
    let reason = match outage {
        Outage::TooFewHosts => {
            let min_host_count = directory.settings().get_min_replica_count();
            format!("needs {min_host_count} storage hosts with different --host names, has {host_count}")
        }
        Outage::NoLiveReplica => "none of its replicas is live".to_owned(),
        Outage::Blocked => "too few intact logs for a safe recovery".to_owned(),
        Outage::NoQuorum => "too few live replicas for the write quorum".to_owned(),
        Outage::Recovering => "its new primary is recovering".to_owned(),
    };
    let awaited_peers = awaited.iter().filter_map(|replica| directory.get_peer(replica.index));
    UnavailableShard {
        shard,
        awaited_peers: awaited_peers.map(|peer| peer.peer_id).collect(),
        reason,
        recoverable_epoch: None,
    }
}
