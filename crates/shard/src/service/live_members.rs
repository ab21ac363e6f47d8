//! Finds the processes that a primary may serve as members.
//!
//! An expired peer can return before a shard has removed it. For that shard it stays absent until then, so that it neither
//! uses nor learns of a membership that has ended. See `journal/bugs/bug-1011-unavailable-shard-keeps-expired-peers-out.md`.

use super::Server;
use crate::state::group::Recipient;
use listcast_directory::Directory;
use listcast_wire::{DirectoryVersion, Endpoint, PeerId};

#[derive(Clone, Copy)]
pub(super) struct LiveMembers<'a> {
    directory: &'a Directory,
    /// The version up to which the shard has removed the decommissioned peers.
    decommission_version: DirectoryVersion,
}

impl LiveMembers<'_> {
    /// Returns whether the shard has yet to remove `peer`, whose current process is `endpoint`.
    #[inline]
    pub fn has_pending_removal(self, endpoint: Endpoint, peer: PeerId) -> bool {
        // Only a peer that was admitted after a pending removal needs a search.
        self.directory.get_last_removal_version() > self.decommission_version
            && self.directory.find_listed_version(endpoint).is_some_and(|listed_version| {
                let removals = self.directory.iter_decommissioned_after(self.decommission_version);
                removals.take_while(|&(version, _)| version <= listed_version).any(|(_, other)| other == peer)
            })
    }

    pub fn find_peer_endpoint(self, peer: PeerId) -> Option<Endpoint> {
        self.directory.find_live_endpoint(&peer).filter(|&endpoint| !self.has_pending_removal(endpoint, peer))
    }

    #[inline]
    pub fn find_endpoint(self, recipient: &Recipient) -> Option<Endpoint> {
        let endpoint = recipient.find_live_endpoint(self.directory);
        endpoint.filter(|&endpoint| !self.has_pending_removal(endpoint, recipient.peer))
    }
}

impl<'a> Server<'a> {
    pub(super) fn get_live_members(&self) -> LiveMembers<'a> {
        LiveMembers { directory: self.context.directory, decommission_version: self.state.header.decommission_version }
    }
}
