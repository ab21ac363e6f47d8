//! Scripted restarts and rollbacks while some members do not know that an entry is committed.

use crate::harness::{Cluster, LinkFault};
use crate::raft_monitor::MemberChange;
use crate::votes::needs_forced_vote;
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

/// Runs until a new term has a leader, and returns that term.
fn wait_for_election(cluster: &mut Cluster) -> u64 {
    let term = cluster.monitor.leader_term;
    assert!(
        cluster.run_until(STEP_TIMEOUT, |cluster| cluster.monitor.leader_term > term),
        "no leader after term {term}"
    );
    cluster.monitor.leader_term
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
        let image = wait_for_proposal(&mut cluster, |change| matches!(change, MemberChange::Promote(_)));
        wait_for_sync(&mut cluster, 1);
        cluster.nodes[1].partition = 1;
        // Nodes 0 and 2 commit the next entry after about 2.7 ms.
        cluster.run_for(Duration::from_micros(2000 + seed * 15));
        restart_cluster(&mut cluster, [(0, image)]);
        cluster.wait_until_settled();
    }
}

/// Four voters tolerate an empty disk and a rollback, but the three that remain after a removal do not.
#[test]
fn rollback_and_empty_disk_after_a_removal_elect_no_leader() {
    let mut cluster = Cluster::start_settled(1, 4, 1);
    cluster.kill_node(3);
    let image = wait_for_proposal(&mut cluster, |change| matches!(change, MemberChange::Remove(_)));
    wait_for_sync(&mut cluster, 2);
    cluster.kill_node(2);
    let version = cluster.directory.version();
    cluster.wait_until(|cluster| cluster.directory.version() > version + 1);
    restart_cluster(&mut cluster, [(0, image), (1, DiskImage::default())]);
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(cluster.find_nodes(|process| process.controller.statistics().leadership_count > 0), [0_usize; 0]);
    assert!(needs_forced_vote(&cluster, 1));
}

/// A founder that detects its rollback forces its own vote. That must end once it has caught up.
#[test]
fn founder_that_recovered_from_a_rollback_waits_for_a_promoted_voter() {
    let mut cluster = Cluster::start_settled(1, 2, 1);
    let initial_image = cluster.create_initial_image();
    restart_cluster(&mut cluster, [(0, initial_image)]);
    cluster.wait_until_settled();
    cluster.add_nodes(1);
    let image = wait_for_proposal(&mut cluster, |change| matches!(change, MemberChange::Promote(_)));
    wait_for_sync(&mut cluster, 0);
    cluster.nodes[0].partition = 1;
    cluster.run_for(Duration::from_millis(100));
    cluster.kill_node(1);
    (cluster.nodes[1].image, cluster.nodes[1].partition) = (image, 1);
    cluster.start_node(1);
    cluster.run_for(Duration::from_secs(10));
    cluster.nodes[2].partition = 1;
    cluster.wait_until_settled();
}

