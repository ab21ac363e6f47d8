//! The peers that have run during a forced recovery, which it must not give up. See `journal/forced-recovery.md`.

use listcast_directory::Directory;
use listcast_directory::control::ClusterStatus;
use listcast_wire::{DirectoryVersion, PeerId};
use std::collections::BTreeSet;

/// What the successive directories of one command show.
#[derive(Default)]
pub(crate) struct RunningPeers {
    /// The version in the first status of a leader. An older directory is from before the command.
    start_version: Option<DirectoryVersion>,
    last_directory: Option<Directory>,
    peer_ids: BTreeSet<PeerId>,
}

impl RunningPeers {
    /// Adds the peers that have become live since the last call. If the controllers have recovered meanwhile, it also adds
    /// those that were live before, because the new leader takes them for silent. `directory` is read after `status`.
    pub(crate) fn observe_directory(&mut self, status: &ClusterStatus, directory: &Directory) {
        if status.outage.is_some() || directory.version() < *self.start_version.get_or_insert(status.directory_version)
        {
            return;
        }
        let last = self.last_directory.replace(directory.clone());
        let Some(last) = last.filter(|last| last.version() != directory.version()) else { return };
        let new_peers = directory
            .iter_peers()
            .filter(|(index, record)| record.is_live() && !last.is_live(record.get_endpoint(*index)));
        self.peer_ids.extend(new_peers.map(|(_, record)| record.peer_id));
        if last.last_generation() != directory.last_generation() {
            let live_peers = last.iter_peers().filter(|(_, record)| record.is_live());
            self.peer_ids.extend(live_peers.map(|(_, record)| record.peer_id));
        }
    }

    pub(crate) fn contains_peer(&self, peer_id: &PeerId) -> bool {
        self.peer_ids.contains(peer_id)
    }

    /// Returns whether it knows of each recovery of the controllers that precedes `status`.
    pub(crate) fn has_observed_status(&self, status: &ClusterStatus) -> bool {
        self.last_directory.as_ref().is_some_and(|directory| directory.version() >= status.directory_version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_directory::testing::create_admission;
    use listcast_directory::{Change, ClusterSettings, PeerState};
    use listcast_wire::PeerIndex;

    #[test]
    fn peer_has_run_if_it_becomes_live_or_is_live_before_a_recovery_during_the_command() {
        let set_state = |index, state| Change::SetState { index: PeerIndex(index), state };
        let (mut directory, mut running_peers) =
            (Directory::new([1; 16], ClusterSettings::default()), RunningPeers::default());
        // Peer 0 stays down, and the first recovery precedes the command.
        let admissions = (0..3).map(|number| create_admission(number, "site", number));
        let first_changes = admissions.chain([0, 1].map(|index| set_state(index, PeerState::Down))).collect();
        let status = ClusterStatus { directory_version: 2, ..ClusterStatus::default() };
        for (changes, expected) in [
            (first_changes, [false; 3]),
            (vec![Change::StartGeneration { generation_id: 1 }], [false; 3]),
            (vec![set_state(1, PeerState::Up)], [false, true, false]),
            (vec![set_state(1, PeerState::Down)], [false, true, false]),
            (vec![Change::StartGeneration { generation_id: 2 }], [false, true, true]),
        ] {
            directory.apply_changes(changes).unwrap();
            running_peers.observe_directory(&status, &directory);
            assert_eq!([0, 1, 2].map(|number| running_peers.contains_peer(&PeerId([number; 16]))), expected);
            assert_eq!(running_peers.has_observed_status(&status), directory.version() >= 2);
        }
    }
}
