//! Operators' commands to a leader.

use crate::harness::{Cluster, get_peer_id};
use listcast_directory::ShardReport;
use listcast_directory::control::{OperatorCommand, ToController};
use listcast_wire::get_encoded_length;
use std::time::Duration;

fn send_command(cluster: &mut Cluster, command: OperatorCommand) {
    cluster.send_request(0, ToController::Command { token: 0, command });
}

#[test]
fn decommissioned_peers_are_listed_until_every_shard_has_reported_and_then_leave_no_record() {
    let mut cluster = Cluster::start_settled(1, 5, 3);
    let initial_bytes = get_encoded_length(&cluster.directory);
    for number in 100..350 {
        send_command(&mut cluster, OperatorCommand::Decommission { peer_id: get_peer_id(number) });
        cluster.run_for(Duration::from_millis(40));
    }
    cluster.run_for(Duration::from_secs(1));
    let version = cluster.directory.version();
    for (shard, _) in cluster.directory.clone().iter_shards() {
        assert_eq!(cluster.directory.iter_decommissioned_after(0).len(), 250);
        cluster.send_request(0, ToController::Shards(vec![ShardReport::Decommissioned { shard, version }]));
        cluster.run_for(Duration::from_secs(1));
    }
    // Only the version's encoding has grown.
    assert!(get_encoded_length(&cluster.directory) <= initial_bytes + 2);
}

#[test]
fn simultaneous_revocations_leave_every_quorum() {
    let mut cluster = Cluster::start_settled(1, 5, 1);
    (1..5).for_each(|node| send_command(&mut cluster, OperatorCommand::Revoke { peer_id: get_peer_id(node) }));
    for _ in 0..100 {
        cluster.run_for(Duration::from_millis(1));
        let directory = cluster.directory.clone();
        (1..5).filter(|&node| directory.is_revoked(&get_peer_id(node))).for_each(|node| cluster.kill_node(node));
    }
    cluster.wait_until_settled();
    assert_eq!(cluster.directory.peer_count(), 3);
}

#[test]
fn down_holders_are_not_decommissioned_while_their_shard_has_no_live_quorum() {
    let mut cluster = Cluster::start_settled(1, 130, 1);
    let members = cluster.iter_assignments().next().unwrap().get_members().to_vec();
    let holders = cluster.find_nodes(|process| process.endpoint.is_some_and(|endpoint| members.contains(&endpoint)));
    holders.iter().for_each(|&node| cluster.kill_node(node));
    cluster.wait_until(|cluster| cluster.directory.live_peer_count() == 125);
    holders
        .iter()
        .for_each(|&node| send_command(&mut cluster, OperatorCommand::Decommission { peer_id: get_peer_id(node) }));
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.directory.peer_count(), 130);
}

#[test]
fn delayed_change_of_the_retention_does_not_undo_a_later_one() {
    let mut cluster = Cluster::start_settled(1, 3, 1);
    for (expected_hours, hours) in [(24, 1), (1, 2), (24, 1)] {
        let [expected_retention, retention] = [expected_hours, hours].map(Duration::from_hours);
        send_command(&mut cluster, OperatorCommand::SetRetention { retention, expected_retention });
        cluster.run_for(Duration::from_secs(1));
    }
    assert_eq!(cluster.directory.settings().retention, Duration::from_hours(2));
}

/// The three replacements are promoted by a joint change, whose outgoing voters have no majority without the leader.
#[test]
fn decommissioning_the_leader_while_three_voters_are_replaced_leaves_a_quorum() {
    for step in 0..40 {
        let mut cluster = Cluster::start_settled(1, 11, 1);
        let voters =
            cluster.find_nodes(|process| process.controller.is_controller() && !process.controller.is_leader());
        for &node in &voters[..3] {
            cluster.kill_node(node);
        }
        let change_count = cluster.monitor.member_changes.len();
        assert!(
            cluster.run_until(Duration::from_secs(10), |cluster| cluster.monitor.member_changes.len() > change_count)
        );
        cluster.run_for(Duration::from_micros(500) * step);
        let is_removed = |cluster: &Cluster| cluster.directory.find_index(&get_peer_id(0)).is_none();
        assert!((0..10_000).any(|_| {
            send_command(&mut cluster, OperatorCommand::Decommission { peer_id: get_peer_id(0) });
            cluster.run_until(Duration::from_millis(1), is_removed)
        }));
        cluster.kill_node(0);
        cluster.drop_consensus_messages();
        cluster.wait_until_settled();
    }
}
