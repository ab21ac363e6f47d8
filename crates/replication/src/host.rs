//! The replicas of one peer: routes their inputs, and drives their timers, syncs and checkpoints.

use crate::copy_totals::CopyTotals;
use crate::environment::{Environment, HostState};
use crate::evacuation::{Evacuation, EvacuationProgress};
use crate::export::{ExportRefusal, ShardExportResponse};
use crate::holes::{HoleFiller, RemoteReads, RowServer};
use crate::message::{Body, ToBackup};
use crate::persistence::load_replicas;
use crate::primary::Requester;
use crate::replica::{Role, report_undone_split};
use crate::replica_table::{ReplicaKey, ReplicaTable, get_key_hash, get_replica_key};
use crate::{Continuity, Event, LogHandle, Output, ReplicaMessage, ReplicationStatistics, StateMachine};
use listcast_directory::{Assignment, Context, DirectoryUpdate, ShardId};
use listcast_storage::{ReadId, ReadResult, Storage, StorageError};
use listcast_wire::{Endpoint, Lane, Time, Timers};
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;

/// The replicas of one peer, which share one [`Storage`]. Call [`ReplicaHost::flush`] after each batch of inputs, at
/// [`ReplicaHost::poll_timeout`] and on storage progress. Drain [`ReplicaHost::poll_event`] after every call that takes
/// the storage, and [`ReplicaHost::poll_output`] after a flush.
pub struct ReplicaHost<M> {
    table: ReplicaTable<M>,
    state: HostState,
    filler: HoleFiller,
    row_server: RowServer,
    remote_reads: RemoteReads,
    /// The replicas that have had an input since the last flush.
    touched: Vec<ReplicaKey>,
    totals: CopyTotals,
    /// The replicas that may have changed since they were added to `totals`.
    unmeasured: Vec<ReplicaKey>,
    /// The replicas that wait for the disk, and its progress when they last looked.
    waiting: Vec<ReplicaKey>,
    disk_progress: (u64, u64, bool),
    /// By the bytes of the key. As integers, keys differ only in their high bits, and all collide in the hash table.
    timers: Timers<[u8; 8]>,
    evacuation: Evacuation,
    is_handed_over: bool,
    /// Whether the log had records of a copy that no checkpoint has, and their erasure has yet to be requested.
    has_unerased_log: bool,
}

impl<M: StateMachine> ReplicaHost<M> {
    /// Loads the copies of the last checkpoint and replays the log. No copy has a role until a primary contacts it.
    pub fn open(storage: &mut dyn Storage) -> Result<Self, StorageError> {
        let (table, has_unerased_log) = load_replicas(storage)?;
        let mut host = Self {
            totals: CopyTotals::default(),
            unmeasured: table.replicas.keys().copied().collect(),
            table,
            has_unerased_log,
            state: HostState::default(),
            filler: HoleFiller::default(),
            row_server: RowServer::default(),
            remote_reads: RemoteReads::default(),
            touched: Vec::new(),
            waiting: Vec::new(),
            disk_progress: (0, 0, false),
            timers: Timers::default(),
            evacuation: Evacuation::default(),
            is_handed_over: false,
        };
        if storage.get_log_bytes() > 0 {
            host.state.scheduler.request_checkpoint();
        }
        host.state.max_tail_bytes = host.table.compute_max_tail_bytes();
        host.handle_layout_change();
        Ok(host)
    }

    /// Must follow every input that may add, split or remove a copy, or change its holders.
    fn handle_layout_change(&mut self) {
        self.filler.is_due = true;
    }

    /// Sets what is known of rollbacks of the storage. Must precede the first input.
    pub fn set_continuity(&mut self, continuity: Continuity) {
        self.state.continuity = continuity;
    }

    /// Sets the least time between two batches of each shard that this host leads. A full batch does not wait for it.
    pub fn set_min_batch_interval(&mut self, interval: std::time::Duration) {
        self.state.min_batch_interval = interval;
    }

