//! The sender cuts the list into chunks of a fixed length, and the first entry of each sends to the others.

use super::{Actions, Scheme, create_list_transmission};
use crate::traffic::GroupSend;

/// A `chunk_length` of 1 is unicast from the sender.
pub struct FixedChunks {
    pub chunk_length: usize,
}

fn send_chunks(destinations: &[u32], chunk_length: usize, is_delivered: bool) -> Actions<Vec<u32>> {
    let chunks = destinations.chunks(chunk_length);
    Actions {
        is_delivered,
        transmissions: chunks.map(|chunk| create_list_transmission(chunk[0], chunk.to_vec())).collect(),
    }
}

impl Scheme for FixedChunks {
    type Packet = Vec<u32>;

    fn start_send(&mut self, send: &GroupSend) -> Actions<Vec<u32>> {
        let receivers: Vec<_> = send.group.members.iter().copied().filter(|&member| member != send.sender).collect();
        send_chunks(&receivers, self.chunk_length, false)
    }

    fn handle_packet(&mut self, _send: &GroupSend, _from: u32, _to: u32, chunk: Vec<u32>) -> Actions<Vec<u32>> {
        send_chunks(&chunk[1..], 1, true)
    }

    fn handle_timeout(&mut self, _send: &GroupSend, _from: u32, _to: u32, chunk: Vec<u32>) -> Actions<Vec<u32>> {
        send_chunks(&chunk[1..], self.chunk_length, false)
    }
}
