//! The prefixes whose groups have their primaries in one site. See `journal/home-sites.md`.
//!
//! Each home site leads one range of the hash space, into which the hashes of its prefixes' names are moved.
//!
//! Invariants:
//! - The hash of a name changes only while no shard has a group, a membership or a session with that name.
//! - So a prefix keeps its home when its namespace is deleted, and a site keeps its range.

use crate::status::HomeSiteStatus;
use crate::{Directory, Prefix, ShardId, SiteId};
use listcast_wire::{HomeIndex, as_positional, hash_name};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

/// Upper bounds on what some shards have given to the names with a prefix. The names continue above them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct NameFloor {
    /// The bound on the sequences.
    #[n(0)]
    pub sequence: u64,
    /// The bound on the log indexes, which order a name's events and statuses.
    #[n(1)]
    pub log_index: u64,
}

impl NameFloor {
    /// Returns the bounds that also cover `other`.
    pub fn merge(self, other: Self) -> Self {
        Self { sequence: self.sequence.max(other.sequence), log_index: self.log_index.max(other.log_index) }
    }
}

/// Where the names with one prefix are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Home {
    /// The range of their hashes.
    #[cbor(n(0), with = "as_positional")]
    pub index: HomeIndex,
    /// No group that has had one of them in another range has a higher sequence.
    #[n(1)]
    pub sequence_floor: u64,
    /// The [`Homes::move_count`] after their move to this range.
    #[cbor(n(2), default)]
    pub move_count: u64,
}

listcast_wire::impl_serde_as_tagged!(Home);

/// The home sites, and the prefixes that have one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Homes {
    /// By [`HomeIndex`].
    #[cbor(n(0), with = "as_positional")]
    sites: Vec<SiteId>,
    /// The longest prefix of a name applies to it.
    #[cbor(n(1), with = "as_positional")]
    prefixes: BTreeMap<Prefix, Home>,
    /// The highest [`NameFloor::log_index`] of any move.
    #[n(2)]
    log_index_floor: u64,
    #[cbor(n(3), default)]
    move_count: u64,
}

impl Homes {
    /// The most prefixes with a home, including those of deleted namespaces.
    pub const MAX_PREFIX_COUNT: usize = 4096;
    /// The first character of the names by which a list of groups addresses the shards. They must have no home.
    pub const ROUTING_NAME_START: char = '*';

    /// Returns the home of the group `name`.
    #[inline]
    pub fn find_home(&self, mut name: &str) -> Option<Home> {
        loop {
            let (prefix, home) = self.prefixes.range::<str, _>((Unbounded, Included(name))).next_back()?;
            if name.starts_with(prefix.as_str()) {
                return Some(*home);
            }
            // A prefix of `name` that sorts before `prefix` is a prefix of both.
            let common_length = name.bytes().zip(prefix.bytes()).take_while(|(first, second)| first == second).count();
            name = &name[..name.floor_char_boundary(common_length)];
        }
    }

    /// How often a prefix has got another home. While it stays the same, so does the hash of every name.
    pub fn move_count(&self) -> u64 {
        self.move_count
    }

    /// Returns the prefixes that have a home, each with its index, in the order of their moves.
    pub(crate) fn list_moves(&self) -> Vec<(Prefix, HomeIndex)> {
        let mut moves = Vec::from_iter(&self.prefixes);
        moves.sort_by_key(|(_, home)| home.move_count);
        moves.into_iter().map(|(&prefix, home)| (prefix, home.index)).collect()
    }

    /// The home sites.
    pub fn sites(&self) -> &[SiteId] {
        &self.sites
    }

    /// Iterates over the home sites, each with the shard that covers exactly its range, which need not be a leaf.
    pub fn iter_ranges(&self) -> impl Iterator<Item = (SiteId, ShardId)> {
        let indexes = (0..).map_while(|number: u8| HomeIndex::try_from(number).ok());
        let shards = indexes.map(|index| ShardId::from_hash(index.move_hash(0), HomeIndex::BIT_COUNT));
        self.sites.iter().copied().zip(shards)
    }

    /// Returns the site in which `shard` should have its primary.
    pub fn find_site(&self, shard: ShardId) -> Option<SiteId> {
        self.iter_ranges().find(|(_, range)| range.contains_shard(shard)).map(|(site, _)| site)
    }

    /// Returns the index that the log of `shard` must have reached before it serves a name with a home.
    pub fn get_log_index_floor(&self, shard: ShardId) -> u64 {
        if self.iter_ranges().any(|(_, range)| range.overlaps_shard(shard)) { self.log_index_floor } else { 0 }
    }

    /// Returns the index that `site` has or would get, unless there are too many home sites.
    pub fn find_index(&self, site: SiteId) -> Option<HomeIndex> {
        let position = self.sites.iter().position(|&other| other == site).unwrap_or(self.sites.len());
        u8::try_from(position).ok()?.try_into().ok()
    }

