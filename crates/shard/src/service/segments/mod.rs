//! What a primary does for sealed segments: builds and places them, drops their rows, repairs their copies, reads and
//! rewrites them, and removes them once nothing in them is retained. See `journal/backlog-tier.md`.
//!
//! Only the log changes the table, and a release waits for a commit like any other answer. So a deposed primary can leave
//! orphans, and can do nothing else to the holders.

mod copies;
mod drafts;
mod erasure;
mod expiry;
mod health;
mod key_reads;
mod missing;
mod orders;
mod orphans;
mod placement;
mod reads;
mod removals;
mod rewrites;
mod sealing;
mod spread;
mod survey;
mod unlisted;

use super::{Server, Service};
use crate::outbox::ShardOutput;
use crate::state::entry::Entry;
use crate::state::segments::{SegmentEntry, SegmentIndex};
use listcast_directory::LogPosition;
use listcast_holder::{Address, Body, FinishedRead, Output, RangeReadId, RangeReader, Role, SegmentId, SegmentMessage};
use listcast_holder::{CopyId, CopyState, UniqueId};
use listcast_storage::{ReadId, ReadResult};
use listcast_wire::{Endpoint, Threshold, ThresholdKind, Time};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// A shard with segments, or with enough unsealed messages, reviews them at this interval.
const REVIEW_INTERVAL: Threshold<Duration> =
    Threshold::new(ThresholdKind::Segment, Duration::from_secs(1), Duration::from_millis(250));

/// A review takes a few microseconds per segment. One that a finished task requests waits this long per segment.
const MIN_INTERVAL_PER_SEGMENT: Duration = Duration::from_micros(200);

/// Why data of a segment is being read.
enum ReadPurpose {
    Extents(reads::ExtentRead),
    ExtentList(SegmentIndex),
    Rewrite,
    UnlistedTrailer,
    UnlistedList,
}

#[derive(Default)]
pub(super) struct Segments {
    review_time: Option<Time>,
    last_review_time: Time,
    survey: Option<Box<survey::Survey>>,
    /// Whether the end of a task has made room for the next one of the last review.
    has_finished_draft: bool,
    has_finished_repair: bool,
    has_finished_expiry: bool,
    /// The last entry at the activation. IDs are issued once it is committed.
    activation_index: u64,
    issued_id_count: u64,
    is_sealing: bool,
    drafts: drafts::Drafts,
    health: health::Health,
    orders: orders::Orders,
    copies: copies::Copies,
    moves: spread::Moves,
    reads: reads::SealedReads,
    key_reads: key_reads::KeyReads,
    expiry: expiry::Expiry,
    missing_scans: missing::MissingScans,
    removals: removals::Removals,
    releases: orphans::Releases,
    /// Present while segments are given up.
    unlisted_search: Option<Box<unlisted::UnlistedSearch>>,
    reader: RangeReader,
    /// The segment and the range of data of each running read of `reader`.
    range_reads: BTreeMap<RangeReadId, (ReadPurpose, SegmentId, Range<u32>)>,
}

impl Segments {
    pub fn poll_timeout(&self) -> Option<Time> {
        let review_time = self.survey.as_ref().map(|survey| survey.step_time).or(self.review_time);
        [review_time, self.reader.poll_timeout(), self.drafts.poll_timeout()].into_iter().flatten().min()
    }
}

impl Service {
    pub fn count_key_segments(&self) -> u64 {
        self.segments.expiry.usages.values().filter(|usage| usage.has_keys).count() as u64
    }

    pub fn is_sealing(&self) -> bool {
        self.segments.is_sealing
    }

    pub fn count_under_replicated_segments(&self) -> u64 {
        self.segments.copies.under_replicated_count as u64
    }
}

