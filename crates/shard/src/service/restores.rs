//! Brings archived recipients back to memory: those of every live peer, and those that a call concerns.

use super::Server;
use super::scans::Scan;
use crate::state::archive::{ArchivedRecipient, Locator};
use crate::state::entry::Entry;
use crate::state::rows;
use itertools::Itertools;
use listcast_directory::DirectoryUpdate;
use listcast_group::GroupName;
use listcast_storage::{Read, ReadId, ReadResult};
use listcast_wire::{PeerId, PeerIndex, Time};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::time::Duration;

/// The locators whose recipients share an entry. Only one batch is in flight, so no result can be out of date.
const BATCH_LOCATOR_COUNT: usize = 512;
/// The delay after a read that no replica could answer, and while the log is backlogged.
const RETRY_DELAY: Duration = Duration::from_millis(100);
const SCAN_STEP_PEER_COUNT: u32 = 4096;

#[derive(Default)]
pub(super) struct Restores {
    queue: VecDeque<Locator>,
    /// Whether each queued locator has been put at the front. That bounds the queue by the size of the archive.
    queued: FxHashMap<Locator, bool>,
    /// The locators that each row is read for.
    reads: FxHashMap<ReadId, Vec<Locator>>,
    /// The results of the batch, with the indexes of their rows.
    results: Vec<(u64, (Locator, ArchivedRecipient))>,
    pub retry_time: Option<Time>,
}

impl Server<'_> {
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
        locators.iter().for_each(|&locator| self.request_restore(locator, false));
        locators.is_empty()
    }

    pub(super) fn restore_arrivals(&mut self, update: &DirectoryUpdate) {
        if update.is_reset {
            self.restart_scan(Scan::RestoreLivePeers);
        }
        let records = update.arrived.iter().filter_map(|&index| self.context.directory.get_peer(index));
        records.for_each(|record| _ = self.restore_peer(record.peer_id));
    }

    /// Covers the arrivals that this primary has not seen, for one step from `first_index`. Returns the next index.
    pub(super) fn restore_live_peers(&mut self, first_index: u32) -> Option<u32> {
        let (directory, index_limit) = (self.context.directory, self.context.directory.index_limit());
        let end_index = (self.state.archive.len() > 0).then(|| index_limit.min(first_index + SCAN_STEP_PEER_COUNT))?;
        let records = (first_index..end_index).filter_map(|index| directory.get_peer(PeerIndex(index)));
        records.filter(|record| record.is_live()).for_each(|record| _ = self.restore_peer(record.peer_id));
        (end_index < index_limit).then_some(end_index)
    }

    /// Returns whether memory has the truth about `peer` in the group `name`. Otherwise its recipient is being restored.
    pub(super) fn require_record(&mut self, name: &GroupName, peer: PeerId) -> bool {
        self.state.find_archived(name, peer).map(|locator| self.request_restore(locator, true)).is_none()
    }

    /// Returns `result` unless it belongs to a restore.
    pub(super) fn handle_restore_read(&mut self, id: ReadId, result: ReadResult) -> Option<ReadResult> {
        let Some(mut locators) = self.service.restores.reads.remove(&id) else { return Some(result) };
        if let Some(row) = result.rows.last().filter(|_| result.is_complete) {
            let mut recipients = rows::decode_archive_row(locators[0], &row.value);
            let stored_count = recipients.len();
            recipients.retain(|(locator, _)| self.state.archive.contains(*locator));
            // A page that would be over half obsolete is restored whole, and its members get a new one.
            if 2 * recipients.len() >= stored_count + 2 * locators.len() {
                recipients.retain(|(locator, _)| locators.contains(locator));
            }
            locators.retain(|locator| recipients.iter().all(|found| found.0 != *locator));
            self.service.restores.results.extend(recipients.into_iter().map(|found| (row.index, found)));
        }
        locators.retain(|&locator| self.state.archive.contains(locator));
        if locators.is_empty() {
            return None;
        }
        if result.is_complete {
            tracing::error!(shard = %self.state.shard, ?locators, "the row of archived recipients is lost");
            self.append_entry(Entry::DropLocators(locators));
        } else {
            locators.into_iter().for_each(|locator| self.request_restore(locator, false));
            self.service.restores.retry_time = Some(self.context.now + RETRY_DELAY);
        }
        None
    }

    pub(super) fn run_restores(&mut self) {
        if !self.service.restores.reads.is_empty() {
            return;
        }
        self.append_restored_recipients();
        if self.is_call_restoring() {
            self.resume_restoring_calls();
        }
        let is_blocked = !self.service.restores.queue.is_empty() && self.is_backlogged();
        let retry_time = &mut self.service.restores.retry_time;
        retry_time.take_if(|time| *time <= self.context.now);
        if is_blocked || retry_time.is_some() {
            retry_time.get_or_insert(self.context.now + RETRY_DELAY);
            return;
        }
        let mut batch = Vec::new();
        while batch.len() < BATCH_LOCATOR_COUNT
            && let Some(locator) = self.service.restores.queue.pop_front()
        {
            if self.service.restores.queued.remove(&locator).is_some() && self.state.archive.contains(locator) {
                batch.push((rows::get_archive_key(locator), locator));
            }
        }
        batch.sort_unstable();
        for row in batch.chunk_by(|first, second| first.0 == second.0) {
            let id = self.start_read(Read::from_key(row[0].0.clone()), 1);
            self.service.restores.reads.insert(id, row.iter().map(|(_, locator)| *locator).collect());
        }
        let restores = &mut self.service.restores;
        if restores.queue.is_empty() && restores.queue.capacity() > BATCH_LOCATOR_COUNT {
            (restores.queue, restores.queued) = Default::default();
        }
    }

    fn append_restored_recipients(&mut self) {
        // An ended membership may have been dropped during its read, and its locator used again.
        let first_index = self.state.header.generations.get_first_notice_index();
        let results = std::mem::take(&mut self.service.restores.results).into_iter();
        let current = results.filter(|(index, (locator, _))| *index >= first_index || locator.is_member());
        let mut recipients = current.map(|(_, found)| found).collect_vec();
        if recipients.is_empty() {
            return;
        }
        recipients.sort_unstable_by(|first, second| first.1.group.cmp(&second.1.group));
        let changes: Vec<_> = recipients.iter().map(|(_, next)| (next.group.clone(), next.recipient.peer)).collect();
        self.append_lazy_entry(Entry::Restore(recipients));
        for (name, peer) in changes {
            self.schedule_restored_review(&name);
            self.handle_recipient_change(&name, Some(peer));
        }
    }
}
