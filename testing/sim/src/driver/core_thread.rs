//! Plays the part of the thread that runs a process's detached core. It starts and stops at random times, and either it
//! or the event loop may stall.

use std::sync::Arc;
use std::time::Duration;

use listcast_peer::{CoreWorker, Peer, PeerCore, WorkerProgress};
use listcast_wire::Time;
use rand::RngExt;

use super::Driver;
use super::shard_thread::{WakeFlag, draw_period};
use crate::journal::Journal;
use crate::machine::Machine;
use crate::{Random, draw_duration};

const STALL_PROBABILITY: f64 = 0.2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    EventLoop,
    Core,
}

/// Times are those of the process's clock, unless stated.
#[derive(Default)]
pub struct CoreThread {
    worker: Option<CoreWorker>,
    pub(super) loop_flag: Arc<WakeFlag>,
    /// The simulated time at which the event loop last ran.
    pub(super) last_loop_time: Time,
    pub(super) has_loop_stalled: bool,
    /// The side that does not run before this time.
    stall: Option<(Side, Time)>,
    /// Whether the worker waits for the event loop.
    is_blocked: bool,
    switch_time: Time,
}

impl CoreThread {
    /// Attaches or detaches the core if that is due, and starts or ends a stall of up to `max_delay`.
    pub(super) fn begin_flush(&mut self, peer: &mut Peer, now: Time, max_delay: Duration, random: &mut Random) {
        if self.switch_time <= now {
            if peer.is_core_detached() {
                peer.attach_core(now);
            } else {
                // The worker runs after each flush of the event loop.
                self.worker = peer.detach_core(now, std::task::Waker::noop().clone(), self.loop_flag.clone().into());
            }
            self.switch_time = now + draw_period(random, peer.is_core_detached());
        }
        self.worker.take_if(|_| !peer.is_core_detached());
        self.stall.take_if(|(_, end_time)| *end_time <= now || self.worker.is_none());
        if self.worker.is_some() && self.stall.is_none() && random.random_bool(STALL_PROBABILITY) {
            let side = if random.random() { Side::EventLoop } else { Side::Core };
            self.stall = Some((side, now + draw_duration(random, Duration::from_micros(1), max_delay)));
        }
    }

    fn is_stalled(&self, side: Side) -> bool {
        self.stall.is_some_and(|(stalled_side, _)| stalled_side == side)
    }

    /// Flushes a detached core. The driver passes it datagrams, and takes its transmits, by borrowing it.
    pub(super) fn flush_core(&mut self, peer: &mut Peer, now: Time) {
        if let Some(worker) = self.worker.as_ref().filter(|_| !self.is_stalled(Side::Core)) {
            peer.release_core();
            self.is_blocked = worker.run_batch(|core, sink| core.flush(now, sink)) == WorkerProgress::Idle;
        }
    }

    /// Returns the next deadline of the process, given that of its event loop.
    pub fn poll_timeout(&self, peer: &Peer, loop_deadline: Option<Time>) -> Option<Time> {
        let can_core_run = peer.is_core_detached() && !self.is_blocked && !self.is_stalled(Side::Core);
        let deadlines = [
            loop_deadline.filter(|_| !self.is_stalled(Side::EventLoop)),
            can_core_run.then(|| PeerCore::poll_timeout(peer)).flatten(),
            self.stall.map(|(_, end_time)| end_time),
        ];
        deadlines.into_iter().flatten().min()
    }
}

impl Driver<'_> {
    /// Returns whether the event loop runs now. Like a pause, a stall extends the deadlines of calls that pass during it.
    pub(super) fn schedule_event_loop(&mut self) -> bool {
        let Machine { process: Some(process), client, .. } = &mut *self.machine else { return false };
        let thread = &mut process.core_thread;
        if process.is_paused {
            return false;
        } else if thread.is_stalled(Side::EventLoop) {
            thread.has_loop_stalled = true;
            return false;
        }
        let journal = &mut Journal { now: self.now, peer: self.peer, entries: &mut self.output.entries };
        let last_run_time = std::mem::replace(&mut thread.last_loop_time, self.now);
        if std::mem::take(&mut thread.has_loop_stalled) {
            client.extend_deadlines(journal, last_run_time);
        }
        true
    }
}
