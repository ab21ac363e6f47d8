//! Authenticates requests, and checks the rights of their tokens. A handler finds the `Identity` in the extensions.

use super::{ApiError, SharedState, dashboard::is_dashboard_path};
use crate::{grants::authenticate_token, listener::HttpConnection, state::ApiState};
use axum::{
    extract::{Extension, MatchedPath, Request},
    http::header::{AUTHORIZATION, CONNECTION},
    http::{HeaderValue, StatusCode},
    middleware::Next,
    response::{IntoResponse, Response},
};
use listcast_auth::{CHALLENGE_HEADER, Grant, PROOF_HEADER, Role, create_unauthorized_error, find_claimed_token_id};
use listcast_connection::Identity;
use listcast_group::{ErrorCode, OperationError};
use std::time::Instant;

/// Ends a request whose client has gone, and lets no client keep a connection that the listener would close later.
pub(super) async fn manage_connection(
    Extension(connection): Extension<HttpConnection>,
    request: Request,
    next: Next,
) -> Response {
    let mut response = tokio::select! {
        biased;
        response = next.run(request) => response,
        () = connection.wait_for_reset() => return StatusCode::SERVICE_UNAVAILABLE.into_response(),
    };
    // A proxy would otherwise reuse it for a request with a token, just as its timeout ends.
    if !connection.is_authenticated() && response.status() != StatusCode::SWITCHING_PROTOCOLS {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

pub(super) async fn authenticate_request(state: SharedState, mut request: Request, next: Next) -> Response {
    let path = request.uri().path();
    if matches!(path, "/healthz" | "/livez") || is_dashboard_path(path) {
        return next.run(request).await;
    }
    let authorization = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    match identify_client(&state, authorization.unwrap_or_default()).await {
        Ok((identity, proof)) => {
            let (role, is_read) = (identity.role, request.method().is_safe());
            request.extensions_mut().insert(identity.clone());
            // A WebSocket is counted after its handshake, which happens within the limits of a new connection.
            let connection =
                request.extensions().get::<HttpConnection>().filter(|_| request.uri().path() != "/v1/stream");
            let response = match connection.map(|connection| connection.mark_authenticated(&state.limits, role)) {
                Some(Err(error)) => ApiError::from(error).into_response(),
                _ => next.run(request).await,
            };
            // A read may have waited for longer than a revocation takes.
            let response = if is_read && identity.is_revoked() {
                ApiError::from(create_unauthorized_error()).into_response()
            } else {
                response
            };
            (proof.map(|proof| [(PROOF_HEADER, proof)]), response).into_response()
        }
        Err(error) => {
            ([(CHALLENGE_HEADER, state.authenticator.issue_challenge(Instant::now()))], ApiError::from(error))
                .into_response()
        }
    }
}

/// Returns the client's rights, and the value of the proof header. An `api.token` that holds a token of the cluster has
/// only the rights of that.
async fn identify_client(state: &ApiState, authorization: &str) -> Result<(Identity, Option<String>), OperationError> {
    match find_claimed_token_id(authorization) {
        Some(id) => authenticate_token(state, id, authorization).await.map(|(grant, proof)| (grant.into(), proof)),
        None => state
            .authenticator
            .authenticate(Instant::now(), authorization)
            .map(|Grant { role, proof }| (role.into(), proof)),
    }
}

/// Returns whether a token of the cluster may use `route`. Each operation of those routes is authorized by itself.
fn is_open_to_teams(route: &str) -> bool {
    route.starts_with("/v1/groups")
        || matches!(route, "/v1/unread-counts" | "/v1/stream" | "/v1/status" | "/v1/openapi.json")
}

/// Runs only for a request that has a route. One without an identity is for a public path.
pub(super) async fn authorize_request(route: MatchedPath, request: Request) -> Result<Request, ApiError> {
    if let Some(identity) = request.extensions().get::<Identity>() {
        let role = Role::required_for(request.method().as_str(), request.uri().path());
        if identity.grant.is_some() && !is_open_to_teams(route.as_str()) {
            let message = format!("the request needs the token of the node's {}", role.token_file_name());
            return Err(OperationError::refused(ErrorCode::Forbidden, message).into());
        }
        identity.role.require(role)?;
    }
    Ok(request)
}
