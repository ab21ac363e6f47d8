//! The peers that are owed `long_absence`, because the shard has dropped an ended membership that they had not acknowledged.

use super::entry::ClockMillis;
use super::hash_ordered_map::{END_PREFIX, HashPrefix, PREFIX_BITS};
use listcast_directory::ShardId;
use listcast_wire::{PeerId, Threshold, ThresholdKind};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A step of a scan has about this many notices.
const STEP_LENGTH: Threshold<usize> = Threshold::new(ThresholdKind::Scan, 1024, 0);
/// The cursor of a scan is the first bits of a peer ID.
const CURSOR_SHIFT: u32 = u128::BITS - PREFIX_BITS;

/// The peer, and the hash of the first group that has dropped its membership. A split moves the notice with that hash,
/// and so does not copy it.
pub(crate) type NoticeKey = (PeerId, u64);

/// The entry of the latest drop.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct OwedNotice {
    pub log_index: u64,
    pub clock: ClockMillis,
}

#[derive(Default)]
pub(crate) struct Notices {
    records: BTreeMap<NoticeKey, OwedNotice>,
    /// The records that were changed or removed since they were last stored.
    pub(super) dirty_keys: BTreeSet<NoticeKey>,
}

fn get_cursor(peer: PeerId) -> HashPrefix {
    (u128::from_be_bytes(peer.0) >> CURSOR_SHIFT) as HashPrefix
}

impl Notices {
    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn get_notice(&self, key: NoticeKey) -> Option<&OwedNotice> {
        self.records.get(&key)
    }

    pub fn find_notice(&self, peer: PeerId) -> Option<(NoticeKey, OwedNotice)> {
        self.records.range((peer, 0)..=(peer, u64::MAX)).next().map(|(&key, &notice)| (key, notice))
    }

    pub(super) fn record_drop(&mut self, key: NoticeKey, notice: OwedNotice) {
        let key = self.find_notice(key.0).map_or(key, |(earlier_key, _)| earlier_key);
        self.records.insert(key, notice);
        self.dirty_keys.insert(key);
    }

    /// Removes the notice of `peer`, unless it stands for a drop after `log_index`.
    pub(super) fn clear_notice(&mut self, peer: PeerId, log_index: u64) {
        let cleared = self.records.extract_if((peer, 0)..=(peer, u64::MAX), |_, notice| notice.log_index <= log_index);
        self.dirty_keys.extend(cleared.map(|(key, _)| key));
    }

    pub(super) fn restore_record(&mut self, key: NoticeKey, notice: Option<OwedNotice>) {
        match notice {
            Some(notice) => self.records.insert(key, notice),
            None => self.records.remove(&key),
        };
    }

    /// Returns the keys of one step of a scan that starts with `cursor` 0, and the cursor of the next step.
    pub fn list_keys(&self, cursor: HashPrefix) -> (Vec<NoticeKey>, Option<HashPrefix>) {
        let first_peer = PeerId((u128::from(cursor) << CURSOR_SHIFT).to_be_bytes());
        let keys = self.records.range((first_peer, 0)..).map(|(&key, _)| key);
        let last_cursor = keys.clone().nth(STEP_LENGTH.get()).map_or(END_PREFIX, |(peer, _)| get_cursor(peer));
        (
            keys.take_while(|&(peer, _)| get_cursor(peer) <= last_cursor).collect(),
            Some(last_cursor + 1).filter(|&next| next < END_PREFIX),
        )
    }

    pub(super) fn mark_all_dirty(&mut self) {
        self.dirty_keys.extend(self.records.keys());
    }

    /// Removes and returns the notices of `shard`.
    pub(super) fn extract_shard(&mut self, shard: ShardId) -> Self {
        Self {
            records: self.records.extract_if(.., |&(_, hash), _| shard.contains_hash(hash)).collect(),
            dirty_keys: self.dirty_keys.extract_if(.., |&(_, hash)| shard.contains_hash(hash)).collect(),
        }
    }
}
