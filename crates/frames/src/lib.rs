//! The items that a node and its local clients exchange, and their JSON and binary codecs.
//!
//! Invariants:
//! - Both codecs translate to and from the same [`Command`] and [`ServerItem`], and hold no state.
//! - Decoding never panics. A malformed command yields an error with the command's ID if that is readable.
//! - This crate does not depend on the node, so a client links none of it.

pub mod binary;
mod cursors;
mod item;
pub mod json;

pub use item::{
    Command, MalformedCommand, MessageItem, OperationKind, Release, Reply, ServerItem, Subscribe, compute_event_cost,
    get_event_cost,
};

use listcast_group::{ErrorCode, OperationError};
use serde::{Deserialize, Serialize};
use std::{net::SocketAddr, time::Duration};

/// The size limit of one WebSocket message: room for 200,000 cursors with names of the maximum length.
pub const MAX_FRAME_BYTES: usize = 64 << 20;
/// The largest number of cursors of one subscription, in any number of pages.
pub const MAX_CURSOR_COUNT: usize = 4_000_000;
/// The longest timeout of one operation.
pub const MAX_TIMEOUT: Duration = Duration::from_secs(3600);
/// The most groups that a flush of acks may name.
pub const MAX_FLUSH_GROUP_COUNT: usize = 10_000;
/// The header of the WebSocket handshake response that holds the node's peer ID.
pub const PEER_ID_HEADER: &str = "listcast-peer-id";
/// The file in a data directory that holds the API's bearer token.
pub const TOKEN_FILE_NAME: &str = "api.token";

const MAX_MESSAGE_BYTES: usize = 512;

/// The addresses that a node has bound.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeAddresses {
    /// The UDP address for other peers.
    pub listen: SocketAddr,
    /// The TCP address of the local API.
    pub api: SocketAddr,
    /// A loopback address that serves the same API without TLS, if `api` has TLS.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub local_api: Option<SocketAddr>,
    /// The name of the abstract Unix socket that serves the same API, on Linux.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub api_socket: Option<String>,
    /// The absolute path under which the node has written this file, by which a client recognizes a copy.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data_directory: Option<String>,
}

impl NodeAddresses {
    /// The file in a data directory that holds the addresses as JSON.
    pub const FILE_NAME: &str = "addresses.json";
}

/// Creates the error for a request that is malformed or outside a limit.
pub fn refuse_invalid(message: impl Into<String>) -> OperationError {
    // A parser's message may quote input of any length.
    let message = message.into();
    OperationError::refused(ErrorCode::InvalidRequest, &message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)])
}

/// Checks that `timeout` is positive and at most [`MAX_TIMEOUT`].
pub fn validate_timeout(timeout: Duration) -> Result<Duration, OperationError> {
    if timeout.is_zero() || timeout > MAX_TIMEOUT {
        return Err(refuse_invalid(format!("timeout must be positive and at most {MAX_TIMEOUT:?}, got {timeout:?}")));
    }
    Ok(timeout)
}
