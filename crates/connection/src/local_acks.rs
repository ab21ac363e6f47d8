//! Keeps an embedded application's acks while no peer is admitted, so that a later flush covers them. A client library
//! repeats its own.

use crate::commands::format_cluster_id;
use crate::refused_acks::{Ack, RefusedAcks, get_ack};
use crate::requests::LOCAL_ID;
use listcast_group::{EventId, GroupName, HistoryPosition, PositionKind, Request, Sequence};
use listcast_peer::Peer;
use listcast_wire::Time;
use std::mem;

/// Further acks are refused until the peer is admitted.
const MAX_UNVERIFIED_ACK_COUNT: usize = 1 << 18;

#[derive(Default)]
pub(crate) struct LocalAcks {
    /// Whether the application has given any ack.
    is_used: bool,
    /// Whether any of those was a request.
    has_ack_requests: bool,
    /// The cluster of the last admitted peer.
    cluster_id: Option<String>,
    verified_acks: Vec<HistoryPosition>,
    /// The acks that no peer has checked against their groups.
    unverified_acks: Vec<(GroupName, Sequence, EventId)>,
}

impl LocalAcks {
    pub fn is_empty(&self) -> bool {
        self.verified_acks.is_empty() && self.unverified_acks.is_empty()
    }

    pub fn observe_request(&mut self, request: &Request) {
        self.has_ack_requests |= get_ack(request).is_some();
        self.is_used |= self.has_ack_requests;
    }

    /// Returns the ack if it exceeds [`MAX_UNVERIFIED_ACK_COUNT`].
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
        } else if self.unverified_acks.len() < MAX_UNVERIFIED_ACK_COUNT {
            self.unverified_acks.push((group.clone(), sequence, event_id));
        } else {
            return Some((group.clone(), sequence, event_id));
        }
        None
    }

    pub fn handle_peer_stopped(&mut self, peer: &Peer, refused_acks: &mut RefusedAcks) {
        if self.has_ack_requests {
            // In the next peer's history, they could cover other messages.
            peer.list_unverified_ack_calls().into_iter().for_each(|ack| refused_acks.record_refusal(LOCAL_ID, ack));
        }
        if peer.get_history_id().is_ok() && self.is_empty() {
            self.cluster_id = format_cluster_id(peer);
        }
        if self.is_used {
            self.verified_acks.extend(peer.list_verified_acks());
            self.unverified_acks.extend(peer.list_unverified_acks(LOCAL_ID));
        }
    }

    /// Passes the acks to `peer` once it is admitted. Returns false if that has lost any.
    pub fn repeat_acks(&mut self, peer: &mut Peer, now: Time) -> bool {
        if self.is_empty() || !peer.is_admitted() {
            return true;
        }
        let (verified_acks, unverified_acks) =
            (mem::take(&mut self.verified_acks), mem::take(&mut self.unverified_acks));
        if self.cluster_id.is_some() && self.cluster_id != format_cluster_id(peer) {
            return false;
        }
        let mut are_all_taken = true;
        for position in verified_acks {
            are_all_taken &= peer.claim_named_position(now, LOCAL_ID, position, PositionKind::Ack).is_ok();
        }
        for (group, sequence, event_id) in unverified_acks {
            peer.record_ack(now, LOCAL_ID, &group, sequence, event_id);
        }
        are_all_taken
    }
}
