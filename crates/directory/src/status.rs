//! The controllers' report on the cluster, for operators.

use crate::control::OperatorCommand;
use crate::{ClusterSettings, Epoch, SegmentTotals, ShardId};
use listcast_wire::{DirectoryVersion, PeerId, as_positional};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

/// The view of the controllers' leader or, during an outage, of the controller with the best log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ClusterStatus {
    /// The committed directory version.
    #[n(0)]
    pub directory_version: DirectoryVersion,
    /// The peers that are not marked down.
    #[n(1)]
    pub live_peer_count: usize,
    /// The number of shards.
    #[n(2)]
    pub shard_count: usize,
    /// The shards that are not activated in their epoch, lack a live primary, or lack a live write quorum.
    #[n(3)]
    pub unavailable_shard_count: usize,
    /// The shards with fewer live, complete replicas than `replica_target`, or with a sealed segment that lacks copies.
    #[n(4)]
    pub under_replicated_shard_count: usize,
    /// The shards without a live, complete replica, or without a confirmed copy of a sealed segment. Only their copies will show whether a part of the backlog is missing.
    #[n(5)]
    pub incomplete_shard_count: usize,
    /// The shards whose members or primary differ from their target.
    #[n(6)]
    pub moving_shard_count: usize,
    /// The controllers, the leader first.
    #[n(7)]
    pub controllers: Vec<ControllerStatus>,
    /// The number of live peers by site name.
    #[n(8)]
    pub live_peers_by_site: BTreeMap<String, usize>,
    /// Up to [`ClusterStatus::MAX_LISTED_SHARDS`] unavailable shards, those with a `recoverable_epoch` first.
    #[n(9)]
    pub unavailable_shards: Vec<UnavailableShard>,
    /// The replica count or, if that is less, the number of storage hosts that have not been decommissioned.
    #[n(10)]
    pub replica_target: usize,
    /// The hosts with a storage peer that is up.
    #[n(11)]
    pub live_storage_host_count: usize,
    /// How many more live storage hosts the shards need before they can change their configurations.
    #[n(12)]
    pub missing_host_count: usize,
    /// How many more hosts, whichever they are, can fail at once while the cluster keeps saving sends.
    #[n(13)]
    pub tolerated_host_loss_count: usize,
    /// The sites whose loss would stop the controllers or a shard, or leave no copy of a sealed segment.
    #[n(14)]
    pub critical_sites: Vec<String>,
    /// Present while the controllers have no leader.
    #[n(15)]
    pub outage: Option<ControllerOutage>,
    /// The peers that the controllers or the listed shards wait for.
    #[n(16)]
    pub awaited_peers: Vec<AwaitedPeer>,
    /// Some of the peers that are refused because the controllers' directory does not descend from theirs.
    #[n(17)]
    pub diverged_peers: Vec<PeerId>,
    /// Up to [`ClusterStatus::MAX_LISTED_SHARDS`] peers that are at their disk quota or have a full disk.
    #[n(18)]
    pub storage_full_peers: Vec<PeerId>,
    /// The cluster's settings.
    #[n(19)]
    pub settings: ClusterSettings,
    /// The peers that are down or were removed, and are not decommissioned. This field and the next one are `None` during
    /// an outage, and before protocol version 5.
    #[n(20)]
    pub absent_peer_count: Option<usize>,
    /// The size of the retained messages that an absent peer is owed, as the shards have last reported it.
    #[n(21)]
    pub absent_retained_bytes: Option<u64>,
    /// The time after which an absent peer without a lease is decommissioned.
    #[n(22)]
    pub peer_expiry: Option<Duration>,
    /// The sealed segments of the shards whose primaries have reported them, unless the leader's release is 0.4.0.
    #[n(23)]
    pub segments: Option<SegmentTotals>,
    /// The home sites by name, if there is one.
    #[n(24)]
    pub home_sites: Option<BTreeMap<String, HomeSiteStatus>>,
}

/// The shards that have the groups of one home site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct HomeSiteStatus {
    /// Their number.
    #[n(0)]
    pub shard_count: usize,
    /// Those without a live primary in the site.
    #[n(1)]
    pub away_shard_count: usize,
}

