//! The shard role's inputs and outputs: routes members' messages to services, and the rest to the replicas.

use crate::member_scan::MemberScan;
use crate::outbox::{Environment, MulticastSource, ShardOutput};
use crate::service::{Server, Service};
use crate::state::ShardState;
use documented::DocumentedFields;
use listcast_directory::{Context, DirectoryUpdate, ShardDirective, ShardId};
use listcast_group::GroupName;
use listcast_group::credit::CALL_OVERHEAD_BYTES;
use listcast_group::delivery::Report;
use listcast_group::protocol::{Call, ToShard};
use listcast_holder::{Role, SegmentMessage};
use listcast_replication::{Continuity, EvacuationProgress, Event, Output, ReplicaHost, ReplicaMessage};
use listcast_storage::{Storage, StorageError, StorageHealth};
use listcast_wire::{Endpoint, PeerId, Time, Timers};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const ACTIVITY_DURATION: Duration = Duration::from_millis(50);
/// What a key agreement takes from the budget for multicasts. Agreements that fill a fifth of a core leave nothing.
const KEY_AGREEMENT_COST: Duration = Duration::from_micros(200);
/// Exceeds the burst of the multicasts, so that the agreements have priority.
const MAX_AGREEMENT_DEBT: Duration = Duration::from_millis(400);
/// A new primary leaves the multicasts to the senders for this long. Each copy would need a key agreement while calls wait, and a
/// slow host makes too few agreements to exhaust the budget. See `journal/slow-hosts.md`.
const ACTIVATION_DEBT: Duration = Duration::from_secs(2);
/// Reclaiming space scans the groups.
const RECLAIM_INTERVAL: Duration = Duration::from_secs(1);
/// Past this size of calls that wait for recoveries, further ones are redirected.
const MAX_EARLY_CALL_BYTES: usize = 2 << 20;

/// A host that is asked for its quorum causes a commit if it has had none for this time.
const QUORUM_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// How long a commit shows a quorum. Ring neighbors ask at least every 9 s.
const QUORUM_LIFETIME: Duration = Duration::from_secs(15);
/// If the commit of a check takes longer, the host tries all its shards, and reports no quorum after twice this time.
const QUORUM_COMMIT_TIMEOUT: Duration = Duration::from_secs(1);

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
    /// Answers to fetches that their receivers multicast to other members.
    pub shared_answer_count: u64,
    /// Configurations activated as a primary.
    pub activation_count: u64,
    /// Snapshots that this host started to send.
    pub sent_copy_count: u64,
    /// Snapshots that this host installed.
    pub installed_copy_count: u64,
    /// Bytes of snapshots and backlogs received from other replicas.
    pub received_copy_bytes: u64,
    /// Checkpoints started.
    pub checkpoint_count: u64,
    /// Bytes of the segments sealed as a primary.
    pub sealed_bytes: u64,
    /// Copies of sealed segments replaced as a primary.
    pub segment_repair_count: u64,
    /// Sealed segments written as a primary to replace sparse or small ones.
    pub segment_rewrite_count: u64,
    /// Sealed segments whose copies were checked as a primary, about once a second each.
    pub segment_visit_count: u64,
    /// Messages read from sealed segments.
    pub sealed_read_count: u64,
    /// Buckets of sealed idempotency keys that were requested from holders.
    pub sealed_key_read_count: u64,
    /// Sealed segments of the shards served as a primary now.
    pub segments: u64,
    /// Those of these segments that had too few copies at their last review, now.
    pub under_replicated_segments: u64,
    /// Those of `segments` that had unexpired idempotency keys at their last review, now.
    pub key_segments: u64,
    /// Shards served as a primary whose messages are being sealed, or wait for that, now.
    pub sealing_shards: u64,
    /// Shards served as a primary now.
    pub primaries: u64,
    /// Copies of shards held now.
    pub replicas: u64,
    /// Groups in the copies held now.
    pub groups: u64,
    /// Messages in the copies held now.
    pub retained_messages: u64,
    /// Bytes of the messages in the copies held now.
    pub retained_bytes: u64,
    /// Current and former memberships that are in memory now.
    pub recipients: u64,
    /// Current and former memberships of absent peers that are only on disk now.
    pub archived_recipients: u64,
    /// Records of peers that are owed `long_absence` now.
    pub owed_notices: u64,
    /// Records of peers' recent calls, by which retries are recognized, that are in memory now.
    pub callers: u64,
    /// Records of devices' sessions and fences in the copies held now.
    pub device_records: u64,
}

