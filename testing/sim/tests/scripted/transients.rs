//! Sends that are not saved.

use std::collections::BTreeSet;

use listcast_group::{DEFAULT_TIMEOUT, ErrorCode, Event, Operation, OperationError, Outcome, Response};
use listcast_sim::check::{Violation, check_history};
use listcast_sim::history::PeerNumber;
use listcast_sim::{DiskCondition, Fault, Partition, Simulation};

use crate::support::*;

const NAME: &str = "transient/ticks";
/// The checker expects an admin to have an even number.
const ADMIN: PeerNumber = RECEIVER;
const MEMBER: PeerNumber = 7;

fn wait_for_result(simulation: &mut Simulation, index: usize) -> Result<Result<Response, OperationError>, Violation> {
    let get_end = |simulation: &Simulation| simulation.get_history().features.calls[index].end.clone();
    simulation.wait_until(2 * DEFAULT_TIMEOUT, |simulation| get_end(simulation).is_some())?;
    Ok(get_end(simulation).unwrap().1)
}

fn change_group(simulation: &mut Simulation, operation: Operation) -> TestResult {
    let index = simulation.get_history().features.calls.len();
    simulation.start_feature_call(ADMIN, NAME, operation);
    wait_for_result(simulation, index)?.unwrap();
    Ok(())
}

fn send_transient(simulation: &mut Simulation) -> Result<Result<Response, OperationError>, Violation> {
    let index = simulation.start_transient_send(SENDER, NAME);
    wait_for_result(simulation, index)
}

fn count_transients(simulation: &Simulation, peer: PeerNumber) -> usize {
    let events = simulation.get_history().features.events.iter();
    events.filter(|(_, reader, event)| *reader == peer && matches!(event, Event::Transient { .. })).count()
}

fn start_group(seed: u64) -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(seed, 3, |_| {})?;
    let members = [SENDER, ADMIN, MEMBER].map(|peer| simulation.get_peer_id(peer)).into();
    change_group(&mut simulation, Operation::Create { members, is_open: true })?;
    simulation.advance_time(SECOND * 3)?;
    Ok(simulation)
}

#[test]
fn transient_sends_reach_every_member_without_a_log_entry_or_a_disk() -> TestResult {
    let mut simulation = start_group(1)?;
    let count_entries = |simulation: &Simulation| {
        STORAGE_PEERS.map(|peer| simulation.get_counter(peer, "shard_entry_count")).sum::<u64>()
    };
    let (entry_count, start_time) = (count_entries(&simulation), simulation.get_time());
    assert!(entry_count > 0);
    let condition = DiskCondition::Stalled;
    apply_faults(&mut simulation, STORAGE_PEERS.map(|peer| Fault::SetDiskCondition(peer, condition)))?;
    for _ in 0..20 {
        (0..9).for_each(|_| _ = simulation.start_transient_send(SENDER, NAME));
        send_transient(&mut simulation)?.unwrap();
    }
    assert!(simulation.get_time() - start_time < SECOND / 2);
    simulation.advance_time(SECOND / 10)?;
    assert_eq!([SENDER, ADMIN, MEMBER].map(|peer| count_transients(&simulation, peer)), [200; 3]);
    assert_eq!(count_entries(&simulation), entry_count);
    check_history(simulation.get_history(), &[])
}

#[test]
fn silent_backup_delays_a_transient_send_by_no_reply_timeout() -> TestResult {
    for rank in 1..STORAGE_PEERS.len() {
        let mut simulation = start_group(5)?;
        simulation.apply_fault(Fault::Pause(list_replicas(&simulation)[rank]))?;
        let start_time = simulation.get_time();
        send_transient(&mut simulation)?.unwrap();
        assert!(simulation.get_time() - start_time < MILLISECOND * 20, "rank {rank}");
    }
    Ok(())
}

#[test]
fn deposed_primary_confirms_no_members_for_a_transient_send() -> TestResult {
    let mut simulation = start_group(2)?;
    send_transient(&mut simulation)?.unwrap();
    let primary = list_replicas(&simulation)[0];
    let sources = BTreeSet::from([primary, SENDER, MEMBER]);
    let destinations = (0..=MEMBER).filter(|peer| !sources.contains(peer)).collect();
    let partition = Fault::AddPartition(Partition { sources, destinations, is_symmetric: true });
    // The paused peers notice nothing while the others replace their primary and remove one of them.
    apply_faults(&mut simulation, [partition, Fault::Pause(primary), Fault::Pause(SENDER), Fault::Pause(MEMBER)])?;
    let peer = Some(simulation.get_peer_id(MEMBER));
    change_group(&mut simulation, Operation::Leave { peer })?;
    apply_faults(&mut simulation, [primary, SENDER, MEMBER].map(Fault::Resume))?;
    let result = send_transient(&mut simulation)?;
    simulation.advance_time(SECOND)?;
    check_history(simulation.get_history(), &[])?;
    assert_eq!(result.map_err(|error| (error.code, error.outcome)), Err((ErrorCode::Unavailable, Outcome::Refused)));
    Ok(())
}

#[test]
fn transient_send_waits_for_the_commit_of_a_join() -> TestResult {
    let mut simulation = start_group(3)?;
    let condition = DiskCondition::Stalled;
    apply_faults(&mut simulation, STORAGE_PEERS.map(|peer| Fault::SetDiskCondition(peer, condition)))?;
    let (join_index, peer) = (simulation.get_history().features.calls.len(), Some(simulation.get_peer_id(0)));
    simulation.start_feature_call(ADMIN, NAME, Operation::Join { peer });
    simulation.advance_time(MILLISECOND * 20)?;
    let index = simulation.start_transient_send(SENDER, NAME);
    simulation.advance_time(MILLISECOND * 200)?;
    assert!(simulation.get_history().features.calls[join_index].end.is_none());
    assert_eq!(count_transients(&simulation, 0), 0);
    apply_faults(&mut simulation, STORAGE_PEERS.map(|peer| Fault::SetDiskCondition(peer, DiskCondition::Healthy)))?;
    wait_for_result(&mut simulation, index)?.unwrap();
    simulation.advance_time(SECOND)?;
    assert_eq!(count_transients(&simulation, 0), 1);
    Ok(())
}

#[test]
fn transient_sends_continue_in_order_after_a_failover_and_a_restart_of_their_sender() -> TestResult {
    let mut simulation = start_group(4)?;
    send_transient(&mut simulation)?.unwrap();
    simulation.apply_fault(Fault::Kill(list_replicas(&simulation)[0]))?;
    (0..9).for_each(|_| _ = simulation.start_transient_send(SENDER, NAME));
    send_transient(&mut simulation)?.unwrap();
    simulation.advance_time(SECOND)?;
    apply_faults(&mut simulation, [Fault::Kill(SENDER), Fault::Start(SENDER)])?;
    simulation.advance_time(SECOND * 5)?;
    send_transient(&mut simulation)?.unwrap();
    simulation.advance_time(SECOND)?;
    assert_eq!(count_transients(&simulation, MEMBER), 12);
    simulation.check_convergence()
}
