//! One member against a scripted primary.

use listcast_directory::testing::create_admission;
use listcast_directory::{Change, ClusterSettings, Context, Directory, ShardId};
use listcast_group::credit::Credit;
use listcast_group::protocol::{
    Audit, Broadcast, Call, GroupStatus, Interval, Message, SizeClass, ToMember, ToShard, hash_membership,
};
use listcast_group::{Event, GroupName, Operation, Request, Response, Sequence, SubscribeOptions};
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
    /// Creates a subscribed member of a cluster with one shard.
    fn new() -> Self {
        let admit_peer = |number: u8| create_admission(number, "main", number);
        let set_primary = Change::SetPrimary { shard: ShardId::ROOT, primary: Some(PRIMARY.index) };
        let mut directory = Directory::new([1; 16], ClusterSettings { initial_shard_count: 1, ..Default::default() });
        directory.apply_changes(vec![admit_peer(0), admit_peer(1), set_primary]).unwrap();
        let mut harness = Self { member: Member::new(1), directory, now: Time(0) };
        harness.call_member(|member, context| member.subscribe(context, SubscribeOptions::default()));
        harness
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
        self.member.flush(&context);
    }

    fn advance_time(&mut self, duration: Duration) {
        self.now = self.now + duration;
        self.call_member(|_, _| {});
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

    fn poll_event_without_id(&mut self) -> Option<Event> {
        let mut event = self.member.poll_event()?;
        if let Event::Joined { event_id, .. } | Event::Left { event_id, .. } = &mut event {
            *event_id = 0;
        }
        Some(event)
    }

    fn take_calls(&mut self) -> Vec<Call> {
        let get_call = |message| if let ToShard::Call(call) = message { Some(call) } else { None };
        self.take_shard_messages().into_iter().filter_map(get_call).collect()
    }
}

fn get_group(number: usize) -> GroupName {
    format!("group-{number}").parse().unwrap()
}

fn create_status(group: GroupName, log_index: u64, last_sequence: Sequence, intervals: &[Interval]) -> GroupStatus {
    GroupStatus { group, log_index, last_sequence, cursor: 0, expired_through: 0, intervals: intervals.into() }
}

fn create_message(sequence: Sequence) -> Message {
    Message { sequence, sender: PeerId::default(), payload: PAYLOAD[..].into() }
}

#[test]
fn slow_reader_with_many_backlogs_buffers_a_bounded_size_and_receives_everything() {
    const GROUP_COUNT: usize = 2000;
    const BACKLOG_COUNT: Sequence = 20;
    let create_backlog_status = |group| create_status(group, 1, BACKLOG_COUNT, &[Interval::open(1, 1)]);
    let mut harness = Harness::new();
    harness.deliver_message(ToMember::Statuses((0..GROUP_COUNT).map(get_group).map(create_backlog_status).collect()));
    let (mut fetched_count, mut taken_count) = (0, 0);
    while taken_count < GROUP_COUNT * BACKLOG_COUNT as usize {
        assert!(harness.now < Time(100_000_000), "only {taken_count} messages arrived");
        for message in harness.take_shard_messages() {
            let ToShard::Fetch { group, after: Some(after), max_bytes, .. } = message else { continue };
            let sequences = (after + 1..=BACKLOG_COUNT).take((max_bytes as usize).div_ceil(PAYLOAD.len()));
            let messages: Vec<Message> = sequences.map(create_message).collect();
            fetched_count += messages.len();
            harness.deliver_message(ToMember::Messages { status: create_backlog_status(group), messages });
        }
        let held_bytes = (fetched_count - taken_count) * PAYLOAD.len();
        assert!(held_bytes < 8 << 20, "the member holds {held_bytes} bytes");
        let events = std::iter::from_fn(|| harness.member.poll_event()).take(4);
        taken_count += events.filter(|event| matches!(event, Event::Message { .. })).count();
        harness.advance_time(Duration::from_millis(1));
    }
}

