//! Blocks and log records that a disk has lost: which of them a shard survives by itself, and what an operator gets.

use listcast_directory::control::OperatorCommand;
use listcast_group::{CreateOptions, DEFAULT_TIMEOUT, Operation, Response, SendOptions};
use listcast_sim::check::Violation;
use listcast_sim::history::{Action, CallResult, PeerNumber};
use listcast_sim::{DiskDamage, Fault, RunConfiguration, Simulation};
use listcast_storage::FileFault;

use crate::support::*;

/// With this many replicas and this write quorum, every entry causes a checkpoint.
fn configure_replication<const REPLICA_COUNT: u8, const WRITE_QUORUM: u8>(configuration: &mut RunConfiguration) {
    (configuration.settings.replica_count, configuration.settings.write_quorum) = (REPLICA_COUNT, WRITE_QUORUM);
    configuration.storage_size_shift = 14;
}

/// Returns the peers with a copy of the shard, the primary first.
fn list_holders(simulation: &Simulation) -> Vec<PeerNumber> {
    list_replicas(simulation).into_iter().filter(|peer| simulation.get_counter(*peer, "shard_groups") > 0).collect()
}

fn lose_blocks(simulation: &mut Simulation, peer: PeerNumber, block_count: usize) -> TestResult {
    apply_faults(simulation, (0..block_count).map(|_| Fault::DamageFiles(peer, FileFault::LostWrite)))
}

#[test]
fn send_whose_only_row_is_lost_does_not_commit_through_a_snapshot() -> TestResult {
    for seed in 1..=4 {
        let mut simulation = start_cluster(seed, 2, configure_replication::<2, 2>)?;
        let holders = list_holders(&simulation);
        // With an even seed, the primary is busy and sends heartbeats when it finds the damage.
        if seed % 2 == 0 {
            (0..50).try_for_each(|_| save_message(&mut simulation))?;
            simulation.schedule_fault(MILLISECOND * 60, Fault::Scrub(holders[0]));
        }
        apply_faults(&mut simulation, [Fault::Kill(RECEIVER), Fault::Pause(holders[1])])?;
        simulation.apply_fault(Fault::AddPartition(block_links(holders[0], [holders[1]])))?;
        start_sends(&mut simulation, 3);
        simulation.advance_time(MILLISECOND * 50)?;
        lose_blocks(&mut simulation, holders[0], 8)?;
        simulation.advance_time(SECOND * 5)?;
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn successor_with_lost_blocks_recovers_them_from_the_former_primary() -> TestResult {
    for seed in 1..=4 {
        let mut simulation = start_cluster(seed, 2, |configuration| {
            configure_replication::<2, 2>(configuration);
            configuration.settings.initial_shard_count = 8;
        })?;
        let holders = list_holders(&simulation);
        simulation.apply_fault(Fault::Kill(RECEIVER))?;
        for group in 1..100 {
            simulation.complete_call(
                SENDER,
                group,
                Action::Create { members: vec![SENDER, RECEIVER], is_open: true },
            )?;
        }
        // A block that also has rows of a longer log leaves a hole that includes the successor's first entry.
        for group in 0..100 {
            let send = simulation.create_send(SENDER, 10, false);
            simulation.start_call(SENDER, group, send, DEFAULT_TIMEOUT).unwrap();
        }
        simulation.advance_time(SECOND * 2)?;
        lose_blocks(&mut simulation, holders[1], 32)?;
        simulation.apply_fault(Fault::Pause(holders[0]))?;
        save_message(&mut simulation)?;
        simulation.check_convergence()?;
    }
    Ok(())
}

/// The damaged log and one other may be the write quorum of a send, and that other disk may have been rolled back.
#[test]
fn three_replicas_with_a_damaged_log_wait_after_a_full_restart_until_an_operator_excludes_a_rollback() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| {
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (3, 2)
    })?;
    let damaged_peer = list_holders(&simulation)[0];
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    save_message(&mut simulation)?;
    apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::CutPower))?;
    apply_faults(&mut simulation, (0..64).map(|_| Fault::DamageDisk(damaged_peer, DiskDamage::LoseRecord)))?;
    apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::Start))?;
    simulation.advance_time(SECOND * 20)?;
    let send = simulation.create_send(SENDER, 100, false);
    assert!(!matches!(simulation.complete_call(SENDER, GROUP, send)?, CallResult::Acknowledged(_)));
    let status = simulation.query_cluster_status(SENDER)?.unwrap();
    assert_eq!(status.unavailable_shards[0].awaited_peers.len(), 1, "{status:?}");
    simulation.submit_command(SENDER, OperatorCommand::TrustLogs { version: status.directory_version });
    simulation.check_convergence()
}

