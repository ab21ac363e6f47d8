//! Fills the holes of a host's copies in the background, within one byte budget.

use super::{Purpose, get_row_bytes, request_rows};
use crate::StateMachine;
use crate::environment::Environment;
use crate::log::LogHistory;
use crate::message::RegionRows;
use crate::replica::{INQUIRY_INTERVAL, Replica, Role};
use crate::replica_table::{ReplicaKey, ReplicaTable, get_key_hash, get_replica_key};
use listcast_directory::{ShardId, ShardReport};
use listcast_storage::{KeyRange, Partition, Region, StorageHealth};
use listcast_wire::{Backoff, Endpoint, Time};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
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
/// Each round in which no holder supplies a row doubles a shard's delay, within these limits.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// While local reads fail, a shard discards the rows that it receives, and requests them again after this delay.
const FAILING_READS_DELAY: Duration = Duration::from_secs(2);
/// A primary reports its holes as missing once every live holder has declined all of them for this long.
const MISSING_TIMEOUT: Duration = Duration::from_secs(10);
/// An accepted loss takes effect after this time, within which every running peer with a copy has made itself known.
const LOSS_DELAY: Duration = INQUIRY_INTERVAL.saturating_add(Duration::from_secs(1));
/// After this many rounds without progress, which take about a second, one round collects the rows of incomplete holders.
const MERGE_ROUND_COUNT: u32 = 9;
/// Deriving the tasks visits every hole and replica, so with this many it is done at most once in a time that grows
/// with their number.
const MIN_DELAYED_ITEM_COUNT: usize = 512;
const UPDATE_DELAY_PER_ITEM: Duration = Duration::from_micros(20);
/// The substitutes for an absent holder leave this fraction of the capacity to new data.
const SUBSTITUTE_MARGIN_DIVISOR: u64 = 16;
/// Every copy leaves that margin at first, because a holder that stops is live for up to this long. A substitute keeps it
/// for as long after the holder's return, so that the primary can end a copy that has become needless.
const MARGIN_DURATION: Duration = Duration::from_secs(10);
/// Once a checkpoint has taken this long, the rows that wait for the next one are limited to this size.
const SLOW_CHECKPOINT_DURATION: Duration = Duration::from_secs(1);
const MAX_SLOW_STAGED_BYTES: u64 = 8 << 20;

struct Request {
    id: u64,
    shard: ShardId,
    holder: Endpoint,
    region: Region,
    /// The holders that were asked for `region` before, and did not supply it.
    previous_holders: Vec<Endpoint>,
    /// The log for which the rows were requested. A snapshot may have replaced it since.
    history: LogHistory,
    start_time: Time,
    deadline: Time,
}

/// A copy with holes.
struct Task {
    shard: ShardId,
    holes: Vec<Region>,
    /// Until when it leaves the margin of a substitute.
    margin_deadline: Time,
    /// Whether the last response was prompt and had to stop early, so that parallel requests pay.
    is_large: bool,
    /// The holder that supplied rows last.
    supplier: Option<Endpoint>,
    /// The regions that no holder has supplied in this round. A round ends when these are all the holes.
    declined_regions: Vec<Region>,
    failed_round_count: u32,
    timeout_count: u32,
    /// When the round starts.
    retry_time: Time,
    /// When a holder last supplied rows, or may have had some: it was busy, silent, or not asked.
    progress_time: Time,
}

/// Keeps copied rows from delaying the log on a slow disk: appends wait while the storage is congested, and a snapshot is
/// durable only after a checkpoint of every staged row. See `journal/bugs/bug-352-excluded-backup-lags.md`.
#[derive(Default)]
struct Throttle {
    /// The completed checkpoint count, and the start of the checkpoint that is running.
    running_checkpoint: Option<(u64, Time)>,
}

impl Throttle {
    fn measure_checkpoints(&mut self, environment: &mut Environment) {
        let (now, completed_count) = (environment.context.now, environment.get_completed_checkpoint_count());
        if let Some((_, start_time)) = self.running_checkpoint {
            let is_finished = self.running_checkpoint.take_if(|(count, _)| *count != completed_count).is_some();
            environment.host.was_checkpoint_slow =
                now - start_time >= SLOW_CHECKPOINT_DURATION || (environment.host.was_checkpoint_slow && !is_finished);
        }
        if environment.storage.is_checkpoint_running() {
            self.running_checkpoint.get_or_insert((completed_count, now));
        }
    }

