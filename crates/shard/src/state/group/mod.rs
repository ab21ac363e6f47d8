//! One group: its membership, what each peer is owed, and which messages it retains.

mod admins;
mod archive_view;
pub(crate) mod backlog;
mod compaction;
mod deletions;
mod devices;
mod expiry;
mod gaps;
mod history;
mod idleness;
mod key_leases;
mod keys;
mod lag;
mod latest_messages;
mod messages;
mod parted_map;
mod parts;
mod predecessor;
mod prefetch;
mod purges;
mod range_counts;
mod receipts;
mod recipient;
mod recipient_codec;
mod retained_values;
mod skips;
#[cfg(test)]
mod tests;

pub(crate) use admins::Admins;
pub(crate) use archive_view::{ArchiveView, MAX_BACKLOG_HOLDER_COUNT, MAX_VIEW_LENGTH};
pub(crate) use expiry::{CLOCK_PRECISION_MILLIS, get_tick_millis};
pub(crate) use key_leases::estimate_removal_bytes;
pub(crate) use keys::{KEY_ROW_BYTES, KeyOrigin};
pub(crate) use messages::{StoredMessage, get_retained_size};
pub(crate) use parted_map::PartNumber;
pub(crate) use parts::Part;
pub(crate) use recipient::Recipient;

use super::Header;
use super::archive::ArchivedRecipient;
use super::entry::{ClockMillis, MAX_COUNTER};
use super::sorted_set::SortedSet;
use backlog::{Backlog, SequenceRange};
use compaction::Compaction;
use listcast_group::protocol::Interval;
use listcast_group::{CreateOptions, GroupSettings, Position, Sequence, get_head_position};
use listcast_wire::{PeerId, as_positional};
use minicbor::{Decode, Encode};
use recipient::get_sort_key;
use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::LazyLock;

/// Receipts count this many ended memberships whose peers have acknowledged everything.
const MAX_COMPLETED_MEMBERSHIP_COUNT: usize = 1024;

/// Joins and leaves end a span while the backlog has fewer than this many per former member in memory or held bucket.
const SPANS_PER_FORMER_MEMBER: usize = 4;

static DEFAULT_EXTRAS: LazyLock<Extras> = LazyLock::new(Extras::default);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub(crate) enum Lifecycle {
    #[n(0)]
    Live,
    /// Deleted, and in memory because something is still owed.
    #[n(1)]
    Deleted,
    /// Deleted, and back in memory only for restored recipients. The true last sequence is in the row of the name.
    #[default]
    #[n(2)]
    Retired,
}

