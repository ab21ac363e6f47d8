//! The inputs that every call into a role shares.

use crate::Directory;
use listcast_wire::{Endpoint, PeerId, Time};

/// The current time, directory and identity of an admitted peer.
#[derive(Clone, Copy, Debug)]
pub struct Context<'a> {
    /// The current time.
    pub now: Time,
    /// The peer's latest directory.
    pub directory: &'a Directory,
    /// The peer's own process.
    pub local: Endpoint,
    /// The peer's own ID.
    pub local_id: PeerId,
}
