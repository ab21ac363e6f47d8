//! One client, from its accepted CONNECT until its last packet.

mod deliveries;
mod filters;
mod handshake;
mod requests;
mod session;
#[cfg(test)]
mod tests;

use crate::codec::{Codec, Lookahead};
use crate::exchanges::Exchanges;
use crate::refusal::{Reason, Refusal};
use crate::token::Grant;
use crate::user::User;
use bytes::BytesMut;
use bytestring::ByteString;
use deliveries::Window;
pub use handshake::Handshake;
use listcast_directory::{Directory, Tenancy};
use listcast_edge::{DeviceCommand, DeviceEvent, MAX_PENDING_COMMANDS};
use listcast_group::GroupName;
use listcast_node::PeerId;
pub(crate) use requests::RECEIVE_MAXIMUM;
use requests::RequestQueue;
use rmqtt_codec::v5::{Disconnect, DisconnectReasonCode, Packet};
use session::{Claim, Confirmation};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// The time for the claim of the session.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(15);
/// The time in which a closing connection saves its requests and acks. Its device continues without it afterwards.
pub(crate) const CLOSE_TIMEOUT: Duration = Duration::from_secs(3);
/// With this much unwritten output, the connection sends no delivery.
const MAX_OUTPUT_BYTES: usize = 32 << 10;
/// The same, for the output that waits for a save of the exchanges.
const MAX_HELD_BYTES: usize = 256 << 10;
/// While its packets wait, a connection with a will reads this much further, in order to notice the end of its input.
const MAX_LOOKAHEAD_BYTES: usize = 64 << 10;
/// The same during a takeover. It exceeds the default limit of a socket's receive buffer.
const MAX_TAKEOVER_LOOKAHEAD_BYTES: usize = 8 << 20;
/// What a packet may have besides its payload: the topic and the properties, or a token, or many filters.
const PACKET_OVERHEAD_BYTES: u32 = 64 << 10;

/// The settings of the node and the cluster that apply to all connections.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Policy {
    /// Precedes each topic.
    pub topic_prefix: String,
    /// The longest Keep Alive of a client of MQTT 5.
    pub max_keep_alive_seconds: Option<u16>,
    /// The namespaces.
    pub tenancy: Arc<Tenancy>,
    /// The cluster's payload limit.
    pub max_payload_bytes: u32,
    /// The cluster's retention period.
    pub retention: Duration,
    /// Whether the cluster has activated protocol version 6.
    pub is_version_6_active: bool,
}

impl Policy {
    /// Takes the cluster's settings from `directory`, and returns whether they have changed.
    pub fn apply_directory(self: &mut Arc<Self>, directory: &Directory) -> bool {
        let policy = Self {
            tenancy: directory.tenancy().clone(),
            max_payload_bytes: directory.settings().max_payload_bytes,
            retention: directory.settings().retention,
            is_version_6_active: directory.is_version_6_active(),
            ..Self::clone(self)
        };
        let is_modified = policy != **self;
        if is_modified {
            *self = policy.into();
        }
        is_modified
    }

    /// Returns the size limit of a client's packet.
    pub fn get_max_packet_bytes(&self) -> u32 {
        self.max_payload_bytes.saturating_add(PACKET_OVERHEAD_BYTES)
    }
}

fn create_takeover_refusal() -> Refusal {
    Reason::TakenOver.with_message("the session has another connection")
}

/// Returns whether the input of `codec` has an UNSUBSCRIBE, or a DISCONNECT with a Session Expiry Interval.
fn may_end_filters(codec: &Codec) -> bool {
    let mut lookahead = codec.create_lookahead();
    std::iter::from_fn(|| lookahead.decode_packet(codec).ok()?).any(|packet| {
        matches!(
            packet,
            Packet::Unsubscribe(_) | Packet::Disconnect(Disconnect { session_expiry_interval_secs: Some(_), .. })
        )
    })
}

/// Why a connection searches the packets that wait for a DISCONNECT.
#[derive(Clone, Copy, PartialEq)]
pub enum ScanCause {
    /// All bytes that have arrived are read. It counts only while another connection waits for the session.
    Takeover,
    /// The input has ended.
    End,
}

