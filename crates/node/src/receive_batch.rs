//! The arguments of `recvmmsg`, which are built once.
//!
//! quinn-udp builds 32 headers and control buffers for each call, which is 6 KiB of cold stack for one datagram. See
//! `journal/data-thread.md`.

#![allow(unsafe_code, reason = "rustix has no recvmmsg")]

use libc::{c_int, mmsghdr, sockaddr_in, sockaddr_in6, socklen_t};
use listcast_wire::{prefetch_value, timing};
use std::cell::RefCell;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::{Duration, SystemTime};

pub(crate) const SLOT_COUNT: usize = 8;
/// The most that receive offload coalesces into one message.
const SLOT_BYTES: usize = 64 << 10;
/// Covers a datagram with the median payload.
const PREFETCH_BYTES: usize = 448;

#[repr(C)]
#[derive(Clone, Copy)]
union SourceAddress {
    v4: sockaddr_in,
    v6: sockaddr_in6,
}

#[repr(C)]
#[derive(Clone, Copy)]
struct ControlMessage<T> {
    header: libc::cmsghdr,
    value: T,
}

/// The control messages that the socket has enabled. The first variant is the size of coalesced datagrams, which may be absent.
/// While [`timing::is_enabled`], the arrival time precedes it.
#[repr(C)]
union ControlMessages {
    untimed: ControlMessage<c_int>,
    timed: TimedMessages,
}

#[repr(C)]
#[derive(Clone, Copy)]
struct TimedMessages(ControlMessage<libc::timespec>, ControlMessage<c_int>);

struct Slot {
    vector: libc::iovec,
    source: SourceAddress,
    control: ControlMessages,
}

/// `headers` point into `slots`, and those into `contents`. A single datagram uses only the first page.
#[repr(C)]
struct Buffers {
    headers: [mmsghdr; SLOT_COUNT],
    slots: [Slot; SLOT_COUNT],
    /// Only the pages that the kernel writes to become resident.
    contents: [[u8; SLOT_BYTES]; SLOT_COUNT],
}

/// Its buffers never move.
pub(crate) struct ReceiveBatch(Box<Buffers>);

thread_local! {
    /// Shared by all nodes on a thread.
    pub(crate) static RECEIVE_BATCH: RefCell<ReceiveBatch> = RefCell::new(ReceiveBatch::new());
}

/// Turns off the control messages that quinn-udp has enabled, except that of receive offload, and the arrival
/// time if [`timing::is_enabled`].
pub(crate) fn disable_unused_control_messages(socket: &UdpSocket) {
    let options = [
        (libc::SOL_SOCKET, libc::SO_TIMESTAMPNS),
        (libc::IPPROTO_IP, libc::IP_RECVTOS),
        (libc::IPPROTO_IP, libc::IP_PKTINFO),
        (libc::IPPROTO_IPV6, libc::IPV6_RECVTCLASS),
        (libc::IPPROTO_IPV6, libc::IPV6_RECVPKTINFO),
    ];
    for (level, name) in options {
        let value = c_int::from((level, name) == (libc::SOL_SOCKET, libc::SO_TIMESTAMPNS) && timing::is_enabled());
        // SAFETY: The call reads one `c_int`. It fails only for an option that this socket cannot have.
        unsafe {
            libc::setsockopt(
                socket.as_raw_fd(),
                level,
                name,
                (&raw const value).cast(),
                size_of::<c_int>() as socklen_t,
            )
        };
    }
}

impl ReceiveBatch {
    fn new() -> Self {
        // SAFETY: `Buffers` holds only integers and raw pointers.
        let mut buffers = unsafe { Box::<Buffers>::new_zeroed().assume_init() };
        let Buffers { headers, slots, contents } = &mut *buffers;
        for ((header, slot), bytes) in headers.iter_mut().zip(slots).zip(contents) {
            slot.attach_to(header, bytes);
        }
        Self(buffers)
    }

