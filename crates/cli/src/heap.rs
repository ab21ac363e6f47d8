//! Returns a node's free memory to the system. See `journal/loaded-heap.md`.

use mimalloc::sys::mi_option_purge_delay;
use std::ffi::c_long;
use std::time::Duration;
use tokio::sync::watch;

const RELEASE_INTERVAL: Duration = Duration::from_secs(30);

/// Returns the free pages of the heap at intervals, and whenever `is_threaded` changes, until the node stops.
///
/// The allocator does that only during later allocations, so an idle node would stay as large as after its last snapshot.
/// In a loaded node it would stall the allocating thread for up to 30 ms every few seconds, so it must wait for this task.
pub async fn release_free_memory(mut is_threaded: watch::Receiver<bool>) {
    let usual_delay = mimalloc::option_get(mi_option_purge_delay);
    while !matches!(tokio::time::timeout(RELEASE_INTERVAL, is_threaded.changed()).await, Ok(Err(_))) {
        let is_loaded = *is_threaded.borrow_and_update();
        mimalloc::option_set(mi_option_purge_delay, select_purge_delay(usual_delay, is_loaded));
        // This also cancels the release that the allocator has scheduled with the previous delay.
        mimalloc::collect(true);
    }
}

/// Returns the delay in milliseconds. A negative `usual_delay` is the operator's choice never to return memory.
fn select_purge_delay(usual_delay: c_long, is_loaded: bool) -> c_long {
    if is_loaded && usual_delay >= 0 {
        usual_delay.max(2 * RELEASE_INTERVAL.as_millis() as c_long)
    } else {
        usual_delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn allocator_waits_for_the_task_only_while_the_node_is_loaded() {
        let (sender, receiver) = watch::channel(false);
        let usual_delay = mimalloc::option_get(mi_option_purge_delay);
        let mut release = std::pin::pin!(release_free_memory(receiver));
        for (is_loaded, expected_delay) in [(true, 60_000), (false, usual_delay)] {
            sender.send_replace(is_loaded);
            assert!(futures_util::FutureExt::now_or_never(&mut release).is_none());
            assert_eq!(mimalloc::option_get(mi_option_purge_delay), expected_delay);
        }
        drop(sender);
        release.await;
    }
}
