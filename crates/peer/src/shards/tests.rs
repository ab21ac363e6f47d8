use super::queue::{MAX_QUEUED_INPUT_COUNT, MAX_WORKER_DELAY};
use super::*;
use listcast_directory::{ClusterSettings, Directory, NetworkConditions, testing::create_admission};
use listcast_group::protocol::ToMember;
use listcast_storage::MemoryStorage;
use listcast_wire::PeerIndex;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Wake;

const LOCAL: Endpoint = Endpoint { index: PeerIndex(0), incarnation: 1 };

#[derive(Default)]
pub(crate) struct WakeCounter(AtomicUsize);

impl WakeCounter {
    pub fn take_count(&self) -> usize {
        self.0.swap(0, Ordering::Relaxed)
    }
}

impl Wake for WakeCounter {
    fn wake(self: Arc<Self>) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
}

/// A detached host without a shard, which answers each probe with a redirect.
struct Fixture {
    shards: Shards,
    worker: ShardWorker,
    /// Of the worker and of the peer.
    wake_counters: [Arc<WakeCounter>; 2],
    directory: Directory,
    now: Time,
    probe_count: usize,
}

fn create_context(now: Time, directory: &Directory) -> Context<'_> {
    Context { now, directory, local: LOCAL, local_id: PeerId([0; 16]), network: &NetworkConditions::UNMEASURED }
}

/// Returns the number of the probe that `output` answers, and the directory version at which that was handled.
fn parse_redirect(output: ShardOutput) -> (usize, u64) {
    let ShardOutput::ToMember { message: ToMember::Redirect { group, directory_version, .. }, .. } = output else {
        panic!("expected a redirect, got {output:?}")
    };
    (group.as_str().parse().unwrap(), directory_version)
}

impl Fixture {
    fn new() -> Self {
        let (directory, now) = (Directory::new([1; 16], ClusterSettings::default()), Time(0));
        let mut shards = Shards::new(ShardHost::open(Box::new(MemoryStorage::new())).unwrap());
        let wake_counters: [Arc<WakeCounter>; 2] = Default::default();
        let [worker_waker, peer_waker] = wake_counters.clone().map(Waker::from);
        let worker = shards.detach_host(&create_context(now, &directory), worker_waker, peer_waker).unwrap();
        Self { shards, worker, wake_counters, directory, now, probe_count: 0 }
    }

    fn send_probes(&mut self, count: usize) {
        for number in self.probe_count..self.probe_count + count {
            let (context, group) = (create_context(self.now, &self.directory), number.to_string().parse().unwrap());
            self.shards.handle_member_message(&context, LOCAL, context.local_id, ToShard::Probe(group));
        }
        self.probe_count += count;
    }

    fn flush(&mut self) -> Vec<(usize, u64)> {
        let mut redirects = Vec::new();
        self.shards.flush(&create_context(self.now, &self.directory), |output| redirects.push(parse_redirect(output)));
        redirects
    }

    fn take_wake_counts(&self) -> [usize; 2] {
        self.wake_counters.each_ref().map(|counter| counter.take_count())
    }
}

#[test]
fn inputs_keep_their_order_and_directory_and_a_batch_costs_one_wake_up_each_way() {
    let mut fixture = Fixture::new();
    fixture.send_probes(2);
    assert_eq!(fixture.flush(), []);
    fixture.directory.apply_changes(vec![create_admission(0, "main", 0)]).unwrap();
    fixture.send_probes(1);
    assert_eq!(fixture.flush(), []);
    assert_eq!([(); 2].map(|()| fixture.worker.run_batch()), [WorkerProgress::Busy, WorkerProgress::Idle]);
    assert_eq!(fixture.take_wake_counts(), [1, 1]);
    assert_eq!(fixture.flush(), [(0, 0), (1, 0), (2, 1)]);
    // A batch without a result ends the exchange.
    assert_eq!(fixture.worker.run_batch(), WorkerProgress::Busy);
    assert_eq!(fixture.take_wake_counts(), [1, 0]);
}

#[test]
fn peer_runs_the_batch_of_a_worker_that_is_behind() {
    for (probe_count, delay) in [(MAX_QUEUED_INPUT_COUNT, Default::default()), (1, MAX_WORKER_DELAY)] {
        let mut fixture = Fixture::new();
        fixture.send_probes(probe_count);
        assert_eq!(fixture.flush(), []);
        fixture.now = fixture.now + delay;
        assert_eq!(fixture.flush().len(), probe_count);
    }
}

#[test]
fn attaching_loses_no_input_or_output() {
    let mut fixture = Fixture::new();
    for runs_batch in [true, false] {
        fixture.send_probes(1);
        fixture.shards.flush(&create_context(fixture.now, &fixture.directory), |_| assert!(!runs_batch));
        if runs_batch {
            fixture.worker.run_batch();
        }
    }
    fixture.worker.run_batch();
    fixture.send_probes(1);
    let mut redirects = Vec::new();
    fixture.shards.attach_host(|output| redirects.push(parse_redirect(output)));
    assert_eq!(redirects, [(1, 0), (2, 0)]);
    assert_eq!(fixture.worker.run_batch(), WorkerProgress::Ended);
    fixture.send_probes(1);
    assert_eq!(fixture.flush(), [(3, 0)]);
}

#[test]
fn outputs_of_a_thread_stay_in_order() {
    let mut fixture = Fixture::new();
    let worker = ShardWorker(fixture.worker.0.clone());
    let thread = std::thread::spawn(move || {
        while worker.run_batch() != WorkerProgress::Ended {
            std::thread::yield_now();
        }
    });
    let mut redirects = Vec::new();
    for round in 0..3000 {
        fixture.now = fixture.now + MAX_WORKER_DELAY / 20;
        fixture.send_probes(round % 7);
        redirects.extend(fixture.flush());
    }
    fixture.shards.attach_host(|output| redirects.push(parse_redirect(output)));
    thread.join().unwrap();
    assert!(redirects.iter().map(|(number, _)| *number).eq(0..fixture.probe_count));
}

#[test]
fn panic_of_the_worker_reaches_the_peer() {
    let mut fixture = Fixture::new();
    fixture.shards.update_host(|_| panic!("an invariant is broken"));
    fixture.flush();
    assert!(catch_unwind(AssertUnwindSafe(|| fixture.worker.run_batch())).is_err());
    fixture.now = fixture.now + MAX_WORKER_DELAY;
    assert!(catch_unwind(AssertUnwindSafe(|| fixture.flush())).is_err());
}

#[test]
fn dropping_the_peer_drops_the_host_and_ends_the_worker() {
    let Fixture { shards, worker, wake_counters, .. } = Fixture::new();
    drop(shards);
    assert!(worker.0.lock_state().is_none());
    assert_eq!((wake_counters[0].take_count(), worker.run_batch()), (1, WorkerProgress::Ended));
}
