//! A network without latency. A frame on a broken link is reported as unresponsive once all other frames have arrived.

use bytes::Bytes;
use listcast_directory::{Change, ClusterSettings, Context, Directory, HostId};
use listcast_forward::{ForwardOptions, ForwardOutput, ForwardStatistics, Forwarder, Trace};
use listcast_wire::{DestinationSet, Endpoint, Lane, PeerId, PeerIndex, Time};
use rand::SeedableRng;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

pub const CHANNEL_TAG: u8 = 9;

#[derive(Clone)]
pub struct Transmission {
    pub from: u32,
    pub to: u32,
    pub hop_count: u32,
    pub lane: Lane,
    pub frame: Bytes,
}

pub struct Network {
    pub now: Time,
    pub directory: Directory,
    /// Peers whose directory differs from `directory`.
    pub stale_directories: BTreeMap<u32, Directory>,
    pub options: ForwardOptions,
    /// Whether each forwarder sends its paced frames at once.
    pub is_pacing_skipped: bool,
    pub is_link_broken: Box<dyn Fn(u32, u32) -> bool>,
    pub transmissions: Vec<Transmission>,
    /// The hop count of each delivery, by peer.
    pub deliveries: BTreeMap<u32, Vec<u32>>,
    pub directory_requests: Vec<(u32, Option<Endpoint>, u64)>,
    pub traces: Vec<Trace>,
    forwarders: BTreeMap<u32, Forwarder>,
    in_flight: VecDeque<Transmission>,
    site_count: u32,
    host_count: u32,
}

impl Network {
    /// Peer `index` runs on host `index % host_count`, and that host is in site `host % site_count`.
    pub fn new(peer_count: u32, site_count: u32, host_count: u32) -> Self {
        let mut network = Self {
            now: Time(0),
            directory: Directory::new([0; 16], ClusterSettings::default()),
            stale_directories: BTreeMap::new(),
            options: ForwardOptions::default(),
            is_pacing_skipped: false,
            is_link_broken: Box::new(|_, _| false),
            transmissions: Vec::new(),
            deliveries: BTreeMap::new(),
            directory_requests: Vec::new(),
            traces: Vec::new(),
            forwarders: BTreeMap::new(),
            in_flight: VecDeque::new(),
            site_count,
            host_count,
        };
        network.admit_peers(0..peer_count);
        network
    }

    pub fn get_host(&self, index: u32) -> u32 {
        index % self.host_count
    }

    pub fn get_site(&self, index: u32) -> u32 {
        self.get_host(index) % self.site_count
    }

    pub fn admit_peers(&mut self, indexes: impl IntoIterator<Item = u32>) {
        let changes = indexes.into_iter().map(|index| Change::Admit {
            index: PeerIndex(index),
            peer_id: PeerId(u128::from(index).to_le_bytes()),
            address: ([127, 0, 0, 1], 1).into(),
            site_name: self.get_site(index).to_string(),
            host: HostId(self.get_host(index)),
            exchange_key: [0; 32],
            is_storage: false,
        });
        self.apply_changes(changes.collect());
    }

    pub fn apply_changes(&mut self, changes: Vec<Change>) {
        self.directory.apply_changes(changes).unwrap();
    }

    pub fn get_endpoint(&self, index: u32) -> Endpoint {
        self.directory.get_peer(PeerIndex(index)).unwrap().get_endpoint(PeerIndex(index))
    }

    pub fn create_set(&self, members: &[u32]) -> DestinationSet {
        members.iter().map(|&index| self.get_endpoint(index)).collect()
    }

    /// Returns distinct random peers other than peer 0, in ascending order.
    pub fn choose_members(&self, member_count: usize) -> Vec<u32> {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let indexes = rand::seq::index::sample(&mut random, self.directory.peer_count() - 1, member_count);
        let mut members: Vec<_> = indexes.iter().map(|index| index as u32 + 1).collect();
        members.sort_unstable();
        members
    }

    /// Clears the records, then sends from peer 0 and runs until no frame is in flight.
    pub fn send_multicast(&mut self, destinations: &DestinationSet, body_length: usize) {
        self.transmissions.clear();
        self.deliveries.clear();
        self.send_from_peer(0, destinations, body_length);
    }

