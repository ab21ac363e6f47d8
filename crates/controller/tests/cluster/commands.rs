//! Operators' commands to a leader.

use crate::harness::{Cluster, get_peer_id};
use listcast_directory::control::{OperatorCommand, ToController};
use listcast_directory::{ClusterSettings, Directory, HostId, ShardReport};
use listcast_wire::get_encoded_length;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

fn send_command(cluster: &mut Cluster, command: OperatorCommand) {
    static NEXT_TOKEN: AtomicU64 = AtomicU64::new(0);
    cluster.send_request(0, ToController::Command { token: NEXT_TOKEN.fetch_add(1, Ordering::Relaxed), command });
}

#[test]
fn decommissioned_peers_are_listed_until_every_shard_has_reported_and_then_leave_no_record() {
    let mut cluster = Cluster::start_settled(1, 5, 3);
    // The hash is a random number, whose varint has 9 or 10 bytes.
    let get_size =
        |directory: &Directory| get_encoded_length(directory) - get_encoded_length(&directory.history_hash());
    let initial_bytes = get_size(&cluster.directory);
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
    assert_eq!(cluster.directory.iter_decommissioned_after(0).len(), 0);
    // Only the encodings of the version and of the forgotten version have grown.
    assert!(get_size(&cluster.directory) <= initial_bytes + 4);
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
fn holder_is_not_removed_for_copies_whose_failure_is_not_detected_yet() {
    for is_revocation in [false, true] {
        let mut cluster = Cluster::start_settled(1, 130, 1);
        let members = cluster.iter_assignments().next().unwrap().get_members().to_vec();
        let holders =
            cluster.find_nodes(|process| process.endpoint.is_some_and(|endpoint| members.contains(&endpoint)));
        holders[1..].iter().for_each(|&node| cluster.kill_node(node));
        // One replica of five cannot recover its shard.
        cluster.get_process(holders[0]).is_shard_role_stuck = true;
        let peer_id = get_peer_id(holders[0]);
        let command =
            if is_revocation { OperatorCommand::Revoke { peer_id } } else { OperatorCommand::Decommission { peer_id } };
        send_command(&mut cluster, command);
        cluster.run_for(Duration::from_secs(5));
        assert!(cluster.directory.find_index(&peer_id).is_some(), "{command:?}");
    }
}

#[test]
fn retransmission_of_a_refused_removal_has_no_effect() {
    let mut cluster = Cluster::start_settled(1, 5, 1);
    (3..5).for_each(|node| cluster.kill_node(node));
    cluster.run_for(Duration::from_secs(10));
    let command = OperatorCommand::Revoke { peer_id: get_peer_id(2) };
    cluster.send_request(1, ToController::Command { token: 7, command });
    cluster.run_for(Duration::from_secs(3));
    (3..5).for_each(|node| cluster.start_node(node));
    cluster.wait_until_settled();
    for (token, expected) in [(7, false), (8, true)] {
        cluster.send_request(1, ToController::Command { token, command });
        cluster.run_for(Duration::from_secs(3));
        assert_eq!(cluster.directory.is_revoked(&get_peer_id(2)), expected);
    }
}

#[test]
fn retransmission_that_waits_behind_more_refusals_than_are_recorded_has_no_effect() {
    let mut cluster = Cluster::start_settled(1, 3, 1);
    let leader = cluster.find_leader().unwrap();
    // Token 0 is refused, and would apply after token 20,000.
    for (tokens, expected_hours, hours) in [(0..1, 1, 2), (1..20_000, 5, 6), (20_000..20_001, 24, 1), (0..1, 1, 2)] {
        let [expected_retention, retention] = [expected_hours, hours].map(Duration::from_hours);
        let command = OperatorCommand::SetRetention { retention, expected_retention };
        tokens.for_each(|token| cluster.send_request(leader, ToController::Command { token, command }));
        cluster.run_for(Duration::from_micros(400));
    }
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.directory.settings().retention, Duration::from_hours(1));
}

#[test]
fn late_copy_of_a_command_has_no_effect_however_many_commands_have_followed() {
    for (was_accepted, other_count) in [(true, 0), (true, 5000), (false, 5000)] {
        let mut cluster = Cluster::start_settled(1, 3, 1);
        let leader = cluster.find_leader().unwrap();
        let mut submit_change = |tokens: std::ops::Range<u64>, hours: [u64; 2]| {
            let [expected_retention, retention] = hours.map(Duration::from_hours);
            let command = OperatorCommand::SetRetention { retention, expected_retention };
            tokens.for_each(|token| cluster.send_request(leader, ToController::Command { token, command }));
            cluster.run_for(Duration::from_secs(5));
            cluster.directory.settings().retention.as_secs() / 3600
        };
        let expected_hours = if was_accepted { 24 } else { 1 };
        let hours = submit_change(0..1, [expected_hours, 2]);
        assert_eq!(hours == 2, was_accepted);
        submit_change(1..1 + other_count, if was_accepted { [2, 2] } else { [5, 6] });
        submit_change(9000..9001, [hours, expected_hours]);
        assert_eq!(submit_change(0..1, [expected_hours, 2]), expected_hours, "{was_accepted}, {other_count}");
    }
}