#[test]
fn unanswered_fetch_is_repeated_with_backoff() {
    let mut harness = Harness::new();
    harness.deliver_message(ToMember::Statuses(vec![create_status(get_group(0), 1, 5000, &[Interval::open(1, 1)])]));
    (0..300).for_each(|_| harness.advance_time(Duration::from_millis(100)));
    let messages = harness.take_shard_messages();
    assert_eq!(messages.iter().filter(|message| matches!(message, ToShard::Fetch { .. })).count(), 6);
}

#[test]
fn message_that_overtakes_the_status_of_a_rejoin_follows_the_joined_event() {
    let (mut harness, group) = (Harness::new(), get_group(0));
    harness.deliver_message(ToMember::Statuses(vec![create_status(group.clone(), 5, 0, &[])]));
    let broadcast =
        Broadcast::Message { group: group.clone(), size_class: SizeClass::default(), message: create_message(1) };
    harness.call_member(|member, context| member.handle_broadcast(context, broadcast));
    harness.deliver_message(ToMember::Statuses(vec![create_status(group, 6, 0, &[Interval::open(1, 6)])]));
    let events: Vec<Event> = std::iter::from_fn(|| harness.member.poll_event()).collect();
    assert!(matches!(events[..], [Event::Joined { first_sequence: 1, .. }, Event::Message { sequence: 1, .. }]));
}

#[test]
fn short_backlogs_are_fetched_in_few_round_trips() {
    const GROUP_COUNT: usize = 2000;
    let create_backlog_status = |group| create_status(group, 1, 1, &[Interval::open(1, 1)]);
    let mut harness = Harness::new();
    harness.deliver_message(ToMember::Statuses((0..GROUP_COUNT).map(get_group).map(create_backlog_status).collect()));
    let mut taken_count = 0;
    for _ in 0..10 {
        for message in harness.take_shard_messages() {
            let ToShard::Fetch { group, .. } = message else { continue };
            let messages = vec![create_message(1)];
            harness.deliver_message(ToMember::Messages { status: create_backlog_status(group), messages });
            let events = std::iter::from_fn(|| harness.member.poll_event());
            taken_count += events.filter(|event| matches!(event, Event::Message { .. })).count();
        }
    }
    assert_eq!(taken_count, GROUP_COUNT);
}

#[test]
fn acks_that_precede_their_statuses_cause_few_calls_and_are_all_replicated() {
    const GROUP_COUNT: usize = 200_000;
    let mut harness = Harness::new();
    harness.call_member(|member, context| (0..GROUP_COUNT).for_each(|index| member.ack(context, &get_group(index), 1)));
    harness.submit_send();
    assert!(harness.member.poll_completion().is_none(), "the send was refused");
    let create_backlog_status = |group| create_status(group, 1, 1, &[Interval::open(1, 1)]);
    harness.call_member(|member, _| member.unsubscribe());
    harness.deliver_message(ToMember::Statuses((0..GROUP_COUNT).map(get_group).map(create_backlog_status).collect()));
    let mut ack_calls = harness.take_calls();
    ack_calls.retain(|call| call.operation == Operation::Ack { sequence: 1 });
    assert!(ack_calls.len() < 1000, "{} acks became calls", ack_calls.len());
    for &Call { counter, .. } in &ack_calls {
        let result = Ok(Response::Acked { sequence: 1 });
        harness.deliver_message(ToMember::Reply { counter, result, destinations: None, credit: Credit::INITIAL });
    }
    harness.advance_time(Duration::from_secs(5));
    let count_reports = |message| if let ToShard::Report(reports) = message { reports.len() } else { 0 };
    let report_count: usize = harness.take_shard_messages().into_iter().map(count_reports).sum();
    assert_eq!(ack_calls.len() + report_count, GROUP_COUNT);
}

