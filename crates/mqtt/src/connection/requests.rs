//! The publications, subscribes and unsubscribes of a client, which take effect and are answered in their order.

use super::Connection;
use crate::exchanges::MAX_PUBLICATION_COUNT;
use crate::message::create_publication;
use crate::refusal::{Reason, Refusal};
use crate::topic::check_topic;
use listcast_edge::{DeviceCommand, Publication, RepeatTerms, Subscribe, is_transient};
use listcast_group::{ErrorCode, GroupName, OperationError, Sequence};
use rmqtt_codec::types::Publish;
use rmqtt_codec::v5::{
    Packet, PublishAck, PublishAck2, PublishAckReason, QoS, SubscribeAck, UnsubscribeAck, UnsubscribeAckReason,
};
use std::collections::VecDeque;
use std::num::NonZeroU16;
use std::time::Instant;

/// The most unanswered publications above QoS 0 of a client of MQTT 5.
pub(crate) const RECEIVE_MAXIMUM: NonZeroU16 = NonZeroU16::new(128).unwrap();
/// With this many requests or bytes, no packet is read. None of them waits for the client.
const MAX_REQUEST_COUNT: usize = 256;
const MAX_PAYLOAD_BYTES: usize = 256 << 10;

/// A [`DeviceCommand`] without its token.
pub(super) enum Command {
    Publish(Publication),
    Subscribe(Subscribe),
    Unsubscribe(GroupName, String),
    Revoke(GroupName, Option<String>),
    ListFilters,
}

/// A publication, or one filter of a packet. Only the packet's last filter has its `packet_id`.
pub(super) enum Request {
    Publish {
        packet_id: Option<NonZeroU16>,
        qos: QoS,
        payload_bytes: usize,
        /// The version of the exchanges that must be saved before it starts.
        version: u64,
        /// Whether it repeats an open exchange, and its sender may have lowered its Message Expiry Interval.
        may_differ: bool,
    },
    Subscribe {
        packet_id: Option<NonZeroU16>,
        qos: QoS,
        is_gap_topic: bool,
        /// It is `None` if the filter is invalid or not allowed.
        group_hash: Option<u64>,
    },
    /// The first part of the next request, whose filter also matches the parent of its namespace.
    ParentSubscribe {
        group_hash: u64,
    },
    Unsubscribe {
        packet_id: Option<NonZeroU16>,
        is_gap_topic: bool,
    },
    /// The connection's own request, for which the client gets no answer.
    Internal,
}

impl Request {
    fn find_subscribed_group(&self) -> Option<u64> {
        match *self {
            Self::Subscribe { group_hash, .. } => group_hash,
            Self::ParentSubscribe { group_hash } => Some(group_hash),
            Self::Publish { .. } | Self::Unsubscribe { .. } | Self::Internal => None,
        }
    }
}

enum State {
    Waiting(Box<Command>),
    Issued,
    /// It is `Ok(false)` if the request has found no group or no subscription.
    Answered(Result<bool, Refusal>),
}

#[derive(Default)]
pub(super) struct RequestQueue {
    entries: VecDeque<(Request, State)>,
    /// The token of the first entry, and that of the first which may be waiting.
    first_token: u64,
    next_token: u64,
    /// No request starts before this version of the exchanges is saved.
    pub min_version: u64,
    issued_publication_count: usize,
    issued_change_count: usize,
    payload_bytes: usize,
    unanswered_packet_count: u16,
    /// The codes of the filters of the packet that is being answered, and the message of the first refusal among them.
    codes: Vec<u8>,
    message: Option<String>,
    /// The hashes of the groups in which that packet has added filters.
    subscribed_groups: Vec<u64>,
    /// The refusal of the last [`Request::ParentSubscribe`].
    parent_refusal: Option<Box<Refusal>>,
}

