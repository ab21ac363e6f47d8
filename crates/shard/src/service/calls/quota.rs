//! Shares the disk among groups by a dynamic threshold, as a switch shares its buffer among ports: a group may retain a
//! multiple of the free space. The largest backlogs are therefore refused first, and no group is ever ranked.

use super::require;
use crate::service::Server;
use crate::service::scans::Scan;
use crate::state::entry::Entry;
use crate::state::group::{Group, get_retained_size};
use crate::state::hash_ordered_map::{END_PREFIX, HashPrefix};
use listcast_group::RefusalReason::{DiskFull, DiskShareReached, MaxBytesReached, TooManyKeys};
use listcast_group::{GroupName, MAX_GROUP_KEYS, Refusal, SendRef};
use std::ops::Range;
use std::time::Duration;

/// One group can take four fifths of the disk, and `n` groups leave `1 / (4n + 1)` of it free.
const FREE_SPACE_MULTIPLE: u64 = 4;
/// Reclaiming scans the groups.
const RECLAIM_INTERVAL: Duration = Duration::from_secs(1);
/// Folding deleted names makes new names start above sequence 1, which is not worth fewer bytes than this.
const MIN_FOLDED_BYTES: u64 = 16 << 10;

/// Adds up the releasable history in a first pass, and shrinks it in a second.
#[derive(Default)]
pub(in crate::service) struct HistoryScan {
    total_bytes: u64,
    is_shrinking: bool,
}

impl Server<'_> {
    pub(super) fn get_free_bytes(&self) -> u64 {
        let space = self.environment.storage.get_space();
        space.capacity_bytes.saturating_sub(space.used_bytes)
    }

    /// Returns true only if [`Self::make_room`] would accept `send` and do nothing.
    pub(super) fn has_ample_room(&self, group: &Group, send: SendRef) -> bool {
        let space = self.environment.storage.get_space();
        let retained_bytes = group.get_sizes().retained_bytes + get_retained_size(send.key, send.payload);
        space.used_bytes.max(retained_bytes) < space.capacity_bytes / 2
            && group.get_settings().max_bytes.is_none_or(|max_bytes| retained_bytes <= max_bytes)
            && send.key.is_none()
    }

    /// Drops as much of the history of the live group `name` as `send` needs, or refuses it.
    pub(super) fn make_room(&mut self, name: &GroupName, send: SendRef) -> Result<(), Refusal> {
        self.reclaim_space();
        let (group, share) = (&self.state.groups[name], self.get_free_bytes().saturating_mul(FREE_SPACE_MULTIPLE));
        require(share > 0, DiskFull)?;
        let mut added_bytes = get_retained_size(send.key, send.payload);
        if let Some((compaction, key)) = group.get_compaction().zip(send.key) {
            let replaced_bytes = compaction.get_latest_size(key);
            require(replaced_bytes.is_some() || compaction.get_key_count() < MAX_GROUP_KEYS, TooManyKeys)?;
            added_bytes = added_bytes.saturating_sub(replaced_bytes.unwrap_or(0));
        }
        let inherited_bytes = group.get_predecessor().map_or(0, |predecessor| predecessor.retained_bytes);
        let max_bytes = group.get_settings().max_bytes.filter(|&limit| limit < share.saturating_sub(inherited_bytes));
        // An empty group takes a message of any size.
        let allowed_bytes = match max_bytes {
            Some(limit) => limit.saturating_sub(added_bytes) + inherited_bytes,
            None => share.saturating_sub(added_bytes),
        };
        let excess_bytes = group.get_sizes().retained_bytes.saturating_sub(allowed_bytes);
        if added_bytes == 0 || excess_bytes == 0 {
            return Ok(());
        }
        self.release_history(name, excess_bytes);
        match (self.state.groups[name].get_sizes().retained_bytes, max_bytes) {
            (retained_bytes, _) if retained_bytes <= allowed_bytes => Ok(()),
            (_, Some(value)) => Err(Refusal { reason: MaxBytesReached, value }),
            (value, None) => {
                self.environment.has_refused_share = true;
                Err(Refusal { reason: DiskShareReached, value })
            }
        }
    }

    /// Frees at least `byte_count` bytes of the history that nobody is owed, or all of it.
    fn release_history(&mut self, name: &GroupName, mut byte_count: u64) {
        let (group, mut through) = (&self.state.groups[name], 0);
        for (last_sequence, span_bytes) in group.iter_releasable_history() {
            if byte_count == 0 {
                break;
            }
            (through, byte_count) = (last_sequence, byte_count.saturating_sub(span_bytes));
        }
        if through > 0 || group.needs_trim() {
            self.append_lazy_entry(Entry::ReleaseHistory { group: name.clone(), through });
        }
    }

    /// While space is short, shrinks the shard's histories to the free space, each in proportion, and folds deleted names.
    pub(in crate::service) fn reclaim_space(&mut self) {
        if self.context.now < self.service.calls.next_reclaim_time || !self.environment.storage.get_space().is_scarce()
        {
            return;
        }
        self.service.calls.next_reclaim_time = self.context.now + RECLAIM_INTERVAL;
        let free_bytes = self.get_free_bytes();
        if self.state.header.generations.get_name_bytes() >= MIN_FOLDED_BYTES.max(free_bytes / 64) {
            self.append_entry(Entry::FoldNames);
        }
        self.request_scan(Scan::ShrinkHistories(HistoryScan::default()));
    }

    /// Returns the cursor of the next step.
    pub(in crate::service) fn shrink_histories(
        &mut self,
        range: Range<HashPrefix>,
        scan: &mut HistoryScan,
    ) -> HashPrefix {
        let histories = self.state.groups.iter_range(range.clone()).filter_map(|(name, group)| {
            let byte_count: u64 = group.iter_releasable_history().map(|(_, span_bytes)| span_bytes).sum();
            (byte_count > 0).then(|| (name.clone(), byte_count))
        });
        let (histories, free_bytes): (Vec<_>, _) = (histories.collect(), self.get_free_bytes());
        if scan.is_shrinking {
            for (name, byte_count) in histories {
                let kept_bytes = u128::from(byte_count) * u128::from(free_bytes) / u128::from(scan.total_bytes);
                self.release_history(&name, u128::from(byte_count).saturating_sub(kept_bytes) as u64);
            }
            return range.end;
        }
        scan.total_bytes += histories.iter().map(|(_, byte_count)| byte_count).sum::<u64>();
        scan.is_shrinking = range.end == END_PREFIX && scan.total_bytes > free_bytes;
        if scan.is_shrinking { 0 } else { range.end }
    }
}
