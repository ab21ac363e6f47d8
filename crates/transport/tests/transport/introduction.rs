//! Traffic to addresses, without a directory.

use crate::network::{Network, SECRET, create_frame, create_identity, get_address, get_alias};
use listcast_directory::ProtocolRange;
use listcast_transport::TransportEvent;
use listcast_transport::{Destination, Source};
use listcast_wire::Lane;

pub fn send_text(network: &mut Network, from: usize, to: usize, text: &'static str) {
    network.send_to(from, Destination::Address(get_address(to)), Lane::Control, text.into());
}

#[test]
fn handshake_authenticates_both_peers() {
    let mut network = Network::new_unadmitted(2, 0);
    send_text(&mut network, 0, 1, "request");
    network.run_for_millis(1);
    send_text(&mut network, 1, 0, "reply");
    network.run_for_millis(100);
    for (from, to, text) in [(0, 1, "request"), (1, 0, "reply")] {
        let (peer_id, exchange_key) = (create_identity(from).peer_id(), network.nodes[from].transport.exchange_key());
        let source = Source::Introduced { peer_id, exchange_key, address: get_address(from) };
        assert_eq!(network.list_deliveries(to), [(source, text.into())]);
    }
    assert_eq!(network.capture.len(), 6);
    network.assert_quiescent();
}

#[test]
fn simultaneous_handshakes_and_large_frames_survive_loss() {
    for seed in 0..50 {
        let mut network = Network::new_unadmitted(2, seed);
        (network.loss_rate, network.duplication_rate, network.jitter_micros) = (0.15, 0.2, 5000);
        let expected = [create_frame(0, 100_000), create_frame(1, 10)];
        for frame in &expected {
            network.send_to(0, Destination::Address(get_address(1)), Lane::Bulk, frame.clone());
            network.send_to(1, Destination::Address(get_address(0)), Lane::Bulk, frame.clone());
        }
        network.run_for_millis(10_000);
        assert!(network.list_frames(0) == expected && network.list_frames(1) == expected, "seed {seed}");
        network.assert_quiescent();
    }
}

#[test]
fn frames_reach_a_restarted_process_at_the_same_address() {
    for restarted in [0, 1] {
        let mut network = Network::new_unadmitted(2, 0);
        send_text(&mut network, 0, 1, "before");
        network.run_for_millis(100);
        network.restart_node(restarted, SECRET);
        network.nodes[1].events.clear();
        send_text(&mut network, 0, 1, "after");
        network.run_for_millis(200);
        send_text(&mut network, 1, 0, "reply");
        network.run_for_millis(100);
        assert_eq!(network.list_frames(1), ["after"]);
        assert_eq!(network.list_frames(0), ["reply"]);
        network.assert_quiescent();
    }
}

#[test]
fn unreliable_frames_alone_detect_a_restart() {
    let mut network = Network::new_unadmitted(2, 0);
    for round in 0..30 {
        if round == 10 {
            network.restart_node(1, SECRET);
        }
        network.send_to(0, Destination::Address(get_address(1)), Lane::Unreliable, "heartbeat".into());
        network.run_for_millis(100);
    }
    assert!(network.list_frames(1).len() >= 10);
}

#[test]
fn link_recovers_when_one_side_has_evicted_it() {
    for (from, to) in [(0, 1), (1, 0)] {
        let mut network = Network::new_unadmitted(2, 0);
        send_text(&mut network, 0, 1, "before");
        network.run_for_millis(29_000);
        network.blocked.insert((0, 1));
        network.send_to(0, Destination::Address(get_address(1)), Lane::Unreliable, "lost".into());
        network.run_for_millis(5000);
        network.blocked.clear();
        network.nodes[1].events.clear();
        send_text(&mut network, from, to, "after");
        network.run_for_millis(200);
        assert_eq!(network.list_frames(to), ["after"]);
        assert_eq!([0, 1].map(|node| network.get_statistics(node).key_agreements), [1, 2]);
    }
}

#[test]
fn idle_seed_evicts_the_links_of_all_joiners_with_one_datagram() {
    let mut network = Network::new_unadmitted(100, 0);
    (1..100).for_each(|joiner| send_text(&mut network, joiner, 0, "request"));
    network.run_for_millis(1000);
    (1..100).for_each(|joiner| send_text(&mut network, joiner, 0, "second request"));
    network.run_for_millis(100);
    assert_eq!(network.get_statistics(0).link_count, 99);
    network.run_for_millis(35_000);
    send_text(&mut network, 1, 0, "later");
    network.run_for_millis(100);
    assert_eq!(network.get_statistics(0).link_count, 1);
}

#[test]
fn process_with_two_addresses_has_one_link() {
    let mut network = Network::new_unadmitted(2, 0);
    network.send_to(0, Destination::Address(get_alias(1)), Lane::Control, "alias".into());
    network.run_for_millis(10);
    send_text(&mut network, 0, 1, "address");
    network.run_for_millis(10);
    assert_eq!(network.list_frames(1), ["alias", "address"]);
    assert_eq!(network.get_statistics(0).link_count, 1);
}

#[test]
fn frame_to_own_address_is_delivered_locally() {
    let mut network = Network::new_unadmitted(1, 0);
    network.send_to(0, Destination::Address(get_alias(0)), Lane::Control, "alias".into());
    send_text(&mut network, 0, 0, "address");
    network.run_for_millis(1);
    assert_eq!(network.list_frames(0), ["alias", "address"]);
    network.assert_quiescent();
}

#[test]
fn handshakes_that_begin_together_are_queued_and_cost_one_key_agreement_each() {
    let mut network = Network::new_unadmitted(100, 0);
    (1..100).for_each(|index| send_text(&mut network, index, 0, "text"));
    network.run_for_millis(50);
    let statistics = network.get_statistics(0);
    assert_eq!((network.list_frames(0).len(), statistics.key_agreements), (99, 99));
    assert!(statistics.handshakes_shed > 0);
}

#[test]
fn link_whose_latest_address_fails_returns_to_an_earlier_one() {
    for lane in [Lane::Unreliable, Lane::Control] {
        let mut network = Network::new_unadmitted(2, 0);
        for address in [get_address(1), get_alias(1)] {
            network.send_to(0, Destination::Address(address), lane, "before".into());
            network.run_for_millis(100);
        }
        network.unreachable_address = Some(get_alias(1));
        for _ in 0..3 {
            network.send_to(0, Destination::Address(get_address(1)), lane, "after".into());
            network.run_for_millis(1000);
        }
        assert_eq!(network.list_frames(1).last().unwrap(), "after", "{lane:?}");
    }
}

#[test]
fn handshake_needs_a_common_protocol_version_and_both_sides_report_its_absence() {
    let local = ProtocolRange { min: 4, max: 5 };
    for (remote, is_compatible) in [(ProtocolRange { min: 5, max: 6 }, true), (ProtocolRange { min: 6, max: 7 }, false)]
    {
        let mut network = Network::new_unadmitted(2, 0);
        network.nodes[0].transport.set_protocols(local);
        network.nodes[1].transport.set_protocols(remote);
        send_text(&mut network, 0, 1, "text");
        network.run_for_millis(100);
        for (node, protocols) in [(0, remote), (1, local)] {
            let event = TransportEvent::IncompatibleVersion { address: get_address(1 - node), protocols };
            assert_eq!(network.list_events(node).contains(&event), !is_compatible);
            assert_eq!(network.get_statistics(node).link_count, u64::from(is_compatible));
        }
    }
}
