//! Reads the archived recipients of a group into an [`ArchiveView`], in steps, and keeps that current while calls use it.
//! So a read restores nobody. See `journal/old-shard.md`.

use super::Server;
use super::row_scan::RowScan;
use crate::state::archive::{ArchivedRecipient, Locator};
use crate::state::entry::Entry;
use crate::state::group::{ArchiveView, MAX_VIEW_LENGTH, Recipient};
use crate::state::rows;
use itertools::Itertools;
use listcast_group::{GroupName, Sequence};
use listcast_storage::{Read, ReadId, ReadResult};
use listcast_wire::{Threshold, ThresholdKind, Time};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The size of the rows that one step decodes.
const STEP_BYTES: Threshold<usize> = Threshold::new(ThresholdKind::Scan, 64 << 10, 1);
const MAX_READING_VIEW_COUNT: usize = 2;
const MAX_VIEW_COUNT: usize = 256;
const MAX_IDLE_DURATION: Duration = Duration::from_secs(60);

/// The recipients that were archived when a view started, and that it has neither read nor seen restored.
struct UnreadLocators {
    /// In ascending order, each with whether it is unread.
    locators: Vec<(Locator, bool)>,
    count: usize,
}

impl UnreadLocators {
    /// Returns whether `locator` was unread.
    fn remove_locator(&mut self, locator: Locator) -> bool {
        let index = self.locators.binary_search_by_key(&locator, |next| next.0);
        let was_unread = index.is_ok_and(|index| std::mem::take(&mut self.locators[index].1));
        self.count -= usize::from(was_unread);
        if self.count == 0 {
            self.locators = Vec::new();
        }
        was_unread
    }
}

/// The rows that a view has yet to read.
struct RowReader {
    read_id: ReadId,
    /// One locator of each page of members, and of the former members, whose rows are adjacent. The last is being read.
    locators: Vec<Locator>,
    scan: RowScan,
}

struct GroupView {
    view: ArchiveView,
    unread: UnreadLocators,
    reader: Option<RowReader>,
    use_time: Time,
}

#[derive(Default)]
pub(super) struct ArchiveViews {
    views: BTreeMap<GroupName, GroupView>,
    /// The views that waiting calls need, each with the sequence of its receipts.
    requests: VecDeque<(GroupName, Option<Sequence>)>,
    /// The groups whose views have been completed or discarded since their calls were last resumed.
    finished_names: Vec<GroupName>,
    pub expiry_time: Option<Time>,
}

impl ArchiveViews {
    /// Returns the view of `name` if it is complete.
    pub fn find_view(&self, name: &GroupName) -> Option<&ArchiveView> {
        self.views.get(name).filter(|next| next.unread.count == 0).map(|next| &next.view)
    }

    fn remove_locator(&mut self, name: &GroupName, locator: Locator) -> bool {
        let Some(next) = self.views.get_mut(name) else { return false };
        let was_unread = next.unread.remove_locator(locator);
        if was_unread && next.unread.count == 0 {
            next.reader = None;
            self.finished_names.push(name.clone());
        }
        was_unread
    }

    /// Discards the complete views that were used least recently, until another one fits.
    fn make_room(&mut self) {
        let mut recipient_count: usize = self.views.values().map(|next| next.view.get_recipient_count()).sum();
        let complete = self.views.iter().filter(|(_, next)| next.unread.count == 0);
        for (_, name) in complete.map(|(name, next)| (next.use_time, name.clone())).sorted_unstable() {
            if recipient_count > MAX_VIEW_LENGTH.get() || self.views.len() >= MAX_VIEW_COUNT {
                recipient_count -= self.views.remove(&name).map_or(0, |next| next.view.get_recipient_count());
            }
        }
    }
}

