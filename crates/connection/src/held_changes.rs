//! Holds the change of an HTTP client that has closed its sending side, until its machine has answered a probe.
//!
//! Such a client's close sends nothing, so it may give up right after that answer, and send a later change. Every change
//! therefore first starts the held ones of its group whose probes are answered. It never waits for the others: their clients
//! have either closed, or not received a byte yet.

use crate::order::MIN_POLL_INTERVAL;
use crate::requests::{create_client_gone_error, reject_request};
use crate::{Callback, ClientProbe, Dispatcher, Identity, Presence, Stream};
use listcast_group::{ErrorCode, GroupName, OperationError, Request};
use listcast_peer::Peer;
use listcast_wire::{Time, Timers};
use std::collections::BTreeMap;

/// Each costs every request of its group about four system calls.
const MAX_GROUP_CHANGE_COUNT: usize = 64;

pub(crate) struct HeldChange {
    pub identity: Identity,
    pub request: Request,
    pub callback: Callback,
    pub check_presence: ClientProbe,
    pub start_time: Time,
}

impl HeldChange {
    fn refuse(self, error: OperationError) {
        (self.callback)(Err(reject_request(&self.request, error)));
    }
}

#[derive(Default)]
pub(crate) struct HeldChanges {
    /// In the order of their arrival.
    groups: BTreeMap<GroupName, Vec<HeldChange>>,
    pub poll_times: Timers<GroupName>,
}

impl HeldChanges {
    pub fn refuse_all(&mut self) {
        let error = OperationError::refused(ErrorCode::Unavailable, "the node stopped or restarted");
        std::mem::take(self).groups.into_values().flatten().for_each(|change| change.refuse(error.clone()));
    }
}

impl<S: Stream> Dispatcher<S> {
    /// Starts `change` if its client is present, holds it if that is unknown, and otherwise refuses it.
    pub(crate) fn try_start_change(&mut self, peer: &mut Peer, now: Time, mut change: HeldChange) {
        let (held, waited_duration) = (&mut self.requests.held_changes, now - change.start_time);
        let (group, deadline) = (&change.request.group, change.start_time + change.request.timeout);
        match (change.check_presence)() {
            Presence::Gone => change.refuse(create_client_gone_error()),
            _ if deadline <= now && !waited_duration.is_zero() => {
                let message = "the client's machine did not answer within the timeout";
                change.refuse(OperationError::refused(ErrorCode::Unavailable, message))
            }
            Presence::Present => {
                change.request.timeout -= waited_duration;
                self.start_local_request(peer, now, &change.identity, change.request, change.callback);
            }
            Presence::Unknown
                if held.groups.get(group).is_some_and(|others| others.len() >= MAX_GROUP_CHANGE_COUNT) =>
            {
                let message =
                    format!("{MAX_GROUP_CHANGE_COUNT} changes of group {group:?} wait for half-closed clients");
                change.refuse(OperationError::refused(ErrorCode::Overloaded, message))
            }
            Presence::Unknown => {
                // The last change of the group has waited least.
                held.poll_times.set(group.clone(), now + MIN_POLL_INTERVAL.max(waited_duration / 8));
                held.groups.entry(group.clone()).or_default().push(change);
            }
        }
    }

    /// Must precede each new change of `group`.
    #[inline]
    pub(crate) fn poll_held_changes(&mut self, peer: &mut Peer, now: Time, group: &GroupName) {
        if let Some(changes) = self.requests.held_changes.groups.remove(group) {
            self.requests.held_changes.poll_times.cancel(group);
            changes.into_iter().for_each(|change| self.try_start_change(peer, now, change));
        }
    }

    pub(crate) fn poll_due_changes(&mut self, peer: &mut Peer, now: Time) {
        while let Some(group) = self.requests.held_changes.poll_times.pop_due(now) {
            self.poll_held_changes(peer, now, &group);
        }
    }
}
