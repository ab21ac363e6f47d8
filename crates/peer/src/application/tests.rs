use super::detached::{MAX_FLUSH_BODY_BYTES, STATUS_INTERVAL};
use super::mailbox::MAX_QUEUED_BODY_BYTES;
use super::*;
use crate::shards::tests::WakeCounter;
use crate::{WorkerProgress, create_cluster};
use listcast_directory::{ClusterSettings, Release};
use listcast_group::{Event, Operation, Request, Response};
use listcast_storage::{CrashOutcome, MemoryStorage};
use listcast_transport::ClusterSecret;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

const BODY_BYTES: usize = 1024;

/// The only peer of a cluster, with a detached core.
struct Fixture {
    peer: Peer,
    worker: CoreWorker,
    /// Of the worker and of the peer.
    wake_counters: [Arc<WakeCounter>; 2],
    now: Time,
    events: Vec<Event>,
}

impl Fixture {
    fn new() -> Self {
        let options = PeerOptions {
            identity_seed: [1; 32],
            secret: b"secret".to_vec(),
            advertised_address: "192.0.2.1:1".parse().unwrap(),
            site: "main".into(),
            host: "host".into(),
            is_storage: true,
            seeds: Vec::new(),
            expected_cluster_id: None,
            release: Release::CURRENT,
            random_seed: [2; 32],
        };
        let mut storage = MemoryStorage::new();
        let settings = ClusterSettings { replica_count: 1, write_quorum: 1, ..Default::default() };
        create_cluster(&mut storage, options.identity_seed, [3; 16], settings);
        let storage = MemoryStorage::open_automatic(storage.get_disk().capture_image(CrashOutcome::KEEP_ALL));
        let (mut now, mut events) = (Time(0), Vec::new());
        let mut peer = Peer::new(now, options, Box::new(MemoryStorage::new()), Box::new(storage)).unwrap();
        let wake_counters: [Arc<WakeCounter>; 2] = Default::default();
        let [worker_waker, peer_waker] = wake_counters.clone().map(Waker::from);
        assert!(peer.detach_core(now, worker_waker.clone(), peer_waker.clone()).is_none());
        for _ in 0..300 {
            now = now + Duration::from_millis(10);
            peer.flush(now, &mut events);
        }
        let worker = peer.detach_core(now, worker_waker, peer_waker).expect("the peer is admitted");
        peer.release_core();
        let fixture = Self { peer, worker, wake_counters, now, events };
        fixture.take_wake_counts();
        fixture
    }

    fn run_worker(&self) -> WorkerProgress {
        self.worker.run_batch(|core, sink| core.flush(self.now, sink))
    }

    fn flush(&mut self) {
        self.peer.flush(self.now, &mut self.events);
    }

    /// Has the core pass malformed multicasts to the member, which counts them.
    fn receive_multicasts(&mut self, count: usize) {
        (0..count).for_each(|_| self.peer.queue_local_multicast(&[0xff; BODY_BYTES]));
        self.peer.release_core();
        assert_eq!(self.run_worker(), WorkerProgress::Busy);
    }

    fn count_multicasts(&self) -> usize {
        self.peer.get_member_roles().malformed_multicast_count as usize
    }

    fn take_wake_counts(&self) -> [usize; 2] {
        self.wake_counters.each_ref().map(|counter| counter.take_count())
    }

    fn submit_creation(&mut self) {
        let operation = Operation::Create { members: vec![self.peer.peer_id()], is_open: true };
        self.peer.submit_request(self.now, 7, Request::new("room".parse().unwrap(), operation));
    }
}

#[test]
fn call_wakes_each_side_once_and_never_borrows_the_core() {
    let mut fixture = Fixture::new();
    fixture.submit_creation();
    fixture.flush();
    assert_eq!((fixture.take_wake_counts(), fixture.peer.poll_completion()), ([1, 0], None));
    assert_eq!([(); 2].map(|()| fixture.run_worker()), [WorkerProgress::Busy; 2]);
    assert_eq!(fixture.take_wake_counts(), [0, 1]);
    fixture.flush();
    assert!(matches!(fixture.peer.poll_completion(), Some((7, Ok(Response::Created { .. })))));
    assert!(fixture.peer.core.get().is_none());
}

