//! A controller whose syncs block leaves the leadership and the recovery to the others.

use crate::harness::{Cluster, get_peer_id};
use listcast_directory::PeerState;
use listcast_directory::control::ToController;
use std::time::Duration;

const BLOCKED_SYNC_TIME: Duration = Duration::from_secs(60);

/// Requires a leader other than `blocked_node` within `timeout`, and a complete group once its sync has returned.
fn check_failover(cluster: &mut Cluster, blocked_node: usize, timeout: Duration) {
    cluster.run_for(timeout);
    let leaders = cluster.find_nodes(|process| process.controller.is_leader());
    assert!(leaders.len() == 1 && leaders != [blocked_node], "blocked_node {blocked_node}, leaders {leaders:?}");
    cluster.run_for(Duration::from_secs(10));
    assert!(!cluster.get_process(blocked_node).controller.reports_status());
    cluster.nodes[blocked_node].extra_sync_time = Duration::ZERO;
    for node in 0..cluster.nodes.len() {
        if cluster.nodes[node].process.is_none() {
            cluster.start_node(node);
        }
    }
    cluster.run_for(BLOCKED_SYNC_TIME);
    cluster.wait_until_settled();
}

fn restart_nodes(cluster: &mut Cluster) {
    (0..cluster.nodes.len()).for_each(|node| cluster.kill_node(node));
    (0..cluster.nodes.len()).for_each(|node| cluster.start_node(node));
}

#[test]
fn an_elected_leader_with_a_blocked_disk_hands_over() {
    for blocked_node in 1..5 {
        let mut cluster = Cluster::start_settled(1, 5, 1);
        cluster.nodes[blocked_node].extra_sync_time = BLOCKED_SYNC_TIME;
        cluster.kill_node(0);
        check_failover(&mut cluster, blocked_node, Duration::from_secs(3));
    }
}

#[test]
fn a_successor_with_a_blocked_disk_hands_over() {
    for blocked_node in 1..5 {
        let mut cluster = Cluster::start_settled(1, 5, 1);
        cluster.nodes[blocked_node].extra_sync_time = BLOCKED_SYNC_TIME;
        cluster.drain_node(0);
        cluster.wait_until(|cluster| !cluster.get_process(0).controller.is_leader());
        cluster.kill_node(0);
        check_failover(&mut cluster, blocked_node, Duration::from_secs(3));
    }
}

#[test]
fn a_cluster_restarts_with_one_blocked_disk() {
    for blocked_node in 0..5 {
        let mut cluster = Cluster::start_settled(1, 5, 1);
        restart_nodes(&mut cluster);
        cluster.nodes[blocked_node].extra_sync_time = BLOCKED_SYNC_TIME;
        check_failover(&mut cluster, blocked_node, Duration::from_secs(10));
    }
}

#[test]
fn a_cluster_restarts_with_a_disk_that_blocks_after_the_fence() {
    for blocked_node in 0..5 {
        let mut cluster = Cluster::start_settled(1, 5, 1);
        restart_nodes(&mut cluster);
        let is_syncing = |cluster: &Cluster| {
            cluster.find_nodes(|process| process.disk.get_pending_sync().is_some()).contains(&blocked_node)
        };
        assert!(cluster.run_until(Duration::from_secs(5), is_syncing));
        cluster.nodes[blocked_node].extra_sync_time = BLOCKED_SYNC_TIME;
        check_failover(&mut cluster, blocked_node, Duration::from_secs(10));
    }
}

#[test]
fn a_cluster_restarts_with_one_slow_disk() {
    for node_count in [3, 5] {
        for sync_time_ms in (1500..9000).step_by(500) {
            let mut cluster = Cluster::start_settled(1, node_count, 1);
            restart_nodes(&mut cluster);
            // Among equal logs, the highest peer ID coordinates.
            cluster.nodes[node_count - 1].extra_sync_time = Duration::from_millis(sync_time_ms);
            let duration =
                cluster.wait_until(|cluster| !cluster.find_nodes(|process| process.controller.is_leader()).is_empty());
            assert!(duration < Duration::from_secs(20), "{node_count} nodes, {sync_time_ms} ms: {duration:?}");
            cluster.nodes[node_count - 1].extra_sync_time = Duration::ZERO;
            cluster.wait_until_settled();
        }
    }
}

#[test]
fn an_elected_leader_starts_if_every_disk_is_slow() {
    for seed in 0..8 {
        let mut cluster = Cluster::start_settled(seed, 5, 1);
        let (_, term) = cluster.monitor.leader_term;
        (0..5).for_each(|node| cluster.nodes[node].extra_sync_time = Duration::from_millis(3000 + 300 * node as u64));
        cluster.kill_node(0);
        cluster.wait_until(|cluster| !cluster.find_nodes(|process| process.controller.is_leader()).is_empty());
        assert_eq!(cluster.monitor.leader_term.1, term + 1, "seed {seed}");
    }
}

