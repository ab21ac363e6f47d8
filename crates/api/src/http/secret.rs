//! The route that applies a step of a rotation of the cluster secret.

use super::{ApiError, SharedState};
use axum::Json;
use listcast_frames::json::{ErrorBody, SecretBody};

/// Reads the node's secret file again, and `<secret file>.accepted` if that exists. After an error nothing has changed.
#[utoipa::path(post, path = "/v1/secret/reload",
    responses((status = OK, body = SecretBody), (status = "default", body = ErrorBody)))]
pub(super) async fn reload_secret(state: SharedState) -> Result<Json<SecretBody>, ApiError> {
    let fingerprints = state.node.reload_secret().await?;
    Ok(Json(SecretBody { fingerprint: fingerprints.current, accepted_fingerprint: fingerprints.accepted }))
}
