//! The connections of devices. The edge's calls go through the member, and share its order and flow control.

use super::Peer;
use super::application::get_serving_context;
use super::drain::DrainPhase;
use crate::message::Message;
use listcast_edge::{ConnectOptions, ConnectionId, DeviceCommand, DeviceEvent, EdgeOutput};
use listcast_group::edge::{EDGE_ID_FLAG, EdgeUpdate};
use listcast_group::protocol::ToMember;
use listcast_group::{ErrorCode, OperationError};
use listcast_wire::{Lane, Time};

/// The answers of one frame are for one member or device.
pub(super) fn is_for_edge(message: &ToMember) -> bool {
    match message {
        ToMember::Edge(_) => true,
        ToMember::Answers(answers) => answers.first().is_some_and(|answer| answer.id & EDGE_ID_FLAG != 0),
        _ => false,
    }
}

impl Peer {
    /// Starts the connection of a device. [`Self::poll_device_event`] returns its events.
    pub fn connect_device(&mut self, now: Time, options: ConnectOptions) -> Result<ConnectionId, OperationError> {
        let context = get_serving_context(&self.cluster, self.drain_phase, now)?;
        self.edge.get_or_insert_default().connect(&context, options)
    }

    /// Handles a command of a connected device. [`Self::flush`] must follow.
    pub fn handle_device_command(&mut self, now: Time, id: ConnectionId, command: DeviceCommand) {
        if let (Some(edge), Some(context)) = (&mut self.edge, self.cluster.get_context(now)) {
            edge.handle_command(&context, id, command);
        }
    }

    /// Returns the next event for a device. If the peer is dropped, its connections end without an event.
    #[inline]
    pub fn poll_device_event(&mut self) -> Option<(ConnectionId, DeviceEvent)> {
        self.edge.as_mut()?.poll_event()
    }

    /// Panics if the edge's connections or routes are inconsistent. It holds after each flush.
    pub fn check_edge_invariants(&self) {
        self.edge.iter().for_each(|edge| edge.check_invariants());
    }

    #[inline(never)]
    pub(super) fn dispatch_edge_update(&mut self, now: Time, update: EdgeUpdate) {
        if let (Some(edge), Some(context)) = (&mut self.edge, self.cluster.get_context(now)) {
            edge.handle_update(&context, update);
            self.unflushed.member = true;
        }
    }

    #[inline(never)]
    pub(super) fn dispatch_edge_message(&mut self, now: Time, message: ToMember) {
        let Some(context) = self.cluster.get_context(now) else { return };
        let edge = self.edge.get_or_insert_default();
        match message {
            ToMember::Edge(message) => edge.handle_shard_message(&context, message),
            ToMember::Answers(answers) => answers.into_iter().for_each(|answer| edge.handle_answer(&context, answer)),
            _ => {}
        }
        self.unflushed.member = true;
    }

    /// Must follow each flush of the member, and asks for another if it has given that a call or taken a result.
    #[inline(never)]
    pub(super) fn flush_edge(&mut self, now: Time) {
        let (Some(edge), Some(context)) = (&mut self.edge, self.cluster.get_context(now)) else { return };
        if self.drain_phase != DrainPhase::Serving {
            edge.stop(&context, || OperationError::refused(ErrorCode::Unavailable, "this peer is shutting down"));
        }
        for (token, result) in self.member.take_edge_completions() {
            edge.handle_completion(&context, token, result);
            self.unflushed.member = true;
        }
        edge.flush(&context);
        while let Some(output) = edge.poll_output() {
            match output {
                EdgeOutput::Call(token, request) => {
                    self.member.submit_request(&context, token, request);
                    self.unflushed.member = true;
                }
                EdgeOutput::ToShard(to, message) => {
                    self.network.send_to_endpoint(&context, to, Lane::Data, Message::ToShard(message));
                }
            }
        }
    }
}
