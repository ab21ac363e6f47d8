//! Completes the lookup of an idempotency key from the segments, before its call sees the result.
//!
//! A complete result without a row lets the send be saved. So a result stays complete only if the fingerprint rows were
//! read completely while the table did not change, and every bucket with the key's fingerprint has been read.

use super::reads::{ExtentRead, Requester};
use crate::service::Server;
use crate::state::key_extents::{self, SealedKey};
use bytes::Bytes;
use listcast_group::{GroupName, Sequence};
use listcast_storage::{KeyRange, ReadId, ReadResult, Region, Row};
use rustc_hash::FxHashMap;

/// A result that may lack the newest row of its key.
struct KeyRead {
    result: ReadResult,
    name: GroupName,
    suffix: u128,
    /// The table's change count when the lookups of the fingerprint rows started.
    change_count: u64,
    fingerprint_rows: Vec<Row>,
    are_fingerprints_complete: bool,
    /// The running lookups or, once they have ended, requests.
    running_count: usize,
}

#[derive(Default)]
pub(super) struct KeyReads {
    /// By the ID of the original read.
    running: FxHashMap<ReadId, KeyRead>,
    /// The original read of each lookup of fingerprint rows, and the keys that the lookup selects.
    lookups: FxHashMap<ReadId, (ReadId, KeyRange)>,
}

impl Server<'_> {
    /// Returns `result` unless it is the lookup of an idempotency key whose newest row may be in a segment.
    pub(super) fn complete_key_from_segments(&mut self, id: ReadId, result: ReadResult) -> Option<ReadResult> {
        let Some(sealing) = &self.state.header.sealing.keys else { return Some(result) };
        let is_newest =
            |row: &Row| row.index >= sealing.first_index && !self.state.is_key_row_dropped(&row.key, row.index);
        let is_lookup = result.covered.indexes == Region::from(KeyRange::all()).indexes;
        let needs_segments = is_lookup && result.is_complete && !result.rows.last().is_some_and(is_newest);
        let key = key_extents::parse_row_key(&result.covered.keys.start).filter(|_| needs_segments);
        let plan = key.and_then(|(hash, suffix)| self.state.plan_fingerprint_lookups(hash, suffix));
        let Some(((_, suffix), (name, lookups))) = key.zip(plan) else { return Some(result) };
        let (change_count, running_count) = (self.state.segments.change_count, lookups.len());
        for lookup in lookups {
            let (keys, lookup_id) = (lookup.get_region().keys, self.start_read(lookup, usize::MAX));
            self.service.segments.key_reads.lookups.insert(lookup_id, (id, keys));
        }
        let (fingerprint_rows, are_fingerprints_complete) = (Vec::new(), true);
        let read =
            KeyRead { result, name, suffix, change_count, fingerprint_rows, are_fingerprints_complete, running_count };
        self.continue_key_read(id, read);
        None
    }

    /// Returns `fingerprints` unless a key has waited for them.
    pub(super) fn handle_fingerprint_read(&mut self, id: ReadId, fingerprints: ReadResult) -> Option<ReadResult> {
        let reads = &mut self.service.segments.key_reads;
        let Some((read_id, keys)) = reads.lookups.remove(&id) else { return Some(fingerprints) };
        let mut read = reads.running.remove(&read_id).expect("a key waits for each lookup of fingerprints");
        // A read that has gone to other replicas may cover fewer keys than it was asked for.
        read.are_fingerprints_complete &= fingerprints.is_complete && fingerprints.covered.keys == keys;
        read.fingerprint_rows.extend(fingerprints.rows);
        read.running_count -= 1;
        if read.running_count > 0 {
            self.continue_key_read(read_id, read);
        } else if read.change_count != self.state.segments.change_count {
            // A rewrite may have moved the key to a bucket whose row the lookups have missed.
            let result = self.complete_key_from_segments(read_id, read.result);
            result.into_iter().for_each(|result| self.deliver_read(read_id, result));
        } else {
            let requests = self.plan_bucket_requests(read_id, &mut read);
            read.running_count = requests.len();
            self.environment.statistics.sealed_key_read_count += requests.len() as u64;
            self.continue_key_read(read_id, read);
            self.queue_requests(requests);
        }
        None
    }

    /// Returns the requests for the buckets that have the fingerprint of the key of `read`.
    fn plan_bucket_requests(&self, read_id: ReadId, read: &mut KeyRead) -> Vec<ExtentRead> {
        read.result.is_complete &= read.are_fingerprints_complete && !self.may_lack_locations(&read.name);
        let mut requests = Vec::new();
        for row in std::mem::take(&mut read.fingerprint_rows) {
            match key_extents::match_fingerprint(&row, read.suffix) {
                Some((_, false)) => {}
                // The row of a removed segment stays until a compaction.
                _ if self.state.segments.get_segment(row.index).is_none() => {}
                Some((location, true)) => {
                    requests.push(ExtentRead::new(Requester::Key(read_id), read.name.clone(), row.index, location));
                }
                None => read.result.is_complete = false,
            }
        }
        requests
    }

    /// Handles the `values` of a bucket, which are absent if no holder has supplied them.
    pub(super) fn handle_bucket(&mut self, read_id: ReadId, values: Option<Vec<(Sequence, Bytes)>>) {
        let mut read = self.service.segments.key_reads.running.remove(&read_id).expect("a key waits for each bucket");
        let decode_keys =
            |values: Vec<(_, Bytes)>| values.iter().map(|next| SealedKey::decode_value(&next.1)).collect();
        let keys: Option<Vec<_>> = values.and_then(decode_keys);
        read.result.is_complete &= keys.is_some();
        let rows = keys.iter().flatten().map(|key| key.to_row(read.name.get_hash()));
        let rows = rows.filter(|row| row.key == read.result.covered.keys.start).chain(read.result.rows.pop());
        read.result.rows.extend(rows.max_by_key(|row| row.index));
        read.running_count -= 1;
        self.continue_key_read(read_id, read);
    }

    fn continue_key_read(&mut self, id: ReadId, read: KeyRead) {
        if read.running_count > 0 {
            self.service.segments.key_reads.running.insert(id, read);
        } else {
            self.deliver_read(id, read.result);
        }
    }
}
