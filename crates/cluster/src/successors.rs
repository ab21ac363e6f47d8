//! Lets a history that a forced recovery has given up find the recovered cluster, its successor.
//!
//! A peer that learns the successor's version follows it, and loses its own later operations. So no message of this
//! search shows that version, until the successor has the last admission of a storage peer which the other side lacks.
//! See `journal/bug-157-moved-recovered-nodes-stay-apart.md`.

use crate::ClusterMessage;
use crate::outbox::{Outbox, create_address_recipient};
use crate::ring::{is_absent_storage_peer, sample_absent_storage_peer};
use listcast_directory::control::{Recipient, Sender};
use listcast_directory::{Directory, DirectoryPosition, PeerRecord};
use listcast_wire::{DirectoryVersion, Endpoint, PeerId, Time};
use std::collections::VecDeque;

/// The limit on [`SuccessorSearch::dropped_peers`]. The lowest indexes are kept, because storage peers tend to join first.
const MAX_DROPPED_PEER_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct SuccessorSearch {
    /// The restore for which `dropped_peers` was collected.
    restored_version: DirectoryVersion,
    /// In the order in which they are contacted. They outlast their records in the directory.
    dropped_peers: VecDeque<PeerRecord>,
}

impl SuccessorSearch {
    /// Collects the dropped peers of a new restore, if `local` is a controller.
    pub fn collect_dropped_peers(&mut self, directory: &Directory, local: Endpoint) {
        if self.restored_version != directory.restored_version() && directory.controllers().contains(&local.index) {
            let records = directory.iter_peers().map(|(_, record)| record);
            let dropped_records = records.filter(|record| is_dropped_peer(directory, record));
            self.dropped_peers = dropped_records.take(MAX_DROPPED_PEER_COUNT).collect();
            self.restored_version = directory.restored_version();
        }
    }

    /// Asks one absent storage peer, and shows the local address to one dropped peer.
    pub fn run_round(&mut self, now: Time, directory: &Directory, local: Endpoint, outbox: &mut Outbox) {
        if let Some(record) = sample_absent_storage_peer(now, directory, local) {
            send_position(create_address_recipient(record.address), directory, record.incarnation, outbox);
        }
        self.dropped_peers.retain(|peer| {
            find_record(directory, &peer.peer_id).is_none_or(|record| is_dropped_peer(directory, &record))
        });
        if let Some(peer) = self.dropped_peers.front() {
            send_position(create_address_recipient(peer.address), directory, self.restored_version, outbox);
            self.dropped_peers.rotate_left(1);
        }
    }
}

/// Returns whether the peer of `record` has been absent since before the last restore, and does not count as storage.
fn is_dropped_peer(directory: &Directory, record: &PeerRecord) -> bool {
    !record.is_storage && !record.is_live() && record.incarnation < directory.restored_version()
}

/// Handles [`ClusterMessage::FindSuccessor`] with `position`. `is_storage` describes the local process.
pub(crate) fn handle_position(
    now: Time,
    directory: &Directory,
    is_storage: bool,
    from: Sender,
    position: DirectoryPosition,
    outbox: &mut Outbox,
) {
    let record = find_record(directory, &from.peer_id);
    // A copy in which another process has the sender's identity has not given the sender up.
    let is_duplicate = record.is_some_and(|record| record.is_live() && record.exchange_key != from.exchange_key);
    if directory.final_id() != Some(position.final_id) || is_duplicate {
        return;
    }
    if directory.has_ancestor(position.generation_id, position.version) {
        outbox.send_ping(now, from.into(), directory, false);
    } else if is_storage
        && position.version > directory.version()
        && let Some(record) = record.filter(|record| is_absent_storage_peer(directory, record))
    {
        send_position(from.into(), directory, record.incarnation, outbox);
    }
}

fn send_position(to: Recipient, directory: &Directory, version: DirectoryVersion, outbox: &mut Outbox) {
    if let Some(admission) = directory.get_position_at(version) {
        outbox.send_to_peer(to, ClusterMessage::FindSuccessor { admission });
    }
}

fn find_record(directory: &Directory, peer_id: &PeerId) -> Option<PeerRecord> {
    directory.get_peer(directory.find_index(peer_id)?)
}
