//! Delivery between admitted neighbors.

use crate::network::{Network, create_frame};
use bytes::Bytes;
use listcast_transport::{Destination, MAX_FRAME_SIZE, QueueFull, Source};
use listcast_wire::Lane;
use rand::RngExt;
use std::time::Duration;

const RELIABLE_LANES: [Lane; 3] = [Lane::Control, Lane::Data, Lane::Bulk];

#[test]
fn first_frame_needs_one_datagram_and_one_delayed_ack() {
    let mut network = Network::new(2, 0);
    network.send_frame(0, 1, Lane::Data, create_frame(0, 300));
    network.run_for_millis(1);
    let source = Source::Admitted { endpoint: network.nodes[0].endpoint };
    assert_eq!(network.list_deliveries(1), [(source, create_frame(0, 300))]);
    assert_eq!(network.capture.len(), 1);
    network.run_for_millis(25);
    assert_eq!(network.capture.len(), 2);
    network.assert_quiescent();
    let round_trip = network.nodes[0].transport.poll_conditions().unwrap().get_round_trip(Default::default());
    assert_eq!(round_trip.smoothed_time(), Duration::from_micros(200));
}

#[test]
fn frames_share_a_datagram_and_an_unreliable_reply_carries_the_ack() {
    let mut network = Network::new(2, 0);
    for lane in [Lane::Bulk, Lane::Data, Lane::Control] {
        network.send_frame(0, 1, lane, format!("{lane:?}").into());
    }
    network.run_for_millis(1);
    network.send_frame(1, 0, Lane::Unreliable, "reply".into());
    network.run_for_millis(1);
    assert_eq!(network.list_frames(1), ["Control", "Data", "Bulk"]);
    assert_eq!(network.capture.len(), 2);
    network.assert_quiescent();
}

#[test]
fn replacement_of_a_partly_transmitted_frame_takes_its_position() {
    let mut network = Network::new(3, 0);
    network.bottleneck_rate = Some(1_000_000);
    let [first, second, third] = [0, 1, 2].map(|seed| create_frame(seed, 300_000));
    let replacements = [3, 4].map(|seed| create_frame(seed, 20_000));
    for frame in [&first, &second, &third] {
        network.send_frame(0, 2, Lane::Bulk, frame.clone());
    }
    network.run_for_millis(100);
    assert!(network.get_statistics(2).reassembly_bytes > 0);
    let (receiver, transport) = (network.nodes[2].endpoint, &mut network.nodes[0].transport);
    assert!(!transport.try_replace_frame(receiver, &first, create_frame(5, 140_000)));
    assert!(transport.try_replace_frame(receiver, &third, replacements[1].clone()));
    assert!(transport.try_replace_frame(receiver, &first, replacements[0].clone()));
    assert!(!transport.try_replace_frame(receiver, &first, replacements[0].clone()));
    network.run_for_millis(2000);
    assert!(network.list_frames(2) == [replacements[0].clone(), second, replacements[1].clone()]);
    network.assert_quiescent();
}

#[test]
fn frames_of_every_size_arrive_intact() {
    let mut network = Network::new(2, 0);
    let sizes = (0..3000).chain([MAX_FRAME_SIZE]);
    let expected: Vec<Bytes> = sizes.map(|size| create_frame(size as u64, size)).collect();
    expected.iter().for_each(|frame| network.send_frame(0, 1, Lane::Bulk, frame.clone()));
    network.send_frame(1, 0, Lane::Unreliable, create_frame(0, 5000));
    network.run_for_millis(1000);
    assert!(network.list_frames(1) == expected);
    assert_eq!(network.list_frames(0), [create_frame(0, 5000)]);
    assert_eq!(network.get_statistics(0).retransmissions, 0);
    network.assert_quiescent();
}

/// Sends 300 frames each way. A frame starts with its lane and its position in the result.
fn send_numbered_frames(network: &mut Network, max_gap_millis: u64) -> Vec<Bytes> {
    let mut frames = Vec::new();
    for number in 0..300u16 {
        let lane = network.random.random_range(0..3u8);
        let size = if number % 10 == 0 { 20_000 } else { network.random.random_range(0..2000) };
        let frame = Bytes::from([&[lane][..], &number.to_be_bytes(), &create_frame(number.into(), size)].concat());
        network.send_frame(0, 1, RELIABLE_LANES[usize::from(lane)], frame.clone());
        network.send_frame(1, 0, RELIABLE_LANES[usize::from(lane)], frame.clone());
        frames.push(frame);
        let gap = network.random.random_range(0..=max_gap_millis);
        network.run_for_millis(gap);
    }
    frames
}

fn select_lane(frames: &[Bytes], lane: u8) -> Vec<&Bytes> {
    frames.iter().filter(|frame| frame[0] == lane).collect()
}

