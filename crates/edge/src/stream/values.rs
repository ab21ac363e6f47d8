//! Delivers the retained values of new filters. They follow the messages from before their subscribe, and precede the
//! later ones. The answer to the subscribe waits only for the read of the first page, which gives the filter its boundary.

use super::{Stream, StreamCall};
use crate::connection::Link;
use crate::routes::Route;
use crate::subject::get_key_prefix;
use crate::{Delivery, DeviceMessage, matches_subject};
use listcast_group::device::{DeliveredMessage, DeviceAction, Filter};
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
    /// Whether the page has had to wait.
    pub is_delayed: bool,
    /// The keys after which the rest of this page starts, and the next page.
    page_after: Option<String>,
    after: Option<String>,
    is_last_page: bool,
}

/// The values of a filter that are delivered, and that the record still shows as owed.
pub(super) struct UnacknowledgedRead {
    pub pattern: String,
    /// The number of the stream's acks that are missing.
    delivery_count: u32,
}

impl UnacknowledgedRead {
    pub fn handle_ack(&mut self) {
        self.delivery_count = self.delivery_count.saturating_sub(1);
    }
}

impl ValueRead {
    pub fn new(pattern: String, options: u64, boundary: Sequence) -> Self {
        // The page starts after the greatest key that is certainly below the prefix.
        let mut after = get_key_prefix(&pattern).to_owned();
        let after = after.pop().map(|_| after);
        let (page, status_index, is_delayed, page_after, is_last_page) = Default::default();
        Self { pattern, options, boundary, page, status_index, is_delayed, page_after, after, is_last_page }
    }

    /// Returns the reads that an earlier connection has left unacknowledged, in the order of their boundaries.
    pub fn list_inherited(filters: &[Filter]) -> VecDeque<Self> {
        let mut reads = Vec::from_iter(
            filters
                .iter()
                .filter_map(|filter| Some(Self::new(filter.pattern.clone(), filter.options, filter.value_boundary?))),
        );
        reads.sort_by_key(|read| read.boundary);
        reads.into()
    }

    /// Returns the last message that precedes the values.
    pub fn get_last_sequence(&self) -> Sequence {
        self.boundary.saturating_sub(1)
    }

    /// Returns whether no value is left to deliver.
    pub fn is_finished(&self) -> bool {
        self.page.is_empty() && self.is_last_page
    }

    /// Returns the call for the next page. `status_index` is the log index of the stream's status, or 0.
    fn request_page(&mut self, status_index: u64) -> Operation {
        (self.page_after, self.is_delayed, self.status_index) = (self.after.clone(), false, status_index);
        Operation::ReadState { after: self.after.clone(), limit: VALUE_PAGE_LENGTH }
    }

    /// Takes a page of values. A group without values refuses the read.
    fn handle_page(&mut self, response: Option<Response>) {
        let Some(Response::State(page)) = response else { return self.is_last_page = true };
        let prefix = get_key_prefix(&self.pattern);
        self.after = page.next_after.filter(|key| key.as_str() < prefix || key.starts_with(prefix));
        self.is_last_page = self.after.is_none();
        let entries = page.entries.into_iter().filter(|entry| entry.sequence < self.boundary && !entry.is_deleted);
        let messages = entries.map(|entry| (entry.key.clone(), DeviceMessage::from(entry)));
        self.page = messages.filter(|(_, message)| matches_subject(&self.pattern, &message.headers.subject)).collect();
    }

    /// Returns whether the page has waited, and a value of it may have been deleted meanwhile.
    fn is_outdated(&self, route: Option<&Route>) -> bool {
        self.is_delayed && !self.page.is_empty() && !route.is_some_and(|route| route.is_current(self.status_index))
    }

    /// The rest of the page is read again.
    fn discard_page(&mut self) {
        (self.page, self.after, self.is_last_page) = (VecDeque::new(), self.page_after.clone(), false);
    }
}

impl Stream {
    pub(super) fn has_acknowledged_read(&self) -> bool {
        self.unacknowledged_reads.iter().any(|read| read.delivery_count == 0)
    }

