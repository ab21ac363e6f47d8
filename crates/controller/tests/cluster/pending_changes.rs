//! Scripted restarts and rollbacks while some members do not know that an entry is committed.

use crate::harness::Cluster;
use crate::raft_monitor::MemberChange;
use listcast_storage::{CrashOutcome, DiskImage};
use std::time::Duration;

const STEP_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs until the leader proposes a change that satisfies `is_expected`, and returns its disk at that time.
fn wait_for_proposal(cluster: &mut Cluster, is_expected: fn(&MemberChange) -> bool) -> DiskImage {
    let change_count = cluster.monitor.member_changes.len();
    let is_proposed = |cluster: &Cluster| cluster.monitor.member_changes.values().skip(change_count).any(is_expected);
    assert!(cluster.run_until(STEP_TIMEOUT, is_proposed), "the change was not proposed");
    let leader = cluster.find_leader().unwrap();
    cluster.get_process(leader).disk.capture_image(CrashOutcome::KEEP_ALL)
}

/// Runs until `node` has started and completed a sync.
fn wait_for_sync(cluster: &mut Cluster, node: usize) {
    let disk = cluster.get_process(node).disk.clone();
    assert!(cluster.run_until(STEP_TIMEOUT, |_| disk.get_pending_sync().is_some()), "node {node} started no sync");
    assert!(cluster.run_until(STEP_TIMEOUT, |_| disk.get_pending_sync().is_none()), "node {node} completed no sync");
}

/// Runs until a new term has a leader.
fn wait_for_election(cluster: &mut Cluster) {
    let term = cluster.monitor.leader_term;
    assert!(
        cluster.run_until(STEP_TIMEOUT, |cluster| cluster.monitor.leader_term > term),
        "no leader after term {term:?}"
    );
}

/// Restarts and reconnects every node, with the given disks replaced.
fn restart_cluster(cluster: &mut Cluster, images: impl IntoIterator<Item = (usize, DiskImage)>) {
    (0..cluster.nodes.len()).for_each(|node| cluster.kill_node(node));
    images.into_iter().for_each(|(node, image)| cluster.nodes[node].image = image);
    cluster.nodes.iter_mut().for_each(|node| node.partition = 0);
    cluster.link_faults.clear();
    (0..cluster.nodes.len()).for_each(|node| cluster.start_node(node));
}

#[test]
fn rollback_of_the_leader_after_a_promotion_loses_no_committed_entry() {
    for seed in 0..100 {
        let mut cluster = Cluster::start_settled(seed, 2, 1);
        cluster.add_nodes(1);
        let image = wait_for_proposal(&mut cluster, |change| *change == MemberChange::Promotion);
        (0..=seed % 2).for_each(|_| wait_for_sync(&mut cluster, 1));
        cluster.nodes[1].partition = 1;
        // Each of the next entries takes about 2.7 ms.
        cluster.run_for(Duration::from_micros(2000 + seed * 60));
        restart_cluster(&mut cluster, [(0, image)]);
        cluster.wait_until_settled();
    }
}

/// Replaces a dead voter, and restarts the cluster at every point of that change with one disk from before it.
#[test]
fn restart_and_rollback_during_a_joint_configuration_lose_no_committed_entry() {
    for seed in 0..60 {
        let mut cluster = Cluster::start_settled(seed, 5, 1);
        let rolled_back_node = seed as usize % 4;
        let image = cluster.get_process(rolled_back_node).disk.capture_image(CrashOutcome::KEEP_ALL);
        cluster.kill_node(4);
        cluster.wait_until_settled();
        cluster.add_nodes(1);
        wait_for_proposal(&mut cluster, |change| *change == MemberChange::Promotion);
        cluster.nodes[1 + seed as usize % 3].partition = 1;
        cluster.run_for(Duration::from_micros(seed * 200));
        restart_cluster(&mut cluster, [(rolled_back_node, image)]);
        cluster.wait_until_settled();
    }
}

/// Five voters start without one. A new member that counted before it had a log would be a second.
#[test]
fn cluster_restarts_without_one_node_at_every_point_of_an_enrollment() {
    for seed in 0..60 {
        let mut cluster = Cluster::start_settled(seed, 5, 1);
        cluster.kill_node(3);
        cluster.start_node(3);
        cluster.add_nodes(seed as usize % 2);
        wait_for_proposal(&mut cluster, |change| *change == MemberChange::Learners);
        cluster.run_for(Duration::from_micros(seed * 300));
        restart_cluster(&mut cluster, []);
        cluster.kill_node(seed as usize % 3);
        cluster.wait_until_settled();
    }
}

/// Node 1 answers the requests of node 0 only after that node has restarted with a shorter log and reused the term.
#[test]
fn vote_for_an_earlier_process_does_not_elect_its_rolled_back_successor() {
    for seed in 0..10 {
        let mut cluster = Cluster::start_settled(seed, 2, 1);
        let image = cluster.get_process(0).disk.capture_image(CrashOutcome::KEEP_ALL);
        cluster.add_nodes(1);
        cluster.wait_until_settled();
        (1..3).for_each(|node| cluster.nodes[node].partition = node);
        cluster.run_for(Duration::from_secs(2));
        (1..3).for_each(|node| cluster.nodes[node].partition = 0);
        cluster.nodes[1].pause_deadline = cluster.now + Duration::from_secs(3);
        wait_for_election(&mut cluster);
        cluster.kill_node(0);
        (cluster.nodes[0].image, cluster.nodes[2].partition) = (image, 1);
        cluster.start_node(0);
        cluster.run_for(Duration::from_secs(6));
        cluster.nodes[2].partition = 0;
        cluster.wait_until_settled();
    }
}

/// Nodes 3 and 4 miss the removal of two voters. With those two, they are a majority of the old group.
#[test]
fn former_members_and_stale_voters_start_no_second_generation() {
    let mut cluster = Cluster::start_settled(1, 7, 1);
    let image = cluster.get_process(2).disk.capture_image(CrashOutcome::KEEP_ALL);
    cluster.has_local_views = true;
    (5..7).for_each(|node| cluster.kill_node(node));
    cluster.wait_until_settled();
    (3..5).for_each(|node| cluster.kill_node(node));
    cluster.wait_until_settled();
    restart_cluster(&mut cluster, [(2, image)]);
    (0..2).for_each(|node| cluster.nodes[node].partition = 1);
    let term = cluster.monitor.leader_term;
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(cluster.monitor.leader_term, term);
    (0..2).for_each(|node| cluster.nodes[node].partition = 0);
    cluster.wait_until_settled();
}
