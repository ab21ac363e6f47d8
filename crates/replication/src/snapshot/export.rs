//! A snapshot for a backup: its receiver reads all rows separately.

use super::{Item, SnapshotSender, compute_digest};
use crate::copy::ShardCopy;
use crate::message::SnapshotPart;
use crate::{ExportedSnapshot, KnownRecords, StateMachine};
use bytes::Bytes;
use listcast_storage::Storage;
use listcast_wire::{Threshold, ThresholdKind, take_decoded};
use std::collections::BTreeMap;

/// The parts in one answer, each of which takes at most one step.
const RESPONSE_PART_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Snapshot, 4, 2);

impl SnapshotSender {
    pub fn for_export<M: StateMachine>(copy: &mut ShardCopy<M>, seed: u64) -> Self {
        let mut sender = Self::new(copy, seed, Default::default());
        sender.min_omitted_index = u64::MAX;
        sender
    }

    /// Returns the next encoded items. They are the last if [`Self::is_installed`] holds afterwards.
    pub fn take_exported_bytes<M: StateMachine>(
        &mut self,
        storage: &mut dyn Storage,
        copy: &mut ShardCopy<M>,
    ) -> Bytes {
        let mut items = Vec::new();
        for _ in 0..RESPONSE_PART_COUNT.get() {
            let Some((number, part)) = self.poll_part(storage, copy) else { break };
            self.handle_ack(number + 1, Vec::new(), false);
            if let SnapshotPart::Items { bytes, .. } = part {
                items.extend_from_slice(&bytes);
            }
        }
        items.into()
    }
}

impl KnownRecords {
    /// Returns the digests for a session with `seed`.
    pub fn list_digests(&self, seed: u64) -> Vec<[u8; 8]> {
        self.records.iter().map(|(key, value)| compute_digest(seed, key, value)).collect()
    }

    /// Takes the concatenated answers of a session, whose digests were those of these records, if it had any. If they are
    /// a whole snapshot, returns it, and keeps exactly its records. Otherwise adds the records that they have.
    pub fn apply_snapshot(&mut self, mut bytes: &[u8]) -> Option<ExportedSnapshot> {
        let (known_records, mut records) = (Vec::from_iter(&self.records), BTreeMap::new());
        while let Ok(item) = take_decoded(&mut bytes) {
            match item {
                Item::Record(key, value) if value.is_empty() => _ = records.remove(&key),
                Item::Record(key, value) => _ = records.insert(key, value),
                Item::KnownRecord(ordinal) if let Some(&(key, value)) = known_records.get(ordinal) => {
                    records.insert(key.clone(), value.clone());
                }
                Item::End(summary) if bytes.is_empty() && summary.history.is_valid() => {
                    self.records = records;
                    return Some(ExportedSnapshot { header: summary.state_header, history: summary.history });
                }
                Item::KnownRecord(_) | Item::End(_) | Item::Row(_) | Item::OmittedRows(_) => {
                    break;
                }
            }
        }
        self.records.append(&mut records);
        None
    }
}
