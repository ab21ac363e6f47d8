//! Delivers the retained values of new filters. They follow the messages from before their subscribe, and precede the
//! later ones, but delay no answer.

use super::{Stream, StreamCall};
use crate::connection::Link;
use crate::routes::Route;
use crate::subject::get_key_prefix;
use crate::{Delivery, DeviceMessage, matches_subject};
use listcast_group::delivery::GroupStatus;
use listcast_group::device::Filter;
use listcast_group::{Operation, Response, Sequence};
use std::collections::VecDeque;
use std::sync::Arc;

const VALUE_PAGE_LENGTH: u32 = 64;

/// The retained values that a filter has yet to get.
pub(super) struct ValueRead {
    pub pattern: String,
    options: u64,
    /// A value from this sequence on arrives as a message.
    boundary: Sequence,
    /// The values with their keys.
    page: VecDeque<(Option<String>, DeviceMessage)>,
    /// The log index of the stream's status before the page was read.
    status_index: u64,
    /// Whether the page has had to wait for the window.
    is_delayed: bool,
    /// The keys after which the rest of this page starts, and the next page.
    page_after: Option<String>,
    after: Option<String>,
    is_last_page: bool,
    /// Whether it comes from the record, and has yet to be compared with the device's cursor.
    is_inherited: bool,
}

impl ValueRead {
    pub fn new(pattern: String, options: u64, boundary: Sequence) -> Self {
        // The page starts after the greatest key that is certainly below the prefix.
        let mut after = get_key_prefix(&pattern).to_owned();
        let after = after.pop().map(|_| after);
        let (page, status_index, is_delayed, page_after, is_last_page, is_inherited) = Default::default();
        Self {
            pattern,
            options,
            boundary,
            page,
            status_index,
            is_delayed,
            page_after,
            after,
            is_last_page,
            is_inherited,
        }
    }

    /// Returns the reads that an earlier connection may have left behind a backlog, in the order of their boundaries.
    pub fn list_inherited(filters: &[Filter]) -> VecDeque<Self> {
        let mut reads = Vec::from_iter(filters.iter().filter_map(|filter| {
            Some(Self {
                is_inherited: true,
                ..Self::new(filter.pattern.clone(), filter.options, filter.value_boundary?)
            })
        }));
        reads.sort_by_key(|read| read.boundary);
        reads.into()
    }

    /// Returns the last message that precedes the values.
    pub fn get_last_sequence(&self) -> Sequence {
        self.boundary.saturating_sub(1)
    }

    /// Drops a delayed page whose values may have been deleted since. They are read again.
    fn discard_outdated_page(&mut self, route: Option<&Route>) {
        if self.is_delayed && !self.page.is_empty() && !route.is_some_and(|route| route.is_current(self.status_index)) {
            (self.page, self.after, self.is_last_page) = (VecDeque::new(), self.page_after.clone(), false);
        }
    }
}

impl Stream {
    /// Drops the inherited reads whose backlog the device has acknowledged, according to `status`.
    pub(super) fn drop_passed_values(&mut self, status: &GroupStatus) {
        // No cursor reaches a sequence between two memberships.
        let is_owed_through = |last_sequence| {
            status.intervals.iter().any(|next| next.get_overlap(status.acknowledged.sequence, last_sequence).is_some())
        };
        self.value_reads
            .retain_mut(|read| !std::mem::take(&mut read.is_inherited) || is_owed_through(read.get_last_sequence()));
        self.value_reads.shrink_to_fit();
    }

    pub(super) fn has_due_values(&self) -> bool {
        self.value_reads.front().is_some_and(|read| read.get_last_sequence() <= self.delivered)
    }

    /// Takes a step of the first read. Returns false if none is due, or it waits for the window.
    pub(super) fn deliver_values(&mut self, link: &mut Link) -> bool {
        let is_due = self.has_due_values();
        let Some(read) = self.value_reads.front_mut().filter(|_| is_due) else { return false };
        read.is_delayed |= !link.window.has_room();
        read.discard_outdated_page(link.shared.routes.get_route(&self.group));
        if read.page.is_empty() && read.is_last_page {
            self.value_reads.pop_front();
            self.value_reads.shrink_to_fit();
        } else if !link.window.has_room() {
            self.wait_for_window(link);
            return false;
        } else if let Some((key, value)) = read.page.pop_front() {
            read.page_after = key;
            let delivery = Delivery::Value(Arc::new(value), read.options);
            self.push_delivery(link, delivery);
        } else {
            read.status_index = self.status.as_ref().map_or(0, |status| status.log_index);
            (read.page_after, read.is_delayed) = (read.after.clone(), false);
            let operation = Operation::ReadState { after: read.after.clone(), limit: VALUE_PAGE_LENGTH };
            self.start_call(link, StreamCall::ReadValues, &self.group.clone(), operation);
        }
        true
    }

    /// Takes a page of values. A group without values refuses the read.
    pub(super) fn handle_values(&mut self, response: Option<Response>) {
        let Some(read) = self.value_reads.front_mut() else { return };
        let Some(Response::State(page)) = response else { return read.is_last_page = true };
        let prefix = get_key_prefix(&read.pattern);
        read.after = page.next_after.filter(|key| key.as_str() < prefix || key.starts_with(prefix));
        read.is_last_page = read.after.is_none();
        let entries = page.entries.into_iter().filter(|entry| entry.sequence < read.boundary && !entry.is_deleted);
        let messages = entries.map(|entry| (entry.key.clone(), DeviceMessage::from(entry)));
        read.page = messages.filter(|(_, message)| matches_subject(&read.pattern, &message.headers.subject)).collect();
    }
}
