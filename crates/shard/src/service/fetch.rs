//! Serves members' fetches and takes their cursor reports.

use super::Server;
use super::outputs::MAX_HELD_MESSAGE_BYTES;
use crate::outbox::ShardOutput;
use crate::state::entry::{Entry, get_tick_interval};
use crate::state::group::{Group, Recipient};
use crate::state::rows::read_messages;
use listcast_group::protocol::{CursorReport, GroupStatus, Message, MissingRange, ToMember};
use listcast_group::{GroupName, Sequence};
use listcast_storage::StorageError;
use listcast_wire::{Endpoint, Lane, PeerId};

const MAX_ANSWER_BYTES: usize = 256 << 10;
/// A larger answer is catch-up, and yields to live traffic.
const MAX_DATA_LANE_BYTES: usize = 16 << 10;

/// Returns the status of `recipient`, or of a peer that is owed nothing.
pub(super) fn create_status(
    name: &GroupName,
    log_index: u64,
    last_sequence: Sequence,
    recipient: Option<&Recipient>,
) -> GroupStatus {
    GroupStatus {
        group: name.clone(),
        log_index,
        last_sequence,
        cursor: recipient.map_or(last_sequence, |recipient| recipient.cursor),
        expired_through: recipient.map_or(0, |recipient| recipient.expired_through),
        intervals: recipient.map(|recipient| recipient.intervals.clone()).unwrap_or_default(),
    }
}

impl Server<'_> {
    pub(super) fn handle_fetch(
        &mut self,
        from: Endpoint,
        peer: PeerId,
        name: GroupName,
        after: Option<Sequence>,
        max_bytes: u32,
        missing: Option<MissingRange>,
    ) -> Result<(), StorageError> {
        if after.zip(missing).is_some_and(|(after, missing)| self.queue_repair(&name, (from, peer), after, missing)) {
            self.environment.statistics.fetch_count += 1;
            return Ok(());
        }
        if self.is_backlogged() || self.service.held_message_bytes >= MAX_HELD_MESSAGE_BYTES {
            self.environment.send_redirect(self.context, from, name, Some(self.context.local));
            return Ok(());
        }
        if after.is_none() {
            // The member will take its cursor from this answer, so a deposed primary must not give it.
            self.append_barrier();
        }
        let last_sequence = self.state.read_last_sequence(&mut self.environment.disk, &name)?.unwrap_or(0);
        let group = self.state.groups.get(&name);
        let recipient = group.and_then(|group| group.find_recipient(peer));
        let status = create_status(&name, self.log.get_last_index(), last_sequence, recipient);
        let messages = match group.zip(recipient) {
            Some((group, recipient)) => {
                let max_bytes = (max_bytes as usize).clamp(1, MAX_ANSWER_BYTES);
                Self::read_owed_messages(
                    &mut self.environment.disk,
                    (&name, group),
                    recipient,
                    after.unwrap_or(0),
                    max_bytes,
                )?
            }
            None => Vec::new(),
        };
        self.environment.statistics.fetch_count += 1;
        let is_small = messages.iter().map(Message::get_size).sum::<usize>() <= MAX_DATA_LANE_BYTES;
        let lane = if is_small { Lane::Data } else { Lane::Bulk };
        self.hold_answer(from, lane, name, ToMember::Messages { status, messages });
        Ok(())
    }

    fn read_owed_messages(
        disk: &mut crate::disk::Disk,
        (name, group): (&GroupName, &Group),
        recipient: &Recipient,
        after: Sequence,
        max_bytes: usize,
    ) -> Result<Vec<Message>, StorageError> {
        let (mut messages, mut total_bytes) = (Vec::new(), 0);
        for (mut first, last) in recipient.iter_owed_ranges(after, group.last_sequence) {
            while first <= last && total_bytes < max_bytes {
                let batch = read_messages(disk, (name, group), (first, last), max_bytes - total_bytes)?;
                first += batch.len() as u64;
                total_bytes += batch.iter().map(|stored| stored.message.get_size()).sum::<usize>();
                messages.extend(batch.into_iter().map(|stored| stored.message));
            }
        }
        Ok(messages)
    }

    pub(super) fn handle_reports(&mut self, from: Endpoint, peer: PeerId, mut reports: Vec<CursorReport>) {
        if self.is_backlogged() {
            return;
        }
        let tick_millis = get_tick_interval(self.context.directory.settings().retention).as_millis() as u64;
        let mut settling_groups = Vec::new();
        reports.retain_mut(|report| {
            let group = self.state.groups.get(&report.group);
            let recipient = group.and_then(|group| group.find_recipient(peer));
            let Some(recipient) = recipient.filter(|recipient| !recipient.intervals.is_empty()) else { return false };
            // An ack call may have overtaken the report. Until the member knows of that, it may repeat the `Joined`, and
            // then needs the interval to repeat the `Left`.
            if let Some(interval) =
                recipient.intervals.iter().find(|interval| interval.has_sequence_after(report.cursor))
            {
                report.confirmed_leave_index = report.confirmed_leave_index.min(interval.join_index);
            }
            let cursor = report.cursor.max(recipient.cursor);
            if recipient.intervals[0].is_settled(cursor, report.confirmed_leave_index) {
                settling_groups.push(report.group.clone());
                return true;
            }
            let is_progress_stale = recipient.progress_clock + tick_millis / 2 < self.state.shared.clock;
            cursor > recipient.cursor || (report.is_progressing && is_progress_stale)
        });
        if !reports.is_empty() {
            self.append_lazy_entry(Entry::Cursors { peer, reports });
        }
        if !settling_groups.is_empty() {
            // The member may forget a group once it knows that it is owed nothing more.
            self.arm_tick();
            let statuses = settling_groups.iter().filter_map(|name| self.get_status(name, peer)).collect();
            self.hold_output(
                ShardOutput::ToMember { to: from, lane: Lane::Data, message: ToMember::Statuses(statuses) },
                None,
            );
        }
    }

    pub(super) fn get_status(&self, name: &GroupName, peer: PeerId) -> Option<GroupStatus> {
        let group = self.state.groups.get(name)?;
        Some(create_status(name, self.log.get_last_index(), group.last_sequence, Some(group.find_recipient(peer)?)))
    }

    pub(super) fn handle_get_destinations(&mut self, from: Endpoint, token: u64, name: &GroupName) {
        let result = self.find_existing_group(name).map(|group| {
            let members = group.recipients.iter().filter(|recipient| recipient.get_open_interval().is_some());
            members.filter_map(|member| self.context.directory.find_live_endpoint(&member.peer)).collect()
        });
        if !self.is_backlogged() {
            self.append_barrier();
            let message = ToMember::Destinations { token, result };
            self.hold_output(ShardOutput::ToMember { to: from, lane: Lane::Data, message }, None);
        }
    }
}