impl ClusterStatus {
    /// The limit on the length of `unavailable_shards`.
    pub const MAX_LISTED_SHARDS: usize = 64;

    /// The start of the [`ControllerOutage::reason`] of an outage that needs no forced recovery.
    pub const ELECTION_REASON: &str = "the controllers are electing a leader";

    /// How an operator starts a successor cluster.
    pub const SUCCESSOR_PROCEDURE: &str = "start a successor cluster: run `listcast secret create-successor FILE` once, \
        make FILE the secret of every storage node that still exists, restart those, and run `listcast cluster recover \
        --accept-data-loss`; then give the other peers the same secret";

    /// Returns one line for each cause that stops a part of the cluster, and then one for each awaited peer.
    pub fn describe_waits(&self) -> Vec<String> {
        let mut lines = Vec::from_iter(self.outage.iter().map(|outage| format!("no leader: {}", outage.reason)));
        let shards = if self.outage.is_some() { &[][..] } else { &self.unavailable_shards };
        for outages in shards.chunk_by(|first, second| first.reason == second.reason) {
            let numbers = Vec::from_iter(outages.iter().map(|outage| outage.shard.to_string()));
            lines.push(format!("shard {}: {}", numbers.join(", "), outages[0].reason));
        }
        let diverged_peers = self.diverged_peers.iter();
        lines
            .extend(diverged_peers.map(|peer_id| format!("{peer_id} has seen changes that the controllers have lost")));
        let awaited_peers = if lines.is_empty() { &[][..] } else { &self.awaited_peers };
        lines.extend(awaited_peers.iter().map(|peer| format!("waiting for {peer}")));
        lines
    }

    /// Returns what keeps a recovery from ending: [`Self::describe_waits`], or else the shards that may yet become one.
    pub fn describe_recovery_waits(&self) -> Vec<String> {
        match (self.describe_waits(), self.incomplete_shard_count) {
            (waits, shard_count @ 1..) if waits.is_empty() => vec![format!(
                "{shard_count} shards serve, but have yet to find a live copy of their whole backlog; repeat the command"
            )],
            (waits, _) => waits,
        }
    }

    /// Returns whether the shards wait for hosts that a lower replica target would not need.
    pub fn can_lower_replica_target(&self) -> bool {
        self.missing_host_count > 0 && self.replica_target > self.settings.get_min_replica_count()
    }

    /// Returns whether going on from the running nodes needs more than that none of their disks was rolled back.
    pub fn may_recovery_lose_data(&self) -> bool {
        let mut blocked_shards = self.unavailable_shards.iter().filter(|shard| shard.recoverable_epoch.is_some());
        match &self.outage {
            Some(outage) => outage.may_lose_data,
            None => {
                blocked_shards.any(|shard| shard.may_lose_data)
                    || !self.diverged_peers.is_empty()
                    || self.can_lower_replica_target()
            }
        }
    }

    /// Returns whether the controllers can go on only in a successor cluster, for which the nodes have no secret.
    pub fn needs_successor_secret(&self) -> bool {
        match &self.outage {
            Some(outage) => outage.may_lose_data && !outage.can_start_successor,
            None => !self.diverged_peers.is_empty(),
        }
    }

    /// Returns the next step of a recovery. The steps that lose nothing come first, and the others only if this status
    /// `is_stable` and no awaited peer is starting.
    pub fn plan_recovery(&self, accepts_data_loss: bool, is_stable: bool, wall_time: Duration) -> Vec<OperatorCommand> {
        if self.needs_successor_secret() {
            return Vec::new();
        }
        let is_any_starting = self.awaited_peers.iter().any(AwaitedPeer::is_starting);
        let (version, may_lose_data) = (self.directory_version, accepts_data_loss && is_stable && !is_any_starting);
        if let Some(outage) = &self.outage {
            let command =
                OperatorCommand::RecoverControllers { accepts_data_loss: outage.may_lose_data, version, wall_time };
            return Vec::from_iter((may_lose_data || !outage.may_lose_data).then_some(command));
        }
        if may_lose_data && self.can_lower_replica_target() {
            return vec![OperatorCommand::LowerReplicaTarget { version }];
        }
        let mut commands = Vec::new();
        for outage in &self.unavailable_shards {
            let command = match outage.recoverable_epoch {
                Some(epoch) if may_lose_data && outage.may_lose_data => {
                    OperatorCommand::RecoverShard { shard: outage.shard, epoch, wall_time }
                }
                Some(_) => OperatorCommand::TrustLogs { version },
                None => continue,
            };
            commands.extend((!commands.contains(&command)).then_some(command));
        }
        commands
    }