/// What most groups do not need.
#[derive(Clone, Default, Encode, Decode)]
struct Extras {
    #[cbor(n(0), with = "as_positional")]
    settings: GroupSettings,
    #[cbor(n(1), with = "recipient_codec")]
    former_members: SortedSet<Recipient>,
    /// The messages of the latest memberships that were acknowledged to their end, and when that happened.
    #[n(2)]
    completed_memberships: VecDeque<(SequenceRange, ClockMillis)>,
    /// The last sequence at the last purge before the upgrade. Each recipient records the later ones.
    #[n(3)]
    purged_through: Sequence,
    /// The history has the messages after this one.
    #[n(4)]
    history_after: Sequence,
    #[n(5)]
    archived_member_count: u32,
    /// Greater than the number of each page of archived members, and the clock of the newest page.
    #[n(6)]
    page_count: u32,
    #[n(7)]
    page_clock: ClockMillis,
    /// No membership of an archived former member has a later message.
    #[n(8)]
    last_archived_sequence: Sequence,
    #[n(9)]
    hold: Option<expiry::Hold>,
    /// The latest clock at which one of the archived members that are dormant became absent.
    #[n(10)]
    dormant_progress_clock: Option<ClockMillis>,
    #[cbor(n(11), with = "as_positional")]
    compaction: Option<Box<Compaction>>,
    #[n(12)]
    predecessor: Option<Box<predecessor::Predecessor>>,
    /// The messages after this one are retained briefly, because a dormant member may have returned before them.
    #[n(13)]
    recent_after: Option<Sequence>,
    /// The ranges that the recipients of `hold` were owed when they were archived, unless it started before the upgrade.
    #[cbor(n(14), with = "as_positional", default)]
    held_ranges: Option<range_counts::RangeCounts>,
    /// Whether no predecessor had the cluster's retention period. Format version 2 did not record that.
    #[cbor(n(15), default)]
    has_only_own_periods: bool,
    /// The recipients in memory that have reported an unacknowledged message.
    #[cbor(n(16), default)]
    idle_peers: BTreeMap<PeerId, idleness::Idleness>,
    /// `hold` also retains the messages after this one, for members whose dormancy a longer period has ended, or that a
    /// purge has left in the archive. Their rows
    /// do not name the hold, so neither its count nor `held_ranges` includes them.
    #[n(17)]
    resumed_after: Option<Sequence>,
    /// Oldest first.
    #[cbor(n(18), default)]
    deferred_purges: Vec<purges::DeferredPurge>,
    #[n(19)]
    key_leases: Option<Box<key_leases::KeyLeases>>,
    #[cbor(n(20), with = "as_positional", default)]
    tombstones: Option<Box<deletions::Tombstones>>,
    /// The part of the history that nobody was owed at the last trim, in order. Without it, the history counts from the sends.
    #[cbor(n(21), with = "as_positional", default)]
    unowed_ranges: Option<Vec<history::UnowedRange>>,
    /// The size of each current retained value that is in a span of the backlog.
    #[cbor(n(22), with = "as_positional", default)]
    spanned_values: BTreeMap<Sequence, u32>,
    /// Whether the next message starts a span, because a membership has started or ended since the last one.
    #[cbor(n(23), default)]
    is_span_ended: bool,
    /// The index of the first entry that has added an ended membership with compact keys to `hold`, and the ranges of the
    /// ended memberships that were added from then on. Only those retain replaced values.
    #[cbor(n(24), with = "as_positional", default)]
    held_ended_ranges: Option<(u64, range_counts::RangeCounts)>,
    /// What each device was owed when its last filter in a compact group ended. Those ranges retain replaced values too.
    #[cbor(n(25), with = "as_positional", default)]
    ended_filter_ranges: BTreeMap<PeerId, SequenceRange>,
    /// Whether a device has sent a retained value, so that the values can be read also if none is left.
    #[cbor(n(26), default)]
    has_had_values: bool,
    /// The last sequence and the index of a deletion that has left members in the archive. Each one's membership ends there
    /// when it is restored.
    #[n(27)]
    deferred_deletion: Option<(Sequence, u64)>,
}

/// What a group adds to its shard's totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Sizes {
    /// The recipients in memory.
    pub recipient_count: u64,
    pub message_count: u64,
    pub retained_bytes: u64,
    /// The part of `retained_bytes` that has compact keys, and is never sealed.
    pub compact_bytes: u64,
    /// The size of the rows of idempotency keys.
    pub key_bytes: u64,
    /// An estimate of the size of the further admins, the compact keys and the deleted messages in the record.
    pub list_bytes: u64,
    /// The space for the removals of the leased keys.
    pub reserved_bytes: u64,
    /// The memory of the messages that have no row yet.
    pub unstored_bytes: u64,
}

impl Sizes {
    /// Returns the size of the messages and the idempotency keys, in rows or in segments.
    pub fn get_stored_bytes(&self) -> u64 {
        self.retained_bytes.saturating_add(self.key_bytes)
    }

    /// Updates a total after one of its parts has changed.
    pub(super) fn replace_part(&mut self, old: Self, new: Self) {
        let replace = |total: &mut u64, old: u64, new: u64| *total = total.wrapping_sub(old).wrapping_add(new);
        replace(&mut self.recipient_count, old.recipient_count, new.recipient_count);
        replace(&mut self.message_count, old.message_count, new.message_count);
        replace(&mut self.retained_bytes, old.retained_bytes, new.retained_bytes);
        replace(&mut self.compact_bytes, old.compact_bytes, new.compact_bytes);
        replace(&mut self.key_bytes, old.key_bytes, new.key_bytes);
        replace(&mut self.list_bytes, old.list_bytes, new.list_bytes);
        replace(&mut self.reserved_bytes, old.reserved_bytes, new.reserved_bytes);
        replace(&mut self.unstored_bytes, old.unstored_bytes, new.unstored_bytes);
    }
}

