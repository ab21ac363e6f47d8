//! The transport of one process: construction, admitted links and directory changes.

mod handshake;
mod receive;
mod rotation;
mod timeout;
mod transmit;

pub use transmit::MAX_BATCH_DATAGRAMS;

use crate::congestion::RttEstimator;
use crate::crypto::{Cipher, Credentials, ExchangeSecret, KeyCache, MacKey, PairKey, Purpose};
use crate::detour::RelaySelector;
use crate::dialer::Dialer;
use crate::held::HeldPackets;
use crate::late_acks::LateAckEstimator;
use crate::link::{Channel, Link, Neighbor, PacketProtector};
use crate::link_table::{LinkId, LinkTable};
use crate::loss_monitor::LossMonitor;
use crate::packet::{Header, KeyId, Token, encode_endpoint};
use crate::receiver::ReassemblyUsage;
use crate::{ClusterSecret, Identity, Source, TransportEvent, TransportStatistics};
use bytes::Bytes;
use listcast_directory::{Directory, DirectoryUpdate, PeerRecord, SiteId};
use listcast_wire::{Endpoint, Lane, PeerId, Time};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

/// Sends and receives the frames of one process.
///
/// After each batch of `send_frame` and `handle_*` calls, drain [`Self::poll_event`] and [`Self::poll_transmit`], then
/// set a timer for [`Self::poll_timeout`]. Frames that are queued before one `poll_transmit` share datagrams. Pass in
/// received datagrams before calling [`Self::handle_timeout`], so that acknowledgments precede timeouts.
pub struct Transport {
    peer_id: PeerId,
    credentials: Credentials,
    exchange_secret: ExchangeSecret,
    cookie_key: MacKey,
    protector: PacketProtector,
    local: Option<Endpoint>,
    links: LinkTable,
    /// The introduced neighbors that have completed no handshake since a secret was withdrawn.
    unconfirmed_neighbors: FxHashSet<KeyId>,
    keys: KeyCache,
    /// The initial estimate for new links.
    site_rtts: FxHashMap<SiteId, RttEstimator>,
    loss_monitor: LossMonitor,
    late_acks: LateAckEstimator,
    dialer: Dialer,
    relays: RelaySelector,
    held: HeldPackets,
    /// The local endpoint changed since the held packets were last examined.
    should_retry_held: bool,
    /// Hellos, probes and datagrams relayed for other peers.
    outgoing: VecDeque<(SocketAddr, Vec<u8>)>,
    events: VecDeque<TransportEvent>,
    queued_bytes: usize,
    reassembly: ReassemblyUsage,
    statistics: TransportStatistics,
}

impl Transport {
    /// Creates the transport of a new process. `random_seed` determines the exchange key: it must be secret and never
    /// used again, or nonces repeat.
    pub fn new(identity: Identity, secret: ClusterSecret, random_seed: [u8; 32]) -> Self {
        let peer_id = identity.peer_id();
        let derive_seed = |purpose| MacKey(random_seed).compute_mac::<32>(purpose, &[&peer_id.0]);
        let exchange_secret = ExchangeSecret::from_seed(derive_seed(Purpose::ExchangeKey));
        let relay_seed = MacKey(random_seed).compute_mac(Purpose::RandomGenerator, &[&peer_id.0]);
        Self {
            peer_id,
            credentials: identity.sign_exchange_key(exchange_secret.compute_public_key()),
            exchange_secret,
            cookie_key: MacKey(derive_seed(Purpose::Cookie)),
            protector: PacketProtector { secret, cipher: Cipher::default(), packet_counter: 1 },
            local: None,
            links: LinkTable::default(),
            unconfirmed_neighbors: FxHashSet::default(),
            keys: KeyCache::default(),
            site_rtts: FxHashMap::default(),
            loss_monitor: LossMonitor::default(),
            late_acks: LateAckEstimator::default(),
            dialer: Dialer::default(),
            relays: RelaySelector::new(u64::from_le_bytes(relay_seed)),
            held: HeldPackets::default(),
            should_retry_held: false,
            outgoing: VecDeque::new(),
            events: VecDeque::new(),
            queued_bytes: 0,
            reassembly: ReassemblyUsage::default(),
            statistics: TransportStatistics::default(),
        }
    }

    /// The ID of the local peer.
    pub fn peer_id(&self) -> PeerId {
        self.peer_id
    }

    /// The X25519 public key that the directory must record for this process.
    pub fn exchange_key(&self) -> [u8; 32] {
        self.credentials.exchange_key
    }

    /// Sets the endpoint under which this process was admitted. A later admission gives up on all frames to admitted
    /// neighbors. A process must not return to an earlier endpoint.
    pub fn set_local_endpoint(&mut self, endpoint: Endpoint) {
        if self.local.replace(endpoint) == Some(endpoint) {
            return;
        }
        for id in self.links.list_admitted() {
            self.give_up_frames(id);
        }
        self.links.clear_admitted(&mut self.reassembly);
        self.keys = KeyCache::default();
        self.should_retry_held = true;
    }

