//! Probes, which find detours and confirm larger datagrams.

use super::Transport;
use crate::crypto::TAG_SIZE;
use crate::detour::{FIRST_SEARCH_FAILURE_COUNT, Path};
use crate::loss::MAX_COUNTED_GAP;
use crate::neighbor::Neighbor;
use crate::neighbor_table::NeighborId;
use crate::packet::{LOOPBACK_DATAGRAM_SIZE, MAX_DATAGRAM_SIZE};
use crate::payload::{PADDING, PayloadHeader, ProbeReply};
use crate::route::{decode_route, encode_route};
use listcast_directory::Directory;
use listcast_wire::Time;
use std::net::SocketAddr;

impl Transport {
    /// Probes other paths, after `failure_count` consecutive segments or acknowledgments got no response.
    pub(super) fn search_path(&mut self, now: Time, directory: &Directory, id: NeighborId, failure_count: u32) {
        let Neighbor { session, link: Some(link), .. } = &mut self.neighbors[id] else { return };
        let (Some(local), Some(remote)) = (self.protector.local, session.endpoint()) else { return };
        let (ends, late_ack_delay) = ([local.index, remote.index], self.late_acks.get_delay(now));
        let relays = self.relays.select_relays(now, directory, ends, failure_count, late_ack_delay, &mut link.path);
        let needs_route = link.path.needs_route;
        if link.path.current != Path::Direct {
            self.send_probe(now, Some(directory), id, Path::Direct, 0);
        }
        for relay in relays {
            self.statistics.detour_probes_sent += 1;
            self.send_probe(now, Some(directory), id, Path::Detour(relay), 0);
        }
        if failure_count >= FIRST_SEARCH_FAILURE_COUNT {
            self.probe_routes(now, Some(directory), id, create_probe_header(now), needs_route);
        }
    }

    fn probe_routes(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        id: NeighborId,
        probe: PayloadHeader<'_>,
        needs_walks: bool,
    ) {
        if let Some(address) = self.neighbors[id].session.resolve_path(directory, Path::Direct) {
            self.search_route(now, directory, address, needs_walks, |this| {
                this.create_path_packet(id, Path::Routed, probe, 0)
            });
        }
    }

    /// Adapts the outgoing path to a packet with `header`, and answers a probe. `incoming` says how the packet arrived,
    /// and `return_route` leads back through its relays if it was routed.
    pub(super) fn update_path(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        id: NeighborId,
        (incoming, return_route): (ProbeReply, &[SocketAddr]),
        header: &PayloadHeader<'_>,
    ) {
        let address = self.neighbors[id].session.resolve_path(directory, Path::Direct);
        let link = self.neighbors.open_link(now, id);
        let is_detour = incoming.path != Path::Direct;
        // The reply to a probe checks the direct path again.
        let is_confirmed = link.path.is_confirmed && !(header.is_probe && link.path.current == Path::Direct);
        if is_detour && !is_confirmed && (header.is_probe || header.segment.is_some()) {
            link.path.select_path(now, incoming.path, return_route);
        }
        if let Path::Detour(relay) = incoming.path {
            self.relays.working_relays.add_peer(relay);
        }
        let is_routed_reply = header.probe_reply.is_some_and(|reply| reply.path == Path::Routed);
        let is_reverse_reply = is_routed_reply && header.probe_route.is_empty();
        let route = if is_reverse_reply { return_route.to_vec() } else { decode_route(header.probe_route) };
        let is_shortcut = !route.is_empty() && route.len() < link.path.route.len();
        match header.probe_reply {
            _ if is_routed_reply && route.is_empty() => {}
            Some(reply) if [MAX_DATAGRAM_SIZE, LOOPBACK_DATAGRAM_SIZE].contains(&reply.size.into()) => {
                link.path_mtu.confirmed_size = Some(reply.size)
            }
            Some(ProbeReply { path, .. }) if path == Path::Direct || link.path.is_searching || is_shortcut => {
                link.path.select_path(now, path, &route);
                (link.path.is_searching, link.path.is_confirmed) = (false, true);
                link.sender.handle_path_change(now);
                let mut relays = route;
                if let Path::Detour(relay) = path {
                    self.relays.working_relays.add_peer(relay);
                    relays.extend(directory.and_then(|directory| Some(directory.get_peer(relay)?.address)));
                }
                address.into_iter().for_each(|address| self.routes.record_route(address, &relays));
            }
            _ => {}
        }
        if header.is_probe {
            let (current, is_return_path) =
                (link.path.current, link.path.current == incoming.path && link.path.route == return_route);
            // Single relays have failed, so this direction may need a route of its own, which the reply searches for.
            let needs_search = incoming.path == Path::Routed && header.probe_reply.is_none();
            link.path.is_searching |= needs_search && !link.path.is_confirmed;
            let probe_route = &encode_route(return_route.iter().rev());
            let reply = PayloadHeader {
                timestamp: now.0 as u32,
                probe_reply: Some(incoming),
                probe_route,
                ..Default::default()
            };
            // The reply takes every path, because any may be cut in this direction. After a relayed probe, the
            // direct copy is itself a probe, which ends the detour if this direction does not need it.
            if is_detour {
                let reply = PayloadHeader { probe_route: &[], ..reply };
                self.send_path_packet(directory, id, (incoming.path, return_route), reply, 0);
            }
            if current != Path::Direct && !is_return_path {
                let route = self.neighbors[id].get_route().to_vec();
                self.send_path_packet(directory, id, (current, &route), reply, 0);
            }
            self.send_path_packet(
                directory,
                id,
                (Path::Direct, &[]),
                PayloadHeader { is_probe: is_detour, ..reply },
                0,
            );
            if needs_search {
                self.probe_routes(now, directory, id, PayloadHeader { is_probe: true, ..reply }, true);
            }
        }
    }

