//! Reports the positions that have changed, once per period and in one frame to a relay.

use super::membership::Membership;
use super::table::Key;
use super::{Inbox, get_reliable_stride};
use crate::outbox::{MemberOutput, Outbox};
use listcast_directory::{Context, DirectoryUpdate};
use listcast_group::EventSink;
use listcast_group::delivery::{MIN_RELAYED_PEER_COUNT, Report, ReportMode, get_report_period};
use listcast_group::protocol::ToShard;
use listcast_wire::{
    Endpoint, Lane, PeerIndex, Threshold, ThresholdKind, Time, encode_into, get_encoded_length, prefetch_value,
};
use rand::RngExt;
use std::time::Duration;

/// Keeps a frame within one datagram.
const MAX_FRAME_BYTES: usize = 850;
/// Further frames of one period to one primary are catch-up. They get congestion control, and yield to calls.
const MAX_LIVE_FRAME_COUNT: usize = 16;
/// The bounds on the length of a block of peer indexes that share a relay.
const MIN_BLOCK_LENGTH: usize = 128;
const MAX_BLOCK_LENGTH: usize = 4096;
/// A primary may have failed before it logged the acks of this many periods, the failover included.
const UNLOGGED_PERIOD_COUNT: u32 = 6;

/// Many reports leave in slices, with the flushes in the last eighth of their period. All at once would delay the sends at this
/// peer, and then at each replica. See `journal/io-threads.md`.
const MIN_SLICE_LENGTH: Threshold<usize> = Threshold::new(ThresholdKind::CatchUp, 512, 4);
const MAX_SLICE_COUNT: usize = 12;

/// A membership is loaded this many reports before its own.
const PREFETCH_DISTANCE: usize = 8;

pub(super) struct ReportQueue {
    keys: Vec<Key>,
    /// A flush from the first time on sends the reports, so that few need a wake-up at the second.
    due_times: Option<(Time, Time)>,
    /// Once a slice has left, how many of the first `keys` are of this period, and the length of a slice.
    remainder: Option<(usize, usize)>,
    /// The deadline of the previous reports.
    previous_deadline: Time,
    /// Random, so that the members of a large group do not report together.
    phase: u32,
    /// When the ended memberships were last looked for.
    review_time: Time,
}

fn get_period_micros(context: &Context) -> u64 {
    get_report_period(context.directory.live_peer_count(), context.directory.settings().retention).as_micros() as u64
}

impl ReportQueue {
    pub fn new(phase: u32) -> Self {
        Self {
            keys: Vec::new(),
            due_times: None,
            remainder: None,
            previous_deadline: Time::default(),
            phase,
            review_time: Time::default(),
        }
    }

    #[inline]
    pub fn queue_report(&mut self, context: &Context, key: Key, membership: &mut Membership) {
        if membership.report_mode.is_none() {
            membership.report_mode = Some(ReportMode::Regular);
            self.keys.push(key);
            if self.due_times.is_none() {
                self.start_period(context);
            }
        }
    }

    #[cold]
    fn start_period(&mut self, context: &Context) {
        let (period, start) = (get_period_micros(context), context.now.max(self.previous_deadline));
        let deadline = start + Duration::from_micros(period - (start.0 + u64::from(self.phase)) % period);
        self.due_times = Some((Time(deadline.0.saturating_sub(period / 8)), deadline));
    }

    /// Removes the keys whose reports leave now, which are all of this period at its deadline.
    fn take_slice(&mut self, context: &Context) -> Vec<Key> {
        let (now, key_count) = (context.now, self.keys.len());
        let (due_count, slice_length) = self
            .remainder
            .take()
            .unwrap_or((key_count, MIN_SLICE_LENGTH.get().max(key_count.div_ceil(MAX_SLICE_COUNT))));
        let deadline = self.due_times.take().map_or(now, |(_, deadline)| deadline);
        let length = if now < deadline { due_count.min(slice_length) } else { due_count };
        let mut later_keys = Vec::with_capacity((key_count - length).max(key_count.min(1024)));
        later_keys.extend(self.keys.drain(length..));
        let keys = std::mem::replace(&mut self.keys, later_keys);
        self.previous_deadline = deadline;
        if length < due_count {
            self.remainder = Some((due_count - length, slice_length));
            self.due_times = Some((now + (deadline - now) / due_count.div_ceil(slice_length) as u32, deadline));
        } else if !self.keys.is_empty() {
            self.start_period(context);
        }
        keys
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.due_times.is_some_and(|(earliest, _)| earliest <= now)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.due_times.map(|(_, deadline)| deadline)
    }
}

