//! Counts the messages that recipients have yet to acknowledge.

use super::{Group, Recipient};
use listcast_group::Sequence;

impl Group {
    /// Returns the size of the retained messages that an archived recipient, or one that is not live, is owed.
    pub fn measure_absent_backlog(&self, directory: &listcast_directory::Directory) -> u64 {
        if self.get_sizes().message_count == 0 {
            return 0;
        }
        let absent = self.iter_recipients().filter(|recipient| recipient.find_live_endpoint(directory).is_none());
        let owed = absent.flat_map(|recipient| recipient.iter_owed_ranges(0, self.last_sequence));
        let measure_range = |(first, last)| {
            let values = self.get_compaction().into_iter().flat_map(|compaction| compaction.sizes.range(first..=last));
            let sends = self.backlog.iter_parts((first, last)).map(|part| part.byte_count);
            values.map(|(_, &size)| u64::from(size)).chain(sends).sum::<u64>()
        };
        let ranges = itertools::Itertools::sorted_unstable(owed.chain(self.iter_held_ranges()));
        let skip_counted = |counted_through: &mut Sequence, (first, last): (Sequence, Sequence)| {
            let first = first.max(counted_through.saturating_add(1));
            *counted_through = last.max(*counted_through);
            Some((first <= last).then_some((first, last)))
        };
        ranges.scan(0, skip_counted).flatten().map(measure_range).sum()
    }

    /// Returns a function that counts the stored messages that a recipient is owed. A replaced value is not stored.
    pub fn create_lag_counter(&self) -> impl Fn(&Recipient) -> u64 {
        let keyed =
            Vec::from_iter(self.get_compaction().iter().flat_map(|compaction| compaction.sizes.keys().copied()));
        move |recipient| {
            let count_messages = |(first, last)| {
                let keyed_count =
                    keyed.partition_point(|&next| next <= last) - keyed.partition_point(|&next| next < first);
                keyed_count as u64
                    + self.backlog.iter_parts((first, last)).map(|part| part.count_messages()).sum::<u64>()
            };
            recipient.iter_owed_ranges(0, self.last_sequence).map(count_messages).sum()
        }
    }
}
