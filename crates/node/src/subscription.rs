//! The two ends of an embedded application's subscription, with a small buffer between them.

use crate::Node;
use crate::inbox::Command;
use listcast_connection::EventQueue;
use listcast_frames::Subscribe;
use listcast_group::{ErrorCode, Event, GroupName, OperationError, Sequence, SubscribeOptions, SubscriberId};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};

const BUFFERED_EVENT_COUNT: usize = 1024;

/// The events of a peer's groups. Dropping it unsubscribes.
///
/// It ends with `taken_over` when another subscription takes over, and with `unavailable` when the node stops or has to
/// be admitted again. To continue without repeats, subscribe with the cursors of the processed messages.
pub struct Subscription {
    state: Arc<SubscriptionState>,
    node: Node,
}

/// The event loop's end of a [`Subscription`].
pub(crate) struct SubscriptionQueue(Arc<SubscriptionState>);

#[derive(Default)]
pub(crate) struct SubscriptionState {
    pub(crate) id: OnceLock<SubscriberId>,
    buffer: Mutex<Buffer>,
}

#[derive(Default)]
struct Buffer {
    events: VecDeque<Event>,
    end_error: Option<OperationError>,
    application_waker: Option<Waker>,
    /// Whether the buffer has been full, and not half empty since.
    is_blocked: bool,
}

impl Node {
    /// Subscribes to all of this peer's groups. A second subscription is refused unless `options.takeover` is set.
    pub async fn subscribe(&self, options: SubscribeOptions) -> Result<Subscription, OperationError> {
        self.subscribe_prefix("", options).await
    }

    /// Subscribes to the groups whose names start with `prefix`. Only a subscription whose prefix overlaps conflicts with it.
    pub async fn subscribe_prefix(
        &self,
        prefix: &str,
        options: SubscribeOptions,
    ) -> Result<Subscription, OperationError> {
        let SubscribeOptions { cursors, takeover } = options;
        let options = Box::new(Subscribe { prefix: prefix.into(), cursors, takeover, ..Subscribe::default() });
        // It exists before the call, so that cancelling the call unsubscribes too.
        let subscription = Subscription { state: Arc::default(), node: self.clone() };
        self.call(|reply| Command::Subscribe(options, SubscriptionQueue(subscription.state.clone()), reply)).await?;
        Ok(subscription)
    }
}

impl Subscription {
    /// Returns the next event, or why the subscription has ended. Cancel safe.
    pub async fn recv(&mut self) -> Result<Event, OperationError> {
        let mut next_event = None;
        std::future::poll_fn(|context| self.poll_events(context, 1, |event| next_event = Some(event))).await?;
        Ok(next_event.expect("a successful poll passes an event"))
    }

    /// Appends 1 to `limit` events to `buffer` and returns their number, or why the subscription has ended.
    /// Cancel safe.
    pub async fn recv_many(&mut self, buffer: &mut Vec<Event>, limit: usize) -> Result<usize, OperationError> {
        std::future::poll_fn(|context| self.poll_events(context, limit.max(1), |event| buffer.push(event))).await
    }

    /// Passes up to `limit` events to the application, and acknowledges the membership events among them.
    fn poll_events(
        &self,
        context: &Context,
        limit: usize,
        mut accept: impl FnMut(Event),
    ) -> Poll<Result<usize, OperationError>> {
        let buffer = &mut *self.state.buffer.lock();
        let event_count = limit.min(buffer.events.len());
        for event in buffer.events.drain(..event_count) {
            if let Event::Joined { group, event_id, .. } | Event::Left { group, event_id, .. } = &event {
                self.node.record_ack(group, 0, *event_id);
            } else if event == Event::LongAbsence {
                self.node.push_command(Command::AckAbsence(self.state.clone()));
            }
            accept(event);
        }
        // A deletion may have emptied a blocked buffer.
        if buffer.events.len() <= BUFFERED_EVENT_COUNT / 2 && std::mem::take(&mut buffer.is_blocked) {
            self.node.wake_event_loop();
        }
        if event_count == 0 {
            buffer.application_waker = Some(context.waker().clone());
            return buffer.end_error.clone().map_or(Poll::Pending, |error| Poll::Ready(Err(error)));
        }
        Poll::Ready(Ok(event_count))
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.node.push_command(Command::Unsubscribe(self.state.clone()));
    }
}

impl SubscriptionQueue {
    pub(crate) fn set_id(&self, id: SubscriberId) {
        self.0.id.get_or_init(|| id);
    }

    fn update_buffer(&self, update: impl FnOnce(&mut Buffer)) {
        let mut buffer = self.0.buffer.lock();
        update(&mut buffer);
        let waker = buffer.application_waker.take();
        drop(buffer);
        waker.into_iter().for_each(Waker::wake);
    }
}

impl EventQueue for SubscriptionQueue {
    fn has_room(&self) -> bool {
        !self.0.buffer.lock().is_blocked
    }

    fn push_event(&mut self, event: Event) {
        self.update_buffer(|buffer| {
            buffer.events.push_back(event);
            buffer.is_blocked = buffer.events.len() >= BUFFERED_EVENT_COUNT;
        });
    }

    fn erase_payloads(
        &mut self,
        name: &GroupName,
        sequences: &[Sequence],
        outdated_sequence: Sequence,
    ) -> Option<Sequence> {
        let mut first_dropped = None;
        self.0.buffer.lock().events.retain_mut(|event| match event {
            Event::Message { group, sequence, payload, is_deleted, .. } if group == name => {
                if sequences.binary_search(sequence).is_ok() {
                    (*payload, *is_deleted) = (Default::default(), true);
                } else if *sequence <= outdated_sequence && !*is_deleted {
                    first_dropped.get_or_insert(*sequence);
                }
                first_dropped.is_none()
            }
            Event::Gap { group, .. } | Event::Joined { group, .. } | Event::Left { group, .. } => {
                group != name || first_dropped.is_none()
            }
            _ => true,
        });
        first_dropped
    }

    fn end_with(self: Box<Self>, error: OperationError) {
        self.update_buffer(|buffer| {
            // After a takeover, the buffered events belong to the new subscription.
            if error.code == ErrorCode::TakenOver {
                buffer.events.clear();
            }
            buffer.end_error = Some(error);
        });
    }
}

impl Drop for SubscriptionQueue {
    fn drop(&mut self) {
        self.update_buffer(|buffer| _ = buffer.end_error.get_or_insert_with(crate::inbox::create_stopped_error));
    }
}
