//! A machine's datagrams, disk writes and timer.

use std::time::Duration;

use listcast_wire::Time;

use super::Driver;
use crate::check::{Promise, Violation};
use crate::disk::Write;
use crate::machine::Machine;
use crate::network::{Datagram, find_peer};
use crate::worker::{IoEvent, Output};
use crate::{DiskCondition, draw_duration};

const MAX_DATAGRAM_BYTES: usize = 1400;
/// The limit for a datagram to the sender's own IP address.
const MAX_LOOPBACK_DATAGRAM_BYTES: usize = 8192;
const MAX_ACKNOWLEDGMENT_BYTES: usize = 200;
const SOCKET_BUFFER_DATAGRAMS: usize = 256;
/// A peer whose timer is still due after this many consecutive flushes would use a whole core.
const MAX_SPIN_COUNT: u32 = 10_000;

impl Driver<'_> {
    /// Returns whether the process has had an input.
    pub(super) fn receive_datagram(&mut self, mut datagram: Datagram) -> bool {
        let Machine { process: Some(process), interface, usage, address, .. } = &mut *self.machine else {
            return false;
        };
        if address.port() != datagram.destination_port {
            return false;
        }
        if !std::mem::replace(&mut datagram.has_passed_downlink, true) {
            if interface.draw_loss(self.random) {
                return false;
            }
            let Some(time) = self.environment.network.queue_arrival(self.now, interface, datagram.bytes.len()) else {
                usage.dropped_datagram_count += 1;
                return false;
            };
            if time > self.now {
                self.output.events.push(time, (self.peer, IoEvent::Datagram(datagram)));
                return false;
            }
        }
        if let Some(processor) = &mut interface.processor {
            usage.dropped_datagram_count += u64::from(!processor.push_datagram(datagram));
            return true;
        }
        usage.record_arrival(datagram.bytes.len());
        if !process.is_paused {
            process.handle_datagram(self.now, datagram);
        } else if process.socket_buffer.len() < SOCKET_BUFFER_DATAGRAMS {
            process.socket_buffer.push(datagram);
        }
        !process.is_paused
    }

    /// Performs the I/O that the process has asked for in its last flush, and sets its timer.
    pub(super) fn perform_io(&mut self) -> Result<(), Violation> {
        self.send_datagrams()?;
        self.start_writes();
        let writable_time = self.environment.network.get_writable_time(self.now, &self.machine.interface);
        let Some(process) = self.machine.get_active_process() else { return Ok(()) };
        let deadline = process.poll_timeout();
        let is_due = writable_time.is_none() && deadline.is_some_and(|deadline| deadline <= self.now);
        process.spin_count = if is_due { process.spin_count + 1 } else { 0 };
        if process.spin_count > MAX_SPIN_COUNT {
            return Promise::NoCrash
                .fail(format!("the timer of peer {} is still due after {MAX_SPIN_COUNT} flushes", self.peer));
        }
        let wake_time = deadline.into_iter().chain(writable_time).min().map(|time| time.max(Time(self.now.0 + 1)));
        process.wake_time.take_if(|time| Some(*time) != wake_time);
        wake_time.into_iter().for_each(|time| self.schedule_wake(time));
        Ok(())
    }

    fn send_datagrams(&mut self) -> Result<(), Violation> {
        let Machine { process: Some(process), interface, usage, address, .. } = &mut *self.machine else {
            return Ok(());
        };
        let (Output { events, outbox, transmit_buffer: buffer, .. }, network) =
            (&mut *self.output, self.environment.network);
        while network.get_writable_time(self.now, interface).is_none() {
            buffer.clear();
            let clock_time = process.read_clock(self.now);
            let Some(transmit) = process.peer.poll_transmit(clock_time, buffer) else { break };
            let (to, segment_size) = (transmit.destination, transmit.segment_size.unwrap_or(buffer.len()));
            let max_bytes = if to.ip() == address.ip() { MAX_LOOPBACK_DATAGRAM_BYTES } else { MAX_DATAGRAM_BYTES };
            let is_size_valid = (1..=max_bytes).contains(&segment_size);
            let Some(receiver) = find_peer(to).filter(|receiver| *receiver < network.sites.len() && is_size_valid)
            else {
                return Promise::NoCrash
                    .fail(format!("peer {} sent a datagram of {segment_size} bytes to {to}", self.peer));
            };
            for bytes in buffer
                .chunks(segment_size)
                .filter(|bytes| process.is_forwarding || bytes.len() <= MAX_ACKNOWLEDGMENT_BYTES)
            {
                usage.sent_datagram_count += 1;
                usage.sent_bytes += bytes.len() as u64;
                let arrivals =
                    network.route_datagram(self.random, self.now, interface, (self.peer, receiver), bytes.len());
                for arrival in arrivals.into_iter().flatten() {
                    let event =
                        (receiver, IoEvent::Datagram(Datagram::new((self.peer, address.port()), to.port(), bytes)));
                    match self.environment.configuration.worker_count {
                        1 => events.push(arrival, event),
                        _ => outbox.push((arrival, event)),
                    }
                }
            }
        }
        Ok(())
    }

    pub(super) fn start_writes(&mut self) {
        let sync_latency = self.environment.configuration.sync_latency;
        let (min_latency, max_latency) = match self.machine.disk_condition {
            DiskCondition::Slow => (Duration::from_millis(10), Duration::from_secs(2)),
            DiskCondition::Delayed(latency) => (latency, latency),
            DiskCondition::Full | DiskCondition::Stalled => return,
            _ => (sync_latency / 2, sync_latency * 2),
        };
        if self.machine.segment_volume.poll_operations() {
            let completion = self.now + draw_duration(self.random, min_latency, max_latency);
            let event = IoEvent::SegmentOperationsCompleted { run_count: self.machine.run_count };
            self.output.events.push(completion, (self.peer, event));
        }
        for (index, volume) in self.machine.volumes.iter_mut().enumerate() {
            while let Some(write) = volume.poll_write(self.machine.disk_condition) {
                let sync_count = if matches!(write, Write::Checkpoint) { 3 } else { 1 };
                let delay = match (&write, self.machine.disk_condition) {
                    (Write::Checkpoint, DiskCondition::SlowCheckpoints(delay)) => delay,
                    _ => Duration::ZERO,
                };
                let completion = self.now + delay + draw_duration(self.random, min_latency, max_latency * sync_count);
                let event = IoEvent::WriteCompleted { run_count: self.machine.run_count, volume: index, write };
                self.output.events.push(completion, (self.peer, event));
            }
        }
    }
}
