//! Asks the kernel whether another process of this machine still has its socket.

use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};

/// Returns whether a UDP socket is bound to `address`, or `None` if that is not an address of this network namespace.
pub(crate) fn check_local_port(address: SocketAddr) -> Option<bool> {
    let socket = UdpSocket::bind((address.ip(), 0)).ok()?;
    socket.connect(address).ok()?;
    // A local datagram is normally refused before `send` returns. A later refusal only delays the verdict.
    socket.send(&[]).ok()?;
    Some(socket.take_error().ok()?.is_none_or(|error| error.kind() != ErrorKind::ConnectionRefused))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn port_is_open_only_where_a_socket_is_bound() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = socket.local_addr().unwrap();
        assert_eq!(check_local_port(address), Some(true));
        assert_eq!(check_local_port(([127, 0, 0, 77], address.port()).into()), Some(false));
    }
}
