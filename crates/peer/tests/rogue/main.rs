//! What a neighbor that has the cluster secret can do with frames of its own making.

mod harness;

use harness::{Harness, create_peer_options, get_group_name};
use listcast_forward::Envelope;
use listcast_group::delivery::{Fetch, Report};
use listcast_group::protocol::{Call, ToMember, ToShard};
use listcast_group::{ErrorCode, Event, Operation, Position, Response};
use listcast_peer::Peer;
use listcast_storage::{CrashOutcome, MemoryDisk, MemoryStorage};
use listcast_wire::{PeerId, decode, encode};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use std::time::Duration;

const TO_SHARD_TAG: u8 = 4;
const TO_MEMBER_TAG: u8 = 5;
const MERGED_REPORTS_TAG: u8 = 8;
const FORWARD_TAG: u8 = 0x7f;

/// Sends `message` from neighbor `index`, and returns the last answer.
fn ask_shard(harness: &mut Harness, index: usize, is_admitted: bool, message: ToShard) -> Option<ToMember> {
    harness.neighbors[index].frames.clear();
    harness.send_frame(index, is_admitted, &encode(&(TO_SHARD_TAG, message)));
    harness.run_for(Duration::from_millis(20));
    let mut frames = harness.neighbors[index].frames.iter().rev();
    frames.find_map(|frame| decode(frame.strip_prefix(&[TO_MEMBER_TAG])?).ok())
}

fn create_call(counter: u64, operation: Operation) -> ToShard {
    ToShard::Call(Call {
        counter,
        previous: None,
        floor: counter,
        session: None,
        is_operator: false,
        token_id: None,
        removal_version: 0,
        group: get_group_name(),
        operation,
    })
}

fn create_send() -> Operation {
    Operation::Send { payload: "second".into(), idempotency_key: None }
}

fn list_senders(harness: &mut Harness) -> Vec<PeerId> {
    let get_sender = |event| if let Event::Message { sender, .. } = event { Some(sender) } else { None };
    harness.events.drain(..).filter_map(get_sender).collect()
}

#[test]
fn peer_outside_a_group_can_neither_send_read_acknowledge_nor_change_its_membership() {
    let mut harness = Harness::start_cluster();
    let index = harness.add_neighbor();
    harness.admit_neighbor(index);
    let (admin, rogue) = (harness.peer.peer_id(), harness.neighbors[index].transport.peer_id());
    let list_members = Operation::ListMembers { after: None, limit: 10 };
    let members = harness.run_operation(list_members.clone());
    let attempts = [
        (create_send(), ErrorCode::NotMember),
        (Operation::Ack { sequence: 1, event_id: 0 }, ErrorCode::NotMember),
        (Operation::Join { peer: None }, ErrorCode::Forbidden),
        (Operation::Leave { peer: Some(admin) }, ErrorCode::Forbidden),
        (Operation::SetAdmin { peer: rogue, is_admin: true }, ErrorCode::Forbidden),
        (Operation::Delete, ErrorCode::Forbidden),
    ];
    for ((operation, code), counter) in attempts.into_iter().zip(1..) {
        let answer = ask_shard(&mut harness, index, true, create_call(counter, operation));
        let Some(ToMember::Reply { counter: answered, result: Err(refusal), fan_out: None, .. }) = answer else {
            panic!("unexpected answer {answer:?}")
        };
        assert_eq!((answered, refusal.into_error(&get_group_name()).code), (counter, code));
    }
    let report = Report {
        group: get_group_name(),
        acknowledged: Position::from_sequence(1),
        received: None,
        idle_millis: Some(0),
        is_ignored: false,
        wait_millis: None,
        declines_multicasts: false,
        status_index: 0,
        awaited_sequence: 0,
    };
    ask_shard(&mut harness, index, true, ToShard::Reports(vec![report.clone()]));
    let fetch = ToShard::Fetches(vec![Fetch {
        id: 1,
        report,
        after: 0,
        through: 1,
        max_bytes: 1000,
        needs_commit: true,
        is_backlog: false,
        missing_ranges: Vec::new(),
    }]);
    let answer = ask_shard(&mut harness, index, true, fetch);
    assert!(matches!(&answer, Some(ToMember::Answers(answers)) if answers[0].batch.messages.is_empty()), "{answer:?}");
    assert_eq!(harness.run_operation(list_members), members);
}

#[test]
fn relay_can_neither_forge_nor_alter_a_report() {
    let mut harness = Harness::start_cluster();
    let (member, relay) = (harness.add_neighbor(), harness.add_neighbor());
    let [member_endpoint, _] = [member, relay].map(|index| harness.admit_neighbor(index));
    let member_id = harness.neighbors[member].transport.peer_id();
    harness.run_operation(Operation::Join { peer: Some(member_id) }).unwrap();
    harness.run_operation(create_send()).unwrap();
    let encode_report = |sequence| {
        encode(&vec![Report {
            group: get_group_name(),
            acknowledged: Position::from_sequence(sequence),
            received: None,
            idle_millis: Some(0),
            is_ignored: false,
            wait_millis: None,
            declines_multicasts: false,
            status_index: 0,
            awaited_sequence: 0,
        }])
    };
    for (author, authenticated_sequence, expected_cursor) in [(relay, 2, 1), (member, 1, 1), (member, 2, 2)] {
        let directory = harness.peer.get_directory().unwrap();
        let primary = directory.find_live_endpoint(&harness.peer.peer_id()).unwrap();
        let mac = harness.neighbors[author].transport.compute_pair_mac(
            directory,
            primary,
            &encode_report(authenticated_sequence),
        );
        let envelope = Envelope { peer: member_endpoint, payload: encode_report(2), mac: mac.unwrap() };
        harness.send_frame(relay, true, &encode(&(MERGED_REPORTS_TAG, vec![envelope])));
        harness.run_for(Duration::from_millis(700));
        let Ok(Response::Members(page)) = harness.run_operation(Operation::ListMembers { after: None, limit: 10 })
        else {
            panic!("expected a page of members")
        };
        assert_eq!(page.members.iter().find(|next| next.peer_id == member_id).unwrap().cursor, expected_cursor);
    }
}

