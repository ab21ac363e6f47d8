//! Removes the peers that the directory lists as decommissioned from the shard's groups. After an accepted loss, the
//! log may lack removals that the directory has forgotten. The shard then gets them from the controllers before it takes a call.

use super::Server;
use super::scans::Scan;
use crate::outbox::ShardOutput;
use crate::state::entry::Entry;
use crate::state::group::Group;
use crate::state::hash_ordered_map::{END_PREFIX, HashPrefix};
use itertools::Itertools;
use listcast_directory::{ShardReport, UndoneRemovals};
use listcast_group::Operation;
use listcast_group::protocol::Call;
use listcast_wire::{DirectoryVersion, PeerId, Time};
use rustc_hash::FxHashSet;
use std::ops::Range;
use std::time::Duration;

/// The controllers forget the peers once every shard has reported. Until then, the report is repeated.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// A removal scans the groups, at about 200 ns each. The peers of this much time per group share one scan.
const BATCH_DELAY_PER_GROUP: Duration = Duration::from_micros(40);
/// The interval at which a shard asks for its undone removals, or checks whether it has made them.
const UNDONE_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MIN_BATCH_DELAY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Decommissions {
    pub deadline: Option<Time>,
    undone_removals: Option<Box<UndoneRemovals>>,
}

/// The peers whose recipients in memory one scan removes. Those decommissioned up to `version` have no others. On a full disk,
/// the removal of the remaining peers' first recipients makes room for the restore of their next.
pub(super) struct Removal {
    peers: FxHashSet<PeerId>,
    version: DirectoryVersion,
}

/// Returns those of `peers` that are recipients or admins of `group`, in time that follows the smaller of the two.
fn find_peers(group: &Group, peers: &FxHashSet<PeerId>) -> Vec<PeerId> {
    if group.get_sizes().recipient_count as usize + group.admins.len() > 8 * peers.len() {
        let is_present = |&peer: &PeerId| group.find_recipient(peer).is_some() || group.admins.contains(peer);
        return peers.iter().copied().filter(is_present).collect();
    }
    let present = group.iter_recipients().map(|recipient| recipient.peer).chain(group.admins.iter());
    present.filter(|peer| peers.contains(peer)).collect()
}

