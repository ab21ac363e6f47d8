//! The promises about what a shard may drop: expired and purged messages, and ended memberships.

use std::time::Duration;

use listcast_group::{GapReason, Operation, Sequence};
use listcast_wire::Time;

use super::index::PeerHistory;
use super::membership::{get_added_peers, get_first_sequence, get_last_sequence, is_before};
use super::messages::GroupLog;
use super::skips::SkipFloors;
use super::subscriptions::Receiver;
use super::{Promise, Violation};
use crate::features::FeatureCall;
use crate::history::{Action, Call, History, Observation, PeerNumber, RetentionSetting, Stamp, SubscriberRecord};

/// After this many retention periods, an absent member is dormant, and an ended membership or deleted name is dropped.
const ABSENCE_PERIOD_COUNT: u32 = 7;

/// Returns the latest time at which a membership can have ended that a shard has dropped by `time`.
pub(super) fn find_drop_limit(history: &History, time: Time) -> Option<Time> {
    let settings = history.retention_settings.iter().filter(|setting| setting.start <= time);
    let get_delay = |setting: &RetentionSetting| (setting.period * ABSENCE_PERIOD_COUNT).as_micros() as u64;
    settings.filter_map(|setting| time.min(setting.end).0.checked_sub(get_delay(setting))).max().map(Time)
}

/// Returns the retention period that `call` gives its group, if it sets one. The inner `None` is the cluster's.
pub(crate) fn get_group_retention(call: &Call) -> Option<Option<Duration>> {
    match call.action {
        _ if call.is_refused() => None,
        Action::Create { .. } => Some(None),
        Action::Update { retention_ms, .. } => retention_ms.map(|millis| millis.map(Duration::from_millis)),
        _ => None,
    }
}

/// Returns each retention period that can have applied to the message `sequence`, which was sent after `send_time`.
fn list_retention_settings(
    history: &History,
    calls: &[&Call],
    sequence: Sequence,
    send_time: Time,
) -> Vec<RetentionSetting> {
    let changes: Vec<_> = calls.iter().filter_map(|&call| Some((call, get_group_retention(call)?))).collect();
    let creations = changes.iter().map(|(call, _)| *call).filter(|call| matches!(call.action, Action::Create { .. }));
    let is_successor = |call: &Call| get_first_sequence(call).is_some_and(|first| first > sequence);
    // A later group of the name cannot shorten the period, which stays the group's own or follows the cluster's.
    let possible_successors = creations.clone().filter(|call| is_successor(call) || call.get_end().is_none());
    let successor_time = possible_successors.map(|call| call.get_start().time).min().unwrap_or(Time(u64::MAX));
    let mut settings = Vec::new();
    for &(call, period) in &changes {
        if is_successor(call) || creations.clone().any(|other| is_successor(other) && is_before(other, call)) {
            continue;
        }
        let replacements = changes.iter().filter(|(later, _)| is_before(call, later));
        let replacement_time = replacements.filter_map(|(later, _)| later.get_end()).min().map(|end| end.time);
        let replacement_time = replacement_time.filter(|&time| time < successor_time.max(send_time));
        let own_setting = period.map(|period| [RetentionSetting::new(period, Time(0))]);
        for setting in own_setting.as_ref().map_or(&history.retention_settings[..], |own| own) {
            let start = setting.start.max(call.get_start().time);
            let end = replacement_time.map_or(setting.end, |time| time.min(setting.end));
            if start <= end {
                settings.push(RetentionSetting { period: setting.period, start, end });
            }
        }
    }
    settings
}

/// Returns the longest intervals before `limit` in which the peer has made no provable progress. A confirmed
/// ack above all earlier ones proves progress.
fn list_idle_intervals(history: &PeerHistory, limit: Stamp, mut idle_since: Time) -> Vec<(Time, Time)> {
    let mut intervals = Vec::new();
    for (start, end, sequence) in history.iter_confirmed_acks() {
        if end < limit && sequence > get_declared_sequence(history, start, end) {
            intervals.push((idle_since, end.time));
            idle_since = idle_since.max(start.time);
        }
    }
    intervals.push((idle_since, limit.time));
    intervals
}

/// Returns whether the message `sequence` can have expired for `receiver` by `limit`: it was a retention period old
/// after a period without progress, or the peer was dormant.
fn may_have_expired(receiver: &Receiver, log: &GroupLog, sequence: Sequence, limit: Stamp) -> bool {
    let calls = receiver.group_calls;
    // A message takes effect after the start of every send with a lower or equal sequence.
    let earlier_sends = calls.iter().filter(|call| {
        matches!(call.action, Action::Send { is_keyed: false, .. })
            && log.find_sequence(call).is_some_and(|earlier| earlier <= sequence)
    });
    let send_time = earlier_sends.map(|call| call.get_start().time).max().unwrap_or(Time(0));
    let first_send = calls.iter().find(|call| call.get_message().is_some());
    let idle_intervals =
        list_idle_intervals(&receiver.own, limit, first_send.map_or(Time(0), |call| call.get_start().time));
    list_retention_settings(receiver.history, calls, sequence, send_time).iter().any(|setting| {
        idle_intervals.iter().filter(|&&(_, end)| send_time <= end).any(|&(start, end)| {
            let end = end.min(setting.end);
            // A member stays dormant if the period grows afterwards.
            let is_dormant = end - start >= setting.period * ABSENCE_PERIOD_COUNT;
            setting.start <= end && (end - start.max(send_time) >= setting.period || is_dormant)
        })
    })
}

