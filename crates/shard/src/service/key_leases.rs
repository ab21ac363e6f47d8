//! Removes the keys whose lease has ended. The groups record those, so a new primary continues the work.

use super::Server;
use super::removal_space::RemovalCause;
use super::scans::Scan;
use crate::outbox::ShardOutput;
use crate::state::entry::Entry;
use crate::state::hash_ordered_map::HashPrefix;
use bytes::Bytes;
use itertools::Itertools;
use listcast_group::{GroupName, SendRef, Sequence};
use listcast_wire::{Lane, PeerId};
use std::ops::Range;

/// The primary serves calls between two steps of this many removals.
const MAX_STEP_REMOVAL_COUNT: usize = 256;

impl Server<'_> {
    /// Must follow the end of a membership of `name`.
    pub(super) fn remove_leased_keys(&mut self, name: &GroupName) {
        if !self.try_remove_leased_keys(name) {
            self.requeue_scan(Scan::RemoveLeasedKeys);
        }
    }

    /// Returns whether the groups of `range` have no ended lease left that has space for its removal.
    pub(super) fn remove_leased_keys_in_range(&mut self, range: Range<HashPrefix>) -> bool {
        let groups = self.state.groups.iter_range(range).filter(|(_, group)| group.find_ended_lease().is_some());
        groups.map(|(name, _)| name.clone()).collect_vec().iter().all(|name| self.try_remove_leased_keys(name))
    }

    /// Returns whether `name` has no ended lease left that has space for its removal.
    fn try_remove_leased_keys(&mut self, name: &GroupName) -> bool {
        for _ in 0..MAX_STEP_REMOVAL_COUNT {
            let Some(group) = self.state.groups.get(name) else { return true };
            let Some((key, owner)) = group.find_ended_lease() else { return true };
            if self.is_backlogged() {
                return false;
            }
            let (key, sequence) = (key.to_owned(), group.get_next_sequence(&self.state.header));
            if !self.take_removal_space(RemovalCause::EndedLease, key.len()) {
                return true;
            }
            let saved_at_ms = self.read_save_time();
            self.append_entry(Entry::RemoveLeasedKey { group: name.clone(), key: key.clone(), sequence, saved_at_ms });
            self.announce_removal(name, &key, owner, (sequence, saved_at_ms));
        }
        false
    }

    /// Must follow the entry with which the primary has saved the removal of `key` as the message `sequence` of `sender`.
    pub(super) fn announce_removal(
        &mut self,
        name: &GroupName,
        key: &str,
        sender: PeerId,
        (sequence, saved_at_ms): (Sequence, Option<u64>),
    ) {
        self.schedule_expiry(name);
        let send = SendRef { payload: &Bytes::new(), idempotency_key: None, key: Some(key), expected_sequence: None };
        self.send_to_edges(name, (sequence, saved_at_ms), sender, send);
        if let Some(fan_out) = self.begin_fan_out(name, sequence, saved_at_ms) {
            let body = fan_out.encode_message(name, sequence, sender, send);
            let destinations = fan_out.destinations;
            self.hold_output(ShardOutput::Multicast { destinations, lane: Lane::Data, body }, None);
            self.confirm_fan_out(name, sequence);
        }
    }
}
