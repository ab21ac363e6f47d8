//! The shard's part in giving a prefix another home site. See `journal/home-sites.md`.
//!
//! While the directory proposes such a namespace, each primary checks that it has no name with the prefix, and serves
//! none from then on. The controllers create the namespace once all have reported that. Each later primary has a
//! directory with the proposal or its outcome, so no name is ever served from two ranges. An accepted loss may take a
//! shard back to before that check, so each new primary drops the groups whose prefixes have moved.

use super::Server;
use super::row_scan::RowScan;
use crate::outbox::ShardOutput;
use crate::state::archive::Locator;
use crate::state::entry::Entry;
use crate::state::hash_ordered_map::{END_PREFIX, HashPrefix};
use crate::state::rows;
use listcast_directory::{NameFloor, Namespace, ShardReport};
use listcast_group::protocol::{Call, ToShard};
use listcast_group::{GroupName, Sequence, SessionId};
use listcast_storage::{Read, ReadId, ReadResult};
use listcast_wire::{HomeIndex, Threshold, ThresholdKind, Time, hash_name};
use rustc_hash::FxHashMap;
use std::ops::Range;
use std::time::Duration;

const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// The limit on the reads in flight.
const MAX_READ_COUNT: usize = 256;

/// The rows of this many former members at one address are scanned instead of looked up.
const MIN_SCANNED_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Archive, 64, 2);
/// The size of the result of one read of a scan, which counts as this many lookups.
const SCAN_BYTES: Threshold<usize> = Threshold::new(ThresholdKind::Scan, 64 << 10, 1);
const LOOKUPS_PER_SCAN: usize = 64;

enum UnreadRows {
    Single(Locator),
    Adjacent(Box<RowScan>),
}

impl UnreadRows {
    fn count_lookups(&self) -> usize {
        if let Self::Single(_) = self { 1 } else { LOOKUPS_PER_SCAN }
    }
}

/// The search for a name with the prefix of a proposed namespace.
pub(super) struct PrefixCheck {
    namespace: Namespace,
    /// After a restore, the range that the namespace gets. The groups there may be from a lost creation of it.
    restored_home: Option<HomeIndex>,
    is_in_use: bool,
    /// The archived former members whose rows have yet to be read. Only those rows have the names of deleted groups.
    unread_rows: Vec<UnreadRows>,
    reads: FxHashMap<ReadId, UnreadRows>,
    pub deadline: Time,
    /// The earliest time of the next report of progress.
    progress_report_time: Time,
}

impl PrefixCheck {
    /// Records that the shard has a membership of the group `name`.
    pub fn record_name(&mut self, name: &GroupName) {
        self.is_in_use |= self.would_move(name);
    }

    fn would_move(&self, name: &GroupName) -> bool {
        name.as_str().starts_with(self.namespace.prefix.as_str())
            && self.restored_home.is_none_or(|home| HomeIndex::from_hash(name.get_hash()) != Some(home))
    }

    /// A shard that has a name with the prefix goes on serving, because its report rejects the proposal.
    fn is_fenced(&self, name: &GroupName) -> bool {
        !self.is_in_use && self.would_move(name)
    }
}

