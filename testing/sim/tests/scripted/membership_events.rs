//! Ways to lose a `Joined` or a `Left`. The checkers demand each.

use listcast_sim::history::Action;
use listcast_sim::{Fault, Interruption};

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

#[test]
fn unread_events_survive_a_restart_a_disconnect_and_a_takeover() -> TestResult {
    for interruption in [None, Some(Interruption::Disconnect), Some(Interruption::Crash), Some(Interruption::Close)] {
        let mut simulation = start_cluster(1, 2, |_| {})?;
        simulation.advance_time(SECOND)?;
        simulation.set_subscriber_stalled(RECEIVER, true);
        for action in [Action::Leave { peer: RECEIVER }, Action::Join { peer: RECEIVER }, Action::Delete] {
            acknowledge_call(&mut simulation, SENDER, action)?;
        }
        simulation.advance_time(SECOND * 5)?;
        match interruption {
            Some(interruption) => simulation.interrupt_subscriber(RECEIVER, interruption),
            None => simulation.apply_fault(Fault::Kill(RECEIVER))?,
        }
        simulation.advance_time(SECOND)?;
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn empty_membership_survives_a_new_subscription_and_a_crash_after_the_previous_left() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    simulation.discard_cursors(RECEIVER);
    save_message(&mut simulation)?;
    acknowledge_call(&mut simulation, SENDER, Action::Leave { peer: RECEIVER })?;
    simulation.advance_time(MILLISECOND * 5)?;
    simulation.set_subscriber_stalled(RECEIVER, true);
    acknowledge_call(&mut simulation, SENDER, Action::Join { peer: RECEIVER })?;
    acknowledge_call(&mut simulation, SENDER, Action::Leave { peer: RECEIVER })?;
    simulation.interrupt_subscriber(RECEIVER, Interruption::Crash);
    simulation.advance_time(SECOND * 2)?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    simulation.check_convergence()
}

#[test]
fn message_does_not_overtake_the_lost_events_of_a_leave_and_a_rejoin() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    simulation.advance_time(SECOND)?;
    simulation.apply_fault(Fault::AddPartition(block_links(list_replicas(&simulation)[0], [RECEIVER])))?;
    acknowledge_call(&mut simulation, SENDER, Action::Leave { peer: RECEIVER })?;
    acknowledge_call(&mut simulation, SENDER, Action::Join { peer: RECEIVER })?;
    save_message(&mut simulation)?;
    simulation.advance_time(MILLISECOND * 10)?;
    simulation.check_convergence()
}