#[test]
fn worker_waits_while_the_member_is_far_behind() {
    let (mut fixture, count) = (Fixture::new(), MAX_QUEUED_BODY_BYTES / BODY_BYTES);
    fixture.receive_multicasts(count);
    assert_eq!(fixture.run_worker(), WorkerProgress::Idle);
    fixture.take_wake_counts();
    for expected_count in (1..=count).filter(|count| count.is_multiple_of(MAX_FLUSH_BODY_BYTES / BODY_BYTES)) {
        assert!(fixture.peer.poll_timeout() <= Some(fixture.now));
        fixture.flush();
        assert_eq!(fixture.count_multicasts(), expected_count);
    }
    assert!(fixture.peer.poll_timeout() > Some(fixture.now));
    assert_eq!((fixture.take_wake_counts(), fixture.run_worker()), ([1, 0], WorkerProgress::Busy));
}

#[test]
fn result_of_an_export_does_not_wait_for_the_status_interval() {
    let mut fixture = Fixture::new();
    fixture.flush();
    assert!(fixture.peer.take_status_change());
    fixture.peer.start_export(fixture.now, 7, crate::ExportRequest::Describe);
    fixture.receive_multicasts(0);
    fixture.flush();
    assert!(fixture.peer.take_status_change());
    assert!(matches!(fixture.peer.poll_export(), Some((7, Ok(_)))));
}

#[test]
fn borrowed_core_waits_for_its_release() {
    let mut fixture = Fixture::new();
    assert!(fixture.peer.is_ready());
    assert_eq!(fixture.run_worker(), WorkerProgress::Idle);
    fixture.peer.release_core();
    assert_eq!((fixture.take_wake_counts(), fixture.run_worker()), ([1, 0], WorkerProgress::Busy));
}

#[test]
fn attaching_loses_no_input_or_output() {
    let mut fixture = Fixture::new();
    fixture.receive_multicasts(100);
    fixture.submit_creation();
    fixture.flush();
    fixture.peer.queue_local_multicast(&[0xff]);
    fixture.peer.attach_core(fixture.now);
    assert_eq!(fixture.run_worker(), WorkerProgress::Ended);
    fixture.flush();
    assert_eq!(fixture.count_multicasts(), 101);
    assert!(matches!(fixture.peer.poll_completion(), Some((7, Ok(Response::Created { .. })))));
}

#[test]
fn core_that_must_restart_runs_no_further_and_the_status_shows_it() {
    let mut fixture = Fixture::new();
    fixture.flush();
    assert!(fixture.peer.take_status_change());
    let secret = format!("{}{:064}", ClusterSecret::SUCCESSOR_PREFIX, 1);
    fixture.peer.set_secret(ClusterSecret::from_bytes(secret.as_bytes()));
    fixture.peer.release_core();
    assert_eq!(fixture.run_worker(), WorkerProgress::Idle);
    assert_eq!(fixture.peer.poll_timeout(), Some(fixture.now + STATUS_INTERVAL));
    fixture.now = fixture.now + STATUS_INTERVAL;
    fixture.flush();
    assert!(fixture.peer.take_status_change() && fixture.peer.needs_restart());
}

#[test]
fn panic_of_the_worker_reaches_the_peer_which_still_drops_the_core() {
    let Fixture { peer, worker, .. } = Fixture::new();
    assert!(catch_unwind(AssertUnwindSafe(|| worker.run_batch(|_, _| panic!("an invariant is broken")))).is_err());
    assert!(catch_unwind(AssertUnwindSafe(|| peer.is_ready())).is_err());
    drop(peer);
    assert!(worker.slot.core.lock().is_err_and(|error| error.get_ref().is_none()));
    assert_eq!(worker.run_batch(|_, _| {}), WorkerProgress::Ended);
}