#[test]
fn member_of_a_large_group_names_its_hole_and_backs_off_until_a_repair_arrives() {
    let (mut harness, group, size_class) = (Harness::new(), get_group(0), SizeClass::from_member_count(40_000));
    harness.deliver_message(ToMember::Statuses(vec![create_status(group.clone(), 1, 0, &[Interval::open(1, 1)])]));
    for sequence in [2, 4, 5] {
        let broadcast = Broadcast::Message { group: group.clone(), size_class, message: create_message(sequence) };
        harness.call_member(|member, context| member.handle_broadcast(context, broadcast));
    }
    let collect_fetches = |harness: &mut Harness| {
        (0..600).for_each(|_| harness.advance_time(Duration::from_millis(100)));
        let get_range = |message| match message {
            ToShard::Fetch { after, missing, .. } => Some((after, missing.map(|missing| missing.last_sequence))),
            _ => None,
        };
        harness.take_shard_messages().into_iter().filter_map(get_range).collect::<Vec<_>>()
    };
    let ranges = collect_fetches(&mut harness);
    assert!((4..=15).contains(&ranges.len()) && ranges.iter().all(|&range| range == (Some(0), Some(3))), "{ranges:?}");
    let repair = Broadcast::Repair { group, size_class, messages: (1..=3).map(create_message).collect() };
    harness.call_member(|member, context| member.handle_broadcast(context, repair));
    let events = std::iter::from_fn(|| harness.member.poll_event());
    assert!(
        events
            .filter_map(|event| if let Event::Message { sequence, .. } = event { Some(sequence) } else { None })
            .eq(1..=5)
    );
    assert_eq!(collect_fetches(&mut harness), []);
}

#[test]
fn sender_asks_the_primary_for_the_directory_that_its_destinations_need() {
    let mut harness = Harness::new();
    harness.submit_send();
    let (counter, destinations) = (harness.take_calls()[0].counter, Some(DestinationSet::new(5, vec![PeerIndex(7)])));
    harness.deliver_message(ToMember::Reply {
        counter,
        result: Ok(Response::Sent { sequence: 1 }),
        destinations,
        credit: Credit::INITIAL,
    });
    assert_eq!(harness.member.poll_needed_directory(), Some((PRIMARY, 5)));
}

#[test]
fn ack_after_a_restart_survives_a_long_outage_and_the_multicast_of_an_older_message() {
    let (mut harness, group) = (Harness::new(), get_group(0));
    let options = SubscribeOptions { cursors: vec![(group.clone(), 4)], ..SubscribeOptions::default() };
    harness.call_member(|member, context| member.subscribe(context, options));
    harness.call_member(|member, context| member.ack(context, &group, 4));
    harness.call_member(|member, context| member.subscribe(context, SubscribeOptions::default()));
    harness.advance_time(Duration::from_secs(60));
    let broadcast =
        Broadcast::Message { group: group.clone(), size_class: SizeClass::default(), message: create_message(3) };
    harness.call_member(|member, context| member.handle_broadcast(context, broadcast));
    harness.take_shard_messages();
    harness.deliver_message(ToMember::Statuses(vec![create_status(group.clone(), 1, 4, &[Interval::open(1, 1)])]));
    let broadcast = Broadcast::Head { group, size_class: SizeClass::default(), sequence: 4 };
    harness.call_member(|member, context| member.handle_broadcast(context, broadcast));
    harness.advance_time(Duration::from_secs(1));
    let messages = harness.take_shard_messages();
    assert!(matches!(&messages[..], [ToShard::Report(reports)] if reports[0].cursor == 4), "{messages:?}");
}

#[test]
fn repeated_leave_survives_a_delayed_report_and_the_end_of_its_subscription() {
    for is_status_first in [true, false] {
        let (mut harness, group, mut interval) = (Harness::new(), get_group(0), Interval::open(1, 1));
        interval.close(1, 3);
        let status = create_status(group.clone(), 3, 1, &[interval]);
        let left = Event::Left { group: group.clone(), last_sequence: 1, event_id: 0 };
        // The second subscription takes the repeated `Joined` and the message, but not the `Left`.
        for event_count in [3, 2] {
            harness.call_member(|member, context| member.subscribe(context, SubscribeOptions::default()));
            harness.deliver_message(ToMember::Messages { status: status.clone(), messages: vec![create_message(1)] });
            (0..event_count).for_each(|_| _ = harness.poll_event_without_id().unwrap());
        }
        harness.call_member(|member, context| member.ack(context, &group, 1));
        if !is_status_first {
            harness.member.unsubscribe();
        }
        // The first subscription's report arrives after the ack, so the shard drops the interval.
        harness.deliver_message(ToMember::Statuses(vec![create_status(group, 5, 1, &[])]));
        harness.call_member(|member, context| member.subscribe(context, SubscribeOptions::default()));
        assert_eq!(harness.poll_event_without_id(), Some(left), "is_status_first: {is_status_first}");
    }
}

