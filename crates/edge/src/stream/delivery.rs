//! Delivers a stream's messages and gaps from its route's cache, and fetches what that lacks.

use super::{PendingChange, Removal, Stream, StreamCall};
use crate::cache::Content;
use crate::connection::Link;
use crate::{Delivery, DeliveryId, DeviceEvent, DeviceMessage, matches_subject};
use listcast_group::delivery::{GroupStatus, classify_gap};
use listcast_group::device::DeviceAction;
use listcast_group::protocol::Interval;
use listcast_group::{GapReason, Response, Sequence};
use std::sync::Arc;

/// Returns the end and the reason of the gap that `status` shows after `after`, if it shows one.
fn find_gap(status: &GroupStatus, after: Sequence) -> Option<(Sequence, GapReason)> {
    let expired_through = Some(status.expired_through).filter(|&through| after < through)?;
    let gap = match status.purged_ranges.iter().find(|&&(_, last)| after < last) {
        Some(&(first, _)) if after + 1 < first => (expired_through.min(first - 1), GapReason::Expired),
        Some(&(_, last)) => (expired_through.min(last), GapReason::Purged),
        None => (expired_through, GapReason::Expired),
    };
    Some(classify_gap(after + 1, gap, status.lost_through))
}

impl Stream {
    /// Takes the answer to the stream's attach.
    pub fn handle_attachment(&mut self, status: GroupStatus, retention_millis: u64) {
        self.retention_millis = retention_millis;
        (self.attach_id, self.status) = (None, None);
        // Each deletion makes the stream attach again.
        self.needs_deletion_check = true;
        self.adopt_status(status);
    }

    /// Returns whether it has asked the group which of the unacknowledged messages are deleted. A status lists no value.
    pub(super) fn check_deletions(&mut self, link: &mut Link) -> bool {
        let is_due = std::mem::take(&mut self.needs_deletion_check) && self.unacknowledged_count > 0;
        if !(is_due && link.is_serving && link.context.directory.is_version_6_active()) {
            return false;
        }
        let has_deletions = self.status.as_ref().is_none_or(|status| !status.deletions.sequences.is_empty());
        let messages = link.window.iter_messages(&self.group).filter(|(_, message)| has_deletions || message.is_value);
        let (ids, messages): (Vec<_>, Vec<_>) = messages.unzip();
        if !ids.is_empty() {
            self.call_group(link, StreamCall::FindDeleted(ids), DeviceAction::FindDeleted(messages));
        }
        self.call.is_some()
    }

    pub(super) fn handle_deleted(&mut self, link: &mut Link, ids: &[DeliveryId], response: Option<Response>) {
        let Some(Response::Acked { sequence: number @ 1.. }) = response else { return };
        let Some(&id) = ids.get(number as usize - 1) else { return };
        self.needs_deletion_check = true;
        if link.window.mark_deleted(id) && link.is_serving {
            link.push_event(DeviceEvent::Deleted(id));
        }
    }

    /// Takes the status in the answer to a fetch, unless the stream has yet to attach or has a newer one.
    pub fn handle_fetched_status(&mut self, status: GroupStatus) {
        if self.status.as_ref().is_some_and(|known| known.log_index < status.log_index) {
            self.adopt_status(status);
        }
    }

    fn adopt_status(&mut self, status: GroupStatus) {
        let outdated_sequence =
            status.deletions.find_outdated_sequence(self.status.as_ref().map(|known| &known.deletions));
        self.outdated_sequence = self.outdated_sequence.max(outdated_sequence);
        let cursor = status.acknowledged.sequence;
        self.status = Some(status.into());
        // The group moves the cursor past a membership that it drops, but the device is owed the gap.
        let cursor = self.find_dropped_range().map_or(cursor, |(first, _)| cursor.min(first.saturating_sub(1)));
        for sequence in [&mut self.delivered, &mut self.acknowledged, &mut self.saved] {
            *sequence = cursor.max(*sequence);
        }
    }

    /// Returns the first and the last sequence of the incomplete filters whose memberships the status lacks, if all of them
    /// have ended. A group drops a suspended membership several retention periods after its messages have expired.
    fn find_dropped_range(&self) -> Option<(Sequence, Sequence)> {
        let filters = self.get_filters().iter().filter(|filter| !self.is_complete(filter));
        let ranges = filters.filter_map(|filter| Some((filter.first_sequence, filter.get_last_sequence()?)));
        let dropped_ranges = ranges.filter(|&(first, _)| self.find_interval(first).is_none());
        let range = dropped_ranges.reduce(|(first, last), next| (first.min(next.0), last.max(next.1)));
        range.filter(|&(_, last)| last < Sequence::MAX)
    }

