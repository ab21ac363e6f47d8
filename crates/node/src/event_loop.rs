//! Drives one peer instance: takes a batch of inputs, flushes once, passes the outputs on, and waits.

use crate::commands::Callers;
use crate::counters::Counters;
use crate::handle::Lifecycle;
use crate::hints::HintWriter;
use crate::inbox::{Command, StopMode};
use crate::moderation;
use crate::supervisor::{PeerInstance, Supervisor};
use listcast_peer::{FatalError, PeerStatus};
use listcast_wire::Time;
use std::net::SocketAddr;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;
use tokio::task::JoinSet;

/// The batch limits bound the time for which one node occupies its runtime thread.
const MAX_BATCH_DATAGRAMS: usize = 512;
const MAX_BATCH_COMMANDS: usize = 1024;
/// While events follow each other within this time, their acks wait for the next iteration, at most this long. They are
/// reported in batches anyway, and an iteration of their own costs a fifth of a delivery.
const ACK_DEFERRAL: Duration = Duration::from_millis(250);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(8);
const SEED_RESOLVE_INTERVAL: Duration = Duration::from_secs(2);

/// Why the event loop returned.
pub(crate) enum Exit {
    Stopped,
    Fatal(FatalError),
    /// The directory has removed this process.
    Removed,
    StorageFailed(String),
}

pub(crate) struct EventLoop<'a> {
    supervisor: &'a mut Supervisor,
    instance: &'a mut PeerInstance,
    callers: Callers,
    hint_writer: HintWriter,
    /// Holds at most one task, which resolves the seeds again.
    seed_lookup: JoinSet<Vec<SocketAddr>>,
    command_batch: Vec<Command>,
    transmit_buffer: Vec<u8>,
    drain_deadline: Option<Time>,
    last_event_time: Option<Time>,
    ack_deadline: Time,
    is_ready: bool,
    counters: Counters,
}

impl<'a> EventLoop<'a> {
    pub(crate) fn new(supervisor: &'a mut Supervisor, instance: &'a mut PeerInstance) -> Self {
        Self {
            hint_writer: HintWriter::new(supervisor.data_directory.clone()),
            supervisor,
            instance,
            callers: Callers::default(),
            seed_lookup: JoinSet::new(),
            command_batch: Vec::new(),
            transmit_buffer: Vec::new(),
            drain_deadline: None,
            last_event_time: None,
            ack_deadline: Time::default(),
            is_ready: false,
            counters: Counters::default(),
        }
    }

    pub(crate) async fn run(mut self) -> Exit {
        let exit = loop {
            if let Some(exit) = self.process_batch() {
                break exit;
            }
            self.wait_for_input().await;
        };
        self.supervisor.lifecycle.send_replace(Lifecycle::NotReady);
        drop(self.callers);
        self.hint_writer.finish(&mut self.instance.peer).await;
        exit
    }

    fn process_batch(&mut self) -> Option<Exit> {
        self.counters.iteration_count += 1;
        let now = self.supervisor.timer.get_time();
        let peer = &mut self.instance.peer;
        let datagram_count = self.supervisor.socket.receive_datagrams(MAX_BATCH_DATAGRAMS, |from, datagram| {
            peer.handle_datagram(now, from, datagram);
        });
        let stop_mode = self.supervisor.inbox.take_commands(&mut self.command_batch, MAX_BATCH_COMMANDS);
        moderation::record_inputs(datagram_count + self.command_batch.len(), peer.get_shard_activity(now));
        peer.set_commit_interval(moderation::get_commit_interval());
        self.apply_commands(now);
        match stop_mode {
            Some(StopMode::Abort) => return Some(Exit::Stopped),
            Some(StopMode::Drain) if self.drain_deadline.is_none() => {
                tracing::info!("handing over the roles before stopping");
                self.drain_deadline = Some(now + DRAIN_TIMEOUT);
                self.instance.peer.begin_drain(now);
            }
            _ => {}
        }
        let has_events = self.flush_outputs(now);
        let ack_deadline = has_events.then(|| self.defer_acks(now)).flatten();
        moderation::set_catching_up(self.instance.peer.is_catching_up());
        moderation::set_live_peer_count(
            self.instance.peer.get_directory().map(|directory| directory.live_peer_count()),
        );
        self.update_readiness();
        let hint_deadline = self.hint_writer.save_if_due(&self.instance.peer, now);
        let deadlines = [self.instance.peer.poll_timeout(), self.drain_deadline, hint_deadline, ack_deadline];
        self.supervisor.timer.set_deadline(deadlines.into_iter().flatten().min());
        self.check_exit(now)
    }

