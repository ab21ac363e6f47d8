//! Shares the disk among groups by a dynamic threshold, as a switch shares its buffer among ports: a group may retain a
//! multiple of the free space. The largest backlogs are therefore refused first, and no group is ever ranked.

use super::require;
use crate::service::Server;
use crate::service::scans::Scan;
use crate::state::entry::Entry;
use crate::state::group::{Group, KEY_ROW_BYTES, get_retained_size};
use crate::state::hash_ordered_map::HashPrefix;
use listcast_group::RefusalReason::{DiskFull, DiskShareReached, MaxBytesReached, TooManyCompactMessages, TooManyKeys};
use listcast_group::{GroupName, MAX_COMPACT_MESSAGES, Refusal, SendRef, Sequence};
use listcast_storage::Space;
use listcast_wire::PeerId;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// One group can take four fifths of the disk, and `n` groups leave `1 / (4n + 1)` of it free.
const FREE_SPACE_MULTIPLE: u64 = 4;
/// Folding deleted names makes new names start above sequence 1, which is not worth fewer bytes than this.
const MIN_FOLDED_BYTES: u64 = 16 << 10;
/// Former members move to and from their rows only with this much free space, or an eighth of a smaller disk.
const ARCHIVE_MARGIN_BYTES: u64 = 256 << 20;