/// Returns the live peer that follows the middle of the local peer's block.
fn find_relay(context: &Context) -> Option<Endpoint> {
    // A relay sends each primary four frames a second, so this keeps it at one frame a second per member.
    let block_length =
        (4 * context.directory.shard_count()).next_power_of_two().clamp(MIN_BLOCK_LENGTH, MAX_BLOCK_LENGTH) as u32;
    let start = context.local.index.0 / block_length * block_length;
    let middle = start.midpoint(context.directory.index_limit().min(start + block_length));
    let is_relayed = context.directory.live_peer_count() >= MIN_RELAYED_PEER_COUNT.get();
    is_relayed.then(|| context.directory.iter_live_successors(PeerIndex(middle)).next())?
}

impl Inbox {
    pub(super) fn create_report(&self, context: &Context, sink: &dyn EventSink, key: Key) -> Report {
        let membership = &self.table.entries[key];
        let get_millis = |time: Time| (context.now - time).as_millis() as u64;
        let (acknowledged, received) = (membership.acknowledged, membership.get_received());
        let (idle_duration, is_ignored) = self.find_idleness(context.now, sink, key);
        let is_status_confirmed = membership.has_removed_payloads() && context.directory.is_version_6_active();
        let wait_start_time = self.find_wait_start(context.now, key);
        let names_hole =
            wait_start_time.is_some() && membership.size_class.is_large() && context.directory.is_version_6_active();
        Report {
            group: membership.name.clone(),
            acknowledged,
            received: Some(received).filter(|&received| received != acknowledged),
            idle_millis: idle_duration.map(|duration| duration.as_millis() as u64),
            is_ignored,
            wait_millis: wait_start_time.map(get_millis),
            declines_multicasts: self.declines_multicasts(key),
            status_index: if is_status_confirmed { membership.status_index } else { 0 },
            awaited_sequence: names_hole.then(|| self.find_live_hole(key)).flatten().unwrap_or(0),
        }
    }

    /// Returns the reports that leave now, each with its primary and whether it must not be relayed. A report that has
    /// no primary is dropped: the next primary asks for it.
    fn take_due_reports(
        &mut self,
        context: &Context,
        outbox: &Outbox,
        sink: &dyn EventSink,
    ) -> Vec<((Endpoint, bool), Report)> {
        let keys = self.reports.take_slice(context);
        let period_count =
            (self.reports.previous_deadline.0 + u64::from(self.reports.phase)) / get_period_micros(context);
        let mut reports = Vec::with_capacity(keys.len());
        for (index, &key) in keys.iter().enumerate() {
            let later_key = keys.get(index + PREFETCH_DISTANCE);
            later_key.and_then(|&key| self.table.entries.get(key)).into_iter().for_each(prefetch_value);
            let Some(membership) = self.table.entries.get_mut(key) else { continue };
            let Some(mode) = membership.report_mode.take().filter(|_| membership.has_intervals()) else { continue };
            self.lag.record_sample(context.now, key, membership);
            if mode != ReportMode::Urgent
                && !period_count.is_multiple_of(membership.size_class.get_report_stride().into())
            {
                self.reports.queue_report(context, key, membership);
                membership.report_mode = Some(mode);
            } else if !membership.is_member() && membership.acknowledged == membership.get_received() {
                self.acks.confirm_end(key);
                self.mark_changed(key);
            } else if let Some(primary) = outbox.find_primary(context, &membership.name) {
                self.acks.record_report(context.now, key, membership);
                reports.push(((primary, mode == ReportMode::Direct), self.create_report(context, sink, key)));
            }
        }
        reports
    }

    /// Reports the recent progress again to each new primary, which would otherwise have to ask all members at once.
    pub(super) fn repeat_recent_reports(&mut self, context: &Context, update: &DirectoryUpdate) {
        let max_age = Duration::from_micros(get_period_micros(context)) * UNLOGGED_PERIOD_COUNT;
        for (key, membership) in self.table.entries.iter_mut() {
            if context.now - membership.progress_time < max_age * membership.size_class.get_report_stride()
                && update.shards.contains(&context.directory.find_group_shard(&membership.name))
            {
                self.reports.queue_report(context, key, membership);
            }
        }
    }

