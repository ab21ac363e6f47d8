//! The answer to a status query. It scans every peer and shard, which takes a few milliseconds for 150,000 peers.

use super::roll_call::RollCall;
use super::shard_table::{ShardTable, is_settled};
use super::tolerance::Tolerance;
use crate::state::{State, find_peer};
use listcast_consensus::{Member, MemberHealth, MemberSurvey, Outage, RecoveryMode};
use listcast_directory::control::{
    AwaitedPeer, ClusterStatus, ControllerOutage, ControllerStatus, PeerContact, UnavailableShard,
};
use listcast_directory::{Assignment, Change, Directory, PeerState, ShardId, SiteId};
use listcast_wire::{Endpoint, PeerId, Time};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};

#[derive(PartialEq)]
enum ShardOutage {
    TooFewHosts,
    NoLiveReplica,
    Restoring,
    Blocked,
    BacklogMissing,
    SegmentsMissing,
    NoProgress,
    NoQuorum,
    Recovering,
    NoController,
    Unconfirmed,
}

struct StatusBuilder<'a> {
    now: Time,
    state: &'a State,
    directory: &'a Directory,
    /// Only a leader has one.
    shards: Option<&'a ShardTable>,
    roll_call: &'a RollCall,
    awaited_peers: BTreeSet<PeerId>,
}

pub(super) fn create_leader_status(
    now: Time,
    state: &State,
    (shards, roll_call): (&ShardTable, &RollCall),
    members: &[Member],
    local_id: PeerId,
) -> ClusterStatus {
    let controllers = members.iter().map(|&Member { peer_id, is_voting, health, .. }| {
        let is_live = match health {
            MemberHealth::Lagging => state.directory.find_live_endpoint(&peer_id).is_some(),
            _ => health == MemberHealth::Synchronized,
        };
        ControllerStatus { peer_id, is_leader: peer_id == local_id, is_voter: is_voting && is_live, is_live }
    });
    let (directory, shards, awaited_peers) = (&state.directory, Some(shards), BTreeSet::new());
    let full_peers = state.tables.full_peers.iter().filter_map(|&index| Some(directory.get_peer(index)?.peer_id));
    ClusterStatus {
        storage_full_peers: full_peers.take(ClusterStatus::MAX_LISTED_SHARDS).collect(),
        ..StatusBuilder { now, state, directory, shards, roll_call, awaited_peers }.build_status(controllers.collect())
    }
}

/// `local_key` is the exchange key of the local process.
pub(crate) fn create_outage_status(now: Time, state: &State, outage: &Outage, local_key: [u8; 32]) -> ClusterStatus {
    // Nobody can mark peers down, so the survey of the members stands in for that.
    let ended_members = outage.members.iter().filter_map(|member| {
        let (index, record) = find_peer(&state.directory, &member.peer_id)?;
        let is_running =
            member.has_answered && member.origin.map_or(local_key, |origin| origin.process_key) == record.exchange_key;
        (!is_running).then_some(Change::SetState { index, state: PeerState::Down })
    });
    let mut directory = state.directory.clone();
    _ = directory.apply_changes(ended_members.collect());
    let controllers = outage.members.iter().map(|member| ControllerStatus {
        peer_id: member.peer_id,
        is_leader: false,
        is_voter: false,
        is_live: member.has_answered,
    });
    let list_members = |predicate: fn(&MemberSurvey) -> bool| -> BTreeSet<_> {
        outage.members.iter().filter(|member| predicate(member)).map(|member| member.peer_id).collect()
    };
    let (mut awaited_peers, syncing_peers) =
        (list_members(|member| !member.has_log), list_members(|member| member.is_syncing));
    let (member_count, version) = (outage.members.len(), state.directory.version());
    let log_count = member_count - awaited_peers.len();
    let mut reason = match outage.lost_version {
        Some(lost_version) => {
            format!("the best controller log ends at directory version {version}, but a peer has seen {lost_version}")
        }
        None if outage.can_start_successor => format!(
            "the successor cluster has not been started, and {log_count} of its predecessor's {member_count} \
             controllers answer with an intact log"
        ),
        None if outage.required_mode == RecoveryMode::Automatic => ClusterStatus::ELECTION_REASON.to_owned(),
        None => format!("only {log_count} of {member_count} controllers answer with an intact log"),
    };
    for peer_id in syncing_peers {
        reason += &format!("; the disk of {peer_id} has yet to store the recovery (if it has failed, stop that node)");
        awaited_peers.insert(peer_id);
    }
    let history_count =
        Some(outage.predecessor_addresses.len()).filter(|&count| outage.can_start_successor && count > 1);
    for (version, addresses) in outage.predecessor_addresses.iter().filter(|_| history_count.is_some()) {
        reason += &match version {
            0 => format!("; the disks at {addresses:?} are of the original cluster"),
            _ => format!("; the disks at {addresses:?} are of its successor since directory version {version}"),
        };
    }
    let builder = StatusBuilder {
        now,
        state,
        directory: &directory,
        shards: None,
        roll_call: &RollCall::default(),
        awaited_peers,
    };
    ClusterStatus {
        directory_version: version,
        outage: Some(ControllerOutage {
            reason,
            may_lose_data: outage.required_mode == RecoveryMode::AcceptDataLoss,
            can_start_successor: outage.can_start_successor,
            history_count,
        }),
        ..builder.build_status(controllers.collect())
    }
}

