//! The frames that a forwarder receives or gets back from the transport.
#![no_main]

use bytes::Bytes;
use listcast_forward::Forwarder;
use listcast_fuzz::{create_context, get_endpoint, iter_steps};
use listcast_wire::Time;

const CHANNEL_TAG: u8 = 0x7f;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut forwarder, mut context) = (Forwarder::new(CHANNEL_TAG, 0), create_context(Time(0)));
    _ = forwarder.start_trace(&context, &(0..8).map(get_endpoint).collect(), 10);
    for (action, bytes) in iter_steps(input) {
        let (from, frame) = (get_endpoint(action), Bytes::from([&[CHANNEL_TAG], bytes].concat()));
        match action / 8 % 4 {
            0 => forwarder.handle_undelivered(&context, from, [frame]),
            1 => forwarder.handle_unresponsive(&context, from, [frame]),
            _ => _ = forwarder.handle_frame(&context, from, &frame),
        }
        context.now.0 += u64::from(action / 32) * 500_000;
        forwarder.handle_timeout(context.now);
        while forwarder.poll_output().is_some() {}
    }
});
