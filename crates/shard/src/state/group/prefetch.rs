//! Starts loading what a group points to.

use super::Group;
use listcast_wire::{prefetch_successor, prefetch_value};

/// The processor's own prefetcher follows a longer array.
const MAX_ELEMENT_COUNT: usize = 8;

impl Group {
    pub fn prefetch_members(&self) {
        self.members.iter().take(MAX_ELEMENT_COUNT).for_each(prefetch_value);
    }

    /// Loads what [`Self::add_message`] needs.
    pub fn prefetch_newest_messages(&self) {
        self.unstored.front().into_iter().for_each(prefetch_value);
        self.unstored.back().into_iter().for_each(prefetch_successor);
        self.backlog.get_spans().iter().rev().take(MAX_ELEMENT_COUNT).for_each(prefetch_value);
    }

    /// Loads what the acks of all members, and the trim after them, need.
    pub fn prefetch_for_trim(&self) {
        self.prefetch_members();
        self.unstored.iter().take(MAX_ELEMENT_COUNT).for_each(prefetch_value);
        self.backlog.get_spans().iter().take(MAX_ELEMENT_COUNT).for_each(prefetch_value);
    }
}
