//! Admission, failure detection and the end of a process.

use crate::network::{Network, get_address};
use listcast_group::{ErrorCode, Operation, Outcome, Request};
use listcast_peer::{FatalError, Peer};
use std::time::Duration;

fn wait_for_fatal_error(network: &mut Network, index: usize) -> FatalError {
    network.wait_until("the peer fails", 15, |network| network.get_peer(index).get_fatal_error().is_some());
    network.get_peer(index).get_fatal_error().unwrap().clone()
}

fn add_relay(network: &mut Network) -> usize {
    let index = network.add_node(|options| options.is_storage = false);
    network.wait_until("the relay joins", 5, |network| network.is_converged());
    index
}

#[test]
fn peer_joins_through_any_seed_among_dead_ones_and_its_own_address() {
    let mut network = Network::start_cluster(3, 1);
    let relay = add_relay(&mut network);
    network.add_node(|options| {
        options.seeds = vec![get_address(90), options.advertised_address, get_address(91), get_address(relay)]
    });
    network.wait_until("the peer joins", 5, |network| network.is_converged());
}

#[test]
fn peer_with_wrong_secret_refuses_requests_and_names_the_cause() {
    let mut network = Network::start_cluster(2, 2);
    let index = network.add_node(|options| options.secret = b"the secret of another cluster".to_vec());
    network.run_for(Duration::from_secs(5));
    let error = network.run_operation(index, Operation::Describe).unwrap_err();
    assert_eq!((error.code, error.outcome), (ErrorCode::Unavailable, Outcome::Refused));
    assert!(error.message.contains("another cluster secret"), "{error}");
    assert_eq!(network.query_status(index).unwrap_err().code, ErrorCode::Unavailable);
}

fn get_not_ready_reason(network: &Network, index: usize) -> String {
    network.get_peer(index).get_status().not_ready_reason.unwrap_or_default()
}

#[test]
fn peer_of_another_cluster_names_the_cause_and_is_skipped_as_a_seed() {
    let mut network = Network::start_cluster(2, 3);
    let foreign = network.add_node(|options| options.expected_cluster_id = Some([9; 16]));
    network.run_for(Duration::from_secs(1));
    assert!(get_not_ready_reason(&network, foreign).contains("belongs to another cluster"));
    assert_eq!(network.query_status(foreign).unwrap_err().code, ErrorCode::Unavailable);
    network.kill_node(1);
    network.nodes[1].options.seeds.insert(0, get_address(foreign));
    network.start_node(1);
    network.wait_until("the peer rejoins", 5, |network| network.get_peer(1).is_ready());
    assert_eq!(network.get_peer(1).get_directory().unwrap().peer_count(), 2);
}

#[test]
fn copy_of_a_running_peer_fails_at_every_start() {
    for original in 0..4 {
        let mut network = Network::start_cluster(3, 4);
        add_relay(&mut network);
        let expected_endpoint = network.get_peer(original).get_status().endpoint;
        let identity_seed = network.nodes[original].options.identity_seed;
        let copy = network.add_node(|options| options.identity_seed = identity_seed);
        for _ in 0..3 {
            assert_eq!(wait_for_fatal_error(&mut network, copy), FatalError::IdentityInUse(get_address(original)));
            network.kill_node(copy);
            network.start_node(copy);
        }
        assert!(network.get_peer(original).is_ready());
        assert_eq!(network.get_peer(original).get_status().endpoint, expected_endpoint);
    }
}

#[test]
fn newer_process_takes_over_the_identity_of_a_silent_one() {
    let mut network = Network::start_cluster(3, 4);
    let old_index = add_relay(&mut network);
    network.nodes[old_index].is_paused = true;
    let identity_seed = network.nodes[old_index].options.identity_seed;
    let new_index = network.add_node(|options| options.identity_seed = identity_seed);
    network.wait_until("the newer process joins", 2, |network| network.get_peer(new_index).is_ready());
    network.nodes[old_index].is_paused = false;
    assert_eq!(wait_for_fatal_error(&mut network, old_index), FatalError::Superseded);
    network.kill_node(old_index);
    network.start_node(old_index);
    assert_eq!(wait_for_fatal_error(&mut network, old_index), FatalError::IdentityInUse(get_address(new_index)));
    assert!(network.get_peer(new_index).is_ready());
}

