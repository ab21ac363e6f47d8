//! The peers that are owed `long_absence`, because the shard has dropped an ended membership that they had not acknowledged.

use super::ShardState;
use super::archive::hash_peer;
use super::entry::ClockMillis;
use super::hash_ordered_map::{END_PREFIX, HashPrefix, PREFIX_BITS};
use listcast_directory::ShardId;
use listcast_wire::{PeerId, Threshold, ThresholdKind};
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet};
use xxhash_rust::xxh3::xxh3_64;

/// A step of a scan has about this many notices.
const STEP_LENGTH: Threshold<usize> = Threshold::new(ThresholdKind::Scan, 1024, 0);
/// With 20,000 folded peers, the filter matches 2% of the others.
const FILTER_BYTES: usize = 32 << 10;
/// The cursor of a scan is the first bits of a peer ID.
const CURSOR_SHIFT: u32 = u128::BITS - PREFIX_BITS;

/// The peer, and the hash of the first group that has dropped its membership. A split moves the notice with that hash,
/// and so does not copy it.
pub(crate) type NoticeKey = (PeerId, u64);

/// The entry of the latest drop. With `log_index` 0, it says that a peer which [`FoldedNotices`] matches is owed nothing.
#[derive(Clone, Copy, Encode, Decode)]
pub(crate) struct OwedNotice {
    #[n(0)]
    pub log_index: u64,
    #[n(1)]
    pub clock: ClockMillis,
}

/// A Bloom filter of the absent peers whose records were dropped to make room, or whose archived recipients were lost. It
/// may also match others, which then get one needless notice.
#[derive(Clone, Default, Encode, Decode)]
pub(crate) struct FoldedNotices {
    #[cbor(n(0), with = "minicbor::bytes")]
    bits: Vec<u8>,
    /// No folded drop is later.
    #[n(1)]
    clock: ClockMillis,
}

/// Returns the byte offset and the mask of each bit of a peer in the filter. A locator has only `peer_hash`.
fn get_filter_bits(peer_hash: u32) -> [(usize, u8); 2] {
    let hash = xxh3_64(&peer_hash.to_le_bytes());
    [hash as u32, (hash >> 32) as u32].map(|bit| (bit as usize / 8 % FILTER_BYTES, 1 << (bit % 8)))
}

impl FoldedNotices {
    fn matches_peer(&self, peer: PeerId) -> bool {
        let has_bit = |(offset, mask): (usize, u8)| self.bits.get(offset).is_some_and(|byte| byte & mask != 0);
        get_filter_bits(hash_peer(peer)).into_iter().all(has_bit)
    }

    fn insert_peer(&mut self, peer_hash: u32, clock: ClockMillis) {
        self.bits.resize(FILTER_BYTES, 0);
        self.clock = self.clock.max(clock);
        get_filter_bits(peer_hash).into_iter().for_each(|(offset, mask)| self.bits[offset] |= mask);
    }
}

impl ShardState {
    /// Returns whether `peer` may be owed a notice that only the filter knows of.
    pub fn has_folded_notice(&self, peer: PeerId) -> bool {
        self.header.folded_notices.as_ref().is_some_and(|folded| folded.matches_peer(peer))
            && self.notices.find_record(peer).is_none()
    }

    /// Removes the notice of `peer`, unless it stands for a drop after `log_index`. `u64::MAX` leaves no record.
    pub(super) fn clear_notice(&mut self, peer: PeerId, log_index: u64) {
        let Some((key, _)) = self.notices.find_record(peer).filter(|(_, notice)| notice.log_index <= log_index) else {
            return;
        };
        self.notices.set_record(key, None);
        if log_index < u64::MAX && self.has_folded_notice(peer) {
            self.notices.set_record(key, Some(OwedNotice { log_index: 0, clock: 0 }));
        }
    }

    pub(super) fn fold_notice(&mut self, peer: PeerId) {
        let Some((key, notice)) = self.notices.find_record(peer) else { return };
        self.notices.set_record(key, None);
        self.header.folded_notices.get_or_insert_default().insert_peer(hash_peer(peer), notice.clock);
    }

    /// Owes a notice to each peer with one of `peer_hashes`, whose recipient the entry at `log_index` has forgotten.
    pub(super) fn record_lost_recipients(&mut self, peer_hashes: BTreeSet<u32>, log_index: u64) {
        let clock = self.header.clock;
        peer_hashes
            .iter()
            .for_each(|&hash| self.header.folded_notices.get_or_insert_default().insert_peer(hash, clock));
        // A record overrides the filter.
        let keys = self.notices.records.keys().filter(|(peer, _)| peer_hashes.contains(&hash_peer(*peer)));
        for key in keys.copied().collect::<Vec<_>>() {
            self.notices.set_record(key, Some(OwedNotice { log_index, clock }));
        }
    }

    pub(super) fn unfold_notice(&mut self, peer: PeerId, log_index: u64) {
        if let Some(folded) = self.header.folded_notices.as_ref().filter(|_| self.has_folded_notice(peer)) {
            let key = (peer, *self.shard.get_hash_range().start());
            self.notices.set_record(key, Some(OwedNotice { log_index, clock: folded.clock }));
        }
    }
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
        self.find_record(peer).filter(|(_, notice)| notice.log_index > 0)
    }

    pub fn find_record(&self, peer: PeerId) -> Option<(NoticeKey, OwedNotice)> {
        self.records.range((peer, 0)..=(peer, u64::MAX)).next().map(|(&key, &notice)| (key, notice))
    }

    pub(super) fn record_drop(&mut self, key: NoticeKey, notice: OwedNotice) {
        self.set_record(self.find_record(key.0).map_or(key, |(earlier_key, _)| earlier_key), Some(notice));
    }

    fn set_record(&mut self, key: NoticeKey, notice: Option<OwedNotice>) {
        self.restore_record(key, notice);
        self.dirty_keys.insert(key);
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
