//! The relayed reports that wait for a primary's CPU.
//!
//! A new primary needs a key agreement for each member that reports. Nobody waits for a report, so they are handled a few
//! at a time, between the calls. See `journal/admission-control.md`.

use listcast_forward::Envelope;
use listcast_wire::Time;
use std::collections::VecDeque;

/// Further reports are dropped, and the reconciler asks for them again.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// A turn takes about 2 ms if each report needs a key agreement.
const TURN_REPORT_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct ReportQueue {
    envelopes: VecDeque<(Time, Envelope)>,
    queued_bytes: usize,
}

fn get_size(envelope: &Envelope) -> usize {
    size_of::<(Time, Envelope)>() + envelope.payload.len()
}

impl ReportQueue {
    pub fn push_envelope(&mut self, now: Time, envelope: Envelope) {
        if self.queued_bytes < MAX_QUEUED_BYTES {
            self.queued_bytes += get_size(&envelope);
            self.envelopes.push_back((now, envelope));
        }
    }

    /// Removes the oldest reports, as many as one flush should handle.
    pub fn take_turn(&mut self) -> impl Iterator<Item = Envelope> {
        let count = self.envelopes.len().min(TURN_REPORT_COUNT);
        self.queued_bytes -= self.envelopes.range(..count).map(|(_, envelope)| get_size(envelope)).sum::<usize>();
        self.envelopes.drain(..count).map(|(_, envelope)| envelope)
    }

    pub fn get_oldest_arrival(&self) -> Option<Time> {
        self.envelopes.front().map(|(time, _)| *time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_wire::{Endpoint, PairMac, PeerIndex};

    #[test]
    fn turns_are_short_and_ordered_and_a_full_queue_drops_the_newest() {
        let mut queue = ReportQueue::default();
        let payload = bytes::Bytes::from(vec![0; 4096 - size_of::<(Time, Envelope)>()]);
        for _ in 0..2 {
            for index in 0..2000 {
                let peer = Endpoint { index: PeerIndex(index), incarnation: 1 };
                queue.push_envelope(
                    Time(index.into()),
                    Envelope { peer, payload: payload.clone(), mac: PairMac::default() },
                );
            }
            for start in (0..1024).step_by(TURN_REPORT_COUNT) {
                assert_eq!(queue.get_oldest_arrival(), Some(Time(start.into())));
                assert!(queue.take_turn().map(|envelope| envelope.peer.index.0).eq((start..).take(TURN_REPORT_COUNT)));
            }
            assert_eq!(queue.get_oldest_arrival(), None);
        }
    }
}
