//! Probes, which find detours and confirm larger datagrams.

use super::Transport;
use crate::crypto::TAG_SIZE;
use crate::detour::Path;
use crate::loss::MAX_COUNTED_GAP;
use crate::neighbor::Neighbor;
use crate::neighbor_table::NeighborId;
use crate::packet::{LOOPBACK_DATAGRAM_SIZE, MAX_DATAGRAM_SIZE};
use crate::payload::{PADDING, PayloadHeader, ProbeReply};
use listcast_directory::Directory;
use listcast_wire::Time;

impl Transport {
    /// Probes other paths, after `failure_count` consecutive segments or acknowledgments got no response.
    pub(super) fn search_path(&mut self, now: Time, directory: &Directory, id: NeighborId, failure_count: u32) {
        let Neighbor { session, link: Some(link), .. } = &mut self.neighbors[id] else { return };
        let (Some(local), Some(remote)) = (self.protector.local, session.endpoint()) else { return };
        let (ends, late_ack_delay) = ([local.index, remote.index], self.late_acks.get_delay(now));
        let relays = self.relays.select_relays(now, directory, ends, failure_count, late_ack_delay, &mut link.path);
        if link.path.current != Path::Direct {
            self.send_probe(now, Some(directory), id, Path::Direct, 0);
        }
        for relay in relays {
            self.statistics.detour_probes_sent += 1;
            self.send_probe(now, Some(directory), id, Path::Detour(relay), 0);
        }
    }

    /// Adapts the outgoing path to a packet with `header`, and answers a probe. `incoming` says how the packet arrived.
    pub(super) fn update_path(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        id: NeighborId,
        incoming: ProbeReply,
        header: &PayloadHeader<'_>,
    ) {
        let link = self.neighbors.open_link(now, id);
        let is_detour = incoming.path != Path::Direct;
        if is_detour && (header.is_probe || (header.segment.is_some() && !link.path.is_direct_confirmed)) {
            link.path.select_path(now, incoming.path);
        }
        if let Path::Detour(relay) = incoming.path {
            self.relays.working_relays.add_peer(relay);
        }
        match header.probe_reply {
            Some(reply) if [MAX_DATAGRAM_SIZE, LOOPBACK_DATAGRAM_SIZE].contains(&reply.size.into()) => {
                link.path_mtu.confirmed_size = Some(reply.size)
            }
            Some(ProbeReply { path, .. }) if path == Path::Direct || link.path.is_searching => {
                link.path.is_searching = false;
                link.path.select_path(now, path);
                link.sender.handle_path_change(now);
                if let Path::Detour(relay) = path {
                    self.relays.working_relays.add_peer(relay);
                }
            }
            _ => {}
        }
        if header.is_probe {
            // The reply takes both paths, because either may be cut in this direction. After a relayed probe, the
            // direct copy is itself a probe, which ends the detour if this direction does not need it.
            let current = link.path.current;
            let reply = PayloadHeader { timestamp: now.0 as u32, probe_reply: Some(incoming), ..Default::default() };
            if current != Path::Direct {
                self.send_path_packet(directory, id, current, reply, 0);
            }
            self.send_path_packet(directory, id, Path::Direct, PayloadHeader { is_probe: is_detour, ..reply }, 0);
        }
    }

    /// Queues a probe of at least `min_size` bytes.
    pub(super) fn send_probe(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        id: NeighborId,
        path: Path,
        min_size: usize,
    ) {
        let header = PayloadHeader { timestamp: now.0 as u32, is_probe: true, ..Default::default() };
        self.send_path_packet(directory, id, path, header, min_size);
    }

    fn send_path_packet(
        &mut self,
        directory: Option<&Directory>,
        id: NeighborId,
        path: Path,
        header: PayloadHeader<'_>,
        min_size: usize,
    ) {
        let session = &mut self.neighbors[id].session;
        let Some(destination) = session.resolve_path(directory, path) else { return };
        let mut datagram = Vec::new();
        session.write_datagram(&mut self.protector, path, &header, &mut datagram, |buffer| {
            buffer.resize(buffer.len().max(min_size.saturating_sub(TAG_SIZE)), PADDING);
        });
        // These packets are often lost on a clean network, so they leave a gap that is too long to count as loss.
        session.skip_packet_numbers(&mut self.protector, MAX_COUNTED_GAP + 1);
        self.queue_datagram(destination, datagram);
    }
}
