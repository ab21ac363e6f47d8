//! Scripted faults, most of them modelled on public failures of other systems. Each ends with all the checkers.

use std::collections::BTreeSet;
use std::time::Duration;

use listcast_group::{DEFAULT_TIMEOUT, ErrorCode, Response};
use listcast_sim::check::Violation;
use listcast_sim::history::{Action, CallResult, GroupNumber, Observation, PeerNumber};
use listcast_sim::{DiskCondition, DiskDamage, Fault, Partition, RunConfiguration, Simulation};

type TestResult = Result<(), Violation>;

const GROUP: GroupNumber = 0;
/// The two peers without storage, which follow the five storage peers.
const SENDER: PeerNumber = 5;
const RECEIVER: PeerNumber = 6;
const STORAGE_PEERS: std::ops::Range<PeerNumber> = 0..5;
const RETENTION: Duration = Duration::from_secs(60);

fn create_configuration() -> RunConfiguration {
    let mut configuration = RunConfiguration::new(1, STORAGE_PEERS.len(), 2);
    configuration.settings.initial_shard_count = 2;
    configuration
}

/// Starts a healthy cluster whose `GROUP` has the members `SENDER` and `RECEIVER`.
fn start_cluster(configuration: RunConfiguration) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::start(configuration)?;
    simulation.wait_until_healthy()?;
    create_group(&mut simulation)?;
    Ok(simulation)
}

fn create_group(simulation: &mut Simulation) -> TestResult {
    acknowledge_call(simulation, SENDER, Action::Create { members: vec![SENDER, RECEIVER], is_open: true })
}

fn acknowledge_call(simulation: &mut Simulation, peer: PeerNumber, action: Action) -> TestResult {
    let result = simulation.complete_call(peer, GROUP, action)?;
    assert!(matches!(result, CallResult::Acknowledged(_)), "{result:?}");
    Ok(())
}

fn send_message(simulation: &mut Simulation) -> Result<CallResult, Violation> {
    let send = simulation.create_send(SENDER, 100, false);
    simulation.complete_call(SENDER, GROUP, send)
}

/// Pipelines `message_count` sends and returns at the instant of the last acknowledgment.
fn save_messages(simulation: &mut Simulation, message_count: usize, byte_count: usize) -> TestResult {
    for _ in 1..message_count {
        let send = simulation.create_send(SENDER, byte_count, false);
        simulation.start_call(SENDER, GROUP, send, DEFAULT_TIMEOUT);
    }
    let send = simulation.create_send(SENDER, byte_count, false);
    acknowledge_call(simulation, SENDER, send)
}

fn apply_faults(simulation: &mut Simulation, faults: impl IntoIterator<Item = Fault>) -> TestResult {
    faults.into_iter().try_for_each(|fault| simulation.apply_fault(fault))
}

/// Returns the numbers of messages and of gap notices that `peer` has received in `GROUP`.
fn count_events(simulation: &Simulation, peer: PeerNumber) -> (usize, usize) {
    let records = || simulation.get_history().records.iter().filter(move |record| record.peer == peer);
    (
        records().filter(|record| matches!(record.observation, Observation::Message { group: GROUP, .. })).count(),
        records().filter(|record| matches!(record.observation, Observation::Gap { group: GROUP, .. })).count(),
    )
}

#[test]
fn saved_messages_survive_power_loss_everywhere_and_the_loss_of_their_sender() -> TestResult {
    let mut simulation = start_cluster(create_configuration())?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    save_messages(&mut simulation, 20, 100)?;
    apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::CutPower).chain([Fault::Retire(SENDER)]))?;
    simulation.check_convergence()?;
    assert_eq!(count_events(&simulation, RECEIVER), (20, 0));
    Ok(())
}

#[test]
fn sends_resume_within_one_simulated_second_after_the_primary_is_killed() -> TestResult {
    let mut simulation = start_cluster(create_configuration())?;
    simulation.apply_fault(Fault::Kill(simulation.find_primary(GROUP).unwrap()))?;
    let start = simulation.get_time();
    save_messages(&mut simulation, 1, 100)?;
    let stall = simulation.get_time() - start;
    assert!(stall <= Duration::from_secs(1), "{stall:?}");
    simulation.check_convergence()
}