fn call_compact_group(simulation: &mut Simulation, operation: Operation) -> Result<Response, Violation> {
    let index = simulation.get_history().features.calls.len();
    simulation.start_feature_call(SENDER, "feature/lost", operation);
    simulation
        .wait_until(2 * DEFAULT_TIMEOUT, |simulation| simulation.get_history().features.calls[index].end.is_some())?;
    Ok(simulation.get_history().features.calls[index].end.clone().unwrap().1.unwrap())
}

#[test]
fn history_and_state_pages_omit_the_messages_that_an_operator_gave_up() -> TestResult {
    const KEY_COUNT: usize = 100;
    let mut simulation = start_cluster(1, 2, |configuration| {
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (1, 1);
        configuration.storage_size_shift = 8;
    })?;
    let options = CreateOptions { is_compact: true, ..CreateOptions::default() };
    let members = vec![simulation.get_peer_id(SENDER)];
    call_compact_group(&mut simulation, Operation::CreateWithOptions { members, options: options.into() })?;
    for key in 0..KEY_COUNT {
        let options = SendOptions { key: Some(format!("{key:03}")), ..SendOptions::default() }.into();
        call_compact_group(&mut simulation, Operation::SendWithOptions { payload: vec![1; 4000].into(), options })?;
    }
    let primary = list_replicas(&simulation)[0];
    lose_blocks(&mut simulation, primary, 4)?;
    simulation.apply_fault(Fault::Scrub(primary))?;
    simulation.advance_time(SECOND * 30)?;
    let outage = simulation.query_cluster_status(SENDER)?.unwrap().unavailable_shards.remove(0);
    let epoch = outage.recoverable_epoch.unwrap();
    simulation.submit_command(
        SENDER,
        OperatorCommand::RecoverShard { shard: outage.shard, epoch, wall_time: simulation.get_wall_time() },
    );
    simulation.advance_time(SECOND)?;

    let mut results = Vec::new();
    // With the first limit, some pages have only a lost message.
    for limit in [1, 1000] {
        let (mut messages, mut next_after) = (Vec::new(), Some(0));
        while let Some(after) = next_after {
            let response = call_compact_group(&mut simulation, Operation::ReadMessages { after, limit })?;
            let Response::Messages(page) = response else { panic!("expected messages, got {response:?}") };
            messages.extend(page.messages.iter().map(|message| message.sequence));
            next_after = page.next_after;
        }
        let (mut entries, mut next_after) = (Vec::new(), Some(None));
        while let Some(after) = next_after {
            let response = call_compact_group(&mut simulation, Operation::ReadState { after, limit })?;
            let Response::State(page) = response else { panic!("expected a state, got {response:?}") };
            entries.extend(page.entries.iter().map(|entry| entry.sequence));
            next_after = page.next_after.map(Some);
        }
        results.extend([messages, entries]);
    }
    assert!((KEY_COUNT / 2..KEY_COUNT).contains(&results[0].len()), "{results:?}");
    assert!(results.iter().all(|sequences| *sequences == results[0]), "{results:?}");
    Ok(())
}

/// The audit of the segments opens the primary's files, where a lost record leaves an earlier one of the same group.
#[test]
fn lost_records_of_a_running_primary_lose_no_message() -> TestResult {
    for seed in 1..=16 {
        let mut simulation = start_cluster(seed, 2, |configuration| {
            configuration.enable_sealing(1 << 20);
            configuration.storage_size_shift = 11;
        })?;
        for index in 0..8 + seed as usize % 16 {
            let group = 1 + index;
            simulation.complete_call(
                SENDER,
                group,
                Action::Create { members: vec![SENDER, RECEIVER], is_open: true },
            )?;
            start_sends(&mut simulation, 1 + index % 3);
            simulation.advance_time(MILLISECOND * 400)?;
        }
        let primary = list_replicas(&simulation)[0];
        lose_blocks(&mut simulation, primary, 3)?;
        simulation.advance_time(SECOND * 4)?;
        simulation.apply_fault(Fault::Scrub(primary))?;
        simulation.check_convergence()?;
    }
    Ok(())
}
