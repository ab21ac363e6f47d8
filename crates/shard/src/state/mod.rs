//! The replicated state of a shard, the entries that change it, and its layout on disk.
//!
//! Memory holds what a send or a live peer can need. The rest is in rows: backlogs, idempotency keys, deleted names, and
//! the *archived* recipients of absent peers. The primary reads a row and puts what it needs into an entry, so applying
//! an entry reads neither the disk nor the directory. See `journal/bounded-state.md`.

mod apply;
pub(crate) mod archive;
pub(crate) mod call_history;
pub(crate) mod devices;
pub(crate) mod entry;
pub(crate) mod entry_parts;
pub(crate) mod extents;
mod generations;
#[cfg(test)]
mod golden;
pub(crate) mod group;
mod group_parts;
pub(crate) mod hash_ordered_map;
pub(crate) mod image;
pub(crate) mod key_extents;
mod legacy;
pub(crate) mod member_page;
mod namespace_sizes;
pub(crate) mod notices;
mod page_records;
mod prefetch;
mod records;
pub(crate) mod replacements;
pub(crate) mod rows;
pub(crate) mod segments;
mod sorted_set;
mod span_boundaries;
#[cfg(test)]
mod tests;

use archive::{Archive, Bucket, Locator};
use call_history::CallHistory;
use entry::ClockMillis;
use generations::Generations;
use group::{Group, Lifecycle, Sizes};
use hash_ordered_map::HashOrderedMap;
use listcast_directory::ShardId;
use listcast_group::{GroupName, Sequence};
use listcast_wire::{DirectoryVersion, Incarnation, PeerId, as_positional};
use minicbor::{Decode, Encode};
use notices::{NoticeKey, Notices};
use std::collections::VecDeque;

/// Past it, the oldest stands for every peer that the shard has no record of.
const MAX_FORGOTTEN_CALLER_COUNT: usize = 4096;

/// The replicated state that belongs to no record.
#[derive(Clone, Default, Encode, Decode)]
pub(crate) struct Header {
    #[n(0)]
    pub clock: ClockMillis,
    /// The cluster's retention period at the last tick.
    #[n(1)]
    pub retention_millis: u64,
    /// The peers that were decommissioned up to this version are in no group.
    #[n(2)]
    pub decommission_version: DirectoryVersion,
    #[n(3)]
    pub generations: Generations,
    /// No session of a later incarnation has been forgotten together with a caller that is not in `forgotten_callers`.
    #[cbor(n(4), default)]
    forgotten_incarnation: Incarnation,
    /// The index of [`Entry::Upgrade`](entry::Entry::Upgrade).
    #[n(5)]
    pub upgrade_index: Option<u64>,
    /// When a message of archived former members last expired that was older than the cluster's period explains.
    #[cbor(n(6), default)]
    pub late_release_clock: ClockMillis,
    #[n(7)]
    pub folded_notices: Option<notices::FoldedNotices>,
    /// The last callers with a session that were forgotten: the first bytes of each ID, and its last incarnation.
    #[cbor(n(8), with = "as_positional", default)]
    forgotten_callers: VecDeque<([u8; 4], Incarnation)>,
    #[cbor(n(9), default)]
    pub span_boundaries: span_boundaries::SpanBoundaries,
    /// The groups from this hash prefix on do not yet count their keys from before the upgrade.
    #[cbor(n(10), default)]
    pub uncounted_prefix: hash_ordered_map::HashPrefix,
    #[cbor(n(11), default)]
    archived_name_length: archive::MeanNameLength,
    /// The index to which the log has last skipped after a possible rollback. Every later message has a higher sequence.
    #[cbor(n(12), default)]
    pub skip_index: u64,
    #[cbor(n(13), default)]
    pub sealing: segments::Sealing,
    /// The last deleted messages. A replica that loads the state erases their rows, even if they are no longer retained.
    #[cbor(n(14), with = "as_positional", default)]
    recent_deletions: VecDeque<(GroupName, Sequence)>,
    /// The index of [`Entry::AdoptVersion6Rules`](entry::Entry::AdoptVersion6Rules).
    #[n(15)]
    version_6_index: Option<u64>,
}

impl Header {
    /// Returns false while entries that format version 2 may have logged are applied. Other replicas have applied those
    /// by the rules of that version, so the result must be the same.
    pub fn is_upgraded(&self) -> bool {
        self.upgrade_index.is_some()
    }

    /// Returns false while entries are applied that a replica of release 0.5.0 may apply too, and which keep its effects.
    pub fn has_version_6_rules(&self) -> bool {
        self.version_6_index.is_some()
    }

    /// Returns an upper bound of the incarnations whose sessions were forgotten together with the record of `peer`.
    pub fn get_forgotten_incarnation(&self, peer: PeerId) -> Incarnation {
        let callers = self.forgotten_callers.iter().filter(|(prefix, _)| peer.0.starts_with(prefix));
        callers.map(|(_, incarnation)| *incarnation).fold(self.forgotten_incarnation, Incarnation::max)
    }