impl Server<'_> {
    /// Must follow the activation and each change of the directory.
    pub(super) fn follow_homes(&mut self) {
        let log_index_floor = self.context.directory.homes().get_log_index_floor(self.state.shard);
        self.log.skip_to_index(&mut *self.environment.storage, log_index_floor, self.context.now);
        let proposal = self.context.directory.tenancy().proposal();
        if proposal == self.service.prefix_check.as_ref().map(|check| &check.namespace) {
            return;
        }
        self.service.prefix_check = proposal.map(|&namespace| {
            let directory = self.context.directory;
            let site = namespace.site.filter(|_| directory.restored_version() > 0);
            let mut check = Box::new(PrefixCheck {
                namespace,
                restored_home: site.and_then(|site| directory.homes().find_index(site)),
                is_in_use: false,
                unread_rows: self.list_former_member_rows(),
                reads: FxHashMap::default(),
                deadline: self.context.now,
                progress_report_time: self.context.now + REPORT_INTERVAL,
            });
            let groups = self.state.groups.iter_range(0..END_PREFIX).map(|(name, _)| name);
            let names = groups.chain(self.state.devices.iter_session_names()).chain(self.iter_routed_names());
            names.for_each(|name| check.record_name(name));
            check
        });
    }

    fn list_former_member_rows(&self) -> Vec<UnreadRows> {
        let (mut locators, mut counts) = (self.state.archive.list_generation_locators(u64::MAX), FxHashMap::default());
        let mut scans = Vec::new();
        locators.retain(|&locator| {
            let count: &mut usize = counts.entry(locator.get_row_hash()).or_default();
            *count += 1;
            if *count == MIN_SCANNED_COUNT.get() {
                let region = rows::get_archive_region(locator, self.log.get_last_index());
                scans.push(UnreadRows::Adjacent(RowScan::new(region).into()));
            }
            *count < MIN_SCANNED_COUNT.get()
        });
        locators.retain(|locator| counts[&locator.get_row_hash()] < MIN_SCANNED_COUNT.get());
        locators.into_iter().map(UnreadRows::Single).chain(scans).collect()
    }

    /// Returns whether `name` may have another home than the one that it got when it arrived.
    #[inline]
    pub(super) fn may_have_moved(&self, name: &GroupName) -> bool {
        let home = self.context.directory.find_home_index(name);
        self.service.prefix_check.as_ref().is_some_and(|check| check.is_fenced(name))
            || (home.is_some() && name.get_hash() != hash_name(name.as_str(), home))
    }

    /// Returns whether an earlier attempt of `call` may have taken effect in a group that was deleted before its prefix
    /// moved here. Only the earlier shard has a record of that, so the outcome of `call` is unknown.
    #[inline]
    pub(super) fn may_have_run_in_earlier_home(&self, call: &Call, first_home: Option<HomeIndex>) -> bool {
        let retry = call.session.filter(|tag| tag.is_retry);
        let has_other_home = first_home != call.group.get_home();
        if !(has_other_home || retry.is_some()) || call.operation.is_repeatable() {
            return false;
        }
        let Some(home) = self.context.directory.homes().find_home(call.group.as_str()) else { return false };
        let is_older_session = retry.is_some_and(|tag| tag.id.number < SessionId::get_first_number(home.move_count));
        // While `sequence_floor` is 0, no other range has saved a send.
        has_other_home || (is_older_session && (home.sequence_floor > 0 || call.operation.as_send().is_none()))
    }

    /// Returns whether the stored `name` is in another range than its calls.
    pub(super) fn is_misplaced(&self, name: &GroupName) -> bool {
        let home = self.context.directory.find_home_index(name);
        home.or(name.get_home()).is_some() && name.get_hash() != hash_name(name.as_str(), home)
    }

    /// Returns whether `name` had ended here before its prefix moved, so that only an accepted loss has brought it back.
    ///
    /// A misplaced name may also be from a later move that a restore of the controllers has undone. It is then in the range
    /// of a home, and its `inherited_sequence` is at least the floor.
    pub(super) fn is_revived(&self, name: &GroupName, inherited_sequence: Sequence) -> bool {
        let directory = self.context.directory;
        directory.homes().find_home(name.as_str()).is_some_and(|home| {
            let may_be_later = directory.restored_version() > 0
                && HomeIndex::from_hash(name.get_hash()).is_some()
                && inherited_sequence >= home.sequence_floor;
            self.is_misplaced(name) && !may_be_later
        })
    }

    pub(super) fn drop_revived_groups(&mut self, range: Range<HashPrefix>) {
        let names = self.state.groups.iter_range(range).map(|(name, _)| name).filter(|name| self.is_misplaced(name));
        Vec::from_iter(names.cloned()).iter().for_each(|name| self.drop_if_revived(name));
    }

    /// Must also follow each restore of a recipient of `name`, because the group goes only once none is archived.
    pub(super) fn drop_if_revived(&mut self, name: &GroupName) {
        if !self.state.groups.get(name).is_some_and(|group| self.is_revived(name, group.get_inherited_sequence())) {
            return;
        }
        let locators = self.state.list_all_archived(name);
        if locators.is_empty() {
            tracing::warn!(shard = %self.state.shard, ?name, "dropping a deleted group that an accepted loss has revived");
            self.append_entry(Entry::DropGroup(name.clone()));
        }
        locators.into_iter().for_each(|locator| self.request_restore(locator, false));
    }

    /// Removes the parts of `message` whose names are fenced, which their sender repeats. Returns false if nothing is
    /// left. A call is tested when its turn comes, and a probe concerns only the shard.
    #[inline]
    pub(super) fn remove_fenced_names(&self, message: &mut ToShard) -> bool {
        let Some(check) = &self.service.prefix_check else { return true };
        matches!(message, ToShard::Call(_) | ToShard::Probe(_)) || message.retain_names(|name| !check.is_fenced(name))
    }

    /// Returns the highest sequence that `name` can have had in another range.
    pub(super) fn get_home_sequence_floor(&self, name: &GroupName) -> Sequence {
        self.context.directory.homes().find_home(name.as_str()).map_or(0, |home| home.sequence_floor)
    }

    /// Returns `result` unless the check has started that read.
    pub(super) fn handle_prefix_read(&mut self, id: ReadId, result: ReadResult) -> Option<ReadResult> {
        let Some(check) = &mut self.service.prefix_check else { return Some(result) };
        let Some(unread) = check.reads.remove(&id) else { return Some(result) };
        let (is_complete, archive) = (result.is_complete, &self.state.archive);
        let (rows, remainder) = match unread {
            UnreadRows::Single(locator) => (result.rows, (!is_complete && archive.contains(locator)).then_some(unread)),
            UnreadRows::Adjacent(_) if !is_complete => (Vec::new(), Some(unread)),
            UnreadRows::Adjacent(mut scan) => {
                scan.add_result(result);
                let rows = Vec::from_iter(std::iter::from_fn(|| scan.pop_row()));
                (rows, scan.get_next_read().is_some().then_some(UnreadRows::Adjacent(scan)))
            }
        };
        check.unread_rows.extend(remainder);
        for (locator, archived) in rows.iter().flat_map(rows::decode_scanned_archive_row) {
            check.is_in_use |= check.would_move(&archived.group) && archive.contains(locator);
        }
        if check.reads.is_empty() && is_complete {
            check.deadline = self.context.now;
        }
        if is_complete && check.progress_report_time <= self.context.now && self.context.directory.is_version_6_active()
        {
            check.progress_report_time = self.context.now + REPORT_INTERVAL;
            let (shard, epoch) = (self.state.shard, self.log.get_assignment().epoch);
            self.environment.send_report(ShardReport::CheckingPrefix { shard, epoch });
        }
        None
    }

    pub(super) fn run_prefix_check(&mut self) {
        let Some(check) = self.service.prefix_check.as_mut().filter(|check| check.deadline <= self.context.now) else {
            return;
        };
        check.deadline = self.context.now + REPORT_INTERVAL;
        let mut lookup_count = check.reads.values().map(UnreadRows::count_lookups).sum::<usize>();
        while !check.is_in_use
            && lookup_count < MAX_READ_COUNT
            && let Some(unread) = check.unread_rows.pop()
        {
            lookup_count += unread.count_lookups();
            let (read, max_bytes) = match &unread {
                &UnreadRows::Single(locator) => (Read::from_key(rows::get_archive_key(locator)), 1),
                UnreadRows::Adjacent(scan) => {
                    (Read::Scan(scan.get_next_read().expect("the scan is unfinished").clone()), SCAN_BYTES.get())
                }
            };
            check.reads.insert(self.environment.storage.start_read(read, max_bytes), unread);
        }
        if check.is_in_use || check.reads.is_empty() {
            let sequence = self.state.header.generations.get_max_retired_sequence();
            let floor = (!check.is_in_use).then(|| NameFloor { sequence, log_index: self.log.get_last_index() });
            let (shard, epoch, id) = (self.state.shard, self.log.get_assignment().epoch, check.namespace.id);
            let report = ShardReport::PrefixChecked { shard, epoch, id, floor };
            self.hold_output(ShardOutput::ToController(report), None);
        }
    }
}
