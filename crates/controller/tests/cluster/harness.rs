//! A seeded network of model peers. It checks that committed entries, deltas and assignments never fork.

use crate::model_peer::Process;
use crate::raft_monitor::RaftMonitor;
use listcast_controller::{ConsensusMessage, Controller, ControllerOptions, ControllerOutput, create_cluster};
use listcast_directory::control::{AdmissionRequest, ClusterStatus, FromController, Sender, ToController};
use listcast_directory::{
    Assignment, ClusterSettings, Delta, Directory, DirectoryPosition, FinalId, PeerState, ShardId,
};
use listcast_storage::{CrashOutcome, DiskImage, MemoryStorage};
use listcast_wire::{DirectoryVersion, Lane, PeerId, Time, decode, encode};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

pub const CLUSTER_ID: [u8; 16] = [7; 16];
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_millis(200);
/// One-way delays between three sites with round trips of 30, 60 and 80 ms.
const SITE_DELAYS_MS: [[u64; 3]; 3] = [[0, 15, 30], [15, 0, 40], [30, 40, 0]];

/// The node, the exchange key of the process that the input is bound to, and the input.
type Event = (usize, Option<[u8; 32]>, Input);

enum Input {
    Request(Sender, ToController),
    Consensus(Sender, ConsensusMessage),
    Answer(FromController),
    Send(ToController),
    DiskProgress,
    Timeout,
    Retry,
}

pub struct Node {
    pub process: Option<Process>,
    pub image: DiskImage,
    pub address: SocketAddr,
    pub site: usize,
    pub host: usize,
    pub has_joined: bool,
    /// Nodes in different partitions cannot reach each other.
    pub partition: usize,
    pub pause_deadline: Time,
    /// Added to `Cluster::sync_time`.
    pub extra_sync_time: Duration,
    /// The number of further syncs to which `extra_sync_time` does not apply.
    pub fast_sync_count: u32,
    timer: Option<Time>,
    is_disk_busy: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LinkFault {
    Drop,
    Delay(Duration),
}

pub struct Cluster {
    pub now: Time,
    pub nodes: Vec<Node>,
    pub seeds: Vec<usize>,
    /// The longest committed history. Admitted peers learn it without delay.
    pub directory: Directory,
    pub assignments: BTreeMap<ShardId, Assignment>,
    pub status: Option<ClusterStatus>,
    pub random: SmallRng,
    pub loss_rate: f64,
    pub sync_time: Duration,
    pub site_count: usize,
    /// Faults of one direction of a link, by sender and recipient.
    pub link_faults: BTreeMap<(usize, usize), LinkFault>,
    /// Whether peers lack global knowledge: each polls the directory from a reachable leader, sends requests to every
    /// leader, and sends admission requests to the seeds too.
    pub has_local_views: bool,
    /// Whether an operator has allowed a restore.
    pub is_data_loss_accepted: bool,
    /// The successor cluster whose secret the nodes have.
    pub successor_id: Option<FinalId>,
    pub monitor: RaftMonitor,
    /// Whether `LISTCAST_CONTROLLER_TRACE` is set, which prints every consensus message.
    is_tracing: bool,
    pub first_position: Option<DirectoryPosition>,
    pub history_hashes: BTreeMap<DirectoryVersion, u64>,
    pub deltas: BTreeMap<DirectoryVersion, Delta>,
    pub revisions: BTreeMap<(ShardId, u64), Assignment>,
    owners: BTreeMap<SocketAddr, usize>,
    events: BTreeMap<(Time, u64), Event>,
    event_count: u64,
}

pub fn get_peer_id(node: usize) -> PeerId {
    PeerId((node as u128 + 1).to_be_bytes())
}

impl Cluster {
    /// Starts `node_count` nodes on distinct hosts and waits until they have settled.
    pub fn start_settled(seed: u64, node_count: usize, site_count: usize) -> Self {
        let mut cluster = Self::new(seed, site_count, ClusterSettings { peers_per_shard: 2, ..Default::default() });
        cluster.add_nodes(node_count);
        cluster.wait_until_settled();
        cluster
    }

    pub fn new(seed: u64, site_count: usize, settings: ClusterSettings) -> Self {
        Self {
            now: Time(1_000_000),
            nodes: Vec::new(),
            seeds: vec![0, 1, 2],
            directory: Directory::new(CLUSTER_ID, settings),
            assignments: BTreeMap::new(),
            status: None,
            random: SmallRng::seed_from_u64(seed),
            loss_rate: 0.0,
            sync_time: Duration::from_millis(2),
            site_count,
            link_faults: BTreeMap::new(),
            has_local_views: false,
            is_data_loss_accepted: false,
            successor_id: None,
            monitor: RaftMonitor::default(),
            is_tracing: std::env::var_os("LISTCAST_CONTROLLER_TRACE").is_some(),
            first_position: None,
            history_hashes: BTreeMap::new(),
            deltas: BTreeMap::new(),
            revisions: BTreeMap::new(),
            owners: BTreeMap::new(),
            events: BTreeMap::new(),
            event_count: 0,
        }
    }