#[test]
fn peer_cannot_call_under_the_endpoint_of_a_member_or_without_admission() {
    let mut harness = Harness::start_cluster();
    let (member, rogue) = (harness.add_neighbor(), harness.add_neighbor());
    let member_endpoint = harness.admit_neighbor(member);
    let member_id = harness.neighbors[member].transport.peer_id();
    harness.run_operation(Operation::Join { peer: Some(member_id) }).unwrap();
    harness.admit_neighbor(rogue);
    harness.neighbors[rogue].transport.set_local_endpoint(member_endpoint);
    for is_admitted in [true, false] {
        for (operation, counter) in [create_send(), Operation::Leave { peer: None }].into_iter().zip(1..) {
            assert_eq!(ask_shard(&mut harness, rogue, is_admitted, create_call(counter, operation)), None);
        }
    }
    let answer = ask_shard(&mut harness, member, true, create_call(1, create_send()));
    assert!(matches!(answer, Some(ToMember::Reply { result: Ok(Response::Sent { sequence: 2 }), .. })), "{answer:?}");
    harness.run_for(Duration::from_secs(3));
    assert_eq!(list_senders(&mut harness), [harness.peer.peer_id(), member_id]);
}

#[test]
fn arbitrary_frames_cause_no_panic_and_no_busy_loop() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    for _ in 0..100 {
        let mut harness = Harness::start_cluster();
        let index = harness.add_neighbor();
        harness.admit_neighbor(index);
        for _ in 0..100 {
            // Small bytes are valid variant indexes, lengths and counters.
            let mut frame: Vec<u8> = (0..60).map(|_| random.random::<u8>() >> random.random_range(5..8)).collect();
            frame[0] = if frame[0] == 7 { FORWARD_TAG } else { random.random_range(0..7) };
            frame[random.random_range(1..60)] = random.random();
            harness.send_frame(index, random.random_bool(0.8), &frame);
        }
        harness.run_for(Duration::from_secs(2));
        // Whatever the peer has stored, its next start may fail but must not panic.
        let open_storage = |disk: MemoryDisk| Box::new(MemoryStorage::open(disk.capture_image(CrashOutcome::KEEP_ALL)));
        let [shard_storage, controller_storage] = harness.disks.map(open_storage);
        _ = Peer::new(harness.now, create_peer_options(), shard_storage, controller_storage);
    }
}

#[test]
fn arbitrary_raft_messages_cause_no_panic() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    for _ in 0..200 {
        let mut harness = Harness::start_cluster();
        let index = harness.add_neighbor();
        harness.admit_neighbor(index);
        for _ in 0..50 {
            let [term, commit, commit_term, log_term, previous_index, entry_term, hint] =
                std::array::from_fn(|_| random.random_range(0..32u64) >> random.random_range(0..5));
            let create_entry = |offset| (entry_term, previous_index + offset, random.random_bool(0.2), "");
            let entries: Vec<_> = (1..hint % 4).map(create_entry).collect();
            let (from, message_type, is_rejection) = (2u8, random.random_range(0..10u8), random.random_bool(0.3));
            let (generation, to, snapshot_chunk) = ((0u8, 0u8), 1u8, None::<u8>);
            let prefix = (generation, to, from, snapshot_chunk, message_type);
            let fields = (prefix, term, commit, commit_term, log_term, previous_index, entries, is_rejection, hint);
            harness.send_raft_message(index, &encode(&fields));
        }
        assert_eq!(harness.peer.get_status().counters["peer_malformed_frame_count"], 0);
        harness.run_for(Duration::from_secs(2));
    }
}

#[test]
fn repeated_call_is_not_executed_while_its_reply_is_unacknowledged() {
    let mut harness = Harness::start_cluster();
    let index = harness.add_neighbor();
    harness.admit_neighbor(index);
    harness.run_operation(Operation::Join { peer: Some(harness.neighbors[index].transport.peer_id()) }).unwrap();
    // A checkpoint moves these messages to rows, so each execution of the call reads the disk.
    harness.disks[0].set_size_shift(12);
    for _ in 0..100 {
        harness.run_operation(Operation::Send { payload: vec![0; 4000].into(), idempotency_key: None }).unwrap();
    }
    harness.run_for(Duration::from_secs(2));
    let frame = encode(&(TO_SHARD_TAG, create_call(1, Operation::ReadMessages { after: 1, limit: 50 })));
    harness.disks[0].set_reads_deferred(true);
    // The reply needs several round trips, so the repetition arrives during it.
    for expected in [true, false] {
        harness.send_frame(index, true, &frame);
        assert_eq!(harness.disks[0].has_pending_reads(), expected);
        harness.disks[0].complete_reads();
    }
}
