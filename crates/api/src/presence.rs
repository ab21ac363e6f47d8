//! Finds out whether the client of an HTTP request still waits, although TCP may deliver a request long before the end of
//! its stream.
//!
//! HTTP has no ping, but every response starts with the same bytes. They are written early: the client's machine
//! acknowledges them, or answers with a reset if the socket is closed.
//!
//! That also tells a client that has closed only its sending side from one that has gone. Its later close sends nothing,
//! so the dispatcher writes that probe itself, and holds the change until the acknowledgment.

use crate::transport::{AsyncStream, Transport};
use listcast_connection::{MAX_INPUT_GAP, Presence};
use listcast_node::{count_unacknowledged_bytes, had_slow_handshake, measure_input_ages};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::io::{self, IoSlice};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::task::{Context, Poll};
use std::{os::fd::OwnedFd, pin::Pin, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, sleep};

const RESPONSE_PREFIX: &[u8] = b"HTTP/1.";
/// Each byte is a segment, because Linux delays the acknowledgment of a single small one by 40 ms.
const PROBE_BYTES: usize = 2;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const RESET_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What is known of the end of the client's input.
#[derive(Clone, Copy, PartialEq, Eq)]
enum InputEnd {
    /// It has followed the request at once.
    Prompt,
    /// The client has waited first, so it has given up. A TCP proxy forwards a close like this, and answers probes.
    Late,
}

pub(crate) struct ClientPresence {
    /// A duplicate, because the HTTP server owns the socket.
    socket: OwnedFd,
    output: Mutex<OutputState>,
}

struct OutputState {
    /// Present from the end of the TLS handshake, if any, until a WebSocket takes it. A probe needs its keys.
    transport: Option<Transport>,
    /// The time of the handshake or of the last response, or `None` from a gap until the next probe: the request
    /// that follows a retransmitted one may be as old.
    write_time: Option<Instant>,
    /// Whether the server may be in the middle of a response.
    is_unflushed: bool,
    /// How much of [`RESPONSE_PREFIX`] has been written ahead of the server.
    early_byte_count: usize,
    input_end: Option<InputEnd>,
}

impl OutputState {
    fn pin_stream(&mut self) -> Pin<&mut dyn AsyncStream> {
        self.transport.as_mut().expect("it is present while a ProbedSocket exists").pin_stream()
    }

    fn is_recent(&self) -> bool {
        self.write_time.is_some_and(|time| time.elapsed() < MAX_INPUT_GAP)
    }
}

impl ClientPresence {
    pub fn new(socket: OwnedFd) -> Self {
        let write_time = (!had_slow_handshake(&socket)).then(Instant::now);
        let output =
            OutputState { transport: None, write_time, is_unflushed: false, early_byte_count: 0, input_end: None };
        Self { socket, output: Mutex::new(output) }
    }

    /// If the input has ended, the first call of a change writes a probe, and keeps its end in `probe_end`.
    pub fn check_presence(&self, probe_end: &OnceLock<usize>) -> Presence {
        match self.poll_presence() {
            Presence::Unknown if self.advance_probe(*probe_end.get_or_init(|| self.get_probe_end())) => {
                Presence::Present
            }
            presence => presence,
        }
    }

    fn poll_presence(&self) -> Presence {
        let flags = self.poll_flags();
        match self.record_input_end(flags) {
            _ if flags.intersects(PollFlags::HUP | PollFlags::ERR) => Presence::Gone,
            Some(InputEnd::Late) => Presence::Gone,
            Some(InputEnd::Prompt) if count_unacknowledged_bytes(&self.socket).is_some() => Presence::Unknown,
            _ => Presence::Present,
        }
    }

    fn get_probe_end(&self) -> usize {
        self.lock_output().early_byte_count + PROBE_BYTES
    }

    /// Writes [`RESPONSE_PREFIX`] up to `byte_count`, and returns whether the client's machine has acknowledged that. A
    /// reset also empties the socket's queue.
    fn advance_probe(&self, byte_count: usize) -> bool {
        self.write_prefix(byte_count)
            && count_unacknowledged_bytes(&self.socket).is_none_or(|count| count == 0)
            && !self.poll_flags().intersects(PollFlags::HUP | PollFlags::ERR)
    }