impl Server<'_> {
    pub(super) fn iter_pending_decommissions(&self) -> impl ExactSizeIterator<Item = (DirectoryVersion, PeerId)> {
        self.context.directory.iter_decommissioned_after(self.state.header.decommission_version)
    }

    /// Returns whether `call` gives a membership or an admin's role to a peer whose pending removal would undo that,
    /// or may do so because its caller knows of a later removal than this primary.
    pub(super) fn adds_decommissioned_peer(&self, caller: PeerId, call: &Call) -> bool {
        if call.removal_version > self.context.directory.version() {
            return true;
        } else if self.iter_pending_decommissions().len() == 0 {
            return false;
        }
        let peers: FxHashSet<PeerId> = match &call.operation {
            Operation::Create { members, .. } => members.iter().copied().chain([caller]).collect(),
            Operation::CreateWithOptions { members, options } => {
                members.iter().chain(&options.admins).copied().chain([caller]).collect()
            }
            Operation::JoinOrCreate { peer, options } => {
                peer.iter().chain(&options.admins).copied().chain([caller]).collect()
            }
            Operation::Join { peer } => [peer.unwrap_or(caller)].into_iter().collect(),
            &Operation::SetAdmin { peer, is_admin: true } => [peer].into_iter().collect(),
            Operation::ReplaceAdmins { admins, .. } => admins.iter().copied().collect(),
            _ => return false,
        };
        self.iter_pending_decommissions().any(|(_, peer)| peers.contains(&peer))
    }

    /// Returns whether a call must wait, because a removal could undo it, or a removed peer could be its caller.
    #[inline]
    pub(super) fn has_undone_removals(&self) -> bool {
        self.state.header.decommission_version < self.context.directory.forgotten_removal_version()
    }

    pub fn handle_undone_removals(&mut self, removals: UndoneRemovals) {
        let is_current = removals.start_version == self.state.header.decommission_version
            && removals.shard.contains_shard(self.state.shard);
        if is_current && self.has_undone_removals() {
            let decommissions = &mut self.service.decommissions;
            (decommissions.undone_removals, decommissions.deadline) = (Some(removals.into()), Some(self.context.now));
        }
    }

    fn repeat_undone_removals(&mut self) {
        let (shard, version) = (self.state.shard, self.state.header.decommission_version);
        self.service.decommissions.deadline = Some(self.context.now + UNDONE_RETRY_INTERVAL);
        let removals = self.service.decommissions.undone_removals.as_ref();
        let Some(removals) = removals.filter(|removals| removals.start_version == version) else {
            return self.hold_output(ShardOutput::ToController(ShardReport::Decommissioned { shard, version }), None);
        };
        let peers = removals.peers.iter().copied().chain(self.context.directory.iter_revoked_peers());
        let mut removal = Removal { peers: peers.collect(), version: removals.end_version };
        let archived_count = removal.peers.iter().sorted_unstable().filter(|&&peer| !self.restore_peer(peer)).count();
        removal.version = if archived_count == 0 { removal.version } else { 0 };
        self.start_removal(removal);
    }

    fn start_removal(&mut self, removal: Removal) {
        if !self.is_backlogged() && !self.service.scans.iter().any(|scan| matches!(scan, Scan::RemovePeers(_))) {
            self.restore_removed_peers(removal.peers.iter().copied().sorted_unstable());
            self.start_scan(Scan::RemovePeers(removal));
        }
    }

    /// Must follow the activation and each change of the directory.
    pub(super) fn schedule_decommissions(&mut self) {
        if self.has_undone_removals() {
            self.service.decommissions.deadline.get_or_insert(self.context.now);
            return;
        }
        let (is_listed, is_pending) = (
            self.context.directory.iter_decommissioned_after(0).len() > 0,
            self.iter_pending_decommissions().len() > 0,
        );
        let deadline = &mut self.service.decommissions.deadline;
        if is_pending || (is_listed && deadline.is_none()) {
            let time = self.context.now + MIN_BATCH_DELAY.max(BATCH_DELAY_PER_GROUP * self.state.groups.len() as u32);
            *deadline = Some(deadline.map_or(time, |earlier| earlier.min(time)));
        }
    }

    pub(super) fn run_decommissions(&mut self) {
        if self.service.decommissions.deadline.take_if(|deadline| *deadline <= self.context.now).is_none() {
            return;
        }
        if self.has_undone_removals() {
            return self.repeat_undone_removals();
        }
        self.service.decommissions.undone_removals = None;
        let (versions, peers): (Vec<_>, Vec<_>) = self.iter_pending_decommissions().unzip();
        // A peer's archived recipients are restored first, because their groups count them.
        let restored_flags = peers.iter().map(|&peer| self.restore_peer(peer)).collect_vec();
        let blocked_version = restored_flags.iter().position(|is_restored| !is_restored).map(|index| versions[index]);
        let ready_count = versions.partition_point(|&version| blocked_version.is_none_or(|blocked| version < blocked));
        if !peers.is_empty() {
            let (peers, version) = (peers.into_iter().collect(), versions[..ready_count].last().copied().unwrap_or(0));
            self.start_removal(Removal { peers, version });
        }
        let (shard, version) = (self.state.shard, self.state.header.decommission_version);
        if self.context.directory.iter_decommissioned_after(0).next().is_some_and(|(first, _)| first <= version) {
            self.hold_output(ShardOutput::ToController(ShardReport::Decommissioned { shard, version }), None);
            self.service.decommissions.deadline = Some(self.context.now + REPORT_INTERVAL);
        }
        self.schedule_decommissions();
    }

    pub(super) fn remove_peers(&mut self, range: Range<HashPrefix>, removal: &Removal) {
        let version = if range.end == END_PREFIX { removal.version } else { 0 };
        let groups = self.state.groups.iter_range(range).map(|(name, group)| {
            let mut found = find_peers(group, &removal.peers);
            // A last admin stays, so each scan that completes no removal would log it again.
            if removal.version == 0 && group.admins.len() == 1 {
                found.retain(|&peer| group.find_recipient(peer).is_some());
            }
            (name, found)
        });
        let groups = groups.filter(|(_, found)| !found.is_empty()).map(|(name, found)| (name.clone(), found));
        let groups = groups.collect_vec();
        let owed_peers =
            removal.peers.iter().filter(|&&peer| version > 0 && self.state.notices.find_record(peer).is_some());
        let notices = owed_peers.map(|&peer| (peer, u64::MAX)).collect_vec();
        if !notices.is_empty() {
            self.append_lazy_entry(Entry::ClearNotices(notices));
        }
        if version > 0 || !groups.is_empty() {
            self.append_lazy_entry(Entry::RemovePeers { version, groups: groups.clone() });
        }
        let device_groups = groups.iter().filter(|(_, found)| found.iter().any(|peer| peer.is_device()));
        device_groups.for_each(|(name, _)| self.raise_status_floor(name));
        for (name, found) in &groups {
            found.iter().for_each(|&peer| self.handle_recipient_change(name, Some(peer)));
        }
        groups.iter().for_each(|(name, _)| self.remove_leased_keys(name));
    }
}
