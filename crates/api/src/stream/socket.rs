//! Reads and writes one WebSocket from one task, so that a blocked write does not stop reading.

use super::{codec::Codec, wake_flag::WakeFlag};
use axum::extract::ws::{Message, WebSocket};
use futures_util::{SinkExt, StreamExt};
use std::{
    sync::Arc,
    task::{Context, Poll, ready},
};

pub(super) enum SocketProgress {
    /// The codec has new input, or the socket has accepted all output.
    Advanced,
    Closed,
}

pub(super) struct FramedSocket<C> {
    socket: WebSocket,
    pub codec: C,
    is_flush_due: bool,
    /// The library zeroes its read buffer on each poll, even if the socket has no data.
    read_flag: Arc<WakeFlag>,
}

impl<C: Codec> FramedSocket<C> {
    pub fn new(socket: WebSocket) -> Self {
        Self { socket, codec: C::default(), is_flush_due: false, read_flag: Arc::default() }
    }

    /// Returns whether the kernel has accepted all output.
    pub fn is_flushed(&self) -> bool {
        !self.is_flush_due && !self.codec.has_output()
    }

    /// Writes the codec's output, and reads the next message if the codec has room for it.
    pub fn poll_progress(&mut self, context: &mut Context<'_>) -> Poll<SocketProgress> {
        let is_written = !self.is_flushed()
            && match self.poll_write(context) {
                Poll::Ready(Err(_)) => return Poll::Ready(SocketProgress::Closed),
                poll => poll.is_ready(),
            };
        match self.poll_read(context) {
            Poll::Pending if is_written => Poll::Ready(SocketProgress::Advanced),
            poll => poll,
        }
    }

    fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<SocketProgress> {
        while !self.codec.has_input() {
            match ready!(self.read_flag.poll_if_woken(context, |context| self.socket.poll_next_unpin(context))) {
                Some(Ok(message @ (Message::Text(_) | Message::Binary(_)))) => {
                    self.codec.push_input(message);
                    return Poll::Ready(SocketProgress::Advanced);
                }
                Some(Ok(Message::Ping(_) | Message::Pong(_))) => {}
                Some(Ok(Message::Close(_)) | Err(_)) | None => return Poll::Ready(SocketProgress::Closed),
            }
        }
        Poll::Pending
    }

    /// Writes the remaining output and the closing handshake.
    pub async fn close(mut self) {
        let _ = std::future::poll_fn(|context| self.poll_write(context)).await;
        let _ = self.socket.close().await;
    }

    /// The library buffers the messages, so that one flush is one system call.
    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<Result<(), axum::Error>> {
        self.is_flush_due = true;
        while self.codec.has_output() {
            ready!(self.socket.poll_ready_unpin(context))?;
            if let Some(message) = self.codec.take_output() {
                self.socket.start_send_unpin(message)?;
            }
        }
        ready!(self.socket.poll_flush_unpin(context))?;
        self.is_flush_due = false;
        Poll::Ready(Ok(()))
    }
}
