//! The byte stream under a connection: TCP or TLS, with or without WebSocket.

use super::websocket::Framer;
use bytes::{Buf, BytesMut};
use listcast_node::{find_unacknowledged_range, measure_input_ages};
use listcast_tls::{ServerStream, TlsAcceptor};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{SockRef, TcpKeepalive};
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::handshake::server::{ErrorResponse, Request, Response};
use tokio_tungstenite::tungstenite::http::{HeaderValue, header::SEC_WEBSOCKET_PROTOCOL};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

const READ_BYTES: usize = 16 << 10;
/// The input that is read before the CONNACK, in order to notice its end. Any more may hide that end.
pub(super) const MAX_EARLY_INPUT_BYTES: usize = 64 << 10;
/// The packets of a client that has closed without waiting for its CONNACK count only for this long after the first.
const MAX_INPUT_AGE: Duration = Duration::from_millis(500);
const _: () = assert!(2 * MAX_INPUT_AGE.as_millis() <= listcast_group::device::YIELD_PERIOD.as_millis());
/// A client that closes this long after its last packet has waited for an answer, and has given up.
const MIN_WAIT_TIME: Duration = Duration::from_millis(50);
/// The precision with which a running node knows when a client's first packet has arrived.
const INPUT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Ends the connection of a vanished client that has no Keep Alive.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(600)).with_interval(Duration::from_secs(10)).with_retries(6);

trait Stream: AsyncRead + AsyncWrite + Unpin + Send {
    fn get_socket(&self) -> &TcpStream;
}

impl Stream for TcpStream {
    fn get_socket(&self) -> &TcpStream {
        self
    }
}

impl Stream for ServerStream {
    fn get_socket(&self) -> &TcpStream {
        self.get_ref().0
    }
}

pub(super) struct Transport {
    stream: Box<dyn Stream>,
    /// Present if the stream carries WebSocket.
    framer: Option<Box<Framer>>,
    /// The first packet has not arrived before this time. The kernel knows only the time of the last one.
    earliest_input_time: Instant,
    /// Whether the stream or the WebSocket has ended, which may precede the end of the socket.
    is_ended: bool,
}

#[allow(clippy::result_large_err, reason = "the library defines the signature")]
fn select_subprotocol(request: &Request, mut response: Response) -> Result<Response, ErrorResponse> {
    let headers = request.headers().get_all(SEC_WEBSOCKET_PROTOCOL).iter().filter_map(|value| value.to_str().ok());
    let name =
        headers.flat_map(|names| names.split(',')).map(str::trim).find(|name| ["mqtt", "mqttv3.1"].contains(name));
    response
        .headers_mut()
        .extend(name.and_then(|name| Some((SEC_WEBSOCKET_PROTOCOL, HeaderValue::from_str(name).ok()?))));
    Ok(response)
}

fn poll_write_all(stream: &mut dyn Stream, context: &mut Context, output: &mut BytesMut) -> Poll<io::Result<()>> {
    while !output.is_empty() {
        output.advance(ready!(Pin::new(&mut *stream).poll_write(context, output))?);
    }
    Pin::new(stream).poll_flush(context)
}

impl Transport {
    /// Performs the handshakes.
    pub async fn accept_stream(
        stream: TcpStream,
        tls_acceptor: Option<&TlsAcceptor>,
        is_websocket: bool,
    ) -> io::Result<Self> {
        let (now, socket_age) = (Instant::now(), measure_input_ages(&stream).unwrap_or_default()[2]);
        let earliest_input_time = now.checked_sub(socket_age).unwrap_or(now);
        stream.set_nodelay(true)?;
        SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
        let mut stream: Box<dyn Stream> = match tls_acceptor {
            Some(acceptor) => Box::new(acceptor.accept_stream(stream).await?),
            None => Box::new(stream),
        };
        if is_websocket {
            // The handshake fails if bytes follow the request, so the library has read no frame.
            let config = Some(WebSocketConfig::default().read_buffer_size(0));
            let socket = tokio_tungstenite::accept_hdr_async_with_config(&mut stream, select_subprotocol, config).await;
            socket.map_err(io::Error::other)?;
        }
        Ok(Self { stream, framer: is_websocket.then(Box::default), earliest_input_time, is_ended: false })
    }

