//! Carries frames between peers in encrypted UDP datagrams, without I/O. `docs/reference/wire-format.md` specifies the
//! bytes.
//!
//! Invariants:
//! - A datagram exceeds [`BASE_DATAGRAM_SIZE`] only as a probe, or on a link whose neighbor has answered one.
//! - A frame to an admitted neighbor needs no handshake, and their key is agreed once per pair of processes.
//! - An unacknowledged frame creates no link and no timer at either end.
//! - A frame is delivered at most once, and on a reliable lane in order per neighbor, also across eviction of idle links.
//! - A nonce is never reused: a key belongs to one session at a time, and a new session numbers its packets above every
//!   packet that this process has sent.
//! - A datagram that was made without the cluster secret causes no reply, no event and no state.
//! - Queues, reassembly and caches are bounded, and no per-frame operation scans the neighbors or the directory.

mod backlog_window;
mod cipher;
mod congestion;
mod crypto;
mod delivery_rate;
mod detour;
mod dialer;
mod fragments;
#[cfg(test)]
mod golden;
mod held;
mod hello;
mod hello_queue;
mod interface;
mod late_acks;
mod link;
mod loss;
mod neighbor;
mod neighbor_table;
mod packet;
mod payload;
mod receiver;
mod redundancy;
mod replay;
mod route;
mod send_queue;
mod sender;
mod staging;
mod transmit_batch;
mod transport;

pub use crypto::{ClusterSecret, Identity};
pub use interface::{
    Destination, FrameList, QueueFull, ReceivedFrames, Source, Transmit, TransportEvent, TransportStatistics,
};
pub use packet::{BASE_DATAGRAM_SIZE, LOOPBACK_DATAGRAM_SIZE, MAX_DATAGRAM_SIZE};
pub use receiver::ACK_DELAY;
pub use send_queue::MAX_FRAME_SIZE;
pub use transmit_batch::TransmitBatch;
pub use transport::{MAX_BATCH_DATAGRAMS, Transport};
