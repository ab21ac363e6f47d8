//! The commands of the embedded application and of HTTP clients, whose results go to callbacks.

use crate::held_changes::HeldChange;
use crate::requests::{LOCAL_ID, Recipient, is_change, is_wait};
use crate::{Callback, ClientProbe, ConnectionId, Dispatcher, EventQueue, Identity, Stream};
use listcast_auth::Role;
use listcast_frames::{Command, Subscribe};
use listcast_group::{OperationError, Request, get_absence_ack_group};
use listcast_peer::Peer;
use listcast_session::{Ack, Caller, Progress};
use listcast_wire::Time;
use std::time::Duration;

impl<S: Stream> Dispatcher<S> {
    /// Passes a command of the embedded application, which may do whatever it does not need to be an operator for.
    fn submit_as_application(
        &mut self,
        peer: &mut Peer,
        now: Time,
        id: ConnectionId,
        command: Command,
    ) -> Result<Progress, OperationError> {
        self.sessions.submit(peer, now, &mut self.clients, Caller { id, identity: &Role::Application.into() }, command)
    }

    /// Returns the token of a command that `recipient` waits for.
    fn await_result(
        &mut self,
        progress: Result<Progress, OperationError>,
        callback: Callback,
        create_recipient: fn(Callback) -> Recipient,
    ) -> Option<u64> {
        match progress {
            Ok(Progress::Pending(token)) => {
                self.requests.recipients.insert(token, create_recipient(callback));
                return Some(token);
            }
            Ok(progress) => unreachable!("a request or a flush has ended as {progress:?}"),
            Err(error) => callback(Err(error)),
        }
        None
    }

    pub(crate) fn start_local_request(
        &mut self,
        peer: &mut Peer,
        now: Time,
        identity: &Identity,
        request: Request,
        callback: Callback,
    ) -> Option<u64> {
        // A new connection checks its client anyway.
        if !self.clients.connections.is_empty() && is_change(&request) {
            self.requests.changes.record_change(LOCAL_ID, &request.group);
        }
        let progress =
            self.sessions.submit(peer, now, &mut self.clients, Caller { id: LOCAL_ID, identity }, request.into());
        self.await_result(progress, callback, Recipient::Local)
    }

    /// Starts an embedded application's request.
    pub fn submit_locally(&mut self, peer: &mut Peer, now: Time, request: Request, callback: Callback) {
        let role = if request.is_operator { Role::Operator } else { Role::Application };
        self.poll_held_changes(peer, now, &request.group);
        self.start_local_request(peer, now, &role.into(), request, callback);
    }

    /// Starts the request of an HTTP client. A change is refused if that has gone, because it may have sent a later one
    /// that has already started. A wait for receipts ends when it goes.
    pub fn submit_for_client(
        &mut self,
        peer: &mut Peer,
        now: Time,
        identity: &Identity,
        request: Request,
        callback: Callback,
        check_presence: ClientProbe,
    ) {
        if is_change(&request) {
            self.poll_held_changes(peer, now, &request.group);
            let change = HeldChange { identity: identity.clone(), request, callback, check_presence, start_time: now };
            return self.try_start_change(peer, now, change);
        }
        let is_wait = is_wait(&request);
        if let Some(token) = self.start_local_request(peer, now, identity, request, callback).filter(|_| is_wait) {
            self.requests.watch_wait(now, token, check_presence);
        }
    }

    /// Applies an embedded application's ack. If it is refused, the next [`Self::flush_acks_locally`] fails.
    #[inline]
    pub fn ack_locally(&mut self, peer: &mut Peer, now: Time, (group, sequence, event_id): Ack) {
        let progress = self.submit_as_application(peer, now, LOCAL_ID, Command::Ack { group, sequence, event_id });
        progress.expect("an application may acknowledge");
    }

    /// Applies the ack of the `long_absence` that the embedded application's subscription `id` has read.
    pub fn ack_absence_locally(&mut self, peer: &mut Peer, now: Time, id: ConnectionId) {
        let command = Command::Ack { group: get_absence_ack_group(), sequence: 0, event_id: 0 };
        self.submit_as_application(peer, now, id, command).expect("an application may acknowledge");
    }

    /// Calls `callback` once every earlier ack is replicated, or with an error.
    pub fn flush_acks_locally(&mut self, peer: &mut Peer, now: Time, timeout: Duration, callback: Callback) {
        let progress = self.submit_as_application(peer, now, LOCAL_ID, Command::FlushAcks { timeout, groups: None });
        self.await_result(progress, callback, Recipient::LocalFlush);
    }

    /// Returns whether an ack is unsaved without a peer, or an embedded application's next flush would report one.
    pub fn has_unreported_ack_error(&self) -> bool {
        self.clients.local_ack_error.is_some() || self.sessions.has_waiting_acks()
    }

    /// Starts an embedded application's subscription under an `id` from [`Self::allocate_id`].
    pub fn subscribe_locally(
        &mut self,
        peer: &mut Peer,
        now: Time,
        id: ConnectionId,
        queue: Box<dyn EventQueue>,
        subscribe: Box<Subscribe>,
    ) -> Result<(), OperationError> {
        self.clients.local_queues.insert(id, queue);
        let progress = self.submit_as_application(peer, now, id, Command::Subscribe(subscribe));
        progress.map(drop).inspect_err(|_| drop(self.clients.local_queues.remove(&id)))
    }

    /// Ends the subscription `id`, if it exists. Events that were not acknowledged come again in the next one.
    pub fn unsubscribe_locally(&mut self, peer: &mut Peer, now: Time, id: ConnectionId) {
        self.submit_as_application(peer, now, id, Command::Unsubscribe).expect("an application may unsubscribe");
        self.clients.local_queues.remove(&id);
    }
}
