//! The edge role: serves the connections of devices, whose sessions are durable members of their groups. It does no I/O
//! and authorizes nothing, so a front end adds only a codec, access control and sockets. See
//! `docs/reference/devices.md`.
//!
//! Invariants:
//! - A session's record lists every group in which its device may be a member, and a group without a filter is left.
//! - A cursor passes a message only if the device has acknowledged it, or no filter of the present epoch matches it.
//! - A filter stays in the record until the device has acknowledged what it is owed. No answer waits for such an ack.
//! - A message is delivered only under a status that is no older than the last removal before that message.
//! - A connection ends if the outcome of a publication is open, and no later one to that group is saved before it.
//! - A connection's deliveries are bounded by its window. Beyond it, the device is served later from its cursor.
//! - Every connection ends with exactly one [`DeviceEvent::Closed`].

mod cache;
mod connection;
mod edge;
mod gate;
mod interface;
mod outbox;
mod publications;
mod routes;
mod stream;
mod subject;
mod topic;
mod window;

pub use edge::{Edge, EdgeStatistics};
pub use gate::CommandGate;
pub use interface::{
    Account, ConnectOptions, ConnectionId, Delivery, DeliveryId, DeviceCommand, DeviceEvent, DeviceMessage,
    MAX_PENDING_COMMANDS, MAX_WINDOW, OpenGroup, Publication, Subscribe, Will, get_device_id,
};
pub use listcast_group::device::{
    Filter, FilterEnd, MAX_STATE_BYTES, MAX_STORED_FILTER_COUNT, MAX_SUBJECT_BYTES, MAX_SUBSCRIPTION_COUNT,
    RepeatTerms, UserToken, is_transient,
};
pub use listcast_group::headers::Headers;
pub use outbox::EdgeOutput;
pub use subject::{EMPTY_LEVEL, matches_subject};
pub use topic::{SplitTopic, TopicOrigin, join_topic, split_topic};
