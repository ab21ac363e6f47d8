//! The primary's view of one backup or learner: what it has, what to send it next, and whether it has stalled.

use super::space::{Pause, is_over_capacity};
use super::suspension::Suspension;
use crate::StateMachine;
use crate::continuity::ContinuityReport;
use crate::copy::ShardCopy;
use crate::environment::Environment;
use crate::log::{Batch, Log};
use crate::message::{Ack, Body, DiskReport, IntactLog, RequiredSpace, ToBackup, ToPrimary};
use crate::snapshot::{SnapshotSender, can_log_whole_state};
use bytes::Bytes;
use listcast_directory::{Assignment, Context, Epoch, LogPosition, ShardId};
use listcast_wire::{Backoff, Endpoint, Lane, PeerIndex, RoundTripEstimator, Time};
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;
use std::time::Duration;

const MAX_APPEND_BYTES: u64 = 32 << 10;
/// With more in flight, appends need the congestion control of an acknowledged lane.
const MAX_UNACKNOWLEDGED_LANE_BYTES: u64 = 48 << 10;
const MAX_IN_FLIGHT_BYTES: u64 = 1 << 20;
/// While the end of a snapshot is in transit, the log may grow by this multiple of its size, within this limit.
const EXTRA_TAIL_FACTOR: u64 = 4;
const MAX_EXTRA_TAIL_BYTES: u64 = 256 << 20;
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A replica without progress for this long leaves the configuration.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_millis(1500);
/// Stalling also takes this many unanswered retries, so that a pause of the primary stalls nobody.
const STALL_RETRY_COUNT: u32 = 3;
/// The interval at which a follower that has holes or no space is asked again.
const POLL_INTERVAL: Duration = Duration::from_secs(2);

enum Mode {
    Probing,
    /// The answer to the probe, until the primary acts on it.
    Probed(Option<IntactLog>),
    /// It has no space for a copy or for new data, and is probed again at this time.
    Full(Time),
    Snapshot(Box<SnapshotSender>),
    Streaming,
}

pub(super) struct Follower {
    pub endpoint: Endpoint,
    shard: ShardId,
    epoch: Epoch,
    pub round: u64,
    mode: Mode,
    sent_index: u64,
    received_index: u64,
    pub durable_index: u64,
    /// The batches after `resent_index` and up to `missing_index` must be sent again.
    resent_index: u64,
    missing_index: u64,
    /// The last index that was sent without acknowledgments of the transport.
    recoverable_index: u64,
    pub is_complete: bool,
    /// When it is next told the holders, while it has holes.
    holders_deadline: Option<Time>,
    /// Since when an answer has been outstanding without progress.
    pub waiting_since: Option<Time>,
    retry_deadline: Time,
    backoff: Backoff,
    /// The last index and the time of the append whose latency is being measured.
    timed_append: Option<(u64, Time)>,
    /// The time from an append to its durable ack.
    pub latency: RoundTripEstimator,
    pub last_latency: Duration,
    /// The same for the last ack, even if that was the first one.
    ack_latency: Duration,
    pub is_stalled: bool,
    /// The end of its log, if that has lost entries.
    pub truncated_position: Option<LogPosition>,
    /// From its last answer to a probe.
    pub continuity: Option<ContinuityReport>,
    /// The log that is kept beyond the usual tail, from the position of its snapshot until it has caught up.
    pub extra_tail_bytes: u64,
    pub disk: Option<DiskReport>,
    pub pause: Pause,
    pub suspension: Suspension,
    /// Whether the entries that it lacks would not fit on its disk.
    pub needs_snapshot: bool,
    /// Whether it is late, and the other replicas that are up and not stalled are below the floor.
    pub is_required: bool,
    /// The `waiting_since` of the last [`ToBackup::UseHeadroom`].
    headroom_waiting_since: Option<Time>,
    /// The last check that it has answered.
    pub checked_number: u64,
}

/// Returns the batches of one append after `index` and up to `through`, and advances `index` past them.
fn take_batches(log: &Log, index: &mut u64, through: u64) -> Option<(Batch, Vec<Batch>)> {
    let mut batches = (*index < through).then(|| log.iter_batches(*index))?;
    let (first_batch, last_index) = batches.next()?;
    let (mut later_batches, mut total_bytes) = (Vec::new(), first_batch.get_size());
    *index = last_index;
    for (batch, last_index) in batches {
        total_bytes += batch.get_size();
        if last_index > through || total_bytes > MAX_APPEND_BYTES {
            break;
        }
        later_batches.push(batch.clone());
        *index = last_index;
    }
    Some((first_batch.clone(), later_batches))
}

