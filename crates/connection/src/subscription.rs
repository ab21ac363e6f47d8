//! The subscribers, and the sink through which the member writes their events.

use crate::absence::AbsenceNotice;
use crate::lag::LagDetector;
use crate::reservations::Reservations;
use crate::sharing::{SHARED_ID, Sharing};
use crate::writer::CommandId;
use crate::{ConnectionId, Dispatcher, HandoverRecord, Protocol, Stream};
use listcast_frames::{MessageItem, Reply, ServerItem, compute_event_cost, get_event_cost};
use listcast_group::{ErrorCode, Event, EventRef, EventSink, GroupName, OperationError, SessionId, SubscribeOptions};
use listcast_peer::Peer;
use listcast_wire::Time;
use smallvec::SmallVec;

/// While this much of a connection's output is unwritten, it takes no event. It is small, because groups take turns
/// only in front of it.
const MAX_EVENT_BYTES: usize = 128 << 10;

/// The buffer of an embedded application's subscription.
pub trait EventQueue: Send + Sync {
    /// Returns whether the queue takes an event. After `false`, the queue wakes the driver when it has room again.
    fn has_room(&self) -> bool;
    /// Appends an event, after [`Self::has_room`].
    fn push_event(&mut self, event: Event);
    /// Ends the subscription.
    fn end_with(self: Box<Self>, error: OperationError);
}

pub(crate) struct Subscriber {
    id: ConnectionId,
    /// The remaining credit, which the last event may have made negative.
    credit: i64,
    /// Whether the member has an event that did not fit.
    is_blocked: bool,
    /// `None` for a connection.
    queue: Option<Box<dyn EventQueue>>,
    command_id: CommandId,
    /// The `subscriber_id` with which a client replaces its own dead connection.
    client_id: Option<u64>,
    /// Orders the starts of resumed subscriptions. A new one has none.
    pub start_id: Option<SessionId>,
}

impl Subscriber {
    pub fn for_connection(
        id: ConnectionId,
        command_id: CommandId,
        client_id: Option<u64>,
        credit: Option<u64>,
    ) -> Self {
        let credit = credit.and_then(|credit| credit.try_into().ok()).unwrap_or(i64::MAX);
        Self { id, credit, is_blocked: false, queue: None, command_id, client_id, start_id: None }
    }

    /// One without a `subscriber_id` continues no earlier subscription, so it has no reason to wait for its credit.
    fn takes_groups(&self) -> bool {
        self.credit > 0 || self.client_id.is_none()
    }
}

#[derive(Default)]
pub(crate) struct Subscribers {
    pub list: SmallVec<[Subscriber; 1]>,
    pub event_count: u64,
    pub lag: LagDetector,
    pub absence_notice: Option<AbsenceNotice>,
    /// `Some` while the subscribers are shared ones.
    pub sharing: Option<Box<Sharing>>,
    pub reservations: Reservations,
    /// Whether the last subscription was shared, so that its unsaved acks belong in a handover record.
    pub was_last_shared: bool,
    /// The record of the previous peer, until this one serves.
    pub handover_record: Option<Box<HandoverRecord>>,
    /// Whether the node stops, so that no shared subscriber gets another group.
    pub is_draining: bool,
}

impl Subscribers {
    pub fn update_lag(&mut self, now: Time) {
        self.lag.update_state(now, self.list.iter().any(|subscriber| subscriber.is_blocked));
    }

    pub fn add_credit(&mut self, id: ConnectionId, byte_count: u64) {
        if let Some(index) = self.find_index(id) {
            self.list[index].credit = self.list[index].credit.saturating_add_unsigned(byte_count);
        }
    }

    pub fn takes_groups(&self, id: ConnectionId) -> bool {
        self.find_index(id).is_some_and(|index| self.list[index].takes_groups())
    }

    /// Keeps the groups of the subscriber at `index` for its return, if it is shared and has a `subscriber_id`.
    pub fn reserve_groups(&mut self, now: Time, index: usize) {
        if let Some((client_id, sharing)) = self.list[index].client_id.zip(self.sharing.as_ref()) {
            self.reservations.reserve_groups(now, client_id, sharing.list_groups(self.list[index].id));
        }
    }

