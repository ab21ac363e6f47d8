//! A shard drops no ended membership without a `long_absence`. The checkers demand that notice.

use std::time::Duration;

use listcast_sim::check::Violation;
use listcast_sim::history::{Action, CallResult, GroupNumber, Observation, PeerNumber};
use listcast_sim::{Fault, Interruption, RunConfiguration, Simulation};

const RETENTION: Duration = Duration::from_secs(4);
const SENDER: PeerNumber = 0;
const RECEIVER: PeerNumber = 3;

fn start_cluster() -> Result<Simulation, Violation> {
    let mut configuration = RunConfiguration::new(1, 3, 1);
    (configuration.settings.retention, configuration.settings.initial_shard_count) = (RETENTION, 4);
    let mut simulation = Simulation::start(configuration)?;
    simulation.wait_until_healthy()?;
    Ok(simulation)
}

/// Creates `group`, sends one message to it, and makes the calls `last_actions`.
fn send_to_new_group(
    simulation: &mut Simulation,
    group: GroupNumber,
    last_actions: &[Action],
) -> Result<(), Violation> {
    let actions =
        [Action::Create { members: vec![RECEIVER], is_open: false }, simulation.create_send(SENDER, 100, false)];
    for action in [&actions, last_actions].concat() {
        let result = simulation.complete_call(SENDER, group, action)?;
        assert!(matches!(result, CallResult::Acknowledged(_)), "{result:?}");
    }
    simulation.advance_time(RETENTION / 8)
}

fn drop_membership(simulation: &mut Simulation, group: GroupNumber) -> Result<(), Violation> {
    send_to_new_group(simulation, group, &[Action::Delete])?;
    simulation.advance_time(RETENTION * 10)
}

/// One attempt has no effect if the operator chooses a peer that is down.
fn change_retention(simulation: &mut Simulation, retention: Duration) -> Result<(), Violation> {
    let previous_index = simulation.get_history().confirmed_retention_index;
    for _ in 0..20 {
        simulation.set_retention(retention)?;
        if simulation.get_history().confirmed_retention_index > previous_index {
            return Ok(());
        }
    }
    panic!("no attempt has set the retention to {retention:?}")
}

fn assert_notice_count(mut simulation: Simulation, expected_count: usize) -> Result<(), Violation> {
    simulation.check_convergence()?;
    let records = simulation.get_history().records.iter();
    assert_eq!(records.filter(|record| record.observation == Observation::LongAbsence).count(), expected_count);
    Ok(())
}

#[test]
fn notice_comes_although_the_peer_has_rejoined() -> Result<(), Violation> {
    let mut simulation = start_cluster()?;
    simulation.apply_fault(Fault::HangApplication(RECEIVER))?;
    send_to_new_group(&mut simulation, 0, &[Action::Leave { peer: RECEIVER }, Action::Join { peer: RECEIVER }])?;
    simulation.advance_time(RETENTION * 10)?;
    simulation.apply_fault(Fault::ResumeApplication(RECEIVER, Some(Interruption::Crash)))?;
    assert_notice_count(simulation, 1)
}

#[test]
fn notice_comes_although_the_retention_has_grown_since_the_drop() -> Result<(), Violation> {
    let mut simulation = start_cluster()?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    drop_membership(&mut simulation, 0)?;
    change_retention(&mut simulation, RunConfiguration::LONG_RETENTION)?;
    // The application must not read a notice that the peer's old directory alone explains.
    simulation.advance_time(RETENTION)?;
    simulation.apply_fault(Fault::Start(RECEIVER))?;
    simulation.apply_fault(Fault::HangApplication(RECEIVER))?;
    simulation.advance_time(RETENTION)?;
    simulation.apply_fault(Fault::ResumeApplication(RECEIVER, Some(Interruption::Crash)))?;
    assert_notice_count(simulation, 1)
}

#[test]
fn shorter_retention_gives_no_notice_to_a_peer_that_is_caught_up() -> Result<(), Violation> {
    let mut simulation = start_cluster()?;
    for retention in [RunConfiguration::LONG_RETENTION, RETENTION] {
        change_retention(&mut simulation, retention)?;
        simulation.advance_time(RETENTION * 10)?;
    }
    assert_notice_count(simulation, 0)
}

