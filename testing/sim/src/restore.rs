//! Images of whole data directories, and the operator's recovery of a cluster.

use std::time::Duration;

use listcast_directory::control::OperatorCommand;
use listcast_storage::DiskImage;

use crate::check::{Promise, Violation};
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
        machine.cluster_file = image.cluster_file.clone();
        Ok(())
    }

    /// Runs `listcast cluster recover --accept-data-loss` on `peer`, until every shard serves.
    pub fn recover_cluster(&mut self, peer: PeerNumber) -> Result<(), Violation> {
        let (start, mut needs_restore) = (self.cluster.now, true);
        loop {
            self.advance_time(RECOVERY_STEP_INTERVAL)?;
            let status = self.query_cluster_status(peer)?;
            if self.cluster.now - start > CONVERGENCE_TIMEOUT {
                return Promise::Progress.fail(format!("the cluster has not recovered: {status:?}"));
            }
            let Ok(status) = status else { continue };
            if !needs_restore && status.describe_recovery_waits().is_empty() {
                return Ok(());
            }
            for command in status.plan_recovery(true, true, needs_restore, self.get_wall_time()) {
                let is_restore = matches!(command, OperatorCommand::Restore { .. });
                needs_restore &= !(self.complete_command_through(peer, command)? && is_restore);
            }
        }
    }
}
