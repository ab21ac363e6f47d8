//! Groups and their rosters.

use crate::{
    permutation::{Permutation, mix_bits},
    sites::SiteLayout,
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};
use std::ops::Range;

const MEDIAN_GROUP_SIZE: f64 = 6.0;
const MIN_GROUP_SIZE: u32 = 2;

/// The parameters do not describe a workload.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum WorkloadError {
    /// There are no peers or no groups.
    #[error("peer_count and regular_group_count must be at least 1")]
    Empty,
    /// A large group does not fit the peers.
    #[error("the size of a large group must be 1 to peer_count ({peer_count}), got {size}")]
    LargeGroupSize {
        /// The requested size.
        size: u32,
        /// The number of peers.
        peer_count: u32,
    },
    /// A site has too few peers for its groups.
    #[error("site-local groups need at least {expected} peers in each site, but one has {peer_count}")]
    SiteSize {
        /// The size of the largest large group, or 1.
        expected: u32,
        /// The number of peers in the smallest site.
        peer_count: u32,
    },
    /// A rate or share is out of range.
    #[error("{0}")]
    InvalidLoad(String),
}

/// The peers `0..peer_count` and their groups. The regular groups come first, in order of decreasing traffic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Workload {
    seed: u64,
    peer_count: u32,
    regular_group_count: u32,
    large_group_sizes: Vec<u32>,
    /// Each group's members are of one of these sites.
    site_layout: SiteLayout,
}

impl Workload {
    /// Creates `regular_group_count` groups of log-normal size, and one more for each of `large_group_sizes`.
    pub fn new(
        seed: u64,
        peer_count: u32,
        regular_group_count: u32,
        large_group_sizes: Vec<u32>,
    ) -> Result<Self, WorkloadError> {
        if peer_count == 0 || regular_group_count == 0 {
            return Err(WorkloadError::Empty);
        }
        if let Some(&size) = large_group_sizes.iter().find(|size| !(1..=peer_count).contains(size)) {
            return Err(WorkloadError::LargeGroupSize { size, peer_count });
        }
        Ok(Self { seed, peer_count, regular_group_count, large_group_sizes, site_layout: SiteLayout::SINGLE_SITE })
    }

    /// Gives group `n` members of site `n % site_count` only. Each host has `peers_per_host` consecutive peers, and host
    /// `h` is in site `h % site_count`.
    pub fn with_site_local_groups(self, site_count: u32, peers_per_host: u32) -> Result<Self, WorkloadError> {
        let site_layout = SiteLayout { site_count, peers_per_host };
        let expected = self.large_group_sizes.iter().copied().max().unwrap_or(1);
        let peer_count = match site_count.checked_mul(peers_per_host) {
            Some(1..) => site_layout.count_peers(site_count - 1, self.peer_count),
            _ => 0,
        };
        if peer_count < expected {
            return Err(WorkloadError::SiteSize { expected, peer_count });
        }
        Ok(Self { site_layout, ..self })
    }

    /// Returns the number of sites that the groups are divided among, which is 1 unless they are site-local.
    pub fn site_count(&self) -> u32 {
        self.site_layout.site_count
    }

    /// Returns the name of `group`, which starts with the prefix of its site if the groups are site-local.
    pub fn format_group_name(&self, group: u32) -> String {
        match self.site_count() {
            1 => format_group_name(group),
            site_count => format_site_prefix(group % site_count) + &format_group_name(group),
        }
    }

    /// Returns the seed.
    pub fn seed(&self) -> u64 {
        self.seed
    }

    /// Returns the number of peers.
    pub fn peer_count(&self) -> u32 {
        self.peer_count
    }

    /// Returns the number of groups without the large ones.
    pub fn regular_group_count(&self) -> u32 {
        self.regular_group_count
    }

    /// Returns the number of groups, the large ones included.
    pub fn group_count(&self) -> u32 {
        self.regular_group_count.saturating_add(self.large_group_sizes.len() as u32)
    }

    /// Returns the numbers of the large groups.
    pub fn large_groups(&self) -> Range<u32> {
        self.regular_group_count..self.group_count()
    }

    /// Returns the members with which `group` is created. Takes constant time.
    pub fn get_roster(&self, group: u32) -> Roster {
        let key = mix_bits(mix_bits(self.seed) ^ u64::from(group));
        let (site_layout, site) = (self.site_layout, group % self.site_count());
        let peer_count = site_layout.count_peers(site, self.peer_count);
        let large_index = group.checked_sub(self.regular_group_count);
        let size = large_index.and_then(|index| self.large_group_sizes.get(index as usize).copied());
        let size = size.unwrap_or_else(|| {
            let size = sample_log_normal(&mut Xoshiro256PlusPlus::seed_from_u64(key), MEDIAN_GROUP_SIZE);
            (size.round() as u32).max(MIN_GROUP_SIZE).min(peer_count)
        });
        Roster { size, peer_count, permutation: Permutation::new(key, peer_count), site_layout, site }
    }
}

/// Samples a log-normal distribution with sigma 1.
pub(crate) fn sample_log_normal(random: &mut Xoshiro256PlusPlus, median: f64) -> f64 {
    median * random.sample::<f64, _>(StandardNormal).exp()
}

/// The distinct members of one group: a prefix of a permutation of the peers of its site.
#[derive(Clone, Copy, Debug)]
pub struct Roster {
    size: u32,
    peer_count: u32,
    permutation: Permutation,
    site_layout: SiteLayout,
    site: u32,
}

