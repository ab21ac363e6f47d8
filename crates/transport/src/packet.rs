//! The cleartext parts of a datagram: packet headers and detour envelopes.

use crate::crypto::{ClusterSecret, Purpose, copy_prefix};
use bytes::{Buf, BufMut};
use listcast_wire::{Endpoint, PeerIndex};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

/// The protocol version that has last changed the layout of datagrams. Releases that share a cluster have the same.
const DATAGRAM_VERSION: u8 = 4;
/// The largest UDP payload that is sent without a probe. It fits an MTU of 1,280 over IPv6.
pub const BASE_DATAGRAM_SIZE: usize = 1232;
/// The largest UDP payload that the transport sends or accepts.
pub const MAX_DATAGRAM_SIZE: usize = 1400;
/// The same between two processes with one IP address. It holds a batch of a fleet's directory deltas.
pub const LOOPBACK_DATAGRAM_SIZE: usize = 8192;
/// Packet numbers, sequences and incarnations take 48 bits.
pub(crate) const COUNTER_SIZE: usize = 6;
const ENDPOINT_SIZE: usize = 4 + COUNTER_SIZE;
pub(crate) const MAC_SIZE: usize = 8;
pub(crate) const MAX_HEADER_SIZE: usize = 1 + 2 * ENDPOINT_SIZE + MAC_SIZE + COUNTER_SIZE;
pub(crate) const ENVELOPE_SIZE: usize = 1 + 4 + MAC_SIZE;
pub(crate) const ADDRESS_SIZE: usize = 1 + 16 + 2;

/// The first byte of a datagram: that version in the high four bits, the kind in the low four.
pub(crate) mod kind {
    use super::DATAGRAM_VERSION;

    pub const ADMITTED: u8 = DATAGRAM_VERSION << 4;
    pub const INTRODUCED: u8 = DATAGRAM_VERSION << 4 | 1;
    pub const HELLO: u8 = DATAGRAM_VERSION << 4 | 2;
    pub const TO_RELAY: u8 = DATAGRAM_VERSION << 4 | 3;
    pub const FROM_RELAY: u8 = DATAGRAM_VERSION << 4 | 4;
    pub const TO_ADDRESS_RELAY: u8 = DATAGRAM_VERSION << 4 | 5;
    pub const FROM_ADDRESS_RELAY: u8 = DATAGRAM_VERSION << 4 | 6;
    /// The second copy of an [`ADMITTED`] packet, from which it differs only in this byte.
    pub const COPY: u8 = DATAGRAM_VERSION << 4 | 7;
}

/// Names an introduced process by the first bytes of its exchange key.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct KeyId(pub [u8; 8]);

impl KeyId {
    pub fn from_exchange_key(exchange_key: &[u8; 32]) -> Self {
        Self(copy_prefix(exchange_key))
    }
}

/// Shows that a holder of the cluster secret addressed a packet from one endpoint to another. Checking it needs no
/// directory. The directions differ, so a receiver that lacks the secret cannot answer with a copy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Token(u64);

impl Token {
    pub fn new(secret: &ClusterSecret, sender: Endpoint, receiver: Endpoint) -> Self {
        Self(u64::from_be_bytes(secret.compute_mac(Purpose::Token, &[encode_pair(sender, receiver).as_flattened()])))
    }

    pub fn is_valid(&self, secret: &ClusterSecret, sender: Endpoint, receiver: Endpoint) -> bool {
        secret.verify_mac(Purpose::Token, &[encode_pair(sender, receiver).as_flattened()], &self.0.to_be_bytes())
    }
}

fn encode_pair(first: Endpoint, second: Endpoint) -> [[u8; ENDPOINT_SIZE]; 2] {
    [first, second].map(encode_endpoint)
}

/// The part of a packet's header that is constant on a link.
#[derive(Clone, Copy)]
pub(crate) enum Header {
    Admitted { sender: Endpoint, receiver: Endpoint, token: Token },
    Introduced { sender: KeyId },
}

