//! Carries out the primaries' orders, one at a time: links a copy that is here, or pulls its blocks at the ordered rate.

use super::{Copy, Holder, is_storage_peer};
use crate::blocks::CHUNK_BLOCK_COUNT;
use crate::{Address, Body, CopyId, MAX_SEGMENT_BYTES, ORDER_LIFETIME, Operation, OperationId, Order};
use crate::{RangeReadId, RangeReader, Role};
use listcast_directory::Context;
use listcast_storage::Space;
use listcast_wire::Time;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

/// Further orders get no answer, so their primaries repeat them, and choose another holder after [`ORDER_LIFETIME`]. A refusal
/// would keep all of a primary's orders away for much longer than a queue lasts.
const MAX_WAITING_COUNT: usize = 8;
const MAX_SOURCE_COUNT: usize = 32;
const MIN_BYTES_PER_SECOND: u64 = 64 << 10;
/// The blocks of a *burst* are requested together, and the source's other traffic waits for them. The first one has those that
/// the order's rate allows in this time, up to one chunk.
const FIRST_BURST_INTERVAL: Duration = Duration::from_millis(8);
/// Wake-ups cost more than the bytes of a small burst. So it grows to what the path has been seen to deliver in this time.
const BURST_DURATION: Duration = Duration::from_millis(4);
/// It never exceeds what the order's rate allows in this time.
const MAX_BURST_INTERVAL: Duration = Duration::from_millis(125);
const MAX_BURST_BLOCK_COUNT: u32 = 4 * CHUNK_BLOCK_COUNT;
/// The blocks that are requested or being written before a burst.
const WINDOW_BLOCK_COUNT: usize = 4 * CHUNK_BLOCK_COUNT as usize;
/// A disk that completes no operation of an order for this long fails every order.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

struct AcceptedOrder {
    order: Order,
    primary: Address,
    /// How full the disk may be with the copy.
    max_percent: u8,
    is_background: bool,
    /// When the order ends, unless the primary repeats it.
    expiry_time: Time,
}

struct Pull {
    accepted: AcceptedOrder,
    /// The first block that has not been requested.
    next_block: u32,
    next_request_time: Time,
    burst_block_count: u32,
    reads: BTreeMap<RangeReadId, ChunkRead>,
    /// Whether each source has supplied what it was asked for.
    are_sources_intact: bool,
}

impl Pull {
    /// Returns the sources of the next read. Unless the order yields, it goes to the less busy of the first two holders, so that
    /// one full link does not set the rate.
    fn list_next_sources(&self) -> Vec<Address> {
        let mut sources = self.accepted.order.sources.clone();
        let count_reads = |source: &Address| self.reads.values().filter(|read| read.source == Some(*source)).count();
        if let [first, second, ..] = &mut sources[..]
            && !self.accepted.is_background
            && self.are_sources_intact
            && second.role == Role::Holder
            && count_reads(second) < count_reads(first)
        {
            std::mem::swap(first, second);
        }
        sources
    }
}

struct ChunkRead {
    /// The source that was asked first.
    source: Option<Address>,
    first_block: u32,
    request_time: Time,
    /// The blocks of its burst, up to its last one.
    preceding_block_count: u32,
}

/// An order whose blocks are all on the disk.
#[derive(Clone, Copy)]
struct Commit {
    /// It makes the copy durable, or then reads its first block.
    operation: OperationId,
    is_durable: bool,
    copy: CopyId,
    primary: Address,
}

#[derive(Default)]
pub(super) struct Pulls {
    pub reader: RangeReader,
    waiting: Vec<AcceptedOrder>,
    running: Option<Pull>,
    commit: Option<Commit>,
    /// The running operations on the incoming file, `commit` included. The next order waits for them.
    writes: BTreeSet<OperationId>,
    /// When `writes` count as stalled.
    write_deadline: Time,
}

