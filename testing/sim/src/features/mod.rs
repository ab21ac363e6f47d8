//! Calls and events of the groups whose names start with [`NAME_PREFIX`]. They use the product's own types, have no
//! session, and are acknowledged as soon as they are read.

mod chat;
mod transients;
mod workload;

use listcast_group::{Event, Operation, OperationError, Request, Response};
use listcast_wire::PeerId;

use crate::Simulation;
use crate::history::{PeerNumber, Stamp};
pub(crate) use transients::TransientWorkload;
pub(crate) use workload::FeatureWorkload;

/// Keeps these groups apart from the numbered ones.
pub const NAME_PREFIX: &str = "feature/";
/// The same for the groups of transient sends.
pub const TRANSIENT_PREFIX: &str = "transient/";
/// Has a history, conditional sends and a fixed membership.
pub const MATCH_GROUP: &str = "feature/match";
/// Is compact, and its members come and go.
pub const PRESENCE_GROUP: &str = "feature/presence";
/// Is a compare-and-swap register: its admins are the first peers, and one more ID that stands for the value.
pub const HOST_GROUP: &str = "feature/host";
/// Is public, is created by a join, and has a history whose messages are deleted.
pub const CHAT_GROUP: &str = "feature/chat";
/// Is added to the index of a call to give its token.
pub(crate) const FIRST_TOKEN: u64 = 1 << 32;

pub(crate) fn is_feature_group(name: &str) -> bool {
    name.starts_with(NAME_PREFIX) || name.starts_with(TRANSIENT_PREFIX)
}

/// A request and its result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeatureCall {
    /// The caller.
    pub peer: PeerNumber,
    /// The request.
    pub request: Request,
    /// When it was submitted.
    pub start: Stamp,
    /// When and how it ended. A call whose process has ended has no result.
    pub end: Option<(Stamp, Result<Response, OperationError>)>,
}

/// What the applications did and saw in these groups.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeatureHistory {
    /// The first peers, by number. Only they make calls.
    pub peer_ids: Vec<PeerId>,
    /// The calls, in the order of their start.
    pub calls: Vec<FeatureCall>,
    /// The events, in stamp order.
    pub events: Vec<(Stamp, PeerNumber, Event)>,
}

impl FeatureCall {
    /// Returns the response if the call was acknowledged, and when it arrived.
    pub fn get_response(&self) -> Option<(Stamp, &Response)> {
        self.end.as_ref().and_then(|(stamp, result)| Some((*stamp, result.as_ref().ok()?)))
    }
}

impl Simulation {
    /// Returns the ID of `peer`.
    pub fn get_peer_id(&self, peer: PeerNumber) -> PeerId {
        self.cluster.machines[peer].peer_id
    }

    /// Starts a call to the group `name`, unless the application cannot reach its node.
    ///
    /// # Panics
    ///
    /// If `name` is no group name that starts with [`NAME_PREFIX`] or [`TRANSIENT_PREFIX`].
    pub fn start_feature_call(&mut self, peer: PeerNumber, name: &str, operation: Operation) {
        assert!(is_feature_group(name), "name must start with {NAME_PREFIX:?} or {TRANSIENT_PREFIX:?}, got {name:?}");
        let (now, request) = (self.cluster.now, Request::new(name.parse().expect("name is a group name"), operation));
        let Some(process) = self.cluster.get_active_process(peer) else { return };
        let (start, token) = (self.history.create_stamp(now), FIRST_TOKEN + self.history.features.calls.len() as u64);
        tracing::debug!(token, ?request, "feature call");
        process.submit_request(now, token, request.clone());
        self.history.features.calls.push(FeatureCall { peer, request, start, end: None });
        self.cluster.request_flush(peer);
    }
}
