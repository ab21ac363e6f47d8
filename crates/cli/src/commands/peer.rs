//! `listcast peer`.

use crate::{connection::ConnectionArguments, output::Output};
use listcast_client::PeerId;
use listcast_frames::json::{PeerBody, PeerPageBody};
use reqwest::Method;
use serde_json::Value;

#[derive(clap::Subcommand)]
pub enum PeerCommand {
    /// List the peers in the node's directory
    List(ConnectionArguments),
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
    let (connection, path, text) = match command {
        PeerCommand::List(connection) => return list_peers(&connection, output).await,
        PeerCommand::Drain(connection) => return super::drain::run_drain(&connection, output).await,
        PeerCommand::Decommission { peer, connection } => {
            (connection, format!("/v1/peers/{peer}/decommission"), format!("decommissioned {peer}"))
        }
        PeerCommand::Revoke { peer, connection } => {
            (connection, format!("/v1/peers/{peer}/revoke"), format!("revoked {peer}"))
        }
    };
    let result: Value = connection.call_route(Method::POST, &path).await?;
    Ok(output.print_result(&result, text)?)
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
