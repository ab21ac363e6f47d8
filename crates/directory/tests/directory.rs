//! The directory value against a simple model, and its snapshots, sharing and size.

use listcast_directory::{
    Change, ClusterSettings, Delta, DeltaError, Directory, DirectoryCache, DirectoryUpdate, HostId, PeerState, ShardId,
    SnapshotDecoder, SnapshotError,
};
use listcast_wire::{PeerId, PeerIndex};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeMap;
use std::net::SocketAddr;

fn create_peer_id(number: u32) -> PeerId {
    PeerId(u128::from(number).to_be_bytes())
}

fn create_admission(index: u32, number: u32, address: SocketAddr) -> Change {
    Change::Admit {
        index: PeerIndex(index),
        peer_id: create_peer_id(number),
        address,
        site_name: format!("site-{}", number % 3),
        host: HostId(number),
        exchange_key: [number as u8; 32],
        is_storage: number.is_multiple_of(2),
    }
}

fn admit_peer(index: u32) -> Change {
    create_admission(index, index, (index.to_be_bytes(), 7000).into())
}

fn apply_changes(directory: &mut Directory, changes: impl IntoIterator<Item = Change>) -> Delta {
    let delta = directory.create_delta(changes.into_iter().collect());
    directory.apply_delta(&delta).unwrap();
    delta
}

fn create_directory(peer_count: u32, initial_shard_count: u32) -> Directory {
    let mut directory = Directory::new([1; 16], ClusterSettings { initial_shard_count, ..Default::default() });
    apply_changes(&mut directory, (0..peer_count).map(admit_peer));
    directory
}

fn copy_by_snapshot(directory: &Directory) -> Directory {
    let mut decoder = SnapshotDecoder::new();
    let mut chunks = (0..).map_while(|chunk_index| directory.encode_snapshot_chunk(chunk_index));
    chunks.find_map(|chunk| decoder.decode_chunk(&chunk).unwrap()).unwrap()
}

#[test]
fn restart_has_the_effect_of_an_admission_with_the_same_fields() {
    let index = PeerIndex(2);
    let results = [admit_peer(2), Change::Restart { index, exchange_key: [2; 32] }].map(|change| {
        let (mut directory, mut update) = (create_directory(3, 1), DirectoryUpdate::default());
        apply_changes(&mut directory, [Change::Restart { index, exchange_key: [9; 32] }]);
        apply_changes(&mut directory, [Change::SetState { index, state: PeerState::Down }]);
        update.record_delta(&directory.clone(), &apply_changes(&mut directory, [change]));
        apply_changes(&mut directory, [Change::Restart { index: PeerIndex(3), exchange_key: [3; 32] }]);
        (directory.iter_peers().collect::<Vec<_>>(), directory.live_peer_count(), update)
    });
    assert_eq!(results[0], results[1]);
}

#[test]
fn listed_version_outlasts_restarts_and_snapshots_but_no_removal_or_restore() {
    let (mut directory, index) = (create_directory(3, 1), PeerIndex(2));
    let restart = Change::Restart { index, exchange_key: [9; 32] };
    for (changes, expected) in [
        (vec![restart.clone()], 1),
        (vec![admit_peer(2)], 1),
        (vec![Change::Remove { index }, admit_peer(2)], 4),
        (vec![restart.clone()], 4),
        (vec![create_admission(2, 7, ([1; 16], 1).into())], 6),
        (vec![restart], 6),
        (vec![Change::Restore], 8),
    ] {
        apply_changes(&mut directory, changes);
        let endpoint = directory.get_live_endpoint(index).unwrap();
        assert_eq!(directory.find_listed_version(endpoint), Some(expected));
        directory = copy_by_snapshot(&directory);
        assert_eq!(directory.find_listed_version(endpoint), Some(expected));
    }
}

#[test]
fn removed_peers_stay_known_through_snapshots_until_they_age_or_are_decommissioned() {
    let mut directory = create_directory(2500, 1);
    let indexes = (0..2500).map(PeerIndex);
    apply_changes(&mut directory, indexes.flat_map(|index| [Change::RememberPeer { index }, Change::Remove { index }]));
    apply_changes(&mut directory, [Change::Decommission { peer_id: create_peer_id(0) }]);
    for (step_count, number, known_count, expected_version) in [(8, 1, 2499, 1), (1, 2, 1, 7)] {
        apply_changes(&mut directory, vec![Change::AgeRemovedPeers; step_count]);
        directory = copy_by_snapshot(&directory);
        assert_eq!((0..2500).filter(|&number| directory.is_peer_known(&create_peer_id(number))).count(), known_count);
        apply_changes(&mut directory, [admit_peer(number)]);
        let endpoint = directory.get_live_endpoint(PeerIndex(number)).unwrap();
        assert_eq!(directory.find_listed_version(endpoint), Some(expected_version));
    }
}

