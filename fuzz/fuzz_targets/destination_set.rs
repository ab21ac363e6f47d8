//! The Golomb-Rice coded list of a multicast header.
#![no_main]

use listcast_wire::{DestinationSet, decode, encode};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(set) = decode::<DestinationSet>(input) {
        assert!(set.indexes().is_sorted_by(|first, second| first < second));
        assert!(set.indexes().len() <= 8 * input.len());
        assert_eq!(decode::<DestinationSet>(&encode(&set)).unwrap(), set);
    }
});
