//! Shares the disk among groups by a dynamic threshold, as a switch shares its buffer among ports: a group may retain a
//! multiple of the free space. The largest backlogs are therefore refused first, and no group is ever ranked.

use super::require;
use crate::service::Server;
use crate::service::scans::Scan;
use crate::state::entry::Entry;
use crate::state::group::{Group, KEY_ROW_BYTES, get_retained_size};
use crate::state::hash_ordered_map::{END_PREFIX, HashPrefix};
use listcast_group::RefusalReason::{DiskFull, DiskShareReached, MaxBytesReached, TooManyKeys};
use listcast_group::{GroupName, MAX_GROUP_KEYS, Refusal, SendRef};
use listcast_storage::Space;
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

/// Returns what counts toward `max_bytes`.
fn get_own_bytes(group: &Group) -> u64 {
    group.get_sizes().retained_bytes.saturating_sub(group.get_predecessor().map_or(0, |next| next.retained_bytes))
}

/// Returns by how much a send that adds these bytes of messages and of idempotency keys would exceed the group's
/// `max_bytes`, and its `share` of the disk. An empty group takes a message of any size.
fn compute_excess(group: &Group, share: u64, (message_bytes, key_bytes): (u64, u64)) -> [u64; 2] {
    let get_excess = |used_bytes: u64, limit: u64, added_bytes| match added_bytes {
        0 => 0,
        _ => used_bytes.saturating_sub(limit.saturating_sub(added_bytes)),
    };
    [
        get_excess(get_own_bytes(group), group.get_settings().max_bytes.unwrap_or(u64::MAX), message_bytes),
        get_excess(group.get_sizes().get_stored_bytes(), share, message_bytes + key_bytes),
    ]
}

impl Server<'_> {
    fn get_space(&self) -> Space {
        self.log.get_quorum_space(&*self.environment.storage)
    }

    /// Dropping history cannot be undone, so it and the shares follow this space, and only refusals the present one.
    fn get_lasting_space(&self) -> Space {
        self.log.get_lasting_space(&*self.environment.storage)
    }

    pub(super) fn get_free_bytes(&self) -> u64 {
        self.get_space().get_free_bytes()
    }

    /// Returns true only if [`Self::make_room`] would accept `send` and do nothing.
    pub(super) fn has_ample_room(&self, group: &Group, send: SendRef) -> bool {
        let space = self.get_space();
        let sizes = group.get_sizes();
        let retained_bytes = sizes.retained_bytes + get_retained_size(send.key, send.payload);
        space.used_bytes.max(retained_bytes + sizes.key_bytes + KEY_ROW_BYTES) < space.capacity_bytes / 2
            && group.get_settings().max_bytes.is_none_or(|max_bytes| retained_bytes <= max_bytes)
            && send.key.is_none()
    }

    /// Drops as much of the history of the live group `name` as `send` needs, or refuses it.
    pub(super) fn make_room(&mut self, name: &GroupName, send: SendRef) -> Result<(), Refusal> {
        self.reclaim_space();
        require(self.get_free_bytes() > 0, DiskFull)?;
        let group = &self.state.groups[name];
        let share = self.get_lasting_space().get_free_bytes().saturating_mul(FREE_SPACE_MULTIPLE);
        let mut added_bytes = get_retained_size(send.key, send.payload);
        let mut replaced = None;
        if let Some((compaction, key)) = group.get_compaction().zip(send.key) {
            replaced = compaction.find_latest(key);
            require(replaced.is_some() || compaction.get_key_count() < MAX_GROUP_KEYS, TooManyKeys)?;
        }
        let key_bytes = if send.idempotency_key.is_some() { KEY_ROW_BYTES } else { 0 };
        // The replaced message stays if an ended membership is owed it, which is only worth a scan near a limit.
        if let Some((sequence, replaced_bytes)) = replaced
            && compute_excess(group, share, (added_bytes, key_bytes)) != [0; 2]
            && !(group.get_compaction().is_some_and(|next| next.precedes_leave(sequence))
                && group.is_owed_after_leave(sequence))
        {
            added_bytes = added_bytes.saturating_sub(replaced_bytes);
        }
        let get_excess = |server: &Self| compute_excess(&server.state.groups[name], share, (added_bytes, key_bytes));
        if get_excess(self) == [0; 2] {
            return Ok(());
        }
        if self.state.groups[name].needs_trim() {
            self.release_history(name, 0);
        }
        let [own_excess, share_excess] = get_excess(self);
        self.release_history(name, own_excess.max(share_excess));
        let group = &self.state.groups[name];
        match (get_excess(self), group.get_settings().max_bytes) {
            ([0, 0], _) => Ok(()),
            ([_, 0], Some(value)) => Err(Refusal { reason: MaxBytesReached, value }),
            _ => {
                self.log.record_refused_share();
                Err(Refusal { reason: DiskShareReached, value: group.get_sizes().get_stored_bytes() })
            }
        }
    }

    /// Drops the message that a send has replaced, if [`Self::make_room`] may have counted on that.
    pub(super) fn trim_above_max_bytes(&mut self, name: &GroupName) {
        let is_above = |group: &Group| group.get_settings().max_bytes.is_some_and(|max| get_own_bytes(group) > max);
        if self.state.groups.get(name).is_some_and(|group| group.needs_trim() && is_above(group)) {
            self.release_history(name, 0);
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
        if self.context.now < self.service.calls.next_reclaim_time || !self.get_lasting_space().is_scarce() {
            return;
        }
        self.service.calls.next_reclaim_time = self.context.now + RECLAIM_INTERVAL;
        let free_bytes = self.get_lasting_space().get_free_bytes();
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
            let byte_count = group.compute_history_bytes();
            (byte_count > 0).then(|| (name.clone(), byte_count))
        });
        let (histories, free_bytes): (Vec<_>, _) = (histories.collect(), self.get_lasting_space().get_free_bytes());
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
