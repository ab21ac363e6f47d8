//! The byte stream under a connection: TCP or TLS, with or without WebSocket.

use bytes::{Buf, BytesMut};
use futures_util::{SinkExt, StreamExt};
use listcast_tls::TlsAcceptor;
use socket2::{SockRef, TcpKeepalive};
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::server::{ErrorResponse, Request, Response};
use tokio_tungstenite::tungstenite::http::{HeaderValue, header::SEC_WEBSOCKET_PROTOCOL};
use tokio_tungstenite::tungstenite::protocol::{Message, WebSocketConfig};

const READ_BYTES: usize = 16 << 10;
/// Each WebSocket connection keeps a buffer of this size.
const WEBSOCKET_BUFFER_BYTES: usize = 1024;
/// Ends the connection of a vanished client that has no Keep Alive.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(600)).with_interval(Duration::from_secs(10)).with_retries(6);

pub(super) trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

pub(super) enum Transport {
    Stream(Box<dyn Stream>),
    WebSocket(Box<WebSocketStream<Box<dyn Stream>>>),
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

impl Transport {
    /// Performs the handshakes. With `max_message_bytes`, the stream carries WebSocket.
    pub async fn accept_stream(
        stream: TcpStream,
        tls_acceptor: Option<&TlsAcceptor>,
        max_message_bytes: Option<usize>,
    ) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
        let stream: Box<dyn Stream> = match tls_acceptor {
            Some(acceptor) => Box::new(acceptor.accept_stream(stream).await?),
            None => Box::new(stream),
        };
        if max_message_bytes.is_none() {
            return Ok(Self::Stream(stream));
        }
        let config = WebSocketConfig::default()
            .read_buffer_size(WEBSOCKET_BUFFER_BYTES)
            .write_buffer_size(0)
            .max_message_size(max_message_bytes)
            .max_frame_size(max_message_bytes);
        let socket = tokio_tungstenite::accept_hdr_async_with_config(stream, select_subprotocol, Some(config)).await;
        Ok(Self::WebSocket(socket.map_err(io::Error::other)?.into()))
    }

    /// Appends the next bytes to `input`. The end of the stream is an error.
    pub fn poll_receive(&mut self, context: &mut Context, input: &mut BytesMut) -> Poll<io::Result<()>> {
        match self {
            Self::Stream(stream) => {
                let mut storage = [MaybeUninit::uninit(); READ_BYTES];
                let mut buffer = ReadBuf::uninit(&mut storage);
                ready!(Pin::new(stream).poll_read(context, &mut buffer))?;
                if buffer.filled().is_empty() {
                    return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
                }
                input.extend_from_slice(buffer.filled());
            }
            Self::WebSocket(socket) => {
                match ready!(socket.poll_next_unpin(context)).transpose().map_err(io::Error::other)? {
                    Some(Message::Binary(bytes)) => input.extend_from_slice(&bytes),
                    Some(Message::Ping(_) | Message::Pong(_)) => {}
                    _ => return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into())),
                }
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Writes all of `output`.
    pub fn poll_send(&mut self, context: &mut Context, output: &mut BytesMut) -> Poll<io::Result<()>> {
        match self {
            Self::Stream(stream) => {
                while !output.is_empty() {
                    output.advance(ready!(Pin::new(&mut *stream).poll_write(context, output))?);
                }
                Pin::new(stream).poll_flush(context)
            }
            Self::WebSocket(socket) => {
                // The library's buffer has no limit, so it gets a message only when it is empty.
                ready!(socket.poll_flush_unpin(context)).map_err(io::Error::other)?;
                if !output.is_empty() {
                    socket.start_send_unpin(Message::Binary(output.split().freeze())).map_err(io::Error::other)?;
                    ready!(socket.poll_flush_unpin(context)).map_err(io::Error::other)?;
                }
                Poll::Ready(Ok(()))
            }
        }
    }

    /// Writes `output`, and waits for the client to close. Closing with unread input would reset the connection, and
    /// might discard `output`.
    pub async fn close(mut self, mut output: BytesMut) -> io::Result<()> {
        std::future::poll_fn(|context| self.poll_send(context, &mut output)).await?;
        let mut stream = match &mut self {
            Self::Stream(stream) => stream,
            Self::WebSocket(socket) => {
                SinkExt::close(socket).await.map_err(io::Error::other)?;
                socket.get_mut()
            }
        };
        tokio::io::AsyncWriteExt::shutdown(stream).await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map(drop)
    }
}
