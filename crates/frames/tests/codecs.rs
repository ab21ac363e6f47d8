//! The documented frames, and decoding of arbitrary input.

use bytes::Bytes;
use listcast_frames::{Command, MessageItem, Reply, ServerItem, binary, json};
use listcast_group::{
    ErrorCode, Event, GapReason, Operation, OperationError, Request, Response, SessionId, SessionTag,
};
use proptest::{prelude::*, test_runner::RngSeed};
use serde_json::{Value, json, value::to_raw_value};

const LOCAL_ID: listcast_wire::PeerId = listcast_wire::PeerId([9; 16]);

fn decode_json(frame: Value) -> Command {
    json::decode_command(&frame.to_string(), LOCAL_ID).unwrap().1
}

fn encode_json(item: ServerItem<json::JsonId>) -> Value {
    serde_json::from_str(&json::encode_server_item(item)).unwrap()
}

fn create_request(operation: Operation) -> Command {
    Request::new("room".parse().unwrap(), operation).into()
}

fn create_config() -> ProptestConfig {
    ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, cases: 2000, ..Default::default() }
}

#[test]
fn ack_is_answered_only_with_an_id() {
    let command = decode_json(json!({"op": "ack", "group": "room", "sequence": 18}));
    assert_eq!(command, Command::Ack { group: "room".parse().unwrap(), sequence: 18, event_id: 0 });
    let command = decode_json(json!({"op": "ack", "id": 0, "group": "room", "sequence": 18}));
    assert_eq!(command, create_request(Operation::Ack { sequence: 18, event_id: 0 }));
}

#[test]
fn unknown_and_misplaced_fields_are_refused_by_name() {
    for name in ["is_open", "takeover"] {
        let frame = json!({"op": "create", "id": 7, "group": "room", name: true});
        let malformed = json::decode_command(&frame.to_string(), LOCAL_ID).unwrap_err();
        assert_eq!((malformed.id.unwrap().get(), malformed.error.code), ("7", ErrorCode::InvalidRequest));
        assert!(malformed.error.message.contains(name), "{}", malformed.error);
    }
}

#[test]
fn borrowed_message_has_the_encoding_of_its_event() {
    let (group, sequence, sender, key, payload) = ("room", 300, Default::default(), Some("key"), &[1, 200][..]);
    let (saved_at_ms, is_deleted) = (Some(1_800_000_000_000), false);
    let event = listcast_group::EventRef::Message { group, sequence, sender, key, payload, saved_at_ms, is_deleted }
        .to_event()
        .unwrap();
    let (item, message) =
        (ServerItem::Event(event), MessageItem { group, sequence, sender, key, payload, saved_at_ms, is_deleted });
    let (mut actual, mut expected) = (Vec::new(), Vec::new());
    binary::encode_message(&message, &mut actual);
    binary::encode_server_item(&item, &mut expected);
    assert_eq!(actual, expected);
}

#[test]
fn borrowed_error_has_the_encoding_of_its_item() {
    let (error, mut actual, mut expected) = (OperationError::refused(ErrorCode::Overloaded, "full"), vec![], vec![]);
    binary::encode_error(300, &error, &mut actual);
    binary::encode_server_item(&ServerItem::Error { id: 300, error }, &mut expected);
    assert_eq!(actual, expected);
}

#[test]
fn only_the_complete_first_attempt_of_a_send_has_a_summary() {
    let send = Operation::Send { payload: vec![7; 200].into(), idempotency_key: Some("key".into()) };
    let cases = [
        (&send, None, true),
        (&send, Some(false), true),
        (&send, Some(true), false),
        (&Operation::Delete, None, false),
    ];
    for (operation, is_retry, has_summary) in cases {
        let (mut request, mut frame) = (Request::new("room".parse().unwrap(), operation.clone()), Vec::new());
        request.session =
            is_retry.map(|is_retry| SessionTag { id: SessionId::default(), counter: 9, floor: 1, is_retry });
        binary::encode_command(300, &request.clone().into(), &mut frame);
        let (heap_bytes, item_bytes) = (operation.get_heap_bytes(), frame.len());
        assert!((0..item_bytes).all(|length| binary::peek_new_send(&frame[..length]).is_none()));
        binary::encode_command(301, &Command::Hello, &mut frame);
        let expected = binary::SendSummary { id: 300, group: request.group, heap_bytes, item_bytes };
        assert_eq!(binary::peek_new_send(&frame), has_summary.then_some(expected));
    }
}

