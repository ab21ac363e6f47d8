//! Counts the messages that recipients have yet to acknowledge.

use super::{Group, Recipient};
use crate::state::Header;
use listcast_group::Sequence;

/// The search for one member takes about as long as this many steps of a scan.
const VISITS_PER_LOOKUP: usize = 4;

/// Counts the stored messages that recipients are owed, in logarithmic time each. A replaced value is not stored.
pub(crate) struct LagCounter<'a> {
    group: &'a Group,
    /// The first sequence of each range of stored messages, and the number of those before it. The last range is empty.
    ranges: Vec<(Sequence, u64)>,
}

impl LagCounter<'_> {
    fn count_before(&self, sequence: Sequence) -> u64 {
        let index = self.ranges.partition_point(|&(first, _)| first < sequence);
        let count = index.checked_sub(1).map_or(0, |index| self.ranges[index].1 + (sequence - self.ranges[index].0));
        count.min(self.ranges[index].1)
    }

    pub fn count_owed(&self, recipient: &Recipient) -> u64 {
        let ranges = recipient.iter_owed_ranges(0, self.group.last_sequence);
        ranges.map(|(first, last)| self.count_before(last + 1) - self.count_before(first)).sum()
    }

    /// Returns what [`Self::count_owed`] would after the restore of `recipient`, whose row has `hold_id`.
    pub(super) fn count_archived(&self, recipient: &Recipient, hold_id: u64, header: &Header) -> u64 {
        let mut recipient = recipient.clone();
        self.group.apply_deferred_purge(&mut recipient, hold_id, header);
        self.group.expire_missing_messages(&mut recipient);
        self.count_owed(&recipient)
    }
}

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

    /// Returns whether a search for each of `peer_count` peers costs less than a visit of all members in memory.
    pub fn are_lookups_cheaper(&self, peer_count: usize) -> bool {
        peer_count * VISITS_PER_LOOKUP < self.members.len()
    }

    pub fn create_lag_counter(&self) -> LagCounter<'_> {
        let (mut ranges, mut count) = (Vec::new(), 0);
        for (first, last) in self.iter_retained(0, Sequence::MAX) {
            ranges.push((first, count));
            count += last - first + 1;
        }
        ranges.push((Sequence::MAX, count));
        LagCounter { group: self, ranges }
    }
}
