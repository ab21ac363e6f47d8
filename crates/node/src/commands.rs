//! Applies the handles' commands, and returns the controllers' answers to their callers.

use crate::counters::{Counters, DROPPED_LOG_LINE_COUNT, SubscriberCounters};
use crate::event_loop::EventLoop;
use crate::inbox::{Command, Reply};
use crate::stream::{SocketStream, UpgradedConnection};
use listcast_directory::control::HostNames;
use listcast_group::{ErrorCode, OperationError};
use listcast_peer::{ClusterStatus, Peer, PeerStatus, Trace, add_counters};
use listcast_wire::Time;
use rustc_hash::FxHashMap;

/// The largest number of unanswered queries, operator commands and traces. Further ones are refused as `overloaded`.
const MAX_CONTROLLER_CALLS: usize = 1024;

/// The callers that wait for the controllers or for a trace.
#[derive(Default)]
pub(crate) struct Callers {
    next_token: u64,
    status_queries: FxHashMap<u64, Reply<ClusterStatus>>,
    host_name_queries: FxHashMap<u64, Reply<HostNames>>,
    absent_peer_queries: FxHashMap<u64, Reply<listcast_directory::AbsentPeerPage>>,
    operator_commands: FxHashMap<u64, Reply<()>>,
    exports: FxHashMap<u64, Reply<listcast_peer::ExportResponse>>,
    traces: FxHashMap<u64, Reply<Trace>>,
    devices: crate::device::DeviceQueues,
    /// Whether a drain was requested. The peer reads the results of its commands among those of the operator's.
    has_drain: bool,
}

impl Callers {
    fn count_calls(&self) -> usize {
        self.status_queries.len()
            + self.host_name_queries.len()
            + self.absent_peer_queries.len()
            + self.operator_commands.len()
            + self.exports.len()
            + self.traces.len()
    }

    /// Only the devices' events can be read without the peer's core.
    pub(crate) fn forward_results(&mut self, peer: &mut Peer, may_use_core: bool) {
        self.devices.forward_events(peer);
        if !may_use_core || (self.count_calls() == 0 && !self.has_drain) {
            return;
        }
        while let Some((token, result)) = peer.poll_cluster_status() {
            if let Some(reply) = self.status_queries.remove(&token) {
                drop(reply.send(result));
            }
        }
        while let Some((token, names)) = peer.poll_host_names() {
            drop(self.host_name_queries.remove(&token).map(|reply| reply.send(Ok(names))));
        }
        while let Some((token, result)) = peer.poll_absent_peers() {
            drop(self.absent_peer_queries.remove(&token).map(|reply| reply.send(result)));
        }
        while let Some((token, result)) = peer.poll_export() {
            if let Some(reply) = self.exports.remove(&token) {
                drop(reply.send(result));
            }
        }
        while let Some((token, result)) = peer.poll_trace() {
            drop(self.traces.remove(&token).map(|reply| reply.send(result)));
        }
        while let Some((token, result)) = peer.poll_operator_result() {
            drop(self.operator_commands.remove(&token).map(|reply| reply.send(result)));
        }
    }
}

