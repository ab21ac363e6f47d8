//! The object of `GET /v1/status`.

use listcast_group::OperationError;
use listcast_node::{Node, PeerStatus};
use serde::Serialize;

pub(crate) const VERSION: &str = env!("CARGO_PKG_VERSION");

#[derive(Serialize)]
pub(crate) struct StatusBody {
    #[serde(flatten)]
    pub peer: PeerStatus,
    version: &'static str,
    pub has_subscriber: bool,
}

pub(crate) async fn read_status(node: &Node) -> Result<StatusBody, OperationError> {
    let peer = node.get_status().await?;
    let has_subscriber = peer.counters.get("stream_subscribers").is_some_and(|&count| count > 0);
    Ok(StatusBody { peer, version: VERSION, has_subscriber })
}
