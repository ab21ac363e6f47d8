//! The memberships of devices. A device is told of its join and its own leave by their answers, so it is owed no event.

use super::backlog::SequenceRange;
use super::{Group, Lifecycle};
use crate::state::Header;
use listcast_group::device::AUTOMATIC_ADMIN;
use listcast_group::{Position, Sequence};
use listcast_wire::PeerId;
use std::collections::BTreeSet;

impl Group {
    /// Starts a membership of `device` in place of any earlier one.
    pub(in crate::state) fn add_device(&mut self, device: PeerId, index: u64, header: &Header) {
        if self.lifecycle == Lifecycle::Live {
            self.remove_device(device, header);
            self.add_member(device, index, header.clock);
            let join = Position { sequence: self.last_sequence, event_id: index };
            self.find_recipient_mut(device).into_iter().for_each(|member| member.acknowledged = join);
        }
    }

    /// Ends the membership of `device`, and keeps what it is owed.
    pub(in crate::state) fn suspend_device(&mut self, device: PeerId, index: u64, header: &Header) {
        if self.find_recipient(device).is_some() {
            self.remove_member(device, index);
            self.end_span(header);
        }
    }

    /// Keeps the present values that `device` is owed like those of an ended membership, until it has acknowledged them.
    pub(in crate::state) fn end_filter(&mut self, device: PeerId) {
        let last_sequence = self.last_sequence;
        if let Some(first) = self.find_recipient(device).and_then(|recipient| recipient.get_first_owed(last_sequence)) {
            let extras = self.extras.get_or_insert_default();
            extras.ended_filter_ranges.insert(device, (first, last_sequence));
            extras.compaction.iter_mut().for_each(|compaction| compaction.last_leave_sequence = last_sequence);
        }
    }

    /// Returns the ranges that devices are still owed for their ended filters. For an archived one, that is what is held.
    pub(super) fn iter_ended_filter_ranges(&self) -> impl Iterator<Item = (PeerId, SequenceRange)> {
        self.get_extras().ended_filter_ranges.iter().flat_map(move |(&device, &(first, last))| {
            let recipient = self.find_recipient(device);
            let owed = recipient.into_iter().flat_map(move |recipient| recipient.iter_owed_ranges(0, last));
            let held = recipient.is_none().then(|| self.iter_held_ranges()).into_iter().flatten();
            let ranges = owed.chain(held).map(move |range| (range.0.max(first), range.1.min(last)));
            ranges.filter(|(first, last)| first <= last).map(move |range| (device, range))
        })
    }

    /// Forgets the ended filters that are owed nothing more.
    pub(super) fn trim_ended_filters(&mut self) {
        if !self.get_extras().ended_filter_ranges.is_empty() {
            let devices = BTreeSet::from_iter(self.iter_ended_filter_ranges().map(|(device, _)| device));
            self.extras.get_or_insert_default().ended_filter_ranges.retain(|device, _| devices.contains(device));
        }
    }

    /// Makes `device` a member, and keeps what it is owed.
    pub(in crate::state) fn resume_device(&mut self, device: PeerId, index: u64, header: &Header) {
        match self.find_recipient(device).filter(|recipient| !recipient.intervals.is_empty()) {
            None => self.add_device(device, index, header),
            Some(recipient) if recipient.get_open_interval().is_none() && self.lifecycle == Lifecycle::Live => {
                self.add_member(device, index, header.clock);
                self.end_span(header);
            }
            Some(_) => {}
        }
    }

    /// Drops the membership of `device` with all that it is owed.
    pub(in crate::state) fn remove_device(&mut self, device: PeerId, header: &Header) {
        if self.drop_recipient(device, header) {
            self.untrimmed_count = self.untrimmed_count.saturating_add(1);
            self.trim_if_due(header);
        }
    }

    /// Returns the position of `device` after an ack of `sequence`, if that is progress.
    pub fn find_advanced_position(&self, device: PeerId, sequence: Sequence, header: &Header) -> Option<Position> {
        let (recipient, sequence) = (self.find_recipient(device)?, self.resolve_sequence(sequence, header));
        let position = recipient.acknowledged.advance(&recipient.intervals, sequence, 0);
        (position > recipient.acknowledged && sequence <= self.last_sequence).then_some(position)
    }

    /// Returns whether a device has created the group, and it has neither a member nor a value.
    pub fn is_unused(&self) -> bool {
        self.get_member_count() == 0
            && self.admins.len() == 1
            && self.admins.contains(AUTOMATIC_ADMIN)
            && self.get_compaction().is_none_or(|compaction| compaction.iter_values(None).next().is_none())
    }
}
