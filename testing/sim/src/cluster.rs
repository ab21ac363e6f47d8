//! All machines and the network between them. The machines are divided among workers, which advance in parallel
//! through time windows that are shorter than any link's latency.

use std::net::SocketAddr;
use std::ops::{Index, IndexMut};

use listcast_directory::{Directory, DirectoryCache};
use listcast_wire::Time;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use crate::check::Violation;
use crate::client::MessageTable;
use crate::driver::Driver;
use crate::history::PeerNumber;
use crate::journal::Entries;
use crate::machine::{Machine, Process};
use crate::network::{Network, find_peer};
use crate::worker::Worker;
use crate::{Random, RunConfiguration, trace};

/// A window with fewer events is not worth waking the other threads for.
const MIN_PARALLEL_EVENT_COUNT: u64 = 96;
const CACHED_DIRECTORY_COUNT: usize = 8192;

/// The machines by peer number. They belong to the workers in turn.
pub struct Machines {
    pub workers: Vec<Worker>,
    count: usize,
}

impl Machines {
    pub fn len(&self) -> usize {
        self.count
    }

    pub fn iter(&self) -> impl Iterator<Item = &Machine> {
        (0..self.count).map(|peer| &self[peer])
    }

    pub fn get_worker(&mut self, peer: PeerNumber) -> &mut Worker {
        let index = peer % self.workers.len();
        &mut self.workers[index]
    }
}

impl Index<PeerNumber> for Machines {
    type Output = Machine;

    fn index(&self, peer: PeerNumber) -> &Machine {
        &self.workers[peer % self.workers.len()].machines[peer / self.workers.len()]
    }
}

impl IndexMut<PeerNumber> for Machines {
    fn index_mut(&mut self, peer: PeerNumber) -> &mut Machine {
        let index = peer / self.workers.len();
        &mut self.get_worker(peer).machines[index]
    }
}

/// How the peers of a run with several workers share directories.
pub struct SharedDirectories {
    pub cache: DirectoryCache,
    /// The newest directory that a controller leader has committed, and that leader.
    pub newest: Directory,
    pub leader: Option<PeerNumber>,
    /// Whether every peer is given `newest` before each event, and no deltas are spread.
    pub is_offered: bool,
}

/// What the workers read while time passes.
#[derive(Clone, Copy)]
pub struct Environment<'a> {
    pub configuration: &'a RunConfiguration,
    pub network: &'a Network,
    pub messages: &'a MessageTable,
    pub directories: Option<&'a SharedDirectories>,
}

pub struct Cluster {
    pub configuration: RunConfiguration,
    pub now: Time,
    pub random: Random,
    pub network: Network,
    pub messages: MessageTable,
    pub directories: Option<SharedDirectories>,
    pub machines: Machines,
    /// The [`Machine::secret_number`] of the operator's latest secret, which new machines get.
    pub secret_number: u32,
    is_window_parallel: bool,
}

impl Cluster {
    pub fn new(configuration: RunConfiguration) -> Self {
        let workers = std::iter::repeat_with(Worker::default).take(configuration.worker_count).collect();
        Self {
            now: Time(0),
            secret_number: 0,
            random: Random::seed_from_u64(configuration.seed),
            network: Network::new(&configuration),
            messages: MessageTable::default(),
            directories: (configuration.worker_count > 1).then(|| SharedDirectories {
                cache: DirectoryCache::new(CACHED_DIRECTORY_COUNT),
                newest: Directory::new([0; 16], configuration.settings.clone()),
                leader: None,
                is_offered: false,
            }),
            machines: Machines { workers, count: 0 },
            is_window_parallel: false,
            configuration,
        }
    }

    /// Adds a stopped machine. The first one holds the result of `init`.
    pub fn add_machine(&mut self, is_storage: bool, host: usize) -> PeerNumber {
        let (peer, site) = (self.machines.count, host % self.configuration.topology.site_count);
        let mut machine = Machine {
            site,
            host,
            is_storage,
            secret_number: self.secret_number,
            ..Machine::new(peer, self.random.random())
        };
        if peer == 0 {
            machine.create_cluster(self.configuration.settings.clone(), self.configuration.initial_version);
        }
        self.network.sites.push(site as u8);
        self.machines.get_worker(peer).machines.push(machine);
        self.machines.count += 1;
        peer
    }

    /// Returns the peers that have not left permanently.
    pub fn list_current_peers(&self) -> Vec<PeerNumber> {
        (0..self.machines.len()).filter(|peer| !self.machines[*peer].is_retired).collect()
    }

