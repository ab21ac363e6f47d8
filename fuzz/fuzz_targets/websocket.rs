//! The bytes of a WebSocket connection to a running peer, in each protocol.
#![no_main]

use listcast_connection::{Dispatcher, Protocol, Stream, StreamState};
use listcast_fuzz::harness::Harness;
use std::io;

struct SilentStream;

impl Stream for SilentStream {
    fn read_into(&mut self, _: &mut Vec<u8>) -> io::Result<usize> {
        Err(io::ErrorKind::WouldBlock.into())
    }

    fn write_from(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(bytes.len().div_ceil(2))
    }

    fn is_dead(&mut self) -> bool {
        false
    }

    fn is_silent(&mut self, _: std::time::Duration) -> bool {
        false
    }

    fn poll_state(&mut self) -> StreamState {
        StreamState::default()
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (Harness { mut peer, now, .. }, mut dispatcher) = (Harness::start_cluster(), Dispatcher::default());
    for protocol in [Protocol::Json, Protocol::Binary] {
        let id = dispatcher.allocate_id();
        dispatcher.add_connection(now, id, SilentStream, protocol, listcast_auth::Role::Operator, input);
    }
    for _ in 0..4 {
        dispatcher.flush(&mut peer, now);
        dispatcher.write_streams(now);
        dispatcher.check_invariants();
    }
    dispatcher.handle_peer_stopped(&mut peer, now);
});
