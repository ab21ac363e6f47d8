//! Chooses the holders of segments from the local directory. The controllers know no segment.

use super::orders::FillLimit;
use crate::service::Server;
use itertools::Itertools;
use listcast_directory::{Directory, HostId, PeerState, SiteId};
use listcast_wire::{Endpoint, PeerId, PeerIndex};

/// A holder is chosen among this many random storage peers.
const MAX_CANDIDATE_COUNT: usize = 64;
/// Of this many equally suitable candidates, the oldest process is chosen. With more, the oldest disks would fill first.
const AGE_CHOICE_COUNT: usize = 2;

/// A live process that has storage, or may still have copies from a time when it had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Holder {
    pub endpoint: Endpoint,
    pub peer: PeerId,
    pub host: HostId,
    pub site: SiteId,
    /// Whether it takes no copy, and those that it has only serve as sources. A peer without storage counts as draining.
    pub is_draining: bool,
}

impl Holder {
    pub fn from_index(directory: &Directory, index: PeerIndex) -> Option<Self> {
        let record = directory.get_peer(index).filter(|record| record.is_live())?;
        let (endpoint, is_draining) =
            (record.get_endpoint(index), record.state == PeerState::Draining || !record.is_storage);
        Some(Self { endpoint, peer: record.peer_id, host: record.host, site: record.site, is_draining })
    }

    pub fn find_live(directory: &Directory, endpoint: Endpoint) -> Option<Self> {
        Self::from_index(directory, endpoint.index).filter(|holder| holder.endpoint == endpoint)
    }

    pub fn find_by_peer(directory: &Directory, peer: PeerId) -> Option<Self> {
        Self::from_index(directory, directory.find_index(&peer)?)
    }
}

fn compute_gcd(first: u64, second: u64) -> u64 {
    if second == 0 { first } else { compute_gcd(second, first % second) }
}

/// Returns each number below `limit` once, in an order that `random_number` selects.
fn iter_permutation(limit: u64, random_number: u64) -> impl Iterator<Item = u64> {
    let stride = ((random_number >> 33) + 1..).find(|&stride| compute_gcd(stride, limit.max(1)) == 1).unwrap_or(1);
    (0..limit).map(move |step| (u64::from(random_number as u32) + step * stride) % limit)
}

/// Returns the candidate for a further copy besides those on `chosen`: on another host, in the site with the fewest copies,
/// if possible on none of `replica_hosts`, and rather an old process.
fn choose_holder(candidates: &[Holder], chosen: &[Holder], replica_hosts: &[HostId]) -> Option<Holder> {
    let get_rank = |candidate: &Holder| {
        (chosen.iter().filter(|other| other.site == candidate.site).count(), replica_hosts.contains(&candidate.host))
    };
    let candidates = candidates.iter().filter(|candidate| chosen.iter().all(|other| other.host != candidate.host));
    let best_rank = candidates.clone().map(get_rank).min()?;
    let best = candidates.filter(|candidate| get_rank(candidate) == best_rank);
    // The younger candidates of the earlier choices are still at the front.
    best.cycle()
        .skip(AGE_CHOICE_COUNT * chosen.len())
        .take(AGE_CHOICE_COUNT)
        .min_by_key(|candidate| candidate.endpoint.incarnation)
        .copied()
}

impl Server<'_> {
    /// Returns random storage peers that may take a copy.
    pub(super) fn list_candidates(&self, limit: FillLimit) -> Vec<Holder> {
        let directory = self.context.directory;
        let indexes = iter_permutation(directory.index_limit().into(), self.draw_number(0));
        let holders = indexes.filter_map(|index| Holder::from_index(directory, PeerIndex(index as u32)));
        holders.filter(|holder| self.can_order_from(holder, limit)).take(MAX_CANDIDATE_COUNT).collect()
    }

    pub(super) fn list_replica_hosts(&self) -> Vec<HostId> {
        let replicas = self.log.get_assignment().target.iter();
        replicas.filter_map(|replica| Some(self.context.directory.get_peer(replica.index)?.host)).collect()
    }

    /// See [`choose_holder`].
    pub(super) fn choose_holder(&self, candidates: &[Holder], chosen: &[Holder]) -> Option<Holder> {
        choose_holder(candidates, chosen, &self.list_replica_hosts())
    }

    /// Returns the number of hosts that should have each segment.
    pub(super) fn get_copy_target(&self) -> usize {
        let (settings, host_count) = (self.context.directory.settings(), self.context.directory.storage_host_count());
        match settings.get_segment_copy_count() {
            count if host_count >= settings.get_host_count_limit() && count > host_count => {
                self.count_hosts(count, |_| true)
            }
            count => count.min(host_count),
        }
    }

    /// Returns the number of hosts that must have a segment before it replaces rows or other segments.
    pub(super) fn get_min_copy_count(&self) -> usize {
        self.get_copy_target().min(self.context.directory.settings().write_quorum.into()).max(1)
    }

    /// Returns the number of other hosts that must have a segment before a drained holder's copy is released.
    pub(super) fn get_drain_copy_count(&self) -> usize {
        let settings = self.context.directory.settings();
        self.count_hosts(settings.get_segment_copy_count(), |state| state == PeerState::Up)
            .max(settings.get_min_replica_count())
    }

    /// Counts the hosts that have a storage peer whose state `is_counted`, up to `max_count`.
    fn count_hosts(&self, max_count: usize, is_counted: impl Fn(PeerState) -> bool) -> usize {
        let records = self.context.directory.iter_peers().map(|(_, record)| record);
        records
            .filter(|next| next.is_storage && is_counted(next.state))
            .unique_by(|next| next.host)
            .take(max_count)
            .count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns 60 peers on 30 hosts in 3 sites. A lower index is an older process.
    fn list_holders(seed: u64) -> Vec<Holder> {
        let create_holder = |index: u64| Holder {
            endpoint: Endpoint { index: PeerIndex(index as u32), incarnation: index },
            peer: PeerId([index as u8; 16]),
            host: HostId(index as u32 / 2),
            site: SiteId(index as u16 / 2 % 3),
            is_draining: false,
        };
        iter_permutation(60, xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes())).map(create_holder).collect()
    }

    #[test]
    fn copies_are_spread_over_hosts_and_sites_and_prefer_old_processes() {
        let mut counts = [0; 60];
        for seed in 0..1000 {
            let (candidates, mut chosen) = (list_holders(seed), Vec::new());
            assert!(candidates.iter().map(|holder| holder.peer).all_unique());
            (0..5).for_each(|_| chosen.extend(choose_holder(&candidates, &chosen, &[HostId(1)])));
            assert!(chosen.iter().map(|holder| holder.host).all_unique());
            assert_eq!(chosen.iter().counts_by(|holder| holder.site).into_values().sorted().collect_vec(), [1, 2, 2]);
            chosen.iter().for_each(|holder| counts[holder.endpoint.index.0 as usize] += 1);
        }
        let older_count: u32 = counts[..30].iter().sum();
        assert!((3300..4000).contains(&older_count) && counts[2..4] == [0, 0], "{counts:?}");
        assert!(counts.iter().all(|&count| count < 3 * 5000 / 60), "{counts:?}");
    }
}
