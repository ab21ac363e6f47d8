//! The receiving end of replication: answers probes, appends batches, receives snapshots and acknowledges.

use crate::StateMachine;
use crate::copy::ShardCopy;
use crate::environment::Environment;
use crate::heartbeat::HeartbeatWatch;
use crate::log::Batch;
use crate::message::{Ack, Body, IntactLog, RequiredSpace, SnapshotPart, ToBackup, ToPrimary};
use crate::persistence::delete_keys;
use crate::snapshot::SnapshotReceiver;
use listcast_directory::{Epoch, LogPosition, ShardId, ShardReport};
use listcast_storage::{Partition, ReadId, ReadResult};
use listcast_wire::{Endpoint, Lane, PeerIndex, Time};
use std::collections::BTreeMap;

/// Past this size of batches that wait, later ones are dropped and sent again.
const MAX_QUEUED_BYTES: u64 = 2 << 20;
/// A recovering primary that lacks more than this resigns instead of receiving it.
const MAX_SUFFIX_BYTES: u64 = 256 << 10;
/// No copy has to leave more than this fraction of the disk free. Space is then not scarce.
const MAX_MARGIN_DIVISOR: u64 = 3;
/// A move from a scarce disk must leave the receiver this fraction of its capacity more free space than the source has.
const MIN_GAIN_DIVISOR: u64 = 16;

/// A replica's relation to the primary of one epoch.
pub(crate) struct Backup<M> {
    pub primary: Endpoint,
    /// The peers from which holes are filled.
    pub holders: Vec<PeerIndex>,
    pub watch: HeartbeatWatch,
    shard: ShardId,
    epoch: Epoch,
    /// The newest round that the primary has started.
    round: u64,
    snapshot: Option<Box<SnapshotReceiver<M>>>,
    /// Whether the primary has begun to append in this round, having found the log to be a prefix of its own.
    is_matched: bool,
    /// The batches that wait for an earlier one or for a congested storage, by their previous index.
    queued_batches: BTreeMap<u64, Batch>,
    queued_bytes: u64,
    /// Set from [`ToBackup::UseHeadroom`] until an entry is committed without this replica.
    may_use_headroom: bool,
    last_ack: Option<Ack>,
    /// The host's announcement count at the last ack.
    announcement_count: u64,
    /// Whether to acknowledge even without progress.
    is_ack_requested: bool,
    /// The highest index that a later message has overtaken since the last ack.
    overtaken_index: u64,
    /// The token and start of a round trip measurement, and the members that have yet to answer.
    measurement: Option<(u64, Time, Vec<Endpoint>)>,
}

impl<M: StateMachine> Backup<M> {
    pub fn new(primary: Endpoint, shard: ShardId, epoch: Epoch) -> Self {
        Self {
            primary,
            holders: vec![primary.index],
            watch: HeartbeatWatch::default(),
            shard,
            epoch,
            round: 0,
            snapshot: None,
            is_matched: false,
            queued_batches: BTreeMap::new(),
            queued_bytes: 0,
            may_use_headroom: false,
            last_ack: None,
            announcement_count: 0,
            is_ack_requested: false,
            overtaken_index: 0,
            measurement: None,
        }
    }

    pub fn is_receiving_snapshot(&self) -> bool {
        self.snapshot.as_ref().is_some_and(|snapshot| !snapshot.is_installed())
    }

    pub fn handle_message(
        &mut self,
        environment: &mut Environment,
        copy: &mut Option<ShardCopy<M>>,
        round: u64,
        message: ToBackup,
    ) {
        if round < self.round {
            return;
        } else if round > self.round {
            *self = Self { round, ..Self::new(self.primary, self.shard, self.epoch) };
        }
        let is_receiving = self.is_receiving_snapshot();
        match (message, copy.as_mut().filter(|copy| !copy.is_damaged && !is_receiving)) {
            (ToBackup::Append { batch, later_batches, commit_index, trim_index }, Some(intact_copy)) => {
                (self.is_matched, self.snapshot) = (true, None);
                self.may_use_headroom &= self.last_ack.is_none_or(|ack| commit_index <= ack.durable_index);
                for batch in [batch].into_iter().chain(later_batches) {
                    self.receive_batch(environment, intact_copy, batch);
                }
                intact_copy.advance_commit(commit_index);
                intact_copy.trim_log(trim_index, environment.host.max_tail_bytes);
            }
            (ToBackup::Commit { commit_index, trim_index }, Some(intact_copy)) => {
                intact_copy.advance_commit(commit_index);
                intact_copy.trim_log(trim_index, environment.host.max_tail_bytes);
            }
            (ToBackup::UseHeadroom, Some(intact_copy)) => {
                self.may_use_headroom = true;
                self.append_queued_batches(environment, intact_copy);
            }
            (ToBackup::Append { .. } | ToBackup::Commit { .. } | ToBackup::UseHeadroom, None) => {
                self.send_log(environment, copy.as_ref(), None)
            }
            (ToBackup::Probe(position), _) => self.send_log(environment, copy.as_ref(), position),
            (ToBackup::Snapshot { number, part }, _) => self.receive_part(environment, copy, number, part),
            (ToBackup::Holders(holders), _) => (self.holders, self.is_ack_requested) = (holders, true),
            (ToBackup::MeasureRoundTrip { token, mut members }, _) => {
                members.truncate(environment.context.directory.settings().replica_count.into());
                members.iter().for_each(|&to| environment.send_message(to, Lane::Data, self.shard, Body::Ping(token)));
                self.measurement = Some((token, environment.context.now, members));
            }
            (ToBackup::Heartbeat { is_last }, _) => self.watch.handle_heartbeat(environment.context.now, is_last),
            (ToBackup::Check(number), _) => {
                self.send_message(environment, Lane::Recoverable, ToPrimary::Checked(number))
            }
            (ToBackup::ShareRefused, _) => environment.host.has_refused_share = true,
            (ToBackup::RequestMove, _) => environment.host.disk_watch.request_move(environment.context.now),
            (ToBackup::Release, _) => {
                if let Some(copy) = copy.take() {
                    delete_keys(environment.storage, copy.get_keys());
                    // This peer will not learn of later deletions of the messages.
                    environment.host.scheduler.request_discard_erasure(environment.context.now);
                    environment.host.scheduler.request_checkpoint();
                }
            }
        }
    }

