//! Traces, with peer IDs and site names instead of directory indexes.

use crate::status::read_status;
use listcast_frames::json::{TraceBody, TraceHopBody};
use listcast_group::{GroupName, MAX_PAGE_LENGTH, OperationError};
use listcast_node::{Directory, Node, TraceHop};
use std::collections::BTreeSet;

/// Traces `group`. Every other member is either in a hop or missing, except for devices, which no probe reaches.
pub(crate) async fn run_trace(node: &Node, group: GroupName) -> Result<TraceBody, OperationError> {
    let (mut missing, mut after) = (BTreeSet::new(), None);
    loop {
        let page = node.list_members(&group, after, MAX_PAGE_LENGTH).await?;
        missing.extend(page.members.iter().map(|member| member.peer_id).filter(|peer_id| !peer_id.is_device()));
        after = page.next_after;
        if after.is_none() {
            break;
        }
    }
    let trace = node.trace_group(group).await?;
    let directory = node.get_directory().await?;
    let hops: Vec<_> = trace.hops.iter().filter_map(|hop| describe_hop(&directory, hop)).collect();
    let peers =
        trace.hops.iter().filter(|hop| !hop.has_subscriber).filter_map(|hop| directory.get_peer(hop.peer.index));
    let status = read_status(node).await?;
    let origin_subscriber_lag_ms = status.peer.counters.get("subscriber_lag_microseconds").map_or(0, |lag| lag / 1000);
    let origin = (!status.has_subscriber).then(|| node.peer_id());
    let unsubscribed = &missing & &peers.map(|peer| peer.peer_id).chain(origin).collect();
    missing = &missing - &hops.iter().map(|hop| hop.peer_id).chain([node.peer_id()]).collect();
    let silent_peers = trace.missing_destinations.iter().filter_map(|endpoint| directory.get_peer(endpoint.index));
    let offline = &missing - &silent_peers.map(|peer| peer.peer_id).collect();
    let [missing, offline, unsubscribed] = [missing, offline, unsubscribed].map(Vec::from_iter);
    Ok(TraceBody { origin: node.peer_id(), origin_subscriber_lag_ms, hops, missing, offline, unsubscribed })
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
        subscriber_lag_ms: hop.subscriber_lag_ms,
    })
}
