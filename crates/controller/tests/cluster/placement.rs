//! Targets, primaries, splits and balance.

use crate::harness::Cluster;
use listcast_directory::control::{OperatorCommand, ToController};
use listcast_directory::{Assignment, ClusterSettings, ShardId, ShardReport};
use listcast_wire::Endpoint;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

fn get_first_shard(cluster: &Cluster) -> (Assignment, usize) {
    let assignment = cluster.iter_assignments().next().unwrap().clone();
    let primary = cluster.find_nodes(|process| process.endpoint == Some(assignment.primary))[0];
    (assignment, primary)
}

fn count_replicas(cluster: &Cluster, node: usize) -> usize {
    let endpoint = cluster.get_endpoint(node).unwrap();
    cluster.iter_assignments().filter(|assignment| assignment.target.contains(&endpoint)).count()
}

#[test]
fn a_single_host_reports_what_it_lacks() {
    let mut cluster = Cluster::new(1, 1, ClusterSettings { peers_per_shard: 2, ..Default::default() });
    cluster.add_nodes(1);
    cluster.run_for(Duration::from_secs(5));
    let status = cluster.query_status().unwrap();
    assert_eq!(status.unavailable_shard_count, 8);
    assert_eq!(status.unavailable_shards[0].reason, "needs 2 storage hosts with different --host names, has 1");
    cluster.add_nodes(1);
    cluster.wait_until_settled();
}

#[test]
fn shards_split_and_spread_as_the_fleet_grows() {
    for (node_count, host_count, site_count) in [(64, 64, 1), (256, 256, 1), (120, 6, 1), (192, 192, 3)] {
        let mut cluster = Cluster::new(2, site_count, ClusterSettings { peers_per_shard: 2, ..Default::default() });
        (0..3).for_each(|host| cluster.add_node(host));
        cluster.wait_until_settled();
        (3..node_count).for_each(|node| cluster.add_node(node % host_count));
        let duration = cluster.wait_until_settled();
        assert_eq!(cluster.directory.shard_count(), node_count / 2);
        let max_replica_count = (0..node_count).map(|node| count_replicas(&cluster, node)).max().unwrap();
        let count_primaries = |node| {
            cluster.iter_assignments().filter(|record| Some(record.primary) == cluster.get_endpoint(node)).count()
        };
        let max_primary_count = (0..node_count).map(count_primaries).max().unwrap();
        println!(
            "{node_count} nodes: {duration:?}, at most {max_replica_count} replicas, {max_primary_count} primaries"
        );
        assert!(max_replica_count <= 4 && max_primary_count <= 2);
        for assignment in cluster.iter_assignments() {
            let records = assignment.target.iter().filter_map(|target| cluster.directory.get_peer(target.index));
            assert_eq!(records.map(|record| record.host).collect::<BTreeSet<_>>().len(), 5);
        }
        let version = cluster.directory.version();
        cluster.run_for(Duration::from_secs(10));
        assert_eq!(cluster.directory.version(), version, "rebalancing did not end");
    }
}

#[test]
fn halves_of_a_shard_with_a_short_target_are_completed_when_hosts_join() {
    let mut cluster = Cluster::new(2, 1, ClusterSettings { peers_per_shard: 2, ..Default::default() });
    (0..16).for_each(|node| cluster.add_node(node % 2));
    cluster.wait_until_settled();
    // An activation would also cause a repair.
    (0..16).for_each(|node| cluster.get_process(node).is_shard_role_stuck = true);
    (0..2).for_each(|host| cluster.add_node(host));
    cluster.wait_until(|cluster| cluster.directory.shard_count() == 9);
    cluster.add_node(2);
    cluster.run_for(Duration::from_secs(30));
    assert!(cluster.iter_assignments().all(|assignment| assignment.target.len() == 3));
}

