//! The routes with which an operator manages tokens and namespaces.

use super::extract::{parse_query, read_json_body, validate_percent_encoding};
use super::{ApiError, SharedState};
use axum::extract::{FromRequestParts, Path};
use axum::{Json, body::Body, http::Uri, http::request::Parts};
use listcast_directory::{ClusterToken, Directory, Namespace, Prefix, Right, Rights, Tenancy, TokenId};
use listcast_frames::json::{EmptyBody, ErrorBody, NamespaceBody, NamespaceListBody, TokenBody, TokenListBody};
use listcast_frames::{json::deserialize_nullable, refuse_invalid};
use listcast_group::OperationError;
use listcast_node::Node;
use serde::Deserialize;
use std::time::Duration;
use utoipa::{IntoParams, ToSchema};

/// A new token.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct TokenRequest {
    /// It covers the groups whose names start with this. An empty one covers all.
    prefix: String,
    /// Some of `send`, `read`, `join` and `admin`.
    #[schema(value_type = Vec<String>)]
    rights: Vec<Right>,
    /// The time after which it is refused. Default: never.
    expires_in_ms: Option<u64>,
}

/// The settings of a namespace. An absent one is unchanged, and null restores its default.
#[derive(Default, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
struct NamespaceRequest {
    /// The retained bytes of all its groups at which their sends are refused.
    #[serde(deserialize_with = "deserialize_nullable")]
    max_bytes: Option<Option<u64>>,
    /// How many levels of an MQTT topic name its group, at most 255.
    #[serde(deserialize_with = "deserialize_nullable")]
    group_levels: Option<Option<u64>>,
    /// The site of its groups' primaries. Only a creation may name one.
    #[serde(deserialize_with = "deserialize_nullable")]
    site: Option<Option<String>>,
}

/// The only parameter of a route's path.
pub(super) struct PathParameter(pub String);

impl<S: Send + Sync> FromRequestParts<S> for PathParameter {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        validate_percent_encoding(parts.uri.path(), "path")?;
        let path = Path::from_request_parts(parts, state).await;
        Ok(Self(path.map_err(|rejection| refuse_invalid(rejection.body_text()))?.0))
    }
}

fn parse_prefix(text: &str) -> Result<Prefix, OperationError> {
    let limit = Tenancy::MAX_PREFIX_BYTES;
    text.parse().map_err(|_| refuse_invalid(format!("a prefix must have at most {limit} bytes, got {}", text.len())))
}

/// Returns the function that applies the settings in `body`.
async fn read_update(node: &Node, body: Body) -> Result<impl Fn(&mut Namespace) + use<>, OperationError> {
    let NamespaceRequest { max_bytes, group_levels, site } = read_json_body(body).await?;
    let site = match site {
        Some(Some(site_name)) => Some(Some(node.find_storage_site(&site_name).await?)),
        Some(None) => Some(None),
        None => None,
    };
    let group_levels = group_levels.map(|levels| levels.map(u8::try_from).transpose()).transpose();
    let group_levels = group_levels.map_err(|_| refuse_invalid("group_levels must be at most 255"))?;
    Ok(move |namespace: &mut Namespace| {
        namespace.max_bytes = max_bytes.unwrap_or(namespace.max_bytes);
        namespace.group_levels = group_levels.unwrap_or(namespace.group_levels);
        namespace.site = site.unwrap_or(namespace.site);
    })
}

fn describe_token(id: TokenId, token: &ClusterToken) -> TokenBody {
    let &ClusterToken { prefix, rights, created_at_ms, expires_at_ms, stored_key: _ } = token;
    let rights = rights.iter().map(|(_, name)| name.to_owned()).collect();
    TokenBody { id, token: None, prefix: prefix.to_string(), rights, created_at_ms, expires_at_ms }
}

fn describe_namespace(directory: &Directory, namespace: &Namespace) -> NamespaceBody {
    let &Namespace { prefix, max_bytes, group_levels, site, id: _ } = namespace;
    let site = site.and_then(|site| directory.get_site_name(site)).map(str::to_owned);
    NamespaceBody { prefix: prefix.to_string(), max_bytes, group_levels, site }
}

async fn describe_changed_namespace(node: &Node, namespace: &Namespace) -> Result<Json<NamespaceBody>, ApiError> {
    // The change has taken effect, so a failure is no refusal.
    let directory = node.get_directory().await.map_err(|error| OperationError::unknown(error.code, error.message))?;
    Ok(Json(describe_namespace(&directory, namespace)))
}

/// Creates a token that every node accepts. Only this answer has its text.
#[utoipa::path(post, path = "/v1/tokens", request_body = TokenRequest,
    responses((status = OK, body = TokenBody), (status = "default", body = ErrorBody)))]
