//! Adds and ends a stream's filters, one at a time. Meanwhile the stream passes no message beyond the *boundary*, which
//! is the group's next sequence at an instant of the change. A change counts once it is in the record, and waits only for
//! the cluster.

use super::{Stream, StreamCall, ValueRead};
use crate::connection::Link;
use crate::window::is_long_wait;
use crate::{DeviceEvent, Subscribe};
use listcast_group::device::{DeviceAction, Filter, FilterEnd};
use listcast_group::{OperationError, Sequence};
use listcast_wire::Time;
use std::collections::BTreeSet;

pub(crate) enum Change {
    Subscribe(Subscribe),
    /// Has the pattern.
    Unsubscribe(String),
    /// Has the pattern, unless it drops all filters.
    Revoke(Option<String>),
}

pub(super) struct PendingChange {
    token: u64,
    start_time: Time,
    change: Change,
    boundary: Option<Sequence>,
    /// The values of a subscribe, once it has a boundary.
    pub value_read: Option<Box<ValueRead>>,
    /// Whether it has added a filter that the session did not have.
    is_new_filter: bool,
}

impl PendingChange {
    /// Forgets the boundary, because a removal has ended the membership that it belongs to.
    pub fn restart(&mut self) {
        (self.boundary, self.value_read) = (None, None);
    }
}

fn is_current_filter(filter: &Filter, pattern: &str) -> bool {
    filter.end.is_none() && filter.pattern == pattern
}

fn create_join(link: &Link, creates_group: bool, is_rejoin: bool) -> DeviceAction {
    let session_hash = link.context.directory.get_group_hash(&link.identity.session);
    match link.context.directory.is_version_6_active() {
        true => DeviceAction::JoinForSession { creates_group, is_rejoin, session_hash },
        false => DeviceAction::Join { creates_group },
    }
}

impl Stream {
    pub fn push_change(&mut self, token: u64, start_time: Time, change: Change) {
        self.changes.push_back(PendingChange {
            token,
            start_time,
            change,
            boundary: None,
            value_read: None,
            is_new_filter: false,
        });
    }

    /// Returns when the oldest unanswered change was requested.
    pub fn get_wait_start(&self) -> Option<Time> {
        self.changes.front().map(|pending| pending.start_time)
    }

    /// Returns the patterns of the filters without an end, once every pending change has succeeded.
    pub fn list_future_patterns(&self) -> BTreeSet<&str> {
        let filters = self.get_filters().iter().filter(|filter| filter.end.is_none());
        let mut patterns = BTreeSet::from_iter(filters.map(|filter| filter.pattern.as_str()));
        for pending in &self.changes {
            match &pending.change {
                Change::Subscribe(request) => _ = patterns.insert(&request.pattern),
                Change::Unsubscribe(pattern) | Change::Revoke(Some(pattern)) => _ = patterns.remove(pattern.as_str()),
                Change::Revoke(None) => patterns.clear(),
            }
        }
        patterns
    }

    /// Returns the stored filters, and those of the pending subscribes, which match nothing yet.
    pub fn iter_requested_filters(&self) -> impl Iterator<Item = Filter> {
        let requested = self.changes.iter().filter_map(|pending| match pending.change {
            Change::Subscribe(Subscribe { ref pattern, options, .. }) => Some(Filter {
                pattern: pattern.clone(),
                options,
                first_sequence: Sequence::MAX,
                end: None,
                value_boundary: None,
            }),
            _ => None,
        });
        self.get_filters().iter().cloned().chain(requested)
    }

    /// Returns whether a suspension, which waits for the group's shard, precedes the next step. A subscribe would undo it.
    /// A revocation needs only the session's shard, and can still arrive while the deliveries are paused.
    pub(super) fn is_suspension_next(&self, link: &Link) -> bool {
        self.changes.front().map_or(!link.window.is_paused, |pending| matches!(pending.change, Change::Unsubscribe(_)))
    }

    pub fn find_filter(&self, pattern: &str) -> Option<&Filter> {
        self.get_filters().iter().find(|filter| is_current_filter(filter, pattern))
    }

    pub(super) fn set_boundary(&mut self, boundary: Sequence) {
        self.changes.front_mut().into_iter().for_each(|pending| pending.boundary = Some(boundary));
    }

    /// Handles a refusal, which only a step of a subscribe can get.
    pub(super) fn fail_change(&mut self, link: &mut Link, error: OperationError) {
        if let Some(&PendingChange { token, .. }) = self.changes.front() {
            self.finish_change(link, DeviceEvent::Subscribed(token, Err(error)));
        }
    }

    fn finish_change(&mut self, link: &mut Link, answer: DeviceEvent) -> bool {
        link.push_event(answer);
        if let Some(pending) = self.changes.pop_front() {
            link.window.finish_wait(pending.start_time, link.context.now);
        }
        self.changes.shrink_to_fit();
        true
    }

    /// Takes a step of the first change, and returns whether a further step may be possible.
    pub(super) fn continue_change(&mut self, link: &mut Link) -> bool {
        let PendingChange { token, ref change, boundary, .. } = self.changes[0];
        match change {
            Change::Subscribe(request) => self.continue_subscribe(link, token, &request.clone(), boundary),
            Change::Unsubscribe(pattern) => self.continue_unsubscribe(link, token, &pattern.clone(), boundary),
            Change::Revoke(pattern) => self.continue_revocation(link, token, pattern.clone()),
        }
    }

