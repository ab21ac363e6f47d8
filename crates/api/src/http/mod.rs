//! The HTTP routes.

mod auth;
mod bodies;
mod cluster;
mod dashboard;
mod error;
mod extract;
mod groups;
mod openapi;
mod peers;
mod reads;
mod secret;
mod shards;
mod status;
mod tenancy;
mod upgrade;
mod users;

pub(crate) use error::ApiError;

use crate::{state::ApiState, stream};
use axum::{
    Json, Router,
    extract::State,
    http::{Method, StatusCode, Uri},
    middleware,
    routing::{MethodRouter, delete, get, post, put},
};
use listcast_frames::refuse_invalid;
use std::sync::Arc;
use utoipa::OpenApi;

pub(crate) type SharedState = State<Arc<ApiState>>;

pub(crate) fn build_router(state: Arc<ApiState>) -> Router {
    let routes: Vec<(&str, MethodRouter<Arc<ApiState>>)> = vec![
        ("/livez", get(status::get_liveness)),
        ("/healthz", get(status::get_health)),
        ("/metrics", get(status::get_metrics)),
        ("/v1/openapi.json", get(|| async { Json(openapi::ApiDescription::openapi()) })),
        ("/v1/status", get(status::get_status)),
        ("/v1/cluster", get(status::get_cluster)),
        ("/v1/cluster/export", post(cluster::read_export)),
        ("/v1/cluster/recover", post(cluster::recover_cluster)),
        ("/v1/cluster/settings", get(cluster::get_settings).patch(cluster::update_settings)),
        ("/v1/cluster/upgrade", get(upgrade::get_upgrade).post(upgrade::activate_version)),
        ("/v1/peers", get(peers::list_peers)),
        ("/v1/absent-peers", get(peers::list_absent_peers)),
        ("/v1/peers/{peer}/decommission", post(peers::decommission_peer)),
        ("/v1/peers/{peer}/revoke", post(peers::revoke_peer)),
        ("/v1/tokens", get(tenancy::list_tokens).post(tenancy::create_token)),
        ("/v1/tokens/{id}", delete(tenancy::revoke_token)),
        ("/v1/kicks", get(users::list_kicks)),
        ("/v1/kicks/{user}", put(users::kick_user).delete(users::forget_kick)),
        ("/v1/namespaces", get(tenancy::list_namespaces)),
        (
            "/v1/namespaces/{prefix}",
            put(tenancy::create_namespace).patch(tenancy::update_namespace).delete(tenancy::delete_namespace),
        ),
        ("/v1/secret/reload", post(secret::reload_secret)),
        ("/v1/shards/{shard}/recover", post(shards::recover_shard)),
        ("/v1/drain", post(peers::drain_node)),
        (
            "/v1/groups/{name}",
            put(groups::create_group)
                .get(groups::describe_group)
                .patch(groups::update_group)
                .delete(groups::delete_group),
        ),
        ("/v1/groups/{name}/backlog", get(groups::describe_backlog)),
        ("/v1/groups/{name}/members", get(groups::list_members)),
        ("/v1/groups/{name}/members/{peer}", put(groups::add_member).delete(groups::remove_member)),
        ("/v1/groups/{name}/admins/{peer}", put(groups::add_admin).delete(groups::remove_admin)),
        ("/v1/groups/{name}/messages", post(groups::send_message).get(reads::read_messages)),
        ("/v1/groups/{name}/messages/{sequence}", delete(groups::delete_message)),
        ("/v1/groups/{name}/state", get(reads::read_state)),
        ("/v1/groups/{name}/receipts/{sequence}", get(reads::get_receipts)),
        ("/v1/groups/{name}/admins", put(groups::replace_admins)),
        ("/v1/groups/{name}/purge", post(groups::purge_group)),
        ("/v1/groups", get(reads::list_groups)),
        ("/v1/unread-counts", post(reads::count_unread)),
        ("/v1/groups/{name}/trace", get(groups::trace_group)),
        ("/v1/stream", get(stream::open_stream)),
    ];
    let checks = (
        middleware::map_request(auth::authorize_request),
        middleware::from_fn_with_state(state.clone(), bodies::count_bodies),
        middleware::map_request(openapi::validate_inputs),
    );
    routes
        .into_iter()
        .fold(dashboard::build_router(), |router, (path, route)| router.route(path, route.route_layer(checks.clone())))
        .fallback(refuse_path)
        .method_not_allowed_fallback(refuse_method)
        .layer(middleware::from_fn_with_state(state.clone(), auth::authenticate_request))
        .layer(middleware::from_fn(auth::manage_connection))
        .with_state(state)
}

async fn refuse_path(uri: Uri) -> ApiError {
    let message = format!("no route matches {:?}; a group name must be non-empty and percent-encoded", uri.path());
    ApiError { status: StatusCode::NOT_FOUND, error: refuse_invalid(message) }
}

async fn refuse_method(method: Method, uri: Uri) -> ApiError {
    let message = format!("{:?} does not support the method {method}", uri.path());
    ApiError { status: StatusCode::METHOD_NOT_ALLOWED, error: refuse_invalid(message) }
}