pub(super) async fn create_token(state: SharedState, body: Body) -> Result<Json<TokenBody>, ApiError> {
    let TokenRequest { prefix, rights, expires_in_ms } = read_json_body(body).await?;
    let (prefix, lifetime) = (parse_prefix(&prefix)?, expires_in_ms.map(Duration::from_millis));
    let (id, token, text) = state.node.create_token(prefix, Rights::from_slice(&rights), lifetime).await?;
    tracing::info!(id, ?prefix, "created a token");
    Ok(Json(TokenBody { token: Some(text), ..describe_token(id, &token) }))
}

/// Lists the tokens, without their texts.
#[utoipa::path(get, path = "/v1/tokens",
    responses((status = OK, body = TokenListBody), (status = "default", body = ErrorBody)))]
pub(super) async fn list_tokens(state: SharedState) -> Result<Json<TokenListBody>, ApiError> {
    let tenancy = state.node.get_current_tenancy().await?;
    Ok(Json(TokenListBody { tokens: tenancy.tokens().iter().map(|(&id, token)| describe_token(id, token)).collect() }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct RevocationQuery {
    /// The SHA-256 of the SHA-256 of the token's SHA-256, in hex. Another token with the ID is then not revoked.
    fingerprint: Option<String>,
}

/// Revokes a token. Each node ends its connections within 5 s.
#[utoipa::path(delete, path = "/v1/tokens/{id}", params(("id" = u64, Path, description = "The token's ID."), RevocationQuery),
    responses((status = OK, body = EmptyBody), (status = "default", body = ErrorBody)))]
pub(super) async fn revoke_token(
    state: SharedState,
    PathParameter(id): PathParameter,
    uri: Uri,
) -> Result<Json<EmptyBody>, ApiError> {
    let RevocationQuery { fingerprint } = parse_query(&uri)?;
    let id = id.parse().map_err(|_| refuse_invalid("a token's ID must be a non-negative integer"))?;
    state.node.revoke_token(id, fingerprint.as_deref()).await?;
    tracing::info!(id, "revoked a token");
    Ok(Json(EmptyBody {}))
}

/// Lists the namespaces.
#[utoipa::path(get, path = "/v1/namespaces",
    responses((status = OK, body = NamespaceListBody), (status = "default", body = ErrorBody)))]
pub(super) async fn list_namespaces(state: SharedState) -> Result<Json<NamespaceListBody>, ApiError> {
    let tenancy = state.node.get_current_tenancy().await?;
    let directory = state.node.get_directory().await?;
    let namespaces = tenancy.namespaces().values().map(|namespace| describe_namespace(&directory, namespace));
    Ok(Json(NamespaceListBody { namespaces: namespaces.collect() }))
}

/// Creates a namespace. It is refused if its prefix starts with that of another, or the reverse. With a site, it is
/// also refused if a group has the prefix.
#[utoipa::path(put, path = "/v1/namespaces/{prefix}", request_body = NamespaceRequest,
    params(("prefix" = String, Path, description = "1 to 128 bytes of UTF-8, percent-encoded.")),
    responses((status = OK, body = NamespaceBody), (status = "default", body = ErrorBody)))]
pub(super) async fn create_namespace(
    state: SharedState,
    PathParameter(prefix): PathParameter,
    body: Body,
) -> Result<Json<NamespaceBody>, ApiError> {
    let mut namespace = Namespace { prefix: parse_prefix(&prefix)?, ..Namespace::default() };
    read_update(&state.node, body).await?(&mut namespace);
    let namespace = state.node.create_namespace(namespace).await?;
    describe_changed_namespace(&state.node, &namespace).await
}

/// Changes the settings of a namespace.
#[utoipa::path(patch, path = "/v1/namespaces/{prefix}", request_body = NamespaceRequest,
    params(("prefix" = String, Path, description = "The namespace's prefix, percent-encoded.")),
    responses((status = OK, body = NamespaceBody), (status = "default", body = ErrorBody)))]
pub(super) async fn update_namespace(
    state: SharedState,
    PathParameter(prefix): PathParameter,
    body: Body,
) -> Result<Json<NamespaceBody>, ApiError> {
    let namespace = state.node.update_namespace(parse_prefix(&prefix)?, read_update(&state.node, body).await?).await?;
    describe_changed_namespace(&state.node, &namespace).await
}

/// Deletes a namespace. Its groups stay.
#[utoipa::path(delete, path = "/v1/namespaces/{prefix}",
    params(("prefix" = String, Path, description = "The namespace's prefix, percent-encoded.")),
    responses((status = OK, body = EmptyBody), (status = "default", body = ErrorBody)))]
pub(super) async fn delete_namespace(
    state: SharedState,
    PathParameter(prefix): PathParameter,
) -> Result<Json<EmptyBody>, ApiError> {
    state.node.delete_namespace(parse_prefix(&prefix)?).await?;
    Ok(Json(EmptyBody {}))
}