#[test]
fn next_leader_repeats_a_refusal() {
    let mut cluster = Cluster::start_settled(1, 5, 1);
    let leader = cluster.find_leader().unwrap();
    let [sender, target, absent_nodes @ ..] = [1, 2, 3, 4].map(|offset| (leader + offset) % 5);
    absent_nodes.into_iter().for_each(|node| cluster.kill_node(node));
    cluster.run_for(Duration::from_secs(10));
    let command = OperatorCommand::Revoke { peer_id: get_peer_id(target) };
    cluster.send_request(sender, ToController::Command { token: 7, command });
    cluster.run_for(Duration::from_secs(3));
    absent_nodes.into_iter().for_each(|node| cluster.start_node(node));
    cluster.wait_until_settled();
    let leader = cluster.find_leader().filter(|&leader| leader != sender).unwrap();
    cluster.kill_node(leader);
    cluster.start_node(leader);
    cluster.wait_until_settled();
    for (token, expected) in [(7, false), (8, true)] {
        cluster.send_request(sender, ToController::Command { token, command });
        cluster.run_for(Duration::from_secs(3));
        assert_eq!(cluster.directory.is_revoked(&get_peer_id(target)), expected, "token {token}");
    }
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

#[test]
fn change_of_several_settings_applies_all_or_none() {
    let mut cluster = Cluster::start_settled(1, 3, 1);
    for (expected_hours, outcome) in [(5, (None, 24)), (24, (Some(4), 1))] {
        let retention = Some((Duration::from_hours(1), Duration::from_hours(expected_hours)));
        let segment_copy_count = Some((4, None));
        let change = listcast_directory::control::SettingsChange { segment_copy_count, retention, peer_expiry: None };
        send_command(&mut cluster, OperatorCommand::SetSettings(change));
        cluster.run_for(Duration::from_secs(1));
        let settings = cluster.directory.settings();
        assert_eq!((settings.segment_copy_count, settings.retention.as_secs() / 3600), outcome);
    }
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

#[test]
fn repeated_revocation_is_listed_for_the_shards_again() {
    let mut cluster = Cluster::start_settled(1, 3, 1);
    for _ in 0..2 {
        let version = cluster.directory.version();
        send_command(&mut cluster, OperatorCommand::Revoke { peer_id: get_peer_id(100) });
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(cluster.directory.iter_decommissioned_after(version).len(), 1);
    }
}

#[test]
fn voter_whose_disk_has_failed_does_not_count_for_a_removal_or_a_drain() {
    let mut cluster = Cluster::start_settled(1, 3, 1);
    cluster.nodes[2].extra_sync_time = Duration::from_secs(1000);
    send_command(&mut cluster, OperatorCommand::Revoke { peer_id: get_peer_id(100) });
    cluster.run_for(Duration::from_secs(15));
    send_command(&mut cluster, OperatorCommand::Revoke { peer_id: get_peer_id(1) });
    cluster.send_request(1, ToController::Command { token: 0, command: OperatorCommand::BeginDrain });
    cluster.run_for(Duration::from_secs(1));
    assert_eq!([1, 2].map(|node| cluster.get_state(node)), [Some(listcast_directory::PeerState::Up); 2]);
}

#[test]
fn live_peer_is_not_removed_if_fewer_live_hosts_than_the_floor_would_remain() {
    let mut cluster = Cluster::new(1, 1, ClusterSettings { replica_count: 7, ..Default::default() });
    cluster.add_nodes(7);
    cluster.wait_until_settled();
    for node in 4..7 {
        cluster.kill_node(node);
        cluster.run_for(Duration::from_secs(10));
    }
    send_command(&mut cluster, OperatorCommand::Decommission { peer_id: get_peer_id(3) });
    cluster.run_for(Duration::from_secs(1));
    assert_eq!((cluster.directory.peer_count(), cluster.directory.live_peer_count()), (7, 4));
}

#[test]
fn no_site_can_be_lost_in_an_outage() {
    let mut cluster = Cluster::start_settled(1, 5, 1);
    (0..5).for_each(|node| cluster.kill_node(node));
    (0..2).for_each(|node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.query_outage().unwrap().critical_sites, ["site0"]);
}

#[test]
fn storage_hosts_whose_names_have_the_same_hash_count_separately() {
    let mut numbers = std::collections::HashMap::new();
    let find_collision = |number| Some([numbers.insert(HostId::from_name(&format!("host{number}")), number)?, number]);
    let hosts = (10..).find_map(find_collision).unwrap();
    let mut cluster = Cluster::start_settled(1, 2, 1);
    hosts.into_iter().for_each(|host| cluster.add_node(host));
    cluster.wait_until_settled();
    cluster.kill_node(cluster.find_leader().unwrap());
    hosts.into_iter().for_each(|host| cluster.add_node(host));
    cluster.wait_until(|cluster| cluster.directory.peer_count() == 6);
    assert_eq!(cluster.directory.storage_host_count(), 4);
}