#[test]
fn isolated_primary_gives_no_stale_answer() -> TestResult {
    let mut simulation = start_cluster(create_configuration())?;
    let primary = simulation.find_primary(GROUP).unwrap();
    let others = (0..=RECEIVER).filter(|peer| *peer != primary).collect();
    let partition = Partition { sources: BTreeSet::from([primary]), destinations: others, is_symmetric: true };
    simulation.apply_fault(Fault::AddPartition(partition))?;
    acknowledge_call(&mut simulation, SENDER, Action::Join { peer: primary })?;
    let send = simulation.create_send(primary, 100, false);
    for action in [send, Action::Describe] {
        let result = simulation.complete_call(primary, GROUP, action)?;
        assert!(matches!(result, CallResult::Unknown | CallResult::Refused(ErrorCode::Unavailable)), "{result:?}");
    }
    simulation.check_convergence()
}

#[test]
fn restart_on_an_old_disk_loses_nothing() -> TestResult {
    for damage in [DiskDamage::RollBack, DiskDamage::Truncate, DiskDamage::Erase] {
        let mut simulation = start_cluster(create_configuration())?;
        let primary = simulation.find_primary(GROUP).unwrap();
        apply_faults(&mut simulation, [Fault::BackUpDisk(primary), Fault::Kill(RECEIVER)])?;
        save_messages(&mut simulation, 10, 100)?;
        apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::CutPower).chain([Fault::DamageDisk(primary, damage)]))?;
        simulation.check_convergence()?;
        assert_eq!(count_events(&simulation, RECEIVER), (10, 0), "{damage:?}");
    }
    Ok(())
}

#[test]
fn shard_refuses_until_its_only_intact_replica_returns() -> TestResult {
    let mut configuration = create_configuration();
    (configuration.settings.replica_count, configuration.settings.write_quorum) = (1, 1);
    let mut simulation = start_cluster(configuration)?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    save_messages(&mut simulation, 3, 100)?;
    simulation.apply_fault(Fault::Kill(simulation.find_primary(GROUP).unwrap()))?;
    simulation.advance_time(Duration::from_secs(30))?;
    assert_eq!(send_message(&mut simulation)?, CallResult::Refused(ErrorCode::Unavailable));
    let status = simulation.query_cluster_status(SENDER)?.unwrap();
    assert_eq!(status.unavailable_shards[0].awaited_peers.len(), 1);
    simulation.check_convergence()?;
    assert_eq!(count_events(&simulation, RECEIVER), (3, 0));
    Ok(())
}

#[test]
fn full_disks_refuse_sends_and_keep_saved_messages() -> TestResult {
    let mut simulation = start_cluster(create_configuration())?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    save_messages(&mut simulation, 5, 100)?;
    apply_faults(&mut simulation, STORAGE_PEERS.map(|peer| Fault::SetDiskCondition(peer, DiskCondition::AtQuota)))?;
    apply_faults(&mut simulation, STORAGE_PEERS.flat_map(|peer| [Fault::Kill(peer), Fault::Start(peer)]))?;
    simulation.advance_time(Duration::from_secs(10))?;
    assert_eq!(send_message(&mut simulation)?, CallResult::Refused(ErrorCode::StorageFull));
    simulation.check_convergence()?;
    assert_eq!(count_events(&simulation, RECEIVER), (5, 0));
    Ok(())
}

#[test]
fn keyed_retry_after_failover_and_sender_restart_returns_the_original_sequence() -> TestResult {
    let mut simulation = start_cluster(create_configuration())?;
    let send = simulation.create_send(SENDER, 100, true);
    acknowledge_call(&mut simulation, SENDER, send.clone())?;
    save_messages(&mut simulation, 3, 100)?;
    let primary = simulation.find_primary(GROUP).unwrap();
    apply_faults(
        &mut simulation,
        [Fault::Kill(primary), Fault::DamageDisk(SENDER, DiskDamage::Erase), Fault::Start(SENDER)],
    )?;
    simulation.advance_time(Duration::from_secs(900))?;
    let result = simulation.complete_call(SENDER, GROUP, send)?;
    assert_eq!(result, CallResult::Acknowledged(Response::Sent { sequence: 1 }));
    simulation.check_convergence()
}

#[test]
fn gap_notice_comes_only_after_the_retention_period() -> TestResult {
    for (offline_time, expected_counts) in [(RETENTION - Duration::from_secs(1), (4, 0)), (RETENTION * 3 / 2, (0, 1))] {
        let mut configuration = create_configuration();
        configuration.settings.retention = RETENTION;
        let mut simulation = start_cluster(configuration)?;
        simulation.apply_fault(Fault::Kill(RECEIVER))?;
        save_messages(&mut simulation, 4, 100)?;
        simulation.advance_time(offline_time)?;
        simulation.check_convergence()?;
        assert_eq!(count_events(&simulation, RECEIVER), expected_counts, "offline for {offline_time:?}");
    }
    Ok(())
}