    pub fn handle_pong(&mut self, environment: &mut Environment, from: Endpoint, token: u64) {
        let Some((_, start_time, members)) = self.measurement.as_mut().filter(|next| next.0 == token) else { return };
        members.retain(|member| *member != from);
        if members.is_empty() {
            let microseconds = (environment.context.now - *start_time).as_micros().try_into().unwrap_or(u32::MAX);
            self.measurement = None;
            self.send_message(environment, Lane::Data, ToPrimary::RoundTrip { token, microseconds });
        }
    }

    /// Describes the log, with the batches after `primary_position`. That ends the round.
    fn send_log(
        &mut self,
        environment: &mut Environment,
        copy: Option<&ShardCopy<M>>,
        primary_position: Option<LogPosition>,
    ) {
        (self.snapshot, self.is_matched) = (None, false);
        let disk = environment.host.disk_watch.create_report(environment.storage);
        self.send_message(environment, Lane::Control, ToPrimary::Disk(disk));
        if let Some(position) = copy.and_then(ShardCopy::get_truncated_position) {
            self.send_message(environment, Lane::Control, ToPrimary::Truncated(position));
        }
        let log = copy.filter(|copy| !copy.is_damaged).map(|&ShardCopy { ref log, commit_index, .. }| {
            let start = primary_position.filter(|start| {
                log.get_position(start.index) == Some(*start)
                    && log.get_bytes_between(start.index, u64::MAX) <= MAX_SUFFIX_BYTES
            });
            let batches = start.into_iter().flat_map(|start| log.iter_batches(start.index));
            let suffix = batches.map(|(batch, _)| batch.clone()).collect();
            IntactLog { position: log.get_last_position(), history: log.history.clone(), commit_index, suffix }
        });
        let lane = if log.as_ref().is_none_or(|log| log.suffix.is_empty()) { Lane::Control } else { Lane::Data };
        let continuity = environment.host.continuity.create_report(environment.context);
        self.send_message(environment, lane, ToPrimary::Log(log, continuity));
    }

    fn receive_batch(&mut self, environment: &mut Environment, copy: &mut ShardCopy<M>, batch: Batch) {
        let (previous_index, is_empty) = (batch.previous.index, batch.iter_entries().next().is_none());
        if previous_index > copy.get_last_index() {
            self.overtaken_index = self.overtaken_index.max(previous_index);
        }
        if is_empty || previous_index < copy.get_last_index() {
            self.is_ack_requested = true;
        } else if self.queued_bytes < MAX_QUEUED_BYTES || previous_index == copy.get_last_index() {
            self.queued_bytes += batch.get_size();
            self.queued_bytes -= self.queued_batches.insert(previous_index, batch).map_or(0, |old| old.get_size());
        }
        self.append_queued_batches(environment, copy);
    }

    fn append_queued_batches(&mut self, environment: &mut Environment, copy: &mut ShardCopy<M>) {
        while let Some(first) = self.queued_batches.first_entry().filter(|first| *first.key() <= copy.get_last_index())
            && (!environment.storage.is_congested() || (self.may_use_headroom && environment.storage.has_headroom()))
        {
            let batch = first.remove();
            self.queued_bytes -= batch.get_size();
            if batch.previous == copy.log.get_last_position()
                && (batch.previous.epoch..=self.epoch).contains(&batch.epoch)
            {
                copy.append_batch(environment.storage, batch);
                environment.host.needs_sync = true;
            }
        }
    }

