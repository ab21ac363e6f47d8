//! A founder whose disk shows it as the only voter.

use crate::harness::{CLUSTER_ID, Cluster, get_address};
use crate::raft_monitor::MemberChange;
use listcast_controller::{Controller, ControllerOptions, ControllerOutput};
use listcast_directory::ClusterSettings;
use listcast_directory::control::{AdmissionRequest, FromController, Refusal, ToController};
use listcast_storage::{CrashOutcome, DiskImage, MemoryStorage};
use std::time::Duration;

#[test]
fn a_founder_restored_to_its_initial_state_starts_no_second_cluster() {
    for (node_count, is_whole_restart) in [(2, false), (2, true), (3, false), (3, true), (10, false), (10, true)] {
        let mut cluster = Cluster::start_settled(5, node_count, 1);
        let restarted_nodes = 0..if is_whole_restart { node_count } else { 1 };
        restarted_nodes.clone().for_each(|node| cluster.kill_node(node));
        cluster.run_for(Duration::from_secs(5));
        cluster.nodes[0].image = cluster.create_initial_image();
        restarted_nodes.for_each(|node| cluster.start_node(node));
        cluster.wait_until_settled();
    }
}

/// Runs until the founder has a learner, which it has not promoted yet.
fn wait_for_learner(cluster: &mut Cluster) {
    let has_learner = |cluster: &Cluster| cluster.find_nodes(|process| process.controller.is_controller()).len() >= 2;
    assert!(cluster.run_until(Duration::from_secs(5), has_learner), "no learner was enrolled");
}

/// Returns a cluster whose founder has restarted in a partition of its own, with an old log that names only a learner.
fn start_with_isolated_old_founder(outcome: CrashOutcome) -> Cluster {
    let mut cluster = Cluster::new(5, 1, ClusterSettings::default());
    cluster.add_nodes(3);
    wait_for_learner(&mut cluster);
    let image = cluster.get_process(0).disk.capture_image(outcome);
    cluster.wait_until_settled();
    cluster.kill_node(0);
    (cluster.nodes[0].image, cluster.nodes[0].partition) = (image, 1);
    cluster.start_node(0);
    cluster
}

#[test]
fn isolated_founder_from_before_the_final_id_rejoins_however_often_it_has_led_alone() {
    for outcome in [CrashOutcome::KEEP_ALL, CrashOutcome::default()] {
        let mut cluster = start_with_isolated_old_founder(outcome);
        // Its generation number ends up higher than the cluster's.
        for _ in 0..3 {
            cluster.wait_until(|cluster| cluster.is_provisional_fork(0));
            (0..3).for_each(|node| cluster.kill_node(node));
            cluster.start_node(0);
        }
        cluster.wait_until(|cluster| cluster.is_provisional_fork(0));
        cluster.nodes[0].partition = 0;
        (1..3).for_each(|node| cluster.start_node(node));
        cluster.wait_until_settled();
    }
}

#[test]
fn restart_at_any_point_of_adding_the_second_voter_needs_no_operator() {
    for step in 0..120 {
        let mut cluster = Cluster::new(step, 1, ClusterSettings::default());
        cluster.add_nodes(2 + step as usize % 2);
        wait_for_learner(&mut cluster);
        cluster.nodes[0].extra_sync_time = Duration::from_millis(step % 3 * 2);
        cluster.run_for(Duration::from_micros(step * 200));
        (0..cluster.nodes.len()).for_each(|node| cluster.kill_node(node));
        for node in 0..cluster.nodes.len() {
            cluster.start_node(node);
            cluster.run_for(Duration::from_secs(step / 2 % 2 * 3));
        }
        cluster.wait_until_settled();
    }
}

#[test]
fn recovery_marks_only_a_forming_cluster_as_unproven() {
    let restart_unproven = |cluster: &mut Cluster| {
        (0..3).for_each(|node| cluster.kill_node(node));
        for node in 0..3 {
            cluster.start_node(node);
            cluster.get_process(node).controller.may_be_early_image = true;
        }
        cluster.wait_until_settled();
    };
    let mut cluster = Cluster::new(1, 1, ClusterSettings::default());
    cluster.add_nodes(3);
    (1..3).for_each(|node| cluster.get_process(node).controller.may_be_early_image = true);
    cluster.wait_until_settled();
    restart_unproven(&mut cluster);
    assert!(!cluster.directory.is_founder_unproven());

    let mut cluster = Cluster::new(1, 1, ClusterSettings::default());
    cluster.add_nodes(3);
    wait_for_learner(&mut cluster);
    restart_unproven(&mut cluster);
    assert!(cluster.directory.is_founder_unproven());
}

