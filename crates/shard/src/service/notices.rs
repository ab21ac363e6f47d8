//! Tells each live peer that is owed `long_absence`, until it answers that its application has read that.

use super::Server;
use super::scans::Scan;
use crate::outbox::ShardOutput;
use crate::state::entry::Entry;
use listcast_directory::DirectoryUpdate;
use listcast_group::protocol::{NoticeId, ToMember};
use listcast_wire::{Backoff, Endpoint, Lane, PeerId, Time, Timers};
use rustc_hash::FxHashMap;
use std::time::Duration;

const MIN_REPEAT_INTERVAL: Duration = Duration::from_millis(250);
const MAX_REPEAT_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct NoticeSchedule {
    timers: Timers<PeerId>,
    backoffs: FxHashMap<PeerId, Backoff>,
}

impl NoticeSchedule {
    pub fn poll_timeout(&self) -> Option<Time> {
        self.timers.get_earliest()
    }
}

impl Server<'_> {
    /// Sends `peer` its notice now, if it is live and is owed one.
    pub(super) fn schedule_notice(&mut self, peer: PeerId) {
        if self.state.notices.find_notice(peer).is_some() && self.context.directory.find_live_endpoint(&peer).is_some()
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
        let (keys, next_cursor) = self.state.notices.list_keys(cursor);
        keys.into_iter().for_each(|(peer, _)| self.schedule_notice(peer));
        next_cursor
    }

    pub(super) fn send_notices(&mut self) {
        while let Some(peer) = self.service.notices.timers.pop_due(self.context.now) {
            let directory = self.context.directory;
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
