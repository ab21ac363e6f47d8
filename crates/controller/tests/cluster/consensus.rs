//! The Raft group under crashes, partitions and disk faults.

use crate::harness::{CLUSTER_ID, Cluster, get_address, get_peer_id};
use crate::operator::get_tolerated_empty_count;
use listcast_controller::{Controller, ControllerOptions, ControllerOutput};
use listcast_directory::control::{OperatorCommand, Sender, ToController};
use listcast_directory::{ClusterSettings, PeerState};
use listcast_storage::{CrashOutcome, DiskImage, MemoryStorage, Storage};
use rand::RngExt;
use std::collections::BTreeSet;
use std::time::Duration;

fn count_leaderships(cluster: &Cluster) -> u64 {
    let processes = cluster.nodes.iter().filter_map(|node| node.process.as_ref());
    processes.map(|process| process.controller.statistics().leadership_count).sum()
}

/// Waits until the cluster has settled. Returns whether that needed an operator, which only a log that is lost from a
/// group of 2 or 3 may.
fn settle_after_disk_fault(cluster: &mut Cluster, has_lost_log: bool) -> bool {
    let mut needs_operator = has_lost_log && get_tolerated_empty_count(cluster.monitor.min_voter_count) == 0;
    if needs_operator {
        cluster.run_for(Duration::from_secs(20));
        needs_operator = cluster.query_outage().is_some();
    }
    if needs_operator {
        cluster.recover_controllers(false);
    }
    cluster.wait_until_settled();
    needs_operator
}

#[test]
fn a_peer_that_is_no_controller_has_no_timer_and_writes_nothing() {
    let mut cluster = Cluster::start_settled(1, 12, 1);
    let nodes = cluster.find_nodes(|process| !process.controller.is_controller());
    assert_eq!(nodes.len(), 5);
    for node in nodes {
        let process = cluster.get_process(node);
        assert_eq!(process.controller.poll_timeout(), None);
        assert_eq!(process.disk.capture_image(CrashOutcome::KEEP_ALL).byte_count(), 0);
    }
}

#[test]
fn voters_spread_over_sites_and_keep_their_leader_with_slow_disks_and_loss() {
    let mut cluster = Cluster::start_settled(2, 30, 3);
    let voters = cluster.find_nodes(|process| process.controller.is_controller());
    for site in 0..3 {
        assert!((2..=3).contains(&voters.iter().filter(|&&node| cluster.nodes[node].site == site).count()));
    }
    (cluster.sync_time, cluster.loss_rate) = (Duration::from_millis(400), 0.02);
    cluster.add_nodes(10);
    cluster.run_for(Duration::from_secs(60));
    assert_eq!(count_leaderships(&cluster), 1);
}

#[test]
fn shards_of_a_killed_leader_are_activated_within_a_second() {
    for seed in 0..20 {
        let mut cluster = Cluster::start_settled(seed, 3 + seed as usize % 8, 1);
        let leader = cluster.find_leader().unwrap();
        cluster.kill_node(leader);
        let duration = cluster.wait_until(|cluster| {
            let is_served = |(shard, _)| cluster.directory.get_primary(shard).is_some();
            !cluster.get_state(leader).is_some_and(|state| state != listcast_directory::PeerState::Down)
                && cluster.directory.iter_shards().all(is_served)
        });
        println!("seed {seed}: healed in {duration:?}");
        assert!(duration < Duration::from_secs(1), "seed {seed}: {duration:?} of simulated time");
    }
}

#[test]
fn a_whole_cluster_restarts_with_one_old_or_empty_disk() {
    for (node_count, seed) in (2..=9).flat_map(|node_count| (0..6).map(move |seed| (node_count, seed))) {
        let mut cluster = Cluster::start_settled(seed, node_count, 1);
        let target = seed as usize / 2 % node_count;
        let old_image = cluster.get_process(target).disk.capture_image(CrashOutcome::default());
        cluster.kill_node(node_count - 1);
        cluster.start_node(node_count - 1);
        cluster.wait_until_settled();
        (0..node_count).for_each(|node| cluster.kill_node(node));
        cluster.nodes[target].image = if seed % 2 == 0 { old_image } else { DiskImage::default() };
        (0..node_count).for_each(|node| cluster.start_node(node));
        let is_refusal_expected = node_count <= 3 && seed % 2 == 1;
        let needed_operator = settle_after_disk_fault(&mut cluster, seed % 2 == 1);
        assert_eq!(needed_operator, is_refusal_expected, "{node_count} nodes, seed {seed}");
    }
}

#[test]
fn a_stale_log_a_rollback_and_an_empty_disk_elect_no_leader() {
    let mut cluster = Cluster::start_settled(2, 3, 1);
    let old_image = cluster.get_process(1).disk.capture_image(CrashOutcome::default());
    cluster.kill_node(0);
    // Only the other two disks hold the entry that marks node 0 down.
    cluster.wait_until(|cluster| cluster.get_state(0) == Some(PeerState::Down));
    (1..3).for_each(|node| cluster.kill_node(node));
    (cluster.nodes[1].image, cluster.nodes[2].image) = (old_image, DiskImage::default());
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(count_leaderships(&cluster), 0);
}

