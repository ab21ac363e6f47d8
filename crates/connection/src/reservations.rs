//! Keeps the groups of a shared subscriber whose connection has broken for its return. It may still be processing their
//! messages, and its last acks may be lost.

use listcast_group::GroupName;
use listcast_peer::Peer;
use listcast_wire::{Time, Timers};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The groups of a subscriber that has crashed resume elsewhere after this time.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Reservations {
    /// The `subscriber_id` that each group waits for.
    client_ids: FxHashMap<GroupName, u64>,
    deadlines: Timers<u64>,
}

impl Reservations {
    pub fn reserve_groups(&mut self, now: Time, client_id: u64, groups: Vec<GroupName>) {
        if !groups.is_empty() {
            self.client_ids.extend(groups.into_iter().map(|group| (group, client_id)));
            self.deadlines.set(client_id, now + RESERVATION_TIMEOUT);
        }
    }

    pub fn is_reserved(&self, group: &GroupName) -> bool {
        self.client_ids.contains_key(group)
    }

    pub fn remove_group(&mut self, group: &GroupName) {
        self.client_ids.remove(group);
    }

    /// Ends the reservation of `client_id`, and returns its groups, which resume after their last acks.
    pub fn take_groups(&mut self, peer: &mut Peer, client_id: u64) -> Vec<GroupName> {
        self.deadlines.cancel(&client_id);
        let groups = self.client_ids.extract_if(|_, id| *id == client_id).map(|(group, _)| group);
        groups.inspect(|group| peer.rewind_group(group)).collect()
    }

    pub fn end_overdue(&mut self, peer: &mut Peer, now: Time) {
        while let Some(client_id) = self.deadlines.pop_due(now) {
            self.take_groups(peer, client_id);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.deadlines.get_earliest()
    }
}
