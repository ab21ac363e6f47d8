//! The routes that read pages of messages, receipts and groups.

use super::{
    SharedState,
    extract::{GroupPath, GroupTarget, TimeoutQuery, parse_query, read_json_body},
    groups::{OperationResult, submit_operation},
};
use crate::listener::HttpConnection;
use axum::{Extension, body::Body, http::Uri};
use listcast_connection::Identity;
use listcast_frames::json::{
    DEFAULT_PAGE_MEMBERS, ErrorBody, GroupPageBody, MessagePageBody, ReceiptsBody, StatePageBody, UnreadCountsBody,
    create_read, create_unread_request, parse_before, parse_peer, parse_timeout,
};
use listcast_group::{GroupName, GroupOrder, GroupQuery, Operation, Request};
use listcast_wire::PeerId;
use serde::Deserialize;
use std::{collections::BTreeMap, time::Duration};
use utoipa::{IntoParams, ToSchema};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct MessageQuery {
    /// The page starts after this sequence. Default: 0.
    after: Option<u64>,
    /// A sequence or `latest`. The page then has the newest messages before it, still in ascending order.
    before: Option<String>,
    /// The largest page size, 1 to 10,000. Default: 100. A page also ends at 1 MiB.
    limit: Option<u32>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct StateQuery {
    /// The `next_after` of the previous page.
    after: Option<String>,
    /// The largest page size, 1 to 10,000. Default: 1,000. A page also ends at 1 MiB.
    limit: Option<u32>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ReceiptQuery {
    /// How long to wait until no peer is pending, in addition to the timeout. Default: 0.
    wait_ms: Option<u64>,
    /// The `next_after` of the previous page.
    #[param(value_type = Option<String>)]
    after: Option<PeerId>,
    /// The page size, 1 to 10,000. Default: 1,000.
    limit: Option<u32>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ListQuery {
    /// Every listed name starts with this.
    prefix: Option<String>,
    /// Every listed group has this member: a peer ID or `self`.
    member: Option<String>,
    /// `name` (the default), `backlog`, `owed` or `rate`.
    #[param(value_type = Option<String>)]
    sort: Option<GroupOrder>,
    /// The `next_after` of the previous page.
    after: Option<String>,
    /// The page size, 1 to 10,000. Default: 1,000.
    limit: Option<u32>,
    /// The operation's timeout in milliseconds. Default: 10,000.
    timeout_ms: Option<u64>,
}

/// At most 2,000 groups, each listed once.
#[derive(Default, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
struct UnreadBody {
    /// The last sequence that a user has read in each group.
    #[schema(value_type = BTreeMap<String, u64>)]
    cursors: BTreeMap<GroupName, u64>,
    /// Further groups, whose cursors are this peer's replicated acks.
    #[schema(value_type = Vec<String>)]
    groups: Vec<GroupName>,
}

/// Reads one page of retained messages. It moves no cursor.
#[utoipa::path(get, path = "/v1/groups/{name}/messages", params(GroupPath, MessageQuery, TimeoutQuery),
    responses((status = OK, body = MessagePageBody), (status = "default", body = ErrorBody)))]
pub(super) async fn read_messages(state: SharedState, target: GroupTarget, uri: Uri) -> OperationResult {
    let MessageQuery { after, before, limit } = parse_query(&uri)?;
    let operation = create_read(after, before.as_deref().map(parse_before).transpose()?, limit);
    submit_operation(&state, target, operation).await
}

/// Reads one page of a compact group's latest values.
#[utoipa::path(get, path = "/v1/groups/{name}/state", params(GroupPath, StateQuery, TimeoutQuery),
    responses((status = OK, body = StatePageBody), (status = "default", body = ErrorBody)))]
pub(super) async fn read_state(state: SharedState, target: GroupTarget, uri: Uri) -> OperationResult {
    let StateQuery { after, limit } = parse_query(&uri)?;
    submit_operation(&state, target, Operation::ReadState { after, limit: limit.unwrap_or(DEFAULT_PAGE_MEMBERS) }).await
}

/// Reads who has yet to acknowledge a message.
#[utoipa::path(get, path = "/v1/groups/{name}/receipts/{sequence}",
    params(GroupPath, ("sequence" = u64, Path, description = "The message."), ReceiptQuery, TimeoutQuery),
    responses((status = OK, body = ReceiptsBody), (status = "default", body = ErrorBody)))]
pub(super) async fn get_receipts(state: SharedState, target: GroupTarget, uri: Uri) -> OperationResult {
    let ReceiptQuery { wait_ms, after, limit } = parse_query(&uri)?;
    let (limit, wait) = (limit.unwrap_or(DEFAULT_PAGE_MEMBERS), Duration::from_millis(wait_ms.unwrap_or(0)));
    let operation = Operation::GetReceipts { sequence: target.sequence, after, limit, wait };
    submit_operation(&state, target, operation).await
}

/// Reads one page of the cluster's groups.
#[utoipa::path(get, path = "/v1/groups", params(ListQuery),
    responses((status = OK, body = GroupPageBody), (status = "default", body = ErrorBody)))]
pub(super) async fn list_groups(
    state: SharedState,
    Extension(connection): Extension<HttpConnection>,
    Extension(identity): Extension<Identity>,
    uri: Uri,
) -> OperationResult {
    let ListQuery { prefix, member, sort, after, limit, timeout_ms } = parse_query(&uri)?;
    let Request { group, operation, .. } = Request::list_groups(GroupQuery {
        prefix: prefix.unwrap_or_default(),
        member: member.as_deref().map(parse_peer).transpose()?.map(|peer| peer.unwrap_or(state.node.peer_id())),
        order: sort.unwrap_or_default(),
        after,
        limit: limit.unwrap_or(DEFAULT_PAGE_MEMBERS),
    });
    let target =
        GroupTarget { group, peer: None, sequence: 0, timeout: parse_timeout(timeout_ms)?, identity, connection };
    submit_operation(&state, target, operation).await
}

/// Counts the unread messages of several groups.
#[utoipa::path(post, path = "/v1/unread-counts", params(TimeoutQuery), request_body = UnreadBody,
    responses((status = OK, body = UnreadCountsBody), (status = "default", body = ErrorBody)))]
pub(super) async fn count_unread(
    state: SharedState,
    Extension(connection): Extension<HttpConnection>,
    Extension(identity): Extension<Identity>,
    uri: Uri,
    body: Body,
) -> OperationResult {
    let UnreadBody { cursors, groups } = read_json_body(body).await?;
    let Request { group, operation, .. } = create_unread_request(cursors, groups);
    let timeout = parse_timeout(parse_query::<TimeoutQuery>(&uri)?.timeout_ms)?;
    submit_operation(&state, GroupTarget { group, peer: None, sequence: 0, timeout, identity, connection }, operation)
        .await
}