#[test]
fn peer_that_misses_a_rotation_is_not_ready_until_it_has_the_secret() {
    let mut network = Network::start_cluster(3, 6);
    let relays = [(); 4].map(|()| add_relay(&mut network));
    let rotate_secret = |network: &mut Network, index| {
        network
            .call_peer(index, |peer, _| peer.set_secret(listcast_peer::ClusterSecret::from_bytes(b"the next secret")));
    };
    (0..3).for_each(|index| rotate_secret(&mut network, index));
    let has_reason =
        |network: &Network| relays.iter().all(|&index| get_not_ready_reason(network, index).contains("secret"));
    network.wait_until("the relays notice", 8, |network| has_reason(network));
    for _ in 0..300 {
        network.run_for(Duration::from_millis(100));
        assert!(has_reason(&network));
    }
    relays.iter().for_each(|&index| rotate_secret(&mut network, index));
    network.wait_until("the relays return", 5, |network| network.is_converged());
}

#[test]
fn revoked_peer_fails_and_is_not_admitted_again() {
    let mut network = Network::start_cluster(3, 5);
    let index = add_relay(&mut network);
    let peer_id = network.get_peer(index).peer_id();
    network.call_peer(1, |peer, now| {
        peer.submit_command(now, 8, listcast_directory::control::OperatorCommand::Revoke { peer_id })
    });
    assert_eq!(network.wait_for_result(1, |peer| peer.poll_operator_result()), (8, Ok(())));
    assert_eq!(wait_for_fatal_error(&mut network, index), FatalError::Revoked);
    network.kill_node(index);
    network.start_node(index);
    assert_eq!(wait_for_fatal_error(&mut network, index), FatalError::Revoked);
}

#[test]
fn idle_dead_peer_is_marked_down() {
    for seed in 0..4 {
        let mut network = Network::start_cluster(3, seed);
        let indexes: Vec<_> = (0..6).map(|_| add_relay(&mut network)).collect();
        network.run_for(Duration::from_secs(3));
        network.kill_node(indexes[seed as usize]);
        let delay = network.wait_until("the peer is marked down", 3, |network| network.is_converged());
        println!("marked down after {delay:?}");
    }
}

/// Makes every running peer call a random shard every 100 ms, for `duration`.
fn run_calls(network: &mut Network, duration: Duration) {
    for _ in 0..duration.as_millis() / 100 {
        for index in network.iter_connected_peers().map(|(index, _)| index).collect::<Vec<_>>() {
            let group = format!("group-{}", network.now.0 + index as u64).parse().unwrap();
            network.call_peer(index, |peer, now| peer.submit_request(now, 0, Request::new(group, Operation::Describe)));
        }
        network.run_for(Duration::from_millis(100));
    }
}

#[test]
fn slow_peers_are_not_marked_down_but_a_dead_one_is() {
    for seed in 0..4 {
        let mut network = Network::start_cluster(12, seed);
        let leader = network.find_leader();
        let [first, second, third] = [1, 2, 3].map(|offset| (leader + offset) % 12);
        let count_down_peers =
            |network: &Network| 12 - network.get_peer(leader).get_directory().unwrap().live_peer_count();
        // Two peers fall further behind than the others, as primaries do.
        for (common_delay_ms, worst_delay_ms) in [(20, 100), (30, 250), (30, 1500), (30, 1500)] {
            network.nodes.iter_mut().for_each(|node| node.input_delay = Duration::from_millis(common_delay_ms));
            [first, second]
                .iter()
                .for_each(|&index| network.nodes[index].input_delay = Duration::from_millis(worst_delay_ms));
            for _ in 0..20 {
                run_calls(&mut network, Duration::from_millis(100));
                assert_eq!(count_down_peers(&network), 0, "seed {seed}, a delay of {worst_delay_ms} ms");
            }
        }
        network.kill_node(third);
        network.wait_until("the dead peer is marked down", 10, |network| count_down_peers(network) == 1);
        network.nodes.iter_mut().for_each(|node| node.input_delay = Duration::ZERO);
        run_calls(&mut network, Duration::from_secs(25));
        assert_eq!(count_down_peers(&network), 1);
        network.kill_node(first);
        run_calls(&mut network, Duration::from_millis(2500));
        assert_eq!(count_down_peers(&network), 2, "seed {seed}");
    }
}

