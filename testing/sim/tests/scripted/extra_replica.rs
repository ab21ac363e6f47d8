//! The extra replica of a shard with a large backlog.

use listcast_sim::history::PeerNumber;
use listcast_sim::{Fault, Simulation};

use crate::support::*;

/// With the payload limit below, 64 messages are a large backlog.
const BACKLOG_COUNT: usize = 200;

/// Returns a cluster of twelve storage peers whose `RECEIVER` is offline and owed a large backlog.
fn start_with_backlog(seed: u64) -> Result<(Simulation, Vec<PeerNumber>), listcast_sim::check::Violation> {
    let mut simulation = start_cluster(seed, 2, |configuration| {
        (configuration.settings.max_payload_bytes, configuration.settings.peers_per_shard) = (64 << 20, 100);
        configuration.uplink_bytes_per_second = 1_250_000;
    })?;
    let added_peers = (0..7).map(|_| simulation.add_peer(true)).collect::<Result<Vec<_>, _>>()?;
    simulation.wait_until_healthy()?;
    let storage_peers: Vec<_> = STORAGE_PEERS.chain(added_peers).collect();
    assert_eq!(list_holders(&simulation, &storage_peers).len(), 5);
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    start_sends(&mut simulation, BACKLOG_COUNT);
    simulation.advance_time(SECOND * 70)?;
    Ok((simulation, storage_peers))
}

/// Returns those of `peers` that have a whole copy of the shard.
fn list_holders(simulation: &Simulation, peers: &[PeerNumber]) -> Vec<PeerNumber> {
    peers.iter().copied().filter(|peer| simulation.get_counter(*peer, "shard_groups") > 0).collect()
}

#[test]
fn large_backlog_has_a_sixth_replica_until_it_is_delivered() -> TestResult {
    let (mut simulation, storage_peers) = start_with_backlog(1)?;
    assert_eq!(list_holders(&simulation, &storage_peers).len(), 6);
    simulation.check_convergence()?;
    assert_eq!(count_messages(&simulation, RECEIVER), BACKLOG_COUNT);
    simulation.advance_time(SECOND * 70)?;
    assert_eq!(list_holders(&simulation, &storage_peers).len(), 5);
    Ok(())
}

#[test]
fn lost_replicas_of_a_large_backlog_are_each_copied_once() -> TestResult {
    let (mut simulation, mut storage_peers) = start_with_backlog(2)?;
    let primary = simulation.find_primary(GROUP).unwrap();
    let backups = list_holders(&simulation, &storage_peers).into_iter().filter(|peer| *peer != primary);
    let first_copy_count = simulation.get_counter(primary, "shard_sent_copy_count");
    for peer in backups.take(3) {
        storage_peers.retain(|other| *other != peer);
        simulation.apply_fault(Fault::Retire(peer))?;
    }
    simulation.advance_time(SECOND * 30)?;
    assert_eq!(simulation.get_counter(primary, "shard_sent_copy_count") - first_copy_count, 3);
    assert_eq!(simulation.query_cluster_status(primary)?.unwrap().moving_shard_count, 0);
    assert_eq!(list_holders(&simulation, &storage_peers).len(), 6);
    simulation.check_convergence()?;
    assert_eq!(count_messages(&simulation, RECEIVER), BACKLOG_COUNT);
    Ok(())
}

#[test]
fn restarted_holder_of_a_large_backlog_keeps_its_copy() -> TestResult {
    let (mut simulation, storage_peers) = start_with_backlog(1)?;
    let holders = list_holders(&simulation, &storage_peers);
    for peer in storage_peers.into_iter().filter(|peer| !holders.contains(peer)) {
        simulation.decommission_peer(peer)?;
    }
    for &holder in &holders {
        simulation.apply_fault(Fault::Drain(holder))?;
        simulation.advance_time(SECOND * 10)?;
        simulation.apply_fault(Fault::Start(holder))?;
        simulation.advance_time(SECOND * 70)?;
        assert_eq!(list_holders(&simulation, &holders), holders);
        assert!(simulation.get_counter(holder, "shard_received_copy_bytes") < 10_000);
    }
    simulation.check_convergence()
}