    fn continue_subscribe(
        &mut self,
        link: &mut Link,
        token: u64,
        request: &Subscribe,
        boundary: Option<Sequence>,
    ) -> bool {
        let &Subscribe { ref pattern, options, needs_values, repeats_values, creates_group, .. } = request;
        match (boundary, self.find_filter(pattern)) {
            _ if self.filters.is_none() => self.save_filters(link, Some(Vec::new())),
            (None, _) if self.find_last_sequence().is_none() => {
                self.has_left = false;
                self.call_group(link, StreamCall::Join, create_join(link, creates_group, false));
            }
            (None, _) => {
                // The notice of a removal would end the new filter too, so it goes first unless it waits for the device
                // to take earlier messages.
                if !(self.has_current_status(link) && self.is_membership_open()) {
                    let has_step = self.deliver_through(link, Sequence::MAX);
                    let is_attaching = link.window.is_paused && !self.has_current_status(link);
                    if has_step || is_attaching || (self.unacknowledged_count == 0 && !self.is_blocked) {
                        return has_step;
                    }
                }
                match self.can_suspend(link) {
                    true => self.call_group(link, StreamCall::Rejoin, create_join(link, creates_group, true)),
                    false => self.call_group(link, StreamCall::Mark, DeviceAction::Mark),
                }
            }
            (Some(boundary), existing) => {
                let is_new_filter = existing.is_none() || self.changes[0].is_new_filter;
                // A read that is unfinished starts again, so that a device which sends no acks has one per filter.
                let is_reading = self.value_reads.iter().any(|read| read.pattern == *pattern);
                let needs_read = self.changes[0].value_read.is_some()
                    || is_reading
                    || (needs_values && (repeats_values || is_new_filter));
                let has_values = match &self.changes[0].value_read {
                    None if needs_read => {
                        self.start_first_values(link, ValueRead::new(pattern.clone(), options, boundary));
                        return true;
                    }
                    read => read.as_ref().is_some_and(|read| !read.is_finished()),
                };
                let is_stored = has_values && link.is_durable && link.context.directory.is_version_6_active();
                let value_boundary = match needs_read {
                    true => is_stored.then_some(boundary),
                    false => existing.and_then(|filter| filter.value_boundary),
                };
                let replaced = existing.filter(|filter| filter.options != options);
                let ended = replaced.filter(|_| link.context.directory.is_version_6_active()).map(|filter| Filter {
                    end: Some(FilterEnd::Unsubscribed(boundary.saturating_sub(1))),
                    value_boundary: None,
                    ..filter.clone()
                });
                let first_sequence = existing.filter(|_| ended.is_none()).map_or(boundary, |next| next.first_sequence);
                let added = Filter { pattern: pattern.clone(), options, first_sequence, end: None, value_boundary };
                let is_saved = existing == Some(&added);
                if needs_read {
                    self.value_reads.retain(|read| read.pattern != *pattern);
                    self.unacknowledged_reads.retain(|read| read.pattern != *pattern);
                }
                if is_saved {
                    if let Some(mut read) = self.changes[0].value_read.take().filter(|_| has_values) {
                        read.is_delayed = is_long_wait(self.changes[0].start_time, link.context.now);
                        self.value_reads.push_back(*read);
                    }
                    return self.finish_change(link, DeviceEvent::Subscribed(token, Ok(first_sequence)));
                }
                self.changes[0].is_new_filter = is_new_filter;
                let added = ended.into_iter().chain([added]).collect();
                self.replace_filters(link, |filter| !is_current_filter(filter, pattern), added);
            }
        }
        false
    }

    fn continue_unsubscribe(&mut self, link: &mut Link, token: u64, pattern: &str, boundary: Option<Sequence>) -> bool {
        self.value_reads.retain(|read| read.pattern != pattern);
        match (self.find_filter(pattern).cloned(), boundary.map(|boundary| boundary.saturating_sub(1))) {
            (None, last_sequence) => return self.finish_change(link, DeviceEvent::Unsubscribed(token, last_sequence)),
            (Some(_), None) if link.context.directory.is_version_6_active() => {
                self.call_group(link, StreamCall::Mark, DeviceAction::EndFilter)
            }
            (Some(_), None) => self.call_group(link, StreamCall::Mark, DeviceAction::Mark),
            (Some(filter), Some(last_sequence)) => {
                // What can be delivered at once precedes the answer.
                if self.deliver_through(link, last_sequence) {
                    return true;
                }
                let filter = Filter { value_boundary: None, ..filter };
                let ended = Filter { end: Some(FilterEnd::Unsubscribed(last_sequence)), ..filter };
                self.replace_filters(link, |filter| !is_current_filter(filter, pattern), vec![ended]);
            }
        }
        false
    }

    fn continue_revocation(&mut self, link: &mut Link, token: u64, pattern: Option<String>) -> bool {
        self.value_reads.retain(|read| pattern.as_ref().is_some_and(|pattern| read.pattern != *pattern));
        let is_kept = |filter: &Filter| {
            pattern.as_ref().is_some_and(|pattern| filter.pattern != *pattern || filter.get_last_sequence().is_none())
        };
        if self.get_filters().iter().all(is_kept) {
            return self.finish_change(link, DeviceEvent::Unsubscribed(token, None));
        }
        if pattern.is_none() {
            self.removal = super::Removal::None;
        }
        self.replace_filters(link, is_kept, Vec::new());
        false
    }
}
