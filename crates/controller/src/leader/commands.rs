//! The operators' commands.

use super::Leader;
use super::drains::RemainingHosts;
use crate::state::{State, find_peer};
use listcast_directory::control::{CommandError, FromController, OperatorCommand, SettingsChange};
use listcast_directory::{AcceptedLoss, Change, DeltaError, Directory, PeerRecord, PeerState, ProtocolVersion};
use listcast_wire::{DirectoryVersion, Endpoint, PeerId, PeerIndex};
use rand::RngExt;
use rustc_hash::FxHashSet;

/// The limit on decommissioned peers that some shard has yet to remove from its groups. Every peer holds that list.
const MAX_PENDING_DECOMMISSION_COUNT: usize = 65_536;

fn check_pending_count(directory: &Directory) -> Result<(), CommandError> {
    let has_room = directory.iter_decommissioned_after(0).len() < MAX_PENDING_DECOMMISSION_COUNT;
    has_room.then_some(()).ok_or(CommandError::TooManyDecommissions)
}

impl Leader {
    /// Plans the queued commands. It runs while the draft has no pending change.
    pub(super) fn plan_commands(&mut self, state: &State, voters: &[PeerId]) -> Result<(), DeltaError> {
        for (sender, token, command) in self.take_ready_commands(state, voters) {
            // The check of a removal must see the removals before it.
            self.draft.apply_changes()?;
            let request = (sender.exchange_key, token, command);
            let earlier_result = state.tables.find_command_result(&self.draft.batch, request);
            let no_change = SettingsChange::default();
            let result = match command {
                _ if let Some(result) = earlier_result => result,
                _ if self.draft.directory.is_revoked(&sender.peer_id) => Err(CommandError::SenderRevoked),
                OperatorCommand::Revoke { peer_id } => self.revoke_peer(peer_id, voters),
                OperatorCommand::Decommission { peer_id } => self.decommission_peer(peer_id, voters),
                OperatorCommand::BeginDrain => self.begin_drain(&sender),
                OperatorCommand::FinishDrain => self.finish_drain(&sender, voters),
                OperatorCommand::SetRetention { retention, expected_retention } => self
                    .change_settings(SettingsChange { retention: Some((retention, expected_retention)), ..no_change }),
                OperatorCommand::SetSegmentCopyCount { copy_count, expected_copy_count } => {
                    let segment_copy_count = Some((copy_count, expected_copy_count));
                    self.change_settings(SettingsChange { segment_copy_count, ..no_change })
                }
                OperatorCommand::SetPeerExpiry { peer_expiry, expected_peer_expiry } => {
                    let peer_expiry = Some((peer_expiry, expected_peer_expiry));
                    self.change_settings(SettingsChange { peer_expiry, ..no_change })
                }
                OperatorCommand::SetSettings(change) => self.change_settings(change),
                OperatorCommand::ActivateVersion { version } => self.activate_version(version),
                OperatorCommand::ChangeTenancy { revision, change } => {
                    super::tenancy::change_tenancy(&mut self.draft, revision, change)
                }
                OperatorCommand::RecoverControllers { .. } => Ok(()),
                OperatorCommand::TrustLogs { version } => {
                    self.draft.changes.push(Change::TrustLogs { version: version.min(self.draft.directory.version()) });
                    Ok(())
                }
                OperatorCommand::AnnounceLoss { version } => {
                    let is_announced = self.draft.directory.get_loss_version() > version;
                    self.draft.changes.extend((!is_announced).then_some(Change::AcceptShardLoss));
                    Ok(())
                }
                OperatorCommand::RetiredRestore(..) => Err(CommandError::Conflict),
                OperatorCommand::LowerReplicaTarget { version } => {
                    self.lower_replica_target(version);
                    Ok(())
                }
                OperatorCommand::RecoverShard { shard, epoch, wall_time } => {
                    let loss = AcceptedLoss { wall_time, random_value: self.random.random() };
                    self.shards.force_recovery(&mut self.draft, shard, epoch, loss).ok_or(CommandError::Conflict)
                }
            };
            match result {
                // The removal of a voter is decided once that has left the controllers.
                Err(CommandError::RolesRemain) if command != OperatorCommand::FinishDrain => {
                    self.deferred.dismissing_request = Some((sender, token, command));
                    continue;
                }
                _ if earlier_result.is_some() || command == OperatorCommand::FinishDrain => {}
                Err(error) => self.draft.batch.refused_commands.push((request, error)),
                Ok(()) if state.directory.is_version_6_active() => {
                    self.draft.batch.accepted_commands.push((sender.exchange_key, token))
                }
                Ok(()) => {}
            }
            self.draft.send_message(sender, FromController::CommandResult { token, command, result });
        }
        self.decommissions.forget_removals(state, &mut self.draft);
        self.draft.apply_changes()
    }