    /// Returns whether the next delivery precedes or repeats one that the device holds.
    pub fn is_repeating(&self) -> bool {
        self.open_group.as_ref().is_some_and(|open| {
            // No message has a skipped sequence, which a rollback has undone.
            let mut skipped_ranges = self.status.iter().flat_map(|status| &status.skipped_ranges);
            let skipped = skipped_ranges.find(|&&(first, last)| (first..=last).contains(&open.last_sequence));
            let last_sequence = skipped.map_or(open.last_sequence, |&(first, _)| first.saturating_sub(1));
            self.find_last_sequence().is_some_and(|last| self.delivered < last.min(last_sequence))
        })
    }

    /// Returns the room of the inherited deliveries to the other streams, once none is left to repeat.
    pub fn finish_repetitions(&mut self, link: &mut Link) {
        let is_repeating = self.is_repeating();
        if let Some(open) = self.open_group.take_if(|_| !is_repeating) {
            link.window.inherited_count -= open.delivery_count as usize;
            link.push_event(DeviceEvent::RepetitionsEnded(open.hash));
        }
    }

    pub(super) fn has_room(&self, link: &Link) -> bool {
        link.window.has_room(self.is_repeating())
    }

    pub(super) fn wait_for_window(&mut self, link: &mut Link) {
        self.value_reads.iter_mut().for_each(|read| read.is_delayed = true);
        if !std::mem::replace(&mut self.is_blocked, true) {
            link.window.blocked_groups.push_back(self.group.clone());
        }
    }

    pub(super) fn push_delivery(&mut self, link: &mut Link, delivery: Delivery) {
        self.unacknowledged_count += 1;
        link.push_delivery(&self.group, self.delivered, delivery);
    }

    fn select_message(&self, message: &Arc<DeviceMessage>) -> Option<Delivery> {
        let filters = self.get_filters().iter().filter(|filter| {
            filter.first_sequence <= message.sequence
                && Some(message.sequence) <= filter.get_last_sequence()
                && matches_subject(&filter.pattern, &message.headers.subject)
        });
        let options: smallvec::SmallVec<_> = filters.map(|filter| filter.options).collect();
        (!options.is_empty()).then(|| Delivery::Message(message.clone(), options))
    }

    /// Returns the first and the last sequence of each filter that has yet to be passed.
    fn iter_open_ranges(&self) -> impl Iterator<Item = (Sequence, Sequence)> {
        let ranges =
            self.get_filters().iter().filter_map(|next| Some((next.first_sequence, next.get_last_sequence()?)));
        ranges.filter(|&(_, last_sequence)| last_sequence > self.delivered)
    }

    /// Returns the membership that a filter from `first_sequence` was added to. One that starts after it is another.
    fn find_interval(&self, first_sequence: Sequence) -> Option<&Interval> {
        self.status.as_ref()?.intervals.iter().rfind(|interval| interval.first_sequence <= first_sequence)
    }

    /// Returns false if a membership has ended before its filter, or the stream has no status.
    pub(super) fn is_membership_open(&self) -> bool {
        let is_covered = |(first, last)| self.find_interval(first).is_some_and(|next| last <= next.get_last_sequence());
        self.status.is_some() && self.iter_open_ranges().all(is_covered)
    }

    pub(super) fn has_current_status(&self, link: &Link) -> bool {
        let route = link.shared.routes.get_route(&self.group);
        route.zip(self.status.as_ref()).is_some_and(|(route, status)| route.is_current(status.log_index))
    }

