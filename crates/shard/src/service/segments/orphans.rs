//! Releases the copies that the shard does not list. Every release waits for the commit of an entry of this epoch, after
//! which no other primary of this history can list them.
//!
//! A release is repeated until its holder confirms it. After a restart or a failover, the holder reports the copy instead.

use super::placement::Holder;
use crate::service::Server;
use crate::state::segments::Placement;
use listcast_directory::is_loss_between;
use listcast_holder::{Address, Body, CopyId, CopyState, SegmentId};
use listcast_wire::{Endpoint, PeerId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A copy that another history may list, or that may be of a segment that was given up, is kept for this many retention periods.
const QUARANTINE_PERIOD_COUNT: u32 = 7;
const REPEAT_INTERVAL: Duration = Duration::from_secs(5);
const MAX_REPEATED_COUNT: usize = 1024;

/// The releases that their holders have not confirmed.
#[derive(Default)]
pub(super) struct Releases {
    unconfirmed: BTreeMap<PeerId, BTreeSet<CopyId>>,
    repeat_time: Time,
}

impl Releases {
    pub fn is_empty(&self) -> bool {
        self.unconfirmed.is_empty()
    }

    pub fn confirm_releases(&mut self, holder: &Holder, states: &[(CopyId, CopyState)]) {
        if let Some(ids) = self.unconfirmed.get_mut(&holder.peer) {
            states.iter().filter(|(_, state)| *state == CopyState::Absent).for_each(|(id, _)| _ = ids.remove(id));
        }
    }
}

impl Server<'_> {
    pub(super) fn repeat_releases(&mut self) {
        let (directory, releases) = (self.context.directory, &mut self.service.segments.releases);
        if self.context.now < releases.repeat_time {
            return;
        }
        releases.repeat_time = self.context.now + REPEAT_INTERVAL;
        releases.unconfirmed.retain(|peer, ids| !ids.is_empty() && directory.find_index(peer).is_some());
        // The other copies may have been lost since the first release. The holder's report then makes this one a spare.
        let copy_target = self.get_copy_target();
        let is_needless = |id: &CopyId| {
            let listed = self.state.segments.find_segment(id.segment);
            listed.is_none_or(|(_, segment)| self.count_lasting_copies(&self.list_copies(segment)) >= copy_target)
        };
        let repeated = self.service.segments.releases.unconfirmed.iter().filter_map(|(peer, ids)| {
            let holder = directory.find_live_endpoint(peer)?;
            Some((holder, ids.iter().copied().filter(is_needless).take(MAX_REPEATED_COUNT).collect()))
        });
        for (holder, ids) in Vec::from_iter(repeated) {
            self.hold_release(holder, ids, Duration::ZERO);
        }
    }

    /// Releases `ids` at `peer`, now or when it is live again.
    fn release_until_confirmed(&mut self, peer: PeerId, ids: Vec<CopyId>) {
        // A holder of release 0.5.0 confirms nothing.
        if self.context.directory.is_version_6_active() && !ids.is_empty() {
            self.service.segments.releases.unconfirmed.entry(peer).or_default().extend(&ids);
        }
        if let Some(holder) = self.context.directory.find_live_endpoint(&peer) {
            self.hold_release(holder, ids, Duration::ZERO);
        }
    }

    /// Handles the reported copies that are neither listed nor being placed.
    pub(super) fn handle_unlisted_copies(&mut self, holder: &Holder, states: Vec<(CopyId, CopyState)>) {
        let stored = states.into_iter().filter(|(_, state)| matches!(state, CopyState::Intact | CopyState::Damaged));
        let orphans: Vec<_> =
            stored.map(|(id, _)| id).filter(|id| !self.record_spare_copy(holder, id.segment)).collect();
        self.release_orphans(holder, orphans);
    }

    /// Releases those `copies` of `holder` whose segments have enough others, in enough sites. A drain needs no more of them than the
    /// remaining hosts can hold.
    pub(super) fn shed_copies(&mut self, holder: &Holder, copies: Vec<CopyId>) {
        if self.is_backlogged() {
            return;
        }
        let required_count = if holder.is_draining { self.get_drain_copy_count() } else { self.get_copy_target() };
        let mut orphans = Vec::new();
        for id in copies {
            let segments = &mut self.service.segments;
            if segments.drafts.is_placing(id.segment) || segments.orders.iter_segments().any(|next| next == id.segment)
            {
                continue;
            }
            let Some((index, segment)) = self.state.segments.find_segment(id.segment) else {
                orphans.push(id);
                continue;
            };
            let (own, others): (Vec<_>, Vec<_>) =
                self.list_copies(segment).into_iter().partition(|copy| copy.placement.peer == holder.peer);
            if self.count_lasting_copies(&others) < required_count.max(1) || self.improves_spread(*holder, &others) {
                continue;
            } else if own.iter().any(|copy| copy.placement.get_copy_id(id.segment) == id) {
                self.set_holders(index, others.iter().map(|copy| copy.placement).collect());
            } else {
                orphans.push(id);
            }
        }
        self.release_orphans(holder, orphans);
    }

    fn release_orphans(&mut self, holder: &Holder, orphans: Vec<CopyId>) {
        if self.is_backlogged() {
            return;
        }
        let epoch = self.log.get_assignment().epoch;
        let (mut own_ids, mut foreign_ids): (Vec<_>, Vec<_>) = orphans.into_iter().partition(|id: &CopyId| {
            let position = id.placement.position;
            self.log.descends_from(position)
                && !is_loss_between(position.epoch, epoch)
                && self.state.header.sealing.loss_index <= position.index
        });
        // A successor overwrites the logs of its predecessor, so only a salvage could still read such a copy.
        let is_undone = |id: &CopyId| id.placement.position.index < self.context.directory.get_index_floor();
        if foreign_ids.iter().any(is_undone)
            && self.state.segments.iter_segments().all(|(_, segment)| self.has_intact_copy(segment))
        {
            own_ids.extend(foreign_ids.extract_if(.., |id| is_undone(id)));
        }
        let quarantine = self.context.directory.settings().retention.saturating_mul(QUARANTINE_PERIOD_COUNT);
        self.release_until_confirmed(holder.peer, own_ids);
        self.hold_release(holder.endpoint, foreign_ids, quarantine);
    }

    /// Releases copies that the last entry does not list.
    pub(super) fn release_placements<'a>(
        &mut self,
        segment: SegmentId,
        placements: impl Iterator<Item = &'a Placement>,
    ) {
        for placement in placements {
            let ids = vec![placement.get_copy_id(segment)];
            // An absent holder may have the only intact copy of a segment that was given up. Its report starts a quarantine.
            if !(self.is_unreadable(segment) && placement.id.position.index < self.state.header.sealing.loss_index) {
                self.release_until_confirmed(placement.peer, ids);
            } else if let Some(holder) = self.context.directory.find_live_endpoint(&placement.peer) {
                self.hold_release(holder, ids, Duration::ZERO);
            }
        }
    }

    fn hold_release(&mut self, holder: Endpoint, copies: Vec<CopyId>, quarantine: Duration) {
        if !copies.is_empty() {
            self.append_barrier();
            let output = self.create_segment_output(Address::for_holder(holder), Body::Release { copies, quarantine });
            self.hold_output(output, None);
        }
    }
}
