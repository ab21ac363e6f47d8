//! Expires rows by their log index. A generation is the entries of a quarter of a retention period.

use super::entry::{ClockMillis, EarlierKeys, MAX_COUNTER};
use listcast_group::Sequence;
use minicbor::{Decode, Encode};
use std::collections::VecDeque;

/// After this many retention periods, an ended membership and a deleted name are forgotten, and an absent member is dormant.
pub(crate) const NOTICE_PERIOD_COUNT: u64 = 7;
/// Generations are numbered modulo this. More could only exist after the retention period has grown.
pub(super) const MAX_GENERATION_COUNT: u8 = 63;

#[derive(Clone, Default, Encode, Decode)]
struct Generation {
    #[n(0)]
    number: u8,
    #[n(1)]
    start_index: u64,
    #[n(2)]
    start_clock: ClockMillis,
    /// The highest last sequence, and the row size, of the names that it has retired and that are not yet folded.
    #[n(3)]
    max_retired_sequence: Sequence,
    #[n(4)]
    name_bytes: u64,
}

#[derive(Clone, Default, Encode, Decode)]
pub(crate) struct Generations {
    /// Oldest first.
    #[n(0)]
    ended: VecDeque<Generation>,
    #[n(1)]
    current: Generation,
    /// The rows of idempotency keys with a lower index have expired.
    #[n(2)]
    pub first_key_index: u64,
    /// The deleted names with a lower index are folded into `sequence_floor`.
    #[n(3)]
    pub first_name_index: u64,
    /// A name that has no row starts after this sequence.
    #[n(4)]
    pub sequence_floor: Sequence,
    /// One more than the index of the newest idempotency key, and of the newest deleted name or ended membership.
    #[n(5)]
    key_end_index: u64,
    #[n(6)]
    notice_end_index: u64,
}

impl Generations {
    fn iter_all(&self) -> impl Iterator<Item = &Generation> {
        self.ended.iter().chain([&self.current])
    }

    pub(super) fn is_valid(&self) -> bool {
        self.sequence_floor < MAX_COUNTER
            && self.ended.len() < MAX_GENERATION_COUNT.into()
            && self.iter_all().all(|next| {
                next.number < MAX_GENERATION_COUNT
                    && next.start_clock.max(next.max_retired_sequence).max(next.name_bytes) < MAX_COUNTER
            })
    }

    /// Returns the index below which a leave is older than [`NOTICE_PERIOD_COUNT`] periods.
    pub fn get_first_notice_index(&self) -> u64 {
        self.ended.front().unwrap_or(&self.current).start_index
    }

    /// Returns the clock before which a gap is older than [`NOTICE_PERIOD_COUNT`] periods.
    pub fn get_first_notice_clock(&self) -> ClockMillis {
        self.ended.front().unwrap_or(&self.current).start_clock
    }

    /// Returns the numbers that no generation has now, as a bit mask.
    pub fn get_dropped_mask(&self) -> u64 {
        self.iter_all().fold(u64::MAX, |mask, generation| mask & !(1 << generation.number))
    }

    pub fn get_max_retired_sequence(&self) -> Sequence {
        self.iter_all().map(|generation| generation.max_retired_sequence).fold(self.sequence_floor, Sequence::max)
    }

    /// Returns the size of the rows that [`Self::fold_names`] would free.
    pub fn get_name_bytes(&self) -> u64 {
        self.iter_all().map(|generation| generation.name_bytes).sum()
    }

    /// Returns whether a row waits for the clock.
    pub fn has_expiring_rows(&self) -> bool {
        self.key_end_index > self.first_key_index || self.notice_end_index > self.get_first_notice_index()
    }

    /// Returns the first and last index of the live rows of the keys that [`Self::record_key`] has seen.
    pub fn get_key_indexes(&self) -> Option<(u64, u64)> {
        (self.key_end_index > self.first_key_index).then(|| (self.first_key_index, self.key_end_index - 1))
    }

    /// Divides [`Self::get_key_indexes`] by generation. Each `key_count` is 0, and the last `last_clock` is unbounded.
    pub fn iter_earlier_keys(&self) -> impl Iterator<Item = EarlierKeys> {
        let ends =
            self.iter_all().skip(1).map(|next| (next.start_index, next.start_clock)).chain([(u64::MAX, u64::MAX)]);
        self.iter_all().zip(ends).filter_map(|(generation, (end_index, last_clock))| {
            let first_index = generation.start_index.max(self.first_key_index);
            let last_index = end_index.min(self.key_end_index).checked_sub(1)?;
            (first_index <= last_index).then_some(EarlierKeys { first_index, last_index, last_clock, key_count: 0 })
        })
    }

    /// Records a key from before the upgrade. Each group records its later ones.
    pub fn record_key(&mut self, index: u64) {
        self.key_end_index = index + 1;
    }

    pub fn record_name(&mut self, index: u64, last_sequence: Sequence, row_bytes: usize) {
        self.current.max_retired_sequence = self.current.max_retired_sequence.max(last_sequence);
        self.current.name_bytes += row_bytes as u64;
        self.notice_end_index = index + 1;
    }

    /// Records the row of an ended membership that the entry at `index` has put. Returns the number of the generation
    /// that has the later of `leave_index` and `gap_clock`.
    pub(super) fn record_notice(&mut self, index: u64, leave_index: u64, gap_clock: ClockMillis) -> u8 {
        self.notice_end_index = index + 1;
        let started =
            self.iter_all().take_while(|next| next.start_index <= leave_index || next.start_clock <= gap_clock);
        started.last().or(self.ended.front()).unwrap_or(&self.current).number
    }

    pub(super) fn fold_names(&mut self, index: u64) {
        (self.sequence_floor, self.first_name_index) = (self.get_max_retired_sequence(), index);
        self.ended.iter_mut().chain([&mut self.current]).for_each(|generation| generation.name_bytes = 0);
    }

    /// Applies the tick at `index`. Returns the numbers of the generations that it drops, as a bit mask.
    pub(super) fn advance_clock(&mut self, index: u64, clock: ClockMillis, retention_millis: u64) -> u64 {
        if self.current.start_clock + retention_millis / 4 <= clock
            && self.ended.len() + 1 < MAX_GENERATION_COUNT.into()
        {
            let number = (self.current.number + 1) % MAX_GENERATION_COUNT;
            let next = Generation { number, start_index: index, start_clock: clock, ..Generation::default() };
            self.ended.push_back(std::mem::replace(&mut self.current, next));
        }
        let old_generations = self.iter_all().take_while(|next| next.start_clock + retention_millis < clock);
        self.first_key_index = old_generations.map(|next| next.start_index).fold(self.first_key_index, u64::max);
        let mut dropped_mask = 0;
        while self.ended.get(1).unwrap_or(&self.current).start_clock + NOTICE_PERIOD_COUNT * retention_millis < clock
            && let Some(dropped) = self.ended.pop_front()
        {
            self.sequence_floor = self.sequence_floor.max(dropped.max_retired_sequence);
            dropped_mask |= 1 << dropped.number;
        }
        self.first_name_index = self.first_name_index.max(self.get_first_notice_index());
        dropped_mask
    }
}
