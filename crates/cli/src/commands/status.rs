//! `listcast status`.

use crate::{
    connection::ConnectionArguments,
    output::{Output, escape_text, ignore_broken_pipe},
};
use anyhow::{Context, anyhow, ensure};
use listcast_node::{ClusterStatus, PeerStatus};
use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value, json};

#[derive(clap::Args)]
pub struct StatusArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Prints what is known. Fails after that if the node is not ready or the controllers have no leader.
pub async fn run_status(arguments: StatusArguments, output: Output) -> anyhow::Result<()> {
    let client = arguments.connection.connect().await?;
    let mut document = client.get_status().await?;
    let peer = PeerStatus::deserialize(&document).context("cannot read the node's status")?;
    let cluster = arguments
        .connection
        .without_readiness_wait()
        .call_route::<Value>(Method::GET, "/v1/cluster")
        .await
        .context("cannot get the cluster's status");
    let (mut rows, mut outage) = (list_peer_rows(&peer), None);
    rows.push(("version", document["version"].as_str().unwrap_or_default().into()));
    rows.push(("subscriber", if document["has_subscriber"] == true { "attached" } else { "none" }.into()));
    if let Ok(cluster) = &cluster {
        let cluster = ClusterStatus::deserialize(cluster).context("cannot read the cluster's status")?;
        rows.extend(list_cluster_rows(&cluster));
        outage = cluster.outage;
    }
    document["cluster"] = json!(cluster.as_ref().ok());
    let lines: Vec<_> = rows.iter().map(|(label, value)| format!("{label:<18}{}", escape_text(value))).collect();
    ignore_broken_pipe(output.print_result(&document, lines.join("\n")).map_err(Into::into))?;
    ensure!(peer.is_ready, "the node is not ready: {}", peer.not_ready_reason.as_deref().unwrap_or("it is starting"));
    outage.map_or(cluster.map(drop), |outage| Err(anyhow!("the controllers have no leader: {}", outage.reason)))
}

fn list_peer_rows(peer: &PeerStatus) -> Vec<(&'static str, String)> {
    let roles = [
        (true, "relay, member"),
        (peer.roles.is_storage, "storage"),
        (peer.roles.is_controller, "controller"),
        (peer.roles.is_controller_leader, "leader"),
        (peer.roles.is_draining, "draining"),
    ];
    vec![
        ("peer", peer.peer_id.to_string()),
        ("ready", peer.is_ready.to_string()),
        ("address", peer.address.to_string()),
        ("site", peer.site.clone()),
        ("host", peer.host.clone()),
        ("roles", join_items(roles.into_iter().filter_map(|(is_held, name)| is_held.then_some(name)))),
        ("live peers", peer.live_peer_count.to_string()),
    ]
}

fn list_cluster_rows(cluster: &ClusterStatus) -> Vec<(&'static str, String)> {
    let sites = cluster.live_peers_by_site.iter().map(|(site, peer_count)| format!("{site}: {peer_count}"));
    let shards = format!(
        "{} ({} unavailable, {} under-replicated, {} moving)",
        cluster.shard_count,
        cluster.unavailable_shard_count,
        cluster.under_replicated_shard_count,
        cluster.moving_shard_count
    );
    let mut tolerance = format!("any {} more hosts", cluster.tolerated_host_loss_count);
    // Before the first election the directory has no sites, so none is listed as critical.
    match (cluster.live_peers_by_site.len(), &cluster.critical_sites[..]) {
        (0 | 1, _) => {}
        (_, []) => tolerance += ", or any one site",
        (_, sites) => tolerance += &format!(", but none of the sites {}", join_items(sites)),
    }
    let mut rows = vec![
        ("peers by site", join_items(sites)),
        ("shards", shards),
        ("replica target", cluster.replica_target.to_string()),
        ("can lose", tolerance),
    ];
    if let Some((peer_count, byte_count)) = cluster.absent_peer_count.zip(cluster.absent_retained_bytes) {
        rows.push(("absent peers", format!("{peer_count} ({} retained for them)", bytesize::ByteSize(byte_count))));
    }
    if let Some(totals) = cluster.segments
        && let Some(copy_count) = totals.lowest_copy_count
    {
        let (size, lacking_count) = (bytesize::ByteSize(totals.byte_count), totals.under_replicated_count);
        let text =
            format!("{} ({size}, {lacking_count} under-replicated, fewest copies: {copy_count})", totals.segment_count);
        rows.push(("sealed segments", text));
    }
    rows.extend(cluster.home_sites.iter().flatten().map(|(site, home)| {
        ("home site", format!("{site} ({} shards, {} led elsewhere)", home.shard_count, home.away_shard_count))
    }));
    rows.extend(cluster.storage_full_peers.iter().map(|peer_id| ("storage full", peer_id.to_string())));
    rows.extend(cluster.controllers.iter().map(|controller| {
        let role = match (controller.is_leader, controller.is_voter) {
            (true, _) => "leader",
            (false, true) => "voter",
            (false, false) if controller.is_live => "not voting yet",
            (false, false) => "down",
        };
        ("controller", format!("{} ({role})", controller.peer_id))
    }));
    let waits = cluster.describe_waits();
    let is_blocked = cluster.unavailable_shards.iter().any(|shard| shard.recoverable_epoch.is_some());
    let is_recoverable = match &cluster.outage {
        Some(outage) => !outage.reason.starts_with(ClusterStatus::ELECTION_REASON),
        None => !waits.is_empty() && (is_blocked || cluster.may_recovery_lose_data()),
    };
    rows.extend(waits.into_iter().map(|line| ("unavailable", line)));
    if cluster.needs_successor_secret() {
        rows.push(("", format!("to go on at the risk of data loss, {}", ClusterStatus::SUCCESSOR_PROCEDURE)));
    } else if is_recoverable {
        let option = if cluster.may_recovery_lose_data() { " --accept-data-loss" } else { "" };
        rows.push(("", format!("to go on from the running nodes' disks: listcast cluster recover{option}")));
    }
    rows
}

fn join_items(items: impl IntoIterator<Item = impl ToString>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the values of the rows for an empty directory and an outage with `reason`.
    fn format_outage(reason: &str) -> String {
        let outage = json!({ "reason": reason, "may_lose_data": false, "can_start_successor": false });
        let cluster = ClusterStatus { outage: serde_json::from_value(outage).unwrap(), ..Default::default() };
        join_items(list_cluster_rows(&cluster).into_iter().map(|(_, value)| value))
    }

    #[test]
    fn first_election_tolerates_no_site_loss_and_needs_no_recovery() {
        let text = format_outage(ClusterStatus::ELECTION_REASON);
        assert!(!text.contains("any one site") && !text.contains("cluster recover"), "{text}");
        assert!(format_outage("only 2 of 3 controllers answer with an intact log").contains("cluster recover"));
    }
}
