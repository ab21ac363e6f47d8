//! A running peer, and admitted neighbors that send it arbitrary frames. The fuzz targets use this file too.

use listcast_directory::control::{AdmissionRequest, ToController};
use listcast_directory::{ClusterSettings, Directory};
use listcast_group::{Event, GroupName, Operation, OperationError, Request, Response};
use listcast_peer::{Peer, PeerOptions, create_cluster_from};
use listcast_storage::{CrashOutcome, MemoryDisk, MemoryStorage};
use listcast_transport::{ClusterSecret, Destination, Identity, Transport, TransportEvent};
use listcast_wire::{Endpoint, Lane, Time, encode};
use minicbor::bytes::ByteVec;
use std::net::SocketAddr;
use std::time::Duration;

/// The channel tags of messages to and between the controllers.
const TO_CONTROLLER_TAG: u8 = 1;
const CONSENSUS_TAG: u8 = 3;
const CLUSTER_ID: [u8; 16] = [0; 16];
const SECRET: &[u8] = b"the secret of the test cluster";
const PEER_ADDRESS: SocketAddr = get_address(0);

/// Returns an address of the in-memory network.
pub const fn get_address(number: u8) -> SocketAddr {
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, number)), 7000)
}

pub fn get_group_name() -> GroupName {
    "g".parse().unwrap()
}

fn encode_control_frame(channel_tag: u8, message: impl minicbor::Encode<()>) -> bytes::Bytes {
    encode(&(channel_tag, minicbor::to_vec(message).unwrap()))
}

pub fn create_peer_options() -> PeerOptions {
    PeerOptions {
        identity_seed: [0; 32],
        secret: SECRET.to_vec(),
        advertised_address: PEER_ADDRESS,
        site: "main".into(),
        host: "peer".into(),
        is_storage: true,
        seeds: Vec::new(),
        expected_cluster_id: None,
        random_seed: [0; 32],
        release: listcast_directory::Release::CURRENT,
    }
}

/// A transport without any role. Neighbor `index` has address number `index + 1`.
pub struct Neighbor {
    pub transport: Transport,
    /// The frames that it has received.
    pub frames: Vec<bytes::Bytes>,
}

pub struct Harness {
    /// The only controller and replica of its cluster, and the subscribed admin and member of one closed group.
    pub peer: Peer,
    /// The disks of its shard storage and its controller storage.
    pub disks: [MemoryDisk; 2],
    pub neighbors: Vec<Neighbor>,
    pub events: Vec<Event>,
    pub now: Time,
}

impl Harness {
    pub fn start_cluster() -> Self {
        Self::start_cluster_with_options(create_peer_options())
    }

    pub fn start_cluster_with_options(options: PeerOptions) -> Self {
        let settings =
            ClusterSettings { replica_count: 1, write_quorum: 1, initial_shard_count: 1, ..Default::default() };
        let mut storage = MemoryStorage::new();
        let directory = Directory::new(CLUSTER_ID, settings).with_active_version(options.release.protocols.max);
        create_cluster_from(&mut storage, Identity::from_seed(options.identity_seed).peer_id(), directory);
        let image = storage.get_disk().capture_image(CrashOutcome::KEEP_ALL);
        let (shard_storage, controller_storage) = (MemoryStorage::new(), MemoryStorage::open_automatic(image));
        let disks = [shard_storage.get_disk(), controller_storage.get_disk()];
        let peer = Peer::new(Time(0), options, Box::new(shard_storage), Box::new(controller_storage)).unwrap();
        let mut harness = Self { peer, disks, neighbors: Vec::new(), events: Vec::new(), now: Time(0) };
        harness.run_until(|harness| harness.peer.is_ready());
        harness.peer.add_subscriber(Default::default(), "", Vec::new());
        harness.run_operation(Operation::Create { members: vec![harness.peer.peer_id()], is_open: false }).unwrap();
        harness.run_operation(Operation::Send { payload: "first".into(), idempotency_key: None }).unwrap();
        harness
    }

    /// Adds a neighbor that has the cluster secret and is not admitted, and returns its index.
    pub fn add_neighbor(&mut self) -> usize {
        let seed = [self.neighbors.len() as u8 + 1; 32];
        let transport = Transport::new(Identity::from_seed(seed), ClusterSecret::from_bytes(SECRET), seed);
        self.neighbors.push(Neighbor { transport, frames: Vec::new() });
        self.neighbors.len() - 1
    }