/// Blocks the syncs of `blocked_node`, and restarts so many other followers that the leader needs it for a majority.
fn restart_followers_beside_blocked_disk(node_count: usize, blocked_node: usize, sync_time: Duration) -> Cluster {
    let mut cluster = Cluster::start_settled(1, node_count, 1);
    cluster.nodes[blocked_node].extra_sync_time = sync_time;
    for node in (1..node_count).filter(|&node| node != blocked_node).take((node_count - 1) / 2) {
        cluster.kill_node(node);
        cluster.start_node(node);
    }
    cluster
}

#[test]
fn followers_restart_beside_a_follower_with_a_blocked_disk() {
    for node_count in [4, 5] {
        for blocked_node in 1..node_count {
            let mut cluster = restart_followers_beside_blocked_disk(node_count, blocked_node, BLOCKED_SYNC_TIME);
            let (generation, _) = cluster.monitor.leader_term;
            let duration = cluster.wait_until(|cluster| cluster.monitor.leader_term.0 > generation);
            // Among equal logs the highest peer ID coordinates, so it must first withdraw and its reports expire.
            let timeout = Duration::from_secs(if blocked_node == node_count - 1 { 25 } else { 20 });
            assert!(duration < timeout, "{node_count} nodes, blocked_node {blocked_node}: {duration:?}");
            check_failover(&mut cluster, blocked_node, Duration::from_secs(1));
        }
    }
}

#[test]
fn followers_rejoin_if_the_blocked_disk_returns_at_any_time() {
    for node_count in [3, 4, 5] {
        for sync_time in (9000..20_000).step_by(500).map(Duration::from_millis) {
            let mut cluster = restart_followers_beside_blocked_disk(node_count, 1, sync_time);
            cluster.run_for(Duration::from_secs(5));
            cluster.nodes[1].extra_sync_time = Duration::ZERO;
            cluster.run_for(sync_time);
            cluster.wait_until_settled();
        }
    }
}

#[test]
fn a_leader_stays_if_disks_block_and_no_process_restarts() {
    let mut cluster = Cluster::start_settled(1, 4, 1);
    cluster.nodes[1].extra_sync_time = BLOCKED_SYNC_TIME;
    let leader_term = cluster.monitor.leader_term;
    cluster.kill_node(2);
    cluster.run_for(Duration::from_secs(30));
    cluster.nodes[1].extra_sync_time = Duration::ZERO;
    cluster.run_for(BLOCKED_SYNC_TIME);
    assert_eq!(cluster.monitor.leader_term, leader_term);
}

#[test]
fn a_cluster_of_down_peers_restarts_with_a_disk_that_blocks_at_any_sync() {
    for (blocked_node, fast_sync_count) in (0..5).flat_map(|node| (0..8).map(move |count| (node, count))) {
        let mut cluster = Cluster::start_settled(1, 5, 1);
        (0..5).for_each(|node| cluster.send_request(node, ToController::Exit));
        cluster.wait_until(|cluster| (0..5).all(|node| cluster.get_state(node) == Some(PeerState::Down)));
        restart_nodes(&mut cluster);
        cluster.nodes[blocked_node].extra_sync_time = BLOCKED_SYNC_TIME;
        cluster.nodes[blocked_node].fast_sync_count = fast_sync_count;
        cluster.run_for(Duration::from_secs(15));
        let mut other_nodes = (0..5).filter(|&node| node != blocked_node);
        let are_admitted = other_nodes.all(|node| cluster.get_endpoint(node).is_some());
        assert!(are_admitted, "blocked_node {blocked_node}, fast_sync_count {fast_sync_count}");
    }
}

#[test]
fn a_successor_starts_without_a_blocked_disk_or_names_it() {
    for blocked_node in 0..3 {
        let mut cluster = Cluster::start_settled(1, 5, 1);
        (3..5).for_each(|node| cluster.kill_node(node));
        cluster.create_successor_secret();
        cluster.nodes[blocked_node].extra_sync_time = BLOCKED_SYNC_TIME;
        cluster.send_recovery_command(true);
        cluster.run_for(Duration::from_secs(5));
        // Among equal logs, the highest peer ID coordinates. Only an operator may give up the best log.
        let reason = cluster.query_outage().map(|status| status.outage.unwrap().reason);
        let is_named = reason.map(|reason| reason.contains(&format!("the disk of {}", get_peer_id(blocked_node))));
        assert_eq!(is_named, (blocked_node == 2).then_some(true), "blocked_node {blocked_node}");
        let has_leader = !cluster.find_nodes(|process| process.controller.is_leader()).is_empty();
        assert_eq!(has_leader, blocked_node != 2, "blocked_node {blocked_node}");
    }
}
