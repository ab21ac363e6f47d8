//! One kind of load, replicas or primaries, summed over peers, hosts and sites.
//!
//! The imbalance is the sum of `load² / peer_count` over all peers, hosts and sites. It is least when each of them has a
//! share in proportion to its peers. A *marginal cost* is the part of the imbalance that one unit of load accounts for.
//! Equal recipients have a pseudo-random order. If the oldest came first, a rolling restart would stop each new holder of a
//! role next. See `journal/slice-operations.md`.

use listcast_directory::{HostId, Location, SiteId};
use listcast_wire::{Endpoint, PeerIndex};
use std::collections::{BTreeMap, BTreeSet};

/// The fixed-point unit of marginal costs.
const COST_SCALE: i64 = 1 << 24;
/// A site has many more peers than a host. Without this weight, its term would stay below [`LoadTree::get_min_gain`].
const SITE_WEIGHT: i64 = 16;
/// The limit on the donors of one host in one round, so that peers whose shards cannot move hide no other host.
const MAX_HOST_DONOR_COUNT: usize = 4;

/// Returns the marginal cost of unit number `load` among `peer_count` peers.
fn get_unit_cost(load: u32, peer_count: usize) -> i64 {
    (2 * i64::from(load) - 1) * COST_SCALE / peer_count.max(1) as i64
}

/// A process's position among equal recipients.
type Rank = u32;

fn get_rank(Endpoint { index, incarnation }: Endpoint) -> Rank {
    xxhash_rust::xxh3::xxh3_64_with_seed(&index.0.to_le_bytes(), incarnation) as Rank
}

#[derive(Default)]
struct Host {
    /// The candidates, with their loads.
    peers: BTreeSet<(u32, Rank, Endpoint)>,
    load: u32,
}

impl Host {
    fn get_cost(&self, added_load: u32) -> i64 {
        get_unit_cost(self.load + added_load, self.peers.len())
    }

    /// Returns the marginal costs, without the site's term, of the cheapest addition and of the dearest present unit.
    fn get_sort_keys(&self) -> Option<((i64, Rank), i64)> {
        let (&(min_load, rank, _), &(max_load, ..)) = self.peers.first().zip(self.peers.last())?;
        Some(((get_unit_cost(min_load + 1, 1) + self.get_cost(1), rank), get_unit_cost(max_load, 1) + self.get_cost(0)))
    }
}

#[derive(Default)]
struct Site {
    hosts: BTreeMap<HostId, Host>,
    hosts_by_addition_cost: BTreeSet<((i64, Rank), HostId)>,
    hosts_by_removal_cost: BTreeSet<(i64, HostId)>,
    peer_count: usize,
    load: u32,
}

impl Site {
    fn get_cost(&self, added_load: u32) -> i64 {
        SITE_WEIGHT * get_unit_cost(self.load + added_load, self.peer_count)
    }

    fn get_min_addition_cost(&self) -> i64 {
        self.hosts_by_addition_cost.first().map_or(i64::MAX, |&((cost, _), _)| cost)
    }
}

/// The load of every peer, and the candidates among them in order of their marginal costs.
#[derive(Default)]
pub(super) struct LoadTree {
    /// By index, what counts for the peer itself, and what it adds to its host and its site.
    loads: Vec<(u32, u32)>,
    sites: BTreeMap<SiteId, Site>,
}

impl LoadTree {
    pub fn get_load(&self, index: PeerIndex) -> u32 {
        self.get_loads(index).0
    }

    fn get_loads(&self, index: PeerIndex) -> (u32, u32) {
        self.loads.get(index.0 as usize).copied().unwrap_or_default()
    }

    /// Changes the load of `index`. `candidate` is its location if it is a candidate.
    pub fn add_load(&mut self, index: PeerIndex, candidate: Option<&Location>, peer_change: i32, host_change: i32) {
        let old_load = self.get_loads(index);
        let new_load = (old_load.0.saturating_add_signed(peer_change), old_load.1.saturating_add_signed(host_change));
        self.loads.resize(self.loads.len().max(index.0 as usize + 1), (0, 0));
        self.loads[index.0 as usize] = new_load;
        if let Some(location) = candidate {
            self.replace_entry(location, Some(old_load), Some(new_load));
        }
    }

