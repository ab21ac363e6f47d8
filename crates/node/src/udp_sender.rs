//! The sending side of the UDP socket, with batches and segmentation offload.

use listcast_peer::Transmit;
use quinn_udp::UdpSocketState;
use rustix::io::Errno;
use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, SocketAddrAny, sendmmsg};
use smallvec::SmallVec;
use std::io::{self, IoSlice};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// The most datagrams of one `sendmmsg`.
pub(crate) const SEND_BATCH_COUNT: usize = 16;

type Batch<T> = SmallVec<[T; SEND_BATCH_COUNT]>;

pub(crate) struct UdpSender {
    pub(crate) socket: UdpSocket,
    is_ipv6: bool,
    shared: Arc<SharedState>,
}

/// What the clones of a sender share. A single datagram does not need it.
struct SharedState {
    offload: UdpSocketState,
    error_count: AtomicU64,
}

impl UdpSender {
    pub(crate) fn new(socket: UdpSocket, offload: UdpSocketState) -> io::Result<Self> {
        let shared = Arc::new(SharedState { offload, error_count: AtomicU64::default() });
        Ok(Self { is_ipv6: socket.local_addr()?.is_ipv6(), socket, shared })
    }

    pub(crate) fn try_clone(&self) -> io::Result<Self> {
        Ok(Self { socket: self.socket.try_clone()?, is_ipv6: self.is_ipv6, shared: self.shared.clone() })
    }

    pub(crate) fn get_error_count(&self) -> u64 {
        self.shared.error_count.load(Ordering::Relaxed)
    }

    /// Sends `transmits` in order, from `source_ip` if the routes must not choose the address. A datagram that the kernel
    /// rejects, because its buffer is full or the destination is unreachable, is lost like any other.
    pub(crate) fn send_transmits<'a>(
        &self,
        source_ip: Option<IpAddr>,
        transmits: impl Iterator<Item = (Transmit, &'a [u8])>,
    ) {
        let mut batch = Batch::new();
        for (transmit, contents) in transmits {
            let destination = self.map_address(transmit.destination);
            let segment_size = transmit.segment_size.filter(|size| (1..contents.len()).contains(size));
            // Only quinn-udp sets a source address, so such a datagram is sent as one segment.
            let segment_size = segment_size.or(source_ip.map(|_| contents.len().max(1)));
            if segment_size.is_none() {
                batch.push((destination, contents));
            }
            if segment_size.is_some() || batch.len() == SEND_BATCH_COUNT {
                self.send_batch(&mut batch);
                segment_size.into_iter().for_each(|size| self.send_segments(source_ip, destination, contents, size));
            }
        }
        if !batch.is_empty() {
            self.send_batch(&mut batch);
        }
    }

    /// Its arrays would otherwise enlarge the stack frame of every iteration.
    #[inline(never)]
    fn send_batch(&self, batch: &mut Batch<(SocketAddr, &[u8])>) {
        let mut parts = Batch::new();
        for &(destination, contents) in batch.iter() {
            parts.push((SocketAddrAny::from(destination), [IoSlice::new(contents)], SendAncillaryBuffer::default()));
        }
        let mut messages = Batch::new();
        messages.extend(
            parts.iter_mut().map(|(address, slices, control)| MMsgHdr::new_with_addr(address, slices, control)),
        );
        let mut index = 0;
        while index < messages.len() {
            index += sendmmsg(&self.socket, &mut messages[index..], SendFlags::empty()).unwrap_or_else(|error| {
                self.record_error(batch[index].0, error.into());
                1
            });
        }
        batch.clear();
    }

    fn send_segments(&self, source_ip: Option<IpAddr>, destination: SocketAddr, contents: &[u8], segment_size: usize) {
        let (max_message_bytes, offload) = (usize::from(u16::MAX) - 512, &self.shared.offload);
        let segment_count = offload.max_gso_segments().min(max_message_bytes / segment_size).max(1);
        for contents in contents.chunks(segment_count * segment_size) {
            let segment_size = Some(segment_size);
            let src_ip = source_ip.filter(|ip| ip.is_ipv4() == destination.ip().to_canonical().is_ipv4());
            let transmit = quinn_udp::Transmit { destination, ecn: None, contents, segment_size, src_ip };
            if let Err(error) = offload.try_send((&self.socket).into(), &transmit) {
                return self.record_error(destination, error);
            }
        }
    }

    fn record_error(&self, destination: SocketAddr, error: io::Error) {
        // The transport probes for a larger path MTU.
        if Errno::from_io_error(&error) != Some(Errno::MSGSIZE) {
            let count = self.shared.error_count.fetch_add(1, Ordering::Relaxed) + 1;
            if count.is_power_of_two() {
                tracing::warn!(%destination, %error, count, "cannot send a datagram");
            }
        }
    }

    fn map_address(&self, destination: SocketAddr) -> SocketAddr {
        match destination {
            SocketAddr::V4(address) if self.is_ipv6 => {
                SocketAddr::new(address.ip().to_ipv6_mapped().into(), address.port())
            }
            address => address,
        }
    }
}
