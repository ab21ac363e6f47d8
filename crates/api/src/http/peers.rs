//! The routes with which an operator manages peers.

use super::{ApiError, SharedState, extract::parse_query};
use axum::{
    Json,
    extract::{Path, rejection::PathRejection},
    http::Uri,
};
use listcast_directory::{AbsentPeer, MAX_ABSENT_PAGE_PEERS, SiteId};
use listcast_frames::{
    json::{AbsentPeerBody, AbsentPeerPageBody, EmptyBody, ErrorBody, PeerBody, PeerPageBody, ReleaseBody, parse_peer},
    refuse_invalid,
};
use listcast_group::{ErrorCode, OperationError};
use listcast_node::{Directory, PeerRecord, PeerState, ProtocolRange, Release};
use listcast_wire::{PeerId, PeerIndex};
use serde::Deserialize;
use std::{collections::HashSet, time::Duration};
use utoipa::IntoParams;

const DEFAULT_PAGE_PEERS: usize = 1000;
const MAX_PAGE_PEERS: usize = 10_000;
pub(super) const HOST_NAME_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct PeerPageQuery {
    /// The `next_after` of the previous page.
    after: Option<u32>,
    /// The page size, 1 to 10,000. Default: 1,000.
    limit: Option<usize>,
    /// Lists only the peers in this state: `up`, `draining` or `down`.
    state: Option<String>,
    /// Lists only the peers with these comma-separated IDs.
    peer_ids: Option<String>,
    /// Whether to ask the controllers for the host names. Default: true.
    host_names: Option<bool>,
}

/// Reads one page of the peers in this node's directory.
#[utoipa::path(get, path = "/v1/peers", params(PeerPageQuery),
    responses((status = OK, body = PeerPageBody), (status = "default", body = ErrorBody)))]
pub(super) async fn list_peers(state: SharedState, uri: Uri) -> Result<Json<PeerPageBody>, ApiError> {
    let PeerPageQuery { after, limit, state: selected_state, peer_ids, host_names } = parse_query(&uri)?;
    let selected_ids: Option<HashSet<PeerId>> = peer_ids
        .map(|list| list.split(',').map(str::parse::<PeerId>).collect())
        .transpose()
        .map_err(|_| refuse_invalid("peer_ids must be comma-separated peer IDs"))?;
    let is_selected = |state| selected_state.as_ref().is_none_or(|name| name == get_state_name(state));
    if ![PeerState::Up, PeerState::Draining, PeerState::Down].into_iter().any(is_selected) {
        return Err(refuse_invalid("state must be up, draining or down").into());
    }
    let limit = limit.unwrap_or(DEFAULT_PAGE_PEERS);
    if !(1..=MAX_PAGE_PEERS).contains(&limit) {
        return Err(refuse_invalid(format!("limit must be 1 to {MAX_PAGE_PEERS}, got {limit}")).into());
    }
    let directory = state.node.get_directory().await?;
    let indexes = after.map_or(0, |index| index.saturating_add(1))..directory.index_limit();
    let mut records = indexes
        .filter_map(|index| Some((index, directory.get_peer(PeerIndex(index))?)))
        .filter(|(_, record)| is_selected(record.state))
        .filter(|(_, record)| selected_ids.as_ref().is_none_or(|ids| ids.contains(&record.peer_id)));
    let page: Vec<_> = records.by_ref().take(limit).collect();
    let queried_ids =
        if host_names.unwrap_or(true) { page.iter().map(|(_, record)| record.peer_id).collect() } else { Vec::new() };
    let mut hosts = state.node.get_host_names(&queried_ids, HOST_NAME_TIMEOUT).await;
    Ok(Json(PeerPageBody {
        peers: page
            .iter()
            .map(|(index, record)| describe_peer(&directory, PeerIndex(*index), record, hosts.remove(&record.peer_id)))
            .collect(),
        sites: (0..=u16::MAX).map_while(|site| directory.get_site_name(SiteId(site))).map(Into::into).collect(),
        next_after: records.next().and(page.last()).map(|&(index, _)| index),
    }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct AbsentPeerQuery {
    /// The `next_after` of the previous page.
    #[param(value_type = Option<String>)]
    after: Option<PeerId>,
}

/// Asks the controllers for one page of the peers that are down, including those that the directory no longer lists.
#[utoipa::path(get, path = "/v1/absent-peers", params(AbsentPeerQuery),
    responses((status = OK, body = AbsentPeerPageBody), (status = "default", body = ErrorBody)))]
pub(super) async fn list_absent_peers(state: SharedState, uri: Uri) -> Result<Json<AbsentPeerPageBody>, ApiError> {
    let AbsentPeerQuery { after } = parse_query(&uri)?;
    let (page, directory) = (state.node.list_absent_peers(after).await?, state.node.get_directory().await?);
    let next_after = page.get(MAX_ABSENT_PAGE_PEERS - 1).map(|last| last.peer_id);
    let describe_absence = |absent: AbsentPeer| AbsentPeerBody {
        peer: PeerBody {
            peer_id: absent.peer_id,
            address: absent.address,
            site: directory.get_site_name(absent.site).unwrap_or_default().to_owned(),
            host: Some(absent.host),
            state: get_state_name(PeerState::Down).to_owned(),
            is_storage: absent.is_storage,
            release: describe_release(absent.release),
        },
        absent_ms: convert_to_millis(absent.absent_time),
        lease_ms: absent.lease.map(convert_to_millis),
    };
    Ok(Json(AbsentPeerPageBody { peers: page.into_iter().map(describe_absence).collect(), next_after }))
}

pub(super) fn convert_to_millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

fn get_state_name(state: PeerState) -> &'static str {
    match state {
        PeerState::Up => "up",
        PeerState::Draining => "draining",
        PeerState::Down => "down",
    }
}

