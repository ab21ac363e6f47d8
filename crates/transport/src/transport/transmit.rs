//! Turns staged frames and the segments of links into datagrams.

use super::Transport;
use crate::crypto::TAG_SIZE;
use crate::detour::{Path, PathState};
use crate::link::PathMtu;
use crate::neighbor::Neighbor;
use crate::neighbor_table::NeighborId;
use crate::packet::{BASE_DATAGRAM_SIZE, LOOPBACK_DATAGRAM_SIZE, MAX_DATAGRAM_SIZE, kind};
use crate::payload::{CHUNK_HEADER_SIZE, Chunk, PayloadHeader, SEGMENT_OVERHEAD};
use crate::route::get_envelope_size;
use crate::staging::Cursor;
use crate::transmit_batch::PendingSeal;
use crate::{Transmit, TransmitBatch};
use listcast_directory::Directory;
use listcast_wire::{Lane, Time};
use std::net::SocketAddr;
use std::time::Duration;

/// The most datagrams in one [`Transmit`].
pub const MAX_BATCH_DATAGRAMS: usize = 32;
/// At the limit, further hellos, probes and relayed datagrams are dropped.
const MAX_OUTGOING_DATAGRAMS: usize = 1024;
/// All frames are acknowledged for this long after the use of a lasting detour.
const CUT_PATH_LIFETIME: Duration = Duration::from_secs(10);

impl Transport {
    /// Appends the next datagrams for one address to `buffer`.
    pub fn poll_transmit(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        let mut seals = Vec::new();
        let transmit = self.write_transmit(now, directory, buffer, &mut seals);
        seals.into_iter().for_each(|seal| seal.seal_packet(buffer));
        transmit
    }

    /// Like [`Self::poll_transmit`], but leaves most of the encryption to `batch`. Returns false if there is no datagram.
    pub fn append_transmit(&mut self, now: Time, directory: Option<&Directory>, batch: &mut TransmitBatch) -> bool {
        let start = batch.buffer.len();
        let transmit = self.write_transmit(now, directory, &mut batch.buffer, &mut batch.seals);
        batch.transmits.extend(transmit.map(|transmit| (transmit, start..batch.buffer.len())));
        transmit.is_some()
    }

    /// A datagram that is copied, or put into an envelope, is encrypted at once. The others are added to `seals`.
    fn write_transmit(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        buffer: &mut Vec<u8>,
        seals: &mut Vec<PendingSeal>,
    ) -> Option<Transmit> {
        let start = buffer.len();
        let (destination, first_size) = loop {
            let batch = if let Some((destination, datagram)) = self.outgoing.pop_front() {
                buffer.extend_from_slice(&datagram);
                Some((destination, datagram.len()))
            } else if let Some((id, cursor)) = self.staging.pop_neighbor() {
                let batch = self.write_staged_frames(now, directory, id, cursor, (buffer, seals));
                batch.filter(|&batch| !self.divert_to_relay(id, batch, start, buffer))
            } else {
                let id = self.neighbors.pop_ready(now)?;
                let batch = self.write_link_packets(now, directory, id, (buffer, seals));
                batch.filter(|&batch| !self.divert_to_relay(id, batch, start, buffer))
            };
            if let Some(batch) = batch {
                break batch;
            }
        };
        let size = buffer.len() - start;
        self.statistics.datagrams_sent += size.div_ceil(first_size) as u64;
        self.statistics.bytes_sent += size as u64;
        Some(Transmit { destination, segment_size: (first_size < size).then_some(first_size) })
    }

    /// Returns the current path to `id` and its first hop, or `None` if `directory` lacks the neighbor.
    fn select_route(&mut self, now: Time, directory: Option<&Directory>, id: NeighborId) -> Option<(Path, SocketAddr)> {
        let Neighbor { session, link, .. } = &mut self.neighbors[id];
        if let Some(link) = link.as_mut().filter(|link| link.path.current != Path::Direct) {
            let path = link.path.current;
            if let Some(address) = session.resolve_path(directory, path) {
                link.last_used_at = now;
                if link.path.is_direct_path_cut(now, self.queueing.get_delay(now)) {
                    self.cut_path_until = now + CUT_PATH_LIFETIME;
                }
                if link.path.take_direct_probe(now) {
                    self.probe_shorter_paths(now, directory, id);
                }
                return Some((path, address));
            }
            link.path = PathState::default();
        }
        Some((Path::Direct, session.resolve_path(directory, Path::Direct)?))
    }