#[test]
fn offline_peer_receives_exactly_its_memberships_across_leave_and_recreation() -> TestResult {
    let mut simulation = start_cluster(create_configuration())?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    save_messages(&mut simulation, 1, 100)?;
    acknowledge_call(&mut simulation, SENDER, Action::Leave { peer: RECEIVER })?;
    save_messages(&mut simulation, 2, 100)?;
    acknowledge_call(&mut simulation, SENDER, Action::Join { peer: RECEIVER })?;
    save_messages(&mut simulation, 4, 100)?;
    acknowledge_call(&mut simulation, SENDER, Action::Delete)?;
    create_group(&mut simulation)?;
    save_messages(&mut simulation, 8, 100)?;
    // Long enough for the directory to remove the peer.
    simulation.advance_time(Duration::from_secs(900))?;
    simulation.check_convergence()?;
    assert_eq!(count_events(&simulation, RECEIVER), (1 + 4 + 8, 0));
    Ok(())
}

#[test]
fn peer_that_was_paused_until_its_removal_catches_up() -> TestResult {
    let mut simulation = start_cluster(create_configuration())?;
    let primary = simulation.find_primary(GROUP).unwrap();
    apply_faults(&mut simulation, [Fault::Pause(RECEIVER), Fault::Pause(primary)])?;
    save_messages(&mut simulation, 3, 100)?;
    simulation.advance_time(Duration::from_secs(900))?;
    simulation.check_convergence()?;
    assert_eq!(count_events(&simulation, RECEIVER), (3, 0));
    Ok(())
}

#[test]
fn backlog_of_a_stalled_reader_survives_the_replacement_of_every_storage_peer() -> TestResult {
    const BATCH_COUNT: usize = 15;
    const BATCH_MESSAGE_COUNT: usize = 200;
    let mut simulation = start_cluster(create_configuration())?;
    simulation.set_subscriber_stalled(RECEIVER, true);
    for _ in 0..BATCH_COUNT {
        save_messages(&mut simulation, BATCH_MESSAGE_COUNT, 4096)?;
    }
    for peer in STORAGE_PEERS {
        simulation.add_peer(true)?;
        simulation.apply_fault(Fault::Retire(peer))?;
        simulation.wait_until_healthy()?;
    }
    assert_eq!(count_events(&simulation, SENDER), (BATCH_COUNT * BATCH_MESSAGE_COUNT, 0));
    simulation.check_convergence()?;
    assert_eq!(count_events(&simulation, RECEIVER), (BATCH_COUNT * BATCH_MESSAGE_COUNT, 0));
    Ok(())
}

#[test]
fn growth_under_load_splits_shards() -> TestResult {
    let mut configuration = create_configuration();
    configuration.settings.peers_per_shard = 32;
    let mut simulation = start_cluster(configuration)?;
    let shard_count = simulation.find_newest_directory().unwrap().shard_count();
    simulation.start_workload();
    for _ in 0..100 {
        simulation.add_peer(true)?;
        simulation.advance_time(Duration::from_millis(100))?;
    }
    simulation.check_convergence()?;
    assert!(simulation.find_newest_directory().unwrap().shard_count() > shard_count);
    Ok(())
}

#[test]
fn drain_of_the_controller_leader_ends_although_its_replacement_shares_its_host() -> Result<(), Violation> {
    let mut configuration = RunConfiguration::new(1, 7, 0);
    configuration.topology.peers_per_host = 2;
    let mut simulation = Simulation::start(configuration)?;
    simulation.wait_until_healthy()?;
    let peers = [simulation.find_controller_leader().unwrap(), 6];
    assert_eq!(simulation.evacuate_peers(&peers, Duration::from_secs(30))?.len(), peers.len());
    Ok(())
}

#[test]
fn former_controller_that_has_a_new_address_becomes_a_controller_again() -> Result<(), Violation> {
    for seed in 1..=6 {
        let mut simulation = Simulation::start(RunConfiguration::new(seed, 8, 0))?;
        simulation.wait_until_healthy()?;
        // Every controller has the address of the first leader.
        let first_leader = simulation.find_controller_leader().unwrap();
        for fault in [Fault::DamageDisk(first_leader, listcast_sim::DiskDamage::Erase), Fault::Start(first_leader)] {
            simulation.apply_fault(fault)?;
            simulation.advance_time(Duration::from_secs(15))?;
        }
        simulation.apply_fault(Fault::Retire(simulation.find_controller_leader().unwrap()))?;
        simulation.wait_until_healthy()?;
        assert_eq!(simulation.query_cluster_status(first_leader)?.unwrap().controllers.len(), 7, "seed {seed}");
    }
    Ok(())
}
