//! Drives one peer instance: takes a batch of inputs, flushes once, writes the outputs, and waits.
//!
//! A delivery is three system calls: `epoll_wait`, `recvmmsg` and `send`, and needs no flush. See
//! `journal/data-thread.md` and `journal/cold-node.md`.

use crate::NodeError;
use crate::absence::AbsenceTracker;
use crate::address::find_replacement_address;
use crate::commands::Callers;
use crate::core_thread::CoreThread;
use crate::counters::Counters;
use crate::handle::Lifecycle;
use crate::hints::HintWriter;
use crate::inbox::{ACK_DEFERRAL, Command, StopMode};
use crate::load::LoopLoad;
use crate::moderation::Moderator;
use crate::receive_batch::{RECEIVE_BATCH, ReceiveBatch};
use crate::shard_thread::start_shard_thread;
use crate::supervisor::{PeerInstance, PollSummary, Supervisor};
use listcast_connection::AckTable;
use listcast_peer::{FatalError, Peer};
use listcast_wire::{Time, prefetch_value};
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use tokio::io::{Interest, unix::AsyncFd};

/// Bounds the time for which commands delay the other inputs.
const MAX_BATCH_COMMANDS: usize = 1024;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(8);
const SEED_RESOLVE_INTERVAL: Duration = Duration::from_secs(2);

/// Why the event loop returned.
pub(crate) enum Exit {
    Stopped,
    /// The drain has ended with acks that no shard has confirmed.
    UnsavedAcks,
    Fatal(FatalError),
    /// The directory has removed this process.
    Removed,
    /// The secret now names another cluster.
    Moved,
    /// The peer has to be admitted again with another advertised address.
    AddressChanged(std::net::SocketAddr),
    StorageFailed(String),
}

pub(crate) struct EventLoop<'a> {
    pub(crate) supervisor: &'a mut Supervisor,
    pub(crate) instance: &'a mut PeerInstance,
    pub(crate) callers: Callers,
    pub(crate) counters: Counters,
    pub(crate) is_resolving_seeds: bool,
    /// Whether readiness has ended since the last check of the address. A node that can still send regains it at once.
    pub(crate) has_lost_readiness: bool,
    pub(crate) new_address: Option<std::net::SocketAddr>,
    hint_writer: HintWriter,
    hint_deadline: Option<Time>,
    absence: AbsenceTracker,
    command_batch: Vec<Command>,
    ack_batch: AckTable,
    drain_deadline: Option<Time>,
    /// Until this time, an ack does not wake the loop.
    ack_deadline: Option<Time>,
    /// The earliest of all deadlines, as of the latest flush.
    deadline: Time,
    /// The start of the latest iteration, and its number of inputs.
    iteration_time: Time,
    input_count: usize,
    /// Whether the next iteration has work without a new event.
    has_more_work: bool,
    is_ready: bool,
    is_threaded: bool,
    core_thread: Option<CoreThread>,
}

impl<'a> EventLoop<'a> {
    pub(crate) fn new(supervisor: &'a mut Supervisor, instance: &'a mut PeerInstance) -> Self {
        Self {
            absence: AbsenceTracker::new(supervisor.data_directory.clone()),
            hint_writer: HintWriter::new(supervisor.data_directory.clone(), instance.directory_file.clone()),
            counters: Counters { restart_count: supervisor.restart_count, ..Counters::default() },
            supervisor,
            instance,
            callers: Callers::default(),
            is_resolving_seeds: false,
            has_lost_readiness: false,
            new_address: None,
            command_batch: Vec::new(),
            ack_batch: AckTable::default(),
            hint_deadline: None,
            drain_deadline: None,
            ack_deadline: None,
            deadline: Time::default(),
            iteration_time: Time::default(),
            input_count: 0,
            has_more_work: true,
            is_ready: false,
            is_threaded: false,
            core_thread: None,
        }
    }

