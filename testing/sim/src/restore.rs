//! Images of whole data directories, and the operator's recovery of a cluster.

use std::time::Duration;

use listcast_directory::Directory;
use listcast_peer::ClusterSecret;
use listcast_storage::DiskImage;

use crate::check::{AcceptedLoss, Promise, Violation};
use crate::convergence::CONVERGENCE_TIMEOUT;
use crate::history::PeerNumber;
use crate::machine::{ClusterFile, SHARD_VOLUME};
use crate::{Fault, Simulation};

/// The time between two steps of a recovery, within which the status becomes stable.
const RECOVERY_STEP_INTERVAL: Duration = Duration::from_secs(3);

/// A copy of a peer's data directory, without its identity.
#[derive(Clone)]
pub struct MachineImage {
    volumes: [DiskImage; 2],
    segments: listcast_holder::SegmentImage,
    cluster_file: ClusterFile,
}

impl MachineImage {
    /// Replaces the shard storage by that of `other`.
    #[must_use]
    pub fn with_shards_of(mut self, other: &Self) -> Self {
        self.volumes[SHARD_VOLUME] = other.volumes[SHARD_VOLUME].clone();
        self
    }
}

impl Simulation {
    /// Kills `peer`, and returns its data directory.
    pub fn capture_image(&mut self, peer: PeerNumber) -> MachineImage {
        self.drive_machine(peer, |driver| driver.stop_process(None));
        self.copy_image(peer)
    }

    /// Returns a snapshot of the data directory of `peer`, whose process keeps running.
    pub fn copy_image(&self, peer: PeerNumber) -> MachineImage {
        let machine = &self.cluster.machines[peer];
        let cluster_file = machine.process.as_ref().and_then(|process| machine.create_cluster_file(&process.peer));
        MachineImage {
            volumes: machine.volumes.each_ref().map(|volume| volume.copy_image()),
            segments: machine.segment_volume.copy_image(),
            cluster_file: cluster_file.unwrap_or_else(|| machine.cluster_file.clone()),
        }
    }

    /// Kills `peer`, and replaces its data directory.
    pub fn restore_image(&mut self, peer: PeerNumber, image: &MachineImage) -> Result<(), Violation> {
        self.apply_fault(Fault::Kill(peer))?;
        tracing::info!(peer, "restoring an image");
        self.lose_marker(peer);
        let machine = &mut self.cluster.machines[peer];
        machine.volumes.iter_mut().zip(&image.volumes).for_each(|(volume, image)| volume.image = image.clone());
        machine.segment_volume.image = image.segments.clone();
        self.segment_checker.has_restored_image = true;
        machine.cluster_file = image.cluster_file.clone();
        Ok(())
    }

    /// Returns the directory of `peer`, if its process is admitted.
    pub fn get_directory(&self, peer: PeerNumber) -> Option<&Directory> {
        self.cluster.machines[peer].process.as_ref()?.peer.get_directory()
    }

    /// Runs `listcast secret create-successor`, and gives that secret to `peers` and to all that are added later.
    pub fn create_successor_secret(&mut self, peers: &[PeerNumber]) -> Result<(), Violation> {
        self.cluster.secret_number += 1;
        self.distribute_secret(peers)
    }

    /// Gives `peers` the secret before the latest one again.
    pub fn withdraw_secret(&mut self, peers: &[PeerNumber]) -> Result<(), Violation> {
        self.cluster.secret_number -= 1;
        self.distribute_secret(peers)
    }

    /// Gives `peers` the latest secret, and runs `listcast secret reload` on those that have a process.
    pub fn distribute_secret(&mut self, peers: &[PeerNumber]) -> Result<(), Violation> {
        for &peer in peers {
            let machine = &mut self.cluster.machines[peer];
            machine.secret_number = self.cluster.secret_number;
            let secret = ClusterSecret::from_bytes(&machine.get_secret());
            machine.process.iter_mut().for_each(|process| process.peer.set_secret(secret.clone()));
            self.cluster.request_flush(peer);
        }
        self.advance_time(Duration::from_millis(1))
    }

    /// Follows the manual for a restore: gives all peers a successor secret, and starts that cluster through `peer`.
    pub fn recover_cluster(&mut self, peer: PeerNumber) -> Result<(), Violation> {
        self.create_successor_secret(&self.cluster.list_current_peers())?;
        self.accept_loss(peer)
    }

    /// Runs `listcast cluster recover --accept-data-loss` on `peer`, until every shard serves.
    pub fn accept_loss(&mut self, peer: PeerNumber) -> Result<(), Violation> {
        let start = self.history.create_stamp(self.cluster.now);
        let was_admitted = |&other: &PeerNumber| {
            self.get_directory(other).is_some() || self.cluster.machines[other].cluster_file.directory.is_some()
        };
        let admitted_peers = self.cluster.list_current_peers().into_iter().filter(was_admitted).collect();
        let mut has_accepted_loss = false;
        loop {
            self.advance_time(RECOVERY_STEP_INTERVAL)?;
            let status = self.query_cluster_status(peer)?;
            if self.cluster.now - start.time > CONVERGENCE_TIMEOUT {
                return Promise::Progress.fail(format!("the cluster has not recovered: {status:?}"));
            }
            let Ok(status) = status else { continue };
            if status.describe_recovery_waits().is_empty() {
                let loss = AcceptedLoss { start, admitted_peers, peer_count: self.cluster.machines.len() };
                self.history.accepted_losses.extend(has_accepted_loss.then_some(loss));
                return Ok(());
            }
            has_accepted_loss |= status.may_recovery_lose_data();
            for command in status.plan_recovery(true, true, self.get_wall_time()) {
                self.complete_command_through(peer, command)?;
            }
        }
    }
}
