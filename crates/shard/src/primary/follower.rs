//! The primary's view of one backup or learner: what it has, what to send it next, and whether it has stalled.

use crate::message::{Body, ToBackup, ToPrimary};
use crate::outbox::Environment;
use crate::state::copy::ShardCopy;
use crate::transfer::{OutgoingTransfer, PART_BYTES};
use listcast_directory::{Assignment, LogPosition};
use listcast_storage::StorageError;
use listcast_wire::{Endpoint, Lane, Time};
use std::time::Duration;

const MAX_APPEND_BYTES: u64 = 64 << 10;
const MAX_IN_FLIGHT_BYTES: u64 = 1 << 20;
/// Acks are unreliable, so a late one is solicited after a few times its usual latency, within these limits.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(30);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A replica without progress for this long leaves the configuration.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_millis(1500);
/// Stalling also takes this many unanswered retries, so that a pause of the primary stalls nobody.
const STALL_RETRY_COUNT: u32 = 3;
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(15);

enum Mode {
    Probing,
    /// The answer to the probe, until the primary has adopted a log to compare it with.
    Probed(Option<LogPosition>),
    /// It needs a whole copy, and waits until that of another follower has ended.
    Queued,
    Streaming,
    /// With the time of the last acknowledged part.
    Transferring(Box<OutgoingTransfer>, Time),
}

pub(super) struct Follower {
    pub endpoint: Endpoint,
    mode: Mode,
    round: u64,
    pub sent_index: u64,
    received_index: u64,
    pub durable_index: u64,
    /// Since when an answer has been outstanding without progress.
    pub waiting_since: Option<Time>,
    retry_deadline: Time,
    retry_count: u32,
    /// The last index and the time of the append whose latency is being measured.
    timed_append: Option<(u64, Time)>,
    /// The smoothed time from an append to its durable ack.
    pub ack_latency: Duration,
    min_ack_latency: Duration,
    pub is_stalled: bool,
    /// Whether a transfer has timed out since this follower last had a durable copy. That restarts its waiting time.
    pub has_timed_out: bool,
}

impl Follower {
    pub fn new(now: Time, endpoint: Endpoint, round: u64) -> Self {
        Self {
            endpoint,
            mode: Mode::Probing,
            round,
            sent_index: 0,
            received_index: 0,
            durable_index: 0,
            waiting_since: Some(now),
            retry_deadline: now,
            retry_count: 0,
            timed_append: None,
            ack_latency: Duration::from_millis(30),
            min_ack_latency: Duration::MAX,
            is_stalled: false,
            has_timed_out: false,
        }
    }

    /// Returns the answer to the probe, once it has come.
    pub fn get_probed_position(&self) -> Option<Option<LogPosition>> {
        if let Mode::Probed(position) = self.mode { Some(position) } else { None }
    }

    /// Returns the index after which this follower needs the log, or `None` if it is not being streamed to.
    pub fn get_needed_index(&self) -> Option<u64> {
        matches!(self.mode, Mode::Streaming | Mode::Transferring(..)).then_some(self.received_index)
    }

    pub fn is_queued(&self) -> bool {
        matches!(self.mode, Mode::Queued)
    }

    /// Returns whether a whole copy to this follower is making progress.
    pub fn is_copying(&self) -> bool {
        matches!(self.mode, Mode::Transferring(..)) && !self.is_stalled
    }

    /// Returns whether this follower has the state of a whole copy that is not durable yet.
    pub fn has_partial_copy(&self) -> bool {
        matches!(&self.mode, Mode::Transferring(transfer, _) if transfer.is_state_received())
    }

    /// Returns when a running copy started or last had a part acknowledged.
    pub fn get_copy_progress_time(&self) -> Option<Time> {
        if let Mode::Transferring(_, progress_time) = self.mode { Some(progress_time) } else { None }
    }

    /// Returns how much later than at its fastest this follower acknowledges, if it has a whole copy.
    pub fn get_queueing_delay(&self) -> Option<Duration> {
        (self.durable_index > 0 && !self.is_stalled).then(|| self.ack_latency.saturating_sub(self.min_ack_latency))
    }

