//! Transports on a virtual clock, with a network that loses, duplicates and reorders datagrams.

use bytes::Bytes;
use listcast_directory::{Change, ClusterSettings, Directory, DirectoryUpdate, HostId};
use listcast_transport::{
    ClusterSecret, Destination, Identity, MAX_DATAGRAM_SIZE, ReceivedFrames, Source, Transport, TransportEvent,
    TransportStatistics,
};
use listcast_wire::{Endpoint, Lane, PeerIndex, Time};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

pub const SECRET: &[u8] = b"the secret of the test cluster";

pub fn get_address(node: usize) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, 1], 1000 + node as u16))
}

/// An address that leads to the same node as `get_address(node)`, which never uses it as a source.
pub fn get_alias(node: usize) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, 2], 1000 + node as u16))
}

/// The address that a NAT gives to the datagrams of `from` to `to`. Only `to` can send to it.
fn get_translated_address(from: usize, to: usize) -> SocketAddr {
    SocketAddr::from(([198, 51, 100, to as u8], 1000 + from as u16))
}

pub fn create_identity(node: usize) -> Identity {
    Identity::from_seed(std::array::from_fn(|index| node.to_le_bytes()[index % 8]))
}

/// Creates a frame whose content depends on `seed`.
pub fn create_frame(seed: u64, size: usize) -> Bytes {
    let mut frame = vec![0; size];
    SmallRng::seed_from_u64(seed).fill(&mut frame[..]);
    frame.into()
}

pub struct Node {
    pub transport: Transport,
    pub directory: Option<Directory>,
    pub endpoint: Endpoint,
    pub events: Vec<(Time, TransportEvent)>,
    /// A paused node runs no timer and loses its datagrams.
    pub is_paused: bool,
}

#[derive(Clone)]
pub struct Datagram {
    pub from: usize,
    pub to: usize,
    pub bytes: Vec<u8>,
}

pub struct Network {
    pub now: Time,
    pub nodes: Vec<Node>,
    pub directory: Directory,
    pub delay_micros: u64,
    pub jitter_micros: u64,
    pub loss_rate: f64,
    /// Larger datagrams are lost.
    pub max_datagram_size: usize,
    /// A larger datagram fails the test.
    pub max_sent_size: usize,
    pub duplication_rate: f64,
    /// Directions, as (from, to), in which every datagram is lost.
    pub blocked: BTreeSet<(usize, usize)>,
    /// Directions, as (from, to), in which a NAT replaces the source address.
    pub translated: BTreeSet<(usize, usize)>,
    /// Datagrams to this address are lost.
    pub unreachable_address: Option<SocketAddr>,
    /// The bytes per second of one link that all datagrams to the nodes from 2 on share. Its queue holds 50 ms.
    pub bottleneck_rate: Option<u64>,
    bottleneck_idle_time: Time,
    /// A random extra delay on that link of up to this, which keeps the order of the datagrams.
    pub bottleneck_jitter_micros: u64,
    bottleneck_arrival_time: Time,
    /// Every datagram that was transmitted.
    pub capture: Vec<Datagram>,
    pub random: SmallRng,
    in_transit: BTreeMap<(Time, usize, bool), Datagram>,
}

impl Network {
    /// Creates nodes that have no directory.
    pub fn new_unadmitted(node_count: usize, seed: u64) -> Self {
        let mut network = Self {
            now: Time(1_000_000),
            nodes: Vec::new(),
            directory: Directory::new([1; 16], ClusterSettings::default()),
            delay_micros: 100,
            jitter_micros: 0,
            loss_rate: 0.0,
            max_datagram_size: MAX_DATAGRAM_SIZE,
            max_sent_size: MAX_DATAGRAM_SIZE,
            duplication_rate: 0.0,
            blocked: BTreeSet::new(),
            translated: BTreeSet::new(),
            unreachable_address: None,
            bottleneck_rate: None,
            bottleneck_idle_time: Time(0),
            bottleneck_jitter_micros: 0,
            bottleneck_arrival_time: Time(0),
            capture: Vec::new(),
            random: SmallRng::seed_from_u64(seed),
            in_transit: BTreeMap::new(),
        };
        network.nodes = (0..node_count).map(|node| network.create_node(node, SECRET)).collect();
        network
    }

