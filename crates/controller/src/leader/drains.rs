//! Orders the drains, and stops counting a peer as a storage host and a voter when its drain ends.

use super::Leader;
use listcast_directory::control::{CommandError, Sender};
use listcast_directory::{Change, PeerState};
use listcast_wire::{Endpoint, PeerId, PeerIndex};
use rustc_hash::FxHashSet;

/// The storage peers that remain after some have left. The counts stop where no floor depends on them.
pub(super) struct RemainingHosts {
    /// Also those whose peers are down or draining, which still raise the floors.
    pub host_count: usize,
    /// The hosts with a peer that is up and is no failed voter, and the number of those peers.
    pub working_host_count: usize,
    working_peer_count: usize,
}

impl Leader {
    /// Marks `sender` as draining. A refusal changes nothing.
    pub(super) fn begin_drain(&mut self, sender: &Sender) -> Result<(), CommandError> {
        let endpoint = self.find_drain_endpoint(sender)?;
        if self.draft.directory.get_state(endpoint.index) == Some(PeerState::Up) {
            self.check_hosts_without(endpoint)?;
            self.roster.mark_alive(&mut self.draft, sender.peer_id, endpoint.index, true);
        }
        self.draining_peers.insert(endpoint);
        Ok(())
    }

    /// Stops counting `sender`, whose data is safe elsewhere, as a storage peer. Succeeds once nothing needs it.
    pub(super) fn finish_drain(&mut self, sender: &Sender, voters: &[PeerId]) -> Result<(), CommandError> {
        let endpoint @ Endpoint { index, .. } = self.find_drain_endpoint(sender)?;
        let record = self.draft.directory.get_peer(index).filter(|record| record.state == PeerState::Draining);
        let record = record.ok_or(CommandError::Conflict)?;
        self.draining_peers.insert(endpoint);
        if record.is_storage {
            self.check_hosts_without(endpoint)?;
            self.draft.changes.push(Change::StopStorage { index });
        }
        if record.is_storage || voters.contains(&sender.peer_id) || self.is_shard_member(index) {
            return Err(CommandError::RolesRemain);
        }
        self.check_other_copies(index)?;
        self.check_sealed_segments(sender.peer_id)
    }

    pub(super) fn count_remaining_hosts(&self, is_leaving: impl Fn(Endpoint) -> bool) -> RemainingHosts {
        let directory = &self.draft.directory;
        let (mut hosts, mut working_hosts, mut working_peer_count) = (FxHashSet::default(), FxHashSet::default(), 0);
        for (index, record) in directory.iter_peers() {
            if record.is_storage && !is_leaving(record.get_endpoint(index)) {
                let is_working = record.state == PeerState::Up && !self.failed_voters.contains(&record.peer_id);
                hosts.insert(record.host);
                working_hosts.extend(is_working.then_some(record.host));
                working_peer_count += usize::from(is_working);
            }
            if working_hosts.len() >= directory.settings().get_host_count_limit() {
                break;
            }
        }
        RemainingHosts { host_count: hosts.len(), working_host_count: working_hosts.len(), working_peer_count }
    }

    /// Fails unless the shards and the controllers could run once the peers that `is_leaving` selects no longer count.
    fn check_remaining_hosts(&self, is_leaving: impl Fn(Endpoint) -> bool) -> Result<(), CommandError> {
        let RemainingHosts { host_count, working_host_count: available_count, working_peer_count } =
            self.count_remaining_hosts(is_leaving);
        let settings = self.draft.directory.settings();
        let required_count = settings.get_replica_floor(host_count);
        // With fewer than three hosts, controllers share them.
        let voter_count = if host_count < 3 { working_peer_count } else { available_count };
        if available_count < required_count {
            Err(CommandError::TooFewRemainingHosts { required_count, available_count })
        } else if 2 * voter_count <= settings.get_controller_floor(host_count) {
            Err(CommandError::ControllerQuorum)
        } else {
            Ok(())
        }
    }

    fn find_drain_endpoint(&mut self, sender: &Sender) -> Result<Endpoint, CommandError> {
        let directory = &self.draft.directory;
        self.draining_peers.retain(|&endpoint| directory.is_live(endpoint));
        self.draft.find_endpoint(sender).ok().filter(|&found| directory.is_live(found)).ok_or(CommandError::Conflict)
    }

    pub(super) fn is_shard_member(&self, index: PeerIndex) -> bool {
        let mut assignments =
            self.shards.loads.iter_shards(index).filter_map(|shard| self.shards.assignments.get(&shard));
        assignments.any(|assignment| assignment.get_members().iter().any(|member| member.index == index))
    }

    /// The directory also shows a process as draining while it stops for a restart, and that one keeps counting. If the
    /// result depends on such a peer, it is [`CommandError::Conflict`] until the peer has stopped or repeated its command.
    fn check_hosts_without(&self, endpoint: Endpoint) -> Result<(), CommandError> {
        let directory = &self.draft.directory;
        let is_draining = |other: Endpoint| directory.get_state(other.index) == Some(PeerState::Draining);
        self.check_remaining_hosts(|other| other == endpoint || is_draining(other))?;
        self.check_remaining_hosts(|other| other == endpoint || self.draining_peers.contains(&other))
            .map_err(|_| CommandError::Conflict)
    }
}