fn has_max_message_count(group: &Group) -> bool {
    group.get_compaction().is_some_and(|compaction| compaction.get_message_count() >= MAX_COMPACT_MESSAGES)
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

/// Returns the last sequence of the oldest `byte_count` bytes of releasable history, or 0 if that is no message. The
/// number of messages is rounded down after `rounding`, which is below 1, has been added.
fn find_release_end(group: &Group, mut byte_count: f64, rounding: f64) -> Sequence {
    let mut through = 0;
    for (last_sequence, part_bytes) in group.iter_releasable_history() {
        let part_bytes = part_bytes as f64;
        if byte_count < part_bytes {
            // A compact group's span has no bytes, and its parts are single removals.
            let span = group.backlog.get_spans_after(last_sequence - 1).first().filter(|span| span.byte_count > 0);
            let message_bytes =
                span.map_or(part_bytes, |span| span.byte_count as f64 / (span.last - span.first + 1) as f64);
            let message_count = (part_bytes / message_bytes).round() as u64;
            return match ((byte_count / message_bytes + rounding) as u64).min(message_count) {
                0 => through,
                released_count => last_sequence.saturating_sub(message_count - released_count),
            };
        }
        (through, byte_count) = (last_sequence, byte_count - part_bytes);
    }
    through
}

impl Server<'_> {
    fn get_space(&self) -> Space {
        self.log.get_quorum_space(&*self.environment.storage)
    }

    /// Dropping history cannot be undone, so it follows this space, and only refusals the present one.
    fn get_lasting_space(&self) -> Space {
        self.log.get_lasting_space(&*self.environment.storage)
    }

    fn get_free_bytes(&self) -> u64 {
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
        require(self.get_free_bytes() > 0, DiskFull)?;
        let share = self.get_lasting_space().get_free_bytes().saturating_mul(FREE_SPACE_MULTIPLE);
        let present_share = self.get_free_bytes().saturating_mul(FREE_SPACE_MULTIPLE).min(share);
        let group = &self.state.groups[name];
        let (mut added_bytes, mut replaced_sequence) = (get_retained_size(send.key, send.payload), None);
        let key_bytes = if send.idempotency_key.is_some() { KEY_ROW_BYTES } else { 0 };
        if let Some((compaction, key)) = group.get_compaction().zip(send.key) {
            require(send.payload.is_empty() || compaction.has_room_for_value(key), TooManyKeys)?;
            // The replaced message stays if an ended membership is owed it, which is only worth a scan near a limit.
            let is_near_limit = has_max_message_count(group)
                || compute_excess(group, present_share, (added_bytes, key_bytes)) != [0; 2];
            let is_freed = |&(sequence, _): &(Sequence, u64)| {
                is_near_limit && !(compaction.precedes_leave(sequence) && group.is_owed_after_leave(sequence))
            };
            if let Some((sequence, replaced_bytes)) = compaction.find_latest(key).filter(is_freed) {
                (added_bytes, replaced_sequence) = (added_bytes.saturating_sub(replaced_bytes), Some(sequence));
            } else if has_max_message_count(group) {
                self.release_history(name, group.get_sizes().retained_bytes / 8);
                require(!has_max_message_count(&self.state.groups[name]), TooManyCompactMessages)?;
            }
        }
        let get_excess =
            |server: &Self, share| compute_excess(&server.state.groups[name], share, (added_bytes, key_bytes));
        if get_excess(self, present_share) == [0; 2] {
            return Ok(());
        }
        if self.state.groups[name].needs_trim() {
            self.release_history(name, 0);
        }
        let [own_excess, share_excess] = get_excess(self, share);
        self.release_history(name, own_excess.max(share_excess));
        let group = &self.state.groups[name];
        if replaced_sequence.is_some_and(|sequence| !group.is_retained(sequence)) {
            // The replaced message was a removal that has just been dropped, so the send frees nothing more.
            return self.make_room(name, send);
        }
        // During a passing shortage the history stays, and the rest is limited by the present space.
        let history_bytes = if present_share < share { group.compute_history_bytes() } else { 0 };
        match (get_excess(self, share.min(present_share.saturating_add(history_bytes))), group.get_settings().max_bytes)
        {
            ([0, 0], _) => Ok(()),
            ([_, 0], Some(value)) => Err(Refusal { reason: MaxBytesReached, value }),
            _ => {
                self.log.record_refused_share();
                Err(Refusal { reason: DiskShareReached, value: group.get_sizes().get_stored_bytes() })
            }
        }
    }

    /// Refuses `added_count` members if those of `name` would exceed a share of their own. The former members of its
    /// deleted groups count too, and no purge frees them.
    pub(super) fn require_member_space(&self, name: &GroupName, added_count: usize) -> Result<(), Refusal> {
        let share = self.get_free_bytes().saturating_mul(FREE_SPACE_MULTIPLE);
        require(share > 0, DiskFull)?;
        let member_bytes = self.state.find_excessive_member_bytes(name, added_count, share);
        member_bytes.map_or(Ok(()), |value| Err(Refusal { reason: DiskShareReached, value }))
    }

    /// Refuses `added_count` further admins unless they fit into the free space.
    pub(super) fn require_admin_space(&self, added_count: usize) -> Result<(), Refusal> {
        require(added_count == 0 || (added_count * size_of::<PeerId>()) as u64 <= self.get_free_bytes(), DiskFull)
    }

    /// Returns whether former members may be archived or restored where that only saves memory. Their rows and the entries
    /// that restore them are several times as large as their part of a record, and must not take the reserve.
    pub(in crate::service) fn has_archive_space(&self) -> bool {
        let space = self.get_space();
        space.get_free_bytes() > ARCHIVE_MARGIN_BYTES.min(space.capacity_bytes / 8)
    }

    /// Makes histories give way to a call that was refused for space, if that shortage lasts.
    pub(super) fn record_shortage(&mut self, refusal: Refusal) {
        let required_bytes = match refusal.reason {
            DiskFull => 1,
            DiskShareReached => {
                let payload_bytes = u64::from(self.context.directory.settings().max_payload_bytes);
                refusal.value / FREE_SPACE_MULTIPLE + payload_bytes
            }
            _ => return,
        };
        self.log.record_shortage(self.context.now, required_bytes);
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

    /// Shrinks the shard's histories by their part of the droppable bytes, of which there must be some, and folds deleted
    /// names. `host_history_bytes` is the size of the groups with a history in all shards on this disk.
    ///
    /// A group can reach its share only once four fifths of the disk are used, so the live data must shrink to two thirds.
    pub fn reclaim_space(&mut self, host_history_bytes: u64) {
        // The backups' reports must show the previous drop, or it would be repeated.
        let is_uncommitted = self.log.get_commit_index() < self.service.calls.shrink_index;
        if std::mem::replace(&mut self.service.calls.was_shrink_uncommitted, is_uncommitted) || is_uncommitted {
            return;
        }
        let space = self.get_lasting_space();
        if self.state.header.generations.get_name_bytes() >= MIN_FOLDED_BYTES.max(space.get_free_bytes() / 64) {
            self.append_entry(Entry::FoldNames);
        }
        self.request_notice_folding(true);
        if self.state.sizes.history_group_bytes > 0 {
            let fraction = space.get_droppable_bytes() as f64 / host_history_bytes.max(1) as f64;
            self.request_scan(Scan::ShrinkHistories { fraction });
        }
    }

    /// Frees `fraction` of the retained bytes of each group in `range`, as far as its history has them. Each part is
    /// rounded to whole messages at random, so that many small groups lose no more in all than one large group.
    pub(in crate::service) fn shrink_histories(&mut self, range: Range<HashPrefix>, fraction: f64) {
        let releases = self.state.groups.iter_range(range).filter_map(|(name, group)| {
            let random_number = xxh3_64_with_seed(&self.context.now.0.to_le_bytes(), name.get_hash());
            let byte_count =
                group.get_history_start().map_or(0, |_| group.get_sizes().retained_bytes) as f64 * fraction;
            let through = find_release_end(group, byte_count, f64::from(random_number as u32) / 2f64.powi(32));
            (through > 0 || (byte_count > 0.0 && group.needs_trim()))
                .then(|| Entry::ReleaseHistory { group: name.clone(), through })
        });
        for entry in releases.collect::<Vec<_>>() {
            self.append_entry(entry);
            self.service.calls.shrink_index = self.log.get_last_index();
        }
    }
}