    pub fn new(node_count: usize, seed: u64) -> Self {
        let mut network = Self::new_unadmitted(node_count, seed);
        (0..node_count).for_each(|node| network.admit_node(node));
        network.publish_directory(0..node_count);
        network
    }

    fn create_node(&mut self, node: usize, secret: &[u8]) -> Node {
        let transport = Transport::new(create_identity(node), ClusterSecret::from_bytes(secret), self.random.random());
        Node { transport, directory: None, endpoint: Endpoint::default(), events: Vec::new(), is_paused: false }
    }

    pub fn restart_node(&mut self, node: usize, secret: &[u8]) {
        self.nodes[node] = self.create_node(node, secret);
    }

    /// Admits the node's process in the master directory, without publishing that.
    pub fn admit_node(&mut self, node: usize) {
        let index = PeerIndex(node as u32);
        self.apply_change(Change::Admit {
            index,
            peer_id: self.nodes[node].transport.peer_id(),
            address: get_address(node),
            site_name: "site".into(),
            host: HostId(node as u32),
            exchange_key: self.nodes[node].transport.exchange_key(),
            is_storage: true,
        });
        let endpoint = Endpoint { index, incarnation: self.directory.version() };
        self.nodes[node].endpoint = endpoint;
        self.nodes[node].transport.set_local_endpoint(endpoint);
    }

    pub fn apply_change(&mut self, change: Change) {
        self.directory.apply_changes(vec![change]).unwrap();
    }

    pub fn publish_directory(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for node in nodes {
            self.nodes[node].directory = Some(self.directory.clone());
            let update = DirectoryUpdate::new_reset();
            self.nodes[node].transport.handle_directory_update(self.now, &self.directory, &update);
        }
    }

    pub fn block_pair(&mut self, first: usize, second: usize) {
        self.blocked.extend([(first, second), (second, first)]);
    }

    pub fn send_frame(&mut self, from: usize, to: usize, lane: Lane, frame: Bytes) {
        self.send_to(from, Destination::Admitted(self.nodes[to].endpoint), lane, frame);
    }

    pub fn send_to(&mut self, from: usize, destination: Destination, lane: Lane, frame: Bytes) {
        let node = &mut self.nodes[from];
        node.transport.send_frame(self.now, node.directory.as_ref(), destination, lane, frame).unwrap();
    }

    pub fn deliver_datagram(&mut self, mut datagram: Datagram) {
        let node = &mut self.nodes[datagram.to];
        if !node.is_paused {
            let from = match self.translated.contains(&(datagram.from, datagram.to)) {
                true => get_translated_address(datagram.from, datagram.to),
                false => get_address(datagram.from),
            };
            let received = node.transport.handle_datagram(self.now, node.directory.as_ref(), from, &mut datagram.bytes);
            if let Some(ReceivedFrames { source, frames, .. }) = received {
                let frames = frames.into_iter().map(|frame| frame.into_owned().into());
                node.events.extend(frames.map(|frame| (self.now, TransportEvent::Frame { source, frame })));
            }
            self.flush_node(datagram.to);
        }
    }

    pub fn run_for_millis(&mut self, millis: u64) {
        let end = self.now + Duration::from_millis(millis);
        (0..self.nodes.len()).for_each(|node| self.flush_node(node));
        loop {
            let running = self.nodes.iter().enumerate().filter(|(_, node)| !node.is_paused);
            let timer = running.filter_map(|(index, node)| Some((node.transport.poll_timeout()?, index))).min();
            let horizon = timer.map_or(end, |(deadline, _)| deadline.clamp(self.now, end));
            if let Some(entry) = self.in_transit.first_entry().filter(|entry| entry.key().0 <= horizon) {
                self.now = entry.key().0;
                let datagram = entry.remove();
                self.deliver_datagram(datagram);
                continue;
            }
            self.now = horizon;
            let Some((_, index)) = timer.filter(|&(deadline, _)| deadline <= end) else { return };
            let node = &mut self.nodes[index];
            node.transport.handle_timeout(self.now, node.directory.as_ref());
            self.flush_node(index);
        }
    }

