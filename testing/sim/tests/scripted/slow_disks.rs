//! One disk that is slow or fails its writes, in a cluster without a spare host whose write quorum is every replica.

use std::time::Duration;

use listcast_sim::check::Violation;
use listcast_sim::history::{Action, PeerNumber};
use listcast_sim::{DiskCondition, Fault, RunConfiguration, Simulation};

use crate::support::*;

const SLOW_DISK: DiskCondition = DiskCondition::Delayed(Duration::from_millis(700));
const STALLING_DISK: DiskCondition = DiskCondition::Delayed(Duration::from_secs(4));
const MAX_HEALTHY_LATENCY: Duration = Duration::from_millis(50);

/// Starts `host_count` storage peers, and others up to `RECEIVER`. Returns the storage peers, the primary first.
fn start_hosts(host_count: usize, site_count: usize) -> Result<(Simulation, Vec<PeerNumber>), Violation> {
    let mut configuration = RunConfiguration::new(1, host_count, RECEIVER + 1 - host_count);
    configuration.settings.initial_shard_count = 1;
    configuration.topology.site_count = site_count;
    let mut simulation = Simulation::start(configuration)?;
    simulation.wait_until_healthy()?;
    acknowledge_call(&mut simulation, SENDER, Action::Create { members: vec![SENDER, RECEIVER], is_open: true })?;
    simulation.advance_time(SECOND * 5)?;
    let replicas = list_replicas(&simulation).into_iter().filter(|&peer| peer < host_count).collect();
    Ok((simulation, replicas))
}

/// Saves a message every `interval` for `duration`, and returns the latencies.
fn measure_sends(
    simulation: &mut Simulation,
    interval: Duration,
    duration: Duration,
) -> Result<Vec<Duration>, Violation> {
    let (end_time, mut latencies) = (simulation.get_time() + duration, Vec::new());
    while simulation.get_time() < end_time {
        let start_time = simulation.get_time();
        save_message(simulation)?;
        latencies.push(simulation.get_time() - start_time);
        simulation.advance_time(interval)?;
    }
    Ok(latencies)
}

fn count_slow_sends(simulation: &mut Simulation, interval: Duration, duration: Duration) -> Result<usize, Violation> {
    Ok(measure_sends(simulation, interval, duration)?.iter().filter(|&&latency| latency > MAX_HEALTHY_LATENCY).count())
}

fn count_under_replicated_shards(simulation: &mut Simulation) -> Result<u64, Violation> {
    Ok(simulation.query_cluster_status(SENDER)?.unwrap().under_replicated_shard_count as u64)
}

