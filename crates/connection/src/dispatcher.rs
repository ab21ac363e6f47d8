//! Owns the connections, and decides which of them reads or writes next.

use crate::connection::{Connection, Step};
use crate::order::PresenceCheck;
use crate::requests::{LOCAL_ID, Requests};
use crate::subscription::Subscribers;
use crate::usage::Usage;
use crate::window::STALL_TIMEOUT;
use crate::{ConnectionId, Identity, Protocol, Stream, StreamStatistics};
use listcast_group::{ErrorCode, OperationError, SubscriberId};
use listcast_peer::Peer;
use listcast_wire::{PeerId, Time};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::{mem, time::Duration};
use tungstenite::protocol::frame::coding::CloseCode;

const MAX_CONNECTION_COUNT: usize = 4096;
/// At a stop, the peer keeps its roles for at most this time while shared subscribers finish their messages.
const DRAIN_DELAY: Duration = Duration::from_secs(1);
/// The steps of one connection in one turn. A read counts as `READ_STEP_COUNT`.
const TURN_STEP_COUNT: usize = 4096;
const READ_STEP_COUNT: usize = 128;
const LIVENESS_CHECK_INTERVAL: Duration = Duration::from_secs(5);

type ConnectionQueue = SmallVec<[ConnectionId; 4]>;

/// The applications of one peer. One iteration of a driver is:
///
/// 1. [`Self::handle_ready`] for each ready stream, and `Peer::handle_datagram` with this value as the sink.
/// 2. [`Self::flush`], which also flushes the peer.
/// 3. `Peer::poll_transmit` and [`Self::write_streams`].
/// 4. A wait until the earlier of the two `poll_timeout`s.
pub struct Dispatcher<S> {
    pub(crate) connections: FxHashMap<ConnectionId, Connection<S>>,
    pub(crate) subscribers: Subscribers,
    pub(crate) requests: Requests,
    /// The connections that may have input, the paused ones included.
    input_queue: ConnectionQueue,
    output_queue: ConnectionQueue,
    pub(crate) resume_time: Option<Time>,
    pub(crate) check_time: Option<Time>,
    pub(crate) usage: Usage,
    max_connection_count: usize,
    last_connection_number: u32,
    /// When the peer's drain begins at the latest.
    drain_time: Option<Time>,
    /// The ID of the peer that has stopped last.
    stopped_peer_id: Option<PeerId>,
}

impl<S> Default for Dispatcher<S> {
    fn default() -> Self {
        let (connections, subscribers, requests, input_queue, output_queue, resume_time, check_time) =
            Default::default();
        Self {
            connections,
            subscribers,
            requests,
            input_queue,
            output_queue,
            resume_time,
            check_time,
            usage: Usage::default(),
            max_connection_count: MAX_CONNECTION_COUNT,
            last_connection_number: 0,
            drain_time: None,
            stopped_peer_id: None,
        }
    }
}

impl<S: Stream> Dispatcher<S> {
    /// Returns an ID for [`Self::add_connection`] or [`Self::subscribe_locally`]. It is never 0.
    pub fn allocate_id(&mut self) -> ConnectionId {
        loop {
            self.last_connection_number = self.last_connection_number.checked_add(1).unwrap_or(1);
            if !self.connections.contains_key(&SubscriberId(self.last_connection_number)) {
                return SubscriberId(self.last_connection_number);
            }
        }
    }

    /// Lowers the limit of the number of connections to `count`.
    pub fn limit_connections(&mut self, count: usize) {
        self.max_connection_count = MAX_CONNECTION_COUNT.min(count);
    }

    /// Adds a stream whose WebSocket handshake is complete. `input` holds the bytes that were read past the handshake.
    pub fn add_connection(
        &mut self,
        now: Time,
        id: ConnectionId,
        stream: S,
        protocol: Protocol,
        identity: impl Into<Identity>,
        input: &[u8],
    ) {
        let mut connection =
            Connection::new(now, stream, protocol, identity.into(), PresenceCheck::new(now, &self.requests.changes));
        connection.reader.prepare_buffer(0).extend_from_slice(input);
        let role = connection.identity.role;
        let limit = role.get_connection_limit(self.max_connection_count);
        if self.connections.len() >= limit {
            connection.begin_close(now, CloseCode::Again, &format!("the node has {limit} connections"));
            connection.write_stream(now);
            return;
        }
        tracing::debug!(?protocol, ?role, "opened a WebSocket connection");
        self.connections.insert(id, connection);
        self.check_time.get_or_insert(now + LIVENESS_CHECK_INTERVAL);
        self.handle_ready(id);
    }