    pub(crate) async fn run(mut self) -> Result<Exit, NodeError> {
        let exit = if self.supervisor.has_own_thread {
            RECEIVE_BATCH.with_borrow_mut(|batch| self.run_blocking(batch))
        } else {
            self.run_as_task().await
        };
        if self.is_threaded {
            self.set_threaded(false);
        }
        self.supervisor.lifecycle.send_replace(Lifecycle::NotReady);
        self.supervisor.dispatcher.handle_peer_stopped(&mut self.instance.peer, self.supervisor.poller.get_time());
        drop(self.callers);
        self.hint_writer.finish(&mut self.instance.peer, &self.supervisor.secrets).await;
        self.absence.finish().await;
        exit.map_err(NodeError::for_system("wait for events"))
    }

    fn run_blocking(&mut self, batch: &mut ReceiveBatch) -> std::io::Result<Exit> {
        let waker = self.supervisor.poller.create_waker()?;
        self.supervisor.inbox.set_waker(waker.clone());
        let (mut moderator, mut load) = (Moderator::new(), LoopLoad::new(self.supervisor.thread_mode));
        loop {
            if let Some(exit) = self.run_iteration(batch, !self.has_more_work) {
                return Ok(exit);
            }
            self.core_thread.iter().for_each(|thread| load.record_delegated_work(thread.take_usage()));
            if let Some(is_threaded) = load.record_iteration(self.iteration_time, self.input_count, self.has_more_work)
                && (is_threaded || self.is_threaded)
            {
                if is_threaded != self.is_threaded {
                    self.set_threaded(is_threaded);
                }
                self.place_roles(&waker);
            }
            if self.core_thread.is_some() {
                self.instance.peer.release_core();
                continue;
            }
            let interval = moderator.record_iteration(self.iteration_time, self.input_count, &mut self.instance.peer);
            if !interval.is_zero() && !self.has_more_work {
                let pause = self.iteration_time + interval - self.supervisor.poller.get_time();
                self.counters.pause_microseconds += pause.as_micros() as u64;
                std::thread::sleep(pause);
            }
        }
    }

    /// Starts or stops the threads that take work from this loop. Work whose thread cannot start stays here.
    #[cold]
    fn set_threaded(&mut self, is_threaded: bool) {
        tracing::debug!(is_threaded, "the use of further threads changed");
        (self.is_threaded, self.has_more_work) = (is_threaded, true);
        self.counters.thread_start_count += u64::from(is_threaded);
        self.supervisor.is_threaded.send_replace(is_threaded);
        self.stop_core_thread();
        if let Err(error) = self.supervisor.socket.set_threaded(is_threaded) {
            tracing::warn!(%error, "cannot start a thread for the UDP socket");
        }
    }

    /// Gives the shards and the core a thread each while the loop uses further ones, from when the peer is ready.
    #[inline(never)]
    fn place_roles(&mut self, loop_waker: &Waker) {
        if self.core_thread.is_some() {
            return;
        }
        let (peer, now) = (&mut *self.instance.peer, self.supervisor.poller.get_time());
        if !self.is_threaded && peer.are_shards_detached() {
            peer.attach_shards(now);
        }
        if !(self.is_threaded && self.is_ready) {
            return;
        }
        if peer.get_roles().is_storage && !peer.are_shards_detached() {
            start_shard_thread(peer, now, &self.supervisor.inbox);
        }
        if self.drain_deadline.is_none() {
            let result = CoreThread::start(self.supervisor, peer, loop_waker.clone());
            self.core_thread =
                result.inspect_err(|error| tracing::debug!(%error, "cannot start a thread")).ok().flatten();
            self.has_more_work = true;
        }
    }

    /// The thread starts again at the end of the load's sample, if it is still needed.
    pub(crate) fn stop_core_thread(&mut self) {
        if let Some(thread) = self.core_thread.take() {
            thread.stop(self.supervisor, &mut self.instance.peer);
            (self.iteration_time, self.has_more_work) = (self.supervisor.poller.get_time(), true);
        }
    }

