//! Reads the copies and rows of release 0.1.0.

use super::format::*;
use super::replay::OldCopy;
use listcast_directory::ShardId;
use listcast_group::GroupName;
use listcast_storage::{StorageError, Version1Storage};
use serde::Deserialize;
use std::collections::BTreeMap;

pub(super) fn create_error(cause: impl ToString) -> StorageError {
    StorageError(cause.to_string())
}

/// Decodes a value from the start of `bytes`, and advances `bytes` past it.
pub(super) fn take_value<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, StorageError> {
    listcast_wire::take_decoded(bytes).map_err(create_error)
}

fn create_key(table: u8, copy_id: u64, hash: u64, suffix: &[u8]) -> Vec<u8> {
    [&[table][..], &copy_id.to_be_bytes(), &hash.to_be_bytes(), suffix].concat()
}

/// Returns the copies at the end of the log.
pub(super) fn load_copies(source: &dyn Version1Storage) -> Result<Vec<OldCopy>, StorageError> {
    let mut copies = Vec::new();
    source.visit_rows(&[HEADER_TABLE], &[HEADER_TABLE + 1], &mut |_, mut value| match take_value(&mut value)? {
        Header::V1(_) => Err(create_error("the rows have format version 1; start release 0.1.0 once to convert them")),
        Header::V2(summary, _) => load_copy(source, summary).map(|copy| copies.extend(copy)),
    })?;
    for record in source.get_records() {
        let LogRecord { copy_id, shard, mut entry } = take_value(&mut &record[..])?;
        let shard = ShardId::try_from(shard).map_err(create_error)?;
        while let Some(parent) = copies.iter_mut().find(|copy| copy.shard != shard && copy.shard.contains_shard(shard))
            && let Some(children) = parent.shard.get_children()
        {
            let high = parent.split_off(children);
            copies.push(high);
        }
        // A record of another copy belongs to one that was installed, but whose checkpoint did not complete.
        if let Some(copy) = copies.iter_mut().find(|copy| (copy.shard, copy.summary.copy_id) == (shard, copy_id)) {
            copy.apply_entry(take_value(&mut entry)?);
        }
    }
    Ok(copies)
}

/// Returns `None` for a copy that the release had recorded as incomplete, and so counted as absent.
fn load_copy(source: &dyn Version1Storage, summary: CopySummary) -> Result<Option<OldCopy>, StorageError> {
    let (shard, mut groups) = (ShardId::try_from(summary.shard).map_err(create_error)?, BTreeMap::new());
    let get_key = |suffix: u8| create_key(GROUP_LOG_TABLE, summary.copy_id, *shard.get_hash_range().start(), &[suffix]);
    source.visit_rows(&get_key(0), &get_key(1), &mut |_, mut chunk| {
        while !chunk.is_empty() {
            let (name, group): (&str, Option<Group>) = take_value(&mut chunk)?;
            let name: GroupName = name.parse().map_err(create_error)?;
            // The last record of a name counts. Records from before a split may belong to the other half.
            match group.filter(|_| shard.contains_hash(name.get_hash())) {
                Some(group) => groups.insert(name, group),
                None => groups.remove(&name),
            };
        }
        Ok(())
    })?;
    let (is_complete, stored_generation) = (groups.len() == summary.group_count, summary.key_generation);
    Ok(is_complete.then_some(OldCopy { shard, summary, stored_generation, groups, logged_rows: BTreeMap::new() }))
}

/// Passes the name, the key's suffix and the value of each row of `copy` in `table` to `visit`, in key order.
pub(super) fn visit_table(
    source: &dyn Version1Storage,
    copy: &OldCopy,
    table: u8,
    mut visit: impl FnMut(GroupName, &[u8], &[u8]) -> Result<(), StorageError>,
) -> Result<(), StorageError> {
    let ((first_hash, last_hash), copy_id) = (copy.shard.get_hash_range().into_inner(), copy.summary.copy_id);
    let (first_key, last_key) =
        (create_key(table, copy_id, first_hash, &[]), create_key(table, copy_id, last_hash, &[0xff; 2]));
    source.visit_rows(&first_key, &last_key, &mut |key, value| {
        let parts = key.get(first_key.len()..).and_then(<[u8]>::split_first);
        let (name, suffix) = (parts.and_then(|(&length, rest)| rest.split_at_checked(length.into())))
            .ok_or_else(|| create_error("a row's key is malformed"))?;
        visit(str::from_utf8(name).map_err(create_error)?.parse().map_err(create_error)?, suffix, value)
    })
}