#[test]
fn a_bare_majority_of_restarted_voters_elects_no_leader() {
    let mut cluster = Cluster::start_settled(3, 5, 1);
    (0..5).for_each(|node| cluster.kill_node(node));
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(count_leaderships(&cluster), 0);
    cluster.start_node(3);
    cluster.wait_until_settled();
}

#[test]
fn controllers_find_each_other_on_new_addresses_through_a_seed() {
    let mut cluster = Cluster::start_settled(4, 9, 1);
    let voters = cluster.find_nodes(|process| process.controller.is_controller());
    cluster.seeds = (0..9).filter(|node| !voters.contains(node)).take(1).collect();
    (0..9).for_each(|node| cluster.kill_node(node));
    voters.iter().for_each(|&node| cluster.nodes[node].address = get_address(1000 + node));
    (0..9).for_each(|node| cluster.start_node(node));
    cluster.wait_until_settled();
}

#[test]
fn every_original_peer_can_be_replaced() {
    for (node_count, is_orderly) in [(2, true), (3, true), (3, false), (9, true), (9, false)] {
        let mut cluster = Cluster::start_settled(6, node_count, 1);
        for node in 0..node_count {
            cluster.add_nodes(1);
            cluster.wait_until_settled();
            let is_member = |cluster: &mut Cluster| {
                cluster.wait_until(|cluster| cluster.query_status().is_some());
                cluster
                    .status
                    .iter()
                    .flat_map(|status| &status.controllers)
                    .any(|member| member.peer_id == get_peer_id(node))
            };
            if is_orderly {
                cluster.drain_node(node);
                cluster.wait_until(|cluster| cluster.get_process(node).controller.is_drained());
                assert!(!cluster.get_process(node).controller.is_leader());
                assert_eq!(is_member(&mut cluster), node_count < 5);
            }
            cluster.kill_node(node);
            cluster.wait_until_settled();
            let command = OperatorCommand::Decommission { peer_id: get_peer_id(node) };
            cluster.send_request(node + 1, ToController::Command { token: 0, command });
            cluster.wait_until(|cluster| !is_member(cluster));
        }
    }
}

#[test]
fn a_cluster_on_one_host_restarts_from_a_checkpoint() {
    let mut cluster =
        Cluster::new(7, 1, ClusterSettings { replica_count: 1, initial_shard_count: 8192, ..Default::default() });
    (0..4).for_each(|_| cluster.add_node(0));
    cluster.wait_until_settled();
    assert_eq!(cluster.find_nodes(|process| process.controller.is_controller()).len(), 3);
    (0..4).for_each(|node| cluster.kill_node(node));
    (0..4).for_each(|node| cluster.start_node(node));
    cluster.wait_until_settled();
}

/// Applies random faults, with one disk fault at most between two settled states.
fn run_random_faults(seed: u64) -> Cluster {
    let node_count = 2 + seed as usize % 10;
    let mut cluster = Cluster::start_settled(seed, node_count, 1 + seed as usize / 10 % 3);
    let mut backups: Vec<_> = (0..node_count).map(|_| vec![DiskImage::default()]).collect();
    for _ in 0..4 {
        cluster.loss_rate = [0.0, 0.02, 0.2][cluster.random.random_range(0..3)];
        cluster.sync_time = Duration::from_millis([1, 20, 200][cluster.random.random_range(0..3)]);
        let mut disk_fault_budget = BTreeSet::from([cluster.random.random_range(0..node_count)]);
        let mut has_lost_replica = false;
        for _ in 0..25 {
            let node = cluster.random.random_range(0..node_count);
            match cluster.random.random_range(0..8) {
                0 | 1 => cluster.kill_node(node),
                2 => cluster.nodes[node].partition = cluster.random.random_range(0..2),
                3 => {
                    cluster.nodes[node].pause_deadline =
                        cluster.now + Duration::from_millis(cluster.random.random_range(0..3000))
                }
                _ if cluster.nodes[node].process.is_none() => {
                    backups[node].push(cluster.nodes[node].image.clone());
                    let has_disk_fault = disk_fault_budget.remove(&node);
                    if has_disk_fault {
                        cluster.nodes[node].image =
                            backups[node][cluster.random.random_range(0..backups[node].len())].clone();
                    }
                    cluster.start_node(node);
                    if has_disk_fault {
                        has_lost_replica = !cluster.get_process(node).controller.is_controller();
                    }
                }
                _ => {}
            }
            let duration = Duration::from_millis(cluster.random.random_range(0..600));
            cluster.run_for(duration);
        }
        (cluster.loss_rate, cluster.sync_time) = (0.0, Duration::from_millis(2));
        for node in 0..node_count {
            cluster.nodes[node].partition = 0;
            if cluster.nodes[node].process.is_none() {
                cluster.start_node(node);
            }
        }
        cluster.run_for(Duration::from_secs(3));
        settle_after_disk_fault(&mut cluster, has_lost_replica);
    }
    cluster
}

