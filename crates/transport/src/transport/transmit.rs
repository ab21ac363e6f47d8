//! The path from `send_frame` to datagrams.

use super::{Transport, find_record};
use crate::detour::Path;
use crate::link_table::LinkId;
use crate::payload::PayloadHeader;
use crate::send_queue::fits_in_packet;
use crate::{Destination, MAX_FRAME_SIZE, QueueFull, Source, Transmit};
use bytes::Bytes;
use listcast_directory::Directory;
use listcast_wire::{Endpoint, Lane, Time};
use std::net::SocketAddr;
use std::time::Duration;

/// The most datagrams in one [`Transmit`].
pub const MAX_BATCH_DATAGRAMS: usize = 32;
/// At the limit, further hellos, probes and relayed datagrams are dropped.
const MAX_OUTGOING_DATAGRAMS: usize = 1024;
/// A neighbor that has been silent for this long is unlikely to send a frame that could carry the acknowledgment of a
/// recoverable one. It acknowledges at once, which saves it a wake-up.
const QUIET_LINK_DURATION: Duration = Duration::from_millis(250);

impl Transport {
    /// Queues `frame`.
    ///
    /// A reliable frame to an endpoint that is not in `directory`, or that is sent before
    /// [`Self::set_local_endpoint`], is reported as undelivered at once. A frame to a peer that is marked down is
    /// retransmitted only while that peer is heard from. A frame to this process itself is delivered locally.
    pub fn send_frame(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        destination: Destination,
        lane: Lane,
        frame: Bytes,
    ) -> Result<(), QueueFull> {
        self.links.evict_idle_links(now, &mut self.reassembly);
        let result = match destination {
            _ if frame.len() > MAX_FRAME_SIZE => Err(QueueFull),
            Destination::Admitted(endpoint) => self.send_to_endpoint(now, directory, endpoint, lane, frame),
            Destination::Address(address) => self.send_to_address(now, address, lane, frame),
        };
        match result {
            Ok(()) => self.statistics.frames_sent += 1,
            Err(QueueFull) => self.statistics.frames_refused += 1,
        }
        result
    }

    fn send_to_endpoint(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        endpoint: Endpoint,
        lane: Lane,
        frame: Bytes,
    ) -> Result<(), QueueFull> {
        if self.local == Some(endpoint) {
            self.deliver_locally(Source::Admitted { endpoint, peer_id: self.peer_id }, frame);
            return Ok(());
        }
        let id = self
            .find_current_link(directory, endpoint)
            .or_else(|| self.open_admitted_link(now, endpoint, &find_record(directory, endpoint)?));
        match id {
            Some(id) => {
                let (link, peer_count) = (&mut self.links[id], directory.map_or(0, Directory::live_peer_count));
                let can_skip_ack = lane == Lane::Recoverable
                    && link.path.current == Path::Direct
                    && fits_in_packet(&frame)
                    && self.loss_monitor.can_skip_ack(now, peer_count, &mut link.unacknowledged_budget, frame.len());
                if !can_skip_ack && lane != Lane::Unreliable {
                    self.loss_monitor.record_reliable_frame();
                }
                // A leaf of a large group's stream is heard often, but sends nothing except acknowledgments.
                let is_leaf = !fits_in_packet(&frame) && link.receiver.next_sequence() == 0;
                let is_quiet = is_leaf || link.last_heard_at.is_none_or(|time| now - time >= QUIET_LINK_DURATION);
                link.sender.is_ack_urgent |= lane == Lane::Recoverable && is_quiet && !can_skip_ack;
                self.push_frame(now, id, if can_skip_ack { Lane::Unreliable } else { lane }, frame)
            }
            None => {
                self.report_undelivered(Some(endpoint), vec![(lane, frame)]);
                Ok(())
            }
        }
    }

    pub(super) fn push_frame(&mut self, now: Time, id: LinkId, lane: Lane, frame: Bytes) -> Result<(), QueueFull> {
        let link = &mut self.links[id];
        link.last_used_at = now;
        let result = link.sender.queue.push_frame(lane, frame, &mut self.queued_bytes);
        self.links.reschedule_link(now, id);
        result
    }

    /// Replaces the content of `buffer` with the next datagrams for one address.
    pub fn poll_transmit(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        buffer.clear();
        let transmit = match self.outgoing.pop_front() {
            Some((destination, datagram)) => {
                buffer.extend_from_slice(&datagram);
                Transmit { destination, segment_size: None }
            }
            None => {
                let id = self.links.pop_ready(now)?;
                self.write_batch(now, directory, id, buffer)
            }
        };
        self.statistics.datagrams_sent += transmit.segment_size.map_or(1, |size| buffer.len().div_ceil(size)) as u64;
        self.statistics.bytes_sent += buffer.len() as u64;
        Some(transmit)
    }

    fn write_batch(&mut self, now: Time, directory: Option<&Directory>, id: LinkId, buffer: &mut Vec<u8>) -> Transmit {
        let destination = self.resolve_path(directory, id, self.links[id].path.current).unwrap_or_else(|| {
            self.links[id].path = Default::default();
            self.links[id].address
        });
        let link = &mut self.links[id];
        link.sender.late_ack_delay = self.late_acks.get_delay(now);
        let mut first_size = None;
        // Only the first packet can carry an acknowledgment, so none is larger than a full first one.
        for count in 1..=MAX_BATCH_DATAGRAMS {
            let is_full =
                link.write_packet(now, &mut self.protector, &mut self.queued_bytes, &mut self.statistics, buffer);
            let size = *first_size.get_or_insert(buffer.len());
            if !is_full || buffer.len() != count * size || !link.has_packet(now) {
                break;
            }
        }
        if link.path.take_direct_probe(now) {
            self.send_probe(directory, id, Path::Direct);
        }
        self.links.reschedule_link(now, id);
        Transmit { destination, segment_size: first_size.filter(|&size| size < buffer.len()) }
    }

    /// Returns the first hop of `path`, unless that is a relay which is not live.
    fn resolve_path(&self, directory: Option<&Directory>, id: LinkId, path: Path) -> Option<SocketAddr> {
        match path {
            Path::Direct => Some(self.links[id].address),
            Path::Detour(relay) => {
                directory?.get_peer(relay).filter(|record| record.is_live()).map(|record| record.address)
            }
        }
    }

    pub(super) fn send_probe(&mut self, directory: Option<&Directory>, id: LinkId, path: Path) {
        self.send_path_packet(directory, id, path, PayloadHeader { is_probe: true, ..Default::default() });
    }

    /// Queues a packet that consists of `header` alone, on any `path`.
    pub(super) fn send_path_packet(
        &mut self,
        directory: Option<&Directory>,
        id: LinkId,
        path: Path,
        header: PayloadHeader<'_>,
    ) {
        let Some(destination) = self.resolve_path(directory, id, path) else { return };
        let mut datagram = Vec::new();
        let channel = &mut self.links[id].channel;
        channel.write_datagram(&mut self.protector, path, &mut datagram, |_, buffer| header.encode(buffer));
        self.queue_datagram(destination, datagram);
    }

    pub(super) fn queue_datagram(&mut self, destination: SocketAddr, datagram: Vec<u8>) {
        if self.outgoing.len() < MAX_OUTGOING_DATAGRAMS {
            self.outgoing.push_back((destination, datagram));
        }
    }
}
