//! One checker per promise. Each reads only the [`History`].
//!
//! The direct checkers name the broken promise precisely. The last one, `linearizability`, searches for one order of
//! each group's calls that explains every result and delivery, which also covers the cases that unknown outcomes hide
//! from the direct ones.

mod calls;
mod features;
mod group_model;
mod linearizability;
mod membership;
mod membership_events;
mod messages;
mod retention;
mod subscriptions;
#[cfg(test)]
mod tests;

use std::fmt;

use crate::history::{History, PeerNumber};
pub(crate) use membership::get_added_peers;
pub(crate) use retention::get_group_retention;

/// A property that a run must have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Every call ends within its timeout.
    CallsEnd,
    /// A sequence names one message and a message has one sequence, for senders and all members.
    OneSequence,
    /// A refused send is never delivered.
    RefusedHasNoEffect,
    /// Sequences follow real time and each sender's call order, unknown sends included.
    SendOrder,
    /// A subscription resumes after its cursor, and neither repeats nor reorders.
    NoDuplicates,
    /// A subscription without a cursor resumes after the last ack, and a confirmed ack survives every fault.
    AcksHold,
    /// A message expires only after a whole retention period of its group without progress, or for a dormant member.
    GapOnlyIfExpired,
    /// A message is purged only by the operator, or by an admin of the group that saved it.
    GapOnlyIfPurged,
    /// `long_absence` comes only to a peer that can have been absent for that long, or has lost its disk.
    NoticeOnlyIfAbsent,
    /// A member receives every saved message, a gap notice for it, or `long_absence` after a dropped membership.
    SavedIsDelivered,
    /// A peer receives nothing from before its join or after its leave.
    MembershipBoundaries,
    /// Each `Joined` and `Left` event has a call that causes it. Each change of membership is announced in the group's
    /// order, and once per subscription.
    MembershipEvents,
    /// One order of each group's calls explains all results and deliveries: denials and reads are not stale, and an
    /// unknown send reaches every member or none.
    Linearizable,
    /// Of the calls with one expected sequence or one set of expected admins, at most one takes effect, and a conflict is true.
    OneWinner,
    /// A history, a compact group's state, receipts and a list of groups are right at one instant of their call.
    ExactReads,
    /// A member of a compact group receives each key's last value within each of its memberships.
    LastValuesAreDelivered,
    /// After the faults end, the cluster serves, restores its replicas and drains its backlogs.
    Progress,
    /// No state machine panics, spins, or stops with an error.
    NoCrash,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// The evidence.
    pub details: String,
}

impl Promise {
    /// Returns a violation of this promise as an error.
    pub fn fail<T>(self, details: impl Into<String>) -> Result<T, Violation> {
        Err(Violation { promise: self, details: details.into() })
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.promise, self.details)
    }
}

impl std::error::Error for Violation {}

/// Checks `history` against every promise.
///
/// The peers in `complete_peers` must have received all that they are owed. Any other peer may lack a suffix of each
/// group, so an empty list checks safety only.
pub fn check_history(history: &History, complete_peers: &[PeerNumber]) -> Result<(), Violation> {
    calls::check_calls_end(history)?;
    features::check_features(history, complete_peers)?;
    let logs = messages::build_group_logs(history)?;
    messages::check_refused_sends(history, &logs)?;
    messages::check_send_order(history, &logs)?;
    let coverage = subscriptions::check_subscriptions(history, complete_peers)?;
    retention::check_gaps(history, &logs)?;
    retention::check_absence_notices(history)?;
    for (&group, log) in &logs {
        membership::check_saved_is_delivered(history, group, &coverage)?;
        membership::check_boundaries(history, group, &coverage)?;
        linearizability::check_group(history, group, log, &coverage)?;
        for &peer in complete_peers {
            membership_events::check_event_arrival(history, group, peer, &coverage)?;
            membership_events::check_event_count(history, group, peer, &coverage)?;
        }
    }
    membership_events::check_event_order(history, &coverage)?;
    membership_events::check_event_causes(history)
}
