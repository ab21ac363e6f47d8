//! Frames of every channel, from an admitted neighbor to a running peer that plays every role.
#![no_main]

use listcast_fuzz::harness::Harness;
use listcast_fuzz::iter_steps;
use std::time::Duration;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut harness = Harness::start_cluster();
    let index = harness.add_neighbor();
    harness.admit_neighbor(index);
    for (action, frame) in iter_steps(input) {
        match action % 8 {
            5 | 6 => harness.send_raft_message(index, frame),
            remainder => harness.send_frame(index, remainder != 7, frame),
        }
    }
    harness.run_for(Duration::from_millis(600));
    harness.peer.get_status();
});
