//! Carries frames between peers in encrypted UDP datagrams, without I/O. `docs/wire-format.md` specifies the bytes.
//!
//! Invariants:
//! - No datagram exceeds [`MAX_DATAGRAM_SIZE`], and a frame to an admitted neighbor needs no handshake.
//! - A reliable lane delivers a frame at most once and in order per neighbor, also across eviction of idle state.
//! - A nonce is never reused: a key belongs to one link at a time, and a new link numbers its packets above every
//!   packet that this process has sent.
//! - A datagram that was made without the cluster secret causes no reply, no event and no state.
//! - Queues, reassembly and caches are bounded, and no per-frame operation scans the neighbors or the directory.

mod congestion;
mod crypto;
mod detour;
mod dialer;
mod held;
mod hello;
mod interface;
mod late_acks;
mod link;
mod link_table;
mod loss_monitor;
mod packet;
mod payload;
mod receiver;
mod replay;
mod send_queue;
mod sender;
mod transport;

pub use crypto::{ClusterSecret, Identity};
pub use interface::{Destination, QueueFull, Source, Transmit, TransportEvent, TransportStatistics};
pub use packet::MAX_DATAGRAM_SIZE;
pub use receiver::ACK_DELAY;
pub use send_queue::MAX_FRAME_SIZE;
pub use transport::{MAX_BATCH_DATAGRAMS, Transport};
