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
