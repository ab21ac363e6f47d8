//! Starts that skip sequences, and starts that must not.

use std::ops::Range;

use listcast_group::{GapReason, Response, Sequence};
use listcast_sim::check::Violation;
use listcast_sim::history::{Action, CallResult, Observation, PeerNumber};
use listcast_sim::{Fault, RunConfiguration, Simulation};
use listcast_wire::ThresholdKind;

use crate::support::*;

fn save_sequence(simulation: &mut Simulation) -> Result<Sequence, Violation> {
    let send = simulation.create_send(SENDER, 100, false);
    let result = simulation.complete_call(SENDER, GROUP, send)?;
    let CallResult::Acknowledged(Response::Sent { sequence }) = result else { panic!("{result:?}") };
    Ok(sequence)
}

fn start_storage_peers(simulation: &mut Simulation) -> TestResult {
    apply_faults(simulation, STORAGE_PEERS.map(Fault::Start))?;
    simulation.advance_time(SECOND * 15)
}

/// Kills all storage peers, of which `rebooted_peers` lose their markers, and starts them.
fn restart_cluster(simulation: &mut Simulation, rebooted_peers: Range<PeerNumber>) -> TestResult {
    let create_fault = |peer| if rebooted_peers.contains(&peer) { Fault::CutPower(peer) } else { Fault::Kill(peer) };
    apply_faults(simulation, STORAGE_PEERS.map(create_fault))?;
    start_storage_peers(simulation)
}

/// Returns the first and the last sequence of each message and gap of `RECEIVER`.
fn list_received_ranges(simulation: &Simulation) -> Vec<(Sequence, Sequence)> {
    let records = simulation.get_history().records.iter().filter(|record| record.peer == RECEIVER);
    let ranges = records.filter_map(|record| match record.observation {
        Observation::Message { sequence, .. } => Some((sequence, sequence)),
        Observation::Gap { first_sequence, last_sequence, reason, .. } => {
            assert_eq!(reason, GapReason::Lost);
            Some((first_sequence, last_sequence))
        }
        _ => None,
    });
    ranges.collect()
}

#[test]
fn sequences_stay_consecutive_while_a_majority_keeps_its_markers() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    for (expected_sequence, rebooted_peers) in (1..).zip([0..0, 0..1, 1..3, 3..5, 0..0]) {
        restart_cluster(&mut simulation, rebooted_peers)?;
        assert_eq!(save_sequence(&mut simulation)?, expected_sequence);
    }
    simulation.check_convergence().map(drop)
}

#[test]
fn power_loss_of_all_hosts_skips_once_and_gives_no_gap() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    let mut sequences = vec![save_sequence(&mut simulation)?];
    for rebooted_peers in [STORAGE_PEERS, 0..0, STORAGE_PEERS] {
        restart_cluster(&mut simulation, rebooted_peers)?;
        sequences.push(save_sequence(&mut simulation)?);
    }
    assert_eq!(Vec::from_iter(sequences.windows(2).map(|pair| pair[1] == pair[0] + 1)), [false, true, false]);
    simulation.advance_time(SECOND)?;
    assert_eq!(list_received_ranges(&simulation), Vec::from_iter(sequences.iter().map(|&next| (next, next))));
    simulation.check_convergence().map(drop)
}

#[test]
fn repeated_starts_from_images_reuse_no_sequence() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    let mut expected_ranges = vec![(save_sequence(&mut simulation)?, 1)];
    simulation.advance_time(SECOND * 2)?;
    let images = Vec::from_iter((0..=RECEIVER).map(|peer| simulation.copy_image(peer)));
    expected_ranges.push((save_sequence(&mut simulation)?, 2));
    for _ in 0..3 {
        simulation.advance_time(SECOND * 2)?;
        (0..).zip(&images).try_for_each(|(peer, image)| simulation.restore_image(peer, image))?;
        start_storage_peers(&mut simulation)?;
        apply_faults(&mut simulation, [SENDER, RECEIVER].map(Fault::Start))?;
        simulation.advance_time(SECOND * 5)?;
        let (previous, sequence) = (expected_ranges[expected_ranges.len() - 1].1, save_sequence(&mut simulation)?);
        assert!(sequence > previous, "sequence {sequence} follows {previous}");
        expected_ranges.extend([(previous + 1, sequence - 1), (sequence, sequence)]);
    }
    simulation.advance_time(SECOND * 5)?;
    assert_eq!(list_received_ranges(&simulation), expected_ranges);
    Ok(())
}

