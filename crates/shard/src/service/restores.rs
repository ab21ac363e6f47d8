//! Brings archived recipients back to memory: those of every live peer, those that a call concerns, and the former
//! members that may be due to be dropped.

use super::Server;
use super::scans::Scan;
use crate::state::archive::{ArchivedRecipient, Locator, LocatorSet};
use crate::state::entry::{ClockMillis, Entry};
use crate::state::group::Group;
use crate::state::rows;
use listcast_directory::DirectoryUpdate;
use listcast_group::GroupName;
use listcast_storage::{Read, ReadId, ReadResult};
use listcast_wire::{PeerId, PeerIndex, Threshold, ThresholdKind, Time};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// The locators whose recipients share an entry. Only one batch is in flight, so no result can be out of date.
const BATCH_LOCATOR_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Archive, 512, 2);
/// The delay after a read that no replica could answer, and while the log is backlogged or the disk is full.
const RETRY_DELAY: Duration = Duration::from_millis(100);
pub(super) const SCAN_STEP_PEER_COUNT: Threshold<u32> = Threshold::new(ThresholdKind::Scan, 4096, 2);

#[derive(Default)]
pub(super) struct Restores {
    queue: VecDeque<Locator>,
    /// Whether each queued locator has been put at the front. That bounds the queue by the size of the archive.
    queued: FxHashMap<Locator, bool>,
    /// The locators that each row is read for.
    reads: FxHashMap<ReadId, Vec<Locator>>,
    /// The locators of the batch, and its results.
    batch: Vec<Locator>,
    results: Vec<(Locator, ArchivedRecipient)>,
    /// The locators that are queued or in the batch, and whose peers have returned.
    returned: LocatorSet,
    /// The former members of dropped generations, or the members of one outdated deletion. They fill the batches up.
    outdated: Vec<Locator>,
    /// The groups with an outdated deletion whose members do not fit into the free space together.
    pub outdated_deletions: BTreeSet<GroupName>,
    /// Recipients of decommissioned peers that a full disk has no room for. They stay in memory only until the next removal.
    removed: Vec<Locator>,
    /// Whether the batch is from `removed`, and must bring back nobody else.
    is_removal_batch: bool,
    /// The absent clocks of the restored members whose peers have not returned. A new primary counts from a later one.
    absent_clocks: BTreeMap<PeerId, FxHashMap<GroupName, ClockMillis>>,
    pub retry_time: Option<Time>,
    /// The shard's recipients in memory when a restore first found the disk full, as long as it stays so.
    pub full_recipient_count: Option<u64>,
}

impl Restores {
    pub fn get_queued_count(&self) -> usize {
        self.queued.len() + self.batch.len()
    }

    pub fn find_absent_clock(&self, name: &GroupName, peer: PeerId) -> Option<ClockMillis> {
        self.absent_clocks.get(&peer)?.get(name).copied()
    }

    /// Must follow the departure of a recipient from memory.
    pub fn forget_absent_clock(&mut self, name: &GroupName, peer: PeerId) {
        if let Some(clocks) = self.absent_clocks.get_mut(&peer)
            && clocks.remove(name).is_some()
            && clocks.is_empty()
        {
            self.absent_clocks.remove(&peer);
        }
    }
}

