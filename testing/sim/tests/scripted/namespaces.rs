//! The quota of a namespace whose groups are in many shards.

use listcast_group::{DEFAULT_TIMEOUT, ErrorCode};
use listcast_sim::check::Violation;
use listcast_sim::history::{Action, CallResult, GroupNumber};
use listcast_sim::{Fault, Simulation};

use crate::support::*;

/// The names of `TEAM_GROUPS` start with this, and that of `GROUP` does not.
const PREFIX: &str = "group-1";
const TEAM_GROUPS: std::ops::Range<GroupNumber> = 100..132;
const PAYLOAD_BYTES: usize = 992;
const QUOTA_MESSAGE_COUNT: usize = 1024;

/// Starts eight shards, and a member that reads nothing.
fn start_team() -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(1, 2, |configuration| configuration.settings.initial_shard_count = 8)?;
    for group in TEAM_GROUPS {
        simulation.complete_call(SENDER, group, Action::Create { members: vec![RECEIVER], is_open: false })?;
    }
    simulation.set_subscriber_stalled(RECEIVER, true);
    assert!(simulation.set_quota(SENDER, PREFIX, QUOTA_MESSAGE_COUNT as u64 * 1024)?);
    simulation.advance_time(SECOND)?;
    Ok(simulation)
}

/// Sends twice the quota to `groups` at 1 MB/s, and returns how many messages were saved.
fn fill_groups(simulation: &mut Simulation, groups: std::ops::Range<GroupNumber>) -> Result<usize, Violation> {
    let mut calls = Vec::new();
    for group in groups.cycle().take(2 * QUOTA_MESSAGE_COUNT) {
        let send = simulation.create_send(SENDER, PAYLOAD_BYTES, false);
        calls.extend(simulation.start_call(SENDER, group, send, DEFAULT_TIMEOUT));
        simulation.advance_time(MILLISECOND)?;
    }
    simulation.advance_time(SECOND)?;
    let results = calls.iter().map(|&index| simulation.get_history().calls[index].get_result());
    let (saved, refused): (Vec<_>, Vec<_>) = results.partition(|result| matches!(result, CallResult::Acknowledged(_)));
    assert!(refused.iter().all(|result| **result == CallResult::Refused(ErrorCode::StorageFull)), "{refused:?}");
    Ok(saved.len())
}

#[test]
fn quota_holds_across_shards_and_failovers_and_acks_free_it() -> TestResult {
    let mut simulation = start_team()?;
    let saved_count = fill_groups(&mut simulation, TEAM_GROUPS)?;
    assert!((QUOTA_MESSAGE_COUNT..QUOTA_MESSAGE_COUNT * 5 / 4).contains(&saved_count), "{saved_count}");
    save_message(&mut simulation)?;
    let leader = simulation.find_controller_leader().unwrap();
    simulation.apply_fault(Fault::Kill(leader))?;
    simulation.advance_time(5 * SECOND)?;
    assert_eq!(fill_groups(&mut simulation, TEAM_GROUPS)?, 0);
    simulation.apply_fault(Fault::Start(leader))?;
    simulation.set_subscriber_stalled(RECEIVER, false);
    simulation.advance_time(10 * SECOND)?;
    let send = simulation.create_send(SENDER, PAYLOAD_BYTES, false);
    assert!(matches!(simulation.complete_call(SENDER, TEAM_GROUPS.start, send)?, CallResult::Acknowledged(_)));
    simulation.check_convergence()
}

#[test]
fn full_namespace_stays_full_through_a_restart_of_all_storage_peers() -> TestResult {
    let mut simulation = start_team()?;
    fill_groups(&mut simulation, TEAM_GROUPS)?;
    apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::Kill).chain(STORAGE_PEERS.map(Fault::Start)))?;
    for group in TEAM_GROUPS {
        let send = simulation.create_send(SENDER, PAYLOAD_BYTES, false);
        assert_eq!(simulation.complete_call(SENDER, group, send)?, CallResult::Refused(ErrorCode::StorageFull));
    }
    Ok(())
}

#[test]
fn one_group_can_take_exactly_the_whole_quota() -> TestResult {
    let mut simulation = start_team()?;
    assert_eq!(fill_groups(&mut simulation, TEAM_GROUPS.start..TEAM_GROUPS.start + 1)?, QUOTA_MESSAGE_COUNT);
    Ok(())
}

#[test]
fn delayed_copy_of_a_change_has_no_effect() -> TestResult {
    let mut simulation = start_team()?;
    let delayed_command = simulation.create_quota_command(PREFIX, 1).unwrap();
    assert!(simulation.set_quota(SENDER, PREFIX, 2)?);
    simulation.submit_command(SENDER, delayed_command);
    simulation.advance_time(SECOND)?;
    let namespace = simulation.find_newest_directory().unwrap().tenancy().find_namespace(PREFIX).unwrap();
    assert_eq!(namespace.max_bytes, Some(2));
    Ok(())
}
