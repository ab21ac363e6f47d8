//! A list of peers in a request.

use super::parse_peer;
use listcast_wire::PeerId;
use serde::{Deserialize, Serialize};

/// A peer ID, or `None` for `self`.
#[derive(PartialEq, Deserialize, Serialize)]
#[serde(try_from = "String")]
struct ListedPeer(Option<PeerId>);

impl TryFrom<String> for ListedPeer {
    type Error = listcast_group::OperationError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        parse_peer(&text).map(Self)
    }
}

/// An array whose elements are peer IDs or `self`.
#[derive(Default, PartialEq, Deserialize, Serialize)]
pub struct PeerList(Vec<ListedPeer>);

impl PeerList {
    /// Returns the IDs, with `local_id` in place of `self`.
    pub fn resolve(self, local_id: PeerId) -> Vec<PeerId> {
        self.0.into_iter().map(|peer| peer.0.unwrap_or(local_id)).collect()
    }
}