    /// Asks the kernel, because the runtime learns of an event only when its thread is idle.
    fn has_event(&self, flags: PollFlags) -> bool {
        let mut descriptors = [PollFd::new(self.stream.get_socket(), flags)];
        rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default()))).is_ok_and(|count| count > 0)
    }

    /// Returns whether the socket has bytes or its end to read.
    pub fn has_unread_input(&self) -> bool {
        self.has_event(PollFlags::IN)
    }

    /// Returns whether the client has closed the connection, although its last bytes may be unread.
    pub fn is_closed(&self) -> bool {
        self.is_ended || self.has_event(PollFlags::RDHUP)
    }

    /// Returns whether the client may have closed the connection before its CONNACK, unless it has just written all its
    /// packets without waiting for any answer. `early_input` has the bytes that were read after the CONNECT.
    pub fn is_abandoned(&self, early_input: &[u8]) -> bool {
        let is_late = Instant::now() >= self.get_claim_deadline();
        if !self.is_closed() {
            return is_late && early_input.len() >= MAX_EARLY_INPUT_BYTES;
        }
        let ages = measure_input_ages(self.stream.get_socket());
        let has_waited = ages.is_none_or(|[data_age, end_age, _]| data_age >= end_age + MIN_WAIT_TIME);
        is_late || has_waited || (self.is_ended && early_input.is_empty())
    }

    /// Returns until when the packets of a client count that has closed without waiting for its CONNACK.
    pub fn get_claim_deadline(&self) -> Instant {
        self.earliest_input_time + MAX_INPUT_AGE
    }

    /// Returns the offset of the next byte that is written to the socket.
    pub fn find_output_offset(&self) -> Option<u64> {
        find_unacknowledged_range(self.stream.get_socket()).map(|range| range.end)
    }

    /// Returns whether the byte at `offset` is written, and the client's machine has not acknowledged it.
    pub fn is_in_flight(&self, offset: u64) -> bool {
        find_unacknowledged_range(self.stream.get_socket()).is_some_and(|range| range.contains(&offset))
    }

    /// Waits for the first bytes of the first packet, and narrows down when they have arrived.
    pub async fn receive_first_bytes(&mut self, input: &mut BytesMut) -> io::Result<()> {
        while input.is_empty() {
            let receive = std::future::poll_fn(|context| {
                let (now, result) = (Instant::now(), self.poll_receive(context, input));
                if result.is_pending() && !self.has_unread_input() {
                    self.earliest_input_time = now;
                }
                result
            });
            tokio::time::timeout(INPUT_CHECK_INTERVAL, receive).await.unwrap_or(Ok(()))?;
        }
        Ok(())
    }

    /// Appends the next bytes to `input`, if there are any besides frame headers. The end of the stream is an error.
    pub fn poll_receive(&mut self, context: &mut Context, input: &mut BytesMut) -> Poll<io::Result<()>> {
        let mut storage = [MaybeUninit::uninit(); READ_BYTES];
        let mut buffer = ReadBuf::uninit(&mut storage);
        if !self.is_ended {
            ready!(Pin::new(&mut self.stream).poll_read(context, &mut buffer))?;
        }
        self.is_ended = buffer.filled().is_empty();
        match &mut self.framer {
            _ if self.is_ended => return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into())),
            Some(framer) => {
                framer.input.extend_from_slice(buffer.filled());
                framer.decode_frames(input);
                self.is_ended = framer.is_ended;
            }
            None => input.extend_from_slice(buffer.filled()),
        }
        Poll::Ready(Ok(()))
    }

    /// Writes all of `output`.
    pub fn poll_send(&mut self, context: &mut Context, output: &mut BytesMut) -> Poll<io::Result<()>> {
        let Some(framer) = &mut self.framer else { return poll_write_all(&mut *self.stream, context, output) };
        loop {
            ready!(poll_write_all(&mut *self.stream, context, &mut framer.output))?;
            framer.encode_frames(output);
            if framer.output.is_empty() {
                return Poll::Ready(Ok(()));
            }
        }
    }

    /// Writes `output`, and waits for the client to close. Closing with unread input would reset the connection, and
    /// might discard `output`.
    pub async fn close(mut self, mut output: BytesMut) -> io::Result<()> {
        std::future::poll_fn(|context| self.poll_send(context, &mut output)).await?;
        if let Some(framer) = &mut self.framer {
            framer.encode_close();
            self.stream.write_all(&framer.output).await?;
        }
        self.stream.shutdown().await?;
        tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await.map(drop)
    }
}
