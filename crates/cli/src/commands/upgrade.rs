//! `listcast cluster upgrade`.

use crate::{
    connection::ConnectionArguments,
    output::{Output, escape_text},
};
use listcast_frames::json::{AbsentPeerPageBody, PeerBody, ReleaseBody, ReleaseCountBody, UpgradeBody};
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

/// Returns the release of each peer that the controllers list as absent.
async fn list_absent_releases(connection: &ConnectionArguments) -> anyhow::Result<Vec<ReleaseBody>> {
    let (mut releases, mut path) = (Vec::new(), "/v1/absent-peers".to_owned());
    loop {
        let page: AbsentPeerPageBody = connection.call_route(Method::GET, &path).await?;
        releases.extend(page.peers.into_iter().map(|absent| absent.peer.release));
        let Some(after) = page.next_after else { return Ok(releases) };
        path = format!("/v1/absent-peers?after={after}");
    }
}

/// `counts` are those of the directory, which lists a peer that is down for only ten minutes. `absent_releases` has all.
fn add_absent_peers(counts: &mut Vec<ReleaseCountBody>, absent_releases: &[ReleaseBody]) {
    for release in absent_releases {
        if counts.iter().all(|count| count.release != *release) {
            counts.insert(0, ReleaseCountBody { release: release.clone(), live_peer_count: 0, down_peer_count: 0 });
        }
    }
    for count in counts {
        let absent_count = absent_releases.iter().filter(|release| **release == count.release).count();
        count.down_peer_count = count.down_peer_count.max(absent_count);
    }
}

pub async fn run_upgrade(
    UpgradeArguments { activate, connection }: UpgradeArguments,
    output: Output,
) -> anyhow::Result<()> {
    let method = if activate { Method::POST } else { Method::GET };
    let mut upgrade: UpgradeBody = connection.call_route(method, "/v1/cluster/upgrade").await?;
    // The controllers list absent peers from protocol version 5 on.
    if upgrade.active_version >= 5 {
        match list_absent_releases(&connection).await {
            Ok(releases) => add_absent_peers(&mut upgrade.releases, &releases),
            Err(error) => output.print_progress(format!(
                "DOWN omits the peers that have been absent for over ten minutes: {}",
                escape_text(&error.to_string())
            ))?,
        }
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn absent_peers_count_once_even_if_the_directory_lacks_their_release() {
        let [old, new] = [5, 6].map(|max_protocol_version| ReleaseBody {
            version: None,
            min_protocol_version: 4,
            max_protocol_version,
        });
        let create_count = |release: &ReleaseBody, live_peer_count, down_peer_count| ReleaseCountBody {
            release: release.clone(),
            live_peer_count,
            down_peer_count,
        };
        let mut counts = vec![create_count(&new, 3, 1)];
        add_absent_peers(&mut counts, &[new.clone(), old.clone(), new.clone()]);
        assert_eq!(counts, [create_count(&old, 0, 1), create_count(&new, 3, 2)]);
    }
}
