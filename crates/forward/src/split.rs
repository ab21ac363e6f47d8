//! The division of destinations into branches. These functions have no state.

use listcast_directory::{HostId, Location, SiteId};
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
