//! The shard role's inputs and outputs: routes messages to replicas, and decides when to sync and checkpoint.

use crate::contention::Contention;
use crate::disk::{Disk, LogRecord};
use crate::message::{Body, ReplicaMessage, ToBackup};
use crate::outbox::{Environment, MulticastSource, ShardOutput};
use crate::replica::{Replica, Role, get_routing_group, redirect_message};
use crate::replica_table::{ReplicaKey, ReplicaTable, get_replica_key};
use crate::state::persistence::load_copies;
use crate::state::rows::decode_row;
use bytes::Bytes;
use documented::DocumentedFields;
use listcast_directory::{Context, DirectoryUpdate, ShardDirective, ShardId};
use listcast_group::delivery::{Broadcast, Report};
use listcast_group::protocol::ToShard;
use listcast_storage::{LogItem, Storage, StorageError, StorageHealth};
use listcast_wire::{Endpoint, PeerId, Time, Timers, decode};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

const ACTIVITY_DURATION: Duration = Duration::from_millis(50);
/// The entries of each shard that a restart keeps for followers.
const REPLAYED_TAIL_COUNT: u64 = 4096;

/// The role in which a [`ShardHost`] has recently received messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardActivity {
    /// It has received none.
    Idle,
    /// Only other replicas have sent some.
    Backup,
    /// Members have sent some.
    Primary,
}

/// Counters since the host started, and its current sizes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, DocumentedFields)]
pub struct ShardStatistics {
    /// Log entries appended as a primary.
    pub entry_count: u64,
    /// Messages saved as a primary.
    pub send_count: u64,
    /// Fetches served.
    pub fetch_count: u64,
    /// Notifications of members that were behind.
    pub notification_count: u64,
    /// Messages that the primary multicast itself.
    pub repair_multicast_count: u64,
    /// Configurations activated as a primary.
    pub activation_count: u64,
    /// Whole copies that this host started to send.
    pub sent_copy_count: u64,
    /// Whole copies that this host installed.
    pub installed_copy_count: u64,
    /// Periods in which a copy had priority over new calls.
    pub copy_priority_count: u64,
    /// Checkpoints started.
    pub checkpoint_count: u64,
    /// Shards served as a primary now.
    pub primaries: u64,
    /// Copies of shards held now.
    pub replicas: u64,
    /// Groups in the copies held now.
    pub groups: u64,
    /// Messages in the copies held now.
    pub retained_messages: u64,
}

/// The shard replicas of one peer. Call [`ShardHost::flush`] after each batch of inputs, at
/// [`ShardHost::poll_timeout`] and on storage progress; then drain [`ShardHost::poll_output`].
pub struct ShardHost {
    table: ReplicaTable,
    environment: Environment,
    /// The replicas that have had an input since the last flush.
    touched: Vec<ReplicaKey>,
    /// The replicas that wait for the disk, and its durable and checkpoint counts when they last looked.
    waiting: Vec<ReplicaKey>,
    disk_progress: (u64, u64),
    /// By the bytes of the key. As integers, keys differ only in their high bits, and all collide in the hash table.
    timers: Timers<[u8; 8]>,
    is_drained: bool,
    /// Until when this host counts as an active primary, and as an active replica of any kind.
    primary_active_until: Time,
    replica_active_until: Time,
}

impl ShardHost {
    /// Loads the copies of the last checkpoint and replays the log. No copy has a role until a primary contacts it.
    pub fn open(mut storage: Box<dyn Storage>) -> Result<Self, StorageError> {
        let mut table = ReplicaTable::default();
        for copy in load_copies(&mut *storage)? {
            table.insert_replica(Replica::new(copy.shard, Some(copy)));
        }
        let mut result = Ok(());
        storage.replay_log(&mut |storage, item| match item {
            LogItem::Record(record) => {
                result = result.clone().and_then(|()| replay_record(&mut table, storage, record))
            }
            LogItem::Lost => table.iter_copies_mut().for_each(|copy| copy.is_damaged = true),
        })?;
        result?;
        let mut disk = Disk::new(storage);
        for copy in table.iter_copies_mut() {
            copy.finish_replay(&mut disk);
        }
        Ok(Self {
            table,
            environment: Environment {
                disk,
                outputs: VecDeque::new(),
                statistics: ShardStatistics::default(),
                contention: Contention::default(),
                is_draining: false,
                multicast_source: MulticastSource::default(),
                commit_interval: Duration::ZERO,
            },
            touched: Vec::new(),
            waiting: Vec::new(),
            disk_progress: (0, 0),
            timers: Timers::default(),
            is_drained: false,
            primary_active_until: Time::default(),
            replica_active_until: Time::default(),
        })
    }

    /// Selects who multicasts the messages of the shards that this host leads.
    pub fn set_multicast_source(&mut self, source: MulticastSource) {
        self.environment.multicast_source = source;
    }

