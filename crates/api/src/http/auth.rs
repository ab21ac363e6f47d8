//! Authenticates requests, and checks the rights of their tokens. A handler finds the `Role` in the extensions.

use super::{ApiError, SharedState, dashboard::is_dashboard_path};
use crate::listener::HttpConnection;
use axum::{
    extract::{Extension, Request},
    http::header::{AUTHORIZATION, CONNECTION},
    http::{HeaderValue, StatusCode},
    middleware::Next,
    response::{IntoResponse, Response},
};
use listcast_auth::{CHALLENGE_HEADER, Grant, PROOF_HEADER, Role};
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
    let now = Instant::now();
    match state.authenticator.authenticate(now, authorization.unwrap_or_default()) {
        Ok(Grant { role, proof }) => {
            request.extensions_mut().insert(role);
            // A WebSocket is counted after its handshake, which happens within the limits of a new connection.
            let connection =
                request.extensions().get::<HttpConnection>().filter(|_| request.uri().path() != "/v1/stream");
            let response = match connection.map(|connection| connection.mark_authenticated(&state.limits, role)) {
                Some(Err(error)) => ApiError::from(error).into_response(),
                _ => next.run(request).await,
            };
            (proof.map(|proof| [(PROOF_HEADER, proof)]), response).into_response()
        }
        Err(error) => {
            ([(CHALLENGE_HEADER, state.authenticator.issue_challenge(now))], ApiError::from(error)).into_response()
        }
    }
}

/// Runs only for a request that has a route. One without a role is for a public path.
pub(super) async fn authorize_request(request: Request) -> Result<Request, ApiError> {
    if let Some(role) = request.extensions().get::<Role>() {
        role.require(Role::required_for(request.method().as_str(), request.uri().path()))?;
    }
    Ok(request)
}
