//! Merges the small payloads of many sources by destination, so that they share datagrams.

use bytes::Bytes;
use listcast_wire::{Endpoint, PairMac, Time, get_encoded_length};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// Keeps a frame within one datagram.
const MAX_FRAME_BYTES: usize = 1100;

/// A payload that its source has authenticated for its destination, so that a relay cannot forge it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    /// The destination on the way to the relay, and the source after it.
    pub peer: Endpoint,
    /// Opaque bytes.
    pub payload: Bytes,
    /// The MAC of `payload` from the source to the destination.
    pub mac: PairMac,
}

/// Collects envelopes by destination. It holds less than one frame for each.
#[derive(Default)]
pub struct EnvelopeMerger {
    /// The envelopes of each destination, and their encoded size.
    open_frames: BTreeMap<Endpoint, (Vec<Envelope>, usize)>,
    full_frames: VecDeque<(Endpoint, Vec<Envelope>)>,
    deadline: Option<Time>,
}

impl EnvelopeMerger {
    /// Adds `envelope` to a frame that leaves for `destination` once it is full, and at most `max_delay` from now.
    pub fn push_envelope(&mut self, now: Time, max_delay: Duration, destination: Endpoint, envelope: Envelope) {
        let envelope_bytes = get_encoded_length(&envelope);
        let (envelopes, byte_count) = self.open_frames.entry(destination).or_default();
        if *byte_count + envelope_bytes > MAX_FRAME_BYTES && !envelopes.is_empty() {
            self.full_frames.push_back((destination, std::mem::take(envelopes)));
            *byte_count = 0;
        }
        envelopes.push(envelope);
        *byte_count += envelope_bytes;
        self.deadline = Some(self.deadline.map_or(now + max_delay, |deadline| deadline.min(now + max_delay)));
    }

    /// Returns the next frame that is full or due, and its destination.
    pub fn poll_frame(&mut self, now: Time) -> Option<(Endpoint, Vec<Envelope>)> {
        let deadline = self.deadline?;
        if !self.full_frames.is_empty() || now < deadline {
            return self.full_frames.pop_front();
        }
        let frame = self.open_frames.pop_first().map(|(destination, (envelopes, _))| (destination, envelopes));
        self.deadline.take_if(|_| self.open_frames.is_empty());
        frame
    }

    /// Returns when [`Self::poll_frame`] must run next.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.deadline
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_wire::PeerIndex;

    #[test]
    fn full_frames_leave_at_once_and_the_others_at_the_deadline() {
        let (mut merger, delay) = (EnvelopeMerger::default(), Duration::from_millis(250));
        let create_endpoint = |index| Endpoint { index: PeerIndex(index), incarnation: 1 };
        for index in 0..25 {
            let envelope =
                Envelope { peer: create_endpoint(index), payload: vec![0; 200].into(), mac: PairMac::default() };
            merger.push_envelope(Time(0), delay, create_endpoint(index % 2), envelope);
        }
        let mut take_frames = |now| {
            let frames = std::iter::from_fn(|| merger.poll_frame(now));
            frames.map(|(destination, envelopes)| (destination.index.0, envelopes.len())).collect::<Vec<_>>()
        };
        assert_eq!(take_frames(Time(0)), [(0, 5), (1, 5), (0, 5), (1, 5)]);
        assert_eq!(take_frames(Time(0) + delay), [(0, 3), (1, 2)]);
        assert_eq!(merger.poll_timeout(), None);
    }
}
