//! Receipts name and count exactly the peers that were owed a message, whether or not the shard has archived them.

use std::collections::BTreeMap;

use listcast_group::{ErrorCode, Receipts, Response, Sequence};

use super::index::HistoryIndex;
use super::membership::{find_owed_range, get_first_sequence, get_last_sequence, is_before};
use super::messages::GroupLog;
use super::retention::{get_declared_sequence, get_group_retention};
use super::skips::SkipFloors;
use super::subscriptions::Receiver;
use super::{Promise, Violation};
use crate::history::{Action, Call, CallResult, History, PeerNumber, Stamp};

/// Returns whether the shard may have stopped counting a peer that has left and acknowledged everything by `end`.
fn may_have_forgotten(history: &History, calls: &[&Call], end: Stamp) -> bool {
    let group_periods = calls.iter().filter_map(|call| get_group_retention(call).flatten());
    let mut periods = history.retention_settings.iter().map(|setting| setting.period).chain(group_periods);
    periods.any(|period| period <= end.time - calls[0].get_start().time)
}

fn find_problem(
    (history, calls, log): (&History, &[&Call], &GroupLog),
    receivers: &BTreeMap<PeerNumber, Receiver>,
    (start, end): (Stamp, Stamp),
    sequence: Sequence,
    receipts: &Receipts,
) -> Option<String> {
    let (mut min_count, mut max_count) = (0, 0);
    for (peer, receiver) in receivers {
        let is_pending = receipts.pending.contains(&history.peer_ids[*peer]);
        let may_be_removed = history.decommissions.get(peer).is_some_and(|removal| *removal < end);
        let mut owed_ranges = receiver.own.additions.iter().filter_map(|join| find_owed_range(receiver, log, join));
        let is_owed = !may_be_removed
            && (receiver.get_received().contains(&sequence) || owed_ranges.any(|range| range.contains(&sequence)));
        let is_stranger = !receiver.get_received().contains(&sequence) && receiver.is_missing(sequence);
        let has_acknowledged =
            receiver.own.iter_confirmed_acks().any(|(_, end, acked)| end < start && acked >= sequence);
        let may_have_acknowledged = get_declared_sequence(&receiver.own, end, end) >= sequence;
        if is_pending && (has_acknowledged || (is_stranger && !history.decommissions.contains_key(peer))) {
            return Some(format!("peer {peer} is not pending"));
        }
        if !is_pending && is_owed && !may_have_acknowledged && receipts.next_after.is_none() {
            return Some(format!("peer {peer} is pending"));
        }
        min_count += u32::from(is_owed && (!may_have_acknowledged || !may_have_forgotten(history, calls, end)));
        max_count += u32::from(!is_stranger || history.decommissions.contains_key(peer));
    }
    let is_consistent = receipts.next_after.is_some()
        || receipts.acknowledged_count + receipts.pending.len() as u32 == receipts.owed_count;
    (!is_consistent || !(min_count..=max_count).contains(&receipts.owed_count))
        .then(|| format!("{min_count} to {max_count} peers were owed the message"))
}

/// Returns whether the peer can have been decommissioned by `end` while it was owed `sequence` or a later message.
fn may_have_missed_at_decommission(receiver: &Receiver, log: &GroupLog, end: Stamp, sequence: Sequence) -> bool {
    let Some(&removal) = receiver.history.decommissions.get(&receiver.own.peer).filter(|removal| **removal < end)
    else {
        return false;
    };
    let saved_acks = receiver.own.iter_confirmed_acks().filter(|&(_, end, _)| end < removal);
    let first_missed = saved_acks.map(|(.., acked)| acked + 1).fold(sequence, Sequence::max);
    let is_send = |call: &&&Call| call.get_message().is_some() && !call.is_refused() && call.get_start() < end;
    receiver.own.additions.iter().filter(|join| join.get_start() < end).any(|join| {
        let leaves = receiver.own.removals.iter().filter(|leave| is_before(join, leave));
        let last = leaves.filter_map(|leave| get_last_sequence(leave)).filter(|&last| last > 0).min();
        let missed = first_missed.max(get_first_sequence(join).unwrap_or(0))..=last.unwrap_or(Sequence::MAX);
        let mut sends = receiver.group_calls.iter().filter(is_send);
        !missed.is_empty() && sends.any(|send| log.find_sequence(send).is_none_or(|known| missed.contains(&known)))
    })
}

/// Returns whether, between `start` and `end`, `sequence` can be unsent, skipped, of a deleted group, or of a dropped
/// membership.
fn may_lack_receipts(
    (floors, calls, log): (&SkipFloors, &[&Call], &GroupLog),
    receivers: &BTreeMap<PeerNumber, Receiver>,
    (start, end): (Stamp, Stamp),
    sequence: Sequence,
) -> bool {
    let is_successor = |call: &&Call| {
        matches!(call.action, Action::Create { .. })
            && !call.is_refused()
            && call.get_start() < end
            && get_first_sequence(call).is_none_or(|first| first > sequence)
    };
    // A skipped sequence names no known message, and the next known one is above a floor that is not below it.
    let next_known = log.messages.range(sequence..).next().map(|(&next, _)| next);
    log.get_last_known_sequence(start) < sequence
        || next_known.is_some_and(|next| floors.iter().any(|floor| (sequence..next).contains(&floor)))
        || calls.iter().any(is_successor)
        || receivers.values().any(|receiver| receiver.find_last_dropped(end.time) >= Some(sequence))
        || receivers.values().any(|receiver| may_have_missed_at_decommission(receiver, log, end, sequence))
}

pub(super) fn check_receipts(
    HistoryIndex { history, floors, .. }: &HistoryIndex,
    calls: &[&Call],
    log: &GroupLog,
    receivers: &BTreeMap<PeerNumber, Receiver>,
) -> Result<(), Violation> {
    for call in calls {
        let (&Action::GetReceipts { sequence, .. }, Some(end)) = (&call.action, call.get_end()) else { continue };
        let stamps = (call.get_start(), end);
        let problem = match call.get_result() {
            CallResult::Acknowledged(Response::Receipts(receipts)) => {
                find_problem((history, calls, log), receivers, stamps, sequence, receipts)
            }
            CallResult::Refused(ErrorCode::InvalidRequest)
                if !may_lack_receipts((floors, calls, log), receivers, stamps, sequence) =>
            {
                Some("the group knows every recipient of the message".to_owned())
            }
            _ => None,
        };
        if let Some(problem) = problem {
            return Promise::ExactReads.fail(format!("{problem}: {call}"));
        }
    }
    Ok(())
}