impl Roster {
    /// Returns the number of members, at least 1.
    pub fn size(&self) -> u32 {
        self.size
    }

    /// Returns the member at `position`, modulo the size.
    pub fn get_member(&self, position: u32) -> u32 {
        self.get_peer(position % self.size)
    }

    /// Returns the members in pseudo-random order.
    pub fn iter_members(self) -> impl ExactSizeIterator<Item = u32> {
        (0..self.size).map(move |position| self.get_peer(position))
    }

    /// Returns the other peers of the site in pseudo-random order, for joins.
    pub fn iter_non_members(self) -> impl ExactSizeIterator<Item = u32> {
        (self.size..self.peer_count).map(move |position| self.get_peer(position))
    }

    /// Returns whether `peer` is a member. Takes constant time.
    pub fn contains(&self, peer: u32) -> bool {
        self.find_position(peer).is_some_and(|position| position < self.size)
    }

    /// Returns whether `peer` is one of [`Self::iter_non_members`]. Takes constant time.
    pub fn can_join(&self, peer: u32) -> bool {
        self.find_position(peer).is_some_and(|position| position >= self.size)
    }

    fn get_peer(&self, position: u32) -> u32 {
        self.site_layout.get_peer(self.site, self.permutation.map_value(position))
    }

    fn find_position(&self, peer: u32) -> Option<u32> {
        let index = self.site_layout.find_index(self.site, peer).filter(|&index| index < self.peer_count)?;
        Some(self.permutation.invert_value(index))
    }
}

/// Returns the name of the group with number `group`.
pub fn format_group_name(group: u32) -> String {
    format!("g{group}")
}

/// Returns the start of the names of the site-local groups of `site`.
pub fn format_site_prefix(site: u32) -> String {
    format!("{site}/")
}

/// Returns the number in a name from [`format_group_name`] or [`Workload::format_group_name`].
pub fn parse_group_name(name: &str) -> Option<u32> {
    name.split_once('g')?.1.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_and_non_members_partition_the_peers() {
        for peer_count in [1, 2, 3, 64, 257, 1000] {
            let workload = Workload::new(7, peer_count, 20, vec![peer_count]).unwrap();
            for roster in (0..workload.group_count()).map(|group| workload.get_roster(group)) {
                assert!(roster.iter_members().all(|peer| roster.contains(peer)));
                assert!(roster.iter_non_members().all(|peer| !roster.contains(peer)));
                let mut peers: Vec<_> = roster.iter_members().chain(roster.iter_non_members()).collect();
                peers.sort_unstable();
                assert!(peers.into_iter().eq(0..peer_count));
            }
        }
    }

    #[test]
    fn members_and_joiners_of_a_site_local_group_are_the_peers_of_its_site() {
        for (peer_count, site_count, peers_per_host) in [(3, 3, 1), (64, 3, 1), (64, 3, 5), (100, 2, 30), (90, 3, 30)] {
            let workload = Workload::new(7, peer_count, 20, vec![1]).unwrap();
            let workload = workload.with_site_local_groups(site_count, peers_per_host).unwrap();
            for group in 0..workload.group_count() {
                let roster = workload.get_roster(group);
                let (mut members, mut joiners): (Vec<_>, Vec<_>) =
                    (roster.iter_members().collect(), roster.iter_non_members().collect());
                members.sort_unstable();
                joiners.sort_unstable();
                assert!((0..2 * peer_count).filter(|&peer| roster.contains(peer)).eq(members.iter().copied()));
                assert!((0..2 * peer_count).filter(|&peer| roster.can_join(peer)).eq(joiners.iter().copied()));
                members.extend(joiners);
                members.sort_unstable();
                assert!(
                    (0..peer_count).filter(|peer| peer / peers_per_host % site_count == group % site_count).eq(members)
                );
            }
        }
    }

    #[test]
    fn each_site_must_fit_the_large_groups() {
        let create_workload = |sizes, site_count| Workload::new(1, 5, 1, sizes)?.with_site_local_groups(site_count, 1);
        assert_eq!(create_workload(vec![3], 2), Err(WorkloadError::SiteSize { expected: 3, peer_count: 2 }));
        for site_count in [0, 6] {
            assert_eq!(
                create_workload(vec![], site_count),
                Err(WorkloadError::SiteSize { expected: 1, peer_count: 0 })
            );
        }
    }

    #[test]
    fn sizes_have_median_6_and_mean_10() {
        let workload = Workload::new(1, 150_000, 50_000, vec![40_000]).unwrap();
        let mut sizes: Vec<_> = (0..50_000).map(|group| workload.get_roster(group).size()).collect();
        sizes.sort_unstable();
        assert_eq!(sizes[25_000], 6);
        assert!((480_000..520_000).contains(&sizes.iter().sum::<u32>()));
        assert_eq!(workload.get_roster(50_000).size(), 40_000);
    }

    #[test]
    fn memberships_are_spread_evenly_over_peers() {
        let workload = Workload::new(1, 100, 20_000, Vec::new()).unwrap();
        let mut counts = [0; 100];
        (0..20_000)
            .flat_map(|group| workload.get_roster(group).iter_members())
            .for_each(|peer| counts[peer as usize] += 1);
        assert!(counts.iter().all(|count| (1800..2200).contains(count)), "{counts:?}");
    }

    #[test]
    fn large_group_must_fit_the_peers() {
        assert_eq!(Workload::new(1, 5, 1, vec![6]), Err(WorkloadError::LargeGroupSize { size: 6, peer_count: 5 }));
    }
}
