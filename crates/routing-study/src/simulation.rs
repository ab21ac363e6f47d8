//! A discrete-event run of each send on an otherwise idle network, with store-and-forward relays.

use crate::fleet::{Fleet, is_crashed};
use crate::schemes::{Actions, Scheme};
use crate::traffic::GroupSend;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;

const UPLINK_BITS_PER_MICROSECOND: u64 = 100;
const DATAGRAM_PAYLOAD_BYTES: usize = 1330;
const DATAGRAM_OVERHEAD_BYTES: usize = 70;
/// Like the transport, a sender notices a crashed next hop after this time plus three round trips.
const UNRESPONSIVE_MICROSECONDS: u64 = 250_000;

/// Totals over all sends. A receiver is a member other than the sender that has not crashed.
#[derive(Debug, Default)]
pub struct Measurements {
    pub send_count: u64,
    pub receiver_count: u64,
    pub copy_count: u64,
    pub cross_site_copy_count: u64,
    pub wire_bytes: u64,
    pub sender_bytes: u64,
    pub max_hop_count: u32,
    /// The time of each receiver's first delivery, in ascending order.
    pub delivery_microseconds: Vec<u64>,
}

impl Measurements {
    /// Returns the latency quantile over all receivers, where one that was missed counts as infinite.
    pub fn get_latency_milliseconds(&self, quantile: f64) -> f64 {
        let rank = (self.receiver_count.saturating_sub(1) as f64 * quantile) as usize;
        self.delivery_microseconds.get(rank).map_or(f64::INFINITY, |&latency| latency as f64 / 1000.0)
    }
}

pub fn simulate_sends(fleet: &Fleet, scheme: &mut impl Scheme, sends: &[GroupSend], has_churn: bool) -> Measurements {
    let mut measurements = Measurements::default();
    for send in sends {
        let simulation = SendSimulation {
            fleet,
            send,
            has_churn,
            events: BTreeMap::new(),
            uplink_free_times: FxHashMap::default(),
            reached_members: FxHashSet::from_iter([send.sender]),
            measurements: &mut measurements,
        };
        simulation.run(scheme);
    }
    measurements.delivery_microseconds.sort_unstable();
    measurements
}

/// The arrival of a packet, or its sender's timeout if the receiver has crashed.
struct Event<Packet> {
    from: u32,
    to: u32,
    hop_count: u32,
    packet: Packet,
}

struct SendSimulation<'a, Packet> {
    fleet: &'a Fleet,
    send: &'a GroupSend,
    has_churn: bool,
    /// By time and then by order of creation.
    events: BTreeMap<(u64, u64), Event<Packet>>,
    uplink_free_times: FxHashMap<u32, u64>,
    reached_members: FxHashSet<u32>,
    measurements: &'a mut Measurements,
}

impl<Packet> SendSimulation<'_, Packet> {
    fn run(mut self, scheme: &mut impl Scheme<Packet = Packet>) {
        let live_member_count = self.send.group.members.iter().filter(|&&member| !self.is_crashed(member)).count();
        self.measurements.send_count += 1;
        self.measurements.receiver_count += live_member_count as u64 - 1;
        self.apply_actions(0, self.send.sender, 0, scheme.start_send(self.send));
        while let Some(((now, _), Event { from, to, hop_count, packet })) = self.events.pop_first() {
            if self.is_crashed(to) {
                self.apply_actions(now, from, hop_count - 1, scheme.handle_timeout(self.send, from, to, packet));
            } else {
                self.apply_actions(now, to, hop_count, scheme.handle_packet(self.send, from, to, packet));
            }
        }
    }

    fn is_crashed(&self, peer: u32) -> bool {
        self.has_churn && peer != self.send.sender && is_crashed(peer, self.send.seed)
    }

    fn apply_actions(&mut self, now: u64, peer: u32, hop_count: u32, actions: Actions<Packet>) {
        if actions.is_delivered && self.reached_members.insert(peer) {
            assert!(self.send.group.members.binary_search(&peer).is_ok(), "delivery to the non-member {peer}");
            self.measurements.delivery_microseconds.push(now);
            self.measurements.max_hop_count = self.measurements.max_hop_count.max(hop_count);
        }
        for transmission in actions.transmissions {
            let (to, frame_bytes) = (transmission.to, self.send.payload_bytes + transmission.header_bytes);
            let wire_bytes =
                (frame_bytes + DATAGRAM_OVERHEAD_BYTES * frame_bytes.div_ceil(DATAGRAM_PAYLOAD_BYTES)) as u64;
            let uplink_free_time = self.uplink_free_times.entry(peer).or_default();
            *uplink_free_time = now.max(*uplink_free_time) + wire_bytes * 8 / UPLINK_BITS_PER_MICROSECOND;
            let (departure_time, one_way) = (*uplink_free_time, self.fleet.get_one_way_microseconds(peer, to));
            let delay = if self.is_crashed(to) { UNRESPONSIVE_MICROSECONDS + 6 * one_way } else { one_way };
            let event = Event { from: peer, to, hop_count: hop_count + 1, packet: transmission.packet };
            self.events.insert((departure_time + delay, self.measurements.copy_count), event);
            self.measurements.copy_count += 1;
            self.measurements.cross_site_copy_count += u64::from(self.fleet.get_site(peer) != self.fleet.get_site(to));
            self.measurements.wire_bytes += wire_bytes;
            self.measurements.sender_bytes += if peer == self.send.sender { wire_bytes } else { 0 };
        }
    }
}
