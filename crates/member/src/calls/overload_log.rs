//! Logs, at a limited rate, why this peer's calls are refused as `overloaded`, and where its slow calls have waited.

use super::Calls;
use listcast_directory::{Context, ShardId};
use listcast_wire::Time;
use std::net::SocketAddr;
use std::time::Duration;

const MIN_LINE_INTERVAL: Duration = Duration::from_secs(2);
const MIN_SLOW_CALL_LATENCY: Duration = Duration::from_secs(1);

/// The rule that has refused a call.
#[derive(Clone, Copy, Debug)]
pub(super) enum OverloadRule {
    /// This peer's unresolved calls have reached their size limit.
    PendingLimit,
    /// The primary has paused its senders for too long.
    PrimaryPause,
    /// The caller's backlog keeps growing.
    GrowingBacklog,
    /// The primary has refused the call, such as for a group whose fan-out is behind.
    PrimaryRefusal,
}

#[derive(Default)]
pub(super) struct LineLimiter {
    next_time: Time,
    event_count: u64,
}

impl LineLimiter {
    /// Records an event. If a line is due, returns the number of events since the last line.
    fn record_event(&mut self, now: Time) -> Option<u64> {
        self.event_count += 1;
        (now >= self.next_time).then(|| {
            self.next_time = now + MIN_LINE_INTERVAL;
            std::mem::take(&mut self.event_count)
        })
    }
}

impl Calls {
    pub(super) fn log_refusal(&mut self, context: &Context, shard: ShardId, rule: OverloadRule) {
        if let Some(count) = self.refusal_lines.record_event(context.now) {
            let primary = find_primary_address(context, shard).map(tracing::field::display);
            let window = self.windows.get(&shard).map(|window| window.describe_state());
            tracing::info!(?rule, count, %shard, primary, window, "refusing operations as overloaded");
        }
    }

    /// Logs a call that has been answered now, if it was slow.
    pub(super) fn log_slow_call(
        &mut self,
        context: &Context,
        shard: ShardId,
        submission_time: Time,
        transmit_time: Time,
    ) {
        if context.now - submission_time >= MIN_SLOW_CALL_LATENCY
            && let Some(count) = self.slow_call_lines.record_event(context.now)
        {
            let (queued_ms, in_flight_ms) =
                ((transmit_time - submission_time).as_millis(), (context.now - transmit_time).as_millis());
            let primary = find_primary_address(context, shard).map(tracing::field::display);
            let window = self.windows.get(&shard).map(|window| window.describe_state());
            tracing::info!(queued_ms, in_flight_ms, count, %shard, primary, window, "an operation was slow");
        }
    }
}

fn find_primary_address(context: &Context, shard: ShardId) -> Option<SocketAddr> {
    context.directory.get_peer(context.directory.get_primary_index(shard)?).map(|record| record.address)
}
