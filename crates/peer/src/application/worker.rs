//! The side of a detached core that another thread may run.

use super::mailbox::Mailbox;
use crate::{PeerCore, WorkerProgress};
use listcast_group::{EventRef, EventSink, SubscriberId};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

pub(super) struct CoreSlot {
    /// Absent while the peer has borrowed it.
    pub core: Mutex<Option<PeerCore>>,
    /// Set from before the peer asks for the lock until it returns the core. The lock alone is not fair.
    pub is_borrowed: AtomicBool,
    pub has_ended: AtomicBool,
}

impl CoreSlot {
    /// Passes a panic of the worker on to the peer.
    pub fn lock_core(&self) -> MutexGuard<'_, Option<PeerCore>> {
        self.core.lock().expect("the peer's core has panicked on another thread")
    }
}

/// The events of a detached core go to the member's queue.
struct UnusedSink;

impl EventSink for UnusedSink {
    fn push_event(&mut self, _: SubscriberId, _: EventRef<'_>) -> bool {
        unreachable!("a detached core has no member")
    }
}

/// Runs the core that [`crate::Peer::detach_core`] has detached.
pub struct CoreWorker {
    pub(super) slot: Arc<CoreSlot>,
    pub(super) mailbox: Arc<Mailbox>,
}

impl CoreWorker {
    /// Calls `drive` with the core and the sink that its methods take, unless the peer has borrowed the core, is far
    /// behind with its inputs, or must exit. `drive` must end as a driver's iteration does: with a flush, the transmits and the timeout.
    pub fn run_batch(&self, drive: impl FnOnce(&mut PeerCore, &mut dyn EventSink)) -> WorkerProgress {
        if self.slot.has_ended.load(Ordering::Acquire) {
            return WorkerProgress::Ended;
        }
        if self.slot.is_borrowed.load(Ordering::Acquire) || self.mailbox.lock_batches().inputs.is_full() {
            return WorkerProgress::Idle;
        }
        let Some(core) = &mut *self.slot.lock_core() else { return WorkerProgress::Idle };
        // A driver with one thread would not flush it again.
        if core.needs_restart() || core.get_fatal_error().is_some() {
            return WorkerProgress::Idle;
        }
        drive(core, &mut UnusedSink);
        WorkerProgress::Busy
    }
}
