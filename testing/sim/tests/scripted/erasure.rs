//! The erasure of deleted messages from the holders' disks. No threshold is lowered, so no periodic report helps.

use std::time::Duration;

use listcast_group::{CreateOptions, GroupSettings, Operation, Response, Sequence};
use listcast_sim::check::Violation;
use listcast_sim::history::PeerNumber;
use listcast_sim::{DiskCondition, Fault, RunConfiguration, Simulation};

use crate::support::*;

const NAME: &str = "feature/erased";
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
        let mut configuration = RunConfiguration::new(1, host_count, 1);
        configuration.settings.seal_bytes = Some(run_length * MESSAGE_BYTES);
        (configuration.settings.initial_shard_count, configuration.settings.peers_per_shard) = (1, 1000);
        let mut cluster = Self { simulation: Simulation::start(configuration)?, sender: host_count, last_sequence: 0 };
        cluster.simulation.wait_until_healthy()?;
        let settings = GroupSettings { history_ms: 86_400_000, ..GroupSettings::default() };
        let options = CreateOptions { settings, ..CreateOptions::default() }.into();
        cluster.complete_call(Operation::JoinOrCreate { peer: None, options }).map(|_| cluster)
    }

    fn complete_call(&mut self, operation: Operation) -> Result<Response, Violation> {
        self.simulation.start_feature_call(self.sender, NAME, operation);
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

    /// Deletes a sealed message, and calls `run_step` until no running holder has it, while some have the next one.
    #[track_caller]
    fn assert_erased(&mut self, sequence: Sequence, mut run_step: impl FnMut(&mut Self) -> TestResult) -> TestResult {
        assert!(self.is_sealed(sequence), "message {sequence} is not sealed");
        self.delete_message(sequence)?;
        let deadline = self.simulation.get_time() + ERASURE_TIMEOUT;
        while self.is_sealed(sequence) {
            assert!(self.simulation.get_time() < deadline, "message {sequence} is still sealed");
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
