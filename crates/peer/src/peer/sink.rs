//! Adapts the member's event queue to an `EventSink`.

use super::Peer;
use listcast_group::{
    ErrorCode, Event, EventId, EventRef, EventSink, GroupName, Operation, OperationError, Request, Response, Sequence,
    SubscribeOptions, SubscriberId,
};
use listcast_wire::Time;
use std::collections::{BTreeMap, VecDeque};
use std::{net::SocketAddr, time::Duration};

pub(super) const FLUSH_TOKEN: u64 = u64::MAX;

/// An outcome of an ack or of a subscription.
#[allow(missing_docs, reason = "the names document the variants")]
pub enum Notice {
    AcksFlushed { token: u64, result: Result<(), OperationError> },
    AckRefused { subscriber: SubscriberId, group: GroupName, sequence: Sequence, error: OperationError },
    SubscriptionFailed { subscriber: SubscriberId, error: OperationError },
}

#[derive(Default)]
pub(super) struct SinkAdapter {
    subscriber: SubscriberId,
    blocked_event: Option<Event>,
    unflushed_acks: BTreeMap<GroupName, Sequence>,
    flush_tokens: Vec<u64>,
    pending_count: usize,
    flush_error: Option<OperationError>,
    notices: VecDeque<Notice>,
}

impl SinkAdapter {
    pub fn handle_completion(&mut self, result: Result<Response, OperationError>) {
        self.pending_count -= 1;
        self.flush_error = result.err().or(self.flush_error.take());
    }
}

impl Peer {
    /// Like [`Self::handle_datagram`].
    pub fn handle_datagram_into(&mut self, now: Time, from: SocketAddr, datagram: &mut [u8], _: &mut dyn EventSink) {
        self.handle_datagram(now, from, datagram);
    }

    /// Flushes, and writes the events to `sink`.
    pub fn flush_into(&mut self, now: Time, sink: &mut dyn EventSink) {
        self.flush(now);
        while self.write_events(sink) {
            self.flush(now);
        }
    }

    fn write_events(&mut self, sink: &mut dyn EventSink) -> bool {
        let mut has_written = false;
        while let Some(event) = self.adapter.blocked_event.take().or_else(|| self.poll_event()) {
            let group = event.group().map_or("", GroupName::as_str);
            let borrowed = match event {
                Event::Message { sequence, sender, ref key, ref payload, .. } => {
                    EventRef::Message { group, sequence, sender, key: key.as_deref(), payload }
                }
                Event::Gap { first_sequence, last_sequence, reason, .. } => {
                    EventRef::Gap { group, first_sequence, last_sequence, reason }
                }
                Event::Joined { first_sequence, event_id, .. } => EventRef::Joined { group, first_sequence, event_id },
                Event::Left { last_sequence, event_id, .. } => EventRef::Left { group, last_sequence, event_id },
                Event::LongAbsence => continue,
            };
            if !sink.push_event(self.adapter.subscriber, borrowed) {
                self.adapter.blocked_event = Some(event);
                break;
            }
            has_written = true;
        }
        has_written
    }

    /// Starts the subscription of `subscriber`.
    pub fn add_subscriber(
        &mut self,
        now: Time,
        subscriber: SubscriberId,
        options: SubscribeOptions,
    ) -> Result<(), OperationError> {
        self.subscribe(now, options)?;
        (self.adapter.subscriber, self.adapter.blocked_event) = (subscriber, None);
        Ok(())
    }

    /// Ends the subscription.
    pub fn remove_subscriber(&mut self, _: SubscriberId) {
        self.adapter.blocked_event = None;
        self.unsubscribe();
    }

    /// Reports that a subscriber has room again. Each flush tries it anyway.
    pub fn resume_subscriber(&mut self, _: SubscriberId) {}

    /// Applies an application's ack.
    pub fn record_ack(
        &mut self,
        now: Time,
        subscriber: SubscriberId,
        group: &GroupName,
        sequence: Sequence,
        _: EventId,
    ) {
        if self.get_directory().is_none() {
            let error = OperationError::refused(ErrorCode::Unavailable, "this peer is not admitted yet");
            self.adapter.notices.push_back(Notice::AckRefused { subscriber, group: group.clone(), sequence, error });
        } else if sequence > 0 {
            let highest = self.adapter.unflushed_acks.entry(group.clone()).or_default();
            *highest = sequence.max(*highest);
            self.ack(now, group, sequence);
        }
    }

    /// Gives [`Notice::AcksFlushed`] once the earlier acks are replicated.
    pub fn flush_acks(&mut self, now: Time, token: u64, timeout: Duration) {
        self.adapter.flush_tokens.push(token);
        while let Some(context) = self.cluster.get_context(now)
            && let Some((group, sequence)) = self.adapter.unflushed_acks.pop_first()
        {
            self.adapter.pending_count += 1;
            self.member.submit_request(
                &context,
                FLUSH_TOKEN,
                Request { timeout, ..Request::new(group, Operation::Ack { sequence }) },
            );
        }
    }

    /// Returns the next notice.
    pub fn poll_notice(&mut self) -> Option<Notice> {
        let adapter = &mut self.adapter;
        if adapter.pending_count == 0 {
            let result = adapter.flush_error.take().map_or(Ok(()), Err);
            adapter.notices.extend(
                adapter.flush_tokens.drain(..).map(|token| Notice::AcksFlushed { token, result: result.clone() }),
            );
        }
        adapter.notices.pop_front()
    }
}
