//! Buffers each request's body for its handler, and counts it and the response against the totals.

use super::{ApiError, SharedState, openapi};
use crate::limits::BodyReservation;
use axum::{
    body::{Body, HttpBody},
    extract::{MatchedPath, Request},
    middleware::Next,
    response::Response,
};
use bytes::Bytes;
use futures_util::StreamExt;
use listcast_auth::Role;
use listcast_connection::Identity;
use listcast_frames::refuse_invalid;
use listcast_group::{ErrorCode, OperationError};

/// Room for the largest member list, with indentation.
const MAX_BODY_BYTES: usize = 16 << 20;
/// Room for `{}`, on a route that takes no body. Some of those need no token.
const MAX_EMPTY_BODY_BYTES: usize = 1 << 10;
/// A refused body is read and discarded up to this size, because many clients read no response before they finish.
const MAX_DISCARDED_BYTES: usize = 1 << 30;

/// Holds its reservation until the connection has written it.
struct ResponseContent {
    content: Bytes,
    _reservation: BodyReservation,
}

impl AsRef<[u8]> for ResponseContent {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

pub(super) async fn count_bodies(
    state: SharedState,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let (parts, body) = request.into_parts();
    let (role, is_read) =
        (parts.extensions.get::<Identity>().map_or(Role::Monitor, |identity| identity.role), parts.method.is_safe());
    let mut reservation = state.limits.start_body(role);
    let content = if openapi::takes_body(&parts.method, &route) {
        receive_body(body, &mut reservation).await?
    } else {
        let message =
            format!("the route takes no body, and this one is incomplete or exceeds {MAX_EMPTY_BODY_BYTES} bytes");
        axum::body::to_bytes(body, MAX_EMPTY_BODY_BYTES).await.map_err(|_| refuse_invalid(message))?
    };
    let response = next.run(Request::from_parts(parts, content.into())).await;
    // The answer to a change is small, and must not be replaced by a refusal.
    let Some(byte_count) = response.body().size_hint().exact().filter(|_| is_read) else { return Ok(response) };
    reservation.extend_to(byte_count as usize)?;
    let (parts, body) = response.into_parts();
    let content = ResponseContent { content: super::extract::read_body(body).await?, _reservation: reservation };
    Ok(Response::from_parts(parts, Bytes::from_owner(content).into()))
}

async fn receive_body(body: Body, reservation: &mut BodyReservation) -> Result<Bytes, OperationError> {
    let (mut chunks, mut content, mut byte_count) = (body.into_data_stream(), Ok(Vec::new()), 0);
    while byte_count <= MAX_DISCARDED_BYTES
        && let Some(chunk) = chunks.next().await
    {
        let chunk = chunk.map_err(|error| refuse_invalid(format!("cannot read the request body: {error}")))?;
        byte_count += chunk.len();
        content = content.and_then(|mut content| {
            if byte_count > MAX_BODY_BYTES {
                let message = format!("the request body exceeds {MAX_BODY_BYTES} bytes");
                return Err(OperationError::refused(ErrorCode::PayloadTooLarge, message));
            }
            reservation.extend_to(byte_count)?;
            content.extend_from_slice(&chunk);
            Ok(content)
        });
        if content.is_err() {
            reservation.release_all();
        }
    }
    content.map(Bytes::from)
}