#[test]
fn hosts_that_start_one_after_another_get_equal_shares() {
    const HOST_COUNT: usize = 24;
    const PEERS_PER_HOST: usize = 40;
    let mut cluster = Cluster::new(9, 3, ClusterSettings { peers_per_shard: 8, ..Default::default() });
    // The founder's site starts first.
    for host in (0..3).flat_map(|site| (site..HOST_COUNT).step_by(3)) {
        (0..PEERS_PER_HOST).for_each(|_| cluster.add_node(host));
        cluster.run_for(Duration::from_millis(300));
    }
    let duration = cluster.wait_until_settled();
    let hosts: BTreeMap<_, _> = (0..cluster.nodes.len())
        .map(|node| (cluster.get_endpoint(node).unwrap().index, cluster.nodes[node].host))
        .collect();
    let (mut primary_counts, mut replica_counts) = ([0; HOST_COUNT], [0; HOST_COUNT]);
    for assignment in cluster.iter_assignments() {
        primary_counts[hosts[&assignment.primary.index]] += 1;
        assignment.target.iter().for_each(|target| replica_counts[hosts[&target.index]] += 1);
        let controllers = cluster.directory.controllers();
        assert!(assignment.target.iter().all(|target| !controllers.contains(&target.index)), "{assignment:?}");
    }
    // The controllers' leader counts as a primary.
    primary_counts[cluster.nodes[cluster.find_leader().unwrap()].host] += 1;
    println!("{duration:?}: primaries {primary_counts:?}, replicas {replica_counts:?}");
    for (host, count) in primary_counts.iter().enumerate() {
        assert!([7..=8, 7..=8, 0..=0][host % 3].contains(count), "{primary_counts:?}");
    }
    // The layouts give the three sites their replicas in the ratio 2 : 2 : 1.
    for (host, count) in replica_counts.into_iter().enumerate() {
        assert!([30_u32, 30, 15][host % 3].abs_diff(count) <= 2, "{replica_counts:?}");
    }
    let controller_hosts: BTreeSet<_> = cluster.directory.controllers().iter().map(|index| hosts[index]).collect();
    assert_eq!(controller_hosts.len(), 7);
}

#[test]
fn three_sites_get_two_replicas_at_home_and_two_in_the_nearest() {
    let mut cluster = Cluster::start_settled(3, 60, 3);
    cluster.run_for(Duration::from_secs(10));
    for assignment in cluster.iter_assignments() {
        let get_site =
            |endpoint| cluster.nodes[cluster.find_nodes(|process| process.endpoint == Some(endpoint))[0]].site;
        let counts = [0, 1, 2].map(|site| assignment.target.iter().filter(|&&target| get_site(target) == site).count());
        assert_eq!(counts, [2, 2, 1]);
        assert_ne!(get_site(assignment.primary), 2, "the remote site has a primary");
    }
}

#[test]
fn uneven_sites_hold_at_most_two_replicas_of_a_shard() {
    for host_counts in [[3, 2, 1], [5, 2, 1]] {
        let mut cluster = Cluster::new(1, 3, ClusterSettings::default());
        for (site, host_count) in host_counts.into_iter().enumerate() {
            (0..host_count).for_each(|ordinal| cluster.add_node(site + 3 * ordinal));
            cluster.run_for(Duration::from_secs(5));
        }
        cluster.wait_until_settled();
        for assignment in cluster.iter_assignments() {
            let mut counts = [0; 3];
            for member in assignment.get_members() {
                counts[usize::from(cluster.directory.get_peer(member.index).unwrap().site.0)] += 1;
            }
            assert_eq!(counts, [2, 2, 1], "{host_counts:?}");
        }
    }
}

