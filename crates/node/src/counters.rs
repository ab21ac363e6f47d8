//! The counters that a node adds to those of its peer.

use documented::DocumentedFields;
use listcast_storage::StorageMonitor;
use serde::Serialize;
use std::sync::atomic::{AtomicU64, Ordering};

#[derive(Clone, Copy, Default, Serialize, DocumentedFields)]
pub(crate) struct Counters {
    /// Iterations of the event loop.
    pub iteration_count: u64,
    /// Microseconds for which the node's thread has paused to batch its wake-ups.
    pub pause_microseconds: u64,
    /// Times that the event loop has begun to pass work to further threads, because it was filling a core.
    pub thread_start_count: u64,
    /// Failed sends on the UDP socket.
    pub send_error_count: u64,
    /// Times that the node has restarted its peer within this process.
    pub restart_count: u64,
    /// Log lines that the process has dropped, because standard error did not take them.
    pub dropped_log_line_count: u64,
}

#[derive(Serialize, DocumentedFields)]
pub(crate) struct SubscriberCounters {
    /// The time for which this process has now known of its oldest unacknowledged message.
    pub lag_microseconds: u64,
}

pub(crate) static DROPPED_LOG_LINE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Increments the counter `node_dropped_log_line_count` of this process's nodes.
pub fn count_dropped_log_line() {
    DROPPED_LOG_LINE_COUNT.fetch_add(1, Ordering::Relaxed);
}

/// Returns the description of the counter `name` of [`crate::Node::get_status`].
pub fn get_counter_help(name: &str) -> Option<&'static str> {
    listcast_peer::get_counter_help(name).or_else(|| match name.split_once('_')? {
        ("node", field) => Counters::get_field_docs(field).ok(),
        ("subscriber", field) => SubscriberCounters::get_field_docs(field).ok(),
        ("stream", field) => listcast_connection::StreamStatistics::get_field_docs(field).ok(),
        ("storage", field) => StorageMonitor::get_counter_help(field),
        _ => None,
    })
}
