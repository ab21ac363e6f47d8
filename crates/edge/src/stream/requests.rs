//! Adds and removes a stream's filters, one at a time. Meanwhile the stream passes no message beyond the *boundary*, which
//! is the group's next sequence at an instant of the change. A filter counts once it is in the record.

use super::{Stream, StreamCall};
use crate::connection::Link;
use crate::subject::get_key_prefix;
use crate::{Delivery, DeviceEvent, DeviceMessage, Subscribe, matches_subject};
use listcast_group::device::{DeviceAction, Filter};
use listcast_group::{Operation, OperationError, Response, Sequence};
use std::collections::VecDeque;
use std::sync::Arc;

const VALUE_PAGE_LENGTH: u32 = 64;

pub(crate) enum Change {
    Subscribe(Subscribe),
    /// Has the pattern.
    Unsubscribe(String),
}

/// The retained values that a new filter has yet to get.
#[derive(Default)]
struct Values {
    page: VecDeque<DeviceMessage>,
    /// The key after which the next page starts.
    after: Option<String>,
    is_last_page: bool,
}

pub(super) struct PendingChange {
    token: u64,
    change: Change,
    boundary: Option<Sequence>,
    /// Present once a subscribe is answered.
    values: Option<Values>,
}

impl PendingChange {
    /// Forgets the boundary, because a removal has ended the membership that it belongs to.
    pub fn restart(&mut self) {
        self.boundary = None;
    }
}

impl Stream {
    pub fn push_change(&mut self, token: u64, change: Change) {
        self.changes.push_back(PendingChange { token, change, boundary: None, values: None });
    }

    /// Returns the number of filters if every pending subscribe adds one.
    pub fn count_possible_filters(&self) -> usize {
        let is_new =
            |pending: &&PendingChange| matches!(pending.change, Change::Subscribe(_)) && pending.values.is_none();
        self.get_filters().len() + self.changes.iter().filter(is_new).count()
    }

    pub(super) fn set_boundary(&mut self, boundary: Sequence) {
        self.changes.front_mut().into_iter().for_each(|pending| pending.boundary = Some(boundary));
    }

    /// Handles a refusal, which only a step of a subscribe can get.
    pub(super) fn fail_change(&mut self, link: &mut Link, error: OperationError) {
        if let Some(PendingChange { token, .. }) = self.changes.pop_front() {
            link.push_event(DeviceEvent::Subscribed(token, Err(error)));
        }
    }

    fn finish_change(&mut self) -> bool {
        self.changes.pop_front();
        self.changes.shrink_to_fit();
        true
    }

    /// Takes a step of the first change, and returns whether a further step may be possible.
    pub(super) fn continue_change(&mut self, link: &mut Link) -> bool {
        let PendingChange { token, ref change, boundary, ref values } = self.changes[0];
        match change {
            Change::Subscribe(_) if values.is_some() => self.deliver_values(link),
            Change::Subscribe(request) => self.continue_subscribe(link, token, &request.clone(), boundary),
            Change::Unsubscribe(pattern) => self.continue_unsubscribe(link, token, &pattern.clone(), boundary),
        }
    }

    fn continue_subscribe(
        &mut self,
        link: &mut Link,
        token: u64,
        request: &Subscribe,
        boundary: Option<Sequence>,
    ) -> bool {
        let &Subscribe { ref pattern, options, needs_values, creates_group, .. } = request;
        let existing = self.get_filters().iter().find(|filter| filter.pattern == *pattern);
        match (&self.filters, boundary) {
            (None, _) => self.save_filters(link, Some(Vec::new())),
            (Some(filters), None) if filters.is_empty() => {
                self.has_left = false;
                self.call_group(link, StreamCall::Join, DeviceAction::Join { creates_group });
            }
            (Some(_), None) => self.call_group(link, StreamCall::Mark, DeviceAction::Mark),
            (Some(_), Some(_)) if existing.is_some_and(|filter| filter.options == options) => {
                link.push_event(DeviceEvent::Subscribed(token, Ok(existing.map_or(0, |filter| filter.first_sequence))));
                // The page starts after the greatest key that is certainly below the prefix.
                let mut after = get_key_prefix(pattern).to_owned();
                let after = after.pop().map(|_| after);
                self.changes[0].values = Some(Values { after, is_last_page: !needs_values, ..Values::default() });
                return true;
            }
            (Some(filters), Some(boundary)) => {
                let first_sequence = existing.map_or(boundary, |filter| filter.first_sequence);
                let others = filters.iter().filter(|filter| filter.pattern != *pattern).cloned();
                let filters = others.chain([Filter { pattern: pattern.clone(), options, first_sequence }]).collect();
                self.save_filters(link, Some(filters));
            }
        }
        false
    }

    fn continue_unsubscribe(&mut self, link: &mut Link, token: u64, pattern: &str, boundary: Option<Sequence>) -> bool {
        let last_sequence = boundary.map(|boundary| boundary.saturating_sub(1));
        if self.get_filters().iter().all(|filter| filter.pattern != pattern) {
            link.push_event(DeviceEvent::Unsubscribed(token, last_sequence));
            return self.finish_change();
        }
        match last_sequence {
            None => self.call_group(link, StreamCall::Mark, DeviceAction::Mark),
            Some(last_sequence) if self.delivered < last_sequence => {
                self.deliver_through(link, last_sequence);
                return self.delivered >= last_sequence;
            }
            Some(_) => {
                let others = self.get_filters().iter().filter(|filter| filter.pattern != pattern);
                self.save_filters(link, Some(others.cloned().collect()));
            }
        }
        false
    }

    fn deliver_values(&mut self, link: &mut Link) -> bool {
        let Some(PendingChange { change: Change::Subscribe(request), values: Some(values), .. }) =
            self.changes.front_mut()
        else {
            unreachable!("only an answered subscribe has values")
        };
        if values.page.is_empty() && values.is_last_page {
            return self.finish_change();
        }
        if values.page.is_empty() {
            let operation = Operation::ReadState { after: values.after.clone(), limit: VALUE_PAGE_LENGTH };
            self.start_call(link, StreamCall::ReadValues, &self.group.clone(), operation);
            return false;
        }
        let options = request.options;
        let Some(value) = values.page.pop_front_if(|_| link.window.has_room()) else {
            self.wait_for_window(link);
            return false;
        };
        self.push_delivery(link, Delivery::Value(Arc::new(value), options));
        true
    }

    /// Takes a page of values. A group without values refuses the read. A value from the boundary on arrives as a message.
    pub(super) fn handle_values(&mut self, response: Option<Response>) {
        let Some(PendingChange { change: Change::Subscribe(request), values: Some(values), boundary, .. }) =
            self.changes.front_mut()
        else {
            return;
        };
        let Some(Response::State(page)) = response else { return values.is_last_page = true };
        let prefix = get_key_prefix(&request.pattern);
        values.after = page.next_after.filter(|key| key.as_str() < prefix || key.starts_with(prefix));
        values.is_last_page = values.after.is_none();
        let messages = page
            .entries
            .into_iter()
            .filter(|entry| Some(entry.sequence) < *boundary && !entry.is_deleted)
            .map(DeviceMessage::from);
        values.page = messages.filter(|message| matches_subject(&request.pattern, &message.headers.subject)).collect();
    }
}
