//! What the peers on the smaller side of a partition report, and how they return.

use std::collections::BTreeSet;

use listcast_group::ErrorCode;
use listcast_sim::history::{Action, CallResult, PeerNumber};
use listcast_sim::{Fault, Partition, Simulation};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rayon::prelude::*;

use crate::support::*;

fn create_partition(side: impl IntoIterator<Item = PeerNumber>, peer_count: usize) -> Partition {
    let sources = BTreeSet::from_iter(side);
    let destinations = (0..peer_count).filter(|peer| !sources.contains(peer)).collect();
    Partition { sources, destinations, is_symmetric: true }
}

fn count_live_peers(simulation: &Simulation) -> usize {
    simulation.find_newest_directory().unwrap().live_peer_count()
}

#[test]
fn idle_members_that_fill_most_of_the_ring_notice_a_partition_and_its_end() -> TestResult {
    const PEER_COUNT: usize = 205;
    let mut simulation = start_cluster(1, PEER_COUNT - STORAGE_PEERS.len(), |_| {})?;
    let directory = simulation.find_newest_directory().unwrap();
    assert_eq!(directory.live_peer_count(), PEER_COUNT);
    let partition = create_partition(RECEIVER..PEER_COUNT, PEER_COUNT);
    simulation.apply_fault(Fault::AddPartition(partition.clone()))?;
    simulation.advance_time(SECOND * 12)?;
    assert_eq!((RECEIVER..PEER_COUNT).filter(|&peer| simulation.is_ready(peer)).count(), 0);
    simulation.advance_time(SECOND * 20)?;
    simulation.apply_fault(Fault::RemovePartition(partition))?;
    save_message(&mut simulation)?;
    simulation.advance_time(SECOND * 10)?;
    assert_eq!((RECEIVER..PEER_COUNT).filter(|&peer| count_messages(&simulation, peer) == 0).count(), 0);
    simulation.check_convergence()
}

#[test]
fn member_returns_although_every_peer_that_it_knew_is_gone() -> TestResult {
    let mut simulation = start_cluster(1, 1, |_| {})?;
    let partition = create_partition([SENDER], 11);
    simulation.apply_fault(Fault::AddPartition(partition.clone()))?;
    for _ in STORAGE_PEERS {
        simulation.add_peer(true)?;
    }
    for peer in STORAGE_PEERS {
        simulation.advance_time(SECOND * 20)?;
        simulation.apply_fault(Fault::Retire(peer))?;
    }
    simulation.advance_time(SECOND * 20)?;
    assert_eq!(count_live_peers(&simulation), 5);
    simulation.apply_fault(Fault::RemovePartition(partition))?;
    simulation.advance_time(SECOND * 15)?;
    save_message(&mut simulation)
}

