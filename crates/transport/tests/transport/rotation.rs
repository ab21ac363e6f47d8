//! Changing the cluster secret.

use crate::introduction::send_text;
use crate::network::{Network, SECRET};
use listcast_transport::ClusterSecret;
use listcast_wire::Lane;

const NEW_SECRET: &[u8] = b"the next secret of the test cluster";
const STEPS: [(&[u8], Option<&[u8]>); 3] = [(SECRET, Some(NEW_SECRET)), (NEW_SECRET, Some(SECRET)), (NEW_SECRET, None)];

fn apply_step(network: &mut Network, node: usize, (secret, accepted): (&[u8], Option<&[u8]>)) {
    network.nodes[node].transport.set_secret(ClusterSecret::from_bytes(secret).with_accepted(accepted));
}

/// Sends over an admitted and an introduced link in both directions, and returns how many frames each end received.
fn exchange_frames(network: &mut Network, first: usize, second: usize) -> [usize; 2] {
    network.nodes.iter_mut().for_each(|node| node.events.clear());
    for (from, to) in [(first, second), (second, first)] {
        network.send_frame(from, to, Lane::Data, "admitted".into());
        send_text(network, from, to, "introduced");
    }
    network.run_for_millis(3000);
    [first, second].map(|node| network.list_frames(node).len())
}

#[test]
fn frames_arrive_once_in_every_state_of_a_rotation() {
    for idle_millis in [0, 100_000] {
        let mut network = Network::new(3, 0);
        for (step, node) in STEPS.into_iter().flat_map(|step| [(step, 0), (step, 1), (step, 2)]) {
            apply_step(&mut network, node, step);
            network.run_for_millis(idle_millis);
            for (first, second) in [(0, 1), (1, 2), (0, 2)] {
                assert_eq!(exchange_frames(&mut network, first, second), [2, 2]);
            }
        }
        assert!((0..3).all(|node| network.get_statistics(node).wrong_secret_datagrams == 0));
    }
}

#[test]
fn detour_works_between_peers_that_send_with_different_secrets() {
    let mut network = Network::new(3, 0);
    network.block_pair(0, 1);
    for (node, step) in [STEPS[0], STEPS[1], STEPS[0]].into_iter().enumerate() {
        apply_step(&mut network, node, step);
    }
    network.send_frame(0, 1, Lane::Data, "there".into());
    network.send_frame(1, 0, Lane::Data, "back".into());
    network.run_for_millis(3000);
    assert_eq!([0, 1].map(|node| network.list_frames(node)), [["back"], ["there"]]);
    network.assert_quiescent();
}

#[test]
fn withdrawn_secret_ends_the_links_that_are_in_use() {
    let mut network = Network::new(2, 0);
    assert_eq!(exchange_frames(&mut network, 0, 1), [2, 2]);
    apply_step(&mut network, 0, STEPS[2]);
    assert_eq!(exchange_frames(&mut network, 0, 1)[0], 0);
    assert!(network.get_statistics(0).wrong_secret_datagrams > 0);
}

#[test]
fn neighbor_that_has_missed_a_rotation_loses_its_introduced_link() {
    let mut network = Network::new(2, 0);
    assert_eq!(exchange_frames(&mut network, 0, 1), [2, 2]);
    apply_step(&mut network, 0, STEPS[0]);
    apply_step(&mut network, 0, STEPS[1]);
    network.nodes[0].events.clear();
    send_text(&mut network, 1, 0, "introduced");
    network.run_for_millis(3000);
    assert!(network.list_frames(0).is_empty());
}
