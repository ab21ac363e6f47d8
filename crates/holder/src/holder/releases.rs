//! Reports the copies to the primaries of their shards, and deletes those that all of them have released.
//!
//! A primary answers a report of a copy that it does not list with a release. So orphans, and releases that were lost or
//! that a restart has forgotten, need no state on the disk.

use super::Holder;
use crate::{Address, Body, CopyId, MAX_LISTED_SEGMENT_COUNT, Role, SegmentId};
use listcast_directory::{Context, Directory, ShardId};
use listcast_wire::{Backoff, Threshold, ThresholdKind, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// The interval between reports doubles from the first value to the second. The primaries may be down at the start.
const FIRST_REPORT_INTERVAL: Duration = Duration::from_secs(2);
const MAX_REPORT_INTERVAL: Threshold<Duration> =
    Threshold::new(ThresholdKind::Segment, Duration::from_secs(3600), Duration::from_secs(8));
const MAX_REPORT_LENGTH: usize = 1024;

#[derive(Default)]
pub(super) struct ReportSchedule {
    pub next_time: Time,
    backoff: Backoff,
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

/// Returns the shards of `directory` that overlap `shard`, which may have been split.
fn iter_current_shards(directory: &Directory, shard: ShardId) -> impl Iterator<Item = ShardId> {
    std::iter::successors(Some(directory.find_shard(*shard.get_hash_range().start())), move |previous| {
        let hash = previous.get_hash_range().end().checked_add(1)?;
        shard.contains_hash(hash).then(|| directory.find_shard(hash))
    })
}

impl Holder {
    pub(super) fn release_copy(&mut self, now: Time, id: &CopyId, shard: ShardId, quarantine: Duration) {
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

    pub(super) fn send_due_reports(&mut self, context: &Context) {
        if self.reports.next_time <= context.now && !self.copies.is_empty() {
            let interval = self.reports.backoff.next_delay(FIRST_REPORT_INTERVAL, MAX_REPORT_INTERVAL.get());
            self.reports.next_time = context.now + interval;
            self.send_reports(context, self.copies.keys().copied().collect());
        }
    }

    /// Reports the state of each of `ids` to every shard that may list it.
    pub(super) fn send_reports(&mut self, context: &Context, ids: Vec<CopyId>) {
        self.send_to_shards(context, ids, |holder, ids| {
            Body::Report(ids.iter().map(|id| (*id, holder.get_copy_state(id))).collect())
        });
    }

    /// Sends every shard messages about those of `ids` that it may list.
    pub(super) fn send_to_shards(
        &mut self,
        context: &Context,
        ids: Vec<CopyId>,
        create_body: fn(&Self, &[CopyId]) -> Body,
    ) {
        let mut shard_ids = BTreeMap::<ShardId, Vec<_>>::new();
        for id in ids {
            iter_current_shards(context.directory, id.placement.shard)
                .for_each(|shard| shard_ids.entry(shard).or_default().push(id));
        }
        for (shard, ids) in shard_ids {
            let Some(endpoint) = context.directory.get_primary(shard) else { continue };
            for part in ids.chunks(MAX_REPORT_LENGTH) {
                self.send_message(Address { endpoint, role: Role::Primary(shard) }, create_body(self, part));
            }
        }
    }
}
