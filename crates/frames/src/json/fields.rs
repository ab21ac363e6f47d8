//! The fields of a text frame.

use crate::cursors::Cursors;
use listcast_group::{GroupName, Sequence};
use listcast_wire::PeerId;
use serde::Deserialize;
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
    Members,
    Cursors,
    Subscribe,
    Unsubscribe,
    Credit,
    Release,
    Heartbeat,
    Session,
    Status,
    Cluster,
    Trace,
}

/// Declares `Fields` from the list of fields that only some commands accept.
macro_rules! declare_fields {
    ($($name:ident: $type:ty,)*) => {
        /// The fields of all commands. A tagged enum would buffer each frame as a tree before it reads the fields.
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        pub(super) struct Fields<'a> {
            pub op: OperationName,
            #[serde(borrow)]
            pub id: Option<&'a RawValue>,
            pub timeout_ms: Option<u64>,
            pub session: Option<SessionFields>,
            $(pub $name: Option<$type>,)*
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
    members: Vec<PeerId>,
    open: bool,
    peer: String,
    admin: bool,
    after: PeerId,
    limit: u32,
    cursors: Cursors,
    takeover: bool,
    shared: bool,
    subscriber_id: u64,
    cluster_id: String,
    credit: u64,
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