    /// Gives up on neighbors that are no longer live, and processes the packets that waited for `directory`.
    pub fn handle_directory_update(&mut self, now: Time, directory: &Directory, update: &DirectoryUpdate) {
        let affected = match update.is_reset {
            true => self.links.list_admitted(),
            false => update.departed.iter().filter_map(|&index| self.links.find_by_index(index)).collect(),
        };
        for id in affected {
            let Some(endpoint) = self.links[id].endpoint().filter(|&endpoint| !directory.is_live(endpoint)) else {
                continue;
            };
            self.give_up_frames(id);
            if find_record(Some(directory), endpoint).is_none() {
                self.links[id].receiver.discard_through(u64::MAX, &mut self.reassembly);
            }
            self.links.reschedule_link(now, id);
        }
        self.retry_held_packets(now, Some(directory));
    }

    /// Returns the next event. The queue holds the results of the calls since it was last drained.
    pub fn poll_event(&mut self) -> Option<TransportEvent> {
        self.events.pop_front()
    }

    /// Returns the smoothed round-trip time to `endpoint`, if there was recent traffic and a sample from its site.
    pub fn get_round_trip_time(&self, endpoint: Endpoint) -> Option<Duration> {
        let rtt = self.links[self.links.find_admitted(endpoint)?].sender.rtt;
        rtt.has_sample().then(|| rtt.round_trip_time())
    }

    /// Returns how late the acknowledgments of live neighbors have recently been. It is zero on a healthy cluster.
    pub fn get_late_ack_delay(&self, now: Time) -> Duration {
        self.late_acks.get_delay(now)
    }

    /// Iterates over the reliable frames to `endpoint` that are in flight or queued, so that the caller can try another
    /// path after [`TransportEvent::Unresponsive`]. The transport keeps retransmitting them.
    pub fn iter_unacknowledged_frames(&self, endpoint: Endpoint) -> impl Iterator<Item = &Bytes> {
        let frames = self.links.find_admitted(endpoint).into_iter().flat_map(|id| self.links[id].sender.iter_frames());
        frames.filter(|(lane, _)| *lane != Lane::Unreliable).map(|(_, frame)| frame)
    }

    /// Returns the counters and the current sizes.
    pub fn statistics(&self) -> TransportStatistics {
        TransportStatistics {
            frames_dropped: self.reassembly.dropped_frames,
            link_count: self.links.link_count() as u64,
            queued_bytes: self.queued_bytes as u64,
            reassembly_bytes: self.reassembly.bytes as u64,
            ..self.statistics
        }
    }

    fn get_pair_key(&mut self, local: Endpoint, remote: Endpoint, record: &PeerRecord) -> Option<PairKey> {
        self.keys.get_or_derive(remote, || {
            self.statistics.key_agreements += 1;
            let (local, remote) = (encode_endpoint(local), encode_endpoint(remote));
            self.exchange_secret.derive_pair_key(&record.exchange_key, &local, &remote)
        })
    }

    /// Returns the link to `remote` if that is the current process of its peer. A live one's record is not read.
    fn find_current_link(&self, directory: Option<&Directory>, remote: Endpoint) -> Option<LinkId> {
        let is_current = directory?.is_live(remote) || find_record(directory, remote).is_some();
        self.links.find_admitted(remote).filter(|_| is_current)
    }

    /// Creates the link to `remote`, whose current directory entry is `record`.
    fn open_admitted_link(&mut self, now: Time, remote: Endpoint, record: &PeerRecord) -> Option<LinkId> {
        let local = self.local?;
        let key = self.get_pair_key(local, remote, record)?;
        if let Some(predecessor) = self.links.find_by_index(remote.index) {
            self.give_up_frames(predecessor);
            self.links[predecessor].receiver.discard_through(u64::MAX, &mut self.reassembly);
        }
        let token = Token::new(&self.protector.secret, local, remote);
        let header = Header::Admitted { sender: local, receiver: remote, token };
        let channel = Channel { header, key, next_packet_number: self.protector.packet_counter };
        let neighbor = Neighbor::Admitted { endpoint: remote, peer_id: record.peer_id, site: record.site };
        let rtt = self.site_rtts.get(&record.site).copied().unwrap_or_default();
        let link = Link::new(now, neighbor, record.address, channel, self.links.get_mark(remote), rtt);
        Some(self.links.insert_admitted(now, remote.index, link))
    }

    fn give_up_frames(&mut self, id: LinkId) {
        let frames = self.links[id].sender.take_frames(&mut self.queued_bytes);
        self.report_undelivered(self.links[id].endpoint(), frames);
    }

    fn report_undelivered(&mut self, endpoint: Option<Endpoint>, frames: Vec<(Lane, Bytes)>) {
        let reliable = frames.into_iter().filter(|(lane, _)| *lane != Lane::Unreliable);
        let frames: Vec<Bytes> = reliable.map(|(_, frame)| frame).collect();
        self.statistics.frames_undelivered += frames.len() as u64;
        if let Some(endpoint) = endpoint.filter(|_| !frames.is_empty()) {
            self.events.push_back(TransportEvent::Undelivered { endpoint, frames });
        }
    }

    fn deliver_locally(&mut self, source: Source, frame: Bytes) {
        self.statistics.frames_received += 1;
        self.events.push_back(TransportEvent::Frame { source, frame });
    }
}

/// Returns the record of `endpoint` if it is the current process of its peer, even if that is marked down.
fn find_record(directory: Option<&Directory>, endpoint: Endpoint) -> Option<PeerRecord> {
    directory?.get_peer(endpoint.index).filter(|record| record.incarnation == endpoint.incarnation)
}
