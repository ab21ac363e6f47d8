//! Histories in which other systems have failed.

use std::ops::Range;
use std::time::Duration;

use listcast_group::DEFAULT_TIMEOUT;
use listcast_sim::history::{Action, CallResult, Observation, PeerNumber};
use listcast_sim::{DiskCondition, DiskDamage, Fault, LinkQuality, Simulation};

use crate::support::*;

#[test]
fn swapped_pauses_around_a_power_loss_leave_one_history() -> TestResult {
    for seed in 0..4 {
        let mut simulation = start_cluster(seed, 3, |_| {})?;
        let replicas = list_replicas(&simulation);
        apply_faults(&mut simulation, [Fault::Pause(replicas[4]), Fault::Kill(RECEIVER)])?;
        save_message(&mut simulation)?;
        start_sends(&mut simulation, 20);
        simulation.advance_time(MILLISECOND * seed as u32)?;
        let (restarted, resumed) = (replicas[1], replicas[4]);
        let swap = [Fault::Pause(replicas[0]), Fault::Pause(replicas[2]), Fault::Resume(resumed)];
        apply_faults(&mut simulation, [Fault::CutPower(restarted), Fault::Start(restarted)].into_iter().chain(swap))?;
        start_sends(&mut simulation, 20);
        simulation.advance_time(SECOND * 5)?;
        simulation.check_convergence()?;
        assert_eq!(count_messages(&simulation, RECEIVER), 41);
    }
    Ok(())
}

#[test]
fn two_quick_failovers_with_diverged_logs_leave_one_history() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    for _ in 0..2 {
        // The primary appends entries that no backup receives, and is deposed.
        let primary = simulation.find_primary(GROUP).unwrap();
        simulation.apply_fault(Fault::AddPartition(block_links(primary, 0..=RECEIVER)))?;
        start_sends(&mut simulation, 10);
        simulation.advance_time(MILLISECOND * 10)?;
        assert!(simulation.wait_until(SECOND * 9, |simulation| simulation.find_primary(GROUP) != Some(primary))?);
    }
    simulation.check_convergence()?;
    assert_eq!(count_messages(&simulation, RECEIVER), 20);
    Ok(())
}

#[test]
fn replacement_of_a_replica_survives_a_fault_at_each_step() -> TestResult {
    for step in 0..12 {
        let mut simulation = start_cluster(step.into(), 2, |configuration| configuration.sync_latency *= 10)?;
        let replicas = list_replicas(&simulation);
        simulation.apply_fault(Fault::Kill(RECEIVER))?;
        start_sends(&mut simulation, 299);
        save_message(&mut simulation)?;
        let replacement = simulation.add_peer(true)?;
        simulation.advance_time(SECOND)?;
        simulation.apply_fault(Fault::Drain(replicas[1]))?;
        simulation.advance_time(MILLISECOND * 15 * step)?;
        let fault = match step % 3 {
            0 => Fault::CutPower(replicas[0]),
            1 => Fault::CutPower(replacement),
            _ => Fault::AddPartition(block_links(replicas[0], 0..=replacement)),
        };
        apply_faults(&mut simulation, [fault, Fault::Retire(replicas[1])])?;
        simulation.advance_time(SECOND * 3)?;
        simulation.check_convergence()?;
        assert_eq!(count_messages(&simulation, RECEIVER), 300);
    }
    Ok(())
}

#[test]
fn erased_replica_and_lagging_replica_refuse_until_the_intact_one_returns() -> TestResult {
    let mut refusal_count = 0;
    // Two of these pairs are the backups of `GROUP`.
    for (erased, lagging) in (1..5).flat_map(|first| (1..5).map(move |second| (first, second))).filter(|(a, b)| a != b)
    {
        let mut simulation = start_cluster(1, 2, |configuration| {
            (configuration.settings.replica_count, configuration.settings.write_quorum) = (3, 2);
        })?;
        let replicas = list_replicas(&simulation);
        let (primary, erased, lagging) = (replicas[0], replicas[erased], replicas[lagging]);
        apply_faults(&mut simulation, [Fault::AddPartition(block_links(primary, [lagging])), Fault::Kill(RECEIVER)])?;
        save_message(&mut simulation)?;
        apply_faults(&mut simulation, [Fault::Pause(primary), Fault::DamageDisk(erased, DiskDamage::Erase)])?;
        simulation.apply_fault(Fault::Start(erased))?;
        simulation.advance_time(SECOND * 10)?;
        let result = simulation.complete_call(SENDER, GROUP, Action::Describe)?;
        refusal_count += usize::from(matches!(result, CallResult::Refused(_)));
        simulation.check_convergence()?;
        assert_eq!(count_messages(&simulation, RECEIVER), 1);
    }
    assert!(refusal_count >= 2, "{refusal_count}");
    Ok(())
}

