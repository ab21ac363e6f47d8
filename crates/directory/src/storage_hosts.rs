//! The number of storage hosts, and the replica target that follows from it.
//!
//! Peers in every state count. The controllers remove a peer that is down only if that leaves the count unchanged, so
//! failures never lower it.

use crate::peer_table::PeerTable;
use crate::{ClusterSettings, Directory, HostId};
use listcast_wire::PeerIndex;

/// The controllers keep this many members if the hosts allow it, which survives the loss of two disks.
const MIN_CONTROLLER_COUNT: usize = 5;

/// One storage peer on each of a few hosts. The length is a function of the peer table; the choice of peers is not.
#[derive(Clone, Default)]
pub(crate) struct StorageHosts(Vec<(HostId, PeerIndex)>);

impl ClusterSettings {
    /// Returns the number of storage hosts beyond which no floor rises.
    pub fn get_host_count_limit(&self) -> usize {
        usize::from(self.replica_count).max(MIN_CONTROLLER_COUNT)
    }

    /// Returns [`Directory::get_replica_floor`] for `host_count` storage hosts.
    pub fn get_replica_floor(&self, host_count: usize) -> usize {
        let target = host_count.min(self.replica_count.into());
        // With two replicas, a restart would block while one of them is absent. With a write quorum of two, it blocks anyway.
        let restart_floor = if host_count >= 4 && self.write_quorum >= 3 { target.min(3) } else { 0 };
        (target / 2 + 1).max(restart_floor).max(self.get_min_replica_count())
    }

    /// Returns [`Directory::get_controller_floor`] for `host_count` storage hosts.
    pub fn get_controller_floor(&self, host_count: usize) -> usize {
        host_count.clamp(2, MIN_CONTROLLER_COUNT)
    }
}

fn get_storage_host(peers: &PeerTable, index: PeerIndex) -> Option<HostId> {
    peers.get_record(index).filter(|record| record.is_storage).map(|record| record.host)
}

impl StorageHosts {
    /// Scans `peers` until the count saturates.
    pub fn scan_peers(peers: &PeerTable, settings: &ClusterSettings, is_counted: impl Fn(&PeerIndex) -> bool) -> Self {
        let mut hosts = Self::default();
        let mut indexes = (0..peers.index_limit).map(PeerIndex).filter(is_counted);
        while hosts.0.len() < settings.get_host_count_limit()
            && let Some(index) = indexes.next()
        {
            hosts.add_peer(peers, settings, index);
        }
        hosts
    }

    pub fn add_peer(&mut self, peers: &PeerTable, settings: &ClusterSettings, index: PeerIndex) {
        if self.0.len() < settings.get_host_count_limit() {
            let host = get_storage_host(peers, index).filter(|host| self.0.iter().all(|(known, _)| known != host));
            self.0.extend(host.map(|host| (host, index)));
        }
    }

    /// Scans again if one of the chosen peers has been removed or changed.
    pub fn revalidate_peers(&mut self, peers: &PeerTable, settings: &ClusterSettings) {
        if self.0.iter().any(|&(host, index)| get_storage_host(peers, index) != Some(host)) {
            *self = Self::scan_peers(peers, settings, |_| true);
        }
    }
}

impl Directory {
    /// The number of hosts with a storage peer in any state. It saturates at 5 or the replica count, whichever is more.
    pub fn storage_host_count(&self) -> usize {
        self.contents.storage_hosts.0.len()
    }

    /// Returns what [`Self::storage_host_count`] would be without the peers at `excluded_indexes`.
    pub fn count_storage_hosts_without(&self, excluded_indexes: &[PeerIndex]) -> usize {
        let is_counted = |index: &PeerIndex| !excluded_indexes.contains(index);
        if self.contents.storage_hosts.0.iter().all(|(_, index)| is_counted(index)) {
            return self.storage_host_count();
        }
        StorageHosts::scan_peers(&self.contents.peers, self.settings(), is_counted).0.len()
    }

    /// Returns the number of replicas that a healthy shard has.
    pub fn get_replica_target(&self) -> usize {
        self.storage_host_count().min(self.settings().replica_count.into())
    }

    /// Returns the size below which a shard's configuration does not shrink.
    pub fn get_replica_floor(&self) -> usize {
        self.settings().get_replica_floor(self.storage_host_count())
    }

    /// Returns the number of members, dead ones included, below which the controller group does not shrink.
    pub fn get_controller_floor(&self) -> usize {
        self.settings().get_controller_floor(self.storage_host_count())
    }
}

#[cfg(test)]
mod tests {
    use crate::testing::create_admission;
    use crate::{Change, ClusterSettings, Directory, PeerState};
    use listcast_wire::{PeerId, PeerIndex, decode, encode};

    #[test]
    fn replica_target_follows_admissions_and_decommissions_but_not_failures() {
        let mut directory = Directory::new([0; 16], ClusterSettings::default());
        let mut apply_change = |change| {
            directory.apply_changes(vec![change]).unwrap();
            let copy: Directory = decode(&encode(&directory)).unwrap();
            assert_eq!(copy.storage_host_count(), directory.storage_host_count());
            (directory.get_replica_target(), directory.get_replica_floor())
        };
        let sizes = [0, 1, 2, 3, 4, 5, 6].map(|number| apply_change(create_admission(number, "main", number % 6)));
        assert_eq!(sizes, [(1, 2), (2, 2), (3, 2), (4, 3), (5, 3), (5, 3), (5, 3)]);
        for index in (0..7).map(PeerIndex) {
            assert_eq!(apply_change(Change::SetState { index, state: PeerState::Down }), (5, 3));
        }
        let sizes = [0, 1, 2, 3, 6].map(|number| apply_change(Change::Decommission { peer_id: PeerId([number; 16]) }));
        assert_eq!(sizes, [(5, 3), (5, 3), (4, 3), (3, 2), (2, 2)]);
    }
}