#[test]
fn random_changes_match_a_model_and_leave_clones_unchanged() {
    let mut random = StdRng::seed_from_u64(1);
    let mut directory = create_directory(0, 1);
    let mut model: BTreeMap<u32, (u32, SocketAddr, u64, PeerState)> = BTreeMap::new();
    let mut checkpoints = Vec::new();
    for step in 0..20_000 {
        let (index, number) = (random.random_range(0..700), random.random_range(0..1500));
        let change = match random.random_range(0..4) {
            0 => {
                model.remove(&index);
                Change::Remove { index: PeerIndex(index) }
            }
            1 => {
                let state = [PeerState::Up, PeerState::Draining, PeerState::Down][number as usize % 3];
                model.entry(index).and_modify(|peer| peer.3 = state);
                Change::SetState { index: PeerIndex(index), state }
            }
            kind => {
                let ipv4_address = SocketAddr::from((random.random::<[u8; 4]>(), random.random()));
                let address = if kind == 2 { ipv4_address } else { (random.random::<[u8; 16]>(), 1).into() };
                model.retain(|_, peer| peer.0 != number);
                model.insert(index, (number, address, directory.version() + 1, PeerState::Up));
                create_admission(index, number, address)
            }
        };
        apply_changes(&mut directory, [change]);
        if step % 500 == 0 {
            checkpoints.extend([directory.clone(), copy_by_snapshot(&directory)].map(|copy| (copy, model.clone())));
        }
    }
    for (directory, model) in checkpoints {
        let peers = directory.iter_peers();
        let peers = peers.map(|(index, peer)| (index.0, (peer.host.0, peer.address, peer.incarnation, peer.state)));
        assert_eq!(peers.collect::<BTreeMap<_, _>>(), model);
        assert_eq!(directory.peer_count(), model.len());
        assert_eq!(directory.live_peer_count(), model.values().filter(|peer| peer.3 != PeerState::Down).count());
        let indexes: BTreeMap<_, _> = model.iter().map(|(&index, peer)| (peer.0, PeerIndex(index))).collect();
        assert!((0..1500).all(|number| directory.find_index(&create_peer_id(number)) == indexes.get(&number).copied()));
    }
}

#[test]
fn size_is_proportional_to_the_cluster() {
    assert!(create_directory(3, 8).get_heap_bytes() < 1024);
    let directory = create_directory(150_000, 65_536);
    assert!(directory.get_heap_bytes() < 11_400_000, "{} bytes", directory.get_heap_bytes());
    let copy = copy_by_snapshot(&directory);
    assert!(copy.iter_peers().eq(directory.iter_peers()) && copy.iter_shards().eq(directory.iter_shards()));
}

#[test]
fn a_refused_delta_changes_nothing() {
    let mut directory = create_directory(2, 1);
    let changes = vec![admit_peer(2), admit_peer(Directory::MAX_PEER_COUNT)];
    let error = directory.apply_delta(&directory.create_delta(changes));
    assert_eq!(error, Err(DeltaError::IndexOutOfRange(Directory::MAX_PEER_COUNT)));
    let error = directory.apply_delta(&Delta { version: 3, ..directory.create_delta(vec![admit_peer(2)]) });
    assert_eq!(error, Err(DeltaError::UnexpectedVersion { expected: 2, actual: 3 }));
    assert_eq!((directory.version(), directory.peer_count()), (1, 2));
}

#[test]
fn every_hash_has_one_shard_and_halves_inherit_the_primary() {
    let mut random = StdRng::seed_from_u64(1);
    let mut directory = create_directory(2, 5);
    for _ in 0..200 {
        let hash = random.random::<u64>() >> random.random_range(0..20);
        let shard = directory.find_shard(hash);
        apply_changes(
            &mut directory,
            [Change::SetPrimary { shard, primary: Some(PeerIndex(1)) }, Change::Split { shard }],
        );
        let owners = directory.iter_shards().map(|(shard, _)| shard).filter(|shard| shard.contains_hash(hash));
        assert_eq!(owners.collect::<Vec<_>>(), [directory.find_shard(hash)]);
        assert_eq!(directory.get_primary(directory.find_shard(hash)), directory.get_live_endpoint(PeerIndex(1)));
    }
    assert_eq!(directory.shard_count(), directory.iter_shards().count());
    apply_changes(&mut directory, [Change::SetState { index: PeerIndex(1), state: PeerState::Down }]);
    assert_eq!(directory.get_primary(directory.find_shard(0)), None);
}

