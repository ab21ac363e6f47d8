//! A virtual clock, a network with a fixed delay, and disks with a fixed sync time.

use bytes::Bytes;
use listcast_directory::ClusterSettings;
use listcast_group::{Event, GroupName, Operation, OperationError, Request, Response};
use listcast_peer::{ClusterStatus, Peer, PeerOptions, create_cluster};
use listcast_storage::{CrashOutcome, DiskImage, MemoryDisk, MemoryStorage};
use listcast_wire::{PeerId, Time};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

const NETWORK_DELAY: Duration = Duration::from_micros(200);
const SYNC_DELAY: Duration = Duration::from_micros(500);
const FIRST_PORT: u16 = 7000;

pub struct Node {
    pub options: PeerOptions,
    pub peer: Option<Peer>,
    /// A paused process runs nothing and loses its datagrams.
    pub is_paused: bool,
    /// An isolated process runs, but all its datagrams are lost.
    pub is_isolated: bool,
    /// How long datagrams wait in the socket of a process that is short of CPU.
    pub input_delay: Duration,
    pub events: Vec<Event>,
    unread_events: Vec<Event>,
    disks: [MemoryDisk; 2],
    sync_time: Option<Time>,
    completions: BTreeMap<u64, Result<Response, OperationError>>,
}

pub struct Network {
    pub now: Time,
    pub nodes: Vec<Node>,
    pub loss_probability: f64,
    pub datagram_count: u64,
    random: Xoshiro256PlusPlus,
    /// Arrival time, sender, receiver and contents, in order of arrival.
    datagrams: VecDeque<(Time, usize, usize, Vec<u8>)>,
    next_token: u64,
}

pub fn get_address(index: usize) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, 1], FIRST_PORT + index as u16))
}

pub fn get_group_name() -> GroupName {
    "room".parse().unwrap()
}

