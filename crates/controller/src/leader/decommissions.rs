//! Follows the shards' removal of decommissioned and revoked peers, and repeats the removals that a shard has lost.

use super::draft::{Draft, find_recipient};
use crate::state::State;
use listcast_directory::control::FromController;
use listcast_directory::{Change, Directory, ShardDirective, ShardId, UndoneRemovals};
use listcast_wire::{DirectoryVersion, Endpoint, Threshold, ThresholdKind};
use rustc_hash::FxHashMap;

/// One answer ends with the version at which it has reached this number of peers.
const UNDONE_PEER_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Cluster, 16_384, 2);

/// The version up to which each shard has removed the decommissioned peers. Shards repeat their reports to a new leader.
#[derive(Default)]
pub(super) struct DecommissionProgress {
    versions: FxHashMap<ShardId, DirectoryVersion>,
    has_changed: bool,
}

impl DecommissionProgress {
    pub fn handle_report(
        &mut self,
        draft: &mut Draft,
        state: &State,
        primary: Endpoint,
        (shard, version): (ShardId, DirectoryVersion),
    ) {
        if draft.directory.has_shard(shard) && self.versions.get(&shard) < Some(&version) {
            self.versions.insert(shard, version);
            self.has_changed = true;
        }
        if version < state.directory.forgotten_removal_version()
            && let Some(recipient) = find_recipient(&draft.directory, primary.index)
        {
            let undone_removals = Some(list_undone_removals(state, shard, version));
            let directive =
                ShardDirective { undone_removals, generation: draft.directory.last_generation(), ..Default::default() };
            draft.send_message(recipient, FromController::Shards(directive));
        }
    }

    /// Adds the changes that drop the peers which every shard has removed.
    pub fn forget_removals(&mut self, state: &State, draft: &mut Draft) {
        if let Some(version) = self.take_completed_version(state, &draft.directory) {
            draft.changes.push(Change::ForgetDecommissions { version });
            draft.changes.push(Change::SetForgottenRemovalVersion { version });
        }
    }

    fn take_completed_version(&mut self, state: &State, directory: &Directory) -> Option<DirectoryVersion> {
        let Some((first_version, _)) = directory.iter_decommissioned_after(0).next() else {
            // Release 0.3.0 did not record that it has forgotten a removal.
            let has_removals =
                !state.tables.decommission_versions.is_empty() || directory.iter_revoked_peers().next().is_some();
            let is_unrecorded = has_removals && directory.forgotten_removal_version() == 0;
            return is_unrecorded.then(|| directory.version());
        };
        std::mem::take(&mut self.has_changed).then_some(())?;
        directory.iter_shards().try_fold(directory.version(), |minimum, (shard, _)| {
            self.versions.get(&shard).filter(|&&version| version >= first_version).map(|&version| version.min(minimum))
        })
    }
}

fn list_undone_removals(state: &State, shard: ShardId, start_version: DirectoryVersion) -> UndoneRemovals {
    let forgotten_version = state.directory.forgotten_removal_version();
    let removals = state.tables.decommission_versions.iter().map(|(&peer_id, &version)| (version, peer_id));
    let mut removals =
        Vec::from_iter(removals.filter(|&(version, _)| start_version < version && version <= forgotten_version));
    removals.sort_unstable();
    let end_version = removals.get(UNDONE_PEER_COUNT.get() - 1).map_or(forgotten_version, |&(version, _)| version);
    let peers = removals.into_iter().take_while(|&(version, _)| version <= end_version).map(|(_, peer_id)| peer_id);
    UndoneRemovals { shard, start_version, end_version, peers: peers.collect() }
}