    /// Records that this process has made `count` key agreements, which may be why its primaries are late.
    pub fn record_key_agreements(&mut self, count: u64) {
        self.state.round_trips.key_agreement_count += count;
    }

    /// Until `deadline`, the primaries of this process report any lateness as the effect of their own load.
    pub fn set_own_load_deadline(&mut self, deadline: Time) {
        self.state.round_trips.own_load_deadline = deadline;
    }

    /// Returns the log and the state of the shard that has `hash`, if this process is its serving primary.
    pub fn open_log(&mut self, hash: u64) -> Option<(LogHandle<'_>, &mut M)> {
        let replica = self.table.find_by_hash(hash).filter(|replica| replica.is_serving())?;
        let (Role::Primary(primary), Some(copy)) = (&mut replica.role, &mut replica.copy) else { return None };
        let key = get_replica_key(replica.shard);
        self.touched.extend((self.touched.last() != Some(&key)).then_some(key));
        Some(primary.open_log(copy))
    }

    /// Returns the newest primary of the shard that has `hash`, as far as its replica on this host knows.
    pub fn find_appointee(&mut self, hash: u64) -> Option<Endpoint> {
        self.table.find_by_hash(hash)?.appointee
    }

    /// Returns whether this process is appointed for the shard that has `hash`, and is still reading the replicas' logs.
    pub fn is_recovering(&mut self, hash: u64) -> bool {
        let role = self.table.find_by_hash(hash).map(|replica| &replica.role);
        matches!(role, Some(Role::Primary(primary)) if primary.is_recovering())
    }

    /// Handles a message from another replica.
    pub fn handle_message(
        &mut self,
        context: &Context,
        storage: &mut dyn Storage,
        from: Endpoint,
        message: ReplicaMessage,
    ) {
        let ReplicaMessage { shard, body } = message;
        let (table, environment) = (&mut self.table, &mut Environment { context, storage, host: &mut self.state });
        match body {
            Body::Ping(token) => environment.send_message(from, Lane::Data, shard, Body::Pong(token)),
            Body::RowRequest(request) => {
                if context.directory.get_peer(from.index).is_some_and(|record| record.is_storage) {
                    self.row_server.handle_request(environment, table, (from, shard), *request);
                }
            }
            Body::ExportRequest { request_id, request } => {
                if context.directory.get_peer(from.index).is_some_and(|record| record.is_storage) {
                    let requester = Requester { endpoint: from, request_id };
                    if let Some(replica) = table.find_by_shard(shard).filter(|replica| replica.is_serving())
                        && let Role::Primary(primary) = &mut replica.role
                    {
                        primary.handle_export_request(environment, requester, *request);
                        self.touched.push(get_replica_key(shard));
                    } else {
                        let refusal = ShardExportResponse::Declined(ExportRefusal::NotPrimary);
                        requester.send_response(environment, shard, refusal);
                    }
                }
            }
            Body::RowResponse { request_id, rows, is_busy } => {
                let rows = rows.map(|rows| *rows);
                if let Some(rows) = self.remote_reads.handle_response(environment, table, (request_id, from), rows) {
                    self.filler.handle_response(environment, table, from, request_id, rows, is_busy);
                }
            }
            body => {
                let starts_role = matches!(body, Body::ToBackup { .. });
                let is_frequent = matches!(
                    body,
                    Body::ToBackup { message: ToBackup::Append { .. } | ToBackup::Heartbeat { .. }, .. }
                );
                if starts_role && table.find_by_shard(shard).is_none() {
                    split_ancestor(environment, table, &mut self.touched, shard);
                    if table.get_or_create(shard).is_none() {
                        report_undone_split(environment, shard);
                    }
                }
                if let Some(replica) = table.find_by_shard(shard) {
                    self.touched.push(get_replica_key(shard));
                    replica.handle_message(environment, from, body);
                }
                if starts_role && !is_frequent {
                    self.handle_layout_change();
                }
            }
        }
    }

