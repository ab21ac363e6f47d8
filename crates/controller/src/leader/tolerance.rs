//! Which further losses every quorum of the cluster survives.

use listcast_directory::{HostId, SiteId};
use std::cmp::Reverse;
use std::collections::BTreeSet;

pub(super) struct Tolerance {
    /// Any this many hosts may fail.
    pub host_count: usize,
    pub critical_sites: BTreeSet<SiteId>,
    /// Whether a quorum is missing already. Every site is then critical.
    pub lacks_quorum: bool,
}

impl Tolerance {
    pub fn new() -> Self {
        Self { host_count: usize::MAX, critical_sites: BTreeSet::new(), lacks_quorum: false }
    }

    /// Requires that `quorum` of the processes at `locations` survive.
    pub fn add_quorum(&mut self, locations: impl Iterator<Item = (HostId, SiteId)>, quorum: usize) {
        let (mut hosts, mut sites): (Vec<_>, Vec<_>) = locations.unzip();
        let spare_count = hosts.len().saturating_sub(quorum);
        self.lacks_quorum |= hosts.len() < quorum;
        sites.sort_unstable();
        self.critical_sites
            .extend(sites.chunk_by(PartialEq::eq).filter(|run| run.len() > spare_count).map(|run| run[0]));
        hosts.sort_unstable();
        let mut process_counts = Vec::from_iter(hosts.chunk_by(PartialEq::eq).map(<[_]>::len));
        process_counts.sort_unstable_by_key(|&count| Reverse(count));
        let losses = process_counts.into_iter().scan(spare_count, |spare_count, process_count| {
            spare_count.checked_sub(process_count).map(|remaining_count| *spare_count = remaining_count)
        });
        self.host_count = self.host_count.min(losses.count());
    }
}
