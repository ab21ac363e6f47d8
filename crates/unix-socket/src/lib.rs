//! The Unix socket between a node and the clients on its machine. See `journal/api-unix-socket.md`.
//!
//! Its name is in Linux's abstract namespace, which has the scope of a loopback port and leaves no file behind. On other
//! systems, binding and connecting fail.

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::UnixListener;

/// Listens on the abstract socket `name`.
pub fn bind_listener(name: &str) -> io::Result<UnixListener> {
    UnixListener::bind(format_abstract_path(name))
}

fn format_abstract_path(name: &str) -> String {
    format!("\0{name}")
}

/// A stream that is registered for writing only while a write is blocked.
///
/// tokio's stream always is, so each read by the other process would wake this one.
#[derive(Debug)]
pub struct UnixStream {
    socket: AsyncFd<net::UnixStream>,
    /// A duplicate of the descriptor, because a registration cannot be changed.
    write_registration: Option<AsyncFd<OwnedFd>>,
}

impl UnixStream {
    /// Connects to the abstract socket `name`.
    pub async fn connect(name: &str) -> io::Result<Self> {
        tokio::net::UnixStream::connect(format_abstract_path(name)).await?.try_into()
    }
}

impl TryFrom<tokio::net::UnixStream> for UnixStream {
    type Error = io::Error;

    #[allow(deprecated, reason = "the replacement is unsafe; a UnixStream owns one descriptor, as both require")]
    fn try_from(stream: tokio::net::UnixStream) -> io::Result<Self> {
        Ok(Self { socket: AsyncFd::with_interest(stream.into_std()?, Interest::READABLE)?, write_registration: None })
    }
}

impl From<UnixStream> for OwnedFd {
    fn from(stream: UnixStream) -> Self {
        stream.socket.into_inner().into()
    }
}

impl AsyncRead for UnixStream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        loop {
            let mut guard = ready!(self.socket.poll_read_ready(context))?;
            let Ok(result) = guard.try_io(|socket| socket.get_ref().read(buffer.initialize_unfilled())) else {
                continue;
            };
            let byte_count = result?;
            // A short read has emptied the queue, so the system call that would return EAGAIN is saved.
            if (1..buffer.remaining()).contains(&byte_count) {
                guard.clear_ready();
            }
            buffer.advance(byte_count);
            return Poll::Ready(Ok(()));
        }
    }
}

impl AsyncWrite for UnixStream {
    #[allow(deprecated, reason = "the replacement is unsafe; an OwnedFd owns one descriptor, as both require")]
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let Self { socket, write_registration } = self.get_mut();
        loop {
            match (socket.get_ref().write(bytes), &*write_registration) {
                (Err(error), Some(registration)) if error.kind() == io::ErrorKind::WouldBlock => {
                    ready!(registration.poll_write_ready(context))?.clear_ready();
                }
                (Err(error), None) if error.kind() == io::ErrorKind::WouldBlock => {
                    let descriptor = socket.as_fd().try_clone_to_owned()?;
                    *write_registration = Some(AsyncFd::with_interest(descriptor, Interest::WRITABLE)?);
                }
                (result, _) => {
                    *write_registration = None;
                    return Poll::Ready(result);
                }
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.socket.get_ref().shutdown(Shutdown::Write))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    fn create_pair() -> (UnixStream, UnixStream) {
        let (first, second) = tokio::net::UnixStream::pair().unwrap();
        (first.try_into().unwrap(), second.try_into().unwrap())
    }

    fn create_large_contents() -> Vec<u8> {
        (0..8u32 << 20).map(|index| (index % 251) as u8).collect()
    }

    #[tokio::test]
    async fn blocked_write_resumes_and_ends_its_registration() {
        let ((mut writer, mut reader), expected) = (create_pair(), create_large_contents());
        let reading = tokio::spawn(async move {
            let mut received = Vec::new();
            reader.read_to_end(&mut received).await.map(|_| received)
        });
        writer.write_all(&expected).await.unwrap();
        assert!(writer.write_registration.is_none());
        writer.shutdown().await.unwrap();
        assert!(reading.await.unwrap().unwrap() == expected);
    }

    #[tokio::test]
    async fn blocked_write_fails_when_the_reader_closes() {
        let (mut writer, reader) = create_pair();
        tokio::spawn(async move { drop(reader) });
        assert!(writer.write_all(&create_large_contents()).await.is_err());
    }
}