impl Server<'_> {
    /// Returns whether the archive may have a recipient of `name` whose peer has returned, and waits for the disk.
    pub(super) fn has_returning_recipient(&self, name: &GroupName, group: &Group) -> bool {
        self.service.restores.returned.matches_group(name, group.get_page_count())
            || self.service.scans.iter().any(|scan| matches!(scan, Scan::RestoreLivePeers))
    }

    /// Must follow the activation and the drop of a generation. A review then drops each membership that is due, and
    /// records the notice for it.
    pub(super) fn restore_outdated_recipients(&mut self) {
        let generation_mask = self.state.header.generations.get_dropped_mask();
        self.service.restores.outdated = self.state.archive.list_generation_locators(generation_mask);
    }

    pub(super) fn request_restore(&mut self, locator: Locator, is_urgent: bool) {
        let restores = &mut self.service.restores;
        match restores.queued.get(&locator) {
            None if !is_urgent => restores.queue.push_back(locator),
            None | Some(false) if is_urgent => restores.queue.push_front(locator),
            _ => return,
        }
        restores.queued.insert(locator, is_urgent);
    }

    /// Starts restoring the recipients of `peer`. Returns whether it has none in the archive.
    pub(super) fn restore_peer(&mut self, peer: PeerId) -> bool {
        let locators: Vec<_> = self.state.archive.iter_peer_locators(peer).collect();
        self.service.restores.absent_clocks.remove(&peer);
        locators.iter().for_each(|&locator| self.service.restores.returned.insert(locator));
        locators.iter().for_each(|&locator| self.request_restore(locator, false));
        locators.is_empty()
    }

    /// Lets one batch of the recipients of `peers` exceed the overdraft. Must accompany the start of their removal.
    pub(super) fn restore_removed_peers(&mut self, peers: impl Iterator<Item = PeerId>) {
        if self.update_restore_allowance() == 0 {
            let locators = peers.flat_map(|peer| self.state.archive.iter_peer_locators(peer));
            self.service.restores.removed = locators.take(BATCH_LOCATOR_COUNT.get()).collect();
        }
    }

    pub(super) fn restore_arrivals(&mut self, update: &DirectoryUpdate) {
        if update.is_reset {
            self.service.restores.absent_clocks.clear();
            self.restart_scan(Scan::RestoreLivePeers);
        }
        let records = update.arrived.iter().filter_map(|&index| self.context.directory.get_peer(index));
        records.for_each(|record| _ = self.restore_peer(record.peer_id));
    }

    /// Covers the arrivals that this primary has not seen, for one step from `first_index`. Returns the next index.
    pub(super) fn restore_live_peers(&mut self, first_index: u32) -> Option<u32> {
        let (directory, index_limit) = (self.context.directory, self.context.directory.index_limit());
        let end_index =
            (self.state.archive.len() > 0).then(|| index_limit.min(first_index + SCAN_STEP_PEER_COUNT.get()))?;
        let records = (first_index..end_index).filter_map(|index| directory.get_peer(PeerIndex(index)));
        records.filter(|record| record.is_live()).for_each(|record| _ = self.restore_peer(record.peer_id));
        (end_index < index_limit).then_some(end_index)
    }

    /// Returns whether memory has the truth about `peer` in the group `name`. Otherwise its recipient is being restored.
    pub(super) fn require_record(&mut self, name: &GroupName, peer: PeerId) -> bool {
        let Some(locator) = self.state.find_archived(name, peer) else { return true };
        self.service.restores.returned.insert(locator);
        self.request_restore(locator, true);
        false
    }

    /// Returns `result` unless it belongs to a restore.
    pub(super) fn handle_restore_read(&mut self, id: ReadId, result: ReadResult) -> Option<ReadResult> {
        let Some(mut locators) = self.service.restores.reads.remove(&id) else { return Some(result) };
        let row = result.rows.last().filter(|_| result.is_complete).map(|row| &row.value[..]);
        if let Some(value) = self.state.archive.find_page_record(locators[0]).or(row) {
            let mut recipients = rows::decode_archive_row(locators[0], value);
            let stored_count = recipients.len();
            recipients.retain(|(locator, _)| self.state.archive.contains(*locator));
            // A page that would be over half obsolete is restored whole, and its members get a new one.
            if 2 * recipients.len() >= stored_count + 2 * locators.len() || self.service.restores.is_removal_batch {
                recipients.retain(|(locator, _)| locators.contains(locator));
            }
            locators.retain(|locator| recipients.iter().all(|found| found.0 != *locator));
            self.service.restores.results.extend(recipients);
        }
        locators.retain(|&locator| self.state.archive.contains(locator));
        if locators.is_empty() {
            return None;
        }
        if result.is_complete {
            tracing::error!(shard = %self.state.shard, ?locators, "the row of archived recipients is lost");
            self.append_entry(Entry::DropLocators(locators));
            self.restart_scan(Scan::ScheduleNotices);
        } else {
            locators.into_iter().for_each(|locator| self.request_restore(locator, false));
            self.service.restores.retry_time = Some(self.context.now + RETRY_DELAY);
        }
        None
    }

    pub(super) fn run_restores(&mut self) {
        self.service.restores.retry_time.take_if(|time| *time <= self.context.now);
        if !self.service.restores.reads.is_empty() {
            return;
        }
        self.append_restored_recipients();
        let restores = &mut self.service.restores;
        let finished = restores.batch.drain(..).filter(|locator| !restores.queued.contains_key(locator));
        finished.for_each(|locator| restores.returned.remove(locator));
        if self.is_call_restoring() {
            self.resume_restoring_calls();
        }
        self.queue_outdated_deletion();
        let has_work = !self.service.restores.queue.is_empty() || !self.service.restores.outdated.is_empty();
        let needs_allowance = has_work || self.service.restores.full_recipient_count.is_some();
        let max_count = if needs_allowance { self.update_restore_allowance() as usize } else { 0 };
        let is_blocked = has_work && (max_count == 0 || self.is_backlogged());
        let Restores { retry_time, removed, is_removal_batch, .. } = &mut self.service.restores;
        removed.retain(|&locator| self.state.archive.contains(locator));
        *is_removal_batch = !removed.is_empty();
        if !*is_removal_batch && (is_blocked || retry_time.is_some()) {
            retry_time.get_or_insert(self.context.now + RETRY_DELAY);
            return;
        }
        let max_count = if *is_removal_batch { 0 } else { max_count };
        let mut batch = Vec::from_iter(removed.drain(..).map(|locator| (rows::get_archive_key(locator), locator)));
        while batch.len() < max_count.min(BATCH_LOCATOR_COUNT.get())
            && let Some(locator) = self.pop_queued_locator()
        {
            if self.state.archive.contains(locator) {
                batch.push((rows::get_archive_key(locator), locator));
            } else {
                self.service.restores.returned.remove(locator);
            }
        }
        batch.sort_unstable();
        batch.dedup();
        self.service.restores.batch.extend(batch.iter().map(|(_, locator)| locator));
        for row in batch.chunk_by(|first, second| first.0 == second.0) {
            let id = self.start_read(Read::from_key(row[0].0.clone()), 1);
            self.service.restores.reads.insert(id, row.iter().map(|(_, locator)| *locator).collect());
        }
        let restores = &mut self.service.restores;
        if restores.queue.is_empty() && restores.queue.capacity() > BATCH_LOCATOR_COUNT.get() {
            (restores.queue, restores.queued) = Default::default();
        }
    }

    /// Refills an empty `outdated` with the members of one group, because listing them scans the archive.
    fn queue_outdated_deletion(&mut self) {
        let Restores { outdated, outdated_deletions, .. } = &mut self.service.restores;
        while outdated.is_empty()
            && let Some(name) = outdated_deletions.pop_first()
        {
            if self.state.groups.get(&name).is_some_and(|group| group.has_outdated_deletion(&self.state.header)) {
                *outdated = self.state.list_archived_members(&name);
            }
        }
    }

    fn pop_queued_locator(&mut self) -> Option<Locator> {
        let Restores { queue, queued, outdated, .. } = &mut self.service.restores;
        std::iter::from_fn(|| queue.pop_front()).find(|locator| queued.remove(locator).is_some()).or_else(|| {
            outdated.shrink_to(2 * outdated.len());
            outdated.pop()
        })
    }

    /// Keeps what only the row of `locator` knows, and its entry does not.
    fn record_absent_clock(&mut self, locator: Locator, archived: &mut ArchivedRecipient) {
        let (restores, peer) = (&mut self.service.restores, archived.recipient.peer);
        let Some(clock) = archived.absent_clock else { return };
        if !locator.is_member() {
            let retired_group = Group::default();
            let group = self.state.groups.get(&archived.group).unwrap_or(&retired_group);
            group.record_archived_gap(archived, &self.state.header);
        } else if !restores.returned.contains(locator) && self.context.directory.find_live_endpoint(&peer).is_none() {
            restores.absent_clocks.entry(peer).or_default().insert(archived.group.clone(), clock);
        }
    }

    fn append_restored_recipients(&mut self) {
        let mut recipients = std::mem::take(&mut self.service.restores.results);
        if recipients.is_empty() {
            return;
        }
        recipients.iter_mut().for_each(|(locator, archived)| self.record_absent_clock(*locator, archived));
        recipients.sort_unstable_by(|first, second| first.1.group.cmp(&second.1.group));
        let changes: Vec<_> = recipients.iter().map(|(_, next)| (next.group.clone(), next.recipient.peer)).collect();
        // The restore of a group's last member ends its deferred deletion, so this precedes the entry.
        let has_outdated_deletion =
            |name| self.state.groups.get(name).is_some_and(|group| group.has_outdated_deletion(&self.state.header));
        let outdated_members: Vec<_> = (changes.chunk_by(|first, second| first.0 == second.0))
            .filter(|members| has_outdated_deletion(&members[0].0))
            .map(|members| (members[0].0.clone(), members.iter().map(|&(_, peer)| peer).collect()))
            .collect();
        self.append_lazy_entry(Entry::Restore(recipients));
        for (name, peer) in changes {
            self.service.prefix_check.iter_mut().for_each(|check| check.record_name(&name));
            self.drop_if_revived(&name);
            self.schedule_restored_review(&name);
            self.handle_recipient_change(&name, Some(peer));
        }
        outdated_members.into_iter().for_each(|(name, peers)| self.drop_restored_memberships(&name, peers));
    }
}
