//! The tree through which many peers that are behind get the directory. See `journal/readmission.md`.
//!
//! After a restart of many peers, the multicast's relays have ended, and nearly every other source is behind too. So a peer
//! asks its parent, which fetches the needed version from its own parent in turn. The peers of a host form a subtree.

use listcast_directory::{Directory, HostId};
use listcast_wire::PeerIndex;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

const CHILD_COUNT: usize = 4;
/// An ancestor that has not answered in this time is probably not running.
pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);
/// The pause after an answer without news grows by this time with each such answer.
const POLL_DELAY_STEP: Duration = Duration::from_millis(75);
/// An ancestor is passed over after this many consecutive answers without news, which take 4 s. That outlasts its own
/// [`ANSWER_TIMEOUT`]s.
const MAX_EMPTY_ANSWER_COUNT: u32 = 10;

/// The ancestors that have not been passed over.
pub(crate) struct Ancestors {
    /// The nearest is last.
    addresses: Vec<SocketAddr>,
    is_answer_pending: bool,
    empty_answer_count: u32,
}

impl Ancestors {
    /// Returns the ancestors of the peer at `index` on `host`, up to `leader`. Each has a lower index than its children, so
    /// directories of different versions form no cycle.
    pub fn new(directory: &Directory, (index, host): (PeerIndex, HostId), leader: SocketAddr) -> Self {
        let (mut host_peers, mut host_roots, mut hosts) = (Vec::new(), Vec::new(), BTreeSet::new());
        for location in (0..index.0).filter_map(|index| directory.get_live_location(PeerIndex(index))) {
            if location.host == host {
                host_peers.push(location.endpoint.index);
            } else if host_peers.is_empty() && hosts.insert(location.host) {
                host_roots.push(location.endpoint.index);
            }
        }
        let peer_ranks = std::iter::successors(Some(host_peers.len()), |rank| Some(rank.checked_sub(1)? / CHILD_COUNT));
        let host_ranks = std::iter::successors(Some(host_roots.len()), |rank| (rank / CHILD_COUNT).checked_sub(1));
        let indexes =
            (peer_ranks.skip(1).map(|rank| host_peers[rank])).chain(host_ranks.skip(1).map(|rank| host_roots[rank]));
        let addresses = indexes.filter_map(|index| Some(directory.get_peer(index)?.address));
        let mut addresses = Vec::from_iter(addresses.take_while(|&address| address != leader).chain([leader]));
        addresses.reverse();
        Self { addresses, is_answer_pending: false, empty_answer_count: 0 }
    }

    pub fn is_current_source(&self, address: SocketAddr) -> bool {
        self.addresses.last() == Some(&address)
    }

    /// Returns whether only the leader is left.
    pub fn is_at_root(&self) -> bool {
        self.addresses.len() == 1
    }

    /// Returns the recipient of the next request, and whether the previous one has brought no news.
    pub fn choose_source(&mut self) -> Option<(SocketAddr, bool)> {
        let is_repeated = self.empty_answer_count > 0;
        if std::mem::replace(&mut self.is_answer_pending, true) || self.empty_answer_count >= MAX_EMPTY_ANSWER_COUNT {
            self.addresses.pop();
            self.empty_answer_count = 0;
        }
        Some((*self.addresses.last()?, is_repeated))
    }

    /// Records an answer of the current source, and returns the time until the next request.
    pub fn record_answer(&mut self, has_news: bool) -> Duration {
        self.is_answer_pending = false;
        self.empty_answer_count = if has_news { 0 } else { self.empty_answer_count + 1 };
        POLL_DELAY_STEP * self.empty_answer_count
    }
}
