//! Compares a stopped replica's retained messages and rows with its sealed segments.

use crate::state::extents::{self, Location};
use crate::state::hash_ordered_map::END_PREFIX;
use crate::state::segments::{Segment, SegmentIndex, get_shard_keys};
use crate::state::{ShardState, rows};
use bytes::Bytes;
use listcast_directory::ShardId;
use listcast_group::{GroupName, Sequence};
use listcast_holder::{CopyId, SegmentId};
use listcast_replication::ReplicaHost;
use listcast_storage::{Read, Region, Row, Storage};
use listcast_wire::PeerId;
use std::collections::BTreeMap;

/// The segments that one copy of a shard lists, each with its copies.
pub type SegmentList = Vec<(SegmentId, Vec<(PeerId, CopyId)>)>;

pub(crate) fn list_segments(state: &ShardState) -> SegmentList {
    let list_copies = |segment: &Segment| {
        segment.placements.iter().map(|placement| (placement.peer, placement.get_copy_id(segment.id))).collect()
    };
    state.segments.iter_segments().map(|(_, segment)| (segment.id, list_copies(segment))).collect()
}

/// Loads the copy of `shard` from `storage`, whose reads must complete at once, and checks that every sealed row is in a
/// listed segment with the same bytes, and that so is every retained message without a row. `read_segment` returns a segment's data, if any holder has it.
/// With `may_lack_rows`, an operator may have given up rows before the first segment.
/// A segment with a deleted message must be marked for its erasure.
///
/// Returns the number of compared messages. That is 0 if the copy has holes or lost records, or if it does not list `expected`.
pub fn audit_segments(
    storage: &mut dyn Storage,
    (shard, expected): (ShardId, &SegmentList),
    read_segment: &dyn Fn(SegmentId) -> Option<Vec<u8>>,
    may_lack_rows: bool,
) -> Result<usize, String> {
    let replicas = ReplicaHost::<ShardState>::open(storage).map_err(|error| error.to_string())?;
    let state = replicas.iter_copies().find(|(id, state, _)| *id == shard && list_segments(state) == *expected);
    // A lost record leaves an earlier one of its group, which retains messages that have been dropped since.
    let state = state.filter(|_| !replicas.has_lost_state(shard));
    let (Some((_, state, _)), Some(rows)) = (state, scan_rows(storage, get_shard_keys(shard).into())) else {
        return Ok(0);
    };
    let data: BTreeMap<_, _> =
        state.segments.iter_segments().map(|(index, next)| (index, read_segment(next.id))).collect();
    for (index, segment) in state.segments.iter_segments().filter(|(_, segment)| !segment.needs_erasure) {
        let list = data[&index]
            .as_ref()
            .and_then(|data| extents::decode_extent_list(data.get(segment.list_offset as usize..)?));
        for extent in list.iter().flatten().filter(|extent| extent.keys.is_none()) {
            let group = state.groups.get(&extent.group);
            if let Some(sequence) =
                extent.iter_sequences().find(|&next| group.is_some_and(|group| group.find_deleted(next).is_some()))
            {
                return Err(format!(
                    "segment {index} has the deleted message {sequence} of {:?}, and no mark",
                    extent.group
                ));
            }
        }
    }
    let mut compared_count = 0;
    let groups = state.groups.iter_range(0..END_PREFIX);
    let messages = groups.flat_map(|(name, group)| {
        let sequences =
            group.iter_retained(0, group.get_first_unstored_sequence() - 1).flat_map(|(first, last)| first..=last);
        sequences.filter(|&sequence| group.is_sealable(sequence)).map(move |sequence| (name, sequence))
    });
    for (name, sequence) in messages {
        let row = rows.get(&rows::get_message_key(name, sequence)[..]);
        if row.is_some_and(|row| !state.is_row_sealed(row)) {
            continue;
        }
        let Some((index, location)) = find_location(state, &rows, name, sequence) else {
            // An accepted loss may have taken the row or the location.
            if state.header.sealing.loss_index == 0 && (row.is_some() || !may_lack_rows) {
                return Err(format!(
                    "message {sequence} of {name:?} is in no segment, and its row is sealed or absent"
                ));
            }
            continue;
        };
        let Some(data) = &data[&index] else { continue };
        let extent = data.get(location.range.start as usize..location.range.end as usize).unwrap_or_default();
        let messages = extents::decode_extent(name, &location, extent).unwrap_or_default();
        let value = messages.iter().find(|(next, _)| *next == sequence).map(|(_, value)| value);
        // A salvage pads the messages that it has not found.
        let may_be_lost = row.is_none() && state.header.sealing.loss_index > 0 && !messages.is_empty();
        if value.map_or(!may_be_lost, |value| row.is_some_and(|row| row.value != value)) {
            return Err(format!("segment {index} lacks message {sequence} of {name:?}, or differs from its row"));
        }
        compared_count += 1;
    }
    Ok(compared_count)
}