/// Returns the number of blocks that the rate of `order` allows in `interval`.
fn count_allowed_blocks(order: &Order, interval: Duration) -> u32 {
    let byte_count = order.bytes_per_second / 1000 * interval.as_millis() as u64;
    (byte_count / order.copy.segment.get_file_offset(1)).clamp(1, MAX_BURST_BLOCK_COUNT.into()) as u32
}

impl Pulls {
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.running.is_none()
    }

    pub fn has_work(&self) -> bool {
        !self.is_idle() || self.commit.is_some()
    }

    pub fn count_writes(&self) -> usize {
        self.writes.len()
    }

    fn iter_orders(&self) -> impl Iterator<Item = &AcceptedOrder> {
        self.waiting.iter().chain(self.running.as_ref().map(|pull| &pull.accepted))
    }

    pub fn has_order(&self, id: &CopyId) -> bool {
        self.iter_orders().any(|accepted| accepted.order.copy == *id)
            || self.commit.is_some_and(|next| next.copy == *id)
    }

    fn is_stalled(&self, now: Time) -> bool {
        !self.writes.is_empty() && self.write_deadline <= now
    }

    /// Returns the running pull if it has blocks to request, and room for them.
    fn find_requesting_pull(&self) -> Option<&Pull> {
        self.running.as_ref().filter(|pull| {
            pull.next_block < pull.accepted.order.copy.segment.get_blocks().end
                && (pull.reads.len() + self.writes.len()) * (pull.burst_block_count.min(CHUNK_BLOCK_COUNT) as usize)
                    < WINDOW_BLOCK_COUNT
        })
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.has_work().then_some(())?;
        let expiry_time = self.iter_orders().map(|accepted| accepted.expiry_time).min();
        let request_time = self.find_requesting_pull().map(|pull| pull.next_request_time);
        let write_deadline = (!self.writes.is_empty()).then_some(self.write_deadline);
        [expiry_time, request_time, write_deadline, self.reader.poll_timeout()].into_iter().flatten().min()
    }

    pub fn check_invariants(&self) {
        assert!(self.waiting.len() <= MAX_WAITING_COUNT && self.writes.len() <= WINDOW_BLOCK_COUNT + 1);
        assert!(self.running.is_none() || self.commit.is_none(), "two orders use the incoming file");
        assert!(self.commit.is_none_or(|commit| self.writes.contains(&commit.operation)));
    }
}

impl Holder {
    pub(super) fn handle_order(
        &mut self,
        context: &Context,
        primary: Address,
        mut order: Order,
        (max_percent, is_background): (u8, bool),
    ) {
        let (id, expiry_time) = (order.copy, context.now + ORDER_LIFETIME);
        let is_new = !self.copies.contains_key(&id) && !self.pulls.has_order(&id);
        let Pulls { waiting, running, .. } = &mut self.pulls;
        let orders = waiting.iter_mut().chain(running.as_mut().map(|pull| &mut pull.accepted));
        for accepted in orders.filter(|accepted| accepted.order.copy == id) {
            (accepted.expiry_time, accepted.is_background) = (expiry_time, is_background);
            accepted.order.bytes_per_second = order.bytes_per_second;
        }
        if is_new
            && (self.shedding.is_evacuating
                || !(1..=MAX_SEGMENT_BYTES).contains(&id.segment.data_bytes)
                || !is_storage_peer(context, context.local))
        {
            return self.refuse_order(id, primary, "the holder is drained, or the order is invalid");
        } else if is_new && waiting.len() >= MAX_WAITING_COUNT {
            return;
        } else if is_new {
            order.sources.truncate(MAX_SOURCE_COUNT);
            waiting.push(AcceptedOrder { order, primary, max_percent, is_background, expiry_time });
        }
        self.report_order(id, primary);
    }

    fn report_order(&mut self, id: CopyId, primary: Address) {
        self.send_message(primary, Body::Report(vec![(id, self.get_copy_state(&id))]));
    }

    /// The order must have been removed.
    fn refuse_order(&mut self, id: CopyId, primary: Address, reason: &str) {
        tracing::debug!(copy = %id, reason, "an order has failed");
        self.statistics.refusal_count += 1;
        self.report_order(id, primary);
    }

