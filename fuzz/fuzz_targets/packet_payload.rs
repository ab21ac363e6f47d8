//! The decrypted part of a packet. A fuzzer cannot pass the authentication, so this target compiles the transport's
//! private modules itself.
#![no_main]
#![allow(dead_code)]

#[path = "../../crates/transport/src/backlog_window.rs"]
mod backlog_window;
#[path = "../../crates/transport/src/cipher.rs"]
mod cipher;
#[path = "../../crates/transport/src/congestion.rs"]
mod congestion;
#[path = "../../crates/transport/src/crypto.rs"]
mod crypto;
#[path = "../../crates/transport/src/delivery_rate.rs"]
mod delivery_rate;
#[path = "../../crates/transport/src/detour.rs"]
mod detour;
#[path = "../../crates/transport/src/fragments.rs"]
mod fragments;
#[path = "../../crates/transport/src/interface.rs"]
mod interface;
#[path = "../../crates/transport/src/loss.rs"]
mod loss;
#[path = "../../crates/transport/src/packet.rs"]
mod packet;
#[path = "../../crates/transport/src/payload.rs"]
mod payload;
#[path = "../../crates/transport/src/receiver.rs"]
mod receiver;
#[path = "../../crates/transport/src/redundancy.rs"]
mod redundancy;
#[path = "../../crates/transport/src/replay.rs"]
mod replay;
#[path = "../../crates/transport/src/route.rs"]
mod route;
#[path = "../../crates/transport/src/send_queue.rs"]
mod send_queue;
#[path = "../../crates/transport/src/sender.rs"]
mod sender;

use interface::QueueFull;
use listcast_wire::{Lane, Time};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut receiver, mut usage) = (receiver::Receiver::new(0), receiver::ReassemblyUsage::default());
    let (mut sender, mut queued_bytes) = (sender::Sender::new(0), 0);
    sender.queue.push_frame(Lane::Data, vec![0; 20_000].into(), &mut queued_bytes).unwrap();
    let (mut now, mut fragments) = (Time(0), fragments::Fragments::new());
    for ((delay, bytes), number) in listcast_fuzz::iter_steps(input).zip(1..) {
        now.0 += 1 << (delay % 24);
        sender.transmit_segment(now, 1000);
        let Some((header, chunks)) = payload::PayloadHeader::decode(bytes) else { continue };
        for chunk in payload::Chunk::decode_all(chunks) {
            fragments.add_chunk(now, (), number ^ u64::from(delay / 64), &chunk);
        }
        if let Some(ack) = header.ack {
            sender.handle_ack(now, ack, Default::default(), &mut queued_bytes);
        }
        if let Some(segment) = header.segment {
            receiver.handle_segment(now, segment, chunks.into(), &mut usage);
            receiver.take_ack(&mut Vec::new());
        }
    }
    receiver.discard_through(u64::MAX, &mut usage);
    sender.take_frames(&mut queued_bytes);
    assert_eq!((usage.bytes, queued_bytes), (0, 0));
});