/// Checks the copies that a restore has written to the storage that `open_storage` returns: each has the row or the
/// segment of everything that it retains, and none lacks one of `saved_sequences`.
pub fn audit_restored_shards(
    open_storage: &dyn Fn() -> Box<dyn Storage>,
    read_segment: &dyn Fn(SegmentId) -> Option<Vec<u8>>,
    saved_sequences: &[(GroupName, Sequence)],
) -> Result<(), String> {
    let mut storage = open_storage();
    let replicas = ReplicaHost::<ShardState>::open(&mut *storage).map_err(|error| error.to_string())?;
    for (name, sequence) in saved_sequences {
        let state = replicas.iter_copies().find(|(shard, ..)| shard.contains_hash(name.get_hash()));
        if state.is_none_or(|(_, state, _)| state.get_sequence_bound(name) < *sequence) {
            return Err(format!("{name:?} lacks the saved sequence {sequence}"));
        }
    }
    for (shard, state, _) in replicas.iter_copies() {
        let segments = list_segments(state);
        if replicas.has_lost_state(shard) {
            return Err(format!("shard {shard} has lost records"));
        }
        if let Some((id, _)) = segments.iter().find(|(id, _)| read_segment(*id).is_none()) {
            return Err(format!("shard {shard} lacks the segment {id}"));
        }
        audit_segments(&mut *open_storage(), (shard, &segments), read_segment, false)?;
        let rows = scan_rows(&mut *storage, get_shard_keys(shard).into()).ok_or(format!("shard {shard} has a hole"))?;
        for (name, group) in state.groups.iter_range(0..END_PREFIX) {
            let sequences = group.iter_retained(0, group.last_sequence).flat_map(|(first, last)| first..=last);
            let value_keys = sequences
                .filter(|&next| !group.is_sealable(next) && group.find_deleted(next).is_none())
                .map(|next| rows::get_message_key(name, next));
            let mut locators = state.list_all_archived(name);
            locators.retain(|&locator| state.archive.find_page_record(locator).is_none());
            let mut keys = value_keys.chain(locators.into_iter().map(rows::get_archive_key));
            if let Some(key) = keys.find(|key| !rows.contains_key(&key[..])) {
                return Err(format!("{name:?} lacks the row {}", key.escape_ascii()));
            }
        }
    }
    Ok(())
}

/// Returns the newest row of each key, unless `region` has a hole.
fn scan_rows(storage: &mut dyn Storage, region: Region) -> Option<BTreeMap<Bytes, Row>> {
    let (mut regions, mut rows) = (vec![region], Vec::new());
    while let Some(region) = regions.pop() {
        storage.start_read(Read::Scan(region.clone()), usize::MAX);
        let (_, result) = storage.poll_read().filter(|(_, result)| result.is_complete)?;
        regions.extend(region.subtract(&result.covered));
        rows.extend(result.rows);
    }
    rows.sort_by_key(|row| row.index);
    Some(rows.into_iter().map(|row| (row.key.clone(), row)).collect())
}

fn find_location(
    state: &ShardState,
    rows: &BTreeMap<Bytes, Row>,
    name: &GroupName,
    sequence: Sequence,
) -> Option<(SegmentIndex, Location)> {
    let keys = extents::get_location_read(name, sequence).get_region().keys;
    rows.range(keys.start..keys.end).find_map(|(_, row)| {
        let (location, _) = extents::decode_location(row).filter(|(location, _)| location.first <= sequence)?;
        state.segments.get_segment(row.index).map(|_| (row.index, location))
    })
}

impl ShardState {
    /// Returns whether a run has passed `row`.
    fn is_row_sealed(&self, row: &Row) -> bool {
        let sealing = &self.header.sealing;
        row.index <= sealing.sealed_index
            || sealing.run.as_ref().is_some_and(|run| row.index <= run.last_index && row.key < run.next_key)
    }
}
