//! The HTTP routes, their authentication and their OpenAPI description.

mod dashboard;
mod error;
mod extract;
mod groups;
mod peers;
mod secret;
mod shards;
mod status;

pub(crate) use error::ApiError;

use crate::{state::ApiState, stream};
use axum::{
    Json, Router,
    extract::{Request, State},
    http::{Method, StatusCode, Uri, header::AUTHORIZATION},
    middleware::{self, Next},
    response::Response,
    routing::{get, post, put},
};
use listcast_frames::refuse_invalid;
use listcast_group::{ErrorCode, OperationError};
use std::sync::Arc;
use utoipa::{
    Modify, OpenApi,
    openapi::security::{Http, HttpAuthScheme, SecurityScheme},
};

pub(crate) type SharedState = State<Arc<ApiState>>;

#[derive(OpenApi)]
#[openapi(
    info(title = "listcast", description = "The local API of a listcast node."),
    modifiers(&BearerScheme),
    security(("bearer" = [])),
    paths(
        status::get_health,
        status::get_metrics,
        status::get_status,
        status::get_cluster,
        peers::list_peers,
        peers::revoke_peer,
        peers::drain_node,
        secret::reload_secret,
        shards::recover_shard,
        groups::create_group,
        groups::describe_group,
        groups::delete_group,
        groups::list_members,
        groups::add_member,
        groups::remove_member,
        groups::add_admin,
        groups::remove_admin,
        groups::send_message,
        groups::trace_group,
        stream::open_stream,
    )
)]
struct ApiDescription;

struct BearerScheme;

impl Modify for BearerScheme {
    fn modify(&self, description: &mut utoipa::openapi::OpenApi) {
        let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        description.components.get_or_insert_default().add_security_scheme("bearer", scheme);
    }
}

pub(crate) fn build_router(state: Arc<ApiState>) -> Router {
    Router::new()
        .route("/healthz", get(status::get_health))
        .route("/metrics", get(status::get_metrics))
        .route("/v1/openapi.json", get(|| async { Json(ApiDescription::openapi()) }))
        .route("/v1/status", get(status::get_status))
        .route("/v1/cluster", get(status::get_cluster))
        .route("/v1/peers", get(peers::list_peers))
        .route("/v1/peers/{peer}/revoke", post(peers::revoke_peer))
        .route("/v1/secret/reload", post(secret::reload_secret))
        .route("/v1/shards/{shard}/recover", post(shards::recover_shard))
        .route("/v1/drain", post(peers::drain_node))
        .route("/v1/groups/{name}", put(groups::create_group).get(groups::describe_group).delete(groups::delete_group))
        .route("/v1/groups/{name}/members", get(groups::list_members))
        .route("/v1/groups/{name}/members/{peer}", put(groups::add_member).delete(groups::remove_member))
        .route("/v1/groups/{name}/admins/{peer}", put(groups::add_admin).delete(groups::remove_admin))
        .route("/v1/groups/{name}/messages", post(groups::send_message))
        .route("/v1/groups/{name}/trace", get(groups::trace_group))
        .route("/v1/stream", get(stream::open_stream))
        .merge(dashboard::build_router())
        .fallback(refuse_path)
        .method_not_allowed_fallback(refuse_method)
        .layer(middleware::from_fn_with_state(state.clone(), require_token))
        .with_state(state)
}

async fn require_token(State(state): SharedState, request: Request, next: Next) -> Result<Response, ApiError> {
    if request.uri().path() != "/healthz" && !dashboard::is_dashboard_path(request.uri().path()) {
        let credentials = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        let is_valid = credentials
            .is_some_and(|(scheme, token)| scheme.eq_ignore_ascii_case("bearer") && state.is_valid_token(token.trim()));
        if !is_valid {
            let message = "the Authorization header must be \"Bearer TOKEN\", with the token of the file api.token";
            return Err(OperationError::refused(ErrorCode::Unauthorized, message).into());
        }
    }
    Ok(next.run(request).await)
}

async fn refuse_path(uri: Uri) -> ApiError {
    let message = format!("no route matches {:?}; a group name must be non-empty and percent-encoded", uri.path());
    ApiError { status: StatusCode::NOT_FOUND, error: refuse_invalid(message) }
}

async fn refuse_method(method: Method, uri: Uri) -> ApiError {
    let message = format!("{:?} does not support the method {method}", uri.path());
    ApiError { status: StatusCode::METHOD_NOT_ALLOWED, error: refuse_invalid(message) }
}