    /// Handles a message from the member `from`, whose peer ID the transport has authenticated.
    pub fn handle_member_message(&mut self, context: &Context, from: Endpoint, from_id: PeerId, mut message: ToShard) {
        self.primary_active_until = context.now + ACTIVITY_DURATION;
        while let Some(hash) = get_routing_group(&message).map(|group| group.get_hash()) {
            let replica = self.table.find_by_hash(hash);
            let shard = replica.as_ref().map_or_else(|| context.directory.find_shard(hash), |replica| replica.shard);
            // Reports and fetches may cover several shards.
            let is_elsewhere = |report: &Report| !shard.contains_hash(report.group.get_hash());
            let rest = match &mut message {
                ToShard::Reports(reports) => {
                    ToShard::Reports(reports.extract_if(1.., |next| is_elsewhere(next)).collect())
                }
                ToShard::Fetches(fetches) => {
                    ToShard::Fetches(fetches.extract_if(1.., |next| is_elsewhere(&next.report)).collect())
                }
                _ => ToShard::Reports(Vec::new()),
            };
            if let Some(replica) = replica {
                self.touched.push(get_replica_key(shard));
                replica.handle_member_message(context, &mut self.environment, (from, from_id), message);
            } else {
                redirect_message(context, &mut self.environment, from, &message, None);
            }
            message = rest;
        }
    }

    /// Handles a message from another replica.
    pub fn handle_replica_message(&mut self, context: &Context, from: Endpoint, message: ReplicaMessage) {
        self.replica_active_until = context.now + ACTIVITY_DURATION;
        let ReplicaMessage { shard, epoch, body } = message;
        self.split_ancestor(context, shard);
        if let Body::ToBackup { message: ToBackup::Append { entries, .. }, .. } = &body {
            self.environment.record_inputs(context, entries.iter().map(Bytes::len), || shard);
        }
        let replica = match body {
            Body::ToBackup { .. } => self.table.get_or_create(shard),
            Body::ToPrimary { .. } | Body::Yield => {
                self.table.find_by_hash(get_replica_key(shard)).filter(|found| found.shard == shard)
            }
        };
        if let Some(replica) = replica {
            self.touched.push(get_replica_key(shard));
            replica.handle_message(context, &mut self.environment, from, epoch, body);
        }
    }

    /// Records a multicast that this peer has received, as load that competes with copies. Returns whether there is output.
    pub fn record_broadcast(&mut self, context: &Context, broadcast: &Broadcast) -> bool {
        if let Broadcast::Message(message) = broadcast {
            let get_shard = || {
                context
                    .directory
                    .find_shard(message.group.parse().as_ref().map_or(0, listcast_group::GroupName::get_hash))
            };
            self.environment.record_inputs(context, std::iter::once(message.payload.len() + 96), get_shard);
        }
        !self.environment.outputs.is_empty()
    }

    /// Handles assignments. The directory must have reached their versions.
    pub fn handle_directive(&mut self, context: &Context, directive: ShardDirective) {
        for assignment in directive.assignments {
            self.split_ancestor(context, assignment.shard);
            if let Some(replica) = self.table.get_or_create(assignment.shard) {
                self.touched.push(get_replica_key(assignment.shard));
                replica.handle_assignment(context, &mut self.environment, assignment);
            }
        }
    }

    /// Reacts to peers that came or went, and to shards that were split.
    pub fn handle_directory_update(&mut self, context: &Context, update: &DirectoryUpdate) {
        let mut next_hash = Some(0);
        // An empty replica only remembers its promise. If it followed the splits, a peer that once held a large shard
        // would keep a replica for each of that shard's descendants.
        while let Some((&key, _)) =
            next_hash.and_then(|hash| self.table.replicas.range(hash..).find(|(_, replica)| !replica.is_empty()))
        {
            self.split_ancestor(context, context.directory.find_shard(key));
            if let Some(replica) = self.table.replicas.get_mut(&key) {
                replica.handle_directory_update(context, &mut self.environment, update);
                self.touched.push(key);
            }
            next_hash = key.checked_add(1);
        }
    }

    /// Splits the replica that `shard` was split from. Its epoch is over, because the halves have later ones.
    fn split_ancestor(&mut self, context: &Context, shard: ShardId) {
        if let Some(ancestor) = self.table.find_ancestor(shard) {
            let hash_range = ancestor.shard.get_hash_range();
            ancestor.end_role(context, &mut self.environment);
            self.table.split_down_to(shard);
            self.touched.extend(self.table.replicas.range(hash_range).map(|(key, _)| *key));
        }
    }

