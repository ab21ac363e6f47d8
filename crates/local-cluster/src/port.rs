//! UDP and TCP ports that stay free while their node is stopped.

use std::{
    ops::Range,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
    sync::atomic::{AtomicUsize, Ordering},
};

/// Below Linux's ephemeral ports, any of which another socket may get between a node's exit and its restart.
const PORTS: Range<u16> = 16_384..28_000;

/// A port that no other local cluster chooses.
pub(crate) struct PortReservation {
    pub port: u16,
    /// Its abstract name contains the port.
    _lock: UnixDatagram,
}

impl PortReservation {
    /// Returns `None` if no port is free.
    pub fn reserve_port() -> Option<Self> {
        static ATTEMPT_COUNT: AtomicUsize = AtomicUsize::new(0);
        PORTS.into_iter().find_map(|_| {
            let offset = 256 * std::process::id() as usize + ATTEMPT_COUNT.fetch_add(1, Ordering::Relaxed);
            let port = PORTS.start + (offset % PORTS.len()) as u16;
            let name = SocketAddr::from_abstract_name(format!("listcast-port-{port}")).ok()?;
            let lock = UnixDatagram::bind_addr(&name).ok()?;
            (!is_port_bound(port)).then_some(Self { port, _lock: lock })
        })
    }
}

/// A trial `bind` would race with the node's: a child that another thread is spawning keeps the socket until `exec`.
fn is_port_bound(port: u16) -> bool {
    let paths = ["/proc/net/udp", "/proc/net/udp6", "/proc/net/tcp", "/proc/net/tcp6"];
    let mut tables = paths.into_iter().flat_map(std::fs::read_to_string);
    tables.any(|table| table.contains(&format!(":{port:04X} ")))
}
