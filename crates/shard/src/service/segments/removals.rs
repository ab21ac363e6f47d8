//! Tells the controllers which peers they may remove.
//!
//! A failed holder stays live in the directory until the detector's verdict. So another copy counts only if its holder has
//! answered since the controllers' question.

use super::copies::{ListedCopy, Status, list_counted_holders};
use super::placement::Holder;
use crate::outbox::ShardOutput;
use crate::service::Server;
use crate::state::segments::SegmentEntry;
use itertools::Itertools;
use listcast_directory::{HolderCheck, ShardReport};
use listcast_holder::{Address, Body, CopyId, SegmentId};
use listcast_wire::{Endpoint, PeerId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The controllers act on an answer within 2 s, and the directory then shows the removal. Until this time has passed, no
/// other copy is released, and no row is dropped, because of a copy of a peer that may go.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Removals {
    /// That of the last [`HolderCheck`].
    token: Option<u64>,
    /// The holders that have not answered since, each with a copy to ask for.
    pub silent_holders: BTreeMap<Endpoint, CopyId>,
    /// Until when each of these peers may be removed because of an answer.
    leaving_peers: BTreeMap<PeerId, Time>,
    /// The last entry that has changed or removed a segment of each holder. It may be absent once that is committed.
    change_indexes: BTreeMap<PeerId, u64>,
}

impl Removals {
    pub fn is_leaving(&self, now: Time, holder: &Holder) -> bool {
        self.leaving_peers.get(&holder.peer).is_some_and(|&end_time| now < end_time)
    }
}

impl Server<'_> {
    pub(super) fn count_lasting_copies(&self, copies: &[ListedCopy]) -> usize {
        self.list_lasting_holders(copies).len()
    }

    /// Returns one holder for each host that has confirmed one of `copies`, and is neither draining nor about to be removed.
    pub(super) fn list_lasting_holders(&self, copies: &[ListedCopy]) -> Vec<Holder> {
        let is_leaving = |holder| self.service.segments.removals.is_leaving(self.context.now, &holder);
        let copies = copies.iter().copied().filter(|copy| !copy.holder.is_some_and(is_leaving)).collect_vec();
        list_counted_holders(&copies, &[Status::Intact])
    }

    /// Returns the holders of the listed segments that `entry` would change or remove.
    pub(super) fn list_affected_holders(&self, entry: &SegmentEntry) -> Vec<PeerId> {
        let indexes = match entry {
            SegmentEntry::AddSegment { replaced, .. } => replaced.as_slice(),
            SegmentEntry::SetHolders { index, .. } | SegmentEntry::RemoveSegment(index) => std::slice::from_ref(index),
            SegmentEntry::SealKeys
            | SegmentEntry::StartRun
            | SegmentEntry::FinishRun
            | SegmentEntry::RecordLoss
            | SegmentEntry::DropRows => &[],
        };
        let segments = indexes.iter().filter_map(|&index| self.state.segments.get_segment(index));
        segments.flat_map(|segment| &segment.placements).map(|placement| placement.peer).collect()
    }

    /// Records that the last entry has changed or removed a segment of each of `peers`.
    pub(super) fn record_affected_holders(&mut self, peers: Vec<PeerId>) {
        let change_indexes = &mut self.service.segments.removals.change_indexes;
        change_indexes.retain(|_, index| *index > self.log.get_commit_index());
        change_indexes.extend(peers.into_iter().map(|peer| (peer, self.log.get_last_index())));
    }

    /// Returns whether a failover could bring back a segment of one of `peers`, or its earlier holders.
    fn has_uncommitted_change(&self, peers: &[PeerId]) -> bool {
        let segments = &self.service.segments;
        let indexes = peers.iter().filter_map(|peer| segments.removals.change_indexes.get(peer));
        indexes.chain([&segments.activation_index]).any(|&index| index > self.log.get_commit_index())
    }

    /// Answers `check`, or asks the silent holders if the answer depends on them. The controllers repeat it.
    pub fn handle_holder_check(&mut self, check: HolderCheck) {
        if self.context.directory.version() < check.version {
            return;
        }
        let peers = BTreeSet::from_iter(&check.peers);
        let is_affected = |copy: &ListedCopy| peers.contains(&copy.placement.peer);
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
            let (now, leaving_peers) = (self.context.now, &mut self.service.segments.removals.leaving_peers);
            leaving_peers.retain(|_, end_time| now < *end_time);
            let removed_peers = check.peers.iter().filter(|peer| !peers.contains(peer));
            leaving_peers.extend(removed_peers.map(|&peer| (peer, now + REMOVAL_TIMEOUT)));
            let must_wait = self.has_uncommitted_change(&check.peers);
            let answer = HolderCheck { shard: self.state.shard, peers, ..check };
            let output = ShardOutput::ToController(ShardReport::NeededHolders(answer));
            // It needs no barrier, because the controllers ignore the answer of a replaced primary.
            return if must_wait { self.hold_output(output, None) } else { self.environment.outputs.push_back(output) };
        }
        for (holder, copy) in silent_holders {
            self.send_segment_message(Address::for_holder(holder), Body::Query(vec![copy]));
        }
    }
}

/// Returns those `peers` whose removal, after that of the earlier others, would leave one of `segments` no copy that `is_counted`.
/// A denied copy is needed too, because it may be on a volume that is not mounted.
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
            copies.iter().any(|copy| copy.placement.peer == peer)
                && list_counted_holders(&remaining, &[Status::Intact, Status::Expected]).is_empty()
        });
        removed_peers.extend((!is_needed).then_some(peer));
        is_needed
    };
    peers.iter().copied().filter(is_needed).collect()
}