struct Closing {
    deadline: Instant,
    /// The command that follows the requests, until it is issued.
    disconnect: Option<DeviceCommand>,
    /// What the client is told at the end, so that its next connection finds this one finished.
    refusal: Option<Refusal>,
    /// Whether the client has sent DISCONNECT, and so expects its unanswered subscribes to take effect.
    is_orderly: bool,
}

enum Phase {
    Claiming(Box<Claim>),
    Open,
    Closing(Box<Closing>),
    /// Has the command that ends the device, if the close has timed out before it.
    Finished(Option<Box<DeviceCommand>>),
}

/// Translates between the packets of a client and the commands and events of its device.
///
/// After each input, call [`Self::decode_input`], write the output of `codec`, and drain [`Self::poll_command`].
pub struct Connection {
    /// Has the bytes from and for the client.
    pub codec: Codec,
    phase: Phase,
    is_accepted: bool,
    policy: Arc<Policy>,
    grant: Grant,
    user: Arc<User>,
    session: GroupName,
    /// The session's ID as a sender, once the device has it.
    device: PeerId,
    exchanges: Exchanges<BytesMut>,
    /// The idempotency key of the next publication at QoS 2.
    next_key: u64,
    /// The size of the packets that `exchanges` holds.
    held_bytes: usize,
    confirmation: Confirmation,
    /// Whether the next packet may have been sent before the CONNACK.
    has_early_input: bool,
    /// Whether the client's machine has yet to acknowledge the CONNACK, as the caller knows from the socket.
    pub is_connack_in_flight: bool,
    /// Present once another connection waits for the session.
    takeover_deadline: Option<Instant>,
    needs_metadata: bool,
    /// The topics that the client knows by the aliases from 1 on.
    aliased_topics: Vec<ByteString>,
    max_alias_count: u16,
    /// The longest time between two packets.
    idle_timeout: Option<Duration>,
    last_packet_time: Instant,
    /// An instant, and its Unix time.
    start_time: (Instant, u64),
    token_deadline: Option<Instant>,
    is_gap_subscribed: bool,
    /// Whether [`DeviceCommand::StartDeliveries`] is due.
    needs_start: bool,
    /// The `may_end_filters` of a [`DeviceCommand::YieldClaim`] that is due.
    pending_yield: Option<bool>,
    has_will: bool,
    /// Whether the search among the waiting packets has reached a DISCONNECT or a malformed packet.
    is_scan_finished: bool,
    /// Continues that search.
    lookahead: Option<Box<Lookahead>>,
    /// Whether [`DeviceCommand::DiscardWill`] is due.
    needs_will_discard: bool,
    unanswered_command_count: usize,
    requests: RequestQueue,
    window: Window,
}

impl Connection {
    /// Returns a connection whose device has been started with the options of `handshake`. `now` is the Unix time `time_ms`.
    /// `first_key` must be random, so that no two connections of a session use the same idempotency key.
    pub fn new(
        codec: Codec,
        handshake: Handshake,
        user: Arc<User>,
        policy: Arc<Policy>,
        (now, time_ms): (Instant, u64),
        first_key: u64,
    ) -> Self {
        let Handshake {
            options,
            grant,
            keep_alive_seconds,
            needs_metadata,
            max_alias_count,
            receive_maximum,
            mut answer,
        } = handshake;
        (answer.receive_max, answer.max_packet_size) = (RECEIVE_MAXIMUM, Some(codec.get_max_packet_bytes()));
        let keep_alive_seconds =
            answer.server_keepalive_sec.filter(|_| codec.is_version_5()).unwrap_or(keep_alive_seconds);
        // The cast saturates.
        let lifetime_ms = grant.expiry_seconds.map(|seconds| ((seconds * 1000.0) as u64).saturating_sub(time_ms));
        Self {
            codec,
            phase: Phase::Claiming(Box::new(Claim {
                answer: *answer,
                deadline: now + CLAIM_TIMEOUT,
                is_input_scanned: false,
                needs_presence_check: false,
                needs_confirmation: false,
                is_loaded: false,
                end_cause: None,
            })),
            is_accepted: false,
            policy,
            grant,
            user,
            session: options.session,
            device: PeerId::default(),
            exchanges: Exchanges::new(options.expiry != Some(Duration::ZERO)),
            next_key: first_key,
            held_bytes: 0,
            confirmation: if options.is_clean { Confirmation::Implied } else { Confirmation::Absent },
            has_early_input: true,
            is_connack_in_flight: false,
            takeover_deadline: None,
            needs_metadata,
            aliased_topics: Vec::new(),
            max_alias_count,
            idle_timeout: (keep_alive_seconds > 0).then(|| Duration::from_millis(1500) * keep_alive_seconds.into()),
            last_packet_time: now,
            start_time: (now, time_ms),
            token_deadline: lifetime_ms.and_then(|millis| now.checked_add(Duration::from_millis(millis))),
            is_gap_subscribed: false,
            needs_start: false,
            pending_yield: None,
            has_will: options.will.is_some(),
            is_scan_finished: false,
            lookahead: None,
            needs_will_discard: false,
            unanswered_command_count: 0,
            requests: RequestQueue::default(),
            window: Window::new(options.window, receive_maximum),
        }
    }