/// `LISTCAST_CONTROLLER_SEEDS` sets the number of seeds, and `LISTCAST_CONTROLLER_FIRST_SEED` the first one.
#[test]
fn random_faults_neither_fork_nor_stop_the_directory() {
    let seed_count = std::env::var("LISTCAST_CONTROLLER_SEEDS").map_or(60, |count| count.parse().unwrap());
    let is_failed = |&seed: &u64| std::panic::catch_unwind(|| run_random_faults(seed)).is_err();
    let first_seed = std::env::var("LISTCAST_CONTROLLER_FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    let seeds = first_seed..first_seed + seed_count;
    assert_eq!(seeds.filter(is_failed).collect::<Vec<_>>(), [0_u64; 0], "these seeds failed");
}

#[test]
fn equal_seeds_give_equal_histories() {
    assert_eq!(run_random_faults(17).directory, run_random_faults(17).directory);
}

#[test]
#[should_panic = "unknown format: expected format version 2, got 3"]
fn data_of_a_newer_format_is_an_error_and_not_an_empty_disk() {
    let mut cluster = Cluster::start_settled(1, 2, 1);
    let mut storage = MemoryStorage::new();
    storage.append_record(&[3, 0]);
    storage.start_sync();
    cluster.kill_node(1);
    cluster.nodes[1].image = storage.get_disk().capture_image(CrashOutcome::KEEP_ALL);
    cluster.start_node(1);
}

#[test]
fn draining_voters_leave_the_election_to_one_that_stays() {
    for staying_node in 1..5 {
        let mut cluster = Cluster::start_settled(1, 5, 1);
        (1..5).filter(|&node| node != staying_node).for_each(|node| cluster.drain_node(node));
        cluster.run_for(Duration::from_millis(200));
        cluster.kill_node(0);
        cluster.run_for(Duration::from_secs(2));
        assert_eq!(cluster.find_nodes(|process| process.controller.is_leader()), [staying_node]);
        // The founder has led term 2.
        assert_eq!(cluster.monitor.leader_term.1, 3);
    }
}

/// Raft ignores a request to campaign that arrives with the commit of a change of the voters.
#[test]
fn draining_leader_repeats_its_request_to_campaign() {
    let mut cluster = Cluster::start_settled(1, 9, 1);
    let leader = cluster.find_leader().unwrap();
    cluster.drain_node(leader);
    let now = cluster.now;
    let controller = &mut cluster.get_process(leader).controller;
    controller.flush(now);
    assert!(std::iter::from_fn(|| controller.poll_output()).count() > 0, "the test drops the first request");
    assert!(cluster.run_until(Duration::from_millis(200), |cluster| cluster.find_leader() != Some(leader)));
}

/// A new leader reads every peer's record before it sends its next heartbeat, which takes that long on a busy host.
#[test]
fn leader_that_stalls_after_its_election_is_not_deposed() {
    for seed in 0..5 {
        let mut cluster = Cluster::start_settled(seed, 9, 1);
        let leader = cluster.find_leader().unwrap();
        cluster.kill_node(leader);
        let find_leaders = |cluster: &Cluster| cluster.find_nodes(|process| process.controller.is_leader());
        assert!(cluster.run_until(Duration::from_secs(2), |cluster| !find_leaders(cluster).is_empty()));
        let successor = find_leaders(&cluster)[0];
        cluster.nodes[successor].pause_deadline = cluster.now + Duration::from_millis(700);
        cluster.wait_until_settled();
        assert_eq!(count_leaderships(&cluster), 1, "seed {seed}");
    }
}

/// The test drives the copies by hand, because the harness has one process for each peer.
#[test]
fn started_copies_of_running_controllers_depose_no_leader() {
    let mut cluster = Cluster::start_settled(1, 3, 1);
    let mut copies = [0, 1, 2].map(|node| {
        let (peer_id, exchange_key, address) = (get_peer_id(node), [node as u8; 32], get_address(100 + node));
        let (seeds, expected_cluster_id, random_seed) = (Vec::new(), Some(CLUSTER_ID), node as u64);
        let options = ControllerOptions {
            peer_id,
            exchange_key,
            address,
            seeds,
            expected_cluster_id,
            successor_id: None,
            random_seed,
        };
        let storage =
            MemoryStorage::open_automatic(cluster.get_process(node).disk.capture_image(CrashOutcome::KEEP_ALL));
        let sender = Sender { peer_id, exchange_key, address, endpoint: None };
        (sender, Controller::open(cluster.now, options, Box::new(storage)).unwrap())
    });
    let leader = cluster.find_leader().unwrap();
    for _ in 0..100 {
        let now = cluster.now;
        for (sender, copy) in &mut copies {
            copy.flush(now);
            while let Some(ControllerOutput::ToController { address, message, .. }) = copy.poll_output() {
                let node = (0..3).find(|&node| get_address(node) == address).unwrap();
                cluster.get_process(node).controller.handle_consensus_message(now, None, *sender, message);
            }
        }
        cluster.run_for(Duration::from_millis(50));
        assert!(cluster.get_process(leader).controller.is_leader());
    }
    assert_eq!(cluster.monitor.fences.len(), 0);
}
