//! Names and describes statistics. A field is the counter `<role>_<field>`, and its doc comment is the help text.

use documented::DocumentedFields;
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Serialize, DocumentedFields)]
pub(crate) struct PeerStatistics {
    /// Frames from other peers that could not be decoded.
    pub malformed_frame_count: u64,
    /// Frames of position reports sent, as a member or as a relay.
    pub report_frame_count: u64,
    /// Calls answered as busy, and fetches dropped, because the socket had a backlog.
    pub shed_request_count: u64,
    /// 1 while the transport and the relay run on a thread of their own.
    pub detached_cores: u64,
    /// 1 while the shards run on a thread of their own.
    pub detached_shard_hosts: u64,
}

#[derive(Serialize, DocumentedFields)]
pub(crate) struct StorageStatistics {
    /// 1 at the disk quota or on a full disk.
    pub full: u64,
}

/// Adds each integer field of `statistics` to the counter `<role>_<field>`.
pub fn add_counters(counters: &mut BTreeMap<String, u64>, role: &str, statistics: impl Serialize) {
    if let Ok(serde_json::Value::Object(fields)) = serde_json::to_value(statistics) {
        for (name, value) in fields.iter().filter_map(|(name, value)| Some((name, value.as_u64()?))) {
            *counters.entry(format!("{role}_{name}")).or_default() += value;
        }
    }
}

/// Returns the description of the counter `name` of [`crate::Peer::get_status`].
pub fn get_counter_help(name: &str) -> Option<&'static str> {
    let (role, field) = name.split_once('_')?;
    let help = match role {
        "cluster" => listcast_cluster::ClusterStatistics::get_field_docs(field),
        "controller" => listcast_controller::ControllerStatistics::get_field_docs(field),
        "edge" => listcast_edge::EdgeStatistics::get_field_docs(field),
        "forward" => listcast_forward::ForwardStatistics::get_field_docs(field),
        "holder" => listcast_holder::HolderStatistics::get_field_docs(field),
        "member" => listcast_member::MemberStatistics::get_field_docs(field),
        "peer" => PeerStatistics::get_field_docs(field),
        "shard" => listcast_shard::ShardStatistics::get_field_docs(field),
        "storage" => StorageStatistics::get_field_docs(field),
        "transport" => listcast_transport::TransportStatistics::get_field_docs(field),
        _ => return None,
    };
    help.ok()
}