    /// The runtime watches the loop's own epoll instance, so any number of nodes share the application's threads.
    #[allow(deprecated, reason = "the replacement is unsafe; an OwnedFd owns one descriptor, as both require")]
    async fn run_as_task(&mut self) -> std::io::Result<Exit> {
        let epoll = AsyncFd::with_interest(self.supervisor.poller.epoll.clone(), Interest::READABLE)?;
        let inbox = self.supervisor.inbox.clone();
        inbox.set_waker(std::future::poll_fn(|context| Poll::Ready(context.waker().clone())).await);
        let poll_input = |context: &mut Context| match epoll.poll_read_ready(context) {
            Poll::Pending if inbox.is_woken() => Poll::Ready(Ok(())),
            poll => poll.map_ok(|mut guard| guard.clear_ready()),
        };
        loop {
            if let Some(exit) = RECEIVE_BATCH.with_borrow_mut(|batch| self.run_iteration(batch, false)) {
                return Ok(exit);
            }
            // Under load an input is always ready, and other tasks, the subscriber among them, must run too.
            if self.has_more_work || inbox.is_woken() {
                tokio::task::yield_now().await;
            } else {
                std::future::poll_fn(poll_input).await?;
            }
        }
    }

    #[inline]
    fn run_iteration(&mut self, batch: &mut ReceiveBatch, may_block: bool) -> Option<Exit> {
        if !self.read_sockets(batch, may_block) {
            let dispatcher = &mut self.supervisor.dispatcher;
            dispatcher.write_streams(self.iteration_time);
            if dispatcher.poll_timeout().is_none_or(|timeout| timeout >= self.deadline) {
                return None;
            }
        }
        self.flush_outputs(self.iteration_time)
    }

    /// Runs the commands and timers, writes all outputs, and sets the next deadline.
    #[inline(never)]
    fn flush_outputs(&mut self, now: Time) -> Option<Exit> {
        self.absence.update_mark(&mut self.instance.peer, now);
        let is_woken = self.supervisor.inbox.is_woken();
        if is_woken || self.ack_deadline.is_some_and(|deadline| deadline - now < ACK_DEFERRAL / 2) {
            match self.apply_commands(now) {
                Some(StopMode::Abort) => return Some(Exit::Stopped),
                Some(StopMode::Drain) if self.drain_deadline.is_none() => {
                    tracing::info!("handing over the roles before stopping");
                    self.stop_core_thread();
                    self.drain_deadline = Some(now + DRAIN_TIMEOUT);
                    self.supervisor.dispatcher.begin_drain(now);
                }
                None if self.new_address.is_some() => return self.new_address.map(Exit::AddressChanged),
                _ => {}
            }
        }
        // A command may have stopped the core's thread, whose time is later.
        let now = self.iteration_time;
        self.write_outputs(now);
        // This blocks, but only once for each `long_absence` and each prefix that confirms it.
        if let Some(prefixes) = self.supervisor.dispatcher.take_absence_prefixes()
            && let Err(error) = self.supervisor.data_directory.write_absence_prefixes(prefixes)
        {
            tracing::warn!(%error, "cannot save which prefixes have confirmed long_absence");
        }
        self.absence.update_mark(&mut self.instance.peer, now);
        let is_status_due = self.instance.peer.take_status_change() | (is_woken && self.core_thread.is_none())
            || self.hint_deadline.is_some_and(|deadline| deadline <= now);
        self.callers.forward_results(&mut self.instance.peer, is_status_due || self.core_thread.is_none());
        if is_status_due {
            self.update_readiness();
            self.hint_deadline = self.hint_writer.save_if_due(&self.instance.peer, &self.supervisor.secrets, now);
            if let Some(version) = self.instance.peer.get_directory().map(|directory| directory.active_version()) {
                self.instance.monitors.iter().for_each(|monitor| monitor.activate_format(version));
            }
        }
        let Supervisor { dispatcher, poller, socket, .. } = &mut *self.supervisor;
        let deadlines = [
            self.instance.peer.poll_timeout(),
            dispatcher.poll_timeout(),
            self.drain_deadline,
            self.ack_deadline,
            self.hint_deadline,
            self.instance.log_marker.as_mut().map(|marker| marker.refresh_if_due(&self.instance.peer, now)),
        ];
        let deadline = deadlines.into_iter().flatten().min();
        self.deadline = deadline.unwrap_or(Time(u64::MAX));
        self.has_more_work |= socket.is_readable || self.deadline <= now;
        if !self.has_more_work {
            poller.set_deadline(deadline);
        }
        is_status_due.then(|| self.check_exit(now))?
    }

