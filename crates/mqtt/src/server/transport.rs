//! The byte stream under a connection: TCP or TLS, with or without WebSocket.

use super::websocket::Framer;
use crate::client::Socket;
use bytes::{Buf, BytesMut};
use listcast_node::{find_unacknowledged_range, measure_input_ages};
use listcast_tls::{ServerStream, TlsAcceptor};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{SockRef, TcpKeepalive};
use std::io;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::handshake::server::{ErrorResponse, Request, Response};
use tokio_tungstenite::tungstenite::http::{HeaderValue, header::SEC_WEBSOCKET_PROTOCOL};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

/// The kernel measures the ages of a socket in ticks of at most this length.
const MAX_KERNEL_TICK: Duration = Duration::from_millis(10);
const READ_BYTES: usize = 16 << 10;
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
        Ok(Self { stream, framer: is_websocket.then(Box::default), is_ended: false })
    }

    /// Asks the kernel, because the runtime learns of an event only when its thread is idle.
    fn has_event(&self, flags: PollFlags) -> bool {
        let mut descriptors = [PollFd::new(self.stream.get_socket(), flags)];
        rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default()))).is_ok_and(|count| count > 0)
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

impl Socket for Transport {
    fn poll_receive(&mut self, context: &mut Context, input: &mut BytesMut) -> Poll<io::Result<()>> {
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

    fn poll_send(&mut self, context: &mut Context, output: &mut BytesMut) -> Poll<io::Result<()>> {
        let Some(framer) = &mut self.framer else { return poll_write_all(&mut *self.stream, context, output) };
        loop {
            ready!(poll_write_all(&mut *self.stream, context, &mut framer.output))?;
            framer.encode_frames(output);
            if framer.output.is_empty() {
                return Poll::Ready(Ok(()));
            }
        }
    }

    fn has_unread_input(&self) -> bool {
        self.has_event(PollFlags::IN)
    }

    fn is_ended(&self) -> bool {
        self.is_ended
    }

    fn is_closed(&self) -> bool {
        self.is_ended || self.has_event(PollFlags::RDHUP)
    }

    fn measure_close_delay(&self) -> Option<Duration> {
        measure_input_ages(self.stream.get_socket()).map(|[data_age, end_age, _]| data_age.saturating_sub(end_age))
    }

    fn measure_input_age(&self, _: std::time::Instant) -> Duration {
        measure_input_ages(self.stream.get_socket()).unwrap_or_default()[0].saturating_sub(MAX_KERNEL_TICK)
    }

    fn find_unacknowledged_range(&self) -> Option<Range<u64>> {
        find_unacknowledged_range(self.stream.get_socket())
    }
}
