//! `listcast peer`.

use super::settings::format_millis;
use crate::{connection::ConnectionArguments, output::Output};
use listcast_client::PeerId;
use listcast_frames::json::{AbsentPeerBody, AbsentPeerPageBody, PeerBody, PeerPageBody};
use reqwest::Method;
use serde_json::Value;

#[derive(clap::Subcommand)]
pub enum PeerCommand {
    /// List the peers in the node's directory
    List {
        /// List every peer that is down and not decommissioned instead, also those that have left the directory
        #[arg(long)]
        absent: bool,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// Move the node's data and roles to other hosts, then stop it
    Drain(ConnectionArguments),
    /// Declare that another peer is gone for good: it leaves its groups, and its backlogs are freed
    Decommission {
        /// The peer ID
        peer: PeerId,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// Ban another peer's identity from the cluster; it cannot be undone
    Revoke {
        /// The peer ID
        peer: PeerId,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
}

pub async fn run_peer(command: PeerCommand, output: Output) -> anyhow::Result<()> {
    let (connection, peer, action, mut text) = match command {
        PeerCommand::List { absent: true, connection } => return list_absent_peers(&connection, output).await,
        PeerCommand::List { absent: false, connection } => return list_peers(&connection, output).await,
        PeerCommand::Drain(connection) => return super::drain::run_drain(&connection, output).await,
        PeerCommand::Decommission { peer, connection } => {
            (connection, peer, "decommission", format!("decommissioned {peer}"))
        }
        PeerCommand::Revoke { peer, connection } => (connection, peer, "revoke", format!("revoked {peer}")),
    };
    // A group can list an ID that no node has ever had, so an unknown one is not refused.
    if is_known_peer(&connection, peer).await.is_ok_and(|is_known| !is_known) {
        text += ", but no live or absent peer had this ID: compare it with `listcast peer list` and its `--absent`";
    }
    let result: Value = connection.call_route(Method::POST, &format!("/v1/peers/{peer}/{action}")).await?;
    Ok(output.print_result(&result, text)?)
}

async fn is_known_peer(connection: &ConnectionArguments, peer_id: PeerId) -> anyhow::Result<bool> {
    let page: PeerPageBody =
        connection.call_route(Method::GET, &format!("/v1/peers?peer_ids={peer_id}&host_names=false")).await?;
    if !page.peers.is_empty() {
        return Ok(true);
    }
    let after = PeerId(u128::from_be_bytes(peer_id.0).saturating_sub(1).to_be_bytes());
    let page: AbsentPeerPageBody =
        connection.call_route(Method::GET, &format!("/v1/absent-peers?after={after}")).await?;
    Ok(page.peers.first().is_some_and(|absent| absent.peer.peer_id == peer_id))
}

async fn list_peers(connection: &ConnectionArguments, output: Output) -> anyhow::Result<()> {
    let mut page: PeerPageBody = connection.call_route(Method::GET, "/v1/peers").await?;
    output.print_progress(format!(
        "{:<32}  {:<8}  {:<7}  {:<21}  {:<8}  {:<8}  {:<16}  HOST",
        "PEER ID", "STATE", "STORAGE", "ADDRESS", "VERSION", "PROTOCOL", "SITE"
    ))?;
    loop {
        for peer in &page.peers {
            let PeerBody { peer_id, state, is_storage, address, site, host, release } = peer;
            let release = super::upgrade::format_release(release);
            let (site, host) = (format!("{site:?}"), host.as_ref().map_or("-".to_owned(), |host| format!("{host:?}")));
            output.print_result(
                peer,
                format!("{peer_id}  {state:<8}  {is_storage:<7}  {address:<21}  {release}  {site:<16}  {host}"),
            )?;
        }
        let Some(after) = page.next_after else { return Ok(()) };
        // Without a leader, every further page would wait for the timeout.
        let has_host_names = page.peers.iter().any(|peer| peer.host.is_some());
        page =
            connection.call_route(Method::GET, &format!("/v1/peers?after={after}&host_names={has_host_names}")).await?;
    }
}

async fn list_absent_peers(connection: &ConnectionArguments, output: Output) -> anyhow::Result<()> {
    let mut page: AbsentPeerPageBody = connection.call_route(Method::GET, "/v1/absent-peers").await?;
    output.print_progress(format!(
        "{:<32}  {:<14}  {:<8}  {:<7}  {:<16}  HOST",
        "PEER ID", "ABSENT", "LEASE", "STORAGE", "SITE"
    ))?;
    loop {
        for absent in &page.peers {
            let AbsentPeerBody { peer: PeerBody { peer_id, is_storage, site, host, .. }, absent_ms, lease_ms } = absent;
            let (time, lease) = (format_millis(absent_ms / 1000 * 1000), lease_ms.map_or("-".into(), format_millis));
            let (site, host) = (format!("{site:?}"), host.as_deref().unwrap_or_default());
            output.print_result(
                absent,
                format!("{peer_id}  {time:<14}  {lease:<8}  {is_storage:<7}  {site:<16}  {host:?}"),
            )?;
        }
        let Some(after) = page.next_after else { return Ok(()) };
        page = connection.call_route(Method::GET, &format!("/v1/absent-peers?after={after}")).await?;
    }
}
