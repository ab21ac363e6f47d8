//! What a peer does for its applications, whatever their transport: requests, acks and subscriptions.
//!
//! [`Sessions`] has no socket and reads no clock. An *adapter*, such as the WebSocket server, passes it the commands of its
//! clients, and takes their events through [`Adapter`].
//!
//! Invariants:
//! - Every command passes [`Sessions::submit`], which checks it against the caller's [`Identity`].
//! - An ack is state. It is never refused for an outage or an overload, and it outlives the peer instance until it is saved.
//! - Writing an event confirms nothing. Only the application's ack does.
//! - No two subscriptions cover one group, and a group has at most one worker at a time.

mod absence;
mod acks;
mod adapter;
mod delivery;
mod handover;
mod holds;
mod identity;
mod lag;
mod paused_groups;
mod session_counters;
mod sessions;
mod sharing;
mod subscriptions;

pub use absence::{AbsenceDetector, CaughtUpMark};
pub use acks::{Ack, AckTable};
pub use adapter::{Adapter, Caller, CallerId, Output, Progress};
pub use handover::HandoverRecord;
pub use identity::{Identity, TokenGrant};
pub use session_counters::SessionCounters;
pub use sessions::{SessionStatistics, Sessions};
pub use subscriptions::create_taken_over_error;