#[test]
fn lanes_are_complete_and_ordered_under_loss_duplication_and_reordering() {
    for seed in 0..30 {
        let mut network = Network::new(3, seed);
        (network.loss_rate, network.duplication_rate) = (0.05 * (seed % 5) as f64, 0.1);
        (network.delay_micros, network.jitter_micros) = (seed * 1000, seed % 3 * 10_000);
        let expected = send_numbered_frames(&mut network, 10);
        network.run_for_millis(60_000);
        for node in 0..2 {
            let frames = network.list_frames(node);
            assert!((0..3).all(|lane| select_lane(&frames, lane) == select_lane(&expected, lane)), "seed {seed}");
        }
        network.assert_quiescent();
    }
}

#[test]
fn every_frame_is_delivered_at_most_once_or_reported_when_links_give_up() {
    for seed in 0..20 {
        let mut network = Network::new(2, seed);
        (network.loss_rate, network.duplication_rate, network.jitter_micros) = (0.6, 0.2, 50_000);
        let sent = send_numbered_frames(&mut network, 1000 * (seed % 4 * 5 + 1));
        network.run_for_millis(200_000);
        let frames = network.list_frames(1);
        assert!(frames.iter().all(|frame| sent.contains(frame)), "seed {seed}");
        assert!((0..3).all(|lane| select_lane(&frames, lane).is_sorted_by(|a, b| a < b)), "seed {seed}");
        let undelivered_count = network.get_statistics(0).frames_undelivered as usize;
        assert!(undelivered_count > 0 && frames.len() + undelivered_count >= sent.len(), "seed {seed}");
    }
}

#[test]
fn remote_site_causes_no_spurious_retransmission() {
    let mut network = Network::new(20, 0);
    (network.delay_micros, network.jitter_micros) = (39_000, 1000);
    for to in 1..20 {
        network.send_frame(0, to, Lane::Data, create_frame(0, 300));
        network.run_for_millis(200);
    }
    assert_eq!(network.get_statistics(0).datagrams_sent, 19);
}

#[test]
fn new_link_uses_the_round_trip_time_of_its_site() {
    let mut network = Network::new(3, 0);
    network.send_frame(0, 1, Lane::Data, "first".into());
    network.run_for_millis(100);
    network.block_pair(0, 2);
    network.send_frame(0, 2, Lane::Data, "second".into());
    network.run_for_millis(1);
    network.blocked.clear();
    network.run_for_millis(40);
    assert_eq!(network.list_frames(2), ["second"]);
}

#[test]
fn control_frame_overtakes_a_bulk_transfer() {
    let mut network = Network::new(2, 0);
    network.delay_micros = 40_000;
    network.send_frame(0, 1, Lane::Bulk, create_frame(0, MAX_FRAME_SIZE));
    network.run_for_millis(200);
    network.send_frame(0, 1, Lane::Control, "control".into());
    network.run_for_millis(120);
    assert_eq!(network.list_frames(1), ["control"]);
    network.run_for_millis(1000);
    assert_eq!(network.list_frames(1).len(), 2);
}

#[test]
fn full_queue_refuses_only_its_own_neighbor_and_lane() {
    let mut network = Network::new(8, 0);
    let large = Bytes::from(vec![0; MAX_FRAME_SIZE + 1]);
    let mut send_prefix = |to: usize, lane, size| {
        let destination = Destination::Admitted(network.nodes[to].endpoint);
        let directory = Some(&network.directory);
        network.nodes[0].transport.send_frame(network.now, directory, destination, lane, large.slice(..size))
    };
    assert_eq!(send_prefix(1, Lane::Bulk, MAX_FRAME_SIZE + 1), Err(QueueFull));
    assert_eq!(send_prefix(1, Lane::Bulk, MAX_FRAME_SIZE), Ok(()));
    assert_eq!(send_prefix(1, Lane::Bulk, MAX_FRAME_SIZE), Err(QueueFull));
    assert_eq!(send_prefix(1, Lane::Control, 100), Ok(()));
    (2..6).for_each(|to| assert_eq!(send_prefix(to, Lane::Bulk, MAX_FRAME_SIZE), Ok(())));
    assert_eq!(send_prefix(6, Lane::Bulk, MAX_FRAME_SIZE), Err(QueueFull));
    assert_eq!(send_prefix(6, Lane::Data, MAX_FRAME_SIZE), Ok(()));
}

#[test]
fn link_count_is_bounded_and_keys_outlive_links() {
    let mut network = Network::new(1500, 0);
    for _ in 0..2 {
        for from in 1..1500 {
            network.send_frame(from, 0, Lane::Data, "cursor".into());
            if from % 100 == 99 {
                network.run_for_millis(10);
            }
        }
    }
    let statistics = network.get_statistics(0);
    assert_eq!((statistics.frames_received, statistics.key_agreements), (2 * 1499, 1499));
    assert!(statistics.link_count <= 1025, "{} links", statistics.link_count);
}

#[test]
fn equal_seeds_give_equal_datagrams() {
    let capture_run = || {
        let mut network = Network::new(4, 7);
        network.loss_rate = 0.3;
        send_numbered_frames(&mut network, 10);
        network.capture.into_iter().map(|datagram| datagram.bytes).collect::<Vec<_>>()
    };
    assert!(capture_run() == capture_run());
}
