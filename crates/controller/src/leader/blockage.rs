//! Shards that have no safe recovery, and the operator's override for them.

use super::draft::Draft;
use super::repair::appoint_primary;
use super::shard_table::ShardTable;
use listcast_directory::{AcceptedLoss, Change, Configuration, Directory, Epoch, LogPosition, ShardId};
use listcast_wire::{Endpoint, Time};
use std::time::Duration;

/// A `Blocked` report is repeated every second. An older one than this no longer describes the shard.
const BLOCKED_REPORT_LIFETIME: Duration = Duration::from_secs(10);

/// The last `Blocked` or `BacklogMissing` report of the primary of the current epoch.
pub(super) struct Blockage {
    pub missing_replicas: Vec<Endpoint>,
    pub best_holder: Option<Endpoint>,
    pub report_time: Time,
}

impl ShardTable {
    pub fn find_blockage(&self, now: Time, shard: ShardId) -> Option<&Blockage> {
        let blockage = self.watches.get(&shard)?.blockage.as_ref();
        blockage.filter(|blockage| now - blockage.report_time < BLOCKED_REPORT_LIFETIME)
    }

    /// Returns the epoch in which `shard` is blocked, if a live process has an intact log to continue from.
    pub fn find_recoverable_epoch(&self, now: Time, directory: &Directory, shard: ShardId) -> Option<Epoch> {
        let assignment = self.assignments.get(&shard)?;
        let best_holder = match self.find_blockage(now, shard) {
            Some(blockage) => blockage.best_holder?,
            None => {
                (assignment.is_activated() && self.has_missing_segments(now, shard)).then_some(assignment.primary)?
            }
        };
        (directory.is_live(best_holder) && directory.is_live(assignment.primary)).then_some(assignment.epoch)
    }

    /// Makes `holder`, which has asked about its copy of `shard`, a former member again if no member has a log. Only a
    /// forced recovery, or a shard that is restored from a backup, continues from the log of a former member.
    pub fn record_replaced_holder(&mut self, draft: &Draft, shard: ShardId, holder: Endpoint) -> Option<()> {
        let directory = &draft.directory;
        directory.get_peer(holder.index).filter(|record| record.is_storage)?;
        let assignment = self.assignments.get(&shard).filter(|assignment| !assignment.is_holder(holder.index))?;
        let blockage = self.find_blockage(draft.now, shard);
        let lacks_log = |member: &Endpoint| {
            directory.get_live_endpoint(member.index).is_none()
                || blockage.is_some_and(|blockage| blockage.missing_replicas.contains(member))
        };
        assignment.get_members().iter().all(lacks_log).then_some(())?;
        let mut assignment = self.copy_assignment(shard)?;
        assignment.active.as_mut()?.add_former_member(holder);
        self.store_assignment(draft.now, assignment, true);
        self.dirty_shards.insert(shard);
        Some(())
    }

    /// Removes the members without an intact log from the active configuration, and appoints the holder of the best
    /// log. Entries that only the removed members had are lost. A shard that serves gives up its missing backlog instead.
    /// Returns `None` unless `shard` is recoverable in `epoch`.
    pub fn force_recovery(
        &mut self,
        draft: &mut Draft,
        shard: ShardId,
        epoch: Epoch,
        loss: AcceptedLoss,
    ) -> Option<()> {
        self.find_recoverable_epoch(draft.now, &draft.directory, shard).filter(|&current| current == epoch)?;
        let mut assignment = self.copy_assignment(shard)?;
        if assignment.is_activated() {
            tracing::error!(%shard, epoch, "accepting the loss of the part of the backlog that no live peer has");
            assignment.active.as_mut()?.accepted_loss_epoch = Some(epoch);
            self.store_assignment(draft.now, assignment, false);
            return Some(());
        }
        let Blockage { missing_replicas, best_holder, .. } = self.find_blockage(draft.now, shard)?;
        let primary = (*best_holder)?;
        let index_floor = loss.choose_index_floor(&draft.directory, &assignment);
        let previous = assignment.active.take()?;
        let mut active = Configuration { index_floor, ..previous.clone() };
        active.members.retain(|member| !missing_replicas.contains(member));
        // The best log may be a former member's, or have been rolled back or truncated.
        let is_fallback = active.members.iter().all(|member| member.index != primary.index);
        if is_fallback {
            (active.members, active.start) = (vec![primary], LogPosition::default());
        }
        active.incomplete_members.retain(|member| active.members.contains(member));
        active.inherit_former_members(&previous, &draft.directory);
        active.former_members.retain(|former| former.index != primary.index);
        assignment.active = Some(active);
        let records = missing_replicas.iter().filter_map(|replica| draft.directory.get_peer(replica.index));
        let dropped_peers: Vec<_> = records.map(|record| record.peer_id).collect();
        tracing::error!(%shard, epoch, ?dropped_peers, "forcing a recovery: acknowledged operations may be lost");
        assignment.activation_count += 1;
        assignment.epoch = assignment.get_epoch_after_loss(&draft.directory);
        appoint_primary(&draft.directory, &mut assignment, primary, true);
        if is_fallback {
            assignment.active.as_mut()?.accepted_loss_epoch = Some(assignment.epoch);
        }
        self.store_assignment(draft.now, assignment, true);
        draft.changes.push(Change::AcceptShardLoss);
        Some(())
    }
}
