//! Reads a controller's log of format 1, which release 0.1.0 wrote.

mod convert;
mod types;

use crate::state::State;
use listcast_consensus::{ConsensusError, ImportedLog};
use listcast_wire::{PeerId, decode};
use std::collections::BTreeSet;
use types::{Batch, Image, MemberChange, RaftMember, Record};

/// Returns `None` if the disk has no log, or one that release 0.1.0 counted as empty.
pub(crate) fn import_log(checkpoint: &[u8], records: &[Vec<u8>]) -> Result<Option<ImportedLog<State>>, ConsensusError> {
    let (image, catch_up_term) = replay_records(checkpoint, records)?;
    let last_entry = image.tail.entries.last().map(|entry| (entry.term, entry.index));
    let (last_term, last_index) = last_entry.unwrap_or((image.applied_term, image.applied_index));
    let Some(snapshot) = image.state.filter(|_| last_term >= catch_up_term) else { return Ok(None) };
    let (mut state, mut members) = convert::decode_state(&snapshot)?;
    let mut committed_voters = list_voters(&members);
    for entry in image.tail.entries.iter().filter(|entry| !entry.payload.is_empty()) {
        let mut batch: Batch = decode(&entry.payload)?;
        // A sole voter commits what it stores.
        let is_sole_voter = members.iter().all(|member| member.is_voter == (member.raft_id == image.raft_id));
        match batch.member_change.take() {
            Some(MemberChange::AddLearner { raft_id, peer_id, .. }) => {
                members.push(RaftMember { raft_id, peer_id, is_voter: false })
            }
            Some(MemberChange::Promote(raft_id)) => {
                members.iter_mut().for_each(|member| member.is_voter |= member.raft_id == raft_id);
            }
            Some(MemberChange::Remove(raft_id)) => members.retain(|member| member.raft_id != raft_id),
            None => {}
        }
        if entry.index <= image.tail.commit || is_sole_voter {
            committed_voters = list_voters(&members);
        }
        convert::apply_batch(&mut state, batch)?;
    }
    let (final_id, last_voters) = (state.directory.cluster_id(), list_voters(&members));
    // An image of a founder that has served nothing must get a new `cluster_id` at each start.
    if last_voters.len() > 1 || state.directory.settings().get_min_replica_count() == 1 {
        state.directory.add_imported_generation();
    }
    Ok(Some(ImportedLog { state, last_term, last_index, committed_voters, last_voters, final_id }))
}

fn list_voters(members: &[RaftMember]) -> BTreeSet<PeerId> {
    members.iter().filter(|member| member.is_voter).map(|member| PeerId(member.peer_id)).collect()
}

fn decode_versioned<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, ConsensusError> {
    Ok(decode::<(u8, T)>(bytes)?.1)
}

/// Returns the last image with all later entries in its tail, and the term of which it needs an entry to be complete.
/// A snapshot that replaced an empty log may lack uncommitted entries that the erased disk had acknowledged.
fn replay_records(checkpoint: &[u8], records: &[Vec<u8>]) -> Result<(Image, u64), ConsensusError> {
    let mut image: Image = if checkpoint.is_empty() { Image::default() } else { decode_versioned(checkpoint)? };
    let (mut image_bytes, mut catch_up_term) = (Vec::new(), 0);
    for record in records {
        match decode_versioned(record)? {
            Record::Update(update) => {
                if let Some(first) = update.entries.first() {
                    let kept_count = image.tail.entries.partition_point(|entry| entry.index < first.index);
                    image.tail.entries.truncate(kept_count);
                }
                image.tail.entries.extend(update.entries);
                image.tail.commit = update.commit;
            }
            Record::ImageChunk { is_first, is_last, bytes } => {
                if is_first {
                    image_bytes.clear();
                }
                image_bytes.extend_from_slice(&bytes);
                if is_last {
                    let previous = std::mem::replace(&mut image, decode_versioned(&image_bytes)?);
                    let last_term = previous.tail.entries.last().map_or(previous.applied_term, |entry| entry.term);
                    if previous.state.is_none() || last_term < catch_up_term {
                        catch_up_term = image.tail.term;
                    }
                }
            }
        }
    }
    Ok((image, catch_up_term))
}
