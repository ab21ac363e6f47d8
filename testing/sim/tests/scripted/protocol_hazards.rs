//! Histories that a rule of the protocol exists for, and that random faults rarely produce.

use listcast_sim::history::{Action, CallResult};
use listcast_sim::{DiskCondition, DiskDamage, Fault, Partition, Simulation};

use crate::support::*;

#[test]
fn send_during_an_unanswered_proposal_needs_the_proposed_quorum_too() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| {
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (4, 2);
    })?;
    // With seven controllers, two replicas cannot commit a configuration by themselves.
    let added_peers = (0..6).map(|_| simulation.add_peer(true)).collect::<Result<Vec<_>, _>>()?;
    simulation.advance_time(SECOND * 30)?;
    simulation.wait_until_healthy()?;
    let primary = simulation.find_primary(GROUP).unwrap();
    let (backups, others): (Vec<_>, Vec<_>) = (STORAGE_PEERS.chain(added_peers).filter(|peer| *peer != primary))
        .partition(|peer| simulation.get_counter(*peer, "shard_groups") > 0);
    let (kept, dropped) = ([backups[0], backups[2]], backups[1]);
    let set_condition = |peer, condition| Fault::SetDiskCondition(peer, condition);

    // Marking the receiver down is a proposal too, so it must precede the one that is awaited below.
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    simulation.advance_time(SECOND * 5)?;
    // The primary proposes the configuration without `dropped`, and the controllers log that without committing it.
    apply_faults(&mut simulation, [set_condition(dropped, DiskCondition::Stalled)])?;
    save_message(&mut simulation)?;
    simulation.advance_time(SECOND)?;
    apply_faults(&mut simulation, others.iter().chain(&kept).map(|peer| set_condition(*peer, DiskCondition::Stalled)))?;
    let count_proposals = |simulation: &Simulation| -> u64 {
        let peers = others.iter().chain(&backups).chain([&primary]);
        peers.map(|peer| simulation.get_counter(*peer, "controller_proposal_count")).sum()
    };
    let proposal_count = count_proposals(&simulation);
    let is_proposed = simulation.wait_until(SECOND * 2, |simulation| count_proposals(simulation) > proposal_count)?;
    assert!(is_proposed, "the controllers logged no configuration");
    // This send reaches a write quorum of the old configuration only.
    let partition = Partition { sources: [primary].into(), destinations: kept.into(), is_symmetric: false };
    apply_faults(&mut simulation, [set_condition(dropped, DiskCondition::Healthy), Fault::AddPartition(partition)])?;
    start_sends(&mut simulation, 1);
    simulation.advance_time(MILLISECOND * 20)?;
    apply_faults(&mut simulation, [Fault::Retire(primary), Fault::Retire(dropped)])?;
    simulation.heal_faults()?;
    simulation.advance_time(SECOND * 10)?;
    save_message(&mut simulation)?;
    simulation.check_convergence()
}

#[test]
fn only_replica_refuses_after_a_rollback_to_an_earlier_epoch() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| {
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (1, 1);
    })?;
    let replica = simulation.find_primary(GROUP).unwrap();
    apply_faults(&mut simulation, [Fault::BackUpDisk(replica), Fault::Kill(replica), Fault::Start(replica)])?;
    save_message(&mut simulation)?;
    assert_eq!(simulation.find_primary(GROUP), Some(replica));
    apply_faults(&mut simulation, [Fault::DamageDisk(replica, DiskDamage::RollBack), Fault::Start(replica)])?;
    simulation.advance_time(SECOND * 10)?;
    let result = simulation.complete_call(SENDER, GROUP, Action::Describe)?;
    assert!(matches!(result, CallResult::Refused(_)), "{result:?}");
    Ok(())
}

#[test]
fn deposed_primary_gives_a_restarted_member_no_stale_cursor() -> TestResult {
    for seed in 0..8 {
        let mut simulation = start_cluster(seed, 2, |configuration| configuration.settings.initial_shard_count = 8)?;
        simulation.discard_cursors(SENDER);
        save_message(&mut simulation)?;
        let deposed = simulation.find_primary(GROUP).unwrap();
        let isolation = Partition { is_symmetric: true, ..block_links(deposed, 0..=RECEIVER) };
        simulation.apply_fault(Fault::AddPartition(isolation.clone()))?;
        acknowledge_call(&mut simulation, SENDER, Action::Ack { sequence: 1 })?;
        simulation.advance_time(SECOND)?;
        // The new incarnation hears only from the deposed primary, which learns of it and not of its own successor.
        let successor = simulation.find_primary(GROUP).unwrap();
        apply_faults(&mut simulation, [Fault::Pause(successor), Fault::Kill(SENDER), Fault::Start(SENDER)])?;
        simulation.advance_time(MILLISECOND * 200)?;
        apply_faults(&mut simulation, STORAGE_PEERS.filter(|peer| *peer != deposed).map(Fault::Pause))?;
        simulation.apply_fault(Fault::RemovePartition(isolation))?;
        simulation.advance_time(SECOND * 10)?;
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn idle_deposed_primary_answers_no_read() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    simulation.advance_time(SECOND * 3)?;
    let deposed = simulation.find_primary(GROUP).unwrap();
    let isolation = Partition { is_symmetric: true, ..block_links(deposed, 0..=RECEIVER) };
    simulation.apply_fault(Fault::AddPartition(isolation))?;
    save_message(&mut simulation)?;
    simulation.complete_call(deposed, GROUP, Action::Describe)?;
    simulation.check_convergence()
}
