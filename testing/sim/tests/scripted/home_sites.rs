//! Namespaces with a home site, in three sites whose round trips are 30, 60 and 80 ms.

use std::time::Duration;

use listcast_group::{DEFAULT_TIMEOUT, ErrorCode, Response};
use listcast_sim::check::Violation;
use listcast_sim::history::{Action, CallResult, GroupNumber, PeerNumber};
use listcast_sim::{Fault, Partition, RunConfiguration, Simulation};

use crate::support::{MILLISECOND, SECOND, TestResult, apply_faults};

/// Peer `n` is in site `n % 3`. Those from this number on have no storage, and each site has two.
const FIRST_MEMBER: PeerNumber = 9;
const NEAREST_ROUND_TRIPS_MS: [u32; 3] = [30, 30, 60];
/// The prefix of `HOME_GROUP`.
const PREFIX: &str = "group-1";
const HOME_GROUP: GroupNumber = 10;
/// The peer that misses its replies.
const CALLER: PeerNumber = FIRST_MEMBER + 1;

fn start_sites(seed: u64, adjust: fn(&mut RunConfiguration)) -> Result<Simulation, Violation> {
    let mut configuration = RunConfiguration::new(seed, FIRST_MEMBER, 6);
    (configuration.topology.site_count, configuration.settings.initial_shard_count) = (3, 4);
    adjust(&mut configuration);
    let mut simulation = Simulation::start(configuration)?;
    simulation.wait_until_healthy()?;
    Ok(simulation)
}

fn complete_call(
    simulation: &mut Simulation,
    peer: PeerNumber,
    group: GroupNumber,
    action: Action,
) -> Result<Response, Violation> {
    match simulation.complete_call(peer, group, action)? {
        CallResult::Acknowledged(response) => Ok(response),
        result => panic!("a call of peer {peer} to group {group} ended with {result:?}"),
    }
}

fn create_group(simulation: &mut Simulation, group: GroupNumber, site: usize) -> Result<Response, Violation> {
    let members = vec![FIRST_MEMBER + site, FIRST_MEMBER + site + 3];
    complete_call(simulation, FIRST_MEMBER + site, group, Action::Create { members, is_open: true })
}

/// Returns the longest latency of `send_count` consecutive sends. They have no idempotency key, because most keys wait for
/// a holder under the lowered thresholds of sealing.
fn save_messages(
    simulation: &mut Simulation,
    peer: PeerNumber,
    group: GroupNumber,
    send_count: usize,
) -> Result<Duration, Violation> {
    let mut max_latency = Duration::ZERO;
    for _ in 0..send_count {
        let (start_time, send) = (simulation.get_time(), simulation.create_send(peer, 200, false));
        complete_call(simulation, peer, group, send)?;
        let end = simulation.get_history().calls.last().and_then(|call| call.get_end());
        max_latency = max_latency.max(end.expect("the call is acknowledged").time - start_time);
    }
    Ok(max_latency)
}

fn find_primary_site(simulation: &Simulation, group: GroupNumber) -> Option<usize> {
    simulation.find_primary(group).map(|peer| simulation.get_site(peer))
}

fn wait_until_settled(simulation: &mut Simulation) -> TestResult {
    simulation.wait_until_primaries_are_home()?;
    simulation.wait_until_healthy()
}

fn assert_one_round_trip(simulation: &mut Simulation, group: GroupNumber, site: usize) -> TestResult {
    save_messages(simulation, FIRST_MEMBER + site, group, 1)?;
    let latency = save_messages(simulation, FIRST_MEMBER + site, group, 20)?;
    assert!(latency <= MILLISECOND * (NEAREST_ROUND_TRIPS_MS[site] + 10), "{latency:?} in site {site}");
    Ok(())
}