    /// Returns whether the connection takes further bytes from its client.
    pub fn accepts_input(&self) -> bool {
        // One delivery may exceed the limits. Deliveries must not keep the client's acks and pings from being read.
        let max_output_bytes = 2 * MAX_OUTPUT_BYTES + MAX_HELD_BYTES + self.codec.get_max_packet_bytes() as usize;
        matches!(self.phase, Phase::Open)
            && !self.requests.is_full()
            && self.codec.output.len() + self.held_bytes < max_output_bytes
    }

    /// Returns whether the connection takes bytes that it cannot handle yet, because a DISCONNECT among them drops its will.
    pub fn needs_lookahead(&self) -> bool {
        let max_bytes = self.takeover_deadline.map_or(MAX_LOOKAHEAD_BYTES, |_| MAX_TAKEOVER_LOOKAHEAD_BYTES);
        self.has_will
            && matches!(self.phase, Phase::Open)
            && !self.accepts_input()
            && self.codec.input.len() < max_bytes
    }

    /// Drops the will if the input has a normal DISCONNECT, which the connection may end without reaching.
    pub fn scan_input(&mut self, cause: ScanCause) {
        while !self.is_scan_finished && (cause == ScanCause::End || self.takeover_deadline.is_some()) {
            let lookahead = self.lookahead.get_or_insert_with(|| self.codec.create_lookahead().into());
            match lookahead.decode_packet(&self.codec) {
                Ok(None) => return,
                Ok(Some(Packet::Disconnect(packet))) => {
                    self.needs_will_discard |= packet.reason_code == DisconnectReasonCode::NormalDisconnection;
                    self.is_scan_finished = true;
                }
                result => self.is_scan_finished = result.is_err(),
            }
        }
    }

    /// Returns whether the connection would send a further delivery.
    pub fn has_output_room(&self) -> bool {
        self.codec.output.len() < MAX_OUTPUT_BYTES && self.held_bytes < MAX_HELD_BYTES
    }

    /// Returns whether the connection has yet to send its CONNACK.
    pub fn is_claiming(&self) -> bool {
        matches!(self.phase, Phase::Claiming(_))
    }

    /// Returns whether the claim waits for [`Self::confirm_claim`].
    pub fn needs_presence_check(&self) -> bool {
        matches!(&self.phase, Phase::Claiming(claim) if claim.needs_presence_check)
    }

    /// Continues the claim. The caller has just checked the socket, and has reported any end of it.
    pub fn confirm_claim(&mut self) {
        if let Phase::Claiming(claim) = &mut self.phase {
            claim.needs_confirmation = std::mem::take(&mut claim.needs_presence_check);
        }
    }

    /// Shortens the time for the claim and makes it yield, because the client may have closed the connection, and may soon have a later one.
    /// Unless `is_input_complete`, the socket may have further packets.
    pub fn handle_early_end(&mut self, deadline: Instant, is_input_complete: bool) {
        let Phase::Claiming(claim) = &mut self.phase else { return };
        claim.deadline = deadline;
        if !std::mem::replace(&mut claim.is_input_scanned, is_input_complete) {
            self.pending_yield = Some(!is_input_complete || may_end_filters(&self.codec));
        }
    }

