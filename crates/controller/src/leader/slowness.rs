//! Tells a slow host from a busy cluster. See `journal/failover.md`.
//!
//! Moving roles helps only if the host is an outlier. If many are slow, the load is the cause, and it would move along.

use listcast_directory::HostId;
use listcast_wire::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// Longer than a first penalty, so that a shard which makes each of its hosts slow does not alternate between two.
const REPORT_LIFETIME: Duration = Duration::from_secs(45);
/// One host, and one more of this many, can be outliers at a time.
const HOSTS_PER_OUTLIER: usize = 100;

#[derive(Default)]
pub(super) struct SlownessReports {
    /// The time and the latency of the latest report about each host.
    reports: BTreeMap<HostId, (Time, Duration)>,
}

impl SlownessReports {
    /// Returns whether few other of the `host_count` hosts have recently had half of `latency` or more.
    pub fn record_report(&mut self, now: Time, host: HostId, latency: Duration, host_count: usize) -> bool {
        self.reports.retain(|other, (time, _)| *other != host && now - *time < REPORT_LIFETIME);
        let similar_count = self.reports.values().filter(|(_, other_latency)| *other_latency >= latency / 2).count();
        self.reports.insert(host, (now, latency));
        similar_count <= host_count / HOSTS_PER_OUTLIER
    }
}
