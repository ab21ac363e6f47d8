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

/// Reads this peer's `peer_id`, `version`, `has_subscriber`, `live_peer_count`, readiness, roles and counters.
#[utoipa::path(get, path = "/v1/status",
    responses((status = OK, body = Object), (status = "default", body = ErrorBody)))]
pub(super) async fn get_status(state: SharedState) -> Result<impl IntoResponse, ApiError> {
    Ok(Json(crate::status::read_status(&state.node).await?))
}

/// Asks the controllers for `live_peer_count`, `unavailable_shard_count` and `under_replicated_shard_count`.
#[utoipa::path(get, path = "/v1/cluster",
    responses((status = OK, body = Object), (status = "default", body = ErrorBody)))]
pub(super) async fn get_cluster(state: SharedState) -> Result<impl IntoResponse, ApiError> {
    Ok(Json(state.node.get_cluster_status().await?))
}
