//! Rates and chooses the locations of a shard's replicas.

use super::load_index::LoadIndex;
use crate::state::SiteDistances;
use listcast_directory::{ClusterSettings, HostId, Location, SiteId};

/// A shard is spread over this many sites, if there are that many.
const SPREAD_SITE_COUNT: usize = 3;
/// Smaller differences between round trips are not worth concentrating the primaries.
const REMOTE_MARGIN_MS: u32 = 5;

/// The defects of a target, the more serious first. With five replicas, a write quorum of four and three sites, the
/// least cost is two replicas in the primary's site, two in the nearest and one in the third.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LayoutCost {
    /// The number of replicas beyond an even share of their site.
    excess_count: usize,
    /// The round trip from the preferred primary to its write quorum.
    quorum_distance_ms: u32,
}

pub(super) struct Placement<'a> {
    pub loads: &'a LoadIndex,
    pub distances: &'a SiteDistances,
    pub settings: &'a ClusterSettings,
    pub remote_sites: &'a [SiteId],
    /// The shard's home site, while that has a candidate.
    pub home_site: Option<SiteId>,
    /// Neither kind receives a replica, and the slow ones also lose theirs.
    pub slow_hosts: Vec<HostId>,
    pub silent_hosts: Vec<HostId>,
    /// These are not preferred as a primary.
    pub slow_primary_hosts: Vec<HostId>,
    /// These are the last choice in their site.
    pub recently_slow_hosts: Vec<HostId>,
}

