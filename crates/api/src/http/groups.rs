//! The routes of a group.

use super::{
    ApiError, SharedState,
    extract::{GroupPath, GroupTarget, TimeoutQuery, parse_query, read_body, read_json_body},
};
use crate::{metrics::RequestTimer, state::ApiState, trace::run_trace};
use axum::{
    Json,
    body::Body,
    http::{HeaderMap, Uri},
};
use listcast_frames::{
    Command,
    json::{
        DEFAULT_PAGE_MEMBERS, EmptyBody, ErrorBody, FirstSequenceBody, GroupBody, LastSequenceBody, MemberPageBody,
        PeerList, ResponseBody, SequenceBody, TraceBody, create_send, deserialize_nullable,
    },
    refuse_invalid,
};
use listcast_group::{CreateOptions, GroupSettings, GroupUpdate, Operation, Request, SendOptions};
use listcast_wire::PeerId;
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

pub(super) type OperationResult = Result<Json<ResponseBody>, ApiError>;

/// A new group.
#[derive(Default, PartialEq, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
struct CreateBody {
    /// The first members: peer IDs or `self`. The creator is a member only if it is listed. A join takes none.
    #[schema(value_type = Option<Vec<String>>)]
    members: Option<PeerList>,
    /// Whether any peer may join by itself. Default: false, and true for a join.
    open: Option<bool>,
    /// Whether any peer may send and read without joining.
    public: bool,
    /// Whether each send has a `key`, and replaces that key's earlier value.
    compact: bool,
    /// The admins besides the creator.
    #[schema(value_type = Vec<String>)]
    admins: PeerList,
    /// How long a member may make no progress before it gets a gap. Default: the cluster's retention period.
    retention_ms: Option<u64>,
    /// The retained bytes at which sends are refused. Default: a fair share of the disk.
    max_bytes: Option<u64>,
    /// How long messages stay readable although nobody is owed them.
    history_ms: u64,
}

impl CreateBody {
    fn into_options(self, is_open_by_default: bool, local_id: PeerId) -> Box<CreateOptions> {
        let Self { open, public, compact, admins, retention_ms, max_bytes, history_ms, .. } = self;
        Box::new(CreateOptions {
            is_open: open.unwrap_or(is_open_by_default),
            is_compact: compact,
            admins: admins.resolve(local_id),
            settings: GroupSettings { retention_ms, max_bytes, history_ms, is_public: public },
        })
    }
}

/// The settings to change. Null restores a default.
#[derive(Default, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
struct UpdateBody {
    #[serde(deserialize_with = "deserialize_nullable")]
    retention_ms: Option<Option<u64>>,
    #[serde(deserialize_with = "deserialize_nullable")]
    max_bytes: Option<Option<u64>>,
    #[serde(deserialize_with = "deserialize_nullable")]
    history_ms: Option<Option<u64>>,
    public: Option<bool>,
}

/// The new admins.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct AdminsBody {
    /// At least one peer ID or `self`.
    #[schema(value_type = Vec<String>)]
    admins: PeerList,
    /// If given, the request is refused as `admins_conflict` unless these are the current admins.
    #[schema(value_type = Option<Vec<String>>)]
    expected_admins: Option<PeerList>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct SendQuery {
    /// The key whose value the body replaces, in a compact group. An empty body removes the key.
    key: Option<String>,
    /// The send is refused as `sequence_conflict` unless this is the group's last sequence plus 1.
    expected_sequence: Option<u64>,
    /// Whether the key is removed when this peer's membership ends. Default: false.
    #[serde(default)]
    leased: bool,
    /// With false, the live members get the body at most once, as a `transient` event. Nothing is saved, and the answer has no
    /// sequence. Default: true.
    durable: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct JoinQuery {
    /// Whether to create the group if it does not exist, with this peer as its admin. Default: false.
    #[serde(default)]
    create: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct PageQuery {
    /// The `next_after` of the previous page.
    #[param(value_type = Option<String>)]
    after: Option<PeerId>,
    /// The page size, 1 to 10,000. Default: 1,000.
    limit: Option<u32>,
}

/// Creates a group, with this peer as its admin.
#[utoipa::path(put, path = "/v1/groups/{name}", params(GroupPath, TimeoutQuery), request_body = CreateBody,
    responses((status = OK, body = FirstSequenceBody), (status = "default", body = ErrorBody)))]
pub(super) async fn create_group(state: SharedState, target: GroupTarget, body: Body) -> OperationResult {
    let (mut body, local_id): (CreateBody, _) = (read_json_body(body).await?, state.node.peer_id());
    let members = body.members.take().unwrap_or_default().resolve(local_id);
    let options = body.into_options(false, local_id);
    submit_operation(&state, target, Operation::CreateWithOptions { members, options }).await
}