#[test]
fn minority_side_refuses_new_calls_and_is_not_ready() -> TestResult {
    for minority_indexes in [0..1, 0..2, 3..5] {
        let mut simulation = start_cluster(1, 2, |_| {})?;
        let minority = [&list_replicas(&simulation)[minority_indexes.clone()], &[SENDER, RECEIVER]].concat();
        simulation.apply_fault(Fault::AddPartition(create_partition(minority.clone(), 7)))?;
        let send = simulation.create_send(SENDER, 100, false);
        simulation.start_call(SENDER, GROUP, send, SECOND).unwrap();
        simulation.advance_time(SECOND * 3)?;
        // A primary without a quorum says so, also to a peer that has not called it before.
        let callers = if minority_indexes.start == 0 { vec![RECEIVER, SENDER] } else { vec![SENDER] };
        for peer in callers {
            for action in [simulation.create_send(peer, 100, false), Action::Leave { peer }] {
                assert_eq!(simulation.complete_call(peer, GROUP, action)?, CallResult::Refused(ErrorCode::Unavailable));
            }
        }
        simulation.advance_time(SECOND * 20)?;
        assert!(minority.iter().all(|&peer| !simulation.is_ready(peer)), "{minority_indexes:?}");
        simulation.heal_faults()?;
        simulation.advance_time(SECOND * 5)?;
        save_message(&mut simulation)?;
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn call_that_is_held_during_a_short_outage_is_only_delayed() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    let backups = list_replicas(&simulation).split_off(2);
    for backup in backups {
        simulation.apply_fault(Fault::Pause(backup))?;
        simulation.schedule_fault(SECOND * 7, Fault::Resume(backup));
    }
    start_sends(&mut simulation, 1);
    simulation.advance_time(SECOND * 4)?;
    start_sends(&mut simulation, 1);
    let send = simulation.create_send(RECEIVER, 100, false);
    acknowledge_call(&mut simulation, RECEIVER, send)?;
    assert!(simulation.wait_until(SECOND * 3, |simulation| count_messages(simulation, RECEIVER) == 3)?);
    simulation.check_convergence()
}

#[test]
fn idle_peers_stay_ready_without_a_controller_leader_while_a_shard_has_its_quorum() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| {
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (2, 2);
    })?;
    save_message(&mut simulation)?;
    let idle_peers = Vec::from_iter(STORAGE_PEERS.filter(|&peer| simulation.get_counter(peer, "shard_replicas") == 0));
    assert_eq!(idle_peers.len(), 3);
    apply_faults(&mut simulation, idle_peers.into_iter().map(Fault::Kill))?;
    assert!(!simulation.wait_until(SECOND * 90, |simulation| !simulation.is_ready(SENDER))?);
    save_message(&mut simulation)
}

#[test]
fn members_whose_copies_together_exceed_the_uplink_of_the_primary_catch_up() -> TestResult {
    const MEMBERS: std::ops::Range<PeerNumber> = RECEIVER..RECEIVER + 40;
    let mut simulation =
        start_cluster(1, MEMBERS.len() + 1, |configuration| configuration.uplink_bytes_per_second = 4_000_000)?;
    // The group carries 120 KB/s, so one copy for each member is 4.8 MB/s.
    let send_for_one_second = |simulation: &mut Simulation| {
        (0..30).try_for_each(|_| {
            let send = simulation.create_send(SENDER, 4096, false);
            simulation.start_call(SENDER, GROUP, send, SECOND * 10).unwrap();
            simulation.advance_time(SECOND / 30)
        })
    };
    // The members lack different parts.
    for peer in MEMBERS.step_by(2) {
        apply_faults(&mut simulation, [Fault::Kill(peer), Fault::Kill(peer + 1)])?;
        send_for_one_second(&mut simulation)?;
    }
    apply_faults(&mut simulation, MEMBERS.map(Fault::Start))?;
    (0..90).try_for_each(|_| send_for_one_second(&mut simulation))?;
    let saved_count = count_messages(&simulation, SENDER);
    let lags = Vec::from_iter(MEMBERS.map(|peer| saved_count.abs_diff(count_messages(&simulation, peer))));
    assert!(saved_count > 3000 && lags.iter().all(|&lag| lag < 30), "{saved_count} saved, {lags:?}");
    simulation.check_convergence()
}

fn start_outage_with_one_primary() -> Result<Simulation, listcast_sim::check::Violation> {
    let mut simulation = start_cluster(1, 40, |configuration| {
        let settings = &mut configuration.settings;
        (settings.replica_count, settings.write_quorum, settings.initial_shard_count) = (2, 2, 16);
    })?;
    simulation.advance_time(SECOND * 20)?;
    let mut other_peers = list_replicas(&simulation).split_off(1);
    let frame_counts = Vec::from_iter(STORAGE_PEERS.map(|peer| simulation.get_counter(peer, "transport_frames_sent")));
    (0..100).try_for_each(|_| acknowledge_call(&mut simulation, SENDER, Action::Join { peer: SENDER }))?;
    // The backup of `GROUP` has answered each call's entry, and survives with the primary.
    other_peers.sort_by_key(|&peer| simulation.get_counter(peer, "transport_frames_sent") - frame_counts[peer]);
    apply_faults(&mut simulation, other_peers.into_iter().rev().skip(1).map(Fault::Kill))?;
    Ok(simulation)
}