#[test]
fn restarts_in_the_order_of_age_hit_each_role_only_a_few_times() {
    const NODE_COUNT: usize = 300;
    let mut cluster = Cluster::new(3, 1, ClusterSettings { initial_shard_count: 2, ..Default::default() });
    (0..NODE_COUNT).for_each(|node| cluster.add_node(node % 10));
    cluster.wait_until_settled();
    let (mut nodes, mut voter_count, mut replica_count) = (Vec::from_iter(0..NODE_COUNT), 0, 0);
    nodes.sort_by_key(|&node| cluster.get_endpoint(node).map(|endpoint| (endpoint.incarnation, endpoint.index)));
    for node in nodes {
        let index = cluster.get_endpoint(node).unwrap().index;
        voter_count += usize::from(cluster.directory.controllers().contains(&index));
        replica_count += count_replicas(&cluster, node);
        cluster.drain_node(node);
        cluster.wait_until(|cluster| !cluster.directory.controllers().contains(&index));
        cluster.run_for(Duration::from_millis(200));
        cluster.kill_node(node);
        cluster.start_node(node);
        cluster.wait_until_settled();
    }
    assert!(voter_count <= 3 * 7 && replica_count <= 3 * 10, "{voter_count} voters and {replica_count} replicas");
}

#[test]
fn an_activation_is_a_compare_and_swap() {
    let mut cluster = Cluster::start_settled(4, 5, 1);
    let (assignment, primary) = get_first_shard(&cluster);
    let Assignment { shard, epoch, activation_count, .. } = assignment;
    let other = (primary + 1) % 5;
    for (node, epoch, activation_count) in [
        (other, epoch, activation_count),
        (primary, epoch - 1, activation_count),
        (primary, epoch, activation_count - 1),
    ] {
        let configuration = assignment.active.clone().unwrap();
        let report = ShardReport::Activate { shard, epoch, activation_count, configuration };
        cluster.send_request(node, ToController::Shards(vec![report]));
    }
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.assignments[&shard], assignment);
    assert_eq!(cluster.get_process(other).assignments[&shard], assignment);
}

#[test]
fn a_primary_that_does_not_activate_is_rotated_unless_it_is_blocked() {
    let mut cluster = Cluster::start_settled(5, 5, 1);
    let (Assignment { shard, epoch, target, .. }, primary) = get_first_shard(&cluster);
    let successor = cluster.find_nodes(|process| process.endpoint == Some(target[1]))[0];
    cluster.get_process(successor).is_shard_role_stuck = true;
    cluster.send_request(
        primary,
        ToController::Shards(vec![ShardReport::Resign {
            shard,
            epoch,
            successor: Some(target[1]),
            is_requested: false,
        }]),
    );
    let epoch = cluster.assignments[&shard].get_epoch_after(&cluster.directory, epoch);
    for _ in 0..10 {
        cluster.run_for(Duration::from_secs(1));
        let report = ShardReport::Blocked { shard, epoch, missing_replicas: vec![target[2]], best_holder: None };
        cluster.send_request(successor, ToController::Shards(vec![report]));
    }
    assert_eq!(cluster.assignments[&shard].primary, target[1]);
    let awaited_peer = cluster.directory.get_peer(target[2].index).unwrap().peer_id;
    assert_eq!(cluster.query_status().unwrap().unavailable_shards[0].awaited_peers, [awaited_peer]);
    cluster.wait_until(|cluster| cluster.assignments[&shard].primary != target[1]);
}

