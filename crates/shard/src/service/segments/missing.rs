//! Removes a missing segment of which nothing is needed any more.
//!
//! No holder can supply its list of extents, so the primary scans the location and fingerprint rows that it has added.

use crate::service::Server;
use crate::service::row_scan::RowScan;
use crate::state::segments::SegmentIndex;
use listcast_storage::{Read, ReadId, ReadResult};

const SCAN_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct MissingScans {
    running: Option<(ReadId, RowScan)>,
    /// The segment of the last scan. The later ones go next.
    index: SegmentIndex,
}

impl Server<'_> {
    /// Starts scanning the rows of the next of the missing segments at `indexes`, unless a scan is running.
    pub(super) fn review_missing_segments(&mut self, indexes: Vec<SegmentIndex>) {
        let scans = &mut self.service.segments.missing_scans;
        let next_index = indexes.into_iter().min_by_key(|&index| (index <= scans.index, index));
        if let Some(index) = next_index.filter(|_| scans.running.is_none())
            && let Some(region) = self.state.find_location_region(index)
        {
            scans.index = index;
            self.continue_missing_scan(RowScan::new(region));
        }
    }

    /// Returns `result` unless the scan has started that read.
    pub(super) fn handle_missing_read(&mut self, id: ReadId, result: ReadResult) -> Option<ReadResult> {
        let running = &mut self.service.segments.missing_scans.running;
        let Some((_, mut rows)) = running.take_if(|(read_id, _)| *read_id == id) else { return Some(result) };
        if result.is_complete {
            rows.add_result(result);
            self.continue_missing_scan(rows);
        }
        None
    }

    fn continue_missing_scan(&mut self, mut rows: RowScan) {
        let index = self.service.segments.missing_scans.index;
        // An accepted loss may have taken rows of an earlier segment.
        if index <= self.state.header.sealing.loss_index
            || std::iter::from_fn(|| rows.pop_row()).any(|row| self.state.is_extent_needed(&row))
        {
            return;
        }
        match rows.get_next_read() {
            Some(region) => {
                let read_id = self.start_read(Read::Scan(region.clone()), SCAN_BYTES);
                self.service.segments.missing_scans.running = Some((read_id, rows));
            }
            None => self.remove_segment(index),
        }
    }
}
