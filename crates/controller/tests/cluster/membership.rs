//! Admission, failure detection and removal.

use crate::harness::{Cluster, get_address, get_peer_id};
use listcast_directory::PeerState;
use listcast_directory::control::{AdmissionRequest, OperatorCommand, Refusal, Sender, ToController};
use std::time::Duration;

#[test]
fn a_repeated_or_delayed_admission_changes_nothing() {
    let mut cluster = Cluster::start_settled(1, 5, 1);
    let restart_node = |cluster: &mut Cluster| {
        cluster.kill_node(4);
        cluster.start_node(4);
        cluster.wait_until_settled();
        (cluster.get_process(4).sender, cluster.get_process(4).admission.clone())
    };
    let requests = [restart_node(&mut cluster), restart_node(&mut cluster)];
    let version = cluster.directory.version();
    for (sender, admission) in requests {
        cluster.send_request_as(4, sender, ToController::Admit(admission));
    }
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.directory.version(), version);
}

#[test]
fn repeated_requests_for_admission_do_not_delay_another_peer() {
    let mut cluster = Cluster::start_settled(1, 5, 1);
    cluster.sync_time = Duration::from_millis(40);
    for node in 5..15 {
        cluster.add_nodes(1);
        let (sender, admission) = (cluster.get_process(node).sender, cluster.get_process(node).admission.clone());
        (0..1024).for_each(|_| cluster.send_request_as(node, sender, ToController::Admit(admission.clone())));
        cluster.run_for(Duration::from_millis(1));
    }
    assert!(cluster.run_until(4 * cluster.sync_time, |cluster| cluster.get_endpoint(14).is_some()));
}

#[test]
fn bad_admissions_are_refused_with_their_cause() {
    let mut cluster = Cluster::start_settled(2, 4, 1);
    cluster.send_request(
        0,
        ToController::Command { token: 0, command: OperatorCommand::Revoke { peer_id: get_peer_id(3) } },
    );
    cluster.wait_until(|cluster| cluster.get_state(3).is_none());
    cluster.kill_node(3);
    cluster.start_node(3);
    cluster.add_nodes(2);
    cluster.get_process(4).admission.expected_cluster_id = Some([9; 16]);
    cluster.get_process(5).admission.site = "x".repeat(256);
    cluster.run_for(Duration::from_secs(1));
    let refusals = [3, 4, 5].map(|node| cluster.get_process(node).refusal);
    assert_eq!(refusals, [Refusal::Revoked, Refusal::WrongCluster, Refusal::NameTooLong].map(Some));
    cluster.wait_until_settled();
}

#[test]
fn one_reporter_cannot_evict_healthy_peers() {
    let mut cluster = Cluster::start_settled(3, 10, 1);
    let version = cluster.directory.version();
    for _ in 0..20 {
        let endpoints = (0..10).filter_map(|node| cluster.get_endpoint(node)).collect();
        cluster.send_request(9, ToController::Suspect { endpoints, answer_delay: Default::default() });
        cluster.run_for(Duration::from_millis(300));
    }
    assert_eq!(cluster.directory.version(), version);
}

#[test]
fn port_status_from_the_suspects_host_hastens_or_defers_the_verdict() {
    let measure_verdict_millis = |witness_host: usize, is_open: bool| {
        let mut cluster = Cluster::start_settled(3, 10, 1);
        cluster.add_node(witness_host);
        cluster.wait_until_settled();
        let target = cluster.get_endpoint(9).unwrap();
        cluster.nodes[9].pause_deadline = cluster.now + Duration::from_secs(20);
        cluster.send_request(8, ToController::Suspect { endpoints: vec![target], answer_delay: Duration::ZERO });
        cluster.run_for(Duration::from_millis(10));
        cluster.send_request(10, ToController::PortStatus { target, is_open });
        let start_time = cluster.now;
        assert!(cluster.run_until(Duration::from_secs(10), |cluster| !cluster.directory.is_live(target)));
        (cluster.now - start_time).as_millis()
    };
    assert!(measure_verdict_millis(9, false) < 50);
    assert!(measure_verdict_millis(9, true) >= 3000);
    assert!((100..1000).contains(&measure_verdict_millis(7, false)));
}

#[test]
fn peer_that_has_answered_late_is_probed_again_at_once_only_if_it_has_a_role() {
    for has_role in [false, true] {
        let mut cluster = Cluster::new(3, 1, Default::default());
        cluster.add_nodes(60);
        cluster.wait_until_settled();
        let is_replica = |target| cluster.iter_assignments().any(|assignment| assignment.target.contains(&target));
        let nodes = cluster.find_nodes(|process| !process.controller.is_controller());
        let node = *nodes.iter().find(|&&node| is_replica(cluster.get_endpoint(node).unwrap()) == has_role).unwrap();
        let target = cluster.get_endpoint(node).unwrap();
        // It gives the host a grace period of 3.36 s.
        let answer_delay = Duration::from_millis(400);
        let round_trip_time = Some(answer_delay);
        cluster.send_request(0, ToController::ProbeResult { probe_id: 0, target, round_trip_time, answer_delay });
        cluster.kill_node(node);
        let duration = cluster.wait_until(|cluster| !cluster.directory.is_live(target));
        let expected_millis = if has_role { 3360..4500 } else { 6720..8000 };
        assert!(expected_millis.contains(&duration.as_millis()), "has_role = {has_role}: {duration:?}");
    }
}

