//! A client from its first bytes until the start of its device.

use super::Client;
use super::link::{Link, Socket};
use super::takeover::{Registration, SessionRegistry};
use crate::codec::Codec;
use crate::connection::{Connection, Handshake, Policy};
use crate::refusal::Refusal;
use crate::user::User;
use rmqtt_codec::v5::Packet;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

/// The precision with which a running node knows when a client's first packet has arrived.
const INPUT_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Call [`Self::poll_connect`], check its packet, call [`Self::poll_session`], start the device, and call
/// [`Self::start_client`].
pub struct PendingClient<S> {
    link: Link<S>,
    codec: Codec,
    registration: Option<Registration>,
}

impl<S: Socket> PendingClient<S> {
    /// `creation_time` is when the kernel has accepted `socket`, or earlier.
    pub fn new(socket: S, creation_time: Instant, policy: &Policy) -> Self {
        let link = Link { socket, earliest_input_time: creation_time };
        Self { link, codec: Codec::new(policy.get_max_packet_bytes()), registration: None }
    }

    /// Returns the first packet, and narrows down when its first bytes have arrived.
    pub fn poll_connect(&mut self, context: &mut Context, now: Instant) -> Poll<io::Result<Result<Packet, Refusal>>> {
        loop {
            if let Some(packet) = self.codec.decode_packet().transpose() {
                return Poll::Ready(Ok(packet));
            }
            let result = self.link.socket.poll_receive(context, &mut self.codec.input);
            if result.is_pending() && !self.codec.has_received_bytes() && !self.link.socket.has_unread_input() {
                self.link.earliest_input_time = now;
            }
            ready!(result)?;
        }
    }

    /// Returns the interval at which [`Self::poll_connect`] must be called without any input.
    pub fn get_check_interval(&self) -> Option<Duration> {
        (!self.codec.has_received_bytes()).then_some(INPUT_CHECK_INTERVAL)
    }

    /// Ends the session's previous connection on this node, waits for it, and completes the options of `handshake`.
    /// Returns false if the client has abandoned the connection.
    pub fn poll_session(
        &mut self,
        (context, now): (&mut Context, Instant),
        sessions: &SessionRegistry,
        policy: &Policy,
        handshake: &mut Handshake,
    ) -> Poll<bool> {
        let Self { link, codec, registration } = self;
        let registration = match registration {
            Some(registration) => registration,
            None => {
                let Some(has_closed) = link.check_presence(context, now, &mut codec.input) else {
                    return Poll::Ready(false);
                };
                // Before protocol version 6, a claim does not wait for the release of the session, so it cannot yield either.
                let is_yielding = has_closed && policy.is_version_6_active;
                registration.insert(sessions.take_session(handshake.options.session.clone(), is_yielding))
            }
        };
        ready!(registration.poll_predecessor(context));
        let presence = link.check_presence(context, now, &mut codec.input);
        handshake.options.is_yielding = presence == Some(true);
        if handshake.options.is_yielding {
            handshake.options.age = link.socket.measure_input_age(now);
        }
        Poll::Ready(presence.is_some())
    }

    /// Continues with the device that has the options of `handshake`. [`Connection::new`] describes the parameters.
    pub fn start_client(
        self,
        handshake: Handshake,
        (user, policy): (Arc<User>, Arc<Policy>),
        time: (Instant, u64),
        first_key: u64,
    ) -> Client<S> {
        Client {
            connection: Connection::new(self.codec, handshake, user, policy, time, first_key),
            connack_offset: self.link.socket.find_unacknowledged_range().map(|range| range.end),
            link: self.link,
            registration: self.registration.expect("`poll_session` has returned true"),
        }
    }

    /// Returns the socket, and the last bytes to write to it.
    pub fn refuse_client(mut self, refusal: Refusal) -> (S, bytes::BytesMut) {
        tracing::debug!(?refusal, "refusing an MQTT connection");
        self.codec.encode_refusal(refusal);
        (self.link.socket, self.codec.output)
    }
}