impl Server<'_> {
    pub(super) fn activate_segments(&mut self) {
        self.service.segments.activation_index = self.log.get_last_index();
    }

    /// Does the work that is due.
    pub(super) fn run_segments(&mut self) {
        let (now, segments) = (self.context.now, &mut self.service.segments);
        segments.reader.run_timers(self.context);
        segments.review_time.take_if(|time| *time <= now && segments.survey.is_none());
        let has_work = self.state.segments.len() > 0
            || segments.copies.under_replicated_count > 0
            || segments.drafts.current.is_some()
            || !segments.releases.is_empty()
            || self.log.get_assignment().sealed_since.is_some();
        self.service.segments.is_sealing = self.is_sealing_due();
        if self.service.segments.review_time.is_none() && (has_work || self.service.segments.is_sealing) {
            self.service.segments.review_time = Some(now + REVIEW_INTERVAL.get());
            if self.service.segments.activation_index <= self.log.get_commit_index() {
                self.start_review();
            }
        }
        if self.continue_survey() {
            self.finish_review();
        }
        self.continue_rewrite();
        self.poll_range_reads();
        while self.start_next_tasks() {
            self.continue_rewrite();
            self.poll_range_reads();
        }
    }

    /// Advances the next review, as far as the reviews then take a small share of the time.
    fn request_review(&mut self) {
        let segments = &mut self.service.segments;
        let interval = MIN_INTERVAL_PER_SEGMENT * self.state.segments.len() as u32;
        let time = (segments.last_review_time + interval).max(self.context.now);
        segments.review_time = Some(segments.review_time.map_or(time, |earlier| earlier.min(time)));
    }

    fn start_review(&mut self) {
        self.service.segments.last_review_time = self.context.now;
        self.repeat_orders();
        if self.is_backlogged() {
            self.service.segments.drafts.erasure_ticket = None;
        } else {
            self.start_survey();
        }
    }

    fn finish_review(&mut self) {
        self.review_unlisted_search();
        self.review_expiry();
        self.review_drop();
        self.review_drafts();
        self.repeat_releases();
    }

    /// Replaces the tasks that have finished, without a review. Returns whether there was one.
    fn start_next_tasks(&mut self) -> bool {
        let Segments { has_finished_draft, has_finished_repair, has_finished_expiry, .. } = &mut self.service.segments;
        let finished = [has_finished_draft, has_finished_repair, has_finished_expiry].map(std::mem::take);
        let [has_finished_draft, has_finished_repair, has_finished_expiry] = finished;
        if !finished.contains(&true) || self.is_backlogged() {
            return false;
        }
        if has_finished_repair {
            self.start_repairs();
            self.start_moves();
        }
        if has_finished_expiry {
            self.start_list_reads();
        }
        if has_finished_draft {
            self.review_drop();
            self.review_drafts();
        }
        true
    }

    /// Handles a message for this primary from the storage peer `from`.
    pub fn handle_segment_message(&mut self, from: Endpoint, message: SegmentMessage) {
        let from = Address { endpoint: from, role: message.sender };
        match message.body {
            Body::Read { segment, blocks } => self.serve_new_segment(from, segment, blocks),
            Body::Blocks { segment, first_block, sealed } => {
                self.service.segments.reader.handle_blocks(self.context, from, (segment, first_block), sealed);
            }
            Body::Data { segment, range, unverified } => {
                self.service.segments.reader.handle_data(self.context, from, (segment, range), unverified);
            }
            Body::Report(states) => self.handle_copy_report(from.endpoint, states),
            Body::Shed(copies) => {
                if let Some(holder) = placement::Holder::find_live(self.context.directory, from.endpoint) {
                    self.shed_copies(&holder, copies);
                }
            }
            Body::Segments { after, ids } => self.handle_segment_list(from.endpoint, after, ids),
            Body::ReadData { .. }
            | Body::ListSegments { .. }
            | Body::ReadInBackground { .. }
            | Body::Place(_)
            | Body::PlaceWithin { .. }
            | Body::Query(_)
            | Body::Release { .. } => {}
        }
    }

    fn handle_copy_report(&mut self, from: Endpoint, mut states: Vec<(CopyId, CopyState)>) {
        let Some(holder) = placement::Holder::find_live(self.context.directory, from) else { return };
        self.service.segments.removals.silent_holders.remove(&from);
        self.service.segments.releases.confirm_releases(&holder, &states);
        states.retain(|&(copy, state)| {
            let is_known = self.record_order_state(&holder, copy, state)
                || self.record_new_copy_state(&holder, copy, state)
                || self.record_listed_copy_state(&holder, copy, state);
            !is_known
        });
        self.handle_unlisted_copies(&holder, states);
    }

    /// Returns `result` unless it belongs to sealing, or lacks rows that segments may have.
    pub(super) fn handle_segment_read(&mut self, id: ReadId, result: ReadResult) -> Option<ReadResult> {
        self.handle_scan_read(id, result)
            .and_then(|result| self.handle_missing_read(id, result))
            .and_then(|result| self.handle_salvage_read(id, result))
            .and_then(|result| self.handle_location_read(id, result))
            .and_then(|result| self.handle_fingerprint_read(id, result))
            .and_then(|result| self.complete_from_segments(id, result))
            .and_then(|result| self.complete_key_from_segments(id, result))
    }

    /// Starts reading `range` of the data of the listed segment at `index`.
    fn start_range_read(&mut self, index: SegmentIndex, range: Range<u32>, purpose: ReadPurpose) {
        let segment = self.state.segments.get_segment(index).expect("the caller has just found the segment");
        self.start_block_read(segment.id, range, self.list_sources(segment), purpose);
    }

    fn start_block_read(&mut self, segment: SegmentId, range: Range<u32>, sources: Vec<Address>, purpose: ReadPurpose) {
        let segments = &mut self.service.segments;
        let id = segments.reader.start_read(self.context, segment, segment.find_blocks(&range), sources);
        segments.range_reads.insert(id, (purpose, segment, range));
    }

    fn poll_range_reads(&mut self) {
        while let Some(FinishedRead { id, sealed, unverified, .. }) = self.service.segments.reader.poll_result() {
            let (purpose, segment, range) = self.service.segments.range_reads.remove(&id).expect("each read ends once");
            let data = sealed.map(|sealed| segment.extract_data(&range, &sealed));
            match purpose {
                ReadPurpose::Extents(read) => self.handle_extents(read, data, unverified),
                ReadPurpose::ExtentList(index) => self.handle_extent_list(index, data),
                ReadPurpose::Rewrite => self.handle_rewrite_read(data),
                ReadPurpose::UnlistedTrailer => self.handle_unlisted_trailer(segment, data),
                ReadPurpose::UnlistedList => self.handle_unlisted_list(segment, data),
            }
        }
        while let Some((to, body)) = self.service.segments.reader.poll_request() {
            self.send_segment_message(to, body);
        }
    }

    fn issue_id(&mut self) -> UniqueId {
        let position = LogPosition { epoch: self.log.get_assignment().epoch, index: self.log.get_commit_index() };
        self.service.segments.issued_id_count += 1;
        UniqueId { shard: self.state.shard, position, counter: self.service.segments.issued_id_count - 1 }
    }

    /// Returns a number that differs between processes and over time, and for each `salt`.
    fn draw_number(&self, salt: u64) -> u64 {
        let inputs =
            [self.context.now.0, self.service.segments.issued_id_count, u32::from(self.state.shard).into(), salt];
        let seed = xxhash_rust::xxh3::xxh3_64(&self.context.local_id.0);
        xxhash_rust::xxh3::xxh3_64_with_seed(inputs.map(u64::to_le_bytes).as_flattened(), seed)
    }

    fn append_segment_entry(&mut self, entry: SegmentEntry) {
        let affected_peers = self.list_affected_holders(&entry);
        self.append_entry(Entry::Segments(entry));
        self.record_affected_holders(affected_peers);
    }

    fn create_segment_output(&self, to: Address, body: Body) -> ShardOutput {
        ShardOutput::Segment(Output::new(Role::Primary(self.state.shard), to, body))
    }

    fn send_segment_message(&mut self, to: Address, body: Body) {
        let output = self.create_segment_output(to, body);
        self.environment.outputs.push_back(output);
    }
}