impl RequestQueue {
    pub fn is_full(&self) -> bool {
        self.entries.len() >= MAX_REQUEST_COUNT || self.payload_bytes >= MAX_PAYLOAD_BYTES
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn has_gap_subscribe(&self) -> bool {
        self.entries.iter().any(|(request, _)| matches!(request, Request::Subscribe { is_gap_topic: true, .. }))
    }

    pub fn has_gap_unsubscribe(&self) -> bool {
        self.entries.iter().any(|(request, _)| matches!(request, Request::Unsubscribe { is_gap_topic: true, .. }))
    }

    /// Returns whether a filter in the group `group_hash` is saved, and its SUBACK waits for other requests.
    pub fn has_pending_suback(&self, group_hash: u64) -> bool {
        let mut saved = self.entries.iter().filter(|(_, state)| matches!(state, State::Answered(Ok(_))));
        self.subscribed_groups.contains(&group_hash)
            || saved.any(|(request, _)| request.find_subscribed_group() == Some(group_hash))
    }

    /// Asks for the session's filters after the earlier requests, unless the last request does.
    pub fn push_listing(&mut self) {
        if !matches!(self.entries.back(), Some((_, State::Waiting(command))) if matches!(**command, Command::ListFilters))
        {
            self.push_request(Request::Internal, Ok(Command::ListFilters));
        }
    }

    /// Returns whether a disconnect would cancel no request. A device finishes only its publications.
    pub fn is_settled(&self, is_flushing: bool) -> bool {
        (is_flushing || self.issued_change_count == 0)
            && self.next_token == self.first_token + self.entries.len() as u64
    }

    pub fn push_request(&mut self, request: Request, command: Result<Command, Refusal>) {
        let state =
            command.map_or_else(|refusal| State::Answered(Err(refusal)), |command| State::Waiting(command.into()));
        self.push_entry(request, state);
    }

    fn push_entry(&mut self, request: Request, state: State) {
        if let Request::Publish { packet_id, payload_bytes, .. } = request {
            self.payload_bytes += payload_bytes;
            self.unanswered_packet_count = self.unanswered_packet_count.saturating_add(packet_id.is_some().into());
        }
        self.entries.push_back((request, state));
    }

    /// Adds a request that needs no command.
    pub fn push_answered(&mut self, request: Request, is_matched: bool) {
        self.push_entry(request, State::Answered(Ok(is_matched)));
    }

    /// A device orders its publications, and the changes of a group's filters, but not one kind against the other. So each
    /// kind waits for the other, unless `is_flushing`.
    pub fn poll_command(&mut self, is_flushing: bool, saved_version: u64) -> Option<DeviceCommand> {
        let may_pass_changes = is_flushing || self.issued_change_count == 0;
        loop {
            let (token, index) = (self.next_token, (self.next_token - self.first_token) as usize);
            let (request, state) = self.entries.get_mut(index)?;
            let is_publication = matches!(request, Request::Publish { .. });
            let is_ready = match *request {
                Request::Publish { version, .. } => may_pass_changes && version <= saved_version,
                _ => is_flushing || self.issued_publication_count == 0,
            };
            if !is_ready || saved_version < self.min_version {
                return None;
            }
            self.next_token += 1;
            let command = match std::mem::replace(state, State::Issued) {
                State::Waiting(command) => *command,
                answered => {
                    *state = answered;
                    continue;
                }
            };
            *self.get_issued_count(is_publication) += 1;
            return Some(match command {
                Command::Publish(publication) => DeviceCommand::Publish(token, publication),
                Command::Subscribe(subscribe) => DeviceCommand::Subscribe(token, subscribe),
                Command::Unsubscribe(group, pattern) => DeviceCommand::Unsubscribe(token, group, pattern),
                Command::Revoke(group, pattern) => DeviceCommand::Revoke(token, group, pattern),
                Command::ListFilters => DeviceCommand::ListFilters(token),
            });
        }
    }

    fn get_issued_count(&mut self, is_publication: bool) -> &mut usize {
        if is_publication { &mut self.issued_publication_count } else { &mut self.issued_change_count }
    }

    fn get_request(&self, token: u64) -> &Request {
        &self.entries[(token - self.first_token) as usize].0
    }

    fn record_answer(&mut self, token: u64, result: Result<bool, Refusal>) {
        let index = (token - self.first_token) as usize;
        assert!(matches!(self.entries[index].1, State::Issued), "request {token} is not waiting for an answer");
        self.entries[index].1 = State::Answered(result);
        *self.get_issued_count(matches!(self.entries[index].0, Request::Publish { .. })) -= 1;
    }

    fn pop_answered(&mut self) -> Option<(Request, Result<bool, Refusal>)> {
        let Some((request, State::Answered(result))) =
            self.entries.pop_front_if(|(_, state)| matches!(state, State::Answered(_)))
        else {
            if self.entries.is_empty() {
                self.entries = VecDeque::new();
            }
            return None;
        };
        self.first_token += 1;
        self.next_token = self.next_token.max(self.first_token);
        if let Request::Publish { payload_bytes, .. } = request {
            self.payload_bytes -= payload_bytes;
        }
        self.subscribed_groups.extend(request.find_subscribed_group().filter(|_| result.is_ok()));
        Some((request, result))
    }

    /// A PUBREL may belong to an earlier connection, so the count can only be too low.
    fn finish_packet(&mut self) {
        self.unanswered_packet_count = self.unanswered_packet_count.saturating_sub(1);
    }

    /// Adds the code of one filter. At the packet's last, returns the fields of its answer.
    fn collect_code<T: TryFrom<u8>>(
        &mut self,
        packet_id: Option<NonZeroU16>,
        result: Result<u8, Refusal>,
    ) -> Option<(NonZeroU16, Vec<T>, Option<String>)> {
        self.codes.push(result.as_ref().map_or_else(|refusal| refusal.reason as u8, |&code| code));
        self.message = self.message.take().or(result.err().map(|refusal| refusal.message));
        let packet_id = packet_id?;
        self.subscribed_groups = Vec::new();
        let convert_code = |code| T::try_from(code).unwrap_or_else(|_| Reason::Unspecified.convert_code());
        Some((packet_id, std::mem::take(&mut self.codes).into_iter().map(convert_code).collect(), self.message.take()))
    }
}

impl Connection {
    pub(super) fn handle_publish(&mut self, now: Instant, publish: Publish) -> Result<(), Refusal> {
        if let Some(properties) = &publish.properties {
            Reason::InvalidTopicAlias
                .require(properties.topic_alias.is_none(), format_args!("the Topic Alias Maximum is 0"))?;
            Reason::ProtocolError.require(
                properties.subscription_ids.is_empty(),
                format_args!("PUBLISH has a Subscription Identifier"),
            )?;
            Reason::ReceiveMaximumExceeded.require(
                publish.packet_id.is_none() || self.requests.unanswered_packet_count < RECEIVE_MAXIMUM.get(),
                format_args!("the Receive Maximum is {RECEIVE_MAXIMUM}"),
            )?;
        }
        self.user.count_request(now, self.grant.max_rate)?;
        let Publish { packet_id, qos, .. } = publish;
        let (mut exchange_key, mut version, mut is_repeated) = (None, 0, false);
        let mut first_topic_version = 0;
        if let (QoS::ExactlyOnce, Some(packet_id)) = (qos, packet_id) {
            let new_key = self.next_key;
            self.next_key = new_key.wrapping_add(1);
            self.exchanges.reopen_refused_publication(packet_id, publish.dup);
            first_topic_version = self.exchanges.record_topic_version(self.policy.tenancy.get_topic_version());
            let key = self.exchanges.open_publication(packet_id, new_key);
            if self.exchanges.is_durable() && self.exchanges.count_publications() > MAX_PUBLICATION_COUNT {
                self.exchanges.close_publication(packet_id);
                return Err(Reason::QuotaExceeded
                    .with_message(format!("{MAX_PUBLICATION_COUNT} publications await their PUBREL")));
            }
            exchange_key = self.exchanges.needs_keys().then(|| format!("$qos2/{key:x}"));
            (version, is_repeated) = (self.exchanges.get_version(), key != new_key);
        }
        let has_expiry = publish.properties.as_ref().is_some_and(|next| next.message_expiry_interval.is_some());
        let may_differ = is_repeated && publish.dup && has_expiry;
        let repeat_terms = RepeatTerms {
            is_repetition: is_repeated || (qos == QoS::AtLeastOnce && publish.dup),
            is_probe: false,
            accepts_refusals: self.codec.is_version_5(),
            // MQTT 3.1.1 has no Receive Maximum, and keys only at QoS 2.
            max_unanswered_count: match self.codec.is_version_5() {
                true => RECEIVE_MAXIMUM.get(),
                false => self.exchanges.count_publications().min(MAX_PUBLICATION_COUNT) as u16,
            },
        };
        let request = Request::Publish { packet_id, qos, payload_bytes: publish.payload.len(), version, may_differ };
        let publication = check_topic(&publish.topic)
            .and_then(|()| self.grant.check_publish(&publish.topic))
            .and_then(|()| create_publication(&self.policy, publish));
        // No packet can carry the refusal, so no later publication may start.
        let is_refusal_fatal = packet_id.is_none() || !self.codec.is_version_5();
        match publication {
            Err(refusal) if is_refusal_fatal => return Err(refusal),
            Ok(_) if is_repeated && exchange_key.is_none() => self.requests.push_answered(request, true),
            Ok(publication) => {
                // An application's key counts only within a group, so another group may have it for another message.
                let first_topic_version =
                    (is_repeated && publication.idempotency_key.is_none()).then_some(first_topic_version);
                let idempotency_key = publication.idempotency_key.or(exchange_key);
                let repeat_terms = (idempotency_key.is_some() && packet_id.is_some()).then_some(repeat_terms);
                let publication =
                    Publication { idempotency_key, repeat_terms, first_topic_version, is_refusal_fatal, ..publication };
                self.requests.push_request(request, Ok(Command::Publish(publication)));
            }
            Err(refusal) => self.requests.push_request(request, Err(refusal)),
        }
        self.write_answers(now);
        Ok(())
    }