    /// Fills a tree without candidates, several times faster than single insertions. `locations` are sorted by site and host.
    pub fn insert_first_candidates(&mut self, locations: &[Location]) {
        assert!(self.sites.is_empty(), "the tree has candidates");
        for locations in locations.chunk_by(|first, second| (first.site, first.host) == (second.site, second.host)) {
            let endpoints = locations.iter().map(|location| location.endpoint);
            let host = Host {
                load: endpoints.clone().map(|endpoint| self.get_loads(endpoint.index).1).sum(),
                peers: endpoints
                    .map(|endpoint| (self.get_load(endpoint.index), get_rank(endpoint), endpoint))
                    .collect(),
            };
            let (site, host_id) = (self.sites.entry(locations[0].site).or_default(), locations[0].host);
            let (addition_cost, removal_cost) = host.get_sort_keys().expect("a chunk is not empty");
            site.hosts_by_addition_cost.insert((addition_cost, host_id));
            site.hosts_by_removal_cost.insert((removal_cost, host_id));
            (site.load, site.peer_count) = (site.load + host.load, site.peer_count + locations.len());
            assert!(site.hosts.insert(host_id, host).is_none(), "the locations are not sorted");
        }
    }

    pub fn insert_candidate(&mut self, location: &Location) {
        self.replace_entry(location, None, Some(self.get_loads(location.endpoint.index)));
    }

    pub fn remove_candidate(&mut self, location: &Location) {
        self.replace_entry(location, Some(self.get_loads(location.endpoint.index)), None);
    }

    fn replace_entry(&mut self, location: &Location, old_load: Option<(u32, u32)>, new_load: Option<(u32, u32)>) {
        let site = self.sites.entry(location.site).or_default();
        let host = site.hosts.entry(location.host).or_default();
        if let Some((addition_cost, removal_cost)) = host.get_sort_keys() {
            site.hosts_by_addition_cost.remove(&(addition_cost, location.host));
            site.hosts_by_removal_cost.remove(&(removal_cost, location.host));
        }
        if let Some((load, host_load)) = old_load {
            host.peers.remove(&(load, get_rank(location.endpoint), location.endpoint));
            (host.load, site.load, site.peer_count) =
                (host.load - host_load, site.load - host_load, site.peer_count - 1);
        }
        if let Some((load, host_load)) = new_load {
            host.peers.insert((load, get_rank(location.endpoint), location.endpoint));
            (host.load, site.load, site.peer_count) =
                (host.load + host_load, site.load + host_load, site.peer_count + 1);
        }
        if let Some((addition_cost, removal_cost)) = host.get_sort_keys() {
            site.hosts_by_addition_cost.insert((addition_cost, location.host));
            site.hosts_by_removal_cost.insert((removal_cost, location.host));
        } else if site.peer_count > 0 {
            site.hosts.remove(&location.host);
        } else {
            self.sites.remove(&location.site);
        }
    }

    pub fn candidate_count(&self) -> usize {
        self.sites.values().map(|site| site.peer_count).sum()
    }

    pub fn iter_sites(&self) -> impl ExactSizeIterator<Item = SiteId> {
        self.sites.keys().copied()
    }

    pub fn count_peers_and_hosts(&self, site: SiteId) -> (usize, usize) {
        self.sites.get(&site).map_or((0, 0), |site| (site.peer_count, site.hosts.len()))
    }

    /// Returns the mean load of the candidates, rounded up.
    pub fn get_mean_load(&self) -> u32 {
        self.sites.values().map(|site| site.load).sum::<u32>().div_ceil(self.candidate_count().max(1) as u32)
    }

    /// Returns the candidates on the host of `location`.
    pub fn iter_host_peers(&self, location: &Location) -> impl Iterator<Item = Endpoint> {
        let peers = self.find_host(location).into_iter().flat_map(|(_, host)| &host.peers);
        peers.map(|&(.., endpoint)| endpoint)
    }

    fn find_host(&self, location: &Location) -> Option<(&Site, &Host)> {
        let site = self.sites.get(&location.site)?;
        Some((site, site.hosts.get(&location.host)?))
    }

