//! Messages that wait for a predecessor, a status, a subscriber or room in the sink.
//!
//! A member that is behind keeps the live messages, so the range that it must fetch does not grow. Those that exceed its
//! memory go to the [`Spool`], and are read back shortly before their turn.

mod range_set;

use super::spool::{BlockId, Spool};
use super::table::Key;
use listcast_group::Sequence;
use listcast_group::delivery::MessageBatch;
use listcast_group::protocol::Message;
use listcast_wire::{Threshold, ThresholdKind, Time, decode, encode};
use range_set::RangeSet;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::VecDeque;
use std::time::Duration;

/// At this size in memory, the messages of [`Origin::Multicast`] move to the spool. If it has no room, the buffers are full.
const MAX_MULTICAST_BYTES: Threshold<usize> = Threshold::new(ThresholdKind::CatchUp, 8 << 20, 8 << 10);
/// At this size, the messages of [`Origin::Request`] do the same, or are dropped. So much waits only for a paused group, or
/// behind a lost answer.
const MAX_REQUESTED_BYTES: Threshold<usize> = Threshold::new(ThresholdKind::CatchUp, 16 << 20, 256 << 10);
/// While the sink is full, nothing is fetched or read from the spool beyond this size.
pub(super) const PREFETCH_BYTES: Threshold<usize> = Threshold::new(ThresholdKind::CatchUp, 2 << 20, 16 << 10);
/// A block ends with the message that reaches this size.
const BLOCK_BYTES: Threshold<usize> = Threshold::new(ThresholdKind::CatchUp, 64 << 10, 2 << 10);
/// The blocks of one group that are read ahead.
const READ_AHEAD_BLOCK_COUNT: usize = 16;
/// A spool whose read takes this long is given up until that has finished, and its messages are fetched again.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// The buffers are also full at this count. A block takes about 200 bytes of memory, even while it is in the spool.
const MAX_BLOCK_COUNT: usize = 1 << 18;

/// The table of groups shrinks when it is an eighth full, but not below this capacity.
const MIN_GROUP_CAPACITY: usize = 256;

/// Why a message is in memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    /// It has arrived unasked, and may wait for long.
    Multicast,
    /// It was fetched or read from the spool, because it is needed soon.
    Request,
}

enum Content {
    Resident(Origin, VecDeque<Message>),
    /// It may also have messages that were discarded since it was written.
    Spooled(BlockId),
}

/// The messages of consecutive sequences.
struct Block {
    /// The last sequence. The block starts after the previous one, or with its range.
    last: Sequence,
    content: Content,
    byte_count: usize,
}

/// What is kept of one group. A busy group with several senders passes most of its messages through here, mostly at the ends.
#[derive(Default)]
struct GroupBuffer {
    ranges: RangeSet,
    /// In order. They partition the ranges.
    blocks: VecDeque<Block>,
}

impl GroupBuffer {
    /// Returns the index of the first block that ends at or after `sequence`.
    fn search_block(&self, sequence: Sequence) -> usize {
        self.blocks.partition_point(|block| block.last < sequence)
    }

    /// Returns the index of the block that has `sequence`.
    fn find_block(&self, sequence: Sequence) -> Option<usize> {
        self.ranges.contains(sequence).then(|| self.search_block(sequence))
    }
}

/// The sizes of all blocks.
#[derive(Debug, Default, PartialEq)]
struct Totals {
    block_count: usize,
    /// By [`Origin`].
    resident_bytes: [usize; 2],
    spooled_bytes: usize,
}

impl Totals {
    fn free_block(&mut self, Block { content, byte_count, .. }: Block, spool: &mut Option<Box<dyn Spool>>) {
        self.block_count -= 1;
        match content {
            Content::Resident(origin, _) => self.resident_bytes[origin as usize] -= byte_count,
            Content::Spooled(id) => {
                self.spooled_bytes -= byte_count;
                spool.as_mut().expect("a block is in the spool").remove_block(id);
            }
        }
    }
}

