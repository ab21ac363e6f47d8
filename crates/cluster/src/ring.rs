//! Which peers this peer watches while nothing else makes it talk to them.

use listcast_directory::{Directory, HostId};
use listcast_wire::{Endpoint, PeerIndex};

/// The number of live peers that are examined in the search for one on another host.
const MAX_SCANNED_PEERS: usize = 32;

/// Returns the peers that `local` watches. The next live index guarantees every peer a watcher. A peer half-way around
/// the ring, on another host if possible, covers a run of consecutive indexes that fails at once.
pub(crate) fn get_watched_peers(directory: &Directory, local: Endpoint) -> [Option<Endpoint>; 2] {
    let successor = directory.iter_live_successors(local.index).next();
    let get_host = |endpoint: Endpoint| -> Option<HostId> { Some(directory.get_live_location(endpoint.index)?.host) };
    let index_limit = directory.index_limit().max(1);
    let opposite_index = PeerIndex((local.index.0 + index_limit / 2) % index_limit);
    let iter_candidates = || {
        let candidates = directory.iter_live_successors(opposite_index).take(MAX_SCANNED_PEERS);
        candidates.filter(move |&candidate| candidate != local && Some(candidate) != successor)
    };
    let remote_peer = iter_candidates().find(|&candidate| get_host(candidate) != get_host(local));
    [successor, remote_peer.or_else(|| iter_candidates().next())]
}

/// Returns the primary, or else the controller, whose answers show `local` that the cluster hears it. Its ring neighbors
/// cannot show that, because they may be cut off with it.
pub(crate) fn find_anchor(directory: &Directory, local: Endpoint) -> Option<Endpoint> {
    // Multiplying by 2^64 divided by the golden ratio spreads consecutive indexes evenly.
    let hash = u64::from(local.index.0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let controllers = directory.controllers().iter().rev().filter_map(|&index| directory.get_live_endpoint(index));
    directory.get_primary(directory.find_shard(hash)).into_iter().chain(controllers).find(|&peer| peer != local)
}
