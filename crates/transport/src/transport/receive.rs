//! The path from datagrams to frames.

use super::{Transport, find_record};
use crate::detour::Path;
use crate::held::Arrival;
use crate::loss::MAX_GAP_AGE;
use crate::neighbor::Name;
use crate::neighbor_table::NeighborId;
use crate::packet::{ENVELOPE_SIZE, Header, LOOPBACK_DATAGRAM_SIZE, Token, kind, verify_envelope};
use crate::payload::{Ack, Chunk, PayloadHeader, ProbeReply, SegmentHeader};
use crate::redundancy::LOSSY_CONDITION_LIFETIME;
use crate::route::{AddressEnvelope, get_envelope_size};
use crate::{FrameList, ReceivedFrames, TransportEvent};
use listcast_directory::Directory;
use listcast_wire::{Endpoint, Lane, Time};
use std::borrow::Cow;
use std::net::SocketAddr;
use std::time::Duration;

/// Why a datagram yields no frames.
pub(super) enum Rejection {
    Invalid,
    WrongSecret,
    Replayed,
    /// The sender or the receiver is newer than the local state, so the packet waits.
    Held,
}

impl Transport {
    /// Decrypts one datagram in place, and returns the frames that it completes, if there are any.
    pub fn handle_datagram<'a>(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        from: SocketAddr,
        datagram: &'a mut [u8],
    ) -> Option<ReceivedFrames<'a>> {
        self.statistics.datagrams_received += 1;
        self.statistics.bytes_received += datagram.len() as u64;
        self.neighbors.evict_idle_links(now, &mut self.reassembly);
        let arrival = Arrival { received_at: now, from, path: Path::Direct };
        let result = match datagram.first().copied() {
            _ if datagram.len() > LOOPBACK_DATAGRAM_SIZE => Err(Rejection::Invalid),
            Some(kind::ADMITTED | kind::COPY | kind::INTRODUCED) => {
                self.handle_packet(now, directory, (arrival, &[]), datagram)
            }
            Some(kind::FROM_RELAY) => match verify_envelope(&self.protector.secret, datagram) {
                Some(relay) => {
                    let arrival = Arrival { path: Path::Detour(relay), ..arrival };
                    self.handle_packet(now, directory, (arrival, &[]), &mut datagram[ENVELOPE_SIZE..])
                }
                None => Err(Rejection::Invalid),
            },
            Some(kind::TO_RELAY) => {
                Err(self.relay_datagram(directory, from, datagram).ok_or(Rejection::Invalid).err()?)
            }
            Some(kind::TO_ADDRESS_RELAY) => {
                Err(self.relay_by_address(now, directory, from, datagram).ok_or(Rejection::Invalid).err()?)
            }
            Some(kind::FROM_ADDRESS_RELAY) => self.handle_routed_datagram(now, directory, arrival, datagram)?,
            _ => Err(self.handle_hello(now, directory, (from, &[]), datagram).err()?),
        };
        self.count_result(result)
    }

    /// Handles the content of an envelope that has passed its last relay.
    fn handle_routed_datagram<'a>(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        arrival: Arrival,
        datagram: &'a mut [u8],
    ) -> Option<Result<ReceivedFrames<'a>, Rejection>> {
        let Some((source, route)) = AddressEnvelope::decode(&self.protector.secret, datagram)
            .filter(|(envelope, _)| envelope.next_hops.is_empty())
            .and_then(|(envelope, _)| envelope.get_return_route(arrival.from))
        else {
            return Some(Err(Rejection::Invalid));
        };
        self.routes.record_source(arrival.from);
        let content = &mut datagram[get_envelope_size(route.len())..];
        Some(match content.first().copied() {
            Some(kind::ADMITTED) => {
                self.handle_packet(now, directory, (Arrival { path: Path::Routed, ..arrival }, &route), content)
            }
            Some(kind::INTRODUCED) => self.handle_packet(now, directory, (arrival, &[]), content),
            _ => Err(self.handle_hello(now, directory, (source, &route), content).err()?),
        })
    }

    fn count_result<'a>(&mut self, result: Result<ReceivedFrames<'a>, Rejection>) -> Option<ReceivedFrames<'a>> {
        match &result {
            Ok(received) => self.statistics.frames_received += received.frames.len() as u64,
            Err(Rejection::Invalid) => self.statistics.datagrams_rejected += 1,
            Err(Rejection::WrongSecret) => self.statistics.wrong_secret_datagrams += 1,
            Err(Rejection::Replayed) => self.statistics.datagrams_replayed += 1,
            Err(Rejection::Held) => {}
        }
        result.ok().filter(|received| !received.frames.is_empty())
    }

    /// Forwards another peer's packet to its receiver, without keeping state.
    fn relay_datagram(&mut self, directory: Option<&Directory>, from: SocketAddr, datagram: &[u8]) -> Option<()> {
        let local = self.protector.local?;
        verify_envelope(&self.protector.secret, datagram).filter(|&relay| relay == local.index)?;
        let (Header::Admitted { receiver, .. }, ..) = Header::decode(&datagram[ENVELOPE_SIZE..])? else { return None };
        self.routes.record_source(from);
        let destination = find_record(directory, receiver)?.address;
        self.queue_datagram(destination, [&[kind::FROM_RELAY], &datagram[1..]].concat());
        self.statistics.datagrams_relayed += 1;
        Some(())
    }

    pub(super) fn retry_held_packets(&mut self, now: Time, directory: Option<&Directory>) {
        self.should_retry_held = false;
        for (arrival, mut packet) in self.held.take_packets(now) {
            let result = self.handle_packet(now, directory, (arrival, &[]), &mut packet);
            let Some(ReceivedFrames { source, frames, .. }) = self.count_result(result) else { continue };
            let frames = frames.into_iter().map(|frame| frame.into_owned().into());
            self.events.extend(frames.map(|frame| TransportEvent::Frame { source, frame }));
        }
    }

    fn handle_packet<'a>(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        (arrival, route): (Arrival, &[SocketAddr]),
        packet: &'a mut [u8],
    ) -> Result<ReceivedFrames<'a>, Rejection> {
        let is_copy = packet.first() == Some(&kind::COPY);
        if is_copy {
            packet[0] = kind::ADMITTED;
        }
        let (header, number, header_size) = Header::decode(packet).ok_or(Rejection::Invalid)?;
        let id = match header {
            Header::Introduced { sender } => self.neighbors.find_introduced(sender).ok_or(Rejection::Invalid)?,
            Header::Admitted { sender, receiver, token } => match self.find_known_sender(sender, receiver, token) {
                Some(id) => id,
                None => self.identify_sender(directory, arrival, (sender, receiver, token), packet)?,
            },
        };
        if is_copy && self.neighbors[id].session.replay_window.is_newest(number) {
            return Err(Rejection::Replayed);
        }
        let incoming = ProbeReply { path: arrival.path, size: packet.len() as u16 };
        let (associated_data, sealed) = packet.split_at_mut(header_size);
        let payload = self.neighbors[id].session.key.open_payload(number, associated_data, sealed);
        let (header, chunks) = payload.and_then(PayloadHeader::decode).ok_or(Rejection::Invalid)?;
        self.require_confirmation(now, id)?;
        let sample = self.record_packet(now, id, arrival, (number, is_copy), &header).ok_or(Rejection::Replayed)?;

        let mut frames = FrameList::new();
        let is_introduced = self.neighbors[id].session.endpoint().is_none();
        let is_for_link = header.segment.is_some() || header.is_probe || header.probe_reply.is_some() || is_introduced;
        if is_for_link {
            self.update_path(now, directory, id, (incoming, route), &header);
        }
        if header.is_stall_probe
            && let Some((count, directory)) =
                self.neighbors.open_link(now, id).receiver.count_repetition().zip(directory)
        {
            self.search_path(now, directory, id, count);
        }
        if let Some(ack) = header.ack {
            self.handle_ack(now, id, arrival.path, ack, sample);
        }
        match header.segment {
            Some(segment) => frames = self.handle_segment(now, directory, id, (number, segment), chunks),
            None => {
                let chunks = Chunk::decode_all(chunks);
                frames.extend(chunks.filter_map(|chunk| self.fragments.add_chunk(now, id, number, &chunk)));
            }
        }
        // A link outlasts its last reliable frame by seconds, in which the unacknowledged ones do not concern it.
        let has_link_input = is_for_link || header.is_stall_probe || header.ack.is_some();
        let is_link_active = self.neighbors[id].link.as_ref().is_some_and(|link| {
            has_link_input || link.deadline.is_some() || link.is_in_ready_queue || !link.sender.is_idle()
        });
        if is_link_active {
            self.neighbors.reschedule_link(now, id);
        }
        let needs_poll = is_link_active || !self.events.is_empty();
        Ok(ReceivedFrames { source: self.neighbors[id].session.source(), frames, needs_poll })
    }

    /// Finds the sender of a packet without reading the directory or computing its token.
    fn find_known_sender(&self, sender: Endpoint, receiver: Endpoint, token: Token) -> Option<NeighborId> {
        let id = self.neighbors.find_admitted(sender)?;
        let has_token =
            matches!(self.neighbors[id].session.name, Name::Admitted { incoming_token, .. } if incoming_token == token);
        (has_token && self.protector.local == Some(receiver)).then_some(id)
    }

    #[cold]
    fn identify_sender(
        &mut self,
        directory: Option<&Directory>,
        arrival: Arrival,
        (sender, receiver, token): (Endpoint, Endpoint, Token),
        packet: &[u8],
    ) -> Result<NeighborId, Rejection> {
        if !token.is_valid(&self.protector.secret, sender, receiver) {
            return Err(Rejection::WrongSecret);
        }
        let version = sender.incarnation;
        let is_sender_ahead = directory.is_none_or(|directory| version > directory.version());
        match self.protector.local {
            Some(local) if local == receiver && !is_sender_ahead => {
                return self.find_or_insert_admitted(directory, sender).ok_or(Rejection::Invalid);
            }
            Some(local) if local != receiver && receiver.incarnation <= local.incarnation => {
                return Err(Rejection::Invalid);
            }
            // Its route would be lost, and its sender repeats it.
            _ if arrival.path == Path::Routed => {}
            _ => self.held.hold_packet(arrival, packet),
        }
        if is_sender_ahead && self.held.take_report(arrival.received_at, version) {
            self.events.push_back(TransportEvent::DirectoryBehind { address: arrival.from, version });
        }
        Err(Rejection::Held)
    }

    /// Updates the loss and time measurements. Returns the packet's round-trip sample, which is zero if it has none, or
    /// `None` if the packet is a replay.
    fn record_packet(
        &mut self,
        now: Time,
        id: NeighborId,
        arrival: Arrival,
        (number, is_copy): (u64, bool),
        header: &PayloadHeader<'_>,
    ) -> Option<Duration> {
        let (session, is_direct) = (&mut self.neighbors[id].session, arrival.path == Path::Direct);
        let Some(order) = session.replay_window.accept_number(number) else {
            if !is_copy && header.loss_signal.is_some() {
                self.redundancy.estimator.fill_gap();
            }
            return None;
        };
        if is_direct && session.is_heard_within(now, MAX_GAP_AGE) {
            self.redundancy.estimator.record_packet(now, order, is_copy, session.get_queueing_delay());
        }
        if let Some(signal) = header.loss_signal {
            self.redundancy.record_signal(now, signal);
        }
        if self.redundancy.is_lossy(now) || now < self.cut_path_until {
            (self.conditions.lossy_until, self.has_new_conditions) = (now + LOSSY_CONDITION_LIFETIME, true);
        }
        session.record_timestamp(arrival.received_at, header.timestamp);
        let Some(echoed_timestamp) = header.echoed_timestamp else { return Some(Duration::ZERO) };
        // Clock drift while the neighbor held the timestamp can make the difference slightly negative.
        let microseconds = ((arrival.received_at.0 as u32).wrapping_sub(echoed_timestamp) as i32).max(0);
        let sample = Duration::from_micros(microseconds as u64);
        if let Some(excess) = session.add_round_trip_sample(&mut self.conditions, sample, is_direct) {
            self.queueing.record_delay(now, excess);
        }
        (self.conditions.queueing_delay, self.has_new_conditions) = (self.queueing.get_delay(now), true);
        Some(sample)
    }

    fn handle_ack(&mut self, now: Time, id: NeighborId, path: Path, ack: Ack<'_>, sample: Duration) {
        self.update_link_timeouts(now, id);
        let neighbor = &mut self.neighbors[id];
        let Some(link) = &mut neighbor.link else { return };
        let is_repair = link.sender.is_repair(now, ack, sample);
        let stall_duration = link.sender.get_stall_duration(now).filter(|_| !is_repair && path == Path::Direct);
        if !link.sender.handle_ack(now, ack, sample, &mut self.queued_bytes) {
            return;
        }
        (link.path.is_searching, link.path.needs_route) = (false, false);
        self.statistics.repaired_losses += u64::from(is_repair);
        if let Some(delay) = stall_duration {
            // Without a duplicate, the rest of the stall was caused by loss.
            let delay = if ack.has_duplicate { delay } else { delay.min(sample) };
            // The margin keeps the next equally late acknowledgment from causing a retransmission.
            self.late_acks.record_delay(now, delay + delay / 2);
        }
        if let Some(endpoint) = neighbor.session.endpoint().filter(|_| path == Path::Direct) {
            self.relays.recent_senders.add_peer(endpoint.index);
        }
    }

    /// Handles the `segment` in the packet `number`, and returns the frames that are now complete and in order.
    fn handle_segment<'a>(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        id: NeighborId,
        (number, segment): (u64, SegmentHeader),
        chunks: &'a [u8],
    ) -> FrameList<'a> {
        // A segment that is too large for its path arrives as the fragments of an unacknowledged frame.
        let chunks = match Chunk::decode_all(chunks).next().filter(|chunk| chunk.lane == Lane::Unreliable) {
            Some(fragment) => self.fragments.add_chunk(now, id, number, &fragment),
            None => Some(Cow::Borrowed(chunks)),
        };
        let Some(chunks) = chunks else { return FrameList::new() };
        let receiver = &mut self.neighbors.open_link(now, id).receiver;
        let lost_ack_count = receiver.count_lost_acks(segment.sequence);
        let frames = receiver.handle_segment(now, segment, chunks, &mut self.reassembly);
        if let (Some(count), Some(directory)) = (lost_ack_count, directory) {
            self.search_path(now, directory, id, count);
        }
        frames
    }
}