/// What the buffers know of one sequence.
pub(super) enum Lookup<'a> {
    /// This message is the first from that sequence on.
    Found(&'a Message),
    /// The messages from there up to this sequence were replaced.
    Replaced(Sequence),
    /// It must be read with [`MessageBuffers::request_reads`].
    Spooled,
    Missing,
}

/// Returns whether `batch` is of a compact group.
pub(super) fn has_values(batch: &MessageBatch) -> bool {
    batch.messages.first().is_some_and(|message| message.key.is_some())
}

#[derive(Default)]
pub(super) struct MessageBuffers {
    /// The groups that have a block.
    groups: FxHashMap<Key, GroupBuffer>,
    totals: Totals,
    /// The groups that have had a message with a key since the last [`Self::discard_values`].
    compact_groups: FxHashSet<Key>,
    pub spool: Option<Box<dyn Spool>>,
    written_block_count: u64,
    /// The groups that wait for a read, and the next sequence of each.
    read_queue: VecDeque<Key>,
    read_positions: FxHashMap<Key, Sequence>,
    /// The position and the size of each block that is being read.
    reads: FxHashMap<BlockId, ((Key, Sequence), usize)>,
    reading_bytes: usize,
    /// One of `reads`, and when it times out.
    timed_read: Option<(BlockId, Time)>,
    /// Whether `reads` have timed out. No block is in the spool then.
    is_spool_stalled: bool,
}

impl MessageBuffers {
    /// Returns the size of the messages that were fetched or read from the spool, and are not delivered.
    pub fn get_requested_bytes(&self) -> usize {
        self.totals.resident_bytes[Origin::Request as usize] + self.reading_bytes
    }

    pub fn get_resident_bytes(&self) -> usize {
        self.totals.resident_bytes.iter().sum()
    }

    pub fn get_spooled_bytes(&self) -> usize {
        self.totals.spooled_bytes
    }

