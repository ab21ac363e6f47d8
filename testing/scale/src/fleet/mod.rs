//! The simulation: machines in partitions, which advance in parallel through conservative time windows.

mod application;
mod event;
mod machine;
mod network;
mod partition;
mod usage;

pub use event::{Action, Call, Observation, create_group_name};
pub use usage::Usage;

use crate::FleetOptions;
use event::EventKind;
use listcast_directory::{Directory, DirectoryCache};
use listcast_peer::Peer;
use listcast_transport::Identity;
use listcast_wire::{PeerId, PeerIndex, Time};
use machine::{Machine, derive_seed};
use partition::Partition;
use rayon::prelude::*;
use std::collections::BTreeMap;

/// It is fixed, so that the order of events does not depend on the number of threads.
const PARTITION_COUNT: u32 = 48;
/// A window with fewer events is not worth waking the other threads for.
const MIN_PARALLEL_EVENT_COUNT: u64 = 96;
const CACHED_DIRECTORY_COUNT: usize = 8192;

/// The statistics of peers, by name.
pub type Counters = BTreeMap<String, u64>;

/// What all partitions read during a window.
pub struct Environment {
    options: FleetOptions,
    machine_count: u32,
    cache: DirectoryCache,
    /// While this is present, every peer is given it before each event, and no deltas are spread.
    offered_directory: Option<Directory>,
    is_bandwidth_limited: bool,
    leader: Option<u32>,
    bridge: Option<Bridge>,
}

/// The peers below `boundary` and the other peers have no link between them, except that `relay` has a link to all.
#[derive(Clone, Copy)]
pub struct Bridge {
    pub boundary: u32,
    pub relay: u32,
}

impl Environment {
    fn is_reachable(&self, from: u32, to: u32) -> bool {
        let has_link = |Bridge { boundary, relay }| (from < boundary) == (to < boundary) || [from, to].contains(&relay);
        to < self.machine_count && self.bridge.is_none_or(has_link)
    }
}

pub struct Fleet {
    environment: Environment,
    partitions: Vec<Partition>,
    peer_ids: Vec<PeerId>,
    now: Time,
    /// The newest directory that a controller leader has committed.
    directory: Directory,
    is_window_parallel: bool,
}

