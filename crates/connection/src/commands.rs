//! Passes a connection's commands to the sessions, once its order, its window and their deadlines allow that.

use crate::excess::ExcessRefusal;
use crate::order::Presence;
use crate::requests::{ConnectionCall, Recipient, create_lost_acks_error, is_change, is_wait};
use crate::waiting::estimate_group_bytes;
use crate::window::{Decision, MIN_REQUEST_BYTES, REPEATED_SHOW_BYTES, estimate_bytes};
use crate::writer::CommandId;
use crate::{ConnectionId, Dispatcher, Stream, reject_request};
use listcast_frames::{Command, MAX_CURSOR_COUNT, OperationKind, Reply, refuse_invalid, validate_timeout};
use listcast_group::{ErrorCode, GroupName, Operation, OperationError, Sequence};
use listcast_peer::Peer;
use listcast_session::{Caller, Progress, create_taken_over_error};
use listcast_wire::Time;
use std::{mem, time::Duration};

/// The time for which the answer to a close frame waits for the connection's acks to be saved.
const CLOSE_FLUSH_TIMEOUT: Duration = Duration::from_secs(5);
/// The share of the window that a status or a trace takes.
const DOCUMENT_BYTES: usize = 16 << 10;

/// What a connection does with a command that is answered later.
enum Admission {
    Submit(ConnectionCall),
    Wait,
    /// Its client has gone, or repeats it on the next connection.
    Drop,
}

impl<S: Stream> Dispatcher<S> {
    /// Returns false if the command has to wait. It is then the first of the connection's waiting commands.
    pub(crate) fn dispatch_command(
        &mut self,
        peer: &mut Peer,
        now: Time,
        id: ConnectionId,
        command_id: CommandId,
        mut command: Command,
    ) -> bool {
        if let Command::Request { request, .. } = &mut command {
            request.source = id;
            self.poll_held_changes(peer, now, &request.group);
        }
        let result = match command {
            Command::Request { .. }
            | Command::FlushAcks { .. }
            | Command::Status
            | Command::Cluster
            | Command::Trace(_) => match self.admit_call(peer, now, id, &command) {
                Ok(Admission::Submit(call)) => match self.submit_command(peer, now, id, command) {
                    Ok(Progress::Pending(token)) => {
                        self.start_call(token, command_id, call);
                        return true;
                    }
                    result => result,
                },
                Ok(Admission::Wait) => return self.postpone_command(id, command_id, command),
                Ok(Admission::Drop) => return true,
                Err(error) => Err(self.refuse_call(peer, now, id, &command, error)),
            },
            Command::Subscribe(_) if self.awaits_presence(now, id) => {
                return self.postpone_command(id, command_id, command);
            }
            command => self.apply_command(peer, now, id, &command_id, command),
        };
        let result = match result {
            Ok(Progress::Answered(reply)) => Ok(reply),
            Ok(Progress::Applied | Progress::Pending(_)) => return true,
            Err(error) => Err(error),
        };
        self.clients.get_connection(id).writer.push_answer(command_id, result);
        true
    }

    pub(crate) fn handle_close_frame(&mut self, peer: &mut Peer, now: Time, id: ConnectionId) {
        // The frame may be a proxy's, or answer the node's own, while the client's handlers run.
        self.sessions.handle_disconnect(peer, id);
        if !self.clients.connections.get(&id).is_some_and(|connection| connection.has_unflushed_acks) {
            return self.finish_close(now, id, Ok(Reply::Done));
        }
        match self.submit_command(peer, now, id, Command::FlushAcks { timeout: CLOSE_FLUSH_TIMEOUT, groups: None }) {
            Ok(Progress::Pending(token)) => drop(self.requests.recipients.insert(token, Recipient::Close(id))),
            // Its acks were refused for the same cause.
            _ => self.finish_close(now, id, Ok(Reply::Done)),
        }
    }

    #[inline]
    fn submit_command(
        &mut self,
        peer: &mut Peer,
        now: Time,
        id: ConnectionId,
        command: Command,
    ) -> Result<Progress, OperationError> {
        let identity = self.clients.connections[&id].identity.clone();
        self.sessions.submit(peer, now, &mut self.clients, Caller { id, identity: &identity }, command)
    }

    fn postpone_command(&mut self, id: ConnectionId, command_id: CommandId, command: Command) -> bool {
        self.clients.get_connection(id).waiting_commands.push_front(command_id, command);
        false
    }

