//! The WebSocket handshake. The node's event loop then takes the socket, and calls back only for documents.

use crate::http::{ApiError, SharedState};
use crate::presence::ProbedSocket;
use crate::{state::ApiState, status::read_status, trace::run_trace};
use axum::extract::{Extension, Request, State};
use axum::http::header::SEC_WEBSOCKET_PROTOCOL;
use axum::response::{IntoResponse, Response};
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use listcast_connection::{CommandResult, Identity, Protocol, create_interrupted_error};
use listcast_frames::{Command, PEER_ID_HEADER, Reply, json::ErrorBody, refuse_invalid};
use listcast_node::{ConnectionHooks, Node, UpgradedConnection};
use std::{io, sync::Arc};

/// Opens a WebSocket: JSON text frames, or binary frames with the subprotocol `listcast.binary.v3`.
#[utoipa::path(get, path = "/v1/stream",
    responses((status = SWITCHING_PROTOCOLS, description = "The WebSocket is open."), (status = "default", body = ErrorBody)))]
pub(crate) async fn open_stream(
    State(state): SharedState,
    Extension(identity): Extension<Identity>,
    request: Request,
) -> Result<Response, ApiError> {
    let response = tungstenite::handshake::server::create_response_with_body(&request, axum::body::Body::empty)
        .map_err(|error| refuse_invalid(format!("the request is no WebSocket handshake: {error}")))?;
    let is_offered = |name: &str| {
        let values = request.headers().get_all(SEC_WEBSOCKET_PROTOCOL).iter().filter_map(|value| value.to_str().ok());
        values.flat_map(|value| value.split(',')).any(|offered| offered.trim() == name)
    };
    let (name, protocol) = Protocol::SUBPROTOCOLS.into_iter().find(|(name, _)| is_offered(name)).unzip();
    let upgrade = hyper::upgrade::on(request);
    state.tasks.spawn(listcast_node::isolate_panics(hand_over_socket(
        state.node.clone(),
        upgrade,
        protocol.unwrap_or(Protocol::Json),
        identity,
    )));
    let peer_id = state.node.peer_id().to_string();
    Ok((name.map(|name| [(SEC_WEBSOCKET_PROTOCOL, name)]), [(PEER_ID_HEADER, peer_id)], response).into_response())
}

/// An error closes the connection.
async fn hand_over_socket(node: Node, upgrade: OnUpgrade, protocol: Protocol, identity: Identity) -> io::Result<()> {
    let upgraded = upgrade.await.map_err(io::Error::other)?;
    let parts = upgraded.downcast::<TokioIo<ProbedSocket>>().expect("the listener serves only this type");
    let (socket, tls) = parts.io.into_inner().into_transport().into_parts()?;
    node.serve_connection(UpgradedConnection { socket, tls, input: parts.read_buf, protocol, identity });
    Ok(())
}

/// The hooks do not keep `state` alive, since it holds a handle to the node that owns them.
pub(crate) fn create_hooks(state: &Arc<ApiState>) -> ConnectionHooks {
    let (metrics_state, query_state) = (Arc::downgrade(state), Arc::downgrade(state));
    ConnectionHooks {
        max_connection_count: state.limits.max_stream_count,
        observe_request: Box::new(move |kind, duration, result| {
            metrics_state.upgrade().inspect(|state| state.metrics.record_request(kind, duration, result));
        }),
        answer_query: Box::new(move |query| {
            let state = query_state.upgrade().ok_or_else(create_interrupted_error);
            Box::pin(async move { answer_query(&state?.node, query).await })
        }),
    }
}

async fn answer_query(node: &Node, query: Command) -> CommandResult {
    match query {
        Command::Status => read_status(node).await.map(create_document),
        Command::Cluster => node.get_cluster_status().await.map(create_document),
        Command::Trace(group) => run_trace(node, group).await.map(create_document),
        _ => Err(refuse_invalid("the command asks for no document")),
    }
}

fn create_document(status: impl serde::Serialize) -> Reply {
    Reply::Document(serde_json::to_string(&status).expect("a status is an object with string keys"))
}
