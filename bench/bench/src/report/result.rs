//! One machine's result and its file format.

use super::AuditSummary;
use crate::{
    arguments::CommonArguments,
    check::Verdict,
    driver::Driver,
    measure::{BacklogFigures, LogDigest, Measurements, StageEvents, StepUsage},
    phase::ScheduledPhase,
};
use anyhow::{Context, Result};
use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use listcast_workload::Workload;
use serde::{Deserialize, Serialize};
use std::io::{Read, Write};

/// The start of a result file, with the version of its format. Postcard in gzip follows.
const FILE_MAGIC: &[u8] = b"listcast bench result 8\n";
const MAX_DECOMPRESSED_BYTES: u64 = 64 << 20;

/// What all machines of a run agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunDescription {
    pub system: String,
    pub machine_count: u32,
    pub workload: Workload,
    pub replicas: Option<u8>,
    pub write_quorum: Option<u8>,
    pub latency_limit_ms: f64,
    pub has_absent_members: bool,
}

impl RunDescription {
    pub fn new(system: &str, machine_count: u32, arguments: &CommonArguments) -> Result<Self> {
        Ok(Self {
            system: system.into(),
            machine_count,
            workload: arguments.create_workload(machine_count)?,
            replicas: arguments.replicas,
            write_quorum: arguments.write_quorum,
            latency_limit_ms: arguments.latency_limit.as_secs_f64() * 1e3,
            has_absent_members: arguments.has_absent_members(),
        })
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Setup {
    /// From the start of the first node until every node was ready.
    pub ready_seconds: f64,
    /// From the start of the first node until the cluster had settled.
    pub start_seconds: f64,
    /// Whether `--settle-timeout` ended that wait.
    pub is_unsettled: bool,
    /// From the first group creation until all groups existed and every application had subscribed.
    pub create_seconds: f64,
    pub created_group_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MachineResult {
    pub description: RunDescription,
    pub machine_index: u32,
    pub setup: Setup,
    pub backlog: BacklogFigures,
    /// The number of phases of the whole run, if that is known in advance.
    pub planned_phase_count: Option<usize>,
    pub phases: Vec<ScheduledPhase>,
    pub measurements: Measurements,
    /// The findings of this machine's applications that need no audit.
    pub verdict: Verdict,
    /// The audits of all machines together, in order.
    pub audits: Vec<AuditSummary>,
    /// The latencies that the last of `audits` found.
    pub audit_measurements: Measurements,
    pub logs: LogDigest,
    pub stage_events: StageEvents,
    /// What the machine was doing when it wrote the result.
    pub step: String,
    pub finished_steps: Vec<StepUsage>,
    /// The largest possible distance of this machine's clock from the reference clock during the run.
    pub clock_error_us: u64,
}

impl MachineResult {
    pub fn new(description: RunDescription, machine_index: u32) -> Self {
        let (setup, phases, measurements, verdict, audits, audit_measurements, logs, step) = Default::default();
        Self {
            description,
            machine_index,
            setup,
            phases,
            measurements,
            verdict,
            audits,
            audit_measurements,
            logs,
            step,
            stage_events: StageEvents::default(),
            finished_steps: Vec::new(),
            backlog: BacklogFigures::default(),
            planned_phase_count: None,
            clock_error_us: 0,
        }
    }

    pub fn copy_measurements(&mut self, driver: &Driver) {
        (self.phases, self.verdict) = (driver.list_phases(), driver.collect_verdict());
        (self.measurements, self.backlog) = (driver.collect_measurements(), driver.get_backlog_figures());
        self.stage_events = driver.shared.stage_events.lock().clone();
        // Equal IDs then compress well.
        self.stage_events.events.sort_unstable();
    }

    /// Adds an audit, which replaces an earlier attempt of the same scope.
    pub fn record_audit(&mut self, summary: AuditSummary, measurements: Measurements) {
        self.audits.retain(|earlier| earlier.get_scope() < summary.get_scope());
        self.audits.push(summary);
        self.audit_measurements = measurements;
    }

    pub fn encode(&self) -> Result<Vec<u8>> {
        let mut encoder = GzEncoder::new(FILE_MAGIC.to_vec(), Compression::best());
        encoder.write_all(&listcast_wire::encode(self))?;
        Ok(encoder.finish()?)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let compressed = bytes.strip_prefix(FILE_MAGIC).context("not a result file of this version of listcast")?;
        let mut encoded = Vec::new();
        GzDecoder::new(compressed).take(MAX_DECOMPRESSED_BYTES).read_to_end(&mut encoded)?;
        Ok(listcast_wire::decode(&encoded)?)
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

    /// Creates the result of a machine that delivers 5,000 messages/s, with latencies of 0.3 to 1,000 ms.
    pub fn create_result(machine_index: u32, phase_count: u8, phase_seconds: u64) -> MachineResult {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(machine_index.into());
        let (mut measurements, mut phases) = (Measurements::default(), Vec::new());
        for index in 0..phase_count {
            let phase = format!("name=<b>{index},duration={phase_seconds}s,rate=1000").parse().unwrap();
            let phase = ScheduledPhase { index, start_second: 1_800_000_000 + u64::from(index) * phase_seconds, phase };
            for second in phase.get_seconds() {
                let counts = measurements.timeline.entry(second).or_default();
                (counts.acknowledged_count, counts.delivery_count) =
                    (random.random_range(450..550), random.random_range(4500..5500));
                (counts.max_stall_us, counts.max_delivery_latency_us) =
                    (random.random_range(0..99_000), random.random_range(0..99_000));
            }
            let statistics = measurements.get_phase(index);
            statistics.usage.machine_count = 1;
            let others = [
                &mut statistics.undisturbed_latency,
                &mut statistics.acknowledgment_latency,
                &mut statistics.schedule_lag,
            ];
            for histogram in statistics.delivery_latency.iter_mut().chain(others) {
                (0..phase_seconds * 1000)
                    .for_each(|_| histogram.record_duration((300.0 / (random.random::<f64>() + 3e-4)) as u64));
            }
            phases.push(phase);
        }
        let description = RunDescription {
            system: "listcast".into(),
            machine_count: 2,
            workload: Workload::new(1, 300, 6000, Vec::new()).unwrap(),
            replicas: None,
            write_quorum: None,
            latency_limit_ms: 50.0,
            has_absent_members: false,
        };
        let verdict = Verdict { delivery_count: 10, audited_count: 10, ..Verdict::default() };
        let audit = crate::check::Audit { verdict: verdict.clone(), ..Default::default() };
        let audits = vec![AuditSummary::new(phases.len(), &audit, true, true)];
        let verdict = Verdict { audited_count: 0, ..verdict };
        MachineResult {
            phases,
            measurements,
            verdict,
            audits,
            clock_error_us: 100,
            ..MachineResult::new(description, machine_index)
        }
    }

    #[test]
    fn result_of_20_minutes_in_10_phases_fits_60_kilobytes() {
        let bytes = create_result(0, 10, 120).encode().unwrap();
        assert!(bytes.len() < 60_000, "{} bytes", bytes.len());
        assert_eq!(MachineResult::decode(&bytes).unwrap().encode().unwrap(), bytes);
    }

    #[test]
    fn damaged_file_is_refused() {
        let bytes = create_result(0, 1, 1).encode().unwrap();
        assert!((0..bytes.len()).all(|length| MachineResult::decode(&bytes[..length]).is_err()));
    }
}