#[derive(Clone, Default, Encode, Decode)]
pub(crate) struct Group {
    #[n(0)]
    pub lifecycle: Lifecycle,
    #[n(1)]
    pub is_open: bool,
    #[n(2)]
    pub is_compact: bool,
    #[cbor(n(3), with = "as_positional")]
    pub admins: Admins,
    #[n(4)]
    pub last_sequence: Sequence,
    /// The current members that are in memory.
    #[cbor(n(5), with = "recipient_codec")]
    members: SortedSet<Recipient>,
    /// Includes every message that is owed or in the history, and after [`Group::trim_messages`] no other.
    #[cbor(n(6), with = "as_positional")]
    pub backlog: Backlog,
    /// The acks since the last trim.
    #[n(7)]
    untrimmed_count: u32,
    #[n(8)]
    extras: Option<Box<Extras>>,
    /// The last message that an ended membership had not acknowledged when it was dropped.
    #[cbor(n(9), default)]
    pub last_dropped_sequence: Sequence,
    /// The first sequence of the name's last group, or 0 if format version 2 has stored its creation.
    #[cbor(n(10), default)]
    first_sequence: Sequence,
    #[cbor(n(11), default)]
    keys: keys::KeySpans,
    /// In ascending order. See [`skips`].
    #[cbor(n(13), with = "as_positional", default)]
    skipped_ranges: Box<[SequenceRange]>,
    /// The messages that have no row yet. They are newer than those that have one. The first is retained.
    #[cbor(skip)]
    unstored: VecDeque<StoredMessage>,
    #[cbor(skip)]
    unstored_bytes: u64,
    #[cbor(skip)]
    pub(super) is_dirty: bool,
    /// When the primary next looks for something to expire, or 0 for never. It is not replicated.
    #[cbor(skip)]
    pub review_clock: Cell<ClockMillis>,
}

impl Group {
    fn get_extras(&self) -> &Extras {
        self.extras.as_deref().unwrap_or(&DEFAULT_EXTRAS)
    }

    /// Returns whether a decoded group has the invariants that the other methods rely on.
    pub fn is_valid(&self) -> bool {
        self.last_sequence < MAX_COUNTER
            && self.backlog.get_spans_after(self.last_sequence).is_empty()
            && self.are_skipped_ranges_valid()
            && self.is_history_valid()
            && self.iter_recipients().all(Recipient::is_valid)
            && self.iter_members().all(|member| member.get_open_interval().is_some())
            && self.iter_former_members().all(|former| former.get_open_interval().is_none())
    }

    /// Returns the size of the further admins of the group and of its predecessor.
    fn estimate_admin_bytes(&self) -> u64 {
        let earlier_count = self.get_predecessor().map_or(0, |predecessor| predecessor.admins.len());
        ((self.admins.len().saturating_sub(1) + earlier_count.saturating_sub(1)) * size_of::<PeerId>()) as u64
    }

    pub fn get_sizes(&self) -> Sizes {
        let compaction = self.get_compaction();
        let retained_bytes = self.backlog.byte_count.saturating_add(compaction.map_or(0, |next| next.byte_count));
        let compact_key_bytes =
            compaction.map_or(0, |next| next.estimate_key_bytes() + self.estimate_lease_bytes()) as u64;
        let mut sizes = Sizes {
            recipient_count: (self.members.len() + self.get_former_member_count()) as u64,
            message_count: self.backlog.message_count + compaction.map_or(0, |next| next.sizes.len() as u64),
            retained_bytes,
            compact_bytes: retained_bytes - self.backlog.byte_count,
            key_bytes: self.keys.get_byte_count(),
            list_bytes: compact_key_bytes + self.estimate_tombstone_bytes(),
            reserved_bytes: self.estimate_lease_removal_bytes(),
            unstored_bytes: self.unstored_bytes,
        };
        // The admins of a deleted group stay only while it has something else.
        if self.lifecycle == Lifecycle::Live || sizes != Sizes::default() {
            sizes.list_bytes += self.estimate_admin_bytes();
        }
        sizes
    }

