//! The UDP socket, with segmentation offload in both directions.

use crate::NodeError;
use quinn_udp::{RecvMeta, UdpSocketState};
use std::cell::RefCell;
use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::task::{Context, Poll};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// The requested size of each kernel buffer. Linux caps it at `net.core.rmem_max` and `net.core.wmem_max`.
const KERNEL_BUFFER_BYTES: usize = 4 << 20;
/// The most that receive offload coalesces into one message.
const SLOT_BYTES: usize = 64 << 10;
const SLOT_COUNT: usize = 8;

thread_local! {
    /// Shared by all nodes on a thread. Only the pages that the kernel writes to become resident.
    static RECEIVE_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; SLOT_BYTES * SLOT_COUNT]);
}

pub(crate) struct Socket {
    /// Registered only for reading: with write interest, every sent datagram would cause an epoll event.
    socket: AsyncFd<UdpSocket>,
    state: UdpSocketState,
    pub(crate) local_address: SocketAddr,
}

impl Socket {
    pub(crate) fn bind(address: SocketAddr) -> Result<Self, NodeError> {
        UdpSocket::bind(address)
            .and_then(Self::configure)
            .map_err(|cause| NodeError::Bind { address, cause: cause.into() })
    }

    #[allow(deprecated, reason = "the replacement is unsafe; a UdpSocket owns one descriptor, as both require")]
    fn configure(socket: UdpSocket) -> io::Result<Self> {
        let state = UdpSocketState::new((&socket).into())?;
        let resized = state
            .set_recv_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES)
            .and_then(|()| state.set_send_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES));
        if let Err(error) = resized {
            tracing::warn!(%error, "cannot enlarge the socket buffers");
        }
        let local_address = socket.local_addr()?;
        Ok(Self { socket: AsyncFd::with_interest(socket, Interest::READABLE)?, state, local_address })
    }

    pub(crate) fn poll_readable(&self, context: &mut Context<'_>) -> Poll<()> {
        // An error means that the runtime is shutting down, which also drops the calling task.
        self.socket.poll_read_ready(context).map(drop)
    }

    /// Passes queued datagrams to `visit` until none is left or it has passed at least `limit`. Returns their number.
    pub(crate) fn receive_datagrams(&self, limit: usize, mut visit: impl FnMut(SocketAddr, &mut [u8])) -> usize {
        let mut datagram_count = 0;
        let mut receive = |socket: &UdpSocket, buffer: &mut [u8]| {
            while datagram_count < limit {
                let mut chunks = buffer.chunks_mut(SLOT_BYTES);
                let mut slots = [(); SLOT_COUNT].map(|()| IoSliceMut::new(chunks.next().unwrap_or_default()));
                let mut metadata = [RecvMeta::default(); SLOT_COUNT];
                let message_count = self.state.recv(socket.into(), &mut slots, &mut metadata)?;
                for (slot, meta) in slots.iter_mut().zip(&metadata).take(message_count) {
                    let from = SocketAddr::new(meta.addr.ip().to_canonical(), meta.addr.port());
                    slot[..meta.len].chunks_mut(meta.stride.max(1)).for_each(|datagram| visit(from, datagram));
                    datagram_count += meta.len.div_ceil(meta.stride.max(1)).max(1);
                }
                // A short batch has emptied the queue, so the system call that would return EAGAIN is saved.
                if message_count < SLOT_COUNT.min(quinn_udp::BATCH_SIZE) {
                    return Err(io::ErrorKind::WouldBlock.into());
                }
            }
            Ok(())
        };
        let result = RECEIVE_BUFFER
            .with_borrow_mut(|buffer| self.socket.try_io(Interest::READABLE, |socket| receive(socket, buffer)));
        if let Some(error) = result.err().filter(|error| error.kind() != io::ErrorKind::WouldBlock) {
            tracing::debug!(%error, "cannot receive a datagram");
        }
        datagram_count
    }

    /// Sends `contents` as datagrams of `segment_size` bytes. A datagram that the kernel rejects, because its buffer is
    /// full or the destination is unreachable, is lost like any other: the transport retransmits and backs off.
    pub(crate) fn send_datagrams(
        &self,
        destination: SocketAddr,
        contents: &[u8],
        segment_size: usize,
    ) -> io::Result<()> {
        let destination = match destination {
            SocketAddr::V4(address) if self.local_address.is_ipv6() => {
                SocketAddr::new(address.ip().to_ipv6_mapped().into(), address.port())
            }
            address => address,
        };
        let max_message_bytes = usize::from(u16::MAX) - 512;
        let segment_count = self.state.max_gso_segments().min(max_message_bytes / segment_size).max(1);
        contents.chunks(segment_count * segment_size).try_for_each(|contents| {
            let segment_size = Some(segment_size);
            let transmit = quinn_udp::Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            self.state.try_send(self.socket.get_ref().into(), &transmit)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn segments_arrive_as_separate_datagrams() {
        let [sender, receiver] = [(); 2].map(|()| Socket::bind("127.0.0.1:0".parse().unwrap()).unwrap());
        let contents: Vec<u8> = (0..70_001u32).map(|index| (index % 251) as u8).collect();
        sender.send_datagrams(receiver.local_address, &contents, 1400).unwrap();
        let mut received = Vec::new();
        while received.len() < contents.len().div_ceil(1400) {
            std::future::poll_fn(|context| receiver.poll_readable(context)).await;
            receiver.receive_datagrams(1, |from, datagram| {
                assert_eq!(from, sender.local_address);
                received.push(datagram.to_vec());
            });
        }
        assert_eq!(received, contents.chunks(1400).collect::<Vec<_>>());
    }
}
