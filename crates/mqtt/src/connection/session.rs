//! Decides whether a connection resumes its session, and when the client is known to have learned that.

use super::filters::{create_group_test, is_gap_group};
use super::requests::{Command, Request};
use super::{Connection, Phase};
use crate::exchanges::{Exchanges, RESTORE_PACKET_ID};
use listcast_edge::Filter;
use listcast_group::GroupName;
use rmqtt_codec::v5::{ConnectAck, Packet};
use serde_json::json;
use std::collections::BTreeSet;
use std::time::Instant;

/// A connection that has yet to send its CONNACK.
pub(super) struct Claim {
    pub answer: ConnectAck,
    pub deadline: Instant,
    /// Whether the input has been read to its end, and searched for packets that end filters.
    pub is_input_scanned: bool,
    /// Whether the edge waits for a check of the socket that follows its read of the session's epoch.
    pub needs_presence_check: bool,
    /// Whether [`listcast_edge::DeviceCommand::ConfirmClaim`] is due.
    pub needs_confirmation: bool,
    /// Whether the device has its session. The CONNACK then waits for the revocations.
    pub is_loaded: bool,
    /// Why the session ends after the CONNACK.
    pub end_cause: Option<String>,
}

/// What the session's record says about the client's knowledge of it. Session Present = 0 reports the loss of the previous
/// session, so a new one is present only once its client has read that.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Confirmation {
    /// The client needs no CONNACK to know the session, which has no stored state yet.
    Implied,
    /// The client has sent no packet since CONNECT.
    Absent,
    /// It has sent only packets that may precede its reading of the CONNACK.
    Pending,
    Stored,
}

impl Connection {
    pub(super) fn load_session(
        &mut self,
        filters: Vec<(GroupName, Filter)>,
        state: &[u8],
        is_restored: bool,
        may_be_restored: bool,
    ) {
        let Phase::Claiming(claim) = &mut self.phase else { return };
        let is_valid = state.is_empty() || self.exchanges.load_state(state, create_group_test(&filters)).is_ok();
        let is_gap_subscribed = filters.iter().any(|(group, filter)| is_gap_group(group) && filter.end.is_none());
        if is_restored {
            self.exchanges.void_exchanges();
        } else if may_be_restored {
            self.exchanges.distrust_exchanges(is_gap_subscribed);
        }
        let is_present = is_valid
            && !(state.is_empty() && filters.is_empty())
            && !self.exchanges.is_unconfirmed()
            && (is_gap_subscribed || !self.exchanges.is_restore_unreported());
        (claim.answer.session_present, claim.is_loaded) = (is_present, true);
        if is_present {
            self.exchanges.start_identifiers();
            self.confirmation = if state.is_empty() { Confirmation::Implied } else { Confirmation::Stored };
            self.is_gap_subscribed = is_gap_subscribed;
            let filters = self.revoke_filters(filters);
            if let (cause, Phase::Claiming(claim)) = (self.find_moved_filter(&filters), &mut self.phase) {
                claim.end_cause = cause;
            }
        } else {
            // The stored state stays until the client's first packet, so the next connection would decide the same.
            self.exchanges = Exchanges::new(self.exchanges.is_durable());
            for group in BTreeSet::from_iter(filters.into_iter().map(|(group, _)| group)) {
                self.requests.push_request(Request::Internal, Ok(Command::Revoke(group, None)));
            }
        }
    }

    /// Sends the CONNACK once the session has only the filters that the client may have.
    pub(super) fn accept_client(&mut self, now: Instant) {
        let Phase::Claiming(claim) = &mut self.phase else { return };
        if !claim.is_loaded || !self.requests.is_empty() {
            return;
        }
        let end_cause = claim.end_cause.take();
        self.codec.encode_packet(Packet::ConnectAck(std::mem::take(&mut claim.answer).into()));
        (self.phase, self.is_accepted, self.last_packet_time) = (Phase::Open, true, now);
        self.send_releases(self.exchanges.list_received_ids());
        match (end_cause, self.exchanges.find_restore_reason().filter(|_| self.is_gap_subscribed)) {
            // This follows the CONNACK, because clients reconnect after a DISCONNECT, but give up after a refused CONNECT.
            (Some(cause), _) => self.end_session(now, cause),
            // The deliveries start after its ack, so it needs no room in the window.
            (None, Some(reason)) => self.send_notice(now, RESTORE_PACKET_ID, &json!({ "reason": reason })),
            (None, None) => self.needs_start = true,
        }
    }

    /// Gets a packet from a client that has subscribed before its CONNACK, and may send nothing until its first message.
    /// A client must answer every PUBREL, and no delivery at QoS 2 has this identifier.
    pub(super) fn request_confirmation(&mut self) {
        if self.confirmation == Confirmation::Pending {
            self.send_releases([RESTORE_PACKET_ID]);
        }
    }

    /// Must precede the handling of each packet after CONNECT.
    pub(super) fn confirm_session(&mut self) {
        // A node of protocol version 5 would serve an unconfirmed session without confirming it.
        let is_early = self.policy.is_version_6_active && (self.has_early_input || self.is_connack_in_flight);
        self.confirmation = match self.confirmation {
            Confirmation::Stored => return,
            Confirmation::Pending if is_early => return,
            Confirmation::Absent if is_early => Confirmation::Pending,
            Confirmation::Implied | Confirmation::Absent | Confirmation::Pending => Confirmation::Stored,
        };
        self.exchanges.set_unconfirmed(self.confirmation == Confirmation::Pending);
        // The first delivery then needs no save of its own.
        self.reserve_packet_ids();
        if self.confirmation == Confirmation::Pending {
            self.requests.min_version = self.exchanges.get_version();
        }
    }
}