    fn flush_node(&mut self, from: usize) {
        let (node, mut batch) = (&mut self.nodes[from], listcast_transport::TransmitBatch::default());
        while node.transport.append_transmit(self.now, node.directory.as_ref(), &mut batch) {}
        node.events.extend(std::iter::from_fn(|| node.transport.poll_event()).map(|event| (self.now, event)));
        for (transmit, buffer) in batch.seal_datagrams() {
            assert!(
                buffer.len() <= listcast_transport::MAX_BATCH_DATAGRAMS * transmit.segment_size.unwrap_or(buffer.len())
            );
            for bytes in buffer.chunks(transmit.segment_size.unwrap_or(buffer.len())) {
                assert!(bytes.len() <= self.max_sent_size, "a datagram has {} bytes", bytes.len());
                let to = usize::from(transmit.destination.port() - 1000);
                let is_foreign_flow = (self.translated.iter())
                    .any(|&(_, other)| other != from && get_translated_address(to, other) == transmit.destination);
                if self.unreachable_address != Some(transmit.destination) && !is_foreign_flow {
                    self.transmit_datagram(Datagram { from, to, bytes: bytes.to_vec() });
                }
            }
        }
    }

    fn transmit_datagram(&mut self, datagram: Datagram) {
        self.capture.push(datagram.clone());
        let is_blocked = self.blocked.contains(&(datagram.from, datagram.to));
        if is_blocked || datagram.bytes.len() > self.max_datagram_size || self.random.random_bool(self.loss_rate) {
            return;
        }
        let mut queue_micros = 0;
        if let Some(rate) = self.bottleneck_rate.filter(|_| datagram.to >= 2) {
            queue_micros = self.bottleneck_idle_time.0.saturating_sub(self.now.0);
            if queue_micros > 50_000 {
                return;
            }
            queue_micros += datagram.bytes.len() as u64 * 1_000_000 / rate;
            self.bottleneck_idle_time = Time(self.now.0 + queue_micros);
            let jitter_micros = self.random.random_range(0..=self.bottleneck_jitter_micros);
            self.bottleneck_arrival_time.0 =
                (self.bottleneck_arrival_time.0 + 1).max(self.bottleneck_idle_time.0 + jitter_micros);
            queue_micros = self.bottleneck_arrival_time.0 - self.now.0;
        }
        for is_duplicate in [false, true] {
            if !is_duplicate || self.random.random_bool(self.duplication_rate) {
                let delay = queue_micros + self.delay_micros + self.random.random_range(0..=self.jitter_micros);
                self.in_transit.insert((Time(self.now.0 + delay), self.capture.len(), is_duplicate), datagram.clone());
            }
        }
    }

    pub fn get_statistics(&self, node: usize) -> TransportStatistics {
        self.nodes[node].transport.statistics()
    }

    pub fn list_events(&self, node: usize) -> Vec<TransportEvent> {
        self.nodes[node].events.iter().map(|(_, event)| event.clone()).collect()
    }

    pub fn list_deliveries(&self, node: usize) -> Vec<(Source, Bytes)> {
        let select =
            |event| if let TransportEvent::Frame { source, frame } = event { Some((source, frame)) } else { None };
        self.list_events(node).into_iter().filter_map(select).collect()
    }

    pub fn list_frames(&self, node: usize) -> Vec<Bytes> {
        self.list_deliveries(node).into_iter().map(|(_, frame)| frame).collect()
    }

    pub fn list_unresponsive_times(&self, node: usize) -> Vec<Time> {
        let events = self.nodes[node].events.iter();
        events
            .filter(|(_, event)| matches!(event, TransportEvent::Unresponsive { .. }))
            .map(|(time, _)| *time)
            .collect()
    }

    /// Asserts that no node has a timer or holds bytes.
    pub fn assert_quiescent(&self) {
        for node in &self.nodes {
            let statistics = node.transport.statistics();
            assert_eq!((statistics.queued_bytes, statistics.reassembly_bytes), (0, 0));
            assert_eq!(node.transport.poll_timeout(), None);
        }
    }
}
