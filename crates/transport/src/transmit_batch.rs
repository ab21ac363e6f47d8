//! Outgoing datagrams whose encryption is left to the thread that sends them. See `journal/io-threads.md`.

use crate::Transmit;
use crate::crypto::{PairKey, TAG_SIZE};
use std::ops::Range;

/// A packet in a buffer that is complete except for its encryption. Its number, and so its nonce, is already used.
pub(crate) struct PendingSeal {
    pub key: PairKey,
    pub number: u64,
    pub header: Range<usize>,
    /// The payload follows the header, and the space for the tag follows the payload.
    pub payload_end: usize,
}

impl PendingSeal {
    pub fn seal_packet(self, buffer: &mut [u8]) {
        let (packet, rest) = buffer.split_at_mut(self.payload_end);
        let (prefix, payload) = packet.split_at_mut(self.header.end);
        rest[..TAG_SIZE].copy_from_slice(&self.key.seal_payload(self.number, &prefix[self.header.start..], payload));
    }
}

/// The output of [`crate::Transport::append_transmit`]. Its bytes can be read only after their encryption.
#[derive(Default)]
pub struct TransmitBatch {
    pub(crate) buffer: Vec<u8>,
    pub(crate) seals: Vec<PendingSeal>,
    pub(crate) transmits: Vec<(Transmit, Range<usize>)>,
}

impl TransmitBatch {
    /// Returns the number of transmits.
    pub fn get_transmit_count(&self) -> usize {
        self.transmits.len()
    }

    /// Returns the size of all datagrams.
    pub fn get_byte_count(&self) -> usize {
        self.buffer.len()
    }

    /// Encrypts the datagrams, and returns each transmit with its bytes.
    pub fn seal_datagrams(&mut self) -> impl Iterator<Item = (Transmit, &[u8])> {
        self.seals.drain(..).for_each(|seal| seal.seal_packet(&mut self.buffer));
        self.transmits.iter().map(|(transmit, range)| (*transmit, &self.buffer[range.clone()]))
    }

    /// Drops all datagrams, and keeps the memory.
    pub fn clear(&mut self) {
        self.buffer.clear();
        self.seals.clear();
        self.transmits.clear();
    }
}
