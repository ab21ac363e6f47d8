//! The kernel's account of the time that a thread has waited in the run queue.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

pub(crate) struct SchedulerStatistics {
    file: File,
    wait_nanoseconds: u64,
    timeslice_count: u64,
}

impl SchedulerStatistics {
    /// Opens the statistics of the calling thread, if the kernel has them.
    pub(crate) fn open() -> Option<Self> {
        let file = File::open("/proc/thread-self/schedstat").ok()?;
        Some(Self { file, wait_nanoseconds: 0, timeslice_count: 0 })
    }

    /// Returns the total wait for a core since the previous read, and the number of waits.
    pub(crate) fn read_waits(&mut self) -> Option<(Duration, u64)> {
        let mut buffer = [0; 64];
        let length = self.file.read_at(&mut buffer, 0).ok()?;
        let mut fields = str::from_utf8(&buffer[..length]).ok()?.split_whitespace().skip(1);
        let mut read_increase = |previous: &mut u64| {
            let value: u64 = fields.next()?.parse().ok()?;
            value.checked_sub(std::mem::replace(previous, value))
        };
        let wait_nanoseconds = read_increase(&mut self.wait_nanoseconds)?;
        Some((Duration::from_nanos(wait_nanoseconds), read_increase(&mut self.timeslice_count)?))
    }

    /// Returns the mean wait for a core since the previous read.
    pub(crate) fn read_mean_delay(&mut self) -> Option<Duration> {
        let (total_wait, wait_count) = self.read_waits()?;
        total_wait.checked_div(u32::try_from(wait_count).ok()?)
    }
}
