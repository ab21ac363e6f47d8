//! Orders the drains, and stops counting a peer as a storage host and a voter when its drain ends.

use super::Leader;
use listcast_directory::control::{CommandError, Sender};
use listcast_directory::{Change, Directory, PeerState};
use listcast_wire::{Endpoint, PeerId, PeerIndex};
use rustc_hash::FxHashSet;

/// Fails unless the storage peers that are up could run the shards and the controllers once the peers that `is_leaving`
/// selects no longer count. Those that are down or draining otherwise still raise the floors.
fn check_remaining_hosts(directory: &Directory, is_leaving: impl Fn(Endpoint) -> bool) -> Result<(), CommandError> {
    let settings = directory.settings();
    let (mut hosts, mut up_hosts, mut up_peer_count) = (FxHashSet::default(), FxHashSet::default(), 0);
    for (index, record) in directory.iter_peers() {
        if record.is_storage && !is_leaving(record.get_endpoint(index)) {
            hosts.insert(record.host);
            up_hosts.extend((record.state == PeerState::Up).then_some(record.host));
            up_peer_count += usize::from(record.state == PeerState::Up);
        }
        if up_hosts.len() >= settings.get_host_count_limit() {
            return Ok(());
        }
    }
    let (required_count, available_count) = (settings.get_replica_floor(hosts.len()), up_hosts.len());
    // With fewer than three hosts, controllers share them.
    let voter_count = if hosts.len() < 3 { up_peer_count } else { available_count };
    if available_count < required_count {
        Err(CommandError::TooFewRemainingHosts { required_count, available_count })
    } else if 2 * voter_count <= settings.get_controller_floor(hosts.len()) {
        Err(CommandError::ControllerQuorum)
    } else {
        Ok(())
    }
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
        self.check_other_copies(index)
    }

    fn find_drain_endpoint(&mut self, sender: &Sender) -> Result<Endpoint, CommandError> {
        let directory = &self.draft.directory;
        self.draining_peers.retain(|&endpoint| directory.is_live(endpoint));
        self.draft.find_endpoint(sender).ok().filter(|&found| directory.is_live(found)).ok_or(CommandError::Conflict)
    }

    fn is_shard_member(&self, index: PeerIndex) -> bool {
        let mut assignments =
            self.shards.loads.iter_shards(index).filter_map(|shard| self.shards.assignments.get(&shard));
        assignments.any(|assignment| assignment.get_members().iter().any(|member| member.index == index))
    }

    /// The directory also shows a process as draining while it stops for a restart, and that one keeps counting. If the
    /// result depends on such a peer, it is [`CommandError::Conflict`] until the peer has stopped or repeated its command.
    fn check_hosts_without(&self, endpoint: Endpoint) -> Result<(), CommandError> {
        let directory = &self.draft.directory;
        let is_draining = |other: Endpoint| directory.get_state(other.index) == Some(PeerState::Draining);
        check_remaining_hosts(directory, |other| other == endpoint || is_draining(other))?;
        check_remaining_hosts(directory, |other| other == endpoint || self.draining_peers.contains(&other))
            .map_err(|_| CommandError::Conflict)
    }
}