#[test]
fn send_takes_the_round_trip_to_the_nearest_site_also_after_the_home_site_has_returned() -> TestResult {
    let mut simulation = start_sites(1, |configuration| configuration.enable_sealing(2048))?;
    let list_groups = |site: usize| (0..4).map(move |index| 10 * (site + 1) + index);
    for site in 0..3 {
        assert!(simulation.create_home_namespace(FIRST_MEMBER, &format!("group-{}", site + 1), site)?);
        list_groups(site).try_for_each(|group| create_group(&mut simulation, group, site).map(drop))?;
    }
    wait_until_settled(&mut simulation)?;
    for site in 0..3 {
        list_groups(site).try_for_each(|group| assert_one_round_trip(&mut simulation, group, site))?;
        let (group, survivor) = (10 * (site + 1), FIRST_MEMBER + (site + 1) % 3);
        complete_call(&mut simulation, survivor, group, Action::Join { peer: survivor })?;
        let site_peers = (site..FIRST_MEMBER + 6).step_by(3);
        apply_faults(&mut simulation, site_peers.map(Fault::CutPower))?;
        simulation.advance_time(10 * SECOND)?;
        save_messages(&mut simulation, survivor, group, 30)?;
        simulation.advance_time(20 * SECOND)?;
        let homes = simulation.query_cluster_status(survivor)?.unwrap().home_sites.unwrap();
        assert!(homes.values().map(|home| home.away_shard_count).eq((0..3).map(|other| usize::from(other == site))));
        simulation.heal_faults()?;
        simulation.wait_until_healthy()?;
        wait_until_settled(&mut simulation)?;
        assert_one_round_trip(&mut simulation, group, site)?;
    }
    simulation.check_convergence()
}

#[test]
fn primary_stays_in_the_home_site_through_splits_a_drain_and_a_slow_host() -> TestResult {
    let mut simulation = start_sites(2, |configuration| configuration.settings.peers_per_shard = 1)?;
    assert!(simulation.create_home_namespace(FIRST_MEMBER, PREFIX, 2)?);
    let groups = 100..116;
    groups.clone().try_for_each(|group| create_group(&mut simulation, group, 2).map(drop))?;
    wait_until_settled(&mut simulation)?;
    let primaries = std::collections::BTreeSet::from_iter(groups.clone().map(|group| simulation.find_primary(group)));
    assert_eq!(primaries, [2, 5, 8].map(Some).into());
    let drained_peer = simulation.find_primary(100).unwrap();
    assert_eq!(simulation.evacuate_peers(&[drained_peer], 60 * SECOND)?, [drained_peer]);
    simulation.decommission_peer(drained_peer)?;
    wait_until_settled(&mut simulation)?;
    groups.clone().try_for_each(|group| assert_one_round_trip(&mut simulation, group, 2))?;
    let slow_peer = simulation.find_primary(100).unwrap();
    simulation.apply_fault(Fault::SetDelay(slow_peer, 200 * MILLISECOND))?;
    let deadline = simulation.get_time() + 60 * SECOND;
    while simulation.find_primary(100) == Some(slow_peer) && simulation.get_time() < deadline {
        let send = simulation.create_send(FIRST_MEMBER + 2, 200, false);
        simulation.start_call(FIRST_MEMBER + 2, 100, send, DEFAULT_TIMEOUT);
        simulation.advance_time(20 * MILLISECOND)?;
    }
    assert_ne!(simulation.find_primary(100), Some(slow_peer));
    assert_eq!(find_primary_site(&simulation, 100), Some(2));
    simulation.check_convergence()
}

#[test]
fn group_that_races_with_the_namespace_either_prevents_it_or_is_in_it() -> TestResult {
    let mut simulation = start_sites(3, |_| {})?;
    let mut outcomes = std::collections::BTreeSet::new();
    for (group, delay_ms) in (100..).zip((0..400).step_by(20)) {
        let (prefix, peer) = (format!("group-{group}"), FIRST_MEMBER + group % 3);
        let command = simulation.create_home_command(&prefix, Some(group % 3)).unwrap();
        simulation.submit_command(FIRST_MEMBER + 5, command);
        simulation.advance_time(delay_ms * MILLISECOND)?;
        let creation = Action::Create { members: vec![peer], is_open: true };
        let result = simulation.complete_call(peer, group, creation.clone())?;
        simulation.advance_time(SECOND)?;
        wait_until_settled(&mut simulation)?;
        let has_home = simulation.find_newest_directory().unwrap().homes().find_home(&prefix).is_some();
        if !matches!(result, CallResult::Acknowledged(_)) {
            // Only a creation that was first transmitted to the earlier range is unknown, and it has had no effect.
            assert_eq!((result, has_home), (CallResult::Unknown, true));
            complete_call(&mut simulation, peer, group, creation)?;
        }
        save_messages(&mut simulation, peer, group, 1)?;
        outcomes.insert(has_home);
    }
    assert_eq!(outcomes, [false, true].into());
    simulation.check_convergence()
}

