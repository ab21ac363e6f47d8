//! The JSON codec: one object per text frame. HTTP responses use the same bodies.

mod body;
mod decode;
mod encode;
mod fields;
mod operator;
mod pages;
mod payload;
mod peers;
pub use peers::PeerList;
mod tenancy;
mod trace;

pub use body::{
    BacklogHolderBody, EmptyBody, ErrorBody, FirstSequenceBody, GroupBody, LastSequenceBody, MemberBody,
    MemberPageBody, ResponseBody, SequenceBody,
};
pub use decode::{
    DEFAULT_PAGE_MEMBERS, DEFAULT_PAGE_MESSAGES, create_read, create_send, create_unread_request, decode_command,
    parse_before, parse_peer, parse_timeout,
};
pub use encode::{encode_event, encode_server_item, write_message};
pub use fields::deserialize_nullable;
pub use operator::{
    AbsentPeerBody, AbsentPeerPageBody, PeerBody, PeerPageBody, ReleaseBody, ReleaseCountBody, SecretBody,
    SettingsBody, UpgradeBody,
};
pub use pages::{
    GroupPageBody, GroupSummaryBody, MessageBody, MessagePageBody, ReceiptsBody, StatePageBody, UnreadCountBody,
    UnreadCountsBody,
};
pub use tenancy::{KickBody, KickListBody, NamespaceBody, NamespaceListBody, TokenBody, TokenListBody};
pub use trace::{TraceBody, TraceHopBody};

/// The `id` of a command: any JSON value, which the answer repeats.
pub type JsonId = Option<Box<serde_json::value::RawValue>>;
