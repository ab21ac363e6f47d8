//! The event heap.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use listcast_wire::Time;

struct Entry<T> {
    time: Time,
    order: u64,
    item: T,
}

impl<T> Ord for Entry<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.time, other.order).cmp(&(self.time, self.order))
    }
}

impl<T> PartialOrd for Entry<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Entry<T> {
    fn eq(&self, other: &Self) -> bool {
        self.order == other.order
    }
}

impl<T> Eq for Entry<T> {}

/// Yields items in time order, and in insertion order within one microsecond.
pub struct EventQueue<T> {
    heap: BinaryHeap<Entry<T>>,
    pushed_count: u64,
}

impl<T> Default for EventQueue<T> {
    fn default() -> Self {
        Self { heap: BinaryHeap::new(), pushed_count: 0 }
    }
}

impl<T> EventQueue<T> {
    pub fn push(&mut self, time: Time, item: T) {
        self.pushed_count += 1;
        self.heap.push(Entry { time, order: self.pushed_count, item });
    }

    pub fn peek_time(&self) -> Option<Time> {
        self.heap.peek().map(|entry| entry.time)
    }

    /// Removes the earliest item if its time is at most `limit`.
    pub fn pop_due(&mut self, limit: Time) -> Option<(Time, T)> {
        self.heap.peek().filter(|entry| entry.time <= limit)?;
        self.heap.pop().map(|entry| (entry.time, entry.item))
    }
}
