//! The path from datagrams to frames.

use super::{Transport, find_record};
use crate::TransportEvent;
use crate::crypto::PairKey;
use crate::detour::Path;
use crate::held::Arrival;
use crate::link::Neighbor;
use crate::link_table::LinkId;
use crate::packet::{ENVELOPE_SIZE, Header, MAX_DATAGRAM_SIZE, Token, kind, verify_envelope};
use crate::payload::{Chunk, PayloadHeader};
use bytes::Bytes;
use listcast_directory::{Directory, PeerRecord};
use listcast_wire::{Endpoint, Lane, Time};
use std::net::SocketAddr;

/// Why a datagram was dropped.
pub(super) enum Rejection {
    Invalid,
    WrongSecret,
    Replayed,
}

/// What the cleartext header of an admitted packet says about its sender.
enum Origin {
    Linked(LinkId),
    Unlinked(PeerRecord),
    /// The sender or the receiver is newer than the local state.
    Ahead,
}

impl Transport {
    /// Processes one datagram, which is decrypted in place.
    pub fn handle_datagram(&mut self, now: Time, directory: Option<&Directory>, from: SocketAddr, datagram: &mut [u8]) {
        self.statistics.datagrams_received += 1;
        self.statistics.bytes_received += datagram.len() as u64;
        self.links.evict_idle_links(now, &mut self.reassembly);
        let result = self.dispatch_datagram(now, directory, from, datagram);
        self.count_rejection(result);
    }

    fn count_rejection(&mut self, result: Result<(), Rejection>) {
        match result {
            Ok(()) => {}
            Err(Rejection::Invalid) => self.statistics.datagrams_rejected += 1,
            Err(Rejection::WrongSecret) => self.statistics.wrong_secret_datagrams += 1,
            Err(Rejection::Replayed) => self.statistics.datagrams_replayed += 1,
        }
    }

    fn dispatch_datagram(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        from: SocketAddr,
        datagram: &mut [u8],
    ) -> Result<(), Rejection> {
        let arrival = Arrival { received_at: now, from, path: Path::Direct };
        match datagram.first().copied() {
            _ if datagram.len() > MAX_DATAGRAM_SIZE => Err(Rejection::Invalid),
            Some(kind::HELLO) => self.handle_hello(now, from, datagram),
            Some(kind::TO_RELAY) => self.relay_datagram(directory, datagram).ok_or(Rejection::Invalid),
            Some(kind::FROM_RELAY) => {
                let relay = verify_envelope(&self.protector.secret, datagram).ok_or(Rejection::Invalid)?;
                let arrival = Arrival { path: Path::Detour(relay), ..arrival };
                self.handle_packet(now, directory, arrival, &mut datagram[ENVELOPE_SIZE..])
            }
            _ => self.handle_packet(now, directory, arrival, datagram),
        }
    }

    /// Forwards another peer's packet to its receiver, without keeping state.
    fn relay_datagram(&mut self, directory: Option<&Directory>, datagram: &[u8]) -> Option<()> {
        let local = self.local?;
        verify_envelope(&self.protector.secret, datagram).filter(|&relay| relay == local.index)?;
        let (Header::Admitted { receiver, .. }, ..) = Header::decode(&datagram[ENVELOPE_SIZE..])? else { return None };
        let destination = find_record(directory, receiver)?.address;
        self.queue_datagram(destination, [&[kind::FROM_RELAY], &datagram[1..]].concat());
        self.statistics.datagrams_relayed += 1;
        Some(())
    }

    pub(super) fn retry_held_packets(&mut self, now: Time, directory: Option<&Directory>) {
        self.should_retry_held = false;
        for (arrival, mut packet) in self.held.take_packets(now) {
            let result = self.handle_packet(now, directory, arrival, &mut packet);
            self.count_rejection(result);
        }
    }

    fn handle_packet(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        arrival: Arrival,
        packet: &mut [u8],
    ) -> Result<(), Rejection> {
        let (header, number, header_size) = Header::decode(packet).ok_or(Rejection::Invalid)?;
        let (id, payload) = match header {
            Header::Introduced { sender } => {
                let id = self.links.find_introduced(sender).ok_or(Rejection::Invalid)?;
                let payload = self.open_packet(self.links[id].channel.key, number, header_size, packet)?;
                self.require_confirmation(now, sender, id)?;
                (id, payload)
            }
            Header::Admitted { sender, receiver, token } => {
                match self.identify_origin(directory, sender, receiver, token)? {
                    Origin::Linked(id) => {
                        (id, self.open_packet(self.links[id].channel.key, number, header_size, packet)?)
                    }
                    Origin::Unlinked(record) => {
                        let key = self.get_pair_key(receiver, sender, &record).ok_or(Rejection::Invalid)?;
                        let payload = self.open_packet(key, number, header_size, packet)?;
                        if number < self.links.get_mark(sender).next_packet_number {
                            return Err(Rejection::Replayed);
                        }
                        (self.open_admitted_link(now, sender, &record).ok_or(Rejection::Invalid)?, payload)
                    }
                    Origin::Ahead => {
                        self.hold_packet(directory, arrival, sender, packet);
                        return Ok(());
                    }
                }
            }
        };
        if !self.links[id].replay_window.accept_number(number) {
            return Err(Rejection::Replayed);
        }
        let (header, chunks) = PayloadHeader::decode(payload).ok_or(Rejection::Invalid)?;
        self.update_path(now, directory, id, arrival.path, &header);
        let lost_acks = header.segment.and_then(|segment| self.links[id].receiver.count_lost_acks(segment.sequence));
        self.handle_payload(now, id, arrival, &header, chunks);
        if let (Some(count), Some(directory)) = (lost_acks, directory) {
            self.search_path(now, directory, id, count);
        }
        self.links.reschedule_link(now, id);
        Ok(())
    }