fn has_unready_peer(simulation: &Simulation) -> bool {
    (SENDER..SENDER + 40).any(|peer| !simulation.is_ready(peer))
}

#[test]
fn idle_peers_keep_finding_the_few_shards_that_have_a_quorum() -> TestResult {
    let mut simulation = start_outage_with_one_primary()?;
    simulation.advance_time(SECOND * 40)?;
    assert!(!simulation.wait_until(SECOND * 60, has_unready_peer)?);
    save_message(&mut simulation)
}

#[test]
fn live_primary_without_a_path_to_the_leader_or_to_its_backups_is_replaced() -> TestResult {
    const RELAY: PeerNumber = RECEIVER;
    for reaches_leader in [false, true] {
        let mut simulation = start_cluster(1, 2, |_| {})?;
        while simulation.find_controller_leader() == simulation.find_primary(GROUP) {
            let leader = simulation.find_controller_leader().unwrap();
            simulation.apply_fault(Fault::Kill(leader))?;
            simulation.advance_time(SECOND * 5)?;
            simulation.apply_fault(Fault::Start(leader))?;
            simulation.advance_time(SECOND * 20)?;
        }
        let (replicas, leader) = (list_replicas(&simulation), simulation.find_controller_leader().unwrap());
        let backups = Vec::from_iter(replicas[1..].iter().copied().filter(|&peer| peer != leader));
        let blocked_at_relay = if reaches_leader { backups } else { vec![leader, backups[0]] };
        for partition in [block_links(replicas[0], 0..RELAY), block_links(RELAY, blocked_at_relay)] {
            simulation.apply_fault(Fault::AddPartition(Partition { is_symmetric: true, ..partition }))?;
        }
        start_sends(&mut simulation, 1);
        simulation.advance_time(SECOND * 15)?;
        // The old primary's penalty expires meanwhile.
        for _ in 0..60 {
            save_message(&mut simulation)?;
            simulation.advance_time(SECOND)?;
        }
        simulation.heal_faults()?;
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn first_check_of_an_outage_finds_the_only_primary_with_a_quorum() -> TestResult {
    let mut simulation = start_outage_with_one_primary()?;
    assert!(!simulation.wait_until(SECOND * 20, has_unready_peer)?);
    save_message(&mut simulation)
}

const RANDOM_PEER_COUNT: usize = 8;

/// Returns the peers that `start` reaches over links of which neither direction is in `blocked_links`.
fn find_component(start: PeerNumber, blocked_links: &BTreeSet<(PeerNumber, PeerNumber)>) -> BTreeSet<PeerNumber> {
    let is_connected = |from, to| !blocked_links.contains(&(from, to)) && !blocked_links.contains(&(to, from));
    (0..RANDOM_PEER_COUNT).fold(BTreeSet::from([start]), |component, _| {
        (0..RANDOM_PEER_COUNT).filter(|&to| component.iter().any(|&from| is_connected(from, to))).collect()
    })
}

/// Returns random blocked links that leave a majority of the storage peers in one component, and that component.
fn draw_partial_partition(seed: u64) -> (BTreeSet<(PeerNumber, PeerNumber)>, BTreeSet<PeerNumber>) {
    let mut random = SmallRng::seed_from_u64(seed);
    let (cut_probability, one_way_probability) = (random.random_range(0.3..0.8), [0.0, 0.3][seed as usize % 2]);
    loop {
        let mut blocked_links = BTreeSet::new();
        for (from, to) in (0..RANDOM_PEER_COUNT).flat_map(|from| (0..from).map(move |to| (from, to))) {
            match (random.random_bool(cut_probability), random.random_bool(one_way_probability)) {
                (true, true) => blocked_links.extend([if random.random() { (from, to) } else { (to, from) }]),
                (true, false) => blocked_links.extend([(from, to), (to, from)]),
                (false, _) => {}
            }
        }
        let mut components = STORAGE_PEERS.map(|peer| find_component(peer, &blocked_links));
        if let Some(component) = components.find(|peers| 2 * peers.range(STORAGE_PEERS).count() > STORAGE_PEERS.len()) {
            return (blocked_links, component);
        }
    }
}

/// Returns a description of the failure, if a peer of the majority's component cannot send or receive.
fn run_partial_partition(seed: u64) -> Result<Option<String>, listcast_sim::check::Violation> {
    const ROUND_COUNT: usize = 40;
    let mut simulation = start_cluster(seed, RANDOM_PEER_COUNT - STORAGE_PEERS.len(), |configuration| {
        configuration.topology.site_count = if configuration.seed % 3 == 0 { 3 } else { 1 };
    })?;
    STORAGE_PEERS.into_iter().try_for_each(|peer| acknowledge_call(&mut simulation, peer, Action::Join { peer }))?;
    let (blocked_links, component) = draw_partial_partition(seed);
    apply_faults(
        &mut simulation,
        blocked_links.iter().map(|&(from, to)| Fault::AddPartition(block_links(from, [to]))),
    )?;
    let run_rounds = |simulation: &mut Simulation| {
        let mut calls = Vec::new();
        for _ in 0..ROUND_COUNT {
            for &peer in &component {
                let send = simulation.create_send(peer, if peer % 2 == 0 { 100 } else { 4096 }, false);
                calls.push(simulation.start_call(peer, GROUP, send, SECOND * 10));
            }
            simulation.advance_time(SECOND)?;
        }
        simulation.advance_time(SECOND * 10).map(|()| calls)
    };
    let peer = *component.iter().nth(seed as usize / 4 % component.len()).unwrap();
    // A restarted controller has no vote, so the others must still be a majority.
    if seed % 4 >= 2 && component.range(STORAGE_PEERS).filter(|&&other| other != peer).count() >= 3 {
        simulation.schedule_fault(SECOND * 15, Fault::Kill(peer));
        simulation.schedule_fault(SECOND * 15, Fault::Start(peer));
    }
    run_rounds(&mut simulation)?;
    let calls = run_rounds(&mut simulation)?;
    if calls.contains(&None) {
        return Ok(Some(format!("seed {seed}: the restarted peer accepts no calls")));
    }
    let calls = calls.iter().flatten().map(|&index| &simulation.get_history().calls[index]);
    let failed_calls = Vec::from_iter(calls.filter(|call| !matches!(call.get_result(), CallResult::Acknowledged(_))));
    let message_counts = BTreeSet::from_iter(component.iter().map(|&peer| count_messages(&simulation, peer)));
    let failure = (!failed_calls.is_empty() || message_counts.len() > 1).then(|| {
        let (failed_count, callers) =
            (failed_calls.len(), BTreeSet::from_iter(failed_calls.iter().map(|call| call.peer)));
        format!(
            "seed {seed}: {failed_count} sends of {callers:?} failed, and {component:?} received {message_counts:?}"
        )
    });
    simulation.heal_faults()?;
    simulation.check_convergence().map(|()| failure)
}

#[test]
fn every_peer_with_a_path_to_the_majority_is_served_under_random_partial_partitions() {
    let seed_count = std::env::var("LISTCAST_PARTITION_SEEDS").map_or(40, |count| count.parse().unwrap());
    let run_seed = |seed| run_partial_partition(seed).unwrap_or_else(|error| Some(format!("seed {seed}: {error:?}")));
    let failures: Vec<String> = (0..seed_count).into_par_iter().filter_map(run_seed).collect();
    assert!(failures.is_empty(), "{} of {seed_count} seeds failed: {failures:#?}", failures.len());
}

#[test]
fn restarted_member_is_admitted_through_whichever_member_it_has_its_only_link_to() -> TestResult {
    const MEMBER_COUNT: usize = 10;
    let peers = 0..SENDER + MEMBER_COUNT;
    for relay in SENDER + 1..peers.end {
        let mut simulation = start_cluster(relay as u64, MEMBER_COUNT, |_| {})?;
        simulation.advance_time(SECOND * 60)?;
        let partition = block_links(SENDER, peers.clone().filter(|&peer| peer != relay));
        let partition = Fault::AddPartition(Partition { is_symmetric: true, ..partition });
        apply_faults(&mut simulation, [partition, Fault::Kill(SENDER), Fault::Start(SENDER)])?;
        simulation.advance_time(SECOND * 30)?;
        let send = simulation.create_send(SENDER, 100, false);
        let call = simulation.start_call(SENDER, GROUP, send, SECOND * 5).unwrap();
        simulation.advance_time(SECOND * 5)?;
        let result = simulation.get_history().calls[call].get_result();
        assert!(matches!(result, CallResult::Acknowledged(_)), "relay {relay}: {result:?}");
    }
    Ok(())
}

#[test]
fn sender_reaches_a_primary_behind_one_backup_to_which_it_has_no_link() -> TestResult {
    for member_count in [2, 100] {
        let mut simulation = start_cluster(1, member_count, |_| {})?;
        let (replicas, leader) = (list_replicas(&simulation), simulation.find_controller_leader().unwrap());
        let backup = replicas[1..].iter().copied().find(|&peer| peer != leader).unwrap();
        let other_peers = (0..SENDER + member_count).filter(|&peer| peer != backup);
        for partition in [block_links(replicas[0], other_peers), block_links(SENDER, [backup])] {
            simulation.apply_fault(Fault::AddPartition(Partition { is_symmetric: true, ..partition }))?;
        }
        start_sends(&mut simulation, 1);
        simulation.advance_time(SECOND * 15)?;
        // The longer pause exceeds the lifetime of an idle link.
        for pause_seconds in [1, 1, 1, 40].repeat(3) {
            save_message(&mut simulation)?;
            simulation.advance_time(SECOND * pause_seconds)?;
        }
        let message_counts = (SENDER..SENDER + member_count).map(|peer| count_messages(&simulation, peer));
        assert_eq!(BTreeSet::from_iter(message_counts).len(), 1);
        simulation.heal_faults()?;
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn first_send_of_an_idle_minority_is_refused_before_its_peers_count_as_isolated() -> TestResult {
    for minority_indexes in [0..2, 3..5] {
        let mut simulation = start_cluster(1, 10, |configuration| configuration.settings.initial_shard_count = 16)?;
        simulation.advance_time(SECOND * 20)?;
        save_message(&mut simulation)?;
        let minority = [&list_replicas(&simulation)[minority_indexes], &Vec::from_iter(SENDER..SENDER + 10)].concat();
        simulation.apply_fault(Fault::AddPartition(create_partition(minority.clone(), SENDER + 10)))?;
        simulation.advance_time(SECOND * 10)?;
        let calls = Vec::from_iter(minority.iter().map(|&peer| {
            let send = simulation.create_send(peer, 100, false);
            simulation.start_call(peer, GROUP, send, SECOND).unwrap()
        }));
        simulation.advance_time(SECOND * 2)?;
        for call in calls.into_iter().map(|index| &simulation.get_history().calls[index]) {
            assert!(matches!(call.get_result(), CallResult::Refused(_)), "peer {}: {:?}", call.peer, call.get_result());
        }
        simulation.heal_faults()?;
        save_message(&mut simulation)?;
        simulation.check_convergence()?;
    }
    Ok(())
}
