//! The peers of each site.

use serde::{Deserialize, Serialize};

/// Consecutive peers share a host, and the hosts take the sites in turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SiteLayout {
    pub site_count: u32,
    pub peers_per_host: u32,
}

impl SiteLayout {
    pub const SINGLE_SITE: Self = Self { site_count: 1, peers_per_host: 1 };

    /// Returns how many of the peers `0..peer_count` are in `site`.
    pub fn count_peers(self, site: u32, peer_count: u32) -> u32 {
        let period = self.site_count * self.peers_per_host;
        let remainder = (peer_count % period).saturating_sub(site * self.peers_per_host);
        peer_count / period * self.peers_per_host + remainder.min(self.peers_per_host)
    }

    /// Returns the peer at `index` among those of `site`.
    pub fn get_peer(self, site: u32, index: u32) -> u32 {
        (index / self.peers_per_host * self.site_count + site) * self.peers_per_host + index % self.peers_per_host
    }

    /// Returns the index of `peer` among the peers of `site`, if it is one of them.
    pub fn find_index(self, site: u32, peer: u32) -> Option<u32> {
        let host = peer / self.peers_per_host;
        (host % self.site_count == site)
            .then(|| host / self.site_count * self.peers_per_host + peer % self.peers_per_host)
    }
}
