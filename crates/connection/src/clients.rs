//! The output buffers of the connections and of the embedded application, into which the sessions write.

use crate::connection::Connection;
use crate::requests::LOCAL_ID;
use crate::{ConnectionId, Dispatcher, Stream};
use listcast_frames::{MessageItem, Reply, ServerItem};
use listcast_group::{Event, EventRef, EventSink, GroupName, OperationError, Sequence};
use listcast_session::{Adapter, Output};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::mem;

/// While this much of a connection's output is unwritten, it takes no event. It is small, because groups take turns
/// only in front of it.
const MAX_EVENT_BYTES: usize = 128 << 10;

pub(crate) type ConnectionQueue = SmallVec<[ConnectionId; 4]>;

/// The buffer of an embedded application's subscription.
pub trait EventQueue: Send + Sync {
    /// Returns whether the queue takes an event. After `false`, the queue wakes the driver when it has room again.
    fn has_room(&self) -> bool;
    /// Appends an event, after [`Self::has_room`].
    fn push_event(&mut self, event: Event);
    /// See [`EventSink::erase_payloads`].
    fn erase_payloads(
        &mut self,
        group: &GroupName,
        sequences: &[Sequence],
        outdated_sequence: Sequence,
    ) -> Option<Sequence>;
    /// Ends the subscription.
    fn end_with(self: Box<Self>, error: OperationError);
}

pub(crate) struct Clients<S> {
    pub connections: FxHashMap<ConnectionId, Connection<S>>,
    /// The connections that may have output.
    pub output_queue: ConnectionQueue,
    /// The subscriptions of the embedded application.
    pub local_queues: FxHashMap<ConnectionId, Box<dyn EventQueue>>,
    /// The result of the embedded application's next flush, which is its only way to learn of a refused or lost ack.
    pub local_ack_error: Option<OperationError>,
}

impl<S> Default for Clients<S> {
    fn default() -> Self {
        let (connections, output_queue, local_queues, local_ack_error) = Default::default();
        Self { connections, output_queue, local_queues, local_ack_error }
    }
}

impl<S> Clients<S> {
    /// Returns the connection that a command was read from.
    #[inline]
    pub fn get_connection(&mut self, id: ConnectionId) -> &mut Connection<S> {
        self.connections.get_mut(&id).expect("the command was read from this connection")
    }

    /// Returns a connection for a change after which it may have output.
    #[inline]
    pub fn modify_connection(&mut self, id: ConnectionId) -> Option<&mut Connection<S>> {
        let connection = self.connections.get_mut(&id)?;
        if !mem::replace(&mut connection.is_queued_for_output, true) {
            self.output_queue.push(id);
        }
        Some(connection)
    }

    fn write_local_output(&mut self, id: ConnectionId, output: Output) {
        match output {
            Output::Unsubscribed(error) => {
                self.local_queues.remove(&id).into_iter().for_each(|queue| queue.end_with(error.clone()))
            }
            Output::LongAbsence => {
                self.local_queues.get_mut(&id).into_iter().for_each(|queue| queue.push_event(Event::LongAbsence))
            }
            Output::AckRefused(_, _, error) if id == LOCAL_ID => {
                tracing::warn!(%error, "an ack was refused");
                self.local_ack_error = Some(error);
            }
            Output::AckRefused(..) | Output::Subscribed(_) | Output::Release(_) => {}
        }
    }
}

fn has_event_room<S>(Connection { writer, .. }: &Connection<S>) -> bool {
    writer.get_pending_bytes() < MAX_EVENT_BYTES && !writer.is_closed()
}

impl<S> Adapter for Clients<S> {
    fn has_room(&self, id: ConnectionId) -> bool {
        match self.connections.get(&id) {
            Some(connection) => has_event_room(connection),
            None => self.local_queues.get(&id).is_some_and(|queue| queue.has_room()),
        }
    }

    #[inline]
    fn write_event(&mut self, id: ConnectionId, event: EventRef<'_>) -> bool {
        let Some(connection) = self.modify_connection(id) else {
            let Some(queue) = self.local_queues.get_mut(&id).filter(|queue| queue.has_room()) else { return false };
            event.to_event().into_iter().for_each(|event| queue.push_event(event));
            return true;
        };
        if !has_event_room(connection) {
            return false;
        }
        let item = match event {
            EventRef::Message { group, sequence, sender, key, payload, saved_at_ms, is_deleted } => {
                connection.writer.push_message(&MessageItem {
                    group,
                    sequence,
                    sender,
                    key,
                    payload,
                    saved_at_ms,
                    is_deleted,
                });
                return true;
            }
            EventRef::LeftConfirmed { group, event_id } => {
                group.parse().ok().map(|group| ServerItem::LeftConfirmed { group, event_id })
            }
            event => event.to_event().map(ServerItem::Event),
        };
        item.into_iter().for_each(|item| connection.writer.push_item(item));
        true
    }

    fn write_output(&mut self, id: ConnectionId, output: Output) {
        let Some(connection) = self.modify_connection(id) else { return self.write_local_output(id, output) };
        connection.writer.push_item(match output {
            Output::Subscribed(start_id) => {
                connection.subscription_id = mem::take(&mut connection.next_subscription_id);
                ServerItem::Result { id: connection.subscription_id.clone(), reply: Reply::Subscribed { start_id } }
            }
            Output::Unsubscribed(error) => ServerItem::Error { id: mem::take(&mut connection.subscription_id), error },
            Output::LongAbsence => ServerItem::Event(Event::LongAbsence),
            Output::Release(group) => ServerItem::Release { group },
            Output::AckRefused(group, sequence, error) => ServerItem::AckError { group, sequence, error },
        });
    }
}

impl<S: Stream> EventSink for Dispatcher<S> {
    #[inline]
    fn push_event(&mut self, _: ConnectionId, event: EventRef<'_>) -> bool {
        self.sessions.push_event(&mut self.clients, event)
    }

    /// A connection's events are encoded, and count as sent.
    fn erase_payloads(
        &mut self,
        group: &GroupName,
        sequences: &[Sequence],
        outdated_sequence: Sequence,
    ) -> Option<Sequence> {
        let queues = self.clients.local_queues.values_mut();
        queues.filter_map(|queue| queue.erase_payloads(group, sequences, outdated_sequence)).min()
    }

    fn is_falling_behind(&self) -> bool {
        self.sessions.is_falling_behind()
    }

    fn is_group_falling_behind(&self, group: &GroupName) -> bool {
        self.sessions.is_group_falling_behind(group)
    }

    fn accepts_other_groups(&self) -> bool {
        self.sessions.accepts_other_groups()
    }

    fn expedite_group(&mut self, group: &GroupName) {
        self.sessions.expedite_group(group);
    }

    fn find_holder(&self, group: &GroupName) -> Option<ConnectionId> {
        self.sessions.find_holder(group)
    }

    fn is_subscribed(&self, holder: ConnectionId) -> bool {
        self.sessions.is_subscribed(holder)
    }
}
