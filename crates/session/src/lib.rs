//! What a peer does for its applications, whatever their transport. It has no socket and reads no clock.
//!
//! Invariants:
//! - Every request reaches the peer through [`submit`], which checks it against the caller's [`Identity`].

mod identity;

pub use identity::Identity;

use listcast_group::{OperationError, Request, SubscriberId};
use listcast_peer::Peer;
use listcast_wire::Time;

/// Starts `request` for the session `source`. `Peer::poll_completion` returns the result with `token`.
pub fn submit(
    peer: &mut Peer,
    now: Time,
    source: SubscriberId,
    identity: &Identity,
    token: u64,
    mut request: Request,
) -> Result<(), OperationError> {
    identity.authorize_request(&request)?;
    (request.source, request.is_operator) = (source, identity.is_operator());
    peer.submit_request(now, token, request);
    Ok(())
}