    /// Writes all staged frames of `id`. Returns their destination and the size of the first datagram.
    fn write_staged_frames(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        id: NeighborId,
        mut cursor: Cursor,
        (buffer, seals): (&mut Vec<u8>, &mut Vec<PendingSeal>),
    ) -> Option<(SocketAddr, usize)> {
        self.neighbors[id].staging.clear_frames();
        let (path, destination) = self.select_route(now, directory, id)?;
        let envelope_size = get_envelope_size(self.neighbors[id].get_route().len());
        let has_route = !self.neighbors[id].get_route().is_empty();
        let Neighbor { session, link, .. } = &mut self.neighbors[id];
        let mut ack = link.as_mut().and_then(|link| link.receiver.take_cumulative_ack());
        // No acknowledgment would reveal that the MTU of a network path has fallen.
        let has_local_ip = self.local_ip == Some(destination.ip()) && path == Path::Direct;
        let size = match link.as_ref().filter(|_| has_local_ip).map(|link| link.get_datagram_limit()) {
            Some(LOOPBACK_DATAGRAM_SIZE) => LOOPBACK_DATAGRAM_SIZE,
            _ => BASE_DATAGRAM_SIZE - envelope_size,
        };
        let loss_signal = self.redundancy.get_signal(now);
        let needs_copy = session.endpoint().is_some() && path == Path::Direct && self.staging.needs_copy(&cursor);
        let start = buffer.len();
        while !cursor.is_finished() {
            let header = PayloadHeader { loss_signal, ..session.take_header(now, ack.take()) };
            let max_length = buffer.len() + size - TAG_SIZE;
            let seals = (!needs_copy && !has_route).then_some(&mut *seals);
            session.write_datagram(&mut self.protector, path, &header, (buffer, seals), |buffer| {
                self.staging.write_chunks(&mut cursor, max_length, buffer);
            });
        }
        let full_count = (buffer.len() - start) / BASE_DATAGRAM_SIZE;
        if has_local_ip && full_count > 1 {
            // This also keeps the link, which holds the confirmed size.
            let path_mtu = &mut self.neighbors.open_link(now, id).path_mtu;
            if let Some(probe_size) = (0..full_count).filter_map(|_| path_mtu.record_full_segment(true)).max() {
                self.send_probe(now, directory, id, Path::Direct, probe_size);
            }
        }
        self.neighbors.reschedule_link(now, id);
        let first_size = size.min(buffer.len() - start);
        if needs_copy {
            self.copy_datagrams(destination, start, first_size, buffer);
        }
        Some((destination, first_size))
    }

    /// Sends a copy of each datagram of `segment_size` bytes in `buffer[start..]`.
    fn copy_datagrams(&mut self, destination: SocketAddr, start: usize, segment_size: usize, buffer: &mut Vec<u8>) {
        self.statistics.redundant_datagrams_sent += (buffer.len() - start).div_ceil(segment_size) as u64;
        if buffer.len() - start == segment_size {
            // One system call sends both, so they usually share the receiver's wake-up.
            buffer.extend_from_within(start..);
            buffer[start + segment_size] = kind::COPY;
        } else {
            for datagram in buffer[start..].chunks(segment_size) {
                self.queue_datagram(destination, [&[kind::COPY], &datagram[1..]].concat());
            }
        }
    }