    pub fn get_waiting_time(&self, now: Time) -> Duration {
        self.waiting_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// Returns whether the message may change which followers are fit for the configuration.
    pub fn handle_message(&mut self, now: Time, round: u64, message: ToPrimary) -> bool {
        if round != self.round {
            return false;
        }
        let was_stalled = self.is_stalled;
        match (message, &mut self.mode) {
            (ToPrimary::Position(position), _) => {
                self.mode = Mode::Probed(position);
                self.waiting_since = None;
                return true;
            }
            (ToPrimary::TransferAck { part_count }, Mode::Transferring(transfer, progress_time)) => {
                let is_progress = transfer.handle_ack(part_count);
                if is_progress {
                    *progress_time = now;
                    self.record_progress(now);
                }
            }
            (ToPrimary::Ack { durable_index, received_index }, Mode::Streaming | Mode::Transferring(..)) => {
                if let Some((_, sent_time)) = self.timed_append.take_if(|(index, _)| *index <= received_index)
                    && self.retry_count <= 1
                {
                    self.ack_latency = (self.ack_latency * 3 + (now - sent_time)) / 4;
                    self.min_ack_latency = self.min_ack_latency.min(now - sent_time);
                }
                if durable_index > self.durable_index || received_index > self.received_index {
                    self.record_progress(now);
                }
                // After a rewind, the follower may have received more than has been sent in this round.
                self.sent_index = self.sent_index.max(received_index);
                self.received_index = self.received_index.max(received_index);
                self.durable_index = self.durable_index.max(durable_index);
                if durable_index > 0 {
                    (self.mode, self.has_timed_out) = (Mode::Streaming, false);
                }
            }
            _ => {}
        }
        was_stalled != self.is_stalled
    }

    fn record_progress(&mut self, now: Time) {
        (self.waiting_since, self.retry_count, self.is_stalled) = (Some(now), 0, false);
        self.retry_deadline = now + self.get_retry_delay();
    }

    fn get_retry_delay(&self) -> Duration {
        ((self.ack_latency * 3).max(MIN_RETRY_DELAY) * (1 << self.retry_count.min(4))).min(MAX_RETRY_DELAY)
    }

    /// Returns whether the retry timer has fired, and sets it again.
    fn poll_retry(&mut self, now: Time) -> bool {
        let is_due = self.waiting_since.is_some() && now >= self.retry_deadline;
        if is_due {
            self.is_stalled |= self.retry_count >= STALL_RETRY_COUNT && self.get_waiting_time(now) >= STALL_TIMEOUT;
            self.retry_count += 1;
            self.retry_deadline = now + self.get_retry_delay();
        }
        is_due
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.waiting_since.map(|_| self.retry_deadline)
    }

    /// Repeats the probe until it is answered.
    pub fn send_probe(&mut self, now: Time, environment: &mut Environment, assignment: &Assignment) {
        if matches!(self.mode, Mode::Probing) && self.poll_retry(now) {
            self.send_message(environment, assignment, Lane::Control, ToBackup::Probe);
        }
    }

    /// Starts a new round if the follower's position has become known, or if it can no longer be served in this one.
    pub fn advance_mode(
        &mut self,
        now: Time,
        environment: &mut Environment,
        copy: &mut ShardCopy,
        round_count: &mut u64,
        may_start_copy: bool,
    ) {
        let is_tail_available = copy.log.get_position(self.sent_index).is_some();
        (self.mode, self.sent_index) = match self.mode {
            Mode::Probing => return,
            Mode::Streaming if is_tail_available => return,
            Mode::Transferring(_, progress_time) if is_tail_available && now - progress_time < TRANSFER_TIMEOUT => {
                return;
            }
            Mode::Streaming | Mode::Transferring(..) => {
                self.has_timed_out |= is_tail_available;
                (Mode::Probing, 0)
            }
            Mode::Probed(Some(position)) if copy.log.get_position(position.index) == Some(position) => {
                (Mode::Streaming, position.index)
            }
            Mode::Probed(_) | Mode::Queued => {
                self.durable_index = 0;
                if !may_start_copy {
                    (self.mode, self.waiting_since, self.is_stalled) = (Mode::Queued, None, false);
                    return;
                }
                environment.statistics.sent_copy_count += 1;
                let transfer = Box::new(OutgoingTransfer::new(copy, &mut environment.disk));
                (Mode::Transferring(transfer, now), copy.log.get_last_index())
            }
        };
        *round_count += 1;
        (self.round, self.received_index) = (*round_count, self.sent_index);
        (self.waiting_since, self.retry_deadline, self.retry_count) = (Some(now), now, 0);
        self.timed_append = None;
    }

    /// Sends the parts and the entries up to `released_index` that the windows allow.
    pub fn send_log(
        &mut self,
        now: Time,
        environment: &mut Environment,
        assignment: &Assignment,
        copy: &mut ShardCopy,
        (released_index, trim_index): (u64, u64),
        has_priority: bool,
    ) -> Result<(), StorageError> {
        while let Mode::Transferring(transfer, _) = &mut self.mode
            && let Some((number, part)) = transfer.poll_part(copy, &mut environment.disk, has_priority)?
        {
            environment.contention.traffic.copy_bytes += PART_BYTES as u64;
            self.send_message(environment, assignment, Lane::Bulk, ToBackup::Transfer { number, part });
        }
        let can_append = match &self.mode {
            Mode::Probing | Mode::Probed(_) | Mode::Queued => return Ok(()),
            Mode::Transferring(transfer, _) => transfer.is_state_received(),
            Mode::Streaming if self.durable_index >= released_index => {
                (self.waiting_since, self.is_stalled) = (None, false);
                return Ok(());
            }
            Mode::Streaming => true,
        };
        if self.waiting_since.is_none() {
            self.record_progress(now);
        }
        let mut needs_ack = self.poll_retry(now);
        while can_append && let Some(previous) = copy.log.get_position(self.sent_index) {
            let has_room = copy.log.get_bytes_between(self.received_index, self.sent_index) < MAX_IN_FLIGHT_BYTES;
            let through = if has_room { released_index.max(self.sent_index) } else { self.sent_index };
            if through == self.sent_index && !needs_ack {
                break;
            }
            let entries = copy.log.get_entries(self.sent_index, through, MAX_APPEND_BYTES);
            self.sent_index += entries.len() as u64;
            environment.contention.traffic.call_bytes += copy.log.get_bytes_between(previous.index, self.sent_index);
            if !entries.is_empty() {
                self.timed_append.get_or_insert((self.sent_index, now));
            }
            needs_ack = false;
            self.send_message(environment, assignment, Lane::Data, ToBackup::Append { previous, entries, trim_index });
        }
        Ok(())
    }

    fn send_message(&self, environment: &mut Environment, assignment: &Assignment, lane: Lane, message: ToBackup) {
        let body = Body::ToBackup { round: self.round, message };
        environment.send_to_replica(self.endpoint, lane, assignment.shard, assignment.epoch, body);
    }
}