impl EventLoop<'_> {
    pub(crate) fn apply_command(&mut self, now: Time, command: Command) {
        let (callers, dispatcher, peer) =
            (&mut self.callers, &mut self.supervisor.dispatcher, &mut *self.instance.peer);
        callers.next_token += 1;
        let token = callers.next_token;
        match command {
            Command::Submit(request, callback) => dispatcher.submit_locally(peer, now, request, callback),
            Command::SubmitForClient(request, callback, probe) => {
                let (identity, request) = *request;
                dispatcher.submit_for_client(peer, now, &identity, request, callback, probe)
            }
            Command::FlushAcks(timeout, callback) => dispatcher.flush_acks_locally(peer, now, timeout, callback),
            Command::Subscribe(options, queue, reply) => {
                let id = dispatcher.allocate_id();
                queue.set_id(id);
                drop(reply.send(dispatcher.subscribe_locally(peer, now, id, Box::new(queue), options)));
            }
            Command::Unsubscribe(state) => {
                state.id.get().into_iter().for_each(|&id| dispatcher.unsubscribe_locally(peer, now, id))
            }
            Command::AckAbsence(state) => {
                state.id.get().into_iter().for_each(|&id| dispatcher.ack_absence_locally(peer, now, id))
            }
            Command::AddConnection(connection) => self.add_connection(now, connection),
            Command::CloseRevokedConnections => dispatcher.close_revoked_connections(peer, now),
            Command::SetHooks(hooks) => {
                dispatcher.set_observer(hooks.observe_request);
                dispatcher.limit_connections(hooks.max_connection_count);
                self.supervisor.query_handler = Some(hooks.answer_query);
            }
            Command::CompleteQuery(token, result) => dispatcher.complete_command(now, token, result),
            Command::SetAddresses { resolved_seeds, new_address } => {
                let has_lost_readiness = std::mem::take(&mut self.has_lost_readiness);
                self.is_resolving_seeds = false;
                let current_address = self.supervisor.peer_options.advertised_address;
                self.new_address = new_address
                    .filter(|&address| address != current_address && (has_lost_readiness || peer.may_be_unreachable()));
                peer.set_seeds(resolved_seeds.addresses.clone());
                peer.set_given_seed_count(resolved_seeds.given_count);
                self.supervisor.set_seeds(resolved_seeds);
                self.stop_core_thread();
                self.supervisor.update_source_ip();
            }
            Command::Device(request) => callers.devices.apply_request(peer, now, &self.supervisor.inbox, *request),
            Command::CreateSession(reply) => drop(reply.send(peer.create_session(now))),
            Command::Evacuate(reply) => {
                callers.has_drain = true;
                drop(reply.send(Ok(peer.evacuate_roles(now))));
            }
            Command::GetStatus(reply) => drop(reply.send(Ok(self.get_status()))),
            Command::GetDirectory(reply) => {
                let create_error = || OperationError::refused(ErrorCode::Unavailable, "this peer is not admitted yet");
                drop(reply.send(peer.get_directory().cloned().ok_or_else(create_error)));
            }
            Command::SetSecrets(next, reply) => {
                drop(reply.send(self.supervisor.secrets.replace_with(next, peer)));
                self.supervisor.peer_options.secret.clone_from(&self.supervisor.secrets.current);
            }
            Command::GetClusterStatus(_)
            | Command::GetHostNames(..)
            | Command::ListAbsentPeers(..)
            | Command::ReadExport(..)
            | Command::Operate(..)
            | Command::Trace(..)
                if callers.count_calls() >= MAX_CONTROLLER_CALLS =>
            {
                command.reject(OperationError::refused(
                    ErrorCode::Overloaded,
                    "too many calls are waiting for the controllers",
                ));
            }
            Command::GetClusterStatus(reply) => {
                callers.status_queries.insert(token, reply);
                peer.query_cluster_status(now, token);
            }
            Command::GetHostNames(peer_ids, reply) => {
                callers.host_name_queries.insert(token, reply);
                peer.query_host_names(now, token, peer_ids);
            }
            Command::ListAbsentPeers(after, reply) => {
                callers.absent_peer_queries.insert(token, reply);
                peer.query_absent_peers(now, token, after);
            }
            Command::ReadExport(request, reply) => {
                callers.exports.insert(token, reply);
                peer.start_export(now, token, *request);
            }
            Command::Operate(command, reply) => {
                callers.operator_commands.insert(token, reply);
                peer.submit_command(now, token, command);
            }
            Command::Trace(group, reply) => {
                callers.traces.insert(token, reply);
                peer.start_trace(now, token, group);
            }
        }
    }

    /// Passes the connections' requests for documents to the runtime.
    pub(crate) fn start_queries(&mut self) {
        while let Some((token, query)) = self.supervisor.dispatcher.poll_query() {
            let handler = self.supervisor.query_handler.as_ref().expect("a connection is added only after the hooks");
            let (answer, inbox) = (handler(query), self.supervisor.inbox.clone());
            tokio::spawn(crate::isolate_panics(async move {
                inbox.push_command(Command::CompleteQuery(token, answer.await))
            }));
        }
    }

    fn add_connection(
        &mut self,
        now: Time,
        UpgradedConnection { socket, tls, input, protocol, identity }: UpgradedConnection,
    ) {
        if self.supervisor.query_handler.is_none() {
            return tracing::error!("serve_connection was called before set_connection_hooks");
        }
        let dispatcher = &mut self.supervisor.dispatcher;
        let id = dispatcher.allocate_id();
        match self.supervisor.poller.register_connection(socket, id) {
            Ok(registration) => {
                dispatcher.add_connection(now, id, SocketStream::new(registration, tls), protocol, identity, &input)
            }
            Err(error) => tracing::warn!(%error, "cannot register an API connection"),
        }
    }

    fn get_status(&self) -> PeerStatus {
        let mut status = self.instance.peer.get_status();
        let send_error_count = self.supervisor.socket.sender.get_error_count();
        let dropped_log_line_count = DROPPED_LOG_LINE_COUNT.load(std::sync::atomic::Ordering::Relaxed);
        add_counters(
            &mut status.counters,
            "node",
            Counters { send_error_count, dropped_log_line_count, ..self.counters },
        );
        let lag_microseconds =
            self.instance.peer.get_subscriber_lag(self.supervisor.poller.get_time()).as_micros() as u64;
        add_counters(&mut status.counters, "subscriber", SubscriberCounters { lag_microseconds });
        add_counters(&mut status.counters, "stream", self.supervisor.dispatcher.statistics());
        for monitor in &self.instance.monitors {
            add_counters(&mut status.counters, "storage", monitor.get_statistics());
        }
        status
    }
}
