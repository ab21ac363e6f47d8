//! The byte stream under a connection: TCP or TLS, with or without WebSocket.

use super::websocket::Framer;
use crate::connection::MAX_INPUT_AGE;
use bytes::{Buf, BytesMut};
use listcast_node::measure_input_ages;
use listcast_tls::{ServerStream, TlsAcceptor};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{SockRef, TcpKeepalive};
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::handshake::server::{ErrorResponse, Request, Response};
use tokio_tungstenite::tungstenite::http::{HeaderValue, header::SEC_WEBSOCKET_PROTOCOL};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

const READ_BYTES: usize = 16 << 10;
/// A client that closes this long after its last packet has waited for an answer, and has given up.
const MIN_WAIT_TIME: Duration = Duration::from_millis(50);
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
        Ok(Self { stream, framer: is_websocket.then(Box::default) })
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

    /// Returns whether the client has closed the connection before its CONNACK, unless it has just written all its packets
    /// without waiting for any answer.
    pub fn is_abandoned(&self) -> bool {
        self.has_event(PollFlags::RDHUP)
            && measure_input_ages(self.stream.get_socket())
                .is_none_or(|(data_age, end_age)| data_age >= MAX_INPUT_AGE.min(end_age + MIN_WAIT_TIME))
    }

    /// Appends the next bytes to `input`, if there are any besides frame headers. The end of the stream is an error.
    pub fn poll_receive(&mut self, context: &mut Context, input: &mut BytesMut) -> Poll<io::Result<()>> {
        let mut storage = [MaybeUninit::uninit(); READ_BYTES];
        let mut buffer = ReadBuf::uninit(&mut storage);
        if !self.framer.as_ref().is_some_and(|framer| framer.is_ended) {
            ready!(Pin::new(&mut self.stream).poll_read(context, &mut buffer))?;
        }
        match &mut self.framer {
            _ if buffer.filled().is_empty() => return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into())),
            Some(framer) => {
                framer.input.extend_from_slice(buffer.filled());
                framer.decode_frames(input);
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
