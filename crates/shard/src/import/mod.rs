//! Converts the shard storage of release 0.1.0.
//!
//! Replicas with the same log must get the same state and the same rows, whenever each took its checkpoints.

mod convert;
mod format;
mod replay;
mod source;
#[cfg(test)]
mod tests;

use crate::state::group::get_retained_size;
use crate::state::{ShardState, rows};
use format::{MESSAGE_TABLE, StoredMessage, TOMBSTONE_TABLE, get_key_table};
use itertools::Itertools;
use listcast_directory::LogPosition;
use listcast_group::protocol::Message;
use listcast_group::{GroupName, Sequence};
use listcast_replication::IMPORTED_ROW_INDEX;
use listcast_storage::{ImportTarget, StorageError, Version1Storage};
use listcast_wire::{PeerId, encode};
use replay::OldCopy;
use source::{create_error, take_value, visit_table};
use std::collections::BTreeMap;

/// Messages whose clocks differ by less may expire together, at the later time.
const MAX_SPAN_MILLIS: u64 = 1 << 22;

/// The digests of each group's retained messages, by ascending sequence.
type MessageDigests = BTreeMap<GroupName, Vec<(Sequence, u64)>>;

/// The [`Conversion`](listcast_storage::Conversion) of a node's shards.
pub fn import_shards(source: &dyn Version1Storage, target: &mut dyn ImportTarget) -> Result<(), StorageError> {
    for mut copy in source::load_copies(source)? {
        copy.groups.values_mut().for_each(format::Group::trim_messages);
        let mut state = convert::convert_summary(copy.shard, &copy.summary);
        let digests = import_groups(source, &copy, &mut state, target)?;
        import_deleted_names(source, &copy, &mut state, target)?;
        import_idempotency_keys(source, &copy, &digests, &mut state, target)?;
        let position = LogPosition { epoch: copy.summary.epoch, index: copy.summary.index };
        listcast_replication::import_copy(target.get_storage()?, copy.shard, state, position);
    }
    target.run_checkpoint()
}

fn import_groups(
    source: &dyn Version1Storage,
    copy: &OldCopy,
    state: &mut ShardState,
    target: &mut dyn ImportTarget,
) -> Result<MessageDigests, StorageError> {
    let mut groups: BTreeMap<_, _> =
        copy.groups.iter().map(|(name, old)| (name, (old, convert::convert_group(old), Vec::new()))).collect();
    let mut import_message =
        |name: &GroupName, &StoredMessage { clock, sequence, sender, ref payload }: &StoredMessage| {
            if let Some((old, group, digests)) = groups.get_mut(name)
                && old
                    .retained
                    .get(old.retained.partition_point(|range| range.1 < sequence))
                    .is_some_and(|range| range.0 <= sequence)
            {
                group.backlog.push_message(sequence, get_retained_size(None, payload), clock, MAX_SPAN_MILLIS);
                digests.push((sequence, rows::hash_message(None, payload, false)));
                let message =
                    Message { sequence, sender: PeerId(sender), payload: payload.clone(), ..Message::default() };
                rows::put_message(target.get_storage()?, name, IMPORTED_ROW_INDEX, message);
            }
            Ok(())
        };
    visit_table(source, copy, MESSAGE_TABLE, |name, _, mut block| {
        while !block.is_empty() {
            import_message(&name, &take_value(&mut block)?)?;
        }
        Ok(())
    })?;
    for (name, logged) in &copy.logged_rows {
        logged.messages.iter().try_for_each(|message| import_message(name, message))?;
    }
    let mut all_digests = MessageDigests::new();
    for (name, (old, mut group, digests)) in groups {
        let owed_count: u64 = old.retained.iter().map(|(first, last)| last - first + 1).sum();
        if group.backlog.message_count != owed_count || !group.is_valid() {
            let found_count = group.backlog.message_count;
            return Err(create_error(format!(
                "group {name:?} is inconsistent: it has {found_count} of {owed_count} messages"
            )));
        }
        if let Some(last_sequence) = find_possible_deletion(old) {
            group.import_predecessor(last_sequence);
        }
        state.replace_group(name.clone(), Some(group));
        all_digests.insert(name.clone(), digests);
    }
    Ok(all_digests)
}

/// Returns the last sequence at which an earlier group of the name may have been deleted. Release 0.1.0 kept no record of
/// that, but a deletion ends every membership, so it is the last leave that no other membership spans.
fn find_possible_deletion(group: &format::Group) -> Option<Sequence> {
    let get_end_index =
        |interval: &format::Interval| if interval.leave_index == 0 { u64::MAX } else { interval.leave_index };
    let intervals = group.recipients.values().flat_map(|recipient| &recipient.intervals).filter(|_| group.exists);
    let mut first_join_index = u64::MAX;
    for interval in intervals.sorted_unstable_by_key(|interval| get_end_index(interval)).rev() {
        if get_end_index(interval) < first_join_index {
            return Some(interval.last_sequence);
        }
        first_join_index = first_join_index.min(interval.join_index);
    }
    None
}

fn import_deleted_names(
    source: &dyn Version1Storage,
    copy: &OldCopy,
    state: &mut ShardState,
    target: &mut dyn ImportTarget,
) -> Result<(), StorageError> {
    // A name has a row for each of its deletions, in their order.
    let mut last_sequences = BTreeMap::new();
    visit_table(source, copy, TOMBSTONE_TABLE, |name, _, mut value| {
        take_value(&mut value).map(|last_sequence| _ = last_sequences.insert(name, last_sequence))
    })?;
    last_sequences.extend(copy.logged_rows.iter().filter_map(|(name, logged)| Some((name.clone(), logged.tombstone?))));
    for (name, last_sequence) in last_sequences.into_iter().filter(|(name, _)| !copy.groups.contains_key(name)) {
        state.put_deleted_name(target.get_storage()?, IMPORTED_ROW_INDEX, &name, last_sequence);
    }
    Ok(())
}

fn import_idempotency_keys(
    source: &dyn Version1Storage,
    copy: &OldCopy,
    digests: &MessageDigests,
    state: &mut ShardState,
    target: &mut dyn ImportTarget,
) -> Result<(), StorageError> {
    let (index, first_generation) = (IMPORTED_ROW_INDEX, copy.summary.key_generation.saturating_sub(1));
    let mut import_key = |name: &GroupName, sender, key: &str, sequence| {
        state.header.generations.record_key(index);
        let digest = digests.get(name).and_then(|digests| {
            digests.binary_search_by_key(&sequence, |next| next.0).ok().map(|position| digests[position].1)
        });
        let value = encode(&rows::KeyedSend { sequence, digest, is_renewed: false });
        target
            .get_storage()
            .map(|storage| storage.put_row(&rows::get_idempotency_key(name, PeerId(sender), key), index, &value))
    };
    for generation in first_generation..=copy.stored_generation {
        visit_table(source, copy, get_key_table(generation), |name, suffix, mut value| {
            let (sender, key) =
                suffix.split_first_chunk().ok_or_else(|| create_error("an idempotency key has no sender"))?;
            import_key(&name, *sender, str::from_utf8(key).map_err(create_error)?, take_value(&mut value)?)
        })?;
    }
    for (name, logged) in &copy.logged_rows {
        let mut sends = logged.keyed_sends.iter().filter(|send| send.generation >= first_generation);
        sends.try_for_each(|send| import_key(name, send.sender, &send.key, send.sequence))?;
    }
    Ok(())
}