impl Follower {
    pub fn new(context: &Context, assignment: &Assignment, endpoint: Endpoint, round: u64) -> Self {
        Self {
            endpoint,
            shard: assignment.shard,
            epoch: assignment.epoch,
            round,
            mode: Mode::Probing,
            sent_index: 0,
            received_index: 0,
            durable_index: 0,
            resent_index: 0,
            missing_index: 0,
            recoverable_index: 0,
            is_complete: false,
            holders_deadline: None,
            waiting_since: Some(context.now),
            retry_deadline: context.now,
            backoff: Backoff::default(),
            timed_append: None,
            latency: RoundTripEstimator::new(context.get_round_trip(endpoint).smoothed_time()),
            last_latency: Duration::ZERO,
            ack_latency: Duration::ZERO,
            is_stalled: false,
            truncated_position: None,
            continuity: None,
            extra_tail_bytes: 0,
            disk: None,
            pause: Pause::default(),
            suspension: Suspension::default(),
            needs_snapshot: false,
            is_required: false,
            headroom_waiting_since: None,
            checked_number: 0,
        }
    }

    /// Returns what decides whether this follower belongs into the configuration.
    pub fn get_fitness(&self) -> [bool; 4] {
        [self.is_stalled, self.durable_index > 0, self.is_complete, self.is_disk_stalled()]
    }

    /// Returns the answer to the probe, once it has come.
    pub fn get_probed_log(&self) -> Option<Option<&IntactLog>> {
        if let Mode::Probed(log) = &self.mode { Some(log.as_ref()) } else { None }
    }

    /// Returns whether it has answered the probe without a log.
    pub fn is_empty(&self) -> bool {
        matches!(self.mode, Mode::Probed(None))
    }

    pub fn is_full(&self) -> bool {
        matches!(self.mode, Mode::Full(_))
    }

    /// Returns whether it receives the log.
    pub fn is_streaming(&self) -> bool {
        matches!(self.mode, Mode::Streaming)
    }

    /// Returns whether the entry at `index` has yet to be sent to it.
    pub fn lacks_entry(&self, index: u64) -> bool {
        self.sent_index < index
    }

    pub fn is_disk_stalled(&self) -> bool {
        self.disk.is_some_and(|disk| disk.is_stalled)
    }

    pub fn are_writes_failing(&self) -> bool {
        self.disk.is_some_and(|disk| disk.are_writes_failing)
    }

    /// Returns whether its latency can be compared with that of the others.
    pub fn is_measured(&self) -> bool {
        !self.is_stalled && self.durable_index > 0
    }

    /// A sample comes only at the end of a slow sync, so the running one counts too.
    pub fn get_latency(&self, now: Time) -> Duration {
        self.last_latency.max(self.get_waiting_time(now))
    }

    /// Like [`Self::get_latency`], but also known from the first ack on.
    pub fn get_ack_latency(&self, now: Time) -> Duration {
        self.ack_latency.max(self.get_waiting_time(now))
    }

    /// Sends nothing until the next probe.
    pub fn wait_for_space(&mut self, now: Time) {
        (self.mode, self.waiting_since, self.is_stalled) = (Mode::Full(now + POLL_INTERVAL), None, true);
        (self.holders_deadline, self.extra_tail_bytes) = (None, 0);
    }

    /// Returns whether a snapshot for this follower is on its way to its disk.
    pub fn is_installing(&self) -> bool {
        matches!(self.mode, Mode::Snapshot(_) | Mode::Streaming) && self.durable_index == 0
    }

    pub fn get_snapshot_mut(&mut self) -> Option<&mut SnapshotSender> {
        if let Mode::Snapshot(snapshot) = &mut self.mode { Some(snapshot) } else { None }
    }

    /// Returns the index after which this follower may need the log.
    pub fn get_needed_index(&self) -> u64 {
        match &self.mode {
            Mode::Probing | Mode::Probed(Some(_)) => 0,
            Mode::Probed(None) | Mode::Full(_) => u64::MAX,
            Mode::Snapshot(snapshot) => snapshot.index.unwrap_or(u64::MAX),
            Mode::Streaming => self.received_index,
        }
    }

