//! When recoveries start, how they compete, and what operators can do.

use crate::harness::{Cluster, LinkFault, get_peer_id};
use listcast_directory::ClusterSettings;
use listcast_directory::control::{OperatorCommand, ToController};
use listcast_storage::{CrashOutcome, DiskImage};
use rand::RngExt;
use rand::seq::SliceRandom;
use std::time::Duration;

/// Stops all nodes in a random order, and at a pace at which the group may or may not change in between.
fn stop_nodes_gradually(seed: u64) -> (Cluster, Vec<usize>) {
    let mut cluster = Cluster::start_settled(seed, 5 + seed as usize % 6, 1);
    let mut nodes = Vec::from_iter(0..cluster.nodes.len());
    nodes.shuffle(&mut cluster.random);
    for &node in &nodes {
        if seed.is_multiple_of(2) {
            cluster.drain_node(node);
        }
        let max_delay_ms = [300, 5000][cluster.random.random_range(0..2)];
        let delay = Duration::from_millis(cluster.random.random_range(0..max_delay_ms));
        cluster.run_for(delay);
        cluster.kill_node(node);
    }
    (cluster, nodes)
}

#[test]
fn after_stops_in_any_order_the_cluster_starts_without_the_last_node() {
    for seed in 0..24 {
        let (mut cluster, mut nodes) = stop_nodes_gradually(seed);
        nodes.pop();
        nodes.into_iter().for_each(|node| cluster.start_node(node));
        cluster.wait_until_settled();
        assert!(cluster.directory.controllers().len() >= 5, "seed {seed}");
    }
}

#[test]
fn after_stops_in_any_order_one_command_recovers_from_the_loss_of_the_last_two_nodes() {
    for seed in 0..24 {
        let (mut cluster, mut nodes) = stop_nodes_gradually(seed);
        let lost_nodes = nodes.split_off(nodes.len() - 2);
        nodes.into_iter().for_each(|node| cluster.start_node(node));
        cluster.run_for(Duration::from_secs(5));
        if let Some(status) = cluster.query_outage() {
            let mut expected =
                Vec::from_iter(lost_nodes.iter().map(|&node| (get_peer_id(node), format!("host{node}"))));
            expected.sort();
            assert_eq!(
                Vec::from_iter(status.awaited_peers.into_iter().map(|peer| (peer.peer_id, peer.host))),
                expected
            );
            cluster.recover_controllers(false);
        }
        cluster.wait_until_settled();
    }
}

#[test]
fn without_a_read_quorum_only_accepted_data_loss_recovers_and_the_lost_nodes_can_return() {
    let mut cluster = Cluster::start_settled(1, 5, 1);
    (0..5).for_each(|node| cluster.kill_node(node));
    (0..2).for_each(|node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(3));
    cluster.recover_controllers(false);
    cluster.run_for(Duration::from_secs(10));
    assert!(cluster.query_outage().unwrap().outage.unwrap().may_lose_data);
    cluster.send_recovery_command(true);
    cluster.run_for(Duration::from_secs(10));
    assert!(cluster.query_outage().unwrap().needs_successor_secret());
    cluster.recover_controllers(true);
    cluster.wait_until(|cluster| cluster.query_status().is_some_and(|status| status.can_lower_replica_target()));
    let command = OperatorCommand::LowerReplicaTarget { version: cluster.directory.version() };
    cluster.send_request(0, ToController::Command { token: 0, command });
    cluster.wait_until_settled();
    (2..5).for_each(|node| cluster.start_node(node));
    cluster.wait_until_settled();
}

#[test]
fn learner_with_the_only_log_reports_the_outage_and_recovers_only_with_accepted_data_loss() {
    for seed in 0..8 {
        let mut cluster = Cluster::start_settled(seed, 2, 1);
        cluster.add_nodes(1);
        let has_learner_log =
            |cluster: &Cluster| cluster.find_nodes(|process| process.controller.is_controller()).contains(&2);
        assert!(cluster.run_until(Duration::from_secs(10), has_learner_log));
        cluster.nodes[2].partition = 1;
        for node in 0..2 {
            cluster.kill_node(node);
            cluster.nodes[node].image = DiskImage::default();
        }
        cluster.run_for(Duration::from_secs(1));
        if seed % 2 == 1 {
            cluster.kill_node(2);
            cluster.start_node(2);
        }
        cluster.nodes[2].partition = 0;
        (0..2).for_each(|node| cluster.start_node(node));
        cluster.run_for(Duration::from_secs(10));
        cluster.recover_controllers(false);
        cluster.run_for(Duration::from_secs(10));
        assert!(cluster.query_outage().unwrap().outage.unwrap().may_lose_data);
        cluster.recover_controllers(true);
        cluster.wait_until_settled();
        assert_eq!(cluster.directory.controllers().len(), 3);
    }
}