    /// Returns whether the cluster keeps the connection from reading, which does not count against the client.
    fn is_waiting_for_cluster(&self) -> bool {
        self.requests.is_full() || (self.held_bytes > 0 && !self.accepts_input())
    }

    /// Makes the connection end after the packets that have arrived, of which the last may be a DISCONNECT.
    pub fn request_takeover(&mut self, now: Instant) {
        self.takeover_deadline.get_or_insert(now + CLOSE_TIMEOUT);
    }

    /// Returns whether all packets from before the CONNACK was written have been handled.
    pub fn is_input_drained(&self) -> bool {
        !self.has_early_input
    }

    /// Returns whether the connection waits for [`Self::handle_drained_input`].
    pub fn needs_drained_input(&self) -> bool {
        self.accepts_input() && (self.has_early_input || self.takeover_deadline.is_some())
    }

    /// Must be called if [`Self::decode_input`] has had all bytes that have reached this machine.
    pub fn handle_drained_input(&mut self, now: Instant) {
        self.has_early_input &= !self.codec.input.is_empty();
        if self.takeover_deadline.is_some() {
            self.close(now, Some(create_takeover_refusal()));
        }
    }

    /// Restarts the Keep Alive, because bytes of the client wait to be read.
    pub fn handle_unread_input(&mut self, now: Instant) {
        self.last_packet_time = now;
    }

    /// Returns whether nothing is left but to write the output and to close the socket.
    pub fn is_finished(&self) -> bool {
        matches!(self.phase, Phase::Finished(_))
    }

    /// Handles the complete packets in the input of `codec`, as long as [`Self::accepts_input`], and refills its output.
    pub fn decode_input(&mut self, now: Instant) {
        while self.accepts_input()
            && let Some(packet) = self.codec.decode_packet().transpose()
        {
            self.last_packet_time = now;
            self.confirm_session();
            if let Err(refusal) = packet.and_then(|packet| self.handle_packet(now, packet)) {
                self.close(now, Some(refusal));
            }
        }
        self.send_deliveries(now);
    }

    /// Sends `packet` once the exchanges are saved. Returns false if the client cannot take it.
    fn send_packet(&mut self, packet: Packet) -> bool {
        let length = self.codec.output.len();
        let is_encoded = self.codec.encode_packet(packet);
        if is_encoded && self.exchanges.is_holding() {
            self.held_bytes += self.codec.output.len() - length;
            self.exchanges.hold_output(self.codec.output[length..].into());
            self.codec.output.truncate(length);
        }
        is_encoded
    }

    fn release_output(&mut self, saved_version: u64) {
        self.exchanges.handle_saved(saved_version);
        while let Some(bytes) = self.exchanges.poll_output() {
            self.held_bytes -= bytes.len();
            self.codec.output.extend_from_slice(&bytes);
        }
    }

    fn handle_packet(&mut self, now: Instant, packet: Packet) -> Result<(), Refusal> {
        match packet {
            Packet::Publish(publish) => self.handle_publish(now, *publish)?,
            Packet::Subscribe(subscribe) => {
                self.request_confirmation();
                self.handle_subscribe(now, subscribe)?
            }
            Packet::Unsubscribe(unsubscribe) => self.handle_unsubscribe(now, unsubscribe)?,
            Packet::PublishAck(answer) => self.handle_ack(answer.packet_id),
            Packet::PublishReceived(answer) => self.handle_received(answer),
            Packet::PublishRelease(answer) => self.handle_release(answer.packet_id),
            Packet::PublishComplete(answer) => self.complete_delivery(answer.packet_id),
            Packet::PingRequest => _ = self.codec.encode_packet(Packet::PingResponse),
            Packet::Disconnect(Disconnect { reason_code, session_expiry_interval_secs: seconds, .. }) => {
                Reason::ProtocolError.require(
                    self.exchanges.is_durable() || seconds.unwrap_or(0) == 0,
                    format_args!("DISCONNECT must not extend a Session Expiry Interval of 0"),
                )?;
                let expiry = seconds.map(|seconds| handshake::convert_expiry(seconds).unwrap_or(self.policy.retention));
                let discards_will = reason_code == DisconnectReasonCode::NormalDisconnection;
                self.needs_will_discard |= discards_will && self.has_will && !self.requests.is_empty();
                self.begin_closing(now, DeviceCommand::Disconnect { discards_will, expiry }, None, true);
            }
            _ => return Err(Reason::ProtocolError.with_message("a connected client must not send this kind of packet")),
        }
        Ok(())
    }

