//! The promises about who receives a message, in the cases that acknowledged calls decide by themselves.

use std::ops::RangeInclusive;

use listcast_group::{Response, Sequence};

use super::index::PeerHistory;
use super::messages::GroupLog;
use super::subscriptions::Receiver;
use super::{Promise, Violation};
use crate::history::{Action, Call, PeerNumber};

pub(crate) fn get_added_peers(call: &Call) -> &[PeerNumber] {
    match &call.action {
        Action::Create { members, .. } => members,
        Action::Join { peer } => std::slice::from_ref(peer),
        _ => &[],
    }
}

pub(super) fn get_first_sequence(call: &Call) -> Option<Sequence> {
    match call.get_response()? {
        Response::Created { first_sequence } | Response::Joined { first_sequence } => Some(*first_sequence),
        _ => None,
    }
}

pub(super) fn get_last_sequence(call: &Call) -> Option<Sequence> {
    match call.get_response()? {
        Response::Deleted { last_sequence } | Response::Purged { last_sequence } | Response::Left { last_sequence } => {
            Some(*last_sequence)
        }
        _ => None,
    }
}

pub(super) fn is_before(first: &Call, second: &Call) -> bool {
    first.get_end().is_some_and(|end| end < second.get_start())
}

/// Returns the sequences that follow `join`, and that no leave or deletion can precede.
pub(super) fn find_owed_range(receiver: &Receiver, log: &GroupLog, join: &Call) -> Option<RangeInclusive<Sequence>> {
    let first_sequence = get_first_sequence(join)?;
    let removals = receiver.own.removals.iter().filter(|call| !is_before(call, join));
    let decommission = receiver.history.decommissions.get(&receiver.own.peer);
    let last_sequence = removals
        .map(|call| log.get_last_known_sequence(call.get_start()).max(get_last_sequence(call).unwrap_or(0)))
        .chain(decommission.map(|start| log.get_last_known_sequence(*start)))
        .min();
    Some(first_sequence..=last_sequence.unwrap_or(Sequence::MAX))
}

/// Fails if a peer lacks a message that it is owed, and that some application knows of.
pub(super) fn check_saved_is_delivered(receiver: &Receiver, log: &GroupLog) -> Result<(), Violation> {
    for join in &receiver.own.additions {
        let Some(range) = find_owed_range(receiver, log, join) else { continue };
        let sequences = log.messages.range(range.start()..).map(|(sequence, _)| *sequence);
        let mut owed_sequences = sequences.take_while(|sequence| range.contains(sequence));
        if let Some(sequence) = owed_sequences.find(|&sequence| receiver.is_missing(sequence)) {
            return Promise::SavedIsDelivered
                .fail(format!("peer {} lacks sequence {sequence}, after {join}", receiver.own.peer));
        }
    }
    Ok(())
}

/// Fails if a peer has received a sequence that none of its possible memberships includes.
pub(super) fn check_boundaries(receiver: &Receiver) -> Result<(), Violation> {
    let PeerHistory { peer, group, additions, removals, .. } = &receiver.own;
    let widest_ranges = Vec::from_iter(additions.iter().map(|join| {
        let removals = removals.iter().filter(|call| is_before(join, call) || is_pipelined_before(join, call));
        // A leave answers 0 once it has forgotten the membership, which bounds nothing.
        let last_sequences = removals.filter_map(|call| get_last_sequence(call)).filter(|last| *last > 0);
        get_first_sequence(join).unwrap_or(0)..=last_sequences.min().unwrap_or(Sequence::MAX)
    }));
    match receiver.get_received().iter().find(|sequence| !widest_ranges.iter().any(|range| range.contains(sequence))) {
        Some(sequence) => Promise::MembershipBoundaries
            .fail(format!("peer {peer} received sequence {sequence} of group {group}, outside {widest_ranges:?}")),
        None => Ok(()),
    }
}

/// Returns whether call order puts `first` before `second`, and both were evaluated once.
fn is_pipelined_before(first: &Call, second: &Call) -> bool {
    let is_answered_once = |call: &Call| call.attempts.len() == 1 && call.get_end().is_some();
    first.peer == second.peer
        && first.get_start() < second.get_start()
        && is_answered_once(first)
        && is_answered_once(second)
}