    /// Returns whether there is neither a message nor a read.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty() && self.reads.is_empty() && self.read_queue.is_empty()
    }

    /// Returns whether only the reserve is left for multicasts.
    pub fn is_full(&self) -> bool {
        self.totals.resident_bytes[Origin::Multicast as usize] >= MAX_MULTICAST_BYTES.get()
            || self.totals.block_count >= MAX_BLOCK_COUNT
    }

    /// Returns whether there is room in the reserve, which is half as large as the memory for multicasts.
    pub fn has_reserve(&self) -> bool {
        self.totals.resident_bytes[Origin::Multicast as usize] < MAX_MULTICAST_BYTES.get() / 2 * 3
            && self.totals.block_count < MAX_BLOCK_COUNT / 2 * 3
    }

    /// Returns whether there is room for the values of a compact group. They get no spool, because the shard drops those that
    /// are replaced, and a fetch then brings fewer.
    pub fn has_room_for_values(&self) -> bool {
        self.totals.resident_bytes[Origin::Multicast as usize] < MAX_MULTICAST_BYTES.get() / 2
    }

    /// Drops the messages of all compact groups.
    pub fn discard_values(&mut self) {
        let mut keys = Vec::from_iter(std::mem::take(&mut self.compact_groups));
        keys.sort_unstable();
        keys.into_iter().for_each(|key| self.discard_through(key, Sequence::MAX));
    }

    pub fn has_messages(&self, key: Key) -> bool {
        self.groups.contains_key(&key)
    }

    /// Returns the first part of `first..=last` that is not kept.
    pub fn find_missing_range(&self, key: Key, first: Sequence, last: Sequence) -> Option<(Sequence, Sequence)> {
        match self.groups.get(&key) {
            Some(group) => group.ranges.find_missing_range(first, last),
            None => (first <= last).then_some((first, last)),
        }
    }

    /// Adds the parts of `batch` that are after `after` and not yet kept.
    pub fn insert_batch(&mut self, key: Key, after: Sequence, batch: MessageBatch, origin: Origin) {
        if has_values(&batch) {
            self.compact_groups.insert(key);
        }
        let (mut previous, mut messages) = (batch.after.max(after), batch.messages.into_iter().peekable());
        while previous < batch.through {
            let group = self.groups.entry(key).or_default();
            let Some((first, last)) = group.ranges.find_missing_range(previous + 1, batch.through) else { break };
            let mut index = group.search_block(first);
            let is_open = |block: &Block| {
                block.last == first - 1
                    && block.byte_count < BLOCK_BYTES.get()
                    && matches!(block.content, Content::Resident(own_origin, _) if own_origin == origin)
            };
            if index > 0 && is_open(&group.blocks[index - 1]) {
                index -= 1;
            } else {
                // Most groups of a member with many have one block, and that has one message.
                group.blocks.reserve_exact(usize::from(group.blocks.is_empty()));
                let content = Content::Resident(origin, VecDeque::new());
                group.blocks.insert(index, Block { last, content, byte_count: 0 });
                self.totals.block_count += 1;
            }
            let block = &mut group.blocks[index];
            let Content::Resident(_, kept) = &mut block.content else { unreachable!("an open block is resident") };
            previous = first - 1;
            while let Some(message) = messages.next_if(|message| message.sequence <= last) {
                if previous < message.sequence {
                    previous = message.sequence;
                    block.byte_count += message.get_size();
                    self.totals.resident_bytes[origin as usize] += message.get_size();
                    kept.reserve_exact(usize::from(kept.is_empty()));
                    kept.push_back(message);
                }
            }
            (block.last, previous) = (last, last);
            group.ranges.insert_range(first, last);
        }
        self.spool_multicasts();
    }

    fn spool_multicasts(&mut self) {
        if self.totals.resident_bytes[Origin::Multicast as usize] >= MAX_MULTICAST_BYTES.get() {
            self.spool_blocks(Origin::Multicast);
        }
    }

    /// Brings the memory within its limits. It must follow the deliveries, so that it drops no message that could be delivered.
    pub fn release_memory(&mut self) {
        self.spool_multicasts();
        if self.totals.resident_bytes[Origin::Request as usize] >= MAX_REQUESTED_BYTES.get() {
            self.spool_blocks(Origin::Request);
            self.remove_blocks(|content| matches!(content, Content::Resident(Origin::Request, _)));
        }
    }

    /// Drops the blocks whose content `is_removed`, and returns the group of each.
    fn remove_blocks(&mut self, is_removed: impl Fn(&Content) -> bool) -> Vec<Key> {
        let blocks = self.groups.iter().flat_map(|(&key, group)| group.blocks.iter().map(move |next| (key, next)));
        let ends = blocks.filter(|(_, block)| is_removed(&block.content)).map(|(key, block)| (key, block.last));
        let ends = Vec::from_iter(ends);
        ends.iter().for_each(|&end| self.remove_block(end));
        ends.into_iter().map(|(key, _)| key).collect()
    }

    /// Moves the blocks of `origin` to the spool while it has room.
    fn spool_blocks(&mut self, origin: Origin) {
        let Some(spool) = self.spool.as_mut().filter(|spool| !self.is_spool_stalled && spool.has_room()) else {
            return;
        };
        for block in self.groups.values_mut().flat_map(|group| &mut group.blocks) {
            if let Content::Resident(own_origin, messages) = &block.content
                && *own_origin == origin
            {
                self.written_block_count += 1;
                spool.write_block(self.written_block_count, encode(messages));
                block.content = Content::Spooled(self.written_block_count);
                self.totals.resident_bytes[origin as usize] -= block.byte_count;
                self.totals.spooled_bytes += block.byte_count;
                if !spool.has_room() {
                    return;
                }
            }
        }
    }

    /// Drops the block that ends at `last`, whose sequences are then missing.
    fn remove_block(&mut self, (key, last): (Key, Sequence)) {
        let group = self.groups.get_mut(&key).expect("key has a block");
        let index = group.search_block(last);
        let after = index.checked_sub(1).map_or(0, |previous| group.blocks[previous].last);
        group.ranges.remove_range(after + 1, last);
        self.totals.free_block(group.blocks.remove(index).expect("last is the end of a block"), &mut self.spool);
        if group.blocks.is_empty() {
            self.remove_group(key);
        }
    }

    fn remove_group(&mut self, key: Key) {
        self.groups.remove(&key);
        if self.groups.capacity() > 8 * self.groups.len().max(MIN_GROUP_CAPACITY) {
            self.groups.shrink_to(2 * self.groups.len().max(MIN_GROUP_CAPACITY));
        }
    }

    pub fn find_message(&self, key: Key, sequence: Sequence) -> Lookup<'_> {
        match self.groups.get(&key).and_then(|group| group.blocks.get(group.find_block(sequence)?)) {
            None => Lookup::Missing,
            Some(Block { content: Content::Spooled(_), .. }) => Lookup::Spooled,
            Some(Block { last, content: Content::Resident(_, messages), .. }) => {
                let index = messages.partition_point(|message| message.sequence < sequence);
                messages.get(index).map_or(Lookup::Replaced(*last), Lookup::Found)
            }
        }
    }

    /// Marks the message `sequence` as deleted. If it is in the spool, its block is dropped, and must be fetched again.
    pub fn erase_payload(&mut self, key: Key, sequence: Sequence) {
        let Some(group) = self.groups.get_mut(&key) else { return };
        match group.find_block(sequence).map(|index| &mut group.blocks[index]) {
            None => {}
            Some(&mut Block { last, content: Content::Spooled(_), .. }) => self.remove_block((key, last)),
            Some(Block { content: Content::Resident(origin, messages), byte_count, .. }) => {
                if let Ok(index) = messages.binary_search_by_key(&sequence, |message| message.sequence) {
                    *byte_count -= messages[index].payload.len();
                    self.totals.resident_bytes[*origin as usize] -= messages[index].payload.len();
                    messages[index].erase_payload();
                }
            }
        }
    }

    /// Drops the messages of a group up to `sequence`.
    pub fn discard_through(&mut self, key: Key, sequence: Sequence) {
        let Some(group) = self.groups.get_mut(&key) else { return };
        group.ranges.remove_range(0, sequence);
        while let Some(block) = group.blocks.pop_front_if(|block| block.last <= sequence) {
            self.totals.free_block(block, &mut self.spool);
        }
        match group.blocks.front_mut() {
            None => self.remove_group(key),
            Some(Block { content: Content::Resident(origin, messages), byte_count, .. }) => {
                while let Some(message) = messages.pop_front_if(|message| message.sequence <= sequence) {
                    *byte_count -= message.get_size();
                    self.totals.resident_bytes[*origin as usize] -= message.get_size();
                }
            }
            Some(Block { content: Content::Spooled(_), .. }) => {}
        }
    }

    /// Returns the spooled blocks that are needed soon if `sequence` is needed next, and that are not being read.
    fn iter_unread_blocks(&self, key: Key, sequence: Sequence) -> impl Iterator<Item = (BlockId, Sequence, usize)> {
        let blocks = self.groups.get(&key).and_then(|group| {
            let (_, last) = group.ranges.find_range(sequence).filter(|&(first, _)| first <= sequence)?;
            Some(group.blocks.range(group.search_block(sequence)..=group.search_block(last)))
        });
        blocks.into_iter().flatten().take(READ_AHEAD_BLOCK_COUNT).filter_map(|block| match block.content {
            Content::Spooled(id) if !self.reads.contains_key(&id) => Some((id, block.last, block.byte_count)),
            _ => None,
        })
    }

    /// Has the messages from `sequence` on read from the spool, when it is the group's turn.
    pub fn request_reads(&mut self, key: Key, sequence: Sequence) {
        if self.iter_unread_blocks(key, sequence).next().is_some()
            && self.read_positions.insert(key, sequence).is_none()
        {
            self.read_queue.push_back(key);
        }
    }

    /// Starts the requested reads that the memory allows.
    pub fn start_reads(&mut self, is_sink_full: bool) {
        while (if is_sink_full { self.get_requested_bytes() } else { self.reading_bytes }) < PREFETCH_BYTES.get()
            && let Some(key) = self.read_queue.pop_front()
        {
            let sequence = self.read_positions.remove(&key).expect("a queued group has a position");
            for (id, last, byte_count) in Vec::from_iter(self.iter_unread_blocks(key, sequence)) {
                self.spool.as_mut().expect("a block is in the spool").start_read(id);
                self.reads.insert(id, ((key, last), byte_count));
                self.reading_bytes += byte_count;
            }
        }
    }

    /// Applies the next finished read, and returns its group. The messages of a lost block are then missing.
    pub fn poll_read(&mut self) -> Option<Key> {
        let (id, bytes) = self.spool.as_mut().filter(|_| !self.reads.is_empty())?.poll_read()?;
        let (end, byte_count) = self.reads.remove(&id).expect("the spool finishes each read once");
        self.reading_bytes -= byte_count;
        let block = self.groups.get_mut(&end.0).and_then(|group| group.blocks.get_mut(group.search_block(end.1)));
        let block = block.filter(|block| matches!(block.content, Content::Spooled(own) if own == id));
        match (block, bytes.and_then(|bytes| decode(&bytes).ok())) {
            (Some(block), Some(messages)) => {
                block.content = Content::Resident(Origin::Request, messages);
                self.spool.as_mut().expect("a block is in the spool").remove_block(id);
                self.totals.spooled_bytes -= byte_count;
                self.totals.resident_bytes[Origin::Request as usize] += byte_count;
            }
            (Some(_), None) => self.remove_block(end),
            (None, _) => {}
        }
        Some(end.0)
    }

    /// Drops all spooled blocks if a read has timed out, and returns the group of each. Must follow [`Self::poll_read`].
    pub fn expire_reads(&mut self, now: Time) -> Vec<Key> {
        self.is_spool_stalled &= !self.reads.is_empty();
        self.timed_read.take_if(|(id, _)| !self.reads.contains_key(id));
        if self.timed_read.is_none() && !self.is_spool_stalled {
            self.timed_read = self.reads.keys().next().map(|&id| (id, now + READ_TIMEOUT));
        }
        if self.timed_read.take_if(|(_, deadline)| *deadline <= now).is_none() {
            return Vec::new();
        }
        tracing::warn!(timeout = ?READ_TIMEOUT, "a read of the spool has timed out, so its messages will be fetched instead");
        (self.is_spool_stalled, self.reading_bytes) = (true, 0);
        self.reads.values_mut().for_each(|(_, byte_count)| *byte_count = 0);
        self.remove_blocks(|content| matches!(content, Content::Spooled(_)))
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.timed_read.map(|(_, deadline)| deadline)
    }

    /// Panics if the ranges, the blocks and the sizes disagree, or the memory exceeds its limits.
    pub fn check_invariants(&self) {
        let mut totals = Totals::default();
        for GroupBuffer { ranges, blocks } in self.groups.values() {
            ranges.check_invariants();
            assert!(!blocks.is_empty() && blocks.iter().is_sorted_by(|left, right| left.last < right.last));
            for (first, last) in ranges.iter_ranges() {
                let block = blocks.binary_search_by_key(&last, |block| block.last);
                assert!(block.is_ok(), "range {first}..={last} has no block");
            }
            for Block { last, content, byte_count } in blocks {
                assert!(ranges.contains(*last), "block {last} has no range");
                totals.block_count += 1;
                match content {
                    Content::Resident(origin, messages) => {
                        assert!(messages.iter().map(|message| message.sequence).chain([*last]).is_sorted());
                        assert_eq!(messages.iter().map(Message::get_size).sum::<usize>(), *byte_count);
                        totals.resident_bytes[*origin as usize] += byte_count;
                    }
                    Content::Spooled(_) => totals.spooled_bytes += byte_count,
                }
            }
        }
        assert_eq!(totals, self.totals);
        assert!(!self.is_spool_stalled || totals.spooled_bytes == 0);
        assert!(totals.resident_bytes[Origin::Request as usize] < 2 * MAX_REQUESTED_BYTES.get());
        assert_eq!(self.reads.values().map(|(_, byte_count)| byte_count).sum::<usize>(), self.reading_bytes);
        assert_eq!(self.read_queue.len(), self.read_positions.len());
    }
}
