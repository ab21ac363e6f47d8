//! Checks that calls end, and that the cluster recovers after the faults.

use std::collections::{BTreeMap, BTreeSet};

use super::model::{Model, NEVER};
use super::{Promise, Report};
use crate::client::OPERATION_TIMEOUT;
use crate::history::{Microseconds, Operation, to_microseconds};

/// Scheduling delay on a loaded machine. The check finds calls that hang, not calls that are slow.
const TIMEOUT_TOLERANCE: Microseconds = 10_000_000;

pub fn check_timeouts(model: &Model, report: &mut Report) {
    let limit = to_microseconds(OPERATION_TIMEOUT) + TIMEOUT_TOLERANCE;
    for call in model.groups.values().flat_map(|group| &group.calls) {
        let peer = &model.peers[call.peer];
        let is_client_gone = call.return_time == NEVER && (peer.is_retired || call.call_time < peer.client_start_time);
        if is_client_gone || call.is_retried || matches!(call.operation, Operation::Ack { has_id: false, .. }) {
            continue;
        }
        let end_time = call.return_time.min(peer.last_record_time);
        let overlaps = peer.pauses.iter().map(|(start, end)| (end_time.min(*end) - call.call_time.max(*start)).max(0));
        if end_time - call.call_time > limit && end_time - call.call_time - overlaps.sum::<Microseconds>() > limit {
            report.add_violation(Promise::Timeout, model.format_call(call));
        }
    }
}

pub fn check_recovery(model: &Model, report: &mut Report) {
    let mut senders = BTreeSet::new();
    let mut last_calls = BTreeMap::new();
    for call in model.groups.values().flat_map(|group| &group.calls) {
        let is_after_workload = model.peers[call.peer].workload_end_time.is_some_and(|time| time < call.call_time);
        match call.operation {
            Operation::Send { .. } if is_after_workload && call.get_result().is_some() => {
                senders.insert(call.peer);
            }
            Operation::Show if is_after_workload => {
                last_calls.insert((call.peer, call.group), call);
            }
            _ => {}
        }
    }
    let unanswered = last_calls.values().filter(|call| !call.outcome.is_definite());
    let mut problems: Vec<_> =
        unanswered.map(|call| format!("the last read was {}", model.format_call(call))).collect();
    for (name, peer) in model.peers.iter().filter(|(_, peer)| !peer.is_retired) {
        if !senders.contains(name) {
            problems.push(format!("{name} saved no send after the workload"));
        } else if !peer.is_cluster_healthy {
            problems.push(format!("{name} did not see every shard available and fully replicated after the workload"));
        }
    }
    if model.peers.is_empty() {
        problems.push("the history contains no peer".into());
    }
    for problem in problems {
        report.add_violation(Promise::Recovery, problem);
        report.is_incomplete = true;
    }
}