    /// Writes packets of the link to `id` while they have equal sizes. Returns their destination and that size.
    fn write_link_packets(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        id: NeighborId,
        (buffer, seals): (&mut Vec<u8>, &mut Vec<PendingSeal>),
    ) -> Option<(SocketAddr, usize)> {
        let (path, destination) = self.select_route(now, directory, id)?;
        self.update_link_timeouts(now, id);
        let (start, mut first_size, mut probe_size) = (buffer.len(), None, None);
        // Only the first packet can carry an acknowledgment, so none is larger than a full first one.
        for count in 1..=MAX_BATCH_DATAGRAMS {
            let is_full = self.write_link_packet(now, id, (path, destination), (buffer, seals));
            let size = *first_size.get_or_insert(buffer.len() - start);
            let link = self.neighbors[id].link.as_mut()?;
            if is_full && path == Path::Direct {
                probe_size = probe_size.or(link.path_mtu.record_full_segment(self.local_ip == Some(destination.ip())));
            }
            let is_batch_full = count * size >= MAX_BATCH_DATAGRAMS * MAX_DATAGRAM_SIZE;
            if !is_full || is_batch_full || buffer.len() - start != count * size || !link.has_packet(now) {
                break;
            }
        }
        if let Some(probe_size) = probe_size {
            self.send_probe(now, directory, id, Path::Direct, probe_size);
        }
        self.neighbors.reschedule_link(now, id);
        Some((destination, first_size.filter(|&size| size > 0)?))
    }

    /// Appends at most one datagram to `buffer`, and returns whether it holds a segment of the maximum size.
    fn write_link_packet(
        &mut self,
        now: Time,
        id: NeighborId,
        (path, destination): (Path, SocketAddr),
        (buffer, seals): (&mut Vec<u8>, &mut Vec<PendingSeal>),
    ) -> bool {
        let output = (buffer, self.neighbors[id].get_route().is_empty().then_some(seals));
        let overhead = SEGMENT_OVERHEAD + get_envelope_size(self.neighbors[id].get_route().len());
        let Neighbor { session, link: Some(link), .. } = &mut self.neighbors[id] else { return false };
        let capacity = link.get_datagram_limit() - overhead;
        let mut bitmap = Vec::new();
        let header = session.take_header(now, link.receiver.take_ack(&mut bitmap));
        // A bitmap does not fit beside a full segment.
        let has_bitmap = header.ack.is_some_and(|ack| !ack.bitmap.is_empty());
        let segment = if has_bitmap { None } else { link.sender.transmit_segment(now, capacity) };
        let Some((segment_header, segment)) = segment else {
            self.statistics.bare_acks_sent += 1;
            session.write_datagram(&mut self.protector, path, &header, output, |_| {});
            return false;
        };
        self.statistics.retransmissions += u64::from(segment.transmission_count > 1);
        self.conditions.transferred_bytes += if segment.has_transfer() { segment.size as u64 } else { 0 };
        let header =
            PayloadHeader { segment: Some(segment_header), loss_signal: self.redundancy.get_signal(now), ..header };
        // The path may have begun to drop large datagrams.
        let is_oversized = segment.transmission_count > 2 && segment.size > BASE_DATAGRAM_SIZE - SEGMENT_OVERHEAD;
        if is_oversized {
            link.path_mtu = PathMtu::default();
        } else if segment.size <= capacity {
            session.write_datagram(&mut self.protector, path, &header, output, |buffer| segment.encode(buffer));
            return segment.size == capacity;
        }
        // The path's MTU has fallen since the segment was filled, so it travels as the fragments of one frame.
        let mut chunks = Vec::new();
        segment.encode(&mut chunks);
        let parts = chunks.chunks(BASE_DATAGRAM_SIZE - overhead - CHUNK_HEADER_SIZE);
        let (last_index, mut datagrams) = (parts.len() - 1, vec![Vec::new(); parts.len()]);
        for ((index, bytes), datagram) in parts.enumerate().zip(&mut datagrams) {
            let chunk = Chunk { lane: Lane::Unreliable, is_first: index == 0, is_last: index == last_index, bytes };
            session.write_datagram(&mut self.protector, path, &header, (datagram, None), |buffer| chunk.encode(buffer));
        }
        let route = self.neighbors[id].get_route().to_vec();
        datagrams.into_iter().for_each(|datagram| self.queue_through_relays(&route, destination, datagram));
        false
    }

    pub(super) fn queue_datagram(&mut self, destination: SocketAddr, datagram: Vec<u8>) {
        if self.outgoing.len() < MAX_OUTGOING_DATAGRAMS {
            self.outgoing.push_back((destination, datagram));
        }
    }
}
