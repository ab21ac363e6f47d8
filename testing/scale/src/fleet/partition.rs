//! The machines that one thread advances through a time window.

use super::event::{Action, Call, Event, EventKind, Observation};
use super::machine::Machine;
use super::network::{find_peer, get_address, get_delay};
use super::{Environment, PARTITION_COUNT, Usage};
use cpu_time::ThreadTime;
use listcast_directory::Directory;
use listcast_wire::Time;
use std::collections::BinaryHeap;
use std::time::Duration;

const SYNC_TIME: Duration = Duration::from_millis(1);
const CHECKPOINT_TIME: Duration = Duration::from_millis(20);
/// The shortest time from a flush to the timeout that it sets.
const TIMER_RESOLUTION: Duration = Duration::from_micros(20);
const MAX_ACKNOWLEDGMENT_BYTES: usize = 200;

#[derive(Default)]
pub struct Partition {
    pub machines: Vec<Machine>,
    /// The datagrams sent in this window.
    pub outbox: Vec<Event>,
    pub observations: Vec<(Time, u32, Observation)>,
    /// The directory of a controller leader that ran in this window.
    pub leader_directory: Option<Directory>,
    /// What processes used while they led the controllers.
    pub leader_usage: Usage,
    pub event_count: u64,
    queue: BinaryHeap<Event>,
    inserted_count: u64,
    buffer: Vec<u8>,
}

fn get_machine(machines: &mut [Machine], peer: u32) -> &mut Machine {
    &mut machines[(peer / PARTITION_COUNT) as usize]
}

impl Partition {
    pub fn push_event(&mut self, time: Time, peer: u32, kind: EventKind) {
        self.inserted_count += 1;
        self.queue.push(Event { time, number: self.inserted_count, peer, kind });
    }

    pub fn get_next_time(&self) -> Option<Time> {
        self.queue.peek().map(|event| event.time)
    }

    pub fn run_window(&mut self, environment: &Environment, end_time: Time) {
        while self.get_next_time().is_some_and(|time| time < end_time)
            && let Some(Event { time, peer, kind, .. }) = self.queue.pop()
        {
            self.event_count += 1;
            let machine = get_machine(&mut self.machines, peer);
            let is_leader = environment.leader == Some(peer);
            let cpu_start = (machine.is_timed || is_leader).then(|| (ThreadTime::now(), machine.usage));
            if self.apply_event(environment, time, peer, kind) {
                self.run_process(environment, time, peer);
            }
            if let Some((start_time, previous_usage)) = cpu_start {
                let usage = &mut get_machine(&mut self.machines, peer).usage;
                usage.cpu_time += start_time.elapsed();
                if is_leader {
                    self.leader_usage = self.leader_usage + (*usage - previous_usage);
                }
            }
        }
    }

    /// Returns whether the process wakes up.
    fn apply_event(&mut self, environment: &Environment, now: Time, peer: u32, kind: EventKind) -> bool {
        let machine = get_machine(&mut self.machines, peer);
        if let (Some(process), Some(directory)) = (&mut machine.process, &environment.offered_directory) {
            process.peer.offer_directory(now, directory);
        }
        match (kind, &mut machine.process) {
            (EventKind::Action(action), _) => self.apply_action(environment, now, peer, action),
            (_, None) => return false,
            (EventKind::Datagram { from, mut bytes, is_queued }, Some(process)) => {
                if !is_queued && environment.is_bandwidth_limited {
                    if !machine.downlink.can_receive(now) {
                        machine.usage.dropped_datagram_count += 1;
                        return false;
                    }
                    let time = machine.downlink.queue_datagram(now, bytes.len()).start;
                    if time > now {
                        self.push_event(time, peer, EventKind::Datagram { from, bytes, is_queued: true });
                        return false;
                    }
                }
                machine.usage.received_datagram_count += 1;
                machine.usage.received_bytes += bytes.len() as u64;
                process.peer.handle_datagram(now, get_address(from), &mut bytes, &mut process.application.events);
            }
            (EventKind::Timeout, Some(process)) => return process.wake_time.take_if(|time| *time == now).is_some(),
            (EventKind::Write { run_count, .. }, _) if run_count != machine.run_count => return false,
            (EventKind::Write { volume_index, record_count, .. }, Some(process)) => {
                let volume = &mut process.volumes[volume_index];
                if let Some(record_count) = record_count {
                    volume.is_syncing = false;
                    volume.disk.complete_sync(record_count);
                } else {
                    volume.is_checkpointing = false;
                    volume.disk.complete_checkpoint();
                }
            }
        }
        true
    }

