//! Senders against a scripted primary, and against a queueing model with the real credit controller.

use super::*;
use listcast_directory::testing::create_admission;
use listcast_directory::{Change, ClusterSettings, Directory, NetworkConditions};
use listcast_group::credit::CreditController;
use listcast_group::{Outcome, SubscriberId};
use listcast_wire::{PeerId, PeerIndex};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::LazyLock;

static PAYLOAD: [u8; 4000] = [0; 4000];
static DIRECTORY: LazyLock<Directory> = LazyLock::new(|| {
    let set_primary = Change::SetPrimary { shard: ShardId::ROOT, primary: Some(PeerIndex(0)) };
    let changes = vec![create_admission(0, "main", 0), create_admission(1, "main", 1), set_primary];
    let mut directory = Directory::new([1; 16], ClusterSettings { initial_shard_count: 1, ..Default::default() });
    directory.apply_changes(changes).unwrap();
    directory
});

fn create_context(time_ms: u64) -> Context<'static> {
    let (local, network) = (Endpoint { index: PeerIndex(1), incarnation: 1 }, &NetworkConditions::UNMEASURED);
    Context { now: Time(time_ms * 1000), directory: &DIRECTORY, local, local_id: PeerId([1; 16]), network }
}

fn create_send(group_number: usize, payload_bytes: usize) -> Request {
    let operation = Operation::Send { payload: PAYLOAD[..payload_bytes].into(), idempotency_key: None };
    Request::new(format!("group-{group_number}").parse().unwrap(), operation)
}

#[derive(Default)]
struct Sender {
    calls: Calls,
    outbox: Outbox,
    probe_count: usize,
}

impl Sender {
    /// The call's token is its time.
    fn submit_request(&mut self, time_ms: u64, request: Request) {
        self.calls.submit_request(&create_context(time_ms), &mut self.outbox, time_ms, request);
    }

    fn acknowledge_send(&mut self, time_ms: u64, counter: u64, credit: Credit) {
        let result = Ok(Response::Sent { sequence: counter });
        self.calls.handle_reply(&create_context(time_ms), &mut self.outbox, counter, result, None, credit);
    }

    fn has_only_obsolete_windows(&self) -> bool {
        self.calls.windows.values().all(|window| window.is_obsolete(Time(10_000_000)))
    }

    fn take_calls(&mut self, time_ms: u64) -> Vec<Call> {
        if self.calls.poll_timeout().is_some_and(|deadline| deadline <= Time(time_ms * 1000)) {
            self.calls.run_timers(&create_context(time_ms), &mut self.outbox);
        }
        let get_call = |output| match output {
            MemberOutput::ToShard { message: ToShard::Call(call), .. } => Some(call),
            MemberOutput::ToShard { message: ToShard::Probe(_), .. } => {
                self.probe_count += 1;
                None
            }
            other => panic!("unexpected output {other:?}"),
        };
        self.outbox.outputs.drain(..).filter_map(get_call).collect()
    }
}

/// One shard that commits its queue, repeated calls included, at a fixed rate.
struct Model {
    sender_count: usize,
    /// Every second call is from one of this many senders.
    busy_sender_count: usize,
    /// The numbers of the calls' groups follow a Zipf distribution up to this count.
    group_count: usize,
    calls_per_second: u64,
    round_trip_ms: u64,
    stall_ms: Range<u64>,
    /// The shard has a tenth of its rate during this time.
    slow_ms: Range<u64>,
    /// The shard does no work during this time, so it takes its queue at its usual rate afterwards.
    pause_ms: Range<u64>,
    /// The senders' host is slow during this time, so each answer takes a second longer.
    slow_sender_ms: Range<u64>,
    timeout: Duration,
}

const MODEL: Model = Model {
    sender_count: 1,
    busy_sender_count: usize::MAX,
    group_count: 1,
    calls_per_second: 1000,
    round_trip_ms: 2,
    stall_ms: 0..0,
    slow_ms: 0..0,
    pause_ms: 0..0,
    slow_sender_ms: 0..0,
    timeout: Duration::from_secs(10),
};

/// Each call's submission time, its latency and, if it failed, its outcome.
struct Results(Vec<(u64, u64, Option<Outcome>)>);

impl Results {
    fn count_calls(&self, submission_ms: Range<u64>, outcome: Option<Outcome>) -> u64 {
        self.0.iter().filter(|result| submission_ms.contains(&result.0) && result.2 == outcome).count() as u64
    }

