//! Carries the state of shared subscribers from a peer that stops to the next one, so that no group moves before its
//! holder's acks.

use crate::commands::format_cluster_id;
use crate::{ConnectionId, Dispatcher, Stream};
use listcast_group::{EventId, GroupName, Sequence, SubscriberId};
use listcast_peer::Peer;
use listcast_wire::{PeerId, Time};
use serde::{Deserialize, Serialize};

/// The source of a record's acks, which is no connection.
const RECORD_ID: ConnectionId = SubscriberId(u32::MAX);

/// What a node stores at its stop. Without it, messages may repeat as after a crash.
#[derive(Debug, Serialize, Deserialize)]
pub struct HandoverRecord {
    peer_id: PeerId,
    cluster_id: Option<String>,
    /// The acks that no shard has confirmed.
    acks: Vec<(GroupName, Sequence, EventId)>,
    /// The groups that were not released, each with the `subscriber_id` of its holder.
    holders: Vec<(GroupName, u64)>,
}

impl<S: Stream> Dispatcher<S> {
    /// Follows [`Self::handle_peer_stopped`], and returns the record for the next process, if it needs one.
    pub fn take_handover_record(&mut self) -> Option<HandoverRecord> {
        self.subscribers.handover_record.take().map(|record| *record)
    }

    /// Takes the record of an earlier process. It is applied once the peer serves.
    pub fn restore_handover_record(&mut self, record: HandoverRecord) {
        self.subscribers.handover_record = Some(Box::new(record));
    }

    /// Must precede the end of the subscriptions. A peer that has never served passes on the record that it got.
    pub(crate) fn create_handover_record(&mut self, peer: &Peer, now: Time) {
        for index in 0..self.subscribers.list.len() {
            self.subscribers.reserve_groups(now, index);
        }
        let holders = std::mem::take(&mut self.subscribers.reservations).into_holders();
        let acks = if self.subscribers.was_last_shared { peer.list_unsaved_acks() } else { Vec::new() };
        if self.subscribers.handover_record.is_none() && !(acks.is_empty() && holders.is_empty()) {
            let (peer_id, cluster_id) = (peer.peer_id(), format_cluster_id(peer));
            self.restore_handover_record(HandoverRecord { peer_id, cluster_id, acks, holders });
        }
    }

    /// Must precede the commands of a flush, because a subscription can start as soon as the peer serves.
    #[inline]
    pub(crate) fn apply_handover_record(&mut self, peer: &mut Peer, now: Time) {
        if let Some(record) = self.subscribers.handover_record.take_if(|_| peer.is_serving())
            && record.peer_id == peer.peer_id()
            && record.cluster_id == format_cluster_id(peer)
        {
            self.subscribers.was_last_shared = true;
            for (group, sequence, event_id) in record.acks {
                peer.record_ack(now, RECORD_ID, &group, sequence, event_id);
            }
            for (group, client_id) in record.holders {
                self.subscribers.reservations.reserve_groups(now, client_id, vec![group]);
            }
        }
    }
}