#[test]
fn ack_of_an_earlier_message_does_not_confirm_the_notice() -> Result<(), Violation> {
    let mut simulation = start_cluster()?;
    simulation.apply_fault(Fault::HangApplication(RECEIVER))?;
    send_to_new_group(&mut simulation, 0, &[])?;
    drop_membership(&mut simulation, 1)?;
    // The application has the message from another source, such as the group's history.
    simulation.complete_call(RECEIVER, 0, Action::Ack { sequence: 1 })?;
    simulation.advance_time(RETENTION)?;
    simulation.apply_fault(Fault::ResumeApplication(RECEIVER, Some(Interruption::Crash)))?;
    simulation.advance_time(RETENTION)?;
    assert_eq!(simulation.get_history().records.last().unwrap().observation, Observation::LongAbsence);
    Ok(())
}

#[test]
fn unconfirmed_notice_is_repeated_for_a_later_membership() -> Result<(), Violation> {
    let mut simulation = start_cluster()?;
    simulation.stop_acknowledging(RECEIVER);
    drop_membership(&mut simulation, 0)?;
    simulation.apply_fault(Fault::Pause(RECEIVER))?;
    simulation.advance_time(RETENTION * 2)?;
    drop_membership(&mut simulation, 1)?;
    assert_notice_count(simulation, 2)
}

#[test]
fn restarted_peer_is_not_caught_up_while_a_shard_has_no_primary() -> Result<(), Violation> {
    let mut configuration = RunConfiguration::new(1, 3, 1);
    let settings = &mut configuration.settings;
    (settings.retention, settings.replica_count, settings.write_quorum) = (RETENTION, 1, 1);
    let mut simulation = Simulation::start(configuration)?;
    simulation.wait_until_healthy()?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    send_to_new_group(&mut simulation, 0, &[Action::Delete])?;
    simulation.advance_time(RETENTION * 4)?;
    let primary = simulation.find_primary(0).unwrap();
    for fault in [Fault::Kill(primary), Fault::Start(RECEIVER), Fault::Kill(RECEIVER), Fault::Start(primary)] {
        simulation.apply_fault(fault)?;
        simulation.advance_time(RETENTION)?;
    }
    simulation.advance_time(RETENTION * 4)?;
    assert_notice_count(simulation, 1)
}

#[test]
fn long_absence_without_a_drop_gives_no_notice() -> Result<(), Violation> {
    let mut simulation = start_cluster()?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    send_to_new_group(&mut simulation, 0, &[])?;
    simulation.advance_time(RETENTION * 10)?;
    assert_notice_count(simulation, 0)
}

#[test]
fn drops_in_many_shards_give_one_notice_that_a_restart_does_not_repeat() -> Result<(), Violation> {
    let mut simulation = start_cluster()?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    (1..8).try_for_each(|group| send_to_new_group(&mut simulation, group, &[Action::Delete]))?;
    drop_membership(&mut simulation, 0)?;
    for fault in [Fault::Start(RECEIVER), Fault::Kill(RECEIVER)] {
        simulation.apply_fault(fault)?;
        simulation.advance_time(RETENTION)?;
    }
    assert_eq!((0..3).map(|peer| simulation.get_counter(peer, "shard_owed_notices")).sum::<u64>(), 0);
    assert_notice_count(simulation, 1)
}

#[test]
fn message_that_waited_for_its_commit_does_not_expire_early_under_a_shorter_retention() -> Result<(), Violation> {
    let mut simulation = Simulation::start(RunConfiguration::new(1, 3, 1))?;
    simulation.wait_until_healthy()?;
    let primary = simulation.find_primary(0).unwrap();
    simulation.complete_call(primary, 0, Action::Create { members: vec![RECEIVER], is_open: false })?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    simulation.advance_time(RETENTION * 3)?;
    for peer in (0..3).filter(|&peer| peer != primary) {
        simulation.apply_fault(Fault::Pause(peer))?;
        simulation.schedule_fault(Duration::from_millis(1600), Fault::Resume(peer));
    }
    for _ in 0..16 {
        let send = simulation.create_send(primary, 100, false);
        simulation.start_call(primary, 0, send, RETENTION * 4);
        simulation.advance_time(Duration::from_millis(100))?;
    }
    simulation.advance_time(Duration::from_millis(150))?;
    let update = Action::Update { retention_ms: Some(Some(1200)), max_bytes: None };
    simulation.complete_call(primary, 0, update)?;
    simulation.advance_time(Duration::from_millis(600))?;
    simulation.check_convergence()
}