    pub(super) fn handle_release(&mut self, packet_id: NonZeroU16) {
        self.exchanges.close_publication(packet_id);
        self.requests.finish_packet();
        self.send_packet(Packet::PublishComplete(PublishAck2 { packet_id, ..<_>::default() }));
    }

    pub(super) fn handle_published(&mut self, now: Instant, token: u64, result: Result<Sequence, OperationError>) {
        let may_differ = matches!(self.requests.get_request(token), Request::Publish { may_differ: true, .. });
        let result = match result {
            Err(error) if error.code == ErrorCode::GroupNotFound => Ok(false),
            Err(error) if error.code == ErrorCode::IdempotencyConflict && may_differ => Ok(true),
            // The device closes, and the client repeats the publication on its next connection.
            Err(error) if is_transient(&error) => return,
            // A client that has lost its state uses an open identifier for another message. Its next attempt gets a new key.
            Err(error) if error.code == ErrorCode::IdempotencyConflict => {
                if let Request::Publish { packet_id: Some(packet_id), .. } = *self.requests.get_request(token) {
                    self.exchanges.close_publication(packet_id);
                }
                Err(error.into())
            }
            Err(error) => {
                if let Request::Publish { packet_id: Some(packet_id), qos: QoS::ExactlyOnce, .. } =
                    *self.requests.get_request(token)
                    && self.codec.is_version_5()
                    && self.policy.is_version_6_active
                {
                    self.exchanges.refuse_publication(packet_id);
                }
                Err(error.into())
            }
            Ok(_) => Ok(true),
        };
        self.handle_answer(now, token, result);
    }

