//! `listcast cluster upgrade`.

use crate::{connection::ConnectionArguments, output::Output};
use listcast_frames::json::{PeerBody, ReleaseBody, ReleaseCountBody, UpgradeBody};
use listcast_node::ProtocolRange;
use reqwest::Method;
use std::fmt::Write;

#[derive(clap::Args)]
pub struct UpgradeArguments {
    /// Enable the newest protocol version, after which no node can go back to a release without it
    #[arg(long)]
    activate: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Returns the columns `VERSION` and `PROTOCOL`.
pub fn format_release(release: &ReleaseBody) -> String {
    let protocols = ProtocolRange { min: release.min_protocol_version, max: release.max_protocol_version };
    match &release.version {
        Some(version) => format!("{:<8}  {:<8}", version.escape_debug().to_string(), protocols.to_string()),
        None => format!("{:<8}  {:<8}", "-", "-"),
    }
}

pub async fn run_upgrade(
    UpgradeArguments { activate, connection }: UpgradeArguments,
    output: Output,
) -> anyhow::Result<()> {
    let method = if activate { Method::POST } else { Method::GET };
    let upgrade: UpgradeBody = connection.call_route(method, "/v1/cluster/upgrade").await?;
    let UpgradeBody { active_version, target_version, outdated_peer_count, .. } = upgrade;
    let mut text = format!("{:<8}  {:<8}  {:>6}  {:>6}\n", "VERSION", "PROTOCOL", "LIVE", "DOWN");
    for ReleaseCountBody { release, live_peer_count, down_peer_count } in &upgrade.releases {
        writeln!(text, "{}  {live_peer_count:>6}  {down_peer_count:>6}", format_release(release))?;
    }
    write!(text, "\nProtocol version {active_version} is active.")?;
    if outdated_peer_count > 0 {
        write!(text, " Version {target_version} needs an upgrade of {outdated_peer_count} live peers, among them:")?;
        for PeerBody { peer_id, address, host, .. } in &upgrade.outdated_peers {
            write!(text, "\n  {peer_id}  {address:<21}  {:?}", host.as_deref().unwrap_or_default())?;
        }
    } else if target_version > active_version {
        write!(text, " Every live peer supports version {target_version}, which --activate enables.")?;
    }
    Ok(output.print_result(&upgrade, text)?)
}
