//! Shares the disk among groups by a dynamic threshold, as a switch shares its buffer among ports: a group may retain a
//! multiple of the free space. The largest names are therefore refused first, and no group is ever ranked.
//!
//! A lack of disk space drops no message. See `journal/disk-pressure.md`.

use super::require;
use crate::service::Server;
use crate::state::entry::Entry;
use crate::state::group::{Group, KEY_ROW_BYTES, get_retained_size};
use listcast_group::RefusalReason::{DiskFull, DiskShareReached, MaxBytesReached, TooManyCompactMessages, TooManyKeys};
use listcast_group::{GroupName, MAX_COMPACT_MESSAGES, Refusal, SendRef, Sequence};
use listcast_storage::Space;
use listcast_wire::PeerId;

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

impl Server<'_> {
    fn get_space(&self) -> Space {
        self.log.get_quorum_space(&*self.environment.storage)
    }

    fn get_free_bytes(&self) -> u64 {
        self.get_space().get_free_bytes()
    }

    /// Returns the size that `group` may reach: its share of the disk, and what it cannot have in rows because the whole
    /// shard has less there.
    fn get_share(&self, group: &Group) -> u64 {
        let row_bytes = match self.state.estimate_dropped_bytes() {
            0 => u64::MAX,
            _ => self.state.estimate_sealable_row_bytes().min(self.get_space().used_bytes),
        };
        let sealed_key_bytes = group.get_sizes().key_bytes.saturating_sub(self.state.estimate_key_row_bytes());
        let sealed_bytes = group.backlog.byte_count.saturating_sub(row_bytes) + sealed_key_bytes;
        self.get_free_bytes().saturating_mul(FREE_SPACE_MULTIPLE).saturating_add(sealed_bytes)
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

    /// Refuses `send` if the live group `name` has no space for it. Only the group's own limits drop its oldest history.
    pub(super) fn make_room(&mut self, name: &GroupName, send: SendRef) -> Result<(), Refusal> {
        require(self.get_free_bytes() > 0, DiskFull)?;
        let group = &self.state.groups[name];
        let share = self.get_share(group);
        let (mut added_bytes, mut replaced_sequence) = (get_retained_size(send.key, send.payload), None);
        let key_bytes = if send.idempotency_key.is_some() { KEY_ROW_BYTES } else { 0 };
        if let Some((compaction, key)) = group.get_compaction().zip(send.key) {
            require(send.payload.is_empty() || compaction.has_room_for_value(key), TooManyKeys)?;
            // The replaced message stays if an ended membership is owed it, which is only worth a scan near a limit.
            let is_near_limit =
                has_max_message_count(group) || compute_excess(group, share, (added_bytes, key_bytes)) != [0; 2];
            let is_freed = |&(sequence, _): &(Sequence, u64)| {
                is_near_limit
                    && group.is_compact
                    && !(compaction.precedes_leave(sequence) && group.is_owed_after_leave(sequence))
            };
            if let Some((sequence, replaced_bytes)) = compaction.find_latest(key).filter(is_freed) {
                (added_bytes, replaced_sequence) = (added_bytes.saturating_sub(replaced_bytes), Some(sequence));
            } else if has_max_message_count(group) {
                self.release_history(name, group.get_sizes().retained_bytes / 8);
                require(!has_max_message_count(&self.state.groups[name]), TooManyCompactMessages)?;
            }
        }
        let get_excess = |server: &Self| compute_excess(&server.state.groups[name], share, (added_bytes, key_bytes));
        if get_excess(self) == [0; 2] {
            return Ok(());
        }
        if self.state.groups[name].needs_trim() {
            self.release_history(name, 0);
        }
        // A send that the disk would refuse anyway must not cost the group its history.
        let [own_excess, share_excess] = get_excess(self);
        if own_excess > 0 && share_excess <= own_excess {
            self.release_history(name, own_excess);
        }
        let group = &self.state.groups[name];
        if replaced_sequence.is_some_and(|sequence| !group.is_retained(sequence)) {
            // The replaced message was a removal that has just been dropped, so the send frees nothing more.
            return self.make_room(name, send);
        }
        match (get_excess(self), group.get_settings().max_bytes) {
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

    /// Folds the records of deleted names and of notices, which are no messages, to free some of the scarce space.
    pub fn fold_records(&mut self) {
        if self.state.header.generations.get_name_bytes() >= MIN_FOLDED_BYTES.max(self.get_free_bytes() / 64) {
            self.append_entry(Entry::FoldNames);
        }
        self.request_notice_folding(true);
    }

    /// Drops the message that a send has replaced, if [`Self::make_room`] may have counted on that.
    pub(super) fn trim_above_max_bytes(&mut self, name: &GroupName) {
        let is_above = |group: &Group| group.get_settings().max_bytes.is_some_and(|max| get_own_bytes(group) > max);
        if self.state.groups.get(name).is_some_and(|group| group.needs_trim() && is_above(group)) {
            self.release_history(name, 0);
        }
    }

    /// Drops the oldest history that exceeds a lowered `max_bytes`. A full disk accepts no send that would do so.
    pub(super) fn evict_above_max_bytes(&mut self, name: &GroupName) {
        self.trim_above_max_bytes(name);
        let group = &self.state.groups[name];
        let excess_bytes = get_own_bytes(group).saturating_sub(group.get_settings().max_bytes.unwrap_or(u64::MAX));
        if excess_bytes > 0 {
            self.release_history(name, excess_bytes);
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
}
