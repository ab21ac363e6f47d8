//! The erasure of deleted messages from all disks. No threshold is lowered, so no periodic report helps.

use std::time::Duration;

use listcast_group::{CreateOptions, GroupName, GroupSettings, Operation, Response, SendOptions, Sequence};
use listcast_sim::check::Violation;
use listcast_sim::history::PeerNumber;
use listcast_sim::{DiskCondition, Fault, RunConfiguration, Simulation};
use listcast_wire::ThresholdKind;

use crate::support::*;

const NAME: &str = "feature/erased";
const DAY_MILLIS: u64 = 86_400_000;
const PAYLOAD_BYTES: u64 = 200;
/// What a message counts toward `seal_bytes`.
const MESSAGE_BYTES: u64 = PAYLOAD_BYTES + 32;
const ERASURE_TIMEOUT: Duration = Duration::from_secs(30);
/// After this time, a holder reports its copies only every eight minutes.
const PROCESS_AGE: Duration = Duration::from_secs(520);

struct Cluster {
    simulation: Simulation,
    /// The only peer without storage. The lower numbers are the storage hosts.
    sender: PeerNumber,
    last_sequence: Sequence,
}

fn create_payload(sequence: Sequence) -> Vec<u8> {
    format!("{:1$}", format!("<{sequence}>"), PAYLOAD_BYTES as usize).into()
}

impl Cluster {
    /// Starts a shard that seals `run_length` messages at a time, into about 16 segments.
    fn start(host_count: usize, run_length: u64) -> Result<Self, Violation> {
        Self::start_with(host_count, run_length, |_| {})
    }

    fn start_with(host_count: usize, run_length: u64, adjust: fn(&mut RunConfiguration)) -> Result<Self, Violation> {
        let mut configuration = RunConfiguration::new(1, host_count, 1);
        configuration.settings.seal_bytes = Some(run_length * MESSAGE_BYTES);
        (configuration.settings.initial_shard_count, configuration.settings.peers_per_shard) = (1, 1000);
        adjust(&mut configuration);
        let mut cluster = Self { simulation: Simulation::start(configuration)?, sender: host_count, last_sequence: 0 };
        cluster.simulation.wait_until_healthy()?;
        cluster.create_group(NAME, (DAY_MILLIS, false)).map(|()| cluster)
    }

    fn create_group(&mut self, name: &str, (history_ms, is_compact): (u64, bool)) -> TestResult {
        let settings = GroupSettings { history_ms, ..GroupSettings::default() };
        let options = CreateOptions { settings, is_compact, ..CreateOptions::default() }.into();
        self.call_group(name, Operation::JoinOrCreate { peer: None, options }).map(drop)
    }

    fn complete_call(&mut self, operation: Operation) -> Result<Response, Violation> {
        self.call_group(NAME, operation)
    }

    fn send_payload(&mut self, name: &str, payload: Vec<u8>, key: Option<String>) -> TestResult {
        let options = SendOptions { key, ..SendOptions::default() }.into();
        self.call_group(name, Operation::SendWithOptions { payload: payload.into(), options }).map(drop)
    }

    fn call_group(&mut self, name: &str, operation: Operation) -> Result<Response, Violation> {
        self.simulation.start_feature_call(self.sender, name, operation);
        let find_result = |simulation: &Simulation| simulation.get_history().features.calls.last()?.end.clone();
        self.simulation.wait_until(SECOND * 20, |simulation| find_result(simulation).is_some())?;
        Ok(find_result(&self.simulation).unwrap().1.unwrap())
    }

    fn save_messages(&mut self, message_count: u64) -> TestResult {
        for _ in 0..message_count {
            self.last_sequence += 1;
            let send = Operation::Send { payload: create_payload(self.last_sequence).into(), idempotency_key: None };
            assert_eq!(self.complete_call(send)?, Response::Sent { sequence: self.last_sequence });
        }
        Ok(())
    }

    fn delete_message(&mut self, sequence: Sequence) -> TestResult {
        self.complete_call(Operation::DeleteMessage { sequence, requires_sender: true }).map(drop)
    }

    fn is_sealed(&self, sequence: Sequence) -> bool {
        !self.simulation.find_sealed_payload(&create_payload(sequence)).is_empty()
    }

    fn find_unsealed(&self, sequence: Sequence) -> Vec<PeerNumber> {
        self.simulation.find_unsealed_payload(&create_payload(sequence))
    }