impl Server<'_> {
    /// Returns whether the view of `name` has the recipients of `sequence` or, without that, the backlog holders.
    /// Otherwise the group's calls are resumed once it may. A call that `has_waited` accepts the holders of any view.
    pub(super) fn poll_archive_view(&mut self, name: &GroupName, sequence: Option<Sequence>, has_waited: bool) -> bool {
        let views = &mut self.service.archive_views;
        let is_ready = views.find_view(name).is_some_and(|view| match sequence {
            Some(sequence) => view.covers_sequence(sequence),
            None => has_waited || view.has_all_holders(&self.state.groups[name], &self.state.header),
        });
        let view = views.views.get_mut(name);
        let is_unfinished = view.as_ref().is_some_and(|next| next.unread.count > 0);
        view.into_iter().for_each(|next| next.use_time = self.context.now);
        if !is_ready && !is_unfinished && views.requests.iter().all(|request| request.0 != *name) {
            views.requests.push_back((name.clone(), sequence));
        }
        is_ready
    }

    /// Must precede `entry`. Returns the recipients that it may archive, for [`Self::record_archived_recipients`].
    #[inline]
    pub(super) fn update_archive_views(&mut self, entry: &Entry) -> Option<(GroupName, Vec<Recipient>)> {
        let views = Some(&mut self.service.archive_views).filter(|views| !views.views.is_empty())?;
        match entry {
            Entry::ArchiveAbsent { group: name, peers } if views.views.contains_key(name) => {
                let group = self.state.groups.get(name)?;
                let recipients = peers.iter().filter_map(|&(peer, _)| group.find_recipient(peer).cloned());
                return Some((name.clone(), recipients.collect()));
            }
            Entry::Restore(recipients) => {
                for (locator, archived) in recipients {
                    let view = views.views.get_mut(&archived.group);
                    view.into_iter().for_each(|next| next.view.remove_recipient(archived.recipient.peer));
                    // The locators of groups with similar hashes are among the unread ones of each.
                    let names = views.views.iter().filter(|(_, next)| next.unread.count > 0).map(|(name, _)| name);
                    names.cloned().collect_vec().iter().for_each(|name| _ = views.remove_locator(name, *locator));
                }
            }
            Entry::DropLocators(_) => views.finished_names.extend(std::mem::take(&mut views.views).into_keys()),
            _ => {}
        }
        None
    }

    /// Must follow the entry at `index`, which may have archived `recipients`.
    pub(super) fn record_archived_recipients(&mut self, (name, recipients): (GroupName, Vec<Recipient>), index: u64) {
        let group = self.state.groups.get(&name);
        let archived =
            recipients.into_iter().filter(|next| group.is_none_or(|group| group.find_recipient(next.peer).is_none()));
        let archived = archived.map(|recipient| (recipient, index)).collect();
        self.insert_into_view(&name, archived);
    }

    /// Discards the view if its group has left memory.
    fn insert_into_view(&mut self, name: &GroupName, recipients: Vec<(Recipient, u64)>) {
        let views = &mut self.service.archive_views;
        match self.state.groups.get(name).zip(views.views.get_mut(name)) {
            Some((group, next)) => next.view.insert_recipients(group, &self.state.header, recipients),
            None => views.finished_names.extend(views.views.remove(name).map(|_| name.clone())),
        }
    }

    /// Resumes the calls before it starts a view, which may replace the one that they have waited for.
    pub(super) fn run_archive_views(&mut self) {
        let (now, views) = (self.context.now, &mut self.service.archive_views);
        if views.expiry_time.is_some_and(|time| time <= now) {
            views.views.retain(|_, next| next.unread.count > 0 || now - next.use_time < MAX_IDLE_DURATION);
            views.expiry_time = (!views.views.is_empty()).then_some(now + MAX_IDLE_DURATION);
        }
        loop {
            let views = &mut self.service.archive_views;
            if let Some(name) = views.finished_names.pop() {
                self.resume_view_waiters(&name);
            } else if !views.requests.is_empty()
                && views.views.values().filter(|next| next.reader.is_some()).count() < MAX_READING_VIEW_COUNT
                && let Some((name, sequence)) = views.requests.pop_front()
            {
                self.start_archive_view(name, sequence);
            } else {
                return;
            }
        }
    }

    fn start_archive_view(&mut self, name: GroupName, sequence: Option<Sequence>) {
        let locators = self.state.list_all_archived(&name);
        let row_locators = locators.iter().copied().unique_by(|next| (next.is_member(), next.get_row_hash())).collect();
        let locators = locators.into_iter().map(|locator| (locator, true)).collect_vec();
        let unread = UnreadLocators { count: locators.len(), locators };
        let reader = self.start_row_reader(row_locators);
        let views = &mut self.service.archive_views;
        views.views.remove(&name);
        views.make_room();
        views.finished_names.extend(reader.is_none().then(|| name.clone()));
        views.expiry_time.get_or_insert(self.context.now + MAX_IDLE_DURATION);
        views
            .views
            .insert(name, GroupView { view: ArchiveView::new(sequence), unread, reader, use_time: self.context.now });
    }

    fn start_row_reader(&mut self, locators: Vec<Locator>) -> Option<RowReader> {
        let scan = RowScan::new(rows::get_archive_region(*locators.last()?, self.log.get_last_index()));
        self.continue_row_reader(locators, scan)
    }

    fn continue_row_reader(&mut self, mut locators: Vec<Locator>, scan: RowScan) -> Option<RowReader> {
        let Some(region) = scan.get_next_read() else {
            locators.pop();
            return self.start_row_reader(locators);
        };
        Some(RowReader { read_id: self.start_read(Read::Scan(region.clone()), STEP_BYTES.get()), locators, scan })
    }

    /// Returns `result` unless a view has started that read.
    pub(super) fn handle_view_read(&mut self, id: ReadId, result: ReadResult) -> Option<ReadResult> {
        let reader = self.service.archive_views.views.iter_mut().find_map(|(name, next)| {
            next.reader.take_if(|reader| reader.read_id == id).map(|reader| (name.clone(), reader))
        });
        let Some((name, RowReader { locators, mut scan, .. })) = reader else { return Some(result) };
        let is_complete = result.is_complete;
        if is_complete {
            scan.add_result(result);
            let (locator, rows) = (*locators.last()?, std::iter::from_fn(|| scan.pop_row()));
            let archived = match self.state.archive.find_page_record(locator) {
                Some(page) => rows::decode_archive_row(locator, page),
                None => rows.flat_map(|row| rows::decode_scanned_archive_row(&row)).collect(),
            };
            self.insert_archived_into_view(&name, archived);
        }
        if self.service.archive_views.views.get(&name)?.unread.count == 0 {
            return None;
        }
        let reader = is_complete.then(|| self.continue_row_reader(locators, scan)).flatten();
        let view = self.service.archive_views.views.get_mut(&name)?;
        view.reader = reader;
        if view.reader.is_none() {
            // Rows are lost or unavailable. A restore finds out which, for each by itself.
            let unread = view.unread.locators.iter().filter(|next| next.1).map(|next| next.0).collect_vec();
            unread.into_iter().for_each(|locator| self.request_restore(locator, false));
        }
        None
    }

    fn insert_archived_into_view(&mut self, name: &GroupName, found: Vec<(Locator, ArchivedRecipient)>) {
        let (views, mut recipients) = (&mut self.service.archive_views, Vec::new());
        for (locator, archived) in found {
            if views.remove_locator(name, locator) && archived.group == *name {
                recipients.push((archived.recipient, archived.hold_id));
            }
        }
        self.insert_into_view(name, recipients);
    }
}