#[test]
fn a_forced_recovery_needs_the_blocked_epoch_and_an_intact_log() {
    let mut cluster = Cluster::start_settled(5, 5, 1);
    let (Assignment { shard, epoch, target, .. }, primary) = get_first_shard(&cluster);
    let peer_id = listcast_wire::PeerId([200; 16]);
    cluster.send_request(primary, ToController::Command { token: 9, command: OperatorCommand::Revoke { peer_id } });
    cluster.wait_until(|cluster| cluster.directory.is_revoked(&peer_id));
    let version = cluster.directory.version();
    let reports = Vec::from_iter(
        cluster.directory.iter_shards().map(|(shard, _)| ShardReport::Decommissioned { shard, version }),
    );
    cluster.send_request(primary, ToController::Shards(reports));
    cluster.wait_until(|cluster| cluster.directory.iter_decommissioned_after(0).len() == 0);
    let [successor, holder] =
        [1, 2].map(|index| cluster.find_nodes(|process| process.endpoint == Some(target[index]))[0]);
    cluster.get_process(successor).is_shard_role_stuck = true;
    cluster.get_process(holder).is_shard_role_stuck = true;
    let mut send_request = |node, request| {
        cluster.send_request(node, request);
        cluster.run_for(Duration::from_millis(200));
        cluster.assignments[&shard].clone()
    };
    let report = ShardReport::Resign { shard, epoch, successor: Some(target[1]), is_requested: false };
    let blocked = send_request(primary, ToController::Shards(vec![report]));
    let epoch = blocked.epoch;
    let create_report = |best_holder| {
        let missing_replicas = vec![target[0], target[1], target[4]];
        ToController::Shards(vec![ShardReport::Blocked { shard, epoch, missing_replicas, best_holder }])
    };
    let create_command = |token| ToController::Command {
        token,
        command: OperatorCommand::RecoverShard { shard, epoch, wall_time: Duration::ZERO },
    };
    assert_eq!(send_request(primary, create_command(1)), blocked);
    send_request(successor, create_report(None));
    assert_eq!(send_request(primary, create_command(2)), blocked);
    send_request(successor, create_report(Some(target[2])));
    assert_eq!(
        send_request(
            primary,
            ToController::Command {
                token: 0,
                command: OperatorCommand::RecoverShard { shard, epoch: epoch - 1, wall_time: Duration::ZERO }
            }
        ),
        blocked
    );

    let recovered = send_request(primary, create_command(3));
    assert_eq!(send_request(primary, create_command(4)), recovered);
    assert!(recovered.epoch > epoch && listcast_directory::is_loss_between(epoch, recovered.epoch));
    assert_eq!(recovered.primary, target[2]);
    assert!(cluster.directory.get_loss_version() > 0, "the directory does not show the accepted loss");
    assert_eq!(cluster.directory.forgotten_removal_version(), version);
    let members = recovered.active.unwrap().members;
    assert!(members.len() == 2 && members.contains(&target[2]) && members.contains(&target[3]), "{members:?}");
}

#[test]
fn a_stalled_or_full_replica_is_replaced_only_if_there_is_a_substitute() {
    for node_count in [5, 7] {
        let mut cluster = Cluster::start_settled(6, node_count, 1);
        let (Assignment { shard, epoch, target, .. }, primary) = get_first_shard(&cluster);
        cluster.send_request(
            primary,
            ToController::Shards(vec![ShardReport::Stalled { shard, epoch, replica: target[4] }]),
        );
        let full_node = cluster.find_nodes(|process| process.endpoint == Some(target[3]))[0];
        cluster.get_process(full_node).is_storage_full = true;
        cluster.send_request(full_node, ToController::Alive { is_draining: false, is_storage_full: true });
        cluster.run_for(Duration::from_secs(2));
        let new_target = &cluster.assignments[&shard].target;
        assert_eq!(new_target.len(), 5);
        assert_eq!([3, 4].map(|position| new_target.contains(&target[position])), [node_count == 5; 2]);
    }
}

#[test]
fn peer_that_refuses_a_new_copy_keeps_its_other_replicas() {
    let mut cluster = Cluster::start_settled(6, 12, 1);
    let (Assignment { shard, epoch, target, .. }, primary) = get_first_shard(&cluster);
    let others =
        Vec::from_iter((0..12).filter_map(|node| cluster.get_endpoint(node)).filter(|next| !target.contains(next)));
    let list_other_replicas = |cluster: &Cluster| -> Vec<_> {
        let replicas = cluster.iter_assignments().flat_map(|next| next.target.iter().map(|&peer| (next.shard, peer)));
        replicas.filter(|(_, peer)| others.contains(peer)).collect()
    };
    let expected_replicas = list_other_replicas(&cluster);
    // The first report makes one of `others` the substitute, for which a later report then counts.
    let replicas = [target[4]].into_iter().chain(others.iter().copied());
    let reports = Vec::from_iter(replicas.map(|replica| ShardReport::Stalled { shard, epoch, replica }));
    while cluster.assignments[&shard].target == target {
        cluster.send_request(primary, ToController::Shards(reports.clone()));
        cluster.run_for(Duration::from_micros(100));
    }
    // The controllers repair every shard of a full peer.
    let full_node = cluster.find_nodes(|process| process.endpoint == Some(target[4]))[0];
    cluster.get_process(full_node).is_storage_full = true;
    cluster.send_request(full_node, ToController::Alive { is_draining: false, is_storage_full: true });
    cluster.run_for(Duration::from_secs(2));
    let replicas = list_other_replicas(&cluster);
    assert_eq!(expected_replicas.iter().find(|replica| !replicas.contains(replica)), None);
}

