//! The holder's inputs and outputs, and its table of copies.

mod health;
mod pulls;
mod reads;
mod releases;
mod reports;
mod space;

use crate::{Address, Body, CopyId, CopyState, Operation, OperationId, Output, Role, SegmentId};
use crate::{SegmentMessage, SegmentStore};
use documented::DocumentedFields;
use listcast_directory::Context;
use listcast_storage::Space;
use listcast_wire::{Endpoint, Lane, Time};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// Counters since the holder started, and its current sizes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, DocumentedFields)]
pub struct HolderStatistics {
    /// Bytes of sealed segments received from other peers.
    pub pulled_bytes: u64,
    /// Bytes of sealed segments sent to readers and other holders.
    pub served_bytes: u64,
    /// Requests for a copy of a sealed segment that were refused or have failed.
    pub refusal_count: u64,
    /// Copies of sealed segments in which a read or the scrub found damage.
    pub damage_count: u64,
    /// Copies of sealed segments that were deleted because their shards released them.
    pub release_count: u64,
    /// Copies of sealed segments held now.
    pub copies: u64,
    /// Bytes of the sealed segments held now.
    pub stored_bytes: u64,
}

#[derive(Default)]
struct Copy {
    is_damaged: bool,
    releases: Vec<releases::Release>,
}

/// The copies of one peer. Call [`Holder::flush`] after each batch of inputs, at [`Holder::poll_timeout`], on progress of
/// the store, and when the shards' storage has grown; then drain [`Holder::poll_output`].
pub struct Holder {
    store: Box<dyn SegmentStore>,
    /// The durable copies. Those of one segment are adjacent.
    copies: BTreeMap<CopyId, Copy>,
    health: health::Health,
    shedding: space::Shedding,
    pulls: pulls::Pulls,
    reads: reads::Reads,
    removals: releases::Removals,
    reports: reports::Reports,
    started_operation_count: u64,
    running_operation_count: usize,
    outputs: VecDeque<Output>,
    statistics: HolderStatistics,
}

impl Holder {
    /// Takes over the copies in `store`.
    pub fn open(mut store: Box<dyn SegmentStore>) -> Self {
        let initial_copies = store.take_initial_copies();
        let mut holder = Self {
            copies: BTreeMap::new(),
            store,
            health: Default::default(),
            shedding: Default::default(),
            pulls: Default::default(),
            reads: Default::default(),
            removals: Default::default(),
            reports: Default::default(),
            started_operation_count: 0,
            running_operation_count: 0,
            outputs: VecDeque::new(),
            statistics: HolderStatistics::default(),
        };
        for (id, is_damaged) in initial_copies {
            holder.insert_copy(id, Copy { is_damaged, releases: Vec::new() });
        }
        holder
    }

    /// Handles a message for [`Role::Holder`] from the admitted process `from`. Only storage peers may send one,
    /// but a former storage peer still supplies the blocks of its copies.
    pub fn handle_message(&mut self, context: &Context, from: Endpoint, message: SegmentMessage) {
        if !is_storage_peer(context, from) && !matches!(message.body, Body::Blocks { .. }) {
            return;
        }
        let from = Address { endpoint: from, role: message.sender };
        match (message.body, from.role) {
            (Body::Read { segment, blocks }, _) => self.serve_read((from, Lane::Bulk), segment, blocks),
            (Body::ReadInBackground { segment, blocks }, _) => self.serve_read((from, Lane::Backlog), segment, blocks),
            (Body::ReadData { segment, range }, _) => self.serve_data_read(from, segment, range),
            (Body::Blocks { segment, first_block, sealed }, _) => {
                self.pulls.reader.handle_blocks(context, from, (segment, first_block), sealed);
            }
            (Body::Place(order), Role::Primary(_)) => {
                self.handle_order(context, from, *order, (space::NEW_DATA_PERCENT, false))
            }
            (Body::PlaceWithin { order, max_percent, is_background }, Role::Primary(_)) => {
                self.handle_order(context, from, *order, (max_percent, is_background))
            }
            (Body::Query(copies), Role::Primary(shard)) => {
                copies.iter().for_each(|id| self.revoke_releases(id, shard));
                self.serve_query(from, copies);
            }
            (Body::Release { copies, quarantine }, Role::Primary(shard)) => {
                self.release_copies(context, (from, shard), copies, quarantine);
            }
            (Body::ListSegments { after }, Role::Primary(shard)) => {
                self.send_message(from, Body::Segments { after, ids: self.list_segments(shard, after) });
            }
            (Body::Report(_) | Body::Shed(_) | Body::Data { .. } | Body::Segments { .. }, _)
            | (_, Role::Holder | Role::Exporter) => {}
        }
    }