impl<'a> StatusBuilder<'a> {
    fn build_status(mut self, mut controllers: Vec<ControllerStatus>) -> ClusterStatus {
        let directory = self.directory;
        let (mut storage_hosts, mut peer_counts) = (FxHashMap::default(), vec![0; directory.site_count()]);
        for (index, peer) in directory.iter_peers().filter(|(_, peer)| peer.is_live()) {
            peer_counts[usize::from(peer.site.0)] += usize::from(self.roll_call.is_confirmed(peer.get_endpoint(index)));
            storage_hosts.extend((peer.is_storage && peer.state == PeerState::Up).then_some((peer.host, peer.site)));
        }
        let mut tolerance = Tolerance::new();
        tolerance.add_quorum(storage_hosts.iter().map(|(&host, &site)| (host, site)), directory.get_replica_floor());
        self.add_write_quorum(&mut tolerance, storage_hosts.len());
        let voters = controllers.iter().filter(|controller| controller.is_voter);
        let voters = voters.filter_map(|voter| find_peer(directory, &voter.peer_id));
        tolerance
            .add_quorum(voters.map(|(_, record)| (record.host, record.site)), directory.controllers().len() / 2 + 1);
        controllers.sort_by_key(|controller| !controller.is_leader);
        let get_site_name = |site: SiteId| directory.get_site_name(site).map(str::to_owned);
        let site_names = (0..).map(SiteId).map_while(get_site_name);
        let home_sites = directory
            .homes()
            .sites()
            .iter()
            .filter_map(|&site| Some((get_site_name(site)?, directory.get_home_site_status(site))));
        let mut status = ClusterStatus {
            directory_version: directory.version(),
            live_peer_count: peer_counts.iter().sum(),
            shard_count: directory.shard_count(),
            controllers,
            live_peers_by_site: site_names.zip(peer_counts).filter(|&(_, count)| count > 0).collect(),
            settings: directory.settings().clone(),
            replica_target: directory.get_replica_target(),
            live_storage_host_count: storage_hosts.len(),
            missing_host_count: directory.get_replica_floor().saturating_sub(storage_hosts.len()),
            home_sites: Some(BTreeMap::from_iter(home_sites)).filter(|sites| !sites.is_empty()),
            ..ClusterStatus::default()
        };
        self.add_shards(&mut status, &mut tolerance, storage_hosts.len());
        if status.missing_host_count > 0 && self.shards.is_some() {
            let down_peers = directory.iter_peers().filter(|(_, peer)| peer.is_storage && !peer.is_live());
            self.awaited_peers.extend(down_peers.map(|(_, peer)| peer.peer_id).take(ClusterStatus::MAX_LISTED_SHARDS));
        }
        status.tolerated_host_loss_count = tolerance.host_count;
        if tolerance.lacks_quorum {
            let storage_peers = directory.iter_peers().filter(|(_, peer)| peer.is_storage);
            tolerance.critical_sites.extend(storage_peers.map(|(_, peer)| peer.site));
        }
        status.critical_sites = tolerance.critical_sites.into_iter().filter_map(get_site_name).collect();
        status.awaited_peers = self.awaited_peers.iter().map(|&peer_id| self.describe_peer(peer_id)).collect();
        status
    }

    /// A shard continues with fewer replicas once hosts have failed, but keeps a full one that has no substitute. So while one
    /// of the `host_count` storage hosts is full, a whole write quorum of the others must survive.
    fn add_write_quorum(&self, tolerance: &mut Tolerance, host_count: usize) {
        let (full_peers, settings) = (&self.state.tables.full_peers, self.directory.settings());
        let peers = self
            .directory
            .iter_peers()
            .filter(|(index, peer)| peer.is_storage && peer.state == PeerState::Up && !full_peers.contains(index));
        let writable_hosts = FxHashMap::from_iter(peers.map(|(_, peer)| (peer.host, peer.site)));
        if writable_hosts.len() < host_count {
            tolerance.add_quorum(writable_hosts.into_iter(), settings.get_write_quorum(settings.replica_count.into()));
        }
    }