    pub(super) fn handle_subscribed(&mut self, now: Instant, token: u64, result: Result<Sequence, OperationError>) {
        // The filter is valid, so it can only exceed a limit.
        let convert_error = |error: OperationError| match error.code {
            ErrorCode::InvalidRequest => Reason::QuotaExceeded.with_message(error.message),
            _ => error.into(),
        };
        self.handle_answer(now, token, result.map(|_| true).map_err(convert_error));
    }

    pub(super) fn handle_answer(&mut self, now: Instant, token: u64, result: Result<bool, Refusal>) {
        self.requests.record_answer(token, result);
        self.write_answers(now);
        self.accept_client(now);
    }

    pub(super) fn write_answers(&mut self, now: Instant) {
        while let Some((request, result)) = self.requests.pop_answered() {
            let answer = match request {
                Request::Publish { packet_id, qos, .. } => self.answer_publication(now, packet_id, qos, result),
                Request::ParentSubscribe { .. } => {
                    self.requests.parent_refusal = result.err().map(Box::new);
                    None
                }
                Request::Subscribe { packet_id, qos, is_gap_topic, .. } => {
                    let result = self.requests.parent_refusal.take().map_or(result, |refusal| Err(*refusal));
                    self.is_gap_subscribed |= is_gap_topic && result.is_ok();
                    let fields = self.requests.collect_code(packet_id, result.map(|_| qos.value()));
                    fields.map(|(packet_id, status, message)| {
                        let (properties, reason_string) = (Vec::new(), message.map(Into::into));
                        Packet::SubscribeAck(SubscribeAck { packet_id, status, properties, reason_string })
                    })
                }
                Request::Unsubscribe { packet_id, is_gap_topic } => {
                    self.is_gap_subscribed &= !is_gap_topic;
                    let get_code =
                        |has_existed| if has_existed { 0 } else { UnsubscribeAckReason::NoSubscriptionExisted as u8 };
                    self.requests.collect_code(packet_id, result.map(get_code)).map(|(packet_id, status, _)| {
                        Packet::UnsubscribeAck(UnsubscribeAck {
                            packet_id,
                            status,
                            properties: Vec::new(),
                            reason_string: None,
                        })
                    })
                }
                Request::Internal => None,
            };
            answer.into_iter().for_each(|answer| _ = self.send_packet(answer));
        }
    }

    fn answer_publication(
        &mut self,
        now: Instant,
        packet_id: Option<NonZeroU16>,
        qos: QoS,
        result: Result<bool, Refusal>,
    ) -> Option<Packet> {
        let is_refused = result.is_err();
        let (reason_code, reason_string) = match result {
            Ok(true) => (PublishAckReason::Success, None),
            Ok(false) => (PublishAckReason::NoMatchingSubscribers, None),
            Err(Refusal { reason, message }) if packet_id.is_some() && self.codec.is_version_5() => {
                (reason.convert_code(), Some(message.into()))
            }
            // No packet can carry the refusal.
            Err(refusal) => {
                self.close(now, Some(refusal));
                return None;
            }
        };
        let answer = PublishAck { packet_id: packet_id?, reason_code, reason_string, properties: Vec::new() };
        if qos == QoS::AtLeastOnce || is_refused {
            self.requests.finish_packet();
        }
        if qos == QoS::ExactlyOnce && is_refused {
            self.exchanges.close_publication(answer.packet_id);
        }
        Some(if qos == QoS::AtLeastOnce { Packet::PublishAck(answer) } else { Packet::PublishReceived(answer) })
    }
}