    pub fn get_waiting_time(&self, now: Time) -> Duration {
        self.waiting_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn handle_message(&mut self, now: Time, message: ToPrimary) {
        match (message, &mut self.mode) {
            (ToPrimary::Ack(ack), Mode::Streaming) => self.handle_ack(now, ack),
            (ToPrimary::Log(log, continuity), _) => {
                self.continuity = Some(continuity);
                self.durable_index = self.durable_index.min(log.as_ref().map_or(0, |log| log.position.index));
                (self.mode, self.waiting_since, self.holders_deadline) = (Mode::Probed(log), None, None);
            }
            (ToPrimary::SnapshotAck { part_count, digests, has_more_digests }, Mode::Snapshot(snapshot)) => {
                let is_progress = snapshot.handle_ack(part_count, digests, has_more_digests);
                if let Some(index) = snapshot.index.filter(|_| snapshot.is_installed()) {
                    self.is_stalled = false;
                    self.enter_mode(now, Mode::Streaming, index);
                } else if is_progress {
                    self.record_progress(now);
                }
            }
            (ToPrimary::Truncated(position), _) => self.truncated_position = Some(position),
            (ToPrimary::NoSpace, Mode::Snapshot(_)) => self.wait_for_space(now),
            (ToPrimary::Checked(number), _) => self.checked_number = number.max(self.checked_number),
            (ToPrimary::Disk(disk), _) => self.disk = Some(disk),
            _ => {}
        }
    }

    fn handle_ack(&mut self, now: Time, ack: Ack) {
        let received_index = ack.received_index.min(self.sent_index);
        let durable_index = ack.durable_index.min(received_index);
        if received_index < self.received_index || durable_index < self.durable_index {
            return;
        }
        if let Some((_, sent_time)) = self.timed_append.take_if(|(index, _)| *index <= durable_index) {
            self.ack_latency = now - sent_time;
            // The first ack of a snapshot waits for a checkpoint.
            if self.durable_index > 0 {
                self.last_latency = self.ack_latency;
                self.latency.add_sample(self.last_latency);
                self.suspension.has_new_sample = true;
            }
        }
        // A replica whose disk hangs still receives, so receiving is no progress.
        if durable_index > self.durable_index {
            self.record_progress(now);
        }
        (self.received_index, self.durable_index) = (received_index, durable_index);
        self.missing_index = self.missing_index.max(ack.missing_index.min(self.sent_index));
        (self.is_complete, self.disk) = (ack.is_complete, Some(ack.disk));
        self.holders_deadline = (!ack.is_complete).then(|| self.holders_deadline.unwrap_or(now));
    }

    fn record_progress(&mut self, now: Time) {
        (self.waiting_since, self.is_stalled) = (Some(now), false);
        self.backoff.reset();
        self.retry_deadline = now + self.get_retry_timeout();
    }

    /// A sync varies more than a round trip, and a needless retry costs an acknowledged frame each way. Snapshot parts
    /// are acknowledged by the transport and queue behind each other, so they are repeated late.
    pub fn get_retry_timeout(&self) -> Duration {
        let min_timeout = if matches!(self.mode, Mode::Snapshot(_)) { 2 * MAX_RETRY_DELAY } else { Duration::ZERO };
        min_timeout.max(2 * self.latency.get_timeout())
    }

    /// Returns whether it has made no progress for [`MAX_RETRY_DELAY`]. Slow syncs make its retry timeout much longer.
    pub fn is_late(&self, now: Time) -> bool {
        self.get_waiting_time(now) >= MAX_RETRY_DELAY
    }

    /// Returns whether the retry timer has fired, and sets it again.
    fn poll_retry(&mut self, now: Time) -> bool {
        let is_due = self.waiting_since.is_some() && now >= self.retry_deadline;
        if is_due {
            self.is_stalled |=
                self.backoff.attempt_count() >= STALL_RETRY_COUNT && self.get_waiting_time(now) >= STALL_TIMEOUT;
            self.retry_deadline = now + self.backoff.next_delay(self.get_retry_timeout(), MAX_RETRY_DELAY);
        }
        is_due
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let poll_time = if let Mode::Full(time) = self.mode { Some(time) } else { self.holders_deadline };
        self.waiting_since.map(|_| self.retry_deadline).into_iter().chain(poll_time).min()
    }

    /// Enters `mode` with a log that ends at `index`. The first message is sent as a retry, so it is reliable.
    fn enter_mode(&mut self, now: Time, mode: Mode, index: u64) {
        (self.mode, self.sent_index, self.received_index, self.missing_index) = (mode, index, index, 0);
        (self.waiting_since, self.retry_deadline) = (Some(now), now);
        (self.timed_append, self.holders_deadline) = (None, None);
        self.backoff.reset();
    }

    /// Returns whether a snapshot, which omits the committed rows, would reach the end of the log sooner: the window is full
    /// of such rows, and the state is small enough to become durable without a checkpoint.
    fn can_skip_backlog<M: StateMachine>(&self, copy: &ShardCopy<M>) -> bool {
        self.received_index < self.sent_index && self.sent_index < copy.commit_index && can_log_whole_state(&copy.state)
    }

    /// Starts a new round if the follower's log has become known, or if it can no longer be served in this one. A
    /// follower without a log waits unless there is a `required_space`.
    pub fn advance_mode<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        copy: &mut ShardCopy<M>,
        round_count: &mut u64,
        required_space: Option<RequiredSpace>,
    ) {
        let (now, is_trimmed) = (environment.context.now, |index| copy.log.get_position(index).is_none());
        // An earlier release accepted entries for which a follower has no room, not even in its reserve.
        let is_full = self.disk.is_some_and(|disk| is_over_capacity(disk.space));
        let omitted_index = if is_full { copy.log.history.get_legacy_index() } else { 0 };
        match &self.mode {
            Mode::Streaming if is_trimmed(self.received_index) => self.enter_mode(now, Mode::Probing, 0),
            Mode::Streaming
                if self.is_required && self.get_waiting_time(now) >= STALL_TIMEOUT && self.can_skip_backlog(copy) =>
            {
                self.needs_snapshot = true;
                self.enter_mode(now, Mode::Probing, 0)
            }
            Mode::Snapshot(snapshot) if snapshot.index.is_some_and(is_trimmed) => {
                self.enter_mode(now, Mode::Probing, 0)
            }
            Mode::Full(time) if *time <= now => self.enter_mode(now, Mode::Probing, 0),
            &Mode::Probed(Some(IntactLog { position, .. }))
                if !self.needs_snapshot
                    && copy.log.get_position(position.index) == Some(position)
                    && copy.log.get_bytes_between(position.index, omitted_index) <= MAX_APPEND_BYTES =>
            {
                self.enter_mode(now, Mode::Streaming, position.index);
            }
            Mode::Probed(log) if log.is_some() || required_space.is_some() => {
                environment.host.statistics.sent_snapshot_count += 1;
                let seed = FxBuildHasher.hash_one((environment.context.local_id, now.0, *round_count));
                let mut snapshot = SnapshotSender::new(copy, seed, required_space.unwrap_or_default());
                let history = log.as_ref().map(|log| &log.history);
                snapshot.plan_comparison(copy, history);
                snapshot.min_omitted_index = omitted_index;
                self.enter_mode(now, Mode::Snapshot(Box::new(snapshot)), 0);
                (self.durable_index, self.is_complete, self.needs_snapshot) = (0, false, false);
            }
            _ => return,
        }
        *round_count += 1;
        self.round = *round_count;
    }

