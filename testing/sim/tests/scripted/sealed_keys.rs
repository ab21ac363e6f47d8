//! Idempotency keys that only segments have, and reads of segments that a rewrite overtakes.

use listcast_group::{DEFAULT_TIMEOUT, GapReason, Response};
use listcast_sim::check::{Violation, check_history};
use listcast_sim::history::{Action, CallResult, PeerNumber};
use listcast_sim::{DiskCondition, Fault, RunConfiguration, Simulation};

use crate::segments::*;
use crate::support::*;

/// What a key counts toward `seal_bytes`.
const KEY_BYTES: usize = 40;
/// The ninth byte of the key of a fingerprint row.
const FINGERPRINT_KIND: u8 = b'y';
/// A storage peer without a replica, which is the only member of a second group.
const OTHER_RECEIVER: PeerNumber = 11;

/// A send with a key, and its result.
type SavedSend = (Action, CallResult);

fn save_keyed_sends(simulation: &mut Simulation, send_count: usize) -> Result<Vec<SavedSend>, Violation> {
    let save_send = |_| {
        let send = simulation.create_send(SENDER, 10, true);
        let result = simulation.complete_call(SENDER, GROUP, send.clone())?;
        assert!(matches!(result, CallResult::Acknowledged(Response::Sent { .. })), "{result:?}");
        Ok((send, result))
    };
    (0..send_count).map(save_send).collect()
}

fn assert_retries(simulation: &mut Simulation, sends: &[SavedSend]) -> TestResult {
    for (send, expected) in sends {
        assert_eq!(simulation.complete_call(SENDER, GROUP, send.clone())?, *expected);
    }
    Ok(())
}

fn get_primary_counter(simulation: &Simulation, name: &str) -> u64 {
    simulation.get_counter(simulation.find_primary(GROUP).unwrap(), name)
}

/// Starts a cluster whose replicas have dropped the rows of the returned keys. No message is retained.
fn start_with_sealed_keys(key_count: usize) -> Result<(Simulation, Vec<SavedSend>), Violation> {
    let mut simulation = start_sealing_cluster(key_count * KEY_BYTES)?;
    simulation.apply_fault(Fault::Start(RECEIVER))?;
    simulation.wait_until_healthy()?;
    let sends = save_keyed_sends(&mut simulation, key_count)?;
    simulation.advance_time(SECOND * 30).map(|()| (simulation, sends))
}

#[test]
fn retries_find_the_keys_of_many_runs_also_at_a_new_primary() -> TestResult {
    let mut simulation = start_sealing_cluster(50 * KEY_BYTES)?;
    let mut sends = Vec::new();
    for _ in 0..8 {
        sends.extend(save_keyed_sends(&mut simulation, 50)?);
        simulation.advance_time(SECOND * 5)?;
    }
    simulation.apply_fault(Fault::Start(RECEIVER))?;
    simulation.advance_time(SECOND * 30)?;
    simulation.apply_fault(Fault::Kill(simulation.find_primary(GROUP).unwrap()))?;
    simulation.advance_time(SECOND * 20)?;
    assert_retries(&mut simulation, &sends)?;
    let read_count = get_primary_counter(&simulation, "shard_sealed_key_read_count");
    assert!(read_count >= 350, "{read_count}");
    simulation.check_convergence()
}

#[test]
fn key_whose_holders_are_down_delays_its_retry_and_few_new_keys() -> TestResult {
    let (mut simulation, sends) = start_with_sealed_keys(1)?;
    let holders = list_first_holders(&simulation);
    apply_faults(&mut simulation, holders.iter().copied().map(Fault::Kill))?;
    simulation.advance_time(SECOND * 20)?;
    assert_eq!(simulation.complete_call(SENDER, GROUP, sends[0].0.clone())?, CallResult::Unknown);
    // A simulated fingerprint has 16 values.
    save_keyed_sends(&mut simulation, 1)?;
    apply_faults(&mut simulation, holders.into_iter().map(Fault::Start))?;
    assert_retries(&mut simulation, &sends)?;
    simulation.check_convergence()
}

#[test]
fn hole_among_the_fingerprints_saves_no_retry_again() -> TestResult {
    let (mut simulation, sends) = start_with_sealed_keys(1)?;
    lose_rows(&mut simulation, FINGERPRINT_KIND)?;
    assert_eq!(simulation.complete_call(SENDER, GROUP, sends[0].0.clone())?, CallResult::Unknown);
    // A new leader would not know of the hole yet.
    move_leadership_to_replica(&mut simulation)?;
    // These holders cannot supply the fingerprints before the rows are given up.
    let holders = list_first_holders(&simulation);
    apply_faults(&mut simulation, holders.iter().copied().map(Fault::Kill))?;
    accept_row_loss(&mut simulation)?;
    assert_eq!(simulation.complete_call(SENDER, GROUP, sends[0].0.clone())?, CallResult::Unknown);
    apply_faults(&mut simulation, holders.into_iter().map(Fault::Start))?;
    simulation.advance_time(SECOND * 10)?;
    assert_retries(&mut simulation, &sends)
}