#[test]
fn first_logs_skip_only_if_the_founder_may_be_an_image_from_before_the_second_voter() -> TestResult {
    for is_restored in [false, true] {
        let mut simulation = Simulation::start(RunConfiguration::new(1, 1, 0))?;
        simulation.advance_time(SECOND * 2)?;
        let image = simulation.capture_image(0);
        if is_restored {
            simulation.restore_image(0, &image)?;
        }
        simulation.apply_fault(Fault::Start(0))?;
        (1..=SENDER).try_for_each(|peer| simulation.add_peer(peer < SENDER).map(drop))?;
        simulation.wait_until_healthy()?;
        acknowledge_call(&mut simulation, SENDER, Action::Create { members: vec![SENDER], is_open: true })?;
        assert_eq!(save_sequence(&mut simulation)? > 1, is_restored);
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn images_of_a_forming_cluster_reuse_no_sequence() -> TestResult {
    fn create_group_and_send(simulation: &mut Simulation) -> Result<Sequence, Violation> {
        simulation.wait_until_healthy()?;
        acknowledge_call(simulation, SENDER, Action::Create { members: vec![SENDER], is_open: true })?;
        save_sequence(simulation)
    }
    for image_time in (0..100).map(|step| MILLISECOND * (5 * step)) {
        let mut configuration = RunConfiguration::new(1, STORAGE_PEERS.len(), 1);
        configuration.settings.initial_shard_count = 1;
        let mut simulation = Simulation::start(configuration)?;
        simulation.advance_time(image_time)?;
        let images = Vec::from_iter((0..=SENDER).map(|peer| simulation.copy_image(peer)));
        let undone_sequence = create_group_and_send(&mut simulation)?;
        (0..).zip(&images).try_for_each(|(peer, image)| simulation.restore_image(peer, image))?;
        apply_faults(&mut simulation, (0..=SENDER).map(Fault::Start))?;
        let sequence = create_group_and_send(&mut simulation)?;
        assert!(sequence > undone_sequence, "images from {image_time:?} give sequence {sequence} again");
    }
    Ok(())
}

#[test]
fn skip_gives_no_notice_for_the_messages_of_a_deleted_group_with_an_archived_recipient() -> TestResult {
    let mut simulation =
        start_cluster(1, 2, |configuration| configuration.lowered_thresholds.push(ThresholdKind::Archive))?;
    save_message(&mut simulation)?;
    simulation.advance_time(SECOND)?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    simulation.advance_time(SECOND * 5)?;
    acknowledge_call(&mut simulation, SENDER, Action::Leave { peer: RECEIVER })?;
    save_message(&mut simulation)?;
    acknowledge_call(&mut simulation, SENDER, Action::Delete)?;
    simulation.advance_time(SECOND * 10)?;
    // The receiver's return brings the group back into memory, with the last sequence of that recipient.
    apply_faults(&mut simulation, [Fault::Start(RECEIVER), Fault::HangApplication(RECEIVER)])?;
    restart_cluster(&mut simulation, STORAGE_PEERS)?;
    // The sender's application repeats its ack of the last message.
    apply_faults(&mut simulation, [Fault::Kill(SENDER), Fault::Start(SENDER)])?;
    simulation.advance_time(SECOND * 5)?;
    simulation.check_convergence().map(drop)
}

/// The four peers that start have the same disks and markers as after a reboot of two. See bug 1013 in the journal.
#[test]
fn proven_minority_skips_because_the_others_may_have_served_without_it() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    save_sequence(&mut simulation)?;
    simulation.advance_time(SECOND * 5)?;
    let images = [0, 1, SENDER, RECEIVER].map(|peer| (peer, simulation.copy_image(peer)));
    apply_faults(&mut simulation, [2, 3].map(Fault::Kill))?;
    simulation.advance_time(SECOND * 10)?;
    let undone_sequence = save_sequence(&mut simulation)?;
    simulation.apply_fault(Fault::Kill(4))?;
    images.iter().try_for_each(|(peer, image)| simulation.restore_image(*peer, image))?;
    apply_faults(&mut simulation, [0, 1, 2, 3, SENDER].map(Fault::Start))?;
    simulation.advance_time(SECOND * 15)?;
    assert!(save_sequence(&mut simulation)? > undone_sequence);
    Ok(())
}
