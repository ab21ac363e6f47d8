//! The promises of transient sends.

use std::collections::BTreeMap;

use listcast_group::{Event, Operation, Outcome};

use super::{Promise, Violation};
use crate::features::FeatureCall;
use crate::history::{History, PeerNumber, Stamp};

/// Returns whether `first` was acknowledged, and must have taken effect before `second`.
fn is_before(first: &FeatureCall, second: &FeatureCall) -> bool {
    first
        .get_response()
        .is_some_and(|(end, _)| end < second.start || (first.peer == second.peer && first.start < second.start))
}

/// Returns whether `peer` can have been a member at one instant of `send`, which had taken effect by `deadline`.
fn may_be_member(history: &History, peer: PeerNumber, send: &FeatureCall, deadline: Stamp) -> bool {
    let peer_id = history.peer_ids[peer];
    let calls = history.features.calls.iter().filter(|call| {
        let is_refused = matches!(&call.end, Some((_, Err(error))) if error.outcome == Outcome::Refused);
        call.request.group == send.request.group && call.start < deadline && !is_refused
    });
    let is_target = |call: &FeatureCall, target: Option<_>| target.map_or(call.peer == peer, |id| id == peer_id);
    let mut additions = calls.clone().filter(|call| match &call.request.operation {
        Operation::CreateWithOptions { members, .. } | Operation::Create { members, .. } => members.contains(&peer_id),
        &Operation::Join { peer } => is_target(call, peer),
        _ => false,
    });
    let removals = calls.filter(|call| match call.request.operation {
        Operation::Leave { peer } => is_target(call, peer),
        ref operation => *operation == Operation::Delete,
    });
    additions.any(|addition| {
        !is_before(send, addition) && !removals.clone().any(|next| is_before(addition, next) && is_before(next, send))
    })
}

pub(super) fn check_transients(history: &History) -> Result<(), Violation> {
    let (calls, mut last_indexes) = (&history.features.calls, BTreeMap::new());
    for (stamp, peer, event) in &history.features.events {
        let Event::Transient { group, sender, payload } = event else { continue };
        let index = std::str::from_utf8(payload).ok().and_then(|text| text.parse::<usize>().ok());
        let Some(send) = index.and_then(|index| calls.get(index)).filter(|send| {
            (&send.request.group, &history.peer_ids[send.peer]) == (group, sender)
                && send.request.operation == Operation::SendTransient { payload: payload.clone() }
        }) else {
            return Promise::OneSequence.fail(format!("peer {peer} got {event:?}, which nobody has sent"));
        };
        if matches!(send.end, Some((_, Err(_)))) {
            return Promise::RefusedHasNoEffect.fail(format!("peer {peer} got {send:?}"));
        }
        if let Some(last_index) = last_indexes.insert((peer, group, sender), index).filter(|last| *last >= index) {
            return Promise::NoDuplicates.fail(format!("peer {peer} got {send:?} after call {last_index:?}"));
        }
        if !may_be_member(history, *peer, send, *stamp) {
            return Promise::MembershipBoundaries.fail(format!("peer {peer} was no member, and got {send:?}"));
        }
    }
    for send in calls.iter().filter(|call| matches!(call.request.operation, Operation::SendTransient { .. })) {
        // The workload's admins have even numbers.
        if send
            .get_response()
            .is_some_and(|(end, _)| send.peer % 2 == 1 && !may_be_member(history, send.peer, send, end))
        {
            return Promise::MembershipBoundaries.fail(format!("the sender was no member: {send:?}"));
        }
    }
    Ok(())
}