    /// Says what a recovery risks.
    pub fn describe_recovery_risk(accepts_data_loss: bool) -> &'static str {
        if accepts_data_loss {
            "operations that are on none of the running nodes' disks are undone, the groups that may have lost any skip \
             a range of sequences, for which their members get a `lost` gap, and every peer gets `long_absence`"
        } else {
            "a step that could lose acknowledged operations is refused, provided that no running node was restored from \
             an old copy of its disk"
        }
    }
}

/// One controller in a [`ClusterStatus`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ControllerStatus {
    /// Its identity.
    #[n(0)]
    pub peer_id: PeerId,
    /// Whether it is the leader.
    #[n(1)]
    pub is_leader: bool,
    /// Whether its current process votes. Otherwise it is catching up, or is not live.
    #[n(2)]
    pub is_voter: bool,
    /// Whether it answers.
    #[n(3)]
    pub is_live: bool,
}

/// Why the controllers have no leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ControllerOutage {
    /// The cause, for operators.
    #[n(0)]
    pub reason: String,
    /// Whether going on without the awaited peers may lose committed changes even if no disk was rolled back.
    #[n(1)]
    pub may_lose_data: bool,
    /// Whether the nodes have a successor secret, and an accepted loss would start that cluster.
    #[n(2)]
    pub can_start_successor: bool,
    /// The number of predecessors of which the nodes have logs, if there are several. `reason` then names those nodes.
    #[n(3)]
    pub history_count: Option<usize>,
}

/// A peer whose return would end an outage or help to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct AwaitedPeer {
    /// Its identity.
    #[n(0)]
    pub peer_id: PeerId,
    /// The name of its host, or empty if that is not recorded.
    #[n(1)]
    pub host: String,
    /// Its last address.
    #[cbor(n(2), with = "as_positional")]
    pub address: Option<SocketAddr>,
    /// What the leader knows beyond the directory, if anything.
    #[n(3)]
    #[serde(skip)]
    pub contact: Option<PeerContact>,
}

/// See [`AwaitedPeer::contact`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum PeerContact {
    /// It answers the leader, and is not admitted yet.
    #[n(0)]
    Starting,
    /// Its last process is from before the controllers' last recovery, and has sent nothing since.
    #[n(1)]
    Silent,
}

impl AwaitedPeer {
    /// Returns whether it runs, so that no forced recovery may give it up.
    pub fn is_starting(&self) -> bool {
        self.contact == Some(PeerContact::Starting)
    }
}

impl fmt::Display for AwaitedPeer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.peer_id)?;
        if !self.host.is_empty() {
            write!(formatter, " on host {:?}", self.host)?;
        }
        self.address.map_or(Ok(()), |address| write!(formatter, " at {address}"))?;
        formatter.write_str(if self.is_starting() { ", which runs and is not admitted yet" } else { "" })
    }
}

/// A shard that refuses operations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct UnavailableShard {
    /// The shard.
    #[cbor(n(0), with = "as_positional")]
    pub shard: ShardId,
    /// The peers whose return would let it recover.
    #[n(1)]
    pub awaited_peers: Vec<PeerId>,
    /// The cause, for operators.
    #[n(2)]
    pub reason: String,
    /// The shard's epoch, if it has no safe recovery but an intact log on a live peer.
    #[n(3)]
    pub recoverable_epoch: Option<Epoch>,
    /// Whether the awaited peers form a write quorum, and so may hold the only copies of saved operations.
    #[n(4)]
    pub may_lose_data: bool,
}
