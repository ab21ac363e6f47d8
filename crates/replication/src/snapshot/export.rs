//! A snapshot for a backup: its receiver has no record, and reads all rows separately.

use super::{Item, SnapshotSender};
use crate::copy::ShardCopy;
use crate::message::SnapshotPart;
use crate::{ExportedSnapshot, StateMachine};
use bytes::Bytes;
use listcast_storage::Storage;
use listcast_wire::{Threshold, ThresholdKind, take_decoded};
use std::collections::BTreeMap;

/// The parts in one answer, each of which takes at most one step.
const RESPONSE_PART_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Snapshot, 4, 2);

impl SnapshotSender {
    pub fn for_export<M: StateMachine>(copy: &mut ShardCopy<M>) -> Self {
        let mut sender = Self::new(copy, 0, Default::default());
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

impl ExportedSnapshot {
    /// Decodes the concatenated answers of a session. Returns `None` if `bytes` are malformed.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let mut records = BTreeMap::new();
        loop {
            match take_decoded(&mut bytes).ok()? {
                Item::Record(key, value) if value.is_empty() => _ = records.remove(&key),
                Item::Record(key, value) => _ = records.insert(key, value),
                Item::End(summary) => {
                    let is_valid = bytes.is_empty() && summary.history.is_valid();
                    return is_valid.then_some(Self {
                        header: summary.state_header,
                        records,
                        history: summary.history,
                    });
                }
                Item::KnownRecord(_) | Item::Row(_) | Item::OmittedRows(_) => return None,
            }
        }
    }
}
