//! The local HTTP and WebSocket API of a node.
//!
//! Invariants:
//! - HTTP, JSON frames and binary frames are codecs over the same `Request`; none holds protocol logic.
//! - Every failure has the shape `{"code", "outcome", "message"}`, and a malformed frame leaves its connection open.
//! - A connection's requests reach the node in the order sent.
//! - A connection reads only while it has room for more requests, and takes events from the node only while its socket
//!   accepts them. So a client that stops reading holds a bounded amount of memory and loses nothing.

mod http;
mod metrics;
mod server;
mod state;
mod stream;
mod trace;

pub use server::ApiServer;