    pub fn create_initial_image(&self) -> DiskImage {
        let mut storage = MemoryStorage::new();
        create_cluster(&mut storage, get_peer_id(0), CLUSTER_ID, self.directory.settings().clone());
        storage.get_disk().capture_image(CrashOutcome::default())
    }

    pub fn add_nodes(&mut self, count: usize) {
        (self.nodes.len()..self.nodes.len() + count).for_each(|host| self.add_node(host));
    }

    pub fn add_node(&mut self, host: usize) {
        let node = self.nodes.len();
        self.nodes.push(Node {
            process: None,
            image: if node == 0 { self.create_initial_image() } else { DiskImage::default() },
            address: get_address(node),
            site: host % self.site_count,
            host,
            has_joined: node == 0,
            partition: 0,
            pause_deadline: Time(0),
            extra_sync_time: Duration::ZERO,
            fast_sync_count: 0,
            timer: None,
            is_disk_busy: false,
        });
        self.start_node(node);
    }

    pub fn start_node(&mut self, node: usize) {
        let Node { address, site, host, has_joined, ref image, .. } = self.nodes[node];
        let sender = Sender { peer_id: get_peer_id(node), exchange_key: self.random.random(), address, endpoint: None };
        let expected_cluster_id = has_joined.then_some(CLUSTER_ID);
        let options = ControllerOptions {
            peer_id: sender.peer_id,
            exchange_key: sender.exchange_key,
            address,
            seeds: self.seeds.iter().map(|&seed| get_address(seed)).collect(),
            expected_cluster_id,
            successor_id: self.successor_id,
            random_seed: self.random.random(),
        };
        let storage = MemoryStorage::open(image.clone());
        let (site, host) = (format!("site{site}"), format!("host{host}"));
        self.nodes[node].process = Some(Process {
            disk: storage.get_disk(),
            controller: Controller::open(self.now, options, Box::new(storage)).unwrap(),
            sender,
            admission: AdmissionRequest {
                has_directory: true,
                // The founder's image may be from before the final ID. Other peers keep the first position that had it.
                position: self.first_position.filter(|_| node > 0),
                nonce: self.event_count,
                address,
                site,
                host,
                is_storage: true,
                expected_cluster_id,
                replaced_incarnation: None,
                inherited_removals: None,
                inherited_directory: None,
                release: listcast_directory::Release::CURRENT,
                lease: None,
            },
            endpoint: None,
            directory: None,
            refusal: None,
            is_draining: false,
            is_storage_full: false,
            is_shard_role_stuck: false,
            assignments: BTreeMap::new(),
        });
        (self.nodes[node].timer, self.nodes[node].is_disk_busy) = (None, false);
        self.owners.remove(&get_address(node));
        self.owners.insert(address, node);
        self.schedule_local(Duration::ZERO, node, Input::Retry);
    }

    pub fn kill_node(&mut self, node: usize) {
        let outcome = CrashOutcome {
            kept_unsynced_count: self.random.random_range(0..3),
            is_checkpoint_applied: self.random.random(),
        };
        if let Some(process) = self.nodes[node].process.take() {
            self.nodes[node].image = process.disk.capture_image(outcome);
        }
    }

    /// Drops the messages between controllers that are in flight.
    pub fn drop_consensus_messages(&mut self) {
        self.events.retain(|_, (.., input)| !matches!(input, Input::Consensus(..)));
    }

    pub fn drain_node(&mut self, node: usize) {
        if let Some(process) = &mut self.nodes[node].process {
            process.is_draining = true;
            process.controller.begin_drain(self.now);
        }
    }

    pub fn get_process(&mut self, node: usize) -> &mut Process {
        self.nodes[node].process.as_mut().expect("the node is running")
    }

