//! Peers that have missed directory versions, and directories that still list ended processes.

use std::ops::Range;

use listcast_sim::check::Violation;
use listcast_sim::history::{Action, CallResult};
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

/// Returns the datagrams a second that a peer with a call in each of its groups, and one that verifies them after a restart,
/// send while all storage peers are down.
fn measure_outage_traffic(adjust: fn(&mut RunConfiguration), group_count: usize) -> Result<[u64; 2], Violation> {
    const MEASURED_SECONDS: u32 = 20;
    let mut simulation = start_cluster(1, 2, adjust)?;
    let groups = (1..=group_count).map(|group| group as _);
    for group in groups.clone() {
        simulation.complete_call(SENDER, group, Action::Create { members: vec![SENDER, RECEIVER], is_open: true })?;
        let send = simulation.create_send(SENDER, 10, false);
        simulation.complete_call(SENDER, group, send)?;
    }
    simulation.advance_time(SECOND)?;
    apply_faults(&mut simulation, [Fault::Kill(RECEIVER), Fault::Start(RECEIVER)])?;
    while !simulation.is_ready(RECEIVER) {
        simulation.advance_time(MILLISECOND / 10)?;
    }
    apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::Kill))?;
    for group in groups {
        let send = simulation.create_send(SENDER, 10, false);
        simulation.start_call(SENDER, group, send, SECOND * 60).unwrap();
    }
    simulation.advance_time(SECOND * 5)?;
    let count_datagrams = |simulation: &Simulation, peer| simulation.get_counter(peer, "transport_datagrams_sent");
    let start_counts = [SENDER, RECEIVER].map(|peer| (peer, count_datagrams(&simulation, peer)));
    simulation.advance_time(SECOND * MEASURED_SECONDS)?;
    let rates =
        start_counts.map(|(peer, count)| (count_datagrams(&simulation, peer) - count) / u64::from(MEASURED_SECONDS));
    apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::Start))?;
    simulation.check_convergence()?;
    Ok(rates)
}

#[test]
fn traffic_during_an_outage_does_not_grow_with_shards_and_groups() -> TestResult {
    fn set_shard_count<const SHARD_COUNT: u32>(configuration: &mut RunConfiguration) {
        configuration.settings.initial_shard_count = SHARD_COUNT;
    }
    let small_rates = measure_outage_traffic(set_shard_count::<8>, 20)?;
    let large_rates = measure_outage_traffic(set_shard_count::<128>, 600)?;
    for (small_rate, large_rate) in small_rates.into_iter().zip(large_rates) {
        assert!(large_rate <= small_rate * 3 / 2, "datagrams a second: {small_rates:?}, and then {large_rates:?}");
    }
    Ok(())
}

#[test]
fn status_after_a_restart_of_all_nodes_counts_no_ended_process() -> TestResult {
    const RELAY_COUNT: usize = 50;
    let mut simulation = start_cluster(1, RELAY_COUNT, |_| {})?;
    apply_faults(&mut simulation, (0..SENDER + RELAY_COUNT).map(Fault::Kill))?;
    apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::Start))?;
    assert!(
        simulation
            .wait_until(SECOND * 10, |simulation| STORAGE_PEERS.into_iter().all(|peer| simulation.is_ready(peer)))?
    );
    assert_eq!(simulation.query_cluster_status(0)?.unwrap().live_peer_count, STORAGE_PEERS.len());
    Ok(())
}

#[test]
fn status_after_a_restart_of_the_controllers_counts_the_surviving_processes() -> TestResult {
    const RELAY_COUNT: usize = 200;
    let mut simulation = start_cluster(1, RELAY_COUNT, |_| {})?;
    apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::Kill).chain(STORAGE_PEERS.map(Fault::Start)))?;
    simulation.advance_time(SECOND * 3)?;
    assert_eq!(simulation.query_cluster_status(0)?.unwrap().live_peer_count, STORAGE_PEERS.len() + RELAY_COUNT);
    Ok(())
}

/// The late replicas share a host, so each shard has a quorum without them and without the peer that stays down.
#[test]
fn failover_after_a_restart_of_all_nodes_proceeds_while_other_replicas_return() -> TestResult {
    const LATE_HOST: usize = 4;
    const LATE_REPLICA_COUNT: usize = 20;
    let mut simulation = start_cluster(1, 1, |configuration| configuration.settings.initial_shard_count = 32)?;
    let mut late_peers = vec![LATE_HOST];
    for _ in 1..LATE_REPLICA_COUNT {
        late_peers.push(simulation.add_peer_on_host(true, LATE_HOST)?);
    }
    simulation.advance_time(SECOND * 120)?;
    let (group, primary) = (1..100)
        .find_map(|group| Some((group, simulation.find_primary(group).filter(|&peer| peer < LATE_HOST)?)))
        .unwrap();
    simulation.complete_call(SENDER, group, Action::Create { members: vec![SENDER], is_open: true })?;
    simulation.advance_time(SECOND * 10)?;
    apply_faults(&mut simulation, (0..SENDER + LATE_REPLICA_COUNT).map(Fault::Kill))?;
    apply_faults(&mut simulation, (0..LATE_HOST).filter(|&peer| peer != primary).chain([SENDER]).map(Fault::Start))?;
    let mut calls = Vec::new();
    for peer in late_peers {
        simulation.apply_fault(Fault::Start(peer))?;
        let send = simulation.create_send(SENDER, 10, false);
        calls.push(simulation.start_call(SENDER, group, send, SECOND));
        simulation.advance_time(SECOND)?;
    }
    let is_acknowledged =
        |index: usize| matches!(simulation.get_history().calls[index].get_result(), CallResult::Acknowledged(_));
    let outage_seconds = calls.into_iter().position(|call| call.is_some_and(is_acknowledged));
    assert!(outage_seconds.is_some_and(|seconds| seconds <= 8), "{outage_seconds:?}");
    simulation.apply_fault(Fault::Start(primary))?;
    simulation.check_convergence()
}
