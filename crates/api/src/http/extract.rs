//! Reads paths, queries and bodies, with errors in the API's shape.

use super::ApiError;
use axum::{
    body::Body,
    extract::{FromRequestParts, Path, Query},
    http::{Uri, request::Parts},
};
use bytes::Bytes;
use futures_util::StreamExt;
use listcast_auth::Role;
use listcast_frames::{json, refuse_invalid};
use listcast_group::{ErrorCode, GroupName, OperationError};
use listcast_wire::PeerId;
use serde::{Deserialize, de::DeserializeOwned};
use std::time::Duration;
use utoipa::IntoParams;

/// Room for the largest member list, with indentation.
const MAX_BODY_BYTES: usize = 16 << 20;
/// An oversized body is read and discarded up to this size, because many clients read no response before they finish.
const MAX_DISCARDED_BYTES: usize = 1 << 30;

/// The parameters of every route of a group.
pub(super) struct GroupTarget {
    pub group: GroupName,
    /// The `{peer}` of the path. `None` stands for `self`, and for a route without it.
    pub peer: Option<PeerId>,
    /// The `{sequence}` of the path, or 0 for a route without it.
    pub sequence: u64,
    pub timeout: Duration,
    pub is_operator: bool,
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
    timeout_ms: Option<u64>,
}

impl<S: Send + Sync> FromRequestParts<S> for GroupTarget {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        validate_percent_encoding(parts.uri.path())?;
        let Path(path) = Path::<GroupPath>::from_request_parts(parts, state)
            .await
            .map_err(|rejection| refuse_invalid(rejection.body_text()))?;
        Ok(Self {
            group: path.name.parse()?,
            peer: path.peer.as_deref().map_or(Ok(None), json::parse_peer)?,
            sequence: path.sequence.unwrap_or(0),
            is_operator: parts.extensions.get() == Some(&Role::Operator),
            timeout: json::parse_timeout(parse_query::<TimeoutQuery>(&parts.uri)?.timeout_ms)?,
        })
    }
}

pub(super) fn parse_query<T: DeserializeOwned>(uri: &Uri) -> Result<T, OperationError> {
    Query::try_from_uri(uri).map(|Query(query)| query).map_err(|rejection| refuse_invalid(rejection.body_text()))
}

pub(super) async fn read_body(body: Body) -> Result<Bytes, OperationError> {
    let mut chunks = body.into_data_stream();
    let mut content = Vec::new();
    let mut byte_count = 0;
    while byte_count <= MAX_DISCARDED_BYTES
        && let Some(chunk) = chunks.next().await
    {
        let chunk = chunk.map_err(|error| refuse_invalid(format!("cannot read the request body: {error}")))?;
        byte_count += chunk.len();
        if byte_count <= MAX_BODY_BYTES {
            content.extend_from_slice(&chunk);
        }
    }
    if byte_count > MAX_BODY_BYTES {
        let message = format!("the request body exceeds {MAX_BODY_BYTES} bytes");
        return Err(OperationError::refused(ErrorCode::PayloadTooLarge, message));
    }
    Ok(content.into())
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
fn validate_percent_encoding(path: &str) -> Result<(), OperationError> {
    let is_escape =
        |text: &str| text.get(..2).is_some_and(|digits| digits.bytes().all(|byte| byte.is_ascii_hexdigit()));
    if path.split('%').skip(1).all(is_escape) {
        return Ok(());
    }
    Err(refuse_invalid("invalid percent-encoding in the path: two hex digits must follow '%'; a literal '%' is %25"))
}