#[test]
fn peer_with_a_stale_directory_finds_the_group_in_its_home() -> TestResult {
    let mut simulation = start_sites(4, |_| {})?;
    let stale_peer = FIRST_MEMBER + 1;
    let sources = (0..FIRST_MEMBER + 6).filter(|&peer| peer != stale_peer).collect();
    let partition = Partition { sources, destinations: [stale_peer].into(), is_symmetric: false };
    simulation.apply_fault(Fault::AddPartition(partition.clone()))?;
    assert!(simulation.create_home_namespace(FIRST_MEMBER, PREFIX, 0)?);
    create_group(&mut simulation, HOME_GROUP, 0)?;
    simulation.apply_fault(Fault::RemovePartition(partition))?;
    let creation = Action::Create { members: vec![stale_peer], is_open: true };
    for expected in [CallResult::Unknown, CallResult::Refused(ErrorCode::GroupExists)] {
        assert_eq!(simulation.complete_call(stale_peer, HOME_GROUP, creation.clone())?, expected);
    }
    simulation.check_convergence()
}

#[test]
fn prefix_changes_its_site_only_without_groups_and_reuses_no_sequence() -> TestResult {
    let mut simulation = start_sites(5, |_| {})?;
    for (site, expected_sequence) in [(2, 1), (1, 4), (2, 7)] {
        let response = create_group(&mut simulation, HOME_GROUP, 0)?;
        assert_eq!(response, Response::Created { first_sequence: expected_sequence });
        // The deletion of the namespace of the previous iteration keeps the group.
        let deletion = simulation.create_home_command(PREFIX, None).unwrap();
        simulation.submit_command(FIRST_MEMBER, deletion);
        simulation.advance_time(SECOND)?;
        simulation.apply_fault(Fault::Kill(FIRST_MEMBER + 3))?;
        save_messages(&mut simulation, FIRST_MEMBER, HOME_GROUP, 3)?;
        assert!(!simulation.create_home_namespace(FIRST_MEMBER, PREFIX, site)?);
        complete_call(&mut simulation, FIRST_MEMBER, HOME_GROUP, Action::Delete)?;
        assert!(!simulation.create_home_namespace(FIRST_MEMBER, PREFIX, site)?, "a member is owed messages");
        simulation.heal_faults()?;
        simulation.advance_time(15 * SECOND)?;
        assert!(simulation.create_home_namespace(FIRST_MEMBER, PREFIX, site)?);
        wait_until_settled(&mut simulation)?;
        assert_eq!(find_primary_site(&simulation, HOME_GROUP), Some(site));
    }
    simulation.check_convergence()
}

