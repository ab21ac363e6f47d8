//! The routes that report on the node and the cluster.

use super::{ApiError, SharedState};
use axum::{Json, http::header::CONTENT_TYPE, response::IntoResponse};
use listcast_frames::json::{EmptyBody, ErrorBody};
use listcast_group::{ErrorCode, OperationError};

/// Succeeds while the process runs. It needs no token.
#[utoipa::path(get, path = "/livez", security(()), responses((status = OK, body = EmptyBody)))]
pub(super) async fn get_liveness() -> Json<EmptyBody> {
    Json(EmptyBody {})
}

/// Succeeds once the peer is admitted and can serve. It needs no token.
#[utoipa::path(get, path = "/healthz", security(()),
    responses((status = OK, body = EmptyBody), (status = SERVICE_UNAVAILABLE, body = ErrorBody)))]
pub(super) async fn get_health(state: SharedState) -> Result<Json<EmptyBody>, ApiError> {
    if state.node.is_ready() && !state.is_draining() {
        return Ok(Json(EmptyBody {}));
    }
    // The reason names addresses of other peers, so it needs the token.
    Err(OperationError::refused(ErrorCode::Unavailable, "the peer is not ready; GET /v1/status has the reason").into())
}

/// Reads the metrics in the Prometheus text format.
#[utoipa::path(get, path = "/metrics",
    responses((status = OK, body = String, content_type = "text/plain"), (status = "default", body = ErrorBody)))]
pub(super) async fn get_metrics(state: SharedState) -> Result<impl IntoResponse, ApiError> {
    let status = state.node.get_status().await?;
    // Only one controller reports on the cluster, so that scraping every peer puts no load on the controllers.
    let cluster = if status.roles.reports_cluster_status { state.node.get_cluster_status().await.ok() } else { None };
    Ok(([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], state.metrics.encode_text(&status, cluster.as_ref())))
}

/// Reads the state of this node.
///
/// | Field | Meaning |
/// |---|---|
/// | `peer_id`, `cluster_id`, `version` | Its identity, its cluster and its release |
/// | `address`, `site`, `host`, `endpoint` | Where other peers reach it, and its index and incarnation |
/// | `is_ready`, `not_ready_reason` | Whether it is admitted and can serve |
/// | `has_subscriber` | Whether an application is subscribed |
/// | `live_peer_count`, `directory_version` | Its view of the cluster |
/// | `roles`, `primary_shards` | What it serves |
/// | `drain` | The progress of a drain, or null |
/// | `counters` | The values that `/metrics` describes |
#[utoipa::path(get, path = "/v1/status",
    responses((status = OK, body = Object), (status = "default", body = ErrorBody)))]
pub(super) async fn get_status(state: SharedState) -> Result<impl IntoResponse, ApiError> {
    Ok(Json(crate::status::read_status(&state.node).await?))
}

/// Asks the controllers for the state of the cluster.
///
/// | Field | Meaning |
/// |---|---|
/// | `outage` | Null unless the controllers have no leader |
/// | `awaited_peers` | The peers whose return the controllers or a shard need |
/// | `controllers` | Each one's `peer_id`, `is_leader`, `is_voter` and `is_live` |
/// | `live_peer_count`, `live_peers_by_site`, `directory_version` | The directory |
/// | `shard_count`, `unavailable_shard_count`, `under_replicated_shard_count`, `moving_shard_count` | Shard health |
/// | `incomplete_shard_count` | The shards of which no live replica has the whole backlog |
/// | `segments` | The sealed segments: `segment_count`, `byte_count`, `under_replicated_count` and `lowest_copy_count` |
/// | `unavailable_shards` | Each one's `reason` and `awaited_peers` |
/// | `replica_target` | The replicas that each shard should have |
/// | `live_storage_host_count`, `missing_host_count` | The storage hosts, and how many more a failover needs |
/// | `tolerated_host_loss_count`, `critical_sites` | How many more hosts it can lose, and which sites it cannot |
/// | `home_sites` | Null, or by name each one's `shard_count`, and the `away_shard_count` of those without a primary there |
/// | `storage_full_peers` | The storage peers that are at their quota or out of space |
/// | `diverged_peers` | Peers from whose directory the controllers' does not descend, as after a restore |
/// | `absent_peer_count`, `absent_retained_bytes` | The peers that are down and not decommissioned, and the messages that they are owed |
/// | `peer_expiry` | The time after which an absent peer without a lease is decommissioned, or null |
/// | `settings` | Those of `init` |
#[utoipa::path(get, path = "/v1/cluster",
    responses((status = OK, body = Object), (status = "default", body = ErrorBody)))]
pub(super) async fn get_cluster(state: SharedState) -> Result<impl IntoResponse, ApiError> {
    Ok(Json(state.node.get_cluster_status().await?))
}