    /// Handles an assignment. The directory must have reached its version.
    pub fn handle_assignment(&mut self, context: &Context, storage: &mut dyn Storage, assignment: Assignment) {
        self.evacuation.handle_assignment(&assignment);
        let environment = &mut Environment { context, storage, host: &mut self.state };
        split_ancestor(environment, &mut self.table, &mut self.touched, assignment.shard);
        if let Some(replica) = self.table.get_or_create(assignment.shard) {
            self.touched.push(get_replica_key(assignment.shard));
            replica.handle_assignment(environment, assignment);
        } else {
            report_undone_split(environment, assignment.shard);
        }
        self.handle_layout_change();
    }

    /// Reacts to peers that came or went, and to shards that were split.
    pub fn handle_directory_update(&mut self, context: &Context, storage: &mut dyn Storage, update: &DirectoryUpdate) {
        let environment = &mut Environment { context, storage, host: &mut self.state };
        let mut next_hash = Some(0);
        // An empty replica only remembers its promise. If it followed the splits, a peer that once held a large shard
        // would keep a replica for each of that shard's descendants.
        while let Some((&key, _)) =
            next_hash.and_then(|hash| self.table.replicas.range(hash..).find(|(_, replica)| !replica.is_empty()))
        {
            split_ancestor(environment, &mut self.table, &mut self.touched, context.directory.find_shard(key));
            if self.table.find_by_hash(key).is_some_and(|replica| replica.handle_directory_update(environment, update))
            {
                self.touched.push(key);
            }
            next_hash = key.checked_add(1);
        }
        self.handle_layout_change();
    }

    /// Runs due timers, replicates what was appended since the last flush, and starts the disk.
    pub fn flush(&mut self, context: &Context, storage: &mut dyn Storage) {
        while let Some(key) = self.timers.pop_due(context.now) {
            self.touched.push(ReplicaKey::from_be_bytes(key));
        }
        loop {
            self.flush_touched_replicas(context, storage);
            self.drive_storage(context, storage);
            if self.touched.is_empty() {
                break;
            }
        }
        self.state.has_refused_share = self.state.has_refused_share && storage.get_space().is_scarce();
        if self.state.is_stopping {
            self.evacuation.next_query_time.get_or_insert(context.now);
        }
        let query = self.evacuation.poll_query(context.now, self.table.iter_copies().map(|copy| copy.shard));
        self.state.outputs.extend(query.map(Output::ToController));
        if self.state.is_stopping {
            let environment = Environment { context, storage, host: &mut self.state };
            let can_hand_over =
                |role: &Role<M>| matches!(role, Role::Primary(primary) if primary.can_hand_over(&environment));
            self.is_handed_over = !self.table.replicas.values().any(|replica| can_hand_over(&replica.role))
                && !self.evacuation.is_needed_for_floor(context, self.table.iter_copies().map(|copy| copy.shard));
        }
    }

    fn flush_touched_replicas(&mut self, context: &Context, storage: &mut dyn Storage) {
        let environment = &mut Environment { context, storage, host: &mut self.state };
        self.touched.sort_unstable();
        self.touched.dedup();
        self.waiting.retain(|key| self.touched.binary_search(key).is_err());
        self.unmeasured.extend(&self.touched);
        for key in self.touched.drain(..) {
            let Some(replica) = self.table.replicas.get_mut(&key) else { continue };
            if replica.flush(environment) {
                self.waiting.push(key);
            }
            match replica.poll_timeout() {
                Some(deadline) => self.timers.set(key.to_be_bytes(), deadline),
                None => self.timers.cancel(&key.to_be_bytes()),
            }
        }
    }