/// Returns whether `peer` can have created the group of this name that has the message `sequence`.
fn may_be_creator(calls: &[&Call], peer: PeerNumber, sequence: Sequence) -> bool {
    let iter_creations =
        || calls.iter().copied().filter(|call| matches!(call.action, Action::Create { .. }) && !call.is_refused());
    let first_sequence = iter_creations().filter_map(get_first_sequence).filter(|&first| first <= sequence).max();
    iter_creations()
        .any(|call| call.peer == peer && get_first_sequence(call).is_none_or(|first| Some(first) == first_sequence))
}

/// Returns when an operator's purge, which spares no peer, had certainly dropped the message `sequence`.
fn find_purge_end(calls: &[&Call], sequence: Sequence) -> Option<Stamp> {
    let purges = calls.iter().filter(|call| call.action == Action::Purge { is_operator: true });
    purges.filter(|call| get_last_sequence(call) >= Some(sequence)).filter_map(|call| call.get_end()).min()
}

/// Fails on a gap notice whose messages can neither have expired before a purge, nor have been purged by someone with
/// that right.
pub(super) fn check_gaps(receiver: &Receiver, log: &GroupLog, floors: &SkipFloors) -> Result<(), Violation> {
    for record in &receiver.own.records {
        let Observation::Gap { first_sequence, last_sequence, reason, .. } = record.observation else { continue };
        let may_have_expired = |sequence| {
            let limit =
                find_purge_end(receiver.group_calls, sequence).map_or(record.stamp, |end| end.min(record.stamp));
            may_have_expired(receiver, log, sequence, limit)
        };
        let mut sequences = floors.iter_possible(first_sequence, last_sequence, receiver.history.calls.len());
        if reason == GapReason::Expired && !sequences.all(may_have_expired) {
            return Promise::GapOnlyIfExpired
                .fail(format!("no retention period has passed without progress: {record:?}"));
        }
        let is_cause = |call: &Call| {
            let Action::Purge { is_operator } = call.action else { return false };
            !call.is_refused()
                && call.get_start() < record.stamp
                && get_last_sequence(call).is_none_or(|purged| purged >= last_sequence)
                && (is_operator || may_be_creator(receiver.group_calls, call.peer, last_sequence))
        };
        if reason == GapReason::Purged && !receiver.group_calls.iter().copied().any(is_cause) {
            return Promise::GapOnlyIfPurged.fail(format!("no admin of its messages has purged them: {record:?}"));
        }
    }
    Ok(())
}

/// Returns whether a call that started by `time` can have ended a membership of `peer`.
fn may_have_left(history: &History, peer: PeerNumber, time: Time) -> bool {
    let iter_calls = || history.calls.iter().filter(|call| !call.is_refused());
    let was_added = |group| iter_calls().any(|call| call.group == group && get_added_peers(call).contains(&peer));
    let is_removal = |call: &Call| match call.action {
        Action::Leave { peer: removed_peer } => removed_peer == peer && was_added(call.group),
        Action::Delete => was_added(call.group),
        _ => false,
    };
    let is_feature_removal = |call: &FeatureCall| match call.request.operation {
        Operation::Leave { peer: removed_id } => {
            removed_id.map_or(call.peer == peer, |id| id == history.peer_ids[peer])
        }
        ref operation => *operation == Operation::Delete,
    };
    iter_calls().any(|call| call.get_start().time <= time && is_removal(call))
        || history.features.calls.iter().any(|call| call.start.time <= time && is_feature_removal(call))
}

/// Fails on a `long_absence` for a peer that has kept its disk and its identity, and of which no membership can have been dropped.
pub(super) fn check_absence_notices(history: &History) -> Result<(), Violation> {
    for record in history.records.iter().filter(|record| record.observation == Observation::LongAbsence) {
        let is_erasure =
            |earlier: &SubscriberRecord| earlier.peer == record.peer && earlier.observation == Observation::DiskErased;
        let is_explained = history.records.iter().take_while(|earlier| earlier.stamp < record.stamp).any(is_erasure)
            || history.decommissions.get(&record.peer).is_some_and(|&stamp| stamp < record.stamp)
            || super::losses::may_have_lost_membership(history, record.peer, record.stamp)
            || find_drop_limit(history, record.stamp.time)
                .is_some_and(|time| may_have_left(history, record.peer, time));
        if !is_explained {
            return Promise::NoticeOnlyIfAbsent.fail(format!("no membership ended seven periods before {record:?}"));
        }
    }
    Ok(())
}

/// Returns the highest sequence that the peer declared processed before `end`, other than by the call at `call_start`.
pub(super) fn get_declared_sequence(history: &PeerHistory, call_start: Stamp, end: Stamp) -> Sequence {
    let records = history.records.iter().take_while(|record| record.stamp < end);
    let recorded = records.filter_map(|record| match &record.observation {
        Observation::Acked { sequence, .. } => Some(*sequence),
        Observation::Subscribed { cursors } => history.find_sequence(cursors),
        _ => None,
    });
    let called = history.acks.iter().filter_map(|call| match call.action {
        Action::Ack { sequence } if call.get_start() < call_start => Some(sequence),
        _ => None,
    });
    recorded.chain(called).max().unwrap_or(0)
}