    /// Sends from peer `index`, then runs until no frame is in flight.
    pub fn send_from_peer(&mut self, index: u32, destinations: &DestinationSet, body_length: usize) {
        let mut is_destination = false;
        self.run_peer(index, |forwarder, context| {
            is_destination = forwarder.send_multicast(context, destinations, Lane::Data, &vec![7; body_length]);
        });
        if is_destination {
            self.deliveries.entry(index).or_default().push(0);
        }
    }

    /// Calls one forwarder, then runs until no frame is in flight.
    pub fn run_peer(&mut self, index: u32, call: impl FnOnce(&mut Forwarder, &Context)) {
        self.call_peer(index, 0, call);
        let mut lost_transmissions = Vec::new();
        while !self.in_flight.is_empty() {
            while let Some(transmission) = self.in_flight.pop_front() {
                let Transmission { from, to, hop_count, lane, frame } = transmission.clone();
                if !(self.is_link_broken)(from, to) {
                    let from = self.get_endpoint(from);
                    let mut body = None;
                    self.call_peer(to, hop_count, |forwarder, context| {
                        body = forwarder.handle_frame(context, from, &frame)
                    });
                    if let Some(body) = body {
                        assert!(body.iter().all(|&byte| byte == 7));
                        self.deliveries.entry(to).or_default().push(hop_count);
                    }
                } else if lane != Lane::Unreliable {
                    lost_transmissions.push(transmission);
                }
            }
            for Transmission { from, to, hop_count, frame, .. } in lost_transmissions.drain(..) {
                let to = self.get_endpoint(to);
                // Like the transport, report the same frame repeatedly and then give up.
                self.call_peer(from, hop_count - 1, |forwarder, context| {
                    forwarder.handle_unresponsive(context, to, [frame.clone()]);
                    forwarder.handle_unresponsive(context, to, [frame.clone()]);
                    forwarder.handle_undelivered(context, to, [frame]);
                });
            }
        }
    }

    pub fn get_statistics(&self, index: u32) -> &ForwardStatistics {
        self.forwarders[&index].statistics()
    }

    pub fn get_max_hop_count(&self) -> u32 {
        self.deliveries.values().flatten().copied().max().unwrap_or(0)
    }

    pub fn count_transmissions(&self, predicate: impl Fn(u32, u32) -> bool) -> usize {
        self.transmissions.iter().filter(|transmission| predicate(transmission.from, transmission.to)).count()
    }

    pub fn count_cross_site_copies(&self) -> usize {
        self.count_transmissions(|from, to| self.get_site(from) != self.get_site(to))
    }

    #[track_caller]
    pub fn assert_delivered_once(&self, expected_peers: &[u32]) {
        assert_eq!(self.deliveries.keys().copied().collect::<Vec<_>>(), expected_peers);
        assert!(self.deliveries.values().all(|hop_counts| hop_counts.len() == 1));
    }

    fn call_peer(&mut self, index: u32, hop_count: u32, call: impl FnOnce(&mut Forwarder, &Context)) {
        let directory = self.stale_directories.get(&index).unwrap_or(&self.directory);
        let context = Context {
            now: self.now,
            directory,
            local: self.get_endpoint(index),
            local_id: PeerId::default(),
            network: &listcast_directory::NetworkConditions::UNMEASURED,
        };
        let create_forwarder = || Forwarder::with_options(CHANNEL_TAG, index.into(), self.options.clone());
        let forwarder = self.forwarders.entry(index).or_insert_with(create_forwarder);
        call(forwarder, &context);
        if self.is_pacing_skipped {
            forwarder.handle_timeout(self.now + Duration::from_millis(250));
        }
        while let Some(output) = forwarder.poll_output() {
            match output {
                ForwardOutput::Send { to, lane, frame } => {
                    let transmission =
                        Transmission { from: index, to: to.index.0, hop_count: hop_count + 1, lane, frame };
                    self.transmissions.push(transmission.clone());
                    self.in_flight.push_back(transmission);
                }
                ForwardOutput::DeliverClusterWide { body, .. } => {
                    assert!(body.iter().all(|&byte| byte == 7));
                    self.deliveries.entry(index).or_default().push(hop_count);
                }
                ForwardOutput::NeedDirectory { from, version } => self.directory_requests.push((index, from, version)),
                ForwardOutput::TraceCompleted(trace) => self.traces.push(*trace),
            }
        }
    }
}
