//! Counts the messages that recipients have yet to acknowledge.

use super::{Group, Recipient};
use listcast_group::Sequence;

impl Group {
    /// Returns a function that counts the stored messages that a recipient is owed. A replaced value is not stored.
    pub fn create_lag_counter(&self) -> impl Fn(&Recipient) -> u64 {
        let compact_sequences: Option<Vec<Sequence>> =
            self.get_compaction().map(|compaction| compaction.sizes.keys().copied().collect());
        move |recipient| {
            let count_messages = |(first, last)| match &compact_sequences {
                Some(sequences) => {
                    (sequences.partition_point(|&next| next <= last) - sequences.partition_point(|&next| next < first))
                        as u64
                }
                None => self.count_sends((first, last)),
            };
            recipient.iter_owed_ranges(0, self.last_sequence).map(count_messages).sum()
        }
    }
}
