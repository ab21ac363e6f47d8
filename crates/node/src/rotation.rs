//! The cluster secrets of a running node, and their rotation.

use crate::NodeError;
use crate::data_directory::check_secret_succession;
use crate::secret::{format_fingerprint, read_secret};
use listcast_directory::FinalId;
use listcast_group::{ErrorCode, OperationError};
use listcast_peer::{ClusterSecret, Peer};
use std::path::Path;

/// Public values by which the secrets of two nodes can be compared.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SecretFingerprints {
    /// The secret with which the node sends.
    pub current: String,
    /// The second secret that it accepts.
    pub accepted: Option<String>,
}

/// The contents of the secret file, and of `<secret file>.accepted` if that exists.
#[derive(Clone)]
pub(crate) struct Secrets {
    pub(crate) current: Vec<u8>,
    accepted: Option<Vec<u8>>,
    is_swap_refused: bool,
}

impl Secrets {
    pub(crate) fn read_files(secret_file: &Path) -> Result<Self, NodeError> {
        let path = secret_file.with_added_extension("accepted");
        let current = read_secret(secret_file)?;
        let is_rotating = path.try_exists().map_err(NodeError::for_file("read", &path))?;
        Ok(Self { current, accepted: is_rotating.then(|| read_secret(&path)).transpose()?, is_swap_refused: false })
    }

    /// Fails if the node in `data_directory` would not start with these secrets. Notes whether it would after their swap.
    pub(crate) fn check_succession(mut self, data_directory: &Path) -> Result<Self, NodeError> {
        check_secret_succession(data_directory, &self.current)?;
        self.is_swap_refused =
            self.accepted.as_deref().is_some_and(|secret| check_secret_succession(data_directory, secret).is_err());
        Ok(self)
    }

    /// Returns the final ID of the successor that all secrets name. Release 0.5.0 has rotated secrets without a prefix.
    pub(crate) fn get_common_successor_id(&self) -> Option<FinalId> {
        let successor_id = get_successor_id(&self.current);
        successor_id.filter(|_| self.accepted.as_deref().is_none_or(|secret| get_successor_id(secret) == successor_id))
    }

    pub(crate) fn create_cluster_secret(&self) -> ClusterSecret {
        ClusterSecret::from_bytes(&self.current).with_accepted(self.accepted.as_deref())
    }

    pub(crate) fn apply_to_peer(&self, peer: &mut Peer) {
        peer.set_secret(self.create_cluster_secret());
    }

    /// Changes to `next`, unless that would cut `peer` off from the peers that still have the present secrets. Only a
    /// successor secret may do that, or its withdrawal before the peer has moved.
    pub(crate) fn replace_with(&mut self, next: Self, peer: &mut Peer) -> Result<SecretFingerprints, OperationError> {
        let is_rotation_step = self.accepts_secret(&next.current) && next.accepts_secret(&self.current);
        if !is_rotation_step && !peer.is_moved_by(&ClusterSecret::from_bytes(&next.current)) {
            let message = "rotate the secret one step at a time, each on all nodes: write the new secret to \
                <secret file>.accepted; swap the two files; delete <secret file>.accepted";
            return Err(OperationError::refused(ErrorCode::InvalidRequest, message));
        }
        // Only the secret tells a peer that is still in the predecessor to move.
        if is_rotation_step
            && let Some(secret) =
                next.accepted.as_deref().filter(|secret| next.is_swap_refused || !self.accepts_secret(secret))
            && let Some(prefix) = peer
                .get_directory()
                .and_then(|directory| directory.get_successor_hash())
                .or_else(|| {
                    ClusterSecret::from_bytes(&next.current).get_successor_hash().filter(|_| next.is_swap_refused)
                })
                .map(ClusterSecret::format_rotated_prefix)
            && !secret.starts_with(prefix.as_bytes())
        {
            let error = NodeError::MissingSecretPrefix(prefix);
            return Err(OperationError::refused(ErrorCode::InvalidRequest, error.to_string()));
        }
        if is_rotation_step
            && let Some(directory) = peer.get_directory()
            && [Some(&next.current), next.accepted.as_ref()].into_iter().flatten().any(|secret| {
                get_successor_id(secret).is_some_and(|successor_id| directory.final_id() != Some(successor_id))
            })
        {
            let message = "the prefix of the new secret names another successor cluster, so step 2 of the rotation would \
                take this node out of its own; generate a secret without that prefix";
            return Err(OperationError::refused(ErrorCode::InvalidRequest, message));
        }
        *self = next;
        self.apply_to_peer(peer);
        let (current, accepted) = (format_fingerprint(&self.current), self.accepted.as_deref().map(format_fingerprint));
        tracing::info!(current, accepted, "reloaded the cluster secret");
        Ok(SecretFingerprints { current, accepted })
    }

    fn accepts_secret(&self, secret: &[u8]) -> bool {
        self.current == secret || self.accepted.as_deref() == Some(secret)
    }
}

fn get_successor_id(secret: &[u8]) -> Option<FinalId> {
    ClusterSecret::from_bytes(secret).get_successor_id()
}