impl Header {
    pub fn encode(&self, packet_number: u64, buffer: &mut Vec<u8>) {
        match *self {
            Self::Admitted { sender, receiver, token } => {
                buffer.push(kind::ADMITTED);
                buffer.extend_from_slice(&encode_endpoint(sender));
                buffer.extend_from_slice(&encode_endpoint(receiver));
                buffer.put_u64(token.0);
            }
            Self::Introduced { sender } => {
                buffer.push(kind::INTRODUCED);
                buffer.extend_from_slice(&sender.0);
            }
        }
        buffer.put_uint(packet_number, COUNTER_SIZE);
    }

    /// Returns the header, the packet number and the encoded size of both.
    pub fn decode(packet: &[u8]) -> Option<(Self, u64, usize)> {
        let input = &mut &*packet;
        let header = match input.try_get_u8().ok()? {
            kind::ADMITTED => Self::Admitted {
                sender: read_endpoint(input)?,
                receiver: read_endpoint(input)?,
                token: Token(input.try_get_u64().ok()?),
            },
            kind::INTRODUCED => Self::Introduced { sender: KeyId(read_array(input)?) },
            _ => return None,
        };
        Some((header, read_counter(input)?, packet.len() - input.len()))
    }
}

/// Fills the first [`ENVELOPE_SIZE`] bytes of `datagram`, the rest of which is a sealed packet.
pub(crate) fn write_envelope(secret: &ClusterSecret, relay: PeerIndex, datagram: &mut [u8]) {
    let (mut envelope, packet) = datagram.split_at_mut(ENVELOPE_SIZE);
    envelope.put_u8(kind::TO_RELAY);
    envelope.put_u32(relay.0);
    envelope.put_slice(&secret.compute_mac::<MAC_SIZE>(Purpose::Envelope, &[&relay.0.to_be_bytes(), packet]));
}

/// Returns the relay that an authentic envelope names.
pub(crate) fn verify_envelope(secret: &ClusterSecret, datagram: &[u8]) -> Option<PeerIndex> {
    let input = &mut datagram.get(1..)?;
    let relay: [u8; 4] = read_array(input)?;
    let mac: [u8; MAC_SIZE] = read_array(input)?;
    secret.verify_mac(Purpose::Envelope, &[&relay, input], &mac).then_some(PeerIndex(u32::from_be_bytes(relay)))
}

pub(crate) fn encode_address(address: SocketAddr, buffer: &mut Vec<u8>) {
    let (family, ip) = match address.ip() {
        IpAddr::V4(ip) => (4, ip.to_ipv6_mapped()),
        IpAddr::V6(ip) => (6, ip),
    };
    buffer.push(family);
    buffer.extend_from_slice(&ip.octets());
    buffer.put_u16(address.port());
}

pub(crate) fn read_address(input: &mut &[u8]) -> Option<SocketAddr> {
    let is_ipv4 = input.try_get_u8().ok()? == 4;
    let ip = Ipv6Addr::from(read_array::<16>(input)?);
    let ip = if is_ipv4 { IpAddr::V4(ip.to_ipv4_mapped()?) } else { IpAddr::V6(ip) };
    Some(SocketAddr::new(ip, input.try_get_u16().ok()?))
}

pub(crate) fn encode_endpoint(endpoint: Endpoint) -> [u8; ENDPOINT_SIZE] {
    let mut bytes = [0; ENDPOINT_SIZE];
    let mut output = &mut bytes[..];
    output.put_u32(endpoint.index.0);
    output.put_uint(endpoint.incarnation, COUNTER_SIZE);
    bytes
}

fn read_endpoint(input: &mut &[u8]) -> Option<Endpoint> {
    Some(Endpoint { index: PeerIndex(input.try_get_u32().ok()?), incarnation: read_counter(input)? })
}

pub(crate) fn read_counter(input: &mut &[u8]) -> Option<u64> {
    input.try_get_uint(COUNTER_SIZE).ok()
}

pub(crate) fn read_array<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    input.split_off(..N)?.try_into().ok()
}
