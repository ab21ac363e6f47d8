//! Peers that have missed directory versions, and that no later multicast reaches.

use std::ops::Range;

use listcast_sim::{Fault, Partition, RunConfiguration, Simulation};

use crate::support::*;

/// Starts the stopped storage peers in a partition without the relays, and heals it once all relays are marked down.
fn restart_storage_peers_in_partition(
    mut simulation: Simulation,
    storage_peers: &[usize],
    relays: Range<usize>,
) -> TestResult {
    let (sources, destinations) = (storage_peers.iter().copied().collect(), relays.collect());
    simulation.apply_fault(Fault::AddPartition(Partition { sources, destinations, is_symmetric: true }))?;
    apply_faults(&mut simulation, storage_peers.iter().copied().map(Fault::Start))?;
    simulation.advance_time(SECOND * 120)?;
    assert_eq!(simulation.find_newest_directory().unwrap().live_peer_count(), storage_peers.len());
    simulation.check_convergence()
}

fn rejoin_after_every_controller_exits(relay_count: usize) -> TestResult {
    const STORAGE_COUNT: usize = 1;
    let mut configuration = RunConfiguration::new(1, STORAGE_COUNT, relay_count);
    (configuration.settings.replica_count, configuration.settings.write_quorum) = (1, 1);
    let mut simulation = Simulation::start(configuration)?;
    simulation.wait_until_healthy()?;
    for peer in 0..STORAGE_COUNT {
        simulation.apply_fault(Fault::Drain(peer))?;
        simulation.advance_time(SECOND * 10)?;
    }
    assert_eq!(simulation.find_newest_directory().unwrap().live_peer_count(), relay_count);
    // Marking the relays down takes a witness.
    let witness = simulation.add_peer(true)?;
    simulation.apply_fault(Fault::Kill(witness))?;
    restart_storage_peers_in_partition(simulation, &[0, witness], STORAGE_COUNT..witness)
}

#[test]
fn relay_that_knows_no_other_live_peer_rejoins() -> TestResult {
    rejoin_after_every_controller_exits(1)
}

#[test]
fn relays_that_know_no_live_controller_rejoin() -> TestResult {
    rejoin_after_every_controller_exits(3)
}

#[test]
fn many_relays_that_know_only_replaced_controller_processes_rejoin() -> TestResult {
    const RELAY_COUNT: usize = 200;
    const STORAGE_COUNT: usize = 3;
    let mut simulation = Simulation::start(RunConfiguration::new(1, STORAGE_COUNT, RELAY_COUNT))?;
    simulation.wait_until_healthy()?;
    apply_faults(&mut simulation, (0..STORAGE_COUNT).map(Fault::Kill))?;
    restart_storage_peers_in_partition(simulation, &[0, 1, 2], STORAGE_COUNT..STORAGE_COUNT + RELAY_COUNT)
}

/// A relay forwards a batch before it applies it, so the peers that the batch admits miss its later deltas.
#[test]
fn peers_that_miss_the_batch_of_their_admission_catch_up_within_two_seconds() -> TestResult {
    const PEER_COUNT: usize = 200;
    const JOINER_COUNT: usize = 40;
    let mut simulation = Simulation::start(RunConfiguration::new(1, 3, PEER_COUNT - 3))?;
    simulation.wait_until_healthy()?;
    simulation.advance_time(SECOND * 10)?;
    for _ in 0..JOINER_COUNT {
        simulation.add_peer(false)?;
        simulation.advance_time(MILLISECOND * 2)?;
    }
    let count_deltas = |simulation: &Simulation| -> u64 {
        (0..PEER_COUNT + JOINER_COUNT).map(|peer| simulation.get_counter(peer, "cluster_deltas_applied")).sum()
    };
    simulation.advance_time(SECOND * 2)?;
    let delta_count = count_deltas(&simulation);
    simulation.advance_time(SECOND * 10)?;
    assert_eq!(count_deltas(&simulation), delta_count);
    Ok(())
}
