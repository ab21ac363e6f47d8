//! Changing the cluster secret while links are in use.
//!
//! The secret authenticates neighbors and is no input of their keys, so links keep their keys, packet numbers and
//! frames. An admitted packet shows the secret in its token. An introduced packet does not, so that link repeats its
//! handshake once a secret has been withdrawn.

use super::Transport;
use super::handshake::REVALIDATION_INTERVAL;
use super::receive::Rejection;
use crate::ClusterSecret;
use crate::link_table::LinkId;
use crate::packet::{Header, KeyId, Token};
use listcast_wire::Time;

impl Transport {
    /// Replaces the cluster secret. From then on, no frame is taken from a neighbor that `secret` does not accept.
    pub fn set_secret(&mut self, secret: ClusterSecret) {
        for id in self.links.list_admitted() {
            if let Header::Admitted { sender, receiver, token } = &mut self.links[id].channel.header {
                *token = Token::new(&secret, *sender, *receiver);
            }
        }
        if !secret.accepts_all_of(&self.protector.secret) {
            self.unconfirmed_neighbors = self.links.iter_introduced().collect();
        }
        self.protector.secret = secret;
    }

    /// Fails, and starts a handshake, if the last one with the introduced `neighbor` may have used a withdrawn secret.
    pub(super) fn require_confirmation(&mut self, now: Time, neighbor: KeyId, id: LinkId) -> Result<(), Rejection> {
        if !self.unconfirmed_neighbors.contains(&neighbor) {
            return Ok(());
        }
        let link = &mut self.links[id];
        if now >= link.next_hello_at {
            link.next_hello_at = now + REVALIDATION_INTERVAL;
            let address = link.address;
            self.send_hello(now, address, None);
        }
        Err(Rejection::Invalid)
    }
}