    fn iter_inner_homes(&self, prefix: &str) -> impl Iterator<Item = Home> {
        let later = self.prefixes.range::<str, _>((Included(prefix), Unbounded));
        later.take_while(move |(other, _)| other.starts_with(prefix)).map(|(_, home)| *home)
    }

    /// Returns whether every name with `prefix` has its home in `site`.
    pub(crate) fn is_at_site(&self, prefix: &str, site: SiteId) -> bool {
        let is_at_site = |home: Home| Some(home.index) == self.find_index(site);
        self.find_home(prefix).is_some_and(is_at_site) && self.iter_inner_homes(prefix).all(is_at_site)
    }

    /// Returns whether `prefix` can get a home without exceeding [`Self::MAX_PREFIX_COUNT`].
    pub(crate) fn has_capacity_for(&self, prefix: &str) -> bool {
        self.prefixes.len() - self.iter_inner_homes(prefix).count() < Self::MAX_PREFIX_COUNT
    }

    /// Returns these homes with other IDs of the same `sites`.
    pub(crate) fn with_sites(&self, sites: Vec<SiteId>) -> Self {
        Self { sites, ..self.clone() }
    }

    /// Moves every name with `prefix` to `site`. No shard may have one, and `floor` must cover all shards.
    pub(crate) fn move_prefix(&mut self, prefix: Prefix, site: SiteId, floor: NameFloor) {
        let Some(index) = self.find_index(site) else { return };
        let old_homes = self.find_home(&prefix).into_iter().chain(self.iter_inner_homes(&prefix));
        let sequence_floor = old_homes.map(|home| home.sequence_floor).fold(floor.sequence, u64::max);
        self.log_index_floor = self.log_index_floor.max(floor.log_index);
        self.move_count = self.move_count.saturating_add(1);
        self.sites.extend((!self.sites.contains(&site)).then_some(site));
        self.prefixes.retain(|other, _| !other.starts_with(prefix.as_str()));
        self.prefixes.insert(prefix, Home { index, sequence_floor, move_count: self.move_count });
    }
}

impl Directory {
    /// The home sites, and the prefixes that have one.
    #[inline]
    pub fn homes(&self) -> &Homes {
        self.tenancy().homes()
    }

    /// Counts the shards of the home `site`. One that has yet to split down to the site's range counts as away.
    pub fn get_home_site_status(&self, site: SiteId) -> HomeSiteStatus {
        let mut status = HomeSiteStatus::default();
        for (_, range) in self.homes().iter_ranges().filter(|&(other, _)| other == site) {
            for (shard, primary) in self.iter_shards().filter(|&(shard, _)| range.overlaps_shard(shard)) {
                let location = primary.and_then(|index| self.get_live_location(index));
                let is_at_home = range.contains_shard(shard) && location.is_some_and(|location| location.site == site);
                status.shard_count += 1;
                status.away_shard_count += usize::from(!is_at_home);
            }
        }
        status
    }

    /// Returns the range of the group `name`, if it has a home site.
    #[inline]
    pub fn find_home_index(&self, name: &impl AsRef<str>) -> Option<HomeIndex> {
        self.homes().find_home(name.as_ref()).map(|home| home.index)
    }

    /// Returns the hash that selects the shard of the group `name`.
    #[inline]
    pub fn get_group_hash(&self, name: &impl AsRef<str>) -> u64 {
        hash_name(name.as_ref(), self.find_home_index(name))
    }

    /// Returns the shard of the group `name`.
    #[inline]
    pub fn find_group_shard(&self, name: &impl AsRef<str>) -> ShardId {
        self.find_shard(self.get_group_hash(name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn longest_prefix_applies_and_a_move_keeps_the_highest_floor() {
        let mut homes = Homes::default();
        for (prefix, site, sequence) in [("é", 5, 3), ("é/é", 6, 0), ("é/é/x", 7, 9), ("b/", 6, 0)] {
            homes.move_prefix(prefix.parse().unwrap(), SiteId(site), NameFloor { sequence, log_index: 0 });
        }
        let find_home = |homes: &Homes, name| {
            homes.find_home(name).map(|home| (homes.sites()[usize::from(u8::from(home.index))].0, home.sequence_floor))
        };
        assert_eq!(
            ["a", "b/1", "c", "é/a", "é/é/a", "é/é/x1", "é/é/y", "é/ê", "ê"].map(|name| find_home(&homes, name)),
            [None, Some((6, 0)), None, Some((5, 3)), Some((6, 3)), Some((7, 9)), Some((6, 3)), Some((5, 3)), None]
        );
        assert!(homes.is_at_site("é/a", SiteId(5)) && !homes.is_at_site("é/", SiteId(5)));
        homes.move_prefix("é/".parse().unwrap(), SiteId(6), NameFloor { sequence: 1, log_index: 0 });
        assert_eq!(["é1", "é/é/x1"].map(|name| find_home(&homes, name)), [Some((5, 3)), Some((6, 9))]);
    }
}