    /// Deletes a sealed message, and calls `run_step` until no running peer has it, while some have the next one.
    #[track_caller]
    fn assert_erased(&mut self, sequence: Sequence, mut run_step: impl FnMut(&mut Self) -> TestResult) -> TestResult {
        assert!(self.is_sealed(sequence), "message {sequence} is not sealed");
        self.delete_message(sequence)?;
        let deadline = self.simulation.get_time() + ERASURE_TIMEOUT;
        while self.is_sealed(sequence) || !self.find_unsealed(sequence).is_empty() {
            assert!(self.simulation.get_time() < deadline, "message {sequence} is still on a disk");
            run_step(self)?;
            self.simulation.advance_time(MILLISECOND * 250)?;
        }
        assert!(self.is_sealed(sequence + 1));
        Ok(())
    }

    fn get_primary(&self) -> PeerNumber {
        self.simulation.find_primary_of_name(&NAME.parse().unwrap()).unwrap()
    }

    fn delay_disks(&mut self, latency: Duration) -> TestResult {
        let faults = (0..self.sender).map(|peer| Fault::SetDiskCondition(peer, DiskCondition::Delayed(latency)));
        apply_faults(&mut self.simulation, faults)
    }
}

/// Starts a cluster with one finished run.
fn start_with_run(host_count: usize, run_length: u64) -> Result<Cluster, Violation> {
    let mut cluster = Cluster::start(host_count, run_length)?;
    cluster.save_messages(run_length)?;
    cluster.simulation.advance_time(SECOND * 10).map(|()| cluster)
}

#[test]
fn payload_is_erased_while_one_of_three_hosts_is_down_and_after_its_return() -> TestResult {
    let mut cluster = start_with_run(3, 160)?;
    let stopped_peer = (cluster.get_primary() + 1) % 3;
    cluster.simulation.apply_fault(Fault::Kill(stopped_peer))?;
    cluster.assert_erased(5, |_| Ok(()))?;
    cluster.simulation.apply_fault(Fault::Start(stopped_peer))?;
    cluster.simulation.advance_time(ERASURE_TIMEOUT)?;
    assert_eq!([5, 6].map(|next| cluster.simulation.find_sealed_payload(&create_payload(next)).len()), [0, 3]);
    Ok(())
}

#[test]
fn payload_is_erased_on_the_other_hosts_while_the_reads_of_a_minority_fail() -> TestResult {
    for (host_count, faulty_count) in [(3, 1), (5, 2)] {
        let mut cluster = start_with_run(host_count, 160)?;
        let faulty_peers = Vec::from_iter((1..=faulty_count).map(|next| (cluster.get_primary() + next) % host_count));
        let faults = faulty_peers.iter().map(|&peer| Fault::SetDiskCondition(peer, DiskCondition::FailingReads));
        apply_faults(&mut cluster.simulation, faults)?;
        cluster.delete_message(5)?;
        cluster.simulation.advance_time(ERASURE_TIMEOUT)?;
        let count_healthy_holders = |sequence| {
            let holders = cluster.simulation.find_sealed_payload(&create_payload(sequence));
            holders.iter().filter(|peer| !faulty_peers.contains(peer)).count()
        };
        assert_eq!([5, 6].map(count_healthy_holders), [0, host_count - faulty_count]);
    }
    Ok(())
}

#[test]
fn steady_deletions_in_other_segments_starve_no_erasure() -> TestResult {
    let mut cluster = start_with_run(3, 4000)?;
    cluster.delay_disks(MILLISECOND * 50)?;
    let mut offsets = 1..;
    let mut delete_others = |cluster: &mut Cluster| {
        let offset = offsets.next().unwrap();
        [offset, 300 + offset].into_iter().try_for_each(|sequence| cluster.delete_message(sequence))
    };
    delete_others(&mut cluster)?;
    cluster.assert_erased(3000, delete_others)
}

#[test]
fn payloads_of_an_earlier_run_and_of_the_present_one_are_erased_before_that_ends() -> TestResult {
    let mut cluster = start_with_run(3, 160)?;
    cluster.save_messages(159)?;
    cluster.delay_disks(MILLISECOND * 200)?;
    cluster.save_messages(1)?;
    while !cluster.is_sealed(175) {
        cluster.simulation.advance_time(MILLISECOND * 250)?;
    }
    [5, 165].into_iter().try_for_each(|sequence| cluster.assert_erased(sequence, |_| Ok(())))?;
    assert!(!cluster.is_sealed(320), "the run has ended");
    cluster.simulation.advance_time(SECOND * 60)?;
    assert!(cluster.is_sealed(320));
    Ok(())
}

