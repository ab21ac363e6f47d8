//! Counts the messages that recipients have yet to acknowledge.

use super::backlog::SequenceRange;
use super::messages::get_owed_ranges;
use super::{Group, MAX_BACKLOG_HOLDER_COUNT, Recipient};
use crate::state::Header;
use crate::state::sorted_set::Chunk;
use itertools::Itertools;
use listcast_group::Sequence;
use std::cmp::Reverse;

/// The search for one member takes about as long as this many steps of a scan.
const VISITS_PER_LOOKUP: usize = 4;

/// Counts the stored messages that recipients are owed, in logarithmic time each. A replaced value is not stored.
pub(crate) struct LagCounter<'a> {
    group: &'a Group,
    /// The first sequence of each range of stored messages, and the number of those before it. The last range is empty.
    ranges: Vec<(Sequence, u64)>,
}

/// What [`LagCounter::count_lagging_members`] needs of a chunk, whatever messages are stored.
#[derive(Clone, Default)]
pub(super) struct LagSummary {
    gap_count: usize,
    /// The first owed sequence of each member without a gap that is owed only its open range, in ascending order.
    first_sequences: Vec<Sequence>,
    /// The indexes of the remaining members.
    other_indexes: Vec<usize>,
}

impl LagSummary {
    fn from_members(members: &[Recipient]) -> Self {
        let mut summary = Self::default();
        for (index, member) in members.iter().enumerate() {
            match member.iter_owed_ranges(0, Sequence::MAX).next() {
                _ if member.has_gap() => summary.gap_count += 1,
                Some((first, Sequence::MAX)) => summary.first_sequences.push(first),
                _ => summary.other_indexes.push(index),
            }
        }
        summary.first_sequences.sort_unstable();
        summary
    }
}

impl<'a> LagCounter<'a> {
    fn count_range(&self, (first, last): SequenceRange) -> u64 {
        let end = last.min(self.group.last_sequence) + 1;
        self.count_before(end) - self.count_before(first.min(end))
    }

    /// Returns whether `recipient` has yet to acknowledge a gap or a stored message.
    pub fn is_lagging(&self, recipient: &Recipient) -> bool {
        recipient.has_gap() || self.count_owed(recipient) > 0
    }

    /// Counts the members in memory for which [`Self::is_lagging`] holds. It visits those of changed chunks.
    pub fn count_lagging_members(&self) -> usize {
        let count_chunk = |chunk: &Chunk<Recipient>| {
            let summary = chunk.get_summary().lags.get_or_init(|| LagSummary::from_members(chunk));
            summary.gap_count
                + summary.first_sequences.partition_point(|&first| self.count_range((first, Sequence::MAX)) > 0)
                + summary.other_indexes.iter().filter(|&&index| self.is_lagging(&chunk[index])).count()
        };
        match self.group.members.get_chunks() {
            [chunk] => chunk.iter().filter(|member| self.is_lagging(member)).count(),
            chunks => chunks.iter().map(count_chunk).sum(),
        }
    }

    /// Returns the recipients in memory that are owed the most messages, each with that count. It skips each chunk whose
    /// recipients together are owed too few.
    pub fn list_holders(&self) -> Vec<(u64, &'a Recipient)> {
        let get_rank = |&(count, recipient): &(u64, &Recipient)| (Reverse(count), recipient.peer);
        let mut holders = Vec::new();
        for chunks in [&self.group.members, &self.group.get_extras().former_members].map(|set| set.get_chunks()) {
            for chunk in chunks {
                if chunks.len() > 1 {
                    let max_count = get_owed_ranges(chunk).iter_ranges().map(|range| self.count_range(range)).sum();
                    let last_rank = holders.get(MAX_BACKLOG_HOLDER_COUNT - 1).map(get_rank);
                    if max_count == 0 || last_rank.is_some_and(|rank| rank < get_rank(&(max_count, &chunk[0]))) {
                        continue;
                    }
                }
                let added = chunk.iter().map(|next| (self.count_owed(next), next)).filter(|(count, _)| *count > 0);
                holders = added.chain(holders).k_smallest_by_key(MAX_BACKLOG_HOLDER_COUNT, get_rank).collect();
            }
        }
        holders
    }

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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::group::{StoredMessage, recipient::get_sort_key};
    use listcast_group::protocol::Message;
    use listcast_group::{CreateOptions, Position};
    use listcast_replication::StateMachine;
    use listcast_wire::{PeerId, ThresholdKind};
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn summaries_of_chunks_agree_with_a_scan(
            steps in prop::collection::vec((0..12u8, 0..50u8, 0..4u64), 0..300),
            is_compact: bool,
        ) {
            ThresholdKind::set_lowered(&[ThresholdKind::Scan]);
            let mut header = crate::state::ShardState::new(listcast_directory::ShardId::ROOT).header;
            (header.upgrade_index, header.version_6_index) = (Some(0), Some(0));
            let (mut group, peers) = (Group::default(), (0..40).map(|number| PeerId([number; 16])).collect());
            group.create(peers, &CreateOptions { is_compact, ..CreateOptions::default() }, 1, &header);
            for (index, (action, number, distance)) in (2..).zip(steps) {
                let (peer, sequence) = (PeerId([number; 16]), group.last_sequence.saturating_sub(distance));
                match action {
                    0 | 1 => group.remove_member(peer, index),
                    2 | 3 => group.add_member(peer, index, 0),
                    4..=6 => group.acknowledge_position(peer, Position::from_sequence(sequence), 0),
                    7 => _ = group.members.get_mut(get_sort_key(peer)).map(|next| next.expire_messages(sequence, 0, &header)),
                    8 if number < 3 => group.purge_messages(0, index, &header),
                    8 => group.trim_messages(&header),
                    _ => {
                        let (sequence, key) = (group.last_sequence + 1, is_compact.then(|| distance.to_string()));
                        let message = Message { sequence, key, payload: "x".into(), ..Message::default() };
                        group.add_message(StoredMessage { log_index: index, message }, &header);
                    }
                }
                let counter = group.create_lag_counter();
                let expected_count = group.iter_members().filter(|member| counter.is_lagging(member)).count();
                prop_assert_eq!(counter.count_lagging_members(), expected_count);
                let ranks = group.iter_recipients().map(|next| (Reverse(counter.count_owed(next)), next.peer));
                let expected = ranks.filter(|rank| rank.0.0 > 0).k_smallest(MAX_BACKLOG_HOLDER_COUNT).collect_vec();
                let holders = counter.list_holders().into_iter().map(|(count, next)| (Reverse(count), next.peer));
                prop_assert_eq!(holders.collect_vec(), expected);
            }
        }
    }
}