#[test]
fn backup_of_all_controllers_does_not_start_while_a_peer_has_seen_more() {
    let mut cluster = Cluster::start_settled(1, 3, 1);
    let images = [0, 1, 2].map(|node| cluster.get_process(node).disk.capture_image(CrashOutcome::KEEP_ALL));
    cluster.add_nodes(1);
    cluster.get_process(3).admission.is_storage = false;
    cluster.run_for(Duration::from_secs(1));
    cluster.seeds.push(3);
    for (node, image) in images.into_iter().enumerate() {
        cluster.kill_node(node);
        cluster.nodes[node].image = image;
    }
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(10));
    assert!(cluster.query_outage().unwrap().outage.unwrap().reason.contains("a peer has seen"));
    cluster.recover_controllers(true);
    cluster.kill_node(3);
    cluster.wait_until_settled();
}

#[test]
fn no_fence_stops_a_generation_that_has_a_majority() {
    for seed in 0..12 {
        let mut cluster = Cluster::start_settled(seed, 3 + seed as usize % 6, 1 + seed as usize % 2 * 2);
        for node in 0..cluster.nodes.len() {
            cluster.kill_node(node);
            cluster.start_node(node);
            cluster.wait_until_settled();
        }
        assert_eq!(cluster.monitor.fences.len(), 0, "seed {seed}");
    }
}

/// The running voters are a majority of the new set, but still need the ended process for the old one.
#[test]
fn restart_of_the_only_node_that_knows_the_end_of_a_joint_change_is_recovered() {
    for step in 0..200 {
        let mut cluster = Cluster::start_settled(1, 2, 1);
        cluster.add_nodes(1);
        cluster.run_for(Duration::from_micros(500) * step);
        cluster.link_faults = [(0, 1), (0, 2)].map(|link| (link, LinkFault::Drop)).into();
        cluster.run_for(Duration::from_secs(2));
        cluster.kill_node(0);
        cluster.link_faults.clear();
        cluster.start_node(0);
        cluster.wait_until_settled();
    }
}

/// Nodes that cannot reach each other both take their logs for the best.
#[test]
fn competing_recoveries_end_with_one_generation() {
    let mut competition_count = 0;
    for seed in 0..30 {
        let mut cluster = Cluster::start_settled(seed, 5 + seed as usize % 3, 1);
        let last_node = cluster.nodes.len() - 1;
        (0..=last_node).for_each(|node| cluster.kill_node(node));
        cluster.link_faults =
            [(last_node, last_node - 1), (last_node - 1, last_node)].map(|link| (link, LinkFault::Drop)).into();
        cluster.sync_time = Duration::from_millis([2, 50, 400][seed as usize / 10]);
        (0..=last_node).for_each(|node| cluster.start_node(node));
        cluster.wait_until(|cluster| !cluster.find_nodes(|process| process.controller.is_leader()).is_empty());
        competition_count +=
            usize::from(cluster.monitor.fences.values().min() != cluster.monitor.fences.values().max());
        cluster.link_faults.clear();
        cluster.wait_until_settled();
    }
    assert!(competition_count >= 20, "only {competition_count} seeds had two coordinators");
}

#[test]
fn recovery_survives_a_restart_or_rollback_at_each_of_its_steps() {
    for step in 0..100 {
        let mut cluster = Cluster::start_settled(step, 3 + step as usize % 3, 1);
        let (nodes, victim) = (0..cluster.nodes.len(), cluster.random.random_range(0..cluster.nodes.len()));
        nodes.clone().for_each(|node| cluster.kill_node(node));
        let image = cluster.nodes[victim].image.clone();
        nodes.for_each(|node| cluster.start_node(node));
        cluster.run_for(Duration::from_micros(step * 150));
        cluster.kill_node(victim);
        if step.is_multiple_of(2) {
            cluster.nodes[victim].image = image;
        }
        cluster.start_node(victim);
        cluster.wait_until_settled();
    }
}