fn report_storage_full(cluster: &mut Cluster, peer: Endpoint) {
    let node = cluster.find_nodes(|process| process.endpoint == Some(peer))[0];
    cluster.get_process(node).is_storage_full = true;
    cluster.send_request(node, ToController::Alive { is_draining: false, is_storage_full: true });
    cluster.run_for(Duration::from_secs(1));
}

fn report_refusal(cluster: &mut Cluster, shard: ShardId, replica: Endpoint) {
    let Assignment { epoch, primary, .. } = cluster.assignments[&shard];
    let node = cluster.find_nodes(|process| process.endpoint == Some(primary))[0];
    cluster.send_request(node, ToController::Shards(vec![ShardReport::Stalled { shard, epoch, replica }]));
    cluster.run_for(Duration::from_secs(1));
}

/// Returns a cluster with a full peer in which no move ends, a receiver, and the shards that are moving to it.
fn start_endless_moves() -> (Cluster, Endpoint, Vec<ShardId>) {
    let mut cluster = Cluster::new(6, 1, ClusterSettings { initial_shard_count: 16, ..Default::default() });
    cluster.add_nodes(6);
    cluster.wait_until_settled();
    (0..6).for_each(|node| cluster.get_process(node).is_shard_role_stuck = true);
    let [full_peer, receiver] = [4, 5].map(|node| cluster.get_endpoint(node).unwrap());
    report_storage_full(&mut cluster, full_peer);
    let is_moving = |next: &&Assignment| next.target.contains(&receiver) && !next.get_members().contains(&receiver);
    let shards = cluster.iter_assignments().filter(is_moving).map(|next| next.shard).collect();
    (cluster, receiver, shards)
}

#[test]
fn refusal_of_one_copy_cancels_no_other_move_and_no_primary_role() {
    let (mut cluster, receiver, shards) = start_endless_moves();
    let count_roles = |cluster: &Cluster| cluster.iter_assignments().filter(|next| next.target[0] == receiver).count();
    let expected_count = count_roles(&cluster);
    report_refusal(&mut cluster, shards[0], receiver);
    // The controllers repair every shard of a full peer.
    let other_peer = cluster.get_endpoint(3).unwrap();
    report_storage_full(&mut cluster, other_peer);
    assert_eq!([0, 1].map(|index| cluster.assignments[&shards[index]].target.contains(&receiver)), [false, true]);
    assert!(expected_count > 0 && count_roles(&cluster) >= expected_count);
}

#[test]
fn peer_that_has_often_refused_a_copy_is_tried_again_soon_after_another_fills() {
    let (mut cluster, receiver, shards) = start_endless_moves();
    let is_moving = |cluster: &Cluster| cluster.assignments[&shards[0]].target.contains(&receiver);
    for _ in 0..3 {
        assert!(cluster.run_until(Duration::from_secs(90), is_moving));
        report_refusal(&mut cluster, shards[0], receiver);
    }
    let other_peer = cluster.get_endpoint(3).unwrap();
    report_storage_full(&mut cluster, other_peer);
    assert!(cluster.run_until(Duration::from_secs(40), is_moving));
}