#[test]
fn audit_digest_is_equal_once_every_current_membership_of_the_shard_is_known() {
    let (mut harness, hash_range) = (Harness::new(), ShardId::from_hash(0, 1).get_hash_range());
    let create_join = |index: u64| create_status(get_group(index as usize), 100, 0, &[Interval::open(1, index)]);
    let (mut statuses, others): (Vec<_>, Vec<_>) =
        (1..40).map(create_join).partition(|status| hash_range.contains(&status.group.get_hash()));
    harness.deliver_message(ToMember::Statuses([&others, &statuses[2..]].concat()));
    let left_group = statuses.pop().unwrap().group;
    harness.deliver_message(ToMember::Statuses(vec![create_status(left_group, 101, 0, &[])]));
    let digest = statuses.iter().fold(0, |digest, status| digest ^ hash_membership(&status.intervals));
    for (index, is_digest_equal) in [(0, false), (0, false), (1, true), (1, true)] {
        let audit = Audit { statuses: vec![statuses[index].clone()], hash_range: hash_range.clone(), digest };
        harness.deliver_message(ToMember::Audit(audit));
        let expected = ToShard::AuditAnswer { group: statuses[index].group.clone(), log_index: 100, is_digest_equal };
        assert_eq!(harness.take_shard_messages(), [expected]);
    }
}

#[test]
fn relay_failure_ends_the_wait_for_a_hole_but_not_for_the_newest_message() {
    for (received_sequence, expected_fetch_count) in [(1, 0), (2, 1)] {
        let (mut harness, group, size_class) = (Harness::new(), get_group(0), SizeClass::from_member_count(40_000));
        harness.deliver_message(ToMember::Statuses(vec![create_status(group.clone(), 1, 0, &[Interval::open(1, 1)])]));
        let message =
            Broadcast::Message { group: group.clone(), size_class, message: create_message(received_sequence) };
        for broadcast in [message, Broadcast::RelayFailure { group, size_class, sequence: 2 }] {
            harness.call_member(|member, context| member.handle_broadcast(context, broadcast));
        }
        assert_eq!(harness.member.statistics().fetch_count, expected_fetch_count);
    }
}

fn take_confirmed_index(harness: &mut Harness) -> u64 {
    harness.advance_time(Duration::ZERO);
    harness.advance_time(Duration::from_secs(1));
    let get_index = |message| match message {
        ToShard::Report(reports) => Some(reports[0].confirmed_leave_index),
        _ => None,
    };
    harness.take_shard_messages().into_iter().filter_map(get_index).max().unwrap_or(0)
}

/// Returns a member that has taken the messages 1 and 2 of `group`, and knows only the membership `interval`.
fn take_two_messages(group: &GroupName, interval: Interval) -> Harness {
    let mut harness = Harness::new();
    let status = create_status(group.clone(), 2, 1, &[interval]);
    harness.deliver_message(ToMember::Messages { status, messages: vec![create_message(1)] });
    let broadcast =
        Broadcast::Message { group: group.clone(), size_class: SizeClass::default(), message: create_message(2) };
    harness.call_member(|member, context| member.handle_broadcast(context, broadcast));
    assert_eq!(std::iter::from_fn(|| harness.poll_event_without_id()).count(), 3);
    harness
}

#[test]
fn leave_of_an_empty_membership_is_not_confirmed_by_its_own_joined() {
    let (group, mut intervals) = (get_group(0), [Interval::open(1, 1), Interval::open(2, 4), Interval::open(2, 6)]);
    let mut harness = take_two_messages(&group, intervals[0]);
    intervals[0].close(1, 3);
    intervals[1].close(1, 5);
    harness.deliver_message(ToMember::Statuses(vec![create_status(group.clone(), 6, 1, &intervals)]));
    let (left, joined) = (
        Event::Left { group: group.clone(), last_sequence: 1, event_id: 0 },
        Event::Joined { group, first_sequence: 2, event_id: 0 },
    );
    for expected in [&left, &joined, &left] {
        assert_eq!(harness.poll_event_without_id().as_ref(), Some(expected));
        assert!(take_confirmed_index(&mut harness) < 5, "confirmed by {expected:?}");
    }
    assert_eq!((harness.poll_event_without_id(), take_confirmed_index(&mut harness)), (Some(joined), 5));
}

