//! The record of one neighbor, which is all that an unacknowledged packet reads and writes.

use crate::Source;
use crate::crypto::{ClusterSecret, PairKey, TAG_SIZE};
use crate::detour::Path;
use crate::link::Link;
use crate::packet::{ENVELOPE_SIZE, Header, KeyId, Token, write_envelope};
use crate::payload::{Ack, PayloadHeader};
use crate::replay::ReplayWindow;
use crate::route::Route;
use crate::staging::StagingState;
use crate::transmit_batch::PendingSeal;
use listcast_directory::{Directory, NetworkConditions, SiteId};
use listcast_wire::{Endpoint, Incarnation, PeerId, PeerIndex, RoundTripEstimator, Time};
use std::net::SocketAddr;
use std::time::Duration;

/// An older timestamp is echoed only in an acknowledgment, because clock drift would distort the sample.
const MAX_ECHO_DELAY: Duration = Duration::from_millis(500);
/// A queueing delay is kept in units of 2^6 microseconds.
const QUEUEING_UNIT_SHIFT: u32 = 6;
/// It falls by one unit every 2^18 microseconds, or 0.24 ms a second. That exceeds clock drift, and absorbs a longer route.
const QUEUEING_DECAY_SHIFT: u32 = 18;

pub(crate) enum Name {
    Admitted { index: PeerIndex, site: SiteId, incarnation: Incarnation, token: Token, incoming_token: Token },
    Introduced(Box<Introduction>),
}

/// What a handshake has shown.
pub(crate) struct Introduction {
    pub peer_id: PeerId,
    pub exchange_key: [u8; 32],
    pub address: SocketAddr,
    /// The addresses that lead, or once led, to the process, the oldest first.
    pub known_addresses: Vec<SocketAddr>,
    /// The peers through which the handshake has completed.
    pub route: Route,
    /// Until this time, a handshake over a longer route is only the slower copy of that one.
    pub route_kept_until: Time,
    pub next_hello_at: Time,
    /// False if a secret has been withdrawn since the last handshake.
    pub is_confirmed: bool,
}

/// The process-wide state that packet protection needs.
pub(crate) struct PacketProtector {
    /// Advances with every packet to any neighbor, so it is above every packet number and sequence used so far.
    pub packet_counter: u64,
    pub local: Option<Endpoint>,
    pub local_key_id: KeyId,
    pub secret: ClusterSecret,
}

/// A neighbor's key, packet numbers and timing. That of an admitted neighbor lasts as long as its process is listed.
pub(crate) struct Session {
    pub name: Name,
    pub key: PairKey,
    pub next_packet_number: u64,
    pub replay_window: ReplayWindow,
    round_trip: RoundTripEstimator,
    /// Valid if `is_heard`.
    last_heard_at: Time,
    /// The neighbor's clock minus ours, as of `last_heard_at`.
    clock_offset: u32,
    /// By how much `clock_offset` is below its maximum, which the fastest packet has set.
    queueing_unit_count: u16,
    is_heard: bool,
    is_echo_pending: bool,
}

pub(crate) struct Neighbor {
    pub session: Session,
    pub staging: StagingState,
    /// Present while reliable frames or probes are exchanged, and always for an introduced neighbor.
    pub link: Option<Box<Link>>,
    /// The segment that the last link expected next, so that a retransmission is not delivered again.
    pub next_sequence: u64,
}

impl Neighbor {
    /// Returns the relays whose addresses the datagrams to this neighbor carry in an envelope.
    #[inline]
    pub fn get_route(&self) -> &[SocketAddr] {
        match (&self.session.name, &self.link) {
            (Name::Introduced(introduction), _) => &introduction.route,
            (Name::Admitted { .. }, Some(link)) => &link.path.route,
            (Name::Admitted { .. }, None) => &[],
        }
    }
}

impl Session {
    /// Creates a session that sends from `next_packet_number` on, and accepts from `first_accepted_number` on.
    pub fn new(name: Name, key: PairKey, next_packet_number: u64, first_accepted_number: u64) -> Self {
        Self {
            name,
            key,
            next_packet_number,
            replay_window: ReplayWindow::new(first_accepted_number),
            round_trip: RoundTripEstimator::INITIAL,
            last_heard_at: Time(0),
            clock_offset: 0,
            queueing_unit_count: 0,
            is_heard: false,
            is_echo_pending: false,
        }
    }