    fn get_max_latency(&self, submission_ms: Range<u64>) -> u64 {
        self.0.iter().filter(|result| submission_ms.contains(&result.0)).map(|result| result.1).max().unwrap()
    }
}

impl Model {
    /// Each millisecond, random senders submit `count_calls(time, unresolved count)` calls.
    fn run_load(&self, count_calls: impl Fn(u64, usize) -> usize) -> Results {
        let mut senders: Vec<Sender> = (0..self.sender_count).map(|_| Sender::default()).collect();
        let (mut controller, mut queue, mut results) = (CreditController::default(), VecDeque::new(), Vec::new());
        let (mut submitted_count, mut log_index, mut busy_until_us) = (0usize, 0, 0);
        let mut answers = VecDeque::new();
        for time_ms in 0..30_000 {
            let now = Time(time_ms * 1000);
            let committed_count = queue.partition_point(|&(commit_time, _, _)| commit_time <= now);
            controller.handle_commit(now, log_index - (queue.len() - committed_count) as u64);
            let due_ms = time_ms + 1000 * u64::from(self.slow_sender_ms.contains(&time_ms));
            let credit = controller.get_credit();
            answers.extend(queue.drain(..committed_count).map(|(_, index, counter)| (due_ms, index, counter, credit)));
            while let Some((_, index, counter, credit)) = answers.pop_front_if(|answer| answer.0 <= time_ms) {
                Sender::acknowledge_send(&mut senders[index], time_ms, counter, credit);
            }
            for _ in 0..count_calls(time_ms, submitted_count - results.len()) {
                submitted_count += 1;
                let max_count = if submitted_count % 2 == 0 { self.busy_sender_count } else { usize::MAX };
                let index =
                    create_send(submitted_count, 0).group.get_hash() as usize % self.sender_count.min(max_count);
                let group_number =
                    (self.group_count as f64).powf((submitted_count as f64 * 0.618_034).fract()) as usize;
                let request = Request { timeout: self.timeout, ..create_send(group_number, 8) };
                senders[index].submit_request(time_ms, request);
            }
            for (index, sender) in senders.iter_mut().enumerate() {
                for call in sender.take_calls(time_ms) {
                    log_index += 1;
                    controller.record_call(now, PeerIndex(index as u32), log_index);
                    busy_until_us = busy_until_us.max(now.0);
                    if self.pause_ms.contains(&(busy_until_us / 1000)) {
                        busy_until_us = self.pause_ms.end * 1000;
                    }
                    let slowdown = if self.slow_ms.contains(&(busy_until_us / 1000)) { 10 } else { 1 };
                    busy_until_us += slowdown * 1_000_000 / self.calls_per_second;
                    let ready_us = if time_ms >= self.stall_ms.start { self.stall_ms.end * 1000 } else { 0 };
                    queue.push_back((
                        Time(busy_until_us.max(ready_us) + self.round_trip_ms * 1000),
                        index,
                        call.counter,
                    ));
                }
                for (start_ms, result) in sender.calls.completions.drain(..) {
                    results.push((start_ms, time_ms - start_ms, result.err().map(|error| error.outcome)));
                }
            }
        }
        Results(results)
    }
}

#[test]
fn twice_the_capacity_is_refused_without_a_collapse_and_recovers() {
    // Senders with two calls a second get their credit a second late, and the queue oscillates.
    for (sender_count, round_trip_ms, min_goodput) in [(20, 2, 9000), (20, 200, 9000), (256, 2, 9000), (1000, 2, 7000)]
    {
        let model = Model { sender_count, round_trip_ms, ..MODEL };
        let results = model.run_load(|time_ms, _| if time_ms < 15_000 { 2 } else { time_ms as usize % 2 });
        let (goodput, max_latency) = (results.count_calls(5000..15_000, None), results.get_max_latency(5000..15_000));
        let late_refusal_count = results.count_calls(17_000..30_000, Some(Outcome::Refused));
        let summary =
            format!("{sender_count} senders: {goodput} saved, {max_latency} ms, {late_refusal_count} refused");
        assert!((min_goodput..11_500).contains(&goodput) && max_latency < 3000 && late_refusal_count == 0, "{summary}");
        assert_eq!(results.count_calls(0..30_000, Some(Outcome::Unknown)), 0, "{summary}");
    }
}