#[test]
fn old_disk_under_a_sender_or_a_receiver_repeats_and_hides_nothing() -> TestResult {
    for peer in [SENDER, RECEIVER] {
        let mut simulation = start_cluster(1, 2, |_| {})?;
        simulation.apply_fault(Fault::BackUpDisk(peer))?;
        save_message(&mut simulation)?;
        apply_faults(&mut simulation, [Fault::DamageDisk(peer, DiskDamage::RollBack), Fault::Start(peer)])?;
        simulation.wait_until_healthy()?;
        save_message(&mut simulation)?;
        simulation.check_convergence()?;
        assert_eq!(count_messages(&simulation, RECEIVER), 2);
    }
    Ok(())
}

#[test]
fn pipelined_sends_whose_replies_are_lost_with_the_primary_arrive_once_and_in_order() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    let primary = simulation.find_primary(GROUP).unwrap();
    simulation.apply_fault(Fault::AddPartition(block_links(primary, [SENDER])))?;
    start_sends(&mut simulation, 200);
    simulation.advance_time(MILLISECOND * 20)?;
    simulation.apply_fault(Fault::Kill(primary))?;
    save_message(&mut simulation)?;
    simulation.check_convergence()?;
    assert_eq!(count_messages(&simulation, RECEIVER), 201);
    Ok(())
}

#[test]
fn bursts_of_mixed_sizes_stay_in_order_across_sites_and_route_changes() -> TestResult {
    let mut simulation = start_cluster(1, 9, |configuration| configuration.topology.site_count = 3)?;
    let quality =
        LinkQuality { reordering_probability: 0.3, max_reordering_delay: MILLISECOND * 50, ..LinkQuality::default() };
    simulation.apply_fault(Fault::SetLinkQuality(quality))?;
    for relay in RECEIVER..RECEIVER + 5 {
        start_sends(&mut simulation, 30);
        simulation.advance_time(MILLISECOND * 200)?;
        simulation.apply_fault(Fault::AddPartition(block_links(SENDER, [relay])))?;
    }
    simulation.check_convergence()?;
    assert!((SENDER..SENDER + 9).all(|peer| count_messages(&simulation, peer) == 150));
    Ok(())
}

#[test]
fn acknowledged_join_and_leave_hold_when_the_primary_dies_before_it_tells_the_member() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    for (action, expected_count) in [(Action::Leave { peer: RECEIVER }, 0), (Action::Join { peer: RECEIVER }, 1)] {
        let primary = simulation.find_primary(GROUP).unwrap();
        simulation.apply_fault(Fault::AddPartition(block_links(primary, [RECEIVER])))?;
        acknowledge_call(&mut simulation, SENDER, action)?;
        simulation.apply_fault(Fault::CutPower(primary))?;
        save_message(&mut simulation)?;
        simulation.check_convergence()?;
        assert_eq!(count_messages(&simulation, RECEIVER), expected_count);
    }
    Ok(())
}

#[test]
fn return_after_the_retention_period_to_a_silent_group_gives_no_gap_notice() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| configuration.settings.retention = SECOND * 10)?;
    save_message(&mut simulation)?;
    simulation.advance_time(SECOND * 3)?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    simulation.advance_time(SECOND * 60)?;
    acknowledge_call(&mut simulation, SENDER, Action::Delete)?;
    acknowledge_call(&mut simulation, SENDER, Action::Create { members: vec![RECEIVER], is_open: true })?;
    save_message(&mut simulation)?;
    simulation.check_convergence()?;
    let records = &simulation.get_history().records;
    assert!(!records.iter().any(|record| matches!(record.observation, Observation::Gap { .. })));
    assert_eq!(count_messages(&simulation, RECEIVER), 2);
    Ok(())
}

#[test]
fn stalled_reader_and_paused_relay_delay_no_other_member() -> TestResult {
    let mut simulation = start_cluster(1, 6, |_| {})?;
    simulation.set_subscriber_stalled(RECEIVER, true);
    simulation.apply_fault(Fault::Pause(RECEIVER + 1))?;
    for burst_count in 1..=20 {
        start_sends(&mut simulation, 100);
        simulation.advance_time(MILLISECOND * 100)?;
        assert!((RECEIVER + 2..RECEIVER + 5).all(|peer| count_messages(&simulation, peer) == burst_count * 100));
    }
    simulation.check_convergence()?;
    assert_eq!(count_messages(&simulation, RECEIVER), 2000);
    Ok(())
}

