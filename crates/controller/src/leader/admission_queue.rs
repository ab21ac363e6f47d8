//! The requests for admission that wait for a batch.

use super::{MAX_BATCH_ITEM_COUNT, MAX_QUEUE_LENGTH};
use listcast_directory::control::{Sender, ToController};
use listcast_wire::PeerId;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// A peer and the exchange key of its process.
type ProcessKey = (PeerId, [u8; 32]);

/// Holds only the latest request of each process. Repetitions would fill the batches, and so cause more repetitions.
#[derive(Default)]
pub(super) struct AdmissionQueue {
    /// The keys of `requests`, in the order of arrival.
    processes: VecDeque<ProcessKey>,
    requests: FxHashMap<ProcessKey, (Sender, ToController)>,
}

impl AdmissionQueue {
    /// Returns `false` if the queue is full.
    pub fn push_request(&mut self, sender: Sender, request: ToController) -> bool {
        if self.len() >= MAX_QUEUE_LENGTH {
            return false;
        }
        let process = (sender.peer_id, sender.exchange_key);
        if self.requests.insert(process, (sender, request)).is_none() {
            self.processes.push_back(process);
        }
        true
    }

    pub fn take_batch(&mut self) -> Vec<(Sender, ToController)> {
        let processes = self.processes.drain(..self.len().min(MAX_BATCH_ITEM_COUNT));
        let batch = processes.map(|key| self.requests.remove(&key).expect("each key has a request")).collect();
        if self.processes.is_empty() {
            *self = Self::default();
        }
        batch
    }

    pub fn iter_senders(&self) -> impl Iterator<Item = &Sender> {
        self.processes.iter().map(|key| &self.requests[key].0)
    }

    pub fn len(&self) -> usize {
        self.processes.len()
    }
}
