//! A controller whose syncs block leaves the leadership and the recovery to the others.

use crate::harness::Cluster;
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
