//! Reports to the controllers how much the shard retains for peers that are not live.

use super::Server;
use super::scans::Scan;
use crate::state::hash_ordered_map::{END_PREFIX, HashPrefix};
use listcast_directory::ShardReport;
use listcast_wire::Time;
use std::ops::Range;
use std::time::Duration;

const MIN_SCAN_INTERVAL: Duration = Duration::from_secs(5);
/// A scan takes up to 200 ns per group or recipient, so it uses at most 0.2% of a core.
const SCAN_INTERVAL_PER_ITEM: Duration = Duration::from_micros(100);

#[derive(Default)]
pub(super) struct AbsentBacklog {
    pub deadline: Option<Time>,
    last_byte_count: Option<u64>,
}

impl Server<'_> {
    pub(super) fn schedule_absent_backlog(&mut self) {
        let item_count = self.state.sizes.recipient_count + self.state.groups.len() as u64;
        let interval = MIN_SCAN_INTERVAL.max(SCAN_INTERVAL_PER_ITEM * u32::try_from(item_count).unwrap_or(u32::MAX));
        self.service.absent_backlog.deadline = Some(self.context.now + interval);
    }

    pub(super) fn run_absent_backlog(&mut self) {
        let is_due = self.service.absent_backlog.deadline.take_if(|deadline| *deadline <= self.context.now).is_some();
        if is_due && self.context.directory.is_version_5_active() {
            self.request_scan(Scan::MeasureAbsentBacklog(0));
        }
        let AbsentBacklog { deadline, last_byte_count } = self.service.absent_backlog;
        if deadline.is_none() && (self.state.sizes.message_count > 0 || last_byte_count != Some(0)) {
            self.schedule_absent_backlog();
        }
    }

    /// Adds the groups of `range` to `byte_count`, and reports that after the last one.
    pub(super) fn measure_absent_backlog(&mut self, range: Range<HashPrefix>, byte_count: &mut u64) {
        let is_last = range.end == END_PREFIX;
        let groups = self.state.groups.iter_range(range);
        *byte_count += groups.map(|(_, group)| group.measure_absent_backlog(self.context.directory)).sum::<u64>();
        let byte_count = *byte_count;
        if is_last && (self.service.absent_backlog.last_byte_count.replace(byte_count) != Some(0) || byte_count > 0) {
            self.environment.send_report(ShardReport::AbsentBacklog { shard: self.state.shard, byte_count });
        }
    }
}
