//! Elections in which the candidate does not know that its last change of the group is committed.

use crate::harness::Cluster;
use crate::raft_monitor::MemberChange;
use crate::votes::needs_forced_vote;
use listcast_storage::{CrashOutcome, DiskImage};
use std::time::Duration;

const STEP_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs until node 0 proposes a change that satisfies `is_expected`, and returns its disk at that time.
fn wait_for_proposal(cluster: &mut Cluster, is_expected: fn(&MemberChange) -> bool) -> DiskImage {
    let change_count = cluster.monitor.member_changes.len();
    let is_proposed = |cluster: &Cluster| cluster.monitor.member_changes.values().skip(change_count).any(is_expected);
    assert!(cluster.run_until(STEP_TIMEOUT, is_proposed), "the change was not proposed");
    cluster.get_process(0).disk.capture_image(CrashOutcome::KEEP_ALL)
}

/// Runs until `node` has started and completed a sync.
fn wait_for_sync(cluster: &mut Cluster, node: usize) {
    let disk = cluster.get_process(node).disk.clone();
    assert!(cluster.run_until(STEP_TIMEOUT, |_| disk.get_pending_sync().is_some()), "node {node} started no sync");
    assert!(cluster.run_until(STEP_TIMEOUT, |_| disk.get_pending_sync().is_none()), "node {node} completed no sync");
}

/// Restarts and reconnects every node, with the given disks replaced.
fn restart_cluster(cluster: &mut Cluster, images: impl IntoIterator<Item = (usize, DiskImage)>) {
    (0..cluster.nodes.len()).for_each(|node| cluster.kill_node(node));
    images.into_iter().for_each(|(node, image)| cluster.nodes[node].image = image);
    cluster.nodes.iter_mut().for_each(|node| node.partition = 0);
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
