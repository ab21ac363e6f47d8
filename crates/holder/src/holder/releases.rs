//! Deletes the copies that all their shards have released.

use super::Holder;
use crate::{Address, Body, CopyId, CopyState, MAX_LISTED_SEGMENT_COUNT, Operation, OperationId, SegmentId};
use listcast_directory::{Context, ShardId};
use listcast_wire::Time;
use std::collections::BTreeMap;
use std::time::Duration;

const REMOVAL_RETRY_DELAY: Duration = Duration::from_secs(5);

/// The files that have yet to be deleted. After a restart, they are orphans.
#[derive(Default)]
pub(super) struct Removals {
    running: BTreeMap<OperationId, CopyId>,
    failed: Vec<CopyId>,
    /// When those that have failed are repeated.
    pub retry_time: Option<Time>,
}

/// The release of a copy by one shard.
pub(super) struct Release {
    shard: ShardId,
    first_time: Time,
    /// Whether its quarantine has passed.
    is_final: bool,
}

fn is_overlapping(first: ShardId, second: ShardId) -> bool {
    first.contains_shard(second) || second.contains_shard(first)
}

/// Returns whether the `released` shards cover every hash of `shard`.
fn is_covered(mut released: impl Iterator<Item = ShardId> + Clone, shard: ShardId) -> bool {
    let all = released.clone();
    all.clone().any(|next| next.contains_shard(shard))
        || (released.any(|next| shard.contains_shard(next))
            && shard.get_children().is_some_and(|children| children.iter().all(|&half| is_covered(all.clone(), half))))
}

impl Holder {
    /// Handles a [`Body::Release`] of `shard`, and confirms it unless it has a `quarantine`.
    pub(super) fn release_copies(
        &mut self,
        context: &Context,
        (primary, shard): (Address, ShardId),
        ids: Vec<CopyId>,
        quarantine: Duration,
    ) {
        let is_first_release = |id: &CopyId| self.copies.get(id).is_some_and(|copy| copy.releases.is_empty());
        let mut shared_ids = Vec::from_iter(ids.iter().copied().filter(is_first_release));
        ids.iter().for_each(|id| self.release_copy(context.now, id, shard, quarantine));
        if quarantine.is_zero() {
            self.send_message(primary, Body::Report(ids.into_iter().map(|id| (id, CopyState::Absent)).collect()));
            // The other half of a split may never have listed such a copy, and then releases it only after a report.
            shared_ids.retain(|id| self.copies.contains_key(id));
            self.send_to_shards(context, shared_ids, |other| other != shard, Self::create_report);
        }
    }

    pub(super) fn remove_copy(&mut self, id: &CopyId) {
        self.forget_copy(id);
        let operation_id = self.start_operation(Operation::Remove(*id));
        self.removals.running.insert(operation_id, *id);
    }

    /// Records the end of the operation `id`, if it is a removal.
    pub(super) fn finish_removal(&mut self, now: Time, id: OperationId, has_failed: bool) {
        if let Some(copy) = self.removals.running.remove(&id).filter(|_| has_failed) {
            self.removals.failed.push(copy);
            self.removals.retry_time.get_or_insert(now + REMOVAL_RETRY_DELAY);
        }
    }

    pub(super) fn repeat_removals(&mut self, now: Time) {
        if self.removals.retry_time.take_if(|time| *time <= now).is_some() {
            let mut ids = std::mem::take(&mut self.removals.failed);
            // A repeated order may have stored the copy again.
            ids.retain(|id| self.get_copy_state(id) == CopyState::Absent);
            ids.iter().for_each(|id| self.remove_copy(id));
        }
    }

    fn release_copy(&mut self, now: Time, id: &CopyId, shard: ShardId, quarantine: Duration) {
        let Some(copy) = self.copies.get_mut(id).filter(|_| is_overlapping(shard, id.placement.shard)) else { return };
        let index = copy.releases.iter().position(|release| release.shard == shard).unwrap_or_else(|| {
            copy.releases.push(Release { shard, first_time: now, is_final: false });
            copy.releases.len() - 1
        });
        copy.releases[index].is_final |= now - copy.releases[index].first_time >= quarantine;
        let final_releases = copy.releases.iter().filter(|release| release.is_final);
        if is_covered(final_releases.map(|release| release.shard), id.placement.shard) {
            tracing::debug!(%id, "deleting a released copy");
            self.statistics.release_count += 1;
            self.remove_copy(id);
        }
    }

    /// Returns the number of copies that a shard may still need, incoming ones included. Those in quarantine do not count.
    pub fn count_unreleased_copies(&self) -> usize {
        let is_released = |(id, copy): &(&CopyId, &super::Copy)| {
            is_covered(copy.releases.iter().map(|release| release.shard), id.placement.shard)
        };
        self.copies.iter().filter(|next| !is_released(next)).count() + usize::from(self.pulls.has_work())
    }

    /// Forgets the releases of `id` for the hashes of `shard`, which lists the copy in some history.
    pub(super) fn revoke_releases(&mut self, id: &CopyId, shard: ShardId) {
        if let Some(copy) = self.copies.get_mut(id) {
            copy.releases.retain(|release| !is_overlapping(release.shard, shard));
        }
    }

    /// Returns the first segments beyond `after` that a shard which overlaps `shard` has built.
    pub(super) fn list_segments(&self, shard: ShardId, after: Option<SegmentId>) -> Vec<SegmentId> {
        let ids = self.copies.keys().map(|id| id.segment);
        let mut ids = Vec::from_iter(ids.filter(|&id| after < Some(id) && is_overlapping(id.origin.shard, shard)));
        ids.dedup();
        ids.truncate(MAX_LISTED_SEGMENT_COUNT.get());
        ids
    }
}