#[test]
fn ring_neighbors_and_random_choices_are_live() {
    let mut directory = create_directory(1000, 1);
    let down_indexes = (0..1000).filter(|index| ![5, 500, 900].contains(index)).map(PeerIndex);
    apply_changes(&mut directory, down_indexes.map(|index| Change::SetState { index, state: PeerState::Down }));
    let successors: Vec<_> = directory.iter_live_successors(PeerIndex(500)).map(|endpoint| endpoint.index.0).collect();
    assert_eq!(successors, [900, 5]);
    let mut counts = BTreeMap::<_, u32>::new();
    (0..900).for_each(|random_value| {
        *counts.entry(directory.choose_live_peer(random_value).unwrap().index.0).or_default() += 1
    });
    assert!(counts.keys().eq(&[5, 500, 900]) && counts.values().all(|&count| count > 250), "{counts:?}");
    assert_eq!(create_directory(0, 1).choose_live_peer(1), None);
}

#[test]
fn an_update_lists_restarts_revocations_and_splits() {
    let before = create_directory(3, 1);
    let mut after = before.clone();
    let revocation = Change::Revoke { peer_id: create_peer_id(2) };
    let delta =
        apply_changes(&mut after, [admit_peer(1), admit_peer(3), revocation, Change::Split { shard: ShardId::ROOT }]);
    let mut update = DirectoryUpdate::default();
    update.record_delta(&before, &delta);
    assert_eq!(update.arrived, [1, 3].map(PeerIndex));
    assert_eq!(update.departed, [1, 2].map(PeerIndex));
    assert_eq!(update.shards, ShardId::ROOT.get_children().unwrap());
    let copy: Directory = listcast_wire::decode(&listcast_wire::encode(&after)).unwrap();
    assert!(copy.is_revoked(&create_peer_id(2)) && copy.find_index(&create_peer_id(2)).is_none());
}

#[test]
fn directories_with_one_cache_share_equal_versions_only() {
    let cache = DirectoryCache::new(4);
    let mut leader = create_directory(10, 1);
    leader.attach_cache(&cache);
    let (mut follower, mut diverged) = (leader.clone(), leader.clone());
    let deltas: Vec<_> = (10..20).map(|index| apply_changes(&mut leader, [admit_peer(index)])).collect();
    deltas.iter().for_each(|delta| _ = follower.apply_delta(delta).unwrap());
    let mut joiner = copy_by_snapshot(&leader);
    joiner.attach_cache(&cache);
    assert!(follower.shares_contents(&leader) && joiner.shares_contents(&leader));
    apply_changes(&mut diverged, []);
    deltas[1..].iter().for_each(|delta| _ = diverged.apply_changes(delta.changes.clone()).unwrap());
    assert_eq!(diverged.peer_count(), leader.peer_count() - 1);
}

#[test]
fn snapshot_chunks_out_of_order_or_of_another_version_are_refused() {
    let mut directory = create_directory(600, 1);
    let [first_chunk, second_chunk] = [0, 1].map(|chunk_index| directory.encode_snapshot_chunk(chunk_index).unwrap());
    apply_changes(&mut directory, []);
    let mut decoder = SnapshotDecoder::new();
    assert!(matches!(decoder.decode_chunk(&second_chunk), Err(SnapshotError::UnexpectedChunk { .. })));
    assert!(decoder.decode_chunk(&first_chunk).unwrap().is_none());
    let result = decoder.decode_chunk(&directory.encode_snapshot_chunk(1).unwrap());
    assert!(matches!(result, Err(SnapshotError::MixedVersions)));
    assert_eq!(decoder.decode_chunk(&second_chunk).unwrap().unwrap().peer_count(), 600);
}

#[test]
fn damaged_snapshots_cause_no_panic() {
    let mut random = StdRng::seed_from_u64(1);
    let chunk = create_directory(3, 4).encode_snapshot_chunk(0).unwrap();
    for _ in 0..20_000 {
        let mut damaged_chunk = chunk.to_vec();
        (0..2).for_each(|_| damaged_chunk[random.random_range(0..chunk.len())] = random.random());
        if let Ok(Some(mut directory)) = SnapshotDecoder::new().decode_chunk(&damaged_chunk) {
            apply_changes(&mut directory, [admit_peer(1), Change::Remove { index: PeerIndex(0) }]);
            directory.get_primary(directory.find_shard(random.random()));
        }
    }
}