impl Placement<'_> {
    fn get_distance(&self, first: SiteId, second: SiteId) -> u32 {
        self.distances.get(&(first.min(second), first.max(second))).copied().unwrap_or(0)
    }

    fn get_nearest_distance(&self, site: SiteId) -> u32 {
        let other_sites = self.loads.iter_sites().filter(|&other| other != site);
        other_sites.map(|other| self.get_distance(site, other)).min().unwrap_or(0)
    }

    /// Returns the sites from which a write quorum is much farther than from the best site, unless most peers are there.
    pub fn list_remote_sites(&self) -> Vec<SiteId> {
        let Some(best_distance) = self.loads.iter_sites().map(|site| self.get_nearest_distance(site)).min() else {
            return Vec::new();
        };
        let is_remote = |site: &SiteId| self.get_nearest_distance(*site) > best_distance * 3 / 2 + REMOTE_MARGIN_MS;
        let sites: Vec<_> = self.loads.iter_sites().filter(is_remote).collect();
        let peer_count: usize = sites.iter().map(|&site| self.loads.replicas.count_peers_and_hosts(site).0).sum();
        if 2 * peer_count < self.loads.candidate_count() { sites } else { Vec::new() }
    }

    /// Rates `target`, whose first element is the preferred primary.
    pub fn get_cost<'a>(&self, target: impl IntoIterator<Item = &'a Location>) -> LayoutCost {
        let site_count = self.loads.site_count().clamp(1, SPREAD_SITE_COUNT);
        let site_limit = usize::from(self.settings.replica_count).div_ceil(site_count);
        let sites: Vec<_> = target.into_iter().map(|location| location.site).collect();
        let is_excess =
            |position: usize| sites[..position].iter().filter(|&&site| site == sites[position]).count() >= site_limit;
        let mut distances: Vec<_> = sites.iter().map(|&site| self.get_distance(sites[0], site)).collect();
        distances.sort_unstable();
        distances.truncate(self.settings.get_write_quorum(sites.len()));
        let extra_count = sites.len().saturating_sub(self.settings.replica_count.into());
        LayoutCost {
            excess_count: (0..sites.len()).filter(|&position| is_excess(position)).count().saturating_sub(extra_count),
            quorum_distance_ms: distances.last().copied().unwrap_or(0),
        }
    }

    /// Returns whether more peers could lower the cost of `target`.
    pub fn has_defect(&self, target: &[Location]) -> bool {
        let Some(primary) = target.first() else { return true };
        let quorum_distance_ms = self.get_nearest_distance(primary.site);
        self.is_away_from_home(primary) || self.get_cost(target) > LayoutCost { excess_count: 0, quorum_distance_ms }
    }

    /// Returns whether the shard has a home site, in which a peer should replace `primary`.
    pub fn is_away_from_home(&self, primary: &Location) -> bool {
        self.home_site.is_some() && !self.can_lead(primary)
    }

    /// Returns whether the shard should have its primary in `site`.
    pub fn is_leading_site(&self, site: SiteId) -> bool {
        self.home_site.map_or_else(|| !self.remote_sites.contains(&site), |home_site| site == home_site)
    }

    /// Returns whether `candidate` holds so many replicas that balance matters more than the layout, as in a tiny site.
    pub fn is_overloaded(&self, candidate: &Location) -> bool {
        self.loads.replicas.get_load(candidate.endpoint.index) > 3 * self.loads.replicas.get_mean_load() + 8
    }

    /// Returns whether `location` is neither full nor stalled, nor on a slow host.
    pub fn is_healthy(&self, location: &Location) -> bool {
        self.loads.get_candidate(location.endpoint.index).is_some() && !self.slow_hosts.contains(&location.host)
    }

    /// Returns whether a voluntary move may make `location` a primary.
    pub fn can_lead(&self, location: &Location) -> bool {
        self.is_healthy(location)
            && self.is_leading_site(location.site)
            && !self.slow_primary_hosts.contains(&location.host)
    }

    /// Returns the placement for moves that only even out the load. None of them is to a recently slow host.
    pub fn exclude_recently_slow_hosts(mut self) -> Self {
        self.silent_hosts.extend(&self.recently_slow_hosts);
        self.slow_primary_hosts.append(&mut self.recently_slow_hosts);
        self
    }

    /// Returns the hosts that `target` uses, and the slow and silent ones.
    pub fn list_excluded_hosts(&self, target: &[Location]) -> Vec<HostId> {
        target
            .iter()
            .map(|location| location.host)
            .chain(self.slow_hosts.iter().chain(&self.silent_hosts).copied())
            .collect()
    }

    /// Like [`Self::choose_addition`], but a slow or silent host is better than none.
    pub fn choose_required_addition(&self, target: &[Location]) -> Option<Location> {
        let choose_on_any_host = || {
            let (slow_hosts, silent_hosts, slow_primary_hosts, recently_slow_hosts) = Default::default();
            Placement { slow_hosts, silent_hosts, slow_primary_hosts, recently_slow_hosts, ..*self }
                .choose_addition(target, |_| true)
        };
        self.choose_addition(target, |_| true).or_else(choose_on_any_host)
    }

    /// Returns the best peer to add to `target`, on a host that is not excluded.
    pub fn choose_addition(&self, target: &[Location], is_acceptable: impl Fn(&Location) -> bool) -> Option<Location> {
        let excluded_hosts = self.list_excluded_hosts(target);
        let avoided_hosts = [&excluded_hosts[..], &self.recently_slow_hosts].concat();
        let candidates = self.loads.iter_sites().filter_map(|site| {
            let find_candidate = |hosts| self.loads.find_least_loaded(site, hosts, &is_acceptable);
            find_candidate(&avoided_hosts).or_else(|| find_candidate(&excluded_hosts))
        });
        candidates.min_by_key(|candidate| {
            let cost = self.get_cost(target.iter().chain([candidate]));
            (self.is_overloaded(candidate), cost, self.loads.replicas.get_addition_cost(candidate))
        })
    }

    /// Returns the best target of `replica_count` peers for a shard that has none, if there are that many hosts.
    pub fn choose_new_target(&self, replica_count: usize) -> Option<Vec<Location>> {
        let excluded_hosts = self.list_excluded_hosts(&[]);
        let primaries =
            self.loads.iter_primary_recipients(&excluded_hosts).filter(|location| self.is_leading_site(location.site));
        let mut target = vec![primaries.min_by_key(|location| self.loads.primaries.get_addition_cost(location))?];
        while target.len() < replica_count {
            target.push(self.choose_addition(&target, |_| true)?);
        }
        Some(target)
    }

    /// Returns the best substitute for the replica at `position`, and `target` without that replica.
    pub fn choose_substitute(&self, target: &[Location], position: usize) -> Option<(Location, Vec<Location>)> {
        let mut remaining = target.to_vec();
        let replaced = remaining.remove(position);
        let substitute = self.choose_addition(&remaining, |candidate| candidate.endpoint != replaced.endpoint)?;
        Some((substitute, remaining))
    }
}