    fn fail_pull(&mut self, now: Time, reason: &str) {
        if let Some(Pull { accepted, .. }) = self.pulls.running.take() {
            self.pulls.reader.cancel_reads();
            self.start_write(now, Operation::Discard);
            self.refuse_order(accepted.order.copy, accepted.primary, reason);
        }
    }

    fn fail_commit(&mut self, now: Time, reason: &str) {
        if let Some(Commit { copy, primary, .. }) = self.pulls.commit.take() {
            self.remove_copy(&copy);
            self.start_write(now, Operation::Discard);
            self.refuse_order(copy, primary, reason);
        }
    }

    fn start_commit(&mut self, now: Time, operation: Operation, AcceptedOrder { order, primary, .. }: AcceptedOrder) {
        let operation = self.start_write(now, operation);
        self.pulls.commit = Some(Commit { operation, is_durable: false, copy: order.copy, primary });
    }

    fn start_write(&mut self, now: Time, operation: Operation) -> OperationId {
        if self.pulls.writes.is_empty() {
            self.pulls.write_deadline = now + WRITE_TIMEOUT;
        }
        let id = self.start_operation(operation);
        self.pulls.writes.insert(id);
        id
    }

    pub(super) fn handle_disk_write(&mut self, context: &Context, id: OperationId, result: io::Result<Vec<u8>>) {
        if let Err(error) = &result {
            tracing::warn!(%error, "cannot change or verify the files of the sealed segments");
        }
        if !self.pulls.writes.remove(&id) {
            return;
        }
        self.pulls.write_deadline = context.now + WRITE_TIMEOUT;
        match self.pulls.commit.filter(|commit| commit.operation == id) {
            Some(_) if result.is_err() => self.fail_commit(context.now, "the commit has failed"),
            // A disk that accepts writes may still fail every read.
            Some(commit @ Commit { is_durable: false, copy, .. }) => {
                let byte_count = copy.segment.count_file_bytes(&(0..1));
                let read = Operation::Read { copy, offset: 0, byte_count, is_uncached: true };
                let operation = self.start_write(context.now, read);
                self.pulls.commit = Some(Commit { operation, is_durable: true, ..commit });
            }
            Some(Commit { copy, primary, .. }) => {
                self.pulls.commit = None;
                self.health.record_read(true, false);
                self.review_health(context);
                self.insert_copy(copy, Copy::default());
                self.report_order(copy, primary);
            }
            None if result.is_err() => self.fail_pull(context.now, "a write has failed"),
            None => {}
        }
    }

    pub(super) fn run_pulls(&mut self, context: &Context, shard_space: Space) {
        let is_stalled = self.pulls.is_stalled(context.now) || self.health.is_stalled;
        let has_ended = |accepted: &AcceptedOrder| is_stalled || accepted.expiry_time <= context.now;
        let reason = if is_stalled { "the disk has stalled" } else { "the primary is silent" };
        for accepted in self.pulls.waiting.extract_if(.., |accepted| has_ended(accepted)).collect::<Vec<_>>() {
            self.refuse_order(accepted.order.copy, accepted.primary, reason);
        }
        if self.pulls.running.as_ref().is_some_and(|pull| has_ended(&pull.accepted)) {
            self.fail_pull(context.now, reason);
        } else if is_stalled {
            self.fail_commit(context.now, reason);
        }
        while self.pulls.running.is_none()
            && self.pulls.writes.is_empty()
            && let Some(index) = (0..self.pulls.waiting.len())
                .min_by_key(|&index| std::cmp::Reverse(self.pulls.waiting[index].order.bytes_per_second))
        {
            let accepted = self.pulls.waiting.remove(index);
            self.start_order(context, shard_space, accepted);
        }
        // An order that must not yield would otherwise wait behind one that does.
        let is_background = self.pulls.iter_orders().all(|accepted| accepted.is_background);
        self.pulls.reader.is_background = is_background;
        self.pulls.reader.run_timers(context);
        self.write_chunks(context.now);
        self.request_chunks(context);
        // A read without a live source has already ended.
        self.write_chunks(context.now);
        while let Some((to, body)) = self.pulls.reader.poll_request() {
            self.send_message(to, body);
        }
    }

