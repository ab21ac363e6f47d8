//! The JSON object of a trace.

use listcast_wire::PeerId;
use serde::{Deserialize, Serialize};

/// The tree that a probe took to the live members of a group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct TraceBody {
    /// The peer that sent the probe.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub origin: PeerId,
    /// The origin's `subscriber_lag_ms`.
    #[serde(default)]
    pub origin_subscriber_lag_ms: u64,
    /// The receptions, in the order in which their reports arrived.
    pub hops: Vec<TraceHopBody>,
    /// The members that did not report.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub missing: Vec<PeerId>,
    /// Those of them that were not probed, because they are down or have never joined the cluster.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub offline: Vec<PeerId>,
    /// The members that are up and have no subscriber.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub unsubscribed: Vec<PeerId>,
}

/// One reception of a probe.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct TraceHopBody {
    /// The receiver.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub peer_id: PeerId,
    /// The previous hop.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub parent: PeerId,
    /// The receiver's site.
    pub site: String,
    /// The number of transmissions from the origin.
    pub hop_count: u8,
    /// The size of the received sub-list, which includes the receiver if it is a destination.
    pub destination_count: u32,
    /// False for a peer that only relayed.
    pub is_destination: bool,
    /// The time from the start of the trace until the report arrived, so it includes the return path.
    pub report_delay_ms: f64,
    /// The age of the receiver's oldest unacknowledged message, in any group. It is null until protocol version 5 is active.
    pub subscriber_lag_ms: Option<u64>,
}