#[test]
fn new_primary_erases_a_payload_before_it_has_read_the_lists_of_all_segments() -> TestResult {
    let mut cluster = start_with_run(3, 48)?;
    for _ in 0..24 {
        cluster.save_messages(48)?;
        cluster.simulation.advance_time(SECOND * 2)?;
    }
    assert!(cluster.simulation.list_sealed_segments().len() > 200);
    let primary = cluster.get_primary();
    apply_faults(&mut cluster.simulation, [Fault::Kill(primary), Fault::Start(primary)])?;
    cluster.assert_erased(cluster.last_sequence - 50, |_| Ok(()))
}

#[test]
fn copy_of_a_draft_that_a_failover_has_interrupted_is_deleted() -> TestResult {
    let mut cluster = start_with_run(5, 160)?;
    cluster.simulation.advance_time(PROCESS_AGE)?;
    cluster.save_messages(159)?;
    cluster.delay_disks(MILLISECOND * 50)?;
    cluster.save_messages(1)?;
    let primary = cluster.get_primary();
    while cluster.simulation.find_sealed_payload(&create_payload(161)).iter().all(|&peer| peer == primary) {
        cluster.simulation.advance_time(MILLISECOND * 20)?;
    }
    apply_faults(&mut cluster.simulation, [Fault::Kill(primary), Fault::Start(primary)])?;
    cluster.simulation.advance_time(SECOND * 20)?;
    cluster.assert_erased(161, |_| Ok(()))
}

#[test]
fn release_reaches_a_holder_that_was_paused() -> TestResult {
    let mut cluster = start_with_run(5, 160)?;
    cluster.simulation.advance_time(PROCESS_AGE)?;
    let paused_peer = (cluster.get_primary() + 1) % 5;
    cluster.simulation.apply_fault(Fault::Pause(paused_peer))?;
    cluster.simulation.advance_time(SECOND * 20)?;
    cluster.simulation.schedule_fault(SECOND * 10, Fault::Resume(paused_peer));
    cluster.assert_erased(5, |_| Ok(()))
}

#[test]
fn new_primary_erases_a_sealed_payload_of_which_it_has_no_row() -> TestResult {
    let mut cluster = Cluster::start(3, 160)?;
    cluster.save_messages(159)?;
    cluster.delay_disks(MILLISECOND * 50)?;
    cluster.save_messages(1)?;
    while cluster.simulation.list_sealed_segments().len() < 2 {
        cluster.simulation.advance_time(MILLISECOND * 20)?;
    }
    cluster.simulation.apply_fault(Fault::Kill(cluster.get_primary()))?;
    cluster.assert_erased(5, |_| Ok(()))
}

#[test]
fn rows_are_erased_during_a_backup_which_still_gets_them() -> TestResult {
    let mut cluster = Cluster::start_with(3, 100_000, |configuration| {
        configuration.lowered_thresholds.push(ThresholdKind::Snapshot);
    })?;
    cluster.save_messages(300)?;
    cluster.simulation.advance_time(SECOND * 20)?;
    // The first deletion precedes the backup's snapshot, and the others follow it.
    cluster.delete_message(290)?;
    cluster.simulation.start_backup(0, Some(3 * MESSAGE_BYTES));
    cluster.simulation.advance_time(SECOND * 3)?;
    (291..=299).try_for_each(|sequence| cluster.delete_message(sequence))?;
    cluster.simulation.advance_time(ERASURE_TIMEOUT)?;
    assert!(cluster.simulation.is_backup_running());
    assert_eq!([290, 291, 299, 300].map(|sequence| cluster.find_unsealed(sequence).len()), [0, 0, 0, 3]);
    // The simulator checks that the backup has each row that its state needs.
    cluster.simulation.advance_time(SECOND * 90)?;
    cluster.simulation.finish_backup()?.unwrap();
    Ok(())
}

#[test]
fn new_replica_erases_a_dead_row_whose_deletion_its_snapshot_does_not_list() -> TestResult {
    const PURGED: &str = "feature/purged";
    // The files are small, so the erasure of the listed deletions rewrites other ones.
    let mut cluster = Cluster::start_with(2, 100_000, |configuration| configuration.storage_size_shift = 12)?;
    cluster.create_group(PURGED, (DAY_MILLIS, false))?;
    cluster.send_payload(PURGED, create_payload(0), None)?;
    cluster.save_messages(1000)?;
    // A deletion makes the replicas write their rows.
    cluster.delete_message(400)?;
    cluster.simulation.advance_time(SECOND * 10)?;
    cluster.call_group(PURGED, Operation::DeleteMessage { sequence: 1, requires_sender: true })?;
    cluster.call_group(PURGED, Operation::Purge)?;
    for sequence in 401..=660 {
        let deletion = Operation::DeleteMessage { sequence, requires_sender: true };
        cluster.simulation.start_feature_call(cluster.sender, NAME, deletion);
    }
    cluster.simulation.advance_time(MILLISECOND * 500)?;
    let new_peer = cluster.simulation.add_peer(true)?;
    let has_payload =
        |simulation: &Simulation| simulation.find_unsealed_payload(&create_payload(0)).contains(&new_peer);
    assert!(cluster.simulation.wait_until(SECOND * 15, has_payload)?, "the old replicas have erased the row too early");
    cluster.simulation.advance_time(ERASURE_TIMEOUT)?;
    assert_eq!([0, 999].map(|sequence| cluster.find_unsealed(sequence).len()), [0, 3]);
    Ok(())
}

