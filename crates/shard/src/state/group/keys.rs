//! Which rows of idempotency keys a name has, and their age and size, in memory that does not grow with their number.

use super::{CLOCK_PRECISION_MILLIS, Group, Lifecycle, Recipient};
use crate::state::Header;
use crate::state::entry::{ClockMillis, EarlierKeys};
use crate::state::key_extents::{Bucket, BucketSet};
use crate::state::rows::IndexedSend;
use listcast_replication::IMPORTED_ROW_INDEX;
use minicbor::{Decode, Decoder, Encode};

/// What an idempotency key adds to its name's share of the disk.
pub(crate) const KEY_ROW_BYTES: u64 = 40;
/// Past it, the two that are closest in time are merged, so the keys of the earlier one expire later.
const MAX_SPAN_COUNT: usize = 16;

/// The group of a name that has saved a send with an idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum KeyOrigin {
    LastGroup,
    Predecessor,
    /// An earlier release has not recorded whether the name was deleted after the send.
    Unknown,
}

/// The keys that a range of entries has saved, within about a quarter of their period.
#[derive(Clone, Copy, Encode, Decode)]
struct KeySpan {
    #[n(0)]
    first_index: u64,
    #[n(1)]
    last_index: u64,
    #[n(2)]
    first_clock: ClockMillis,
    #[n(3)]
    last_clock: ClockMillis,
    #[n(4)]
    key_count: u64,
    /// Present once the name has a later group: the `retention_ms` of the keys' own group, or 0.
    #[n(5)]
    predecessor_millis: Option<u64>,
    /// Its rows hold sends of deleted groups whose keys last until this clock.
    #[n(6)]
    min_expiry_clock: ClockMillis,
    /// Includes the buckets that have its sealed keys.
    #[n(7)]
    buckets: Option<BucketSet>,
}