#[test]
fn one_sender_at_twice_the_capacity_keeps_the_goodput_and_is_refused_only_meanwhile() {
    for (calls_per_second, period_ms, count, round_trip_ms) in [(50, 10, 1, 2), (50, 10, 1, 200), (5000, 1, 10, 2)] {
        let get_period = |time_ms| if time_ms < 15_000 { period_ms } else { 4 * period_ms };
        let results = Model { calls_per_second, round_trip_ms, ..MODEL }
            .run_load(|time_ms, _| count * usize::from(time_ms % get_period(time_ms) == 0));
        let is_reply =
            |result: &&(u64, u64, Option<_>)| result.2.is_none() && (5000..15_000).contains(&(result.0 + result.1));
        let reply_count = results.0.iter().filter(is_reply).count() as u64;
        let [refused_count, late_count] =
            [14_000..15_500, 15_500..30_000].map(|range| results.count_calls(range, Some(Outcome::Refused)));
        assert!(reply_count >= 9 * calls_per_second, "{reply_count} replies in 10 s at {calls_per_second}/s");
        assert!(refused_count > 0 && late_count == 0, "{refused_count} refusals, and {late_count} after the overload");
    }
}

#[test]
fn failover_and_distance_are_not_overload() {
    for sender_count in [1, 100] {
        for (round_trip_ms, stall_ms) in [(2, 3000..3950), (250, 0..0), (250, 3000..3950), (800, 0..0)] {
            let model = Model { sender_count, calls_per_second: 1250, round_trip_ms, stall_ms, ..MODEL };
            let results = model.run_load(|time_ms, _| usize::from(time_ms < 20_000));
            assert_eq!(results.count_calls(0..20_000, None), 20_000, "{sender_count} senders, {round_trip_ms} ms");
        }
    }
}

#[test]
fn primary_that_is_slow_until_its_handover_causes_no_refusal() {
    let model = Model { sender_count: 6, calls_per_second: 2000, slow_ms: 3000..4800, ..MODEL };
    let results = model.run_load(|time_ms, _| usize::from(time_ms < 20_000 && time_ms % 2 == 0));
    assert_eq!(results.count_calls(0..20_000, None), 10_000);
    assert!(results.get_max_latency(0..20_000) < 2000 && results.get_max_latency(6000..20_000) < 100);
}

#[test]
fn usual_load_is_not_refused_while_its_primary_is_slow_for_three_seconds() {
    for sender_count in [1, 6, 30] {
        let model = Model { sender_count, calls_per_second: 4000, slow_ms: 15_000..18_000, ..MODEL };
        let results = model.run_load(|time_ms, _| usize::from(time_ms < 25_000));
        assert_eq!(results.count_calls(0..25_000, None), 25_000, "{sender_count} senders");
        assert!(results.get_max_latency(22_000..25_000) < 100, "{} ms", results.get_max_latency(22_000..25_000));
    }
}

#[test]
fn busy_senders_are_not_refused_once_a_slow_primary_has_recovered() {
    for sender_count in [100, 300] {
        let (busy_sender_count, calls_per_second, slow_ms) = (3, 6000, 10_000..17_500);
        let model = Model { sender_count, busy_sender_count, calls_per_second, round_trip_ms: 60, slow_ms, ..MODEL };
        let results = model.run_load(|time_ms, _| usize::from(time_ms < 20_000));
        assert!(results.count_calls(10_000..17_500, Some(Outcome::Refused)) > 0);
        assert_eq!(results.count_calls(18_000..20_000, None), 2000, "{sender_count} senders");
    }
}

#[test]
fn load_that_triples_is_refused_within_a_second() {
    let results = Model { calls_per_second: 2200, ..MODEL }.run_load(|time_ms, _| if time_ms < 25_000 { 2 } else { 6 });
    assert!(results.count_calls(25_000..25_700, Some(Outcome::Refused)) > 0);
    assert!(results.get_max_latency(25_000..29_000) < 1000, "{} ms", results.get_max_latency(25_000..29_000));
}

#[test]
fn backlog_from_before_an_overload_is_refused_at_once() {
    let model = Model { group_count: 20_000, calls_per_second: 5000, ..MODEL };
    let results = model.run_load(|time_ms, _| if time_ms < 2000 { 50 } else { 0 });
    let refusals = results.0.iter().filter(|result| result.2 == Some(Outcome::Refused));
    let max_latency = refusals.map(|result| result.1).max().unwrap();
    assert!(max_latency < 500, "a refusal took {max_latency} ms");
    assert!(results.count_calls(0..2000, None) >= 10_000, "{} sends were saved", results.count_calls(0..2000, None));
}

