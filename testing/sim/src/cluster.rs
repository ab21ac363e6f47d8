//! The I/O driver of all peers: it plays the part of the operating system, and knows no application.

use std::net::SocketAddr;
use std::time::Duration;

use listcast_connection::AbsenceDetector;
use listcast_peer::{MulticastSource, Peer, PeerOptions, create_cluster};
use listcast_storage::{CrashOutcome, MemoryStorage};
use listcast_wire::{PeerId, Time};
use rand::{RngExt, SeedableRng};

use crate::check::{Promise, Violation};
use crate::disk::Write;
use crate::history::PeerNumber;
use crate::machine::{CONTROLLER_VOLUME, ClusterFile, Machine, Process, SHARD_VOLUME, read_wall_clock};
use crate::network::{Network, create_address, find_peer};
use crate::queue::EventQueue;
use crate::{DiskCondition, Random, RunConfiguration, draw_duration, trace};

const CLUSTER_ID: [u8; 16] = *b"simulatedcluster";
const CLUSTER_SECRET: &[u8] = b"the secret of a simulated cluster";
const MAX_DATAGRAM_BYTES: usize = 1400;
const SOCKET_BUFFER_DATAGRAMS: usize = 256;
/// A peer whose timer is still due after this many consecutive flushes would use a whole core.
const MAX_SPIN_COUNT: u32 = 10_000;

enum IoEvent {
    Datagram { from: SocketAddr, to: SocketAddr, bytes: Vec<u8> },
    Wake,
    WriteCompleted { run_count: u32, volume: usize, write: Write },
}

pub struct Cluster {
    pub configuration: RunConfiguration,
    pub now: Time,
    pub random: Random,
    pub network: Network,
    pub machines: Vec<Machine>,
    events: EventQueue<(PeerNumber, IoEvent)>,
    transmit_buffer: Vec<u8>,
}

impl Cluster {
    pub fn new(configuration: RunConfiguration) -> Self {
        Self {
            now: Time(0),
            random: Random::seed_from_u64(configuration.seed),
            network: Network::new(configuration.link_quality, configuration.uplink_bytes_per_second),
            machines: Vec::new(),
            events: EventQueue::new(),
            transmit_buffer: Vec::new(),
            configuration,
        }
    }

    /// Adds a stopped machine. The first one holds the result of `init`.
    pub fn add_machine(&mut self, is_storage: bool, host: usize) -> PeerNumber {
        let peer = self.machines.len();
        let site = host % self.configuration.topology.site_count;
        let mut machine = Machine {
            identity_seed: self.random.random(),
            peer_id: PeerId::default(),
            address: create_address(peer, 1),
            site,
            host,
            is_storage,
            is_retired: false,
            cluster_file: ClusterFile::default(),
            caught_up_mark: Some(read_wall_clock(self.now).into()),
            volumes: Default::default(),
            disk_condition: DiskCondition::Healthy,
            run_count: 0,
            process: None,
        };
        if peer == 0 {
            let mut storage = MemoryStorage::new();
            create_cluster(&mut storage, machine.identity_seed, CLUSTER_ID, self.configuration.settings.clone());
            machine.volumes[CONTROLLER_VOLUME].image = storage.get_disk().capture_image(CrashOutcome::KEEP_ALL);
            machine.cluster_file.cluster_id = Some(CLUSTER_ID);
        }
        self.network.add_interface(site);
        self.machines.push(machine);
        peer
    }

    /// Returns the peers that have not left permanently.
    pub fn list_current_peers(&self) -> Vec<PeerNumber> {
        (0..self.machines.len()).filter(|peer| !self.machines[*peer].is_retired).collect()
    }

    /// Returns the process of `peer` if it is running and not paused.
    pub fn get_active_process(&mut self, peer: PeerNumber) -> Option<&mut Process> {
        self.machines[peer].process.as_deref_mut().filter(|process| !process.is_paused)
    }

    /// Returns what an operator would configure as seeds: the oldest current peers, and the remembered addresses.
    pub fn list_seeds(&self, peer: PeerNumber) -> Vec<SocketAddr> {
        let configured =
            self.machines.iter().filter(|machine| !machine.is_retired).take(3).map(|machine| machine.address);
        let is_admitted = |machine: &&Machine| machine.process.as_ref().is_some_and(|process| process.peer.is_ready());
        // The oldest peers may all have lost their disks too.
        let admitted = self.machines[peer].caught_up_mark.is_none().then(|| self.machines.iter().find(is_admitted));
        configured
            .chain(admitted.flatten().map(|machine| machine.address))
            .chain(self.machines[peer].cluster_file.remembered_addresses.iter().copied())
            .collect()
    }

