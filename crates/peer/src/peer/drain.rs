//! The orderly exit: hand over the roles, finish the calls in flight, then tell the controllers.

use super::PeerCore;
use crate::application::roles::MemberRoles;
use listcast_cluster::Cluster;
use listcast_directory::{Context, PeerState, ShardId};
use listcast_group::{ErrorCode, OperationError};
use listcast_shard::ShardHost;
use listcast_wire::Time;
use std::time::Duration;

/// After this time the exit is announced whatever the roles still hold, and they fail over as after a crash.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(6);
/// The longest time for which the controller role waits for the shards' handover before it starts its own.
const CONTROLLER_DELAY: Duration = Duration::from_millis(300);
/// How long a former primary stays for its successors' activation. Until then it redirects senders and counts in their
/// recovery quorums.
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the exit waits for the acks that the application gives after its announcement.
const LATE_ACK_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DrainPhase {
    Serving,
    HandingOver { deadline: Time, are_acks_expected: bool },
    Exiting { ack_deadline: Option<Time> },
}

impl DrainPhase {
    /// Returns `Serving` while acks are expected, because a handler may need operations before it acknowledges.
    pub fn get_phase_for_requests(self) -> Self {
        if matches!(self, Self::HandingOver { are_acks_expected: true, .. }) { Self::Serving } else { self }
    }

    pub fn poll_timeout(self) -> Option<Time> {
        match self {
            Self::HandingOver { deadline, .. } => Some(deadline),
            Self::Exiting { ack_deadline } => ack_deadline,
            Self::Serving => None,
        }
    }
}

impl PeerCore {
    /// The core must be attached, and stays so.
    pub(crate) fn begin_handover(&mut self, now: Time) {
        if self.drain_phase == DrainPhase::Serving {
            self.drain_phase = DrainPhase::HandingOver { deadline: now + HANDOVER_TIMEOUT, are_acks_expected: false };
            self.cluster.begin_drain();
            self.shards.update_host(ShardHost::begin_drain);
            self.member.get_roles_mut().member.begin_drain();
        }
    }

    /// Makes a drain that has begun wait, within its timeout, for acks that the application has yet to give. It
    /// takes requests until then.
    pub fn set_acks_expected(&mut self, are_expected: bool) {
        if let DrainPhase::HandingOver { are_acks_expected, .. } = &mut self.drain_phase {
            *are_acks_expected = are_expected;
        }
    }

    /// Returns whether the drain is over, so that the process should exit.
    pub fn is_drained(&self) -> bool {
        let DrainPhase::Exiting { ack_deadline } = self.drain_phase else { return false };
        (ack_deadline.is_none() || !self.member.get_roles().member.has_unsaved_acks())
            && (self.cluster.has_exited() || !self.cluster.is_ready())
    }

    pub(super) fn advance_drain(&mut self, now: Time) {
        if let DrainPhase::Exiting { ack_deadline } = &mut self.drain_phase {
            ack_deadline.take_if(|deadline| *deadline <= now);
        }
        let DrainPhase::HandingOver { deadline, are_acks_expected } = self.drain_phase else { return };
        let MemberRoles { member, edge, .. } = self.member.get_roles();
        if let Some(context) = self.cluster.get_context(now).filter(|_| now < deadline) {
            // A change of leader would delay the entries that the shards' callers wait for.
            if !is_listed_as_primary(&context) || deadline - now <= HANDOVER_TIMEOUT - CONTROLLER_DELAY {
                self.controller.begin_drain(now);
            }
            let has_device_calls = edge.as_ref().is_some_and(|edge| edge.has_pending_calls());
            if are_acks_expected || has_device_calls || member.has_pending_calls() || member.has_unsaved_acks() {
                return;
            }
            if has_successor(&context) {
                if !self.shards.is_drained() || !self.controller.is_drained() {
                    return;
                }
                if is_listed_as_primary(&context) {
                    self.drain_phase =
                        DrainPhase::HandingOver { deadline: deadline.min(now + ACTIVATION_TIMEOUT), are_acks_expected };
                    return;
                }
            }
        }
        if member.has_unsaved_acks() {
            tracing::warn!("stopping with acks that no shard has confirmed; their messages may be delivered again");
        }
        self.drain_phase = DrainPhase::Exiting { ack_deadline: (now < deadline).then(|| now + LATE_ACK_TIMEOUT) };
        self.cluster.announce_exit(now);
    }
}

/// Returns whether any other peer could take over a role. None can when the whole cluster is shut down.
fn has_successor(context: &Context) -> bool {
    let mut other_peers = context.directory.iter_peers().filter(|&(index, _)| index != context.local.index);
    other_peers.any(|(_, record)| record.is_storage && record.state == PeerState::Up)
}

fn is_listed_as_primary(context: &Context) -> bool {
    iter_primary_shards(context).next().is_some()
}

pub(super) fn iter_primary_shards(context: &Context) -> impl Iterator<Item = ShardId> {
    context
        .directory
        .iter_shards()
        .filter_map(|(shard, primary)| (primary == Some(context.local.index)).then_some(shard))
}

/// Returns the roles' context if the peer takes new work, and otherwise an error that names the cause.
pub(crate) fn get_serving_context(
    cluster: &Cluster,
    drain_phase: DrainPhase,
    now: Time,
) -> Result<Context<'_>, OperationError> {
    let is_serving = drain_phase == DrainPhase::Serving && cluster.get_fatal_error().is_none();
    cluster.get_context(now).filter(|_| is_serving).ok_or_else(|| {
        let reason = cluster.get_not_ready_reason().unwrap_or_else(|| "shutting down".into());
        OperationError::refused(ErrorCode::Unavailable, format!("this peer is not ready: {reason}"))
    })
}