#[test]
fn paused_or_isolated_peer_returns_with_its_incarnation_and_evicts_nobody() {
    for is_pause in [true, false] {
        let mut network = Network::start_cluster(5, 6);
        let index = add_relay(&mut network);
        let endpoint = network.get_peer(index).get_status().endpoint;
        (network.nodes[index].is_paused, network.nodes[index].is_isolated) = (is_pause, !is_pause);
        network.run_for(Duration::from_secs(20));
        assert!(network.is_converged());
        let version = network.get_peer(0).get_directory().unwrap().version();
        (network.nodes[index].is_paused, network.nodes[index].is_isolated) = (false, false);
        network.wait_until("the peer is marked up", 10, |network| network.is_converged());
        network.run_for(Duration::from_secs(5));
        assert_eq!(network.get_peer(index).get_status().endpoint, endpoint);
        assert_eq!(network.get_peer(0).get_directory().unwrap().version(), version + 1);
    }
}

#[test]
fn removed_peer_asks_for_a_restart_and_is_admitted_again() {
    let mut network = Network::start_cluster(3, 7);
    let index = add_relay(&mut network);
    network.nodes[index].is_paused = true;
    network.wait_until("the peer is removed", 7200, |network| {
        network.get_peer(0).get_directory().unwrap().peer_count() == 3
    });
    network.nodes[index].is_paused = false;
    network.wait_until("the peer notices", 15, |network| network.get_peer(index).needs_restart());
    network.kill_node(index);
    network.start_node(index);
    network.wait_until("the peer joins", 5, |network| network.is_converged());
}

#[test]
fn idle_relay_sends_only_pings() {
    let mut network = Network::start_cluster(3, 8);
    let index = add_relay(&mut network);
    for _ in 0..20 {
        add_relay(&mut network);
    }
    network.run_for(Duration::from_secs(30));
    let before = network.get_peer(index).get_status().counters;
    network.run_for(Duration::from_secs(100));
    let after = network.get_peer(index).get_status().counters;
    let get_increase = |name: &str| after[name] - before[name];
    assert_eq!(get_increase("cluster_controller_requests") + get_increase("cluster_catch_up_requests"), 0);
    assert!(get_increase("transport_datagrams_sent") <= 600, "{before:?} {after:?}");
    println!("datagrams in 100 s: {}", get_increase("transport_datagrams_sent"));
}

#[test]
fn last_storage_peer_is_not_ready_and_refuses_writes_until_the_drained_ones_return() {
    let creation = Operation::Create { members: Vec::new(), is_open: true };
    for node_count in [2, 3, 5] {
        let mut network = Network::start_cluster(node_count, 1);
        add_relay(&mut network);
        (1..node_count).for_each(|index| network.call_peer(index, Peer::begin_drain));
        network.wait_until("the drains end", 30, |network| {
            (1..node_count).all(|index| network.get_peer(index).is_drained())
        });
        (1..node_count).for_each(|index| network.kill_node(index));
        assert_eq!(network.get_peer(0).get_directory().unwrap().live_peer_count(), 2);
        network.wait_until("the last storage peer is not ready", 30, |network| !network.get_peer(0).is_ready());
        let start_time = network.now;
        let error = network.run_operation(0, creation.clone()).unwrap_err();
        assert_eq!((error.code, error.outcome), (ErrorCode::Unavailable, Outcome::Refused));
        assert!(network.now - start_time < Duration::from_millis(10));
        (1..node_count).for_each(|index| network.start_node(index));
        network.wait_until("the peers rejoin", 10, |network| network.is_converged() && network.get_peer(0).is_ready());
        network.run_operation(0, creation.clone()).unwrap();
    }
}