    /// Starts the sync, checkpoint and requests that are due, and touches the replicas for which the disk has progressed.
    fn drive_storage(&mut self, context: &Context, storage: &mut dyn Storage) {
        if std::mem::take(&mut self.state.needs_sync) {
            storage.start_sync();
        }
        while let Some((read_id, result)) = storage.poll_read() {
            self.handle_read(context, storage, read_id, result);
        }
        let (table, environment) = (&mut self.table, &mut Environment { context, storage, host: &mut self.state });
        self.remote_reads.run_timers(environment, table);
        self.filler.run(environment, table, &mut self.touched);
        if std::mem::take(&mut self.has_unerased_log) {
            environment.host.scheduler.request_discard_erasure(context.now);
        }
        self.measure_copies(context.now);
        let (table, host, totals) = (&mut self.table, &mut self.state, self.totals);
        let seed = FxBuildHasher.hash_one((context.local_id, context.now.0));
        (host.scheduler.is_refusing_data, host.scheduler.live_bytes) =
            (host.has_refused_share, totals.get_stored_bytes());
        host.scheduler.record_bytes = totals.record_bytes;
        storage.set_reserved_bytes(totals.reserved_bytes);
        // The scheduler visits the copies only if it stages or classifies their rows.
        let copies = table.iter_copies_mut().inspect(|copy| self.unmeasured.push(get_replica_key(copy.shard)));
        let is_started = host.scheduler.run(context.now, seed, storage, totals.unstaged_bytes, copies);
        host.statistics.checkpoint_count += u64::from(is_started);
        let progress =
            (storage.get_durable_count(), host.scheduler.get_completed_count(storage), storage.is_congested());
        if std::mem::replace(&mut self.disk_progress, progress) != progress {
            self.touched.append(&mut self.waiting);
        }
        if host.disk_watch.poll_change(context.now, storage, progress.1, table.replicas.len()) {
            self.touched.extend(table.replicas.keys());
        }
    }

    /// Updates the totals, and passes the changed copies' requests to the scheduler.
    fn measure_copies(&mut self, now: Time) {
        let old_copy_count = self.totals.copy_count;
        for key in self.unmeasured.drain(..).chain(self.touched.iter().copied()) {
            let Some(replica) = self.table.replicas.get_mut(&key) else { continue };
            if let Some(copy) = &mut replica.copy {
                self.state.scheduler.request_erasure(now, copy.state.take_erased_keys());
                if copy.state.has_dead_unstaged_rows() {
                    self.state.scheduler.request_checkpoint();
                }
            }
            let new = replica.copy.as_ref().map(CopyTotals::measure_copy).unwrap_or_default();
            self.totals.replace_part(std::mem::replace(&mut replica.totals, new), new);
        }
        if self.totals.copy_count != old_copy_count {
            self.state.max_tail_bytes = self.table.compute_max_tail_bytes();
        }
        debug_assert!(
            self.table.replicas.values_mut().all(|replica| {
                replica.copy.as_mut().is_none_or(|copy| copy.state.take_erased_keys().is_empty())
                    && replica.totals == replica.copy.as_ref().map(CopyTotals::measure_copy).unwrap_or_default()
            }),
            "a copy has changed without a touch of its replica"
        );
    }

    /// Handles a result that the caller has taken from [`Storage::poll_read`].
    pub fn handle_read(&mut self, context: &Context, storage: &mut dyn Storage, read_id: ReadId, result: ReadResult) {
        let (table, environment) = (&mut self.table, &mut Environment { context, storage, host: &mut self.state });
        let hash = get_key_hash(&result.covered.keys.start);
        let mut result = self.row_server.handle_read(environment, table, read_id, result);
        if let Some(replica) = table.find_by_hash(hash)
            && let Role::Primary(primary) = &mut replica.role
        {
            result = result.and_then(|result| primary.handle_read(read_id, result));
            result = result.and_then(|result| primary.handle_export_read(environment, read_id, result));
            self.touched.extend(result.is_none().then(|| get_replica_key(replica.shard)));
        } else if let Some(Role::Backup(backup)) = table.find_by_hash(hash).map(|replica| &mut replica.role) {
            result = result.and_then(|result| backup.handle_read(environment, read_id, result));
        }
        match result {
            Some(result) if result.is_complete => {
                environment.host.events.push_back(Event::ReadFinished(read_id, result))
            }
            Some(result) => self.remote_reads.start_read(environment, table, read_id, result),
            None => {}
        }
    }

    /// Makes the next flush start to turn the rows in memory into rows of the storage.
    pub fn request_checkpoint(&mut self) {
        self.state.scheduler.request_checkpoint();
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.state.events.pop_front()
    }

