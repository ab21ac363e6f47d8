//! Shares the disk among groups by a dynamic threshold, as a switch shares its buffer among ports: a group may retain a
//! multiple of the free space. The largest names are therefore refused first, and no group is ever ranked.
//!
//! A lack of disk space drops no message. See `journal/disk-pressure.md`.

use super::require;
use crate::service::Server;
use crate::service::removal_space::RemovalCause;
use crate::state::Header;
use crate::state::entry::Entry;
use crate::state::group::{Group, KEY_ROW_BYTES, get_retained_size};
use listcast_group::RefusalReason::{DiskFull, DiskShareReached, MaxBytesReached, TooManyCompactMessages, TooManyKeys};
use listcast_group::headers::strip_headers;
use listcast_group::{GroupName, MAX_COMPACT_MESSAGES, Refusal, SendRef};
use listcast_storage::Space;
use listcast_wire::PeerId;

/// One group can take four fifths of the disk, and `n` groups leave `1 / (4n + 1)` of it free.
const FREE_SPACE_MULTIPLE: u64 = 4;
/// An eviction scans the recipients, so it drops up to `max_bytes` divided by this in advance.
const EVICTION_SLACK_DIVISOR: u64 = 64;
/// Folding deleted names makes new names start above sequence 1, which is not worth fewer bytes than this.
const MIN_FOLDED_BYTES: u64 = 16 << 10;
/// Former members move to and from their rows only with this much free space, or an eighth of a smaller disk.
const ARCHIVE_MARGIN_BYTES: u64 = 256 << 20;

/// Returns by how many messages the compaction of `group` exceeds its limit after `added_count` more.
fn count_excess_messages(group: &Group, added_count: usize, header: &Header) -> usize {
    let compaction = group.get_compaction().filter(|_| group.has_compact_keys(header));
    compaction.map_or(0, |next| (next.get_message_count() + added_count).saturating_sub(MAX_COMPACT_MESSAGES))
}

/// Returns by how much a send that adds these bytes of messages and of idempotency keys would exceed the group's
/// `max_bytes`, and its `share` of the disk. An empty group takes a message of any size.
fn compute_excess(group: &Group, share: u64, (message_bytes, key_bytes): (u64, u64)) -> [u64; 2] {
    let get_excess = |used_bytes: u64, limit: u64, added_bytes| match added_bytes {
        0 => 0,
        _ => used_bytes.saturating_sub(limit.saturating_sub(added_bytes)),
    };
    [
        get_excess(group.get_own_bytes(), group.get_settings().max_bytes.unwrap_or(u64::MAX), message_bytes),
        get_excess(group.get_sizes().get_stored_bytes(), share, message_bytes + key_bytes),
    ]
}

impl Server<'_> {
    pub(in crate::service) fn get_space(&self) -> Space {
        self.log.get_quorum_space(&*self.environment.storage)
    }

    pub(in crate::service) fn get_free_bytes(&self) -> u64 {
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

    /// Returns true only if [`Self::require_group_space`] would return 0.
    pub(super) fn has_ample_room(&self, group: &Group, send: SendRef) -> bool {
        let space = self.get_space();
        let sizes = group.get_sizes();
        let retained_bytes = sizes.retained_bytes + get_retained_size(send.key, send.payload);
        space.used_bytes.max(retained_bytes + sizes.key_bytes + KEY_ROW_BYTES) < space.capacity_bytes / 2
            && group.get_settings().max_bytes.is_none_or(|max_bytes| retained_bytes <= max_bytes)
            && send.key.is_none()
    }

    /// Refuses `send` if the live group `name` has no space for it. Otherwise returns the size of the history that
    /// [`Self::evict_history`] will drop for it. Only the group's own limits drop its oldest history.
    pub(super) fn require_group_space(
        &mut self,
        name: &GroupName,
        sender: PeerId,
        send: SendRef,
    ) -> Result<u64, Refusal> {
        require(!self.has_ended_lease(name), DiskFull)?;
        let is_removal = strip_headers(sender, send.payload).is_empty();
        let has_value = |key: &&str| self.state.groups[name].get_compaction().is_some_and(|next| next.has_value(key));
        let removed_key = send.key.filter(|_| is_removal).filter(has_value);
        let has_space = match removed_key {
            Some(key) => self.take_removal_space(RemovalCause::Call, key.len() + send.payload.len()),
            None => self.get_free_bytes() > 0,
        };
        require(has_space, DiskFull)?;
        let group = &self.state.groups[name];
        let keyed = group.get_compaction().zip(send.key);
        require(is_removal || keyed.is_none_or(|(compaction, key)| compaction.has_room_for_value(key)), TooManyKeys)?;
        let key_bytes = if send.idempotency_key.is_some() && removed_key.is_none() { KEY_ROW_BYTES } else { 0 };
        let share = self.get_share(group);
        // The exact growth needs scans of the recipients, which are only worth it near a limit.
        if compute_excess(group, share, (get_retained_size(send.key, send.payload), key_bytes)) == [0; 2]
            && count_excess_messages(group, 1, &self.state.header) == 0
        {
            return Ok(0);
        }
        self.trim_group(name);
        let group = &self.state.groups[name];
        let replaced = group.get_compaction().zip(send.key).and_then(|(next, key)| next.find_latest_sequence(key));
        if send.key.is_some_and(|key| group.compute_replaced_bytes(key) == 0)
            && let excess_count @ 1.. = count_excess_messages(group, 1, &self.state.header)
        {
            require(group.iter_releasable_history(replaced).nth(excess_count - 1).is_some(), TooManyCompactMessages)?;
        }
        let [own_excess, share_excess] = compute_excess(group, share, (group.compute_growth(sender, send), key_bytes));
        let released_bytes = if own_excess > 0 { group.plan_release(own_excess, 0, replaced).byte_count } else { 0 };
        if share_excess > released_bytes {
            let value = group.get_sizes().get_stored_bytes();
            self.log.record_refused_share();
            return Err(Refusal { reason: DiskShareReached, value });
        }
        let exceeded_limit = group.get_settings().max_bytes.filter(|_| own_excess > released_bytes);
        exceeded_limit.map_or(Ok(released_bytes), |value| Err(Refusal { reason: MaxBytesReached, value }))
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

    /// Drops the messages that a large group has put off dropping. They are neither owed nor in its history.
    fn trim_group(&mut self, name: &GroupName) {
        if self.state.groups[name].needs_trim() {
            self.append_lazy_entry(Entry::ReleaseHistory { group: name.clone(), through: 0 });
        }
    }

    /// Drops the oldest history of `name` as far as the group exceeds its own limits. The newest message stays, because an
    /// empty group takes one of any size.
    pub(in crate::service) fn evict_history(&mut self, name: &GroupName) {
        while let Some(group) = self.state.groups.get(name) {
            let excess_bytes = match count_excess_messages(group, 0, &self.state.header) {
                0 => group.compute_excess_bytes(),
                _ => group.get_sizes().retained_bytes / 8,
            };
            if excess_bytes == 0 {
                return;
            } else if group.needs_trim() {
                self.trim_group(name);
                continue;
            }
            let slack_bytes = group.get_settings().max_bytes.unwrap_or(0) / EVICTION_SLACK_DIVISOR;
            let through = group.plan_release(excess_bytes, slack_bytes, None).through.min(group.last_sequence - 1);
            if group.get_history_start().is_none_or(|after| through <= after) {
                return;
            }
            self.append_lazy_entry(Entry::ReleaseHistory { group: name.clone(), through });
        }
    }
}
