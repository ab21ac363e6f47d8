//! The encoding of destination sets.

use listcast_wire::{DestinationSet, PeerIndex, RelaySeed, decode, encode};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::SeedableRng;

fn create_set(version: u64, indexes: impl IntoIterator<Item = u32>) -> DestinationSet {
    DestinationSet::new(version, indexes.into_iter().map(PeerIndex).collect())
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 2000, ..ProptestConfig::default() })]

    #[test]
    fn any_set_round_trips(version: u64, relay_seed: u8, shift in 0..32u32, values in vec(any::<u32>(), 0..200)) {
        let set = create_set(version, values.iter().map(|value| value >> shift)).with_relay_seed(RelaySeed::new(relay_seed));
        prop_assert_eq!(decode::<DestinationSet>(&encode(&set)).unwrap(), set);
    }

    #[test]
    fn arbitrary_codes_give_an_error_or_a_bounded_ascending_list(codes in vec(any::<u8>(), 0..100)) {
        if let Ok(set) = decode::<DestinationSet>(&encode(&(1u64, 0u8, &codes))) {
            prop_assert!(set.indexes().len() <= codes.len() * 8);
            prop_assert!(set.indexes().is_sorted_by(|left, right| left < right));
        }
    }
}

#[test]
fn extreme_sets_round_trip() {
    let clustered = (0..1000).chain([u32::MAX]).collect();
    for indexes in [vec![], vec![0], vec![u32::MAX], vec![0, 1], vec![0, u32::MAX], clustered] {
        let set = create_set(7, indexes);
        assert_eq!(decode::<DestinationSet>(&encode(&set)).unwrap(), set);
    }
}

#[test]
fn random_members_of_150_000_peers_encode_near_the_entropy_limit() {
    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    for (member_count, max_bytes) in [(1, 6), (6, 18), (200, 291), (40_000, 17_000)] {
        let indexes = rand::seq::index::sample(&mut random, 150_000, member_count);
        let byte_count = encode(&create_set(1, indexes.iter().map(|index| index as u32))).len();
        assert!(byte_count <= max_bytes, "{member_count} members take {byte_count} bytes");
    }
}
