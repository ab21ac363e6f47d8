//! Log entries. The primary validates; every replica applies an entry without reading its disk or the directory.

use listcast_group::{ErrorCode, GroupName, Operation, Position, Sequence, SessionTag};
use listcast_wire::{Incarnation, PeerId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The shard's clock: the time for which it has been able to commit. Only [`Entry::Tick`] advances it, so neither a
/// step of a wall clock nor an outage makes anything expire.
pub(crate) type ClockMillis = u64;

/// No log index, sequence or clock reaches this. A decoded value that does is rejected, so no sum of them overflows.
pub(crate) const MAX_COUNTER: u64 = 1 << 62;

/// Returns the interval between ticks of a shard that holds something that can expire.
pub(crate) fn get_tick_interval(retention: Duration) -> Duration {
    (retention / 16).clamp(Duration::from_millis(10), Duration::from_secs(60))
}

/// The sequence in a call's response (0 if it has none), or the reason for its refusal.
pub(crate) type Verdict = Result<Sequence, ErrorCode>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Entry {
    Call(CallEntry),
    Cursors {
        peer: PeerId,
        reports: Vec<CursorReport>,
    },
    /// Advances the clock, and forgets what is older than the retention period.
    Tick {
        clock: ClockMillis,
        retention_millis: u64,
        /// Callers that have left the directory.
        forgotten_callers: Vec<PeerId>,
    },
    /// The messages up to `through` expire for the members whose last progress was before `stalled_before`.
    Expire {
        group: GroupName,
        through: Sequence,
        stalled_before: ClockMillis,
    },
    Progress(Vec<GroupProgress>),
    /// The messages up to `through` expire for `peers`.
    ExpireForPeers {
        group: GroupName,
        through: Sequence,
        peers: Vec<PeerId>,
    },
}

/// The recipients of one group that have made progress, with their acknowledged positions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GroupProgress {
    pub group: GroupName,
    pub recipients: Vec<(PeerId, Position)>,
}

/// A report in a log of release 0.1.0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CursorReport {
    pub group: GroupName,
    pub cursor: Sequence,
    pub confirmed_leave_index: u64,
    pub is_progressing: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CallEntry {
    pub caller: PeerId,
    pub incarnation: Incarnation,
    pub counter: u64,
    pub floor: u64,
    pub session: Option<SessionTag>,
    pub group: GroupName,
    pub verdict: Verdict,
    /// The operation, unless it was refused, is a read or a retry, or changes nothing.
    pub effect: Option<Operation>,
}
