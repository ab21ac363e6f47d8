//! The retained values of a group that is not compact. Each is an ordinary message, which its key pins while it is current.
//!
//! A span counts a value while that is owed or in the history, and the [`Compaction`](super::compaction::Compaction) counts
//! it afterwards. Before protocol version 6, the latter counted every retained publication, until nobody was owed it.

use super::Group;
use super::backlog::SequenceRange;
use super::messages::iter_complement;
use listcast_group::Sequence;

impl Group {
    /// Returns whether devices have sent retained values to a group that is not compact. It skips no replaced message.
    pub fn has_retained_values(&self) -> bool {
        !self.is_compact && self.get_compaction().is_some_and(|compaction| compaction.has_keys())
    }

    /// Returns whether a read of the values is answered.
    pub fn has_state(&self) -> bool {
        self.is_compact || self.has_retained_values() || self.get_extras().has_had_values
    }

    /// Returns whether `sequence` is a current value that a span counts. Its row stays after it is sealed, because its
    /// segment does not outlast the span.
    pub fn is_spanned_value(&self, sequence: Sequence) -> bool {
        self.get_extras().spanned_values.contains_key(&sequence)
    }

    /// Returns the sequences and the sizes of the current values in `range` that a span counts.
    pub(super) fn iter_spanned_values(&self, (first, last): SequenceRange) -> impl Iterator<Item = (Sequence, u64)> {
        self.get_extras().spanned_values.range(first..=last).map(|(&sequence, &size)| (sequence, size.into()))
    }

    /// Unpins the value of `key`, and pins the message with the sequence and the size in `value`. Without that, the key is removed.
    pub(super) fn set_retained_value(&mut self, key: &str, value: Option<(Sequence, u32)>) {
        let extras = self.extras.get_or_insert_default();
        extras.has_had_values = true;
        let compaction = extras.compaction.get_or_insert_default();
        let replaced = compaction.remove_key(key, |sequence| self.backlog.find_span(sequence).is_some());
        replaced.iter().for_each(|sequence| _ = extras.spanned_values.remove(sequence));
        if let Some((sequence, size)) = value {
            compaction.insert_key(key, sequence);
            extras.spanned_values.insert(sequence, size);
        }
    }

    /// Must accompany the removal of the spans outside `retained`.
    pub(super) fn keep_retained_values(&mut self, retained: &[SequenceRange]) {
        let Some(extras) = self.extras.as_mut().filter(|extras| !extras.spanned_values.is_empty()) else { return };
        let compaction = extras.compaction.get_or_insert_default();
        for (first, last) in iter_complement(retained) {
            let values = extras.spanned_values.extract_if(first..=last, |_, _| true);
            values.for_each(|(sequence, size)| compaction.insert_size(sequence, size));
        }
    }

    /// Returns the size of the latest message of `key` if a send that replaces it frees it at once, and otherwise 0. It may
    /// scan the recipients.
    pub fn compute_replaced_bytes(&self, key: &str) -> u64 {
        let Some(compaction) = self.get_compaction() else { return 0 };
        let is_kept = |sequence| match self.is_compact {
            true => compaction.precedes_leave(sequence) && self.is_owed_after_leave(sequence),
            false => self.backlog.find_span(sequence).is_some(),
        };
        compaction.find_latest(key).filter(|&(sequence, _)| !is_kept(sequence)).map_or(0, |(_, size)| size)
    }
}