    /// Does all work that is due. `shard_space` is that of the shards' storage, whose capacity is what the copies leave.
    pub fn flush(&mut self, context: &Context, shard_space: Space) {
        while let Some((id, result)) = self.store.poll_completion() {
            self.running_operation_count -= 1;
            self.finish_removal(context.now, id, result.is_err());
            if let Some(result) = self.handle_disk_read(context, id, result) {
                self.handle_disk_write(context, id, result);
            }
        }
        self.repeat_removals(context.now);
        self.run_scrub(context);
        self.review_health(context);
        self.shed_copies(context, shard_space);
        self.run_pulls(context, shard_space);
        self.send_due_reports(context);
    }

    /// Returns whether [`Self::flush`] has no work before the next message.
    pub fn is_idle(&self) -> bool {
        self.copies.is_empty()
            && self.running_operation_count == 0
            && self.pulls.is_idle()
            && self.removals.retry_time.is_none()
    }

    /// Returns the next message to send.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Returns when [`Self::flush`] must run next.
    pub fn poll_timeout(&self) -> Option<Time> {
        let periodic_time = (!self.copies.is_empty()).then(|| self.reads.scrub_time.min(self.reports.next_time));
        let shedding_time = periodic_time.filter(|_| self.shedding.is_evacuating).map(|_| self.shedding.next_time);
        [periodic_time, shedding_time, self.removals.retry_time, self.health.poll_timeout(), self.pulls.poll_timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Returns the counters.
    pub fn statistics(&self) -> HolderStatistics {
        self.statistics
    }

    /// Returns what this holder would report of `id`.
    pub fn get_copy_state(&self, id: &CopyId) -> CopyState {
        match self.copies.get(id) {
            Some(copy) if copy.is_damaged || self.health.is_unreadable => CopyState::Damaged,
            Some(_) => CopyState::Intact,
            None if self.pulls.has_order(id) => CopyState::Pending,
            None => CopyState::Absent,
        }
    }

    /// Panics if the holder's state is inconsistent.
    pub fn check_invariants(&self) {
        assert_eq!(self.measure_stored_bytes(), self.statistics.stored_bytes, "the size is stale");
        assert!(self.reads.count_running() + self.pulls.count_writes() <= self.running_operation_count);
        self.pulls.check_invariants();
    }

    fn iter_segment_copies(&self, segment: SegmentId) -> impl Iterator<Item = (&CopyId, &Copy)> {
        let placement =
            crate::UniqueId { shard: listcast_directory::ShardId::ROOT, position: Default::default(), counter: 0 };
        let copies = self.copies.range(CopyId { segment, placement, is_evictable: false }..);
        copies.take_while(move |(id, _)| id.segment == segment)
    }

    /// Returns a copy of `segment`, and whether it is damaged. An intact one is preferred.
    fn find_best_copy(&self, segment: SegmentId) -> Option<(CopyId, bool)> {
        let copies = self.iter_segment_copies(segment).map(|(id, copy)| (*id, copy.is_damaged));
        copies.min_by_key(|&(_, is_damaged)| is_damaged)
    }

    fn start_operation(&mut self, operation: Operation) -> OperationId {
        self.started_operation_count += 1;
        self.running_operation_count += 1;
        self.store.start_operation(self.started_operation_count, operation);
        self.started_operation_count
    }

    fn send_message(&mut self, to: Address, body: Body) {
        self.outputs.push_back(Output::new(Role::Holder, to, body));
    }
}

fn is_storage_peer(context: &Context, endpoint: Endpoint) -> bool {
    context.directory.get_peer(endpoint.index).is_some_and(|record| record.is_storage)
}