/// The shard replicas of one peer, and the services of those that it leads. Call [`ShardHost::flush`] after each batch
/// of inputs, at [`ShardHost::poll_timeout`] and on storage progress; then drain [`ShardHost::poll_output`].
pub struct ShardHost {
    replicas: ReplicaHost<ShardState>,
    /// By the first hash of the shard.
    services: BTreeMap<u64, Box<Service>>,
    environment: Environment,
    /// The calls to shards whose log this process is about to adopt, and their size. Redirects would only repeat them.
    early_calls: Vec<(Endpoint, PeerId, Call)>,
    early_call_bytes: usize,
    /// The services that have had an input since the last flush.
    touched: Vec<u64>,
    /// By the bytes of the hash. As integers, they differ only in their high bits, and all collide in the hash table.
    timers: Timers<[u8; 8]>,
    /// Until when this host counts as an active primary, and as an active replica of any kind.
    primary_active_until: Time,
    replica_active_until: Time,
    /// When deleted names and notices may next be folded to free space.
    next_reclaim_time: Time,
    /// Until when the last commit shows a quorum, and from when a further one is needed.
    quorum_until: Time,
    quorum_check_time: Time,
    is_quorum_check_pending: bool,
    member_scan: MemberScan,
}

fn get_first_hash(shard: ShardId) -> u64 {
    *shard.get_hash_range().start()
}

impl ShardHost {
    /// Loads the copies of the last checkpoint and replays the log. No copy has a role until a primary contacts it.
    pub fn open(mut storage: Box<dyn Storage>) -> Result<Self, StorageError> {
        Ok(Self {
            replicas: ReplicaHost::open(&mut *storage)?,
            services: BTreeMap::new(),
            environment: Environment {
                storage,
                outputs: VecDeque::new(),
                statistics: ShardStatistics::default(),
                multicast_source: MulticastSource::default(),
                multicast_budget: Default::default(),
                read_wall_clock: Continuity::default().read_wall_clock,
                overload_time: None,
                own_load_deadline: Time::default(),
                check_budget: Default::default(),
                sharing: Default::default(),
                sealing_permit: Default::default(),
                erasure_queue: Default::default(),
                needs_checkpoint: false,
            },
            early_calls: Vec::new(),
            early_call_bytes: 0,
            touched: Vec::new(),
            timers: Timers::default(),
            primary_active_until: Time::default(),
            replica_active_until: Time::default(),
            next_reclaim_time: Time::default(),
            quorum_until: Time::default(),
            quorum_check_time: Time::default(),
            is_quorum_check_pending: false,
            member_scan: MemberScan::default(),
        })
    }

    /// Records that this process sheds input, so that it does not take the missing reports for lost messages.
    pub fn record_overload(&mut self, now: Time) {
        self.environment.overload_time = Some(now);
    }

    /// Records that this process has made `count` key agreements. A new primary lacks the keys of its members, and leaves the
    /// multicasts to the senders until the members' reports have brought them. See `journal/multicast-source.md`.
    pub fn record_key_agreements(&mut self, now: Time, count: u64) {
        let cost = KEY_AGREEMENT_COST.saturating_mul(u32::try_from(count).unwrap_or(u32::MAX));
        self.environment.multicast_budget.try_charge_cost(now, cost.min(MAX_AGREEMENT_DEBT), MAX_AGREEMENT_DEBT);
        self.replicas.record_key_agreements(count);
    }

    /// See [`ReplicaHost::set_min_batch_interval`].
    pub fn set_min_batch_interval(&mut self, interval: Duration) {
        self.replicas.set_min_batch_interval(interval);
    }

    /// See [`ReplicaHost::set_continuity`].
    pub fn set_continuity(&mut self, continuity: Continuity) {
        self.environment.read_wall_clock = continuity.read_wall_clock.clone();
        self.replicas.set_continuity(continuity);
    }

