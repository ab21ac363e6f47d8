//! Prints the CPU time of directory and forwarding operations at 150,000 peers and 65,536 shards. Run with `--release`.

use bytes::Bytes;
use listcast_directory::{Change, ClusterSettings, Context, Directory, HostId, SnapshotDecoder};
use listcast_forward::Forwarder;
use listcast_wire::{DestinationSet, Lane, PeerId, PeerIndex, Time, decode, encode};
use std::hint::black_box;
use std::time::Instant;

const PEER_COUNT: u32 = 150_000;

fn create_peer_id(index: u32) -> PeerId {
    PeerId(u128::from(index).to_le_bytes())
}

fn create_admission(index: u32) -> Change {
    Change::Admit {
        index: PeerIndex(index),
        peer_id: create_peer_id(index),
        address: (index.to_be_bytes(), 7000).into(),
        site_name: (index % 3).to_string(),
        host: HostId(index),
        exchange_key: [1; 32],
        is_storage: true,
    }
}

fn hash_number(number: u32) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes())
}

fn choose_index(number: u32) -> u32 {
    (hash_number(number) % u64::from(PEER_COUNT)) as u32
}

fn print_cost<T>(name: &str, iteration_count: u32, mut operation: impl FnMut(u32) -> T) {
    let start_time = Instant::now();
    (0..iteration_count).for_each(|iteration| drop(black_box(operation(iteration))));
    println!("{name}: {:?}", start_time.elapsed() / iteration_count);
}

fn readmit_peer(directory: &mut Directory, number: u32) {
    let delta = directory.create_delta(vec![create_admission(choose_index(number))]);
    directory.apply_delta(&delta).expect("the delta follows the directory's version");
}

fn measure_directory(directory: &mut Directory) {
    println!("directory: {} bytes", directory.get_heap_bytes());
    print_cost("get_live_endpoint", 5_000_000, |number| directory.get_live_endpoint(PeerIndex(choose_index(number))));
    print_cost("find_live_endpoint", 5_000_000, |number| {
        directory.find_live_endpoint(&create_peer_id(choose_index(number)))
    });
    print_cost("find_shard", 5_000_000, |number| directory.find_shard(hash_number(number)));
    print_cost("apply_delta, in place", 100_000, |number| readmit_peer(directory, number));
    print_cost("apply_delta, shared", 2000, |number| readmit_peer(&mut directory.clone(), number));
    print_cost("encode and decode a snapshot", 5, |_| {
        let mut decoder = SnapshotDecoder::new();
        let mut chunks = (0..).map_while(|chunk_index| directory.encode_snapshot_chunk(chunk_index));
        chunks.find_map(|chunk| decoder.decode_chunk(&chunk).expect("the chunks are valid"))
    });
}

fn measure_forwarder(directory: &Directory) {
    let local = directory.get_live_endpoint(PeerIndex(0)).expect("every peer is live");
    let context = Context {
        now: Time(0),
        directory,
        local,
        local_id: create_peer_id(0),
        network: &listcast_directory::NetworkConditions::UNMEASURED,
    };
    let mut forwarder = Forwarder::new(0, 1);
    print_cost("send_to_all", 20, |_| {
        forwarder.send_to_all(&context, Lane::Control, vec![0; 5000].into());
        std::iter::from_fn(|| forwarder.poll_output()).count()
    });
    let mut random = <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(1);
    for (member_count, body_length, iteration_count) in [(1, 200, 500_000), (6, 200, 500_000), (40_000, 4096, 200)] {
        let indexes = rand::seq::index::sample(&mut random, PEER_COUNT as usize, member_count);
        let destinations =
            DestinationSet::new(directory.version(), indexes.iter().map(|index| PeerIndex(index as u32)).collect());
        let (encoding, body) = (encode(&destinations), Bytes::from(vec![0; body_length]));
        println!("{member_count} members: {} bytes", encoding.len());
        print_cost("  encode", iteration_count, |_| encode(&destinations));
        print_cost("  decode", iteration_count, |_| decode::<DestinationSet>(&encoding));
        print_cost("  send_multicast", iteration_count, |_| {
            forwarder.send_multicast(&context, &destinations, Lane::Data, &body);
            std::iter::from_fn(|| forwarder.poll_output()).count()
        });
    }
}

fn main() {
    let mut directory = Directory::new([0; 16], ClusterSettings { initial_shard_count: 65_536, ..Default::default() });
    let changes = (0..PEER_COUNT).map(create_admission).collect();
    directory.apply_changes(changes).expect("the peer count is within the directory's limit");
    measure_directory(&mut directory);
    measure_forwarder(&directory);
}