    fn add_shards(&mut self, status: &mut ClusterStatus, tolerance: &mut Tolerance, host_count: usize) {
        let (directory, settings, mut outages) = (self.directory, self.directory.settings(), Vec::new());
        for (shard, _) in directory.iter_shards() {
            let assignment = self.get_assignment(shard);
            let members = assignment.map_or(&[][..], Assignment::get_members);
            let replicas = assignment.into_iter().flat_map(|assignment| assignment.iter_complete_replicas(directory));
            let locations = Vec::from_iter(replicas.filter_map(|replica| directory.get_live_location(replica.index)));
            let (lacks_copies, lowest_copy_count) = self.add_segments(status, tolerance, assignment);
            status.under_replicated_shard_count += usize::from(locations.len() < status.replica_target || lacks_copies);
            status.incomplete_shard_count += usize::from(locations.is_empty() || lowest_copy_count == 0);
            tolerance.host_count = tolerance.host_count.min(lowest_copy_count.saturating_sub(1));
            tolerance.lacks_quorum |= lowest_copy_count == 0;
            status.moving_shard_count += usize::from(assignment.is_some_and(|assignment| !is_settled(assignment)));
            let read_quorum = settings.get_read_quorum(members.len());
            tolerance.add_quorum(locations.iter().map(|location| (location.host, location.site)), read_quorum);
            let Some(outage) = self.find_outage(assignment, host_count) else { continue };
            let epoch = self.shards.and_then(|shards| shards.find_recoverable_epoch(self.now, directory, shard));
            outages.push((shard, outage, epoch));
        }
        status.unavailable_shard_count = outages.len();
        outages.sort_by_key(|(.., recoverable_epoch)| recoverable_epoch.is_none());
        for (shard, outage, recoverable_epoch) in outages.into_iter().take(ClusterStatus::MAX_LISTED_SHARDS) {
            let description = self.describe_outage(shard, &outage, host_count);
            self.awaited_peers.extend(&description.awaited_peers);
            status.unavailable_shards.push(UnavailableShard { recoverable_epoch, ..description });
        }
    }

    /// Adds the sealed segments of a shard. Returns whether one may lack copies, and the lowest number that is confirmed.
    fn add_segments(
        &self,
        status: &mut ClusterStatus,
        tolerance: &mut Tolerance,
        assignment: Option<&Assignment>,
    ) -> (bool, usize) {
        let totals = status.segments.get_or_insert_default();
        let sealed = assignment.filter(|assignment| assignment.sealed_since.is_some());
        let Some((shards, assignment)) = self.shards.zip(sealed) else { return (false, usize::MAX) };
        let Some(summary) = shards.find_segment_summary(self.now, assignment.shard) else { return (true, 0) };
        totals.add_totals(&summary.totals);
        tolerance.critical_sites.extend(&summary.critical_sites);
        let lacks_copies =
            summary.totals.under_replicated_count > 0 || summary.version < shards.segments.change_version;
        (lacks_copies, summary.totals.lowest_copy_count.unwrap_or(usize::MAX))
    }

