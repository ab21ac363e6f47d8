//! What receipts and summaries need of a group's archived recipients. It is soft state of the primary.

use super::backlog::SequenceRange;
use super::lag::LagCounter;
use super::recipient::get_sort_key;
use super::{Group, Recipient};
use crate::state::Header;
use crate::state::sorted_set::SortedSet;
use listcast_group::Sequence;
use listcast_wire::{PeerId, Threshold, ThresholdKind};
use std::cmp::Reverse;

/// Beyond this many recipients, a view covers fewer sequences. One sequence has at most `MAX_GROUP_MEMBERS`.
pub(crate) const MAX_VIEW_LENGTH: Threshold<usize> = Threshold::new(ThresholdKind::Archive, 1 << 16, 4);
/// The number of recipients that a summary names.
pub(crate) const MAX_BACKLOG_HOLDER_COUNT: usize = 16;
const MAX_CANDIDATE_COUNT: usize = 4 * MAX_BACKLOG_HOLDER_COUNT;

/// An archived recipient that may be among the backlog holders.
struct Candidate {
    /// Orders the candidates by the messages that they were owed at their insertion.
    rank: (Reverse<u64>, PeerId),
    recipient: Recipient,
    hold_id: u64,
}

#[derive(Default)]
pub(crate) struct ArchiveView {
    /// `recipients` has those with a membership in this range, which narrows toward `requested_sequence`.
    range: Option<SequenceRange>,
    requested_sequence: Sequence,
    pub(super) recipients: SortedSet<Recipient>,
    /// In the order of their ranks.
    candidates: Vec<Candidate>,
    /// The most messages that any other recipient was owed.
    max_omitted_count: u64,
    /// The group's last sequence when the first member was omitted. That one is owed the later messages too.
    omitted_member_sequence: Option<Sequence>,
}

fn has_membership_in(recipient: &Recipient, (first, last): SequenceRange) -> bool {
    recipient.intervals.iter().any(|interval| interval.get_overlap(first.saturating_sub(1), last).is_some())
}

impl ArchiveView {
    /// Without `requested_sequence`, the view has only the backlog holders.
    pub fn new(requested_sequence: Option<Sequence>) -> Self {
        let range = requested_sequence.map(|_| (1, Sequence::MAX));
        Self { range, requested_sequence: requested_sequence.unwrap_or(0), ..Self::default() }
    }

    pub fn get_recipient_count(&self) -> usize {
        self.recipients.len() + self.candidates.len()
    }

    pub fn covers_sequence(&self, sequence: Sequence) -> bool {
        self.range.is_some_and(|(first, last)| (first..=last).contains(&sequence))
    }

    /// Adds archived recipients of `group`, each with the `hold_id` of its row.
    pub fn insert_recipients(
        &mut self,
        group: &Group,
        header: &Header,
        recipients: impl IntoIterator<Item = (Recipient, u64)>,
    ) {
        let counter = group.create_lag_counter();
        for (recipient, hold_id) in recipients {
            let owed_count = counter.count_archived(&recipient, hold_id, header);
            let rank = (Reverse(owed_count), recipient.peer);
            let index = self.candidates.partition_point(|next| next.rank < rank);
            if index == MAX_CANDIDATE_COUNT || owed_count == 0 {
                self.record_omission(group, &recipient, owed_count);
            } else {
                self.candidates.insert(index, Candidate { rank, recipient: recipient.clone(), hold_id });
            }
            if self.candidates.len() > MAX_CANDIDATE_COUNT
                && let Some(last) = self.candidates.pop()
            {
                let owed_count = counter.count_archived(&last.recipient, last.hold_id, header);
                self.record_omission(group, &last.recipient, owed_count);
            }
            if self.range.is_some_and(|range| has_membership_in(&recipient, range)) {
                self.recipients.insert(recipient);
            }
        }
        self.narrow_range(group.last_sequence);
    }

    /// `owed_count` must be the count at `group.last_sequence`. The count in a candidate's rank may be lower.
    fn record_omission(&mut self, group: &Group, recipient: &Recipient, owed_count: u64) {
        self.max_omitted_count = self.max_omitted_count.max(owed_count);
        if recipient.get_open_interval().is_some() {
            self.omitted_member_sequence.get_or_insert(group.last_sequence);
        }
    }

    /// Halves the longer side of the range until the recipients fit, or it has a single sequence.
    fn narrow_range(&mut self, last_sequence: Sequence) {
        let sequence = self.requested_sequence;
        while self.recipients.len() > MAX_VIEW_LENGTH.get()
            && let Some((first, last)) = self.range.filter(|(first, last)| first < last)
        {
            let (earlier_count, later_count) = (sequence - first, last.min(last_sequence).saturating_sub(sequence));
            let range = match earlier_count > later_count {
                true => (sequence - earlier_count / 2, last),
                false => (first, sequence + later_count / 2),
            };
            self.range = Some(range);
            self.recipients.extract_if(|recipient| !has_membership_in(recipient, range));
        }
    }

    /// Must follow the restore of the recipient of `peer`.
    pub fn remove_recipient(&mut self, peer: PeerId) {
        self.recipients.remove(get_sort_key(peer));
        self.candidates.retain(|candidate| candidate.recipient.peer != peer);
    }

    /// Returns the candidates for the backlog holders, each with the number of messages that it is owed now.
    pub fn iter_holders(&self, counter: &LagCounter, header: &Header) -> impl Iterator<Item = (u64, &Recipient)> {
        let candidates = self.candidates.iter();
        candidates.map(|next| (counter.count_archived(&next.recipient, next.hold_id, header), &next.recipient))
    }

    /// Returns whether no omitted recipient can be owed more messages than a backlog holder among the candidates.
    pub fn has_all_holders(&self, group: &Group, header: &Header) -> bool {
        let sent_count = self.omitted_member_sequence.map_or(0, |sequence| group.last_sequence - sequence);
        let (bound, counter) = (self.max_omitted_count + sent_count, group.create_lag_counter());
        let bound = bound.min(group.get_sizes().message_count);
        bound == 0
            || self.iter_holders(&counter, header).filter(|(count, _)| *count >= bound).count()
                >= MAX_BACKLOG_HOLDER_COUNT
    }
}