/// Returns the name of a group in the upper or the lower half of the hashes.
fn find_name(is_upper: bool) -> String {
    let mut names = (0..).map(|number| format!("feature/half-{number}"));
    names.find(|name| (name.parse::<GroupName>().unwrap().get_hash() >> 63 == 1) == is_upper).unwrap()
}

#[test]
fn erasure_keeps_the_other_messages_of_a_merged_segment_after_a_split_during_a_stalled_run() -> TestResult {
    let mut cluster = Cluster::start_with(3, 160, |configuration| configuration.settings.peers_per_shard = 2)?;
    let (low, high) = (&find_name(false), &find_name(true));
    [low, high].into_iter().try_for_each(|name| cluster.create_group(name, (DAY_MILLIS, false)))?;
    // These values are never sealed. They keep the disks evenly full.
    cluster.create_group("feature/values", (0, true))?;
    (0..200).try_for_each(|key| cluster.send_payload("feature/values", vec![1; 4000], Some(key.to_string())))?;
    // After the first run and the purge, the messages of `high` have a small segment of their own.
    (1..=4).try_for_each(|number| cluster.send_payload(high, vec![number], None))?;
    (0..160).try_for_each(|_| cluster.send_payload(low, create_payload(0), None))?;
    cluster.simulation.advance_time(SECOND * 10)?;
    cluster.call_group(low, Operation::Purge)?;
    cluster.simulation.advance_time(SECOND * 30)?;
    assert_eq!(cluster.simulation.list_sealed_segments().len(), 1);
    // The second run stalls in the lower half, because the holders are over three quarters full.
    cluster.send_payload(high, create_payload(5), None)?;
    (161..319).try_for_each(|sequence| cluster.send_payload(low, create_payload(sequence), None))?;
    cluster.delay_disks(MILLISECOND * 50)?;
    cluster.send_payload(low, create_payload(319), None)?;
    assert!(cluster.simulation.wait_until(SECOND * 30, |simulation| simulation.list_sealed_segments().len() > 1)?);
    apply_faults(&mut cluster.simulation, (0..3).map(|peer| Fault::SetQuota(peer, 1_050_000)))?;
    cluster.simulation.advance_time(SECOND * 10)?;
    apply_faults(&mut cluster.simulation, (0..3).map(|peer| Fault::SetDiskCondition(peer, DiskCondition::Healthy)))?;
    // An erasure merges the first segment of that run with the small one.
    let delete_message = |cluster: &mut Cluster, name, sequence| {
        cluster.call_group(name, Operation::DeleteMessage { sequence, requires_sender: true })?;
        cluster.simulation.advance_time(SECOND * 15)
    };
    let segment_count = cluster.simulation.list_sealed_segments().len();
    (161..165).try_for_each(|sequence| delete_message(&mut cluster, low, sequence))?;
    assert_eq!(cluster.simulation.list_sealed_segments().len(), segment_count - 1);
    // A new segment needs four of the five hosts, so the run stays stalled.
    for _ in 0..2 {
        cluster.simulation.add_peer(true)?;
        cluster.simulation.advance_time(SECOND * 20)?;
    }
    assert_eq!(cluster.simulation.find_newest_directory().unwrap().shard_count(), 2);
    // The second erasure replaces a segment whose highest index and lowest key are beyond the dropped rows.
    (1..=2).try_for_each(|sequence| delete_message(&mut cluster, high, sequence))?;
    assert!(!cluster.is_sealed(5), "the run has not stalled");
    let result = cluster.call_group(high, Operation::ReadMessages { after: 0, limit: 10 })?;
    let Response::Messages(page) = result else { panic!("{result:?}") };
    let payloads = Vec::from_iter(page.messages.iter().map(|message| message.payload.to_vec()));
    assert_eq!(payloads, [vec![], vec![], vec![3], vec![4], create_payload(5)]);
    Ok(())
}
