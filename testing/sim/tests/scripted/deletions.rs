//! Deleted messages that a member's node has buffered.

use listcast_group::{CreateOptions, Event, Operation, Response, SendOptions};
use listcast_sim::check::Violation;
use listcast_sim::{Fault, Simulation};

use crate::support::*;

const NAME: &str = "feature/deletions";
const SECRET: &str = "secret";

fn call_group(simulation: &mut Simulation, operation: Operation) -> Result<Response, Violation> {
    simulation.start_feature_call(SENDER, NAME, operation);
    let find_response =
        |simulation: &Simulation| Some(simulation.get_history().features.calls.last()?.get_response()?.1.clone());
    simulation.wait_until(SECOND * 10, |simulation| find_response(simulation).is_some())?;
    Ok(find_response(simulation).expect("the call succeeds"))
}

fn send_value(simulation: &mut Simulation, key: &str, payload: String) -> Result<Response, Violation> {
    let options = SendOptions { key: Some(key.into()), ..SendOptions::default() }.into();
    call_group(simulation, Operation::SendWithOptions { payload: payload.into(), options })
}

/// Returns whether `RECEIVER` has got a message with `expected_payload`.
fn is_delivered(simulation: &Simulation, expected_payload: &str) -> bool {
    simulation.get_history().features.events.iter().any(|(_, peer, event)| {
        *peer == RECEIVER && matches!(event, Event::Message { payload, .. } if payload == expected_payload)
    })
}

/// The receiver's node buffers a value, and is cut off while that is deleted and its key gets another value. If
/// `has_failover`, the primary is then killed with its unconfirmed notice.
fn delete_buffered_value(has_failover: bool) -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    let members = [SENDER, RECEIVER].map(|peer| simulation.get_peer_id(peer)).into();
    let options = CreateOptions { is_compact: true, ..CreateOptions::default() }.into();
    call_group(&mut simulation, Operation::CreateWithOptions { members, options })?;
    simulation.set_subscriber_stalled(RECEIVER, true);
    // These values fill the client's window.
    for index in 0..150 {
        send_value(&mut simulation, &index.to_string(), " ".repeat(4000))?;
    }
    let Response::Sent { sequence } = send_value(&mut simulation, "key", SECRET.into())? else { unreachable!() };
    simulation.advance_time(SECOND * 5)?;

    let primary = simulation.find_primary_of_name(&NAME.parse().unwrap()).unwrap();
    let partitions = Vec::from_iter((0..RECEIVER).map(|source| block_links(source, [RECEIVER])));
    apply_faults(&mut simulation, partitions.iter().cloned().map(Fault::AddPartition))?;
    call_group(&mut simulation, Operation::DeleteMessage { sequence, requires_sender: true })?;
    send_value(&mut simulation, "key", "corrected".into())?;
    simulation.advance_time(SECOND)?;
    apply_faults(&mut simulation, has_failover.then_some(Fault::Kill(primary)))?;
    apply_faults(&mut simulation, partitions.into_iter().map(Fault::RemovePartition))?;
    simulation.advance_time(SECOND * 20)?;

    simulation.set_subscriber_stalled(RECEIVER, false);
    assert!(simulation.wait_until(SECOND * 10, |simulation| is_delivered(simulation, "corrected"))?);
    assert!(!is_delivered(&simulation, SECRET));
    Ok(())
}

#[test]
fn buffered_value_is_not_delivered_after_its_deletion_and_replacement() -> TestResult {
    [false, true].into_iter().try_for_each(delete_buffered_value)
}