#[test]
fn a_paused_peer_returns_with_the_same_incarnation() {
    let mut cluster = Cluster::start_settled(4, 10, 1);
    let leader = cluster.find_leader().unwrap();
    cluster.nodes[leader].pause_deadline = cluster.now + Duration::from_secs(20);
    cluster.wait_until(|cluster| cluster.get_state(leader) == Some(PeerState::Down));
    cluster.wait_until(|cluster| {
        assert!(cluster.directory.live_peer_count() >= 9);
        cluster.directory.is_live(cluster.get_endpoint(leader).unwrap())
    });
    cluster.wait_until_settled();
}

#[test]
fn a_lost_site_is_healed() {
    let mut cluster = Cluster::start_settled(5, 90, 3);
    (0..90).step_by(3).for_each(|node| cluster.kill_node(node));
    println!("healed in {:?}", cluster.wait_until_settled());
    assert_eq!(cluster.query_status().unwrap().live_peers_by_site.into_values().collect::<Vec<_>>(), [30, 30]);
}

#[test]
fn an_exited_peer_is_removed_and_its_index_reused() {
    let mut cluster = Cluster::start_settled(6, 6, 1);
    let index = cluster.get_endpoint(3).unwrap().index;
    cluster.send_request(3, ToController::Exit);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.get_state(3), Some(PeerState::Down));
    cluster.kill_node(3);
    cluster.run_for(Duration::from_secs(610));
    assert_eq!(cluster.get_state(3), None);
    cluster.add_nodes(1);
    cluster.wait_until_settled();
    assert_eq!(cluster.get_endpoint(6).unwrap().index, index);
}

#[test]
fn a_down_peer_stays_while_a_configuration_names_it() {
    let mut cluster = Cluster::start_settled(7, 4, 1);
    (0..4).for_each(|node| cluster.get_process(node).is_shard_role_stuck = true);
    cluster.kill_node(3);
    cluster.run_for(Duration::from_secs(1300));
    assert_eq!(cluster.get_state(3), Some(PeerState::Down));
    let status = cluster.query_status().unwrap();
    assert_eq!(status.unavailable_shard_count, 8);
    assert!(status.unavailable_shards.iter().all(|shard| shard.awaited_peers == [get_peer_id(3)]));
}

#[test]
fn a_down_peer_stays_while_the_replica_target_depends_on_it() {
    let mut cluster = Cluster::start_settled(6, 6, 1);
    (4..6).for_each(|node| cluster.kill_node(node));
    cluster.run_for(Duration::from_secs(1300));
    assert_eq!((cluster.directory.peer_count(), cluster.directory.get_replica_target()), (5, 5));
}

#[test]
fn admissions_of_a_large_directory_share_ten_deltas_a_second() {
    let mut cluster = Cluster::new(1, 1, Default::default());
    cluster.add_nodes(3);
    cluster.wait_until_settled();
    let admit_peer = |cluster: &mut Cluster, number| {
        let process = cluster.get_process(1);
        let sender = Sender { peer_id: get_peer_id(number), address: get_address(number), ..process.sender };
        let request = AdmissionRequest { is_storage: false, address: sender.address, ..process.admission.clone() };
        cluster.send_request_as(1, sender, ToController::Admit(request));
    };
    (3..10_000).for_each(|number| admit_peer(&mut cluster, number));
    cluster.run_for(Duration::from_millis(500));
    for number in 10_000..10_050 {
        admit_peer(&mut cluster, number);
        cluster.run_for(Duration::from_millis(20));
    }
    cluster.run_for(Duration::from_millis(110));
    let directory = &cluster.directory;
    let get_incarnation =
        |number| directory.get_peer(directory.find_index(&get_peer_id(number)).unwrap()).unwrap().incarnation;
    assert_eq!(std::collections::BTreeSet::from_iter((10_000..10_050).map(get_incarnation)).len(), 11);
}

#[test]
fn a_removed_peer_stays_known_for_two_hours() {
    let mut cluster = Cluster::start_settled(6, 6, 1);
    cluster.kill_node(3);
    for (minutes, is_known) in [(10 + 120, true), (20, false)] {
        cluster.run_for(Duration::from_secs(60 * minutes));
        assert_eq!((cluster.get_state(3), cluster.directory.is_peer_known(&get_peer_id(3))), (None, is_known));
    }
}
