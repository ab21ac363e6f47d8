//! Outputs and events, and the environment that every handler of this crate receives.

use crate::Continuity;
use crate::disk_watch::DiskWatch;
use crate::message::{Body, ReplicaMessage};
use listcast_directory::{Context, PeerState, ShardId, ShardReport};
use listcast_storage::{ReadId, ReadResult, Scheduler, Storage};
use listcast_wire::{Endpoint, Lane, Time};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A message that the driver must send.
#[derive(Debug)]
pub enum Output {
    /// A message to another replica.
    ToReplica(Endpoint, Lane, ReplicaMessage),
    /// A message to the controllers.
    ToController(ShardReport),
}

/// What the user of the log must react to.
#[derive(Debug)]
pub enum Event {
    /// This process has become the shard's serving primary. Its entries commit once the controllers have confirmed that.
    Activated(ShardId),
    /// The entries of an activated primary up to this index are committed.
    Committed(ShardId, u64),
    /// This process is no longer the shard's primary. Its uncommitted entries may still commit under the successor,
    /// which is named if it is known.
    Deposed(ShardId, Option<Endpoint>),
    /// An operator has accepted the loss of the rows that no live replica has. The primary gives them up only after the
    /// entries that the user appends now are committed.
    LossAccepted(ShardId),
    /// A read that the user started has finished. The result is incomplete only if no replica could supply the rest.
    ReadFinished(ReadId, ReadResult),
    /// This process was the primary when it requested the checks up to this number.
    Confirmed(ShardId, u64),
}

/// Counters since the host started.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReplicationStatistics {
    /// Configurations activated as a primary.
    pub activation_count: u64,
    /// Snapshots that this host started to send.
    pub sent_snapshot_count: u64,
    /// Snapshots that this host installed.
    pub installed_snapshot_count: u64,
    /// The size of the snapshots and rows received.
    pub received_copy_bytes: u64,
    /// Checkpoints started.
    pub checkpoint_count: u64,
}

/// What the replicas of one host share.
#[derive(Default)]
pub(crate) struct HostState {
    pub outputs: VecDeque<Output>,
    pub events: VecDeque<Event>,
    pub statistics: ReplicationStatistics,
    /// Whether the last checkpoint, or the one that is running, has taken long.
    pub was_checkpoint_slow: bool,
    pub scheduler: Scheduler,
    pub continuity: Continuity,
    pub disk_watch: DiskWatch,
    pub round_trips: crate::primary::round_trips::RoundTrips,
    /// Whether a shard with a replica on this host has refused a group for its share since the space became scarce.
    pub has_refused_share: bool,
    /// Whether the cluster has more storage hosts than a shard has replicas, and until when that answer is used.
    pub spare_host_check: (bool, Time),
    /// The space that each follower has last reported, and this host's used bytes at that time.
    pub reported_spaces: rustc_hash::FxHashMap<listcast_wire::PeerIndex, (listcast_storage::Space, u64)>,
    pub row_request_count: u64,
    /// Whether an appended record is waited for.
    pub needs_sync: bool,
    /// Whether the process is about to exit.
    pub is_stopping: bool,
    /// Whether the disk is about to be given up. A copy that arrived now could displace another after the drain has ended.
    pub is_evacuating: bool,
    /// The committed log that one replica may keep in memory.
    pub max_tail_bytes: u64,
    /// The least time between two batches of a primary.
    pub min_batch_interval: Duration,
    /// The space that each copy which is still arriving will take.
    pub reserved_bytes: BTreeMap<ShardId, u64>,
}

pub(crate) struct Environment<'a> {
    pub context: &'a Context<'a>,
    pub storage: &'a mut dyn Storage,
    pub host: &'a mut HostState,
}

impl Environment<'_> {
    pub fn send_message(&mut self, to: Endpoint, lane: Lane, shard: ShardId, body: Body) {
        self.host.outputs.push_back(Output::ToReplica(to, lane, ReplicaMessage { shard, body }));
    }

    pub fn send_report(&mut self, report: ShardReport) {
        self.host.outputs.push_back(Output::ToController(report));
    }

    pub fn get_completed_checkpoint_count(&self) -> u64 {
        self.host.scheduler.get_completed_count(self.storage)
    }

    /// Returns whether `endpoint` is live and not draining.
    pub fn is_up(&self, endpoint: Endpoint) -> bool {
        let directory = self.context.directory;
        directory.is_live(endpoint) && directory.get_state(endpoint.index) == Some(PeerState::Up)
    }
}
