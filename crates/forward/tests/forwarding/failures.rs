//! Dead peers that the directory still shows as live, and slow peers.

use crate::network::Network;
use listcast_forward::ForwardOutput;
use listcast_wire::Lane;
use std::time::Duration;

#[test]
fn a_branch_is_rerouted_around_a_dead_next_hop_which_is_then_avoided() {
    let mut network = Network::new(100, 2, 100);
    let mut members: Vec<_> = (1..100).step_by(2).collect();
    let destinations = network.create_set(&members);
    network.send_multicast(&destinations, 100);
    let dead_peer = network.transmissions[0].to;
    members.retain(|&member| member != dead_peer);
    network.is_link_broken = Box::new(move |_, to| to == dead_peer);
    network.send_multicast(&destinations, 100);
    network.assert_delivered_once(&members);
    assert_eq!(network.count_transmissions(|from, _| from == 0), 2, "the original and the rest of the branch");
    network.send_multicast(&destinations, 100);
    network.assert_delivered_once(&members);
    assert_eq!(network.count_transmissions(|from, _| from == 0), 1);
}

#[test]
fn half_dead_destinations_cause_no_storm() {
    let mut network = Network::new(150_000, 3, 150_000);
    let members = network.choose_members(40_000);
    let dead_peers: std::collections::BTreeSet<_> = members.iter().copied().step_by(2).collect();
    network.is_link_broken = Box::new(move |_, to| dead_peers.contains(&to));
    network.send_multicast(&network.create_set(&members), 4096);
    let (frame_count, delivered_count) = (network.transmissions.len(), network.deliveries.len());
    println!("{frame_count} frames, {delivered_count} delivered, {:?}", network.get_statistics(0));
    assert!(frame_count <= 40_000, "{frame_count} frames");
    assert!(delivered_count >= 20_000 * 9 / 10, "{delivered_count} deliveries");
    assert!(network.deliveries.values().all(|hop_counts| hop_counts.len() == 1));
    assert!(network.get_statistics(0).sent_frame_count <= 50);
}

#[test]
fn a_dead_site_costs_a_bounded_number_of_frames() {
    let mut network = Network::new(9000, 3, 9000);
    network.is_link_broken = Box::new(|_, to| to % 3 == 1);
    let members = network.choose_members(6000);
    network.send_multicast(&network.create_set(&members), 200);
    network.assert_delivered_once(&members.into_iter().filter(|member| member % 3 != 1).collect::<Vec<_>>());
    assert!(network.count_transmissions(|_, to| to % 3 == 1) <= 7);
}

#[test]
fn retries_stay_within_a_fraction_of_regular_traffic_when_every_neighbor_is_slow() {
    let mut network = Network::new(1000, 1, 1000);
    let destinations = network.create_set(&network.choose_members(200));
    let (mut regular_count, mut retry_count) = (0, 0);
    network.run_peer(0, |forwarder, context| {
        for sequence in 0..1000u64 {
            let context =
                listcast_directory::Context { now: context.now + Duration::from_secs(sequence * 30), ..*context };
            forwarder.send_multicast(&context, &destinations, Lane::Data, &sequence.to_le_bytes());
            for output in std::iter::from_fn(|| forwarder.poll_output()).collect::<Vec<_>>() {
                let ForwardOutput::Send { to, frame, .. } = output else { continue };
                regular_count += 1;
                forwarder.handle_unresponsive(&context, to, [frame]);
                retry_count += std::iter::from_fn(|| forwarder.poll_output()).count();
            }
        }
    });
    assert!(retry_count <= regular_count / 5 + 400, "{retry_count} retries of {regular_count} frames");
}