    fn start_order(&mut self, context: &Context, shard_space: Space, accepted: AcceptedOrder) {
        let target = accepted.order.copy;
        if let Some((source, false)) = self.find_best_copy(target.segment) {
            self.start_commit(context.now, Operation::Link { source, target }, accepted);
        } else if self.has_room(shard_space, &target, accepted.max_percent) {
            let (next_request_time, reads) = (context.now, BTreeMap::new());
            let burst_block_count = count_allowed_blocks(&accepted.order, FIRST_BURST_INTERVAL).min(CHUNK_BLOCK_COUNT);
            self.pulls.running = Some(Pull {
                accepted,
                next_block: 0,
                next_request_time,
                burst_block_count,
                reads,
                are_sources_intact: true,
            });
        } else {
            self.refuse_order(target, accepted.primary, "the disk has no room");
        }
    }

    fn request_chunks(&mut self, context: &Context) {
        while self.pulls.find_requesting_pull().is_some_and(|pull| pull.next_request_time <= context.now)
            && let Some(pull) = &mut self.pulls.running
        {
            let Order { copy: CopyId { segment, .. }, bytes_per_second, .. } = pull.accepted.order;
            let burst = pull.next_block..segment.get_blocks().end.min(pull.next_block + pull.burst_block_count);
            let (byte_count, rate) = (segment.count_file_bytes(&burst), bytes_per_second.max(MIN_BYTES_PER_SECOND));
            pull.next_request_time = context.now + Duration::from_micros(byte_count as u64 * 1_000_000 / rate);
            pull.next_block = burst.end;
            for first_block in burst.clone().step_by(CHUNK_BLOCK_COUNT as usize) {
                let (blocks, sources) = (segment.get_first_chunk(&(first_block..burst.end)), pull.list_next_sources());
                let read = ChunkRead {
                    source: sources.first().copied(),
                    first_block,
                    request_time: context.now,
                    preceding_block_count: blocks.end - burst.start,
                };
                pull.reads.insert(self.pulls.reader.start_read(context, segment, blocks, sources), read);
            }
        }
    }

    /// Writes the chunks that have arrived, and commits the copy once all are written.
    fn write_chunks(&mut self, now: Time) {
        while let Some((read, pull)) = self.pulls.reader.poll_result().zip(self.pulls.running.as_mut()) {
            let ChunkRead { source, first_block, request_time, preceding_block_count } =
                pull.reads.remove(&read.id).expect("a failed pull cancels its reads");
            let factor = BURST_DURATION.div_duration_f32(now - request_time).min(2.0);
            let block_count = (preceding_block_count as f32 * factor) as u32;
            pull.burst_block_count = block_count
                .max(pull.burst_block_count)
                .min(count_allowed_blocks(&pull.accepted.order, MAX_BURST_INTERVAL));
            let Some(bytes) = read.sealed else { return self.fail_pull(now, "no source has supplied a block") };
            let offset = pull.accepted.order.copy.segment.get_file_offset(first_block);
            pull.are_sources_intact &= read.sources.first() == source.as_ref();
            pull.accepted.order.sources = read.sources;
            self.statistics.pulled_bytes += bytes.len() as u64;
            self.start_write(now, Operation::Write { offset, bytes });
        }
        let is_written = |pull: &mut Pull| {
            pull.next_block == pull.accepted.order.copy.segment.get_blocks().end
                && pull.reads.is_empty()
                && self.pulls.writes.is_empty()
        };
        if let Some(Pull { accepted, .. }) = self.pulls.running.take_if(is_written) {
            self.start_commit(now, Operation::Commit(accepted.order.copy), accepted);
        }
    }
}
