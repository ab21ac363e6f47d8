//! The receiving end of replication: answers probes, appends entries, installs whole copies and acknowledges.

use crate::disk::Disk;
use crate::message::{Body, ToBackup, ToPrimary, TransferPart};
use crate::outbox::Environment;
use crate::state::copy::ShardCopy;
use crate::state::entry::Entry;
use crate::transfer::IncomingTransfer;
use bytes::Bytes;
use listcast_directory::{Context, Epoch, LogPosition, ShardId};
use listcast_storage::Partition;
use listcast_wire::{Endpoint, Lane, decode};

/// A replica's relation to the primary of one epoch.
pub(crate) struct Backup {
    pub primary: Endpoint,
    shard: ShardId,
    epoch: Epoch,
    /// The newest round that the primary has started.
    round: u64,
    pub incoming: Option<IncomingTransfer>,
    /// Whether an append of this round has shown that the log is a prefix of the primary's.
    is_matched: bool,
    /// The durable index that the primary was last told.
    acked_index: u64,
    /// Whether to acknowledge even without progress.
    is_ack_requested: bool,
}

/// Returns the end of the log, unless it is absent or damaged.
pub(crate) fn get_intact_position(copy: Option<&ShardCopy>) -> Option<LogPosition> {
    copy.filter(|copy| !copy.is_damaged).map(|copy| copy.log.get_last_position())
}

impl Backup {
    pub fn new(primary: Endpoint, shard: ShardId, epoch: Epoch) -> Self {
        Self {
            primary,
            shard,
            epoch,
            round: 0,
            incoming: None,
            is_matched: false,
            acked_index: 0,
            is_ack_requested: false,
        }
    }

    /// Starts `round` if it is new. Returns false if it is over.
    pub fn enter_round(&mut self, round: u64) -> bool {
        if round > self.round {
            self.abort_transfer();
            *self = Self { round, ..Self::new(self.primary, self.shard, self.epoch) };
        }
        round == self.round
    }

    pub fn abort_transfer(&mut self) {
        self.incoming = None;
        self.is_matched = false;
    }

    pub fn handle_message(
        &mut self,
        context: &Context,
        environment: &mut Environment,
        copy: &mut Option<ShardCopy>,
        message: ToBackup,
    ) {
        let disk = &mut environment.disk;
        let accepted = match message {
            ToBackup::Probe | ToBackup::Release => None,
            ToBackup::Append { previous, entries, trim_index } => {
                self.append_entries(disk, copy, previous, entries, trim_index)
            }
            ToBackup::Transfer { number, part } => self.receive_part(context, disk, number, part),
        };
        if accepted.is_none() {
            self.abort_transfer();
            let position = ToPrimary::Position(get_intact_position(copy.as_ref()));
            self.send_to_primary(environment, Lane::Control, position);
        } else if let Some(mut whole) = self.incoming.as_mut().and_then(IncomingTransfer::take_whole_copy) {
            whole.persist_by_checkpoint(disk);
            whole.delete(disk);
            whole.mark_all_dirty();
            for row in whole.incoming_rows.take().into_iter().flatten() {
                disk.storage.put_row(&row.key, row.index, &row.value);
            }
            *copy = Some(whole);
            self.is_matched = true;
            self.incoming = None;
            environment.statistics.installed_copy_count += 1;
        }
    }

    fn append_entries(
        &mut self,
        disk: &mut Disk,
        own_copy: &mut Option<ShardCopy>,
        previous: LogPosition,
        entries: Vec<Bytes>,
        trim_index: u64,
    ) -> Option<()> {
        let is_incoming = self.incoming.is_some();
        let copy = self.incoming.as_mut().map_or(own_copy, |transfer| &mut transfer.copy);
        let last = get_intact_position(copy.as_ref())?;
        let copy = copy.as_mut()?;
        // Only this primary writes entries of this epoch, so a log that has one is a prefix of the primary's.
        if last != previous && (last.epoch != self.epoch || last.index < previous.index) {
            return None;
        }
        let new_entries = entries.into_iter().skip((last.index - previous.index) as usize);
        for bytes in new_entries {
            let entry: Entry = decode(&bytes).ok()?;
            if is_incoming {
                copy.apply_entry(&mut *disk.storage, entry, bytes)
            } else {
                copy.append_entry(disk, entry, bytes)
            }
        }
        copy.log.trim_through(trim_index);
        disk.needs_sync |= !is_incoming;
        self.is_matched = true;
        self.is_ack_requested |= is_incoming || copy.log.get_last_index() == last.index;
        Some(())
    }

    fn receive_part(&mut self, context: &Context, disk: &mut Disk, number: u64, part: TransferPart) -> Option<()> {
        if number == 0 && !self.is_matched {
            self.incoming.get_or_insert_default();
        }
        let transfer = self.incoming.as_mut().filter(|transfer| transfer.part_count == number)?;
        transfer.handle_part(context, disk, self.shard, part)
    }

    /// Sends the acknowledgments that are due. Returns whether another one waits for the disk.
    pub fn flush(&mut self, environment: &mut Environment, copy: &mut Option<ShardCopy>) -> bool {
        let (durable_index, received_index, is_waiting) = match (&mut self.incoming, copy) {
            (Some(transfer), _) => {
                let received_index = transfer.copy.as_ref().map_or(0, |copy| copy.log.get_last_index());
                if transfer.acked_count < transfer.part_count {
                    transfer.acked_count = transfer.part_count;
                    let message = ToPrimary::TransferAck { part_count: transfer.part_count };
                    self.send_to_primary(environment, Lane::Data, message);
                }
                (0, received_index, false)
            }
            (None, Some(copy)) if self.is_matched => {
                let durable_index = copy.poll_durable_index(&environment.disk);
                (durable_index, durable_index, durable_index < copy.log.get_last_index())
            }
            (None, _) => return false,
        };
        if std::mem::take(&mut self.is_ack_requested) || durable_index > self.acked_index {
            self.acked_index = durable_index;
            self.send_to_primary(environment, Lane::Unreliable, ToPrimary::Ack { durable_index, received_index });
        }
        is_waiting
    }

    fn send_to_primary(&self, environment: &mut Environment, lane: Lane, message: ToPrimary) {
        let body = Body::ToPrimary { round: self.round, message };
        environment.send_to_replica(self.primary, lane, self.shard, self.epoch, body);
    }
}
