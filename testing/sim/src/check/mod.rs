//! One checker per promise. Each reads only the [`History`].
//!
//! The direct checkers name the broken promise precisely. The last one, `linearizability`, searches for one order of
//! each group's calls that explains every result and delivery, which also covers the cases that unknown outcomes hide
//! from the direct ones.

mod calls;
mod chat;
mod devices;
mod features;
mod group_model;
mod index;
mod linearizability;
mod losses;
mod membership;
mod membership_events;
mod messages;
mod mqtt;
mod receipts;
mod retention;
mod skips;
mod subscriptions;
#[cfg(test)]
mod tests;
mod transients;

pub use devices::{PERMANENT_GROUP, check_device_progress};
pub use losses::AcceptedLoss;

use std::collections::BTreeMap;
use std::fmt;

use rayon::prelude::*;

use crate::history::{GroupNumber, History, PeerNumber};
use index::{GroupHistory, HistoryIndex};
pub(crate) use membership::get_added_peers;
pub(crate) use mqtt::{check_mqtt, check_mqtt_progress};
pub(crate) use retention::get_group_retention;
use subscriptions::Receiver;

const MAX_FLEET_SEARCH_SIZE: usize = 1000;

/// A property that a run must have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Every call ends within its timeout.
    CallsEnd,
    /// A backup has what was acknowledged before it started, and each row and segment that its state needs.
    BackupIsComplete,
    /// A sequence names one message and a message has one sequence, for senders and all members.
    OneSequence,
    /// Sequences are consecutive, unless a shard has started from disks that cannot be told from restored ones.
    SkipOnlyIfUnproven,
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
    /// `long_absence` comes only to a peer whose membership can have been dropped, or that has lost its disk.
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
    /// A sealed message is in a listed segment, with the bytes of its row, and a listed copy is durable and not deleted.
    SealedIsStored,
    /// A device's session keeps its filters until it ends, and has none that the device has removed.
    SessionsHold,
    /// An ended session leaves its groups, and no edge keeps a connection that has lost its session.
    SessionsEnd,
    /// The will of a connection that was lost is saved.
    WillsAreSent,
    /// No will follows a DISCONNECT, precedes its delay, or follows a resume within that.
    NoFalseWill,
    /// A node ends an MQTT connection only for a documented reason, and never in favor of an earlier one.
    ConnectionsHold,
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
    let index = HistoryIndex::new(history, complete_peers)?;
    check_cluster(&index, complete_peers)?;
    index.groups.iter().try_for_each(|(group, group_history)| check_group(&index, *group, group_history, usize::MAX))
}

/// Like [`check_history`], but on all threads. The search for an order is quadratic,
/// so a group with more than [`MAX_FLEET_SEARCH_SIZE`] calls and members gets only the direct checkers.
pub(crate) fn check_fleet_history(history: &History, complete_peers: &[PeerNumber]) -> Result<(), Violation> {
    let index = HistoryIndex::new(history, complete_peers)?;
    check_cluster(&index, complete_peers)?;
    let violation = (index.groups.par_iter()).find_map_first(|(group, group_history)| {
        check_group(&index, *group, group_history, MAX_FLEET_SEARCH_SIZE).err()
    });
    violation.map_or(Ok(()), Err)
}

fn check_cluster(
    HistoryIndex { history, floors, .. }: &HistoryIndex,
    complete_peers: &[PeerNumber],
) -> Result<(), Violation> {
    calls::check_calls_end(history)?;
    features::check_features(history, floors, complete_peers)?;
    transients::check_transients(history)?;
    devices::check_devices(history)?;
    mqtt::check_mqtt(history)?;
    losses::check_loss_notices(history, complete_peers)?;
    retention::check_absence_notices(history)
}

fn check_group(
    index: &HistoryIndex,
    group: GroupNumber,
    history: &GroupHistory,
    max_search_size: usize,
) -> Result<(), Violation> {
    let (calls, log) = (&history.calls[..], &messages::build_group_log(history)?);
    messages::check_refused_sends(calls, log)?;
    messages::check_send_order(calls, log)?;
    let is_searched = calls.iter().map(|call| 1 + get_added_peers(call).len()).sum::<usize>() <= max_search_size;
    let (mut receivers, mut event_result) = (BTreeMap::new(), Ok(()));
    for peer_history in index.iter_peers(group, history) {
        let receiver = Receiver::replay_subscriptions(index, calls, peer_history)?;
        retention::check_gaps(&receiver, log, &index.floors)?;
        membership::check_saved_is_delivered(&receiver, log)?;
        membership::check_boundaries(&receiver)?;
        event_result = event_result.and_then(|()| membership_events::check_events(&receiver));
        receivers.extend(is_searched.then_some((receiver.own.peer, receiver)));
    }
    if is_searched {
        linearizability::check_group(index, group, calls, log, &receivers)?;
        receipts::check_receipts(index, calls, log, &receivers)?;
    }
    event_result
}