/// A deletion, after a send if `has_send`, takes effect and the replies are lost. The group is created again in a home
/// site before the caller's node repeats those calls or, if `restarts_node`, its session does.
fn check_retries_across_move(restarts_node: bool, has_send: bool) -> TestResult {
    let mut simulation = start_sites(12, |_| {})?;
    simulation.set_uses_session(CALLER, restarts_node);
    // The range of the home site is split off before the calls, so it inherits no record of them.
    assert!(simulation.create_home_namespace(FIRST_MEMBER, "group-2", 1)?);
    wait_until_settled(&mut simulation)?;
    complete_call(&mut simulation, CALLER, HOME_GROUP, Action::Create { members: Vec::new(), is_open: true })?;
    simulation.apply_fault(Fault::AddPartition(block_replies_to_caller()))?;
    let actions = has_send.then(|| simulation.create_send(CALLER, 200, false)).into_iter().chain([Action::Delete]);
    let indexes = Vec::from_iter(actions.map(|action| simulation.start_call(CALLER, HOME_GROUP, action, 60 * SECOND)));
    simulation.advance_time(300 * MILLISECOND)?;
    simulation.apply_fault(if restarts_node { Fault::Kill(CALLER) } else { Fault::Pause(CALLER) })?;
    // The primary's transport would retransmit the replies.
    simulation.apply_fault(Fault::Kill(simulation.find_primary(HOME_GROUP).unwrap()))?;
    simulation.advance_time(10 * SECOND)?;
    assert!(simulation.create_home_namespace(FIRST_MEMBER, PREFIX, 1)?);
    let creation = Action::Create { members: vec![CALLER], is_open: true };
    let sequence = 1 + u64::from(has_send);
    let response = complete_call(&mut simulation, FIRST_MEMBER, HOME_GROUP, creation)?;
    assert_eq!(response, Response::Created { first_sequence: sequence });
    simulation.heal_faults()?;
    simulation.advance_time(20 * SECOND)?;
    for index in indexes {
        let call = &simulation.get_history().calls[index.unwrap()];
        assert!(call.attempts.iter().all(|attempt| attempt.end.is_some()), "{call}");
        assert_eq!((call.get_result(), call.attempts.len() > 1), (&CallResult::Unknown, restarts_node), "{call}");
    }
    let send = simulation.create_send(CALLER, 200, false);
    assert_eq!(complete_call(&mut simulation, CALLER, HOME_GROUP, send)?, Response::Sent { sequence });
    simulation.check_convergence()
}

#[test]
fn retransmitted_send_is_not_saved_again_in_the_new_home() -> TestResult {
    check_retries_across_move(false, true)
}

#[test]
fn retried_send_of_a_session_is_not_saved_again_in_the_new_home() -> TestResult {
    check_retries_across_move(true, true)
}

#[test]
fn retransmitted_deletion_of_an_empty_group_is_not_refused_in_the_new_home() -> TestResult {
    check_retries_across_move(false, false)
}

#[test]
fn retried_deletion_of_an_empty_group_is_not_refused_in_the_new_home() -> TestResult {
    check_retries_across_move(true, false)
}

/// Starts a cluster whose sites 1 and 2 have their ranges, so no later split copies the records of `CALLER` into them.
fn start_with_home_ranges(adjust: fn(&mut RunConfiguration)) -> Result<Simulation, Violation> {
    let mut simulation = start_sites(12, adjust)?;
    simulation.set_uses_session(CALLER, false);
    for (prefix, site) in [("group-2", 1), ("group-3", 2)] {
        assert!(simulation.create_home_namespace(FIRST_MEMBER, prefix, site)?);
    }
    wait_until_settled(&mut simulation).map(|()| simulation)
}

fn block_replies_to_caller() -> Partition {
    let sources = (0..FIRST_MEMBER + 6).filter(|&peer| peer != CALLER).collect();
    Partition { sources, destinations: [CALLER].into(), is_symmetric: false }
}

/// Pauses `CALLER`, and kills the primary of `HOME_GROUP`, whose transport would retransmit its replies.
fn lose_replies_to_caller(simulation: &mut Simulation) -> TestResult {
    simulation.apply_fault(Fault::AddPartition(block_replies_to_caller()))?;
    simulation.advance_time(300 * MILLISECOND)?;
    let primary = simulation.find_primary(HOME_GROUP).unwrap();
    apply_faults(simulation, [Fault::Pause(CALLER), Fault::Kill(primary)])?;
    simulation.advance_time(10 * SECOND)
}

#[track_caller]
fn move_prefix(simulation: &mut Simulation, site: usize) -> TestResult {
    let deletion = simulation.create_home_command(PREFIX, None).unwrap();
    simulation.submit_command(FIRST_MEMBER, deletion);
    simulation.advance_time(SECOND)?;
    assert!(simulation.create_home_namespace(FIRST_MEMBER, PREFIX, site)?);
    Ok(())
}

fn sum_counters(simulation: &Simulation, name: &str) -> u64 {
    (0..FIRST_MEMBER).map(|peer| simulation.get_counter(peer, name)).sum()
}

