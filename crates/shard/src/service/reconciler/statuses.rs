//! Sends members their statuses.

use super::fan_out::list_candidates;
use super::turn_queue::Process;
use super::watch::is_behind;
use super::{FRAME_COST_BYTES, GROUP_COST_BYTES, Reconciler};
use crate::outbox::ShardOutput;
use crate::service::Server;
use crate::state::group::{Group, Lifecycle, Recipient};
use listcast_group::delivery::{Broadcast, GroupStatus, SizeClass};
use listcast_group::protocol::ToMember;
use listcast_group::{GroupName, Position, Sequence};
use listcast_wire::{Lane, PeerId};
use std::collections::BTreeSet;

const MAX_STATUSES_PER_FRAME: usize = 128;

/// The groups whose status one member gets at its next turn.
#[derive(Default)]
pub(super) struct QueuedStatuses {
    /// With their hashes, so that the member fetches them in the order of the rows on disk.
    names: BTreeSet<(u64, GroupName)>,
    /// Whether an earlier notification may have been lost.
    is_repeat: bool,
}

impl Reconciler {
    pub(super) fn queue_status(&mut self, process: Process, name: &GroupName, is_repeat: bool) {
        let queued = self.statuses.get_or_insert(process);
        queued.names.insert((name.get_hash(), name.clone()));
        queued.is_repeat |= is_repeat;
    }
}

fn get_recipient_size_class(group: &Group) -> SizeClass {
    SizeClass::from_member_count(group.get_sizes().recipient_count as usize)
}

/// Returns whether two recipients of one group agree in all that [`Server::create_status`] reads.
fn has_equal_status(first: &Recipient, second: &Recipient) -> bool {
    (first.acknowledged, first.expired_through, &first.intervals, first.get_purged_ranges())
        == (second.acknowledged, second.expired_through, &second.intervals, second.get_purged_ranges())
}

