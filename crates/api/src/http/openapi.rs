//! The OpenAPI description. It also determines the query parameters that each route accepts, and whether it takes a body.

use super::{ApiError, cluster, extract, groups, peers, reads, secret, shards, status, tenancy, users};
use crate::stream;
use axum::{
    body::Body,
    extract::{MatchedPath, Request},
    http::Method,
};
use listcast_frames::refuse_invalid;
use serde::Deserialize;
use std::{collections::HashMap, sync::LazyLock};
use utoipa::{
    Modify, OpenApi,
    openapi::{
        PathItem, RefOr,
        path::{Operation, ParameterIn},
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};

struct RouteInputs {
    query_names: Vec<String>,
    has_body: bool,
}

/// The only JSON object that a route without a request body accepts.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EmptyObject {}

/// The accepted inputs by method and path template.
static ROUTE_INPUTS: LazyLock<HashMap<(Method, String), RouteInputs>> = LazyLock::new(|| {
    let mut inputs = HashMap::new();
    for (path, item) in &mut ApiDescription::openapi().paths.paths {
        for (method, operation) in list_operations(item) {
            let parameters =
                operation.parameters.take().into_iter().flatten().filter_map(|parameter| match parameter {
                    RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query => Some(parameter.name),
                    _ => None,
                });
            let has_body = operation.request_body.is_some();
            inputs.insert((method, path.clone()), RouteInputs { query_names: parameters.collect(), has_body });
        }
    }
    inputs
});

#[derive(OpenApi)]
#[openapi(
    info(title = "listcast", description = "The local API of a listcast node."),
    modifiers(&BearerScheme, &ResponseDescriptions),
    security(("bearer" = [])),
    paths(
        status::get_liveness,
        status::get_health,
        status::get_metrics,
        status::get_status,
        status::get_cluster,
        cluster::get_settings,
        cluster::update_settings,
        cluster::read_export,
        cluster::recover_cluster,
        super::upgrade::get_upgrade,
        super::upgrade::activate_version,
        peers::list_peers,
        peers::list_absent_peers,
        peers::decommission_peer,
        peers::revoke_peer,
        peers::drain_node,
        secret::reload_secret,
        tenancy::create_token,
        tenancy::list_tokens,
        tenancy::revoke_token,
        users::kick_user,
        users::list_kicks,
        users::forget_kick,
        tenancy::list_namespaces,
        tenancy::create_namespace,
        tenancy::update_namespace,
        tenancy::delete_namespace,
        shards::recover_shard,
        groups::create_group,
        groups::describe_group,
        groups::describe_backlog,
        groups::delete_group,
        groups::list_members,
        groups::add_member,
        groups::remove_member,
        groups::add_admin,
        groups::remove_admin,
        groups::send_message,
        groups::delete_message,
        groups::trace_group,
        groups::update_group,
        groups::purge_group,
        groups::replace_admins,
        reads::read_messages,
        reads::read_state,
        reads::get_receipts,
        reads::list_groups,
        reads::count_unread,
        stream::open_stream,
    )
)]
pub(super) struct ApiDescription;

struct BearerScheme;

impl Modify for BearerScheme {
    fn modify(&self, description: &mut utoipa::openapi::OpenApi) {
        let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        description.components.get_or_insert_default().add_security_scheme("bearer", scheme);
    }
}

/// OpenAPI requires a description of each response.
struct ResponseDescriptions;

impl Modify for ResponseDescriptions {
    fn modify(&self, description: &mut utoipa::openapi::OpenApi) {
        let operations = description.paths.paths.values_mut().flat_map(list_operations);
        for (status, response) in operations.flat_map(|(_, operation)| &mut operation.responses.responses) {
            if let RefOr::T(response) = response
                && response.description.is_empty()
            {
                let text = if status == "200" { "Success." } else { "An error with its code and outcome." };
                response.description = text.into();
            }
        }
    }
}

fn list_operations(item: &mut PathItem) -> impl Iterator<Item = (Method, &mut Operation)> {
    let PathItem { get, put, post, patch, delete, .. } = item;
    [(Method::GET, get), (Method::PUT, put), (Method::POST, post), (Method::PATCH, patch), (Method::DELETE, delete)]
        .into_iter()
        .filter_map(|(method, operation)| Some((method, operation.as_mut()?)))
}

pub(super) fn takes_body(method: &Method, route: &MatchedPath) -> bool {
    ROUTE_INPUTS.get(&(method.clone(), route.as_str().to_owned())).is_some_and(|inputs| inputs.has_body)
}

/// Refuses a query parameter or a body that the route does not describe, because ignoring it could change the request's
/// meaning.
pub(super) async fn validate_inputs(route: MatchedPath, mut request: Request) -> Result<Request, ApiError> {
    let Some(inputs) = ROUTE_INPUTS.get(&(request.method().clone(), route.as_str().to_owned())) else {
        return Ok(request);
    };
    let names = &inputs.query_names;
    let parameters: Vec<(String, String)> = extract::parse_query(request.uri())?;
    if let Some((name, _)) = parameters.iter().find(|(name, _)| !names.contains(name)) {
        return Err(refuse_invalid(format!("unknown query parameter {name:?}; the route accepts {names:?}")).into());
    }
    if !inputs.has_body {
        let EmptyObject {} = extract::read_json_body(std::mem::replace(request.body_mut(), Body::empty())).await?;
    }
    Ok(request)
}
