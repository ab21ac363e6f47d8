//! One member against a scripted primary.

use listcast_directory::testing::create_admission;
use listcast_directory::{Change, ClusterSettings, Context, Directory, ShardId};
use listcast_group::credit::Credit;
use listcast_group::delivery::FanOut;
use listcast_group::protocol::{Call, ToMember, ToShard};
use listcast_group::{GroupName, Operation, Receipts, Request, Response};
use listcast_member::{Member, MemberOutput};
use listcast_wire::{DestinationSet, Endpoint, PeerId, PeerIndex, Time};
use std::time::Duration;

const PRIMARY: Endpoint = Endpoint { index: PeerIndex(0), incarnation: 1 };
const LOCAL: Endpoint = Endpoint { index: PeerIndex(1), incarnation: 1 };
static PAYLOAD: [u8; 4000] = [0; 4000];

struct Harness {
    member: Member,
    directory: Directory,
    now: Time,
}

impl Harness {
    /// Creates a member of a cluster with one shard.
    fn new() -> Self {
        let admit_peer = |number: u8| create_admission(number, "main", number);
        let set_primary = Change::SetPrimary { shard: ShardId::ROOT, primary: Some(PRIMARY.index) };
        let mut directory = Directory::new([1; 16], ClusterSettings { initial_shard_count: 1, ..Default::default() });
        directory.apply_changes(vec![admit_peer(0), admit_peer(1), set_primary]).unwrap();
        Self { member: Member::new(1), directory, now: Time(0) }
    }

    /// Applies `input` and flushes.
    fn call_member(&mut self, input: impl FnOnce(&mut Member, &Context)) {
        let context = Context {
            now: self.now,
            directory: &self.directory,
            local: LOCAL,
            local_id: PeerId([1; 16]),
            network: &listcast_directory::NetworkConditions::UNMEASURED,
        };
        input(&mut self.member, &context);
        self.member.flush(&context, &mut Vec::new());
    }

    fn deliver_message(&mut self, message: ToMember) {
        self.call_member(|member, context| member.handle_shard_message(context, PRIMARY, message));
    }

    fn submit_send(&mut self) {
        let operation = Operation::Send { payload: PAYLOAD[..].into(), idempotency_key: None };
        self.call_member(|member, context| member.submit_request(context, 0, Request::new(get_group(0), operation)));
    }

    fn take_shard_messages(&mut self) -> Vec<ToShard> {
        let get_message =
            |output| if let MemberOutput::ToShard { message, .. } = output { Some(message) } else { None };
        std::iter::from_fn(|| self.member.poll_output()).filter_map(get_message).collect()
    }

    fn take_calls(&mut self) -> Vec<Call> {
        let get_call = |message| if let ToShard::Call(call) = message { Some(call) } else { None };
        self.take_shard_messages().into_iter().filter_map(get_call).collect()
    }
}

fn get_group(number: usize) -> GroupName {
    format!("group-{number}").parse().unwrap()
}

#[test]
fn sender_asks_the_primary_for_the_directory_that_its_destinations_need() {
    let mut harness = Harness::new();
    harness.submit_send();
    let (counter, destinations) = (harness.take_calls()[0].counter, Some(DestinationSet::new(5, vec![PeerIndex(7)])));
    harness.deliver_message(ToMember::Reply {
        counter,
        result: Ok(Response::Sent { sequence: 1 }),
        fan_out: destinations.map(|destinations| FanOut {
            destinations,
            behind_mask: Default::default(),
            needs_confirmation: false,
            saved_at_ms: None,
        }),
        credit: Credit::INITIAL,
    });
    assert_eq!(harness.member.poll_needed_directory(), Some((PRIMARY, 5)));
}

#[test]
fn two_processes_with_one_incarnation_issue_different_sessions() {
    let mut session_ids = std::collections::BTreeSet::new();
    for random_seed in [0x1234_5678_9abc_def0, 0x0fed_cba9_8765_4321] {
        let mut harness = Harness { member: Member::new(random_seed), ..Harness::new() };
        for _ in 0..100 {
            harness.call_member(|member, context| assert!(session_ids.insert(member.create_session(context))));
        }
    }
}