    fn begin_closing(&mut self, now: Instant, disconnect: DeviceCommand, refusal: Option<Refusal>, is_orderly: bool) {
        if matches!(self.phase, Phase::Claiming(_) | Phase::Open) {
            let closing = Closing { deadline: now + CLOSE_TIMEOUT, disconnect: Some(disconnect), refusal, is_orderly };
            self.phase = Phase::Closing(closing.into());
        }
    }

    /// Ends the connection as a lost one, after the publications that it has received. The client gets `refusal`.
    pub fn close(&mut self, now: Instant, refusal: Option<Refusal>) {
        let disconnect = DeviceCommand::Disconnect { discards_will: !self.is_accepted, expiry: None };
        self.begin_closing(now, disconnect, refusal, false);
    }

    /// Ends the connection and its session. Session Present = 0 is the only way of MQTT to report a loss.
    fn end_session(&mut self, now: Instant, cause: String) {
        let disconnect = DeviceCommand::Disconnect { discards_will: !self.is_accepted, expiry: Some(Duration::ZERO) };
        let refusal = Reason::AdministrativeAction.with_message(format!("the session has ended, because {cause}"));
        self.begin_closing(now, disconnect, Some(refusal), false);
    }

    fn finish(&mut self, device_error: Option<Refusal>) {
        let refusal = match std::mem::replace(&mut self.phase, Phase::Finished(None)) {
            Phase::Closing(closing) => {
                self.phase = Phase::Finished(closing.disconnect.map(Box::new));
                closing.refusal
            }
            _ => device_error,
        };
        let Some(refusal) = refusal else { return };
        tracing::debug!(session = ?self.session, ?refusal, "closing an MQTT connection");
        if self.is_accepted {
            let (reason_code, reason_string) = (refusal.reason.convert_code(), Some(refusal.message.into()));
            self.codec.encode_packet(Packet::Disconnect(Disconnect { reason_code, reason_string, ..<_>::default() }));
        } else {
            self.codec.encode_refusal(refusal);
        }
    }

    /// Handles an event of the device.
    pub fn handle_event(&mut self, now: Instant, event: DeviceEvent) {
        if matches!(self.phase, Phase::Open) && self.is_waiting_for_cluster() {
            self.last_packet_time = now;
        }
        self.unanswered_command_count -= usize::from(event.is_answer());
        match event {
            DeviceEvent::ClaimPrepared => {
                if let Phase::Claiming(claim) = &mut self.phase {
                    claim.needs_presence_check = true;
                }
            }
            DeviceEvent::Connected { device, subscriptions, state, is_restored, may_be_restored } => {
                self.device = device;
                self.load_session(subscriptions, &state, is_restored, may_be_restored);
                self.accept_client(now);
            }
            DeviceEvent::StateSaved(version) => self.release_output(version),
            DeviceEvent::Delivery(id, group, delivery) if matches!(self.phase, Phase::Open) => {
                self.handle_delivery(now, id, group, delivery);
            }
            DeviceEvent::Delivery(..) => {}
            DeviceEvent::Deleted(id) if matches!(self.phase, Phase::Open) => self.handle_deletion(id),
            DeviceEvent::RepetitionsEnded(group) if matches!(self.phase, Phase::Open) => self.finish_repetitions(group),
            DeviceEvent::Deleted(_) | DeviceEvent::RepetitionsEnded(_) => {}
            DeviceEvent::Published(token, result) => self.handle_published(now, token, result),
            DeviceEvent::Subscribed(token, result) => self.handle_subscribed(now, token, result),
            DeviceEvent::Unsubscribed(token, sequence) => self.handle_answer(now, token, Ok(sequence.is_some())),
            DeviceEvent::Filters(token, filters) => self.handle_filters(now, token, &filters),
            DeviceEvent::ReleaseRequested => self.request_takeover(now),
            DeviceEvent::Closed(result) => self.finish(result.err().map(Refusal::from)),
        }
    }