#[test]
fn sends_continue_while_most_members_return_with_backlogs_during_a_join_burst() -> TestResult {
    const RETURNING_PEERS: Range<PeerNumber> = RECEIVER..RECEIVER + 30;
    let mut simulation = start_cluster(1, 40, |_| {})?;
    apply_faults(&mut simulation, RETURNING_PEERS.map(Fault::Kill))?;
    start_sends(&mut simulation, 100);
    simulation.advance_time(SECOND * 5)?;
    apply_faults(&mut simulation, RETURNING_PEERS.map(Fault::Start))?;
    for group in 1..=100 {
        let action = Action::Create { members: RETURNING_PEERS.collect(), is_open: false };
        simulation.start_call(RETURNING_PEERS.end, group, action, DEFAULT_TIMEOUT).unwrap();
    }
    for _ in 0..30 {
        let start = simulation.get_time();
        save_message(&mut simulation)?;
        assert!(simulation.get_time() - start < MILLISECOND * 200);
        simulation.advance_time(MILLISECOND * 100)?;
    }
    assert!(RETURNING_PEERS.into_iter().all(|peer| count_messages(&simulation, peer) == 130));
    simulation.check_convergence()
}

#[test]
fn half_connected_peer_gets_no_healthy_peer_marked_down() -> TestResult {
    let mut simulation = start_cluster(1, 10, |_| {})?;
    let reachable_peers = [SENDER, RECEIVER + 1];
    let partition = block_links(RECEIVER, (0..15).filter(|peer| !reachable_peers.contains(peer)));
    apply_faults(&mut simulation, [Fault::AddPartition(partition), Fault::SetDiskCondition(0, DiskCondition::Slow)])?;
    for _ in 0..300 {
        simulation.advance_time(MILLISECOND * 100)?;
        assert!(simulation.find_newest_directory().unwrap().live_peer_count() >= 14);
    }
    simulation.check_convergence()
}

#[test]
fn traffic_falls_to_idle_after_churn_and_a_mass_exit() -> TestResult {
    let mut simulation = start_cluster(1, 20, |_| {})?;
    let count_datagrams = |simulation: &mut Simulation| {
        simulation.advance_time(SECOND * 30)?;
        let first_count = simulation.get_datagram_count();
        simulation.advance_time(SECOND * 30).map(|()| simulation.get_datagram_count() - first_count)
    };
    let idle_count = count_datagrams(&mut simulation)?;
    for step in 0..60 {
        simulation.add_peer(false)?;
        simulation.apply_fault(Fault::Retire(RECEIVER + step))?;
        // The last ten peers leave at once.
        simulation.advance_time(if step < 50 { SECOND * 3 } else { Duration::ZERO })?;
    }
    let final_count = count_datagrams(&mut simulation)?;
    assert!(final_count <= idle_count * 5 / 4, "{final_count} datagrams, against {idle_count} before the churn");
    simulation.check_convergence()
}

#[test]
fn burst_beyond_every_queue_on_its_path_is_acknowledged() -> TestResult {
    let mut simulation = start_cluster(1, 1, |_| {})?;
    start_sends(&mut simulation, 12_000);
    save_message(&mut simulation)?;
    assert!(simulation.get_history().calls.iter().all(|call| call.get_response().is_some()));
    Ok(())
}

#[test]
fn restarts_with_clocks_days_apart_expire_nothing() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| configuration.settings.retention = SECOND * 60)?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    // Each process draws its clock's origin, up to 30 days from any other.
    for peer in 0..=SENDER {
        save_message(&mut simulation)?;
        apply_faults(&mut simulation, [Fault::Kill(peer), Fault::Start(peer)])?;
        simulation.advance_time(SECOND * 8)?;
    }
    simulation.check_convergence()?;
    assert_eq!(count_messages(&simulation, RECEIVER), SENDER + 1);
    Ok(())
}

#[test]
fn last_replica_with_a_working_disk_acknowledges_nothing() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| {
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (2, 2);
        configuration.topology.peers_per_host = 3;
    })?;
    // The storage peers share two hosts, so no peer can replace the replica on the second.
    apply_faults(&mut simulation, (3..5).map(|peer| Fault::SetDiskCondition(peer, DiskCondition::Stalled)))?;
    for _ in 0..2 {
        let send = simulation.create_send(SENDER, 100, false);
        let result = simulation.complete_call(SENDER, GROUP, send)?;
        assert!(!matches!(result, CallResult::Acknowledged(_)), "{result:?}");
    }
    simulation.check_convergence()
}
