//! What happens to a machine, and what its application observes.

use listcast_group::{GroupName, Operation, OperationError, Response, Sequence};
use listcast_wire::Time;
use std::cmp::Ordering;

/// Something that a scenario does to one peer.
pub enum Action {
    /// Starts the process, unless it runs.
    Start { seeds: Vec<u32> },
    /// Ends the process at once. Unsynced writes are lost.
    Kill,
    /// Ends the process gracefully.
    Drain,
    /// Ignored unless the process runs and is ready.
    Submit { group: u32, operation: Box<Operation> },
    /// Submits a send whose payload the receivers can verify.
    Send { group: u32, payload_bytes: usize, phase: u8 },
    /// Kills the process when its next send is acknowledged, before it transmits anything more.
    KillAtAcknowledgment,
    /// From now on the process acknowledges frames and forwards none, like one that dies before it empties its queues.
    StopForwarding,
    /// Flushes the process.
    Flush,
}

pub enum EventKind {
    Action(Action),
    /// `is_queued` once it has waited for the receiver's link.
    Datagram {
        from: u32,
        bytes: Box<[u8]>,
        is_queued: bool,
    },
    Timeout,
    /// A write of the process with this `run_count` completes. A checkpoint has no `record_count`.
    Write {
        run_count: u32,
        volume_index: usize,
        record_count: Option<u64>,
    },
}

pub struct Event {
    pub time: Time,
    /// Breaks ties in order of insertion.
    pub number: u64,
    pub peer: u32,
    pub kind: EventKind,
}

/// Reversed, so that a `BinaryHeap` yields the earliest event.
impl Ord for Event {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.time, other.number).cmp(&(self.time, self.number))
    }
}

impl PartialOrd for Event {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Event {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Event {}

/// An operation that an application has submitted.
#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub group: u32,
    pub start_time: Time,
    /// The phase and checksum of a send.
    pub send: Option<(u8, u64)>,
}

/// Something that the application of a peer has seen.
#[derive(Debug)]
pub enum Observation {
    Completion {
        call: Call,
        /// `None` if the process ended first.
        result: Option<Result<Response, Box<OperationError>>>,
    },
    Delivery {
        group: u32,
        sequence: Sequence,
        checksum: u64,
        phase: u8,
        send_time: Time,
        /// When this process subscribed. Only a new subscription may repeat messages.
        subscription_time: Time,
    },
    /// Something that no correct run contains.
    Violation(String),
}

pub fn create_group_name(group: u32) -> GroupName {
    listcast_workload::format_group_name(group).parse().expect("a workload's group names are valid")
}