/// In the order of their indexes.
#[derive(Clone, Default, Encode, Decode)]
#[cbor(transparent)]
pub(super) struct KeySpans(#[cbor(decode_with = "decode_key_spans")] Box<[KeySpan]>);

fn decode_key_spans<C>(decoder: &mut Decoder, _: &mut C) -> Result<Box<[KeySpan]>, minicbor::decode::Error> {
    decoder.array_iter()?.collect()
}

impl KeySpans {
    fn update_spans(&mut self, change: impl FnOnce(&mut Vec<KeySpan>)) {
        let mut spans = std::mem::take(&mut self.0).into_vec();
        change(&mut spans);
        self.0 = spans.into();
    }

    fn push_span(&mut self, span: KeySpan) {
        self.update_spans(|spans| {
            spans.push(span);
            let can_merge = |&index: &usize| {
                spans[index - 1].predecessor_millis.is_some() == spans[index].predecessor_millis.is_some()
            };
            let get_duration = |&index: &usize| spans[index].last_clock.saturating_sub(spans[index - 1].first_clock);
            if spans.len() > MAX_SPAN_COUNT
                && let Some(index) = (1..spans.len()).filter(can_merge).min_by_key(get_duration)
            {
                let (later, earlier) = (spans.remove(index), &mut spans[index - 1]);
                (earlier.last_index, earlier.last_clock) = (later.last_index, later.last_clock.max(earlier.last_clock));
                earlier.key_count = earlier.key_count.saturating_add(later.key_count);
                earlier.predecessor_millis = earlier.predecessor_millis.max(later.predecessor_millis);
                earlier.min_expiry_clock = earlier.min_expiry_clock.max(later.min_expiry_clock);
                earlier.buckets = BucketSet::merge_sets(earlier.buckets, later.buckets);
            }
        });
    }

    pub fn get_byte_count(&self) -> u64 {
        self.0.iter().map(|span| span.key_count).fold(0, u64::saturating_add).saturating_mul(KEY_ROW_BYTES)
    }
}

impl KeySpan {
    fn new((first_index, last_index): (u64, u64), clock: ClockMillis) -> Self {
        Self {
            first_index,
            last_index,
            first_clock: clock,
            last_clock: clock,
            key_count: 1,
            predecessor_millis: None,
            min_expiry_clock: 0,
            buckets: None,
        }
    }

    fn overlaps_indexes(&self, (first_index, last_index): (u64, u64)) -> bool {
        self.first_index <= last_index && first_index <= self.last_index
    }

    /// Returns the longer of the cluster's period and that of the keys' group. `group_millis` is that of the last group.
    fn get_period_millis(&self, group_millis: u64, header: &Header) -> u64 {
        self.predecessor_millis.unwrap_or(group_millis).max(header.retention_millis)
    }

    fn is_expired(&self, group_millis: u64, header: &Header) -> bool {
        let age_millis = header.clock.saturating_sub(self.last_clock).saturating_sub(CLOCK_PRECISION_MILLIS);
        age_millis > self.get_period_millis(group_millis, header) && header.clock > self.min_expiry_clock
    }
}

impl Group {
    fn get_own_retention_millis(&self) -> u64 {
        self.get_settings().retention_ms.unwrap_or(0)
    }

    /// Returns whether the row of a key of this name, which the entry at `index` put, is live.
    pub(in crate::state) fn has_key_row(&self, index: u64) -> bool {
        self.has_key_rows((index, index))
    }

    /// The same for any entry from the first to the last of `indexes`.
    pub(in crate::state) fn has_key_rows(&self, indexes: (u64, u64)) -> bool {
        self.keys.0.iter().any(|span| span.overlaps_indexes(indexes))
    }

    /// Returns the ranges of indexes of the last group's unexpired keys. A later send may replace those of a predecessor.
    pub(in crate::state) fn iter_own_key_spans(&self) -> impl Iterator<Item = (u64, u64)> {
        let spans = self.keys.0.iter().filter(|span| span.predecessor_millis.is_none());
        spans.map(|span| (span.first_index, span.last_index))
    }

    /// Records that `bucket` has keys from the first to the last of `indexes`.
    pub(in crate::state) fn record_bucket(&mut self, indexes: (u64, u64), bucket: Bucket) {
        for span in self.keys.0.iter_mut().filter(|span| span.overlaps_indexes(indexes)) {
            span.buckets = BucketSet::merge_sets(span.buckets, Some(BucketSet::from_bucket(bucket)));
        }
    }

    /// Returns a set that includes the buckets with unexpired keys of this name, if there are any.
    pub(in crate::state) fn find_sealed_buckets(&self) -> Option<BucketSet> {
        self.keys.0.iter().map(|span| span.buckets).fold(None, BucketSet::merge_sets)
    }

    /// Returns whether the group has its own period, and may have keys from before the upgrade that it has no span for.
    /// Those would expire with their generation.
    pub(in crate::state) fn lacks_earlier_keys(&self, header: &Header) -> bool {
        header.is_upgraded()
            && self.get_settings().retention_ms.is_some()
            && header.generations.get_key_indexes().is_some_and(|(_, last_index)| !self.has_key_row(last_index))
    }

    /// Returns whether an earlier release has stored the group's creation.
    pub(in crate::state) fn predates_upgrade(&self) -> bool {
        self.first_sequence == 0
    }

    /// Returns which group of the name has saved `send`.
    pub fn find_key_origin(&self, (send, row_index): IndexedSend, header: &Header) -> KeyOrigin {
        let inherited_sequence = self.get_inherited_sequence();
        if send.sequence <= inherited_sequence {
            // The conversion of release 0.1.0 records a predecessor wherever there may have been one.
            let is_certain = !self.predates_upgrade() || (row_index != IMPORTED_ROW_INDEX && !send.is_renewed);
            return if is_certain { KeyOrigin::Predecessor } else { KeyOrigin::Unknown };
        }
        // A deletion ends the history and every membership, and leaves its retained messages to a predecessor. That of
        // release 0.1.0 did not if format version 2 has converted it, whose keys then have no digest.
        let is_certain = !self.predates_upgrade()
            || header.upgrade_index.is_some_and(|index| row_index > index && !send.is_renewed)
            || self.lifecycle != Lifecycle::Live
            || self.get_history_start().is_some_and(|after| after < send.sequence)
            || (send.digest.is_some() && self.iter_retained(inherited_sequence, send.sequence).next().is_some())
            || self
                .iter_members()
                .filter_map(Recipient::get_open_interval)
                .any(|open| open.first_sequence <= send.sequence);
        if is_certain { KeyOrigin::LastGroup } else { KeyOrigin::Unknown }
    }

    /// Clears what format version 2 did not store.
    #[cfg(test)]
    pub(in crate::state) fn clear_version_3_fields(&mut self) {
        self.extras.iter_mut().for_each(|extras| extras.last_archived_sequence = 0);
    }

    /// Must follow the upgrade, and each change of the settings.
    pub(in crate::state) fn record_earlier_keys(&mut self, header: &Header) {
        if let Some(indexes) = header.generations.get_key_indexes().filter(|_| self.lacks_earlier_keys(header)) {
            self.keys.update_spans(|spans| spans.insert(0, KeySpan::new(indexes, header.clock)));
        }
    }

    fn iter_earlier_spans(&mut self, header: &Header) -> impl Iterator<Item = &mut KeySpan> {
        self.keys.0.iter_mut().filter(|span| Some(span.first_index) < header.upgrade_index)
    }

    /// Adds `keys` to the size. They expire with their generations, unless [`Self::record_earlier_keys`] has covered them.
    pub(in crate::state) fn add_earlier_keys(&mut self, keys: &[EarlierKeys], header: &Header) {
        if let Some(span) = self.iter_earlier_spans(header).next() {
            let key_count = keys.iter().map(|next| next.key_count).fold(0, u64::saturating_add);
            span.key_count = span.key_count.saturating_add(key_count.saturating_sub(1));
            return;
        }
        let mut earlier = KeySpans::default();
        for &EarlierKeys { first_index, last_index, last_clock, key_count } in keys {
            earlier.push_span(KeySpan {
                key_count,
                ..KeySpan::new((first_index, last_index), last_clock.min(header.clock))
            });
        }
        self.keys.update_spans(|spans| _ = spans.splice(..0, earlier.0));
    }

    /// Records that the entry at `index` has replaced the key's row from `row_index`.
    pub(in crate::state) fn renew_key(&mut self, row_index: u64, index: u64, header: &Header) {
        self.record_key(index, header);
        if let Some(span) =
            self.keys.0.iter_mut().find(|span| (span.first_index..=span.last_index).contains(&row_index))
        {
            // A span from before the upgrade may have uncounted keys, for which it must keep the group in memory.
            let min_count = u64::from(Some(span.first_index) < header.upgrade_index);
            span.key_count = span.key_count.saturating_sub(1).max(min_count);
        }
    }

    /// Records the key that the entry at `index` has saved.
    pub(in crate::state) fn record_key(&mut self, index: u64, header: &Header) {
        let (clock, group_millis) = (header.clock, self.get_own_retention_millis());
        match self.keys.0.last_mut() {
            Some(span)
                if span.predecessor_millis.is_none()
                    && clock.saturating_sub(span.first_clock) <= span.get_period_millis(group_millis, header) / 4 =>
            {
                (span.last_index, span.last_clock) = (index, clock);
                span.key_count = span.key_count.saturating_add(1);
            }
            _ => self.keys.push_span(KeySpan::new((index, index), clock)),
        }
    }

    /// Makes the newest key's row last as long as the predecessor's key from the entry at `key_index`, which it holds.
    pub(in crate::state) fn extend_last_key_span(&mut self, key_index: u64) {
        let mut spans = self.keys.0.iter().copied();
        if let Some(span) = spans.find(|span| (span.first_index..=span.last_index).contains(&key_index))
            && let Some(last_span) = self.keys.0.last_mut()
        {
            let period_millis = span.predecessor_millis.unwrap_or(0).saturating_add(CLOCK_PRECISION_MILLIS);
            last_span.min_expiry_clock = last_span.min_expiry_clock.max(span.last_clock.saturating_add(period_millis));
        }
    }

    /// Gives the keys the period of the deleted group for good. Must precede the settings of its successor.
    pub(super) fn record_predecessor_keys(&mut self) {
        let group_millis = self.get_own_retention_millis();
        self.keys.0.iter_mut().for_each(|span| _ = span.predecessor_millis.get_or_insert(group_millis));
    }

    pub fn has_expired_keys(&self, header: &Header) -> bool {
        self.keys.0.iter().any(|span| span.is_expired(self.get_own_retention_millis(), header))
    }

    pub(in crate::state) fn expire_keys(&mut self, header: &Header) {
        let group_millis = self.get_own_retention_millis();
        self.keys.update_spans(|spans| spans.retain(|span| !span.is_expired(group_millis, header)));
    }

    /// Returns whether [`Self::purge_keys`] would drop a key.
    pub fn has_purgeable_keys(&self) -> bool {
        self.keys.0.iter().any(|span| self.lifecycle != Lifecycle::Live || span.predecessor_millis.is_some())
    }

    /// Drops the keys of the name's deleted groups. Those of a live group stay, or it would save a retry again.
    pub(in crate::state) fn purge_keys(&mut self) {
        let is_live = self.lifecycle == Lifecycle::Live;
        self.keys.update_spans(|spans| spans.retain(|span| is_live && span.predecessor_millis.is_none()));
    }
}
