//! Losses of the status of a join, in a group that never gets a message.

use listcast_sim::Fault;
use listcast_sim::history::Action;

use crate::support::*;

/// Adds a member that no datagram reaches. The checkers demand its `Joined` event.
fn join_unreachable_member(is_primary_killed: bool) -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    let member = simulation.add_peer(false)?;
    simulation.wait_until_healthy()?;
    let replicas = list_replicas(&simulation);
    apply_faults(&mut simulation, (0..member).map(|peer| Fault::AddPartition(block_links(peer, [member]))))?;
    acknowledge_call(&mut simulation, SENDER, Action::Join { peer: member })?;
    if is_primary_killed {
        simulation.apply_fault(Fault::Kill(replicas[0]))?;
    } else {
        // The transport gives up. Paused controllers do not mark the member down, so no return is announced.
        apply_faults(&mut simulation, replicas[1..].iter().copied().map(Fault::Pause))?;
        simulation.advance_time(SECOND * 60)?;
    }
    simulation.check_convergence()
}

#[test]
fn joined_event_survives_a_crash_of_the_primary() -> TestResult {
    join_unreachable_member(true)
}

#[test]
fn joined_event_survives_an_undelivered_status() -> TestResult {
    join_unreachable_member(false)
}
