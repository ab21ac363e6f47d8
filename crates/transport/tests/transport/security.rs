//! What outsiders and misconfigured peers cannot do.

use crate::introduction::send_text;
use crate::network::{Datagram, Network, SECRET, create_frame};
use listcast_wire::Lane;
use proptest::prelude::*;

const TEXT: &str = "confidential text of a frame";

/// Records a run with every kind of datagram: nodes 0 and 1 use a detour through node 2, which also has an admitted
/// and an introduced link to node 0.
fn record_traffic() -> Network {
    let mut network = Network::new(3, 0);
    network.block_pair(0, 1);
    network.send_frame(0, 1, Lane::Data, TEXT.into());
    network.send_frame(0, 2, Lane::Data, create_frame(0, 3000));
    network.send_frame(2, 0, Lane::Unreliable, TEXT.into());
    send_text(&mut network, 0, 2, TEXT);
    network.run_for_millis(1000);
    assert_eq!([0, 1, 2].map(|node| network.list_frames(node).len()), [1, 1, 2]);
    network.nodes.iter_mut().for_each(|node| node.events.clear());
    network
}

fn assert_no_events(network: &Network) {
    assert!(network.nodes.iter().all(|node| node.events.is_empty()));
}

#[test]
fn datagrams_contain_no_plaintext() {
    for datagram in record_traffic().capture {
        assert!(!datagram.bytes.windows(8).any(|window| TEXT.as_bytes().starts_with(window)));
    }
}

#[test]
fn wrong_secret_gets_no_reply_and_creates_no_state() {
    let mut network = Network::new(2, 0);
    network.restart_node(0, b"another secret");
    network.admit_node(0);
    network.publish_directory([0]);
    send_text(&mut network, 0, 1, "introduced");
    network.send_frame(0, 1, Lane::Data, "admitted".into());
    network.run_for_millis(6000);
    let statistics = network.get_statistics(1);
    assert_eq!(network.list_events(1), []);
    assert_eq!((statistics.datagrams_sent, statistics.link_count, statistics.key_agreements), (0, 0, 0));
    assert_eq!(statistics.wrong_secret_datagrams, statistics.datagrams_received);
    assert_eq!(network.get_statistics(0).handshake_timeouts, 1);
    network.assert_quiescent();
}

#[test]
fn replay_delivers_nothing_before_or_after_eviction() {
    for idle_millis in [0, 11_000, 100_000] {
        let mut network = record_traffic();
        let recorded =
            network.capture.iter().filter(|datagram| !network.blocked.contains(&(datagram.from, datagram.to)));
        let recorded: Vec<Datagram> = recorded.cloned().collect();
        network.run_for_millis(idle_millis);
        // The reply to a replayed hello goes to the address that it appears to come from, which is not read.
        network.blocked.extend((0..3).flat_map(|from| (0..3).map(move |to| (from, to))));
        for datagram in recorded {
            network.capture.clear();
            network.deliver_datagram(datagram.clone());
            assert!(network.capture.iter().map(|reply| reply.bytes.len()).sum::<usize>() <= datagram.bytes.len());
        }
        assert_no_events(&network);
        network.assert_quiescent();
        if idle_millis == 100_000 {
            assert_eq!([0, 1, 2].map(|node| network.get_statistics(node).link_count), [0; 3]);
        }
    }
}

#[test]
fn replay_to_a_restarted_process_delivers_nothing() {
    let mut network = record_traffic();
    network.restart_node(2, SECRET);
    network.admit_node(2);
    network.publish_directory([2]);
    for datagram in network.capture.clone().into_iter().filter(|datagram| datagram.to == 2) {
        network.deliver_datagram(datagram);
    }
    assert_no_events(&network);
    assert_eq!(network.get_statistics(2).link_count, 0);
}

#[test]
fn replayed_handshake_does_not_bring_back_a_predecessor() {
    let mut network = Network::new_unadmitted(2, 0);
    send_text(&mut network, 0, 1, "predecessor");
    network.run_for_millis(100);
    let recorded = network.capture.clone();
    network.restart_node(0, SECRET);
    send_text(&mut network, 0, 1, "successor");
    network.run_for_millis(100);
    recorded.into_iter().filter(|datagram| datagram.to == 1).for_each(|datagram| network.deliver_datagram(datagram));
    send_text(&mut network, 1, 0, "reply");
    network.run_for_millis(1);
    assert_eq!(network.list_frames(0), ["reply"]);
    assert_eq!(network.list_frames(1), ["predecessor", "successor"]);
}

#[test]
fn peer_with_the_secret_cannot_use_the_endpoint_of_another() {
    let mut network = Network::new(3, 0);
    let other = network.nodes[0].endpoint;
    network.nodes[2].transport.set_local_endpoint(other);
    network.send_frame(2, 1, Lane::Data, "forged".into());
    network.run_for_millis(1);
    assert_eq!((network.get_statistics(1).datagrams_rejected, network.get_statistics(1).link_count), (1, 0));
    network.send_frame(0, 1, Lane::Data, "authentic".into());
    network.run_for_millis(1000);
    assert_eq!(network.list_frames(1), ["authentic"]);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn garbage_has_no_effect(kind in 0x0fu8..0x38, tail in prop::collection::vec(any::<u8>(), 0..1500)) {
        let mut network = Network::new(2, 0);
        let bytes = [&[kind][..], &tail].concat();
        for size in (0..bytes.len().min(250)).chain([bytes.len()]) {
            network.deliver_datagram(Datagram { from: 0, to: 1, bytes: bytes[..size].to_vec() });
        }
        assert_no_events(&network);
        prop_assert!(network.capture.is_empty());
        prop_assert_eq!(network.get_statistics(1).link_count, 0);
    }

    #[test]
    fn mutated_datagram_has_no_effect(position in any::<prop::sample::Index>(), mask in 1..=255u8) {
        // The run is deterministic, so the same keys make its datagrams valid and new in a second network.
        let recorded = record_traffic().capture;
        let mut network = Network::new(3, 0);
        for datagram in recorded {
            let position = 1 + position.index(datagram.bytes.len() - 1);
            let (mut flipped, mut truncated) = (datagram.clone(), datagram);
            flipped.bytes[position] ^= mask;
            truncated.bytes.truncate(position);
            network.deliver_datagram(flipped);
            network.deliver_datagram(truncated);
        }
        assert_no_events(&network);
        prop_assert!(network.capture.is_empty());
        prop_assert_eq!([0, 1, 2].map(|node| network.get_statistics(node).link_count), [0; 3]);
    }
}