    /// Returns the stream of a connection that has not ended.
    pub fn get_stream(&mut self, id: ConnectionId) -> Option<&mut S> {
        Some(&mut self.connections.get_mut(&id)?.stream)
    }

    /// Notes that a stream may have input or room for output.
    pub fn handle_ready(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(&id)
            && !mem::replace(&mut connection.is_queued_for_input, true)
        {
            self.input_queue.push(id);
        }
    }

    /// Passes the connections' commands to `peer`, flushes it, and buffers its events and results.
    pub fn flush(&mut self, peer: &mut Peer, now: Time) {
        self.resume_time = None;
        self.apply_handover_record(peer, now);
        self.repeat_local_acks(peer, now);
        if !self.input_queue.is_empty() {
            for id in mem::take(&mut self.input_queue) {
                if let Some(resume_time) = self.read_commands(peer, now, id) {
                    self.resume_time = Some(self.resume_time.map_or(resume_time, |time| time.min(resume_time)));
                    self.handle_ready(id);
                }
                self.update_usage(now, id);
            }
        }
        if self.check_time.is_some_and(|time| time <= now) {
            self.check_connections(peer, now);
        }
        self.cancel_abandoned_waits(peer, now);
        if self.subscribers.is_draining {
            self.advance_drain(peer, now);
        }
        self.update_absence_notice(peer, now);
        self.resume_subscribers(peer);
        if self.subscribers.sharing.is_some() {
            self.advance_sharing(peer, now);
        }
        let has_successor = !self.subscribers.is_draining
            && self.subscribers.sharing.as_ref().is_some_and(|sharing| sharing.has_active_worker());
        self.subscribers.reservations.end_overdue(peer, now, has_successor);
        peer.flush(now, self);
        self.subscribers.update_lag(now);
        // A local shard's notice arrives in the flush.
        self.update_absence_notice(peer, now);
        self.collect_results(peer, now);
    }

    /// Writes the buffered output, with one system call for each connection that has some.
    pub fn write_streams(&mut self, now: Time) {
        while let Some(id) = self.output_queue.pop() {
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            connection.is_queued_for_output = false;
            let (was_output_full, output_offset) = (connection.is_output_full(), connection.written_byte_count);
            if connection.write_stream(now) && connection.is_queued_for_input {
                self.resume_time = Some(now);
                if was_output_full {
                    connection.input_time = now;
                }
            }
            if connection.written_byte_count > output_offset {
                connection.presence.record_write(&self.requests.changes, output_offset);
            }
            if !connection.is_finished() {
                self.update_usage(now, id);
            } else if self.subscribers.find_index(id).is_some() {
                // Its close frame has not had its turn, and ending the subscription needs the peer.
                connection.drop_client(now);
                self.check_time = Some(now);
            } else {
                self.remove_connection(now, id);
            }
        }
        if self.can_resume_subscriber() {
            self.resume_time = Some(now);
        }
    }

    /// Returns when [`Self::flush`] must run next.
    pub fn poll_timeout(&self) -> Option<Time> {
        let sharing = self.subscribers.sharing.as_ref();
        let sharing_time =
            sharing.and_then(|sharing| sharing.poll_timeout().into_iter().chain(self.get_group_resume_time()).min());
        let (reservation_time, wait_time) =
            (self.subscribers.reservations.poll_timeout(), self.requests.wait_check_time);
        [self.resume_time, self.check_time, sharing_time, reservation_time, wait_time, self.drain_time]
            .into_iter()
            .flatten()
            .min()
    }