    /// Returns the last sequence of the earlier groups of the name.
    pub fn get_inherited_sequence(&self) -> Sequence {
        self.first_sequence.saturating_sub(1).max(self.get_predecessor().map_or(0, |next| next.last_sequence))
    }

    pub fn get_settings(&self) -> GroupSettings {
        self.get_extras().settings
    }

    pub fn get_compaction(&self) -> Option<&Compaction> {
        self.extras.as_ref()?.compaction.as_deref()
    }

    /// Returns the ranges in which the gap of `recipient` has the reason `purged`, in order.
    pub fn list_purged_ranges(&self, recipient: &Recipient) -> Vec<SequenceRange> {
        let (ranges, through) = (recipient.get_purged_ranges(), self.get_extras().purged_through);
        let through = ranges.first().map_or(through, |range| through.min(range.0.saturating_sub(1)));
        (through > 0).then_some((1, through)).into_iter().chain(ranges.iter().copied()).collect()
    }

    /// Returns the number of current members, archived ones included.
    pub fn get_member_count(&self) -> usize {
        self.members.len() + if self.has_deferred_deletion() { 0 } else { self.get_archived_member_count() }
    }

    /// Returns whether the group is deleted, and its archived members have yet to be restored.
    pub fn has_deferred_deletion(&self) -> bool {
        self.get_extras().deferred_deletion.is_some()
    }

    pub fn get_archived_member_count(&self) -> usize {
        self.get_extras().archived_member_count as usize
    }

    pub fn get_page_count(&self) -> u32 {
        self.get_extras().page_count
    }

    pub fn get_former_member_count(&self) -> usize {
        self.get_extras().former_members.len()
    }

    /// Returns whether an archived former member may have been owed `sequence`.
    pub fn has_archived_former_members(&self, sequence: Sequence) -> bool {
        sequence <= self.get_extras().last_archived_sequence
    }

    /// Returns the number of remembered memberships that included `sequence` and were acknowledged to their end.
    pub fn count_completed_memberships(&self, sequence: Sequence) -> usize {
        let memberships = self.get_extras().completed_memberships.iter();
        memberships.filter(|((first, last), _)| (*first..=*last).contains(&sequence)).count()
    }

    pub fn find_member(&self, peer: PeerId) -> Option<&Recipient> {
        self.members.get(get_sort_key(peer))
    }

    pub fn find_recipient(&self, peer: PeerId) -> Option<&Recipient> {
        self.find_member(peer).or_else(|| self.extras.as_ref()?.former_members.get(get_sort_key(peer)))
    }

    fn find_recipient_mut(&mut self, peer: PeerId) -> Option<&mut Recipient> {
        let key = get_sort_key(peer);
        self.members.get_mut(key).or_else(|| self.extras.as_mut()?.former_members.get_mut(key))
    }

    /// Returns the current members that are in memory, in peer order.
    pub fn iter_members(&self) -> impl Iterator<Item = &Recipient> + Clone {
        self.members.iter()
    }

    pub fn iter_members_after(&self, after: Option<PeerId>) -> impl Iterator<Item = &Recipient> {
        self.members.iter_from(after.map_or(0, get_sort_key)).skip_while(move |member| Some(member.peer) == after)
    }

    pub fn iter_former_members(&self) -> impl Iterator<Item = &Recipient> + Clone {
        self.get_extras().former_members.iter()
    }

    /// Returns the members and then the former members that are in memory.
    pub fn iter_recipients(&self) -> impl Iterator<Item = &Recipient> + Clone {
        self.iter_members().chain(self.iter_former_members())
    }

    /// Adds a recipient whose peer has none.
    pub fn insert_recipient(&mut self, recipient: Recipient) {
        match recipient.get_open_interval() {
            Some(_) => self.members.insert(recipient),
            None => self.extras.get_or_insert_default().former_members.insert(recipient),
        }
    }

    pub(super) fn remove_recipient(&mut self, peer: PeerId) -> Option<Recipient> {
        self.clear_idleness(peer);
        let key = get_sort_key(peer);
        self.members.remove(key).or_else(|| self.extras.as_mut()?.former_members.remove(key))
    }

