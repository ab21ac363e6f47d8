//! The byte stream under an HTTP connection.

use listcast_tls::{ServerStream, TlsSession};
use listcast_unix_socket::UnixStream;
use socket2::SockRef;
use std::io::{self, Write};
use std::{os::fd::OwnedFd, pin::Pin};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

pub(crate) trait AsyncStream: AsyncRead + AsyncWrite + Unpin {}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncStream for S {}

pub(crate) enum Transport {
    Tcp(TcpStream),
    Tls(Box<ServerStream>),
    Unix(UnixStream),
}

impl Transport {
    pub fn pin_stream(&mut self) -> Pin<&mut dyn AsyncStream> {
        Pin::new(match self {
            Self::Tcp(stream) => stream as &mut dyn AsyncStream,
            Self::Tls(stream) => stream,
            Self::Unix(stream) => stream,
        })
    }

    /// Writes `byte` without waiting, in a segment of its own. Returns whether it will be sent.
    pub fn write_byte(&mut self, socket: &OwnedFd, byte: u8) -> bool {
        let socket = SockRef::from(socket);
        let Self::Tls(stream) = self else { return socket.send_with_flags(&[byte], libc::MSG_NOSIGNAL).is_ok() };
        let connection = stream.get_mut().1;
        // A record that the socket refuses is written ahead of the next one.
        let is_accepted = !connection.wants_write() && connection.writer().write_all(&[byte]).is_ok();
        drop(connection.write_tls(&mut &*socket));
        is_accepted
    }

    /// Returns the non-blocking socket, and its TLS session if it has one.
    pub fn into_parts(self) -> io::Result<(OwnedFd, Option<Box<TlsSession>>)> {
        match self {
            Self::Tcp(stream) => Ok((stream.into_std()?.into(), None)),
            Self::Tls(stream) => {
                TlsSession::take_stream(*stream).map(|(socket, session)| (socket.into(), Some(session)))
            }
            Self::Unix(stream) => Ok((stream.into(), None)),
        }
    }
}