    /// Returns the next message to send.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.state.outputs.pop_front()
    }

    /// Returns whether an input or an append has followed the last flush.
    pub fn needs_flush(&self) -> bool {
        !self.touched.is_empty()
    }

    /// Returns when [`ReplicaHost::flush`] must run next.
    pub fn poll_timeout(&self) -> Option<Time> {
        let timeouts = [
            self.state.scheduler.poll_timeout(),
            self.state.disk_watch.poll_timeout(),
            self.filler.poll_timeout(),
            self.remote_reads.poll_timeout(),
            self.evacuation.next_query_time,
        ];
        timeouts.into_iter().flatten().chain(self.timers.get_earliest()).min()
    }

    /// Returns whether this host's scarce space limits a shard: a group has been refused for its share, or most replicas
    /// have room and the cluster has a spare host.
    pub fn is_limiting_shard(&self) -> bool {
        self.state.has_refused_share || self.state.disk_watch.is_requesting_move
    }

    /// Returns whether the disk has failed its reads for so long that the replicas must move.
    pub fn has_failed_disk(&self) -> bool {
        self.state.disk_watch.has_failed
    }

    /// Returns whether this peer has had a role or a copy in any shard.
    pub fn has_replicas(&self) -> bool {
        !self.table.replicas.is_empty()
    }

    /// Starts following where the other copies of this peer's shards are. The peer must also report that it is draining.
    pub fn begin_evacuation(&mut self, now: Time) {
        self.evacuation.next_query_time.get_or_insert(now);
        self.state.is_evacuating = true;
    }

    /// Returns what is left to do before this peer's disk may be deleted.
    pub fn get_evacuation_progress(&self, context: &Context) -> EvacuationProgress {
        self.evacuation.get_progress(context, self.table.iter_copies().map(|copy| copy.shard))
    }

    /// Starts handing every primary role to another replica, because the process is about to exit.
    pub fn begin_handover(&mut self) {
        self.state.is_stopping = true;
        self.touched.extend(self.table.replicas.keys());
    }

    /// Returns whether, after [`ReplicaHost::begin_handover`], no primary role is left that another replica could take,
    /// and no shard waits for another replica to meet its floor.
    pub fn is_handed_over(&self) -> bool {
        self.is_handed_over
    }

    /// Returns the shard and the state of each copy, and whether this process is its serving primary.
    pub fn iter_copies(&self) -> impl Iterator<Item = (ShardId, &M, bool)> {
        let replicas = self.table.replicas.values();
        replicas.filter_map(|replica| Some((replica.shard, &replica.copy.as_ref()?.state, replica.is_serving())))
    }

    /// Returns the state and the commit index of each copy whose serving primary this process is not.
    pub fn iter_backups(&self) -> impl Iterator<Item = (&M, u64)> {
        let backups = self.table.replicas.values().filter(|replica| !replica.is_serving());
        backups.filter_map(|replica| replica.copy.as_ref()).map(|copy| (&copy.state, copy.commit_index))
    }

    /// Returns whether the copy of `shard` has lost records. Its state is then that of no position of the log, and is never served.
    pub fn has_lost_state(&self, shard: ShardId) -> bool {
        self.table.iter_copies().any(|copy| copy.shard == shard && copy.is_damaged && !copy.is_truncated)
    }

    /// Returns the counters.
    pub fn statistics(&self) -> ReplicationStatistics {
        self.state.statistics
    }
}

/// Splits the replica that `shard` was split from. Its epoch is over, because the halves have later ones.
fn split_ancestor<M: StateMachine>(
    environment: &mut Environment,
    table: &mut ReplicaTable<M>,
    touched: &mut Vec<ReplicaKey>,
    shard: ShardId,
) {
    if let Some(ancestor) = table.find_ancestor(shard) {
        let hash_range = ancestor.shard.get_hash_range();
        ancestor.end_role(environment);
        table.split_down_to(shard);
        touched.extend(table.replicas.range(hash_range).map(|(key, _)| *key));
    }
}
