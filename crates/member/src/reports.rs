//! Batches cursor reports, so that one wake-up and one datagram per primary serve many groups.

use crate::outbox::Outbox;
use listcast_directory::Context;
use listcast_group::GroupName;
use listcast_group::protocol::{CursorReport, SizeClass, ToShard, get_report_period};
use listcast_wire::{Endpoint, Lane, Time, TimerBatches};
use rand::RngExt;
use rand::rngs::SmallRng;
use std::collections::BTreeMap;

/// Keeps a frame within one datagram.
const MAX_FRAME_BYTES: usize = 900;
/// An upper bound on the encoded size of a report without its group name.
const REPORT_BYTES: usize = 24;

#[derive(Default)]
pub(crate) struct ReportSchedule {
    pub batches: TimerBatches<GroupName>,
    /// From this time on, no earlier batch determines the phase of the next.
    idle_time: Time,
}

impl ReportSchedule {
    /// Adds `group` to a batch within the report period, after a random delay that grows with the group's size.
    pub fn schedule_report(&mut self, context: &Context, rng: &mut SmallRng, group: GroupName, size_class: SizeClass) {
        let retention = context.directory.settings().retention;
        let period = get_report_period(context.directory.live_peer_count(), retention);
        let earliest = context.now + size_class.get_report_spread(retention).mul_f32(rng.random());
        // Peers whose traffic starts together would otherwise keep reporting together, which stalls the primaries.
        let is_first = context.now >= std::mem::replace(&mut self.idle_time, context.now + 2 * period);
        self.batches.insert(group, earliest, if is_first { period.mul_f32(rng.random()) } else { period });
    }
}

/// Sends each report to its group's primary. A report without a primary is dropped: the next one solicits it.
pub(crate) fn send_reports(context: &Context, outbox: &mut Outbox, lane: Lane, reports: Vec<CursorReport>) {
    let mut frames: BTreeMap<Endpoint, (usize, Vec<CursorReport>)> = BTreeMap::new();
    for report in reports {
        let Some(primary) = outbox.find_primary(context, &report.group) else { continue };
        let (size, frame) = frames.entry(primary).or_default();
        *size += REPORT_BYTES + report.group.as_str().len();
        frame.push(report);
        outbox.statistics.cursor_report_count += 1;
        if *size >= MAX_FRAME_BYTES {
            *size = 0;
            outbox.send_to_shard(primary, lane, ToShard::Report(std::mem::take(frame)));
        }
    }
    for (primary, (_, frame)) in frames.into_iter().filter(|(_, (size, _))| *size > 0) {
        outbox.send_to_shard(primary, lane, ToShard::Report(frame));
    }
}
