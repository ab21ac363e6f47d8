//! The order in which the shards of a process erase their sealed segments.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

/// The shards of a process that wait to erase a segment. Each keeps its ticket until its draft has ended.
#[derive(Default)]
pub(crate) struct ErasureQueue(VecDeque<Weak<()>>);

impl ErasureQueue {
    /// Issues `ticket` if it is absent, and returns whether it is the first.
    pub fn wait_for_turn(&mut self, ticket: &mut Option<Arc<()>>) -> bool {
        self.0.retain(|other| other.strong_count() > 0);
        let ticket = ticket.get_or_insert_with(|| {
            let ticket = Arc::default();
            self.0.push_back(Arc::downgrade(&ticket));
            ticket
        });
        self.0.front().is_some_and(|first| first.as_ptr() == Arc::as_ptr(ticket))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shard_that_has_had_its_turn_waits_for_the_others() {
        let (mut queue, mut tickets) = (ErasureQueue::default(), [None, None, None]);
        assert_eq!(tickets.each_mut().map(|ticket| queue.wait_for_turn(ticket)), [true, false, false]);
        for (index, expected) in [(0, [false, true, false]), (1, [false, false, true]), (2, [true, false, false])] {
            tickets[index] = None;
            assert_eq!(tickets.each_mut().map(|ticket| queue.wait_for_turn(ticket)), expected);
        }
    }
}