    pub fn endpoint(&self) -> Option<Endpoint> {
        match self.name {
            Name::Admitted { index, incarnation, .. } => Some(Endpoint { index, incarnation }),
            Name::Introduced(_) => None,
        }
    }

    pub fn introduction_mut(&mut self) -> Option<&mut Introduction> {
        match &mut self.name {
            Name::Admitted { .. } => None,
            Name::Introduced(introduction) => Some(introduction),
        }
    }

    pub fn source(&self) -> Source {
        match self.name {
            Name::Admitted { index, incarnation, .. } => Source::Admitted { endpoint: Endpoint { index, incarnation } },
            Name::Introduced(ref introduction) => {
                let Introduction { peer_id, exchange_key, address, .. } = **introduction;
                Source::Introduced { peer_id, exchange_key, address }
            }
        }
    }

    /// Returns the first hop of `path`, unless that is a relay which is not live. For [`Path::Routed`], it is the last hop.
    pub fn resolve_path(&self, directory: Option<&Directory>, path: Path) -> Option<SocketAddr> {
        match (path, &self.name) {
            (Path::Direct | Path::Routed, Name::Admitted { index, .. }) => Some(directory?.get_peer(*index)?.address),
            (Path::Direct | Path::Routed, Name::Introduced(introduction)) => Some(introduction.address),
            (Path::Detour(relay), _) => Some(directory?.get_peer(relay).filter(|record| record.is_live())?.address),
        }
    }

    /// Returns whether an authentic packet has arrived within `duration`.
    pub fn is_heard_within(&self, now: Time, duration: Duration) -> bool {
        self.is_heard && now - self.last_heard_at < duration
    }

    /// Records a packet's arrival. Of the packets of one batch the first is echoed, because it has waited longest.
    pub fn record_timestamp(&mut self, received_at: Time, timestamp: u32) {
        if !self.is_echo_pending || received_at > self.last_heard_at {
            let previous_offset =
                std::mem::replace(&mut self.clock_offset, timestamp.wrapping_sub(received_at.0 as u32));
            if self.is_heard {
                self.update_queueing_delay(received_at, previous_offset);
            }
        }
        (self.last_heard_at, self.is_heard, self.is_echo_pending) = (received_at.max(self.last_heard_at), true, true);
    }

    fn update_queueing_delay(&mut self, received_at: Time, previous_offset: u32) {
        // Each offset is rounded, not their difference, so that the errors do not add up.
        let round_offset = |offset: u32| offset >> QUEUEING_UNIT_SHIFT << QUEUEING_UNIT_SHIFT;
        let increase = round_offset(previous_offset).wrapping_sub(round_offset(self.clock_offset)) as i32;
        let decay =
            (received_at.0 >> QUEUEING_DECAY_SHIFT).saturating_sub(self.last_heard_at.0 >> QUEUEING_DECAY_SHIFT);
        let unit_count =
            i64::from(self.queueing_unit_count) + i64::from(increase >> QUEUEING_UNIT_SHIFT) - decay as i64;
        self.queueing_unit_count = unit_count.clamp(0, u16::MAX.into()) as u16;
    }

    /// Returns how much longer than the fastest of this neighbor the transit of its latest packet has taken.
    pub fn get_queueing_delay(&self) -> Duration {
        Duration::from_micros(u64::from(self.queueing_unit_count) << QUEUEING_UNIT_SHIFT)
    }

    /// Adds `sample` to this neighbor's estimate and, if `is_direct`, to its site's. Returns by how much it exceeds the
    /// usual time, if that is known.
    pub fn add_round_trip_sample(
        &mut self,
        conditions: &mut NetworkConditions,
        sample: Duration,
        is_direct: bool,
    ) -> Option<Duration> {
        let Name::Admitted { site, .. } = self.name else {
            self.round_trip.add_sample(sample);
            return None;
        };
        let site_round_trip = conditions.get_round_trip(site);
        if !self.round_trip.has_sample() {
            self.round_trip = site_round_trip;
        }
        let usual_time = self.round_trip.smoothed_time().max(site_round_trip.smoothed_time());
        let excess = (is_direct && self.round_trip.has_sample()).then(|| sample.saturating_sub(usual_time));
        self.round_trip.add_sample(sample);
        if is_direct {
            conditions.add_round_trip_sample(site, sample);
        }
        excess
    }