    /// Prefetches the memory that the kernel uses for one short datagram.
    pub(crate) fn prefetch_first_slot(&self) {
        // The kernel reads the second header before it finds the queue empty.
        prefetch_value(&self.0.headers[..2]);
        prefetch_value(&self.0.slots[..2]);
        prefetch_value(&self.0.contents[0][..PREFETCH_BYTES]);
    }

    /// Makes one system call, passes each datagram to `visit`, and returns how many of `slot_count` slots were filled.
    pub(crate) fn receive_datagrams(
        &mut self,
        socket: &UdpSocket,
        slot_count: usize,
        mut visit: impl FnMut(SocketAddr, &mut [u8]),
    ) -> io::Result<usize> {
        let (descriptor, timeout) = (socket.as_raw_fd(), std::ptr::null::<libc::timespec>());
        let Buffers { headers, slots, contents } = &mut *self.0;
        let slot_count = slot_count.min(SLOT_COUNT);
        // SAFETY: Each of the `SLOT_COUNT` headers describes buffers that `self` owns.
        let result =
            unsafe { libc::syscall(libc::SYS_recvmmsg, descriptor, headers.as_mut_ptr(), slot_count, 0, timeout) };
        let message_count = usize::try_from(result).map_err(|_| io::Error::last_os_error())?;
        let messages = headers.iter_mut().zip(slots).zip(contents);
        for ((header, slot), bytes) in messages.take(message_count) {
            let (arrival_time, segment_bytes) = slot.decode_control_messages(header);
            arrival_time.inspect(|_| timing::set_arrival_time(arrival_time));
            let source = slot.get_source();
            bytes[..header.msg_len as usize].chunks_mut(segment_bytes).for_each(|datagram| visit(source, datagram));
            arrival_time.inspect(|_| timing::set_arrival_time(None));
            slot.attach_to(header, bytes);
        }
        Ok(message_count)
    }
}

impl Slot {
    /// Sets the pointers of `header`, and the lengths, which each received message overwrites.
    fn attach_to(&mut self, mmsghdr { msg_hdr: header, .. }: &mut mmsghdr, bytes: &mut [u8]) {
        self.vector = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
        (header.msg_iov, header.msg_iovlen) = (&raw mut self.vector, 1);
        (header.msg_name, header.msg_namelen) = ((&raw mut self.source).cast(), size_of::<SourceAddress>() as _);
        (header.msg_control, header.msg_controllen) =
            ((&raw mut self.control).cast(), size_of::<ControlMessages>() as _);
    }

    /// Returns the arrival time, and the length of each datagram but the last.
    fn decode_control_messages(&self, mmsghdr { msg_hdr: header, .. }: &mmsghdr) -> (Option<SystemTime>, usize) {
        // SAFETY: Any bytes are a value of both types.
        let (first, TimedMessages(time, second)) = unsafe { (&self.control.untimed, &self.control.timed) };
        let has_time = header.msg_controllen > 0 && time.header.cmsg_level == libc::SOL_SOCKET;
        let (size, offset) = if has_time { (second, size_of_val(time)) } else { (first, 0) };
        let is_coalesced = header.msg_controllen > offset as _ && size.header.cmsg_type == libc::UDP_GRO;
        let get_time = || SystemTime::UNIX_EPOCH + Duration::new(time.value.tv_sec as u64, time.value.tv_nsec as u32);
        (has_time.then(get_time), if is_coalesced { size.value.max(1) as usize } else { SLOT_BYTES })
    }

    fn get_source(&self) -> SocketAddr {
        // SAFETY: Any bytes are a value of both types, which begin with the family and the port.
        let (v4, v6) = unsafe { (self.source.v4, self.source.v6) };
        let ip = match c_int::from(v4.sin_family) {
            libc::AF_INET => Ipv4Addr::from(u32::from_be(v4.sin_addr.s_addr)).into(),
            _ => Ipv6Addr::from(v6.sin6_addr.s6_addr).to_canonical(),
        };
        SocketAddr::new(ip, u16::from_be(v4.sin_port))
    }
}
