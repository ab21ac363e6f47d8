//! Suspects the rest of a site in which many peers have just failed.
//!
//! Each survivor may send only a few reports, so reports alone take half a minute to cover a lost site, and reach the
//! peers that hold shards no sooner than the others. See journal/site-loss.md.

use super::load_index::LoadIndex;
use listcast_directory::{HostId, Location, SiteId};
use listcast_wire::{Endpoint, Time};
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;
use std::time::Duration;

/// A site's failures are counted over this time, and a sweep ends after this time without one.
const WINDOW: Duration = Duration::from_secs(5);
/// A sweep starts when at least this many peers, one in 100 of the site, have failed on one in eight of its hosts.
const MIN_FAILURE_COUNT: usize = 8;
const PEERS_PER_FAILURE: usize = 100;
const HOSTS_PER_FAILED_HOST: usize = 8;
/// Only failures advance a sweep, so it ends by itself in a site whose other peers answer.
const SUSPECTS_PER_FAILURE: usize = 8;

#[derive(Default)]
struct SiteFailures {
    deadline: Time,
    failure_count: usize,
    /// The failures that have not advanced the sweep yet.
    unused_failure_count: usize,
    failed_hosts: FxHashSet<HostId>,
    /// Once the sweep has started: the peers that it has not suspected yet, the most urgent last.
    remaining_peers: Option<Vec<Endpoint>>,
}

#[derive(Default)]
pub(super) struct SiteSweep {
    sites: BTreeMap<SiteId, SiteFailures>,
}

impl SiteSweep {
    /// Counts the verdict on `failed`, and returns the peers to investigate because of it.
    pub fn record_failure(&mut self, now: Time, loads: &LoadIndex, failed: Location) -> Vec<Endpoint> {
        self.sites.retain(|_, site| now < site.deadline);
        let create_site = || SiteFailures { deadline: now + WINDOW, ..SiteFailures::default() };
        let site = self.sites.entry(failed.site).or_insert_with(create_site);
        site.failure_count += 1;
        site.unused_failure_count += 1;
        site.failed_hosts.insert(failed.host);
        let (peer_count, host_count) = loads.replicas.count_peers_and_hosts(failed.site);
        let is_widespread = site.failure_count >= MIN_FAILURE_COUNT.max(peer_count / PEERS_PER_FAILURE)
            && site.failed_hosts.len() * HOSTS_PER_FAILED_HOST >= host_count;
        if !is_widespread {
            return Vec::new();
        }
        site.deadline = now + WINDOW;
        let peers = site.remaining_peers.get_or_insert_with(|| list_peers(loads, failed.site));
        let is_live = |peer: &Endpoint| loads.get_candidate(peer.index).is_some_and(|live| live.endpoint == *peer);
        let suspect_count = std::mem::take(&mut site.unused_failure_count) * SUSPECTS_PER_FAILURE;
        std::iter::from_fn(|| peers.pop()).filter(is_live).take(suspect_count).collect()
    }
}

/// Returns the storage peers of `site`. The primaries are last, after the other replicas.
fn list_peers(loads: &LoadIndex, site: SiteId) -> Vec<Endpoint> {
    let locations = loads.replicas.iter_recipients(site, &[]).filter_map(|index| loads.get_candidate(index));
    let mut peers: Vec<_> = locations.map(|location| location.endpoint).collect();
    peers.sort_by_key(|peer| (loads.primaries.get_load(peer.index), loads.replicas.get_load(peer.index)));
    peers
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_directory::{Assignment, ShardId};
    use listcast_wire::PeerIndex;

    /// The site has 1,000 peers on 20 hosts.
    fn create_location(index: u32) -> Location {
        let endpoint = Endpoint { index: PeerIndex(index), incarnation: 1 };
        Location { endpoint, site: SiteId(0), host: HostId(index % 20) }
    }

    /// Returns the indexes that the failures of `failed_indexes`, `interval` apart, cast suspicion on.
    fn list_suspects(failed_indexes: impl Iterator<Item = u32>, interval: Duration) -> Vec<u32> {
        let (mut sweep, mut loads) = (SiteSweep::default(), LoadIndex::default());
        (0..1000).for_each(|index| loads.set_candidate(PeerIndex(index), Some(create_location(index))));
        let target = [501, 301].map(|index| create_location(index).endpoint).into();
        loads.replace_assignment(None, Some(&Assignment { target, ..Assignment::new(ShardId::ROOT) }));
        let suspects = (0..).zip(failed_indexes).flat_map(|(number, index)| {
            sweep.record_failure(Time(0) + interval * number, &loads, create_location(index))
        });
        suspects.map(|suspect| suspect.index.0).collect()
    }

    #[test]
    fn widespread_failures_cast_suspicion_on_primaries_and_backups_first() {
        let suspects = list_suspects(0..12, Duration::ZERO);
        assert_eq!((suspects.len(), &suspects[..2]), (12 * SUSPECTS_PER_FAILURE, &[501, 301][..]));
    }

    #[test]
    fn one_lost_host_or_steady_churn_starts_no_sweep() {
        assert!(list_suspects((0..1000).step_by(20), Duration::ZERO).is_empty());
        assert!(list_suspects(0..100, Duration::from_secs(1)).is_empty());
    }
}