    fn get_assignment(&self, shard: ShardId) -> Option<&'a Assignment> {
        self.state.tables.assignments.get(&shard).map(|assignment| &**assignment)
    }

    fn get_missing_replicas(&self, shard: ShardId) -> Option<&[Endpoint]> {
        let blockage = self.shards?.watches.get(&shard)?.blockage.as_ref()?;
        Some(&blockage.missing_replicas[..]).filter(|replicas| !replicas.is_empty())
    }

    fn find_outage(&self, assignment: Option<&Assignment>, host_count: usize) -> Option<ShardOutage> {
        let (directory, Some(assignment)) = (self.directory, assignment) else { return Some(ShardOutage::TooFewHosts) };
        let live_count = assignment.get_members().iter().filter(|&&member| directory.is_live(member)).count();
        let write_quorum = directory.settings().get_write_quorum(assignment.get_members().len());
        let is_primary_live = directory.is_live(assignment.primary);
        if assignment.is_activated() && is_primary_live && live_count >= write_quorum {
            let is_confirmed =
                |member: &&Endpoint| directory.is_live(**member) && self.roll_call.is_confirmed(**member);
            if !is_confirmed(&&assignment.primary)
                || assignment.get_members().iter().filter(is_confirmed).count() < write_quorum
            {
                return Some(ShardOutage::Unconfirmed);
            }
            let missing_backlog =
                self.shards?.find_blockage(self.now, assignment.shard).map(|_| ShardOutage::BacklogMissing);
            let has_missing_segments = self.shards?.has_missing_segments(self.now, assignment.shard);
            missing_backlog
                .or(has_missing_segments.then_some(ShardOutage::SegmentsMissing))
                .or(self.shards?.is_stuck(self.now, assignment).then_some(ShardOutage::NoProgress))
        } else if self.shards.is_none() {
            Some(ShardOutage::NoController)
        } else if host_count < directory.get_replica_floor() {
            Some(ShardOutage::TooFewHosts)
        } else if assignment.is_awaiting_restored_log() {
            Some(ShardOutage::Restoring)
        } else if !is_primary_live {
            Some(ShardOutage::NoLiveReplica)
        } else if self.get_missing_replicas(assignment.shard).is_some() {
            Some(ShardOutage::Blocked)
        } else {
            Some(if assignment.is_activated() { ShardOutage::NoQuorum } else { ShardOutage::Recovering })
        }
    }

    fn describe_outage(&self, shard: ShardId, outage: &ShardOutage, host_count: usize) -> UnavailableShard {
        let directory = self.directory;
        let members = self.get_assignment(shard).map_or(&[][..], Assignment::get_members);
        let down_members = members
            .iter()
            .filter(|member| self.shards.is_some() && directory.get_live_endpoint(member.index).is_none());
        let awaited = self.get_missing_replicas(shard).map_or_else(|| down_members.copied().collect(), <[_]>::to_vec);
        let reason = match outage {
            ShardOutage::TooFewHosts => {
                format!(
                    "needs {} storage hosts with different --host names, has {host_count}",
                    directory.get_replica_floor()
                )
            }
            ShardOutage::NoLiveReplica => "none of its replicas is live".to_owned(),
            ShardOutage::Restoring => "waits for the node to which its part of the backup was restored".to_owned(),
            ShardOutage::Blocked => "too few intact logs for a safe recovery".to_owned(),
            ShardOutage::BacklogMissing => "a part of its backlog is on no live peer".to_owned(),
            ShardOutage::SegmentsMissing => "a sealed segment of its backlog is intact on no live peer".to_owned(),
            ShardOutage::NoProgress => "the disks or links of its replicas make no progress".to_owned(),
            ShardOutage::Unconfirmed => "its replicas have not answered since the controllers' recovery".to_owned(),
            ShardOutage::NoQuorum => "too few live replicas for the write quorum".to_owned(),
            ShardOutage::Recovering => "its new primary is recovering".to_owned(),
            ShardOutage::NoController => "needs a new configuration, and the controllers have no leader".to_owned(),
        };
        let awaited_peers = awaited.iter().filter_map(|replica| directory.get_peer(replica.index));
        let summary = self.shards.and_then(|shards| shards.find_segment_summary(self.now, shard));
        let awaited_holders = summary.into_iter().flat_map(|summary| summary.awaited_peers.iter().copied());
        let mut awaited_peers = Vec::from_iter(awaited_peers.map(|peer| peer.peer_id));
        // If no member has a log, a forced recovery continues from the best one of a former member.
        let lacks_logs = matches!(outage, ShardOutage::Blocked) && awaited.len() == members.len();
        let former_members = self.get_assignment(shard).filter(|_| lacks_logs).map(Assignment::get_former_members);
        let former_peers = former_members.into_iter().flatten().filter_map(|former| directory.get_peer(former.index));
        let awaited_holders =
            awaited_holders.chain(former_peers.filter(|peer| !peer.is_live()).map(|peer| peer.peer_id));
        awaited_peers.extend(Vec::from_iter(awaited_holders.filter(|peer| !awaited_peers.contains(peer))));
        UnavailableShard {
            shard,
            awaited_peers,
            reason,
            recoverable_epoch: None,
            may_lose_data: matches!(outage, ShardOutage::BacklogMissing | ShardOutage::SegmentsMissing)
                || awaited.len() >= directory.settings().get_write_quorum(members.len()).max(1),
        }
    }

    fn describe_peer(&self, peer_id: PeerId) -> AwaitedPeer {
        let peer = find_peer(self.directory, &peer_id);
        let host = peer.and_then(|(index, _)| self.state.tables.host_names.get(index.0 as usize));
        let is_silent = peer.is_some_and(|(index, record)| self.roll_call.is_silent(record.get_endpoint(index)));
        AwaitedPeer {
            peer_id,
            host: host.map(ToString::to_string).unwrap_or_default(),
            address: peer.map(|(_, record)| record.address),
            contact: is_silent.then_some(PeerContact::Silent),
        }
    }
}
