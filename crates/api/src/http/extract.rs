//! Reads paths, queries and bodies, with errors in the API's shape.

use super::ApiError;
use crate::listener::HttpConnection;
use axum::{
    body::Body,
    extract::{FromRequestParts, Path, Query},
    http::{Uri, request::Parts},
};
use bytes::Bytes;
use listcast_connection::Identity;
use listcast_frames::{json, refuse_invalid};
use listcast_group::{GroupName, OperationError};
use listcast_wire::PeerId;
use serde::{Deserialize, de::DeserializeOwned};
use std::time::Duration;
use utoipa::IntoParams;

/// The parameters of every route of a group.
pub(super) struct GroupTarget {
    pub group: GroupName,
    /// The `{peer}` of the path. `None` stands for `self`, and for a route without it.
    pub peer: Option<PeerId>,
    /// The `{sequence}` of the path, or 0 for a route without it.
    pub sequence: u64,
    pub timeout: Duration,
    pub identity: Identity,
    pub connection: HttpConnection,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct GroupPath {
    /// The group's name: 1 to 255 bytes of UTF-8, percent-encoded.
    name: String,
    #[param(ignore)]
    peer: Option<String>,
    #[param(ignore)]
    sequence: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct TimeoutQuery {
    /// The operation's timeout in milliseconds. Default: 10,000.
    pub timeout_ms: Option<u64>,
}

impl<S: Send + Sync> FromRequestParts<S> for GroupTarget {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        validate_percent_encoding(parts.uri.path(), "path")?;
        let Path(path) = Path::<GroupPath>::from_request_parts(parts, state)
            .await
            .map_err(|rejection| refuse_invalid(rejection.body_text()))?;
        Ok(Self {
            group: path.name.parse()?,
            peer: path.peer.as_deref().map_or(Ok(None), json::parse_peer)?,
            sequence: path.sequence.unwrap_or(0),
            identity: parts.extensions.get().cloned().expect("a group route needs a token"),
            connection: parts.extensions.get().cloned().expect("the listener adds the connection to each request"),
            timeout: json::parse_timeout(parse_query::<TimeoutQuery>(&parts.uri)?.timeout_ms)?,
        })
    }
}

pub(super) fn parse_query<T: DeserializeOwned>(uri: &Uri) -> Result<T, OperationError> {
    let query = uri.query().unwrap_or_default();
    validate_percent_encoding(query, "query")?;
    // The query's decoder replaces invalid bytes, so two keys would become one.
    if percent_encoding::percent_decode_str(query).decode_utf8().is_err() {
        return Err(refuse_invalid("the percent-encoded bytes of the query must be UTF-8"));
    }
    Query::try_from_uri(uri).map(|Query(query)| query).map_err(|rejection| refuse_invalid(rejection.body_text()))
}

/// Returns a body that is already in memory. `count_bodies` has limited that of a request.
pub(super) async fn read_body(body: Body) -> Result<Bytes, OperationError> {
    axum::body::to_bytes(body, usize::MAX)
        .await
        .map_err(|error| refuse_invalid(format!("cannot read the body: {error}")))
}

/// Reads a JSON object, whatever the content type. An empty body stands for `{}`.
pub(super) async fn read_json_body<T: DeserializeOwned>(body: Body) -> Result<T, OperationError> {
    let content = read_body(body).await?;
    let json = match content.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&content).trim_ascii_start() {
        [] => b"{}",
        json @ [b'{', ..] => json,
        // Serde would also accept an array as a struct.
        _ => return Err(refuse_invalid("the request body must be a JSON object")),
    };
    serde_json::from_slice(json).map_err(|error| refuse_invalid(format!("invalid JSON body: {error}")))
}

/// The router's decoder keeps an invalid escape as text, so `%zz` and `%25zz` would name the same group.
pub(super) fn validate_percent_encoding(path: &str, part_name: &str) -> Result<(), OperationError> {
    let is_escape =
        |text: &str| text.get(..2).is_some_and(|digits| digits.bytes().all(|byte| byte.is_ascii_hexdigit()));
    if path.split('%').skip(1).all(is_escape) {
        return Ok(());
    }
    Err(refuse_invalid(format!(
        "invalid percent-encoding in the {part_name}: two hex digits must follow '%'; a literal '%' is %25"
    )))
}
