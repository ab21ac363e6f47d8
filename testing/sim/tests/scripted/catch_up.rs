//! What a member that is behind keeps, declines and shares.

use listcast_sim::history::PeerNumber;
use listcast_sim::{Fault, Simulation};

use crate::support::*;

/// Makes 250 sends of 4 KiB per second.
fn send_for_seconds(simulation: &mut Simulation, seconds: usize) -> TestResult {
    (0..250 * seconds).try_for_each(|_| {
        let send = simulation.create_send(SENDER, 4096, false);
        simulation.start_call(SENDER, GROUP, send, SECOND * 10).unwrap();
        simulation.advance_time(MILLISECOND * 4)
    })
}

#[test]
fn member_fetches_only_the_blocks_that_its_spool_has_lost() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| configuration.spool_loss_interval = Some(20))?;
    simulation.apply_fault(Fault::HangApplication(RECEIVER))?;
    send_for_seconds(&mut simulation, 32)?;
    assert!(simulation.get_counter(RECEIVER, "member_buffered_bytes") < 9 << 20);
    simulation.apply_fault(Fault::ResumeApplication(RECEIVER, None))?;
    simulation.advance_time(SECOND * 3)?;
    assert_eq!(count_messages(&simulation, RECEIVER), 8000);
    let bytes_per_message = simulation.get_counter(RECEIVER, "transport_bytes_received") / 8000;
    assert!(
        simulation.get_counter(RECEIVER, "member_fetch_count") > 0 && bytes_per_message < 4800,
        "{bytes_per_message}"
    );
    simulation.check_convergence()
}

#[test]
fn member_without_room_for_live_messages_catches_up_on_a_link_that_they_nearly_fill() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| configuration.spool_bytes = 0)?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    send_for_seconds(&mut simulation, 20)?;
    // The live messages take 70% of the link, and the rest carries the backlog in 47 s.
    apply_faults(&mut simulation, [Fault::LimitDownlink(RECEIVER, 1_550_000), Fault::Start(RECEIVER)])?;
    send_for_seconds(&mut simulation, 70)?;
    let lag = 90 * 250 - count_messages(&simulation, RECEIVER);
    assert!(lag < 25, "the member lacks {lag} messages");
    simulation.heal_faults()?;
    simulation.check_convergence()
}

#[test]
fn members_at_different_positions_share_one_copy_of_their_backlog() -> TestResult {
    const MEMBERS: std::ops::Range<PeerNumber> = RECEIVER..RECEIVER + 12;
    let mut simulation =
        start_cluster(1, MEMBERS.len() + 1, |configuration| configuration.uplink_bytes_per_second = 25_000_000)?;
    for member in MEMBERS {
        simulation.apply_fault(Fault::Kill(member))?;
        send_for_seconds(&mut simulation, 1)?;
    }
    send_for_seconds(&mut simulation, 10)?;
    let primary = simulation.find_primary(GROUP).unwrap();
    let initial_bytes = simulation.get_counter(primary, "transport_bytes_sent");
    apply_faults(&mut simulation, MEMBERS.map(Fault::Start))?;
    let get_missed_count = |peer| 2500 + 250 * (MEMBERS.end - peer) as u64;
    let has_caught_up = |simulation: &Simulation| {
        MEMBERS.into_iter().all(|peer| simulation.get_counter(peer, "member_delivery_count") >= get_missed_count(peer))
    };
    assert!(simulation.wait_until(SECOND * 20, has_caught_up)?);
    // Separate answers would be nine copies.
    let copy_count =
        (simulation.get_counter(primary, "transport_bytes_sent") - initial_bytes) as f64 / (5500.0 * 4096.0);
    assert!(copy_count < 3.0, "the primary has sent {copy_count} copies");
    simulation.check_convergence()
}
