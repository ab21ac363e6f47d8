//! The messages of primaries, the multicasts and the application's calls, in any order at one member.
#![no_main]

use listcast_fuzz::{create_context, get_endpoint, iter_steps};
use listcast_group::SubscriberId;
use listcast_member::{AckSource, Member};
use listcast_wire::{Time, decode};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut member, mut context) = (Member::new(0), create_context(Time(0)));
    let (subscriber, mut events) = (SubscriberId(1), Vec::new());
    member.subscribe(subscriber, "", Vec::new());
    // Tokens are unique, as those of a peer are.
    for ((action, bytes), token) in iter_steps(input).zip(0..) {
        _ = match action % 8 {
            0 => decode(bytes).map(|broadcast| _ = member.handle_broadcast(&context, broadcast, &mut events)),
            1 => decode(bytes).map(|request| member.submit_request(&context, token, request)),
            2 => decode(bytes).map(|(cursors, prefix)| member.subscribe(subscriber, prefix, cursors)),
            3 => decode(bytes).map(|(group, sequence, id, token_id)| {
                member.ack(&context, AckSource { subscriber, token_id }, group, sequence, id)
            }),
            4 => decode(bytes).map(|timeout| member.flush_acks(&context, token, timeout, None)),
            _ => decode(bytes).map(|message| member.handle_shard_message(&context, get_endpoint(1), message)),
        };
        context.now.0 += u64::from(action / 8) * 100_000;
        member.flush(&context, &mut events);
        while member.poll_output().is_some() {}
    }
});
