//! Fills the holes of a host's copies in the background, within one byte budget.

use super::{RegionRows, get_row_bytes, request_rows};
use crate::StateMachine;
use crate::copy::get_shard_keys;
use crate::environment::Environment;
use crate::log::LogHistory;
use crate::replica::{Replica, Role};
use crate::replica_table::{ReplicaKey, ReplicaTable, get_replica_key};
use listcast_directory::{ShardId, ShardReport};
use listcast_storage::{Partition, Region, StorageHealth};
use listcast_wire::{Backoff, Endpoint, Time};
use std::collections::VecDeque;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The requests in flight for one shard and for the host. Each is answered by up to [`super::RESPONSE_BYTES`].
const MAX_SHARD_REQUEST_COUNT: usize = 4;
const MAX_REQUEST_COUNT: usize = 8;
/// Responses yield to all other traffic, and a holder's death cancels a request sooner. Each timeout doubles the
/// shard's next ones, because on a slow link every response would come too late.
const MIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// Parallel requests only queue behind each other on a link that takes longer than this for one response.
const MAX_PARALLEL_LATENCY: Duration = Duration::from_secs(1);
/// Each round of this many failures doubles a shard's delay, within these limits.
const FAILURES_PER_ROUND: u32 = 4;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A primary reports its holes as missing after this many consecutive failures, which take about 10 s.
const MISSING_FAILURE_COUNT: u32 = 48;

struct Request {
    id: u64,
    shard: ShardId,
    holder: Endpoint,
    region: Region,
    /// The log for which the rows were requested. A snapshot may have replaced it since.
    history: LogHistory,
    start_time: Time,
    deadline: Time,
}

/// A copy with holes.
struct Task {
    shard: ShardId,
    /// Whether the last response was prompt and had to stop early, so that parallel requests pay.
    is_large: bool,
    failure_count: u32,
    timeout_count: u32,
    retry_time: Time,
}

#[derive(Default)]
pub(crate) struct HoleFiller {
    /// The tasks take turns.
    tasks: VecDeque<Task>,
    requests: Vec<Request>,
    /// The holes from which `tasks` were derived.
    known_holes: Vec<Region>,
    /// Whether a copy, a holder or a request has changed.
    pub is_due: bool,
    deadline: Option<Time>,
}

impl HoleFiller {
    pub fn poll_timeout(&self) -> Option<Time> {
        self.deadline
    }