    /// Returns whether further rows must wait for the start of a checkpoint, and requests that checkpoint.
    fn poll_limit(&self, environment: &mut Environment) -> bool {
        let is_reached =
            environment.host.was_checkpoint_slow && environment.storage.get_staged_bytes() >= MAX_SLOW_STAGED_BYTES;
        if is_reached {
            environment.host.scheduler.request_checkpoint();
        }
        is_reached
    }
}

#[derive(Default)]
pub(crate) struct HoleFiller {
    throttle: Throttle,
    /// The tasks take turns.
    tasks: VecDeque<Task>,
    requests: Vec<Request>,
    /// The holes from which `tasks` were derived.
    known_holes: Vec<Region>,
    /// Until when `tasks` are not derived again.
    next_update_time: Time,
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
        is_busy: bool,
    ) {
        let is_answered = |request: &mut Request| request.id == request_id && request.holder == from;
        let Some(request) = self.requests.extract_if(.., is_answered).next() else { return };
        self.is_due = true;
        let Some(task) = self.tasks.iter_mut().find(|task| task.shard == request.shard) else { return };
        let Some(replica) = table.find_by_shard(task.shard) else { return };
        let is_current = (replica.copy.as_ref())
            .is_some_and(|copy| copy.log.history.get_common_index(&request.history) >= *request.region.indexes.end());
        if is_busy || rows.as_ref().is_some_and(|rows| rows.is_complete) {
            task.progress_time = environment.context.now;
        }
        let is_valid = |covered: &Region| is_current && request.region.covers(covered) && covered.overlaps(covered);
        let previous_holders = [request.previous_holders, vec![from]].concat();
        let Some(RegionRows { covered, rows, is_complete }) = rows.filter(|rows| is_valid(&rows.covered)) else {
            return task.ask_next_holder(environment, replica, &mut self.requests, request.region, previous_holders);
        };
        if is_complete && !rows.is_empty() && environment.storage.are_reads_failing(&covered) {
            return task.retry_time = environment.context.now + FAILING_READS_DELAY;
        }
        let row_bytes = get_row_bytes(&rows);
        environment.host.statistics.received_copy_bytes += row_bytes as u64;
        replica.copy.iter().for_each(|copy| copy.erase_received_rows(environment, &rows));
        environment.storage.supply_rows(&covered, rows, is_complete);
        if !is_complete {
            return task.ask_next_holder(environment, replica, &mut self.requests, covered, previous_holders);
        }
        task.holes = task.holes.iter().flat_map(|hole| hole.subtract(&covered)).collect();
        (task.failed_round_count, task.supplier, task.is_large) = (
            0,
            Some(from),
            row_bytes >= super::RESPONSE_BYTES / 2
                && environment.context.now - request.start_time < MAX_PARALLEL_LATENCY,
        );
    }

    /// Sends the requests that are due. Adds the replicas whose copies have gained or lost all holes to `touched`.
    pub fn run<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        table: &mut ReplicaTable<M>,
        touched: &mut Vec<ReplicaKey>,
    ) {
        let (now, directory) = (environment.context.now, environment.context.directory);
        self.throttle.measure_checkpoints(environment);
        let is_due = std::mem::take(&mut self.is_due) || self.deadline.is_some_and(|deadline| deadline <= now);
        if now < self.next_update_time {
            if !is_due {
                return;
            }
            self.tasks.retain(|task| !task.holes.is_empty());
        } else if environment.storage.get_holes() == self.known_holes && (!is_due || self.known_holes.is_empty()) {
            self.deadline.take_if(|_| is_due);
            return;
        } else {
            self.update_tasks(environment, table, touched);
            let item_count = self.known_holes.len() + table.replicas.len();
            if item_count >= MIN_DELAYED_ITEM_COUNT && !self.known_holes.is_empty() {
                self.next_update_time = now + UPDATE_DELAY_PER_ITEM * item_count as u32;
            }
        }
        let update_time = Some(self.next_update_time).filter(|time| now < *time);
        self.requests.retain(|request| {
            let Some(task) = self.tasks.iter_mut().find(|task| task.shard == request.shard) else { return false };
            if request.deadline <= now {
                (task.timeout_count, task.progress_time) = (task.timeout_count + 1, now);
            }
            now < request.deadline && directory.is_live(request.holder)
        });
        let is_throttled = !self.tasks.is_empty() && self.throttle.poll_limit(environment);
        let storage = &*environment.storage;
        let delay = if storage.get_health() == StorageHealth::Full { MAX_RETRY_DELAY } else { 5 * MIN_RETRY_DELAY };
        if is_throttled || storage.is_congested() || storage.get_health() == StorageHealth::Full {
            self.deadline = (!self.tasks.is_empty()).then_some(now + delay).or(update_time);
            return;
        }
        let (space, mut idle_count, mut margin_check_time) = (storage.get_space(), 0, None);
        let [max_request_count, max_substitute_count] =
            [0, space.capacity_bytes / SUBSTITUTE_MARGIN_DIVISOR].map(|margin_bytes| {
                let byte_count = space.get_free_bytes().saturating_sub(margin_bytes);
                byte_count.div_ceil(super::RESPONSE_BYTES as u64).min(MAX_REQUEST_COUNT as u64) as usize
            });
        while idle_count < self.tasks.len() && self.requests.len() < max_request_count {
            let mut replica = table.find_by_shard(self.tasks[0].shard).filter(|_| self.tasks[0].retry_time <= now);
            let is_in_margin = self.requests.len() >= max_substitute_count;
            if is_in_margin && replica.as_ref().is_some_and(|replica| replica.is_spare_substitute(environment)) {
                self.tasks[0].margin_deadline = now + MARGIN_DURATION;
            }
            if replica.take_if(|_| is_in_margin && now < self.tasks[0].margin_deadline).is_some() {
                margin_check_time = Some(now + MAX_RETRY_DELAY);
            }
            let is_sent = replica.and_then(|replica| self.send_request(environment, replica)).is_some();
            idle_count = if is_sent { 0 } else { idle_count + 1 };
            self.tasks.rotate_left(1);
        }
        let retry_times = self.tasks.iter().map(|task| task.retry_time).filter(|time| now < *time);
        let deadlines = self.requests.iter().map(|request| request.deadline);
        self.deadline = retry_times.chain(deadlines).chain(update_time).chain(margin_check_time).min();
    }

    /// Gives each copy with holes a task, and drops the holes in which no copy can have rows.
    fn update_tasks<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        table: &mut ReplicaTable<M>,
        touched: &mut Vec<ReplicaKey>,
    ) {
        let (mut shard_holes, mut unowned_holes) = (BTreeMap::<ReplicaKey, (ShardId, Vec<Region>)>::new(), Vec::new());
        for mut hole in environment.storage.get_holes().iter().cloned() {
            let (first_hash, last_hash) = (get_key_hash(&hole.keys.start), get_key_hash(&hole.keys.end));
            let first_key = table.find_by_hash(first_hash).map_or(first_hash, |replica| get_replica_key(replica.shard));
            let replicas = table.replicas.range(first_key..=last_hash.max(first_key));
            for (&key, copy) in replicas.filter_map(|(key, replica)| Some((key, replica.copy.as_ref()?))) {
                let region = Region { keys: copy.get_keys(), indexes: 1..=copy.get_last_index() };
                let Some(owned) = hole.intersect(&region) else { continue };
                let start = std::mem::replace(&mut hole.keys.start, owned.keys.end.clone());
                let keys = KeyRange { start, end: owned.keys.end.clone() };
                unowned_holes.extend(Region { keys, indexes: hole.indexes.clone() }.subtract(&owned));
                shard_holes.entry(key).or_insert((copy.shard, Vec::new())).1.push(owned);
            }
            unowned_holes.extend(hole.overlaps(&hole).then_some(hole));
        }
        for copy in table.iter_copies_mut() {
            let has_holes = shard_holes.contains_key(&get_replica_key(copy.shard));
            copy.blocked_tail_since.take_if(|_| !has_holes);
            if has_holes == copy.complete_checkpoint_count.is_some() {
                copy.complete_checkpoint_count = (!has_holes).then(|| environment.host.scheduler.request_checkpoint());
                touched.push(get_replica_key(copy.shard));
            }
        }
        unowned_holes.iter().for_each(|hole| environment.storage.fill_hole(hole));
        self.known_holes = environment.storage.get_holes().to_vec();
        self.tasks.retain_mut(|task| match shard_holes.entry(get_replica_key(task.shard)) {
            Entry::Occupied(entry) if entry.get().0 == task.shard => {
                task.holes = entry.remove().1;
                true
            }
            _ => false,
        });
        self.tasks
            .extend(shard_holes.into_values().map(|(shard, holes)| Task::new(environment.context.now, shard, holes)));
    }

    /// Requests a part of a hole of the first task that no request covers, and that its round has not tried.
    fn send_request<M: StateMachine>(&mut self, environment: &mut Environment, replica: &mut Replica<M>) -> Option<()> {
        let task = &mut self.tasks[0];
        let mut regions = task.holes.clone();
        let requested_regions = self.requests.iter().filter(|next| next.shard == task.shard).map(|next| &next.region);
        let request_count = requested_regions.clone().count();
        for tried_region in requested_regions.chain(&task.declined_regions) {
            let overlapping = Vec::from_iter(regions.extract_if(.., |region| region.overlaps(tried_region)));
            regions.extend(overlapping.iter().flat_map(|region| region.subtract(tried_region)));
        }
        if regions.is_empty() && request_count == 0 {
            task.finish_round(environment, replica);
        }
        if regions.is_empty() || request_count >= MAX_SHARD_REQUEST_COUNT {
            return None;
        }
        let mut region = regions.swap_remove(get_random_value(environment, u32::MAX) as usize % regions.len());
        if task.is_large && request_count + regions.len() + 1 < MAX_SHARD_REQUEST_COUNT {
            region.indexes = *region.indexes.start()..=region.indexes.start().midpoint(*region.indexes.end());
        }
        task.ask_next_holder(environment, replica, &mut self.requests, region, Vec::new());
        Some(())
    }
}

