//! Traces, with peer IDs and site names instead of directory indexes.

use listcast_frames::json::{TraceBody, TraceHopBody};
use listcast_group::{GroupName, OperationError};
use listcast_node::{Directory, Node, TraceHop};

/// Traces `group`. It omits a peer that was removed from the directory during the trace.
pub(crate) async fn run_trace(node: &Node, group: GroupName) -> Result<TraceBody, OperationError> {
    let trace = node.trace_group(group).await?;
    let directory = node.get_directory().await?;
    let missing = trace.missing_destinations.iter().filter_map(|endpoint| directory.get_peer(endpoint.index));
    Ok(TraceBody {
        origin: node.peer_id(),
        hops: trace.hops.iter().filter_map(|hop| describe_hop(&directory, hop)).collect(),
        missing: missing.map(|peer| peer.peer_id).collect(),
    })
}

fn describe_hop(directory: &Directory, hop: &TraceHop) -> Option<TraceHopBody> {
    let peer = directory.get_peer(hop.peer.index)?;
    Some(TraceHopBody {
        peer_id: peer.peer_id,
        parent: directory.get_peer(hop.parent.index)?.peer_id,
        site: directory.get_site_name(peer.site).unwrap_or_default().to_owned(),
        hop_count: hop.hop_count,
        destination_count: hop.destination_count,
        is_destination: hop.is_destination,
        report_delay_ms: hop.report_delay.as_secs_f64() * 1000.0,
    })
}
