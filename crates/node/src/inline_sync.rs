//! Syncs the write-ahead log on the runtime's own thread, which saves the hand-offs to and from the log thread.
//!
//! The thread leaves the runtime for the sync. If the disk is slow, a standby thread drives the runtime until the sync
//! ends, so the event loop never waits for longer than [`TAKEOVER_DELAY`]. See `journal/inline-sync.md`.

use crate::inbox::Inbox;
use crate::standby::Standby;
use listcast_storage::SyncJob;
use std::cell::RefCell;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;

const TAKEOVER_DELAY: Duration = Duration::from_millis(10);
/// After a sync that took longer than this, the log thread syncs for a multiple of the excess. That bounds the share
/// of the time for which a slow disk blocks the event loop.
const FAST_SYNC_DURATION: Duration = Duration::from_millis(3);
const BACKOFF_MULTIPLE: u32 = 4;
const MAX_BACKOFF: Duration = Duration::from_secs(10);

thread_local! {
    /// `Some` on a thread that accepts syncs.
    static SLOT: RefCell<Option<Slot>> = const { RefCell::new(None) };
}

#[derive(Default)]
struct Slot {
    job: Option<(SyncJob, Arc<Inbox>)>,
    waker: Option<Waker>,
    backoff_end: Option<Instant>,
}

/// Keeps `job` if this thread will run it once its tasks are idle. Otherwise the log thread does.
pub(crate) fn offer_sync(job: SyncJob, inbox: &Arc<Inbox>) {
    SLOT.with_borrow_mut(|slot| {
        let Some(slot) = slot.as_mut().filter(|slot| slot.job.is_none()) else { return };
        slot.backoff_end.take_if(|end| *end <= Instant::now());
        if slot.backoff_end.is_none() {
            slot.job = Some((job, inbox.clone()));
            slot.waker.iter().for_each(Waker::wake_by_ref);
        }
    });
}

/// Runs `future` as a task of the current-thread `runtime`, whose nodes then sync small batches on the calling thread.
/// Outside Linux they use their log threads.
///
/// Every task of the runtime may be delayed by a sync, for up to 10 ms, so use it only for a runtime that is dedicated
/// to one node and its API.
pub fn run_with_inline_syncs<T: Send + 'static>(
    runtime: &Runtime,
    future: impl Future<Output = T> + Send + 'static,
) -> T {
    // As a task, it also runs while the standby thread drives the runtime.
    let mut task = runtime.spawn(future);
    let result = std::thread::scope(|scope| {
        let mut standby = None;
        let mut synced_inbox: Option<Arc<Inbox>> = None;
        SLOT.set(cfg!(target_os = "linux").then(Slot::default));
        loop {
            let next = runtime.block_on(std::future::poll_fn(|context| {
                // Inside the runtime, this wake-up needs no system call.
                synced_inbox.take().inspect(|inbox| inbox.wake_event_loop());
                let job = SLOT.with_borrow_mut(|slot| {
                    let slot = slot.as_mut()?;
                    slot.waker = Some(context.waker().clone());
                    slot.job.take()
                });
                job.map_or_else(|| Pin::new(&mut task).poll(context).map(Err), |job| Poll::Ready(Ok(job)))
            }));
            let (job, inbox) = match next {
                Ok(job) => job,
                Err(result) => return result,
            };
            match standby.get_or_insert_with(|| Standby::start(scope, runtime)) {
                Ok(standby) => {
                    let start_time = Instant::now();
                    standby.run_blocking(TAKEOVER_DELAY, || job.run());
                    start_backoff(start_time.elapsed());
                    synced_inbox = Some(inbox);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot start the standby thread; the log thread does all syncs");
                    SLOT.set(None);
                }
            }
        }
    });
    SLOT.set(None);
    result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

fn start_backoff(sync_duration: Duration) {
    if let Some(excess) = sync_duration.checked_sub(FAST_SYNC_DURATION) {
        let backoff_end = Instant::now() + MAX_BACKOFF.min(excess * BACKOFF_MULTIPLE);
        SLOT.with_borrow_mut(|slot| slot.iter_mut().for_each(|slot| slot.backoff_end = Some(backoff_end)));
    }
}