    /// Applies changed settings.
    pub fn update_policy(&mut self, now: Instant, policy: Arc<Policy>) {
        let old_policy = std::mem::replace(&mut self.policy, policy);
        self.grant.check_kick(&self.policy.tenancy).unwrap_or_else(|refusal| self.close(now, Some(refusal)));
        let (old, new) = (&old_policy.tenancy, &self.policy.tenancy);
        if (old.get_topic_version(), old.namespaces()) != (new.get_topic_version(), new.namespaces()) {
            self.requests.push_listing();
        }
    }

    /// Returns the next command for the device.
    pub fn poll_command(&mut self) -> Option<DeviceCommand> {
        // A delivery at QoS 0 is finished by its write.
        let ack = self.window.poll_ack(self.codec.output.is_empty() && self.held_bytes == 0).map(DeviceCommand::Ack);
        let command = ack
            .or_else(|| self.pending_yield.take().map(|may_end_filters| DeviceCommand::YieldClaim { may_end_filters }))
            .or_else(|| match &mut self.phase {
                Phase::Claiming(claim) => {
                    std::mem::take(&mut claim.needs_confirmation).then_some(DeviceCommand::ConfirmClaim)
                }
                _ => None,
            })
            .or_else(|| std::mem::take(&mut self.needs_start).then(|| self.create_start_command()))
            .or_else(|| std::mem::take(&mut self.needs_will_discard).then_some(DeviceCommand::DiscardWill))
            .or_else(|| (self.unanswered_command_count < MAX_PENDING_COMMANDS).then(|| self.poll_request()).flatten())
            .or_else(
                || if let Phase::Finished(disconnect) = &mut self.phase { Some(*disconnect.take()?) } else { None },
            );
        command.inspect(|command| self.unanswered_command_count += usize::from(command.has_answer()))
    }

    fn poll_request(&mut self) -> Option<DeviceCommand> {
        let is_flushing = match &self.phase {
            Phase::Closing(closing) => !closing.is_orderly,
            phase => matches!(phase, Phase::Finished(_)),
        };
        let is_last_save = matches!(&self.phase, Phase::Closing(closing) if closing.disconnect.is_some());
        let save = self.exchanges.poll_save(is_last_save);
        save.map(|(version, state)| DeviceCommand::SaveState(version, state))
            .or_else(|| self.requests.poll_command(is_flushing, self.exchanges.get_saved_version()))
            .or_else(|| match &mut self.phase {
                Phase::Closing(closing) if self.requests.is_settled(is_flushing) => closing.disconnect.take(),
                _ => None,
            })
    }

    /// Returns when [`Self::handle_timeout`] must be called next. An input may change that time.
    pub fn poll_timeout(&self) -> Option<Instant> {
        match &self.phase {
            Phase::Claiming(claim) => Some(claim.deadline),
            Phase::Open => {
                let timeout = self.idle_timeout.filter(|_| !self.is_waiting_for_cluster());
                let idle_deadline = timeout.map(|timeout| self.last_packet_time + timeout);
                [idle_deadline, self.token_deadline, self.takeover_deadline].into_iter().flatten().min()
            }
            Phase::Closing(closing) => Some(closing.deadline),
            Phase::Finished(_) => None,
        }
    }

    /// Closes the connection if a deadline has passed.
    pub fn handle_timeout(&mut self, now: Instant) {
        if self.poll_timeout().is_none_or(|deadline| now < deadline) {
            return;
        }
        let refusal = match &mut self.phase {
            Phase::Closing(closing) if closing.is_orderly && closing.disconnect.is_some() => {
                // The publications must not wait behind a subscribe whose shard is silent.
                return (closing.is_orderly, closing.deadline) = (false, now + CLOSE_TIMEOUT);
            }
            Phase::Closing(_) | Phase::Finished(_) => return self.finish(None),
            Phase::Claiming(_) => Reason::ServerBusy.with_message("the session's shard has not answered in time"),
            Phase::Open if self.token_deadline.is_some_and(|deadline| deadline <= now) => {
                Reason::MaximumConnectTime.with_message("the token has expired")
            }
            Phase::Open if self.takeover_deadline.is_some() => create_takeover_refusal(),
            Phase::Open => {
                Reason::KeepAliveTimeout.with_message("no packet has arrived within 1.5 times the Keep Alive")
            }
        };
        self.close(now, Some(refusal));
    }
}