    pub fn have_all_started_before(&self, start_id: SessionId) -> bool {
        self.list.iter().all(|subscriber| subscriber.start_id.is_some_and(|other_id| other_id < start_id))
    }

    pub fn has_other_than(&self, id: ConnectionId) -> bool {
        self.list.iter().any(|subscriber| subscriber.id != id)
    }

    pub fn find_index(&self, id: ConnectionId) -> Option<usize> {
        self.list.iter().position(|subscriber| subscriber.id == id)
    }
}

impl<S: Stream> Dispatcher<S> {
    /// Starts an embedded application's subscription.
    pub fn subscribe_locally(
        &mut self,
        peer: &mut Peer,
        now: Time,
        id: ConnectionId,
        queue: Box<dyn EventQueue>,
        options: SubscribeOptions,
    ) -> Result<(), OperationError> {
        let subscriber =
            Subscriber { queue: Some(queue), ..Subscriber::for_connection(id, CommandId::default(), None, None) };
        self.subscribe(peer, now, subscriber, options, false)
    }

    /// Gives the subscribers [`Event::LongAbsence`] if it has become due since they last got it.
    #[inline]
    pub(crate) fn update_absence_notice(&mut self, peer: &mut Peer, now: Time) {
        if !peer.is_absence_notice_due() {
            self.subscribers.absence_notice = None;
        } else if let Some(retention) = peer.get_directory().map(|directory| directory.settings().retention)
            && !self.subscribers.list.is_empty()
            && peer.get_absence_state().needs_event(now, retention)
        {
            self.start_absence_notice(peer, now);
        }
    }

    fn start_absence_notice(&mut self, peer: &mut Peer, now: Time) {
        peer.get_absence_state().record_event(now);
        self.subscribers.absence_notice = Some(AbsenceNotice::default());
        (0..self.subscribers.list.len()).for_each(|index| self.write_absence_notice(index));
    }

    fn write_absence_notice(&mut self, index: usize) {
        let Subscriber { id, ref mut queue, ref mut credit, .. } = self.subscribers.list[index];
        *credit -= get_event_cost(&Event::LongAbsence) as i64;
        if let Some(queue) = queue {
            queue.push_event(Event::LongAbsence);
        } else if let Some(connection) = self.modify_connection(id) {
            connection.writer.push_item(ServerItem::Event(Event::LongAbsence));
        }
    }

    /// Ends the subscription of `id`, if it has one. Events that were not acknowledged come again in the next one.
    pub fn unsubscribe(&mut self, peer: &mut Peer, id: ConnectionId) {
        if let Some(index) = self.subscribers.find_index(id) {
            self.subscribers.list.remove(index);
            match &mut self.subscribers.sharing {
                Some(sharing) if !self.subscribers.list.is_empty() => sharing.remove_worker(peer, id),
                sharing => peer.remove_subscriber(sharing.take().map_or(id, |_| SHARED_ID)),
            }
        }
    }

    /// Ends the subscription of a connection that has broken. A shared subscriber with an ID may return for its groups.
    pub(crate) fn disconnect_subscriber(&mut self, peer: &mut Peer, now: Time, id: ConnectionId) {
        if let Some(index) = self.subscribers.find_index(id) {
            self.subscribers.reserve_groups(now, index);
        }
        self.unsubscribe(peer, id);
    }

