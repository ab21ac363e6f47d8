//! The roles that act for the local application and its devices.

use listcast_directory::{Context, DirectoryUpdate};
use listcast_edge::{Edge, EdgeOutput};
use listcast_group::delivery::Broadcast;
use listcast_group::edge::EDGE_ID_FLAG;
use listcast_group::protocol::ToMember;
use listcast_group::{ErrorCode, EventSink, OperationError};
use listcast_member::{Member, MemberOutput};
use listcast_wire::{Endpoint, Lane, Time};

/// What the core needs to know of the member and its sink.
#[derive(Clone, Copy, Default)]
pub(crate) struct MemberState {
    pub has_subscriber: bool,
    pub oldest_unacknowledged_time: Option<Time>,
    pub is_saturating: bool,
}

pub(crate) struct MemberRoles {
    pub member: Member,
    /// Present once a device has connected, or a session has been adopted.
    pub edge: Option<Box<Edge>>,
    pub malformed_multicast_count: u64,
}

/// The answers of one frame are for one member or device.
fn is_for_edge(message: &ToMember) -> bool {
    match message {
        ToMember::Edge(_) => true,
        ToMember::Answers(answers) => answers.first().is_some_and(|answer| answer.id & EDGE_ID_FLAG != 0),
        _ => false,
    }
}

impl MemberRoles {
    pub fn new(random_seed: u64) -> Self {
        Self { member: Member::new(random_seed), edge: None, malformed_multicast_count: 0 }
    }

    #[inline]
    pub fn get_state(&self) -> MemberState {
        MemberState {
            has_subscriber: self.member.has_subscriber(),
            oldest_unacknowledged_time: self.member.get_oldest_unacknowledged_time(),
            is_saturating: self.member.is_saturating(),
        }
    }

    /// Returns whether a flush must follow.
    #[inline]
    pub fn handle_multicast(&mut self, context: &Context, body: &[u8], sink: &mut dyn EventSink) -> bool {
        match listcast_wire::decode(body).inspect(listcast_wire::audit_variants) {
            Ok(Broadcast::ForEdges(update)) => {
                self.edge.as_mut().map(|edge| edge.handle_update(context, *update)).is_some()
            }
            Ok(broadcast) => self.member.handle_broadcast(context, broadcast, sink),
            Err(error) => {
                self.malformed_multicast_count += 1;
                tracing::debug!(%error, "dropped a multicast");
                false
            }
        }
    }

    pub fn handle_shard_message(&mut self, context: &Context, from: Endpoint, message: ToMember) {
        if !is_for_edge(&message) {
            return self.member.handle_shard_message(context, from, message);
        }
        let edge = self.edge.get_or_insert_default();
        match message {
            ToMember::Edge(message) => edge.handle_shard_message(context, message),
            ToMember::Answers(answers) => answers.into_iter().for_each(|answer| edge.handle_answer(context, answer)),
            _ => {}
        }
    }

    pub fn handle_directory_update(&mut self, context: &Context, update: &DirectoryUpdate) {
        self.member.handle_directory_update(context, update);
        self.edge.iter_mut().for_each(|edge| edge.handle_directory_update(context, update));
    }

    /// `has_backlog` tells whether the link to a next hop still delays the multicasts that have paused a group.
    #[inline]
    pub fn flush_member(
        &mut self,
        context: &Context,
        sink: &mut dyn EventSink,
        has_backlog: impl Fn(Endpoint) -> bool,
    ) {
        self.member.resume_sends(context, sink, has_backlog);
        self.member.flush(context, sink);
        if sink.is_falling_behind() {
            self.member.pause_sends_for_sink(context, sink);
        }
    }

    /// Must follow each flush of the member. The edge's calls go through the member, and share its order and flow control.
    /// Returns whether the member needs another flush, because it has been given a call or has lost a result.
    #[inline(never)]
    pub fn flush_edge(
        &mut self,
        context: &Context,
        is_draining: bool,
        mut route_output: impl FnMut(MemberOutput),
    ) -> bool {
        let Some(edge) = &mut self.edge else { return false };
        if is_draining {
            edge.stop(context, || OperationError::refused(ErrorCode::Unavailable, "this peer is shutting down"));
        }
        let completions = self.member.take_edge_completions();
        let mut needs_flush = !completions.is_empty();
        completions.into_iter().for_each(|(token, result)| edge.handle_completion(context, token, result));
        edge.flush(context);
        while let Some(output) = edge.poll_output() {
            match output {
                EdgeOutput::Call(token, request) => {
                    self.member.submit_request(context, token, request);
                    needs_flush = true;
                }
                EdgeOutput::ToShard(to, message) => {
                    route_output(MemberOutput::ToShard { to, lane: Lane::Data, message })
                }
            }
        }
        needs_flush
    }

    #[inline]
    pub fn poll_timeout(&self) -> Option<Time> {
        self.member.poll_timeout().into_iter().chain(self.edge.as_ref().and_then(|edge| edge.poll_timeout())).min()
    }
}
