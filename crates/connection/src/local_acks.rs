//! Keeps an embedded application's acks while no peer is admitted, so that a later flush covers them. A client library
//! repeats its own.

use crate::commands::format_cluster_id;
use crate::refused_acks::{Ack, RefusedAcks, get_ack};
use crate::requests::LOCAL_ID;
use listcast_group::{EventId, GroupName, Request, Sequence};
use listcast_peer::Peer;
use listcast_wire::Time;
use std::mem;

/// Further acks are refused until the peer is admitted.
const MAX_KEPT_ACK_COUNT: usize = 1 << 18;

#[derive(Default)]
pub(crate) struct LocalAcks {
    /// Whether the application has given any ack.
    is_used: bool,
    /// Whether any of those was a request.
    has_ack_requests: bool,
    /// The cluster of the last admitted peer.
    cluster_id: Option<String>,
    acks: Vec<(GroupName, Sequence, EventId)>,
}

impl LocalAcks {
    pub fn is_empty(&self) -> bool {
        self.acks.is_empty()
    }

    pub fn observe_request(&mut self, request: &Request) {
        self.has_ack_requests |= get_ack(request).is_some();
        self.is_used |= self.has_ack_requests;
    }

    /// Returns the ack if it exceeds [`MAX_KEPT_ACK_COUNT`].
    pub fn record_ack(
        &mut self,
        peer: &mut Peer,
        now: Time,
        group: &GroupName,
        sequence: Sequence,
        event_id: EventId,
    ) -> Option<Ack> {
        self.is_used = true;
        // A delayed ack of `long_absence` could confirm a later notice.
        if peer.is_admitted() || (sequence, event_id) == (0, 0) {
            peer.record_ack(now, LOCAL_ID, group, sequence, event_id);
        } else if self.acks.len() < MAX_KEPT_ACK_COUNT {
            self.acks.push((group.clone(), sequence, event_id));
        } else {
            return Some((group.clone(), sequence, event_id));
        }
        None
    }

    pub fn handle_peer_stopped(&mut self, peer: &Peer, refused_acks: &mut RefusedAcks) {
        if self.has_ack_requests {
            // Later sends could make them valid.
            peer.list_unverified_ack_calls().into_iter().for_each(|ack| refused_acks.record_refusal(LOCAL_ID, ack));
        }
        if peer.is_admitted() && self.is_empty() {
            self.cluster_id = format_cluster_id(peer);
        }
        if self.is_used {
            self.acks.extend(peer.list_unsaved_acks());
        }
    }

    /// Passes the acks to `peer` once it is admitted. Returns false if that has lost any.
    pub fn repeat_acks(&mut self, peer: &mut Peer, now: Time) -> bool {
        if self.is_empty() || !peer.is_admitted() {
            return true;
        }
        let acks = mem::take(&mut self.acks);
        if self.cluster_id.is_some() && self.cluster_id != format_cluster_id(peer) {
            return false;
        }
        for (group, sequence, event_id) in acks {
            peer.record_ack(now, LOCAL_ID, &group, sequence, event_id);
        }
        true
    }
}