#[test]
fn no_site_holds_half_of_the_voters_if_the_hosts_allow_that() {
    for (host_counts, expected_critical_sites) in [([3, 2, 1], 0), ([5, 2, 1], 0), ([2, 2, 1], 0), ([9, 1, 1], 1)] {
        let mut cluster = Cluster::new(1, 3, ClusterSettings::default());
        for (site, host_count) in host_counts.into_iter().enumerate() {
            (0..host_count).for_each(|number| cluster.add_node(3 * number + site));
            cluster.wait_until_settled();
        }
        cluster.run_for(Duration::from_secs(10));
        assert_eq!(
            cluster.query_status().unwrap().critical_sites,
            ["site0"][..expected_critical_sites],
            "{host_counts:?}"
        );
        if expected_critical_sites == 0 {
            (0..host_counts[0]).for_each(|node| cluster.kill_node(node));
            cluster.wait_until_settled();
            assert_eq!(cluster.query_status().unwrap().tolerated_host_loss_count, 0);
        }
    }
}

/// The learner has missed the change that created the final ID, and knows from the other peers that its log is superseded.
#[test]
fn superseded_log_that_is_the_only_one_reports_the_outage_and_recovers_with_accepted_data_loss() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(seed, 1, ClusterSettings::default());
        cluster.has_local_views = true;
        cluster.add_nodes(3);
        let has_learner_log =
            |cluster: &Cluster| cluster.find_nodes(|process| process.controller.is_controller()).contains(&1);
        assert!(cluster.run_until(Duration::from_secs(10), has_learner_log));
        let learner_image = cluster.get_process(1).disk.capture_image(CrashOutcome::KEEP_ALL);
        cluster.wait_until_settled();
        for (node, image) in [DiskImage::default(), learner_image, DiskImage::default()].into_iter().enumerate() {
            cluster.kill_node(node);
            cluster.nodes[node].image = image;
        }
        (0..3).for_each(|node| cluster.start_node(node));
        cluster.run_for(Duration::from_secs(10));
        assert!(cluster.query_outage().expect("no controller reports the outage").outage.unwrap().may_lose_data);
        cluster.recover_controllers(true);
        cluster.wait_until_settled();
    }
}

/// A recovery needs the previous voters until a majority has stored that the change has ended, and three voters tolerate
/// no empty disk. Until then one command recovers without loss, and no status promises more.
#[test]
fn group_that_grows_to_four_tolerates_an_empty_disk_as_soon_as_a_status_lists_four_voters() {
    let mut outcomes = std::collections::BTreeSet::new();
    for step_count in 0..60 {
        let mut cluster = Cluster::start_settled(1, 3, 1);
        cluster.add_nodes(1);
        let has_learner =
            |cluster: &Cluster| cluster.find_nodes(|process| process.controller.is_controller()).len() == 4;
        assert!(cluster.run_until(Duration::from_secs(10), has_learner));
        for _ in 0..step_count {
            cluster.send_request(0, ToController::QueryStatus { token: 0 });
            cluster.run_for(Duration::from_micros(250));
        }
        let is_promised =
            cluster.status.take().unwrap().controllers.iter().filter(|member| member.is_voter).count() == 4;
        (0..4).for_each(|node| cluster.kill_node(node));
        cluster.nodes[0].image = DiskImage::default();
        (0..4).for_each(|node| cluster.start_node(node));
        cluster.run_for(Duration::from_secs(5));
        let needs_command = cluster.query_outage().is_some();
        if needs_command {
            cluster.recover_controllers(false);
        }
        cluster.wait_until_settled();
        outcomes.insert((is_promised, needs_command));
    }
    assert_eq!(Vec::from_iter(outcomes), [(false, false), (false, true), (true, false)]);
}

#[test]
fn leader_keeps_its_term_beside_late_followers() {
    let mut cluster = Cluster::start_settled(1, 3, 1);
    let (leader, term) = (cluster.find_leader().unwrap(), cluster.monitor.leader_term);
    for pause in [700, 1500, 2500, 2500].map(Duration::from_millis) {
        (0..3).filter(|&node| node != leader).for_each(|node| cluster.nodes[node].pause_deadline = cluster.now + pause);
        cluster.run_for(pause + Duration::from_millis(200));
        assert_eq!((cluster.find_leader(), cluster.monitor.leader_term), (Some(leader), term), "after {pause:?}");
    }
}
