//! A directory's snapshot with arbitrary changes, and the deltas that follow it.
#![no_main]

use listcast_directory::{Directory, SnapshotDecoder};
use listcast_fuzz::{apply_edit, create_context, iter_steps};
use listcast_wire::{PeerIndex, Time, decode};

/// The checks take time in proportion to the index limit.
const MAX_CHECKED_INDEX_LIMIT: u32 = 2048;

fn check_consistency(directory: &Directory) {
    let peers = Vec::from_iter(directory.iter_peers());
    assert_eq!(peers.len(), directory.peer_count());
    assert!(peers.iter().all(|(index, record)| directory.find_index(&record.peer_id) == Some(*index)));
    assert_eq!(directory.iter_live_successors(PeerIndex(u32::MAX)).count(), directory.live_peer_count());
    assert_eq!(directory.choose_live_peer(0).is_some(), directory.live_peer_count() > 0);
    _ = (directory.get_primary(directory.find_shard(1)), directory.get_replica_floor(), directory.get_position());
    let mut decoder = SnapshotDecoder::new();
    let mut chunks = (0..).map_while(|chunk_index| directory.encode_snapshot_chunk(chunk_index));
    let copy = chunks.find_map(|chunk| decoder.decode_chunk(&chunk).unwrap()).unwrap();
    assert_eq!(Vec::from_iter(copy.iter_peers()), peers);
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut chunk = create_context(Time(0)).directory.encode_snapshot_chunk(0).unwrap().to_vec();
    let (edits, change_lists): (Vec<_>, Vec<_>) = iter_steps(input).partition(|(action, _)| action % 2 == 0);
    // The offset of an edit is one byte, so the action selects the part of the chunk.
    for (action, edit) in edits {
        let mut suffix = chunk.split_off(chunk.len().min(usize::from(action % 8) * 128));
        apply_edit(&mut suffix, edit);
        chunk.append(&mut suffix);
    }
    let Ok(Some(mut directory)) = SnapshotDecoder::new().decode_chunk(&chunk) else { return };
    for changes in change_lists.into_iter().filter_map(|(_, bytes)| decode(bytes).ok()) {
        let deltas = [directory.create_delta(changes)];
        directory.prefetch_deltas(&deltas);
        _ = directory.apply_delta(&deltas[0]);
    }
    if directory.index_limit() <= MAX_CHECKED_INDEX_LIMIT {
        check_consistency(&directory);
    }
});
