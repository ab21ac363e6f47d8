//! Tells each live peer that is owed `long_absence`, until it answers that its application has read that.

use super::Server;
use super::restores::SCAN_STEP_PEER_COUNT;
use super::scans::Scan;
use crate::outbox::ShardOutput;
use crate::state::entry::Entry;
use listcast_directory::DirectoryUpdate;
use listcast_group::protocol::{NoticeId, ToMember};
use listcast_wire::{Backoff, Endpoint, Lane, PeerId, PeerIndex, Threshold, ThresholdKind, Time, Timers};
use rustc_hash::FxHashMap;
use std::time::Duration;

const MIN_REPEAT_INTERVAL: Duration = Duration::from_millis(250);
const MAX_REPEAT_INTERVAL: Duration = Duration::from_secs(30);
/// Fewer records take less space than the filter.
const MIN_FOLDED_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Archive, 1024, 0);
/// More records are folded although there is space, because each is also in memory.
const MAX_NOTICE_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Archive, 1 << 18, 0);

#[derive(Default)]
pub(super) struct NoticeSchedule {
    timers: Timers<PeerId>,
    backoffs: FxHashMap<PeerId, Backoff>,
    /// The number of records that the last folding has left.
    unfoldable_count: usize,
}

impl NoticeSchedule {
    pub fn poll_timeout(&self) -> Option<Time> {
        self.timers.get_earliest()
    }
}

impl Server<'_> {
    /// Sends `peer` its notice now, if it is live and is owed one.
    pub(super) fn schedule_notice(&mut self, peer: PeerId) {
        if (self.state.notices.find_notice(peer).is_some() || self.state.has_folded_notice(peer))
            && self.context.directory.find_live_endpoint(&peer).is_some()
        {
            self.service.notices.backoffs.remove(&peer);
            self.service.notices.timers.set(peer, self.context.now);
        }
    }

    pub(super) fn schedule_arrival_notices(&mut self, update: &DirectoryUpdate) {
        if update.is_reset {
            self.restart_scan(Scan::ScheduleNotices);
        }
        let records = update.arrived.iter().filter_map(|&index| self.context.directory.get_peer(index));
        records.for_each(|record| self.schedule_notice(record.peer_id));
    }

    /// Covers the arrivals that this primary has not seen, for one step from `cursor`. Returns the next cursor.
    pub(super) fn schedule_notices(&mut self, cursor: u32) -> Option<u32> {
        let (directory, index_limit) = (self.context.directory, self.context.directory.index_limit());
        let has_notices = self.state.notices.len() > 0 || self.state.header.folded_notices.is_some();
        let end_index = has_notices.then(|| index_limit.min(cursor + SCAN_STEP_PEER_COUNT.get()))?;
        let records = (cursor..end_index).filter_map(|index| directory.get_peer(PeerIndex(index)));
        records.for_each(|record| self.schedule_notice(record.peer_id));
        (end_index < index_limit).then_some(end_index)
    }

    /// Starts folding the notices of the peers that have left the directory, if there are many or space `is_scarce`.
    pub(super) fn request_notice_folding(&mut self, is_scarce: bool) {
        let max_count = if is_scarce { MIN_FOLDED_COUNT.get() } else { MAX_NOTICE_COUNT.get() };
        if self.state.notices.len() > max_count + self.service.notices.unfoldable_count {
            self.request_scan(Scan::FoldNotices);
        }
    }

    /// Runs one step from `cursor`, and returns the next cursor.
    pub(super) fn fold_notices(&mut self, cursor: u32) -> Option<u32> {
        let (keys, next_cursor) = self.state.notices.list_keys(cursor);
        let peers = keys.into_iter().map(|(peer, _)| peer);
        let peers: Vec<_> = peers.filter(|peer| self.context.directory.find_index(peer).is_none()).collect();
        if !peers.is_empty() {
            self.append_entry(Entry::FoldNotices(peers));
        }
        self.service.notices.unfoldable_count = self.state.notices.len();
        next_cursor
    }

    pub(super) fn send_notices(&mut self) {
        while let Some(peer) = self.service.notices.timers.pop_due(self.context.now) {
            let directory = self.context.directory;
            if self.state.has_folded_notice(peer) {
                self.append_lazy_entry(Entry::UnfoldNotice(peer));
            }
            let (Some(((_, hash), notice)), Some(to)) =
                (self.state.notices.find_notice(peer), directory.find_live_endpoint(&peer))
            else {
                self.service.notices.backoffs.remove(&peer);
                continue;
            };
            let max_interval = (directory.settings().retention / 16).clamp(MIN_REPEAT_INTERVAL, MAX_REPEAT_INTERVAL);
            let delay =
                self.service.notices.backoffs.entry(peer).or_default().next_delay(MIN_REPEAT_INTERVAL, max_interval);
            self.service.notices.timers.set(peer, self.context.now + delay);
            if !self.is_backlogged() {
                let (id, age_millis) =
                    (NoticeId { hash, log_index: notice.log_index }, self.get_age_millis(notice.clock));
                let message = ToMember::AbsenceNotice { id, age_millis };
                self.hold_output(ShardOutput::ToMember { to, lane: Lane::Data, message }, None);
            }
        }
    }

    /// Handles the ack of a notice. One for an earlier drop clears nothing, and is confirmed all the same.
    pub(super) fn handle_absence_ack(&mut self, (from, peer): (Endpoint, PeerId), id: NoticeId) {
        if self.is_backlogged() {
            return;
        }
        if self.state.notices.get_notice((peer, id.hash)).is_some_and(|notice| notice.log_index == id.log_index) {
            self.append_entry(Entry::ClearNotices(vec![(peer, id.log_index)]));
        } else {
            self.append_barrier();
        }
        let message = ToMember::AbsenceAckSaved(id);
        self.hold_output(ShardOutput::ToMember { to: from, lane: Lane::Data, message }, None);
    }
}