#[test]
fn steady_sender_on_a_slow_host_keeps_its_rate() {
    let results = Model { slow_sender_ms: 10_000..25_000, ..MODEL }
        .run_load(|time_ms, _| usize::from(time_ms < 25_000 && time_ms % 5 == 0));
    assert_eq!(results.count_calls(0..25_000, None), 5000);
    assert!(results.get_max_latency(15_000..25_000) < 1100, "{} ms", results.get_max_latency(15_000..25_000));
}

#[test]
fn paused_primary_causes_no_refusal() {
    for (sender_count, calls_per_second) in [(30, 1500), (300, 2000)] {
        let model = Model { sender_count, calls_per_second, round_trip_ms: 20, pause_ms: 3000..4000, ..MODEL };
        let results = model.run_load(|time_ms, _| usize::from(time_ms < 20_000));
        assert_eq!(results.count_calls(0..20_000, None), 20_000, "{sender_count} senders");
        assert!(results.get_max_latency(8000..20_000) < 100, "{} ms", results.get_max_latency(8000..20_000));
    }
}

#[test]
fn few_senders_are_not_refused_once_their_overload_has_drained() {
    let model = Model { sender_count: 6, calls_per_second: 10, ..MODEL };
    let results = model.run_load(|time_ms, unresolved_count| match time_ms {
        0..4000 => usize::from(time_ms % 25 == 0),
        _ => usize::from(unresolved_count == 0),
    });
    assert!(results.count_calls(0..4000, Some(Outcome::Refused)) > 0);
    assert_eq!(results.count_calls(4000..30_000, Some(Outcome::Refused)), 0);
}

#[test]
fn pipelines_are_not_overload() {
    let loads: [fn(u64, usize) -> usize; 3] = [
        |time_ms, _| if time_ms % 10_000 == 0 { 8000 } else { 0 },
        |time_ms, _| if time_ms < 250 { 32 } else { 0 },
        |_, unresolved_count| 4096 - unresolved_count,
    ];
    for results in loads.map(|load| MODEL.run_load(load).0) {
        assert!(results.len() >= 8000 && results.iter().all(|result| result.2.is_none()));
    }
}

#[test]
fn backlog_that_grows_for_a_second_is_refused_without_idling_the_shard() {
    let results = MODEL.run_load(|time_ms, _| if time_ms < 1000 { 8 } else { 0 });
    let [saved_count, refused_count] =
        [None, Some(Outcome::Refused)].map(|outcome| results.count_calls(0..1000, outcome));
    assert!(saved_count >= 1000 && refused_count > 0 && saved_count + refused_count == 8000, "{saved_count} saved");
    assert!(results.get_max_latency(0..1000) < 1000);
}

#[test]
fn overload_from_a_caller_with_bounded_concurrency_ends_in_refusals_and_keeps_the_goodput() {
    let model = Model { calls_per_second: 50, timeout: Duration::from_secs(2), ..MODEL };
    let results = model.run_load(|time_ms, unresolved_count| usize::from(time_ms % 4 == 0 && unresolved_count < 512));
    // The first window is sent before any reply has shown the shard's speed.
    assert_eq!(results.count_calls(8000..30_000, Some(Outcome::Unknown)), 0);
    assert!(results.count_calls(9000..29_000, None) >= 900, "{}", results.count_calls(9000..29_000, None));
}

#[test]
fn timeouts_do_not_release_more_calls_to_a_silent_shard() {
    let (mut sender, mut transmitted_counters) = (Sender::default(), BTreeSet::new());
    for time_ms in (0..20_000).step_by(10) {
        sender.submit_request(time_ms, Request { timeout: Duration::from_secs(2), ..create_send(0, 8) });
        let calls = sender.take_calls(time_ms);
        transmitted_counters.extend(calls.iter().filter(|_| time_ms >= 10_000).map(|call| call.counter));
    }
    assert_eq!(transmitted_counters, BTreeSet::new());
    assert!((1..100).contains(&sender.probe_count), "{} probes", sender.probe_count);
    let outcomes = sender.calls.completions.iter().filter(|(time_ms, _)| (2000..17_000).contains(time_ms));
    assert!(outcomes.map(|(_, result)| result.as_ref().unwrap_err().outcome).eq([Outcome::Refused; 1500]));
    sender.calls.handle_serving(&create_context(20_000), &mut sender.outbox, &create_send(0, 8).group);
    assert!(!sender.take_calls(20_000).is_empty());
}

