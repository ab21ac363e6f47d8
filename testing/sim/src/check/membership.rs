//! The promises about who receives a message, in the cases that acknowledged calls decide by themselves.

use listcast_group::{Response, Sequence};

use super::subscriptions::Coverage;
use super::{Promise, Violation};
use crate::history::{Action, Call, GroupNumber, History, PeerNumber};

pub(crate) fn get_added_peers(call: &Call) -> &[PeerNumber] {
    match &call.action {
        Action::Create { members, .. } => members,
        Action::Join { peer } => std::slice::from_ref(peer),
        _ => &[],
    }
}

pub(super) fn is_removal(call: &Call, peer: PeerNumber) -> bool {
    !call.is_refused() && (call.action == Action::Delete || call.action == Action::Leave { peer })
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

/// Fails if a peer lacks a saved message that follows its join and that no leave or deletion can precede.
pub(super) fn check_saved_is_delivered(
    history: &History,
    group: GroupNumber,
    coverage: &Coverage,
) -> Result<(), Violation> {
    let calls: Vec<&Call> = history.iter_group_calls(group).collect();
    for join in &calls {
        let Some(first_sequence) = get_first_sequence(join) else { continue };
        for &peer in get_added_peers(join) {
            let removals: Vec<_> =
                calls.iter().filter(|call| is_removal(call, peer) && !is_before(call, join)).collect();
            for send in &calls {
                let Some(&Response::Sent { sequence }) = send.get_response() else { continue };
                let is_owed = sequence >= first_sequence && removals.iter().all(|removal| is_before(send, removal));
                if is_owed && coverage.is_missing(group, peer, sequence) {
                    return Promise::SavedIsDelivered.fail(format!("peer {peer} lacks {send}, after {join}"));
                }
            }
        }
    }
    Ok(())
}

/// Fails if a peer has received a sequence that none of its possible memberships includes.
pub(super) fn check_boundaries(history: &History, group: GroupNumber, coverage: &Coverage) -> Result<(), Violation> {
    let calls: Vec<&Call> = history.iter_group_calls(group).collect();
    for (peer, received) in coverage.iter_receivers(group) {
        let joins = calls.iter().filter(|call| !call.is_refused() && get_added_peers(call).contains(&peer));
        let widest_ranges: Vec<_> = joins
            .map(|join| {
                let removals = calls.iter().filter(|call| is_removal(call, peer) && is_before(join, call));
                // A leave answers 0 once it has forgotten the membership, which bounds nothing.
                let last_sequences = removals.filter_map(|call| get_last_sequence(call)).filter(|last| *last > 0);
                get_first_sequence(join).unwrap_or(0)..=last_sequences.min().unwrap_or(Sequence::MAX)
            })
            .collect();
        if let Some(sequence) =
            received.iter().find(|sequence| !widest_ranges.iter().any(|range| range.contains(sequence)))
        {
            return Promise::MembershipBoundaries
                .fail(format!("peer {peer} received sequence {sequence} of group {group}, outside {widest_ranges:?}"));
        }
    }
    Ok(())
}
