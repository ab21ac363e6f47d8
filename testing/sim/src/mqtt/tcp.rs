//! A TCP connection between a client and a node. It has no latency, but limited buffers, and each direction can fail.

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use listcast_mqtt::Socket;
use listcast_wire::Time;

const NODE_INPUT_BYTES: usize = 96 << 10;
const NODE_OUTPUT_BYTES: usize = 8 << 10;
const CLIENT_INPUT_BYTES: usize = 8 << 10;
const READ_BYTES: usize = 16 << 10;

/// One direction.
#[derive(Default)]
pub struct Pipe {
    pub unsent: BytesMut,
    pub unread: BytesMut,
    /// Whether the sender has closed it.
    pub is_closed: bool,
    /// Whether the network drops everything.
    pub is_blocked: bool,
    transferred_bytes: u64,
    last_data_time: Time,
    /// When the end has arrived.
    pub end_time: Option<Time>,
}

impl Pipe {
    fn transfer_bytes(&mut self, now: Time, capacity: usize) {
        if self.is_blocked {
            return;
        }
        let length = self.unsent.len().min(capacity.saturating_sub(self.unread.len()));
        if length > 0 {
            self.unread.extend_from_slice(&self.unsent.split_to(length));
            (self.transferred_bytes, self.last_data_time) = (self.transferred_bytes + length as u64, now);
        }
        if self.is_closed && self.unsent.is_empty() {
            self.end_time.get_or_insert(now);
        }
    }
}

#[derive(Default)]
pub struct Tcp {
    pub to_node: Pipe,
    pub to_client: Pipe,
    /// Whether the node's runtime has yet to learn that the socket is readable.
    pub is_readiness_stale: bool,
    /// Whether the client's machine has answered the node's bytes with a reset.
    is_reset: bool,
    /// Whether that reset has dropped bytes of the client.
    pub has_lost_input: bool,
}

impl Tcp {
    pub fn has_node_written(&self) -> bool {
        self.to_client.transferred_bytes > 0 || !self.to_client.unsent.is_empty()
    }

    pub fn transfer_to_node(&mut self, now: Time) {
        self.to_node.transfer_bytes(now, NODE_INPUT_BYTES);
    }

    pub fn transfer_to_client(&mut self, now: Time) {
        let Self { to_node, to_client, .. } = self;
        if !to_node.is_closed {
            to_client.transfer_bytes(now, CLIENT_INPUT_BYTES);
        } else if !(to_node.is_blocked || to_client.is_blocked || to_client.unsent.is_empty()) {
            self.has_lost_input |= !to_node.unsent.split().is_empty();
            self.is_reset = true;
        }
    }
}

/// The node's end. Dropping it closes the connection.
pub struct NodeSocket {
    pub tcp: Rc<RefCell<Tcp>>,
    pub is_ended: bool,
    /// The instant of the simulation's time 0.
    pub origin: Instant,
}

impl Drop for NodeSocket {
    fn drop(&mut self) {
        self.tcp.borrow_mut().to_client.is_closed = true;
    }
}

impl Socket for NodeSocket {
    fn poll_receive(&mut self, _: &mut Context, input: &mut BytesMut) -> Poll<io::Result<()>> {
        let Tcp { to_node: Pipe { unread, end_time, .. }, is_readiness_stale, .. } = &mut *self.tcp.borrow_mut();
        if !self.is_ended && (*is_readiness_stale || (unread.is_empty() && end_time.is_none())) {
            return Poll::Pending;
        }
        self.is_ended = unread.is_empty();
        input.extend_from_slice(&unread.split_to(unread.len().min(READ_BYTES)));
        Poll::Ready(if self.is_ended { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) })
    }

    fn poll_send(&mut self, _: &mut Context, output: &mut BytesMut) -> Poll<io::Result<()>> {
        let Tcp { to_client: Pipe { unsent, .. }, is_reset, .. } = &mut *self.tcp.borrow_mut();
        if *is_reset && !output.is_empty() {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        unsent.extend_from_slice(&output.split_to(output.len().min(NODE_OUTPUT_BYTES - unsent.len())));
        if output.is_empty() { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    fn has_unread_input(&self) -> bool {
        // Without latency, the bytes that have waited for room arrive with the read that makes it.
        let pipe = &self.tcp.borrow().to_node;
        !pipe.unread.is_empty() || !(pipe.unsent.is_empty() || pipe.is_blocked) || self.is_closed()
    }

    fn is_ended(&self) -> bool {
        self.is_ended
    }

    fn is_closed(&self) -> bool {
        self.tcp.borrow().to_node.end_time.is_some()
    }

    fn measure_close_delay(&self) -> Option<Duration> {
        let pipe = &self.tcp.borrow().to_node;
        Some(pipe.end_time? - pipe.last_data_time)
    }

    fn measure_input_age(&self, now: Instant) -> Duration {
        now - (self.origin + (self.tcp.borrow().to_node.last_data_time - Time(0)))
    }

    fn find_unacknowledged_range(&self) -> Option<Range<u64>> {
        let pipe = &self.tcp.borrow().to_client;
        Some(pipe.transferred_bytes..pipe.transferred_bytes + pipe.unsent.len() as u64)
    }
}
