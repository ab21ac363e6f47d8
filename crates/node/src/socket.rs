//! The UDP socket, with batches and segmentation offload in both directions.

use crate::NodeError;
use crate::receive_batch::{ReceiveBatch, SLOT_COUNT, disable_unused_control_messages};
use crate::transmit_thread::TransmitThread;
use crate::udp_sender::{SEND_BATCH_COUNT, UdpSender};
use listcast_peer::TransmitBatch;
use quinn_udp::UdpSocketState;
use std::cell::RefCell;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};

/// The requested size of each kernel buffer. Linux caps it at `net.core.rmem_max` and `net.core.wmem_max`.
const KERNEL_BUFFER_BYTES: usize = 4 << 20;
/// One `recvmmsg` asks for about this much, at the mean size of the messages that the last one has returned.
const RECEIVE_CALL_BYTES: usize = 64 << 10;
/// The event loop sends a batch of this size before it fills the next, which keeps the bytes in its cache.
const SEND_BATCH_BYTES: usize = 16 << 10;

thread_local! {
    /// Shared by all nodes on a thread.
    static TRANSMIT_BATCH: RefCell<TransmitBatch> = RefCell::default();
}

pub(crate) struct Socket {
    pub(crate) sender: UdpSender,
    transmit_thread: Option<Box<TransmitThread>>,
    pub(crate) local_address: SocketAddr,
    /// The source address of all datagrams, if the routes must not choose it.
    pub(crate) source_ip: Option<IpAddr>,
    /// Set by the poller's event, and cleared once the socket's queue is empty.
    pub(crate) is_readable: bool,
    slot_count: usize,
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.sender.socket.as_fd()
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
            sender: UdpSender::new(socket, state)?,
            transmit_thread: None,
            source_ip: None,
            is_readable: false,
            slot_count: SLOT_COUNT,
        })
    }

    /// Returns another handle, which [`Self::take_over`] must precede in use.
    pub(crate) fn try_clone(&self) -> io::Result<Self> {
        Ok(Self { sender: self.sender.try_clone()?, transmit_thread: None, ..*self })
    }

    /// Continues the work of `other`, which is a handle of the same socket.
    pub(crate) fn take_over(&mut self, other: &mut Self) {
        self.transmit_thread = other.transmit_thread.take();
        (self.is_readable, other.is_readable) = (true, false);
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
            match batch.receive_datagrams(&self.sender.socket, self.slot_count, visit) {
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

    /// Starts or stops the thread that encrypts and sends the datagrams.
    pub(crate) fn set_threaded(&mut self, is_threaded: bool) -> io::Result<()> {
        if let Some(thread) = self.transmit_thread.take() {
            thread.stop();
        }
        if is_threaded {
            self.transmit_thread = Some(Box::new(TransmitThread::start(self.sender.try_clone()?)?));
        }
        Ok(())
    }

    /// Sends all that `append_transmit` adds to its argument before it returns false.
    pub(crate) fn send_datagrams(&mut self, mut append_transmit: impl FnMut(&mut TransmitBatch) -> bool) {
        if let Some(thread) = &mut self.transmit_thread {
            return thread.submit_datagrams(self.source_ip, append_transmit);
        }
        TRANSMIT_BATCH.with_borrow_mut(|batch| {
            let mut has_more = true;
            while has_more {
                batch.clear();
                while has_more
                    && batch.get_transmit_count() < SEND_BATCH_COUNT
                    && batch.get_byte_count() < SEND_BATCH_BYTES
                {
                    has_more = append_transmit(batch);
                }
                self.sender.send_transmits(self.source_ip, batch.seal_datagrams());
            }
        });
        listcast_wire::timing::record_transmission();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::poller::Poller;
    use listcast_peer::Transmit;

    #[test]
    fn datagrams_have_the_chosen_source_address() {
        for listen_address in ["0.0.0.0:0", "[::]:0"] {
            let Ok(Socket { sender, .. }) = Socket::bind(listen_address.parse().unwrap()) else { continue };
            let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
            let source_ip = Some("127.0.0.7".parse().unwrap());
            let transmit = Transmit { destination: receiver.local_addr().unwrap(), segment_size: None };
            sender.send_transmits(source_ip, [(transmit, &[1; 100][..])].into_iter());
            assert_eq!(sender.get_error_count(), 0);
            let (length, from) = receiver.recv_from(&mut [0; 200]).unwrap();
            assert_eq!((length, Some(from.ip())), (100, source_ip));
        }
    }

    #[test]
    fn batches_and_segments_arrive_as_separate_datagrams_despite_a_rejected_one() {
        let [sender, mut receiver] = [(); 2].map(|()| Socket::bind("127.0.0.1:0".parse().unwrap()).unwrap());
        let mut poller = Poller::new(&receiver).unwrap();
        let contents: Vec<u8> = (0..70_001u32).map(|index| (index % 251) as u8).collect();
        let (lengths, rejected_length) = ((1..=20).chain([contents.len(), 30]), 7);
        let transmits = lengths.clone().map(|length| {
            let port = if length == rejected_length { 0 } else { receiver.local_address.port() };
            let destination = SocketAddr::new(receiver.local_address.ip(), port);
            (Transmit { destination, segment_size: Some(1400) }, &contents[..length])
        });
        sender.sender.send_transmits(None, transmits);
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
        assert_eq!((received, sender.sender.get_error_count()), (expected.into_iter().map(Vec::from).collect(), 1));
    }
}