    /// Runs due timers, replicates what the inputs since the last flush have appended, and starts the disk.
    pub fn flush(&mut self, context: &Context) {
        while let Some(key) = self.timers.pop_due(context.now) {
            self.touched.push(ReplicaKey::from_be_bytes(key));
        }
        loop {
            self.start_disk_writes(context);
            let disk = &self.environment.disk;
            let disk_progress = (disk.storage.get_durable_count(), disk.get_completed_checkpoint_count());
            if std::mem::replace(&mut self.disk_progress, disk_progress) != disk_progress {
                self.touched.append(&mut self.waiting);
            }
            if self.touched.is_empty() {
                break;
            }
            self.flush_touched_replicas(context);
        }
        if self.environment.is_draining {
            let can_hand_over = |role: &Role| matches!(role, Role::Primary(primary) if primary.can_hand_over(context));
            self.is_drained = !self.table.replicas.values().any(|replica| can_hand_over(&replica.role));
        }
    }

    fn flush_touched_replicas(&mut self, context: &Context) {
        self.touched.sort_unstable();
        self.touched.dedup();
        self.waiting.retain(|key| self.touched.binary_search(key).is_err());
        for key in self.touched.drain(..) {
            let Some(replica) = self.table.replicas.get_mut(&key) else { continue };
            if replica.flush(context, &mut self.environment) {
                self.waiting.push(key);
            }
            match replica.poll_timeout() {
                Some(deadline) => self.timers.set(key.to_be_bytes(), deadline),
                None => self.timers.cancel(&key.to_be_bytes()),
            }
        }
    }

    fn start_disk_writes(&mut self, context: &Context) {
        let (now, disk) = (context.now, &mut self.environment.disk);
        if std::mem::take(&mut disk.needs_sync) {
            disk.storage.start_sync();
        }
        let unstored_bytes = self.table.iter_copies().map(|copy| copy.unstored_bytes as u64).sum();
        let seed = FxBuildHasher.hash_one((context.local_id, now.0));
        if disk.scheduler.run(now, seed, &mut *disk.storage, unstored_bytes, self.table.iter_copies_mut()) {
            self.environment.statistics.checkpoint_count += 1;
            self.touched.append(&mut self.waiting);
        }
    }

    /// Returns the next message to send.
    pub fn poll_output(&mut self) -> Option<ShardOutput> {
        self.environment.outputs.pop_front()
    }

    /// Returns when [`ShardHost::flush`] must run next.
    pub fn poll_timeout(&self) -> Option<Time> {
        [self.timers.get_earliest(), self.environment.disk.scheduler.poll_timeout()].into_iter().flatten().min()
    }

    /// Returns whether progress of the storage can give [`ShardHost::flush`] work.
    pub fn is_waiting_for_disk(&self) -> bool {
        !self.table.replicas.is_empty()
    }

    /// Returns the role in which this host has recently received messages.
    pub fn get_activity(&self, now: Time) -> ShardActivity {
        match now {
            _ if now < self.primary_active_until => ShardActivity::Primary,
            _ if now < self.replica_active_until => ShardActivity::Backup,
            _ => ShardActivity::Idle,
        }
    }

    /// Makes each primary start a small batch no sooner than `interval` after the previous one, which trades latency for
    /// fewer fsyncs and datagrams. It is zero at first.
    pub fn set_commit_interval(&mut self, interval: Duration) {
        self.environment.commit_interval = interval;
    }

    /// Starts handing every primary role to another replica.
    pub fn begin_drain(&mut self) {
        self.environment.is_draining = true;
        self.touched.extend(self.table.replicas.keys());
    }

    /// Returns whether no primary role is left that another replica could take.
    pub fn is_drained(&self) -> bool {
        self.is_drained
    }

    /// Returns whether the storage can take more data.
    pub fn get_storage_health(&self) -> StorageHealth {
        self.environment.disk.storage.get_health()
    }

    /// Returns the counters. The sizes take a pass over all groups.
    pub fn statistics(&self) -> ShardStatistics {
        let mut statistics = self.environment.statistics;
        for replica in self.table.replicas.values() {
            let Some(copy) = &replica.copy else { continue };
            statistics.primaries += u64::from(matches!(&replica.role, Role::Primary(primary) if primary.is_serving()));
            statistics.replicas += 1;
            statistics.groups += copy.groups.len() as u64;
            statistics.retained_messages += copy.groups.values().map(|group| group.get_retained_count()).sum::<u64>();
        }
        statistics
    }
}

fn replay_record(table: &mut ReplicaTable, storage: &mut dyn Storage, bytes: &[u8]) -> Result<(), StorageError> {
    let record: LogRecord = decode(bytes).map_err(|error| StorageError(error.to_string()))?;
    table.split_down_to(record.shard);
    let copy = table.find_by_hash(get_replica_key(record.shard)).and_then(|replica| replica.copy.as_mut());
    // A record of another copy belongs to one that was installed, but whose checkpoint did not complete.
    if let Some(copy) = copy.filter(|copy| copy.id == record.copy_id && copy.shard == record.shard) {
        copy.apply_entry(storage, decode_row(record.entry)?, Bytes::copy_from_slice(record.entry));
        copy.log.trim_through(copy.log.get_last_index().saturating_sub(REPLAYED_TAIL_COUNT));
    }
    Ok(())
}
