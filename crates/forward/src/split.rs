//! The division of destinations into branches. These functions have no state.

use crate::frame::IndexRange;
use listcast_directory::{Directory, HostId, Location, SiteId};
use listcast_wire::{Endpoint, PeerIndex};
use rustc_hash::{FxBuildHasher, FxHashMap};

/// Calls `visit_branch` with disjoint, non-empty branches that cover `destinations`: at most `fan_out_limit` for other
/// sites, then at most as many for `relay`'s site. The remote branches come first because their paths are the longest.
///
/// A remote site is never divided. Destinations in the relay's site each get a branch if the limit allows it, which
/// takes the fewest hops. Otherwise no other host is divided.
pub(crate) fn split_destinations(
    (relay_site, relay_host): (SiteId, HostId),
    destinations: &mut [Location],
    fan_out_limit: usize,
    mut visit_branch: impl FnMut(&[Location]),
) {
    destinations.sort_by_key(|destination| (destination.site == relay_site, destination.site));
    let remote_count = destinations.partition_point(|destination| destination.site != relay_site);
    let (remote, nearby) = destinations.split_at_mut(remote_count);
    merge_runs(remote, |left, right| left.site == right.site, fan_out_limit, &mut visit_branch);
    if nearby.len() <= fan_out_limit {
        return nearby.chunks(1).for_each(visit_branch);
    }
    sort_by_host(nearby, relay_host);
    let (other_hosts, own_host) = nearby.split_at(nearby.partition_point(|destination| destination.host != relay_host));
    let max_own_host_limit = fan_out_limit - usize::from(!other_hosts.is_empty());
    let own_host_limit = (own_host.len() * fan_out_limit).div_ceil(nearby.len()).min(max_own_host_limit);
    merge_runs(other_hosts, |left, right| left.host == right.host, fan_out_limit - own_host_limit, &mut visit_branch);
    merge_runs(own_host, |_, _| false, own_host_limit, &mut visit_branch);
}

/// Makes each host contiguous, with `last_host` at the end. Hosts keep the order of their first destinations, so that
/// a branch covers a narrow range of indexes, which encodes in fewer bits.
fn sort_by_host(destinations: &mut [Location], last_host: HostId) {
    let mut host_ranks = FxHashMap::with_capacity_and_hasher(destinations.len() + 1, FxBuildHasher);
    host_ranks.insert(last_host, u32::MAX);
    destinations.sort_by_cached_key(|destination| {
        let next_rank = host_ranks.len() as u32;
        *host_ranks.entry(destination.host).or_insert(next_rank)
    });
}

/// Makes each run of `destinations` a branch, or merges adjacent runs into `branch_limit` branches of similar size.
fn merge_runs(
    destinations: &[Location],
    is_same_run: impl Fn(&Location, &Location) -> bool + Copy,
    branch_limit: usize,
    visit_branch: &mut impl FnMut(&[Location]),
) {
    if destinations.chunk_by(is_same_run).nth(branch_limit).is_none() {
        return destinations.chunk_by(is_same_run).for_each(visit_branch);
    }
    let mut remainder = destinations;
    for remaining_branches in (1..=branch_limit).rev() {
        let mut length = remainder.len().div_ceil(remaining_branches);
        if length == 0 {
            return;
        }
        while length < remainder.len() && is_same_run(&remainder[length - 1], &remainder[length]) {
            length += 1;
        }
        visit_branch(&remainder[..length]);
        remainder = &remainder[length..];
    }
}

/// Iterates over the live peers in `range`, from the offset `rotation` modulo its length and wrapping around.
pub(crate) fn iter_range_peers(
    directory: &Directory,
    range: IndexRange,
    rotation: u64,
) -> impl Iterator<Item = Endpoint> + Clone {
    let end = range.end.min(directory.index_limit());
    let offset = rotation.checked_rem(end.saturating_sub(range.start).into()).unwrap_or(0);
    let middle = range.start + offset as u32;
    let indexes = (middle..end).chain(range.start..middle);
    let locations = indexes.filter_map(|index| directory.get_live_location(PeerIndex(index)));
    locations.filter(move |location| location.site == range.site).map(|location| location.endpoint)
}

/// Returns at most `max(slice_limit, 2)` disjoint ranges that cover `range` without `excluded`. If the live peers are
/// few enough, each gets its own range. The ranges also cover indexes that are not live in `directory`, because a
/// later hop may have a newer version.
pub(crate) fn split_range(
    directory: &Directory,
    range: IndexRange,
    excluded: PeerIndex,
    slice_limit: usize,
) -> Vec<IndexRange> {
    if range.start >= range.end {
        return Vec::new();
    }
    let peer_indexes = iter_range_peers(directory, range, 0).map(|endpoint| endpoint.index);
    let other_indexes = peer_indexes.filter(|&index| index != excluded).map(|index| index.0);
    let two_hop_limit = slice_limit * slice_limit.saturating_sub(1).max(1);
    let mut boundaries: Vec<u32> = other_indexes.take(two_hop_limit + 1).collect();
    if (slice_limit + 1..=two_hop_limit).contains(&boundaries.len()) {
        // As few relays as possible, since only a frame to a relay is acknowledged.
        let slice_length = boundaries.len().div_ceil(boundaries.len().div_ceil(slice_limit));
        boundaries = boundaries.into_iter().step_by(slice_length).collect();
    } else if boundaries.len() > two_hop_limit {
        let (start, length) = (u64::from(range.start), u64::from(range.end.min(directory.index_limit()) - range.start));
        let slice_count = slice_limit.saturating_sub(1).max(1) as u64;
        boundaries = (0..slice_count).map(|slice| (start + length * slice / slice_count) as u32).collect();
    }
    let ends = boundaries.iter().skip(1).copied().chain([range.end]);
    let starts = [range.start].into_iter().chain(ends.clone());
    let slices = starts.zip(ends).flat_map(|(start, end)| {
        let (excluded_start, excluded_end) = (excluded.0.clamp(start, end), (excluded.0 + 1).clamp(start, end));
        [IndexRange { start, end: excluded_start, ..range }, IndexRange { start: excluded_end, end, ..range }]
    });
    slices.filter(|slice| slice.start < slice.end).collect()
}