#[test]
fn peer_with_a_running_penalty_is_added_below_the_replica_floor() {
    let settings = listcast_directory::ClusterSettings { replica_count: 3, write_quorum: 3, ..Default::default() };
    let mut cluster = Cluster::new(6, 1, settings);
    cluster.add_nodes(4);
    cluster.wait_until_settled();
    let (Assignment { shard, epoch, target, .. }, primary) = get_first_shard(&cluster);
    cluster
        .send_request(primary, ToController::Shards(vec![ShardReport::Stalled { shard, epoch, replica: target[2] }]));
    cluster.run_for(Duration::from_secs(5));
    assert!(!cluster.assignments[&shard].is_holder(target[2].index));
    cluster.kill_node(cluster.find_nodes(|process| process.endpoint == Some(target[1]))[0]);
    cluster.run_for(Duration::from_secs(15));
    assert!(cluster.assignments[&shard].target.contains(&target[2]), "{:?}", cluster.assignments[&shard]);
}

/// Returns the number of primaries and of backups on each host.
fn count_host_roles(cluster: &Cluster) -> BTreeMap<usize, (usize, usize)> {
    let hosts: BTreeMap<_, _> = (0..cluster.nodes.len())
        .filter_map(|node| Some((cluster.get_endpoint(node)?.index, cluster.nodes[node].host)))
        .collect();
    let mut counts: BTreeMap<_, _> = hosts.values().map(|&host| (host, (0, 0))).collect();
    for assignment in cluster.iter_assignments() {
        for member in assignment.get_members() {
            let (primary_count, backup_count) = counts.get_mut(&hosts[&member.index]).unwrap();
            *if *member == assignment.primary { primary_count } else { backup_count } += 1;
        }
    }
    counts
}

#[test]
fn a_slow_host_loses_its_roles_unless_another_was_about_as_slow() {
    let mut cluster = Cluster::new(3, 1, ClusterSettings::default());
    (0..400).for_each(|node| cluster.add_node(node % 20));
    cluster.wait_until_settled();
    for (latency_millis, is_move_expected) in [(200, true), (150, false), (300, false), (500, true)] {
        let (Assignment { shard, epoch, primary: replica, .. }, primary) = get_first_shard(&cluster);
        let report = ShardReport::Slow { shard, epoch, replica, latency: Duration::from_millis(latency_millis) };
        cluster.send_request(primary, ToController::Shards(vec![report]));
        cluster.run_for(Duration::from_secs(2));
        let counts = count_host_roles(&cluster)[&cluster.nodes[primary].host];
        assert_eq!(counts == (0, 0), is_move_expected, "{latency_millis} ms");
    }
}

#[test]
fn very_slow_primary_is_replaced_without_its_resignation() {
    for (latency_millis, is_replacement_expected) in [(50, false), (150, true)] {
        let mut cluster = Cluster::start_settled(6, 7, 1);
        let (Assignment { shard, epoch, .. }, primary) = get_first_shard(&cluster);
        let latency = Duration::from_millis(latency_millis);
        for delay_millis in [0, 250] {
            cluster.run_for(Duration::from_millis(delay_millis));
            let report = ShardReport::SlowPrimary { shard, epoch, latency, may_be_own_load: false };
            cluster.send_request(primary, ToController::Shards(vec![report]));
        }
        cluster.nodes[primary].pause_deadline = cluster.now + Duration::from_millis(200);
        cluster.run_for(Duration::from_millis(150));
        assert_eq!(cluster.assignments[&shard].epoch > epoch, is_replacement_expected, "{latency:?}");
    }
}