#[test]
fn retransmitted_creation_does_not_run_again_after_its_empty_group_was_deleted() -> TestResult {
    let mut simulation = start_with_home_ranges(|_| {})?;
    // The refusal establishes the link to the primary.
    simulation.complete_call(CALLER, HOME_GROUP, Action::Delete)?;
    for action in [Action::Create { members: Vec::new(), is_open: true }, Action::Delete] {
        simulation.start_call(CALLER, HOME_GROUP, action, 60 * SECOND).unwrap();
    }
    lose_replies_to_caller(&mut simulation)?;
    assert!(simulation.create_home_namespace(FIRST_MEMBER, PREFIX, 1)?);
    simulation.heal_faults()?;
    simulation.advance_time(20 * SECOND)?;
    let result = simulation.complete_call(FIRST_MEMBER, HOME_GROUP, Action::Describe)?;
    assert_eq!(result, CallResult::Refused(ErrorCode::GroupNotFound));
    simulation.check_convergence()
}

#[test]
fn retransmitted_send_is_saved_at_most_once_although_its_prefix_moves_away_and_back() -> TestResult {
    let mut simulation = start_with_home_ranges(|configuration| configuration.settings.retention = 2 * SECOND)?;
    let create_group = |simulation: &mut Simulation| {
        complete_call(simulation, FIRST_MEMBER, HOME_GROUP, Action::Create { members: vec![CALLER], is_open: true })
    };
    assert!(simulation.create_home_namespace(FIRST_MEMBER, PREFIX, 1)?);
    simulation.advance_time(SECOND)?;
    let partition = Partition { is_symmetric: true, ..block_replies_to_caller() };
    let old_primary = simulation.find_primary(HOME_GROUP).unwrap();
    simulation.apply_fault(Fault::AddPartition(partition.clone()))?;
    let send = simulation.create_send(CALLER, 200, false);
    let index = simulation.start_call(CALLER, HOME_GROUP, send, 300 * SECOND).unwrap();
    simulation.advance_time(100 * MILLISECOND)?;
    apply_faults(&mut simulation, [Fault::Kill(old_primary), Fault::Start(old_primary)])?;
    simulation.advance_time(5 * SECOND)?;
    move_prefix(&mut simulation, 2)?;
    create_group(&mut simulation)?;
    simulation.apply_fault(Fault::RemovePartition(partition))?;
    let has_ended = |next: &Simulation| next.get_history().calls[index].attempts[0].end.is_some();
    while !has_ended(&simulation) && sum_counters(&simulation, "shard_send_count") == 0 {
        simulation.advance_time(MILLISECOND)?;
    }
    lose_replies_to_caller(&mut simulation)?;
    let Response::Deleted { last_sequence } = complete_call(&mut simulation, FIRST_MEMBER, HOME_GROUP, Action::Delete)?
    else {
        panic!("expected the answer to a deletion");
    };
    // The membership of `CALLER` keeps the prefix in use for seven retention periods.
    simulation.advance_time(40 * SECOND)?;
    move_prefix(&mut simulation, 1)?;
    create_group(&mut simulation)?;
    simulation.heal_faults()?;
    assert!(simulation.wait_until(60 * SECOND, has_ended)?);
    let saved_count = last_sequence + u64::from(simulation.get_history().calls[index].get_response().is_some());
    assert!(saved_count <= 1, "the send was saved {saved_count} times");
    Ok(())
}

#[test]
fn forced_recovery_revives_no_group_whose_prefix_has_got_a_site() -> TestResult {
    const ABSENT_MEMBER: PeerNumber = FIRST_MEMBER + 3;
    let mut simulation = start_with_home_ranges(|configuration| configuration.settings.retention = 4 * SECOND)?;
    create_group(&mut simulation, HOME_GROUP, 0)?;
    simulation.apply_fault(Fault::Kill(ABSENT_MEMBER))?;
    save_messages(&mut simulation, FIRST_MEMBER, HOME_GROUP, 1)?;
    assert!(simulation.wait_until(60 * SECOND, |next| sum_counters(next, "shard_archived_recipients") > 0)?);
    simulation.advance_time(SECOND)?;
    let old_images = Vec::from_iter((0..FIRST_MEMBER).map(|peer| simulation.copy_image(peer)));
    simulation.heal_faults()?;
    complete_call(&mut simulation, FIRST_MEMBER, HOME_GROUP, Action::Delete)?;
    simulation.advance_time(5 * SECOND)?;
    assert!(simulation.create_home_namespace(FIRST_MEMBER, PREFIX, 1)?);
    simulation.apply_fault(Fault::Kill(ABSENT_MEMBER))?;
    for (peer, old_image) in old_images.iter().enumerate() {
        let image = simulation.capture_image(peer).with_shards_of(old_image);
        simulation.restore_image(peer, &image)?;
    }
    apply_faults(&mut simulation, (0..FIRST_MEMBER).map(Fault::Start))?;
    simulation.advance_time(10 * SECOND)?;
    simulation.accept_loss(0)?;
    simulation.advance_time(5 * SECOND)?;
    assert_eq!(["shard_groups", "shard_archived_recipients"].map(|name| sum_counters(&simulation, name)), [0, 0]);
    create_group(&mut simulation, HOME_GROUP, 0)?;
    save_messages(&mut simulation, FIRST_MEMBER, HOME_GROUP, 1).map(drop)
}

