//! Answers other replicas' requests for rows.

use super::RESPONSE_BYTES;
use crate::StateMachine;
use crate::environment::Environment;
use crate::message::{Body, RegionRows, RowRequest};
use crate::replica_table::{ReplicaTable, get_key_hash};
use listcast_directory::ShardId;
use listcast_storage::{Partition, Read, ReadId, ReadResult, Region};
use listcast_wire::{Endpoint, Lane};
use std::collections::BTreeMap;

/// Further requests, and all while the reads hang, are declined, and go to another holder.
const MAX_READ_COUNT: usize = 16;
const MAX_URGENT_READ_COUNT: usize = 256;

struct Requester {
    endpoint: Endpoint,
    shard: ShardId,
    request_id: u64,
    is_urgent: bool,
    accepts_incomplete: bool,
}

#[derive(Default)]
pub(crate) struct RowServer {
    reads: BTreeMap<ReadId, Requester>,
}

impl RowServer {
    pub fn handle_request<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        table: &mut ReplicaTable<M>,
        (endpoint, shard): (Endpoint, ShardId),
        request: RowRequest,
    ) {
        let RowRequest { request_id, is_urgent, accepts_incomplete, .. } = request;
        let requester = Requester { endpoint, shard, request_id, is_urgent, accepts_incomplete };
        let max_count = if request.is_urgent { MAX_URGENT_READ_COUNT } else { MAX_READ_COUNT };
        let is_busy =
            self.reads.len() >= max_count || environment.host.disk_watch.are_reads_stalled(environment.context.now);
        match find_served_region(environment, table, &request) {
            Some(region) if !is_busy => {
                _ = self.reads.insert(environment.storage.start_read(Read::Scan(region), RESPONSE_BYTES), requester)
            }
            region => requester.send_response(environment, None, region.is_some()),
        }
    }

    /// Returns `result` unless a requester has waited for it.
    pub fn handle_read<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        table: &mut ReplicaTable<M>,
        read_id: ReadId,
        result: ReadResult,
    ) -> Option<ReadResult> {
        let Some(requester) = self.reads.remove(&read_id) else { return Some(result) };
        // The copy may have been deleted during the read.
        let copy =
            table.find_by_hash(get_key_hash(&result.covered.keys.start)).and_then(|replica| replica.copy.as_ref());
        let is_staged = copy.is_some_and(|copy| copy.staged_index >= *result.covered.indexes.end());
        let ReadResult { covered, rows, is_complete, .. } = result;
        let is_served = is_staged && (is_complete || requester.accepts_incomplete);
        let rows = is_served.then_some(RegionRows { covered, rows, is_complete });
        requester.send_response(environment, rows, false);
        None
    }
}

impl Requester {
    fn send_response(self, environment: &mut Environment, rows: Option<RegionRows>, is_busy: bool) {
        let lane = if self.is_urgent || rows.is_none() { Lane::Data } else { Lane::Bulk };
        let body = Body::RowResponse { request_id: self.request_id, rows: rows.map(Box::new), is_busy };
        environment.send_message(self.endpoint, lane, self.shard, body);
    }
}

/// Returns a part of the requested region of which this host has all rows, or else, if the requester accepts that, one
/// of which it may have some.
fn find_served_region<M: StateMachine>(
    environment: &mut Environment,
    table: &mut ReplicaTable<M>,
    request: &RowRequest,
) -> Option<Region> {
    let copy = table.find_by_hash(get_key_hash(&request.region.keys.start))?.copy.as_ref()?;
    if !copy.is_damaged && (copy.staged_index + 1..=copy.get_last_index()).contains(request.region.indexes.start()) {
        environment.host.scheduler.request_checkpoint();
    }
    let reusable = Region { keys: copy.get_keys(), indexes: 0..=copy.get_reusable_index(&request.history) };
    let region = request.region.intersect(&reusable)?;
    let mut regions = vec![region.clone()];
    for hole in environment.storage.get_holes().iter().filter(|hole| hole.overlaps(&region)) {
        regions = regions.iter().flat_map(|region| region.subtract(hole)).collect();
    }
    regions.into_iter().next().or(request.accepts_incomplete.then_some(region))
}
