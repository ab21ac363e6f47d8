//! Moves the bytes and the events of one client between its socket, its [`Connection`] and its device. It reads no
//! clock and needs no runtime, so the server and the simulator run the same code.

mod link;
mod pending;
mod takeover;

use crate::connection::{Connection, ScanCause};
use bytes::BytesMut;
pub use link::Socket;
use link::{Link, MAX_EARLY_INPUT_BYTES};
use listcast_edge::{DeviceCommand, DeviceEvent};
pub use pending::PendingClient;
use std::task::{Context, Poll};
use std::time::Instant;
use takeover::Registration;
pub use takeover::SessionRegistry;

/// The connection of a device to its edge.
pub trait DeviceChannel {
    /// Returns the next event.
    fn poll_event(&mut self, context: &mut Context, now: Instant) -> Poll<DeviceEvent>;

    /// Enqueues `command`.
    fn send_command(&mut self, now: Instant, command: DeviceCommand);
}

/// A client with a device. Call [`Self::exchange_data`] after each wake-up and at the timeouts of `connection`, until
/// that is finished.
pub struct Client<S> {
    /// The state of the protocol.
    pub connection: Connection,
    link: Link<S>,
    /// The offset of the CONNACK in the socket's output, until the client's machine has acknowledged it.
    connack_offset: Option<u64>,
    registration: Registration,
}

impl<S: Socket> Client<S> {
    /// Returns whether another round may make progress without a wake-up.
    pub fn exchange_data(&mut self, context: &mut Context, now: Instant, device: &mut impl DeviceChannel) -> bool {
        let Self { link, connection, registration, .. } = self;
        if registration.poll_successor(context, || link.socket.is_closed()) {
            connection.request_takeover(now);
        }
        if connection.is_claiming() && link.is_abandoned(now, &connection.codec.input) {
            connection.close(now, None);
        }
        while !connection.is_finished()
            && let Poll::Ready(event) = device.poll_event(context, now)
        {
            connection.handle_event(now, event);
        }
        if connection.needs_presence_check() {
            match link.check_presence(context, now, &mut connection.codec.input) {
                None => connection.close(now, None),
                Some(true) => connection.handle_early_end(link.get_claim_deadline(), link.socket.is_ended()),
                Some(false) => {}
            }
            connection.confirm_claim();
        }
        connection.decode_input(now);
        let has_progress = self.read_input(context, now);
        let Self { link, connection, .. } = self;
        // After a pause of the process, the timer fires before the runtime learns that the socket is readable.
        let is_due = connection.poll_timeout().is_some_and(|deadline| deadline <= now);
        if is_due && connection.accepts_input() && link.socket.has_unread_input() {
            connection.handle_unread_input(now);
        }
        connection.handle_timeout(now);
        let was_accepting = (connection.has_output_room(), connection.accepts_input());
        // After a failed write, the input may still have packets. Its end closes the connection.
        if let Poll::Ready(Err(_)) = link.socket.poll_send(context, &mut connection.codec.output) {
            connection.codec.output.clear();
        }
        while let Some(command) = connection.poll_command() {
            device.send_command(now, command);
        }
        has_progress || was_accepting != (connection.has_output_room(), connection.accepts_input())
    }

    /// Returns whether it has read any bytes.
    fn read_input(&mut self, context: &mut Context, now: Instant) -> bool {
        let Self { link, connection, .. } = self;
        let is_claiming = connection.is_claiming();
        if is_claiming && connection.codec.input.len() >= MAX_EARLY_INPUT_BYTES {
            connection.handle_early_end(link.get_claim_deadline(), false);
            return false;
        } else if !is_claiming && !connection.accepts_input() && !connection.needs_lookahead() {
            return false;
        }
        match link.socket.poll_receive(context, &mut connection.codec.input) {
            Poll::Ready(Ok(())) => {
                if let Some(offset) = self.connack_offset.filter(|_| connection.is_input_drained()) {
                    let range = link.socket.find_unacknowledged_range();
                    connection.is_connack_in_flight = range.is_some_and(|range| range.contains(&offset));
                    self.connack_offset.take_if(|_| !connection.is_connack_in_flight);
                }
                connection.decode_input(now);
                return true;
            }
            // A client may write all its packets at once, and close. Its end is read again after them.
            Poll::Ready(Err(_)) if is_claiming && !link.is_abandoned(now, &connection.codec.input) => {
                connection.handle_early_end(link.get_claim_deadline(), true)
            }
            // The end is read again after the packets that wait.
            Poll::Ready(Err(_)) if connection.needs_lookahead() => connection.scan_input(ScanCause::End),
            Poll::Ready(Err(_)) => connection.close(now, None),
            Poll::Pending if connection.needs_lookahead() => connection.scan_input(ScanCause::Takeover),
            Poll::Pending if connection.needs_drained_input() && !link.socket.has_unread_input() => {
                connection.handle_drained_input(now);
            }
            Poll::Pending => {}
        }
        false
    }

    /// Lets the session's next connection on this node start. Returns the socket, and the last bytes to write to it.
    pub fn into_socket(self) -> (S, BytesMut) {
        (self.link.socket, self.connection.codec.output)
    }
}