    /// Delivers up to `limit`, as far as the filters, the status, the cache and the window allow. Returns whether that has
    /// ended the membership, completed a filter or made values due.
    pub(super) fn deliver_through(&mut self, link: &mut Link, limit: Sequence) -> bool {
        let Some(limit) = self.find_last_sequence().map(|last_sequence| last_sequence.min(limit)) else { return false };
        if !self.has_current_status(link) {
            if self.attach_id.is_none() {
                self.attach_id = Some(link.attach(&self.group, false));
                self.update_listeners(link);
            }
            return false;
        }
        if let through @ 1.. = std::mem::take(&mut self.outdated_sequence) {
            link.shared.routes.discard_cached(&self.group, through);
        }
        let limit = self.value_reads.front().map_or(limit, |read| limit.min(read.get_last_sequence()));
        let had_due_values = self.has_due_values();
        while let Some((through, delivery)) = self.find_next_delivery(link, limit) {
            if let Some(Delivery::Removed { last_sequence }) = delivery
                && (self.has_room(link) || self.can_store_removal(link))
            {
                self.changes.front_mut().into_iter().for_each(PendingChange::restart);
                self.value_reads.clear();
                self.raise_cursor(link, 0);
                if self.has_room(link) {
                    self.removal = Removal::Delivered(last_sequence);
                    self.push_delivery(link, Delivery::Removed { last_sequence });
                } else {
                    self.store_removal(link, last_sequence);
                }
                return true;
            }
            if delivery.is_some() && !self.has_room(link) {
                self.wait_for_window(link);
                break;
            }
            self.delivered = through;
            delivery.into_iter().for_each(|delivery| self.push_delivery(link, delivery));
        }
        self.raise_cursor(link, 0);
        self.has_complete_filter() || (self.has_due_values() && !had_due_values)
    }

    /// Returns the next value of `delivered`, and what the device gets for it. Fetches it if it exists and is missing.
    fn find_next_delivery(&mut self, link: &mut Link, limit: Sequence) -> Option<(Sequence, Option<Delivery>)> {
        let (status, route, after) =
            (self.status.as_deref()?, link.shared.routes.get_route(&self.group)?, self.delivered);
        let create_gap = |last_sequence, reason| {
            Some((last_sequence, Some(Delivery::Gap { first_sequence: after + 1, last_sequence, reason })))
        };
        // A new membership drops what the earlier one is owed, and may follow the notice at once.
        let create_removal = |last_sequence| {
            (self.unacknowledged_count == 0).then_some((after, Some(Delivery::Removed { last_sequence })))
        };
        let (first_sequence, _) = self.iter_open_ranges().min()?;
        let Some(interval) = self.find_interval(first_sequence) else {
            return match self.find_dropped_range() {
                None => create_removal(None),
                Some(_) if after >= limit => None,
                Some(_) if after + 1 < first_sequence => Some((limit.min(first_sequence - 1), None)),
                Some((_, last_sequence)) => create_gap(limit.min(last_sequence), GapReason::Expired),
            };
        };
        if after >= limit {
            return None;
        }
        // The device was suspended until this membership.
        if after + 1 < interval.first_sequence {
            return Some((limit.min(interval.first_sequence - 1), None));
        }
        // The device has got messages that a restore has undone.
        if let Some(&(_, last)) = status.skipped_ranges.iter().find(|&&(first, last)| (first..last).contains(&after)) {
            return create_gap(last, GapReason::Lost);
        }
        if after >= interval.get_last_sequence() {
            return create_removal(Some(interval.get_last_sequence()));
        }
        // The head has the floor that vouches for the status, so no later message may be delivered.
        let head_sequence = if interval.is_open() { route.head.last_sequence } else { interval.get_last_sequence() };
        let limit = Some(limit.min(head_sequence)).filter(|&limit| after < limit)?;
        // The stream enters a skipped range by single steps, because a position within it has a gap.
        let next_skips = status.skipped_ranges.iter().filter(|&&(_, last)| after < last);
        let skip_limit = next_skips.map(|&(first, _)| first.saturating_sub(1)).fold(limit, Sequence::min);
        match (route.cache.find_next(after), find_gap(status, after)) {
            // The cache may have a purged message for another device, and no status lists the deletion of an expired one.
            (_, Some((through, reason))) => create_gap(through.min(limit), reason),
            _ if let Some(through) = route.cache.find_unmatched_end(after, skip_limit, &self.prefixes) => {
                Some((through, None))
            }
            (Some((through, Content::Message(message))), _) if through <= limit => {
                let is_deleted = message.is_deleted || status.deletions.contains(message.sequence);
                Some((through, self.select_message(message).filter(|_| !is_deleted)))
            }
            (Some((through, Content::Lost)), _) => create_gap(through.min(limit), GapReason::Lost),
            (Some((through, _)), _) => Some((through.min(limit), None)),
            (None, None) if self.has_room(link) => {
                link.fetch_messages(&self.group, (after, limit));
                None
            }
            (None, None) => {
                self.wait_for_window(link);
                None
            }
        }
    }
}