    /// Begins an orderly stop. The shared subscribers are asked to release their groups, and the peer's drain waits for
    /// their acks, because any of them may get a group after the restart.
    pub fn begin_drain(&mut self, now: Time) {
        (self.subscribers.is_draining, self.drain_time) = (true, Some(now + DRAIN_DELAY));
        self.request_all_releases(now);
    }

    #[cold]
    fn advance_drain(&mut self, peer: &mut Peer, now: Time) {
        let are_acks_expected = self.subscribers.sharing.as_ref().is_some_and(|sharing| sharing.awaits_release());
        if self.drain_time.take_if(|time| !are_acks_expected || *time <= now).is_some() {
            peer.begin_drain(now);
        }
        peer.set_acks_expected(are_acks_expected);
    }

    /// Ends everything that waits for a peer which has stopped. The connections may go on with its replacement.
    pub fn handle_peer_stopped(&mut self, peer: &Peer, now: Time) {
        self.create_handover_record(peer, now);
        self.end_subscriptions(OperationError::refused(ErrorCode::Unavailable, "the node stopped or restarted"));
        self.interrupt_requests(now);
        self.requests.local_acks.handle_peer_stopped(peer, &mut self.requests.refused_acks);
        self.requests.refused_acks.remove_covered_acks(peer, LOCAL_ID);
        self.connections.keys().for_each(|&id| self.requests.refused_acks.remove_covered_acks(peer, id));
        self.stopped_peer_id = Some(peer.peer_id());
        if peer.has_unsaved_acks() {
            self.report_lost_acks();
            self.close_connections(now, peer.peer_id(), true, |connection| connection.has_unflushed_acks);
        }
        // An image of the founder rejoins the real cluster, whose ID its clients must check before they acknowledge.
        let has_forked =
            peer.needs_restart() && peer.get_directory().is_some_and(|directory| directory.final_id().is_none());
        self.close_connections(now, peer.peer_id(), false, |connection| has_forked || connection.is_interrupted);
        self.write_streams(now);
    }

    /// Follows [`Self::handle_peer_stopped`], and sends each connection a close frame. Returns whether all output is written; otherwise, call it again.
    pub fn shut_down(&mut self, now: Time) -> bool {
        if let Some(peer_id) = self.stopped_peer_id {
            self.close_connections(now, peer_id, false, |_| true);
        }
        self.write_streams(now);
        self.connections.values().all(|connection| connection.writer.get_pending_bytes() == 0)
    }

    /// Returns the counters.
    pub fn statistics(&self) -> StreamStatistics {
        StreamStatistics {
            events_total: self.subscribers.event_count,
            connections: self.connections.len() as u64,
            subscribers: self.subscribers.list.len() as u64,
        }
    }

    /// Returns a connection for a change after which it may have output.
    pub(crate) fn modify_connection(&mut self, id: ConnectionId) -> Option<&mut Connection<S>> {
        let connection = self.connections.get_mut(&id)?;
        if !mem::replace(&mut connection.is_queued_for_output, true) {
            self.output_queue.push(id);
        }
        Some(connection)
    }

    /// Gives one connection a turn. Returns when it needs the next one, unless its stream will report that.
    #[inline(never)]
    fn read_commands(&mut self, peer: &mut Peer, now: Time, id: ConnectionId) -> Option<Time> {
        let (local_id, read_ahead_bytes) = (peer.peer_id(), self.get_read_ahead_bytes());
        // The first waiting command is tried once per turn.
        let (mut step_count, mut is_blocked) = (0, false);
        while step_count < TURN_STEP_COUNT {
            step_count += 1;
            let connection = self.modify_connection(id)?;
            connection.is_queued_for_input = false;
            if !is_blocked && let Some((command_id, command)) = connection.waiting_commands.pop_front() {
                connection.has_input_backlog = true;
                is_blocked = !self.dispatch_command(peer, now, id, command_id, command);
                continue;
            }
            if !is_blocked && mem::take(&mut connection.waiting_commands.has_close_frame) {
                self.handle_close_frame(peer, now, id);
                continue;
            }
            if !connection.can_read(read_ahead_bytes) {
                // A client that reads nothing is the cause of this pause, so its heartbeat's timeout keeps running.
                if !connection.is_output_full() {
                    connection.input_time = now;
                }
                connection.report_liveness(now);
                return Some(get_retry_time(now, connection));
            }
            match connection.advance_input(now, local_id, read_ahead_bytes) {
                Step::Command(command_id, command) if connection.waiting_commands.can_overtake(&command) => {
                    is_blocked |= !self.dispatch_command(peer, now, id, command_id, command);
                }
                Step::Command(command_id, command) => connection.waiting_commands.push_back(command_id, command),
                Step::Close => connection.waiting_commands.has_close_frame = true,
                Step::Pong(ping_number) => self.confirm_leaves(peer, now, id, ping_number),
                Step::Continue => {}
                Step::Read => {
                    step_count += READ_STEP_COUNT;
                    self.update_usage(now, id);
                }
                Step::Idle => return is_blocked.then(|| get_retry_time(now, connection)),
                Step::Ended => {
                    self.disconnect_subscriber(peer, now, id);
                    self.remove_connection(now, id);
                }
            }
        }
        Some(now)
    }

