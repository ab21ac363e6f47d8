//! Checks a connection's commands and applies them to the peer.

use crate::order::Presence;
use crate::requests::{Caller, ConnectionCall, create_lost_acks_error, is_change, is_wait};
use crate::subscription::Subscriber;
use crate::waiting::estimate_group_bytes;
use crate::window::{Decision, MIN_REQUEST_BYTES, REPEATED_SHOW_BYTES, estimate_bytes};
use crate::writer::CommandId;
use crate::{ConnectionId, Dispatcher, Stream, reject_request};
use listcast_frames::{
    Command, MAX_CURSOR_COUNT, MAX_FLUSH_GROUP_COUNT, OperationKind, Reply, refuse_invalid, validate_timeout,
};
use listcast_group::{ABSENCE_ACK_GROUP, ErrorCode, GroupName, Operation, OperationError, Request, Sequence};
use listcast_peer::Peer;
use listcast_wire::Time;
use std::{mem, time::Duration};

/// The time for which the answer to a close frame waits for the connection's acks to be saved.
const CLOSE_FLUSH_TIMEOUT: Duration = Duration::from_secs(5);
/// The share of the window that a status or a trace takes.
const DOCUMENT_BYTES: usize = 16 << 10;

enum Progress {
    Answer(Reply),
    /// The command has no answer, or gets it later.
    Applied,
    /// The command is the first of `waiting_commands`.
    Waiting,
}

impl<S: Stream> Dispatcher<S> {
    /// Returns false if the command has to wait. It is then the first of the connection's waiting commands.
    pub(crate) fn dispatch_command(
        &mut self,
        peer: &mut Peer,
        now: Time,
        id: ConnectionId,
        command_id: CommandId,
        command: Command,
    ) -> bool {
        let result = match self.apply_command(peer, now, id, &command_id, command) {
            Ok(Progress::Waiting) => return false,
            Ok(Progress::Applied) => return true,
            Ok(Progress::Answer(reply)) => Ok(reply),
            Err(error) => Err(error),
        };
        if let Some(connection) = self.modify_connection(id) {
            connection.writer.push_answer(command_id, result);
        }
        true
    }

    pub(crate) fn handle_close_frame(&mut self, peer: &mut Peer, now: Time, id: ConnectionId) {
        // The frame may be a proxy's, or answer the node's own, while the client's handlers run.
        self.disconnect_subscriber(peer, now, id);
        let token = self.requests.add_caller(Caller::Close(id));
        self.requests.refused_acks.observe_flush(peer, id, token);
        if self.connections.get(&id).is_some_and(|connection| connection.has_unflushed_acks) {
            peer.flush_acks(now, token, CLOSE_FLUSH_TIMEOUT);
        } else {
            self.complete_command(now, token, Ok(Reply::Done));
        }
    }