#[test]
fn malformed_page_of_cursors_is_recognized() {
    assert!(json::decode_command(r#"{"cursors":{"":1},"op":"cursors"}"#, LOCAL_ID).unwrap_err().is_cursor_page);
    let mut frame = Vec::new();
    binary::encode_command(0, &Command::Cursors(Vec::new()), &mut frame);
    *frame.last_mut().unwrap() = 1;
    assert!(binary::take_command(&mut &frame[..]).unwrap_err().is_cursor_page);
}

#[test]
fn session_id_of_a_result_is_accepted_in_a_request() {
    let session = SessionId { incarnation: u64::MAX, number: 3 };
    let result = encode_json(ServerItem::Result {
        id: None,
        reply: Reply::Hello { session, cluster_id: String::new(), clock_us: 0 },
    });
    let tag = json!({"id": result["session"], "counter": 7, "floor": 5, "retry": true});
    let command = decode_json(json!({"op": "send", "group": "room", "payload": "", "session": tag, "timeout_ms": 9}));
    let Some(Request { session: Some(tag), timeout, .. }) = command.get_request() else { panic!("got {command:?}") };
    assert_eq!((tag.id, tag.counter, tag.floor, tag.is_retry, timeout.as_millis()), (session, 7, 5, true, 9));
}

#[test]
fn server_items_have_the_documented_fields() {
    let reply = Reply::Response(Response::Sent { sequence: 18 });
    let frame = encode_json(ServerItem::Result { id: to_raw_value(&4).ok(), reply });
    assert_eq!(frame, json!({"type": "result", "id": 4, "sequence": 18}));
    let error = OperationError::unknown(ErrorCode::Unavailable, "text");
    let frame = encode_json(ServerItem::Error { id: to_raw_value("a").ok(), error });
    assert_eq!(
        frame,
        json!({"type": "error", "id": "a", "code": "unavailable", "outcome": "unknown", "message": "text"})
    );
    let group = "room".parse().unwrap();
    let gap = Event::Gap { group, first_sequence: 3, last_sequence: 9, reason: GapReason::Expired };
    let expected =
        json!({"type": "gap", "group": "room", "first_sequence": 3, "last_sequence": 9, "reason": "expired"});
    assert_eq!(encode_json(ServerItem::Event(gap)), expected);
}

#[test]
fn malformed_binary_item_keeps_its_id_and_the_next_item() {
    let mut frame = vec![2, 0, 0, 0, 9, 0x7f];
    binary::encode_command(10, &Command::Hello, &mut frame);
    let mut frame = Bytes::from(frame);
    assert_eq!(binary::take_command(&mut frame).unwrap_err().id, 9);
    assert_eq!(binary::take_command(&mut frame).unwrap(), (10, Command::Hello));
}

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn mutated_frames_never_panic(payload: Vec<u8>, mutations: Vec<(usize, u8)>) {
        let command = create_request(Operation::Send { payload: payload.into(), idempotency_key: Some("key".into()) });
        let mut frame = Vec::new();
        binary::encode_command(1, &command, &mut frame);
        prop_assert_eq!(binary::take_command(&mut &frame[..]).unwrap(), (1, command));

        let mut text = br#"{"op":"send","id":4,"group":"room","payload":"aGk=","cursors":{"a":1}}"#.to_vec();
        for (index, byte) in mutations.into_iter().take(3) {
            for bytes in [&mut frame, &mut text] {
                let length = bytes.len();
                bytes[index % length] = byte;
            }
        }
        let _ = json::decode_command(&String::from_utf8_lossy(&text), LOCAL_ID);
        let _ = binary::take_server_item(&mut &frame[..]);
        let mut frame = Bytes::from(frame);
        while !frame.is_empty() {
            let _ = binary::take_command(&mut frame);
        }
    }
}

#[test]
fn null_is_an_id() {
    let (id, command) =
        json::decode_command(r#"{"op":"ack","id":null,"group":"room","sequence":1}"#, LOCAL_ID).unwrap();
    assert_eq!((id.unwrap().get(), command), ("null", create_request(Operation::Ack { sequence: 1, event_id: 0 })));
    assert_eq!(json::decode_command(r#"{"op":"x","id":null}"#, LOCAL_ID).unwrap_err().id.unwrap().get(), "null");
}

#[test]
fn null_restores_the_default_history() {
    let update = listcast_group::GroupUpdate { history_ms: Some(0), ..Default::default() };
    let command = decode_json(json!({"op": "update", "group": "room", "history_ms": null}));
    assert_eq!(command, create_request(Operation::Update(update)));
}

#[test]
fn self_names_the_local_peer() {
    for (mut frame, field) in
        [(json!({"op": "set_admin", "group": "room", "admin": true}), "peer"), (json!({"op": "groups"}), "member")]
    {
        frame[field] = json!(LOCAL_ID);
        let expected = decode_json(frame.clone());
        frame[field] = json!("self");
        assert_eq!(decode_json(frame), expected);
    }
}

#[test]
fn every_refused_page_of_cursors_is_reported_as_one() {
    let long_id = json!({"op": "cursors", "id": "x".repeat(300), "cursors": {"room": 3}}).to_string();
    for (text, is_cursor_page) in [
        (r#"{"op":"cursors","cursors":{"room":NaN}}"#, true),
        (r#"{"cursors":{"room":3},"op":"cur"#, true),
        (r#"{"op":"\u0063ursors","cursors":{"room":-1}}"#, true),
        (r#"[{"op":"cursors","cursors":{"room":3}}]"#, true),
        (&long_id, true),
        (r#"{"op":"subscribe","cursors":{"room":-1}}"#, false),
        ("{", false),
    ] {
        assert_eq!(json::decode_command(text, LOCAL_ID).unwrap_err().is_cursor_page, is_cursor_page, "{text}");
    }
}