impl Fleet {
    /// Creates `machine_count` stopped machines. The disk of machine 0 holds a new cluster.
    pub fn new(options: &FleetOptions, machine_count: u32) -> Self {
        let create_peer_id = |peer| Identity::from_seed(derive_seed(options.seed, peer, 0)).peer_id();
        let mut partitions: Vec<_> = (0..PARTITION_COUNT).map(|_| Partition::default()).collect();
        for partition in &mut partitions {
            partition.machines.resize_with(machine_count.div_ceil(PARTITION_COUNT) as usize, Machine::default);
        }
        partitions[0].machines[0].create_cluster(derive_seed(options.seed, 0, 0), options.peers_per_shard);
        let environment = Environment {
            options: options.clone(),
            machine_count,
            cache: DirectoryCache::new(CACHED_DIRECTORY_COUNT),
            offered_directory: None,
            is_bandwidth_limited: true,
            leader: None,
            bridge: None,
        };
        Self {
            environment,
            partitions,
            peer_ids: (0..machine_count).into_par_iter().map(create_peer_id).collect(),
            now: Time::default(),
            directory: Directory::new([0; 16], Default::default()),
            is_window_parallel: false,
        }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    pub fn leader(&self) -> Option<u32> {
        self.environment.leader
    }

    pub fn machine_count(&self) -> u32 {
        self.environment.machine_count
    }

    pub fn get_peer_id(&self, peer: u32) -> PeerId {
        self.peer_ids[peer as usize]
    }

    /// Returns the number of the peer with the directory index `index`.
    pub fn find_number(&self, index: PeerIndex) -> Option<u32> {
        network::find_peer(self.directory.get_peer(index)?.address)
    }

    pub fn get_machine(&self, peer: u32) -> &Machine {
        &self.partitions[(peer % PARTITION_COUNT) as usize].machines[(peer / PARTITION_COUNT) as usize]
    }

    pub fn get_machine_mut(&mut self, peer: u32) -> &mut Machine {
        &mut self.partitions[(peer % PARTITION_COUNT) as usize].machines[(peer / PARTITION_COUNT) as usize]
    }

    pub fn get_peer(&self, peer: u32) -> Option<&Peer> {
        self.get_machine(peer).process.as_ref().map(|process| &process.peer)
    }

    /// Returns the peer for a call from outside, and schedules the flush that must follow.
    pub fn get_peer_mut(&mut self, peer: u32) -> Option<&mut Peer> {
        self.schedule_action(self.now, peer, Action::Flush);
        self.get_machine_mut(peer).process.as_mut().map(|process| &mut process.peer)
    }

    pub fn schedule_action(&mut self, time: Time, peer: u32, action: Action) {
        let partition = &mut self.partitions[(peer % PARTITION_COUNT) as usize];
        partition.push_event(time.max(self.now), peer, EventKind::Action(action));
    }

    /// Kills the process, and returns the heap bytes that the peer owned. Its disks are not counted.
    pub fn kill_and_measure_heap(&mut self, peer: u32) -> Option<usize> {
        self.partitions[(peer % PARTITION_COUNT) as usize].stop_process(self.now, peer)
    }

    pub fn set_bandwidth_limited(&mut self, is_limited: bool) {
        self.environment.is_bandwidth_limited = is_limited;
    }

    pub fn set_bridge(&mut self, bridge: Bridge) {
        self.environment.bridge = Some(bridge);
    }

    /// Sets whether peers get the directory from the simulator or through the protocol. Through the protocol, starting
    /// n peers moves n² records, which a fleet shares among its hosts and one machine cannot do at full size.
    pub fn set_directory_offered(&mut self, is_offered: bool) {
        self.environment.offered_directory = is_offered.then(|| self.directory.clone());
        for peer in 0..self.machine_count() {
            let (now, directory) = (self.now, self.directory.clone());
            if let Some(peer) = self.get_peer_mut(peer) {
                peer.offer_directory(now, &directory);
                peer.set_directory_offered(is_offered);
            }
        }
    }

    pub fn run_until(&mut self, end_time: Time) {
        while let Some(start_time) = self.partitions.iter().filter_map(Partition::get_next_time).min()
            && start_time < end_time
        {
            self.run_window(end_time.min(start_time + network::MIN_DELAY));
        }
        self.now = end_time;
    }

    fn run_window(&mut self, end_time: Time) {
        let (environment, previous_count) = (&self.environment, self.count_events());
        if self.is_window_parallel {
            self.partitions.par_iter_mut().for_each(|partition| partition.run_window(environment, end_time));
        } else {
            self.partitions.iter_mut().for_each(|partition| partition.run_window(environment, end_time));
        }
        let mut sent_count = 0;
        for index in 0..self.partitions.len() {
            let mut outbox = std::mem::take(&mut self.partitions[index].outbox);
            sent_count += outbox.len() as u64;
            for event in outbox.drain(..) {
                self.partitions[(event.peer % PARTITION_COUNT) as usize].push_event(event.time, event.peer, event.kind);
            }
            self.partitions[index].outbox = outbox;
            if let Some(directory) = self.partitions[index].leader_directory.take() {
                self.adopt_directory(directory);
            }
        }
        self.is_window_parallel = self.count_events() - previous_count + sent_count >= MIN_PARALLEL_EVENT_COUNT;
    }

    fn adopt_directory(&mut self, directory: Directory) {
        if directory.version() > self.directory.version() {
            self.environment.offered_directory.iter_mut().for_each(|offered| offered.clone_from(&directory));
            self.directory = directory;
            self.environment.leader = self.directory.controllers().first().and_then(|&index| self.find_number(index));
        }
    }

    pub fn count_events(&self) -> u64 {
        self.partitions.iter().map(|partition| partition.event_count).sum()
    }

    /// Returns the observations since the last call. Those of one peer are in order.
    pub fn take_observations(&mut self) -> impl Iterator<Item = (Time, u32, Observation)> {
        self.partitions.iter_mut().flat_map(|partition| partition.observations.drain(..))
    }

    pub fn count_ready_peers(&self) -> u32 {
        (0..self.machine_count()).filter(|&peer| self.get_peer(peer).is_some_and(Peer::is_ready)).count() as u32
    }

    pub fn sum_usage(&self) -> Usage {
        (0..self.machine_count()).fold(Usage::default(), |total, peer| total + self.get_machine(peer).usage)
    }

    pub fn sum_leader_usage(&self) -> Usage {
        self.partitions.iter().fold(Usage::default(), |total, partition| total + partition.leader_usage)
    }

    /// Adds up the statistics of the running processes.
    pub fn sum_counters(&mut self) -> Counters {
        let add_counters = |mut totals: Counters, counters: Counters| {
            counters.into_iter().for_each(|(name, value)| *totals.entry(name).or_default() += value);
            totals
        };
        let machines = self.partitions.par_iter_mut().flat_map_iter(|partition| &mut partition.machines);
        let counters = machines.filter_map(|machine| Some(machine.process.as_ref()?.peer.get_status().counters));
        counters.reduce(Counters::new, add_counters)
    }
}