    pub fn start_process(&mut self, peer: PeerNumber) -> Result<(), Violation> {
        let seeds = self.list_seeds(peer);
        let machine = &mut self.machines[peer];
        let options = PeerOptions {
            identity_seed: machine.identity_seed,
            secret: CLUSTER_SECRET.to_vec(),
            advertised_address: machine.address,
            site: format!("site-{}", machine.site),
            host: format!("host-{}", machine.host),
            is_storage: machine.is_storage,
            seeds,
            expected_cluster_id: machine.cluster_file.cluster_id,
            random_seed: self.random.random(),
        };
        // Monotonic clocks of different processes are unrelated, and may be days apart in either direction.
        let clock_offset = draw_duration(&mut self.random, Duration::from_secs(1), Duration::from_secs(30 * 24 * 3600));
        let size_shift = self.configuration.storage_size_shift;
        let shard_storage = machine.volumes[SHARD_VOLUME].open_storage(machine.disk_condition, size_shift);
        let controller_storage = machine.volumes[CONTROLLER_VOLUME].open_storage(machine.disk_condition, size_shift);
        trace::set_context(self.now, Some(peer));
        let mut state_machine = Peer::new(self.now + clock_offset, options, shard_storage, controller_storage)
            .or_else(|error| Promise::NoCrash.fail(format!("peer {peer} failed to start: {error}")))?;
        if self.configuration.seed % 5 == 1 && !peer.is_multiple_of(3) {
            state_machine.set_multicast_source(MulticastSource::Primary);
        }
        if let Some(directory) = &machine.cluster_file.directory {
            state_machine.restore_directory(self.now + clock_offset, directory);
        }
        machine.peer_id = state_machine.peer_id();
        machine.run_count += 1;
        machine.process =
            Some(Box::new(Process::new(state_machine, AbsenceDetector::new(machine.caught_up_mark), clock_offset)));
        tracing::info!(peer_id = %machine.peer_id, address = %machine.address, "process started");
        self.request_flush(peer);
        Ok(())
    }

    /// Ends the process. Incomplete writes end with `outcome`, or with a random legal one.
    pub fn stop_process(&mut self, peer: PeerNumber, outcome: Option<CrashOutcome>) {
        let machine = &mut self.machines[peer];
        let Some(process) = machine.process.take() else { return };
        machine.caught_up_mark = process.absence.get_mark();
        if let Some(directory) = process.peer.get_directory() {
            let directory = directory.get_position().map(|_| directory.clone());
            let remembered_addresses = process.peer.get_remembered_addresses();
            machine.cluster_file =
                ClusterFile { cluster_id: process.peer.get_cluster_id(), remembered_addresses, directory };
        }
        machine.volumes.iter_mut().for_each(|volume| volume.close_storage(&mut self.random, outcome));
    }

    pub fn resume_process(&mut self, peer: PeerNumber) {
        let Some(process) = self.machines[peer].process.as_deref_mut() else { return };
        process.is_paused = false;
        process.wake_time = None;
        trace::set_context(self.now, Some(peer));
        for (from, mut bytes) in std::mem::take(&mut process.socket_buffer) {
            process.peer.handle_datagram(process.read_clock(self.now), from, &mut bytes, &mut process.dispatcher);
        }
        self.request_flush(peer);
    }

    /// Wakes `peer` after a scheduling delay, during which more inputs may arrive.
    pub fn request_flush(&mut self, peer: PeerNumber) {
        let delay = self.random.random_range(0..=self.configuration.max_scheduling_delay.as_micros() as u64);
        self.schedule_wake(peer, Time(self.now.0 + delay));
    }

    fn schedule_wake(&mut self, peer: PeerNumber, time: Time) {
        let Some(process) = self.get_active_process(peer) else { return };
        if process.wake_time.is_none_or(|wake_time| time < wake_time) {
            process.wake_time = Some(time);
            self.events.push(time, (peer, IoEvent::Wake));
        }
    }

