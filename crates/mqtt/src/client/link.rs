//! Decides from the state of a socket whether its client still waits for a CONNACK.

use bytes::BytesMut;
use std::io;
use std::ops::Range;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

/// The input that is read before the CONNACK, in order to notice its end. Any more may hide that end.
pub(super) const MAX_EARLY_INPUT_BYTES: usize = 64 << 10;
/// The packets of a client that has closed without waiting for its CONNACK count only for this long after the first.
const MAX_INPUT_AGE: Duration = Duration::from_millis(500);
const _: () = assert!(2 * MAX_INPUT_AGE.as_millis() <= listcast_group::device::YIELD_PERIOD.as_millis());
/// A client that closes this long after its last packet has waited for an answer, and has given up.
const MIN_WAIT_TIME: Duration = Duration::from_millis(50);

/// The byte stream of a client, and what the kernel knows about it. No method blocks.
pub trait Socket {
    /// Appends the next bytes to `input`, if there are any besides frame headers. The end of the stream is an error.
    fn poll_receive(&mut self, context: &mut Context, input: &mut BytesMut) -> Poll<io::Result<()>>;

    /// Writes all of `output`.
    fn poll_send(&mut self, context: &mut Context, output: &mut BytesMut) -> Poll<io::Result<()>>;

    /// Returns whether there are bytes or an end to read, which [`Self::poll_receive`] may not have noticed yet.
    fn has_unread_input(&self) -> bool;

    /// Returns whether [`Self::poll_receive`] has reached the end of the stream, which may precede that of the socket.
    fn is_ended(&self) -> bool;

    /// Returns whether the client has closed the connection, although its last bytes may be unread.
    fn is_closed(&self) -> bool;

    /// Returns the time between the arrivals of the last data and of the end, for a socket that is closed.
    fn measure_close_delay(&self) -> Option<Duration>;

    /// Returns a lower bound of the time since the last data has arrived.
    fn measure_input_age(&self, now: Instant) -> Duration;

    /// Returns the offsets of the written bytes that the client's machine has not acknowledged.
    fn find_unacknowledged_range(&self) -> Option<Range<u64>>;
}

pub(super) struct Link<S> {
    pub socket: S,
    /// The first packet has not arrived before this time. The kernel knows only the time of the last one.
    pub earliest_input_time: Instant,
}

impl<S: Socket> Link<S> {
    /// Returns whether the client may have closed the connection before its CONNACK, unless it has just written all its
    /// packets without waiting for any answer. `early_input` has the bytes that were read after the CONNECT.
    pub fn is_abandoned(&self, now: Instant, early_input: &[u8]) -> bool {
        let is_late = now >= self.get_claim_deadline();
        if !self.socket.is_closed() {
            return is_late && early_input.len() >= MAX_EARLY_INPUT_BYTES;
        }
        let has_waited = self.socket.measure_close_delay().is_none_or(|delay| delay >= MIN_WAIT_TIME);
        is_late || has_waited || (self.socket.is_ended() && early_input.is_empty())
    }

    /// Returns until when the packets of a client count that has closed without waiting for its CONNACK.
    pub fn get_claim_deadline(&self) -> Instant {
        self.earliest_input_time + MAX_INPUT_AGE
    }

    /// Returns `None` if the client has given the connection up. It may have a later one, which a claim would displace.
    /// Otherwise returns whether it may have closed right behind its packets.
    pub fn check_presence(&mut self, context: &mut Context, now: Instant, input: &mut BytesMut) -> Option<bool> {
        // The end of TLS or of a WebSocket is among the bytes.
        while input.len() < MAX_EARLY_INPUT_BYTES
            && let Poll::Ready(Ok(())) = self.socket.poll_receive(context, input)
        {}
        (!self.is_abandoned(now, input)).then(|| self.socket.is_closed() || input.len() >= MAX_EARLY_INPUT_BYTES)
    }
}