    pub fn find_nodes(&self, predicate: impl Fn(&Process) -> bool) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&node| self.nodes[node].process.as_ref().is_some_and(&predicate)).collect()
    }

    pub fn find_leader(&self) -> Option<usize> {
        self.directory
            .controllers()
            .first()
            .and_then(|&index| self.owners.get(&self.directory.get_peer(index)?.address))
            .copied()
    }

    pub fn get_state(&self, node: usize) -> Option<PeerState> {
        self.directory.get_state(self.directory.find_index(&get_peer_id(node))?)
    }

    fn schedule_input(&mut self, time: Time, node: usize, exchange_key: Option<[u8; 32]>, input: Input) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), (node, exchange_key, input));
    }

    fn schedule_local(&mut self, delay: Duration, node: usize, input: Input) {
        let exchange_key = self.get_process(node).sender.exchange_key;
        self.schedule_input(self.now + delay, node, Some(exchange_key), input);
    }

    fn get_delay(&self, from: usize, to: usize) -> Duration {
        match self.link_faults.get(&(from, to)) {
            Some(&LinkFault::Delay(delay)) => delay,
            _ => Duration::from_millis(SITE_DELAYS_MS[self.nodes[from].site][self.nodes[to].site]),
        }
    }

    fn is_reachable(&self, from: usize, to: usize) -> bool {
        self.nodes[to].process.is_some()
            && self.nodes[from].partition == self.nodes[to].partition
            && self.link_faults.get(&(from, to)) != Some(&LinkFault::Drop)
    }

    fn transmit_input(&mut self, from: usize, address: SocketAddr, input: Input) {
        let Some(&to) = self.owners.get(&address).filter(|&&to| self.is_reachable(from, to)) else { return };
        if from == to || !self.random.random_bool(self.loss_rate) {
            let delay = self.get_delay(from, to) + Duration::from_micros(self.random.random_range(100..400));
            self.schedule_local(delay, to, input);
        }
    }

    /// Sends `request` to every peer that takes itself for the leader, which stands in for following redirects.
    pub fn send_request(&mut self, from: usize, request: ToController) {
        let sender = self.get_process(from).sender;
        self.send_request_as(from, sender, request);
    }

    pub fn send_request_as(&mut self, from: usize, sender: Sender, request: ToController) {
        let is_leader =
            |node: &usize| self.nodes[*node].process.as_ref().is_some_and(|process| process.controller.is_leader());
        let known_leader = self.find_leader().filter(|node| is_leader(node) && !self.has_local_views);
        let includes_seeds = self.has_local_views && matches!(request, ToController::Admit(_));
        let is_recipient = |node: &usize| is_leader(node) || (includes_seeds && self.seeds.contains(node));
        for node in known_leader.map_or_else(|| (0..self.nodes.len()).filter(is_recipient).collect(), |node| vec![node])
        {
            self.transmit_request(from, node, sender, request.clone());
        }
    }

    pub fn transmit_request(&mut self, from: usize, to: usize, sender: Sender, request: ToController) {
        self.transmit_input(from, self.nodes[to].address, Input::Request(sender, request));
    }

    fn run_event(&mut self) {
        let ((time, _), (node, exchange_key, input)) = self.events.pop_first().expect("a node is running");
        self.now = self.now.max(time);
        if self.nodes[node].process.as_ref().map(|process| process.sender.exchange_key) != exchange_key {
            return;
        }
        if self.now < self.nodes[node].pause_deadline {
            return self.schedule_input(self.nodes[node].pause_deadline, node, exchange_key, input);
        }
        let (now, directory) = (self.now, self.get_local_directory(node));
        match input {
            Input::Request(sender, request) => {
                self.get_process(node).controller.handle_request(now, directory.as_ref(), sender, request);
            }
            Input::Consensus(sender, message) => {
                self.get_process(node).controller.handle_consensus_message(now, directory.as_ref(), sender, message);
            }
            Input::Answer(message) => self.handle_answer(node, message),
            Input::Send(request) => self.send_request(node, request),
            Input::DiskProgress => {
                self.nodes[node].is_disk_busy = false;
                self.get_process(node).disk.complete_writes();
            }
            Input::Timeout if self.nodes[node].timer.take_if(|timer| *timer <= now).is_none() => return,
            Input::Timeout => {}
            Input::Retry => self.repeat_requests(node),
        }
        self.flush_node(node);
    }

    fn get_local_directory(&self, node: usize) -> Option<Directory> {
        let process = self.nodes[node].process.as_ref().filter(|process| process.endpoint.is_some())?;
        if self.has_local_views { process.directory.clone() } else { Some(self.directory.clone()) }
    }

    fn refresh_directory(&mut self, node: usize) {
        let leaders = self.find_nodes(|process| process.controller.is_leader());
        let sources = leaders.into_iter().filter(|&leader| self.is_reachable(leader, node));
        let copies =
            sources.filter_map(|leader| self.nodes[leader].process.as_ref()?.controller.get_directory().cloned());
        self.get_process(node).directory = copies.chain(self.get_local_directory(node)).max_by_key(Directory::version);
    }

    fn handle_answer(&mut self, node: usize, message: FromController) {
        match &message {
            FromController::Admitted { .. } => self.nodes[node].has_joined = true,
            FromController::Status { status, .. } => self.status = Some((**status).clone()),
            &FromController::Probe { probe_id, target } => {
                let record = self.directory.get_peer(target.index);
                let owner = record.and_then(|record| self.owners.get(&record.address)).copied();
                let owner =
                    owner.filter(|&owner| self.is_responsive(node, owner) && self.get_endpoint(owner) == Some(target));
                let round_trip_time = owner.map(|owner| 2 * self.get_delay(node, owner));
                let result =
                    ToController::ProbeResult { probe_id, target, round_trip_time, answer_delay: Duration::ZERO };
                self.schedule_local(round_trip_time.unwrap_or(PROBE_TIMEOUT), node, Input::Send(result));
            }
            _ => {}
        }
        let min_replica_count = self.directory.get_replica_floor();
        if let Some(request) = self.get_process(node).handle_message(message, min_replica_count) {
            self.send_request(node, request);
        }
    }

    pub fn get_endpoint(&self, node: usize) -> Option<listcast_wire::Endpoint> {
        self.nodes[node].process.as_ref()?.endpoint
    }

    fn is_responsive(&self, from: usize, to: usize) -> bool {
        self.is_reachable(from, to) && self.nodes[to].pause_deadline <= self.now
    }

    fn repeat_requests(&mut self, node: usize) {
        self.schedule_local(RETRY_INTERVAL, node, Input::Retry);
        let Some(endpoint) = self.get_endpoint(node) else {
            let request = ToController::Admit(self.get_process(node).admission.clone());
            return self.send_request(node, request);
        };
        self.refresh_directory(node);
        let is_silent = |neighbor: &listcast_wire::Endpoint| {
            let owner = self.directory.get_peer(neighbor.index).and_then(|record| self.owners.get(&record.address));
            owner.is_none_or(|&owner| !self.is_responsive(node, owner) || self.get_endpoint(owner) != Some(*neighbor))
        };
        let endpoints: Vec<_> = self.directory.iter_live_successors(endpoint.index).take(3).filter(is_silent).collect();
        let (state, min_replica_count) = (self.get_state(node), self.directory.get_replica_floor());
        let process = self.get_process(node);
        let reports =
            process.assignments.values().filter_map(|record| process.create_report(record, min_replica_count));
        let reports: Vec<_> = reports.collect();
        let expected_state = if process.is_draining { PeerState::Draining } else { PeerState::Up };
        let requests = [
            (state != Some(expected_state)).then(|| process.create_alive_message()),
            (!endpoints.is_empty()).then_some(ToController::Suspect { endpoints, answer_delay: Default::default() }),
            (!reports.is_empty()).then_some(ToController::Shards(reports)),
        ];
        requests.into_iter().flatten().for_each(|request| self.send_request(node, request));
    }

    fn flush_node(&mut self, node: usize) {
        let (now, sender) = (self.now, self.get_process(node).sender);
        self.get_process(node).controller.flush(now);
        let outputs = Vec::from_iter(std::iter::from_fn(|| self.get_process(node).controller.poll_output()));
        let is_provisional_fork = self.is_provisional_fork(node);
        if !is_provisional_fork {
            let deltas = outputs.iter().filter_map(|output| match output {
                ControllerOutput::Delta { delta, .. } => Some(delta.clone()),
                _ => None,
            });
            self.record_directory(node, deltas.collect());
            let position = self.directory.get_position().filter(|_| !self.is_predecessor(&self.directory));
            self.first_position = self.first_position.or(position);
        }
        for output in outputs {
            match output {
                // With its snapshot, a node that has never seen the final ID would join it in a cluster of their own.
                ControllerOutput::ToPeer { .. } | ControllerOutput::ToController { lane: Lane::Bulk, .. }
                    if is_provisional_fork => {}
                ControllerOutput::ToPeer { to, message } => {
                    if let FromController::Shards(directive) = &message {
                        directive.assignments.iter().for_each(|assignment| self.record_assignment(assignment));
                    }
                    self.transmit_input(node, to.address, Input::Answer(message));
                }
                ControllerOutput::ToController { address, lane, message } => {
                    let decoded = decode(&encode(&message)).expect("a consensus message decodes");
                    self.transmit_input(node, address, Input::Consensus(sender, decoded));
                    self.record_message(node, address, lane, message);
                }
                ControllerOutput::Delta { .. } => {}
            }
        }
        if self.get_process(node).controller.has_forked() {
            self.kill_node(node);
            return self.start_node(node);
        }
        let disk = &self.get_process(node).disk;
        if (disk.get_pending_sync().is_some() || disk.is_checkpoint_running()) && !self.nodes[node].is_disk_busy {
            self.nodes[node].is_disk_busy = true;
            let Node { extra_sync_time, fast_sync_count, .. } = self.nodes[node];
            self.nodes[node].fast_sync_count = fast_sync_count.saturating_sub(1);
            self.schedule_local(
                self.sync_time + extra_sync_time * u32::from(fast_sync_count == 0),
                node,
                Input::DiskProgress,
            );
        }
        let deadline = self.get_process(node).controller.poll_timeout();
        if let Some(deadline) = deadline.filter(|&deadline| self.nodes[node].timer.is_none_or(|timer| deadline < timer))
        {
            self.nodes[node].timer = Some(deadline);
            self.schedule_local((deadline - now).max(Duration::from_micros(1)), node, Input::Timeout);
        }
    }

    fn record_message(&mut self, from: usize, address: SocketAddr, lane: Lane, message: ConsensusMessage) {
        let Some(&to) = self.owners.get(&address) else { return };
        self.print_trace(format_args!("{from} -> {to} {message:?}"));
        if lane == Lane::Control && !self.is_provisional_fork(from) {
            let sender_key = self.get_process(from).sender.exchange_key;
            self.monitor.check_message(sender_key, &message);
        }
    }

    pub fn print_trace(&self, text: std::fmt::Arguments) {
        if self.is_tracing {
            println!("{:?} {text}", self.now);
        }
    }

    pub fn iter_assignments(&self) -> impl Iterator<Item = &Assignment> {
        self.assignments.values().filter(|assignment| self.directory.has_shard(assignment.shard))
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Evaluates `condition` after each event. Returns whether it held before `timeout`.
    pub fn run_until(&mut self, timeout: Duration, mut condition: impl FnMut(&Self) -> bool) -> bool {
        let deadline = self.now + timeout;
        while self.events.first_key_value().is_some_and(|(&(time, _), _)| time <= deadline) {
            self.run_event();
            if condition(self) {
                return true;
            }
        }
        self.now = deadline;
        false
    }

    /// Returns the simulated time until `condition` holds, and panics after two simulated minutes.
    #[track_caller]
    pub fn wait_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) -> Duration {
        let start_time = self.now;
        while !condition(self) {
            assert!(self.now - start_time < Duration::from_secs(120), "timed out; last status: {:?}", self.status);
            self.run_for(Duration::from_millis(10));
        }
        self.now - start_time
    }

    pub fn query_status(&mut self) -> Option<ClusterStatus> {
        let node = self.find_nodes(|process| process.controller.is_leader()).pop()?;
        self.status = None;
        self.send_request(node, ToController::QueryStatus { token: 0 });
        self.run_for(Duration::from_millis(200));
        self.status.clone()
    }

    #[track_caller]
    pub fn wait_until_settled(&mut self) -> Duration {
        self.wait_until(Self::poll_settled)
    }

    /// Returns whether every running node is admitted, every shard is on its target and the controller group is complete.
    pub fn poll_settled(&mut self) -> bool {
        let version = self.directory.version();
        let Some(status) = self.query_status() else { return false };
        let running_nodes = self.find_nodes(|process| process.refusal.is_none());
        let staying_nodes = self.find_nodes(|process| process.refusal.is_none() && !process.is_draining);
        let hosts: BTreeSet<_> = staying_nodes.iter().map(|&node| self.nodes[node].host).collect();
        let is_admitted = |&node: &usize| self.get_endpoint(node).is_some_and(|own| self.directory.is_live(own));
        let voter_count = status.controllers.iter().filter(|controller| controller.is_voter).count();
        version == self.directory.version()
            && running_nodes.iter().all(is_admitted)
            && status.live_peer_count == running_nodes.len()
            && status.unavailable_shard_count + status.moving_shard_count == 0
            && status.under_replicated_shard_count
                == if hosts.len() < status.replica_target { status.shard_count } else { 0 }
            && voter_count >= hosts.len().min(if self.site_count < 3 { 7 } else { 5 })
            && voter_count == self.find_nodes(|process| process.controller.is_controller()).len()
    }
}

pub fn get_address(number: usize) -> SocketAddr {
    SocketAddr::from(([10, (number >> 16) as u8, (number >> 8) as u8, number as u8], 7000))
}
