//! Owns the connections, and decides which of them reads or writes next.

use crate::connection::{Connection, Step};
use crate::reader::FramingError;
use crate::requests::Requests;
use crate::subscription::Subscribers;
use crate::window::STALL_TIMEOUT;
use crate::{ConnectionId, Protocol, Stream, StreamStatistics};
use listcast_auth::Role;
use listcast_frames::MAX_FRAME_BYTES;
use listcast_group::{ErrorCode, OperationError, SubscriberId};
use listcast_peer::Peer;
use listcast_wire::Time;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::{mem, time::Duration};
use tungstenite::protocol::frame::coding::CloseCode;

const MAX_CONNECTION_COUNT: usize = 4096;
/// The limit of the incomplete messages of all connections. Only one with a large message is closed for it.
const MAX_INPUT_BYTES: usize = 2 * MAX_FRAME_BYTES;
const LARGE_MESSAGE_BYTES: usize = 1 << 20;
/// The steps of one connection in one turn. A read counts as `READ_STEP_COUNT`.
const TURN_STEP_COUNT: usize = 1024;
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
    last_connection_number: u32,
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
            last_connection_number: 0,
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

    /// Adds a stream whose WebSocket handshake is complete. `input` holds the bytes that were read past the handshake.
    pub fn add_connection(
        &mut self,
        now: Time,
        id: ConnectionId,
        stream: S,
        protocol: Protocol,
        role: Role,
        input: &[u8],
    ) {
        let mut connection = Connection::new(now, stream, protocol, role);
        connection.reader.prepare_buffer().extend_from_slice(input);
        if self.connections.len() >= MAX_CONNECTION_COUNT {
            connection.begin_close(now, CloseCode::Again, &format!("the node has {MAX_CONNECTION_COUNT} connections"));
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
        if !self.input_queue.is_empty() {
            for id in mem::take(&mut self.input_queue) {
                if let Some(resume_time) = self.read_commands(peer, now, id) {
                    self.resume_time = Some(self.resume_time.map_or(resume_time, |time| time.min(resume_time)));
                    self.handle_ready(id);
                }
            }
        }
        if self.check_time.is_some_and(|time| time <= now) {
            self.check_connections(peer, now);
        }
        self.update_absence_notice(peer, now);
        self.resume_subscribers(peer);
        if self.subscribers.sharing.is_some() {
            self.advance_sharing(peer, now);
        }
        peer.flush(now, self);
        // A local shard's notice arrives in the flush.
        self.update_absence_notice(peer, now);
        self.collect_results(peer, now);
    }

    /// Writes the buffered output, with one system call for each connection that has some.
    pub fn write_streams(&mut self, now: Time) {
        while let Some(id) = self.output_queue.pop() {
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            connection.is_queued_for_output = false;
            if connection.write_stream(now) && connection.is_queued_for_input {
                self.resume_time = Some(now);
            }
            if connection.is_finished() {
                self.remove_connection(id);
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
        [self.resume_time, self.check_time, sharing_time].into_iter().flatten().min()
    }

    /// Ends everything that waits for a peer which has stopped. The connections may go on with its replacement.
    pub fn handle_peer_stopped(&mut self, peer: &Peer, now: Time) {
        self.end_subscriptions(OperationError::refused(ErrorCode::Unavailable, "the node stopped or restarted"));
        self.interrupt_requests(now);
        for id in self.find_connections(|connection| connection.has_unflushed_acks && peer.has_unsaved_acks()) {
            if let Some(connection) = self.modify_connection(id) {
                connection.begin_close(now, CloseCode::Error, "acks may be unsaved: the node stops or restarts");
            }
        }
        // An image of the founder rejoins the real cluster, whose ID its clients must check before they acknowledge.
        let has_forked =
            peer.needs_restart() && peer.get_directory().is_some_and(|directory| directory.final_id().is_none());
        self.close_connections(now, if has_forked { |_| true } else { |connection| connection.is_interrupted });
        self.write_streams(now);
    }

    /// Sends each connection a close frame. Returns whether all output is written; otherwise, call it again.
    pub fn shut_down(&mut self, now: Time) -> bool {
        self.close_connections(now, |_| true);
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
        let mut step_count = 0;
        while step_count < TURN_STEP_COUNT {
            step_count += 1;
            let connection = self.modify_connection(id)?;
            connection.is_queued_for_input = false;
            match connection.advance_input(now) {
                Step::Command(command_id, command) => {
                    if !self.dispatch_command(peer, now, id, command_id, command) {
                        return self.pause_connection(now, id);
                    }
                }
                Step::Close => self.handle_close_frame(peer, now, id),
                Step::Continue => {}
                Step::Read => {
                    step_count += READ_STEP_COUNT;
                    if connection.reader.get_buffered_bytes() > LARGE_MESSAGE_BYTES {
                        self.enforce_input_limit(now, id);
                    }
                }
                Step::Idle => return None,
                Step::Paused => return self.pause_connection(now, id),
                Step::Ended => {
                    self.unsubscribe(peer, id);
                    self.remove_connection(id);
                }
            }
        }
        Some(now)
    }

    fn pause_connection(&mut self, now: Time, id: ConnectionId) -> Option<Time> {
        self.connections.get_mut(&id)?.input_time = now;
        // A multiple of the interval, so that other wake-ups do not move the driver's timer.
        Some(Time((now.0 + 1).next_multiple_of(STALL_TIMEOUT.as_micros() as u64)))
    }

    fn enforce_input_limit(&mut self, now: Time, id: ConnectionId) {
        let input_bytes: usize =
            self.connections.values().map(|connection| connection.reader.get_buffered_bytes()).sum();
        if let Some(connection) = self.connections.get_mut(&id).filter(|_| input_bytes > MAX_INPUT_BYTES) {
            connection
                .reject_input(now, FramingError(CloseCode::Again, "too many large messages are arriving at once"));
        }
    }

    fn remove_connection(&mut self, id: ConnectionId) {
        let is_busy = self.connections.remove(&id).is_some_and(|connection| !connection.window.is_empty());
        self.requests.busy_connection_count -= usize::from(is_busy);
    }

    fn find_connections(&mut self, mut predicate: impl FnMut(&mut Connection<S>) -> bool) -> ConnectionQueue {
        self.connections.iter_mut().filter_map(|(&id, connection)| predicate(connection).then_some(id)).collect()
    }

    fn close_connections(&mut self, now: Time, predicate: fn(&mut Connection<S>) -> bool) {
        for id in self.find_connections(predicate) {
            if let Some(connection) = self.modify_connection(id) {
                connection.begin_close(now, CloseCode::Away, "the node stops or restarts");
            }
        }
    }

    #[inline(never)]
    fn check_connections(&mut self, peer: &mut Peer, now: Time) {
        // A draining node still answers the earlier requests, and closes the connections when it has stopped.
        if !peer.get_roles().is_draining {
            self.close_connections(now, |connection| connection.is_interrupted);
        }
        let has_expired =
            |connection: &Connection<S>| connection.get_deadline().is_some_and(|deadline| deadline <= now);
        for id in self.find_connections(|connection| has_expired(connection) || connection.stream.is_dead()) {
            tracing::info!("closing an API connection whose client does not answer");
            self.unsubscribe(peer, id);
            self.remove_connection(id);
        }
        let latest_time = now + LIVENESS_CHECK_INTERVAL;
        let deadlines = self.connections.values().map(|connection| connection.get_deadline().unwrap_or(latest_time));
        self.check_time = deadlines.min().map(|deadline| deadline.min(latest_time));
    }
}
