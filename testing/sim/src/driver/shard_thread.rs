//! Plays the part of the thread that runs a process's detached shards. It starts, stops and is scheduled at random times.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Wake;
use std::time::Duration;

use listcast_peer::{ShardWorker, WorkerProgress};
use listcast_wire::Time;

use super::Driver;
use crate::worker::IoEvent;
use crate::{Random, draw_duration};

/// The bounds of the time for which the shards or the core stay attached or detached.
const MIN_PERIOD: Duration = Duration::from_millis(1);
const MAX_ATTACHED_PERIOD: Duration = Duration::from_secs(2);
const MAX_DETACHED_PERIOD: Duration = Duration::from_secs(30);

pub(super) fn draw_period(random: &mut Random, is_detached: bool) -> Duration {
    draw_duration(random, MIN_PERIOD, if is_detached { MAX_DETACHED_PERIOD } else { MAX_ATTACHED_PERIOD })
}

#[derive(Default)]
pub(super) struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl WakeFlag {
    fn take_wake(&self) -> bool {
        self.0.swap(false, Ordering::Relaxed)
    }
}

#[derive(Default)]
pub struct ShardThread {
    worker: Option<ShardWorker>,
    worker_flag: Arc<WakeFlag>,
    peer_flag: Arc<WakeFlag>,
    /// The time of the one [`IoEvent::RunShardWorker`] that is valid.
    run_time: Option<Time>,
    /// The first flush from this time on attaches or detaches the shards.
    switch_time: Time,
}

impl ShardThread {
    /// A pause has dropped the event.
    pub fn resume(&mut self) {
        self.worker_flag.0.fetch_or(self.run_time.take().is_some(), Ordering::Relaxed);
    }
}

impl Driver<'_> {
    /// Attaches or detaches the shards and the core if that is due. A flush must follow.
    pub(super) fn switch_threads(&mut self) {
        let Some(max_delay) = self.environment.configuration.max_thread_delay else { return };
        let Some(process) = self.machine.get_active_process() else { return };
        let (now, thread) = (process.read_clock(self.now), &mut process.shard_thread);
        process.core_thread.begin_flush(&mut process.peer, now, max_delay, self.random);
        if self.now < thread.switch_time {
            return;
        }
        if let Some(worker) = thread.worker.take() {
            process.peer.attach_shards(now);
            assert_eq!(worker.run_batch(), WorkerProgress::Ended);
            thread.run_time = None;
        } else {
            let (worker_waker, peer_waker) = (thread.worker_flag.clone().into(), thread.peer_flag.clone().into());
            thread.worker = process.peer.detach_shards(now, worker_waker, peer_waker);
        }
        thread.switch_time = self.now + draw_period(self.random, thread.worker.is_some());
    }

    /// Schedules the worker and the peer if the other has woken them.
    pub(super) fn forward_wakes(&mut self) {
        let Some(max_delay) = self.environment.configuration.max_thread_delay else { return };
        let Some(process) = self.machine.get_active_process() else { return };
        let thread = &mut process.shard_thread;
        if thread.worker_flag.take_wake() && thread.run_time.is_none() && thread.worker.is_some() {
            let run_time = self.now + draw_duration(self.random, Duration::from_micros(1), max_delay);
            self.output.events.push(*thread.run_time.insert(run_time), (self.peer, IoEvent::RunShardWorker));
        }
        if thread.peer_flag.take_wake() | process.core_thread.loop_flag.take_wake() {
            self.request_flush();
        }
    }

    pub(super) fn run_shard_worker(&mut self) {
        let Some(thread) = self.machine.get_active_process().map(|process| &mut process.shard_thread) else { return };
        if let Some(worker) = thread.run_time.take_if(|time| *time == self.now).and(thread.worker.as_ref()) {
            while worker.run_batch() == WorkerProgress::Busy {}
            self.start_writes();
            self.forward_wakes();
        }
    }
}
