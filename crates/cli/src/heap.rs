//! Returns a node's free memory to the system, and gives a loaded node huge pages. See `journal/loaded-heap.md`.

use listcast_node::Node;
use mimalloc::sys::mi_option_purge_delay;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

const RELEASE_INTERVAL: Duration = Duration::from_secs(30);
const COLLAPSE_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the free pages of the heap to the system at intervals, until the node stops.
///
/// The allocator does that only during later allocations, so an idle node would stay as large as after its last snapshot.
pub fn manage_heap(node: &Node) -> impl Future<Output = ()> + use<> {
    let mut is_threaded = node.watch_threads();
    async move {
        loop {
            match timeout(RELEASE_INTERVAL, is_threaded.wait_for(|&value| value)).await.map(|next| next.is_ok()) {
                Ok(true) => manage_loaded_heap(&mut is_threaded).await,
                Ok(false) => return,
                Err(_) => mimalloc::collect(true),
            }
        }
    }
}

/// Returns when the node's further threads have stopped. Until then, those never return pages themselves, which would stall
/// one for up to 30 ms every few seconds.
async fn manage_loaded_heap(is_threaded: &mut watch::Receiver<bool>) {
    let purge_delay = mimalloc::option_get(mi_option_purge_delay);
    // A negative delay is the operator's choice never to return memory.
    if purge_delay >= 0 {
        mimalloc::option_set(mi_option_purge_delay, RELEASE_INTERVAL.as_millis() as _);
    }
    // The first release cancels the one that the allocator has scheduled.
    let mut release_time = Instant::now();
    loop {
        let is_release_due = release_time <= Instant::now();
        if is_release_due {
            release_time = Instant::now() + RELEASE_INTERVAL;
        }
        let maintain_pages = move || {
            if is_release_due {
                mimalloc::collect(true);
            }
            crate::huge_pages::collapse_resident_ranges();
        };
        let _ = tokio::task::spawn_blocking(maintain_pages).await;
        if timeout(COLLAPSE_INTERVAL, is_threaded.wait_for(|&value| !value)).await.is_ok() {
            break;
        }
    }
    mimalloc::option_set(mi_option_purge_delay, purge_delay);
    let _ = tokio::task::spawn_blocking(|| mimalloc::collect(true)).await;
}
