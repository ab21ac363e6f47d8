//! The handshake datagram of introduced neighbors.
//!
//! Each hello carries a challenge and echoes the challenge of the hello that it answers. A challenge is a cookie that
//! its issuer can verify without state, so a replayed hello creates nothing. An answer also carries a proof under the
//! pair key, so only the owner of an exchange key can claim it. All hellos have one size, unless they name a route.
//! Those of every version start with the kind and the step and, since version 4, the supported protocol versions. They
//! end with the MAC.

use crate::crypto::{ClusterSecret, Credentials, MacKey, PairKey, Purpose};
use crate::packet::{ADDRESS_SIZE, COUNTER_SIZE, KeyId, encode_address, kind, read_address, read_array, read_counter};
use crate::route::{MAX_RELAY_COUNT, Route, encode_route};
use bytes::{Buf, BufMut};
use listcast_directory::ProtocolRange;
use listcast_wire::{PairMac, Time};
use std::net::SocketAddr;

const MAC_SIZE: usize = 16;
const COOKIE_SIZE: usize = 12;
const PROOF_SIZE: usize = size_of::<PairMac>();
/// The size in version 1, which no hello of any version is below.
const MIN_HELLO_SIZE: usize = 2 + 128 + COUNTER_SIZE + 2 * (ADDRESS_SIZE + COOKIE_SIZE) + PROOF_SIZE + MAC_SIZE;
const HELLO_SIZE: usize = MIN_HELLO_SIZE + size_of::<ProtocolRange>() + size_of::<ClusterIds>();
/// The step of the hello that completes a handshake.
pub(crate) const FINAL_STEP: u8 = 2;
/// A challenge is valid in the period in which it was issued, and in the next one.
const CHALLENGE_PERIOD_MICROS: u64 = 5_000_000;

/// The ID that a cluster got at `init`, and its [handshake ID](listcast_directory::Directory::get_handshake_id). Eight
/// zeros stand for a half that the process does not know.
#[derive(Clone, Copy, Default)]
pub(crate) struct ClusterIds(pub [[u8; 16]; 2]);

impl ClusterIds {
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let [left, right] = [self, other].map(|ids| ids.0.as_flattened().as_chunks::<8>().0);
        left.iter().zip(right).any(|(left, right)| left != right && *left != [0; 8] && *right != [0; 8])
    }
}

/// Whoever echoes a challenge has recently received a datagram that was sent to `address`.
#[derive(Clone, Copy)]
pub(crate) struct Challenge {
    pub address: SocketAddr,
    cookie: [u8; COOKIE_SIZE],
}

impl Challenge {
    /// `occupant` is the process currently known at `address`. A change of occupant invalidates the challenge, so that
    /// a replay cannot bring back a predecessor.
    pub fn new(key: &MacKey, now: Time, address: SocketAddr, occupant: Option<KeyId>) -> Self {
        let input = encode_cookie_input(now.0 / CHALLENGE_PERIOD_MICROS, address, occupant);
        Self { address, cookie: key.compute_mac(Purpose::Cookie, &[&input]) }
    }

    pub fn is_valid(&self, key: &MacKey, now: Time, occupant: Option<KeyId>) -> bool {
        let period = now.0 / CHALLENGE_PERIOD_MICROS;
        [period, period.wrapping_sub(1)].into_iter().any(|period| {
            key.verify_mac(Purpose::Cookie, &[&encode_cookie_input(period, self.address, occupant)], &self.cookie)
        })
    }

    fn encode(&self, buffer: &mut Vec<u8>) {
        encode_address(self.address, buffer);
        buffer.extend_from_slice(&self.cookie);
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        Some(Self { address: read_address(input)?, cookie: read_array(input)? })
    }
}

fn encode_cookie_input(period: u64, address: SocketAddr, occupant: Option<KeyId>) -> Vec<u8> {
    let mut input = Vec::with_capacity(16 + ADDRESS_SIZE);
    input.put_u64(period);
    encode_address(address, &mut input);
    input.extend(occupant.iter().flat_map(|key_id| key_id.0));
    input
}

/// Returns the protocol versions and the step of `datagram`, if it starts like a hello.
pub(crate) fn read_hello_prefix(datagram: &[u8]) -> Option<(ProtocolRange, u8)> {
    let &[first_byte, step, min, max] = datagram.first_chunk().filter(|_| datagram.len() >= MIN_HELLO_SIZE)?;
    let (min, max) = if first_byte < kind::HELLO { (first_byte >> 4, first_byte >> 4) } else { (min, max) };
    (first_byte & 0x0f == kind::HELLO & 0x0f).then_some((ProtocolRange { min, max }, step))
}

