//! Which peers this peer watches while nothing else makes it talk to them.

use listcast_directory::control::Recipient;
use listcast_directory::{Directory, HostId};
use listcast_wire::{Endpoint, PeerIndex, Time};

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

/// Multiplies by 2^64 divided by the golden ratio, which spreads consecutive numbers evenly.
fn spread_number(number: u64) -> u64 {
    number.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// Returns the peer that `local` samples at `now`, if it is marked down. Such a peer gets no deltas, and every peer that it
/// knows may be gone.
pub(crate) fn sample_down_peer(now: Time, directory: &Directory, local: Endpoint) -> Option<Recipient> {
    let hash = spread_number(spread_number(local.index.0.into()) ^ now.0);
    let index = PeerIndex((hash >> 32) as u32 % directory.index_limit().max(1));
    let record = directory.get_peer(index).filter(|record| !record.is_live() && index != local.index)?;
    // A process of the predecessor has another secret.
    (record.incarnation > directory.restored_version())
        .then(|| Recipient { address: record.address, endpoint: Some(record.get_endpoint(index)) })
}

/// Returns the primary, or else the controller, whose answers show `local` that the cluster hears it. Its ring neighbors
/// cannot show that, because they may be cut off with it.
pub(crate) fn find_anchor(directory: &Directory, local: Endpoint) -> Option<Endpoint> {
    let hash = spread_number(local.index.0.into());
    let controllers = directory.controllers().iter().rev().filter_map(|&index| directory.get_live_endpoint(index));
    directory.get_primary(directory.find_shard(hash)).into_iter().chain(controllers).find(|&peer| peer != local)
}