    /// Brings `recipients` back to memory. A trim scans all recipients, so a large group leaves it to its next review.
    /// Before protocol version 6, it did so only if the archive retained as much afterwards.
    pub(super) fn restore_recipients(&mut self, recipients: impl Iterator<Item = ArchivedRecipient>, header: &Header) {
        let get_hold = |group: &Self| (group.get_extras().hold.is_some(), Vec::from_iter(group.iter_held_ranges()));
        let old_hold = (!header.has_version_6_rules()).then(|| get_hold(self));
        recipients.for_each(|archived| self.restore_recipient(archived, header));
        self.untrimmed_count = self.untrimmed_count.max(1);
        if header.is_upgraded() && old_hold.is_none_or(|old_hold| get_hold(self) == old_hold) {
            self.trim_if_due(header)
        } else {
            self.trim_messages(header)
        }
    }

    /// Starts the group, or starts it again while its former members are still owed something.
    pub(super) fn create(&mut self, mut peers: Vec<PeerId>, options: &CreateOptions, index: u64, header: &Header) {
        (self.lifecycle, self.is_open, self.is_compact) = (Lifecycle::Live, options.is_open, options.is_compact);
        // A replica that replays an entry of format version 2 must agree with one that has it in a checkpoint.
        self.first_sequence = if header.is_upgraded() { self.last_sequence + 1 } else { 0 };
        self.extras.iter_mut().for_each(|extras| extras.deferred_deletion = None);
        self.record_predecessor_keys();
        self.set_settings(options.settings, header);
        peers.sort_unstable();
        peers.dedup();
        let members = peers.into_iter().map(|peer| self.take_joining_recipient(peer, index, header.clock));
        self.members = SortedSet::from_sorted(members.collect());
    }

    /// Ends every membership. The admins stay, so that they can purge what is still owed.
    pub(super) fn delete(&mut self, index: u64, header: &Header) {
        (self.lifecycle, self.is_compact) = (Lifecycle::Deleted, false);
        std::mem::take(&mut self.members).into_items().for_each(|member| self.end_membership(member, index));
        if let Some(extras) = &mut self.extras {
            let is_deferred = extras.archived_member_count > 0 && header.has_version_6_rules();
            extras.deferred_deletion = is_deferred.then_some((self.last_sequence, index));
            extras.settings.history_ms = 0;
            extras.key_leases = None;
            extras.spanned_values.clear();
            extras.compaction.iter_mut().for_each(|compaction| compaction.clear_values());
        }
        self.trim_messages(header);
    }

    pub(super) fn set_settings(&mut self, settings: GroupSettings, header: &Header) {
        if settings != self.get_settings() {
            let starts_history = self.get_history_start().is_none() && settings.history_ms > 0;
            if starts_history && header.has_version_6_rules() {
                self.trim_messages(header);
                self.start_history(Vec::new());
            }
            let extras = self.extras.get_or_insert_default();
            if extras.settings.history_ms == 0 && !header.has_version_6_rules() {
                extras.history_after = self.last_sequence;
            }
            extras.settings = settings;
            self.trim_messages(header);
        }
    }

    pub(super) fn add_member(&mut self, peer: PeerId, index: u64, clock: ClockMillis) {
        let member = self.take_joining_recipient(peer, index, clock);
        self.members.insert(member);
    }

    /// Removes the recipient of `peer`, if any, and returns it with an open interval.
    fn take_joining_recipient(&mut self, peer: PeerId, index: u64, clock: ClockMillis) -> Recipient {
        let Some(mut former) = self.remove_recipient(peer).filter(|former| !former.intervals.is_empty()) else {
            return Recipient::new(peer, self.last_sequence, index, clock);
        };
        if former.get_open_interval().is_none() {
            former.make_room_for_interval();
            former.intervals.push(Interval::open(self.last_sequence + 1, index));
        }
        former
    }

    pub(super) fn remove_member(&mut self, peer: PeerId, index: u64) {
        if let Some(member) = self.members.remove(get_sort_key(peer)) {
            self.end_membership(member, index);
        }
    }

