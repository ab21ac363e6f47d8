//! The storage peers ordered by load, and the shards that name each peer.

use listcast_directory::{Assignment, HostId, Location, ShardId, SiteId};
use listcast_wire::{Endpoint, PeerIndex};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
struct PeerLoad {
    /// The shards that name the peer as primary, member or target.
    shards: BTreeSet<ShardId>,
    /// The number of targets that include it.
    replica_count: u32,
    /// The number of targets that prefer it as primary.
    primary_count: u32,
    /// Present while it may receive replicas.
    location: Option<Location>,
}

#[derive(Default)]
struct SiteLoad {
    /// The replica count, a scrambled index that spreads equal peers over hosts, and the index.
    peers: BTreeSet<(u32, u32, PeerIndex)>,
    peer_counts_by_host: BTreeMap<HostId, u32>,
    replica_count: u64,
}

#[derive(Default)]
pub(super) struct LoadIndex {
    peers: FxHashMap<PeerIndex, PeerLoad>,
    sites: BTreeMap<SiteId, SiteLoad>,
    peers_by_primary_count: BTreeSet<(u32, PeerIndex)>,
    peer_counts_by_host: BTreeMap<HostId, u32>,
}

/// Iterates over the processes that `assignment` names, with repetitions.
pub(super) fn iter_named_endpoints(assignment: &Assignment) -> impl Iterator<Item = Endpoint> {
    assignment.get_members().iter().chain(&assignment.target).copied().chain([assignment.primary])
}

fn get_sort_key(index: PeerIndex, load: &PeerLoad) -> (u32, u32, PeerIndex) {
    (load.replica_count, index.0.wrapping_mul(0x9E37_79B9), index)
}

fn adjust_count(counts: &mut BTreeMap<HostId, u32>, host: HostId, change: i32) {
    let count = counts.entry(host).or_default();
    *count = count.saturating_add_signed(change);
    if *count == 0 {
        counts.remove(&host);
    }
}

impl LoadIndex {
    fn update_peer(&mut self, index: PeerIndex, update: impl FnOnce(&mut PeerLoad)) {
        let load = self.peers.entry(index).or_default();
        let old_location = load.location;
        if let Some(site) = old_location.and_then(|location| self.sites.get_mut(&location.site)) {
            site.peers.remove(&get_sort_key(index, load));
            site.replica_count -= u64::from(load.replica_count);
            self.peers_by_primary_count.remove(&(load.primary_count, index));
        }
        update(load);
        let new_location = load.location;
        if let Some(location) = new_location {
            let site = self.sites.entry(location.site).or_default();
            site.peers.insert(get_sort_key(index, load));
            site.replica_count += u64::from(load.replica_count);
            self.peers_by_primary_count.insert((load.primary_count, index));
        } else if load.shards.is_empty() {
            self.peers.remove(&index);
        }
        if old_location != new_location {
            self.count_host(new_location, 1);
            self.count_host(old_location, -1);
        }
    }

    fn count_host(&mut self, location: Option<Location>, change: i32) {
        let Some(location) = location else { return };
        let site = self.sites.entry(location.site).or_default();
        adjust_count(&mut site.peer_counts_by_host, location.host, change);
        adjust_count(&mut self.peer_counts_by_host, location.host, change);
        if site.peers.is_empty() {
            self.sites.remove(&location.site);
        }
    }

    /// Makes the peer a candidate for replicas, or with `None` stops that.
    pub fn set_candidate(&mut self, index: PeerIndex, location: Option<Location>) {
        self.update_peer(index, |load| load.location = location);
    }

    pub fn add_assignment(&mut self, assignment: &Assignment) {
        for endpoint in iter_named_endpoints(assignment) {
            self.peers.entry(endpoint.index).or_default().shards.insert(assignment.shard);
        }
        self.count_target(assignment, 1);
    }

    pub fn remove_assignment(&mut self, assignment: &Assignment) {
        self.count_target(assignment, -1);
        for Endpoint { index, .. } in iter_named_endpoints(assignment) {
            let Some(load) = self.peers.get_mut(&index) else { continue };
            load.shards.remove(&assignment.shard);
            if load.shards.is_empty() && load.location.is_none() {
                self.peers.remove(&index);
            }
        }
    }

    fn count_target(&mut self, assignment: &Assignment, change: i32) {
        for (position, endpoint) in assignment.target.iter().enumerate() {
            self.update_peer(endpoint.index, |load| {
                load.replica_count = load.replica_count.saturating_add_signed(change);
                load.primary_count = load.primary_count.saturating_add_signed(if position == 0 { change } else { 0 });
            });
        }
    }

    pub fn is_named(&self, index: PeerIndex) -> bool {
        self.iter_shards(index).next().is_some()
    }

    pub fn iter_shards(&self, index: PeerIndex) -> impl Iterator<Item = ShardId> {
        self.peers.get(&index).into_iter().flat_map(|load| load.shards.iter().copied())
    }

    pub fn get_candidate(&self, index: PeerIndex) -> Option<Location> {
        self.peers.get(&index)?.location
    }

    pub fn get_replica_count(&self, index: PeerIndex) -> u32 {
        self.peers.get(&index).map_or(0, |load| load.replica_count)
    }

    pub fn get_primary_count(&self, index: PeerIndex) -> u32 {
        self.peers.get(&index).map_or(0, |load| load.primary_count)
    }

    pub fn candidate_count(&self) -> usize {
        self.peers_by_primary_count.len()
    }

    pub fn host_count(&self) -> usize {
        self.peer_counts_by_host.len()
    }

    pub fn site_count(&self) -> usize {
        self.sites.len()
    }

    pub fn iter_sites(&self) -> impl Iterator<Item = SiteId> {
        self.sites.keys().copied()
    }

    /// Returns the mean replica count of the candidates, rounded up.
    pub fn get_mean_replica_count(&self) -> u32 {
        let replica_count: u64 = self.sites.values().map(|site| site.replica_count).sum();
        replica_count.div_ceil(self.candidate_count().max(1) as u64) as u32
    }

    pub fn find_least_loaded(
        &self,
        site: SiteId,
        excluded_hosts: &[HostId],
        is_acceptable: impl Fn(&Location) -> bool,
    ) -> Option<Location> {
        let site = self.sites.get(&site)?;
        site.peer_counts_by_host.keys().find(|host| !excluded_hosts.contains(host))?;
        let mut candidates = site.peers.iter().filter_map(|&(_, _, index)| self.get_candidate(index));
        candidates.find(|candidate| !excluded_hosts.contains(&candidate.host) && is_acceptable(candidate))
    }

    /// Returns up to `limit` peers of each site that have more replicas than the mean of the site or of the cluster.
    pub fn find_replica_donors(&self, limit: usize) -> Vec<PeerIndex> {
        let cluster_mean = u64::from(self.get_mean_replica_count());
        let donors = self.sites.values().flat_map(|site| {
            let mean = cluster_mean.min(site.replica_count.div_ceil(site.peers.len() as u64));
            site.peers.iter().rev().take_while(move |key| u64::from(key.0) > mean).take(limit)
        });
        donors.map(|&(_, _, index)| index).collect()
    }

    /// Returns up to `limit` peers that are the preferred primary of more than `mean` shards.
    pub fn find_primary_donors(&self, mean: u32, limit: usize) -> Vec<PeerIndex> {
        let donors = self.peers_by_primary_count.iter().rev().take_while(|&&(count, _)| count > mean);
        donors.take(limit).map(|&(_, index)| index).collect()
    }
}
