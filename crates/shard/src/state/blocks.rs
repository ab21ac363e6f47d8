//! Stores a group's messages as blocks: rows that hold one or more consecutive messages.
//!
//! A block's key has its last sequence, and its value is the concatenation of its encoded messages. Blocks are disjoint,
//! and none crosses the boundary of an aligned span of sequences, so a deletion is computed without reading a row.

use super::group::{Group, SequenceRanges, StoredMessage};
use super::rows::{CopyId, get_message_key};
use listcast_group::{GroupName, Sequence};
use listcast_storage::{Storage, StorageError};
use listcast_wire::{encode_into, take_decoded};
use std::collections::VecDeque;

/// The number of sequences in a span. It is part of the disk format.
const SPAN_LENGTH: Sequence = 64;
/// Only a block of one message is larger. With its key, a block fits a page of 32 KiB.
const MAX_BLOCK_BYTES: usize = 31 << 10;

/// Returns the first and the last sequence of the span that contains `sequence`.
fn get_span(sequence: Sequence) -> (Sequence, Sequence) {
    let first = sequence - sequence % SPAN_LENGTH;
    (first, first + (SPAN_LENGTH - 1))
}

/// Stages `messages`, which are retained and in none of the group's blocks. Consecutive ones share a block.
pub(crate) fn put_messages(
    storage: &mut dyn Storage,
    copy_id: CopyId,
    name: &GroupName,
    mut messages: VecDeque<StoredMessage>,
) {
    let mut block = Vec::new();
    while let Some(stored) = messages.pop_front() {
        encode_into(&stored, &mut block);
        let sequence = stored.message.sequence;
        let can_append = |StoredMessage { message, .. }: &StoredMessage| {
            sequence < get_span(sequence).1
                && message.sequence == sequence + 1
                && block.len() + message.get_size() <= MAX_BLOCK_BYTES
        };
        if !messages.front().is_some_and(can_append) {
            storage.put_row(&get_message_key(copy_id, name, sequence), block.as_slice().to_vec().into());
            block.clear();
        }
    }
}

/// Stages the deletion of the blocks that are unused now that `first..=last` is no longer among `retained`.
pub(crate) fn delete_messages(
    storage: &mut dyn Storage,
    copy_id: CopyId,
    (name, retained): (&GroupName, &SequenceRanges),
    (first, last): (Sequence, Sequence),
) {
    let (earlier, later) = retained.split_at(retained.partition_point(|range| range.0 < first));
    let (span_start, span_end) = get_span(first);
    // A retained message may share its block with any later one of its span. Those blocks are deleted together with it.
    let is_span_used = earlier.last().is_some_and(|range| range.1 >= span_start);
    let first = if is_span_used { span_end.saturating_add(1) } else { span_start };
    let last = get_span(last).1.min(later.first().map_or(Sequence::MAX, |range| range.0.saturating_sub(1)));
    if first <= last {
        storage.delete_rows(&get_message_key(copy_id, name, first), &get_message_key(copy_id, name, last));
    }
}

/// Returns a non-empty prefix of the retained messages `first..=last`, of about `max_bytes`.
pub(crate) fn read_messages(
    storage: &dyn Storage,
    copy_id: CopyId,
    (name, group): (&GroupName, &Group),
    (first, last): (Sequence, Sequence),
    max_bytes: usize,
) -> Result<Vec<StoredMessage>, StorageError> {
    let first_unstored = group.unstored.front().map_or(Sequence::MAX, |stored| stored.message.sequence);
    let mut total_bytes = 0;
    let mut has_room = |StoredMessage { message, .. }: &StoredMessage| {
        total_bytes += message.get_size();
        total_bytes - message.get_size() < max_bytes && message.sequence <= last
    };
    let mut messages = Vec::new();
    if first < first_unstored {
        let last_key = get_message_key(copy_id, name, get_span(last.min(first_unstored - 1)).1);
        'blocks: for (_, block) in storage.scan_rows(&get_message_key(copy_id, name, first), &last_key, max_bytes)? {
            let mut rest = &block[..];
            while !rest.is_empty() {
                let stored: StoredMessage = take_decoded(&mut rest).map_err(|error| StorageError(error.to_string()))?;
                match stored.message.sequence {
                    sequence if sequence < first => {}
                    _ if has_room(&stored) => messages.push(stored),
                    _ => break 'blocks,
                }
            }
        }
    } else {
        let unstored = group.unstored.range(group.search_unstored(first)..);
        messages.extend(unstored.take_while(|stored| has_room(stored)).cloned());
    }
    if messages.is_empty() || messages.iter().zip(first..).any(|(stored, expected)| stored.message.sequence != expected)
    {
        return Err(StorageError(format!("a message in {first}..={last} of group {name:?} is missing")));
    }
    Ok(messages)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::Disk;
    use crate::state::copy::trim_group;
    use listcast_group::protocol::{CursorReport, Message};
    use listcast_storage::MemoryStorage;
    use listcast_wire::PeerId;
    use proptest::prelude::*;

    const COPY_ID: CopyId = 1;

    /// One message in five is large, so that blocks end both at their size limit and at the end of a span.
    fn create_message(sequence: Sequence) -> Message {
        let payload = vec![sequence as u8; if sequence.is_multiple_of(5) { 4096 } else { 1 }].into();
        Message { sequence, sender: PeerId::default(), payload }
    }

    fn check_retained_messages(disk: &Disk, name: &GroupName, group: &Group, max_bytes: usize) {
        for &(mut first, last) in &group.retained {
            while first <= last {
                let messages = read_messages(&*disk.storage, COPY_ID, (name, group), (first, last), max_bytes).unwrap();
                for stored in messages {
                    assert!(first <= last && stored.message.payload == create_message(first).payload);
                    first += 1;
                }
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn retained_messages_stay_readable_and_no_block_outlives_them(
            steps in prop::collection::vec((0..6u8, 0..3u8, 1..50u64), 0..60),
            max_bytes in 1..100_000usize,
        ) {
            let storage = MemoryStorage::open_automatic(Default::default());
            let (mut disk, mut group) = (Disk::new(Box::new(storage)), Group::default());
            let name: GroupName = "room".parse().unwrap();
            let final_acks = (0..3).map(|number| (2, number, u32::MAX.into()));
            for (log_index, (action, number, count)) in (1..).zip(steps.into_iter().chain(final_acks)) {
                let peer = PeerId([number; 16]);
                match action {
                    0 => group.add_member(peer, log_index, 0),
                    1 => group.remove_member(peer, log_index),
                    2 => {
                        let cursor = group.find_recipient(peer).map_or(0, |recipient| recipient.cursor) + count;
                        let report =
                            CursorReport { group: name.clone(), cursor, confirmed_leave_index: 0, is_progressing: false };
                        group.apply_report(peer, &report, 0);
                    }
                    3 => put_messages(&mut *disk.storage, COPY_ID, &name, std::mem::take(&mut group.unstored)),
                    _ => for _ in 0..count {
                        let message = create_message(group.last_sequence + 1);
                        disk.unstored_bytes += group.add_message(StoredMessage { clock: 0, message });
                    },
                }
                trim_group(&mut disk, COPY_ID, &name, &mut group);
                disk.storage.start_checkpoint();
                check_retained_messages(&disk, &name, &group, max_bytes);
            }
            prop_assert_eq!(disk.storage.scan_rows(&[0], &[0xff], 1).unwrap(), []);
        }
    }
}