    /// Fails, without an effect, if a setting has neither its expected nor its new value.
    fn change_settings(&mut self, change: SettingsChange) -> Result<(), CommandError> {
        let (directory, settings) = (&self.draft.directory, self.draft.directory.settings());
        let copy_count = change.segment_copy_count.filter(|&(new, _)| Some(new) != settings.segment_copy_count);
        let peer_expiry = change.peer_expiry.filter(|&(new, _)| new != self.expiries.peer_expiry);
        let retention = change.retention.filter(|&(new, _)| new != settings.retention);
        let is_valid = |count| directory.is_version_5_active() && settings.get_segment_copy_range().contains(&count);
        if copy_count.is_some_and(|(new, expected)| !is_valid(new) || expected != settings.segment_copy_count)
            || peer_expiry.is_some_and(|(_, expected)| expected != self.expiries.peer_expiry)
            || retention.is_some_and(|(_, expected)| expected != settings.retention)
        {
            return Err(CommandError::Conflict);
        }
        if let Some((copy_count, _)) = copy_count {
            self.shards.segments.change_version = directory.version() + 1;
            self.draft.changes.push(Change::SetSegmentCopyCount { copy_count });
        }
        self.expiries.peer_expiry = peer_expiry.map_or(self.expiries.peer_expiry, |(new, _)| new);
        self.draft.changes.extend(retention.map(|(retention, _)| Change::SetRetention { retention }));
        Ok(())
    }

    /// A peer that is down does not prevent it. Such a peer is refused until it runs a release that supports `version`.
    pub(super) fn activate_version(&mut self, version: ProtocolVersion) -> Result<(), CommandError> {
        if version <= self.draft.directory.active_version() {
            return Ok(());
        }
        let mut outdated_peers = self.draft.directory.iter_outdated_peers(version);
        if let Some((_, PeerRecord { peer_id, .. })) = outdated_peers.next() {
            return Err(CommandError::OutdatedPeers { version, peer_count: 1 + outdated_peers.count(), peer_id });
        }
        self.draft.changes.push(Change::ActivateVersion { version });
        // Only version 5 has a tenancy before an activation, so every live peer knows this change.
        let revision = self.draft.directory.tenancy().revision();
        self.draft.changes.extend((revision > 0).then_some(Change::ConfirmTenancy { revision }));
        Ok(())
    }

    /// If too few hosts are live for the shards to change their configurations, stops counting the storage processes
    /// that were admitted up to `version` and are down.
    fn lower_replica_target(&mut self, version: DirectoryVersion) {
        let directory = &self.draft.directory;
        let storage_peers = || directory.iter_peers().filter(|(_, record)| record.is_storage);
        let live_hosts: FxHashSet<_> =
            storage_peers().filter(|(_, record)| record.is_live()).map(|(_, record)| record.host).collect();
        if live_hosts.len() < directory.get_replica_floor() {
            let down_peers = storage_peers().filter(|(_, record)| !record.is_live() && record.incarnation <= version);
            for (index, record) in Vec::from_iter(down_peers) {
                self.roster.add_change(&mut self.draft, record.peer_id, index, Change::StopStorage { index });
            }
        }
    }

    /// A repetition removes the peer from the groups to which an admin has added it since, as that of a decommission does.
    fn revoke_peer(&mut self, peer_id: PeerId, voters: &[PeerId]) -> Result<(), CommandError> {
        let directory = &self.draft.directory;
        if directory.is_revoked(&peer_id) {
            check_pending_count(directory)?;
        }
        directory.find_index(&peer_id).map_or(Ok(()), |index| self.check_quorums_without(index, voters))?;
        self.check_sealed_segments(peer_id)?;
        self.dismiss_needed_voter(peer_id, voters)?;
        self.record_holder_removal(peer_id);
        self.roster.remove_peer(&mut self.draft, peer_id, Change::Revoke { peer_id });
        Ok(())
    }

