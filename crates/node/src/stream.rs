//! The sockets of WebSocket connections, which an HTTP server hands to the event loop after the handshake.

use crate::Node;
use crate::inbox::Command;
use crate::poller::Registration;
use bytes::Bytes;
use listcast_connection::{CommandResult, Identity, MAX_INPUT_GAP, Protocol, RequestObserver, Stream, StreamState};
use listcast_tls::TlsSession;
use listcast_wire::Time;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags};
use std::io::{self, IoSlice, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::pin::Pin;
use std::time::Duration;

/// A TCP connection is dead if two checks find it waiting for an acknowledgment, with none for this long.
const ACKNOWLEDGMENT_TIMEOUT_MILLISECONDS: u32 = 15_000;

/// A connection whose WebSocket handshake is complete.
pub struct UpgradedConnection {
    /// A non-blocking TCP or Unix socket.
    pub socket: OwnedFd,
    /// The TLS session of `socket`, if it has one.
    pub tls: Option<Box<TlsSession>>,
    /// The bytes that were read past the handshake.
    pub input: Bytes,
    /// The negotiated encoding.
    pub protocol: Protocol,
    /// The rights of the client's token.
    pub identity: Identity,
}

/// The answer to a command that asks for a document, such as a status.
pub type QueryFuture = Pin<Box<dyn Future<Output = CommandResult> + Send>>;

/// What an HTTP server still does for the connections that it has handed over.
pub struct ConnectionHooks {
    /// Records the metrics of a request.
    pub observe_request: RequestObserver,
    /// Its future runs on the runtime that started the node.
    pub answer_query: QueryHandler,
    /// The number of descriptors that the server leaves to these connections.
    pub max_connection_count: usize,
}

pub(crate) type QueryHandler = Box<dyn Fn(listcast_frames::Command) -> QueryFuture + Send + Sync>;

impl Node {
    /// Sets the hooks of all connections. Call it before [`Self::serve_connection`].
    pub fn set_connection_hooks(&self, hooks: ConnectionHooks) {
        self.push_command(Command::SetHooks(hooks));
    }

    /// Makes the node's event loop serve `connection` until either side closes it.
    pub fn serve_connection(&self, connection: UpgradedConnection) {
        self.push_command(Command::AddConnection(connection));
    }

    /// Closes the connections whose [`Identity::is_revoked`].
    pub fn close_revoked_connections(&self) {
        self.push_command(Command::CloseRevokedConnections);
    }
}

/// The plaintext of a connection.
pub(crate) struct SocketStream {
    socket: PolledSocket,
    tls: Option<Box<TlsSession>>,
}

/// Makes no system call that is known to return `EAGAIN`.
struct PolledSocket {
    registration: Registration,
    has_input: bool,
    has_ended: bool,
    is_full: bool,
    has_write_interest: bool,
    was_unacknowledged: bool,
}

impl SocketStream {
    pub(crate) fn new(registration: Registration, tls: Option<Box<TlsSession>>) -> Self {
        let (has_ended, is_full, has_write_interest, was_unacknowledged) = Default::default();
        let socket =
            PolledSocket { registration, has_input: true, has_ended, is_full, has_write_interest, was_unacknowledged };
        Self { socket, tls }
    }

    pub(crate) fn handle_readiness(&mut self, has_input: bool, has_ended: bool) {
        self.socket.has_input |= has_input;
        self.socket.has_ended |= has_ended;
        self.socket.is_full = false;
    }
}

impl Drop for SocketStream {
    fn drop(&mut self) {
        if let Some(tls) = &mut self.tls {
            tls.write_close_notify(&mut self.socket);
        }
    }
}

impl PolledSocket {
    fn read_into(&mut self, buffer: &mut Vec<u8>) -> io::Result<usize> {
        if !std::mem::take(&mut self.has_input) && !self.has_ended {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let spare_capacity = rustix::buffer::spare_capacity(buffer);
        let (byte_count, _) = rustix::net::recv(&self.registration.socket, spare_capacity, RecvFlags::empty())?;
        self.has_input = buffer.len() == buffer.capacity();
        Ok(byte_count)
    }

    fn write_slices(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        if self.is_full {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let (socket, length) = (&self.registration.socket, slices.iter().map(|slice| slice.len()).sum());
        let result = match slices {
            [bytes] => rustix::net::send(socket, bytes, SendFlags::NOSIGNAL),
            _ => rustix::net::sendmsg(socket, slices, &mut Default::default(), SendFlags::NOSIGNAL),
        };
        self.is_full = result == Err(Errno::AGAIN) || result.is_ok_and(|byte_count| byte_count < length);
        if std::mem::replace(&mut self.has_write_interest, self.is_full) != self.is_full {
            self.registration.set_write_interest(self.is_full)?;
        }
        Ok(result?)
    }
}

impl Write for PolledSocket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_slices(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.write_slices(slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Stream for SocketStream {
    fn read_into(&mut self, buffer: &mut Vec<u8>) -> io::Result<usize> {
        match &mut self.tls {
            Some(tls) => tls.read_into(buffer, |records| self.socket.read_into(records)),
            None => self.socket.read_into(buffer),
        }
    }

    fn write_from(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.tls {
            Some(tls) => tls.write_from(bytes, &mut self.socket),
            None => self.socket.write(bytes),
        }
    }

    /// Keepalives cover only an idle connection, and `TCP_USER_TIMEOUT` would also end that of a slow reader, whose
    /// machine answers each window probe.
    fn is_dead(&mut self) -> bool {
        let is_unacknowledged = read_tcp_info(&self.socket.registration.socket).is_some_and(|(info, _)| {
            let has_unanswered_data = info.tcpi_unacked > 0 && info.tcpi_last_data_sent < info.tcpi_last_ack_recv;
            (has_unanswered_data || info.tcpi_probes > 1)
                && info.tcpi_last_ack_recv >= ACKNOWLEDGMENT_TIMEOUT_MILLISECONDS
        });
        std::mem::replace(&mut self.socket.was_unacknowledged, is_unacknowledged) && is_unacknowledged
    }

    fn is_silent(&mut self, duration: Duration) -> bool {
        read_tcp_info(&self.socket.registration.socket).is_some_and(|(info, _)| {
            let silent_milliseconds = info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv);
            info.tcpi_unacked > 0 && Duration::from_millis(silent_milliseconds.into()) > duration
        })
    }

    /// With TLS it includes the overhead of the records, so a byte seems unacknowledged for a little longer.
    fn count_unacknowledged_bytes(&self) -> Option<u64> {
        count_unacknowledged_bytes(&self.socket.registration.socket)
    }

    fn poll_state(&mut self) -> StreamState {
        let state = poll_socket_state(&self.socket.registration.socket);
        self.socket.has_input |= state.has_input;
        self.socket.has_ended |= state.has_ended;
        let has_buffered_input = self.tls.as_ref().is_some_and(|tls| tls.has_buffered_input());
        StreamState { has_input: state.has_input || has_buffered_input, ..state }
    }

    /// This clock also counts a suspension of the machine.
    fn read_clock(&self, _: Time) -> u64 {
        let Timespec { tv_sec, tv_nsec } = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
        tv_sec as u64 * 1_000_000 + tv_nsec as u64 / 1000
    }
}

/// Returns the state of a stream socket without waiting or reading.
fn poll_socket_state(socket: impl AsFd) -> StreamState {
    let mut descriptors = [PollFd::new(&socket, PollFlags::IN | PollFlags::RDHUP)];
    rustix::io::retry_on_intr(|| rustix::event::poll(&mut descriptors, Some(&Timespec::default())))
        .expect("the descriptor and the timeout are valid");
    let flags = descriptors[0].revents();
    StreamState {
        has_input: !flags.is_empty(),
        has_ended: flags.intersects(PollFlags::RDHUP | PollFlags::HUP | PollFlags::ERR),
    }
}

/// Returns how many written bytes the other end's machine has yet to acknowledge, or `None` if the input cannot be a closed
/// socket's retransmission. That holds for a Unix socket, and for a full receive window: a closed socket has no unread bytes.
pub fn count_unacknowledged_bytes(socket: &OwnedFd) -> Option<u64> {
    let ((info, words), byte_count) = (read_tcp_info(socket)?, count_queued_bytes(socket)?);
    let is_window_full = info.tcpi_unacked == 0 && words[SEND_WINDOW_INDEX] < info.tcpi_snd_mss.min(byte_count);
    (!is_window_full).then_some(byte_count.into())
}

#[allow(unsafe_code, reason = "neither the standard library nor rustix has TIOCOUTQ")]
fn count_queued_bytes(socket: &impl AsRawFd) -> Option<u32> {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: The ioctl writes one `int`, to a variable that outlives the call.
    let status = unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) };
    (status == 0).then_some(byte_count.unsigned_abs())
}

/// Returns the offsets of the bytes that a TCP socket has taken, and that the other end has yet to acknowledge.
pub fn find_unacknowledged_range(socket: &impl AsRawFd) -> Option<std::ops::Range<u64>> {
    let (_, words) = read_tcp_info(socket)?;
    let bytes = [words[ACKED_BYTES_INDEX], words[ACKED_BYTES_INDEX + 1]].map(u32::to_ne_bytes);
    let start = u64::from_ne_bytes(bytes.as_flattened().try_into().ok()?);
    Some(start..start + u64::from(count_queued_bytes(socket)?))
}

/// Returns whether the client of a socket that has just been accepted may have connected more than [`MAX_INPUT_GAP`] ago.
pub fn had_slow_handshake(socket: &OwnedFd) -> bool {
    read_tcp_info(socket).is_some_and(|(info, _)| {
        let age = Duration::from_micros(info.tcpi_rtt.into()) + Duration::from_millis(info.tcpi_last_data_sent.into());
        info.tcpi_total_retrans > 0 || age >= MAX_INPUT_GAP
    })
}

/// Returns how long ago a TCP socket has received its last data, and its last acknowledgment or end of the stream. The
/// third age is that of its last output, or else of its connection, which no unanswered request can exceed.
pub fn measure_input_ages(socket: &impl AsRawFd) -> Option<[Duration; 3]> {
    let (info, _) = read_tcp_info(socket)?;
    let ages = [info.tcpi_last_data_recv, info.tcpi_last_ack_recv, info.tcpi_last_data_sent];
    Some(ages.map(|age| Duration::from_millis(age.into())))
}

/// The kernel's `tcp_info` up to `tcpi_snd_wnd`, which not every C library declares.
#[repr(C)]
union TcpInfoBuffer {
    base: libc::tcp_info,
    words: [u32; SEND_WINDOW_INDEX + 1],
}

const ACKED_BYTES_INDEX: usize = 30;
const SEND_WINDOW_INDEX: usize = 57;

/// Returns the state, also as the words that have its later fields, or `None` for a Unix socket.
#[allow(unsafe_code, reason = "neither the standard library nor rustix reads TCP_INFO")]
fn read_tcp_info(socket: &impl AsRawFd) -> Option<(libc::tcp_info, [u32; SEND_WINDOW_INDEX + 1])> {
    let mut length = size_of::<TcpInfoBuffer>() as libc::socklen_t;
    // SAFETY: The buffer has only integer fields, and the kernel writes at most `length` bytes to it.
    unsafe {
        let mut info: TcpInfoBuffer = std::mem::zeroed();
        let status = libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut length,
        );
        (status == 0).then_some((info.base, info.words))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::time::Instant;

    #[test]
    fn client_whose_receive_window_is_full_needs_no_probe() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut server = listener.accept().unwrap().0;
        let socket = OwnedFd::from(server.try_clone().unwrap());
        assert_eq!(count_unacknowledged_bytes(&socket), Some(0));
        server.set_nonblocking(true).unwrap();
        while server.write(&[0; 1 << 16]).is_ok() {}
        let deadline = Instant::now() + Duration::from_secs(30);
        while count_unacknowledged_bytes(&socket).is_some() {
            assert!(Instant::now() < deadline, "the full window was not detected");
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}
