//! Measures the *turnover*: the bytes per second that are logged and do not add to the live data.
//!
//! Those are messages that are acknowledged within a second or so. A checkpoint writes the ones in flight as rows, only
//! for a compaction to drop them, so the sizes that make it due grow with the turnover. See `journal/cpu-per-send.md`.

use listcast_wire::Time;
use std::time::Duration;

const SAMPLE_DURATION: Duration = Duration::from_millis(250);
/// Bounds the memory, the log's files and the time of a replay.
const MAX_BYTES_PER_SECOND: u64 = 192 << 20;

#[derive(Default)]
pub(super) struct Turnover {
    /// The start of the current sample, with the appended and the live bytes at that time.
    sample_start: Option<(Time, u64, u64)>,
    /// The highest sample since the last checkpoint started, and the highest before it, which sized that checkpoint.
    maximums: [u64; 2],
}

impl Turnover {
    pub fn get_bytes_per_second(&self) -> u64 {
        self.maximums[0].max(self.maximums[1])
    }

    pub fn record_sizes(&mut self, now: Time, appended_bytes: u64, live_bytes: u64) {
        let (start_time, start_appended_bytes, start_live_bytes) =
            *self.sample_start.get_or_insert((now, appended_bytes, live_bytes));
        if now - start_time >= SAMPLE_DURATION {
            let growth_bytes = live_bytes.saturating_sub(start_live_bytes);
            let dead_bytes = (appended_bytes - start_appended_bytes).saturating_sub(growth_bytes);
            let bytes_per_second = dead_bytes.saturating_mul(1000) / (now - start_time).as_millis() as u64;
            self.maximums[0] = self.maximums[0].max(bytes_per_second.min(MAX_BYTES_PER_SECOND));
            self.sample_start = Some((now, appended_bytes, live_bytes));
        }
    }

    pub fn record_checkpoint(&mut self) {
        self.maximums = [0, self.maximums[0]];
    }
}
