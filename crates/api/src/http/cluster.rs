//! The routes with which an operator changes the cluster's settings, backs it up and recovers it.

use super::{
    ApiError, SharedState,
    extract::{parse_query, read_body, read_json_body},
    peers::convert_to_millis,
};
use axum::{Json, body::Body, http::Uri};
use listcast_frames::json::{ErrorBody, SettingsBody, deserialize_nullable};
use listcast_node::ClusterStatus;
use serde::Deserialize;
use std::time::Duration;
use utoipa::{IntoParams, ToSchema};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct SettingsUpdate {
    /// How long a member may make no progress before it gets a gap notice.
    retention_ms: Option<u64>,
    /// How long a peer without a lease may be absent before it is decommissioned. With null or 0, it never is.
    #[serde(default, deserialize_with = "deserialize_nullable")]
    peer_expiry_ms: Option<Option<u64>>,
    /// The number of hosts that hold each sealed segment, from the write quorum to 16.
    segment_copy_count: Option<u8>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct RecoveryQuery {
    /// Whether to go on even if acknowledged operations may be lost. Default: false.
    #[serde(default)]
    accept_data_loss: bool,
}

/// Asks the controllers for the cluster's settings.
#[utoipa::path(get, path = "/v1/cluster/settings",
    responses((status = OK, body = SettingsBody), (status = "default", body = ErrorBody)))]
pub(super) async fn get_settings(state: SharedState) -> Result<Json<SettingsBody>, ApiError> {
    Ok(describe_settings(state.node.get_cluster_status().await?))
}

fn describe_settings(ClusterStatus { settings, shard_count, peer_expiry, .. }: ClusterStatus) -> Json<SettingsBody> {
    Json(SettingsBody {
        replica_count: settings.replica_count,
        write_quorum: settings.write_quorum,
        retention_ms: convert_to_millis(settings.retention),
        peer_expiry_ms: peer_expiry.map(convert_to_millis),
        max_payload_bytes: settings.max_payload_bytes,
        segment_copy_count: settings.get_segment_copy_count(),
        shard_count,
    })
}

/// Changes the cluster's settings, and returns all of them.
#[utoipa::path(patch, path = "/v1/cluster/settings", request_body = SettingsUpdate,
    responses((status = OK, body = SettingsBody), (status = "default", body = ErrorBody)))]
pub(super) async fn update_settings(state: SharedState, body: Body) -> Result<Json<SettingsBody>, ApiError> {
    let SettingsUpdate { retention_ms, peer_expiry_ms, segment_copy_count } = read_json_body(body).await?;
    let peer_expiry_ms = peer_expiry_ms.map(Option::unwrap_or_default);
    let update = listcast_node::SettingsUpdate {
        retention: retention_ms.map(Duration::from_millis),
        peer_expiry: peer_expiry_ms.map(|millis| (millis > 0).then(|| Duration::from_millis(millis))),
        segment_copy_count,
    };
    let status = state.node.update_settings(update).await?;
    tracing::warn!(retention_ms, peer_expiry_ms, segment_copy_count, "changed the cluster's settings");
    Ok(describe_settings(status))
}

/// Makes one read for `listcast cluster backup`. The bodies are binary, and may change with each protocol version.
#[utoipa::path(post, path = "/v1/cluster/export",
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = OK, body = String, content_type = "application/octet-stream"), (status = "default", body = ErrorBody)))]
pub(super) async fn read_export(state: SharedState, body: Body) -> Result<bytes::Bytes, ApiError> {
    let request = listcast_wire::decode(&read_body(body).await?)
        .map_err(|error| listcast_frames::refuse_invalid(format!("the body is not a read of a backup: {error}")))?;
    Ok(listcast_wire::encode(&state.node.read_export(request).await?))
}

/// Makes the controllers and all shards continue from the running nodes' disks, and returns the cluster's status.
#[utoipa::path(post, path = "/v1/cluster/recover", params(RecoveryQuery),
    responses((status = OK, body = Object), (status = "default", body = ErrorBody)))]
pub(super) async fn recover_cluster(state: SharedState, uri: Uri) -> Result<Json<ClusterStatus>, ApiError> {
    let RecoveryQuery { accept_data_loss } = parse_query(&uri)?;
    tracing::warn!(accept_data_loss, "an operator is recovering the cluster");
    Ok(Json(state.node.recover_cluster(accept_data_loss).await?))
}
