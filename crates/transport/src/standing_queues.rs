//! Distinguishes a full link, which delays every packet, from jitter, which lets some pass with little delay.
//! See `journal/bug-855-late-multicasts-stop-fetches.md`.

use crate::loss::MIN_QUEUEING_DELAY;
use listcast_directory::SiteId;
use listcast_wire::Time;
use rustc_hash::FxHashMap;
use std::time::Duration;

/// Jitter rarely delays all packets for this long.
const MIN_QUEUE_DURATION: Duration = Duration::from_millis(800);
/// A queue has drained once a packet has less than this fraction of its longest delay.
const DRAINED_DELAY_DIVISOR: u32 = 3;

struct Queue {
    start_time: Time,
    max_delay: Duration,
}

/// The paths from different sites may have different bottlenecks, so a sample says nothing about the other sites.
#[derive(Default)]
pub(crate) struct StandingQueues(FxHashMap<SiteId, Queue>);

impl StandingQueues {
    /// Records the queueing `delay` of a packet from `site`. Returns whether its queue has lasted for `MIN_QUEUE_DURATION`.
    pub fn add_sample(&mut self, now: Time, site: SiteId, delay: Duration) -> bool {
        let queue = self.0.entry(site).or_insert(Queue { start_time: now, max_delay: delay });
        queue.max_delay = queue.max_delay.max(delay);
        if delay * DRAINED_DELAY_DIVISOR < queue.max_delay.max(MIN_QUEUEING_DELAY) {
            self.0.remove(&site);
            return false;
        }
        delay >= MIN_QUEUEING_DELAY && now - queue.start_time >= MIN_QUEUE_DURATION
    }
}
