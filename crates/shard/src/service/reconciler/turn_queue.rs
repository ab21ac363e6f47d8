//! Work by member. Members take turns, and what accumulates for one meanwhile shares a frame.

use listcast_wire::{Endpoint, PeerId};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// A member's process and its peer, or an edge and one of its devices.
pub(super) type Process = (Endpoint, PeerId);

#[derive(Default)]
pub(super) struct TurnQueue<T> {
    order: VecDeque<Process>,
    work: FxHashMap<Process, T>,
}

impl<T: Default> TurnQueue<T> {
    /// Returns the work of `process`. If it had none, its turn comes last.
    pub fn get_or_insert(&mut self, process: Process) -> &mut T {
        self.work.entry(process).or_insert_with(|| {
            self.order.push_back(process);
            T::default()
        })
    }

    pub fn pop_work(&mut self) -> Option<(Process, T)> {
        let process = self.order.pop_front()?;
        Some((process, self.work.remove(&process)?))
    }
}