    pub fn admit_neighbor(&mut self, index: usize) -> Endpoint {
        let request = AdmissionRequest {
            has_directory: true,
            position: None,
            inherited_removals: None,
            inherited_directory: None,
            nonce: 0,
            address: get_address(index as u8 + 1),
            site: "main".into(),
            host: "neighbor".into(),
            is_storage: false,
            expected_cluster_id: None,
            replaced_incarnation: None,
            release: listcast_directory::Release::CURRENT,
            lease: None,
        };
        self.send_frame(index, false, &encode_control_frame(TO_CONTROLLER_TAG, ToController::Admit(request)));
        let peer_id = self.neighbors[index].transport.peer_id();
        let find_endpoint = |harness: &Self| harness.peer.get_directory()?.find_live_endpoint(&peer_id);
        self.run_until(|harness| find_endpoint(harness).is_some());
        let endpoint = find_endpoint(self).unwrap();
        self.neighbors[index].transport.set_local_endpoint(endpoint);
        endpoint
    }

    /// Sends `frame` from neighbor `index`, over an admitted link or else over one that needs only the secret.
    pub fn send_frame(&mut self, index: usize, is_admitted: bool, frame: &[u8]) {
        let directory = self.peer.get_directory();
        let endpoint = directory.and_then(|directory| directory.find_live_endpoint(&self.peer.peer_id()));
        let to = endpoint.filter(|_| is_admitted).map_or(Destination::Address(PEER_ADDRESS), Destination::Admitted);
        _ = self.neighbors[index].transport.send_frame(self.now, directory, to, Lane::Data, frame.to_vec().into());
        self.run_for(Duration::from_millis(1));
    }

    /// Sends the peer's controller a Raft message, whose positional encoding is `fields`.
    pub fn send_raft_message(&mut self, index: usize, fields: &[u8]) {
        let [cluster_id, final_id] = [Some(CLUSTER_ID), None].map(|id| ByteVec::from(encode(&id).to_vec()));
        let raft_body = (0u8, ByteVec::from(fields.to_vec()));
        self.send_frame(index, true, &encode_control_frame(CONSENSUS_TAG, (cluster_id, final_id, raft_body)));
    }

    pub fn run_operation(&mut self, operation: Operation) -> Result<Response, OperationError> {
        self.peer.submit_request(self.now, 0, Request::new(get_group_name(), operation));
        let mut completion = None;
        self.run_until(|harness| {
            completion = harness.peer.poll_completion();
            completion.is_some()
        });
        completion.unwrap().1
    }

    fn run_until(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) {
        let deadline = self.now + Duration::from_secs(11);
        while !is_done(self) {
            assert!(self.now < deadline, "the condition does not hold after 11 simulated seconds");
            self.run_for(Duration::from_millis(10));
        }
    }

    /// Runs the peer's timers for `duration`. Datagrams arrive at once.
    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        for _ in 0..100_000 {
            if !self.exchange_datagrams() {
                if self.now >= end {
                    return;
                }
                self.now = self.peer.poll_timeout().map_or(end, |time| time.clamp(Time(self.now.0 + 1), end));
            }
        }
        panic!("the peer is still busy after 100,000 flushes");
    }

    /// Returns whether there were any.
    fn exchange_datagrams(&mut self) -> bool {
        let Self { peer, neighbors, events, now, .. } = self;
        let (mut buffer, mut has_datagram) = (Vec::new(), false);
        peer.flush(*now, events);
        while let Some(transmit) = peer.poll_transmit(*now, &mut buffer) {
            let index = (0..neighbors.len()).find(|&index| get_address(index as u8 + 1) == transmit.destination);
            let Some(Neighbor { transport, frames }) = index.map(|index| &mut neighbors[index]) else { continue };
            let segment_size = transmit.segment_size.unwrap_or(buffer.len());
            for datagram in buffer.chunks_mut(segment_size) {
                let received = transport.handle_datagram(*now, peer.get_directory(), PEER_ADDRESS, datagram);
                frames.extend(
                    received
                        .into_iter()
                        .flat_map(|received| received.frames)
                        .map(|frame| bytes::Bytes::from(frame.into_owned())),
                );
            }
        }
        for (Neighbor { transport, frames }, number) in neighbors.iter_mut().zip(1..) {
            while let Some(event) = transport.poll_event() {
                if let TransportEvent::Frame { frame, .. } = event {
                    frames.push(frame);
                }
            }
            transport.handle_timeout(*now, peer.get_directory());
            while let Some(transmit) = transport.poll_transmit(*now, peer.get_directory(), &mut buffer) {
                let segment_size = transmit.segment_size.unwrap_or(buffer.len());
                buffer
                    .chunks_mut(segment_size)
                    .for_each(|bytes| _ = peer.handle_datagram(*now, get_address(number), bytes, events));
                buffer.clear();
                has_datagram = true;
            }
        }
        has_datagram
    }
}
