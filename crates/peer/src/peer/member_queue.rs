//! Passes inputs to the member's roles and routes their outputs, directly or, while the core is detached, in batches.

use super::{DrainPhase, PeerCore};
use crate::application::mailbox::{Batches, Input, InputBatch, Mailbox, Output, Pause};
use crate::application::roles::{MemberRoles, MemberState};
use crate::message::Message;
use bytes::Bytes;
use listcast_directory::{Context, DirectoryUpdate};
use listcast_forward::ForwardOutput;
use listcast_group::EventSink;
use listcast_group::delivery::Broadcast;
use listcast_group::protocol::ToMember;
use listcast_member::MemberOutput;
use listcast_transport::Transport;
use listcast_wire::{Endpoint, Time};
use std::sync::Arc;
use std::task::Waker;

pub(crate) struct MemberQueue {
    mailbox: Arc<Mailbox>,
    /// The inputs since the last exchange.
    batch: InputBatch,
    outputs: Vec<Output>,
    state: MemberState,
    /// The next hops of pauses, until the member has been told that their backlog has ended.
    backlogged_hops: Vec<Endpoint>,
}

#[allow(clippy::large_enum_variant, reason = "a box would be another cold page in each delivery")]
pub(crate) enum MemberLocation {
    Attached(MemberRoles),
    Detached(Box<MemberQueue>),
}

impl MemberLocation {
    #[inline]
    pub fn get_roles(&self) -> &MemberRoles {
        if let Self::Attached(roles) = self { roles } else { unreachable!("the core is attached") }
    }

    #[inline]
    pub fn get_roles_mut(&mut self) -> &mut MemberRoles {
        if let Self::Attached(roles) = self { roles } else { unreachable!("the core is attached") }
    }

    #[inline]
    pub fn get_state(&self) -> MemberState {
        match self {
            Self::Attached(roles) => roles.get_state(),
            Self::Detached(queue) => queue.state,
        }
    }

    /// Returns whether a flush must follow.
    #[inline]
    pub fn handle_multicast(&mut self, context: &Context, body: &[u8], sink: &mut dyn EventSink) -> bool {
        match self {
            Self::Attached(roles) => return roles.handle_multicast(context, body, sink),
            Self::Detached(queue) => {
                queue.batch.inputs.push(Input::Multicast(body.len()));
                queue.batch.bodies.extend_from_slice(body);
            }
        }
        true
    }

    pub fn handle_shard_message(&mut self, context: &Context, from: Endpoint, message: ToMember) {
        match self {
            Self::Attached(roles) => roles.handle_shard_message(context, from, message),
            Self::Detached(queue) => queue.batch.inputs.push(Input::FromShard(from, message)),
        }
    }

    pub fn handle_directory_update(&mut self, context: &Context, update: &DirectoryUpdate) {
        match self {
            Self::Attached(roles) => roles.handle_directory_update(context, update),
            Self::Detached(queue) => {
                let change = (context.directory.clone(), context.local, update.clone());
                queue.batch.inputs.push(Input::Directory(change.into()));
            }
        }
    }

    fn pause_sends(&mut self, context: &Context, pause: Pause) {
        match self {
            Self::Attached(roles) => {
                roles.member.pause_sends(context.now, pause.group, pause.next_hops, pause.delivered_bytes)
            }
            Self::Detached(queue) => {
                queue.backlogged_hops.retain(|hop| !pause.next_hops.contains(hop));
                queue.backlogged_hops.extend(&pause.next_hops);
                queue.batch.inputs.push(Input::Pause(pause));
            }
        }
    }

    #[inline]
    pub fn poll_timeout(&self) -> Option<Time> {
        if let Self::Attached(roles) = self { roles.poll_timeout() } else { None }
    }
}

impl PeerCore {
    /// Replaces the roles by a queue, and returns them.
    pub(crate) fn detach_member(
        &mut self,
        context: &Context,
        worker_waker: Waker,
        peer_waker: Waker,
    ) -> (MemberRoles, Arc<Mailbox>) {
        let state = self.member.get_state();
        let batches = Batches {
            inputs: InputBatch::default(),
            conditions: *context.network,
            decommission_version: self.cluster.get_decommission_version(),
            outputs: Vec::new(),
            state,
        };
        let mailbox = Arc::new(Mailbox { batches: batches.into(), worker_waker, peer_waker });
        let (batch, outputs, backlogged_hops) = Default::default();
        let queue = MemberQueue { mailbox: mailbox.clone(), batch, outputs, state, backlogged_hops };
        match std::mem::replace(&mut self.member, MemberLocation::Detached(queue.into())) {
            MemberLocation::Attached(roles) => (roles, mailbox),
            MemberLocation::Detached(_) => unreachable!("the core is attached"),
        }
    }

    /// Replaces the queue, which must be empty, by `roles`.
    pub(crate) fn attach_member(&mut self, roles: MemberRoles) {
        (self.member, self.has_status_input) = (MemberLocation::Attached(roles), true);
    }

    /// Has the next flush pass `body` to the member.
    pub(crate) fn queue_local_multicast(&mut self, body: &[u8]) {
        self.network.queue_local_multicast(Bytes::copy_from_slice(body));
    }