#[test]
fn archived_member_of_a_deleted_group_keeps_the_prefix_in_use() -> TestResult {
    let mut simulation = start_sites(6, |configuration| configuration.settings.retention = 10 * SECOND)?;
    create_group(&mut simulation, HOME_GROUP, 0)?;
    simulation.apply_fault(Fault::Kill(FIRST_MEMBER + 3))?;
    save_messages(&mut simulation, FIRST_MEMBER, HOME_GROUP, 1)?;
    complete_call(&mut simulation, FIRST_MEMBER, HOME_GROUP, Action::Delete)?;
    simulation.advance_time(40 * SECOND)?;
    let primary = simulation.find_primary(HOME_GROUP).unwrap();
    assert_eq!(["shard_groups", "shard_archived_recipients"].map(|name| simulation.get_counter(primary, name)), [0, 1]);
    assert!(!simulation.create_home_namespace(FIRST_MEMBER, PREFIX, 1)?);
    assert!(simulation.create_home_namespace(FIRST_MEMBER, "group-2", 1)?);
    simulation.check_convergence()
}

#[test]
fn proposal_ends_if_a_shard_is_unavailable() -> TestResult {
    let mut simulation = start_sites(7, |configuration| {
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (1, 1)
    })?;
    let primary = simulation.find_primary(HOME_GROUP).unwrap();
    simulation.apply_fault(Fault::Pause(primary))?;
    simulation.advance_time(10 * SECOND)?;
    assert!(!simulation.create_home_namespace(FIRST_MEMBER, PREFIX, 1)?);
    assert_eq!(simulation.find_newest_directory().unwrap().tenancy().proposal(), None);
    simulation.heal_faults()?;
    simulation.wait_until_healthy()?;
    assert!(simulation.create_home_namespace(FIRST_MEMBER, PREFIX, 1)?);
    simulation.check_convergence()
}

#[test]
fn groups_are_reachable_again_once_a_namespace_that_a_restore_has_undone_is_created_again() -> TestResult {
    let mut simulation = start_sites(8, |configuration| configuration.settings.replica_count = 9)?;
    let old_images = Vec::from_iter((0..FIRST_MEMBER + 6).map(|peer| simulation.copy_image(peer)));
    assert!(simulation.create_home_namespace(FIRST_MEMBER, PREFIX, 1)?);
    complete_call(&mut simulation, 0, HOME_GROUP, Action::Create { members: Vec::new(), is_open: true })?;
    wait_until_settled(&mut simulation)?;
    let new_images = Vec::from_iter((0..FIRST_MEMBER + 6).map(|peer| simulation.capture_image(peer)));
    for (peer, (old_image, new_image)) in old_images.into_iter().zip(&new_images).enumerate() {
        simulation.restore_image(peer, &old_image.with_shards_of(new_image))?;
    }
    simulation.heal_faults()?;
    simulation.create_successor_secret(&Vec::from_iter(0..FIRST_MEMBER + 6))?;
    simulation.accept_loss(0)?;
    simulation.wait_until_healthy()?;
    assert_eq!(simulation.find_newest_directory().unwrap().homes().sites(), []);
    assert!(simulation.create_home_namespace(FIRST_MEMBER, PREFIX, 1)?);
    wait_until_settled(&mut simulation)?;
    save_messages(&mut simulation, 0, HOME_GROUP, 1).map(drop)
}