#[test]
fn waits_for_receipts_take_turns_so_that_a_send_does_not_queue_behind_all() {
    assert_receipts_take_turns(Duration::from_secs(60));
}

#[test]
fn requests_for_receipts_without_a_wait_take_turns_too() {
    assert_receipts_take_turns(Duration::ZERO);
}

fn assert_receipts_take_turns(wait: Duration) {
    let mut harness = Harness::new();
    for token in 1..=1000 {
        let operation = Operation::GetReceipts { sequence: token, after: None, limit: 1, wait };
        let request = Request::new(get_group(0), operation);
        harness.call_member(|member, context| member.submit_request(context, token, request));
    }
    harness.submit_send();
    let mut completed_tokens = Vec::new();
    for _ in 0..1000 {
        harness.call_member(|_, _| {});
        for Call { counter, operation, .. } in harness.take_calls() {
            let receipts = Receipts { owed_count: 1, acknowledged_count: 1, pending: Vec::new(), next_after: None };
            let result = Ok(match operation {
                Operation::GetReceipts { .. } => Response::Receipts(Box::new(receipts)),
                _ => Response::Sent { sequence: 1 },
            });
            harness.deliver_message(ToMember::Reply { counter, result, fan_out: None, credit: Credit::INITIAL });
        }
        let completions = std::iter::from_fn(|| harness.member.poll_completion());
        completed_tokens.extend(completions.map(|(token, result)| result.map(|_| token).unwrap()));
    }
    assert_eq!((completed_tokens.len(), completed_tokens.iter().position(|&token| token == 0)), (1001, Some(64)));
}

#[test]
fn request_for_receipts_behind_an_unanswered_ack_ends_within_its_timeout() {
    let mut harness = Harness::new();
    let ack = Request::new(get_group(0), Operation::Ack { sequence: 1, event_id: 0 });
    harness.call_member(|member, context| member.submit_request(context, 1, ack));
    harness.now = harness.now + Duration::from_millis(1);
    let operation = Operation::GetReceipts { sequence: 1, after: None, limit: 1, wait: Duration::ZERO };
    let request = Request::new(get_group(0), operation);
    let deadline = harness.now + request.timeout;
    harness.call_member(|member, context| member.submit_request(context, 2, request));
    let mut completed_tokens = Vec::new();
    while let Some(time) = harness.member.poll_timeout().filter(|&time| time <= deadline) {
        harness.now = harness.now.max(time);
        harness.call_member(|_, _| {});
        completed_tokens.extend(std::iter::from_fn(|| harness.member.poll_completion()).map(|(token, _)| token));
    }
    completed_tokens.sort_unstable();
    assert_eq!(completed_tokens, [1, 2]);
}

#[test]
fn waits_for_receipts_that_end_together_take_turns_too() {
    let (mut harness, wait) = (Harness::new(), Duration::from_millis(10));
    for token in 1..=200 {
        let operation = Operation::GetReceipts { sequence: token, after: None, limit: 1, wait };
        let request = Request::new(get_group(0), operation);
        harness.call_member(|member, context| member.submit_request(context, token, request));
    }
    let mut is_send_by_call = Vec::new();
    for step in 0..1000 {
        if step == 500 {
            harness.now = harness.now + wait;
            harness.call_member(|_, _| {});
            harness.submit_send();
        }
        harness.call_member(|_, _| {});
        for Call { counter, operation, .. } in harness.take_calls() {
            let is_send = matches!(operation, Operation::Send { .. });
            let receipts = Receipts { owed_count: 1, acknowledged_count: 0, pending: Vec::new(), next_after: None };
            let result = Ok(if is_send { Response::Sent { sequence: 1 } } else { Response::Receipts(receipts.into()) });
            harness.deliver_message(ToMember::Reply { counter, result, fan_out: None, credit: Credit::INITIAL });
            is_send_by_call.push(is_send);
        }
    }
    assert_eq!(is_send_by_call.iter().position(|&is_send| is_send), Some(200 + 64));
    let completions = std::iter::from_fn(|| harness.member.poll_completion());
    assert_eq!(completions.filter(|(_, result)| result.is_ok()).count(), 201);
}