impl Network {
    /// Starts `node_count` peers, and waits until they form a cluster whose shards have settled.
    pub fn start_cluster(node_count: usize, seed: u64) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        let _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().without_time().try_init();
        let mut network = Self {
            now: Time(1_000_000),
            nodes: Vec::new(),
            loss_probability: 0.0,
            datagram_count: 0,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            datagrams: VecDeque::new(),
            next_token: 0,
        };
        for _ in 0..node_count {
            network.add_node(|_| {});
        }
        network.wait_until_settled();
        network
    }

    /// Starts a peer with empty disks, or the founder if it is the first, and returns its index.
    pub fn add_node(&mut self, adjust_options: impl FnOnce(&mut PeerOptions)) -> usize {
        let index = self.nodes.len();
        let mut options = PeerOptions {
            release: listcast_directory::Release::CURRENT,
            identity_seed: self.random.random(),
            secret: b"the secret of the test cluster".to_vec(),
            advertised_address: get_address(index),
            site: "main".into(),
            host: format!("host-{index}"),
            is_storage: true,
            seeds: vec![get_address(0)],
            expected_cluster_id: None,
            random_seed: [0; 32],
        };
        adjust_options(&mut options);
        let mut storages = [MemoryStorage::new(), MemoryStorage::new()];
        if index == 0 {
            create_cluster(&mut storages[1], options.identity_seed, [7; 16], ClusterSettings::default());
        }
        self.nodes.push(Node {
            options,
            peer: None,
            is_paused: false,
            is_isolated: false,
            input_delay: Duration::ZERO,
            events: Vec::new(),
            unread_events: Vec::new(),
            disks: storages.map(|storage| storage.get_disk()),
            sync_time: None,
            completions: BTreeMap::new(),
        });
        self.start_node(index);
        index
    }

    /// Starts a new process on the durable contents of the node's disks.
    pub fn start_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let images: [DiskImage; 2] = node.disks.each_ref().map(|disk| disk.capture_image(CrashOutcome::default()));
        let [shards, controller] = images.map(MemoryStorage::open);
        node.disks = [shards.get_disk(), controller.get_disk()];
        node.options.random_seed = self.random.random();
        node.peer = Some(Peer::new(self.now, node.options.clone(), Box::new(shards), Box::new(controller)).unwrap());
        self.flush_node(index);
    }

    /// Ends the process as a power loss would. Like a real node, it has saved its cluster ID and some addresses.
    pub fn kill_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let peer = node.peer.take().unwrap();
        node.options.expected_cluster_id = peer.get_cluster_id().or(node.options.expected_cluster_id);
        node.options.seeds.extend(peer.get_remembered_addresses());
    }

    pub fn get_peer(&self, index: usize) -> &Peer {
        self.nodes[index].peer.as_ref().unwrap()
    }

    pub fn iter_connected_peers(&self) -> impl Iterator<Item = (usize, &Peer)> {
        let nodes = self.nodes.iter().enumerate().filter(|(_, node)| !node.is_paused && !node.is_isolated);
        nodes.filter_map(|(index, node)| Some((index, node.peer.as_ref()?)))
    }

    pub fn list_peer_ids(&self) -> Vec<PeerId> {
        self.iter_connected_peers().map(|(_, peer)| peer.peer_id()).collect()
    }

    pub fn find_leader(&self) -> usize {
        self.iter_connected_peers().find(|(_, peer)| peer.get_roles().is_controller_leader).expect("no leader").0
    }

    /// Returns whether every connected peer is ready and counts exactly the connected peers as live.
    pub fn is_converged(&self) -> bool {
        let expected_count = self.iter_connected_peers().count();
        let has_converged = |peer: &Peer| peer.get_directory().unwrap().live_peer_count() == expected_count;
        self.iter_connected_peers().all(|(_, peer)| peer.is_ready() && has_converged(peer))
    }

    /// Applies `input` to a peer and flushes it.
    pub fn call_peer<T>(&mut self, index: usize, input: impl FnOnce(&mut Peer, Time) -> T) -> T {
        let result = input(self.nodes[index].peer.as_mut().unwrap(), self.now);
        self.flush_node(index);
        result
    }

    pub fn subscribe_node(&mut self, index: usize) {
        let last_sequence = self.list_messages(index).last().map(|&(sequence, _)| sequence);
        let cursors = last_sequence.map(|sequence| (get_group_name(), sequence)).into_iter().collect();
        self.call_peer(index, |peer, _| peer.add_subscriber(Default::default(), "", cursors));
    }

    /// Returns the sequences and payloads that the node's subscribers have received.
    pub fn list_messages(&self, index: usize) -> Vec<(u64, Bytes)> {
        let get_message = |event: &Event| match event {
            Event::Message { sequence, payload, .. } => Some((*sequence, payload.clone())),
            Event::Gap { .. } | Event::LongAbsence | Event::Transient { .. } => {
                panic!("node {index} received {event:?}")
            }
            Event::Joined { .. } | Event::Left { .. } => None,
        };
        self.nodes[index].events.iter().filter_map(get_message).collect()
    }

    pub fn run_operation(&mut self, index: usize, operation: Operation) -> Result<Response, OperationError> {
        self.next_token += 1;
        let token = self.next_token;
        self.call_peer(index, |peer, now| peer.submit_request(now, token, Request::new(get_group_name(), operation)));
        self.wait_until("the operation ends", 11, |network| network.nodes[index].completions.contains_key(&token));
        self.nodes[index].completions.remove(&token).unwrap()
    }

    /// Runs until `poll` returns a value for the peer at `index`.
    pub fn wait_for_result<T>(&mut self, index: usize, mut poll: impl FnMut(&mut Peer) -> Option<T>) -> T {
        let mut result = None;
        self.wait_until("a result arrives", 6, |network| {
            result = poll(network.nodes[index].peer.as_mut().unwrap());
            result.is_some()
        });
        result.unwrap()
    }

    pub fn query_status(&mut self, index: usize) -> Result<ClusterStatus, OperationError> {
        self.call_peer(index, |peer, now| peer.query_cluster_status(now, 1));
        self.wait_for_result(index, |peer| peer.poll_cluster_status()).1
    }

    /// Waits until the directories agree, and the shards and controllers are where they should be.
    pub fn wait_until_settled(&mut self) {
        self.wait_until("the directories converge", 30, |network| network.is_converged());
        let index = self.iter_connected_peers().next().unwrap().0;
        let peer_count = self.iter_connected_peers().count();
        let deadline = self.now + Duration::from_secs(60);
        loop {
            let status = self.query_status(index);
            if let Ok(status) = &status
                && status.unavailable_shard_count + status.moving_shard_count == 0
                && (status.under_replicated_shard_count == 0) == (peer_count >= status.replica_target)
                && status.controllers.iter().filter(|controller| controller.is_voter).count() >= peer_count.min(5)
                && status.controllers.iter().all(|controller| controller.is_voter == controller.is_live)
            {
                return;
            }
            assert!(self.now < deadline, "the cluster did not settle: {status:#?}");
            self.run_for(Duration::from_millis(200));
        }
    }

    /// Runs until `is_done`, and returns the virtual time that this took.
    #[track_caller]
    pub fn wait_until(
        &mut self,
        condition: &str,
        timeout_seconds: u64,
        mut is_done: impl FnMut(&mut Self) -> bool,
    ) -> Duration {
        let (start, deadline) = (self.now, self.now + Duration::from_secs(timeout_seconds));
        while !is_done(self) {
            if self.now >= deadline {
                let reasons: Vec<_> =
                    self.iter_connected_peers().map(|(_, peer)| peer.get_status().not_ready_reason).collect();
                panic!("timed out after {timeout_seconds} s waiting until {condition}; not ready: {reasons:?}");
            }
            self.run_step(deadline);
        }
        self.now - start
    }

    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.now + duration;
        while self.now < deadline {
            self.run_step(deadline);
        }
    }

    fn get_wake_time(node: &Node) -> Option<Time> {
        let peer = node.peer.as_ref().filter(|_| !node.is_paused)?;
        peer.poll_timeout().into_iter().chain(node.sync_time).min()
    }

    /// Advances the clock to the next event, at most to `deadline`, and runs the peers that have work.
    fn run_step(&mut self, deadline: Time) {
        let arrival_time = self.datagrams.front().map(|datagram| datagram.0);
        let next_time = self.nodes.iter().filter_map(Self::get_wake_time).chain(arrival_time).fold(deadline, Time::min);
        self.now = next_time.max(self.now + Duration::from_micros(10));
        let now = self.now;
        let mut has_input = vec![false; self.nodes.len()];
        while let Some((_, from, to, mut datagram)) = self.datagrams.pop_front_if(|datagram| datagram.0 <= now) {
            if let Some(Node { peer: Some(peer), is_paused: false, is_isolated: false, unread_events, .. }) =
                self.nodes.get_mut(to)
            {
                let _span = tracing::error_span!("node", index = to, time = now.0).entered();
                let needs_flush = peer.handle_datagram(now, get_address(from), &mut datagram, unread_events);
                assert!(needs_flush || has_input[to] || peer.poll_transmit(now, &mut Vec::new()).is_none());
                has_input[to] = true;
            }
        }
        for (index, has_input) in has_input.into_iter().enumerate() {
            if has_input || Self::get_wake_time(&self.nodes[index]).is_some_and(|time| time <= now) {
                self.flush_node(index);
            }
        }
    }

    fn flush_node(&mut self, index: usize) {
        let (now, node) = (self.now, &mut self.nodes[index]);
        let _span = tracing::error_span!("node", index, time = now.0).entered();
        if node.sync_time.take_if(|time| *time <= now).is_some() {
            for disk in &node.disks {
                disk.complete_writes();
            }
        }
        let peer = node.peer.as_mut().unwrap();
        peer.flush(now, &mut node.unread_events);
        for event in node.unread_events.drain(..) {
            if let Some((group, sequence, event_id)) = event.get_ack() {
                peer.record_ack(now, Default::default(), group, sequence, event_id);
            }
            node.events.push(event);
        }
        node.completions.extend(std::iter::from_fn(|| peer.poll_completion()));
        if node.disks.iter().any(|disk| disk.get_pending_sync().is_some() || disk.is_checkpoint_running()) {
            node.sync_time.get_or_insert(now + SYNC_DELAY);
        }
        let (mut buffer, is_isolated) = (Vec::new(), node.is_isolated);
        while let Some(transmit) = self.nodes[index].peer.as_mut().unwrap().poll_transmit(now, &mut buffer) {
            let to = usize::from(transmit.destination.port() - FIRST_PORT);
            for datagram in buffer.chunks(transmit.segment_size.unwrap_or(buffer.len())) {
                self.datagram_count += 1;
                if !is_isolated && !self.random.random_bool(self.loss_probability) {
                    let arrival_time =
                        now + NETWORK_DELAY + self.nodes.get(to).map_or(Duration::ZERO, |node| node.input_delay);
                    let position = self.datagrams.partition_point(|datagram| datagram.0 <= arrival_time);
                    self.datagrams.insert(position, (arrival_time, index, to, datagram.to_vec()));
                }
            }
        }
    }
}
