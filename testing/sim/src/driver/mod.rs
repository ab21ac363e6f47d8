//! Plays the part of the operating system and of the node's event loop for one machine.

mod core_thread;
mod io;
mod lifecycle;
mod shard_thread;

pub use core_thread::CoreThread;
pub use shard_thread::ShardThread;

use listcast_group::Operation;
use listcast_peer::FatalError;
use listcast_storage::CrashOutcome;
use listcast_wire::Time;
use rand::RngExt;

use crate::Random;
use crate::check::{Promise, Violation};
use crate::client::{NewCall, parse_group_name};
use crate::cluster::Environment;
use crate::features::FIRST_TOKEN;
use crate::history::PeerNumber;
use crate::journal::{Entry, Journal};
use crate::machine::Machine;
use crate::network::Interface;
use crate::upgrades::{NEXT_RELEASE, check_active_version};
use crate::worker::{Command, IoEvent, Output};

/// One machine at one instant.
pub struct Driver<'a> {
    pub now: Time,
    pub peer: PeerNumber,
    pub machine: &'a mut Machine,
    pub environment: Environment<'a>,
    pub random: &'a mut Random,
    pub output: &'a mut Output,
}

impl Driver<'_> {
    /// Wakes the process after a scheduling delay, during which more inputs may arrive.
    pub fn request_flush(&mut self) {
        let delay =
            self.random.random_range(0..=self.environment.configuration.max_scheduling_delay.as_micros() as u64);
        self.schedule_wake(Time(self.now.0 + delay));
    }

    fn schedule_wake(&mut self, time: Time) {
        let time = self.machine.interface.processor.as_mut().map_or(time, |processor| {
            processor.ready_time = Some(processor.ready_time.map_or(time, |earlier| earlier.min(time)));
            time.max(processor.busy_until)
        });
        let Some(process) = self.machine.get_active_process() else { return };
        if process.wake_time.is_none_or(|wake_time| time < wake_time) {
            process.wake_time = Some(time);
            self.output.events.push(time, (self.peer, IoEvent::Wake));
        }
    }

    pub fn handle_event(&mut self, event: IoEvent) -> Result<(), Violation> {
        if let Some(shared) = self.environment.directories.filter(|shared| shared.is_offered)
            && let Some(process) = self.machine.get_active_process()
        {
            let clock_time = process.read_clock(self.now);
            process.peer.offer_directory(clock_time, &shared.newest);
        }
        let has_input = match event {
            IoEvent::Datagram(datagram) => self.receive_datagram(datagram),
            IoEvent::WriteCompleted { run_count, .. } if run_count != self.machine.run_count => false,
            IoEvent::WriteCompleted { volume, write, .. } => {
                self.machine.volumes[volume].complete_write(write);
                true
            }
            IoEvent::SegmentOperationsCompleted { run_count } if run_count != self.machine.run_count => false,
            IoEvent::SegmentOperationsCompleted { .. } => {
                self.machine.segment_volume.complete_operations();
                true
            }
            IoEvent::Command(command) => self.apply_command(*command).map(|()| true)?,
            IoEvent::RunShardWorker => {
                self.run_shard_worker();
                false
            }
            IoEvent::Wake => {
                let process = self.machine.get_active_process();
                let is_due = process.is_some_and(|process| process.wake_time.take_if(|due| *due == self.now).is_some());
                return if is_due && self.acquire_core() { self.run_iteration() } else { Ok(()) };
            }
        };
        match has_input {
            true if let Some(processor) = &mut self.machine.interface.processor => {
                let wake_time = processor.draw_wake_time(self.now, self.random);
                self.schedule_wake(wake_time)
            }
            true if self.environment.configuration.max_scheduling_delay.is_zero() => self.flush_process()?,
            true => self.request_flush(),
            false => {}
        }
        Ok(())
    }

    fn apply_command(&mut self, command: Command) -> Result<(), Violation> {
        match (command, &mut self.machine.process) {
            (Command::Start { seeds }, None) => {
                self.machine.configured_seeds = seeds;
                self.start_process()?;
            }
            (Command::Kill, _) => _ = self.stop_process(Some(CrashOutcome::default())),
            (Command::Drain, _) => self.drain_process(),
            (Command::Call(call), Some(process)) if !process.is_draining && self.machine.subscriber.is_connected() => {
                self.start_call(call);
            }
            (Command::KillAtAcknowledgment, Some(process)) => process.is_killed_at_acknowledgment = true,
            (Command::StopForwarding, Some(process)) => process.is_forwarding = false,
            _ => {}
        }
        Ok(())
    }

    /// Returns whether the application could start `call`. A flush must follow.
    pub fn start_call(&mut self, call: NewCall) -> bool {
        let Machine { process: Some(process), client, .. } = &mut *self.machine else { return false };
        client.start_call(
            process,
            &mut Journal { now: self.now, peer: self.peer, entries: &mut self.output.entries },
            call,
        )
    }

    /// Makes the application acknowledge everything that it has processed, without confirmation.
    pub fn send_acks(&mut self) {
        let Machine { process: Some(process), subscriber, .. } = &mut *self.machine else { return };
        subscriber
            .send_acks(process, &mut Journal { now: self.now, peer: self.peer, entries: &mut self.output.entries });
        self.request_flush();
    }

    /// Runs the process and its application until neither has an input. Returns whether a call has ended.
    fn run_application(&mut self) -> bool {
        let Machine { process: Some(process), client, subscriber, .. } = &mut *self.machine else { return false };
        let journal = &mut Journal { now: self.now, peer: self.peer, entries: &mut self.output.entries };
        let mut has_completion = false;
        loop {
            process.flush(self.now);
            while let Some((token, result)) = process.poll_completion() {
                has_completion = true;
                if let Some(index) = token.checked_sub(FIRST_TOKEN) {
                    tracing::debug!(token, ?result, "feature result");
                    journal.record_entry(Entry::FeatureResult(index as usize, result));
                    continue;
                }
                if let Some(request) = client.find_request(token).filter(|_| result.is_err())
                    && let Operation::Ack { sequence, .. } = request.operation
                {
                    subscriber.repeat_ack(parse_group_name(&request.group), sequence);
                }
                client.handle_completion(journal, token, result);
            }
            let has_retried = client.retry_calls(process, journal);
            if !subscriber.poll_events(process, journal, self.environment.messages) && !has_retried {
                break;
            }
        }
        while let Some((token, result)) = process.peer.poll_cluster_status() {
            journal.record_entry(Entry::Status(token, result.map_err(|error| error.message).into()));
        }
        while let Some((token, result)) = process.peer.poll_operator_result() {
            journal.record_entry(Entry::OperatorResult(token, result));
        }
        has_completion
    }

    /// Returns whether the process can run now. If not, it is woken when a core of its host is free.
    fn acquire_core(&mut self) -> bool {
        let Some(processor) = &mut self.machine.interface.processor else { return true };
        let Some(cores) = self.output.host_cores.get_mut(&self.machine.host) else { return true };
        processor.reserve_core(self.now, cores);
        let is_acquired = processor.busy_until <= self.now;
        if !is_acquired {
            self.schedule_wake(self.now);
        }
        is_acquired
    }

    /// Flushes the process. One with a CPU cost first takes a batch from its socket buffer.
    fn run_iteration(&mut self) -> Result<(), Violation> {
        let Machine {
            process: Some(process),
            interface: Interface { processor: Some(processor), .. },
            usage,
            client,
            ..
        } = &mut *self.machine
        else {
            return self.flush_process();
        };
        let journal = &mut Journal { now: self.now, peer: self.peer, entries: &mut self.output.entries };
        client.extend_deadlines(journal, processor.ready_time.take().unwrap_or(self.now));
        let start_key_count = process.peer.count_key_agreements();
        let (start_usage, mut datagram_count) = (*usage, 0);
        while !process.peer.is_batch_full(datagram_count, (usage.received_bytes - start_usage.received_bytes) as usize)
            && let Some(datagram) = processor.pop_datagram()
        {
            datagram_count += 1;
            usage.record_arrival(datagram.bytes.len());
            process.handle_datagram(self.now, datagram);
        }
        let has_more_input = !processor.socket_buffer.is_empty();
        let clock_time = process.read_clock(self.now);
        process.peer.finish_batch(clock_time, datagram_count, has_more_input);
        self.flush_process()?;
        let usage = self.machine.usage - start_usage;
        // The flush may have restarted the process, whose count then starts at 0.
        let end_key_count = self.machine.process.as_ref().map_or(0, |process| process.peer.count_key_agreements());
        let key_count = end_key_count.saturating_sub(start_key_count);
        if let Some(processor) = &mut self.machine.interface.processor {
            processor.charge_iteration(self.now, usage, key_count, self.output.host_cores.get_mut(&self.machine.host));
        }
        // The flush has set its timer before its cost was known.
        let wake_time = self.machine.get_active_process().and_then(|process| process.wake_time.take());
        has_more_input.then_some(self.now).or(wake_time).into_iter().for_each(|time| self.schedule_wake(time));
        Ok(())
    }

    fn flush_process(&mut self) -> Result<(), Violation> {
        self.switch_threads();
        let has_completion = self.schedule_event_loop() && self.run_application();
        if let Some(process) = self.machine.get_active_process() {
            let now = process.read_clock(self.now);
            process.core_thread.flush_core(&mut process.peer, now);
        }
        let Some(process) = self.machine.process.as_ref().filter(|process| !process.is_paused) else { return Ok(()) };
        self.machine.usage.wake_count += 1;
        if self.environment.directories.is_some() && process.peer.get_roles().is_controller_leader {
            self.output.leader_directory = process.peer.get_directory().cloned();
        }
        let (is_draining, needs_restart, error) =
            (process.is_draining, process.peer.needs_restart(), process.peer.get_fatal_error());
        if self.machine.is_decommissioned && (needs_restart || matches!(error, Some(FatalError::Decommissioned))) {
            self.retire_machine();
            return Ok(());
        }
        process.peer.get_directory().map_or(Ok(()), check_active_version)?;
        if let Some(FatalError::OutdatedRelease(_)) = error {
            // The operator follows the error message.
            self.machine.release = NEXT_RELEASE;
            self.stop_process(None);
            return if is_draining { Ok(()) } else { self.start_process() };
        }
        if let Some(error) = error {
            return Promise::NoCrash.fail(format!("peer {} stopped: {error}", self.peer));
        }
        if has_completion && process.is_killed_at_acknowledgment {
            return self.apply_command(Command::Kill);
        }
        let has_exited = needs_restart || (is_draining && process.peer.is_drained());
        self.perform_io()?;
        self.forward_wakes();
        if has_exited {
            self.stop_process(None);
        }
        if needs_restart && !is_draining { self.start_process() } else { Ok(()) }
    }
}