    /// Repeats the probe until it is answered.
    pub fn send_probe(&mut self, environment: &mut Environment, position: Option<LogPosition>) {
        if matches!(self.mode, Mode::Probing) && self.poll_retry(environment.context.now) {
            self.send_message(environment, Lane::Control, ToBackup::Probe(position));
        }
    }

    /// Sends the parts that the window allows, and after a timeout the unacknowledged ones again.
    pub fn send_snapshot<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        copy: &mut ShardCopy<M>,
        is_withheld: bool,
    ) {
        let is_retry = matches!(self.mode, Mode::Snapshot(_)) && self.poll_retry(environment.context.now);
        let max_repeated_count = if self.is_stalled { 1 } else { usize::MAX };
        let Some(snapshot) = self.get_snapshot_mut() else { return };
        let unacked_parts = (snapshot.acked_count..).zip(snapshot.unacked_parts.iter().cloned());
        let mut parts: Vec<_> = unacked_parts.take(if is_retry { max_repeated_count } else { 0 }).collect();
        parts.extend(std::iter::from_fn(|| (!is_withheld).then(|| snapshot.poll_part(environment.storage, copy))?));
        self.extra_tail_bytes = MAX_EXTRA_TAIL_BYTES.min(EXTRA_TAIL_FACTOR * snapshot.final_bytes as u64);
        for (number, part) in parts {
            self.send_message(environment, Lane::Bulk, ToBackup::Snapshot { number, part });
        }
    }

    /// Sends the lost batches, and those up to `released_index` that the window allows.
    pub fn send_log<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        copy: &ShardCopy<M>,
        released_index: u64,
        trim_index: u64,
    ) {
        let (now, log, commit_index) = (environment.context.now, &copy.log, copy.commit_index);
        if !matches!(self.mode, Mode::Streaming) {
            return;
        } else if log.get_bytes_between(self.received_index, released_index) < MAX_IN_FLIGHT_BYTES
            && self.durable_index > 0
        {
            self.extra_tail_bytes = 0;
        }
        if self.durable_index >= released_index.max(self.sent_index) {
            (self.waiting_since, self.is_stalled) = (None, false);
            return;
        } else if self.waiting_since.is_none() {
            self.record_progress(now);
        }
        let create_append = |batch, later_batches| ToBackup::Append { batch, later_batches, commit_index, trim_index };
        let is_retry = self.poll_retry(now);
        if is_retry {
            // A batch is likelier to be lost than its ack. What the transport repeats is lost only if it gives up.
            self.missing_index = self.recoverable_index.min(self.sent_index).min(self.received_index + 1);
            if self.get_waiting_time(now) >= MAX_RETRY_DELAY {
                (self.resent_index, self.missing_index) = (0, 0);
            }
        }
        self.resent_index = self.resent_index.max(self.received_index);
        while let Some((batch, later_batches)) = take_batches(log, &mut self.resent_index, self.missing_index) {
            self.send_message(environment, Lane::Data, create_append(batch, later_batches));
        }
        while log.get_bytes_between(self.get_window_start(), self.sent_index) < MAX_IN_FLIGHT_BYTES
            && let Some((batch, later_batches)) = take_batches(log, &mut self.sent_index, released_index)
        {
            self.timed_append.get_or_insert((self.sent_index, now));
            let is_recoverable = !is_retry
                && log.get_bytes_between(self.received_index, self.sent_index) <= MAX_UNACKNOWLEDGED_LANE_BYTES;
            if is_recoverable {
                self.recoverable_index = self.sent_index;
            }
            let lane = if is_recoverable { Lane::Recoverable } else { Lane::Data };
            self.send_message(environment, lane, create_append(batch, later_batches));
        }
        if is_retry && let Some(previous) = log.get_position(self.sent_index) {
            let batch = Batch { previous, epoch: self.epoch, entries: Bytes::new() };
            self.send_message(environment, Lane::Data, create_append(batch, Vec::new()));
        }
        let is_request_due = self.is_required && (is_retry || self.headroom_waiting_since != self.waiting_since);
        // A larger state may need a checkpoint for a snapshot, which the rows in the headroom would prolong.
        if is_request_due && !self.can_skip_backlog(copy) && can_log_whole_state(&copy.state) {
            self.headroom_waiting_since = self.waiting_since;
            self.send_message(environment, Lane::Data, ToBackup::UseHeadroom);
        }
    }

    /// While a snapshot's checkpoint runs, nothing is durable, and the follower must still keep up with the log.
    fn get_window_start(&self) -> u64 {
        if self.durable_index == 0 { self.received_index } else { self.durable_index }
    }

    pub fn needs_holders(&self, now: Time) -> bool {
        self.holders_deadline.is_some_and(|deadline| deadline <= now)
    }

    pub fn send_holders(&mut self, environment: &mut Environment, holders: &[PeerIndex]) {
        if self.needs_holders(environment.context.now) {
            self.holders_deadline = Some(environment.context.now + POLL_INTERVAL);
            self.send_message(environment, Lane::Data, ToBackup::Holders(holders.to_vec()));
        }
    }

    pub fn send_commit(&self, environment: &mut Environment, commit_index: u64, trim_index: u64) {
        if matches!(self.mode, Mode::Streaming) {
            self.send_message(environment, Lane::Data, ToBackup::Commit { commit_index, trim_index });
        }
    }

    pub fn send_message(&self, environment: &mut Environment, lane: Lane, message: ToBackup) {
        let body = Body::ToBackup { epoch: self.epoch, round: self.round, message };
        environment.send_message(self.endpoint, lane, self.shard, body);
    }
}
