//! What the mechanisms share: the output queue, the random generator and the counters.

use crate::ClusterMessage;
use documented::DocumentedFields;
use listcast_directory::control::{Recipient, ToController};
use listcast_directory::{Delta, Directory, ShardDirective};
use listcast_wire::{Endpoint, Time};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::Serialize;
use std::collections::VecDeque;
use std::net::SocketAddr;

/// Something that the composition must do for the cluster role. A recipient may be the local peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClusterOutput {
    /// Send `message` to the cluster role of another peer.
    ToPeer {
        /// The peer.
        to: Recipient,
        /// The message, which also determines the lane.
        message: ClusterMessage,
    },
    /// Send `message` to the controller role of a peer.
    ToController {
        /// The leader, or a peer that may know it.
        to: Recipient,
        /// The request.
        message: ToController,
    },
    /// Multicast these deltas to all live peers, which pass them to [`crate::Cluster::handle_spread_deltas`].
    Spread(Vec<Delta>),
    /// Pass this directive to the local shard replicas.
    ToShards(ShardDirective),
}

/// Counters since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, DocumentedFields)]
pub struct ClusterStatistics {
    /// Messages sent to controllers and seeds.
    pub controller_requests: u64,
    /// Deltas applied to the local directory.
    pub deltas_applied: u64,
    /// The encoded size of those deltas.
    pub delta_bytes_applied: u64,
    /// Batches of deltas multicast as the leader.
    pub batches_spread: u64,
    /// Requests for deltas or a snapshot that this peer sent.
    pub catch_up_requests: u64,
    /// Snapshots that replaced the local directory.
    pub snapshots_installed: u64,
    /// Snapshot chunks sent to other peers.
    pub snapshot_chunks_served: u64,
    /// Pings sent as a ring watcher, as a witness, or in search of a newer directory.
    pub pings_sent: u64,
    /// Processes reported to the controllers as silent, repetitions included.
    pub suspicions_reported: u64,
    /// Times that this process ran so late that it discarded its pending timeouts.
    pub stalls: u64,
}

/// The composition empties `outputs` after every batch of inputs, which bounds it.
pub(crate) struct Outbox {
    pub outputs: VecDeque<ClusterOutput>,
    pub random: SmallRng,
    pub statistics: ClusterStatistics,
}

impl Outbox {
    pub fn new(random_seed: u64) -> Self {
        let random = SmallRng::seed_from_u64(random_seed);
        Self { outputs: VecDeque::new(), random, statistics: ClusterStatistics::default() }
    }

    pub fn send_to_peer(&mut self, to: Recipient, message: ClusterMessage) {
        self.outputs.push_back(ClusterOutput::ToPeer { to, message });
    }

    pub fn send_ping(&mut self, now: Time, to: Recipient, directory: &Directory, is_reliable: bool) {
        self.statistics.pings_sent += 1;
        self.send_to_peer(to, ClusterMessage::Ping { timestamp: now.0, version: directory.version(), is_reliable });
    }

    pub fn send_to_controller(&mut self, to: Recipient, message: ToController) {
        self.statistics.controller_requests += 1;
        self.outputs.push_back(ClusterOutput::ToController { to, message });
    }
}

/// Returns a recipient that is reached without the directory, whichever process listens at `address`.
pub(crate) fn create_address_recipient(address: SocketAddr) -> Recipient {
    Recipient { address, endpoint: None }
}

/// Returns the recipient for `endpoint`, if it is the current process of its index.
pub(crate) fn find_recipient(directory: &Directory, endpoint: Endpoint) -> Option<Recipient> {
    let record = directory.get_peer(endpoint.index).filter(|record| record.incarnation == endpoint.incarnation)?;
    Some(Recipient { address: record.address, endpoint: Some(endpoint) })
}
