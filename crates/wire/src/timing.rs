//! Log lines at the stages of a sample of the sends, which `listcast bench` joins. See `journal/send-stages.md`.
//!
//! `--log listcast_wire::timing=trace` enables them. Every process derives the sample from the payload, so no message
//! carries it. A line's time is the log's timestamp.

use serde::{Deserialize, Serialize};
use std::cell::{Cell, RefCell};
use std::time::SystemTime;
use tracing::Level;
use xxhash_rust::xxh3::xxh3_64;

/// The log target of the lines.
pub const TARGET: &str = module_path!();
/// One in this many payloads is sampled.
const SAMPLE_INTERVAL: u64 = 256;
const MAX_HASHED_BYTES: usize = 32;
/// Bounds the list of a thread that never calls [`record_transmission`].
const MAX_UNSENT_COUNT: usize = 64;

thread_local! {
    static ARRIVAL_TIME: Cell<Option<SystemTime>> = const { Cell::new(None) };
    static UNSENT_STAGES: RefCell<Vec<(SampleId, Stage)>> = const { RefCell::new(Vec::new()) };
}

/// The points that a send passes on its way to one member, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`Stage::describe_part` documents the variants")]
pub enum Stage {
    Scheduled,
    Called,
    Submitted,
    CallQueued,
    CallSent,
    CallArrived,
    CallRead,
    Appended,
    Released,
    Synced,
    Committed,
    CommitSent,
    ReplyArrived,
    ReplyRead,
    MulticastSent,
    MulticastArrived,
    MulticastRead,
    Delivered,
    Received,
}

impl Stage {
    /// Each stage at the index of its discriminant.
    pub const ALL: [Self; 19] = [
        Self::Scheduled,
        Self::Called,
        Self::Submitted,
        Self::CallQueued,
        Self::CallSent,
        Self::CallArrived,
        Self::CallRead,
        Self::Appended,
        Self::Released,
        Self::Synced,
        Self::Committed,
        Self::CommitSent,
        Self::ReplyArrived,
        Self::ReplyRead,
        Self::MulticastSent,
        Self::MulticastArrived,
        Self::MulticastRead,
        Self::Delivered,
        Self::Received,
    ];

    /// Returns what a send waits for between the previous stage and this one.
    pub fn describe_part(self) -> &'static str {
        match self {
            Self::Scheduled => "schedule",
            Self::Called => "application: delay of the call",
            Self::Submitted => "sender: API and wake-up",
            Self::CallQueued => "sender: flow control",
            Self::CallSent => "sender: flush",
            Self::CallArrived => "network to the primary",
            Self::CallRead => "primary: socket queue",
            Self::Appended => "primary: queue and pacing",
            Self::Released => "primary: batch wait",
            Self::Synced => "primary: own sync",
            Self::Committed => "primary: rest of the quorum",
            Self::CommitSent => "primary: flush",
            Self::ReplyArrived => "network to the sender",
            Self::ReplyRead => "sender: socket queue",
            Self::MulticastSent => "sender: flush of the multicast",
            Self::MulticastArrived => "network and relays to the member",
            Self::MulticastRead => "member: socket queue",
            Self::Delivered => "member: order and repair",
            Self::Received => "application: API and wake-up",
        }
    }
}

/// The hash of the start of a sampled payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SampleId(pub u64);

/// Returns whether the log takes the lines. Below the level `trace`, this reads only one global variable.
#[inline]
pub fn is_enabled() -> bool {
    tracing::enabled!(Level::TRACE)
}

impl SampleId {
    /// Returns `None` unless the lines are enabled and `payload` is in the sample.
    #[inline]
    pub fn from_payload(payload: &[u8]) -> Option<Self> {
        is_enabled().then(|| Self::hash_payload(payload))?
    }

    #[cold]
    fn hash_payload(payload: &[u8]) -> Option<Self> {
        let hash = xxh3_64(&payload[..payload.len().min(MAX_HASHED_BYTES)]);
        hash.is_multiple_of(SAMPLE_INTERVAL).then_some(Self(hash / SAMPLE_INTERVAL))
    }

    /// Logs `stage`, and for how long the datagram that this thread is handling has been in the socket.
    #[cold]
    pub fn record_stage(self, stage: Stage) {
        let queued_us = ARRIVAL_TIME.get().and_then(|time| time.elapsed().ok()).map(|age| age.as_micros() as u64);
        tracing::trace!(id = self.0, ?stage, queued_us);
        let sent_stage = match stage {
            Stage::CallQueued => Stage::CallSent,
            Stage::Committed => Stage::CommitSent,
            Stage::ReplyRead => Stage::MulticastSent,
            _ => return,
        };
        UNSENT_STAGES
            .with_borrow_mut(|stages| stages.extend((stages.len() < MAX_UNSENT_COUNT).then_some((self, sent_stage))));
    }
}

/// Logs `stage` if the lines are enabled and `payload` is in the sample.
#[inline]
pub fn record_stage(stage: Stage, payload: &[u8]) {
    if let Some(id) = SampleId::from_payload(payload) {
        id.record_stage(stage);
    }
}

/// Sets the time at which the kernel has received the datagram that this thread handles next.
#[cold]
pub fn set_arrival_time(time: Option<SystemTime>) {
    ARRIVAL_TIME.set(time);
}

/// Logs that this thread has sent the datagrams of its earlier stages.
#[inline]
pub fn record_transmission() {
    if is_enabled() {
        UNSENT_STAGES.take().into_iter().for_each(|(id, stage)| id.record_stage(stage));
    }
}