    /// Delivers inputs until a peer is due for a flush, and returns it. Returns `None` once the time is `limit`.
    pub fn poll_woken_peer(&mut self, limit: Time) -> Option<PeerNumber> {
        while let Some((time, (peer, event))) = self.events.pop_due(limit) {
            self.now = time;
            trace::set_context(time, Some(peer));
            match event {
                IoEvent::Datagram { from, to, bytes } => self.deliver_datagram(peer, from, to, bytes),
                IoEvent::WriteCompleted { run_count, volume, write } if run_count == self.machines[peer].run_count => {
                    self.machines[peer].volumes[volume].complete_write(write);
                    self.request_flush(peer);
                }
                IoEvent::WriteCompleted { .. } => {}
                IoEvent::Wake => {
                    let process = self.get_active_process(peer);
                    if process.is_some_and(|process| process.wake_time.take_if(|due| *due == time).is_some()) {
                        return Some(peer);
                    }
                }
            }
        }
        self.now = self.now.max(limit);
        trace::set_context(self.now, None);
        None
    }

    fn deliver_datagram(&mut self, peer: PeerNumber, from: SocketAddr, to: SocketAddr, mut bytes: Vec<u8>) {
        let machine = &mut self.machines[peer];
        let Some(process) = machine.process.as_deref_mut().filter(|_| machine.address == to) else { return };
        if !process.is_paused {
            process.peer.handle_datagram(process.read_clock(self.now), from, &mut bytes, &mut process.dispatcher);
            self.request_flush(peer);
        } else if process.socket_buffer.len() < SOCKET_BUFFER_DATAGRAMS {
            process.socket_buffer.push((from, bytes));
        }
    }

    /// Performs the I/O that `peer` has asked for in its last flush, and sets its timer.
    pub fn perform_io(&mut self, peer: PeerNumber) -> Result<(), Violation> {
        self.send_datagrams(peer)?;
        self.start_writes(peer);
        let now = self.now;
        let Some(process) = self.get_active_process(peer) else { return Ok(()) };
        let deadline = process.poll_timeout();
        process.spin_count = if deadline.is_some_and(|deadline| deadline <= now) { process.spin_count + 1 } else { 0 };
        if process.spin_count > MAX_SPIN_COUNT {
            return Promise::NoCrash
                .fail(format!("the timer of peer {peer} is still due after {MAX_SPIN_COUNT} flushes"));
        }
        if let Some(deadline) = deadline {
            self.schedule_wake(peer, deadline.max(Time(now.0 + 1)));
        }
        Ok(())
    }

    fn send_datagrams(&mut self, peer: PeerNumber) -> Result<(), Violation> {
        let (from, peer_count) = (self.machines[peer].address, self.machines.len());
        let Some(process) = self.machines[peer].process.as_deref_mut() else { return Ok(()) };
        loop {
            self.transmit_buffer.clear();
            let Some(transmit) = process.peer.poll_transmit(process.read_clock(self.now), &mut self.transmit_buffer)
            else {
                return Ok(());
            };
            let (to, segment_size) =
                (transmit.destination, transmit.segment_size.unwrap_or(self.transmit_buffer.len()));
            let is_size_valid = (1..=MAX_DATAGRAM_BYTES).contains(&segment_size);
            let Some(receiver) = find_peer(to).filter(|receiver| *receiver < peer_count && is_size_valid) else {
                return Promise::NoCrash.fail(format!("peer {peer} sent a datagram of {segment_size} bytes to {to}"));
            };
            for datagram in self.transmit_buffer.chunks(segment_size) {
                let arrivals = self.network.route_datagram(&mut self.random, self.now, peer, receiver, datagram.len());
                for arrival in arrivals.into_iter().flatten() {
                    self.events.push(arrival, (receiver, IoEvent::Datagram { from, to, bytes: datagram.to_vec() }));
                }
            }
        }
    }

    fn start_writes(&mut self, peer: PeerNumber) {
        let machine = &mut self.machines[peer];
        let (min_latency, max_latency) = match machine.disk_condition {
            DiskCondition::Healthy | DiskCondition::AtQuota => {
                (self.configuration.sync_latency / 2, self.configuration.sync_latency * 2)
            }
            DiskCondition::Slow => (Duration::from_millis(10), Duration::from_secs(2)),
            DiskCondition::Full | DiskCondition::Stalled => return,
        };
        for (index, volume) in machine.volumes.iter_mut().enumerate() {
            while let Some(write) = volume.poll_write() {
                let sync_count = if matches!(write, Write::Checkpoint) { 3 } else { 1 };
                let completion = self.now + draw_duration(&mut self.random, min_latency, max_latency * sync_count);
                let event = IoEvent::WriteCompleted { run_count: machine.run_count, volume: index, write };
                self.events.push(completion, (peer, event));
            }
        }
    }
}
