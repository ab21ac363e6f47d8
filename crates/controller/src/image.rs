//! The controllers' state in a backup, and the successor cluster that a restore makes of it.

use crate::state::{Batch, State};
use listcast_consensus::{ConsensusError, Loss, StateMachine};
use listcast_directory::{
    Assignment, Change, Configuration, Directory, FinalId, LogPosition, PeerState, Release, ShardId,
};
use listcast_storage::Storage;
use listcast_wire::PeerId;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// What distinguishes one successor of a backup from another.
#[derive(Clone, Copy, Debug)]
pub struct SuccessorOptions {
    /// The final ID that the successor's secret names.
    pub final_id: FinalId,
    /// The Unix time, from which the directory versions and the sequences continue.
    pub wall_time: Duration,
    /// A random number.
    pub generation_id: u64,
}

/// The decoded state of the controllers.
pub struct ControllerImage(State);

impl ControllerImage {
    /// Decodes the concatenated chunks that the controllers' leader has sent.
    pub fn decode(bytes: &[u8]) -> Result<Self, ConsensusError> {
        State::decode_snapshot(bytes).map(Self)
    }

    /// Returns the directory.
    pub fn get_directory(&self) -> &Directory {
        &self.0.directory
    }

    /// Writes the first state of a successor cluster, whose only controller is `founder`, to an empty `storage`, and starts
    /// a checkpoint. All peers of the predecessor are down, and have no role. Each shard waits for a peer with a log that
    /// ends at its value of `positions`. The newest protocol version is active, because the rules for a restore need it.
    pub fn create_successor(
        self,
        storage: &mut dyn Storage,
        founder: PeerId,
        positions: &BTreeMap<ShardId, LogPosition>,
        SuccessorOptions { final_id, wall_time, generation_id }: SuccessorOptions,
    ) -> Result<(), ConsensusError> {
        let Self(mut state) = self;
        let activation = Change::ActivateVersion { version: Release::CURRENT.protocols.max };
        let mut changes = vec![Change::SetControllers { controllers: Vec::new() }, activation];
        for (index, record) in state.directory.iter_peers() {
            changes.extend(record.is_storage.then_some(Change::StopStorage { index }));
            changes.extend(record.is_live().then_some(Change::SetState { index, state: PeerState::Down }));
        }
        let mut assignments = Vec::new();
        for (&shard, &start) in positions {
            changes.push(Change::SetPrimary { shard, primary: None });
            let previous =
                state.tables.assignments.get(&shard).map_or_else(|| Assignment::new(shard), |next| (**next).clone());
            assignments.push(Arc::new(Assignment {
                epoch: previous.epoch.max(start.epoch),
                revision: previous.revision,
                active: Some(Configuration { start, ..Configuration::default() }),
                sealed_since: previous.sealed_since,
                ..Assignment::new(shard)
            }));
        }
        // These describe the predecessor's machines.
        (state.tables.full_peers, state.tables.site_distances, state.tables.recently_slow_hosts) = Default::default();
        state.apply_batch(&Batch {
            deltas: vec![state.directory.create_delta(changes)],
            assignments,
            ..Batch::default()
        })?;
        state.start_generation(generation_id, Some(Loss { final_id, wall_time }), &mut Vec::new())?;
        state.tables.predecessor.iter_mut().for_each(|predecessor| predecessor.is_backup = true);
        listcast_consensus::create_group(storage, founder, state, Some(final_id));
        Ok(())
    }
}
