//! The storage peers with their loads, and the shards that name each peer.

use super::load_tree::LoadTree;
use listcast_directory::{Assignment, HostId, Location, ShardId, SiteId};
use listcast_wire::{Endpoint, PeerIndex};
use std::collections::BTreeSet;

/// From this number of candidates on, there are enough other peers to keep the shards off the controllers.
const MIN_DEDICATED_CONTROLLER_PEER_COUNT: usize = 128;

/// For its host, a primary counts as this many replicas: it also exchanges every call, reply and report.
const PRIMARY_HOST_WEIGHT: i32 = 3;

#[derive(Clone, Copy)]
enum Role {
    Primary,
    Backup,
    /// A controller that does not lead. It keeps primaries off its process, but not off its host.
    Voter,
}

#[derive(Default)]
pub(super) struct LoadIndex {
    /// By index, the location of each peer that may receive replicas.
    candidates: Vec<Option<Location>>,
    /// The shards that name each peer as primary, member, former member or target.
    named_shards: BTreeSet<(PeerIndex, ShardId)>,
    /// For each peer, the number of targets that include it.
    pub replicas: LoadTree,
    /// For each peer, the number of targets that prefer it as primary.
    pub primaries: LoadTree,
    /// The sites whose peers are left out of `primaries`.
    remote_sites: Vec<SiteId>,
    /// The first of these leads, and counts as a primary.
    dedicated_controllers: Vec<PeerIndex>,
}

/// Iterates over the processes that `assignment` names, with repetitions.
pub(super) fn iter_named_endpoints(assignment: &Assignment) -> impl Iterator<Item = Endpoint> {
    let holders = assignment.get_members().iter().chain(assignment.get_former_members());
    holders.chain(&assignment.target).copied().chain([assignment.primary])
}

impl LoadIndex {
    /// Sets the first `candidates`, by index. It must precede [`Self::set_remote_sites`].
    pub fn set_first_candidates(&mut self, candidates: Vec<Option<Location>>) {
        let mut locations = Vec::from_iter(candidates.iter().flatten().copied());
        locations.sort_unstable_by_key(|location| (location.site, location.host));
        self.replicas.insert_first_candidates(&locations);
        self.primaries.insert_first_candidates(&locations);
        self.candidates = candidates;
    }

    /// Makes the peer a candidate for replicas, or with `None` stops that.
    pub fn set_candidate(&mut self, index: PeerIndex, location: Option<Location>) {
        self.candidates.resize(self.candidates.len().max(index.0 as usize + 1), None);
        let old_location = std::mem::replace(&mut self.candidates[index.0 as usize], location);
        if old_location == location {
            return;
        }
        if let Some(old_location) = old_location {
            self.replicas.remove_candidate(&old_location);
            if !self.is_remote(old_location.site) {
                self.primaries.remove_candidate(&old_location);
            }
        }
        if let Some(location) = location {
            self.replicas.insert_candidate(&location);
            if !self.is_remote(location.site) {
                self.primaries.insert_candidate(&location);
            }
        }
    }

    /// Returns whether `site` should have no primary.
    fn is_remote(&self, site: SiteId) -> bool {
        self.remote_sites.contains(&site)
    }

    /// Leaves the peers of `remote_sites` out of the balance of primaries.
    pub fn set_remote_sites(&mut self, remote_sites: Vec<SiteId>) {
        if remote_sites == self.remote_sites {
            return;
        }
        for location in self.candidates.iter().flatten() {
            match (self.remote_sites.contains(&location.site), remote_sites.contains(&location.site)) {
                (false, true) => self.primaries.remove_candidate(location),
                (true, false) => self.primaries.insert_candidate(location),
                _ => {}
            }
        }
        self.remote_sites = remote_sites;
    }

    /// Counts the role of `controllers` as load, if the cluster is large.
    pub fn set_controllers(&mut self, controllers: &[PeerIndex]) {
        let is_large = self.candidate_count() >= MIN_DEDICATED_CONTROLLER_PEER_COUNT;
        let controllers = if is_large { controllers } else { &[] };
        if controllers != self.dedicated_controllers {
            let old_controllers = std::mem::replace(&mut self.dedicated_controllers, controllers.to_vec());
            for (indexes, change) in [(&old_controllers[..], -1), (controllers, 1)] {
                for (position, &index) in indexes.iter().enumerate() {
                    self.add_load(index, if position == 0 { Role::Primary } else { Role::Voter }, change);
                }
            }
        }
    }

