//! Reads a caller's record of format version 2.

use super::{Caller, ForgottenSessions, GroupDigest, LoggedCall, RequestDigest, Session, Window};
use listcast_group::{RefusalReason, SessionId};
use listcast_wire::{DecodeError, Incarnation, decode};

type OldCall = (u64, [u8; 4], RequestDigest, Option<RefusalReason>, [u8; 7]);
type OldWindow = (u64, Vec<OldCall>);
type OldCaller = (Incarnation, u32, OldWindow, Vec<(SessionId, u64, OldWindow)>, Option<SessionId>);

fn convert_window((floor, calls): OldWindow) -> Window {
    let convert_call = |(counter, short_hash, digest, refusal_reason, value)| {
        let group = GroupDigest { short_hash, long_hash: [0; 8] };
        LoggedCall { counter, group, digest, refusal_reason, value }
    };
    Window { floor, calls: calls.into_iter().map(convert_call).collect() }
}

pub(super) fn decode_caller(value: &[u8]) -> Result<Caller, DecodeError> {
    let (incarnation, last_call_seconds, window, sessions, highest_forgotten): OldCaller = decode(value)?;
    let convert_session = |(id, first_counter, window)| Session { id, first_counter, window: convert_window(window) };
    Ok(Caller {
        incarnation,
        last_call_seconds,
        window: convert_window(window),
        sessions: sessions.into_iter().map(convert_session).collect(),
        forgotten_sessions: highest_forgotten.map(|highest_id| ForgottenSessions { highest_id, end_counter: 0 }.into()),
        first_incarnation: incarnation,
    })
}
