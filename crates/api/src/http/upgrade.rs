//! The routes with which an operator follows and completes a rolling upgrade.

use super::{
    ApiError, SharedState,
    peers::{HOST_NAME_TIMEOUT, describe_peer, describe_release},
};
use axum::Json;
use listcast_frames::json::{ErrorBody, PeerBody, ReleaseCountBody, UpgradeBody};
use listcast_group::{ErrorCode, OperationError};
use std::collections::BTreeMap;

const MAX_LISTED_PEERS: usize = 20;

async fn describe_upgrade(state: &SharedState) -> Result<UpgradeBody, OperationError> {
    let directory = state.node.get_directory().await?;
    let mut releases = BTreeMap::new();
    for (index, record) in directory.iter_peers() {
        let counts = releases.entry(directory.get_release(index)).or_insert_with_key(|&release| ReleaseCountBody {
            release: describe_release(release),
            live_peer_count: 0,
            down_peer_count: 0,
        });
        *if record.is_live() { &mut counts.live_peer_count } else { &mut counts.down_peer_count } += 1;
    }
    let target_version = directory.get_target_version();
    let listed_peers = Vec::from_iter(directory.iter_outdated_peers(target_version).take(MAX_LISTED_PEERS));
    let peer_ids = Vec::from_iter(listed_peers.iter().map(|(_, record)| record.peer_id));
    let mut hosts = state.node.get_host_names(&peer_ids, HOST_NAME_TIMEOUT).await;
    Ok(UpgradeBody {
        active_version: directory.active_version(),
        target_version,
        releases: releases.into_values().collect(),
        outdated_peer_count: directory.iter_outdated_peers(target_version).count(),
        outdated_peers: (listed_peers.iter())
            .map(|(index, record)| describe_peer(&directory, *index, record, hosts.remove(&record.peer_id)))
            .collect(),
    })
}

/// Reads the active protocol version and the peers' releases from this node's directory.
#[utoipa::path(get, path = "/v1/cluster/upgrade",
    responses((status = OK, body = UpgradeBody), (status = "default", body = ErrorBody)))]
pub(super) async fn get_upgrade(state: SharedState) -> Result<Json<UpgradeBody>, ApiError> {
    Ok(Json(describe_upgrade(&state).await?))
}

/// Activates `target_version`, which cannot be undone. It is refused while a live peer does not support that version.
#[utoipa::path(post, path = "/v1/cluster/upgrade",
    responses((status = OK, body = UpgradeBody), (status = "default", body = ErrorBody)))]
pub(super) async fn activate_version(state: SharedState) -> Result<Json<UpgradeBody>, ApiError> {
    let upgrade = describe_upgrade(&state).await?;
    state.node.activate_version(upgrade.target_version).await.map_err(|mut error| {
        if error.code == ErrorCode::InvalidRequest && !upgrade.outdated_peers.is_empty() {
            let format_peer = |peer: &PeerBody| format!("{} at {}", peer.peer_id, peer.address);
            let peers = Vec::from_iter(upgrade.outdated_peers.iter().map(format_peer));
            error.message = format!("{}: {}", error.message, peers.join(", "));
        }
        error
    })?;
    tracing::warn!(version = upgrade.target_version, "activated a protocol version");
    // The local directory may be behind the controllers'.
    let active_version = upgrade.target_version;
    Ok(Json(UpgradeBody { active_version, outdated_peer_count: 0, outdated_peers: Vec::new(), ..upgrade }))
}
