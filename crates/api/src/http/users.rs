//! The routes with which an operator kicks the users of MQTT clients.

use super::tenancy::PathParameter;
use super::{ApiError, SharedState};
use axum::Json;
use listcast_directory::{Tenancy, UserName};
use listcast_frames::json::{EmptyBody, ErrorBody, KickBody, KickListBody};
use listcast_frames::refuse_invalid;
use listcast_group::OperationError;

fn parse_user(text: &str) -> Result<UserName, OperationError> {
    let limit = Tenancy::MAX_USER_BYTES;
    text.parse().map_err(|_| refuse_invalid(format!("a user must have at most {limit} bytes, got {}", text.len())))
}

/// Refuses the JWTs that a user has now. Each node ends their MQTT connections within 5 s.
#[utoipa::path(put, path = "/v1/kicks/{user}", params(("user" = String, Path, description = "The claim `sub`, percent-encoded.")),
    responses((status = OK, body = KickBody), (status = "default", body = ErrorBody)))]
pub(super) async fn kick_user(
    state: SharedState,
    PathParameter(user): PathParameter,
) -> Result<Json<KickBody>, ApiError> {
    let kicked_at_ms = state.node.kick_user(parse_user(&user)?).await?;
    tracing::info!(?user, "kicked a user");
    Ok(Json(KickBody { user, kicked_at_ms }))
}

/// Lists the kicked users.
#[utoipa::path(get, path = "/v1/kicks",
    responses((status = OK, body = KickListBody), (status = "default", body = ErrorBody)))]
pub(super) async fn list_kicks(state: SharedState) -> Result<Json<KickListBody>, ApiError> {
    let tenancy = state.node.get_current_tenancy().await?;
    let kicks = tenancy.kicks().iter().map(|(user, &kicked_at_ms)| KickBody { user: user.to_string(), kicked_at_ms });
    Ok(Json(KickListBody { kicks: kicks.collect() }))
}

/// Forgets a kick, so that the user's earlier JWTs are accepted until they expire.
#[utoipa::path(delete, path = "/v1/kicks/{user}", params(("user" = String, Path, description = "The user, percent-encoded.")),
    responses((status = OK, body = EmptyBody), (status = "default", body = ErrorBody)))]
pub(super) async fn forget_kick(
    state: SharedState,
    PathParameter(user): PathParameter,
) -> Result<Json<EmptyBody>, ApiError> {
    state.node.forget_kick(parse_user(&user)?).await?;
    Ok(Json(EmptyBody {}))
}