#[test]
fn call_that_a_primary_without_a_quorum_drops_is_refused_unless_it_was_repeated() {
    for (answer_time_ms, expected_outcome) in [(10, Outcome::Refused), (5000, Outcome::Unknown)] {
        let mut sender = Sender::default();
        sender.submit_request(0, create_send(0, 8));
        sender.take_calls(answer_time_ms);
        sender.calls.handle_no_quorum(&create_context(answer_time_ms), &mut sender.outbox, 1);
        sender.take_calls(20_000);
        assert_eq!(sender.calls.completions.pop_front().unwrap().1.unwrap_err().outcome, expected_outcome);
    }
}

#[test]
fn call_whose_reply_was_lost_is_repeated_while_later_calls_are_answered() {
    let mut sender = Sender::default();
    sender.submit_request(0, create_send(0, 4000));
    sender.take_calls(0);
    let is_repeated = (2..5).any(|counter| {
        sender.submit_request(counter * 100, create_send(0, 4000));
        sender.acknowledge_send(counter * 100, counter, Credit::INITIAL);
        sender.take_calls(counter * 100).iter().any(|call| call.counter == 1)
    });
    assert!(is_repeated);
}

#[test]
fn send_whose_reply_is_overtaken_is_repeated_at_once_and_only_once() {
    let mut sender = Sender::default();
    (0..4).for_each(|_| sender.submit_request(0, create_send(0, 8)));
    sender.take_calls(0);
    let repeated_counters = [2, 3].map(|counter| {
        sender.acknowledge_send(1, counter, Credit::INITIAL);
        Vec::from_iter(sender.take_calls(1).iter().map(|call| call.counter))
    });
    assert_eq!(repeated_counters, [vec![1], vec![]]);
}

#[test]
fn reply_to_an_earlier_call_does_not_postpone_the_repetition_of_a_lost_one() {
    let mut sender = Sender::default();
    (0..3).for_each(|_| sender.submit_request(0, create_send(0, 8)));
    sender.take_calls(0);
    // The second call is lost, so the primary redirects the third before it has committed the first.
    sender.calls.handle_redirect(&create_context(1), &create_send(0, 0).group);
    sender.acknowledge_send(1, 1, Credit { overload_pause_millis: Some(0), ..Credit::INITIAL });
    assert!(sender.take_calls(2).iter().map(|call| call.counter).eq([2, 3]));
}

#[test]
fn long_pipeline_is_transmitted_in_order_and_a_redirect_repeats_a_bounded_part() {
    const CALL_COUNT: u64 = 5000;
    let mut sender = Sender::default();
    (0..CALL_COUNT).for_each(|_| sender.submit_request(0, create_send(0, 4000)));
    sender.take_calls(0);
    sender.calls.handle_redirect(&create_context(0), &create_send(0, 0).group);
    let mut calls = sender.take_calls(10);
    assert!((1..=8).contains(&calls.len()), "{} calls were repeated", calls.len());
    for counter in 1..=CALL_COUNT {
        sender.acknowledge_send(10, counter, Credit::INITIAL);
        calls.extend(sender.take_calls(10));
    }
    let expected = (1..=CALL_COUNT).map(|counter| (counter, (counter > 1).then(|| counter - 1)));
    assert!(calls.iter().map(|call| (call.counter, call.previous)).eq(expected));
    assert!(sender.has_only_obsolete_windows() && sender.calls.poll_timeout().is_none());
}

#[test]
fn flood_of_one_group_neither_delays_nor_refuses_another() {
    let mut sender = Sender::default();
    (0..20_000).for_each(|_| sender.submit_request(0, create_send(0, 4000)));
    assert!(sender.calls.completions.drain(..).count() > 10_000 && sender.calls.pending_bytes < 33 << 20);
    sender.take_calls(0);
    (1..=50).for_each(|number| sender.submit_request(0, create_send(number, 200)));
    assert_eq!((sender.take_calls(0).len(), sender.calls.completions.len()), (50, 0));
}

