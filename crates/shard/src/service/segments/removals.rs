//! Tells the controllers which peers they may decommission or revoke.
//!
//! A failed holder stays live in the directory until the detector's verdict. So another copy counts only if its holder has
//! answered since the controllers' question.

use super::copies::{ListedCopy, Status, list_counted_holders};
use crate::service::Server;
use itertools::Itertools;
use listcast_directory::{HolderCheck, ShardReport};
use listcast_holder::{Address, Body, CopyId, SegmentId};
use listcast_wire::{Endpoint, PeerId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Removals {
    /// That of the last [`HolderCheck`].
    token: Option<u64>,
    /// The holders that have not answered since, each with a copy to ask for.
    pub silent_holders: BTreeMap<Endpoint, CopyId>,
}

impl Server<'_> {
    /// Answers `check`, or asks the silent holders if the answer depends on them. The controllers repeat it.
    pub fn handle_holder_check(&mut self, check: HolderCheck) {
        if self.context.directory.version() < check.version {
            return;
        }
        let peers = BTreeSet::from_iter(&check.peers);
        let is_affected = |copy: &ListedCopy| copy.status != Status::Gone && peers.contains(&copy.placement.peer);
        let segments = self.state.segments.iter_segments().map(|(_, segment)| (segment.id, self.list_copies(segment)));
        let segments = segments.filter(|(_, copies)| copies.iter().any(is_affected)).collect_vec();
        let removals = &mut self.service.segments.removals;
        if removals.token.replace(check.token) != Some(check.token) {
            let copies = segments.iter().flat_map(|(id, copies)| copies.iter().map(move |copy| (*id, copy)));
            removals.silent_holders =
                copies.filter_map(|(id, copy)| Some((copy.holder?.endpoint, copy.placement.get_copy_id(id)))).collect();
        }
        let silent_holders = removals.silent_holders.clone();
        let has_answered = |copy: &ListedCopy| {
            copy.status == Status::Intact
                && copy.holder.is_some_and(|holder| !silent_holders.contains_key(&holder.endpoint))
        };
        let peers = list_needed_peers(&check.peers, &segments, has_answered);
        if peers == list_needed_peers(&check.peers, &segments, |_| true) {
            let answer = HolderCheck { shard: self.state.shard, peers, ..check };
            return self.environment.send_report(ShardReport::NeededHolders(answer));
        }
        for (holder, copy) in silent_holders {
            self.send_segment_message(Address::for_holder(holder), Body::Query(vec![copy]));
        }
    }
}

/// Returns those `peers` whose removal, after that of the earlier others, would leave one of `segments` no copy that `is_counted`.
fn list_needed_peers(
    peers: &[PeerId],
    segments: &[(SegmentId, Vec<ListedCopy>)],
    is_counted: impl Fn(&ListedCopy) -> bool,
) -> Vec<PeerId> {
    let mut removed_peers = BTreeSet::new();
    let is_needed = |&peer: &PeerId| {
        let is_remaining = |copy: &ListedCopy| {
            is_counted(copy) && copy.placement.peer != peer && !removed_peers.contains(&copy.placement.peer)
        };
        let is_needed = segments.iter().any(|(_, copies)| {
            let remaining = copies.iter().copied().filter(is_remaining).collect_vec();
            copies.iter().any(|copy| copy.status != Status::Gone && copy.placement.peer == peer)
                && list_counted_holders(&remaining, &[Status::Intact, Status::Expected]).is_empty()
        });
        removed_peers.extend((!is_needed).then_some(peer));
        is_needed
    };
    peers.iter().copied().filter(is_needed).collect()
}