    pub fn handle_response<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        table: &mut ReplicaTable<M>,
        from: Endpoint,
        request_id: u64,
        rows: Option<RegionRows>,
    ) {
        let is_answered = |request: &mut Request| request.id == request_id && request.holder == from;
        let Some(request) = self.requests.extract_if(.., is_answered).next() else { return };
        self.is_due = true;
        let Some(task) = self.tasks.iter_mut().find(|task| task.shard == request.shard) else { return };
        let copy = table.find_by_shard(task.shard).and_then(|replica| replica.copy.as_ref());
        let is_current = copy
            .is_some_and(|copy| copy.log.history.get_common_index(&request.history) >= *request.region.indexes.end());
        let Some((covered, rows)) = rows.filter(|(covered, _)| is_current && request.region.covers(covered)) else {
            return task.record_failure(environment.context.now);
        };
        let row_bytes = get_row_bytes(&rows);
        environment.host.statistics.received_copy_bytes += row_bytes as u64;
        (task.failure_count, task.retry_time, task.is_large) = (
            0,
            Time::default(),
            row_bytes >= super::RESPONSE_BYTES / 2
                && environment.context.now - request.start_time < MAX_PARALLEL_LATENCY,
        );
        let storage = &mut *environment.storage;
        let regions: Vec<_> = storage.get_holes().iter().filter_map(|hole| hole.intersect(&covered)).collect();
        for row in rows.iter().filter(|row| regions.iter().any(|region| region.contains(&row.key, row.index))) {
            storage.put_row(&row.key, row.index, &row.value);
        }
        regions.iter().for_each(|region| storage.fill_hole(region));
    }

    /// Sends the requests that are due. Adds the replicas whose copies have gained or lost all holes to `touched`.
    pub fn run<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        table: &mut ReplicaTable<M>,
        touched: &mut Vec<ReplicaKey>,
    ) {
        let (now, directory) = (environment.context.now, environment.context.directory);
        let is_due = std::mem::take(&mut self.is_due) || self.deadline.is_some_and(|deadline| deadline <= now);
        if environment.storage.get_holes() == self.known_holes && (!is_due || self.known_holes.is_empty()) {
            return;
        }
        self.update_tasks(environment, table, touched);
        self.requests.retain(|request| {
            let Some(task) = self.tasks.iter_mut().find(|task| task.shard == request.shard) else { return false };
            task.timeout_count += u32::from(request.deadline <= now);
            now < request.deadline && directory.is_live(request.holder)
        });
        let storage = &*environment.storage;
        let delay = if storage.get_health() == StorageHealth::Full { MAX_RETRY_DELAY } else { 5 * MIN_RETRY_DELAY };
        if storage.is_congested() || storage.get_health() == StorageHealth::Full {
            self.deadline = (!self.tasks.is_empty()).then_some(now + delay);
            return;
        }
        let mut idle_count = 0;
        while idle_count < self.tasks.len() && self.requests.len() < MAX_REQUEST_COUNT {
            let replica = table.find_by_shard(self.tasks[0].shard).filter(|_| self.tasks[0].retry_time <= now);
            let is_sent = replica.and_then(|replica| self.send_request(environment, replica)).is_some();
            idle_count = if is_sent { 0 } else { idle_count + 1 };
            self.tasks.rotate_left(1);
        }
        let retry_times = self.tasks.iter().map(|task| task.retry_time).filter(|time| now < *time);
        self.deadline = retry_times.chain(self.requests.iter().map(|request| request.deadline)).min();
    }

    /// Gives each copy with holes a task, and drops the holes in which no copy can have rows.
    fn update_tasks<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        table: &mut ReplicaTable<M>,
        touched: &mut Vec<ReplicaKey>,
    ) {
        let mut unowned_holes = environment.storage.get_holes().to_vec();
        let mut shards = Vec::new();
        for copy in table.iter_copies_mut() {
            let region = Region { keys: copy.get_keys(), indexes: 1..=copy.get_last_index() };
            let has_holes = unowned_holes.iter().any(|hole| hole.overlaps(&region));
            if has_holes {
                unowned_holes = unowned_holes.iter().flat_map(|hole| hole.subtract(&region)).collect();
                shards.push(copy.shard);
            }
            if has_holes == copy.complete_checkpoint_count.is_some() {
                copy.complete_checkpoint_count = (!has_holes).then(|| environment.host.scheduler.request_checkpoint());
                touched.push(get_replica_key(copy.shard));
            }
        }
        unowned_holes.iter().for_each(|hole| environment.storage.fill_hole(hole));
        self.known_holes = environment.storage.get_holes().to_vec();
        self.tasks.retain(|task| shards.extract_if(.., |shard| *shard == task.shard).count() > 0);
        let create_task =
            |shard| Task { shard, is_large: false, failure_count: 0, timeout_count: 0, retry_time: Time::default() };
        self.tasks.extend(shards.into_iter().map(create_task));
    }

    /// Requests a part of a hole of the first task that no request covers, from the holder with the fewest requests.
    fn send_request<M: StateMachine>(&mut self, environment: &mut Environment, replica: &Replica<M>) -> Option<()> {
        let (now, task) = (environment.context.now, &mut self.tasks[0]);
        let shard_region = get_shard_keys(task.shard).into();
        let mut regions: Vec<_> = self.known_holes.iter().filter_map(|hole| hole.intersect(&shard_region)).collect();
        let mut request_count = 0;
        for request in self.requests.iter().filter(|request| request.shard == task.shard) {
            regions = regions.iter().flat_map(|region| region.subtract(&request.region)).collect();
            request_count += 1;
        }
        if regions.is_empty() || request_count >= MAX_SHARD_REQUEST_COUNT {
            return None;
        }
        if let Role::Primary(primary) = &replica.role
            && primary.is_activated()
            && task.failure_count >= MISSING_FAILURE_COUNT
            && request_count == 0
        {
            environment.send_report(ShardReport::BacklogMissing { shard: task.shard, epoch: primary.assignment.epoch });
        }
        // Random choices let every region meet every holder, so a region that nobody has blocks no other.
        let get_random_value = |salt: u32| xxh3_64_with_seed(&salt.to_le_bytes(), environment.host.row_request_count);
        let mut region = regions.swap_remove(get_random_value(u32::MAX) as usize % regions.len());
        if task.is_large && request_count + regions.len() + 1 < MAX_SHARD_REQUEST_COUNT {
            region.indexes = *region.indexes.start()..=region.indexes.start().midpoint(*region.indexes.end());
        }
        let count_requests =
            |holder: &Endpoint| self.requests.iter().filter(|request| request.holder == *holder).count();
        let holders = replica.list_holders(environment).into_iter();
        let Some(holder) = holders.min_by_key(|holder| (count_requests(holder), get_random_value(holder.index.0)))
        else {
            task.record_failure(now);
            return None;
        };
        let copy = replica.copy.as_ref()?;
        let (id, history) = (request_rows(environment, copy, holder, region.clone(), false), copy.log.history.clone());
        let deadline = now + Backoff::compute_delay(MIN_REQUEST_TIMEOUT, MAX_REQUEST_TIMEOUT, task.timeout_count);
        self.requests.push(Request { id, shard: task.shard, holder, region, history, start_time: now, deadline });
        Some(())
    }
}

impl Task {
    fn record_failure(&mut self, now: Time) {
        self.retry_time =
            now + Backoff::compute_delay(MIN_RETRY_DELAY, MAX_RETRY_DELAY, self.failure_count / FAILURES_PER_ROUND);
        self.failure_count = self.failure_count.saturating_add(1);
    }
}
