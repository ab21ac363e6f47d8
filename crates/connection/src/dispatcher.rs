//! Owns the connections, and decides which of them reads or writes next.

use crate::clients::{Clients, ConnectionQueue};
use crate::connection::{Connection, Step};
use crate::excess::refuse_excess_sends;
use crate::order::PresenceCheck;
use crate::requests::Requests;
use crate::usage::Usage;
use crate::window::STALL_TIMEOUT;
use crate::{ConnectionId, Identity, Protocol, Stream, StreamStatistics};
use listcast_group::SubscriberId;
use listcast_peer::Peer;
use listcast_session::{HandoverRecord, SessionCounters, Sessions};
use listcast_wire::{PeerId, Time};
use std::{collections::BTreeSet, mem, time::Duration};
use tungstenite::protocol::frame::coding::CloseCode;

const MAX_CONNECTION_COUNT: usize = 4096;
/// The steps of one connection in one turn. A read counts as `READ_STEP_COUNT`.
const TURN_STEP_COUNT: usize = 4096;
const READ_STEP_COUNT: usize = 128;
const LIVENESS_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// The applications of one peer. One iteration of a driver is:
///
/// 1. [`Self::handle_ready`] for each ready stream, and `Peer::handle_datagram` with this value as the sink.
/// 2. [`Self::flush`], which also flushes the peer.
/// 3. `Peer::poll_transmit` and [`Self::write_streams`].
/// 4. A wait until the earlier of the two `poll_timeout`s.
pub struct Dispatcher<S> {
    pub(crate) clients: Clients<S>,
    pub(crate) sessions: Sessions,
    pub(crate) requests: Requests,
    /// The connections that may have input, the paused ones included.
    input_queue: ConnectionQueue,
    pub(crate) resume_time: Option<Time>,
    pub(crate) check_time: Option<Time>,
    pub(crate) usage: Usage,
    max_connection_count: usize,
    last_connection_number: u32,
    /// The ID of the peer that has stopped last.
    stopped_peer_id: Option<PeerId>,
}

impl<S> Default for Dispatcher<S> {
    fn default() -> Self {
        let (clients, sessions, requests, input_queue, resume_time, check_time) = Default::default();
        Self {
            clients,
            sessions,
            requests,
            input_queue,
            resume_time,
            check_time,
            usage: Usage::default(),
            max_connection_count: MAX_CONNECTION_COUNT,
            last_connection_number: 0,
            stopped_peer_id: None,
        }
    }
}

