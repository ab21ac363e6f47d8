//! The move of a peer to a successor cluster, which its secret names. See `journal/successor-clusters.md`.

use super::PeerCore;
use listcast_directory::FinalId;
use listcast_transport::ClusterSecret;
use listcast_wire::DirectoryVersion;

pub(super) struct Succession {
    /// The final ID that the secret has named at the start of this process. It follows no other cluster.
    successor_id: Option<FinalId>,
    /// Whether the secret has since been replaced by one of another cluster.
    pub needs_restart: bool,
}

impl Succession {
    pub fn new(successor_id: Option<FinalId>) -> Self {
        Self { successor_id, needs_restart: false }
    }

    /// Returns whether a directory with `final_id` is of another cluster than the one that the secret names.
    pub fn is_predecessor(&self, final_id: Option<FinalId>) -> bool {
        self.successor_id.is_some() && final_id != self.successor_id
    }
}

impl PeerCore {
    /// Returns whether `secret` would move this peer to a successor cluster, or withdraw a move that has not happened yet.
    pub fn is_moved_by(&self, secret: &ClusterSecret) -> bool {
        let (current_id, next_id) = (self.succession.successor_id, secret.get_successor_id());
        let final_id = self.cluster.get_latest_directory().and_then(|directory| directory.final_id());
        let is_waiting = self.succession.is_predecessor(final_id);
        next_id != current_id && (is_waiting || next_id.is_some_and(|id| Some(id) != final_id))
    }

    /// Replaces the cluster secret. If that [moves](Self::is_moved_by) the peer, it [needs a restart](Self::needs_restart)
    /// with that secret instead.
    pub fn set_secret(&mut self, secret: ClusterSecret) {
        if self.is_moved_by(&secret) {
            (self.succession.needs_restart, self.has_status_input) = (true, true);
        } else {
            self.network.transport.set_secret(secret);
        }
    }

    /// Returns whether the secret is why this peer [needs a restart](Self::needs_restart).
    pub fn is_moving(&self) -> bool {
        self.succession.needs_restart
    }

    /// Returns whether the data directory had joined no cluster before this process, which was admitted after `version`.
    pub fn is_new_since(&self, version: DirectoryVersion) -> bool {
        self.cluster.admission_request().expected_cluster_id.is_none()
            && self.cluster.local_endpoint().is_some_and(|local| local.incarnation > version)
    }
}
