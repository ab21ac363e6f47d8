//! The member role: makes a peer's calls take effect once and in order, and delivers its groups' messages exactly once.
//!
//! Invariants:
//! - A member's positions and memberships are at the shards, so an empty or old disk cannot make it repeat or skip a
//!   message.
//! - Only the application's acks advance the position that lets a shard drop an event.
//! - A call is reported as refused only if its shard logged the refusal, or if it never left this process.
//! - Within a subscription, a group's position only moves forward, and passes a sequence only if the message was
//!   delivered, was reported in a gap, was acknowledged earlier, was not owed, or does not exist.

mod calls;
mod contact_window;
mod inbox;
mod member;
mod outbox;
mod queries;

pub use inbox::{AbsenceState, AckSource, BlockId, MemorySpool, Notice, Spool, UnsavedAck};
pub use member::{Member, MemberStatistics};
pub use outbox::MemberOutput;