    /// Returns the peer's, the host's and the site's term of the marginal cost at the present load plus `added_load`.
    fn get_cost_terms(&self, location: &Location, added_load: u32) -> [i64; 3] {
        let get_shared_terms = |(site, host): (&Site, &Host)| (host.get_cost(added_load), site.get_cost(added_load));
        let (host_cost, site_cost) = self.find_host(location).map(get_shared_terms).unwrap_or_default();
        [get_unit_cost(self.get_load(location.endpoint.index) + added_load, 1), host_cost, site_cost]
    }

    pub fn get_addition_cost(&self, location: &Location) -> i64 {
        self.get_cost_terms(location, 1).iter().sum()
    }

    /// Returns how much the imbalance falls if one unit moves between two different peers.
    pub fn get_move_gain(&self, from: &Location, to: &Location) -> i64 {
        let level_count = if from.site != to.site { 3 } else { 1 + usize::from(from.host != to.host) };
        let terms = self.get_cost_terms(from, 0).into_iter().zip(self.get_cost_terms(to, 1));
        terms.take(level_count).map(|(removal_cost, addition_cost)| removal_cost - addition_cost).sum()
    }

    /// Returns the least gain that is worth a move away from `from`: half of what one unit changes in its host's term.
    /// A host that only loses or gains a few of its peers stays below it.
    pub fn get_min_gain(&self, from: &Location) -> i64 {
        get_unit_cost(1, self.find_host(from).map_or(1, |(_, host)| host.peers.len()))
    }

    /// Iterates over the candidates of `site`, host by host, with the cheapest addition first.
    pub fn iter_recipients(&self, site: SiteId, excluded_hosts: &[HostId]) -> impl Iterator<Item = PeerIndex> {
        self.sites.get(&site).into_iter().flat_map(move |site| {
            let hosts = site.hosts_by_addition_cost.iter().filter(|(_, host)| !excluded_hosts.contains(host));
            hosts.flat_map(|(_, host)| site.hosts[host].peers.iter().map(|&(.., endpoint)| endpoint.index))
        })
    }

    /// Returns up to `limit` candidates of each site from which a move could gain enough, the most loaded first.
    pub fn find_donors(&self, limit: usize) -> Vec<PeerIndex> {
        let addition_costs = self.sites.values().map(|site| site.get_min_addition_cost() + site.get_cost(1));
        let Some(cluster_cost) = addition_costs.min() else { return Vec::new() };
        let donors = self.sites.values().flat_map(|site| {
            let min_cost = site.get_min_addition_cost().min(cluster_cost - site.get_cost(0));
            let hosts = site.hosts_by_removal_cost.iter().rev().take_while(move |&&(cost, _)| cost > min_cost);
            let donors = hosts.take(limit).map(|(_, host)| &site.hosts[host]).flat_map(move |host| {
                let min_peer_cost = (min_cost - host.get_cost(0)).max(0);
                let peers = host.peers.iter().rev().take(MAX_HOST_DONOR_COUNT);
                peers.take_while(move |&&(load, ..)| get_unit_cost(load, 1) > min_peer_cost)
            });
            donors.take(limit)
        });
        donors.map(|&(.., endpoint)| endpoint.index).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_candidates_are_ordered_like_single_insertions() {
        let locations = Vec::from_iter((0..60).map(|index| Location {
            endpoint: Endpoint { index: PeerIndex(index), incarnation: 1 },
            site: SiteId((index / 30) as _),
            host: HostId(index / 7),
        }));
        let mut trees = [LoadTree::default(), LoadTree::default()];
        for tree in &mut trees {
            (0..20).for_each(|number| tree.add_load(PeerIndex(number * number % 60), None, 1, 3));
        }
        trees[0].insert_first_candidates(&locations);
        locations.iter().for_each(|location| trees[1].insert_candidate(location));
        let [first, second] = trees.map(|tree| {
            let recipients = Vec::from_iter(tree.iter_sites().flat_map(|site| tree.iter_recipients(site, &[])));
            let costs = Vec::from_iter(locations.iter().map(|location| tree.get_addition_cost(location)));
            (recipients, costs, tree.find_donors(60))
        });
        assert_eq!(first, second);
    }
}
