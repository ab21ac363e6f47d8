//! The next-hop rules under comparison.

mod chunks;
mod prefix;
mod production;
mod scribe;

pub use chunks::FixedChunks;
pub use prefix::PrefixRouting;
pub use production::Production;
pub use scribe::ScribeTrees;

use crate::traffic::GroupSend;

/// The size of a peer ID or a group key in a header.
const ID_BYTES: usize = 16;

/// One copy of the payload.
pub struct Transmission<Packet> {
    pub to: u32,
    pub header_bytes: usize,
    pub packet: Packet,
}

/// What a peer does in response to an event.
pub struct Actions<Packet> {
    pub is_delivered: bool,
    pub transmissions: Vec<Transmission<Packet>>,
}

/// The behavior of all peers under one rule. Sends run one at a time.
pub trait Scheme {
    type Packet;

    fn start_send(&mut self, send: &GroupSend) -> Actions<Self::Packet>;

    fn handle_packet(&mut self, send: &GroupSend, from: u32, to: u32, packet: Self::Packet) -> Actions<Self::Packet>;

    /// Tells `from` that `to` has not acknowledged `packet`.
    fn handle_timeout(&mut self, send: &GroupSend, from: u32, to: u32, packet: Self::Packet) -> Actions<Self::Packet>;
}

/// Returns a transmission whose header lists the peer IDs of `destinations`, unless `to` is the only one.
fn create_list_transmission(to: u32, destinations: Vec<u32>) -> Transmission<Vec<u32>> {
    let header_bytes = if destinations == [to] { 0 } else { destinations.len() * ID_BYTES };
    Transmission { to, header_bytes, packet: destinations }
}
