//! Delivers the retained values of new filters. They precede the stream's further messages, but delay no answer.

use super::{Stream, StreamCall};
use crate::connection::Link;
use crate::subject::get_key_prefix;
use crate::{Delivery, DeviceMessage, matches_subject};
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
    page: VecDeque<DeviceMessage>,
    /// The key after which the next page starts.
    after: Option<String>,
    is_last_page: bool,
}

impl ValueRead {
    pub fn new(pattern: String, options: u64, boundary: Sequence) -> Self {
        // The page starts after the greatest key that is certainly below the prefix.
        let mut after = get_key_prefix(&pattern).to_owned();
        let after = after.pop().map(|_| after);
        Self { pattern, options, boundary, page: VecDeque::new(), after, is_last_page: false }
    }
}

impl Stream {
    /// Takes a step of the first read. Returns false if there is none, or it waits for the window.
    pub(super) fn deliver_values(&mut self, link: &mut Link) -> bool {
        let Some(read) = self.value_reads.front_mut() else { return false };
        if read.page.is_empty() && read.is_last_page {
            self.value_reads.pop_front();
            self.value_reads.shrink_to_fit();
        } else if !link.window.has_room() {
            self.wait_for_window(link);
            return false;
        } else if let Some(value) = read.page.pop_front() {
            let delivery = Delivery::Value(Arc::new(value), read.options);
            self.push_delivery(link, delivery);
        } else {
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
        let messages = entries.map(DeviceMessage::from);
        read.page = messages.filter(|message| matches_subject(&read.pattern, &message.headers.subject)).collect();
    }
}
