//! Payloads that a receiver can verify without knowing what was sent.

use crate::permutation::mix_bits;
use listcast_wire::PeerId;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The length of the checksum and the header.
pub const MIN_PAYLOAD_BYTES: usize = 25;
/// The length of the largest payload.
pub const MAX_PAYLOAD_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 8;

/// The start of a payload. A checksum of the whole payload, the group and the sender's peer ID precedes it, and
/// pseudo-random bytes follow it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PayloadHeader {
    /// The scheduled time of the send, in microseconds.
    pub scheduled_us: u64,
    /// The number of the sending peer.
    pub sender: u32,
    /// The number of earlier sends of that peer.
    pub counter: u32,
    /// The index of the phase of the run.
    pub phase: u8,
}

impl PayloadHeader {
    /// Returns a payload of `length` bytes, or of [`MIN_PAYLOAD_BYTES`] if that is more, and its checksum.
    pub fn encode(&self, group: u32, sender_id: &PeerId, length: usize) -> (Vec<u8>, u64) {
        let length = length.max(MIN_PAYLOAD_BYTES);
        let mut payload = Vec::with_capacity(length + size_of::<u64>());
        payload.extend([0; CHECKSUM_BYTES]);
        payload.extend(self.scheduled_us.to_le_bytes());
        payload.extend(self.sender.to_le_bytes());
        payload.extend(self.counter.to_le_bytes());
        payload.push(self.phase);
        let filler_seed = xxh3_64(&payload);
        while payload.len() < length {
            payload.extend(mix_bits(filler_seed ^ payload.len() as u64).to_le_bytes());
        }
        payload.truncate(length);
        let checksum = compute_checksum(group, sender_id, &payload[CHECKSUM_BYTES..]);
        payload[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
        (payload, checksum)
    }

    /// Returns the header and the checksum, or `None` if `sender_id` did not encode `payload` for `group`.
    pub fn decode(group: u32, sender_id: &PeerId, payload: &[u8]) -> Option<(Self, u64)> {
        let (checksum, body) = payload.split_first_chunk::<CHECKSUM_BYTES>()?;
        let checksum = u64::from_le_bytes(*checksum);
        let header = Self::decode_unverified(payload)?;
        (checksum == compute_checksum(group, sender_id, body)).then_some((header, checksum))
    }

    /// Returns the header without verifying the checksum.
    pub fn decode_unverified(payload: &[u8]) -> Option<Self> {
        let (scheduled_us, rest) = payload.get(CHECKSUM_BYTES..)?.split_first_chunk()?;
        let (sender, rest) = rest.split_first_chunk()?;
        let (counter, rest) = rest.split_first_chunk()?;
        Some(Self {
            scheduled_us: u64::from_le_bytes(*scheduled_us),
            sender: u32::from_le_bytes(*sender),
            counter: u32::from_le_bytes(*counter),
            phase: *rest.first()?,
        })
    }
}

fn compute_checksum(group: u32, sender_id: &PeerId, body: &[u8]) -> u64 {
    xxh3_64(body) ^ xxh3_64_with_seed(&sender_id.0, mix_bits(group.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_unchanged_payload_of_the_same_group_and_sender_decodes() {
        let (header, sender_id) = (PayloadHeader { scheduled_us: 1, sender: 2, counter: 3, phase: 4 }, PeerId([5; 16]));
        for length in [MIN_PAYLOAD_BYTES, 200, MAX_PAYLOAD_BYTES] {
            let (payload, checksum) = header.encode(9, &sender_id, length);
            assert_eq!(payload.len(), length);
            assert_eq!(PayloadHeader::decode(9, &sender_id, &payload), Some((header, checksum)));
            assert_eq!(PayloadHeader::decode(8, &sender_id, &payload), None);
            assert_eq!(PayloadHeader::decode(9, &PeerId([6; 16]), &payload), None);
            for index in 0..length {
                let mut changed = payload.clone();
                changed[index] ^= 1;
                assert_eq!(PayloadHeader::decode(9, &sender_id, &changed), None);
                assert_eq!(PayloadHeader::decode(9, &sender_id, &payload[..index]), None);
            }
        }
    }
}