/// Returns the calls to group 0 that a sender keeps in flight at 20 times the base latency. It floods the first
/// `flooded_group_count` groups, and always has one call to each of `other_group_count` others.
fn count_calls_of_flooded_group(flooded_group_count: usize, other_group_count: usize) -> usize {
    let (mut sender, credit) =
        (Sender::default(), Credit { window_bytes: 1 << 24, is_shared: true, ..Credit::INITIAL });
    (0..other_group_count).for_each(|index| sender.submit_request(0, create_send(100 + index, 744)));
    (0..10_000).for_each(|index| sender.submit_request(0, create_send(index % flooded_group_count, 744)));
    let flooded_groups = Vec::from_iter((0..flooded_group_count).map(|index| create_send(index, 0).group));
    let mut calls = sender.take_calls(0);
    for time_ms in (1..200).step_by(20) {
        for call in calls {
            sender.acknowledge_send(time_ms, call.counter, credit);
            if !flooded_groups.contains(&call.group) {
                sender.submit_request(time_ms, Request::new(call.group, call.operation));
            }
        }
        calls = sender.take_calls(time_ms);
    }
    sender.calls.queues[&flooded_groups[0]].sent_count
}

#[test]
fn busy_group_gets_a_quarter_of_the_calls_of_other_groups_unless_those_are_floods() {
    assert_eq!([count_calls_of_flooded_group(1, 0), count_calls_of_flooded_group(8, 0)], [20, 20]);
    assert_eq!(count_calls_of_flooded_group(1, 200), 50);
}

#[test]
fn pause_refuses_sends_but_not_membership_changes() {
    let mut sender = Sender::default();
    sender.submit_request(0, create_send(0, 8));
    sender.take_calls(0);
    sender.acknowledge_send(1, 1, Credit { window_bytes: 32, overload_pause_millis: Some(1500), is_shared: false });
    sender.submit_request(2, create_send(0, 8));
    sender.submit_request(3, Request { operation: Operation::Join { peer: None }, ..create_send(1, 0) });
    let (token, result) = sender.calls.completions.pop_back().unwrap();
    assert_eq!((token, result.unwrap_err().code), (2, ErrorCode::Overloaded));
    assert!(matches!(sender.take_calls(3)[..], [Call { operation: Operation::Join { .. }, .. }]));
}

#[test]
fn shed_call_is_repeated_after_the_pause_and_is_never_refused() {
    let mut sender = Sender::default();
    sender.submit_request(0, create_send(0, 8));
    sender.take_calls(0);
    let (group, credit) = (create_send(0, 0).group, Credit::for_shed_call(3000, Duration::MAX, Duration::MAX, 256));
    sender.calls.handle_busy(&create_context(0), &mut sender.outbox, &group, credit);
    let pause_ms = u64::from(credit.overload_pause_millis.unwrap());
    assert_eq!((sender.take_calls(pause_ms - 1).len(), sender.take_calls(pause_ms).len()), (0, 1));
    sender.take_calls(10_000);
    assert_eq!(sender.calls.completions.pop_front().unwrap().1.unwrap_err().outcome, Outcome::Unknown);
}

#[test]
fn shed_call_causes_refusals_only_if_the_backlog_and_the_overload_have_lasted() {
    let refusal_counts = [[200, 4000], [1000, 3900], [1000, 4000]].map(|durations_ms| {
        let [backlog_duration, overload_duration] = durations_ms.map(Duration::from_millis);
        let mut sender = Sender::default();
        sender.submit_request(0, create_send(0, 8));
        sender.take_calls(0);
        let credit = Credit::for_shed_call(3000, backlog_duration, overload_duration, 256);
        sender.calls.handle_busy(&create_context(0), &mut sender.outbox, &create_send(0, 0).group, credit);
        sender.submit_request(1, create_send(0, 8));
        sender.calls.completions.len()
    });
    assert_eq!(refusal_counts, [0, 0, 1]);
}

#[test]
fn pause_ends_with_its_primary() {
    let (mut sender, mut directory) = (Sender::default(), DIRECTORY.clone());
    sender.submit_request(0, create_send(0, 8));
    sender.take_calls(0);
    let credit = Credit::for_shed_call(3000, Duration::MAX, Duration::ZERO, 256);
    sender.calls.handle_busy(&create_context(0), &mut sender.outbox, &create_send(0, 0).group, credit);
    sender.submit_request(1, create_send(0, 8));
    directory.apply_changes(vec![Change::SetPrimary { shard: ShardId::ROOT, primary: Some(PeerIndex(1)) }]).unwrap();
    sender.calls.reroute_calls(&Context { directory: &directory, ..create_context(2) }, &mut sender.outbox);
    assert_eq!(sender.take_calls(2).len(), 2);
}

