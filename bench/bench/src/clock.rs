//! The time base of scheduled sends.

use std::{
    sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant, SystemTime},
};

pub const MICROSECONDS_PER_SECOND: u64 = 1_000_000;

/// Unix time in microseconds. It reads the wall clock once, so a later step of that clock has no effect.
#[derive(Debug)]
pub struct Clock {
    origin: Instant,
    origin_us: u64,
    offset_us: AtomicI64,
    /// The round trip of the last probe of the reference clock, or 0 without one.
    pub round_trip_us: AtomicU64,
}

impl Clock {
    pub fn new() -> Self {
        let origin_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Self { origin: Instant::now(), origin_us, offset_us: AtomicI64::new(0), round_trip_us: AtomicU64::new(0) }
    }

    /// Returns this machine's time, without the offset.
    pub fn get_local_time_us(&self) -> u64 {
        self.origin_us + self.origin.elapsed().as_micros() as u64
    }

    /// Returns the time of the reference machine.
    pub fn get_time_us(&self) -> u64 {
        self.get_local_time_us().saturating_add_signed(self.offset_us.load(Relaxed))
    }

    /// Returns the reference machine's time minus this machine's wall clock, which the nodes' logs use.
    pub fn get_wall_clock_offset_us(&self) -> i64 {
        self.get_time_us() as i64 - SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
    }

    /// Sets the reference machine's time minus this machine's time.
    pub fn set_offset_us(&self, offset_us: i64) {
        self.offset_us.store(offset_us, Relaxed);
    }

    pub fn get_duration_until(&self, time_us: u64) -> Duration {
        Duration::from_micros(time_us.saturating_sub(self.get_time_us()))
    }

    /// Sleeps with tokio's resolution of 1 ms.
    pub async fn sleep_until(&self, time_us: u64) {
        let duration = self.get_duration_until(time_us);
        if !duration.is_zero() {
            tokio::time::sleep(duration).await;
        }
    }
}