#[test]
fn slow_host_regains_its_roles_only_ten_minutes_after_the_next_leader_has_started() {
    let mut cluster = Cluster::new(3, 1, ClusterSettings { initial_shard_count: 16, ..Default::default() });
    (0..24).for_each(|node| cluster.add_node(node % 12));
    cluster.wait_until_settled();
    let (Assignment { shard, epoch, primary: replica, .. }, primary) = get_first_shard(&cluster);
    let report = ShardReport::Slow { shard, epoch, replica, latency: Duration::from_millis(200) };
    cluster.send_request(primary, ToController::Shards(vec![report]));
    let slow_host = cluster.nodes[primary].host;
    cluster.run_for(Duration::from_secs(60));
    cluster.kill_node(cluster.find_leader().unwrap());
    cluster.run_for(Duration::from_secs(590));
    assert_eq!(count_host_roles(&cluster)[&slow_host], (0, 0));
    cluster.run_for(Duration::from_secs(20));
    let (primary_count, backup_count) = count_host_roles(&cluster)[&slow_host];
    assert!(primary_count > 0 && backup_count > 0, "{primary_count} primaries and {backup_count} backups");
}

#[test]
fn host_with_two_verdicts_gets_no_roles_when_later_verdicts_fill_the_list_of_slow_hosts() {
    let mut cluster = Cluster::new(3, 1, ClusterSettings { initial_shard_count: 16, ..Default::default() });
    (0..24).for_each(|node| cluster.add_node(node % 12));
    cluster.wait_until_settled();
    let latency = Duration::from_millis(50);
    let (Assignment { shard, epoch, primary: replica, .. }, primary) = get_first_shard(&cluster);
    let slow_host = cluster.nodes[primary].host;
    for _ in 0..2 {
        let report = ShardReport::SlowPrimary { shard, epoch, latency, may_be_own_load: false };
        cluster.send_request(primary, ToController::Shards(vec![report]));
        cluster.run_for(Duration::from_millis(250));
    }
    let report_slow_replica = |cluster: &mut Cluster, replica: Option<Endpoint>| {
        let (assignment, primary) = get_first_shard(cluster);
        let Assignment { shard, epoch, .. } = assignment;
        let report = ShardReport::Slow { shard, epoch, replica: replica.unwrap_or(assignment.primary), latency };
        cluster.send_request(primary, ToController::Shards(vec![report]));
        cluster.run_for(Duration::from_secs(60));
        cluster.nodes[primary].host
    };
    cluster.run_for(Duration::from_secs(2));
    report_slow_replica(&mut cluster, Some(replica));
    let leader = cluster.find_leader().unwrap();
    cluster.kill_node(leader);
    cluster.run_for(Duration::from_secs(30));

    // Two of 12 hosts are avoided at a time.
    let later_hosts = [(); 2].map(|()| report_slow_replica(&mut cluster, None));
    let counts = count_host_roles(&cluster);
    let has_roles = [slow_host, later_hosts[0], later_hosts[1]].map(|host| counts[&host] != (0, 0));
    assert_eq!(has_roles, [false, true, false], "{counts:?}");
}

#[test]
fn resignation_for_an_earlier_target_marks_no_host_as_slow() {
    let mut cluster = Cluster::start_settled(6, 7, 1);
    let (Assignment { shard, epoch, target, .. }, primary) = get_first_shard(&cluster);
    let report = ShardReport::Resign { shard, epoch, successor: Some(target[1]), is_requested: true };
    cluster.send_request(primary, ToController::Shards(vec![report]));
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.assignments[&shard].target, target);
}

#[test]
fn disks_that_stall_on_many_hosts_move_the_replicas_of_only_one() {
    let mut cluster = Cluster::new(3, 1, ClusterSettings::default());
    (0..400).for_each(|node| cluster.add_node(node % 20));
    cluster.wait_until_settled();
    for Assignment { shard, epoch, primary, target, .. } in cluster.iter_assignments().cloned().collect::<Vec<_>>() {
        let node = cluster.find_nodes(|process| process.endpoint == Some(primary))[0];
        let report = ShardReport::Resign { shard, epoch, successor: Some(target[1]), is_requested: false };
        cluster.send_request(node, ToController::Shards(vec![report]));
    }
    cluster.run_for(Duration::from_secs(5));
    let counts = count_host_roles(&cluster);
    // The first host has the controllers' leader.
    assert_eq!(counts.values().skip(1).filter(|counts| **counts == (0, 0)).count(), 1, "{counts:?}");
}