    fn receive_part(
        &mut self,
        environment: &mut Environment,
        copy: &mut Option<ShardCopy<M>>,
        number: u64,
        part: SnapshotPart,
    ) {
        if copy.is_none() && environment.host.is_evacuating {
            self.snapshot = None;
            return self.send_message(environment, Lane::Data, ToPrimary::NoSpace);
        }
        if let (None, false, &SnapshotPart::DigestRequest { required_space, .. }) =
            (&self.snapshot, self.is_matched, &part)
        {
            if copy.is_none() && !try_reserve_space(environment, self.shard, required_space) {
                return self.send_message(environment, Lane::Data, ToPrimary::NoSpace);
            }
            self.snapshot = Some(Box::new(SnapshotReceiver::new(self.shard, copy.as_ref())));
        }
        let Some(snapshot) = &mut self.snapshot else { return };
        if number == snapshot.part_count && snapshot.handle_part(environment, copy, part).is_none() {
            tracing::warn!(shard = %self.shard, number, "rejected a malformed snapshot part");
            return self.send_log(environment, copy.as_ref(), None);
        }
        self.send_snapshot_ack(environment);
    }

    /// Returns `result` unless a snapshot has waited for it.
    pub fn handle_read(
        &mut self,
        environment: &mut Environment,
        read_id: ReadId,
        result: ReadResult,
    ) -> Option<ReadResult> {
        let Some(snapshot) = self.snapshot.as_mut().filter(|snapshot| snapshot.get_read_id() == Some(read_id)) else {
            return Some(result);
        };
        snapshot.handle_read(environment.storage, result);
        self.send_snapshot_ack(environment);
        None
    }

    fn send_snapshot_ack(&self, environment: &mut Environment) {
        if let Some(snapshot) = self.snapshot.as_ref().filter(|snapshot| snapshot.get_read_id().is_none()) {
            self.send_message(environment, Lane::Data, snapshot.create_ack());
        }
    }

    /// Sends the acknowledgment that is due. Returns whether another one waits for the disk.
    pub fn flush(&mut self, environment: &mut Environment, copy: Option<&mut ShardCopy<M>>) -> bool {
        if let Some(answer_delay) = self.watch.poll_silence(environment.context.now) {
            environment.send_report(ShardReport::Silent { primary: self.primary, answer_delay });
        }
        let Some(copy) = copy.filter(|_| self.is_matched) else { return false };
        self.append_queued_batches(environment, copy);
        if copy.is_damaged {
            self.send_log(environment, None, None);
            return false;
        }
        let (durable_index, received_index) = (copy.poll_durable_index(environment), copy.get_last_index());
        let queued_index = self.queued_batches.keys().next().copied().unwrap_or(u64::MAX);
        let missing_index = std::mem::take(&mut self.overtaken_index).min(queued_index);
        let missing_index = if missing_index > received_index { missing_index } else { 0 };
        let (is_complete, watch) = (copy.is_complete(environment), &environment.host.disk_watch);
        self.is_ack_requested |=
            std::mem::replace(&mut self.announcement_count, watch.announcement_count) != watch.announcement_count;
        // The primary solicits a lost ack only while it waits for one.
        let is_reliable = std::mem::take(&mut self.is_ack_requested)
            || self.last_ack.is_some_and(|last| last.is_complete != is_complete);
        if is_reliable || missing_index > 0 || durable_index > self.last_ack.map_or(0, |last| last.durable_index) {
            let disk = watch.create_report(environment.storage);
            let ack = Ack { durable_index, received_index, missing_index, is_complete, disk };
            self.last_ack = Some(ack);
            self.send_message(
                environment,
                if is_reliable { Lane::Data } else { Lane::Recoverable },
                ToPrimary::Ack(ack),
            );
        }
        durable_index < received_index || queued_index <= received_index || copy.is_completing(environment)
    }

    fn send_message(&self, environment: &mut Environment, lane: Lane, message: ToPrimary) {
        let body = Body::ToPrimary { epoch: self.epoch, round: self.round, message };
        environment.send_message(self.primary, lane, self.shard, body);
    }
}

fn try_reserve_space(environment: &mut Environment, shard: ShardId, required: RequiredSpace) -> bool {
    let (space, reservations) = (environment.storage.get_space(), &mut environment.host.reserved_bytes);
    reservations.remove(&shard);
    let reserved_bytes = reservations.values().copied().fold(0, u64::saturating_add);
    // The running copies may free as much on the same source.
    let gain_bytes = reserved_bytes.saturating_add(space.capacity_bytes / MIN_GAIN_DIVISOR);
    let margin_bytes =
        required.source_free_bytes.map_or(required.margin_bytes, |bytes| bytes.saturating_add(gain_bytes));
    let margin_bytes = margin_bytes.min(space.capacity_bytes / MAX_MARGIN_DIVISOR);
    let has_space =
        required.bytes <= space.get_free_bytes().saturating_sub(reserved_bytes.saturating_add(margin_bytes));
    reservations.extend(has_space.then_some((shard, required.bytes)));
    has_space
}