#[test]
fn status_names_the_site_that_has_all_copies_of_a_segment() -> TestResult {
    let mut configuration = RunConfiguration::new(9, 1, 0);
    configuration.enable_sealing(200);
    configuration.topology.site_count = 3;
    (configuration.settings.replica_count, configuration.settings.write_quorum) = (3, 2);
    let mut simulation = Simulation::start(configuration)?;
    (1..=6).try_for_each(|peer| simulation.add_peer(peer % 3 == 0).map(drop))?;
    simulation.wait_until_healthy()?;
    complete_call(&mut simulation, 1, HOME_GROUP, Action::Create { members: vec![2], is_open: true })?;
    simulation.set_subscriber_stalled(2, true);
    save_messages(&mut simulation, 1, HOME_GROUP, 1)?;
    crate::segments::wait_for_segments(&mut simulation, 1)?;
    // The replicas move to these hosts, and the segment cannot.
    (7..=11).try_for_each(|_| simulation.add_peer(true).map(|peer| simulation.fail_segment_writes(peer)))?;
    for expected_sites in [&["site-0"][..], &[]] {
        simulation.advance_time(30 * SECOND)?;
        assert_eq!(simulation.query_cluster_status(1)?.unwrap().critical_sites, expected_sites);
        simulation.set_subscriber_stalled(2, false);
    }
    Ok(())
}

#[test]
fn latency_under_load_is_within_10_ms_of_the_round_trip_to_the_nearest_site() -> TestResult {
    /// A sender starts with a credit of 32 KiB, which this load exceeds within its first two round trips.
    const WARM_UP_SEND_COUNT: usize = 200;
    let mut simulation = start_sites(10, |_| {})?;
    let get_group = |site: usize, index: usize| 100 * (site + 1) + index % 20;
    for site in 0..3 {
        assert!(simulation.create_home_namespace(FIRST_MEMBER, &format!("group-{}", site + 1), site)?);
        (0..20).try_for_each(|index| create_group(&mut simulation, get_group(site, index), site).map(drop))?;
    }
    wait_until_settled(&mut simulation)?;
    let mut calls = [const { Vec::new() }; 3];
    for index in 0..WARM_UP_SEND_COUNT + 1500 {
        for (site, calls) in calls.iter_mut().enumerate() {
            let send = simulation.create_send(FIRST_MEMBER + site, 200, false);
            calls.extend(simulation.start_call(FIRST_MEMBER + site, get_group(site, index), send, DEFAULT_TIMEOUT));
        }
        simulation.advance_time(MILLISECOND * 7 / 10)?;
    }
    simulation.advance_time(SECOND)?;
    for (calls, round_trip_ms) in calls.iter().zip(NEAREST_ROUND_TRIPS_MS) {
        let calls = calls.iter().map(|&index| &simulation.get_history().calls[index]);
        assert!(calls.clone().all(|call| call.get_response().is_some()));
        let latencies = calls.skip(WARM_UP_SEND_COUNT).map(|call| call.get_end().unwrap().time - call.get_start().time);
        let max_latency = latencies.max().unwrap();
        assert!(max_latency <= MILLISECOND * (round_trip_ms + 10), "{max_latency:?} over {round_trip_ms} ms");
    }
    Ok(())
}

#[test]
fn home_site_leads_although_its_only_replica_is_much_farther_than_the_others() -> TestResult {
    let mut configuration = RunConfiguration::new(11, 3, 0);
    configuration.topology.site_count = 3;
    (configuration.settings.replica_count, configuration.settings.write_quorum) = (3, 2);
    let mut simulation = Simulation::start(configuration)?;
    simulation.apply_fault(Fault::SetDelay(2, 150 * MILLISECOND))?;
    simulation.advance_time(20 * SECOND)?;
    assert!(simulation.create_home_namespace(0, PREFIX, 2)?);
    complete_call(&mut simulation, 2, HOME_GROUP, Action::Create { members: vec![2], is_open: true })?;
    simulation.wait_until_primaries_are_home()?;
    save_messages(&mut simulation, 2, HOME_GROUP, 100)?;
    assert_eq!(find_primary_site(&simulation, HOME_GROUP), Some(2));
    Ok(())
}
