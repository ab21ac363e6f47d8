//! The typed methods that the client and the embedded node share.

use crate::{ErrorCode, OperationError, Response};

/// The future of an operation. It borrows nothing.
pub trait OperationFuture<T>: Future<Output = Result<T, OperationError>> + Send + 'static {}

impl<T, F: Future<Output = Result<T, OperationError>> + Send + 'static> OperationFuture<T> for F {}

/// Awaits `response`, and returns the value that `extract` takes from it. `extract` returns a response that it does not
/// expect as an error.
#[doc(hidden)]
pub async fn extract_value<T>(
    response: impl OperationFuture<Response>,
    extract: impl FnOnce(Response) -> Result<T, Response>,
) -> Result<T, OperationError> {
    extract(response.await?)
        .map_err(|other| OperationError::unknown(ErrorCode::Unavailable, format!("unexpected response {other:?}")))
}

/// Implements one method per [`Operation`](crate::Operation) on the type `$handle`. They are inherent methods, so an
/// application imports no trait. `$submit` is a method that takes a `GroupName` and an `Operation`, enqueues the
/// request at once, and returns an `OperationFuture<Response>`.
#[macro_export]
macro_rules! implement_operation_methods {
    (@extract $response:expr, $pattern:pat => $value:expr) => {
        $crate::extract_value($response, |response| match response {
            $pattern => Ok($value),
            other => Err(other),
        })
    };
    ($handle:ty, $submit:ident) => {
        const _: () = {
            use bytes::Bytes;
            use listcast_wire::PeerId;
            use $crate::implement_operation_methods as methods;
            use $crate::{CreateOptions, GroupName, GroupQuery, GroupUpdate, Operation, SendOptions, Sequence};
            use $crate::{GroupInfo, GroupPage, MemberPage, MessagePage, Receipts, StatePage};
            use $crate::{OperationFuture, Response};

            /// Each method enqueues its request when it is called, not when its future is first polled.
            impl $handle {
                /// Sends a message to every member, and returns its sequence once it is saved.
                pub fn send<P: Into<Bytes>>(
                    &self,
                    group: &GroupName,
                    payload: P,
                ) -> impl OperationFuture<Sequence> + use<P> {
                    self.submit_send(group, payload.into(), None)
                }

                /// Like [`Self::send`], but sends with the same `idempotency_key` take effect once within the retention
                /// period, also across restarts of the application.
                pub fn send_with_key<P: Into<Bytes>>(
                    &self,
                    group: &GroupName,
                    payload: P,
                    idempotency_key: &str,
                ) -> impl OperationFuture<Sequence> + use<P> {
                    self.submit_send(group, payload.into(), Some(idempotency_key.into()))
                }

                fn submit_send(
                    &self,
                    group: &GroupName,
                    payload: Bytes,
                    idempotency_key: Option<String>,
                ) -> impl OperationFuture<Sequence> + use<> {
                    let response = self.$submit(group.clone(), Operation::Send { payload, idempotency_key });
                    methods!(@extract response, Response::Sent { sequence } => sequence)
                }

                /// Creates a group with this peer as its admin, and returns the sequence of its first message. This
                /// peer is a member only if it is listed.
                pub fn create_group(
                    &self,
                    group: &GroupName,
                    members: Vec<PeerId>,
                    is_open: bool,
                ) -> impl OperationFuture<Sequence> + use<> {
                    let response = self.$submit(group.clone(), Operation::Create { members, is_open });
                    methods!(@extract response, Response::Created { first_sequence } => first_sequence)
                }

                /// Deletes a group, and returns the sequence of its last message. Saved messages are still delivered.
                pub fn delete_group(&self, group: &GroupName) -> impl OperationFuture<Sequence> + use<> {
                    let response = self.$submit(group.clone(), Operation::Delete);
                    methods!(@extract response, Response::Deleted { last_sequence } => last_sequence)
                }

                /// Adds `peer`, or this peer for `None`, and returns the first sequence that the member receives.
                pub fn join(&self, group: &GroupName, peer: Option<PeerId>) -> impl OperationFuture<Sequence> + use<> {
                    let response = self.$submit(group.clone(), Operation::Join { peer });
                    methods!(@extract response, Response::Joined { first_sequence } => first_sequence)
                }

                /// Like [`Self::join`], but first creates the group with `options` if it does not exist. Unless
                /// `options.is_open` is set, no other peer can then join by itself.
                pub fn join_or_create(
                    &self,
                    group: &GroupName,
                    peer: Option<PeerId>,
                    options: CreateOptions,
                ) -> impl OperationFuture<Sequence> + use<> {
                    let response =
                        self.$submit(group.clone(), Operation::JoinOrCreate { peer, options: options.into() });
                    methods!(@extract response, Response::Joined { first_sequence } => first_sequence)
                }

                /// Removes `peer`, or this peer for `None`, and returns the last sequence that the member receives.
                pub fn leave(&self, group: &GroupName, peer: Option<PeerId>) -> impl OperationFuture<Sequence> + use<> {
                    let response = self.$submit(group.clone(), Operation::Leave { peer });
                    methods!(@extract response, Response::Left { last_sequence } => last_sequence)
                }

                /// Grants or revokes the admin role.
                pub fn set_admin(
                    &self,
                    group: &GroupName,
                    peer: PeerId,
                    is_admin: bool,
                ) -> impl OperationFuture<()> + use<> {
                    let response = self.$submit(group.clone(), Operation::SetAdmin { peer, is_admin });
                    methods!(@extract response, Response::AdminSet => ())
                }

                /// Acknowledges like [`Self::ack`], and completes once the cursor is replicated.
                pub fn ack_durably(&self, group: &GroupName, sequence: Sequence) -> impl OperationFuture<()> + use<> {
                    let response = self.$submit(group.clone(), Operation::Ack { sequence, event_id: 0 });
                    methods!(@extract response, Response::Acked { .. } => ())
                }

                /// Returns the summary of a group.
                pub fn describe_group(&self, group: &GroupName) -> impl OperationFuture<GroupInfo> + use<> {
                    let response = self.$submit(group.clone(), Operation::Describe);
                    methods!(@extract response, Response::Group(info) => *info)
                }

                /// Like `describe_group`, also for a deleted group that still stores something, and with the absent
                /// peers among the backlog's holders.
                pub fn describe_backlog(&self, group: &GroupName) -> impl OperationFuture<GroupInfo> + use<> {
                    let response = self.$submit(group.clone(), Operation::DescribeBacklog);
                    methods!(@extract response, Response::Group(info) => *info)
                }

                /// Returns up to `limit` members whose peer IDs are greater than `after`.
                pub fn list_members(
                    &self,
                    group: &GroupName,
                    after: Option<PeerId>,
                    limit: u32,
                ) -> impl OperationFuture<MemberPage> + use<> {
                    let response = self.$submit(group.clone(), Operation::ListMembers { after, limit });
                    methods!(@extract response, Response::Members(page) => *page)
                }

                /// Like [`Self::send`], for a compact group or with a condition.
                pub fn send_with_options<P: Into<Bytes>>(
                    &self,
                    group: &GroupName,
                    payload: P,
                    options: SendOptions,
                ) -> impl OperationFuture<Sequence> + use<P> {
                    let operation = Operation::SendWithOptions { payload: payload.into(), options: options.into() };
                    methods!(@extract self.$submit(group.clone(), operation), Response::Sent { sequence } => sequence)
                }

                /// Like [`Self::send_with_options`] with a key, which is removed when this peer's membership ends.
                pub fn send_leased<P: Into<Bytes>>(
                    &self,
                    group: &GroupName,
                    payload: P,
                    options: SendOptions,
                ) -> impl OperationFuture<Sequence> + use<P> {
                    let operation = Operation::SendLeased { payload: payload.into(), options: options.into() };
                    methods!(@extract self.$submit(group.clone(), operation), Response::Sent { sequence } => sequence)
                }

                /// Multicasts a message to the live members at most once, without saving it. They get an
                /// `Event::Transient`.
                pub fn send_transient<P: Into<Bytes>>(
                    &self,
                    group: &GroupName,
                    payload: P,
                ) -> impl OperationFuture<()> + use<P> {
                    let operation = Operation::SendTransient { payload: payload.into() };
                    methods!(@extract self.$submit(group.clone(), operation), Response::TransientSent => ())
                }

                /// Like [`Self::create_group`], with settings and further admins.
                pub fn create_group_with_options(
                    &self,
                    group: &GroupName,
                    members: Vec<PeerId>,
                    options: CreateOptions,
                ) -> impl OperationFuture<Sequence> + use<> {
                    let operation = Operation::CreateWithOptions { members, options: options.into() };
                    let response = self.$submit(group.clone(), operation);
                    methods!(@extract response, Response::Created { first_sequence } => first_sequence)
                }

                /// Changes a group's settings.
                pub fn update_group(&self, group: &GroupName, update: GroupUpdate) -> impl OperationFuture<()> + use<> {
                    methods!(@extract self.$submit(group.clone(), Operation::Update(update)), Response::Updated => ())
                }

                /// Drops the backlog and the history of a group, and returns the sequence of its last message.
                pub fn purge_group(&self, group: &GroupName) -> impl OperationFuture<Sequence> + use<> {
                    let response = self.$submit(group.clone(), Operation::Purge);
                    methods!(@extract response, Response::Purged { last_sequence } => last_sequence)
                }

                /// Deletes the message `sequence`, as its sender or an admin. It stays as one with `is_deleted` and no payload.
                pub fn delete_message(
                    &self,
                    group: &GroupName,
                    sequence: Sequence,
                ) -> impl OperationFuture<()> + use<> {
                    let response =
                        self.$submit(group.clone(), Operation::DeleteMessage { sequence, requires_sender: false });
                    methods!(@extract response, Response::MessageDeleted { .. } => ())
                }

                /// Replaces all admins in one step, unless `expected_admins` is given and differs from the current ones.
                pub fn replace_admins(
                    &self,
                    group: &GroupName,
                    admins: Vec<PeerId>,
                    expected_admins: Option<Vec<PeerId>>,
                ) -> impl OperationFuture<()> + use<> {
                    let response = self.$submit(group.clone(), Operation::ReplaceAdmins { admins, expected_admins });
                    methods!(@extract response, Response::AdminSet => ())
                }

                /// Returns up to `limit` retained messages whose sequences are greater than `after`. It moves no cursor.
                pub fn read_messages(
                    &self,
                    group: &GroupName,
                    after: Sequence,
                    limit: u32,
                ) -> impl OperationFuture<MessagePage> + use<> {
                    let response = self.$submit(group.clone(), Operation::ReadMessages { after, limit });
                    methods!(@extract response, Response::Messages(page) => *page)
                }

                /// Returns the newest `limit` retained messages whose sequences are between `after` and `before`, in
                /// ascending order. `0` and `Sequence::MAX` select the end of the history.
                pub fn read_messages_before(
                    &self,
                    group: &GroupName,
                    after: Sequence,
                    before: Sequence,
                    limit: u32,
                ) -> impl OperationFuture<MessagePage> + use<> {
                    let response = self.$submit(group.clone(), Operation::ReadMessagesBefore { after, before, limit });
                    methods!(@extract response, Response::Messages(page) => *page)
                }

                /// Returns, in name order, how many messages each group has after its cursor. `None` stands for this
                /// peer's last replicated ack.
                pub fn count_unread(
                    &self,
                    cursors: Vec<(GroupName, Option<Sequence>)>,
                ) -> impl OperationFuture<Vec<$crate::UnreadCount>> + use<> {
                    let $crate::Request { group, operation, .. } = $crate::Request::count_unread(cursors);
                    methods!(@extract self.$submit(group, operation), Response::UnreadCounts(counts) => counts)
                }

                /// Returns the latest values of up to `limit` keys of a compact group that are greater than `after`.
                pub fn read_state(
                    &self,
                    group: &GroupName,
                    after: Option<String>,
                    limit: u32,
                ) -> impl OperationFuture<StatePage> + use<> {
                    let response = self.$submit(group.clone(), Operation::ReadState { after, limit });
                    methods!(@extract response, Response::State(page) => *page)
                }

                /// Returns who has yet to acknowledge the message `sequence`: up to `limit` peers whose IDs are greater
                /// than `after`. It answers once nobody is pending, or after `wait`.
                pub fn get_receipts(
                    &self,
                    group: &GroupName,
                    sequence: Sequence,
                    after: Option<PeerId>,
                    limit: u32,
                    wait: std::time::Duration,
                ) -> impl OperationFuture<Receipts> + use<> {
                    let response = self.$submit(group.clone(), Operation::GetReceipts { sequence, after, limit, wait });
                    methods!(@extract response, Response::Receipts(receipts) => *receipts)
                }

                /// Returns one page of the cluster's groups.
                pub fn list_groups(&self, query: GroupQuery) -> impl OperationFuture<GroupPage> + use<> {
                    let $crate::Request { group, operation, .. } = $crate::Request::list_groups(query);
                    methods!(@extract self.$submit(group, operation), Response::Groups(page) => *page)
                }
            }
        };
    };
}