    /// Returns how the input has ended. It must precede each write, because the acknowledgment of that write replaces the
    /// kernel's timestamp of the end.
    fn record_input_end(&self, flags: PollFlags) -> Option<InputEnd> {
        // A Unix socket has no ages, and reports a full close by itself.
        let [data_age, ack_age, _] = flags.contains(PollFlags::RDHUP).then(|| measure_input_ages(&self.socket))??;
        let mut output = self.lock_output();
        // A TLS client announces its close with data, so the ages cannot show that it has waited.
        let is_tls = matches!(output.transport, Some(Transport::Tls(_)));
        let input_end = if is_tls || data_age >= ack_age + MAX_INPUT_GAP { InputEnd::Late } else { InputEnd::Prompt };
        Some(*output.input_end.get_or_insert(input_end))
    }

    /// Returns once [`Self::check_presence`] shows a close that has preceded this call.
    pub async fn refresh_state(&self) {
        if self.lock_output().is_recent() || count_unacknowledged_bytes(&self.socket).is_none() {
            return;
        }
        let (probe_end, start_time) = (self.get_probe_end(), Instant::now());
        while self.poll_presence() != Presence::Gone && !self.advance_probe(probe_end) {
            sleep(MIN_POLL_INTERVAL.max(start_time.elapsed() / 8)).await;
        }
        self.lock_output().write_time = Some(Instant::now());
    }

    /// Returns when the client has closed its socket, and not only its sending side.
    pub async fn wait_for_reset(&self) {
        let mut has_written = false;
        loop {
            sleep(RESET_POLL_INTERVAL).await;
            let flags = self.poll_flags();
            if flags.intersects(PollFlags::HUP | PollFlags::ERR) {
                return;
            }
            if flags.contains(PollFlags::RDHUP) && !has_written {
                self.record_input_end(flags);
                let byte_count = self.lock_output().early_byte_count + 1;
                has_written = self.write_prefix(byte_count);
            }
        }
    }

    /// Returns whether `byte_count` bytes of [`RESPONSE_PREFIX`] are written, or all of it.
    fn write_prefix(&self, byte_count: usize) -> bool {
        let mut output = self.lock_output();
        for &byte in RESPONSE_PREFIX.iter().take(byte_count).skip(output.early_byte_count) {
            if output.is_unflushed
                || !output.transport.as_mut().is_some_and(|transport| transport.write_byte(&self.socket, byte))
            {
                return false;
            }
            output.early_byte_count += 1;
        }
        true
    }

    fn poll_flags(&self) -> PollFlags {
        let mut descriptors = [PollFd::new(&self.socket, PollFlags::RDHUP)];
        rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default())))
            .expect("the descriptor and the timeout are valid");
        descriptors[0].revents()
    }

    fn lock_output(&self) -> MutexGuard<'_, OutputState> {
        self.output.lock().expect("nothing panics while it holds the lock")
    }
}

/// The server's end of a connection. It omits what [`ClientPresence`] has written of a response.
pub(crate) struct ProbedSocket {
    presence: Arc<ClientPresence>,
}

impl ProbedSocket {
    pub fn new(transport: Transport, presence: Arc<ClientPresence>) -> Self {
        presence.lock_output().transport = Some(transport);
        Self { presence }
    }

    pub fn into_transport(self) -> Transport {
        self.presence.lock_output().transport.take().expect("it is present while a ProbedSocket exists")
    }
}

impl AsyncRead for ProbedSocket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.presence.lock_output().pin_stream().poll_read(context, buffer)
    }
}

impl AsyncWrite for ProbedSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.presence.record_input_end(self.presence.poll_flags());
        let mut output = self.presence.lock_output();
        (output.write_time, output.is_unflushed) = (output.is_recent().then(Instant::now), true);
        let omitted_count = output.early_byte_count.min(slices.iter().map(|slice| slice.len()).sum());
        output.early_byte_count -= omitted_count;
        match omitted_count {
            0 => output.pin_stream().poll_write_vectored(context, slices),
            _ => Poll::Ready(Ok(omitted_count)),
        }
    }

    fn is_write_vectored(&self) -> bool {
        self.presence.lock_output().pin_stream().is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.presence.lock_output().is_unflushed = false;
        self.presence.lock_output().pin_stream().poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.presence.lock_output().pin_stream().poll_shutdown(context)
    }
}