/// Returns whether a holder of `secret` wrote the hello `datagram`.
pub(crate) fn verify_hello(secret: &ClusterSecret, datagram: &[u8]) -> bool {
    datagram.split_last_chunk::<MAC_SIZE>().is_some_and(|(body, mac)| secret.verify_mac(Purpose::Hello, &[body], mac))
}

/// Returns whether the other holder of `key` wrote the hello `datagram` for the exchange key `receiver`.
pub(crate) fn verify_hello_proof(key: &PairKey, receiver: &[u8; 32], datagram: &[u8]) -> bool {
    let parts = datagram.split_last_chunk::<MAC_SIZE>().and_then(|(body, _)| body.split_last_chunk());
    parts.is_some_and(|(fields, proof)| key.verify_mac(receiver, fields, proof))
}

/// Returns a hello that only names `protocols`. Every version since 2 reports it, and it is no larger than their hellos.
pub(crate) fn encode_version_refusal(secret: &ClusterSecret, protocols: ProtocolRange) -> Vec<u8> {
    let mut body = vec![kind::HELLO, FINAL_STEP, protocols.min, protocols.max];
    body.resize(MIN_HELLO_SIZE - MAC_SIZE, 0);
    append_mac(secret, body)
}

fn append_mac(secret: &ClusterSecret, mut body: Vec<u8>) -> Vec<u8> {
    body.extend(secret.compute_mac::<MAC_SIZE>(Purpose::Hello, &[&body]));
    body
}

pub(crate) struct Hello {
    /// 0 for the hello that opens a handshake, then 1 and [`FINAL_STEP`].
    pub step: u8,
    pub protocols: ProtocolRange,
    pub credentials: Credentials,
    /// The sender's future packets to the receiver have at least this number.
    pub next_packet_number: u64,
    pub challenge: Challenge,
    /// In step 0, a copy of `challenge`.
    pub echo: Challenge,
    pub cluster_ids: ClusterIds,
    /// The relays that the answered hello has passed, if this answer may take another path than their reverse.
    pub request_route: Option<Route>,
}

impl Hello {
    /// `receiver` is an exchange key and its pair key. Without it, the hello has no proof and completes no handshake.
    pub fn encode(&self, secret: &ClusterSecret, receiver: Option<(&[u8; 32], &PairKey)>) -> Vec<u8> {
        let mut buffer = Vec::with_capacity(HELLO_SIZE);
        buffer.extend_from_slice(&[kind::HELLO, self.step, self.protocols.min, self.protocols.max]);
        buffer.extend_from_slice(&self.credentials.identity_key);
        buffer.extend_from_slice(&self.credentials.exchange_key);
        buffer.extend_from_slice(&self.credentials.signature);
        buffer.put_uint(self.next_packet_number, COUNTER_SIZE);
        self.challenge.encode(&mut buffer);
        self.echo.encode(&mut buffer);
        buffer.extend_from_slice(self.cluster_ids.0.as_flattened());
        if let Some(route) = &self.request_route {
            buffer.push(route.len() as u8);
            buffer.extend(encode_route(route));
        }
        buffer.extend(receiver.map_or([0; PROOF_SIZE], |(receiver, key)| key.compute_mac(receiver, &buffer)));
        append_mac(secret, buffer)
    }

    /// Verifies neither the MAC, the proof nor the signature.
    pub fn decode(datagram: &[u8]) -> Option<Self> {
        let input = &mut datagram.get(1..datagram.len().checked_sub(PROOF_SIZE + MAC_SIZE)?)?;
        let hello = Self {
            step: input.try_get_u8().ok()?,
            protocols: read_array(input).map(|[min, max]| ProtocolRange { min, max })?,
            credentials: Credentials {
                identity_key: read_array(input)?,
                exchange_key: read_array(input)?,
                signature: read_array(input)?,
            },
            next_packet_number: read_counter(input)?,
            challenge: Challenge::decode(input)?,
            echo: Challenge::decode(input)?,
            cluster_ids: ClusterIds([read_array(input)?, read_array(input)?]),
            request_route: match input.try_get_u8().map(usize::from) {
                Ok(count @ ..=MAX_RELAY_COUNT) => Some((0..count).map(|_| read_address(input)).collect::<Option<_>>()?),
                Ok(_) => return None,
                Err(_) => None,
            },
        };
        input.is_empty().then_some(hello)
    }
}