#[test]
fn calls_after_a_split_wait_behind_earlier_ones() {
    let (mut sender, mut directory) = (Sender::default(), DIRECTORY.clone());
    (0..20).for_each(|_| sender.submit_request(0, create_send(0, 4000)));
    sender.take_calls(0);
    directory.apply_changes(vec![Change::Split { shard: ShardId::ROOT }]).unwrap();
    let context = Context { directory: &directory, ..create_context(0) };
    sender.calls.reroute_calls(&context, &mut sender.outbox);
    sender.calls.submit_request(&context, &mut sender.outbox, 0, create_send(0, 8));
    let mut counters = Vec::new();
    for counter in 1..=21 {
        counters.extend(sender.take_calls(0).iter().map(|call| call.counter));
        sender.acknowledge_send(0, counter, Credit::INITIAL);
    }
    assert!(counters.into_iter().eq(1..=21) && sender.has_only_obsolete_windows());
}

#[test]
fn late_commits_pause_many_senders_but_not_a_dozen() {
    let [few, many] = [12, 1000].map(|sender_count| {
        let mut controller = CreditController::default();
        controller.record_call(Time(0), PeerIndex(0), 0);
        controller.handle_commit(Time(1000), 0);
        (1..=sender_count * 20)
            .for_each(|index| controller.record_call(Time(1000), PeerIndex(index % sender_count), index.into()));
        controller.handle_commit(Time(2_000_000), 100);
        controller.handle_commit(Time(2_200_000), 200);
        controller.get_credit().overload_pause_millis.unwrap()
    });
    assert!(few < 500 && many > 2000, "{few} and {many} ms");
}

#[test]
fn pages_in_flight_are_bounded_and_delay_no_send_of_another_group() {
    let mut sender = Sender::default();
    let operation = Operation::ReadMessages { after: 0, limit: 1000 };
    (0..100).for_each(|index| {
        sender.submit_request(0, Request { operation: operation.clone(), ..create_send(index % 50, 0) })
    });
    (0..2).for_each(|_| sender.submit_request(0, create_send(50, 8)));
    let mut in_flight: VecDeque<_> = sender.take_calls(0).into();
    assert!(
        in_flight.iter().map(|call| &call.group).eq(&[0, 1, 2, 3, 50, 50].map(|number| create_send(number, 0).group))
    );
    while let Some(call) = in_flight.pop_front() {
        sender.acknowledge_send(1, call.counter, Credit::INITIAL);
        in_flight.extend(sender.take_calls(1));
        assert!(in_flight.iter().filter(|call| call.operation.is_read()).count() <= 4);
    }
    assert_eq!(sender.calls.get_pending_count(), 0);
}

#[test]
fn pipeline_to_a_shared_shard_is_limited_by_the_queue_that_it_causes_and_not_by_distance() {
    // The shard takes 4,000 calls a second.
    for round_trip_ms in [4, 80] {
        let (mut sender, credit) =
            (Sender::default(), Credit { window_bytes: 1 << 20, is_shared: true, ..Credit::INITIAL });
        (0..7000).for_each(|_| sender.submit_request(0, create_send(0, 4000)));
        let (mut replies, mut busy_until_us, mut max_queue_us, mut saved_count) = (VecDeque::new(), 0, 0, 0);
        for time_ms in 0..2500 {
            while let Some((_, counter)) = replies.pop_front_if(|(due_us, _)| *due_us <= time_ms * 1000) {
                sender.acknowledge_send(time_ms, counter, credit);
                saved_count += u64::from((1000..1500).contains(&time_ms));
            }
            for call in sender.take_calls(time_ms) {
                busy_until_us = 250 + busy_until_us.max(time_ms * 1000);
                max_queue_us = max_queue_us.max(busy_until_us - time_ms * 1000);
                replies.push_back((busy_until_us + round_trip_ms * 1000, call.counter));
            }
        }
        let summary = format!("{round_trip_ms} ms: {saved_count} saved in 500 ms, a queue of {max_queue_us} us");
        assert!(saved_count >= 100 && max_queue_us <= 3000 + round_trip_ms * 1000 / 2, "{summary}");
    }
}