    fn apply_command(
        &mut self,
        peer: &mut Peer,
        now: Time,
        id: ConnectionId,
        command_id: &CommandId,
        command: Command,
    ) -> Result<Progress, OperationError> {
        let connection = self.connections.get_mut(&id).expect("the command was read from this connection");
        connection.identity.authorize(&command)?;
        match command {
            Command::Ack { group, sequence, event_id } | Command::AckPosition((group, sequence, event_id, _)) => {
                connection.has_unflushed_acks = true;
                self.requests.refused_acks.observe_ack(id, &group, sequence, event_id);
                self.subscribers.observe_ack(peer, &group, sequence, event_id);
                peer.record_ack(now, id, &group, sequence, event_id);
                return Ok(Progress::Applied);
            }
            Command::Position(_) | Command::CursorPosition(_) => return Ok(Progress::Applied),
            Command::History => return Ok(Progress::Answer(Reply::History("0".repeat(16)))),
            // No shard has this group, so the answer is that of a flush.
            Command::Request(request) | Command::RequestWithDeadline { request, .. }
                if matches!(request.operation, Operation::Ack { sequence: 0, event_id: 0 })
                    && request.group.as_str() == ABSENCE_ACK_GROUP =>
            {
                let Request { group, timeout, .. } = request;
                validate_timeout(timeout)?;
                self.apply_command(peer, now, id, command_id, Command::Ack { group, sequence: 0, event_id: 0 })?;
                return self.apply_command(peer, now, id, command_id, Command::FlushAcks { timeout });
            }
            Command::Release(group) => {
                self.subscribers.sharing.iter_mut().for_each(|sharing| sharing.release_group(peer, id, &group));
                return Ok(Progress::Applied);
            }
            Command::Credit { byte_count } => {
                self.subscribers.add_credit(id, byte_count);
                return Ok(Progress::Applied);
            }
            Command::Resume { start_id, takeover } => {
                connection.resumption = Some((start_id, takeover));
                return Ok(Progress::Applied);
            }
            Command::Cursors(page) => {
                let cursors = mem::replace(&mut connection.cursors, Ok(Vec::new()));
                connection.cursors = cursors.and_then(|cursors| append_cursors(cursors, page));
                return Ok(Progress::Applied);
            }
            Command::Subscribe { .. }
                if !connection.writer.is_closed()
                    && matches!(
                        connection.probe_client(now, self.subscribers.has_other_than(id)),
                        Presence::Unknown
                    ) =>
            {
                connection.waiting_commands.push_front(command_id.clone(), command);
                return Ok(Progress::Waiting);
            }
            Command::Subscribe { mut options, subscriber_id, credit, cluster_id, is_shared } => {
                let resumption = connection.resumption.take();
                options.cursors =
                    append_cursors(mem::replace(&mut connection.cursors, Ok(Vec::new()))?, options.cursors)?;
                // A connection that has ended must not displace the one that its client has opened since.
                if connection.writer.is_closed() {
                    return Ok(Progress::Applied);
                }
                check_cluster_id(peer, cluster_id)?;
                if is_shared && subscriber_id.is_none() && !options.cursors.is_empty() {
                    return Err(refuse_invalid("a shared subscription takes no cursors: it resumes after the acks"));
                }
                let mut subscriber = Subscriber::for_connection(id, command_id.clone(), subscriber_id, credit);
                if let Some((start_id, takeover)) = resumption {
                    subscriber.start_id = Some(start_id);
                    // They were disconnected at its start, so they have yet to learn of their end.
                    options.takeover |= takeover && self.subscribers.have_all_started_before(start_id);
                }
                self.subscribe(peer, now, subscriber, options, is_shared)?;
                return Ok(Progress::Applied);
            }
            Command::Unsubscribe => self.unsubscribe(peer, id),
            Command::Heartbeat { timeout } => {
                if mem::replace(&mut connection.heartbeat_timeout, timeout) != timeout {
                    self.check_time = Some(now);
                }
            }
            Command::FlushAcks { .. } | Command::FlushGroupAcks { .. } if mem::take(&mut connection.has_lost_acks) => {
                return Err(create_lost_acks_error());
            }
            Command::Session => {
                let cluster_id = format_cluster_id(peer).unwrap_or_default();
                let id = peer.create_session(now)?;
                connection.has_session = true;
                return Ok(Progress::Answer(Reply::Session { id, cluster_id }));
            }
            Command::Clock => return Ok(Progress::Answer(Reply::Clock(connection.stream.read_clock(now)))),
            command => return self.start_command(peer, now, id, command_id.clone(), command),
        }
        Ok(Progress::Answer(Reply::Done))
    }

