//! Maps the values of release 0.1.0 to today's state.

use super::format::{self as old, ErrorCode};
use crate::state::ShardState;
use crate::state::call_history::{Caller, ForgottenSessions, GroupDigest, LoggedCall, Session, Window};
use crate::state::entry::MAX_COUNTER;
use crate::state::group::{Group, Lifecycle, Recipient};
use listcast_directory::ShardId;
use listcast_group::protocol::Interval;
use listcast_group::{Position, RefusalReason, SessionId};
use listcast_replication::StateMachine;
use listcast_wire::PeerId;

/// Returns a state with no group.
pub(super) fn convert_summary(shard: ShardId, summary: &old::CopySummary) -> ShardState {
    let mut state = ShardState::new(shard);
    // Nothing expires until the first tick brings the cluster's retention period.
    (state.header.clock, state.header.retention_millis) = (summary.clock, MAX_COUNTER - 1);
    for (peer, caller) in &summary.callers {
        *state.history.callers.get_or_insert_default(&PeerId(*peer)) = convert_caller(caller).into();
    }
    state
}

fn convert_caller(caller: &old::Caller) -> Caller {
    let convert_id = |(incarnation, number)| SessionId { incarnation, number };
    let convert_session = |(id, window): &(old::SessionId, old::Window)| {
        let first_decided = window.calls.iter().find(|call| call.verdict != Err(ErrorCode::SessionExpired));
        let first_counter = if *id > caller.highest_forgotten_session {
            0
        } else {
            first_decided.map_or(u64::MAX, |call| call.counter)
        };
        Session { id: convert_id(*id), first_counter, window: convert_window(window) }
    };
    let highest_forgotten = Some(caller.highest_forgotten_session).filter(|id| *id != (0, 0));
    Caller {
        incarnation: caller.incarnation,
        last_call_seconds: u32::try_from(caller.last_call_clock / 1000).unwrap_or(u32::MAX),
        window: convert_window(&caller.window),
        sessions: caller.sessions.iter().map(convert_session).collect(),
        forgotten_sessions: highest_forgotten
            .map(|id| ForgottenSessions { highest_id: convert_id(id), end_counter: 0 }.into()),
        first_incarnation: caller.incarnation,
    }
}

fn convert_window(window: &old::Window) -> Window {
    let convert_call = |call: &old::LoggedCall| {
        LoggedCall::new(
            call.counter,
            GroupDigest::from_hash(call.group_hash),
            call.verdict.map_err(|code| convert_error_code(code).into()),
        )
    };
    Window { floor: window.floor, calls: window.calls.iter().map(convert_call).collect() }
}

fn convert_error_code(code: ErrorCode) -> RefusalReason {
    match code {
        ErrorCode::GroupNotFound => RefusalReason::GroupNotFound,
        ErrorCode::GroupExists => RefusalReason::GroupExists,
        ErrorCode::NotMember => RefusalReason::NotMember,
        ErrorCode::Forbidden => RefusalReason::NotAdmin,
        ErrorCode::PayloadTooLarge => RefusalReason::PayloadTooLarge,
        ErrorCode::Overloaded => RefusalReason::TooManyMemberships,
        ErrorCode::Superseded => RefusalReason::Superseded,
        ErrorCode::StorageFull => RefusalReason::DiskFull,
        ErrorCode::SessionExpired => RefusalReason::SessionExpired,
        // No shard logged the last four.
        ErrorCode::InvalidRequest
        | ErrorCode::Unauthorized
        | ErrorCode::Unavailable
        | ErrorCode::SubscriberExists
        | ErrorCode::TakenOver => RefusalReason::OutsideLimits,
    }
}

/// Returns the group without its messages.
pub(super) fn convert_group(old: &old::Group) -> Group {
    let mut group = Group::default();
    group.lifecycle = if old.exists { Lifecycle::Live } else { Lifecycle::Deleted };
    (group.is_open, group.last_sequence) = (old.is_open, old.last_sequence);
    group.admins = old.admins.iter().copied().map(PeerId).collect();
    for (&peer, &old::Recipient { cursor, expired_through, progress_clock, ref intervals }) in &old.recipients {
        let (acknowledged, intervals) =
            (Position::from_sequence(cursor), intervals.iter().map(convert_interval).collect());
        group.insert_recipient(Recipient {
            gap_details: None,
            index_hint: Default::default(),
            peer: PeerId(peer),
            acknowledged,
            expired_through,
            progress_clock,
            intervals,
        });
    }
    group
}

fn convert_interval(old: &old::Interval) -> Interval {
    let mut interval = Interval::open(old.first_sequence, old.join_index);
    interval.close(old.last_sequence, old.leave_index);
    interval
}
