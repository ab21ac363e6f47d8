//! The route with which an operator forces the recovery of a shard.

use super::{ApiError, SharedState, extract::parse_query};
use axum::{
    Json,
    extract::{Path, rejection::PathRejection},
    http::Uri,
};
use listcast_frames::{
    json::{EmptyBody, ErrorBody},
    refuse_invalid,
};
use listcast_node::ShardId;
use serde::Deserialize;
use utoipa::IntoParams;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct RecoveryQuery {
    /// Must be true.
    #[serde(default)]
    accept_data_loss: bool,
}

/// Makes a shard that has no safe recovery continue from its best intact log. Acknowledged operations may be lost.
#[utoipa::path(post, path = "/v1/shards/{shard}/recover",
    params(("shard" = u32, Path, description = "From `unavailable_shards` of `GET /v1/cluster`."), RecoveryQuery),
    responses((status = OK, body = EmptyBody), (status = "default", body = ErrorBody)))]
pub(super) async fn recover_shard(
    state: SharedState,
    path: Result<Path<ShardId>, PathRejection>,
    uri: Uri,
) -> Result<Json<EmptyBody>, ApiError> {
    let Path(shard) = path.map_err(|rejection| refuse_invalid(rejection.body_text()))?;
    let RecoveryQuery { accept_data_loss } = parse_query(&uri)?;
    if !accept_data_loss {
        return Err(refuse_invalid("a forced recovery needs accept_data_loss=true").into());
    }
    state.node.force_recovery(shard).await?;
    tracing::error!(%shard, "forced a recovery: acknowledged operations may be lost");
    Ok(Json(EmptyBody {}))
}
