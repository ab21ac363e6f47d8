//! The bytes of an MQTT client whose device runs on a real peer, and a password.
#![no_main]

use listcast_fuzz::{harness::Harness, iter_steps};
use listcast_mqtt::{Authenticator, Codec, Connection, Handshake, Policy};
use std::sync::Arc;
use std::time::{Duration, Instant};

const KEY_SET: &[u8] = br#"{"keys": [{"kty": "oct", "k": "MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY"}]}"#;
const MAX_PACKET_BYTES: u32 = 300;

/// Adds the length to the first byte of a packet and its body. With a first byte of 0, `body` is a raw part of the stream.
fn append_packet(codec: &mut Codec, (first_byte, body): (u8, &[u8])) {
    codec.input.extend((first_byte != 0).then_some([first_byte, body.len() as u8]).into_iter().flatten());
    codec.input.extend(body);
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    assert!(Authenticator::parse_key_set(KEY_SET).unwrap().authenticate_client(Some(input), 0).is_err());
    let (mut steps, mut codec) = (iter_steps(input), Codec::new(MAX_PACKET_BYTES));
    let policy = Arc::new(Policy::default());
    steps.next().into_iter().for_each(|step| append_packet(&mut codec, step));
    let handshake = codec
        .decode_packet()
        .transpose()
        .map(|packet| packet.and_then(|packet| Handshake::check_packet(packet, &Authenticator::Anonymous, &policy, 0)));
    let handshake = match handshake {
        None => return,
        Some(Err(refusal)) => return codec.encode_refusal(refusal),
        Some(Ok(handshake)) => handshake,
    };
    let (mut harness, mut now) = (Harness::start_cluster(), Instant::now());
    let Ok(id) = harness.peer.connect_device(harness.now, handshake.options.clone()) else { return };
    let mut connection = Connection::new(codec, handshake, Arc::default(), policy, (now, 0), 0);
    // The client is lost after its last step.
    for step in steps.map(Some).chain([None; 10]) {
        harness.run_for(Duration::from_millis(20));
        while let Some((event_id, event)) =
            (!connection.is_finished()).then(|| harness.peer.poll_device_event()).flatten()
        {
            assert_eq!(event_id, id);
            connection.handle_event(now, event);
        }
        match step {
            Some(step) => append_packet(&mut connection.codec, step),
            None => connection.close(now, None),
        }
        now += Duration::from_secs(1);
        connection.handle_timeout(now);
        connection.decode_input(now);
        connection.codec.output.clear();
        while let Some(command) = connection.poll_command() {
            harness.peer.handle_device_command(harness.now, id, command);
        }
    }
    assert!(connection.is_finished());
    harness.run_for(Duration::from_millis(20));
    harness.peer.check_edge_invariants();
});