    /// Records that the values whose acks are complete are owed no more.
    pub(super) fn save_acknowledged_reads(&mut self, link: &mut Link) {
        let mut filters = self.get_filters().to_vec();
        for read in self.unacknowledged_reads.extract_if(.., |read| read.delivery_count == 0) {
            filters.iter_mut().filter(|next| next.pattern == read.pattern).for_each(|next| next.value_boundary = None);
        }
        self.unacknowledged_reads.shrink_to_fit();
        if filters != self.get_filters() {
            self.save_filters(link, Some(filters));
        }
    }

    /// Gives the pending subscribe its read. That starts at once, unless its page would wait behind many values.
    pub(super) fn start_first_values(&mut self, link: &mut Link, mut read: ValueRead) {
        let waiting_count = self.value_reads.iter().map(|read| read.page.len()).sum::<usize>();
        if (self.has_room(link) || link.window.is_paused) && waiting_count < VALUE_PAGE_LENGTH as usize {
            let operation = read.request_page(self.status.as_ref().map_or(0, |status| status.log_index));
            self.start_call(link, StreamCall::ReadFirstValues, &self.group.clone(), operation);
        }
        self.changes[0].value_read = Some(read.into());
    }

    /// Moves the boundary of the pending subscribe to the instant of the page, so that no value of it has been replaced.
    pub(super) fn handle_first_values(&mut self, response: Option<Response>) {
        let Some(read) = self.changes.front_mut().and_then(|pending| pending.value_read.as_mut()) else { return };
        if let Some(Response::State(page)) = &response {
            read.boundary = read.boundary.max(page.last_sequence.saturating_add(1));
        }
        read.handle_page(response);
        let boundary = read.boundary;
        self.set_boundary(boundary);
    }

    pub(super) fn has_due_values(&self) -> bool {
        self.value_reads.front().is_some_and(|read| read.get_last_sequence() <= self.delivered)
    }

    /// Takes a step of the first read. Returns false if none is due, or it waits for the window.
    pub(super) fn deliver_values(&mut self, link: &mut Link) -> bool {
        let (is_due, has_room) = (self.has_due_values(), self.has_room(link));
        let Some(read) = self.value_reads.front_mut().filter(|_| is_due) else { return false };
        read.is_delayed |= !has_room;
        let is_outdated = read.is_outdated(link.shared.routes.get_route(&self.group));
        let status_index = self.status.as_ref().map_or(0, |status| status.log_index);
        if read.is_finished() {
            let (pattern, delivery_count) = (std::mem::take(&mut read.pattern), self.unacknowledged_count);
            self.value_reads.pop_front();
            if self.find_filter(&pattern).is_some_and(|filter| filter.value_boundary.is_some()) {
                self.unacknowledged_reads.push(UnacknowledgedRead { pattern, delivery_count });
            }
            self.value_reads.shrink_to_fit();
        } else if !has_room {
            self.wait_for_window(link);
            return false;
        } else if is_outdated && link.context.directory.is_version_6_active() {
            // A second read would miss the values that were only replaced.
            (read.status_index, read.is_delayed) = (status_index, false);
            let values =
                read.page.iter().map(|(_, value)| DeliveredMessage { sequence: value.sequence, is_value: true });
            let action = DeviceAction::FindDeleted(values.collect());
            self.call_group(link, StreamCall::CheckValues, action);
        } else if is_outdated {
            read.discard_page();
        } else if let Some((key, value)) = read.page.pop_front() {
            read.page_after = key;
            let delivery = Delivery::Value(Arc::new(value), read.options);
            self.push_delivery(link, delivery);
        } else {
            let operation = read.request_page(status_index);
            self.start_call(link, StreamCall::ReadValues, &self.group.clone(), operation);
        }
        true
    }

    pub(super) fn handle_checked_values(&mut self, response: Option<Response>) {
        if let Some(read) = self.value_reads.front_mut().filter(|_| response != Some(Response::Acked { sequence: 0 })) {
            read.discard_page();
        }
    }

    pub(super) fn handle_values(&mut self, response: Option<Response>) {
        if let Some(read) = self.value_reads.front_mut() {
            read.handle_page(response);
        }
    }
}
