//! Applies commands to the peer, and routes its results and events back to the callers.

use crate::inbox::Command;
use crate::responder::{Reply, Responder, create_interrupted_error};
use crate::rotation::Secrets;
use crate::subscription::Subscriber;
use listcast_group::{ErrorCode, OperationError, SubscribeOptions};
use listcast_peer::{ClusterStatus, Peer, PeerStatus, Trace};
use listcast_wire::Time;
use rustc_hash::FxHashMap;

/// The largest number of unanswered queries, operator commands and traces. Further ones are refused as `overloaded`.
const MAX_CONTROLLER_CALLS: usize = 1024;

/// The callers that wait for one peer instance. The peer bounds the number of its requests.
#[derive(Default)]
pub(crate) struct Callers {
    next_token: u64,
    requests: FxHashMap<u64, Responder>,
    status_queries: FxHashMap<u64, Reply<ClusterStatus>>,
    operator_commands: FxHashMap<u64, Reply<()>>,
    traces: FxHashMap<u64, Reply<Trace>>,
    subscriber: Option<Subscriber>,
}

impl Callers {
    /// `add_counters` adds the driver's own counters to a status.
    pub(crate) fn apply_command(
        &mut self,
        peer: &mut Peer,
        now: Time,
        command: Command,
        secrets: &mut Secrets,
        add_counters: impl FnOnce(PeerStatus) -> PeerStatus,
    ) {
        self.next_token += 1;
        let token = self.next_token;
        let is_overloaded =
            self.status_queries.len() + self.operator_commands.len() + self.traces.len() >= MAX_CONTROLLER_CALLS;
        let refuse =
            || OperationError::refused(ErrorCode::Overloaded, "too many calls are waiting for the controllers");
        match command {
            Command::Submit(request, responder) => {
                self.requests.insert(token, responder);
                peer.submit_request(now, token, request);
            }
            Command::Ack(group, sequence) => peer.ack(now, &group, sequence),
            Command::Subscribe(options, subscriber, reply) => {
                drop(reply.send(self.subscribe(peer, now, options, subscriber)));
            }
            Command::CreateSession(reply) => drop(reply.send(peer.create_session(now))),
            Command::GetStatus(reply) => drop(reply.send(Ok(add_counters(peer.get_status())))),
            Command::GetDirectory(reply) => {
                let create_error = || OperationError::refused(ErrorCode::Unavailable, "this peer is not admitted yet");
                drop(reply.send(peer.get_directory().cloned().ok_or_else(create_error)));
            }
            Command::GetClusterStatus(reply) if is_overloaded => drop(reply.send(Err(refuse()))),
            Command::GetClusterStatus(reply) => {
                self.status_queries.insert(token, reply);
                peer.query_cluster_status(now, token);
            }
            Command::Operate(_, reply) if is_overloaded => drop(reply.send(Err(refuse()))),
            Command::Operate(command, reply) => {
                self.operator_commands.insert(token, reply);
                peer.submit_command(now, token, command);
            }
            Command::SetSecrets(next, reply) => drop(reply.send(secrets.replace_with(next, peer))),
            Command::Trace(_, reply) if is_overloaded => drop(reply.send(Err(refuse()))),
            Command::Trace(group, reply) => {
                self.traces.insert(token, reply);
                peer.start_trace(now, token, group);
            }
        }
    }

    fn subscribe(
        &mut self,
        peer: &mut Peer,
        now: Time,
        options: SubscribeOptions,
        subscriber: Subscriber,
    ) -> Result<(), OperationError> {
        self.remove_closed_subscriber(peer);
        peer.subscribe(now, options)?;
        if let Some(previous) = self.subscriber.replace(subscriber) {
            previous.end_by_takeover();
        }
        Ok(())
    }

    fn remove_closed_subscriber(&mut self, peer: &mut Peer) {
        if self.subscriber.take_if(|subscriber| subscriber.is_closed()).is_some() {
            peer.unsubscribe();
        }
    }

    /// Moves events to the subscriber while it has room, and returns their number.
    pub(crate) fn forward_events(&mut self, peer: &mut Peer) -> usize {
        self.remove_closed_subscriber(peer);
        self.subscriber.as_mut().map_or(0, |subscriber| subscriber.forward_events(|| peer.poll_event()))
    }

    pub(crate) fn forward_results(&mut self, peer: &mut Peer) {
        while let Some((token, result)) = peer.poll_completion() {
            if let Some(responder) = self.requests.remove(&token) {
                responder.respond(result);
            }
        }
        while let Some((token, result)) = peer.poll_cluster_status() {
            drop(self.status_queries.remove(&token).map(|reply| reply.send(result)));
        }
        while let Some((token, result)) = peer.poll_trace() {
            drop(self.traces.remove(&token).map(|reply| reply.send(result)));
        }
        while let Some((token, result)) = peer.poll_operator_result() {
            drop(self.operator_commands.remove(&token).map(|reply| reply.send(result)));
        }
    }

    pub(crate) async fn wait_for_subscriber_room(&self) {
        match &self.subscriber {
            Some(subscriber) => subscriber.wait_for_room().await,
            None => std::future::pending().await,
        }
    }
}

impl Drop for Callers {
    fn drop(&mut self) {
        self.requests.drain().for_each(|(_, responder)| responder.respond(Err(create_interrupted_error())));
    }
}
