//! The machines that one thread advances, and their events.

use std::net::SocketAddr;

use cpu_time::ThreadTime;
use listcast_directory::Directory;
use listcast_wire::Time;
use rustc_hash::FxHashMap;

use crate::check::Violation;
use crate::client::NewCall;
use crate::cluster::Environment;
use crate::disk::Write;
use crate::driver::Driver;
use crate::history::PeerNumber;
use crate::journal::Entries;
use crate::machine::Machine;
use crate::network::Datagram;
use crate::processor::HostCores;
use crate::queue::EventQueue;
use crate::usage::Usage;
use crate::{Random, trace};

/// Something that a scenario schedules for one machine, without stopping the other workers.
pub enum Command {
    /// Starts the process, unless it runs.
    Start { seeds: Vec<SocketAddr> },
    /// Ends the process at once. Unsynced writes are lost.
    Kill,
    /// Ends the process gracefully.
    Drain,
    /// Ignored unless the application is connected and the process is not draining.
    Call(NewCall),
    /// Kills the process when its next call is answered, before it transmits anything more.
    KillAtAcknowledgment,
    /// From now on the process acknowledges frames and forwards none, like one that dies before it empties its queues.
    StopForwarding,
}

pub enum IoEvent {
    Datagram(Datagram),
    Wake,
    RunShardWorker,
    WriteCompleted { run_count: u32, volume: usize, write: Write },
    SegmentOperationsCompleted { run_count: u32 },
    Command(Box<Command>),
}

/// What the machines of one worker write to.
#[derive(Default)]
pub struct Output {
    pub events: EventQueue<(PeerNumber, IoEvent)>,
    /// The datagrams of the current window, if there are several workers.
    pub outbox: Vec<(Time, (PeerNumber, IoEvent))>,
    pub entries: Entries,
    /// The directory of a controller leader that ran in the current window.
    pub leader_directory: Option<Directory>,
    pub transmit_buffer: Vec<u8>,
    /// By host, for those whose processes share cores.
    pub host_cores: FxHashMap<usize, HostCores>,
}

#[derive(Default)]
pub struct Worker {
    pub machines: Vec<Machine>,
    pub output: Output,
    /// What processes used while they led the controllers.
    pub leader_usage: Usage,
    pub event_count: u64,
}

impl Worker {
    pub fn get_driver<'a>(
        &'a mut self,
        environment: Environment<'a>,
        random: &'a mut Random,
        now: Time,
        peer: PeerNumber,
    ) -> Driver<'a> {
        trace::set_context(now, Some(peer));
        let machine = &mut self.machines[peer / environment.configuration.worker_count];
        Driver { now, peer, machine, environment, random, output: &mut self.output }
    }

    /// Runs all events up to and including `limit`.
    pub fn run_until(&mut self, environment: Environment, random: &mut Random, limit: Time) -> Result<(), Violation> {
        while let Some((time, (peer, event))) = self.output.events.pop_due(limit) {
            self.event_count += 1;
            let mut driver = self.get_driver(environment, random, time, peer);
            let is_leader = environment.directories.is_some_and(|shared| shared.leader == Some(peer));
            let start = (driver.machine.is_timed || is_leader).then(|| (ThreadTime::now(), driver.machine.usage));
            driver.handle_event(event)?;
            if let Some((start_time, start_usage)) = start {
                driver.machine.usage.cpu_time += start_time.elapsed();
                let usage = driver.machine.usage - start_usage;
                self.leader_usage = self.leader_usage + if is_leader { usage } else { Usage::default() };
            }
        }
        Ok(())
    }
}