    /// Probes the direct path, and the current route without its first relay, which may only have known the rest.
    pub(super) fn probe_shorter_paths(&mut self, now: Time, directory: Option<&Directory>, id: NeighborId) {
        self.send_probe(now, directory, id, Path::Direct, 0);
        if let [_, route @ ..] = &self.neighbors[id].get_route().to_vec()[..]
            && !route.is_empty()
        {
            self.send_path_packet(directory, id, (Path::Routed, route), create_probe_header(now), 0);
        }
    }

    pub(super) fn send_stall_probe(&mut self, now: Time, directory: Option<&Directory>, id: NeighborId) {
        let header = PayloadHeader { is_stall_probe: true, ..create_probe_header(now) };
        self.send_path_packet(directory, id, (Path::Direct, &[]), header, 0);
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
        self.send_path_packet(directory, id, (path, &[]), create_probe_header(now), min_size);
    }

    fn send_path_packet(
        &mut self,
        directory: Option<&Directory>,
        id: NeighborId,
        (path, route): (Path, &[SocketAddr]),
        header: PayloadHeader<'_>,
        min_size: usize,
    ) {
        let Some(destination) = self.neighbors[id].session.resolve_path(directory, path) else { return };
        let datagram = self.create_path_packet(id, path, header, min_size);
        self.queue_through_relays(route, destination, datagram);
    }

    fn create_path_packet(
        &mut self,
        id: NeighborId,
        path: Path,
        header: PayloadHeader<'_>,
        min_size: usize,
    ) -> Vec<u8> {
        let session = &mut self.neighbors[id].session;
        let mut datagram = Vec::new();
        session.write_datagram(&mut self.protector, path, &header, (&mut datagram, None), |buffer| {
            buffer.resize(buffer.len().max(min_size.saturating_sub(TAG_SIZE)), PADDING);
        });
        // These packets are often lost on a clean network, so they leave a gap that is too long to count as loss.
        session.skip_packet_numbers(&mut self.protector, MAX_COUNTED_GAP + 1);
        datagram
    }
}

fn create_probe_header(now: Time) -> PayloadHeader<'static> {
    PayloadHeader { timestamp: now.0 as u32, is_probe: true, ..Default::default() }
}