/// Returns two nodes that were killed before the founder had promoted the other.
fn stop_founder_and_learner() -> Cluster {
    let mut cluster = Cluster::new(5, 1, ClusterSettings::default());
    cluster.add_nodes(2);
    wait_for_learner(&mut cluster);
    let image = cluster.get_process(0).disk.capture_image(CrashOutcome::KEEP_ALL);
    (0..2).for_each(|node| cluster.kill_node(node));
    cluster.nodes[0].image = image;
    cluster
}

#[test]
fn sole_voter_leads_after_its_learner_returns_on_a_new_address() {
    let mut cluster = stop_founder_and_learner();
    cluster.nodes[1].address = get_address(100);
    cluster.nodes[1].image = DiskImage::default();
    (0..2).for_each(|node| cluster.start_node(node));
    cluster.wait_until_settled();
}

#[test]
fn sole_voter_whose_learner_is_lost_leads() {
    let mut cluster = stop_founder_and_learner();
    cluster.start_node(0);
    cluster.wait_until(|cluster| cluster.get_process(0).controller.is_leader());
}

/// Restarts the founder on `image` and every other node on an empty disk, and asserts that none becomes the leader.
#[track_caller]
fn assert_no_leader_with_erased_peers(cluster: &mut Cluster, image: DiskImage) {
    for node in 0..cluster.nodes.len() {
        cluster.kill_node(node);
        (cluster.nodes[node].image, cluster.nodes[node].has_joined) = (DiskImage::default(), false);
    }
    (cluster.nodes[0].image, cluster.nodes[0].has_joined) = (image, true);
    (0..cluster.nodes.len()).for_each(|node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(cluster.find_nodes(|process| process.controller.statistics().leadership_count > 0), [0_usize; 0]);
}

#[test]
fn founder_whose_old_log_ends_with_a_promotion_does_not_lead_erased_peers() {
    let mut cluster = Cluster::new(5, 1, ClusterSettings::default());
    cluster.add_nodes(2);
    let is_promotion = |change: &MemberChange| *change == MemberChange::Promotion;
    assert!(
        cluster.run_until(Duration::from_secs(5), |cluster| cluster.monitor.member_changes.values().any(is_promotion))
    );
    let image = cluster.get_process(0).disk.capture_image(CrashOutcome::KEEP_ALL);
    cluster.wait_until_settled();
    assert_no_leader_with_erased_peers(&mut cluster, image);
}

/// The test drives the old founder by hand, because the harness would report its own entries as a fork.
#[test]
fn old_founder_that_leads_admits_no_intact_storage_peer_and_learns_of_its_rollback_from_it() {
    let mut cluster = Cluster::start_settled(5, 10, 1);
    let node = cluster.find_nodes(|process| !process.controller.is_controller())[0];
    let (mut now, directory, founder_sender) = (cluster.now, cluster.directory.clone(), cluster.get_process(0).sender);
    let options = ControllerOptions {
        peer_id: founder_sender.peer_id,
        exchange_key: founder_sender.exchange_key,
        address: founder_sender.address,
        seeds: Vec::new(),
        expected_cluster_id: Some(CLUSTER_ID),
        successor_id: None,
        random_seed: 0,
    };
    let storage = MemoryStorage::open_automatic(cluster.create_initial_image());
    let mut founder = Controller::open(now, options, Box::new(storage)).unwrap();
    let mut flush_founder = |founder: &mut Controller| {
        now = now + Duration::from_secs(3);
        founder.flush(now);
        (now, Vec::from_iter(std::iter::from_fn(|| founder.poll_output())))
    };
    let (now, _) = flush_founder(&mut founder);
    assert!(founder.is_leader());

    let process = cluster.get_process(node);
    let admission = AdmissionRequest { expected_cluster_id: Some(CLUSTER_ID), ..process.admission.clone() };
    founder.handle_request(now, None, process.sender, ToController::Admit(admission.clone()));
    let (now, outputs) = flush_founder(&mut founder);
    let refusal = FromController::Refused(process.sender.peer_id, Refusal::Diverged);
    assert!(matches!(&outputs[..], [ControllerOutput::ToPeer { message, .. }] if *message == refusal), "{outputs:?}");

    let admission = AdmissionRequest { position: directory.get_position(), ..admission };
    founder.handle_request(now, None, process.sender, ToController::Admit(admission));
    flush_founder(&mut founder);
    assert!(founder.has_forked() && !founder.is_leader());
}
