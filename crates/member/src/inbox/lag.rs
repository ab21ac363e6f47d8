//! Measures the age of the oldest unacknowledged message. Messages carry no time, so each report samples its group's head.

use super::membership::Membership;
use super::table::{Key, MembershipTable};
use listcast_group::Sequence;
use listcast_wire::Time;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// The samples are compacted when their number has doubled, and exceeds this.
const MIN_COMPACTION_LENGTH: usize = 1024;
/// Beyond this number, each group keeps only its oldest time.
const MAX_SAMPLE_COUNT: usize = 1 << 20;
/// A compaction may raise the age of a message by one part in this number.
const PRECISION_DIVISOR: u32 = 8;

/// Says that the messages of a group up to `sequence` were known at `time`.
#[derive(Clone, Copy)]
struct Sample {
    time: Time,
    sequence: Sequence,
    key: u32,
    /// Tells the group from a later one with its key.
    name_hash: u32,
}

/// Oldest first.
#[derive(Default)]
pub(super) struct LagSamples {
    samples: VecDeque<Sample>,
    compacted_length: usize,
}

impl Sample {
    fn is_unacknowledged(&self, table: &MembershipTable) -> bool {
        table.entries.get(self.key as Key).is_some_and(|membership| {
            membership.has_unacknowledged_message(self.sequence) && membership.name.get_hash() as u32 == self.name_hash
        })
    }
}

impl LagSamples {
    /// Returns when the oldest unacknowledged message became known, as of the last [`Self::remove_acknowledged`].
    pub fn get_oldest_time(&self) -> Option<Time> {
        self.samples.front().map(|sample| sample.time)
    }

    #[inline]
    pub fn record_sample(&mut self, now: Time, key: Key, membership: &Membership) {
        if membership.has_unacknowledged_message(membership.head) {
            let name_hash = membership.name.get_hash() as u32;
            self.samples.push_back(Sample { time: now, sequence: membership.head, key: key as u32, name_hash });
        }
    }

    pub fn remove_acknowledged(&mut self, now: Time, table: &MembershipTable) {
        while self.samples.pop_front_if(|sample| !sample.is_unacknowledged(table)).is_some() {}
        self.compacted_length = self.compacted_length.min(self.samples.len());
        if self.samples.len() > MIN_COMPACTION_LENGTH.max(2 * self.compacted_length) {
            self.compact_samples(now, table);
        }
    }

    /// Drops the acknowledged samples behind the oldest one, and merges those of one group that have nearly the same age.
    #[cold]
    fn compact_samples(&mut self, now: Time, table: &MembershipTable) {
        let merges_all = self.compacted_length > MAX_SAMPLE_COUNT;
        let mut last_indexes = FxHashMap::<u32, usize>::default();
        for sample in std::mem::take(&mut self.samples).into_iter().filter(|sample| sample.is_unacknowledged(table)) {
            let previous = last_indexes.get(&sample.key).map(|&index| &mut self.samples[index]);
            match previous
                .filter(|previous| merges_all || (sample.time - previous.time) * PRECISION_DIVISOR <= now - sample.time)
            {
                Some(previous) => previous.sequence = sample.sequence,
                None => {
                    last_indexes.insert(sample.key, self.samples.len());
                    self.samples.push_back(sample);
                }
            }
        }
        self.compacted_length = self.samples.len();
    }
}