    /// Returns the timeout of this neighbor, or that of its site if that is longer: the site's samples are more recent.
    pub fn get_timeout(&self, conditions: &NetworkConditions) -> Duration {
        let Name::Admitted { site, .. } = self.name else { return self.round_trip.get_timeout() };
        let estimates = [self.round_trip, conditions.get_round_trip(site)].into_iter();
        let timeouts = estimates.filter(RoundTripEstimator::has_sample).map(|estimate| estimate.get_timeout());
        timeouts.max().unwrap_or(RoundTripEstimator::INITIAL.get_timeout())
    }

    /// Returns the round-trip time to this neighbor's site, or zero if that is not measured.
    pub fn get_site_round_trip(&self, conditions: &NetworkConditions) -> Duration {
        let Name::Admitted { site, .. } = self.name else { return Duration::ZERO };
        let estimate = conditions.get_round_trip(site);
        if estimate.has_sample() { estimate.smoothed_time() } else { Duration::ZERO }
    }

    /// Returns by how much this neighbor has been slower than its site, with a margin of one half.
    pub fn get_excess_delay(&self, conditions: &NetworkConditions) -> Duration {
        match self.name {
            Name::Admitted { site, .. } if self.round_trip.has_sample() => {
                self.round_trip.smoothed_time().saturating_sub(conditions.get_round_trip(site).smoothed_time()) * 3 / 2
            }
            _ => Duration::ZERO,
        }
    }

    /// Returns the payload header of the next packet.
    pub fn take_header<'a>(&mut self, now: Time, ack: Option<Ack<'a>>) -> PayloadHeader<'a> {
        let is_echo_due = std::mem::take(&mut self.is_echo_pending) && self.is_heard_within(now, MAX_ECHO_DELAY);
        let timestamp = now.0 as u32;
        let echoed_timestamp = (is_echo_due || ack.is_some()).then(|| timestamp.wrapping_add(self.clock_offset));
        PayloadHeader { timestamp, echoed_timestamp, ack, ..PayloadHeader::default() }
    }

    pub fn skip_packet_numbers(&mut self, protector: &mut PacketProtector, count: u64) {
        self.next_packet_number += count;
        protector.packet_counter += count;
    }

    /// Appends one datagram for `path` to `buffer`. With `seals`, the encryption of a direct one is added to those.
    pub fn write_datagram(
        &mut self,
        protector: &mut PacketProtector,
        path: Path,
        payload_header: &PayloadHeader<'_>,
        (buffer, seals): (&mut Vec<u8>, Option<&mut Vec<PendingSeal>>),
        write_chunks: impl FnOnce(&mut Vec<u8>),
    ) {
        let number = self.next_packet_number;
        self.skip_packet_numbers(protector, 1);
        let header = match self.name {
            Name::Admitted { index, incarnation, token, .. } => {
                let sender = protector.local.expect("only an admitted process has admitted neighbors");
                Header::Admitted { sender, receiver: Endpoint { index, incarnation }, token }
            }
            Name::Introduced(_) => Header::Introduced { sender: protector.local_key_id },
        };
        let datagram_start = buffer.len();
        let header_start = datagram_start + if matches!(path, Path::Detour(_)) { ENVELOPE_SIZE } else { 0 };
        buffer.resize(header_start, 0);
        header.encode(number, buffer);
        let payload_start = buffer.len();
        payload_header.encode(buffer);
        write_chunks(buffer);
        let seal =
            PendingSeal { key: self.key, number, header: header_start..payload_start, payload_end: buffer.len() };
        buffer.extend_from_slice(&[0; TAG_SIZE]);
        match seals.filter(|_| path == Path::Direct) {
            Some(seals) => seals.push(seal),
            None => seal.seal_packet(buffer),
        }
        if let Path::Detour(relay) = path {
            write_envelope(&protector.secret, relay, &mut buffer[datagram_start..]);
        }
    }
}

const _: () = assert!(size_of::<Neighbor>() <= 160, "a primary has a record for each of 80,000 neighbors");
