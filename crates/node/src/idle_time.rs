//! Measures the share of the machine's CPU time that is idle.

use listcast_wire::Time;
use std::time::Duration;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(crate) struct IdleMeter {
    sample_time: Time,
    /// The idle and the total clock ticks at `sample_time`.
    ticks: Option<(u64, u64)>,
    idle_percent: Option<u8>,
}

impl IdleMeter {
    /// Returns the idle share between the last two samples, and takes another if one is due.
    pub(crate) fn measure_idle_percent(&mut self, now: Time) -> Option<u8> {
        if now - self.sample_time >= SAMPLE_INTERVAL {
            let ticks = std::fs::read_to_string("/proc/stat").ok().and_then(|text| parse_ticks(&text));
            let samples = std::mem::replace(&mut self.ticks, ticks).zip(ticks);
            self.sample_time = now;
            self.idle_percent = samples.and_then(|(old, new)| {
                (100 * new.0.checked_sub(old.0)?).checked_div(new.1.checked_sub(old.1)?)?.try_into().ok()
            });
        }
        self.idle_percent
    }
}

/// The fields are user, nice, system, idle, I/O wait, interrupts, soft interrupts and stolen time.
fn parse_ticks(text: &str) -> Option<(u64, u64)> {
    let ticks: Vec<u64> = text.split_whitespace().skip(1).take(8).map_while(|field| field.parse().ok()).collect();
    Some((ticks.get(3..5)?.iter().sum(), ticks.iter().sum()))
}
