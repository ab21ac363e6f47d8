//! A connection offers more sends than its shard takes.

use crate::harness::{Node, SECOND};
use listcast_auth::Role;
use listcast_connection::Protocol;
use listcast_frames::{Reply, ServerItem, binary};
use listcast_group::{ErrorCode, Operation, Outcome, Request, Response, SessionTag};
use std::collections::BTreeMap;
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Data, OpCode};

#[test]
fn each_send_is_saved_in_order_or_refused_and_no_retry_is_refused() {
    const SENDS_PER_STEP: u64 = 25;
    const STEP_COUNT: u64 = 400;
    let mut node = Node::start();
    node.create_group("room", 0);
    let (client, session_id) =
        (node.connect_with(Protocol::Binary, Role::Application), node.peer.create_session(node.now).unwrap());
    let is_retry = |id: u64| id.is_multiple_of(101);
    for step in 0..STEP_COUNT {
        let mut frame = Vec::new();
        for id in step * SENDS_PER_STEP + 1..=(step + 1) * SENDS_PER_STEP {
            let operation = Operation::Send { payload: vec![0; 4000].into(), idempotency_key: None };
            let mut request = Request::new("room".parse().unwrap(), operation);
            request.session = Some(SessionTag { id: session_id, counter: id, floor: 1, is_retry: is_retry(id) });
            binary::encode_command(id, &request.into(), &mut frame);
        }
        client.write_frame(Frame::message(frame, OpCode::Data(Data::Binary), true));
        node.is_disk_stalled = step % 16 != 0;
        node.run_step();
    }
    node.is_disk_stalled = false;
    node.run_for(SECOND);

    let (mut sequences, frames) = (BTreeMap::new(), client.take_frames());
    for (_, frame) in frames.iter().filter(|(opcode, _)| matches!(opcode, OpCode::Data(_))) {
        let mut frame = &frame[..];
        while !frame.is_empty() {
            let (id, sequence) = match binary::take_server_item(&mut frame).unwrap() {
                ServerItem::Result { id, reply: Reply::Response(Response::Sent { sequence }) } => (id, Some(sequence)),
                ServerItem::Error { id, error } => {
                    assert_eq!((error.code, error.outcome), (ErrorCode::Overloaded, Outcome::Refused));
                    assert!(!is_retry(id), "the retry {id} was refused");
                    (id, None)
                }
                item => panic!("unexpected item {item:?}"),
            };
            assert!(sequences.insert(id, sequence).is_none(), "the send {id} was answered twice");
        }
    }
    let saved_count = sequences.values().flatten().count() as u64;
    assert!(sequences.keys().copied().eq(1..=STEP_COUNT * SENDS_PER_STEP));
    assert!(sequences.values().flatten().copied().eq(1..=saved_count));
    assert!((1000..STEP_COUNT * SENDS_PER_STEP * 3 / 4).contains(&saved_count), "{saved_count} sends were saved");
}