    fn record_forgotten_caller(
        &mut self,
        PeerId([first, second, third, fourth, ..]): PeerId,
        incarnation: Incarnation,
    ) {
        self.forgotten_callers.push_back(([first, second, third, fourth], incarnation));
        let excess =
            self.forgotten_callers.drain(..self.forgotten_callers.len().saturating_sub(MAX_FORGOTTEN_CALLER_COUNT));
        self.forgotten_incarnation = excess.map(|(_, next)| next).fold(self.forgotten_incarnation, Incarnation::max);
    }
}

/// Names a part of the state that is stored and copied as a whole.
enum RecordKey {
    Group(GroupName),
    Part(GroupName, group::PartNumber),
    Caller(PeerId),
    Locators(Bucket),
    /// Has the hash of the page's row.
    Page(u64),
    Notice(NoticeKey),
    Segment(segments::SegmentKey),
    Device(devices::DeviceKey),
}

pub(crate) struct ShardState {
    pub shard: ShardId,
    pub header: Header,
    /// Only the methods of this module change a group.
    pub groups: HashOrderedMap<GroupName, Group>,
    parts: group_parts::PartTable,
    pub history: CallHistory,
    pub archive: Archive,
    pub notices: Notices,
    pub devices: devices::DeviceTable,
    pub segments: segments::SegmentTable,
    /// The sum over `groups`.
    pub sizes: Sizes,
    pub namespace_sizes: namespace_sizes::NamespaceSizes,
    /// The groups and callers that were changed or removed since they were last stored.
    dirty_keys: VecDeque<RecordKey>,
    /// The keys of the deleted messages whose rows this replica may have, until the storage is told.
    erased_keys: Vec<bytes::Bytes>,
    /// Messages without a row, each with the index of the uncommitted entry that has trimmed it.
    trimmed_messages: VecDeque<(u64, GroupName, group::StoredMessage)>,
}

impl ShardState {
    /// Returns the group unless it is deleted.
    pub fn find_live_group(&self, name: &GroupName) -> Option<&Group> {
        self.groups.get(name).filter(|group| group.lifecycle == Lifecycle::Live)
    }

    /// Returns the last sequence of `name`, unless only the row of a deleted name can tell.
    pub fn find_last_sequence(&self, name: &GroupName) -> Option<Sequence> {
        self.groups.get(name).filter(|group| group.lifecycle != Lifecycle::Retired).map(|group| group.last_sequence)
    }

    /// Returns an upper bound of the sequences that `name` has had, which is exact for a live group.
    pub fn get_sequence_bound(&self, name: &GroupName) -> Sequence {
        self.find_last_sequence(name).unwrap_or_else(|| self.header.generations.get_max_retired_sequence())
    }

    /// Returns the locator of the row that may hold the recipient `peer` of `name`. Without one, memory has the truth.
    pub fn find_archived(&self, name: &GroupName, peer: PeerId) -> Option<Locator> {
        let group = (self.archive.len() > 0).then(|| self.groups.get(name))?;
        group.is_none_or(|group| group.find_recipient(peer).is_none()).then_some(())?;
        let (hash, page_count) = (name.get_hash(), group.map_or(0, Group::get_page_count));
        self.archive.iter_nearby_locators(hash, peer).find(|locator| locator.matches_group(hash, page_count))
    }

    /// Returns the locators of all archived recipients of `name` in ascending order, if it is in memory.
    pub fn list_all_archived(&self, name: &GroupName) -> Vec<Locator> {
        self.groups
            .get(name)
            .map_or_else(Vec::new, |group| self.archive.list_group_locators(name, group.get_page_count(), true))
    }

    /// Returns the locators of the archived members of `name`, page by page.
    pub fn list_archived_members(&self, name: &GroupName) -> Vec<Locator> {
        let group = self.groups.get(name).filter(|group| group.get_archived_member_count() > 0);
        let mut locators =
            group.map_or_else(Vec::new, |group| self.archive.list_group_locators(name, group.get_page_count(), false));
        locators.sort_unstable_by_key(|locator| locator.get_row_hash());
        locators
    }

    /// Returns whether an archived recipient of `group` may have been owed `sequence`.
    pub fn may_have_archived_recipient(&self, group: &Group, sequence: Sequence) -> bool {
        // Format version 2 archived a former member that had acknowledged everything without telling its group.
        let has_earlier_rows = Some(self.header.generations.get_first_notice_index()) < self.header.upgrade_index;
        group.get_archived_member_count() > 0
            || group.has_archived_former_members(sequence)
            || (has_earlier_rows && group.predates_upgrade() && sequence <= group.last_sequence)
    }
}