#[test]
fn segments_keep_their_keys_for_the_period_and_no_longer() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration: &mut RunConfiguration| {
        configuration.enable_sealing(20 * KEY_BYTES as u64);
        configuration.settings.retention = SECOND * 60;
    })?;
    let sends = save_keyed_sends(&mut simulation, 40)?;
    simulation.advance_time(SECOND * 55)?;
    assert_retries(&mut simulation, &sends)?;
    assert!(get_primary_counter(&simulation, "shard_sealed_key_read_count") >= 20);
    assert!(simulation.wait_until(SECOND * 40, |simulation| simulation.list_sealed_segments().is_empty())?);
    simulation.check_convergence()
}

/// Returns a cluster in which a rewrite of the segment with the returned send waits for the disks of its holders.
fn start_with_stalled_rewrite() -> Result<(Simulation, SavedSend), Violation> {
    let mut simulation = start_sealing_cluster(64 * PAYLOAD_BYTES)?;
    move_leadership_to_replica(&mut simulation)?;
    simulation.complete_call(SENDER, 1, Action::Create { members: vec![OTHER_RECEIVER], is_open: true })?;
    simulation.apply_fault(Fault::Kill(OTHER_RECEIVER))?;
    let saved = save_keyed_sends(&mut simulation, 1)?.remove(0);
    for _ in 0..62 {
        let send = simulation.create_send(SENDER, PAYLOAD_BYTES, false);
        simulation.complete_call(SENDER, 1, send)?;
    }
    simulation.advance_time(SECOND * 30)?;
    simulation.apply_fault(Fault::Start(OTHER_RECEIVER))?;
    assert!(simulation.wait_until(SECOND * 30, |next| get_primary_counter(next, "shard_retained_messages") == 1)?);
    set_holder_condition(&mut simulation, DiskCondition::Delayed(SECOND * 4))?;
    let list_pulled_bytes = |simulation: &Simulation| {
        iter_storage_peers().map(|peer| simulation.get_counter(peer, "holder_pulled_bytes")).collect::<Vec<_>>()
    };
    let pulled_bytes = list_pulled_bytes(&simulation);
    assert!(simulation.wait_until(SECOND * 30, |simulation| list_pulled_bytes(simulation) != pulled_bytes)?);
    // The controllers' disks must let `RECEIVER` start.
    let counts = pulled_bytes.into_iter().zip(list_pulled_bytes(&simulation));
    let idle_peers = iter_storage_peers().zip(counts).filter(|(_, (before, after))| before == after);
    apply_faults(&mut simulation, idle_peers.map(|(peer, _)| Fault::SetDiskCondition(peer, DiskCondition::Healthy)))?;
    Ok((simulation, saved))
}

fn set_holder_condition(simulation: &mut Simulation, condition: DiskCondition) -> TestResult {
    let replicas = list_replica_peers(simulation);
    let holders = iter_storage_peers().filter(|peer| !replicas.contains(peer));
    apply_faults(simulation, holders.map(|peer| Fault::SetDiskCondition(peer, condition)))
}

/// Lets the primary finish the first lookup that `start_read` causes, and the second one only after the rewrite.
fn overtake_second_lookup(
    simulation: &mut Simulation,
    start_read: impl Fn(&mut Simulation) -> TestResult,
) -> TestResult {
    let primary = simulation.find_primary(GROUP).unwrap();
    let [stall, resume] =
        [DiskCondition::StalledReads, DiskCondition::Healthy].map(|next| Fault::SetDiskCondition(primary, next));
    simulation.apply_fault(stall.clone())?;
    start_read(simulation)?;
    simulation.advance_time(MILLISECOND * 50)?;
    simulation.apply_fault(resume.clone())?;
    // The disk sees a condition at the peer's next flush, and takes at least 500 µs for the read that it then starts.
    simulation.advance_time(MILLISECOND / 10)?;
    simulation.apply_fault(stall)?;
    simulation.advance_time(MILLISECOND * 50)?;
    assert_eq!(get_primary_counter(simulation, "shard_segment_rewrite_count"), 0);
    set_holder_condition(simulation, DiskCondition::Healthy)?;
    let is_rewritten = |simulation: &Simulation| simulation.get_counter(primary, "shard_segment_rewrite_count") > 0;
    assert!(simulation.wait_until(SECOND * 5, is_rewritten)?);
    simulation.apply_fault(resume)?;
    simulation.advance_time(SECOND * 10)
}

#[test]
fn rewrite_during_the_lookup_of_locations_gives_no_gap() -> TestResult {
    let (mut simulation, _) = start_with_stalled_rewrite()?;
    overtake_second_lookup(&mut simulation, |simulation| {
        let fetch_count = get_primary_counter(simulation, "shard_fetch_count");
        simulation.apply_fault(Fault::Start(RECEIVER))?;
        assert!(
            simulation.wait_until(SECOND * 3, |next| get_primary_counter(next, "shard_fetch_count") > fetch_count)?
        );
        Ok(())
    })?;
    assert_eq!((count_messages(&simulation, RECEIVER), count_gaps(&simulation, GapReason::Lost)), (1, 0));
    Ok(())
}

#[test]
fn rewrite_during_the_lookup_of_fingerprints_saves_no_retry_again() -> TestResult {
    let (mut simulation, saved) = start_with_stalled_rewrite()?;
    overtake_second_lookup(&mut simulation, |simulation| {
        simulation.start_call(SENDER, GROUP, saved.0.clone(), DEFAULT_TIMEOUT).unwrap();
        Ok(())
    })?;
    assert_eq!(get_primary_counter(&simulation, "shard_send_count"), 63);
    assert_retries(&mut simulation, &[saved])?;
    check_history(simulation.get_history(), &[]).map(drop)
}
