//! Finds out whether the client of an HTTP request still waits, although TCP may deliver a request long before the end of
//! its stream.
//!
//! HTTP has no ping, but every response starts with the same bytes. They are written early: the client's machine
//! acknowledges them, or answers with a reset if the socket is closed.

use crate::listener::Socket;
use listcast_connection::MAX_INPUT_GAP;
use listcast_node::{count_unacknowledged_bytes, had_slow_handshake, poll_socket_state};
use socket2::SockRef;
use std::io::{self, IoSlice};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::{os::fd::OwnedFd, pin::Pin, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, sleep};

/// Each byte is a segment, because Linux delays the acknowledgment of a single small one by 40 ms.
const RESPONSE_PREFIX: &[u8] = b"HT";
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub(crate) struct ClientPresence {
    /// A duplicate, because the HTTP server owns the socket.
    socket: OwnedFd,
    output: Mutex<OutputState>,
}

struct OutputState {
    /// The time of the handshake or of the last response, or `None` from a gap until the next probe: the request
    /// that follows a retransmitted one may be as old.
    write_time: Option<Instant>,
    /// Whether the server may be in the middle of a response.
    is_unflushed: bool,
    /// How much of [`RESPONSE_PREFIX`] has been written ahead of the server.
    early_byte_count: usize,
}

impl OutputState {
    fn is_recent(&self) -> bool {
        self.write_time.is_some_and(|time| time.elapsed() < MAX_INPUT_GAP)
    }
}

impl ClientPresence {
    pub fn new(socket: OwnedFd) -> Self {
        let write_time = (!had_slow_handshake(&socket)).then(Instant::now);
        Self { socket, output: Mutex::new(OutputState { write_time, is_unflushed: false, early_byte_count: 0 }) }
    }

    pub fn is_gone(&self) -> bool {
        poll_socket_state(&self.socket).has_ended
    }

    /// Returns once [`Self::is_gone`] shows a close that has preceded this call.
    pub async fn refresh_state(&self) {
        let is_recent = self.lock_output().is_recent();
        if is_recent || count_unacknowledged_bytes(&self.socket).is_none() {
            return;
        }
        let start_time = Instant::now();
        while !(self.is_gone()
            || (self.write_prefix() && count_unacknowledged_bytes(&self.socket).is_none_or(|count| count == 0)))
        {
            sleep(MIN_POLL_INTERVAL.max(start_time.elapsed() / 8)).await;
        }
        self.lock_output().write_time = Some(Instant::now());
    }

    /// Returns whether all of [`RESPONSE_PREFIX`] is written.
    fn write_prefix(&self) -> bool {
        let mut output = self.lock_output();
        while let Some(&byte) = RESPONSE_PREFIX.get(output.early_byte_count) {
            if output.is_unflushed || SockRef::from(&self.socket).send_with_flags(&[byte], libc::MSG_NOSIGNAL).is_err()
            {
                return false;
            }
            output.early_byte_count += 1;
        }
        true
    }

    fn lock_output(&self) -> MutexGuard<'_, OutputState> {
        self.output.lock().expect("nothing panics while it holds the lock")
    }
}

/// The server's end of a connection. It omits what [`ClientPresence`] has written of a response.
pub(crate) struct ProbedSocket {
    pub socket: Socket,
    pub presence: Arc<ClientPresence>,
}

impl AsyncRead for ProbedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for ProbedSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut output = self.presence.lock_output();
        (output.write_time, output.is_unflushed) = (output.is_recent().then(Instant::now), true);
        let omitted_count = output.early_byte_count.min(slices.iter().map(|slice| slice.len()).sum());
        output.early_byte_count -= omitted_count;
        drop(output);
        match omitted_count {
            0 => Pin::new(&mut self.socket).poll_write_vectored(context, slices),
            _ => Poll::Ready(Ok(omitted_count)),
        }
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.presence.lock_output().is_unflushed = false;
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
