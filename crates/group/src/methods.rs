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
            use $crate::{GroupInfo, GroupName, MemberPage, Operation, OperationFuture, Response, Sequence};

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
                    let response = self.$submit(group.clone(), Operation::Ack { sequence });
                    methods!(@extract response, Response::Acked { .. } => ())
                }

                /// Returns the summary of a group.
                pub fn describe_group(&self, group: &GroupName) -> impl OperationFuture<GroupInfo> + use<> {
                    let response = self.$submit(group.clone(), Operation::Describe);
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
            }
        };
    };
}