    /// Must follow a join or a leave. A part of a span counts with the span's mean size, so the messages of many former
    /// members would otherwise count with the sizes of those between them.
    pub(super) fn end_span(&mut self, header: &Header) {
        let max_count = SPANS_PER_FORMER_MEMBER * (self.get_former_member_count() + self.get_held_bucket_count());
        if header.has_version_6_rules() && !self.is_compact && (1..max_count).contains(&self.backlog.get_spans().len())
        {
            self.extras.get_or_insert_default().is_span_ended = true;
        }
    }

    fn end_membership(&mut self, mut member: Recipient, index: u64) {
        let (last_sequence, extras) = (self.last_sequence, self.extras.get_or_insert_default());
        member.intervals.last_mut().expect("a member has an open interval").close(last_sequence, index);
        extras.former_members.insert(member);
        extras.compaction.iter_mut().for_each(|compaction| compaction.last_leave_sequence = last_sequence);
    }

    /// Records progress of `peer`, and raises its acknowledged position to `position` unless that names a message
    /// that does not exist. A trim must follow.
    pub(super) fn acknowledge_position(&mut self, peer: PeerId, position: Position, clock: ClockMillis) {
        let last_sequence = self.last_sequence;
        if position.sequence > last_sequence || self.find_skipped_range(position.sequence).is_some() {
            return;
        }
        let Some(recipient) = self.find_recipient_mut(peer).filter(|next| !next.intervals.is_empty()) else { return };
        let position = position.min(get_head_position(&recipient.intervals, last_sequence)).max(recipient.acknowledged);
        (recipient.acknowledged, recipient.progress_clock) = (position, clock);
        recipient.extend_gap();
        recipient.trim_gap_details();
        let is_completed = |next: &&Interval| next.get_leave_position().is_some_and(|leave| leave <= position);
        let completed: Vec<Interval> = recipient.intervals.iter().take_while(is_completed).copied().collect();
        if !completed.is_empty() {
            recipient.drop_intervals(completed.len());
            self.record_completed_memberships(&completed, clock);
        }
        self.clear_idleness(peer);
        self.untrimmed_count = self.untrimmed_count.saturating_add(1);
    }

    fn record_completed_memberships(&mut self, intervals: &[Interval], clock: ClockMillis) {
        let memberships = &mut self.extras.get_or_insert_default().completed_memberships;
        memberships.extend(intervals.iter().filter_map(|next| Some((next.get_overlap(0, self.last_sequence)?, clock))));
        memberships.drain(..memberships.len().saturating_sub(MAX_COMPLETED_MEMBERSHIP_COUNT));
    }

    /// Removes the recipient of `peer` with all that it is owed, and keeps what receipts need. Returns whether there was one.
    /// A trim must follow.
    pub(super) fn drop_recipient(&mut self, peer: PeerId, header: &Header) -> bool {
        let Some(Recipient { intervals, acknowledged, .. }) = self.remove_recipient(peer) else { return false };
        self.extras.iter_mut().for_each(|extras| _ = extras.ended_filter_ranges.remove(&peer));
        let find_last = |after| intervals.iter().rev().find_map(|next| next.get_overlap(after, self.last_sequence));
        match find_last(acknowledged.sequence) {
            _ if !header.has_version_6_rules() => {}
            Some((_, last_pending)) => self.last_dropped_sequence = self.last_dropped_sequence.max(last_pending),
            None if find_last(0).is_some() => self.record_completed_memberships(&intervals, header.clock),
            None => {}
        }
        true
    }

    /// Returns whether the group is deleted, and only its last sequence is left to remember.
    pub(super) fn can_retire(&self) -> bool {
        self.lifecycle != Lifecycle::Live
            && self.get_sizes() == Sizes::default()
            && !self.has_deferred_purge()
            && !self.has_deferred_deletion()
    }

    /// Leaves a group that retires once its unstored messages are drained.
    pub(super) fn clear(&mut self) {
        let Self { unstored, unstored_bytes, is_dirty, .. } = std::mem::take(self);
        (self.unstored, self.unstored_bytes, self.is_dirty) = (unstored, unstored_bytes, is_dirty);
    }
}
