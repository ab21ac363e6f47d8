//! Tells a member or an edge which of the messages that it may have kept are deleted.

use crate::Sequence;
use crate::delivery::GroupStatus;
use crate::protocol::Message;
use bytes::Bytes;
use listcast_wire::{Threshold, ThresholdKind};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::borrow::Cow;

/// The length limit of [`Deletions::sequences`].
pub const MAX_LISTED_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::CatchUp, 256, 2);

/// The deleted messages that a peer has yet to acknowledge.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Deletions {
    /// The highest sequences, in ascending order.
    pub sequences: Vec<Sequence>,
    /// 0 if the list is complete. Otherwise it changes with each deletion.
    pub unlisted_version: u64,
}

impl Deletions {
    /// Returns whether the message `sequence` is listed.
    #[inline]
    pub fn contains(&self, sequence: Sequence) -> bool {
        self.sequences.binary_search(&sequence).is_ok()
    }

    /// Returns the sequence up to which a holder of `previous` must drop what it has kept, or 0.
    pub fn find_outdated_sequence(&self, previous: Option<&Self>) -> Sequence {
        let is_changed = ![0, previous.map_or(0, |next| next.unlisted_version)].contains(&self.unlisted_version);
        self.sequences.first().filter(|_| is_changed).map_or(0, |first| first.saturating_sub(1))
    }
}

impl Message {
    /// Makes this a deleted message.
    pub fn erase_payload(&mut self) {
        (self.payload, self.is_deleted) = (Bytes::new(), true);
    }
}

/// The released layout has no field for the deletions, so their numbers follow the purged ranges as pairs that start with
/// 0, which no sequence is. Only protocol version 5 can delete a message. `lost_through` follows the skipped ranges in
/// the same way.
impl Serialize for GroupStatus {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { group, log_index, index_floor, last_sequence, acknowledged, expired_through, .. } = self;
        let (Deletions { sequences, unlisted_version }, mut pairs) = (&self.deletions, Cow::from(&self.purged_ranges));
        if !sequences.is_empty() {
            pairs.to_mut().extend([unlisted_version].into_iter().chain(sequences).map(|&number| (0, number)));
        }
        let mut skipped_pairs = Cow::from(&self.skipped_ranges);
        if self.lost_through > 0 {
            skipped_pairs.to_mut().push((0, self.lost_through));
        }
        (
            group,
            log_index,
            index_floor,
            last_sequence,
            acknowledged,
            expired_through,
            pairs,
            skipped_pairs,
            &self.intervals,
        )
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for GroupStatus {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (
            group,
            log_index,
            index_floor,
            last_sequence,
            acknowledged,
            expired_through,
            pairs,
            skipped_pairs,
            intervals,
        ) = Deserialize::deserialize(deserializer)?;
        let mut purged_ranges: Vec<(Sequence, Sequence)> = pairs;
        let mut numbers = purged_ranges.extract_if(.., |pair| pair.0 == 0).map(|pair| pair.1);
        let deletions = Deletions { unlisted_version: numbers.next().unwrap_or(0), sequences: numbers.collect() };
        let mut skipped_ranges: Vec<(Sequence, Sequence)> = skipped_pairs;
        let lost_through = skipped_ranges.pop_if(|pair| pair.0 == 0).map_or(0, |pair| pair.1);
        Ok(Self {
            group,
            log_index,
            index_floor,
            last_sequence,
            acknowledged,
            expired_through,
            lost_through,
            purged_ranges,
            skipped_ranges,
            intervals,
            deletions,
        })
    }
}