impl<S: Stream> Dispatcher<S> {
    /// Returns an ID for [`Self::add_connection`] or [`Self::subscribe_locally`]. It is never 0.
    pub fn allocate_id(&mut self) -> ConnectionId {
        loop {
            self.last_connection_number = self.last_connection_number.checked_add(1).unwrap_or(1);
            let id = SubscriberId(self.last_connection_number);
            if !self.clients.connections.contains_key(&id) && !self.clients.local_queues.contains_key(&id) {
                return id;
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
        if self.clients.connections.len() >= limit {
            connection.begin_close(now, CloseCode::Again, &format!("the node has {limit} connections"));
            connection.write_stream(now);
            return;
        }
        tracing::debug!(?protocol, ?role, "opened a WebSocket connection");
        self.clients.connections.insert(id, connection);
        self.check_time.get_or_insert(now + LIVENESS_CHECK_INTERVAL);
        self.handle_ready(id);
    }

    /// Returns the stream of a connection that has not ended.
    pub fn get_stream(&mut self, id: ConnectionId) -> Option<&mut S> {
        Some(&mut self.clients.connections.get_mut(&id)?.stream)
    }

    /// Notes that a stream may have input or room for output.
    pub fn handle_ready(&mut self, id: ConnectionId) {
        if let Some(connection) = self.clients.connections.get_mut(&id)
            && !mem::replace(&mut connection.is_queued_for_input, true)
        {
            self.input_queue.push(id);
        }
    }

    /// Passes the connections' commands to `peer`, flushes it, and buffers its events and results.
    pub fn flush(&mut self, peer: &mut Peer, now: Time) {
        self.resume_time = None;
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
        self.poll_due_changes(peer, now);
        self.sessions.prepare_flush(peer, now, &mut self.clients);
        self.report_lost_acks();
        peer.flush(now, self);
        self.sessions.finish_flush(peer, now, &mut self.clients);
        self.collect_results(peer, now);
    }

    /// Writes the buffered output, with one system call for each connection that has some.
    pub fn write_streams(&mut self, now: Time) {
        while let Some(id) = self.clients.output_queue.pop() {
            let Some(connection) = self.clients.connections.get_mut(&id) else { continue };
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
            } else if self.sessions.has_caller(id) {
                // Its close frame has not had its turn, and ending the subscription needs the peer.
                connection.drop_client(now);
                self.check_time = Some(now);
            } else {
                self.remove_connection(now, id);
            }
        }
        if self.sessions.can_resume(&self.clients) {
            self.resume_time = Some(now);
        }
    }

    /// Returns when [`Self::flush`] must run next.
    pub fn poll_timeout(&self) -> Option<Time> {
        [self.resume_time, self.check_time, self.sessions.poll_timeout(&self.clients), self.requests.wait_check_time]
            .into_iter()
            .flatten()
            .chain(self.requests.held_changes.poll_times.get_earliest())
            .min()
    }

    /// See [`Sessions::begin_drain`].
    pub fn begin_drain(&mut self, now: Time) {
        self.sessions.begin_drain(now, &mut self.clients);
    }

    /// See [`Sessions::take_handover_record`].
    pub fn take_handover_record(&mut self) -> Option<HandoverRecord> {
        self.sessions.take_handover_record()
    }

    /// See [`Sessions::restore_handover_record`].
    pub fn restore_handover_record(&mut self, record: HandoverRecord) {
        self.sessions.restore_handover_record(record);
    }

    /// See [`Sessions::replace_session_counters`].
    pub fn replace_session_counters(&mut self, counters: SessionCounters) -> SessionCounters {
        self.sessions.replace_session_counters(counters)
    }

    /// See [`Sessions::take_absence_prefixes`].
    pub fn take_absence_prefixes(&mut self) -> Option<&BTreeSet<String>> {
        self.sessions.take_absence_prefixes()
    }

    /// See [`Sessions::restore_absence_prefixes`].
    pub fn restore_absence_prefixes(&mut self, prefixes: BTreeSet<String>) {
        self.sessions.restore_absence_prefixes(prefixes);
    }

    /// See [`Sessions::check_invariants`].
    pub fn check_invariants(&self) {
        self.sessions.check_invariants();
    }

    /// Ends everything that waits for a peer which has stopped. The connections may go on with its replacement.
    pub fn handle_peer_stopped(&mut self, peer: &mut Peer, now: Time) {
        self.sessions.handle_peer_stopped(peer, &mut self.clients);
        self.interrupt_requests(now);
        self.report_lost_acks();
        self.stopped_peer_id = Some(peer.peer_id());
        // No further peer may follow.
        if self.has_unsaved_acks(peer) {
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
        self.clients.connections.values().all(|connection| connection.writer.get_pending_bytes() == 0)
    }

    /// Returns the counters.
    pub fn statistics(&self) -> StreamStatistics {
        let statistics = self.sessions.get_statistics();
        StreamStatistics {
            events_total: statistics.event_count,
            connections: self.clients.connections.len() as u64,
            subscribers: statistics.subscriber_count as u64,
        }
    }

    fn has_unsaved_acks(&self, peer: &Peer) -> bool {
        peer.has_unsaved_acks() || self.sessions.has_waiting_acks()
    }

    /// Gives one connection a turn. Returns when it needs the next one, unless its stream will report that.
    #[inline(never)]
    fn read_commands(&mut self, peer: &mut Peer, now: Time, id: ConnectionId) -> Option<Time> {
        let (local_id, read_ahead_bytes) = (peer.peer_id(), self.get_read_ahead_bytes());
        // The first waiting command is tried once per turn.
        let (mut step_count, mut is_blocked) = (0, false);
        while step_count < TURN_STEP_COUNT {
            step_count += 1;
            let connection = self.clients.modify_connection(id)?;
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
            if connection.excess_refusal.is_some() {
                refuse_excess_sends(peer, now, &self.requests, id, connection);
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
                Step::Continue => {}
                Step::Read => {
                    step_count += READ_STEP_COUNT;
                    self.update_usage(now, id);
                }
                Step::Idle => return is_blocked.then(|| get_retry_time(now, connection)),
                Step::Ended => {
                    self.sessions.handle_disconnect(peer, id);
                    self.remove_connection(now, id);
                }
            }
        }
        Some(now)
    }

    pub(crate) fn remove_connection(&mut self, now: Time, id: ConnectionId) {
        let Some(connection) = self.clients.connections.remove(&id) else { return };
        self.requests.busy_connection_count -= usize::from(!connection.window.is_empty());
        self.usage.replace_part(connection.usage, Usage::default());
        self.requests.abandon_waits(now, connection.wait_tokens);
    }

    pub(crate) fn find_connections(
        &mut self,
        mut predicate: impl FnMut(&mut Connection<S>) -> bool,
    ) -> ConnectionQueue {
        self.clients
            .connections
            .iter_mut()
            .filter_map(|(&id, connection)| predicate(connection).then_some(id))
            .collect()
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
            let Some(connection) = self.clients.modify_connection(id) else { continue };
            if (has_unsaved_acks && connection.has_unflushed_acks) || connection.discard_commands(now, local_id) {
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
            let has_unsaved_acks = self.has_unsaved_acks(peer);
            self.close_connections(now, peer.peer_id(), has_unsaved_acks, |connection| connection.is_interrupted);
        }
        let read_ahead_bytes = self.get_read_ahead_bytes();
        for connection in
            self.clients.connections.values_mut().filter(|connection| !connection.can_read(read_ahead_bytes))
        {
            if connection.stream.poll_state().has_ended {
                connection.handle_client_gone(now);
            }
        }
        for id in self
            .find_connections(|connection| connection.has_expired(now, read_ahead_bytes) || connection.stream.is_dead())
        {
            tracing::info!("closing an API connection whose client does not answer");
            self.sessions.handle_disconnect(peer, id);
            self.remove_connection(now, id);
        }
        let latest_time = now + LIVENESS_CHECK_INTERVAL;
        let deadlines =
            self.clients.connections.values().map(|connection| connection.get_deadline().unwrap_or(latest_time));
        self.check_time = deadlines.min().map(|deadline| deadline.min(latest_time));
    }
}

/// Returns a multiple of the interval, so that other wake-ups do not move the driver's timer, unless a probe is due earlier.
fn get_retry_time<S>(now: Time, connection: &Connection<S>) -> Time {
    let retry_time = Time((now.0 + 1).next_multiple_of(STALL_TIMEOUT.as_micros() as u64));
    connection.presence.get_poll_time(now).map_or(retry_time, |time| time.min(retry_time))
}