    /// Returns whether a `subscribe` has to wait for a sign of its client, because it may displace another's.
    fn awaits_presence(&mut self, now: Time, id: ConnectionId) -> bool {
        let connection = self.clients.get_connection(id);
        !connection.writer.is_closed()
            && matches!(connection.probe_client(now, self.sessions.has_other_subscriber(id)), Presence::Unknown)
    }

    /// Returns whether the client `subscriber_id` has subscribed on a later connection than `id`. A client with a session has
    /// abandoned its earlier connections. Behind a proxy, they may still be open.
    fn is_abandoned(&self, id: ConnectionId, subscriber_id: Option<u64>) -> bool {
        let subscriber_id = self.clients.connections[&id].identity.scope_subscriber_id(subscriber_id);
        let other_id = subscriber_id.and_then(|subscriber_id| self.sessions.find_subscriber(subscriber_id));
        self.clients.connections[&id].has_session
            && other_id.is_some_and(|other_id| other_id.0.wrapping_sub(id.0).cast_signed() > 0)
    }

    /// Applies a command that takes no part of the window.
    #[inline]
    fn apply_command(
        &mut self,
        peer: &mut Peer,
        now: Time,
        id: ConnectionId,
        command_id: &CommandId,
        mut command: Command,
    ) -> Result<Progress, OperationError> {
        let connection = self.clients.get_connection(id);
        match &mut command {
            Command::Ack { .. } => connection.has_unflushed_acks = true,
            Command::Cursors(page) => {
                let page = mem::take(page);
                self.submit_command(peer, now, id, command)?;
                let cursors = &mut self.clients.get_connection(id).cursors;
                *cursors = mem::replace(cursors, Ok(Vec::new())).and_then(|cursors| append_cursors(cursors, page));
                return Ok(Progress::Applied);
            }
            Command::Subscribe(subscribe) => {
                let pages = mem::replace(&mut connection.cursors, Ok(Vec::new()))?;
                subscribe.cursors = append_cursors(pages, mem::take(&mut subscribe.cursors))?;
                connection.next_subscription_id = command_id.clone();
                // A connection that has ended must not displace the one that its client has opened since.
                if connection.writer.is_closed() {
                    return Ok(Progress::Applied);
                }
                if self.is_abandoned(id, subscribe.subscriber_id) {
                    return Err(create_taken_over_error());
                }
            }
            Command::Heartbeat { timeout } if mem::replace(&mut connection.heartbeat_timeout, *timeout) != *timeout => {
                self.check_time = Some(now)
            }
            Command::Release(release) if self.is_abandoned(id, release.subscriber_id) => return Ok(Progress::Applied),
            _ => {}
        }
        let mut progress = self.submit_command(peer, now, id, command)?;
        if let Progress::Answered(Reply::Hello { clock_us, .. }) = &mut progress {
            let connection = self.clients.get_connection(id);
            (*clock_us, connection.has_session) = (connection.stream.read_clock(now), true);
        }
        Ok(progress)
    }

    /// Returns the answer to a command that cannot start. An ack takes effect anyway, and only its confirmation fails.
    fn refuse_call(
        &mut self,
        peer: &mut Peer,
        now: Time,
        id: ConnectionId,
        command: &Command,
        error: OperationError,
    ) -> OperationError {
        let Command::Request { request, .. } = command else { return error };
        match request.operation {
            _ if error.code == ErrorCode::InvalidRequest => error,
            Operation::Ack { sequence, event_id } => {
                let ack = Command::Ack { group: request.group.clone(), sequence, event_id };
                let result = self.apply_command(peer, now, id, &CommandId::default(), ack);
                result.err().unwrap_or(OperationError::unknown(error.code, error.message))
            }
            _ => reject_request(request, error),
        }
    }