/// Changes a group's settings.
#[utoipa::path(patch, path = "/v1/groups/{name}", params(GroupPath, TimeoutQuery), request_body = UpdateBody,
    responses((status = OK, body = EmptyBody), (status = "default", body = ErrorBody)))]
pub(super) async fn update_group(state: SharedState, target: GroupTarget, body: Body) -> OperationResult {
    let UpdateBody { retention_ms, max_bytes, history_ms, public } = read_json_body(body).await?;
    let update = GroupUpdate {
        retention_ms,
        max_bytes,
        history_ms: history_ms.map(Option::unwrap_or_default),
        is_public: public,
    };
    submit_operation(&state, target, Operation::Update(update)).await
}

/// Drops a group's backlog. Each member that was owed some of it gets a gap.
#[utoipa::path(post, path = "/v1/groups/{name}/purge", params(GroupPath, TimeoutQuery),
    responses((status = OK, body = LastSequenceBody), (status = "default", body = ErrorBody)))]
pub(super) async fn purge_group(state: SharedState, target: GroupTarget) -> OperationResult {
    submit_operation(&state, target, Operation::Purge).await
}

/// Replaces all admins in one step.
#[utoipa::path(put, path = "/v1/groups/{name}/admins", params(GroupPath, TimeoutQuery), request_body = AdminsBody,
    responses((status = OK, body = EmptyBody), (status = "default", body = ErrorBody)))]
pub(super) async fn replace_admins(state: SharedState, target: GroupTarget, body: Body) -> OperationResult {
    let AdminsBody { admins, expected_admins } = read_json_body(body).await?;
    let resolve_peers = |peers: PeerList| peers.resolve(state.node.peer_id());
    let (admins, expected_admins) = (resolve_peers(admins), expected_admins.map(resolve_peers));
    submit_operation(&state, target, Operation::ReplaceAdmins { admins, expected_admins }).await
}

/// Reads a group's summary.
#[utoipa::path(get, path = "/v1/groups/{name}", params(GroupPath, TimeoutQuery),
    responses((status = OK, body = GroupBody), (status = "default", body = ErrorBody)))]
pub(super) async fn describe_group(state: SharedState, target: GroupTarget) -> OperationResult {
    submit_operation(&state, target, Operation::Describe).await
}

/// Reads the summary of a group, or of a deleted one that still stores something. The backlog's holders include absent peers.
#[utoipa::path(get, path = "/v1/groups/{name}/backlog", params(GroupPath, TimeoutQuery),
    responses((status = OK, body = GroupBody), (status = "default", body = ErrorBody)))]
pub(super) async fn describe_backlog(state: SharedState, target: GroupTarget) -> OperationResult {
    submit_operation(&state, target, Operation::DescribeBacklog).await
}

/// Deletes a group. Saved messages are still delivered.
#[utoipa::path(delete, path = "/v1/groups/{name}", params(GroupPath, TimeoutQuery),
    responses((status = OK, body = LastSequenceBody), (status = "default", body = ErrorBody)))]
pub(super) async fn delete_group(state: SharedState, target: GroupTarget) -> OperationResult {
    submit_operation(&state, target, Operation::Delete).await
}

/// Reads one page of members with their cursors.
#[utoipa::path(get, path = "/v1/groups/{name}/members", params(GroupPath, PageQuery, TimeoutQuery),
    responses((status = OK, body = MemberPageBody), (status = "default", body = ErrorBody)))]
pub(super) async fn list_members(state: SharedState, target: GroupTarget, uri: Uri) -> OperationResult {
    let PageQuery { after, limit } = parse_query(&uri)?;
    let operation = Operation::ListMembers { after, limit: limit.unwrap_or(DEFAULT_PAGE_MEMBERS) };
    submit_operation(&state, target, operation).await
}

/// Adds a member. Adding it twice changes nothing.
#[utoipa::path(put, path = "/v1/groups/{name}/members/{peer}",
    params(GroupPath, ("peer" = String, Path, description = "A peer ID or `self`."), JoinQuery, TimeoutQuery),
    request_body(content = Option<CreateBody>, description = "With `create`, the options of a new group."),
    responses((status = OK, body = FirstSequenceBody), (status = "default", body = ErrorBody)))]
pub(super) async fn add_member(state: SharedState, target: GroupTarget, uri: Uri, body: Body) -> OperationResult {
    let (peer, JoinQuery { create }) = (target.peer, parse_query(&uri)?);
    let body: CreateBody = read_json_body(body).await?;
    let operation = match create {
        true if body.members.is_none() => {
            Operation::JoinOrCreate { peer, options: body.into_options(true, state.node.peer_id()) }
        }
        false if body == CreateBody::default() => Operation::Join { peer },
        _ => {
            return Err(
                refuse_invalid("a join takes no members, and the options of a group only with create=true").into()
            );
        }
    };
    submit_operation(&state, target, operation).await
}