    /// Selects who multicasts the messages of the shards that this host leads.
    pub fn set_multicast_source(&mut self, source: MulticastSource) {
        self.environment.multicast_source = source;
    }

    /// Returns the server of the shard that has `hash`, if this process is its serving primary.
    fn open_server<'a>(&'a mut self, context: &'a Context<'a>, hash: u64) -> Option<Server<'a>> {
        let (log, state) = self.replicas.open_log(hash)?;
        let first_hash = get_first_hash(log.get_assignment().shard);
        let service = self.services.get_mut(&first_hash)?;
        self.touched.extend((self.touched.last() != Some(&first_hash)).then_some(first_hash));
        Some(Server { service, state, log, context, environment: &mut self.environment })
    }

    /// Starts loading what calls need whose groups have `hashes`.
    pub fn prefetch_for_calls(&mut self, context: &Context, hashes: &[u64]) {
        for is_second_pass in [false, true] {
            for &hash in hashes {
                self.open_server(context, hash).inspect(|server| server.prefetch_for_call(hash, is_second_pass));
            }
        }
    }

    /// Handles a message from the member `from`, whose peer ID the transport has authenticated.
    pub fn handle_member_message(&mut self, context: &Context, from: Endpoint, from_id: PeerId, mut message: ToShard) {
        self.primary_active_until = context.now + ACTIVITY_DURATION;
        let first_home = if let ToShard::Call(call) = &message { call.group.get_home() } else { None };
        message.set_homes(|name| context.directory.find_home_index(name));
        while let Some(hash) = get_routing_hash(&message) {
            let server = self.open_server(context, hash);
            let shard = server.as_ref().map(|server| server.log.get_assignment().shard);
            let rest =
                split_off_other_shards(&mut message, shard.unwrap_or_else(|| context.directory.find_shard(hash)));
            if let Some(mut server) = server {
                if let ToShard::Reports(reports) = &message {
                    server.prefetch_for_reports(reports);
                }
                server.handle_member_message((from, from_id), message, first_home);
            } else if self.early_call_bytes < MAX_EARLY_CALL_BYTES
                && self.replicas.is_recovering(hash)
                && let ToShard::Call(mut call) = message
            {
                call.group.set_home(first_home);
                self.early_call_bytes += CALL_OVERHEAD_BYTES + call.operation.get_heap_bytes();
                self.early_calls.push((from, from_id, call));
            } else if let Some(group) = get_routing_group(&message)
                .filter(|_| !matches!(message, ToShard::Reports(_) | ToShard::ConfirmFanOut(..)))
            {
                self.environment.send_redirect(context, from, group.clone(), self.replicas.find_appointee(hash));
            }
            message = rest;
        }
    }

    /// Handles a message from another replica.
    pub fn handle_replica_message(&mut self, context: &Context, from: Endpoint, message: ReplicaMessage) {
        self.replica_active_until = context.now + ACTIVITY_DURATION;
        self.replicas.handle_message(context, &mut *self.environment.storage, from, message);
        self.handle_events(context);
    }

    /// Handles a message for the primary of a shard from a holder of sealed segments.
    pub fn handle_segment_message(&mut self, context: &Context, from: Endpoint, message: SegmentMessage) {
        if let Role::Primary(shard) = message.receiver
            && let Some(mut server) = self.open_server(context, get_first_hash(shard))
        {
            server.handle_segment_message(from, message);
        }
    }

    /// Handles assignments. The directory must have reached their versions.
    pub fn handle_directive(&mut self, context: &Context, directive: ShardDirective) {
        for assignment in directive.assignments {
            self.replicas.handle_assignment(context, &mut *self.environment.storage, assignment);
            self.handle_events(context);
        }
        if let Some(usage) = directive.namespace_usage
            && let Some(mut server) = self.open_server(context, get_first_hash(usage.shard))
        {
            server.handle_namespace_usage(usage);
        }
        if let Some(check) = directive.holder_check
            && let Some(mut server) = self.open_server(context, get_first_hash(check.shard))
        {
            server.handle_holder_check(check);
        }
        if let Some(removals) = directive.undone_removals
            && let Some(mut server) = self.open_server(context, get_first_hash(removals.shard))
        {
            server.handle_undone_removals(removals);
        }
    }

    /// Reacts to peers that came or went, and to shards that were split.
    pub fn handle_directory_update(&mut self, context: &Context, update: &DirectoryUpdate) {
        self.replicas.handle_directory_update(context, &mut *self.environment.storage, update);
        self.handle_events(context);
        for hash in self.services.keys().copied().collect::<Vec<_>>() {
            if let Some(mut server) = self.open_server(context, hash) {
                server.handle_directory_update(update);
            }
        }
    }

    fn replay_early_calls(&mut self, context: &Context) {
        self.early_call_bytes = 0;
        for (from, from_id, call) in std::mem::take(&mut self.early_calls) {
            self.handle_member_message(context, from, from_id, ToShard::Call(call));
        }
    }

    fn handle_events(&mut self, context: &Context) {
        while let Some(event) = self.replicas.poll_event() {
            match event {
                Event::Activated(shard) => {
                    self.services.insert(get_first_hash(shard), Box::default());
                    self.environment.multicast_budget.try_charge_cost(context.now, ACTIVATION_DEBT, ACTIVATION_DEBT);
                    self.open_server(context, get_first_hash(shard)).iter_mut().for_each(Server::handle_activation);
                    self.replay_early_calls(context);
                }
                Event::Committed(shard, index) => {
                    self.quorum_until = context.now + QUORUM_LIFETIME;
                    self.is_quorum_check_pending = false;
                    self.quorum_check_time = context.now + QUORUM_CHECK_INTERVAL;
                    if let Some(service) = self.services.get_mut(&get_first_hash(shard)) {
                        service.handle_commit(context.now, &mut self.environment, index);
                    }
                }
                Event::Confirmed(shard, number) => {
                    if let Some(service) = self.services.get_mut(&get_first_hash(shard)) {
                        service.member_queries.confirmed_number = number;
                        self.touched.push(get_first_hash(shard));
                    }
                }
                Event::Deposed(shard, successor) => {
                    if let Some(service) = self.services.remove(&get_first_hash(shard)) {
                        service.handle_deposition(context, &mut self.environment, successor);
                    }
                    self.replay_early_calls(context);
                }
                Event::LossAccepted(shard) => {
                    self.open_server(context, get_first_hash(shard)).iter_mut().for_each(Server::handle_accepted_loss);
                }
                Event::ReadFinished(id, result) => {
                    let hash = result.covered.keys.start.first_chunk().map_or(0, |&bytes| u64::from_be_bytes(bytes));
                    if let Some(mut server) = self.open_server(context, hash) {
                        server.handle_read(id, result);
                    }
                }
            }
        }
    }

    /// Runs due timers, replicates what the inputs since the last flush have appended, and starts the disk.
    pub fn flush(&mut self, context: &Context) {
        while let Some(hash) = self.timers.pop_due(context.now) {
            self.touched.push(u64::from_be_bytes(hash));
        }
        self.reclaim_space(context);
        self.run_touched_services(context);
        self.replicas.set_own_load_deadline(self.environment.own_load_deadline);
        loop {
            let storage = &mut *self.environment.storage;
            while let Some((read_id, result)) = storage.poll_read() {
                self.replicas.handle_read(context, storage, read_id, result);
            }
            if std::mem::take(&mut self.environment.needs_checkpoint) {
                self.replicas.request_checkpoint();
            }
            self.replicas.flush(context, storage);
            self.handle_events(context);
            self.run_touched_services(context);
            if !self.replicas.needs_flush() && !self.environment.needs_checkpoint {
                break;
            }
        }
        let members = self.member_scan.run_step(context, &self.replicas);
        self.environment.outputs.extend((!members.is_empty()).then_some(ShardOutput::PrepareKeys(members)));
    }

    /// While space is scarce, folds the records of every shard that this host leads, also of one that gets no calls.
    fn reclaim_space(&mut self, context: &Context) {
        if self.services.is_empty() || context.now < self.next_reclaim_time {
            return;
        }
        self.next_reclaim_time = context.now + RECLAIM_INTERVAL;
        let is_scarce = |&hash: &u64| {
            let log = self.replicas.open_log(hash);
            log.is_some_and(|(log, _)| log.get_quorum_space(&*self.environment.storage).is_scarce())
        };
        for hash in self.services.keys().copied().filter(is_scarce).collect::<Vec<_>>() {
            self.open_server(context, hash).iter_mut().for_each(Server::fold_records);
        }
    }

    fn run_touched_services(&mut self, context: &Context) {
        self.touched.sort_unstable();
        self.touched.dedup();
        while let Some(&hash) = self.touched.last() {
            let timeout = self.open_server(context, hash).and_then(|mut server| {
                server.run_timers();
                // An output that was derived from committed state waits for nothing.
                server.service.handle_commit(context.now, server.environment, server.log.get_commit_index());
                server.service.poll_timeout()
            });
            match timeout {
                Some(deadline) => self.timers.set(hash.to_be_bytes(), deadline),
                None => self.timers.cancel(&hash.to_be_bytes()),
            }
            self.touched.pop();
        }
    }

    /// Returns the next message to send.
    pub fn poll_output(&mut self) -> Option<ShardOutput> {
        match self.replicas.poll_output() {
            Some(Output::ToReplica(to, lane, message)) => Some(ShardOutput::ToReplica { to, lane, message }),
            Some(Output::ToController(report)) => Some(ShardOutput::ToController(report)),
            None => self.environment.outputs.pop_front(),
        }
    }

    /// Returns when [`ShardHost::flush`] must run next.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.timers.get_earliest().into_iter().chain(self.replicas.poll_timeout()).min()
    }

    /// Returns until when this host's last commit as a primary shows a quorum.
    pub fn get_quorum_deadline(&self) -> Time {
        self.quorum_until
    }

    /// Advances [`ShardHost::get_quorum_deadline`] for an idle primary that can commit. Returns whether a flush must follow.
    pub fn refresh_quorum(&mut self, context: &Context) -> bool {
        if context.now < self.quorum_check_time {
            return false;
        }
        let is_repeat = std::mem::replace(&mut self.is_quorum_check_pending, true);
        self.quorum_check_time = context.now + if is_repeat { QUORUM_CHECK_INTERVAL } else { QUORUM_COMMIT_TIMEOUT };
        self.quorum_until = self.quorum_until.min(context.now + 2 * QUORUM_COMMIT_TIMEOUT);
        // A shard that has not committed its last entries needs no further one.
        for hash in self.services.keys().copied().collect::<Vec<_>>() {
            if let Some(mut server) = self.open_server(context, hash)
                && server.log.get_commit_index() == server.log.get_last_index()
            {
                server.confirm_quorum();
                if !is_repeat {
                    break;
                }
            }
        }
        !self.services.is_empty()
    }

    /// Returns whether progress of the storage can give [`ShardHost::flush`] work.
    pub fn is_waiting_for_disk(&self) -> bool {
        self.replicas.has_replicas()
    }

    /// Returns the role in which this host has recently received messages.
    pub fn get_activity(&self, now: Time) -> ShardActivity {
        match now {
            _ if now < self.primary_active_until => ShardActivity::Primary,
            _ if now < self.replica_active_until => ShardActivity::Backup,
            _ => ShardActivity::Idle,
        }
    }

    /// See [`ReplicaHost::begin_evacuation`].
    pub fn begin_evacuation(&mut self, now: Time) {
        self.replicas.begin_evacuation(now);
    }

    /// See [`ReplicaHost::get_evacuation_progress`].
    pub fn get_evacuation_progress(&self, context: &Context) -> EvacuationProgress {
        self.replicas.get_evacuation_progress(context)
    }

    /// See [`ReplicaHost::has_replicas`].
    pub fn has_replicas(&self) -> bool {
        self.replicas.has_replicas()
    }

    /// Starts handing every primary role to another replica.
    pub fn begin_drain(&mut self) {
        self.replicas.begin_handover();
    }

    /// Returns whether no primary role is left that another replica could take.
    pub fn is_drained(&self) -> bool {
        self.replicas.is_handed_over()
    }

    /// Returns whether the storage can take more data of every group. One whose writes or reads fail cannot.
    pub fn get_storage_health(&self) -> StorageHealth {
        let space = self.environment.storage.get_space();
        let is_full =
            space.used_bytes >= space.capacity_bytes || (self.replicas.is_limiting_shard() && space.is_scarce());
        if is_full || self.replicas.has_failed_disk() { StorageHealth::Full } else { StorageHealth::Healthy }
    }

    /// Returns how much the storage holds, and may hold.
    pub fn get_space(&self) -> listcast_storage::Space {
        self.environment.storage.get_space()
    }

    /// See [`Storage::set_external_bytes`].
    pub fn set_external_bytes(&mut self, byte_count: u64) {
        self.environment.storage.set_external_bytes(byte_count);
    }

    /// Returns the sealed segments of each shard that this host leads.
    pub fn list_led_segments(&self) -> Vec<(ShardId, crate::SegmentList)> {
        let copies = self.replicas.iter_copies().filter(|&(.., is_primary)| is_primary);
        copies.map(|(shard, state, _)| (shard, crate::audit::list_segments(state))).collect()
    }

    /// Panics if a segment table is inconsistent.
    pub fn check_segment_invariants(&self) {
        self.replicas.iter_copies().for_each(|(shard, state, _)| state.segments.check_invariants(shard));
    }

    /// Returns the counters.
    pub fn statistics(&self) -> ShardStatistics {
        let replication = self.replicas.statistics();
        let mut statistics = ShardStatistics {
            activation_count: replication.activation_count,
            sent_copy_count: replication.sent_snapshot_count,
            installed_copy_count: replication.installed_snapshot_count,
            received_copy_bytes: replication.received_copy_bytes,
            checkpoint_count: replication.checkpoint_count,
            key_segments: self.services.values().map(|next| next.count_key_segments()).sum(),
            under_replicated_segments: self.services.values().map(|next| next.count_under_replicated_segments()).sum(),
            sealing_shards: self.services.values().filter(|service| service.is_sealing()).count() as u64,
            ..self.environment.statistics
        };
        for (_, state, is_primary) in self.replicas.iter_copies() {
            statistics.primaries += u64::from(is_primary);
            statistics.segments += if is_primary { state.segments.len() as u64 } else { 0 };
            statistics.replicas += 1;
            statistics.groups += state.groups.len() as u64;
            statistics.retained_messages += state.sizes.message_count;
            statistics.retained_bytes += state.sizes.retained_bytes;
            statistics.recipients += state.sizes.recipient_count;
            statistics.archived_recipients += state.archive.len() as u64;
            statistics.owed_notices += state.notices.len() as u64;
            statistics.device_records += state.devices.len() as u64;
            statistics.callers += state.history.callers.len() as u64;
        }
        statistics
    }
}

