//! How long a verdict is deferred because silence may be overload. See `journal/failure-detection-under-overload.md`.
//!
//! A peer that is short of CPU answers late, and until it does, it cannot be told from a dead one. So a verdict waits in
//! proportion to how late live peers have recently answered. On a healthy cluster it does not wait.

use listcast_directory::HostId;
use listcast_wire::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// A busy cluster that keeps up with its load has answers this late.
const TOLERATED_DELAY: Duration = Duration::from_millis(120);
/// The slowest peer is several times later than those that a witness has sampled.
const DELAY_MULTIPLE: u32 = 12;
const MAX_GRACE_PERIOD: Duration = Duration::from_secs(5);
/// The time for which a late answer counts for its host.
const HOST_DELAY_LIFETIME: Duration = Duration::from_secs(20);

/// Returns the time for which a suspect must stay silent after the first evidence, if live peers answer `delay` late.
pub(super) fn get_grace_period(delay: Duration) -> Duration {
    delay.saturating_sub(TOLERATED_DELAY).saturating_mul(DELAY_MULTIPLE).min(MAX_GRACE_PERIOD)
}

/// The latest answers to probes by host. One starved host thus delays no verdict on the others.
#[derive(Default)]
pub(super) struct HostDelays {
    /// The longest recent delay, and when it expires.
    delays: BTreeMap<HostId, (Duration, Time)>,
    next_sweep_time: Time,
}

impl HostDelays {
    pub fn record_answer(&mut self, now: Time, host: HostId, delay: Duration) {
        if now >= self.next_sweep_time {
            self.next_sweep_time = now + HOST_DELAY_LIFETIME;
            self.delays.retain(|_, (_, expiry_time)| now < *expiry_time);
        }
        if delay > TOLERATED_DELAY && get_grace_period(delay) >= get_grace_period(self.get_delay(now, host)) {
            self.delays.insert(host, (delay, now + HOST_DELAY_LIFETIME));
        }
    }

    pub fn get_delay(&self, now: Time, host: HostId) -> Duration {
        self.delays.get(&host).filter(|(_, expiry_time)| now < *expiry_time).map_or(Duration::ZERO, |&(delay, _)| delay)
    }
}
