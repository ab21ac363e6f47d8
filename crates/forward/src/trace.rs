//! The collection of hop reports at the origin of a traced frame.

use crate::frame::TraceReport;
use listcast_wire::{Endpoint, Time};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use std::time::Duration;

const MAX_ACTIVE_TRACE_COUNT: usize = 4;
const TRACE_TIMEOUT: Duration = Duration::from_secs(3);
/// Rerouting adds reports. Those beyond this many per destination are ignored.
const MAX_REPORTS_PER_DESTINATION: usize = 4;

/// Identifies a trace among those of one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TraceId(pub u32);

/// One reception of a traced frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceHop {
    /// The receiver.
    pub peer: Endpoint,
    /// The previous hop.
    pub parent: Endpoint,
    /// The number of transmissions from the origin.
    pub hop_count: u8,
    /// The number of destinations in the received frame, the receiver included if it is one.
    pub destination_count: u32,
    /// False for a peer that only relayed.
    pub is_destination: bool,
    /// Whether an application is subscribed to the receiver.
    pub has_subscriber: bool,
    /// The age of the receiver's oldest unacknowledged message, in any group. Protocol version 4 does not report it.
    pub subscriber_lag_ms: Option<u64>,
    /// The time from the start of the trace until the report arrived, so it includes the return path.
    pub report_delay: Duration,
}

/// The tree that one traced frame took.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    /// The value that [`crate::Forwarder::start_trace`] returned.
    pub trace_id: TraceId,
    /// The root of the tree.
    pub origin: Endpoint,
    /// The reports in order of arrival.
    pub hops: Vec<TraceHop>,
    /// The live destinations that did not report before the timeout, in index order.
    pub missing_destinations: Vec<Endpoint>,
}

/// The limit on concurrent traces was reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{MAX_ACTIVE_TRACE_COUNT} traces are already running on this peer")]
pub struct TooManyTraces;

#[derive(Debug)]
struct ActiveTrace {
    trace: Trace,
    started_at: Time,
    pending_destinations: FxHashSet<Endpoint>,
    max_report_count: usize,
}

#[derive(Debug, Default)]
pub(crate) struct TraceCollector {
    active_traces: Vec<ActiveTrace>,
    next_trace_id: u32,
}

impl TraceCollector {
    pub(crate) fn start_trace(
        &mut self,
        now: Time,
        origin: Endpoint,
        pending_destinations: FxHashSet<Endpoint>,
    ) -> Result<TraceId, TooManyTraces> {
        if self.active_traces.len() >= MAX_ACTIVE_TRACE_COUNT {
            return Err(TooManyTraces);
        }
        let trace_id = TraceId(self.next_trace_id);
        self.next_trace_id = self.next_trace_id.wrapping_add(1);
        let trace = Trace { trace_id, origin, hops: Vec::new(), missing_destinations: Vec::new() };
        let max_report_count = (pending_destinations.len() + 1) * MAX_REPORTS_PER_DESTINATION;
        self.active_traces.push(ActiveTrace { trace, started_at: now, pending_destinations, max_report_count });
        Ok(trace_id)
    }

    pub(crate) fn record_report(
        &mut self,
        now: Time,
        peer: Endpoint,
        report: TraceReport,
        subscriber_lag_ms: Option<u64>,
    ) {
        let TraceReport { trace_id, parent, hop_count, destination_count, is_destination, has_subscriber } = report;
        let Some(active) = self.active_traces.iter_mut().find(|active| active.trace.trace_id == trace_id) else {
            return;
        };
        let is_first_delivery = is_destination && active.pending_destinations.remove(&peer);
        if is_first_delivery || active.trace.hops.len() < active.max_report_count {
            let report_delay = now - active.started_at;
            active.trace.hops.push(TraceHop {
                peer,
                parent,
                hop_count,
                destination_count,
                is_destination,
                has_subscriber,
                subscriber_lag_ms,
                report_delay,
            });
        }
    }

    pub(crate) fn get_next_deadline(&self) -> Option<Time> {
        self.active_traces.first().map(|active| active.started_at + TRACE_TIMEOUT)
    }

    pub(crate) fn take_completed_traces(&mut self, now: Time) -> impl Iterator<Item = Trace> {
        let is_completed = move |active: &mut ActiveTrace| {
            active.pending_destinations.is_empty() || now >= active.started_at + TRACE_TIMEOUT
        };
        self.active_traces.extract_if(.., is_completed).map(
            |ActiveTrace { mut trace, pending_destinations, .. }| {
                trace.missing_destinations.extend(pending_destinations);
                trace.missing_destinations.sort_unstable();
                trace
            },
        )
    }
}