    /// Acknowledges each `left` that a client of `listcast.binary.v1` has read before the ping `ping_number`.
    pub(crate) fn confirm_leaves(&mut self, peer: &mut Peer, now: Time, id: ConnectionId, ping_number: u64) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        for (group, (event_id, _)) in connection.unconfirmed_leaves.extract_if(|_, (_, number)| *number <= ping_number)
        {
            connection.has_unflushed_acks = true;
            peer.record_ack(now, id, &group, 0, event_id);
        }
    }

    /// Also answers the command of a connection, if it succeeds.
    pub(crate) fn subscribe(
        &mut self,
        peer: &mut Peer,
        now: Time,
        subscriber: Subscriber,
        mut options: SubscribeOptions,
        is_shared: bool,
    ) -> Result<(), OperationError> {
        // The failure of an earlier subscription of this connection must not end the new one.
        self.collect_notices(peer, now);
        let read_positions = if is_shared { std::mem::take(&mut options.cursors) } else { Vec::new() };
        let is_same_client = |other: &Subscriber| other.client_id.is_some() && other.client_id == subscriber.client_id;
        let (id, own_previous_id) =
            (subscriber.id, self.subscribers.list.iter().find(|other| is_same_client(other)).map(|other| other.id));
        // A client with a session has abandoned its earlier connections. Behind a proxy, they may still be open.
        let has_session = |id| self.connections.get(&id).is_some_and(|connection| connection.has_session);
        if own_previous_id.is_some_and(|other_id| has_session(id) && other_id.0.wrapping_sub(id.0).cast_signed() > 0) {
            return Err(create_taken_over_error());
        }
        if is_shared && self.subscribers.sharing.is_some() {
            let dead_id = own_previous_id.filter(|previous_id| *previous_id != id);
            if let Some(index) = dead_id.and_then(|previous_id| self.subscribers.find_index(previous_id)) {
                let Subscriber { id: previous_id, ref command_id, .. } = self.subscribers.list[index];
                let command_id = command_id.clone();
                self.disconnect_subscriber(peer, now, previous_id);
                if let Some(connection) = self.modify_connection(previous_id) {
                    connection.writer.push_answer(command_id, Err(create_taken_over_error()));
                }
            }
            if subscriber.client_id.is_some() {
                // The connection's worker keeps its groups until it has released them.
                self.subscribers.list.retain(|previous| previous.id != id);
            } else {
                self.unsubscribe(peer, id);
            }
        }
        if !is_shared || self.subscribers.sharing.is_none() {
            options.takeover |= own_previous_id.is_some() && self.subscribers.list.len() == 1;
            peer.add_subscriber(now, if is_shared { SHARED_ID } else { id }, options)?;
            // A connection that replaces its own subscription gets no error for the previous one.
            self.subscribers.list.retain(|previous| previous.id != id);
            self.end_subscriptions(create_taken_over_error());
        }
        if let Some(connection) = self.modify_connection(subscriber.id) {
            connection.writer.push_answer(subscriber.command_id.clone(), Ok(Reply::Done));
        }
        self.subscribers.was_last_shared = is_shared;
        if is_shared {
            peer.add_read_positions(id, read_positions);
            self.add_worker(peer, now, id, subscriber.client_id, subscriber.takes_groups());
            peer.resume_subscriber(SHARED_ID);
        } else {
            self.subscribers.reservations.clear_groups();
        }
        self.subscribers.list.push(subscriber);
        match self.subscribers.list.len() {
            _ if !peer.is_absence_notice_due() => {}
            1 => self.start_absence_notice(peer, now),
            length => self.write_absence_notice(length - 1),
        }
        Ok(())
    }

    /// Ends the subscription of `id` for an invalid cursor. Other shared subscribers get its groups.
    pub(crate) fn fail_subscription(&mut self, peer: &mut Peer, id: ConnectionId, error: OperationError) {
        let Some(index) = self.subscribers.find_index(id) else { return };
        if self.subscribers.sharing.is_none() {
            return self.end_subscriptions(error);
        }
        let command_id = self.subscribers.list[index].command_id.clone();
        self.unsubscribe(peer, id);
        if let Some(connection) = self.modify_connection(id) {
            connection.writer.push_answer(command_id, Err(error));
        }
    }

    /// Tells the subscribers that the member has ended their subscription.
    pub(crate) fn end_subscriptions(&mut self, error: OperationError) {
        self.subscribers.sharing = None;
        for subscriber in std::mem::take(&mut self.subscribers.list) {
            if let Some(queue) = subscriber.queue {
                queue.end_with(error.clone());
            } else if let Some(connection) = self.modify_connection(subscriber.id) {
                connection.writer.push_answer(subscriber.command_id, Err(error.clone()));
            }
        }
    }

    pub(crate) fn has_subscriber_with_room(&self) -> bool {
        self.subscribers.list.iter().any(|subscriber| self.has_room(subscriber))
    }

    pub(crate) fn has_room_for(&self, id: ConnectionId) -> bool {
        self.subscribers.find_index(id).is_some_and(|index| self.has_room(&self.subscribers.list[index]))
    }

    pub(crate) fn can_resume_subscriber(&self) -> bool {
        self.subscribers.list.iter().any(|subscriber| subscriber.is_blocked && self.has_room(subscriber))
    }

    pub(crate) fn resume_subscribers(&mut self, peer: &mut Peer) {
        for index in 0..self.subscribers.list.len() {
            let subscriber = &self.subscribers.list[index];
            if subscriber.is_blocked && self.has_room(subscriber) {
                peer.resume_subscriber(if self.subscribers.sharing.is_some() { SHARED_ID } else { subscriber.id });
                self.subscribers.list[index].is_blocked = false;
            }
        }
    }

    fn has_room(&self, subscriber: &Subscriber) -> bool {
        if let Some(queue) = &subscriber.queue {
            return queue.has_room();
        }
        let writer = self.connections.get(&subscriber.id).map(|next| &next.writer);
        subscriber.credit > 0
            && writer.is_some_and(|writer| writer.get_pending_bytes() < MAX_EVENT_BYTES && !writer.is_closed())
    }

    /// Returns the credit that the event consumes, or `None` if the connection's protocol omits it.
    fn write_event(&mut self, id: ConnectionId, event: EventRef<'_>) -> Option<u64> {
        let connection = self.modify_connection(id)?;
        let writer = &mut connection.writer;
        let (cost, item) = match event {
            EventRef::Message { group, sequence, sender, key, payload } => {
                writer.push_message(&MessageItem { group, sequence, sender, key, payload });
                return Some(compute_event_cost(group, payload));
            }
            EventRef::LeftConfirmed { group, event_id } => {
                (compute_event_cost(group, &[]), ServerItem::LeftConfirmed { group: group.parse().ok()?, event_id })
            }
            event => event.to_event().map(|event| (get_event_cost(&event), ServerItem::Event(event)))?,
        };
        let previous_bytes = writer.get_pending_bytes();
        writer.push_item(item);
        if let (Protocol::BinaryV1, EventRef::Left { group, event_id, .. }) = (writer.get_protocol(), event) {
            connection.ping_count += 1;
            connection.unconfirmed_leaves.insert(group.parse().ok()?, (event_id, connection.ping_count));
            writer.push_ping(&connection.ping_count.to_le_bytes());
        }
        (writer.get_pending_bytes() > previous_bytes).then_some(cost)
    }

    pub(crate) fn push_to_subscriber(&mut self, id: ConnectionId, event: EventRef<'_>) -> bool {
        let Some(index) = self.subscribers.find_index(id) else { return false };
        if !self.has_room(&self.subscribers.list[index]) {
            self.subscribers.list[index].is_blocked = true;
            return false;
        }
        self.subscribers.event_count += 1;
        if let EventRef::Message { group, payload, .. } = event {
            self.subscribers.lag.record_event(compute_event_cost(group, payload) as usize);
        }
        if let Some(notice) = &mut self.subscribers.absence_notice {
            notice.observe_event(event, self.subscribers.list[index].client_id.is_some());
        }
        if let Some(queue) = &mut self.subscribers.list[index].queue {
            event.to_event().into_iter().for_each(|event| queue.push_event(event));
        } else if let Some(cost) = self.write_event(id, event) {
            self.subscribers.list[index].credit -= cost as i64;
        }
        true
    }
}

fn create_taken_over_error() -> OperationError {
    OperationError::refused(ErrorCode::TakenOver, "another subscriber took over")
}

impl<S: Stream> EventSink for Dispatcher<S> {
    fn push_event(&mut self, id: ConnectionId, event: EventRef<'_>) -> bool {
        if self.subscribers.sharing.is_none() {
            return self.push_to_subscriber(id, event);
        }
        let is_written = self.push_shared_event(event);
        if !is_written && !self.has_subscriber_with_room() {
            self.subscribers.list.iter_mut().for_each(|subscriber| subscriber.is_blocked = true);
        }
        is_written
    }

    fn is_falling_behind(&self) -> bool {
        self.subscribers.lag.is_falling_behind()
    }

    fn accepts_other_groups(&self) -> bool {
        self.subscribers.sharing.is_some() && self.has_subscriber_with_room()
    }

    fn find_holder(&self, group: &GroupName) -> Option<ConnectionId> {
        self.subscribers.sharing.as_ref()?.find_holder(group)
    }

    fn is_subscribed(&self, holder: ConnectionId) -> bool {
        self.subscribers.find_index(holder).is_some()
    }
}
