//! The WebSocket route.

mod codec;
mod connection;
mod socket;
mod wake_flag;

use crate::http::{ApiError, SharedState};
use axum::{
    extract::{State, WebSocketUpgrade, ws::rejection::WebSocketUpgradeRejection},
    response::{IntoResponse, Response},
};
use codec::{BinaryCodec, JsonCodec};
use connection::Connection;
use listcast_frames::{MAX_FRAME_BYTES, PEER_ID_HEADER, binary, binary_v1, json::ErrorBody, refuse_invalid};

/// The library zeroes this many bytes before each read, and keeps them while the connection is idle.
const READ_BUFFER_BYTES: usize = 8 << 10;

/// Opens a WebSocket: JSON text frames, or binary frames with the subprotocol `listcast.binary.v1`.
#[utoipa::path(get, path = "/v1/stream",
    responses((status = SWITCHING_PROTOCOLS, description = "The WebSocket is open."), (status = "default", body = ErrorBody)))]
pub(crate) async fn open_stream(
    State(state): SharedState,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<Response, ApiError> {
    let upgrade = upgrade
        .map_err(|rejection| refuse_invalid(format!("the request is no WebSocket handshake: {rejection}")))?
        .protocols([binary::SUBPROTOCOL, binary_v1::SUBPROTOCOL])
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_message_size(MAX_FRAME_BYTES);
    let peer_id = state.node.peer_id().to_string();
    let response = upgrade.on_upgrade(|socket| async move {
        let _task = state.tasks.token();
        state.metrics.connections.inc();
        if socket.protocol().is_some_and(|protocol| protocol == binary_v1::SUBPROTOCOL) {
            Connection::<BinaryCodec<true>>::new(state.clone(), socket).serve().await;
        } else if socket.protocol().is_some() {
            Connection::<BinaryCodec<false>>::new(state.clone(), socket).serve().await;
        } else {
            Connection::<JsonCodec>::new(state.clone(), socket).serve().await;
        }
        state.metrics.connections.dec();
    });
    Ok(([(PEER_ID_HEADER, peer_id)], response).into_response())
}
