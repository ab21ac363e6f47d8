//! Explicit destinations over Pastry-style prefix routing in base 16, with table entries in the own site if possible.

use super::{Actions, Scheme, create_list_transmission};
use crate::fleet::{Fleet, hash_pair};
use crate::traffic::GroupSend;
use std::collections::BTreeMap;

const DIGIT_BITS: u32 = 4;

pub struct PrefixRouting<'a> {
    fleet: &'a Fleet,
    /// The crashed peers that the current send has met. All relays avoid them, which favors this scheme slightly.
    failed_hops: Vec<u32>,
}

impl<'a> PrefixRouting<'a> {
    pub fn new(fleet: &'a Fleet) -> Self {
        Self { fleet, failed_hops: Vec::new() }
    }

    /// Returns `relay`'s table entry for the prefix that is one digit closer to `destination`, or another peer with that
    /// prefix if the entry has failed. `destination` is not `relay` and has not failed.
    pub fn find_next_hop(&self, relay: u32, destination: u32) -> u32 {
        let overlay_ids = &self.fleet.overlay_ids;
        let destination_id = overlay_ids[destination as usize];
        let shared_digit_count = (overlay_ids[relay as usize] ^ destination_id).leading_zeros() / DIGIT_BITS;
        let suffix_mask = u64::MAX.checked_shr((shared_digit_count + 1) * DIGIT_BITS).unwrap_or(0);
        let start = overlay_ids.partition_point(|&id| id < destination_id & !suffix_mask) as u32;
        let end = overlay_ids.partition_point(|&id| id <= destination_id | suffix_mask) as u32;
        let site_peers = &self.fleet.peers_by_site[self.fleet.get_site(relay)];
        let get_position = |bound| site_peers.partition_point(|&peer| peer < bound);
        let nearby_peers = &site_peers[get_position(start)..get_position(end)];
        let hash = hash_pair(relay.into(), start.into()) as usize;
        let nearby_candidates =
            (0..nearby_peers.len()).map(|step| nearby_peers[hash.wrapping_add(step) % nearby_peers.len()]);
        let other_candidate = start + (hash % (end - start) as usize) as u32;
        nearby_candidates.chain([other_candidate]).find(|peer| !self.failed_hops.contains(peer)).unwrap_or(destination)
    }

    /// Returns the number of entries in one peer's table.
    pub fn get_table_length(&self) -> f64 {
        f64::from((1 << DIGIT_BITS) - 1) * f64::from(self.fleet.peer_count()).log2() / f64::from(DIGIT_BITS)
    }

    fn split_list(&self, relay: u32, destinations: &[u32]) -> Actions<Vec<u32>> {
        let mut branches: BTreeMap<u32, Vec<u32>> = BTreeMap::new();
        for &destination in destinations.iter().filter(|&&peer| peer != relay && !self.failed_hops.contains(&peer)) {
            branches.entry(self.find_next_hop(relay, destination)).or_default().push(destination);
        }
        let transmissions = branches.into_iter().map(|(next_hop, branch)| create_list_transmission(next_hop, branch));
        Actions { is_delivered: destinations.contains(&relay), transmissions: transmissions.collect() }
    }
}

impl Scheme for PrefixRouting<'_> {
    type Packet = Vec<u32>;

    fn start_send(&mut self, send: &GroupSend) -> Actions<Vec<u32>> {
        self.failed_hops.clear();
        self.split_list(send.sender, &send.group.members)
    }

    fn handle_packet(&mut self, _send: &GroupSend, _from: u32, to: u32, branch: Vec<u32>) -> Actions<Vec<u32>> {
        self.split_list(to, &branch)
    }

    fn handle_timeout(&mut self, _send: &GroupSend, from: u32, to: u32, branch: Vec<u32>) -> Actions<Vec<u32>> {
        self.failed_hops.push(to);
        self.split_list(from, &branch)
    }
}