#[test]
fn overload_by_one_caller_refuses_no_send_of_a_pipelining_one() {
    let (mut sender, mut in_flight, mut pipelined_count) = (Sender::default(), VecDeque::new(), 0);
    let create_request = |caller: u32| Request { source: SubscriberId(caller), ..create_send(caller as usize, 8) };
    let mut results = [[0; 2]; 2];
    for time_ms in 0..5000 {
        (0..3).for_each(|_| {
            sender.calls.submit_request(&create_context(time_ms), &mut sender.outbox, 0, create_request(0))
        });
        for _ in std::mem::replace(&mut pipelined_count, 1000)..1000 {
            sender.calls.submit_request(&create_context(time_ms), &mut sender.outbox, 1, create_request(1));
        }
        in_flight
            .pop_front()
            .into_iter()
            .for_each(|counter| sender.acknowledge_send(time_ms, counter, Credit::INITIAL));
        in_flight.extend(
            sender
                .take_calls(time_ms)
                .iter()
                .map(|call| call.counter)
                .filter(|counter| !in_flight.contains(counter))
                .collect::<Vec<_>>(),
        );
        for (caller, result) in sender.calls.completions.drain(..) {
            results[caller as usize][usize::from(result.is_err())] += 1;
            pipelined_count -= caller;
        }
    }
    assert!(
        matches!(results, [[(1000..), (10_000..)], [(1000..), 0]]),
        "saved and refused sends by caller: {results:?}"
    );
}

#[test]
fn waiting_call_takes_its_counter_after_the_calls_that_pass_it() {
    let mut sender = Sender::default();
    let paused_group = create_send(0, 8).group;
    sender.calls.fan_out_pauses.pause_group(Time(0), paused_group.clone(), Vec::new(), 1 << 20);
    sender.submit_request(0, create_send(0, 8));
    for _ in 0..3 {
        sender.submit_request(1, create_send(1, 8));
        let [call] = &sender.take_calls(1)[..] else { panic!("expected one call") };
        assert_eq!(call.floor, call.counter);
        sender.acknowledge_send(1, call.counter, Credit::INITIAL);
    }
    sender.calls.resume_groups(&create_context(1000), &mut sender.outbox, |_, _| false);
    let calls = Vec::from_iter(sender.take_calls(1000).into_iter().map(|call| (call.group, call.counter)));
    assert_eq!(calls, [(paused_group, 4)]);
}

#[test]
fn many_paused_groups_hold_back_only_groups_that_may_share_their_links() {
    let mut sender = Sender::default();
    for number in 10..30 {
        sender.calls.fan_out_pauses.pause_group(Time(0), create_send(number, 8).group, Vec::new(), 1 << 20);
    }
    sender.calls.fan_out_pauses.record_multicast(Time(0), &create_send(1, 8).group);
    [10, 0, 1, 1].into_iter().for_each(|number| sender.submit_request(1, create_send(number, 8)));
    let groups = Vec::from_iter(sender.take_calls(1).into_iter().map(|call| call.group));
    assert_eq!(groups, [create_send(1, 8).group, create_send(1, 8).group]);
}

#[test]
fn transient_send_after_an_unknown_outcome_waits_for_a_logged_call() {
    let mut sender = Sender::default();
    sender.submit_request(0, Request { timeout: Duration::from_millis(50), ..create_send(0, 8) });
    sender.take_calls(50);
    assert_eq!(sender.calls.completions.pop_front().unwrap().1.unwrap_err().outcome, Outcome::Unknown);
    let operation = Operation::SendTransient { payload: PAYLOAD[..8].into() };
    sender.calls.submit_transient(&create_context(60), 60, Request { operation, ..create_send(0, 8) });
    // This panics at a query for the members.
    let [fence] = &sender.take_calls(60)[..] else { panic!("expected one call") };
    assert!(fence.operation.is_read() && fence.counter == 2);
    sender.acknowledge_send(70, fence.counter, Credit::INITIAL);
    sender.calls.run_timers(&create_context(70), &mut sender.outbox);
    let output = sender.outbox.outputs.pop_front();
    assert!(matches!(output, Some(MemberOutput::ToShard { message: ToShard::QueryMembers(_), .. })), "{output:?}");
    assert!(sender.calls.completions.is_empty());
}
