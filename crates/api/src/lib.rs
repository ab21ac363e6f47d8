//! The local HTTP and WebSocket API of a node.
//!
//! Invariants:
//! - HTTP, JSON frames and binary frames are codecs over the same `Request`; none holds protocol logic.
//! - Every failure has the shape `{"code", "outcome", "message"}`, and a malformed frame leaves its connection open.
//! - A WebSocket leaves this crate after its handshake, so no delivery wakes the runtime.
//! - Connections that have shown no token are limited in number and in time.

mod grants;
mod http;
mod limits;
mod listener;
mod metrics;
mod presence;
mod server;
mod state;
mod status;
mod stream;
mod trace;
mod transport;

pub use server::ApiServer;
