//! `listcast status`.

use crate::{
    connection::ConnectionArguments,
    output::{Output, escape_text},
};
use anyhow::Context;
use listcast_node::{ClusterStatus, PeerStatus, UnavailableShard};
use serde::Deserialize;
use serde_json::json;

#[derive(clap::Args)]
pub struct StatusArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Prints what is known. Fails after that if the node is not ready or the controllers do not answer.
pub async fn run_status(arguments: StatusArguments, output: Output) -> anyhow::Result<()> {
    let client = arguments.connection.connect().await?;
    let mut document = client.get_status().await?;
    let peer = PeerStatus::deserialize(&document).context("cannot read the node's status")?;
    let cluster = if peer.is_ready {
        client.get_cluster_status().await.context("cannot get the cluster's status")
    } else {
        Err(anyhow::anyhow!("the node is not ready: {}", peer.not_ready_reason.as_deref().unwrap_or("it is starting")))
    };
    let mut rows = list_peer_rows(&peer);
    if let Ok(cluster) = &cluster {
        rows.extend(list_cluster_rows(
            &ClusterStatus::deserialize(cluster).context("cannot read the cluster's status")?,
        ));
    }
    document["cluster"] = json!(cluster.as_ref().ok());
    let lines: Vec<_> = rows.iter().map(|(label, value)| format!("{label:<18}{}", escape_text(value))).collect();
    output.print_result(&document, lines.join("\n"))?;
    cluster.map(drop)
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
    let mut rows = vec![("peers by site", join_items(sites)), ("shards", shards)];
    rows.extend(cluster.controllers.iter().map(|controller| {
        let role = match (controller.is_leader, controller.is_voter) {
            (true, _) => "leader",
            (false, true) => "voter",
            (false, false) => "learner",
        };
        ("controller", format!("{} ({role})", controller.peer_id))
    }));
    let has_same_cause = |first: &UnavailableShard, second: &UnavailableShard| {
        let is_recoverable = first.recoverable_epoch.or(second.recoverable_epoch).is_some();
        !is_recoverable && (&first.reason, &first.awaited_peers) == (&second.reason, &second.awaited_peers)
    };
    for outages in cluster.unavailable_shards.chunk_by(has_same_cause) {
        let outage = &outages[0];
        let (shards, mut text) = (join_items(outages.iter().map(|outage| outage.shard)), outage.reason.clone());
        if !outage.awaited_peers.is_empty() {
            text += &format!("; awaited peers: {}", join_items(&outage.awaited_peers));
        }
        rows.push(("unavailable shard", format!("{shards}: {text}")));
        if outage.recoverable_epoch.is_some() {
            rows.push((
                "",
                format!("if their disks are permanently lost: listcast shard recover {shards} --accept-data-loss"),
            ));
        }
    }
    rows
}

fn join_items(items: impl IntoIterator<Item = impl ToString>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}
