//! The cost of replication, and the fallback to the replica that a write quorum does not need.

use listcast_sim::{DiskCondition, DiskDamage, Fault, Simulation};

use crate::support::*;

const SEND_COUNT: u64 = 100;

fn start_busy_cluster() -> Result<Simulation, listcast_sim::check::Violation> {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    (0..SEND_COUNT).try_for_each(|_| save_message(&mut simulation))?;
    Ok(simulation)
}

#[test]
fn most_sends_reach_only_a_write_quorum_at_once() -> TestResult {
    let mut simulation = start_busy_cluster()?;
    let primary = list_replicas(&simulation)[0];
    let initial_count = simulation.get_counter(primary, "transport_frames_sent");
    (0..SEND_COUNT).try_for_each(|_| save_message(&mut simulation))?;
    // Three appends and the reply.
    let frame_count = simulation.get_counter(primary, "transport_frames_sent") - initial_count;
    assert!((4 * SEND_COUNT..9 * SEND_COUNT / 2).contains(&frame_count), "{frame_count} frames");
    simulation.check_convergence()
}

#[test]
fn loss_of_any_backup_stalls_sends_for_less_than_50_simulated_milliseconds() -> TestResult {
    for backup_index in 1..STORAGE_PEERS.len() {
        let mut simulation = start_busy_cluster()?;
        simulation.apply_fault(Fault::Kill(list_replicas(&simulation)[backup_index]))?;
        let end_time = simulation.get_time() + 3 * SECOND;
        while simulation.get_time() < end_time {
            let start_time = simulation.get_time();
            save_message(&mut simulation)?;
            let stall = simulation.get_time() - start_time;
            assert!(stall < 50 * MILLISECOND, "backup {backup_index}: {stall:?}");
            simulation.advance_time(10 * MILLISECOND)?;
        }
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn second_learner_with_a_stalled_disk_is_replaced_too() -> TestResult {
    for healthy_position in 0..3 {
        let mut simulation = start_cluster(1, 2, |configuration| configuration.storage_size_shift = 10)?;
        let added_peers = (0..3).map(|_| simulation.add_peer(true)).collect::<Result<Vec<_>, _>>()?;
        simulation.advance_time(SECOND * 30)?;
        simulation.apply_fault(Fault::Kill(RECEIVER))?;
        start_sends(&mut simulation, 600);
        simulation.advance_time(SECOND * 30)?;
        let primary = simulation.find_primary(GROUP).unwrap();
        let (backups, mut others): (Vec<_>, Vec<_>) = (STORAGE_PEERS.chain(added_peers))
            .filter(|peer| *peer != primary)
            .partition(|peer| simulation.get_counter(*peer, "shard_groups") > 0);
        let healthy_peer = others.remove(healthy_position);
        let stall_disk = |peer| Fault::SetDiskCondition(peer, DiskCondition::Stalled);
        apply_faults(&mut simulation, others.into_iter().map(stall_disk).chain([Fault::Kill(backups[0])]))?;
        simulation.advance_time(SECOND * 60)?;
        assert_eq!(simulation.get_counter(healthy_peer, "shard_groups"), 1, "position {healthy_position}");
    }
    Ok(())
}

#[test]
fn member_with_a_backlog_that_starts_late_after_a_power_loss_needs_no_copy() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    for _ in 0..100_000 {
        let send = simulation.create_send(SENDER, 10, false);
        simulation.start_call(SENDER, GROUP, send, SECOND).unwrap();
        simulation.advance_time(MILLISECOND / 100)?;
    }
    simulation.advance_time(SECOND * 5)?;
    let late_peer = list_replicas(&simulation)[1];
    apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::CutPower))?;
    apply_faults(&mut simulation, STORAGE_PEERS.filter(|peer| *peer != late_peer).map(Fault::Start))?;
    simulation.schedule_fault(SECOND * 4, Fault::Start(late_peer));
    simulation.advance_time(SECOND * 10)?;
    save_message(&mut simulation)?;
    assert_eq!(STORAGE_PEERS.map(|peer| simulation.get_counter(peer, "shard_sent_copy_count")).sum::<u64>(), 0);

    // A member that never returns only delays the recovery.
    apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::CutPower))?;
    apply_faults(&mut simulation, STORAGE_PEERS.filter(|peer| *peer != late_peer).map(Fault::Start))?;
    simulation.advance_time(SECOND * 10)?;
    save_message(&mut simulation)
}

#[test]
fn primary_that_must_copy_before_it_activates_is_not_replaced() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| {
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (2, 2);
        configuration.uplink_bytes_per_second = 250_000;
    })?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    // The copy takes about 45 s, and the controllers' longest timeout is 32 s.
    for _ in 0..2500 {
        let send = simulation.create_send(SENDER, 4096, false);
        acknowledge_call(&mut simulation, SENDER, send)?;
    }
    let primary = list_replicas(&simulation)[0];
    apply_faults(&mut simulation, [Fault::DamageDisk(primary, DiskDamage::Erase), Fault::Start(primary)])?;
    simulation.advance_time(SECOND * 300)?;
    save_message(&mut simulation)
}