    /// Returns the process of `peer` if it is running and not paused.
    pub fn get_active_process(&mut self, peer: PeerNumber) -> Option<&mut Process> {
        self.machines[peer].get_active_process()
    }

    /// Returns what an operator would configure as the seeds of `peer`: the oldest current peers.
    pub fn list_seeds(&self, peer: PeerNumber) -> Vec<SocketAddr> {
        let oldest = self.machines.iter().filter(|machine| !machine.is_retired).take(3);
        let is_admitted = |machine: &&Machine| machine.process.as_ref().is_some_and(|process| process.peer.is_ready());
        // The oldest peers may all have lost their disks too.
        let admitted = self.machines[peer].caught_up_mark.is_none().then(|| self.machines.iter().find(is_admitted));
        oldest.chain(admitted.flatten()).map(|machine| machine.address).collect()
    }

    fn split_borrow(&mut self) -> (Environment<'_>, &mut Random, &mut Machines) {
        let Self { configuration, network, messages, directories, random, machines, .. } = self;
        (Environment { configuration, network, messages, directories: directories.as_ref() }, random, machines)
    }

    /// Returns the driver of `peer` at the present time.
    pub fn get_driver(&mut self, peer: PeerNumber) -> Driver<'_> {
        let now = self.now;
        let (environment, random, machines) = self.split_borrow();
        machines.get_worker(peer).get_driver(environment, random, now, peer)
    }

    /// Wakes `peer` after a scheduling delay.
    pub fn request_flush(&mut self, peer: PeerNumber) {
        self.get_driver(peer).request_flush();
    }

    /// Returns the journal entries of all workers.
    pub fn take_entries(&mut self) -> Entries {
        self.machines.workers.iter_mut().flat_map(|worker| worker.output.entries.drain(..)).collect()
    }

    pub fn count_events(&self) -> u64 {
        self.machines.workers.iter().map(|worker| worker.event_count).sum()
    }

    /// Runs all events up to and including `limit`, or until a violation.
    pub fn run_until(&mut self, limit: Time) -> Result<(), Violation> {
        let (environment, random, machines) = self.split_borrow();
        if let [worker] = &mut machines.workers[..] {
            worker.run_until(environment, random, limit).inspect_err(|_| self.now = trace::get_time())?;
        }
        while let Some(start) = self.machines.workers.iter().filter_map(|worker| worker.output.events.peek_time()).min()
            && start <= limit
        {
            self.now = limit.min(Time((start + self.configuration.link_model.local_latency).0 - 1));
            self.run_window()?;
        }
        self.now = self.now.max(limit);
        trace::set_context(self.now, None);
        Ok(())
    }

    /// Runs each worker until the present time, and then passes on the datagrams that they have sent.
    fn run_window(&mut self) -> Result<(), Violation> {
        let (end, is_parallel, previous_count) = (self.now, self.is_window_parallel, self.count_events());
        let (environment, random, Machines { workers, .. }) = self.split_borrow();
        let seed: u64 = random.random();
        let run_worker = |(index, worker): (usize, &mut Worker)| {
            worker.output.events.peek_time().filter(|&time| time <= end)?;
            worker.run_until(environment, &mut Random::seed_from_u64(seed ^ index as u64), end).err()
        };
        let violation = match is_parallel {
            true => workers.par_iter_mut().enumerate().find_map_first(run_worker),
            false => workers.iter_mut().enumerate().find_map(run_worker),
        };
        let mut sent_count = 0;
        for index in 0..self.machines.workers.len() {
            let mut outbox = std::mem::take(&mut self.machines.workers[index].output.outbox);
            sent_count += outbox.len() as u64;
            for (time, (peer, event)) in outbox.drain(..) {
                self.machines.get_worker(peer).output.events.push(time, (peer, event));
            }
            let output = &mut self.machines.workers[index].output;
            output.outbox = outbox;
            if let (Some(directory), Some(shared)) = (output.leader_directory.take(), &mut self.directories)
                && directory.version() > shared.newest.version()
            {
                shared.leader =
                    directory.controllers().first().and_then(|&index| find_peer(directory.get_peer(index)?.address));
                shared.newest = directory;
            }
        }
        self.is_window_parallel = self.count_events() - previous_count + sent_count >= MIN_PARALLEL_EVENT_COUNT;
        violation.map_or(Ok(()), Err)
    }
}
