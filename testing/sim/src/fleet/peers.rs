//! A [`Simulation`] in the terms of the reference workload, which numbers peers and groups with `u32`.

use std::collections::BTreeMap;
use std::time::Duration;

use listcast_directory::{Directory, ShardId};
use listcast_peer::Peer;
use listcast_storage::CrashOutcome;
use listcast_wire::{PeerId, PeerIndex, Time};
use rayon::prelude::*;

use super::FleetOptions;
use crate::client::format_group_name;
use crate::cluster::SharedDirectories;
use crate::history::Action;
use crate::machine::Machine;
use crate::network::find_peer;
use crate::usage::Usage;
use crate::worker::Command;
use crate::{LinkModel, RunConfiguration, Simulation};

/// It is fixed, so that the order of events does not depend on the number of threads.
pub const WORKER_COUNT: usize = 48;
/// 100 Mbit/s for each peer, in each direction.
pub const BYTES_PER_SECOND: u64 = 12_500_000;
/// The framing is that of Ethernet, IP and UDP.
const LINK_MODEL: LinkModel =
    LinkModel { local_latency: Duration::from_micros(500), framing_bytes: 66, has_socket_buffers: true };

/// The statistics of peers, by name.
pub type Counters = BTreeMap<String, u64>;

pub struct Fleet {
    pub simulation: Simulation,
    /// The phase of each message.
    pub message_phases: Vec<u8>,
}

impl Fleet {
    /// Creates `machine_count` stopped machines. The disk of machine 0 holds a new cluster.
    pub fn new(options: &FleetOptions, machine_count: u32) -> Self {
        let mut configuration = RunConfiguration {
            link_model: LINK_MODEL,
            uplink_bytes_per_second: BYTES_PER_SECOND,
            max_scheduling_delay: Duration::ZERO,
            // An fsync takes 1 ms on average.
            sync_latency: Duration::from_micros(700),
            worker_count: WORKER_COUNT,
            has_primary_multicast: false,
            ..RunConfiguration::new(options.seed, 0, 0)
        };
        configuration.topology.site_count = options.site_count as usize;
        configuration.settings.peers_per_shard = options.peers_per_shard;
        let mut simulation = Simulation::new(configuration);
        (0..machine_count).for_each(|peer| _ = simulation.add_machine(true, options.get_host(peer) as usize));
        Self { simulation, message_phases: Vec::new() }
    }

    pub fn now(&self) -> Time {
        self.simulation.get_time()
    }

    fn get_shared_directories(&self) -> &SharedDirectories {
        self.simulation.cluster.directories.as_ref().expect("a fleet has several workers")
    }

    pub fn directory(&self) -> &Directory {
        &self.get_shared_directories().newest
    }

    pub fn leader(&self) -> Option<u32> {
        self.get_shared_directories().leader.map(|peer| peer as u32)
    }

    pub fn machine_count(&self) -> u32 {
        self.simulation.cluster.machines.len() as u32
    }

    pub fn get_peer_id(&self, peer: u32) -> PeerId {
        self.get_machine(peer).peer_id
    }

    /// Returns the number of the peer with the directory index `index`.
    pub fn find_number(&self, index: PeerIndex) -> Option<u32> {
        find_peer(self.directory().get_peer(index)?.address).map(|peer| peer as u32)
    }

    pub fn find_shard(&self, group: u32) -> ShardId {
        self.directory().find_group_shard(&format_group_name(group as usize))
    }

    pub fn get_machine(&self, peer: u32) -> &Machine {
        &self.simulation.cluster.machines[peer as usize]
    }

    pub fn get_machine_mut(&mut self, peer: u32) -> &mut Machine {
        &mut self.simulation.cluster.machines[peer as usize]
    }

    pub fn get_peer(&self, peer: u32) -> Option<&Peer> {
        self.get_machine(peer).process.as_ref().map(|process| &process.peer)
    }

    pub fn schedule_command(&mut self, time: Time, peer: u32, command: Command) {
        self.simulation.schedule_command(time, peer as usize, command);
    }

    pub fn schedule_start(&mut self, time: Time, peer: u32, seeds: &[u32]) {
        let seeds = seeds.iter().map(|&seed| self.get_machine(seed).address).collect();
        self.schedule_command(time, peer, Command::Start { seeds });
    }

    pub fn schedule_call(&mut self, time: Time, peer: u32, group: u32, action: Action) {
        self.simulation.schedule_call(time, peer as usize, group as usize, action);
    }

    pub fn schedule_send(&mut self, time: Time, peer: u32, group: u32, payload_bytes: usize, phase: u8) {
        let action = self.simulation.create_send(peer as usize, payload_bytes, false);
        self.message_phases.push(phase);
        self.schedule_call(time, peer, group, action);
    }

    /// Kills the process, and returns the heap bytes that the peer owned. Its disks are not counted.
    pub fn kill_and_measure_heap(&mut self, peer: u32) -> Option<usize> {
        self.simulation.drive_machine(peer as usize, |driver| driver.stop_process(Some(CrashOutcome::default())))
    }

    pub fn set_bandwidth_limited(&mut self, is_limited: bool) {
        self.simulation.cluster.network.bytes_per_second = if is_limited { BYTES_PER_SECOND } else { u64::MAX };
    }

    /// Gives the process of `peer` the newest directory, and returns its state machine.
    pub fn offer_directory(&mut self, peer: u32) -> Option<&mut Peer> {
        let (now, directory) = (self.now(), self.directory().clone());
        self.simulation.cluster.request_flush(peer as usize);
        let process = self.get_machine_mut(peer).get_active_process()?;
        let clock_time = process.read_clock(now);
        process.peer.offer_directory(clock_time, &directory);
        Some(&mut process.peer)
    }

    /// Sets whether peers get the directory from the simulator or through the protocol. Through the protocol, starting
    /// n peers moves n² records, which a fleet shares among its hosts and one machine cannot do at full size.
    pub fn set_directory_offered(&mut self, is_offered: bool) {
        self.simulation.cluster.directories.iter_mut().for_each(|shared| shared.is_offered = is_offered);
        for peer in 0..self.machine_count() {
            self.offer_directory(peer).into_iter().for_each(|peer| peer.set_directory_offered(is_offered));
        }
    }

    pub fn count_ready_peers(&self) -> u32 {
        (0..self.machine_count()).filter(|&peer| self.get_peer(peer).is_some_and(|peer| peer.is_ready())).count() as u32
    }

    pub fn sum_usage(&self) -> Usage {
        self.simulation.cluster.machines.iter().fold(Usage::default(), |total, machine| total + machine.usage)
    }

    pub fn sum_leader_usage(&self) -> Usage {
        self.simulation
            .cluster
            .machines
            .workers
            .iter()
            .fold(Usage::default(), |total, worker| total + worker.leader_usage)
    }

    /// Adds up the statistics of the running processes.
    pub fn sum_counters(&mut self) -> Counters {
        let add_counters = |mut totals: Counters, counters: Counters| {
            counters.into_iter().for_each(|(name, value)| *totals.entry(name).or_default() += value);
            totals
        };
        let machines =
            self.simulation.cluster.machines.workers.par_iter_mut().flat_map_iter(|worker| &mut worker.machines);
        let counters = machines.filter_map(|machine| Some(machine.process.as_ref()?.peer.get_status().counters));
        counters.reduce(Counters::new, add_counters)
    }
}