/// The replica at `position` must delay no send from 20 s on, and must return to an idle shard once it is healthy.
fn check_exclusion(position: usize, condition: DiskCondition, interval: Duration) -> TestResult {
    for host_count in 3..=5 {
        let (mut simulation, replicas) = start_hosts(host_count, 1)?;
        apply_faults(&mut simulation, replicas.get(4).copied().map(Fault::Kill))?;
        simulation.apply_fault(Fault::SetDiskCondition(replicas[position], condition))?;
        measure_sends(&mut simulation, interval, SECOND * 20)?;
        assert_eq!(count_slow_sends(&mut simulation, interval, SECOND * 100)?, 0, "{host_count} hosts, {interval:?}");
        assert_eq!(count_under_replicated_shards(&mut simulation)?, 1);
        simulation.heal_faults()?;
        simulation.advance_time(SECOND * 15)?;
        assert_eq!(count_under_replicated_shards(&mut simulation)?, 0, "{host_count} hosts, {interval:?}");
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn slow_backup_leaves_the_write_quorum_until_it_is_healthy() -> TestResult {
    [MILLISECOND * 50, SECOND * 9].into_iter().try_for_each(|interval| check_exclusion(1, SLOW_DISK, interval))
}

#[test]
fn slow_primary_leaves_the_write_quorum_until_it_is_healthy() -> TestResult {
    [MILLISECOND * 50, SECOND * 9].into_iter().try_for_each(|interval| check_exclusion(0, SLOW_DISK, interval))
}

#[test]
fn slow_primary_and_slower_backup_both_leave_the_write_quorum() -> TestResult {
    let (mut simulation, replicas) = start_hosts(5, 1)?;
    simulation.apply_fault(Fault::SetDiskCondition(replicas[0], DiskCondition::Delayed(MILLISECOND * 500)))?;
    simulation.apply_fault(Fault::SetDiskCondition(replicas[1], SLOW_DISK))?;
    measure_sends(&mut simulation, MILLISECOND * 50, SECOND * 30)?;
    assert_eq!(count_slow_sends(&mut simulation, MILLISECOND * 50, SECOND * 100)?, 0);
    simulation.check_convergence()
}

#[test]
fn stalled_backup_does_not_rejoin_between_sends() -> TestResult {
    check_exclusion(1, STALLING_DISK, SECOND * 9)
}

#[test]
fn backup_whose_writes_fail_causes_no_refusal() -> TestResult {
    [MILLISECOND * 50, SECOND * 9]
        .into_iter()
        .try_for_each(|interval| check_exclusion(1, DiskCondition::FailingWrites, interval))
}

#[test]
fn backup_that_stalls_repeatedly_stays_out_for_longer() -> TestResult {
    let (mut simulation, replicas) = start_hosts(4, 1)?;
    for cycle in 0..20 {
        simulation.schedule_fault(SECOND * 12 * cycle, Fault::SetDiskCondition(replicas[1], STALLING_DISK));
        simulation
            .schedule_fault(SECOND * (12 * cycle + 3), Fault::SetDiskCondition(replicas[1], DiskCondition::Healthy));
    }
    measure_sends(&mut simulation, MILLISECOND * 200, SECOND * 60)?;
    assert_eq!(count_slow_sends(&mut simulation, MILLISECOND * 200, SECOND * 180)?, 0);
    simulation.check_convergence()
}

/// Starts four hosts, and returns once the shard has excluded the slow replica at position 1.
fn start_with_excluded_backup() -> Result<(Simulation, Vec<PeerNumber>), Violation> {
    let (mut simulation, replicas) = start_hosts(4, 1)?;
    simulation.apply_fault(Fault::SetDiskCondition(replicas[1], SLOW_DISK))?;
    measure_sends(&mut simulation, MILLISECOND * 50, SECOND * 10)?;
    assert_eq!(count_under_replicated_shards(&mut simulation)?, 1);
    Ok((simulation, replicas))
}

#[test]
fn slow_backup_rejoins_when_the_floor_needs_it() -> TestResult {
    for position in [0, 2] {
        let (mut simulation, replicas) = start_with_excluded_backup()?;
        simulation.apply_fault(Fault::Kill(replicas[position]))?;
        simulation.advance_time(SECOND * 10)?;
        measure_sends(&mut simulation, SECOND, SECOND * 10)?;
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn excluded_backup_blocks_no_drain() -> TestResult {
    for position in 0..4 {
        let (mut simulation, replicas) = start_with_excluded_backup()?;
        assert_eq!(simulation.evacuate_peers(&[replicas[position]], SECOND * 30)?, [replicas[position]]);
    }
    Ok(())
}

#[test]
fn no_replica_is_excluded_for_distance_or_while_every_disk_is_slow() -> TestResult {
    for is_distant in [true, false] {
        let (mut simulation, replicas) = start_hosts(3, 3)?;
        if is_distant {
            let site_peers = (replicas[1]..=RECEIVER).step_by(3);
            apply_faults(&mut simulation, site_peers.map(|peer| Fault::SetDelay(peer, MILLISECOND * 150)))?;
        } else {
            apply_faults(&mut simulation, replicas.iter().map(|&peer| Fault::SetDiskCondition(peer, SLOW_DISK)))?;
        }
        measure_sends(&mut simulation, MILLISECOND * 50, SECOND * 30)?;
        for _ in 0..30 {
            measure_sends(&mut simulation, MILLISECOND * 50, SECOND)?;
            assert_eq!(count_under_replicated_shards(&mut simulation)?, 0, "is_distant {is_distant}");
        }
    }
    Ok(())
}

/// An entry that just misses a sync waits for two, which exceeds the timeout of a stalled disk.
#[test]
fn primary_stays_while_every_sync_takes_over_a_second() -> TestResult {
    for sync_duration in [MILLISECOND * 1100, MILLISECOND * 1800] {
        let (mut simulation, replicas) = start_hosts(5, 1)?;
        let condition = DiskCondition::Delayed(sync_duration);
        apply_faults(&mut simulation, replicas.iter().map(|&peer| Fault::SetDiskCondition(peer, condition)))?;
        for _ in 0..100 {
            start_sends(&mut simulation, 1);
            simulation.advance_time(MILLISECOND * 300)?;
            assert_eq!(simulation.find_primary(GROUP), Some(replicas[0]), "syncs of {sync_duration:?}");
        }
    }
    Ok(())
}

/// The slow backup is behind within the log after the shortest load, and has needed snapshots during the longer ones.
#[test]
fn sends_continue_when_a_host_dies_beside_a_disk_that_is_slower_than_the_load() -> TestResult {
    for (load_seconds, killed_rank) in [(6, 1), (6, 0), (8, 1), (15, 0)] {
        let mut configuration = RunConfiguration::new(1, 3, RECEIVER - 2);
        (configuration.settings.initial_shard_count, configuration.storage_size_shift) = (1, 4);
        let mut simulation = Simulation::start(configuration)?;
        simulation.wait_until_healthy()?;
        acknowledge_call(&mut simulation, SENDER, Action::Create { members: vec![RECEIVER], is_open: true })?;
        let replicas = Vec::from_iter(list_replicas(&simulation).into_iter().filter(|&peer| peer < 3));
        let slow_disk = Fault::SetDiskCondition(replicas[2], DiskCondition::SlowCheckpoints(SECOND * 12));
        apply_faults(&mut simulation, [Fault::Kill(RECEIVER), slow_disk])?;
        for _ in 0..1000 * load_seconds {
            let send = simulation.create_send(SENDER, 4096, false);
            simulation.start_call(SENDER, GROUP, send, SECOND * 30).unwrap();
            simulation.advance_time(MILLISECOND)?;
        }
        simulation.apply_fault(Fault::Kill(replicas[killed_rank]))?;
        let max_latency = measure_sends(&mut simulation, SECOND / 4, SECOND * 3)?.into_iter().max().unwrap();
        assert!(max_latency < SECOND * 4, "{max_latency:?} after {load_seconds} s, without rank {killed_rank}");
        apply_faults(&mut simulation, [Fault::Kill(replicas[2]), Fault::Start(replicas[2])])?;
        simulation.heal_faults()?;
        simulation.check_convergence()?;
    }
    Ok(())
}
