//! Messages that wait for a predecessor, a status, a subscriber or room in the sink.
//!
//! A member that is behind keeps the live messages, so the range that it must fetch does not grow. Those that exceed its
//! memory go to the [`Spool`], and are read back shortly before their turn.

use super::spool::{BlockId, Spool};
use super::table::Key;
use listcast_group::Sequence;
use listcast_group::delivery::MessageBatch;
use listcast_group::protocol::Message;
use listcast_wire::{Threshold, ThresholdKind, decode, encode};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeMap, VecDeque};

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
/// The buffers are also full at this count. A block takes about 200 bytes of memory, even while it is in the spool.
const MAX_BLOCK_COUNT: usize = 1 << 18;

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
    content: Content,
    byte_count: usize,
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
    /// The first sequence of each kept range, by its group and last sequence. The ranges of a group do not touch.
    ranges: BTreeMap<(Key, Sequence), Sequence>,
    /// By group and last sequence. They partition the ranges.
    blocks: BTreeMap<(Key, Sequence), Block>,
    /// By [`Origin`].
    resident_bytes: [usize; 2],
    /// The groups that have had a message with a key since the last [`Self::discard_values`].
    compact_groups: FxHashSet<Key>,
    pub spool: Option<Box<dyn Spool>>,
    written_block_count: u64,
    spooled_bytes: usize,
    /// The groups that wait for a read, and the next sequence of each.
    read_queue: VecDeque<Key>,
    read_positions: FxHashMap<Key, Sequence>,
    /// The position and the size of each block that is being read.
    reads: FxHashMap<BlockId, ((Key, Sequence), usize)>,
    reading_bytes: usize,
}

impl MessageBuffers {
    /// Returns the size of the messages that were fetched or read from the spool, and are not delivered.
    pub fn get_requested_bytes(&self) -> usize {
        self.resident_bytes[Origin::Request as usize] + self.reading_bytes
    }

    pub fn get_resident_bytes(&self) -> usize {
        self.resident_bytes.iter().sum()
    }

    pub fn get_spooled_bytes(&self) -> usize {
        self.spooled_bytes
    }