impl Server<'_> {
    /// Returns the `last_sequence` for a recipient of `group`. A retired group has missed the skip of a forced recovery,
    /// below which cursors are valid. `sequence_floor` alone may be too high: it differs among the replicas after a split.
    fn get_status_sequence(&self, group: &Group) -> Sequence {
        if group.lifecycle != Lifecycle::Retired {
            return group.last_sequence;
        }
        let index_floor = self.log.get_assignment().get_index_floor(self.context.directory);
        group.last_sequence.max(index_floor.min(self.state.header.generations.sequence_floor))
    }

    fn get_sequence_bound(&self, name: &GroupName) -> Sequence {
        self.state.get_sequence_bound(name).max(self.get_home_sequence_floor(name))
    }

    fn create_status(&self, name: &GroupName, group: Option<&Group>, recipient: Option<&Recipient>) -> GroupStatus {
        // A retired group knows only the sequences of its recipients, so its skipped range may include later messages.
        let group = group.filter(|group| recipient.is_some() || group.lifecycle != Lifecycle::Retired);
        let purged_ranges = group.zip(recipient).map(|(group, recipient)| group.list_purged_ranges(recipient));
        let (header, log_index) = (&self.state.header, self.log.get_last_index());
        let loss_floor = self.log.get_assignment().get_index_floor(self.context.directory);
        let acknowledged = recipient.map_or(Position::default(), |recipient| recipient.acknowledged);
        let skipped_ranges = group.into_iter().flat_map(|group| group.iter_skipped_ranges(header));
        let expired_through = recipient.map_or(0, |recipient| recipient.expired_through);
        let has_loss_expired = acknowledged.sequence < loss_floor && loss_floor <= expired_through;
        GroupStatus {
            group: name.clone(),
            log_index,
            index_floor: header.skip_index.max(if loss_floor <= log_index { loss_floor } else { 0 }),
            last_sequence: group
                .filter(|_| recipient.is_some())
                .map_or_else(|| self.get_sequence_bound(name), |group| self.get_status_sequence(group)),
            acknowledged,
            skipped_ranges: skipped_ranges.filter(|range| range.1 > acknowledged.sequence).collect(),
            expired_through,
            lost_through: if has_loss_expired && self.context.directory.is_version_6_active() { loss_floor } else { 0 },
            purged_ranges: purged_ranges.unwrap_or_default(),
            deletions: group
                .zip(recipient)
                .map(|(group, _)| group.list_deletions(acknowledged.sequence))
                .unwrap_or_default(),
            intervals: recipient.map(|recipient| recipient.intervals.clone()).unwrap_or_default(),
        }
    }

    /// Returns the status of `peer`, unless the disk has yet to show that it has no record.
    pub(super) fn find_status(&mut self, name: &GroupName, peer: PeerId) -> Option<GroupStatus> {
        self.require_record(name, peer).then(|| {
            let group = self.state.groups.get(name);
            self.create_status(name, group, group.and_then(|group| group.find_recipient(peer)))
        })
    }

    /// Must follow each entry that changes the intervals or the gap of `peer`, or else of any recipient.
    pub(in crate::service) fn handle_recipient_change(&mut self, name: &GroupName, peer: Option<PeerId>) {
        let watches = &mut self.service.reconciler.watches;
        let Some(group) = self.state.groups.get(name) else { return drop(watches.groups.remove(name)) };
        watches.record_change(self.context, name, group, self.log.get_last_index());
        if let Some(large_group) = watches.groups.get_mut(name).and_then(|watch| watch.large_group.as_mut()) {
            let (directory, member_count) = (self.context.directory, group.get_member_count());
            large_group
                .cached
                .take_if(|cached| peer.is_none_or(|peer| !cached.record_change(directory, peer, member_count)));
        }
        let size_class = peer.map_or_else(|| get_recipient_size_class(group), |_| SizeClass::default());
        self.announce_statuses(name, size_class, |group| match peer {
            Some(peer) => group.find_recipient(peer).into_iter().collect(),
            None => group.iter_recipients().collect(),
        });
    }

    /// Must follow the deletion of a message. It changes no membership, so a large group visits only its live members.
    pub(in crate::service) fn announce_deletion(&mut self, name: &GroupName) {
        let Some(group) = self.state.groups.get(name) else { return };
        self.service.reconciler.watches.record_change(self.context, name, group, self.log.get_last_index());
        let size_class = get_recipient_size_class(group);
        let live_peers = self.list_live_members(name);
        self.announce_statuses(name, size_class, |group| list_candidates(group, live_peers));
    }

    /// Sends a status to each recipient from `list_recipients` that is live and behind.
    fn announce_statuses(
        &mut self,
        name: &GroupName,
        size_class: SizeClass,
        list_recipients: impl FnOnce(&Group) -> Vec<&Recipient>,
    ) {
        let group = &self.state.groups[name];
        let recipients = list_recipients(group);
        // The members of a group that was created with all of them have the same status.
        let median = recipients.get(recipients.len() / 2).copied().filter(|_| size_class.is_large());
        let mut destinations = Vec::new();
        for recipient in recipients.into_iter().filter(|recipient| is_behind(recipient, group.last_sequence)) {
            let Some(endpoint) = self.get_live_members().find_endpoint(recipient) else { continue };
            if median.is_some_and(|median| has_equal_status(median, recipient)) {
                destinations.push(endpoint);
            } else {
                self.service.reconciler.queue_status((endpoint, recipient.peer), name, false);
            }
        }
        if !destinations.is_empty() {
            let status = Broadcast::Status(self.create_status(name, Some(group), median).into(), size_class);
            self.multicast_to_group(name, destinations.into_iter().collect(), &status);
        }
    }

    /// Must follow [`Self::announce_deletion`], and [`Self::handle_recipient_change`] for a purge.
    pub(in crate::service) fn require_notice_confirmations(&mut self, name: &GroupName) {
        if let Some(watch) = self.service.reconciler.watches.groups.get_mut(name) {
            watch.notice_index = Some(self.log.get_last_index());
        }
    }

    /// Lets the process of `peer` forget a membership that the shard has dropped without its ack.
    pub(in crate::service) fn announce_dropped_membership(&mut self, name: &GroupName, peer: PeerId) {
        if let Some(endpoint) = self.get_live_members().find_peer_endpoint(peer) {
            self.service.reconciler.queue_status((endpoint, peer), name, true);
        }
    }

    /// Sends one frame to the member whose turn it is, and returns whether there was one.
    pub(super) fn send_statuses(&mut self) -> bool {
        let Some((process @ (to, peer), mut queued)) = self.service.reconciler.statuses.pop_work() else {
            return false;
        };
        // A new process takes its position from its first status, so a deposed primary must not send one.
        self.append_barrier();
        let names = std::iter::from_fn(|| queued.names.pop_first()).take(MAX_STATUSES_PER_FRAME);
        let statuses: Vec<_> = names.filter_map(|(_, name)| self.find_status(&name, peer)).collect();
        self.charge_budget(FRAME_COST_BYTES + statuses.len() * GROUP_COST_BYTES);
        let lane = Lane::select_for_attempt(queued.is_repeat.into());
        self.hold_output(ShardOutput::ToMember { to, lane, message: ToMember::Statuses(statuses) }, None);
        if !queued.names.is_empty() {
            *self.service.reconciler.statuses.get_or_insert(process) = queued;
        }
        true
    }
}