fn get_random_value(environment: &Environment, salt: u32) -> u64 {
    xxh3_64_with_seed(&salt.to_le_bytes(), environment.host.row_request_count)
}

impl Task {
    fn new(now: Time, shard: ShardId, holes: Vec<Region>) -> Self {
        Self {
            shard,
            holes,
            margin_deadline: now + MARGIN_DURATION,
            is_large: false,
            supplier: None,
            declined_regions: Vec::new(),
            failed_round_count: 0,
            timeout_count: 0,
            retry_time: now,
            progress_time: now,
        }
    }

    /// Asks the holder with the fewest requests for `region`, or after a decline the last supplier. The region counts as
    /// declined once `previous_holders` has every live holder.
    fn ask_next_holder<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        replica: &Replica<M>,
        requests: &mut Vec<Request>,
        region: Region,
        previous_holders: Vec<Endpoint>,
    ) {
        let holders = replica.list_holders(environment).into_iter().filter(|next| !previous_holders.contains(next));
        let holder = holders.min_by_key(|&holder| {
            let is_preferred = !previous_holders.is_empty() && self.supplier == Some(holder);
            let request_count = requests.iter().filter(|request| request.holder == holder).count();
            (!is_preferred, request_count, get_random_value(environment, holder.index.0))
        });
        let Some((holder, copy)) = holder.zip(replica.copy.as_ref()) else { return self.declined_regions.push(region) };
        let (shard, start_time) = (self.shard, environment.context.now);
        let is_last_round = matches!(&replica.role, Role::Primary(primary)
            if primary.loss_acceptance_time.is_some_and(|time| time + LOSS_DELAY <= self.retry_time));
        let purpose =
            if is_last_round || self.failed_round_count == MERGE_ROUND_COUNT { Purpose::Merge } else { Purpose::Fill };
        let (id, history) =
            (request_rows(environment, copy, holder, region.clone(), purpose), copy.log.history.clone());
        let deadline =
            start_time + Backoff::compute_delay(MIN_REQUEST_TIMEOUT, MAX_REQUEST_TIMEOUT, self.timeout_count);
        requests.push(Request { id, shard, holder, region, previous_holders, history, start_time, deadline });
    }

    /// Schedules the next round. A primary reports the holes as missing, or gives them up if an operator has accepted
    /// that since the last progress.
    fn finish_round<M>(&mut self, environment: &mut Environment, replica: &mut Replica<M>) {
        let (now, declined_regions) = (environment.context.now, std::mem::take(&mut self.declined_regions));
        let delay = Backoff::compute_delay(MIN_RETRY_DELAY, MAX_RETRY_DELAY, self.failed_round_count);
        let start_time = std::mem::replace(&mut self.retry_time, now + delay);
        self.failed_round_count = self.failed_round_count.saturating_add(1);
        let primary = match &mut replica.role {
            Role::Primary(primary) if primary.is_activated() => primary,
            _ => return self.progress_time = now,
        };
        primary.loss_acceptance_time.take_if(|time| *time <= self.progress_time);
        if start_time < self.progress_time + MISSING_TIMEOUT {
            return;
        }
        if primary.is_serving()
            && primary.loss_acceptance_time.is_some_and(|time| time + LOSS_DELAY <= start_time)
            && let Some(copy) = &replica.copy
            && *primary.loss_index.get_or_insert(copy.log.get_last_index()) <= copy.commit_index
        {
            primary.loss_acceptance_time = None;
            tracing::error!(shard = %self.shard, "giving up the rows that no live holder has");
            declined_regions.iter().for_each(|region| environment.storage.fill_hole(region));
        } else {
            environment.send_report(ShardReport::BacklogMissing { shard: self.shard, epoch: primary.assignment.epoch });
        }
    }
}