    /// Asks once per retention period whether the shards still have the memberships whose `Left` nobody acknowledges.
    fn review_ended_memberships(&mut self, context: &Context) {
        if context.now - self.reports.review_time >= context.directory.settings().retention {
            self.reports.review_time = context.now;
            let ended = self.table.entries.iter().filter(|(_, membership)| !membership.is_member());
            for key in ended.map(|(key, _)| key).collect::<Vec<_>>() {
                self.table.entries[key].expect_membership();
                self.mark_changed(key);
            }
        }
    }

    pub(super) fn send_reports(&mut self, context: &Context, outbox: &mut Outbox, sink: &dyn EventSink) {
        self.review_ended_memberships(context);
        let mut reports = self.take_due_reports(context, outbox, sink);
        self.lag.remove_acknowledged(context.now, &self.table);
        outbox.statistics.cursor_report_count += reports.len() as u64;
        reports.sort_by_cached_key(|(route, _)| *route);
        let (relay, mut relayed) = (find_relay(context), Vec::with_capacity(reports.len()));
        let mut payloads = Vec::with_capacity(if relay.is_some() { MAX_FRAME_BYTES } else { 0 });
        let (mut frame, mut frame_bytes) = (Vec::new(), 0);
        let mut last_direct: Option<(Endpoint, usize)> = None;
        let mut reports = reports.into_iter().peekable();
        while let Some((route @ (primary, is_direct), report)) = reports.next() {
            frame_bytes += get_encoded_length(&report);
            frame.push(report);
            if frame_bytes < MAX_FRAME_BYTES && reports.peek().is_some_and(|(next_route, _)| *next_route == route) {
                continue;
            }
            // A relay saves no datagram for a frame that fills most of one.
            if relay.is_none() || is_direct || primary == context.local || frame_bytes >= MAX_FRAME_BYTES / 2 {
                let frame_count = last_direct.filter(|&(last, _)| last == primary).map_or(1, |(_, count)| count + 1);
                last_direct = Some((primary, frame_count));
                let lane = if frame_count > MAX_LIVE_FRAME_COUNT {
                    Lane::Bulk
                } else if is_direct && self.rng.random_ratio(1, get_reliable_stride(context)) {
                    Lane::Data
                } else {
                    Lane::Recoverable
                };
                outbox.send_to_shard(primary, lane, ToShard::Reports(std::mem::take(&mut frame)));
            } else {
                encode_into(&frame, &mut payloads);
                relayed.push((primary, payloads.len()));
                frame.clear();
            }
            frame_bytes = 0;
        }
        if let Some(relay) = relay.filter(|_| !relayed.is_empty()) {
            outbox.outputs.push_back(MemberOutput::RelayedReports {
                relay,
                payloads: payloads.into(),
                primaries: relayed,
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_directory::{ClusterSettings, Directory, NetworkConditions};
    use listcast_wire::PeerId;

    /// Returns the time and the length of each slice of two periods, with a flush at each multiple of `flush_interval_ms`.
    fn list_slices(key_count: usize, flush_interval_ms: usize) -> Vec<(u64, usize)> {
        let (directory, mut queue) = (Directory::new([1; 16], ClusterSettings::default()), ReportQueue::new(0));
        let (mut slices, mut taken_keys, mut queued_count) = (Vec::new(), Vec::new(), 0);
        for time_ms in (0..=400).step_by(flush_interval_ms) {
            let (now, network) = (Time(time_ms * 1000), &NetworkConditions::UNMEASURED);
            let context =
                Context { now, directory: &directory, local: Endpoint::default(), local_id: PeerId([1; 16]), network };
            if queue.is_due(now) {
                let keys = queue.take_slice(&context);
                slices.push((time_ms, keys.len()));
                taken_keys.extend(keys);
            }
            for _ in 0..if time_ms == 0 { key_count } else { usize::from(time_ms == 180) } {
                queue.queue_report(&context, queued_count, &mut Membership::new("group".parse().unwrap()));
                queued_count += 1;
            }
        }
        assert!(taken_keys.into_iter().eq(0..queued_count) && queue.poll_timeout().is_none());
        slices
    }

    #[test]
    fn many_reports_leave_in_slices_by_their_deadline_and_later_ones_in_the_next_period() {
        assert_eq!(list_slices(512, 1), [(175, 512), (375, 1)]);
        assert_eq!(list_slices(1100, 1), [(175, 512), (184, 512), (192, 76), (375, 1)]);
        assert_eq!(list_slices(12_000, 20), [(180, 1000), (200, 11_000), (380, 1)]);
    }
}