#[test]
fn hosts_that_grow_together_get_one_primary_at_most_and_few_failovers_cause_a_move() {
    const HOST_COUNT: usize = 50;
    let mut cluster = Cluster::new(3, 1, ClusterSettings { peers_per_shard: 50, ..Default::default() });
    for _ in 0..30 {
        (0..HOST_COUNT).for_each(|host| cluster.add_node(host));
        cluster.run_for(Duration::from_millis(400));
    }
    cluster.wait_until_settled();
    assert_eq!(cluster.directory.shard_count(), 30);
    let counts = count_host_roles(&cluster);
    assert!(counts.values().all(|counts| matches!(counts, (1, 0..=2) | (0, 0..=5))), "{counts:?}");
    // The high half of an epoch counts the appointments.
    let sum_epochs = |cluster: &Cluster| cluster.iter_assignments().map(|next| next.epoch >> 32).sum::<u64>();
    let initial_sum = sum_epochs(&cluster);
    for ordinal in 0..10 {
        let primary = cluster.iter_assignments().nth(ordinal).unwrap().primary;
        cluster.kill_node(cluster.find_nodes(|process| process.endpoint == Some(primary))[0]);
        cluster.wait_until_settled();
    }
    assert!((10..=12).contains(&(sum_epochs(&cluster) - initial_sum)));
}

#[test]
fn large_hosts_get_one_shard_each() {
    let mut cluster = Cluster::new(3, 1, ClusterSettings { initial_shard_count: 1, ..Default::default() });
    (0..1500).for_each(|node| cluster.add_node(node % 6));
    cluster.run_for(Duration::from_secs(5));
    assert_eq!((cluster.directory.live_peer_count(), cluster.directory.shard_count()), (1500, 6));
}

#[test]
fn balancing_waits_until_a_mass_failure_is_over() {
    let mut cluster = Cluster::new(3, 1, ClusterSettings::default());
    (0..1000).for_each(|node| cluster.add_node(node % 10));
    cluster.wait_until_settled();
    (900..1000).for_each(|node| cluster.kill_node(node));
    cluster.wait_until(|cluster| cluster.directory.live_peer_count() == 900);
    (0..90).for_each(|_| cluster.add_node(10));
    for is_move_expected in [false, true] {
        cluster.run_for(Duration::from_secs(4));
        assert_eq!(count_host_roles(&cluster)[&10] != (0, 0), is_move_expected);
    }
}

#[test]
fn an_oversized_shard_is_replaced_by_its_halves() {
    let mut cluster = Cluster::start_settled(7, 5, 1);
    let (parent, primary) = get_first_shard(&cluster);
    let report = ShardReport::Oversized { shard: parent.shard, epoch: parent.epoch };
    cluster.send_request(primary, ToController::Shards(vec![report.clone(), report]));
    cluster.wait_until_settled();
    assert_eq!(cluster.directory.shard_count(), 9);
    for child in parent.shard.get_children().unwrap() {
        assert!(
            cluster.assignments[&child].epoch > parent.epoch && cluster.assignments[&child].revision > parent.revision
        );
    }
}

/// Run with `cargo test --release -p listcast-controller -- --ignored --nocapture`.
#[test]
#[ignore = "takes a minute"]
fn a_fleet_of_150_000_peers_starts_cold() {
    let mut cluster = Cluster::start_settled(8, 3, 3);
    (3..150_000).for_each(|node| cluster.add_node(node % 999));
    println!("admitted after {:?}", cluster.wait_until(|cluster| cluster.directory.live_peer_count() == 150_000));
    println!("settled after another {:?}", cluster.wait_until_settled());
    let leader = cluster.find_leader().unwrap();
    println!("{:?}", cluster.get_process(leader).controller.statistics());
    assert_eq!(cluster.directory.shard_count(), 65_536);
}