    fn apply_action(&mut self, environment: &Environment, now: Time, peer: u32, action: Action) {
        let machine = get_machine(&mut self.machines, peer);
        let Some(process) = &mut machine.process else {
            if let Action::Start { seeds } = action {
                machine.start_process(now, environment, peer, &seeds);
            }
            return;
        };
        let is_serving = process.application.is_subscribed() && !process.is_draining;
        match action {
            Action::Kill => _ = self.stop_process(now, peer),
            Action::Drain => {
                process.is_draining = true;
                process.peer.begin_drain(now);
            }
            Action::Submit { group, operation } if is_serving => {
                let call = Call { group, start_time: now, send: None };
                process.application.submit_operation(&mut process.peer, call, *operation);
            }
            Action::Send { group, payload_bytes, phase } if is_serving => {
                process.application.submit_send(now, &mut process.peer, group, payload_bytes, phase);
            }
            Action::KillAtAcknowledgment => process.is_killed_at_acknowledgment = true,
            Action::StopForwarding => process.is_forwarding = false,
            Action::Start { .. } | Action::Submit { .. } | Action::Send { .. } | Action::Flush => {}
        }
    }

    /// Returns the heap bytes that the peer owned.
    pub fn stop_process(&mut self, now: Time, peer: u32) -> Option<usize> {
        let (application, heap_bytes) = get_machine(&mut self.machines, peer).stop_process()?;
        self.observations.extend(application.abandon_calls().map(|observation| (now, peer, observation)));
        Some(heap_bytes)
    }

    fn run_process(&mut self, environment: &Environment, now: Time, peer: u32) {
        let machine = get_machine(&mut self.machines, peer);
        let Some(process) = &mut machine.process else { return };
        machine.usage.wake_count += 1;
        let mut has_acknowledgment = false;
        loop {
            process.peer.flush(now, &mut process.application.events);
            let observe = |observation| {
                has_acknowledgment |= matches!(observation, Observation::Completion { .. });
                self.observations.push((now, peer, observation));
            };
            if !process.application.poll_peer(now, &mut process.peer, observe) {
                break;
            }
        }
        if process.peer.get_roles().is_controller_leader {
            self.leader_directory = process.peer.get_directory().cloned();
        }
        if let Some(error) = process.peer.get_fatal_error() {
            self.observations.push((now, peer, Observation::Violation(error.to_string())));
        } else if !(has_acknowledgment && process.is_killed_at_acknowledgment) {
            let is_drained = process.is_draining && process.peer.is_drained();
            self.transmit_datagrams(environment, now, peer);
            if !is_drained {
                return self.schedule_events(now, peer);
            }
        }
        self.stop_process(now, peer);
    }

    fn transmit_datagrams(&mut self, environment: &Environment, now: Time, from: u32) {
        let Machine { process: Some(process), uplink, usage, .. } = get_machine(&mut self.machines, from) else {
            return;
        };
        while uplink.get_writable_time(now).is_none()
            && let Some(transmit) = process.peer.poll_transmit(now, &mut self.buffer)
        {
            let destination = find_peer(transmit.destination).filter(|&to| environment.is_reachable(from, to));
            for bytes in self.buffer.chunks(transmit.segment_size.unwrap_or(usize::MAX)) {
                if !process.is_forwarding && bytes.len() > MAX_ACKNOWLEDGMENT_BYTES {
                    continue;
                }
                usage.sent_datagram_count += 1;
                usage.sent_bytes += bytes.len() as u64;
                let departure_time =
                    if environment.is_bandwidth_limited { uplink.queue_datagram(now, bytes.len()).end } else { now };
                self.outbox.extend(destination.map(|peer| Event {
                    time: departure_time + get_delay(&environment.options, from, peer),
                    number: 0,
                    peer,
                    kind: EventKind::Datagram { from, bytes: bytes.into(), is_queued: false },
                }));
            }
        }
    }

    /// Schedules the next timeout, and the completion of the writes that the process has started.
    fn schedule_events(&mut self, now: Time, peer: u32) {
        let Machine { process: Some(process), uplink, run_count, .. } = get_machine(&mut self.machines, peer) else {
            return;
        };
        let mut push_event = |time, kind| {
            self.inserted_count += 1;
            self.queue.push(Event { time, number: self.inserted_count, peer, kind });
        };
        for (volume_index, volume) in process.volumes.iter_mut().enumerate() {
            let create_write = |record_count| EventKind::Write { run_count: *run_count, volume_index, record_count };
            if let Some(record_count) = volume.disk.get_pending_sync().filter(|_| !volume.is_syncing) {
                volume.is_syncing = true;
                push_event(now + SYNC_TIME, create_write(Some(record_count)));
            }
            if !volume.is_checkpointing && volume.disk.is_checkpoint_running() {
                volume.is_checkpointing = true;
                push_event(now + CHECKPOINT_TIME, create_write(None));
            }
        }
        let deadline = process.peer.poll_timeout().into_iter().chain(uplink.get_writable_time(now)).min();
        let wake_time = deadline.map(|deadline| deadline.max(now + TIMER_RESOLUTION));
        if std::mem::replace(&mut process.wake_time, wake_time) != wake_time
            && let Some(time) = wake_time
        {
            push_event(time, EventKind::Timeout);
        }
    }
}