    /// Starts a command that is answered later, if the window has room for it.
    fn start_command(
        &mut self,
        peer: &mut Peer,
        now: Time,
        connection_id: ConnectionId,
        command_id: CommandId,
        mut command: Command,
    ) -> Result<Progress, OperationError> {
        let connection = self.connections.get_mut(&connection_id).expect("the command was read from this connection");
        if let Command::Request(request) | Command::RequestWithDeadline { request, .. } = &mut command {
            request.source = connection_id;
        }
        let (request, byte_count) = match &command {
            // Its client has given up, and may since have made a later change on another connection.
            Command::RequestWithDeadline { request, deadline_us }
                if *deadline_us <= connection.stream.read_clock(now) =>
            {
                self.requests.refused_acks.observe_refusal(connection_id, request);
                let message = "the request's deadline passed before the node could start it";
                return Err(reject_request(request, OperationError::refused(ErrorCode::Unavailable, message)));
            }
            Command::Request(request) | Command::RequestWithDeadline { request, .. } => {
                validate_timeout(request.timeout).and(Ok((Some(request), estimate_bytes(&request.operation))))?
            }
            Command::FlushAcks { timeout } => validate_timeout(*timeout).and(Ok((None, MIN_REQUEST_BYTES)))?,
            Command::FlushGroupAcks { groups, .. } if groups.len() > MAX_FLUSH_GROUP_COUNT => {
                return Err(refuse_invalid(format!("a flush names at most {MAX_FLUSH_GROUP_COUNT} groups")));
            }
            Command::FlushGroupAcks { timeout, groups } => {
                validate_timeout(*timeout).and(Ok((None, MIN_REQUEST_BYTES + estimate_group_bytes(groups))))?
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
                return Ok(Progress::Applied);
            }
        }
        if connection.has_dropped_change || (connection.is_client_gone && kind.is_none()) {
            return Ok(Progress::Applied);
        }
        if let Some(request) = request.filter(|_| kind == Some(OperationKind::Send) && !connection.is_output_full())
            && let Err(error) = peer.check_admission(now, request)
        {
            let result = Err(error);
            self.requests.observe_excess_send(&result);
            return result.map(|_| Progress::Applied);
        }
        connection.has_unflushed_acks |= kind == Some(OperationKind::Ack);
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
        let target = request
            .zip(peer.get_directory())
            .map(|(request, directory)| directory.find_shard(request.group.get_hash()));
        if let Some(&time) = self.requests.success_times.get(&target) {
            connection.window.record_progress(target, time);
        }
        let mut decision = match byte_count {
            _ if connection.is_output_full() => Decision::Wait,
            0 => Decision::Submit,
            _ => connection.window.decide_request(now, target, self.requests.busy_connection_count),
        };
        if let Some(request) = request.filter(|request| decision == Decision::Submit && is_change(request)) {
            match self.requests.changes.check_presence(now, connection_id, connection, &request.group) {
                Presence::Present => self.requests.changes.record_change(connection_id, &request.group),
                Presence::Unknown => decision = Decision::Wait,
                Presence::Gone => {
                    connection.has_dropped_change = true;
                    return Ok(Progress::Applied);
                }
            }
        }
        match decision {
            Decision::Submit => {}
            Decision::Wait => {
                connection.waiting_commands.push_front(command_id, command);
                return Ok(Progress::Waiting);
            }
            Decision::Refuse => {
                request
                    .into_iter()
                    .for_each(|request| self.requests.refused_acks.observe_refusal(connection_id, request));
                let message = "this connection has too many requests that wait for a shard which does not answer";
                let error = OperationError::refused(ErrorCode::Overloaded, message);
                return Err(if let Some(request) = request { reject_request(request, error) } else { error });
            }
        }
        let call = ConnectionCall {
            connection_id,
            command_id,
            start_time: now,
            target,
            byte_count,
            kind,
            has_session,
            shown_hash,
        };
        let token = self.start_call(call);
        match command {
            Command::Request(request) | Command::RequestWithDeadline { request, .. } => {
                self.subscribers.observe_request(peer, &request);
                self.requests.refused_acks.observe_request(connection_id, token, &request);
                let identity = &self.connections[&connection_id].identity;
                if let Err(error) = listcast_session::submit(peer, now, connection_id, identity, token, request) {
                    self.complete_command(now, token, Err(error));
                }
            }
            Command::FlushAcks { timeout } => {
                self.requests.refused_acks.observe_flush(peer, connection_id, token);
                peer.flush_acks(now, token, timeout);
            }
            Command::FlushGroupAcks { timeout, groups } => {
                self.requests.refused_acks.observe_flush(peer, connection_id, token);
                peer.flush_group_acks(now, token, timeout, Some(groups));
            }
            query => self.requests.queries.push_back((token, query)),
        }
        Ok(Progress::Applied)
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

/// Returns the ID that cursors belong to. The ID of `init` alone is the same after a restore of the founder's initial
/// image, and the final ID does not exist before the second voter.
pub(crate) fn format_cluster_id(peer: &Peer) -> Option<String> {
    let directory = peer.get_directory()?;
    Some(format!("{}-{:016x}", hex::encode(directory.cluster_id()), directory.first_generation_id()?))
}

fn check_cluster_id(peer: &Peer, expected_id: Option<String>) -> Result<(), OperationError> {
    match expected_id.zip(format_cluster_id(peer)) {
        Some((expected_id, cluster_id)) if !expected_id.eq_ignore_ascii_case(&cluster_id) => {
            Err(refuse_invalid(format!("this node is in cluster {cluster_id}, but \"cluster_id\" is {expected_id:?}")))
        }
        _ => Ok(()),
    }
}