pub(super) fn describe_release(release: Release) -> ReleaseBody {
    let ProtocolRange { min, max } = release.protocols;
    ReleaseBody { version: release.format_number(), min_protocol_version: min, max_protocol_version: max }
}

pub(super) fn describe_peer(
    directory: &Directory,
    index: PeerIndex,
    record: &PeerRecord,
    host: Option<String>,
) -> PeerBody {
    PeerBody {
        peer_id: record.peer_id,
        address: record.address,
        site: directory.get_site_name(record.site).unwrap_or_default().to_owned(),
        host,
        state: get_state_name(record.state).to_owned(),
        is_storage: record.is_storage,
        release: describe_release(directory.get_release(index)),
    }
}

fn parse_other_peer(
    state: &SharedState,
    path: Result<Path<String>, PathRejection>,
    action: &str,
) -> Result<PeerId, OperationError> {
    let Path(peer) = path.map_err(|rejection| refuse_invalid(rejection.body_text()))?;
    parse_peer(&peer)?.filter(|&peer_id| peer_id != state.node.peer_id()).ok_or_else(|| {
        refuse_invalid(format!(
            "a node cannot {action} its own peer: it would stop before the answer; use another node"
        ))
    })
}

/// Declares that another peer is gone for good. It leaves its groups, and no longer counts toward the replica target.
#[utoipa::path(post, path = "/v1/peers/{peer}/decommission", params(("peer" = String, Path, description = "A peer ID.")),
    responses((status = OK, body = EmptyBody), (status = "default", body = ErrorBody)))]
pub(super) async fn decommission_peer(
    state: SharedState,
    path: Result<Path<String>, PathRejection>,
) -> Result<Json<EmptyBody>, ApiError> {
    let peer_id = parse_other_peer(&state, path, "decommission")?;
    state.node.decommission_peer(peer_id).await?;
    tracing::info!(%peer_id, "decommissioned a peer");
    Ok(Json(EmptyBody {}))
}

/// Bans another peer's identity from the cluster. It cannot be undone.
#[utoipa::path(post, path = "/v1/peers/{peer}/revoke", params(("peer" = String, Path, description = "A peer ID.")),
    responses((status = OK, body = EmptyBody), (status = "default", body = ErrorBody)))]
pub(super) async fn revoke_peer(
    state: SharedState,
    path: Result<Path<String>, PathRejection>,
) -> Result<Json<EmptyBody>, ApiError> {
    let peer_id = parse_other_peer(&state, path, "revoke")?;
    state.node.revoke_peer(peer_id).await?;
    tracing::warn!(%peer_id, "revoked a peer");
    Ok(Json(EmptyBody {}))
}

/// Moves this node's data and roles to other hosts, and stops it. The answer comes when it has stopped.
#[utoipa::path(post, path = "/v1/drain",
    responses((status = OK, body = EmptyBody), (status = "default", body = ErrorBody)))]
pub(super) async fn drain_node(state: SharedState) -> Result<Json<EmptyBody>, ApiError> {
    // The drain goes on if the client disconnects.
    let result = tokio::spawn(async move { state.node.drain().await }).await;
    result.map_err(|error| OperationError::unknown(ErrorCode::Unavailable, error.to_string()))??;
    Ok(Json(EmptyBody {}))
}