    /// Returns whether there is neither a message nor a read.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty() && self.reads.is_empty() && self.read_queue.is_empty()
    }

    /// Returns whether only the reserve is left for multicasts.
    pub fn is_full(&self) -> bool {
        self.resident_bytes[Origin::Multicast as usize] >= MAX_MULTICAST_BYTES.get()
            || self.blocks.len() >= MAX_BLOCK_COUNT
    }

    /// Returns whether there is room in the reserve, which is half as large as the memory for multicasts.
    pub fn has_reserve(&self) -> bool {
        self.resident_bytes[Origin::Multicast as usize] < MAX_MULTICAST_BYTES.get() / 2 * 3
            && self.blocks.len() < MAX_BLOCK_COUNT / 2 * 3
    }

    /// Returns whether there is room for the values of a compact group. They get no spool, because the shard drops those that
    /// are replaced, and a fetch then brings fewer.
    pub fn has_room_for_values(&self) -> bool {
        self.resident_bytes[Origin::Multicast as usize] < MAX_MULTICAST_BYTES.get() / 2
    }

    /// Drops the messages of all compact groups.
    pub fn discard_values(&mut self) {
        let mut keys = Vec::from_iter(std::mem::take(&mut self.compact_groups));
        keys.sort_unstable();
        keys.into_iter().for_each(|key| self.discard_through(key, Sequence::MAX));
    }

    /// Returns the first kept range that ends at or after `sequence`.
    fn find_range(&self, key: Key, sequence: Sequence) -> Option<(Sequence, Sequence)> {
        self.ranges.range((key, sequence)..=(key, Sequence::MAX)).next().map(|(&(_, last), &first)| (first, last))
    }

    pub fn has_messages(&self, key: Key) -> bool {
        self.find_range(key, 0).is_some()
    }

    /// Returns the first part of `first..=last` that is not kept.
    pub fn find_missing_range(&self, key: Key, first: Sequence, last: Sequence) -> Option<(Sequence, Sequence)> {
        match self.find_range(key, first) {
            _ if first > last => None,
            None => Some((first, last)),
            Some((kept_first, _)) if first < kept_first => Some((first, last.min(kept_first - 1))),
            Some((_, kept_last)) => self.find_missing_range(key, kept_last.checked_add(1)?, last),
        }
    }

    /// Adds the parts of `batch` that are after `after` and not yet kept.
    pub fn insert_batch(&mut self, key: Key, after: Sequence, batch: MessageBatch, origin: Origin) {
        if has_values(&batch) {
            self.compact_groups.insert(key);
        }
        let (mut previous, mut messages) = (batch.after.max(after), batch.messages.into_iter().peekable());
        while previous < batch.through
            && let Some((first, last)) = self.find_missing_range(key, previous + 1, batch.through)
        {
            let (mut kept, mut byte_count) = self.take_open_block((key, first - 1), origin).unwrap_or_default();
            previous = first - 1;
            while let Some(message) = messages.next_if(|message| message.sequence <= last) {
                if previous < message.sequence {
                    (previous, byte_count) = (message.sequence, byte_count + message.get_size());
                    self.resident_bytes[origin as usize] += message.get_size();
                    // Most blocks of a member with many groups have one message.
                    kept.reserve_exact(usize::from(kept.is_empty()));
                    kept.push_back(message);
                }
            }
            self.blocks.insert((key, last), Block { content: Content::Resident(origin, kept), byte_count });
            let range_first = self.ranges.remove(&(key, first - 1)).unwrap_or(first);
            let next = self.find_range(key, last).filter(|&(next_first, _)| next_first - 1 == last);
            self.ranges.insert((key, next.map_or(last, |(_, next_last)| next_last)), range_first);
            previous = last;
        }
        self.spool_multicasts();
    }

    /// Removes the block that ends at `end`, if messages of `origin` may be appended to it.
    fn take_open_block(&mut self, end: (Key, Sequence), origin: Origin) -> Option<(VecDeque<Message>, usize)> {
        let is_open = |_: &_, block: &mut Block| {
            block.byte_count < BLOCK_BYTES.get() && matches!(block.content, Content::Resident(own, _) if own == origin)
        };
        match self.blocks.extract_if(end..=end, is_open).next()?.1 {
            Block { content: Content::Resident(_, messages), byte_count } => Some((messages, byte_count)),
            Block { content: Content::Spooled(_), .. } => None,
        }
    }

    fn spool_multicasts(&mut self) {
        if self.resident_bytes[Origin::Multicast as usize] >= MAX_MULTICAST_BYTES.get() {
            self.spool_blocks(Origin::Multicast);
        }
    }

    /// Brings the memory within its limits. It must follow the deliveries, so that it drops no message that could be delivered.
    pub fn release_memory(&mut self) {
        self.spool_multicasts();
        if self.resident_bytes[Origin::Request as usize] >= MAX_REQUESTED_BYTES.get() {
            self.spool_blocks(Origin::Request);
            let requested =
                self.blocks.iter().filter(|(_, block)| matches!(block.content, Content::Resident(Origin::Request, _)));
            Vec::from_iter(requested.map(|(&end, _)| end)).into_iter().for_each(|end| self.remove_block(end));
        }
    }

    /// Moves the blocks of `origin` to the spool while it has room.
    fn spool_blocks(&mut self, origin: Origin) {
        let Some(spool) = self.spool.as_mut().filter(|spool| spool.has_room()) else { return };
        for block in self.blocks.values_mut() {
            if let Content::Resident(own_origin, messages) = &block.content
                && *own_origin == origin
            {
                self.written_block_count += 1;
                spool.write_block(self.written_block_count, encode(messages));
                block.content = Content::Spooled(self.written_block_count);
                self.resident_bytes[origin as usize] -= block.byte_count;
                self.spooled_bytes += block.byte_count;
                if !spool.has_room() {
                    return;
                }
            }
        }
    }

    fn free_block(&mut self, Block { content, byte_count }: Block) {
        match content {
            Content::Resident(origin, _) => self.resident_bytes[origin as usize] -= byte_count,
            Content::Spooled(id) => {
                self.spooled_bytes -= byte_count;
                self.spool.as_mut().expect("a block is in the spool").remove_block(id);
            }
        }
    }

    /// Drops the block that ends at `last`, whose sequences are then missing.
    fn remove_block(&mut self, (key, last): (Key, Sequence)) {
        let (range_first, range_last) = self.find_range(key, last).expect("every block is within a range");
        let block = self.blocks.remove(&(key, last)).expect("last is the end of a block");
        self.free_block(block);
        if let Some((&previous_end, _)) = self.blocks.range((key, range_first)..=(key, last)).next_back() {
            self.ranges.insert(previous_end, range_first);
        }
        match last < range_last {
            true => self.ranges.insert((key, range_last), last + 1),
            false => self.ranges.remove(&(key, last)),
        };
    }

    pub fn find_message(&self, key: Key, sequence: Sequence) -> Lookup<'_> {
        let is_kept = self.find_range(key, sequence).is_some_and(|(first, _)| first <= sequence);
        match is_kept.then(|| self.blocks.range((key, sequence)..).next()).flatten() {
            None => Lookup::Missing,
            Some((_, Block { content: Content::Spooled(_), .. })) => Lookup::Spooled,
            Some((&(_, last), Block { content: Content::Resident(_, messages), .. })) => {
                let index = messages.partition_point(|message| message.sequence < sequence);
                messages.get(index).map_or(Lookup::Replaced(last), Lookup::Found)
            }
        }
    }

    /// Marks the message `sequence` as deleted. If it is in the spool, its block is dropped, and must be fetched again.
    pub fn erase_payload(&mut self, key: Key, sequence: Sequence) {
        let is_kept = self.find_range(key, sequence).is_some_and(|(first, _)| first <= sequence);
        match self.blocks.range_mut((key, sequence)..).next().filter(|_| is_kept) {
            None => {}
            Some((&end, Block { content: Content::Spooled(_), .. })) => self.remove_block(end),
            Some((_, Block { content: Content::Resident(origin, messages), byte_count })) => {
                if let Ok(index) = messages.binary_search_by_key(&sequence, |message| message.sequence) {
                    *byte_count -= messages[index].payload.len();
                    self.resident_bytes[*origin as usize] -= messages[index].payload.len();
                    messages[index].erase_payload();
                }
            }
        }
    }

    /// Drops the messages of a group up to `sequence`.
    pub fn discard_through(&mut self, key: Key, sequence: Sequence) {
        if self.find_range(key, 0).is_none_or(|(first, _)| sequence < first) {
            return;
        }
        while let Some((_, block)) = { self.blocks.extract_if((key, 0)..=(key, sequence), |_, _| true).next() } {
            self.free_block(block);
        }
        self.ranges.extract_if((key, 0)..=(key, sequence), |_, _| true).for_each(drop);
        let Some((_, last)) = self.find_range(key, sequence).filter(|&(first, _)| first <= sequence) else { return };
        self.ranges.insert((key, last), sequence + 1);
        if let Some((_, Block { content: Content::Resident(origin, messages), byte_count })) =
            self.blocks.range_mut((key, sequence)..).next()
        {
            while let Some(message) = messages.pop_front_if(|message| message.sequence <= sequence) {
                *byte_count -= message.get_size();
                self.resident_bytes[*origin as usize] -= message.get_size();
            }
        }
    }

    /// Returns the spooled blocks that are needed soon if `sequence` is needed next, and that are not being read.
    fn iter_unread_blocks(&self, key: Key, sequence: Sequence) -> impl Iterator<Item = (BlockId, Sequence, usize)> {
        let range = self.find_range(key, sequence).filter(|&(first, _)| first <= sequence);
        let blocks = range.into_iter().flat_map(move |(_, last)| self.blocks.range((key, sequence)..=(key, last)));
        blocks.take(READ_AHEAD_BLOCK_COUNT).filter_map(|(&(_, last), block)| match block.content {
            Content::Spooled(id) if !self.reads.contains_key(&id) => Some((id, last, block.byte_count)),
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
        let block =
            self.blocks.get_mut(&end).filter(|block| matches!(block.content, Content::Spooled(own) if own == id));
        match (block, bytes.and_then(|bytes| decode(&bytes).ok())) {
            (Some(block), Some(messages)) => {
                let content = std::mem::replace(&mut block.content, Content::Resident(Origin::Request, messages));
                self.free_block(Block { content, byte_count });
                self.resident_bytes[Origin::Request as usize] += byte_count;
            }
            (Some(_), None) => self.remove_block(end),
            (None, _) => {}
        }
        Some(end.0)
    }

    /// Panics if the ranges, the blocks and the sizes disagree, or the memory exceeds its limits.
    pub fn check_invariants(&self) {
        let (mut resident_bytes, mut spooled_bytes) = ([0; 2], 0);
        for (&(key, last), block) in &self.blocks {
            assert!(self.find_range(key, last).is_some_and(|(first, _)| first <= last), "block {last} has no range");
            match &block.content {
                Content::Resident(origin, messages) => {
                    assert!(messages.iter().map(|message| message.sequence).chain([last]).is_sorted());
                    assert_eq!(messages.iter().map(Message::get_size).sum::<usize>(), block.byte_count);
                    resident_bytes[*origin as usize] += block.byte_count;
                }
                Content::Spooled(_) => spooled_bytes += block.byte_count,
            }
        }
        assert_eq!((resident_bytes, spooled_bytes), (self.resident_bytes, self.spooled_bytes));
        assert!(resident_bytes[Origin::Request as usize] < 2 * MAX_REQUESTED_BYTES.get());
        let mut previous_end = None;
        for (&(key, last), &first) in &self.ranges {
            assert!(first <= last && self.blocks.contains_key(&(key, last)), "range {first}..={last} has no block");
            assert!(
                previous_end.replace((key, last)) < Some((key, first - 1)),
                "range {first}..={last} touches another"
            );
        }
        assert_eq!(self.reads.values().map(|(_, byte_count)| byte_count).sum::<usize>(), self.reading_bytes);
        assert_eq!(self.read_queue.len(), self.read_positions.len());
    }
}