/// The snapshot lacks an entry that the erased voter had committed, so that voter must not count as intact.
#[test]
fn erased_voter_with_only_a_snapshot_and_a_rollback_elect_no_leader() {
    let mut cluster = Cluster::start_settled(1, 3, 1);
    let image = cluster.get_process(1).disk.capture_image(CrashOutcome::KEEP_ALL);
    cluster.nodes[2].partition = 1;
    cluster.add_nodes(1);
    wait_for_sync(&mut cluster, 1);
    cluster.link_faults.insert((0, 1), LinkFault::Drop);
    cluster.run_for(Duration::from_millis(1));
    [0, 3].into_iter().for_each(|node| cluster.kill_node(node));
    (cluster.nodes[0].image, cluster.nodes[2].partition) = (DiskImage::default(), 0);
    // The empty vote arrives first, so the new leader accepts node 0 under its old Raft ID.
    cluster.link_faults = [((2, 1), LinkFault::Delay(Duration::from_millis(1)))].into();
    cluster.start_node(0);
    let term = wait_for_election(&mut cluster);
    cluster.nodes[2].partition = 1;
    // Node 0 stores its Raft ID, and then the snapshot.
    (0..2).for_each(|_| wait_for_sync(&mut cluster, 0));
    restart_cluster(&mut cluster, [(1, image)]);
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(cluster.monitor.leader_term, term);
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

/// The learner's snapshot precedes the first entry of its leader's term. No disk has a fault, so no vote may need forcing.
#[test]
fn cluster_restarts_while_a_learner_has_only_a_snapshot() {
    for sync_count in 1..=2 {
        let mut cluster = Cluster::start_settled(1, 2, 1);
        cluster.add_nodes(1);
        let is_enrolled =
            |cluster: &Cluster| cluster.find_nodes(|process| process.controller.is_controller()).len() == 3;
        assert!(cluster.run_until(STEP_TIMEOUT, is_enrolled), "node 2 was not enrolled");
        cluster.link_faults = [((0, 2), LinkFault::Drop)].into();
        cluster.kill_node(1);
        cluster.start_node(1);
        wait_for_election(&mut cluster);
        cluster.link_faults = [((1, 0), LinkFault::Drop)].into();
        (0..sync_count).for_each(|_| wait_for_sync(&mut cluster, 2));
        cluster.link_faults = [((0, 2), LinkFault::Drop)].into();
        cluster.run_for(Duration::from_millis(150));
        restart_cluster(&mut cluster, []);
        cluster.wait_until_settled();
    }
}

/// The disk of node 2 has a Raft ID but no log. It was erased, so it must not count as the one rollback.
#[test]
fn erased_voter_with_only_its_raft_id_and_a_rollback_elect_no_leader() {
    let mut cluster = Cluster::start_settled(1, 3, 1);
    let image = cluster.get_process(0).disk.capture_image(CrashOutcome::KEEP_ALL);
    cluster.kill_node(1);
    cluster.wait_until_settled();
    cluster.kill_node(2);
    cluster.nodes[2].image = DiskImage::default();
    cluster.start_node(2);
    let term = wait_for_election(&mut cluster);
    wait_for_sync(&mut cluster, 2);
    restart_cluster(&mut cluster, [(0, image)]);
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(cluster.monitor.leader_term, term);
}

/// Only node 4 has the last entry of node 0 and the first of its new term. If node 0 led that term again with a shorter
/// log, two different entries would have the same index and term.
#[test]
fn rolled_back_leader_does_not_lead_the_same_term_again() {
    let mut cluster = Cluster::start_settled(1, 5, 1);
    let image = cluster.get_process(0).disk.capture_image(CrashOutcome::KEEP_ALL);
    cluster.link_faults = (1..5).flat_map(|from| (1..5).map(move |to| ((from, to), LinkFault::Drop))).collect();
    cluster.link_faults.insert((4, 0), LinkFault::Drop);
    (1..4).for_each(|node| cluster.nodes[node].partition = 1);
    cluster.add_nodes(1);
    cluster.run_for(Duration::from_secs(2));
    (1..4).for_each(|node| cluster.nodes[node].partition = 0);
    // Node 0 requests the votes once it has stored its own.
    wait_for_sync(&mut cluster, 0);
    cluster.link_faults.extend((1..4).map(|node| ((0, node), LinkFault::Drop)));
    wait_for_election(&mut cluster);
    cluster.kill_node(0);
    (cluster.nodes[0].image, cluster.nodes[4].partition) = (image, 1);
    cluster.link_faults.retain(|&(from, _), _| from != 0);
    cluster.start_node(0);
    cluster.wait_until(|cluster| cluster.get_state(5).is_some());
    restart_cluster(&mut cluster, []);
    cluster.wait_until_settled();
}

/// Node 1 does not know that node 2 is removed. If they elected a leader, only node 1 could tell node 0 of that term.
#[test]
fn rollback_after_a_partition_with_a_removed_voter_gives_no_term_two_leaders() {
    let mut cluster = Cluster::start_settled(1, 3, 1);
    let image = cluster.get_process(1).disk.capture_image(CrashOutcome::KEEP_ALL);
    cluster.nodes[2].partition = 1;
    wait_for_proposal(&mut cluster, |change| matches!(change, MemberChange::Remove(_)));
    wait_for_sync(&mut cluster, 1);
    cluster.nodes[1].partition = 1;
    // Otherwise node 2 would announce a directory that it cannot have received.
    cluster.has_local_views = true;
    cluster.run_for(Duration::from_secs(3));
    cluster.kill_node(1);
    (cluster.nodes[1].image, cluster.nodes[1].partition) = (image, 0);
    cluster.start_node(1);
    wait_for_election(&mut cluster);
    cluster.nodes[2].partition = 0;
    cluster.wait_until_settled();
}
