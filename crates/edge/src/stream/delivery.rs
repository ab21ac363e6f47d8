//! Delivers a stream's messages and gaps from its route's cache, and fetches what that lacks.

use super::{Removal, Stream};
use crate::cache::Content;
use crate::connection::Link;
use crate::{Delivery, DeviceMessage, matches_subject};
use listcast_group::delivery::GroupStatus;
use listcast_group::{GapReason, Sequence};
use std::sync::Arc;

/// Returns the end and the reason of the gap that `status` shows after `after`, if it shows one.
fn find_gap(status: &GroupStatus, after: Sequence) -> Option<(Sequence, GapReason)> {
    let expired_through = Some(status.expired_through).filter(|&through| after < through)?;
    Some(match status.purged_ranges.iter().find(|&&(_, last)| after < last) {
        Some(&(first, _)) if after + 1 < first => (expired_through.min(first - 1), GapReason::Expired),
        Some(&(_, last)) => (expired_through.min(last), GapReason::Purged),
        None => (expired_through, GapReason::Expired),
    })
}

impl Stream {
    /// Takes the answer to the stream's attach.
    pub fn handle_attachment(&mut self, status: GroupStatus) {
        (self.attach_id, self.status) = (None, None);
        self.adopt_status(status);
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
        for sequence in [&mut self.delivered, &mut self.acknowledged, &mut self.saved] {
            *sequence = status.acknowledged.sequence.max(*sequence);
        }
        self.status = Some(status.into());
    }

    pub(super) fn wait_for_window(&mut self, link: &mut Link) {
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
            filter.first_sequence <= message.sequence && matches_subject(&filter.pattern, &message.headers.subject)
        });
        let options: smallvec::SmallVec<_> = filters.map(|filter| filter.options).collect();
        (!options.is_empty()).then(|| Delivery::Message(message.clone(), options))
    }

    /// Delivers up to `limit`, as far as the status, the cache and the window allow.
    pub(super) fn deliver_through(&mut self, link: &mut Link, limit: Sequence) {
        if self.get_filters().is_empty() || self.removal != Removal::None {
            return;
        }
        let route = link.shared.routes.get_route(&self.group);
        if route.zip(self.status.as_ref()).is_none_or(|(route, status)| !route.is_current(status.log_index)) {
            self.attach_id = self.attach_id.or_else(|| Some(link.attach(&self.group, false)));
            return;
        }
        if let through @ 1.. = std::mem::take(&mut self.outdated_sequence) {
            link.shared.routes.discard_cached(&self.group, through);
        }
        while let Some((through, delivery)) = self.find_next_delivery(link, limit) {
            if delivery.is_some() && !link.window.has_room() {
                self.wait_for_window(link);
                break;
            }
            self.delivered = through;
            let is_removal = matches!(delivery, Some(Delivery::Removed { .. }));
            delivery.into_iter().for_each(|delivery| self.push_delivery(link, delivery));
            if is_removal {
                self.removal = Removal::Delivered;
                break;
            }
        }
        self.raise_cursor(link, 0);
    }

    /// Returns the next value of `delivered`, and what the device gets for it. Fetches it if it exists and is missing.
    fn find_next_delivery(&mut self, link: &mut Link, limit: Sequence) -> Option<(Sequence, Option<Delivery>)> {
        let (status, route, after) =
            (self.status.as_deref()?, link.shared.routes.get_route(&self.group)?, self.delivered);
        let create_gap = |last_sequence, reason| {
            Some((last_sequence, Some(Delivery::Gap { first_sequence: after + 1, last_sequence, reason })))
        };
        // A membership that starts after a filter is not the one that the filter was added to.
        let first_sequence = self.get_filters().iter().map(|filter| filter.first_sequence).min()?;
        let Some(interval) = status.intervals.first().filter(|interval| interval.first_sequence <= first_sequence)
        else {
            return Some((after, Some(Delivery::Removed { last_sequence: None })));
        };
        // The device has got messages that a restore has undone.
        if let Some(&(_, last)) = status.skipped_ranges.iter().find(|&&(first, last)| (first..last).contains(&after)) {
            return create_gap(last, GapReason::Lost);
        }
        if after >= interval.get_last_sequence() {
            return Some((after, Some(Delivery::Removed { last_sequence: Some(interval.get_last_sequence()) })));
        }
        // The head has the floor that vouches for the status, so no later message may be delivered.
        let head_sequence = if interval.is_open() { route.head.last_sequence } else { interval.get_last_sequence() };
        let limit = Some(limit.min(head_sequence)).filter(|&limit| after < limit)?;
        match (route.cache.find_next(after), find_gap(status, after)) {
            (Some((through, Content::Message(message))), _) if through <= limit => {
                let is_deleted = message.is_deleted || status.deletions.contains(message.sequence);
                Some((through, self.select_message(message).filter(|_| !is_deleted)))
            }
            (_, Some((through, reason))) => create_gap(through.min(limit), reason),
            (Some((through, Content::Lost)), _) => create_gap(through.min(limit), GapReason::Lost),
            (Some((through, _)), _) => Some((through.min(limit), None)),
            (None, None) if link.window.has_room() => {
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