    fn remove_connection(&mut self, now: Time, id: ConnectionId) {
        let Some(connection) = self.connections.remove(&id) else { return };
        self.requests.busy_connection_count -= usize::from(!connection.window.is_empty());
        self.usage.replace_part(connection.usage, Usage::default());
        self.requests.abandon_waits(now, connection.wait_tokens);
        self.requests.refused_acks.remove_source(id);
    }

    fn find_connections(&mut self, mut predicate: impl FnMut(&mut Connection<S>) -> bool) -> ConnectionQueue {
        self.connections.iter_mut().filter_map(|(&id, connection)| predicate(connection).then_some(id)).collect()
    }

    /// Closes with 1001 only those that have no unsaved ack, and no unread one.
    fn close_connections(
        &mut self,
        now: Time,
        local_id: PeerId,
        has_unsaved_acks: bool,
        predicate: impl Fn(&Connection<S>) -> bool,
    ) {
        for id in self.find_connections(|connection| !connection.writer.is_closed() && predicate(connection)) {
            let has_refused_ack = self.requests.refused_acks.find_error(id).is_some();
            let Some(connection) = self.modify_connection(id) else { continue };
            if has_refused_ack
                || (has_unsaved_acks && connection.has_unflushed_acks)
                || connection.discard_commands(now, local_id)
            {
                connection.begin_close(now, CloseCode::Error, "acks may be unsaved: the node stops or restarts");
            } else {
                connection.begin_close(now, CloseCode::Away, "the node stops or restarts");
            }
        }
    }

    #[inline(never)]
    fn check_connections(&mut self, peer: &mut Peer, now: Time) {
        // A draining node still answers the earlier requests, and closes the connections when it has stopped.
        if !peer.get_roles().is_draining {
            let has_unsaved_acks = peer.has_unsaved_acks();
            self.close_connections(now, peer.peer_id(), has_unsaved_acks, |connection| connection.is_interrupted);
        }
        let read_ahead_bytes = self.get_read_ahead_bytes();
        for connection in self.connections.values_mut().filter(|connection| !connection.can_read(read_ahead_bytes)) {
            if connection.stream.poll_state().has_ended {
                connection.handle_client_gone(now);
            }
        }
        for id in self
            .find_connections(|connection| connection.has_expired(now, read_ahead_bytes) || connection.stream.is_dead())
        {
            tracing::info!("closing an API connection whose client does not answer");
            self.disconnect_subscriber(peer, now, id);
            self.remove_connection(now, id);
        }
        let latest_time = now + LIVENESS_CHECK_INTERVAL;
        let deadlines = self.connections.values().map(|connection| connection.get_deadline().unwrap_or(latest_time));
        self.check_time = deadlines.min().map(|deadline| deadline.min(latest_time));
    }
}

/// Returns a multiple of the interval, so that other wake-ups do not move the driver's timer, unless a probe is due earlier.
fn get_retry_time<S>(now: Time, connection: &Connection<S>) -> Time {
    let retry_time = Time((now.0 + 1).next_multiple_of(STALL_TIMEOUT.as_micros() as u64));
    connection.presence.get_poll_time(now).map_or(retry_time, |time| time.min(retry_time))
}