    /// A peer that is down may only be paused, so giving up a replica that its shard needs takes a forced recovery.
    fn decommission_peer(&mut self, peer_id: PeerId, voters: &[PeerId]) -> Result<(), CommandError> {
        let directory = &self.draft.directory;
        check_pending_count(directory)?;
        match find_peer(directory, &peer_id) {
            Some((index, record)) if record.is_live() => self.check_quorums_without(index, voters)?,
            Some((index, _)) => self.check_other_copies(index)?,
            None => {}
        }
        self.check_sealed_segments(peer_id)?;
        self.dismiss_needed_voter(peer_id, voters)?;
        self.record_holder_removal(peer_id);
        self.roster.remove_peer(&mut self.draft, peer_id, Change::Decommission { peer_id });
        Ok(())
    }

    /// Fails if a shard may need the log or the backlog of the peer at `index`, as a member or a former one.
    ///
    /// Only the live processes of a configuration that have answered the ping count in its place. A peer that is down or
    /// has restarted may have lost its disk, and the next configuration shows whether it has.
    pub(super) fn check_other_copies(&self, index: PeerIndex) -> Result<(), CommandError> {
        let (directory, settings) = (&self.draft.directory, self.draft.directory.settings());
        for shard in self.shards.loads.iter_shards(index) {
            let Some(assignment) = self.shards.assignments.get(&shard).filter(|next| next.is_holder(index)) else {
                continue;
            };
            let blockage = self.shards.find_blockage(self.draft.now, shard);
            let is_intact = |member: &Endpoint| {
                member.index != index
                    && directory.is_live(*member)
                    && !self.deferred.silent_replicas.contains(member)
                    && blockage.is_none_or(|blockage| !blockage.missing_replicas.contains(member))
            };
            // A read quorum can recover, and a write quorum can keep serving.
            let member_count = assignment.get_members().len();
            let log_count = assignment.get_members().iter().copied().filter(is_intact).count();
            let is_serving = assignment.is_activated()
                && is_intact(&assignment.primary)
                && log_count >= settings.get_write_quorum(member_count);
            let is_needed_log = !is_serving && log_count < settings.get_read_quorum(member_count);
            let is_last_copy = !assignment.iter_complete_replicas(directory).any(|member| is_intact(&member));
            if is_needed_log || is_last_copy {
                return Err(CommandError::ShardQuorum(shard));
            }
        }
        Ok(())
    }

    /// Fails if the controllers or a shard could not continue without the peer at `index`.
    pub(super) fn check_quorums_without(&self, index: PeerIndex, voters: &[PeerId]) -> Result<(), CommandError> {
        let directory = &self.draft.directory;
        let is_working =
            |record: PeerRecord| record.state == PeerState::Up && !self.failed_voters.contains(&record.peer_id);
        let is_remaining = |other: PeerIndex| other != index && directory.get_peer(other).is_some_and(is_working);
        let has_answered = |voter| self.deferred.silent_replicas.iter().all(|silent| silent.index != voter);
        let voter_indexes = || voters.iter().filter_map(|voter| directory.find_index(voter));
        let remaining_voter_count = voter_indexes().filter(|&voter| is_remaining(voter) && has_answered(voter)).count();
        if voter_indexes().any(|voter| voter == index) && 2 * remaining_voter_count <= voters.len() {
            return Err(CommandError::ControllerQuorum);
        }
        self.check_other_copies(index)?;
        for shard in self.shards.loads.iter_shards(index) {
            let Some(assignment) = self.shards.assignments.get(&shard) else { continue };
            let read_quorum = directory.settings().get_read_quorum(assignment.get_members().len());
            // A member that is still copying has only the log's tail.
            let remaining = assignment.iter_complete_replicas(directory).filter(|member| is_remaining(member.index));
            if assignment.is_holder(index) && remaining.count() < read_quorum {
                return Err(CommandError::ShardQuorum(shard));
            }
        }
        let host_count = directory.count_storage_hosts_without(&[index]);
        if host_count < directory.storage_host_count().min(directory.settings().get_min_replica_count()) {
            return Err(CommandError::TooFewHosts);
        }
        let RemainingHosts { host_count, working_host_count, .. } =
            self.count_remaining_hosts(|other| other.index == index);
        if working_host_count < directory.settings().get_replica_floor(host_count)
            && working_host_count < self.count_remaining_hosts(|_| false).working_host_count
        {
            return Err(CommandError::TooFewHosts);
        }
        Ok(())
    }
}