    /// Passes the received datagrams to the peer, and marks the ready connections. Returns whether a flush must follow.
    fn read_sockets(&mut self, batch: &mut ReceiveBatch, may_block: bool) -> bool {
        let PollSummary { connection_count, has_signal, has_more } = self.supervisor.poll_sockets(may_block);
        batch.prefetch_first_slot();
        prefetch_value::<Supervisor>(self.supervisor);
        prefetch_value::<Peer>(&self.instance.peer);
        let Supervisor { dispatcher, poller, socket, inbox, .. } = &mut *self.supervisor;
        let now = poller.get_time();
        // A task is woken without an event.
        let is_woken = has_signal || (!may_block && inbox.is_woken());
        let mut needs_flush = is_woken || connection_count > 0 || self.has_more_work || self.deadline <= now;
        self.counters.iteration_count += 1;
        if self.core_thread.is_some() {
            (self.iteration_time, self.input_count, self.has_more_work) = (now, connection_count, has_more);
            // An error of the socket is an event even without interest.
            socket.is_readable = false;
            return needs_flush;
        }
        let mut byte_count = 0;
        let datagram_count = socket.receive_datagrams(batch, |from, datagram, datagram_count| {
            needs_flush |= self.instance.peer.handle_datagram(now, from, datagram, dispatcher);
            byte_count += datagram.len();
            !self.instance.peer.is_batch_full(datagram_count, byte_count)
        });
        self.instance.peer.finish_batch(now, datagram_count, socket.is_readable);
        (self.iteration_time, self.input_count, self.has_more_work) =
            (now, connection_count + datagram_count, has_more);
        needs_flush || socket.is_readable
    }

    /// Applies the handles' commands, and returns their stop request.
    #[inline(never)]
    fn apply_commands(&mut self, now: Time) -> Option<StopMode> {
        let mut batch = std::mem::take(&mut self.command_batch);
        let state = self.supervisor.inbox.take_commands(now, &mut batch, &mut self.ack_batch, MAX_BATCH_COMMANDS);
        self.has_more_work |= self.supervisor.inbox.is_woken();
        // The deadline moves in steps, because each move may cost a system call.
        let kept_deadline = self.ack_deadline.filter(|&deadline| deadline - now >= ACK_DEFERRAL / 2);
        self.ack_deadline = state.are_acks_deferred.then(|| kept_deadline.unwrap_or(now + ACK_DEFERRAL));
        self.input_count += batch.len() + self.ack_batch.count_groups();
        self.ack_batch.drain_acks(|ack| self.supervisor.dispatcher.ack_locally(&mut self.instance.peer, now, ack));
        batch.drain(..).for_each(|command| self.apply_command(now, command));
        self.command_batch = batch;
        state.stop_mode
    }

    fn write_outputs(&mut self, now: Time) {
        let (Supervisor { dispatcher, socket, .. }, peer) = (&mut *self.supervisor, &mut *self.instance.peer);
        dispatcher.flush(peer, now);
        // Other peers go first: a relay's subtree waits for these datagrams.
        if self.core_thread.is_none() {
            socket.send_datagrams(|batch| peer.append_transmit(now, batch));
        }
        dispatcher.write_streams(now);
        self.start_queries();
    }

