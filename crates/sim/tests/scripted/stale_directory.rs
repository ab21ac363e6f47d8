//! Relays that are marked down during a partition. Nobody contacts them afterwards, and their directory has no live
//! process that knows a newer version.

use listcast_sim::{Fault, Partition, RunConfiguration, Simulation};

use crate::support::*;

/// Starts the stopped storage peers in a partition without the relays, and heals it once all relays are marked down.
fn restart_storage_peers_in_partition(
    mut simulation: Simulation,
    storage_count: usize,
    relay_count: usize,
) -> TestResult {
    let (sources, destinations) =
        ((0..storage_count).collect(), (storage_count..storage_count + relay_count).collect());
    simulation.apply_fault(Fault::AddPartition(Partition { sources, destinations, is_symmetric: true }))?;
    apply_faults(&mut simulation, (0..storage_count).map(Fault::Start))?;
    simulation.advance_time(SECOND * 120)?;
    assert_eq!(simulation.find_newest_directory().unwrap().live_peer_count(), storage_count);
    simulation.check_convergence()
}

fn rejoin_after_every_controller_exits(relay_count: usize) -> TestResult {
    const STORAGE_COUNT: usize = 2;
    let mut configuration = RunConfiguration::new(1, STORAGE_COUNT, relay_count);
    (configuration.settings.replica_count, configuration.settings.write_quorum) = (1, 1);
    let mut simulation = Simulation::start(configuration)?;
    simulation.wait_until_healthy()?;
    for peer in 0..STORAGE_COUNT {
        simulation.apply_fault(Fault::Drain(peer))?;
        simulation.advance_time(SECOND * 10)?;
    }
    assert_eq!(simulation.find_newest_directory().unwrap().live_peer_count(), relay_count);
    restart_storage_peers_in_partition(simulation, STORAGE_COUNT, relay_count)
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
    restart_storage_peers_in_partition(simulation, STORAGE_COUNT, RELAY_COUNT)
}