    fn identify_origin(
        &self,
        directory: Option<&Directory>,
        sender: Endpoint,
        receiver: Endpoint,
        token: Token,
    ) -> Result<Origin, Rejection> {
        // The sender of a packet for another endpoint is not looked up.
        let lookup_directory = directory.filter(|_| self.local == Some(receiver) && sender != receiver);
        let link_id = self.find_current_link(lookup_directory, sender);
        let is_own_token = link_id.is_some_and(|id| token.is_token_of(&self.links[id].channel.header));
        if !is_own_token && !token.is_valid(&self.protector.secret, sender, receiver) {
            return Err(Rejection::WrongSecret);
        }
        if let Some(id) = link_id {
            return Ok(Origin::Linked(id));
        }
        match (find_record(lookup_directory, sender), directory, self.local) {
            (Some(record), ..) => Ok(Origin::Unlinked(record)),
            (None, Some(directory), Some(local)) => {
                let is_sender_ahead = receiver == local && sender.incarnation > directory.version();
                let is_ahead = is_sender_ahead || receiver.incarnation > local.incarnation;
                is_ahead.then_some(Origin::Ahead).ok_or(Rejection::Invalid)
            }
            _ => Ok(Origin::Ahead),
        }
    }

    fn hold_packet(&mut self, directory: Option<&Directory>, arrival: Arrival, sender: Endpoint, packet: &[u8]) {
        self.held.hold_packet(arrival, packet);
        let version = sender.incarnation;
        if directory.is_none_or(|directory| version > directory.version())
            && self.held.take_report(arrival.received_at, version)
        {
            self.events.push_back(TransportEvent::DirectoryBehind { address: arrival.from, version });
        }
    }

    fn open_packet<'a>(
        &mut self,
        key: PairKey,
        number: u64,
        header_size: usize,
        packet: &'a mut [u8],
    ) -> Result<&'a [u8], Rejection> {
        let (header, sealed) = packet.split_at_mut(header_size);
        self.protector.cipher.open_payload(&key, number, header, sealed).ok_or(Rejection::Invalid)
    }

    fn handle_payload(&mut self, now: Time, id: LinkId, arrival: Arrival, header: &PayloadHeader<'_>, chunks: &[u8]) {
        let link = &mut self.links[id];
        link.last_used_at = now;
        link.last_heard_at = Some(now);
        let is_repair = header.ack.is_some_and(|ack| link.sender.is_repair(now, ack));
        if let Some(ack) = header.ack
            && std::mem::replace(&mut link.is_last_ack_repair, is_repair)
            && ack.has_duplicate
        {
            self.loss_monitor.retract_repair();
        }
        let stall_duration = link.sender.get_stall_duration(now).filter(|_| !is_repair);
        let sample = header.ack.and_then(|ack| link.sender.handle_ack(now, ack, &mut self.queued_bytes));
        link.path.is_searching &= sample.is_none();
        if sample.is_some() {
            stall_duration.into_iter().for_each(|delay| self.late_acks.record_late_ack(now, delay));
            self.loss_monitor.record_ack(is_repair);
            self.statistics.repaired_losses += u64::from(is_repair);
        }
        if let (Neighbor::Admitted { endpoint, site, .. }, Path::Direct) = (link.neighbor, arrival.path) {
            self.relays.recent_senders.add_peer(endpoint.index);
            if let Some(sample) = sample.filter(|_| link.path.current == Path::Direct) {
                self.site_rtts.entry(site).or_default().add_sample(sample);
            }
        }
        let source = link.source();
        let mut deliver = |frame| {
            self.statistics.frames_received += 1;
            self.events.push_back(TransportEvent::Frame { source, frame });
        };
        if let Some(segment) = header.segment {
            link.receiver.handle_segment(arrival.received_at, segment, chunks, &mut self.reassembly, &mut deliver);
        }
        for chunk in Chunk::decode_all(chunks).filter(|chunk| chunk.lane == Lane::Unreliable) {
            deliver(Bytes::copy_from_slice(chunk.bytes));
        }
    }

    /// Adapts the outgoing path to a packet that came over `incoming`, and answers a probe.
    fn update_path(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        id: LinkId,
        incoming: Path,
        header: &PayloadHeader<'_>,
    ) {
        let link = &mut self.links[id];
        let is_detour = incoming != Path::Direct;
        if is_detour && (header.is_probe || (header.segment.is_some() && !link.path.is_direct_confirmed)) {
            link.path.select_path(now, incoming);
        }
        if let Some(path) = header.probe_reply.filter(|&path| path == Path::Direct || link.path.is_searching) {
            link.path.is_searching = false;
            link.path.select_path(now, path);
            link.sender.handle_path_change(now);
            if let Path::Detour(relay) = path {
                self.relays.working_relays.add_peer(relay);
            }
        }
        if header.is_probe {
            // The reply takes both paths, because either may be cut in this direction. After a relayed probe, the
            // direct copy is itself a probe, which ends the detour if this direction does not need it.
            let (current, reply) =
                (link.path.current, PayloadHeader { probe_reply: Some(incoming), ..Default::default() });
            if current != Path::Direct {
                self.send_path_packet(directory, id, current, reply);
            }
            self.send_path_packet(directory, id, Path::Direct, PayloadHeader { is_probe: is_detour, ..reply });
        }
    }
}