    pub(super) fn flush_member(&mut self, now: Time, sink: &mut dyn EventSink) {
        let (MemberLocation::Attached(roles), Some(context)) = (&mut self.member, self.cluster.get_context(now)) else {
            return self.exchange_member_batches(now);
        };
        roles.flush_member(&context, sink, |to| self.network.transport.has_backlog(to));
        while let Some(output) = Output::poll(&mut self.member.get_roles_mut().member) {
            self.route_member_output(now, output);
        }
        let roles = self.member.get_roles_mut();
        if let Some(context) = self.cluster.get_context(now).filter(|_| roles.edge.is_some()) {
            let mut outputs = Vec::new();
            let is_draining = self.drain_phase != DrainPhase::Serving;
            self.unflushed.member |= roles.flush_edge(&context, is_draining, |output| outputs.push(output));
            outputs.into_iter().for_each(|output| self.route_member_output(now, Output::Message(output)));
        }
    }

    /// Routes the outputs of detached roles, and passes them their inputs.
    #[inline(never)]
    pub(crate) fn exchange_member_batches(&mut self, now: Time) {
        self.submit_member_inputs(now);
        let MemberLocation::Detached(queue) = &mut self.member else { return };
        let mut outputs = std::mem::take(&mut queue.outputs);
        let mut batches = queue.mailbox.lock_batches();
        std::mem::swap(&mut batches.outputs, &mut outputs);
        queue.state = batches.state;
        drop(batches);
        outputs.drain(..).for_each(|output| self.route_member_output(now, output));
        if let MemberLocation::Detached(queue) = &mut self.member {
            queue.outputs = outputs;
        }
    }

    /// Passes the queued inputs to detached roles. It must end each flush.
    #[inline]
    pub(crate) fn submit_member_inputs(&mut self, now: Time) {
        let MemberLocation::Detached(queue) = &mut self.member else { return };
        let ended_hops = queue.backlogged_hops.extract_if(.., |hop| !self.network.transport.has_backlog(*hop));
        queue.batch.inputs.extend(ended_hops.map(Input::BacklogEnded));
        let has_export_result = self.exports.as_ref().is_some_and(|exports| exports.has_results());
        queue.batch.inputs.extend(has_export_result.then_some(Input::ExportFinished));
        let mut batches = queue.mailbox.lock_batches();
        let needs_wake = batches.inputs.inputs.is_empty() && !queue.batch.inputs.is_empty();
        batches.inputs.append(&mut queue.batch);
        self.cluster.get_context(now).inspect(|context| batches.conditions = *context.network);
        batches.decommission_version = self.cluster.get_decommission_version();
        drop(batches);
        if needs_wake {
            queue.mailbox.peer_waker.wake_by_ref();
        }
    }

    fn route_member_output(&mut self, now: Time, output: Output) {
        let Some(context) = self.cluster.get_context(now) else { return };
        match output {
            Output::Message(MemberOutput::ToShard { to, lane, message }) => {
                self.network.send_to_endpoint(&context, to, lane, Message::ToShard(message));
            }
            Output::Message(MemberOutput::RelayedReports { relay, payloads, primaries }) => {
                self.network.send_reports(&context, relay, payloads, primaries)
            }
            Output::Message(MemberOutput::Multicast { destinations, lane, body }) => {
                let first_index = self.forwarder.get_outputs().len();
                self.network.send_multicast(&context, &mut self.forwarder, &destinations, lane, body.clone());
                let (outputs, transport) = (self.forwarder.get_outputs().range(first_index..), &self.network.transport);
                if let Some(next_hops) = find_backlogs(transport, outputs)
                    && let Ok(Broadcast::Message(message)) = listcast_wire::decode(&body)
                    && let Ok(group) = message.group.parse()
                {
                    let delivered_bytes = body.len() * destinations.indexes().len();
                    self.member.pause_sends(&context, Pause { group, next_hops, delivered_bytes });
                }
            }
            Output::Destinations(token, destinations) => {
                self.traces.handle_destinations(&context, &mut self.forwarder, token, destinations)
            }
            Output::NeededDirectory(from, version) => {
                self.cluster.request_version_from_endpoint(now, Some(from), version)
            }
        }
    }
}

/// Returns what a multicast with `outputs` waits for, if that must slow its sender: the backlogs among several next hops that
/// are all congested.
fn find_backlogs<'a>(transport: &Transport, outputs: impl Iterator<Item = &'a ForwardOutput>) -> Option<Vec<Endpoint>> {
    let find_congested_hop = |output: &ForwardOutput| match *output {
        ForwardOutput::Send { to, .. } => transport.is_congested(to).then_some(to),
        _ => None,
    };
    // Links that share this peer's uplink get unequal parts of it, so only some of them have the backlog.
    let mut next_hops = outputs.map(find_congested_hop).collect::<Option<Vec<_>>>().filter(|hops| hops.len() > 1)?;
    next_hops.retain(|&to| transport.has_backlog(to));
    (!next_hops.is_empty()).then_some(next_hops)
}
