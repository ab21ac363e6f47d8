//! The UDP socket, with batches and segmentation offload in both directions.

use crate::NodeError;
use crate::receive_batch::{ReceiveBatch, SLOT_COUNT, disable_unused_control_messages};
use listcast_peer::Transmit;
use quinn_udp::UdpSocketState;
use rustix::io::Errno;
use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, SocketAddrAny, sendmmsg};
use smallvec::SmallVec;
use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};

/// The requested size of each kernel buffer. Linux caps it at `net.core.rmem_max` and `net.core.wmem_max`.
const KERNEL_BUFFER_BYTES: usize = 4 << 20;
/// One `recvmmsg` asks for about this much, at the mean size of the messages that the last one has returned.
const RECEIVE_CALL_BYTES: usize = 64 << 10;
/// The most datagrams of one `sendmmsg`.
const SEND_BATCH_COUNT: usize = 16;

type Batch<T> = SmallVec<[T; SEND_BATCH_COUNT]>;

thread_local! {
    /// Shared by all nodes on a thread.
    static SEND_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct Socket {
    socket: UdpSocket,
    state: UdpSocketState,
    pub(crate) local_address: SocketAddr,
    /// The source address of all datagrams, if the routes must not choose it.
    pub(crate) source_ip: Option<IpAddr>,
    /// Set by the poller's event, and cleared once the socket's queue is empty.
    pub(crate) is_readable: bool,
    slot_count: usize,
    pub(crate) send_error_count: u64,
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl Socket {
    pub(crate) fn bind(address: SocketAddr) -> Result<Self, NodeError> {
        UdpSocket::bind(address)
            .and_then(Self::configure)
            .map_err(|cause| NodeError::Bind { address, cause: cause.into() })
    }

    fn configure(socket: UdpSocket) -> io::Result<Self> {
        let state = UdpSocketState::new((&socket).into())?;
        disable_unused_control_messages(&socket);
        let resized = state
            .set_recv_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES)
            .and_then(|()| state.set_send_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES));
        if let Err(error) = resized {
            tracing::warn!(%error, "cannot enlarge the socket buffers");
        }
        Ok(Self {
            local_address: socket.local_addr()?,
            socket,
            state,
            source_ip: None,
            is_readable: false,
            slot_count: SLOT_COUNT,
            send_error_count: 0,
        })
    }

    /// Passes queued datagrams to `visit`, with their number so far, until none is left or it has returned false. It then
    /// still gets those that are already read. Returns their number.
    pub(crate) fn receive_datagrams(
        &mut self,
        batch: &mut ReceiveBatch,
        mut visit: impl FnMut(SocketAddr, &mut [u8], usize) -> bool,
    ) -> usize {
        let (mut datagram_count, mut has_room) = (0, true);
        // After an error or a call that returns only empty datagrams, the other inputs get their turn.
        while self.is_readable && std::mem::take(&mut has_room) {
            let mut byte_count = 0;
            let visit = |from, datagram: &mut [u8]| {
                datagram_count += 1;
                byte_count += datagram.len();
                has_room = visit(from, datagram, datagram_count);
            };
            match batch.receive_datagrams(&self.socket, self.slot_count, visit) {
                // A short batch has emptied the queue, so the system call that would return EAGAIN is saved.
                Ok(message_count) => {
                    self.is_readable = message_count == self.slot_count;
                    self.slot_count = (RECEIVE_CALL_BYTES * message_count / byte_count.max(1)).clamp(1, SLOT_COUNT);
                }
                Err(error) => self.is_readable = error.kind() != io::ErrorKind::WouldBlock,
            }
        }
        datagram_count
    }

    /// Sends all that `poll_transmit` appends to its argument. A datagram that the kernel rejects, because its buffer is
    /// full or the destination is unreachable, is lost like any other.
    pub(crate) fn send_datagrams(&mut self, mut poll_transmit: impl FnMut(&mut Vec<u8>) -> Option<Transmit>) {
        SEND_BUFFER.with_borrow_mut(|buffer| {
            buffer.clear();
            let (mut batch, mut start) = (Batch::new(), 0);
            while let Some(transmit) = poll_transmit(buffer) {
                let destination = self.map_address(transmit.destination);
                let segment_size = transmit.segment_size.filter(|size| (1..buffer.len() - start).contains(size));
                // Only quinn-udp sets a source address, so such a datagram is sent as one segment.
                let segment_size = segment_size.or(self.source_ip.map(|_| (buffer.len() - start).max(1)));
                if segment_size.is_none() {
                    batch.push((destination, start..buffer.len()));
                }
                if segment_size.is_some() || batch.len() == SEND_BATCH_COUNT {
                    self.send_batch(buffer, &mut batch);
                    segment_size.into_iter().for_each(|size| self.send_segments(destination, &buffer[start..], size));
                    buffer.clear();
                }
                start = buffer.len();
            }
            if !batch.is_empty() {
                self.send_batch(buffer, &mut batch);
            }
        });
    }

    /// Its arrays would otherwise enlarge the stack frame of every iteration.
    #[inline(never)]
    fn send_batch(&mut self, buffer: &[u8], batch: &mut Batch<(SocketAddr, Range<usize>)>) {
        let mut parts = Batch::new();
        for (destination, range) in batch.iter().cloned() {
            parts.push((
                SocketAddrAny::from(destination),
                [IoSlice::new(&buffer[range])],
                SendAncillaryBuffer::default(),
            ));
        }
        let mut messages = Batch::new();
        messages.extend(
            parts.iter_mut().map(|(address, slices, control)| MMsgHdr::new_with_addr(address, slices, control)),
        );
        let mut index = 0;
        while index < messages.len() {
            index += sendmmsg(&self.socket, &mut messages[index..], SendFlags::empty()).unwrap_or_else(|error| {
                self.record_send_error(batch[index].0, error.into());
                1
            });
        }
        batch.clear();
    }

    fn send_segments(&mut self, destination: SocketAddr, contents: &[u8], segment_size: usize) {
        let max_message_bytes = usize::from(u16::MAX) - 512;
        let segment_count = self.state.max_gso_segments().min(max_message_bytes / segment_size).max(1);
        for contents in contents.chunks(segment_count * segment_size) {
            let segment_size = Some(segment_size);
            let src_ip = self.source_ip.filter(|ip| ip.is_ipv4() == destination.ip().to_canonical().is_ipv4());
            let transmit = quinn_udp::Transmit { destination, ecn: None, contents, segment_size, src_ip };
            if let Err(error) = self.state.try_send((&self.socket).into(), &transmit) {
                return self.record_send_error(destination, error);
            }
        }
    }

    fn record_send_error(&mut self, destination: SocketAddr, error: io::Error) {
        // The transport probes for a larger path MTU.
        if Errno::from_io_error(&error) != Some(Errno::MSGSIZE) {
            self.send_error_count += 1;
            if self.send_error_count.is_power_of_two() {
                tracing::warn!(%destination, %error, count = self.send_error_count, "cannot send a datagram");
            }
        }
    }

    fn map_address(&self, destination: SocketAddr) -> SocketAddr {
        match destination {
            SocketAddr::V4(address) if self.local_address.is_ipv6() => {
                SocketAddr::new(address.ip().to_ipv6_mapped().into(), address.port())
            }
            address => address,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::poller::Poller;

    #[test]
    fn datagrams_have_the_chosen_source_address() {
        for listen_address in ["0.0.0.0:0", "[::]:0"] {
            let Ok(mut sender) = Socket::bind(listen_address.parse().unwrap()) else { continue };
            let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
            sender.source_ip = Some("127.0.0.7".parse().unwrap());
            let mut transmit = Some(Transmit { destination: receiver.local_addr().unwrap(), segment_size: None });
            sender.send_datagrams(|buffer| transmit.take().inspect(|_| buffer.extend([1; 100])));
            assert_eq!(sender.send_error_count, 0);
            let (length, from) = receiver.recv_from(&mut [0; 200]).unwrap();
            assert_eq!((length, Some(from.ip())), (100, sender.source_ip));
        }
    }

    #[test]
    fn batches_and_segments_arrive_as_separate_datagrams_despite_a_rejected_one() {
        let [mut sender, mut receiver] = [(); 2].map(|()| Socket::bind("127.0.0.1:0".parse().unwrap()).unwrap());
        let mut poller = Poller::new(&receiver).unwrap();
        let contents: Vec<u8> = (0..70_001u32).map(|index| (index % 251) as u8).collect();
        let (lengths, rejected_length) = ((1..=20).chain([contents.len(), 30]), 7);
        let mut unsent_lengths = lengths.clone();
        sender.send_datagrams(|buffer| {
            let length = unsent_lengths.next()?;
            buffer.extend_from_slice(&contents[..length]);
            let port = if length == rejected_length { 0 } else { receiver.local_address.port() };
            Some(Transmit { destination: SocketAddr::new(receiver.local_address.ip(), port), segment_size: Some(1400) })
        });
        let lengths = lengths.filter(|&length| length != rejected_length);
        let expected: Vec<_> = lengths.flat_map(|length| contents[..length].chunks(1400)).collect();
        let mut received = Vec::new();
        while received.len() < expected.len() {
            poller.poll_events(!receiver.is_readable, |_| receiver.is_readable = true);
            crate::receive_batch::RECEIVE_BATCH.with_borrow_mut(|batch| {
                receiver.receive_datagrams(batch, |from, datagram, _| {
                    assert_eq!(from, sender.local_address);
                    received.push(datagram.to_vec());
                    false
                })
            });
        }
        assert_eq!((received, sender.send_error_count), (expected.into_iter().map(Vec::from).collect(), 1));
    }
}
