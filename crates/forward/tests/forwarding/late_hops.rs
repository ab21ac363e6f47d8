//! Next hops that acknowledge late. A frame is unacknowledged while the test holds its buffer.

use crate::network::{CHANNEL_TAG, Network};
use bytes::Bytes;
use listcast_directory::{Context, NetworkConditions};
use listcast_forward::{ForwardOutput, Forwarder};
use listcast_wire::{DestinationSet, Lane, PeerId, RelaySeed, Time};
use std::time::Duration;

const SEND_INTERVAL_MILLIS: u64 = 100;

/// Peer 0, which sends to all peers of the other hosts.
struct Relay {
    network: Network,
    forwarder: Forwarder,
    destinations: DestinationSet,
    /// The frames in flight, each with the time of its acknowledgment.
    frames: Vec<(Time, Bytes)>,
    /// The next hop of each frame so far.
    next_hops: Vec<u32>,
}

impl Relay {
    fn new(host_count: u32) -> Self {
        let network = Network::new(20 * host_count, 1, host_count);
        let members = Vec::from_iter((0..20 * host_count).filter(|&peer| network.get_host(peer) != 0));
        let destinations = network.create_set(&members).with_relay_seed(RelaySeed::new(1));
        Self { network, forwarder: Forwarder::new(CHANNEL_TAG, 1), destinations, frames: vec![], next_hops: vec![] }
    }

    /// Sends `send_count` messages. A next hop acknowledges after `get_delay_millis` of its index.
    fn send_messages(&mut self, send_count: u64, get_delay_millis: impl Fn(u32) -> u64) {
        for millis in 0..send_count * SEND_INTERVAL_MILLIS {
            self.network.now = self.network.now + Duration::from_millis(1);
            let (now, directory, local) = (self.network.now, &self.network.directory, self.network.get_endpoint(0));
            let context =
                Context { now, directory, local, local_id: PeerId::default(), network: &NetworkConditions::UNMEASURED };
            self.frames.retain(|(time, _)| now < *time);
            self.forwarder.reroute_late_branches(&context);
            if millis % SEND_INTERVAL_MILLIS == 0 {
                self.forwarder.send_multicast(
                    &context,
                    &self.destinations,
                    Lane::Data,
                    &now.0.to_le_bytes().repeat(512),
                );
            }
            while let Some(ForwardOutput::Send { to, frame, .. }) = self.forwarder.poll_output() {
                self.frames.push((now + Duration::from_millis(get_delay_millis(to.index.0)), frame));
                self.next_hops.push(to.index.0);
            }
        }
    }

    fn count_reroutes(&self) -> u64 {
        self.forwarder.statistics().rerouted_frame_count
    }
}

#[test]
fn branch_of_a_late_hop_is_rerouted_within_one_interval_and_its_host_is_avoided() {
    let mut relay = Relay::new(25);
    relay.send_messages(5, |_| 5);
    let slow_host = relay.next_hops[0] % 25;
    let get_delay_millis = |peer| if peer % 25 == slow_host { 900 } else { 5 };
    relay.send_messages(1, get_delay_millis);
    assert_eq!(relay.count_reroutes(), 1);
    let first_index = relay.next_hops.len() - 1;
    relay.send_messages(200, get_delay_millis);
    assert_eq!(relay.count_reroutes(), 1);
    assert!(relay.next_hops[first_index..].iter().all(|peer| peer % 25 != slow_host));
}

#[test]
fn timeout_follows_the_median_when_all_hops_are_slow() {
    let mut relay = Relay::new(25);
    relay.send_messages(20, |_| 400);
    let reroute_count = relay.count_reroutes();
    relay.send_messages(100, |_| 400);
    assert_eq!(relay.count_reroutes(), reroute_count);
    assert!(reroute_count <= 60, "{reroute_count} reroutes");
}

#[test]
fn branch_within_one_host_is_rerouted_around_a_dead_process_but_not_around_a_slow_host() {
    for is_host_slow in [false, true] {
        let mut relay = Relay::new(8);
        relay.send_messages(5, |_| 5);
        let late_hop = relay.next_hops[0];
        let is_late = |peer| peer == late_hop || (is_host_slow && peer % 8 == late_hop % 8);
        relay.send_messages(50, |peer| if is_late(peer) { 900 } else { 5 });
        assert_eq!(relay.count_reroutes(), 1, "is_host_slow: {is_host_slow}");
    }
}
