//! Serves the replicated state to backups, in chunks.

use super::draft::Draft;
use crate::ControllerOutput;
use crate::output::OutputQueue;
use crate::state::State;
use bytes::Bytes;
use listcast_consensus::StateMachine;
use listcast_directory::control::{FromController, Sender, StateChunk, StateCursor};
use listcast_wire::{Threshold, ThresholdKind, Time};
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

const CHUNK_BYTES: Threshold<usize> = Threshold::new(ThresholdKind::Cluster, 128 << 10, 512);
/// An encoded state is dropped this long after the last request for it.
const SNAPSHOT_LIFETIME: Duration = Duration::from_secs(10);
/// Further requests for a first chunk are dropped, and their senders repeat them.
const MAX_REQUEST_COUNT: usize = 16;

struct Snapshot {
    hash: u64,
    bytes: Bytes,
    /// The requests for which it was encoded. Their repetitions must not replace it.
    requests: Vec<([u8; 32], u64)>,
    expiry: Time,
}

impl Snapshot {
    fn get_chunk(&self, (hash, offset): StateCursor) -> Option<StateChunk> {
        let rest = self.bytes.get(usize::try_from(offset).ok()?..).filter(|_| hash == self.hash)?;
        let bytes = self.bytes.slice_ref(&rest[..rest.len().min(CHUNK_BYTES.get())]);
        let next_cursor = (bytes.len() < rest.len()).then_some((hash, offset + bytes.len() as u64));
        Some(StateChunk { bytes, next_cursor })
    }
}

#[derive(Default)]
pub(super) struct StateExports {
    /// The senders and tokens of the requests for a first chunk.
    first_requests: Vec<(Sender, u64)>,
    snapshot: Option<Box<Snapshot>>,
}

impl StateExports {
    pub fn has_requests(&self) -> bool {
        !self.first_requests.is_empty()
    }

    pub fn handle_request(
        &mut self,
        now: Time,
        sender: Sender,
        token: u64,
        cursor: Option<StateCursor>,
        outputs: &mut OutputQueue,
    ) {
        if let Some(cursor) = cursor {
            self.snapshot.iter_mut().for_each(|snapshot| snapshot.expiry = now + SNAPSHOT_LIFETIME);
            let chunk = self.snapshot.as_ref().and_then(|snapshot| snapshot.get_chunk(cursor));
            outputs.push_back(ControllerOutput::ToPeer {
                to: sender.into(),
                message: FromController::State { token, chunk },
            });
        } else if self.first_requests.len() < MAX_REQUEST_COUNT {
            self.first_requests.push((sender, token));
        }
    }

    /// Adds the answers with a first chunk to `draft`. Returns whether there are any. An entry must then commit before
    /// they leave, which shows that no other leader had a newer state.
    pub fn answer_first_requests(&mut self, state: &State, draft: &mut Draft) -> bool {
        self.snapshot.take_if(|snapshot| snapshot.expiry <= draft.now);
        let requests = Vec::from_iter(self.first_requests.iter().map(|(sender, token)| (sender.exchange_key, *token)));
        if requests.is_empty() {
            return false;
        }
        self.snapshot.take_if(|snapshot| requests.iter().any(|request| !snapshot.requests.contains(request)));
        let snapshot = self.snapshot.get_or_insert_with(|| {
            let mut bytes = Vec::new();
            state.encode_snapshot(&mut bytes);
            let (hash, expiry) = (xxh3_64(&bytes), draft.now + SNAPSHOT_LIFETIME);
            Box::new(Snapshot { hash, bytes: bytes.into(), requests, expiry })
        });
        for (sender, token) in self.first_requests.drain(..) {
            draft.send_message(sender, FromController::State { token, chunk: snapshot.get_chunk((snapshot.hash, 0)) });
        }
        true
    }
}
