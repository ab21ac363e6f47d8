//! Tells members of changes to their membership, at a rate that a very large group cannot raise.
//!
//! Each unicast to a new neighbor costs a key agreement, so 40,000 at once would stop the process for a second.

use super::Server;
use super::fetch::create_status;
use crate::outbox::ShardOutput;
use listcast_group::protocol::{Broadcast, ToMember};
use listcast_group::{GroupName, MAX_GROUP_MEMBERS};
use listcast_wire::{Lane, PeerId, Time};
use std::collections::VecDeque;
use std::time::Duration;

const BATCH_LENGTH: usize = 64;
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// Further statuses are dropped. An audit repeats a join, and a notification a leave.
const MAX_QUEUE_LENGTH: usize = 2 * MAX_GROUP_MEMBERS;

/// The statuses that wait for their turn.
#[derive(Default)]
pub(super) struct PushQueue {
    entries: VecDeque<(GroupName, Vec<PeerId>)>,
    peer_count: usize,
    next_batch_time: Time,
}

impl PushQueue {
    pub fn poll_timeout(&self) -> Option<Time> {
        (!self.entries.is_empty()).then_some(self.next_batch_time)
    }
}

impl Server<'_> {
    /// Sends `peer`, or else every recipient, its status after a change of membership.
    pub(super) fn push_statuses(&mut self, name: &GroupName, peer: Option<PeerId>) {
        self.forget_destinations(name);
        let Some(group) = self.state.groups.get(name) else { return };
        let has_leave = !group.exists || peer.is_some_and(|peer| !group.is_member(peer));
        let peers = peer.map_or_else(|| self.multicast_common_status(name), |peer| vec![peer]);
        self.push_to_peers(name, peers);
        if has_leave {
            self.watch_group(name, None);
        }
    }

    /// Multicasts the status that the members of a new, large group share. Returns the recipients that it did not cover.
    fn multicast_common_status(&mut self, name: &GroupName) -> Vec<PeerId> {
        let Some(group) = self.state.groups.get(name) else { return Vec::new() };
        let get_status =
            |recipient| create_status(name, self.log.get_last_index(), group.last_sequence, Some(recipient));
        let common_status = group.recipients.iter().nth(group.recipients.len() / 2).map(get_status);
        let Some(status) = common_status.filter(|_| group.recipients.len() > BATCH_LENGTH) else {
            return group.recipients.iter().map(|recipient| recipient.peer).collect();
        };
        let (covered, others): (Vec<_>, Vec<_>) = group.recipients.iter().partition(|next| get_status(next) == status);
        let destinations = covered.iter().filter_map(|next| self.context.directory.find_live_endpoint(&next.peer));
        let message = Broadcast::Status(Box::new(status));
        let output = ShardOutput::Multicast { destinations: destinations.collect(), lane: Lane::Data, message };
        let others = others.iter().map(|recipient| recipient.peer).collect();
        // Nothing reports the loss of a multicast.
        self.service.audits.request_group_audit(self.context.now, group);
        self.hold_output(output, None);
        others
    }

    /// Sends a few statuses at once, and queues many. The caller has appended an entry or a barrier.
    pub(super) fn push_to_peers(&mut self, name: &GroupName, peers: Vec<PeerId>) {
        let queue = &mut self.service.pushes;
        if peers.len() <= BATCH_LENGTH {
            peers.into_iter().for_each(|peer| self.push_status(name, peer));
        } else if queue.peer_count + peers.len() <= MAX_QUEUE_LENGTH {
            queue.peer_count += peers.len();
            queue.entries.push_back((name.clone(), peers));
        } else {
            peers.into_iter().for_each(|peer| self.handle_lost_statuses(peer));
        }
    }

    /// Sends the next batch if it is due. The groups take turns.
    pub(super) fn run_pushes(&mut self) {
        let (now, is_backlogged) = (self.context.now, self.is_backlogged());
        let queue = &mut self.service.pushes;
        if queue.poll_timeout().is_none_or(|time| now < time) {
            return;
        }
        queue.next_batch_time = now + BATCH_INTERVAL;
        let Some((name, mut peers)) = queue.entries.pop_front_if(|_| !is_backlogged) else { return };
        let batch = peers.split_off(peers.len().saturating_sub(BATCH_LENGTH));
        queue.peer_count -= batch.len();
        queue.entries.extend((!peers.is_empty()).then(|| (name.clone(), peers)));
        self.append_barrier();
        batch.into_iter().for_each(|peer| self.push_status(&name, peer));
    }

    fn push_status(&mut self, name: &GroupName, peer: PeerId) {
        if let Some((to, status)) = self.context.directory.find_live_endpoint(&peer).zip(self.get_status(name, peer)) {
            let message = ToMember::Statuses(vec![status]);
            self.hold_output(ShardOutput::ToMember { to, lane: Lane::Data, message }, None);
        }
    }
}
