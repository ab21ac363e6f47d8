//! Completes a read that overlaps holes with the rows of other replicas. It stores nothing, so holes do not fragment.

use super::{Purpose, RESPONSE_BYTES, get_row_bytes, request_rows};
use crate::environment::Environment;
use crate::message::RegionRows;
use crate::replica_table::{ReplicaTable, get_key_hash};
use crate::{Event, StateMachine};
use listcast_storage::{ReadId, ReadResult, Region};
use listcast_wire::{Backoff, Endpoint, Time};
use std::time::Duration;

/// Past these limits, a read stays incomplete, and its caller tries again.
const MAX_READ_COUNT: usize = 256;
const MAX_BUFFERED_BYTES: usize = 16 << 20;
/// The time for the holder's disk and the transfer, beyond two round trips.
const READ_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_READ_TIMEOUT: Duration = Duration::from_secs(16);

struct RemoteRead {
    read_id: ReadId,
    result: ReadResult,
    missing_regions: Vec<Region>,
    /// The number of holders that have declined the first missing region.
    failure_count: usize,
    /// Selects the holder. It stays with one that answers.
    holder_ordinal: usize,
    /// The requests for the first missing region that have timed out. On a slow link, their rows still come first.
    late_requests: Vec<(u64, Endpoint)>,
}

#[derive(Default)]
pub(crate) struct RemoteReads {
    /// Each with the ID, the receiver and the deadline of its request.
    reads: Vec<(RemoteRead, (u64, Endpoint), Time)>,
    /// The ordinal of the holder that answered last.
    holder_ordinal: usize,
    /// Rises with each timeout and falls with each answer. On a slow link, repeated requests would otherwise fill it.
    timeout_count: u32,
}

impl RemoteReads {
    pub fn poll_timeout(&self) -> Option<Time> {
        self.reads.iter().map(|(.., deadline)| *deadline).min()
    }

    /// Takes the incomplete `result` of a local read.
    pub fn start_read<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        table: &mut ReplicaTable<M>,
        read_id: ReadId,
        result: ReadResult,
    ) {
        let missing_regions = result.holes.clone();
        let read = RemoteRead {
            read_id,
            result,
            missing_regions,
            failure_count: 0,
            holder_ordinal: self.holder_ordinal,
            late_requests: Vec::new(),
        };
        self.continue_read(environment, table, read);
    }

    /// Returns `rows` unless a read has waited for them.
    pub fn handle_response<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        table: &mut ReplicaTable<M>,
        request: (u64, Endpoint),
        rows: Option<RegionRows>,
    ) -> Option<Option<RegionRows>> {
        let is_answered = |(read, current, _): &mut (RemoteRead, _, _)| {
            *current == request || (rows.is_some() && read.late_requests.contains(&request))
        };
        let Some((mut read, current, _)) = self.reads.extract_if(.., is_answered).next() else {
            return Some(rows);
        };
        let rows =
            rows.filter(|next| read.missing_regions[0].covers(&next.covered) && next.covered.overlaps(&next.covered));
        let complete_region = rows.and_then(|RegionRows { covered, rows, is_complete }| {
            read.result.rows.extend(rows.into_iter().filter(|row| covered.contains(&row.key, row.index)));
            is_complete.then_some(covered)
        });
        match complete_region {
            Some(covered) => {
                read.missing_regions =
                    read.missing_regions.iter().flat_map(|region| region.subtract(&covered)).collect();
                (read.failure_count, self.holder_ordinal) = (0, read.holder_ordinal);
                self.timeout_count = self.timeout_count.saturating_sub((current == request).into());
                read.late_requests.clear();
                if get_row_bytes(&read.result.rows) >= RESPONSE_BYTES {
                    read.result.covered.keys.end = covered.keys.end;
                }
            }
            None => read.record_failure(),
        }
        self.continue_read(environment, table, read);
        None
    }

    pub fn run_timers<M: StateMachine>(&mut self, environment: &mut Environment, table: &mut ReplicaTable<M>) {
        let now = environment.context.now;
        for (mut read, request, _) in self.reads.extract_if(.., |(.., deadline)| *deadline <= now).collect::<Vec<_>>() {
            self.timeout_count = (self.timeout_count + 1).min(5);
            read.late_requests.push(request);
            read.record_failure();
            self.continue_read(environment, table, read);
        }
    }

    fn continue_read<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        table: &mut ReplicaTable<M>,
        mut read: RemoteRead,
    ) {
        let replica = table.find_by_hash(get_key_hash(&read.result.covered.keys.start));
        if let Some((copy, holders)) =
            replica.and_then(|replica| replica.copy.as_ref().zip(Some(replica.list_holders(environment))))
        {
            let possible = Region { keys: read.result.covered.keys.clone(), indexes: 1..=copy.get_last_index() };
            read.missing_regions =
                read.missing_regions.iter().filter_map(|region| region.intersect(&possible)).collect();
            let buffered_bytes: usize = self.reads.iter().map(|(other, ..)| get_row_bytes(&other.result.rows)).sum();
            if let Some(region) = read.missing_regions.first()
                && read.failure_count < holders.len()
                && self.reads.len() < MAX_READ_COUNT
                && buffered_bytes < MAX_BUFFERED_BYTES
            {
                let (context, holder) = (environment.context, holders[read.holder_ordinal % holders.len()]);
                let request_id = request_rows(environment, copy, holder, region.clone(), Purpose::Read);
                let timeout = Backoff::compute_delay(READ_TIMEOUT, MAX_READ_TIMEOUT, self.timeout_count);
                let deadline = context.now + timeout + 2 * context.get_round_trip(holder).get_timeout();
                return self.reads.push((read, (request_id, holder), deadline));
            }
        }
        environment.host.events.push_back(Event::ReadFinished(read.read_id, read.into_result()));
    }
}

impl RemoteRead {
    fn record_failure(&mut self) {
        self.failure_count += 1;
        self.holder_ordinal += 1;
    }

    /// Keeps the newest row of each key.
    fn into_result(self) -> ReadResult {
        let mut result = self.result;
        result.rows.retain(|row| result.covered.keys.contains(&row.key));
        result.rows.sort_by(|left, right| left.key.cmp(&right.key).then(right.index.cmp(&left.index)));
        result.rows.dedup_by(|later, earlier| later.key == earlier.key);
        ReadResult { is_complete: self.missing_regions.is_empty(), holes: self.missing_regions, ..result }
    }
}