#[test]
fn leave_is_confirmed_only_after_the_joined_of_a_membership_whose_message_overtook_it() {
    let (group, mut interval) = (get_group(0), Interval::open(1, 1));
    let mut harness = take_two_messages(&group, interval);
    // After a confirmation, a new process whose cursor is 2 would not announce the second membership.
    interval.close(1, 3);
    harness.deliver_message(ToMember::Statuses(vec![create_status(group.clone(), 3, 1, &[interval])]));
    assert_eq!((harness.poll_event_without_id(), take_confirmed_index(&mut harness)), (None, 0));
    let status = create_status(group.clone(), 4, 1, &[interval, Interval::open(2, 4)]);
    harness.deliver_message(ToMember::Statuses(vec![status]));
    let left = Event::Left { group: group.clone(), last_sequence: 1, event_id: 0 };
    assert_eq!((harness.poll_event_without_id(), take_confirmed_index(&mut harness)), (Some(left), 0));
    let joined = Event::Joined { group, first_sequence: 2, event_id: 0 };
    assert_eq!((harness.poll_event_without_id(), take_confirmed_index(&mut harness)), (Some(joined), 3));
}

#[test]
fn status_that_crosses_the_last_report_does_not_repeat_a_membership() {
    let (group, mut interval) = (get_group(0), Interval::open(1, 1));
    let mut harness = take_two_messages(&group, interval);
    interval.close(2, 4);
    let status = GroupStatus { cursor: 2, ..create_status(group.clone(), 5, 2, &[interval]) };
    harness.deliver_message(ToMember::Statuses(vec![status.clone()]));
    assert_eq!(harness.poll_event_without_id(), Some(Event::Left { group, last_sequence: 2, event_id: 0 }));
    harness.call_member(|member, context| member.subscribe(context, SubscribeOptions::default()));
    harness.deliver_message(ToMember::Statuses(vec![status]));
    assert_eq!((harness.poll_event_without_id(), take_confirmed_index(&mut harness)), (None, 4));
}

#[test]
fn equal_left_events_each_confirm_their_own_leave() {
    let (group, mut intervals) = (get_group(0), [Interval::open(1, 1), Interval::open(3, 5)]);
    let mut harness = take_two_messages(&group, intervals[0]);
    intervals[0].close(2, 4);
    intervals[1].close(2, 6);
    harness.deliver_message(ToMember::Statuses(vec![create_status(group.clone(), 6, 2, &intervals)]));
    let left = Event::Left { group: group.clone(), last_sequence: 2, event_id: 0 };
    assert_eq!((harness.poll_event_without_id(), take_confirmed_index(&mut harness)), (Some(left.clone()), 4));
    assert_eq!(harness.poll_event_without_id(), Some(Event::Joined { group, first_sequence: 3, event_id: 0 }));
    assert_eq!((harness.poll_event_without_id(), take_confirmed_index(&mut harness)), (Some(left), 6));
}

#[test]
fn empty_membership_behind_an_unacknowledged_one_is_confirmed_by_every_subscription() {
    let (group, mut intervals) = (get_group(0), [Interval::open(1, 1), Interval::open(3, 5), Interval::open(4, 8)]);
    intervals[0].close(1, 3);
    intervals[1].close(2, 6);
    let mut harness = Harness::new();
    harness.deliver_message(ToMember::Statuses(vec![create_status(group.clone(), 8, 3, &intervals)]));
    for _ in 0..2 {
        harness.call_member(|member, context| member.subscribe(context, SubscribeOptions::default()));
        let broadcast =
            Broadcast::Message { group: group.clone(), size_class: SizeClass::default(), message: create_message(1) };
        harness.call_member(|member, context| member.handle_broadcast(context, broadcast));
        let event_count = std::iter::from_fn(|| harness.poll_event_without_id()).count();
        assert_eq!((event_count, take_confirmed_index(&mut harness)), (6, 6));
    }
}