    fn add_load(&mut self, index: PeerIndex, role: Role, change: i32) {
        let (replica_host_weight, primary_peer_weight, primary_host_weight) = match role {
            Role::Primary => (PRIMARY_HOST_WEIGHT, 1, 1),
            Role::Backup => (1, 0, 0),
            Role::Voter => (1, 1, 0),
        };
        let candidate = self.get_candidate(index);
        self.replicas.add_load(index, candidate.as_ref(), change, change * replica_host_weight);
        let candidate = candidate.filter(|location| !self.is_remote(location.site));
        self.primaries.add_load(index, candidate.as_ref(), change * primary_peer_weight, change * primary_host_weight);
    }

    /// Replaces one shard's record. `None` stands for a shard that does not exist.
    pub fn replace_assignment(&mut self, old: Option<&Assignment>, new: Option<&Assignment>) {
        if let Some(old) = old {
            iter_named_endpoints(old).for_each(|named| _ = self.named_shards.remove(&(named.index, old.shard)));
        }
        if let Some(new) = new {
            self.named_shards.extend(iter_named_endpoints(new).map(|named| (named.index, new.shard)));
        }
        let [old_target, new_target] = [old, new].map(|record| record.map_or(&[][..], |record| &record.target));
        for (target, other_target, change) in [(old_target, new_target, -1), (new_target, old_target, 1)] {
            for (position, endpoint) in target.iter().enumerate() {
                if other_target.get(position) != Some(endpoint) {
                    self.add_load(endpoint.index, if position == 0 { Role::Primary } else { Role::Backup }, change);
                }
            }
        }
    }

    pub fn is_new_index(&self, index: PeerIndex) -> bool {
        index.0 as usize >= self.candidates.len()
    }

    pub fn is_named(&self, index: PeerIndex) -> bool {
        self.iter_shards(index).next().is_some()
    }

    pub fn iter_shards(&self, index: PeerIndex) -> impl Iterator<Item = ShardId> {
        let entries = self.named_shards.range((index, ShardId::ROOT)..);
        entries.take_while(move |(named_index, _)| *named_index == index).map(|&(_, shard)| shard)
    }

    pub fn get_candidate(&self, index: PeerIndex) -> Option<Location> {
        *self.candidates.get(index.0 as usize)?
    }

    pub fn candidate_count(&self) -> usize {
        self.replicas.candidate_count()
    }

    pub fn count_hosts(&self) -> usize {
        self.iter_sites().map(|site| self.replicas.count_peers_and_hosts(site).1).sum()
    }

    pub fn site_count(&self) -> usize {
        self.replicas.iter_sites().len()
    }

    pub fn iter_sites(&self) -> impl Iterator<Item = SiteId> {
        self.replicas.iter_sites()
    }

    /// Returns the acceptable candidate of `site` to which a replica is cheapest to add.
    pub fn find_least_loaded(
        &self,
        site: SiteId,
        excluded_hosts: &[HostId],
        is_acceptable: impl Fn(&Location) -> bool,
    ) -> Option<Location> {
        let indexes = self.replicas.iter_recipients(site, excluded_hosts);
        indexes.filter_map(|index| self.get_candidate(index)).find(is_acceptable)
    }

    /// Returns for each site the candidate to which a primary is cheapest to add.
    pub fn iter_primary_recipients(&self, excluded_hosts: &[HostId]) -> impl Iterator<Item = Location> {
        /// This many peers are compared by their replicas, since those without a primary are all equal otherwise.
        const SAMPLE_COUNT: usize = 16;
        self.iter_sites().filter_map(move |site| {
            let indexes = self.primaries.iter_recipients(site, excluded_hosts).take(SAMPLE_COUNT);
            indexes.filter_map(|index| self.get_candidate(index)).min_by_key(|location| {
                (self.primaries.get_addition_cost(location), self.replicas.get_load(location.endpoint.index))
            })
        })
    }
}