    #[inline(never)]
    fn update_readiness(&mut self) {
        let is_ready = self.instance.peer.is_ready();
        if is_ready != self.is_ready {
            self.is_ready = is_ready;
            self.has_lost_readiness |= !is_ready;
            tracing::info!(is_ready, "the peer's readiness changed");
            self.supervisor.lifecycle.send_replace(if is_ready { Lifecycle::Ready } else { Lifecycle::NotReady });
        }
        if self.instance.peer.needs_seeds() && !self.is_resolving_seeds {
            self.is_resolving_seeds = true;
            let (seeds, inbox) = (self.supervisor.seeds.clone(), self.supervisor.inbox.clone());
            let (advertise, address) =
                (self.supervisor.advertise.clone(), self.supervisor.peer_options.advertised_address);
            let known_addresses = self.instance.peer.get_remembered_addresses();
            tokio::spawn(async move {
                tokio::time::sleep(SEED_RESOLVE_INTERVAL).await;
                let resolved_seeds = seeds.clone().resolve().await;
                let peer_addresses = [&resolved_seeds.addresses[..], &known_addresses].concat();
                let new_address =
                    find_replacement_address(advertise.as_deref(), &seeds, &peer_addresses, address).await;
                inbox.push_command(Command::SetAddresses { resolved_seeds, new_address });
            });
        }
    }

    #[inline(never)]
    fn check_exit(&self, now: Time) -> Option<Exit> {
        let PeerInstance { peer, monitors, .. } = &*self.instance;
        if let Some(error) = peer.get_fatal_error() {
            return Some(Exit::Fatal(error.clone()));
        }
        if let Some(cause) = monitors.iter().find_map(|monitor| monitor.get_failure()) {
            return Some(Exit::StorageFailed(cause.into()));
        }
        if peer.needs_restart() {
            return Some(if peer.is_moving() { Exit::Moved } else { Exit::Removed });
        }
        let is_drain_expired = now >= self.drain_deadline?;
        if is_drain_expired {
            tracing::warn!(timeout = ?DRAIN_TIMEOUT, "stopping before all roles are handed over");
        }
        let exit = if peer.has_unsaved_acks() { Exit::UnsavedAcks } else { Exit::Stopped };
        (is_drain_expired || (peer.is_drained() && !self.has_more_work)).then_some(exit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn replacement_address_applies_once_after_a_loss_of_readiness_that_has_ended() {
        let directory = tempfile::tempdir().unwrap();
        let [data_directory, secret_file] = ["data", "secret"].map(|name| directory.path().join(name));
        let options = crate::NodeOptions::new(&data_directory, &secret_file, "127.0.0.1:0".parse().unwrap());
        crate::init_cluster(crate::InitOptions { data_directory, secret_file, settings: Default::default() }).unwrap();
        let mut supervisor = Supervisor::prepare(options).await.unwrap();
        let mut instance = supervisor.open_peer().await.unwrap();
        // The new peer is not ready, which this loop takes for a loss.
        let mut event_loop = EventLoop { is_ready: true, ..EventLoop::new(&mut supervisor, &mut instance) };
        event_loop.update_readiness();
        while !event_loop.is_ready {
            assert!(RECEIVE_BATCH.with_borrow_mut(|batch| event_loop.run_iteration(batch, false)).is_none());
            assert!(event_loop.counters.iteration_count < 60_000, "the peer does not become ready");
            std::thread::sleep(Duration::from_millis(1));
        }
        let new_address = "127.0.0.7:7400".parse().ok();
        for expected in [new_address, None] {
            let command = Command::SetAddresses { resolved_seeds: Default::default(), new_address };
            event_loop.apply_command(event_loop.iteration_time, command);
            assert_eq!(event_loop.new_address, expected);
        }
    }
}
