//! Counts the recipients of a message. A poll visits only the chunks of recipients that have changed, or that its page lists.

use super::{ArchiveView, Group, Recipient};
use crate::state::sorted_set::{Chunk, SortedSet};
use itertools::Itertools;
use listcast_group::Sequence;
use listcast_wire::PeerId;

/// The numbers of a message's recipients, and of those among them that have not acknowledged it.
type ReceiptCounts = [i32; 2];

/// The sequences at which the counts of some recipients change, in ascending order, each with the counts from there on.
#[derive(Clone)]
pub(super) struct ReceiptSteps(Box<[(Sequence, ReceiptCounts)]>);

fn add_counts(first: ReceiptCounts, second: ReceiptCounts) -> ReceiptCounts {
    [first[0] + second[0], first[1] + second[1]]
}

fn create_steps(recipients: &[Recipient]) -> ReceiptSteps {
    let mut changes = Vec::new();
    for recipient in recipients {
        for (after, counts) in [(0, [1, 0]), (recipient.acknowledged.sequence, [0, 1])] {
            for (first, last) in recipient.intervals.iter().filter_map(|next| next.get_overlap(after, Sequence::MAX)) {
                changes.push((first, counts));
                changes.extend(last.checked_add(1).map(|end| (end, counts.map(|count| -count))));
            }
        }
    }
    changes.sort_unstable_by_key(|&(sequence, _)| sequence);
    let steps = changes.chunk_by(|first, second| first.0 == second.0).scan([0; 2], |counts, changes| {
        *counts = changes.iter().map(|&(_, change)| change).fold(*counts, add_counts);
        Some((changes[0].0, *counts))
    });
    ReceiptSteps(steps.collect())
}

fn count_chunk_receipts(chunk: &Chunk<Recipient>, sequence: Sequence) -> ReceiptCounts {
    let ReceiptSteps(steps) = chunk.get_summary().receipt_steps.get_or_init(|| create_steps(chunk));
    steps[..steps.partition_point(|&(first, _)| first <= sequence)].last().map_or([0; 2], |&(_, counts)| counts)
}

fn iter_pending(set: &SortedSet<Recipient>, sequence: Sequence, after: Option<PeerId>) -> impl Iterator<Item = PeerId> {
    let chunks = set.get_chunks().iter().skip_while(move |chunk| chunk.last().map(|last| last.peer) <= after);
    let recipients =
        chunks.filter(move |chunk| count_chunk_receipts(chunk, sequence)[1] > 0).flat_map(|next| next.iter());
    let is_pending = move |recipient: &&Recipient| {
        recipient.acknowledged.sequence < sequence
            && recipient.intervals.iter().any(|next| next.get_overlap(sequence - 1, sequence).is_some())
    };
    recipients.filter(is_pending).map(|recipient| recipient.peer).filter(move |&peer| Some(peer) > after)
}

impl Group {
    fn iter_sets<'a>(&'a self, view: Option<&'a ArchiveView>) -> impl Iterator<Item = &'a SortedSet<Recipient>> {
        [&self.members, &self.get_extras().former_members].into_iter().chain(view.map(|view| &view.recipients))
    }

    /// Returns the number of recipients in memory and in `view` that were owed `sequence`, and how many of them have not
    /// acknowledged it.
    pub fn count_receipts(&self, view: Option<&ArchiveView>, sequence: Sequence) -> [u32; 2] {
        let chunks = self.iter_sets(view).flat_map(SortedSet::get_chunks);
        chunks.map(|chunk| count_chunk_receipts(chunk, sequence)).fold([0; 2], add_counts).map(i32::unsigned_abs)
    }

    /// Returns the peers after `after` that were owed `sequence` and have not acknowledged it, in ascending order.
    pub fn iter_pending_peers<'a>(
        &'a self,
        view: Option<&'a ArchiveView>,
        sequence: Sequence,
        after: Option<PeerId>,
    ) -> impl Iterator<Item = PeerId> {
        self.iter_sets(view).map(|set| iter_pending(set, sequence, after)).kmerge()
    }
}
