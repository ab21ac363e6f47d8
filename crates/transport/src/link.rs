//! The state for one neighbor, and the assembly of its packets.

use crate::congestion::RttEstimator;
use crate::crypto::{Cipher, ClusterSecret, PairKey};
use crate::detour::{Path, PathState};
use crate::loss_monitor::UnacknowledgedBudget;
use crate::packet::{ENVELOPE_SIZE, Header, write_envelope};
use crate::payload::{CHUNK_CAPACITY, PayloadHeader};
use crate::receiver::Receiver;
use crate::replay::{HighWaterMark, ReplayWindow};
use crate::sender::Sender;
use crate::{Source, TransportStatistics};
use listcast_directory::SiteId;
use listcast_wire::{Endpoint, PeerId, Time};
use std::net::SocketAddr;

#[derive(Clone, Copy)]
pub(crate) enum Neighbor {
    Admitted { endpoint: Endpoint, peer_id: PeerId, site: SiteId },
    Introduced { peer_id: PeerId, exchange_key: [u8; 32] },
}

/// The node-wide state that packet protection needs.
pub(crate) struct PacketProtector {
    pub secret: ClusterSecret,
    pub cipher: Cipher,
    /// Advances with every packet on any link, so it is above every packet number and sequence used so far.
    pub packet_counter: u64,
}

/// The keys and names with which a link's packets are sealed.
pub(crate) struct Channel {
    pub header: Header,
    pub key: PairKey,
    pub next_packet_number: u64,
}

impl Channel {
    /// Appends one datagram for `path` to `buffer`. `write_payload` receives the packet number.
    pub fn write_datagram(
        &mut self,
        protector: &mut PacketProtector,
        path: Path,
        buffer: &mut Vec<u8>,
        write_payload: impl FnOnce(u64, &mut Vec<u8>),
    ) {
        let number = self.next_packet_number;
        self.next_packet_number += 1;
        protector.packet_counter += 1;

        let datagram_start = buffer.len();
        let header_start = datagram_start + if path == Path::Direct { 0 } else { ENVELOPE_SIZE };
        buffer.resize(header_start, 0);
        self.header.encode(number, buffer);
        let payload_start = buffer.len();
        write_payload(number, buffer);
        let (prefix, payload) = buffer.split_at_mut(payload_start);
        let tag = protector.cipher.seal_payload(&self.key, number, &prefix[header_start..], payload);
        buffer.extend_from_slice(&tag);
        if let Path::Detour(relay) = path {
            write_envelope(&protector.secret, relay, &mut buffer[datagram_start..]);
        }
    }
}

pub(crate) struct Link {
    pub neighbor: Neighbor,
    pub address: SocketAddr,
    pub channel: Channel,
    pub replay_window: ReplayWindow,
    pub sender: Sender,
    pub receiver: Receiver,
    pub path: PathState,
    pub unacknowledged_budget: UnacknowledgedBudget,
    pub is_last_ack_repair: bool,
    /// The latest time of a queued frame or an authentic packet.
    pub last_used_at: Time,
    pub last_heard_at: Option<Time>,
    pub next_hello_at: Time,
}

impl Link {
    pub fn new(
        now: Time,
        neighbor: Neighbor,
        address: SocketAddr,
        channel: Channel,
        mark: HighWaterMark,
        rtt: RttEstimator,
    ) -> Self {
        Self {
            neighbor,
            address,
            replay_window: ReplayWindow::new(mark.next_packet_number),
            sender: Sender::new(channel.next_packet_number, rtt),
            receiver: Receiver::new(mark.next_sequence),
            channel,
            path: PathState::default(),
            unacknowledged_budget: UnacknowledgedBudget::default(),
            is_last_ack_repair: false,
            last_used_at: now,
            last_heard_at: None,
            next_hello_at: now,
        }
    }

    pub fn endpoint(&self) -> Option<Endpoint> {
        match self.neighbor {
            Neighbor::Admitted { endpoint, .. } => Some(endpoint),
            Neighbor::Introduced { .. } => None,
        }
    }

    pub fn source(&self) -> Source {
        match self.neighbor {
            Neighbor::Admitted { endpoint, peer_id, .. } => Source::Admitted { endpoint, peer_id },
            Neighbor::Introduced { peer_id, exchange_key } => {
                Source::Introduced { peer_id, exchange_key, address: self.address }
            }
        }
    }

    pub fn high_water_mark(&self) -> HighWaterMark {
        HighWaterMark {
            next_packet_number: self.replay_window.next_number(),
            next_sequence: self.receiver.next_sequence(),
        }
    }

    pub fn has_packet(&self, now: Time) -> bool {
        self.sender.can_send_segment()
            || self.sender.queue.has_unreliable_frames()
            || self.receiver.ack_deadline().is_some_and(|deadline| deadline <= now)
    }

    /// The next time after `now` at which an acknowledgment is due, or the sender's deadline if that is earlier.
    pub fn get_deadline(&self, now: Time) -> Option<Time> {
        let ack_deadline = self.receiver.ack_deadline().filter(|&deadline| deadline > now);
        ack_deadline.into_iter().chain(self.sender.deadline()).min()
    }

    /// Appends the next datagram to `buffer`, and returns whether it holds a segment of the maximum size.
    pub fn write_packet(
        &mut self,
        now: Time,
        protector: &mut PacketProtector,
        queued_bytes: &mut usize,
        statistics: &mut TransportStatistics,
        buffer: &mut Vec<u8>,
    ) -> bool {
        let mut bitmap = Vec::new();
        let ack = self.receiver.take_ack(now, &mut bitmap);
        // A bitmap does not fit beside a full segment.
        let has_bitmap = ack.is_some_and(|ack| !ack.bitmap.is_empty());
        let mut is_full = false;
        self.channel.write_datagram(protector, self.path.current, buffer, |packet_number, buffer| {
            let segment = if has_bitmap { None } else { self.sender.transmit_segment(now, packet_number) };
            PayloadHeader { ack, segment: segment.map(|(header, _)| header), ..Default::default() }.encode(buffer);
            let chunks_start = buffer.len();
            let mut space = if has_bitmap { 0 } else { CHUNK_CAPACITY };
            if let Some((_, segment)) = segment {
                segment.fragments.iter().for_each(|fragment| fragment.encode(buffer));
                space -= segment.size;
                is_full = space == 0;
                statistics.retransmissions += u64::from(segment.transmission_count > 1);
            }
            self.sender.queue.write_unreliable_frames(space, buffer, queued_bytes);
            statistics.bare_acks_sent += u64::from(buffer.len() == chunks_start);
        });
        is_full
    }
}