/// Removes a member. Removing it twice changes nothing.
#[utoipa::path(delete, path = "/v1/groups/{name}/members/{peer}",
    params(GroupPath, ("peer" = String, Path, description = "A peer ID or `self`."), TimeoutQuery),
    responses((status = OK, body = LastSequenceBody), (status = "default", body = ErrorBody)))]
pub(super) async fn remove_member(state: SharedState, target: GroupTarget) -> OperationResult {
    let peer = target.peer;
    submit_operation(&state, target, Operation::Leave { peer }).await
}

/// Grants the admin role.
#[utoipa::path(put, path = "/v1/groups/{name}/admins/{peer}",
    params(GroupPath, ("peer" = String, Path, description = "A peer ID or `self`."), TimeoutQuery),
    responses((status = OK, body = EmptyBody), (status = "default", body = ErrorBody)))]
pub(super) async fn add_admin(state: SharedState, target: GroupTarget) -> OperationResult {
    let peer = target.peer.unwrap_or(state.node.peer_id());
    submit_operation(&state, target, Operation::SetAdmin { peer, is_admin: true }).await
}

/// Revokes the admin role. A group keeps at least one admin.
#[utoipa::path(delete, path = "/v1/groups/{name}/admins/{peer}",
    params(GroupPath, ("peer" = String, Path, description = "A peer ID or `self`."), TimeoutQuery),
    responses((status = OK, body = EmptyBody), (status = "default", body = ErrorBody)))]
pub(super) async fn remove_admin(state: SharedState, target: GroupTarget) -> OperationResult {
    let peer = target.peer.unwrap_or(state.node.peer_id());
    submit_operation(&state, target, Operation::SetAdmin { peer, is_admin: false }).await
}

/// Sends the request body to every member, and answers once it is saved.
#[utoipa::path(post, path = "/v1/groups/{name}/messages",
    params(GroupPath, SendQuery, TimeoutQuery,
        ("Idempotency-Key" = Option<String>, Header, description = "Sends with the same key take effect once.")),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, body = SequenceBody), (status = "default", body = ErrorBody)))]
pub(super) async fn send_message(
    state: SharedState,
    target: GroupTarget,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> OperationResult {
    let payload = read_body(body).await?;
    let idempotency_key = headers
        .get("idempotency-key")
        .map(|value| String::from_utf8(value.as_bytes().to_vec()))
        .transpose()
        .map_err(|_| refuse_invalid("the Idempotency-Key header must be UTF-8"))?;
    let SendQuery { key, expected_sequence, leased, durable } = parse_query(&uri)?;
    let options = SendOptions { idempotency_key, key, expected_sequence };
    let operation = create_send(payload, options, leased, durable.unwrap_or(true))?;
    submit_operation(&state, target, operation).await
}

/// Deletes a retained message, as its sender or an admin. It stays as one with `deleted` and no payload.
#[utoipa::path(delete, path = "/v1/groups/{name}/messages/{sequence}",
    params(GroupPath, ("sequence" = u64, Path, description = "The message."), TimeoutQuery),
    responses((status = OK, body = SequenceBody), (status = "default", body = ErrorBody)))]
pub(super) async fn delete_message(state: SharedState, target: GroupTarget) -> OperationResult {
    let operation = Operation::DeleteMessage { sequence: target.sequence, requires_sender: false };
    submit_operation(&state, target, operation).await
}

/// Sends a probe along the paths of a send from this peer, and returns its tree. No application receives the probe.
#[utoipa::path(get, path = "/v1/groups/{name}/trace", params(GroupPath),
    responses((status = OK, body = TraceBody), (status = "default", body = ErrorBody)))]
pub(super) async fn trace_group(state: SharedState, target: GroupTarget) -> Result<Json<TraceBody>, ApiError> {
    target.identity.authorize(&mut Command::Trace(target.group.clone()), state.node.peer_id())?;
    Ok(Json(run_trace(&state.node, target.group).await?))
}

pub(super) async fn submit_operation(state: &ApiState, target: GroupTarget, operation: Operation) -> OperationResult {
    let timer = RequestTimer::start(&operation);
    let request = Request { timeout: target.timeout, ..Request::new(target.group, operation) };
    let result = target.connection.submit_request(&state.node, target.identity, request).await;
    state.metrics.record_result(&timer, &result);
    Ok(Json(result?.into()))
}
