//! The copies that protect unacknowledged frames against random loss, and the conditions that must cause none.

use crate::network::{Network, create_frame};
use crate::unacknowledged::exchange_frames;
use listcast_wire::Lane;

/// Returns the datagrams that node 0 sends beyond one per frame, while it exchanges frames for `millis`.
fn count_extra_datagrams(network: &mut Network, millis: u64) -> u64 {
    let initial_count = network.get_statistics(0).datagrams_sent;
    exchange_frames(network, millis);
    network.get_statistics(0).datagrams_sent - initial_count - millis
}

fn is_frame_copied(network: &mut Network, from: usize, to: usize, lane: Lane) -> bool {
    let initial_count = network.get_statistics(from).redundant_datagrams_sent;
    network.send_frame(from, to, lane, "frame".into());
    network.run_for_millis(1);
    network.get_statistics(from).redundant_datagrams_sent > initial_count
}

/// Returns a network whose nodes 0 and 1 have exchanged frames for 10 s without loss, and then for 2 s with `loss_rate`.
fn create_lossy_network(node_count: usize, seed: u64, loss_rate: f64) -> Network {
    let mut network = Network::new(node_count, seed);
    exchange_frames(&mut network, 10_000);
    network.loss_rate = loss_rate;
    exchange_frames(&mut network, 2000);
    network.nodes[1].events.clear();
    network
}

#[test]
fn distance_reordering_and_an_outage_do_not_count_as_loss() {
    let mut network = Network::new(2, 0);
    (network.delay_micros, network.jitter_micros, network.duplication_rate) = (400_000, 60_000, 0.1);
    exchange_frames(&mut network, 5000);
    assert_eq!(network.get_statistics(0).datagrams_lost, 0);
    network.block_pair(0, 1);
    exchange_frames(&mut network, 500);
    network.blocked.clear();
    exchange_frames(&mut network, 5000);
    assert_eq!([0, 1].map(|node| network.get_statistics(node).datagrams_sent), [10_500; 2]);
}

#[test]
fn slight_loss_adds_less_than_one_percent() {
    for seed in 0..5 {
        assert!(count_extra_datagrams(&mut create_lossy_network(2, seed, 0.001), 20_000) < 200, "seed {seed}");
    }
}

#[test]
fn copies_hide_loss_after_two_seconds_and_end_after_it() {
    for (loss_rate, max_lost_count) in [(0.01, 100), (0.05, 320)] {
        let mut lost_count = 0;
        for seed in 0..5 {
            let mut network = create_lossy_network(2, seed, loss_rate);
            exchange_frames(&mut network, 20_000);
            lost_count += 20_000 - network.list_frames(1).len();
            assert_eq!(is_frame_copied(&mut network, 0, 1, Lane::Recoverable), loss_rate > 0.01, "seed {seed}");
            network.loss_rate = 0.0;
            exchange_frames(&mut network, 8000);
            assert_eq!(count_extra_datagrams(&mut network, 100), 0, "seed {seed}");
            network.assert_quiescent();
        }
        assert!(lost_count <= max_lost_count, "{lost_count} of 100,000 frames are lost at the rate {loss_rate}");
    }
}

#[test]
fn copied_fragments_deliver_their_frame_once() {
    let mut network = create_lossy_network(2, 0, 0.05);
    network.loss_rate = 0.0;
    network.capture.clear();
    network.send_frame(0, 1, Lane::LastHop, create_frame(0, 3000));
    network.run_for_millis(1);
    assert_eq!((network.capture.len(), network.list_frames(1)), (6, vec![create_frame(0, 3000)]));
}

#[test]
fn loss_with_a_standing_queue_causes_no_copies_and_distance_prevents_none() {
    let mut network = Network::new(2, 0);
    (network.loss_rate, network.delay_micros) = (0.05, 80_000);
    exchange_frames(&mut network, 2000);
    assert_eq!(count_extra_datagrams(&mut network, 1000), 1000);
    network.delay_micros += 40_000;
    exchange_frames(&mut network, 3000);
    assert_eq!(count_extra_datagrams(&mut network, 20_000), 0);
}

#[test]
fn loss_from_a_full_queue_never_causes_a_copy() {
    let mut network = create_lossy_network(2, 0, 0.0);
    for (delay_micros, loss_rate, millis) in [(30_000, 0.05, 500), (100, 0.0, 2000)].repeat(5) {
        network.delay_micros = delay_micros;
        exchange_frames(&mut network, 10);
        network.loss_rate = loss_rate;
        exchange_frames(&mut network, millis);
        network.loss_rate = 0.0;
        exchange_frames(&mut network, 10);
    }
    assert_eq!(network.get_statistics(0).redundant_datagrams_sent, 0);
}

#[test]
fn reported_overload_stops_the_copies_for_slight_loss_only() {
    for (loss_rate, expected_count) in [(0.01, 0), (0.05, 5000)] {
        let mut network = create_lossy_network(2, 0, loss_rate);
        network.nodes[0].transport.record_overload(network.now);
        assert_eq!(count_extra_datagrams(&mut network, 5000), expected_count);
        assert!(count_extra_datagrams(&mut network, 1000) > 800);
    }
}

#[test]
fn bursts_of_loss_cause_no_copies() {
    let mut network = create_lossy_network(2, 0, 0.0);
    for _ in 0..10 {
        network.loss_rate = 0.5;
        exchange_frames(&mut network, 50);
        network.loss_rate = 0.0;
        assert_eq!(count_extra_datagrams(&mut network, 2000), 0);
    }
}

#[test]
fn copies_do_not_saturate_a_link_that_drops_without_queueing() {
    let mut network = create_lossy_network(2, 0, 0.0);
    let mut extra_counts = Vec::new();
    for _ in 0..600 {
        let extra_count = count_extra_datagrams(&mut network, 100);
        network.loss_rate = 1.0 - 99.0 / (100 + extra_count) as f64;
        extra_counts.push(extra_count);
    }
    let extra_percent = extra_counts.iter().sum::<u64>() / 600;
    assert!(extra_percent <= 25, "copies have added {extra_percent}%");
}

#[test]
fn loss_signal_follows_a_frame_for_a_bounded_number_of_hops() {
    let mut network = create_lossy_network(12, 0, 0.05);
    network.loss_rate = 0.0;
    let copying_nodes: Vec<_> =
        (1..11).filter(|&from| is_frame_copied(&mut network, from, from + 1, Lane::LastHop)).collect();
    assert!(copying_nodes.starts_with(&[1, 2, 3, 4, 5, 6, 7]) && copying_nodes.len() <= 8, "{copying_nodes:?}");
    network.run_for_millis(100);
    assert!(!is_frame_copied(&mut network, 2, 3, Lane::LastHop));
}

#[test]
fn busy_process_that_measures_no_loss_ignores_a_signal() {
    let (mut network, busy_node, quiet_node) = (create_lossy_network(5, 0, 0.05), 2, 3);
    network.loss_rate = 0.0;
    for _ in 0..2000 {
        network.send_frame(4, busy_node, Lane::LastHop, "frame".into());
        network.run_for_millis(1);
    }
    let is_copied = [busy_node, quiet_node].map(|node| {
        assert!(is_frame_copied(&mut network, 1, node, Lane::LastHop));
        is_frame_copied(&mut network, node, 4, Lane::LastHop)
    });
    assert_eq!(is_copied, [false, true]);
}
