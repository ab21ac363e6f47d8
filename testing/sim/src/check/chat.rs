//! The promises of a public group's backward pages, unread counts and deletions. Its history outlasts the run.

use std::collections::BTreeMap;
use std::ops::Range;

use listcast_group::{ErrorCode, MessageInfo, MessagePage, Operation, Response, Sequence};

use super::features::{get_refusal, get_unix_millis, iter_calls, iter_sends, require};
use super::{Promise, Violation};
use crate::features::{CHAT_GROUP, FeatureCall, FeatureHistory};
use crate::history::Stamp;

struct Chat<'a> {
    history: &'a FeatureHistory,
    /// The acknowledged sends, and when each ended.
    sends: BTreeMap<Sequence, (&'a FeatureCall, Stamp)>,
    /// The number of sends that may have been saved with a sequence that is not in `sends`.
    unknown_count: usize,
}

impl Chat<'_> {
    fn iter_deletions(&self, deleted: Sequence) -> impl Iterator<Item = &FeatureCall> {
        iter_calls(self.history, CHAT_GROUP).filter(move |call| {
            matches!(call.request.operation, Operation::DeleteMessage { sequence, .. } if sequence == deleted)
                && get_refusal(call).is_none()
        })
    }

    fn is_deleted_before(&self, sequence: Sequence, stamp: Stamp) -> bool {
        self.iter_deletions(sequence).any(|call| call.get_response().is_some_and(|(end, _)| end < stamp))
    }

    fn may_be_deleted_before(&self, sequence: Sequence, stamp: Stamp) -> bool {
        self.iter_deletions(sequence).any(|call| call.start < stamp)
    }

    /// Returns whether `range` can have `count` messages during `call`, which omits the deleted ones if `is_unread_count`.
    fn is_possible_count(&self, call: &FeatureCall, range: Range<Sequence>, count: u64, is_unread_count: bool) -> bool {
        let end = call.get_response().expect("the call has a count").0;
        let sends = self.sends.iter().filter(|(sequence, _)| range.contains(sequence));
        let certain = sends.clone().filter(|&(&sequence, (_, send_end))| {
            *send_end < call.start && !(is_unread_count && self.may_be_deleted_before(sequence, end))
        });
        let possible = sends.filter(|&(&sequence, (send, _))| {
            send.start < end && !(is_unread_count && self.is_deleted_before(sequence, call.start))
        });
        (certain.count()..=possible.count() + self.unknown_count).contains(&(count as usize))
    }

    /// Returns whether an application can have got `message` at `stamp`.
    fn is_possible_message(&self, message: &MessageInfo, stamp: Stamp) -> bool {
        let is_source = |send: &FeatureCall| {
            let times = get_unix_millis(send.start)..=get_unix_millis(stamp);
            self.history.peer_ids[send.peer] == message.sender
                && message.saved_at_ms.is_some_and(|time| times.contains(&time))
                && match message.is_deleted {
                    true => message.payload.is_empty() && self.may_be_deleted_before(message.sequence, stamp),
                    false => send.request.operation.as_send().is_some_and(|send| *send.payload == message.payload),
                }
        };
        match self.sends.get(&message.sequence) {
            Some((send, _)) => is_source(send),
            None => {
                iter_sends(self.history, CHAT_GROUP).any(|(send, _)| send.get_response().is_none() && is_source(send))
            }
        }
    }

    fn check_page(&self, call: &FeatureCall, range: Range<Sequence>, page: &MessagePage) -> Result<(), Violation> {
        let is_hidden = |next: &MessageInfo| next.is_deleted || !self.is_deleted_before(next.sequence, call.start);
        require(Promise::ExactReads, page.messages.iter().all(is_hidden), "a deleted payload is visible", call)?;
        let start = page.next_before.unwrap_or(range.start);
        let sequences = Vec::from_iter(page.messages.iter().map(|message| message.sequence));
        let mut saved =
            self.sends.iter().filter(|&(next, (_, end))| (start..range.end).contains(next) && *end < call.start);
        let is_exact = sequences.is_sorted_by(|first, second| first < second)
            && sequences.iter().all(|sequence| (start..range.end).contains(sequence))
            && saved.all(|(sequence, _)| sequences.contains(sequence));
        require(Promise::ExactReads, is_exact, "the backward page is wrong", call)?;
        let is_counted = page.remaining_count.is_some_and(|count| {
            (count > 0) == page.next_before.is_some() && self.is_possible_count(call, range.start..start, count, false)
        });
        require(Promise::ExactReads, is_counted, "remaining_count is wrong", call)
    }

    fn check_refusal(&self, call: &FeatureCall, code: ErrorCode) -> Result<(), Violation> {
        let is_possible = match (&call.request.operation, code) {
            (Operation::DeleteMessage { sequence, .. }, ErrorCode::Forbidden) => {
                self.sends.get(sequence).is_none_or(|(send, _)| send.peer != call.peer)
            }
            (Operation::DeleteMessage { sequence, .. }, ErrorCode::InvalidRequest) => {
                self.sends.get(sequence).is_none_or(|(_, end)| call.start < *end)
            }
            _ => ![ErrorCode::NotMember, ErrorCode::Forbidden, ErrorCode::GroupExists].contains(&code),
        };
        require(Promise::ExactReads, is_possible, "the refusal is false", call)
    }
}

pub(super) fn check_chat(history: &FeatureHistory) -> Result<(), Violation> {
    let mut chat = Chat { history, sends: BTreeMap::new(), unknown_count: 0 };
    for (call, _) in iter_sends(history, CHAT_GROUP) {
        match call.get_response() {
            Some((end, &Response::Sent { sequence })) => _ = chat.sends.insert(sequence, (call, end)),
            _ => chat.unknown_count += 1,
        }
    }
    let events = history.events.iter().filter_map(|(stamp, _, event)| Some((*stamp, event.clone().into_message()?)));
    let events = events.filter(|(_, (group, _))| group.as_str() == CHAT_GROUP);
    let mut sightings = Vec::from_iter(events.map(|(stamp, (_, message))| (stamp, message)));
    for call in iter_calls(history, CHAT_GROUP) {
        get_refusal(call).map_or(Ok(()), |error| chat.check_refusal(call, error.code))?;
        match (&call.request.operation, call.get_response()) {
            (&Operation::ReadMessagesBefore { after, before, .. }, Some((end, Response::Messages(page)))) => {
                chat.check_page(call, after + 1..before, page)?;
                sightings.extend(page.messages.iter().map(|message| (end, message.clone())));
            }
            (Operation::CountUnread(cursors), Some((_, Response::UnreadCounts(counts)))) => {
                let range = cursors[0].1.unwrap_or(0) + 1..Sequence::MAX;
                let is_exact = counts.iter().map(|count| &count.name).eq(cursors.iter().map(|(name, _)| name))
                    && counts[0].error.is_none()
                    && chat.is_possible_count(call, range, counts[0].unread_count, true);
                require(Promise::ExactReads, is_exact, "the unread counts are wrong", call)?;
            }
            _ => {}
        }
    }
    let mut save_times = BTreeMap::new();
    for (stamp, message) in sightings {
        let has_one_time = *save_times.entry(message.sequence).or_insert(message.saved_at_ms) == message.saved_at_ms;
        if !has_one_time || !chat.is_possible_message(&message, stamp) {
            return Promise::OneSequence.fail(format!("no call to {CHAT_GROUP} explains {message:?} at {stamp:?}"));
        }
    }
    Ok(())
}