    /// Decides whether a command that is answered later can start now.
    #[inline]
    fn admit_call(
        &mut self,
        peer: &mut Peer,
        now: Time,
        id: ConnectionId,
        command: &Command,
    ) -> Result<Admission, OperationError> {
        let connection = self.clients.get_connection(id);
        let (request, byte_count) = match command {
            // Its client has given up, and may since have made a later change on another connection.
            Command::Request { deadline_us: Some(deadline_us), .. }
                if *deadline_us <= connection.stream.read_clock(now) =>
            {
                let message = "the request's deadline passed before the node could start it";
                return Err(OperationError::refused(ErrorCode::Unavailable, message));
            }
            Command::Request { request, .. } => {
                validate_timeout(request.timeout).and(Ok((Some(request), estimate_bytes(&request.operation))))?
            }
            Command::FlushAcks { .. } if mem::take(&mut connection.has_lost_acks) => {
                return Err(create_lost_acks_error());
            }
            Command::FlushAcks { timeout, groups } => {
                validate_timeout(*timeout)?;
                (None, MIN_REQUEST_BYTES + estimate_group_bytes(groups.as_deref().unwrap_or_default()))
            }
            _ => (None, DOCUMENT_BYTES),
        };
        let kind = request.map(|request| OperationKind::from(&request.operation));
        let is_read = kind == Some(OperationKind::Read) || matches!(command, Command::Cluster | Command::Trace(_));
        let has_session =
            request.is_some_and(|request| request.session.is_some()) || (is_read && connection.has_session);
        if is_read || request.is_some_and(is_change) {
            if has_session && !connection.is_interrupted && !peer.is_serving() {
                (connection.is_interrupted, self.check_time) = (true, Some(now));
            }
            if connection.is_interrupted {
                connection.has_dropped_change |= connection.is_client_gone && !is_read;
                return Ok(Admission::Drop);
            }
        }
        if (connection.has_dropped_change && kind != Some(OperationKind::Ack))
            || (connection.is_client_gone && kind.is_none())
        {
            return Ok(Admission::Drop);
        }
        if let Some(request) = request.filter(|_| kind == Some(OperationKind::Send) && !connection.is_output_full())
            && let Err(error) = peer.check_admission(now, request)
        {
            connection.excess_refusal.get_or_insert_with(|| ExcessRefusal::new(now, error.clone()).into());
            self.requests.observe_excess_send(&error);
            return Err(error);
        }
        let shown_hash = request
            .filter(|request| matches!(request.operation, Operation::Describe | Operation::DescribeBacklog))
            .map(|request| request.group.get_hash());
        let byte_count = match request {
            // The peer limits the number of waits, and they say nothing about the shard's progress.
            Some(request) if is_wait(request) => 0,
            // It also limits the sends, and must see all of them to notice an overload. Acks and credit follow them.
            _ if kind == Some(OperationKind::Send) => 0,
            _ if shown_hash.is_some_and(|hash| self.requests.show_counts.contains_key(&hash)) => REPEATED_SHOW_BYTES,
            _ => byte_count,
        };
        let target =
            request.zip(peer.get_directory()).map(|(request, directory)| directory.find_group_shard(&request.group));
        if let Some(&time) = self.requests.success_times.get(&target) {
            connection.window.record_progress(target, time);
        }
        match byte_count {
            _ if connection.is_output_full() => return Ok(Admission::Wait),
            0 => {}
            _ => match connection.window.decide_request(now, target, self.requests.busy_connection_count) {
                Decision::Submit => {}
                Decision::Wait => return Ok(Admission::Wait),
                Decision::Refuse => {
                    let message = "this connection has too many requests that wait for a shard which does not answer";
                    return Err(OperationError::refused(ErrorCode::Overloaded, message));
                }
            },
        }
        if let Some(request) = request.filter(|request| is_change(request)) {
            match self.requests.changes.check_presence(now, id, connection, &request.group) {
                Presence::Present => self.requests.changes.record_change(id, &request.group),
                Presence::Unknown => return Ok(Admission::Wait),
                Presence::Gone => {
                    connection.has_dropped_change = true;
                    return Ok(Admission::Drop);
                }
            }
        }
        connection.has_unflushed_acks |= kind == Some(OperationKind::Ack);
        let call =
            ConnectionCall { connection_id: id, start_time: now, target, byte_count, kind, has_session, shown_hash };
        Ok(Admission::Submit(call))
    }
}

fn append_cursors(
    mut cursors: Vec<(GroupName, Sequence)>,
    mut page: Vec<(GroupName, Sequence)>,
) -> Result<Vec<(GroupName, Sequence)>, OperationError> {
    if cursors.len() + page.len() > MAX_CURSOR_COUNT {
        return Err(refuse_invalid(format!("a subscription has at most {MAX_CURSOR_COUNT} cursors")));
    }
    if cursors.is_empty() {
        return Ok(page);
    }
    cursors.append(&mut page);
    Ok(cursors)
}