fn get_routing_hash(message: &ToShard) -> Option<u64> {
    match message {
        ToShard::AckAbsence(id) => Some(id.hash),
        &ToShard::Edge(hash, _) => Some(hash),
        _ => get_routing_group(message).map(GroupName::get_hash),
    }
}

/// Returns the group that routes `message`.
fn get_routing_group(message: &ToShard) -> Option<&GroupName> {
    match message {
        ToShard::Call(call) => Some(&call.group),
        ToShard::QueryMembers(query) => Some(&query.group),
        ToShard::GetDestinations { group, .. } | ToShard::ConfirmFanOut(group, _) | ToShard::Probe(group) => {
            Some(group)
        }
        ToShard::AckAbsence(_) | ToShard::Edge(..) => None,
        ToShard::Reports(reports) => reports.first().map(|report| &report.group),
        ToShard::Fetches(fetches) => fetches.first().map(|fetch| &fetch.report.group),
    }
}

/// Removes and returns the reports or fetches, after the first, that do not belong to `shard`.
fn split_off_other_shards(message: &mut ToShard, shard: ShardId) -> ToShard {
    let is_elsewhere = |report: &Report| !shard.contains_hash(report.group.get_hash());
    match message {
        ToShard::Reports(reports) => ToShard::Reports(reports.extract_if(1.., |next| is_elsewhere(next)).collect()),
        ToShard::Fetches(fetches) => {
            ToShard::Fetches(fetches.extract_if(1.., |next| is_elsewhere(&next.report)).collect())
        }
        _ => ToShard::Reports(Vec::new()),
    }
}
