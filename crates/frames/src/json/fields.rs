//! The fields of a text frame.

use super::PeerList;
use crate::cursors::Cursors;
use listcast_group::{GroupName, GroupOrder, Sequence};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum OperationName {
    Send,
    Ack,
    FlushAcks,
    Create,
    Delete,
    Join,
    Leave,
    SetAdmin,
    Show,
    Backlog,
    Members,
    Update,
    Purge,
    DeleteMessage,
    ReplaceAdmins,
    Messages,
    State,
    Receipts,
    Groups,
    UnreadCounts,
    Cursors,
    Subscribe,
    Unsubscribe,
    Credit,
    Release,
    Heartbeat,
    #[serde(alias = "session", alias = "clock")]
    Hello,
    Status,
    Cluster,
    Trace,
}

/// Declares `Fields` from the list of fields that only some commands accept.
macro_rules! declare_fields {
    ($($(#[$attribute:meta])* $name:ident: $type:ty,)*) => {
        /// The fields of all commands. A tagged enum would buffer each frame as a tree before it reads the fields.
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        pub(super) struct Fields<'a> {
            pub op: OperationName,
            #[serde(borrow, default, deserialize_with = "deserialize_id")]
            pub id: Option<&'a RawValue>,
            pub timeout_ms: Option<u64>,
            pub session: Option<SessionFields>,
            $($(#[$attribute])* pub $name: Option<$type>,)*
        }

        impl Fields<'_> {
            /// Returns the name of a field that the command has not taken.
            pub fn find_unused_field(&self) -> Option<&'static str> {
                None$(.or(self.$name.is_some().then_some(stringify!($name))))*
            }
        }
    };
}

declare_fields! {
    group: GroupName,
    payload: String,
    idempotency_key: String,
    sequence: Sequence,
    event_id: u64,
    members: PeerList,
    create: bool,
    public: bool,
    open: bool,
    peer: String,
    admin: bool,
    #[serde(borrow)]
    after: &'a RawValue,
#[serde(borrow)]
before: &'a RawValue,
    key: String,
    expected_sequence: Sequence,
    leased: bool,
    durable: bool,
    compact: bool,
    admins: PeerList,
    expected_admins: PeerList,
    #[serde(default, deserialize_with = "deserialize_nullable")]
    retention_ms: Option<u64>,
    #[serde(default, deserialize_with = "deserialize_nullable")]
    max_bytes: Option<u64>,
    #[serde(default, deserialize_with = "deserialize_nullable")]
    history_ms: Option<u64>,
    wait_ms: u64,
    prefix: String,
    member: String,
    sort: GroupOrder,
    limit: u32,
    cursors: Cursors,
    takeover: bool,
    shared: bool,
    subscriber_id: u64,
    cluster_id: String,
    credit: u64,
    deadline_us: u64,
    groups: Vec<GroupName>,
    start_id: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SessionFields {
    pub id: String,
    pub counter: u64,
    pub floor: u64,
    #[serde(default)]
    pub retry: bool,
}

/// Deserializes an `id`, for which null is a value like any other.
pub(super) fn deserialize_id<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<&'de RawValue>, D::Error> {
    Deserialize::deserialize(deserializer).map(Some)
}

/// Deserializes a field for which null, `Some(None)`, differs from absent, `None`.
pub fn deserialize_nullable<'de, T: serde::Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Option<T>>, D::Error> {
    Option::deserialize(deserializer).map(Some)
}
