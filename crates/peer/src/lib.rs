//! One peer as a sans-I/O state machine: the composition of all roles.

mod options;
mod peer;
mod status;

pub use options::PeerOptions;
pub use peer::*;
pub use status::{PeerRoles, PeerStatus};