    fn apply_commands(&mut self, now: Time) {
        let PeerInstance { peer, monitors } = &mut *self.instance;
        let add_counters = |mut status: PeerStatus| {
            let counters = Counters {
                pause_microseconds: moderation::get_pause_microseconds(),
                restart_count: self.supervisor.restart_count,
                ..self.counters
            };
            listcast_peer::add_counters(&mut status.counters, "node", counters);
            for monitor in &*monitors {
                listcast_peer::add_counters(&mut status.counters, "storage", monitor.get_statistics());
            }
            status
        };
        for command in self.command_batch.drain(..) {
            self.callers.apply_command(peer, now, command, &mut self.supervisor.secrets, add_counters);
        }
    }

    /// Returns the time by which the acks of this iteration's events must be taken, if they are deferred.
    fn defer_acks(&mut self, now: Time) -> Option<Time> {
        self.last_event_time.replace(now).filter(|&time| now - time < ACK_DEFERRAL)?;
        self.supervisor.inbox.defer_acks();
        // The deadline moves in steps, because each move may cost a system call.
        if self.ack_deadline - now < ACK_DEFERRAL / 2 {
            self.ack_deadline = now + ACK_DEFERRAL;
        }
        Some(self.ack_deadline)
    }

    /// Returns whether the subscriber got events.
    fn flush_outputs(&mut self, now: Time) -> bool {
        let peer = &mut self.instance.peer;
        peer.flush(now);
        // Taking events lets the peer release or fetch more. The subscriber's buffer normally ends the loop; the bound
        // matters if another thread empties the buffer just as fast.
        let mut round_count = 0;
        while self.callers.forward_events(peer) > 0 {
            peer.flush(now);
            round_count += 1;
            if round_count == 4 {
                self.supervisor.inbox.wake_event_loop();
                break;
            }
        }
        self.transmit_buffer.clear();
        while let Some(transmit) = peer.poll_transmit(now, &mut self.transmit_buffer) {
            let (destination, contents) = (transmit.destination, &self.transmit_buffer);
            let segment_size = transmit.segment_size.unwrap_or(contents.len()).max(1);
            if let Err(error) = self.supervisor.socket.send_datagrams(destination, contents, segment_size) {
                self.counters.send_error_count += 1;
                if self.counters.send_error_count.is_power_of_two() {
                    tracing::warn!(%destination, %error, count = self.counters.send_error_count, "cannot send a datagram");
                }
            }
            self.transmit_buffer.clear();
        }
        self.callers.forward_results(peer);
        round_count > 0
    }

    fn update_readiness(&mut self) {
        let is_ready = self.instance.peer.is_ready();
        if is_ready != self.is_ready {
            self.is_ready = is_ready;
            self.supervisor.is_controller_vote_forced &= !is_ready;
            tracing::info!(is_ready, "the peer's readiness changed");
            self.supervisor.lifecycle.send_replace(if is_ready { Lifecycle::Ready } else { Lifecycle::NotReady });
        }
        if self.instance.peer.needs_seeds() && self.seed_lookup.is_empty() && self.supervisor.seeds.has_dns_name() {
            let seeds = self.supervisor.seeds.clone();
            self.seed_lookup.spawn(async {
                tokio::time::sleep(SEED_RESOLVE_INTERVAL).await;
                seeds.resolve().await
            });
        }
    }

    fn check_exit(&self, now: Time) -> Option<Exit> {
        let PeerInstance { peer, monitors } = &*self.instance;
        if let Some(error) = peer.get_fatal_error() {
            return Some(Exit::Fatal(error.clone()));
        }
        if let Some(cause) = monitors.iter().find_map(|monitor| monitor.get_failure()) {
            return Some(Exit::StorageFailed(cause.into()));
        }
        if peer.needs_restart() {
            return Some(Exit::Removed);
        }
        let is_drain_expired = now >= self.drain_deadline?;
        if is_drain_expired {
            tracing::warn!(timeout = ?DRAIN_TIMEOUT, "stopping before all roles are handed over");
        }
        (is_drain_expired || peer.is_drained()).then_some(Exit::Stopped)
    }

    async fn wait_for_input(&mut self) {
        let mut has_waited = false;
        let Supervisor { socket, inbox, timer, .. } = &mut *self.supervisor;
        let mut subscriber_room = pin!(self.callers.wait_for_subscriber_room());
        std::future::poll_fn(|context| {
            if !self.seed_lookup.is_empty()
                && let Poll::Ready(Some(Ok(seeds))) = self.seed_lookup.poll_join_next(context)
            {
                self.instance.peer.set_seeds(seeds);
                return Poll::Ready(());
            }
            let has_input = timer.poll_expired(context).is_ready()
                || inbox.poll_woken(context).is_ready()
                || socket.poll_readable(context).is_ready()
                || subscriber_room.as_mut().poll(context).is_ready();
            has_waited |= !has_input;
            if has_input { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        // Under load an input is always ready, and other tasks on this thread, the subscriber among them, must run too.
        if !has_waited {
            tokio::task::yield_now().await;
        }
    }
}
