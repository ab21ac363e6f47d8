//! The figures of a run. Their names are the keys of the JSON report.

use super::{
    AuditSummary, MachineResult, RunDescription, Setup,
    audits::{CheckOutcome, format_outcome},
    machines::MachineSummary,
    overview::Overview,
    stages::{SampledDelivery, StageSummary},
    steps::StepSummary,
};
use crate::{
    check::Verdict,
    measure::{
        BacklogFigures, Histogram, LogDigest, Measurements, NodeUsage, PhaseStatistics, Role, RoleUsage, Second,
        SizeClass, Usage,
    },
    phase::{Phase, ScheduledPhase},
};
use anyhow::{Context, Result, ensure};
use serde::{Serialize, Serializer};
use std::collections::{BTreeMap, BTreeSet};

const DATAGRAM_COUNTER: &str = "transport_datagrams_sent";
const BYTE_COUNTER: &str = "transport_bytes_sent";
const LOG_ENTRY_COUNTER: &str = "shard_entry_count";
const KEY_AGREEMENT_COUNTER: &str = "transport_key_agreements";
const FSYNC_COUNTER: &str = "storage_sync_count";
const BYTES_PER_MIB: f64 = 1_048_576.0;

/// JSON has no infinite number, so an infinite latency is the string `"inf"`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Milliseconds(pub f64);

impl Serialize for Milliseconds {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0.is_finite() { serializer.serialize_f64(self.0) } else { serializer.serialize_str("inf") }
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Latency {
    pub count: u64,
    pub infinite_count: u64,
    pub p50_ms: Milliseconds,
    pub p99_ms: Milliseconds,
    pub p999_ms: Milliseconds,
    pub max_ms: Milliseconds,
}

impl Latency {
    pub fn get_finite_share(&self) -> f64 {
        1.0 - self.infinite_count as f64 / self.count as f64
    }

    pub fn summarize(histogram: &Histogram) -> Option<Self> {
        let get_quantile = |quantile| histogram.get_quantile_ms(quantile).map(Milliseconds);
        Some(Self {
            count: histogram.get_count(),
            infinite_count: histogram.infinite_count(),
            p50_ms: get_quantile(0.5)?,
            p99_ms: get_quantile(0.99)?,
            p999_ms: get_quantile(0.999)?,
            max_ms: get_quantile(1.0)?,
        })
    }
}

/// A quantity divided by the acknowledged sends and by the deliveries of a phase.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Cost {
    pub per_send: f64,
    pub per_delivery: f64,
}

/// The nodes that have one role at the end of a phase. Private memory is resident memory that no file backs.
#[derive(Debug, Serialize)]
pub struct RoleSummary {
    pub node_count: u64,
    pub cores: f64,
    pub busiest_node_cores: f64,
    pub busiest_node: NodeUsage,
    pub private_p50_mib: f64,
    pub private_p99_mib: f64,
    pub private_max_mib: f64,
}

#[derive(Debug, Serialize)]
pub struct Resources {
    pub roles: BTreeMap<Role, RoleSummary>,
    pub node_cores: f64,
    pub driver_cores: f64,
    pub busiest_node_cores: f64,
    pub busiest_controller_cores: f64,
    /// Of the nodes and the driver together.
    pub deliveries_per_cpu_second: Option<f64>,
    pub deliveries_per_node_cpu_second: Option<f64>,
    pub node_cpu_us: Option<Cost>,
    pub driver_cpu_us: Option<Cost>,
    pub datagrams: Option<Cost>,
    pub bytes: Option<Cost>,
    pub fsyncs: Option<Cost>,
    pub log_entries: Option<Cost>,
    pub key_agreements: Option<Cost>,
    pub node_context_switches: Option<Cost>,
    pub driver_context_switches: Option<Cost>,
    pub node_memory_mib: f64,
    pub largest_node_memory_mib: f64,
    pub driver_memory_mib: f64,
    /// The growth of each counter in the nodes' status.
    pub counters: BTreeMap<String, u64>,
}

impl Resources {
    pub fn summarize(usage: &Usage, counts: &Second, seconds: f64) -> Self {
        let (send_count, delivery_count) = (counts.acknowledged_count as f64, counts.delivery_count as f64);
        let get_cost = |total: u64| {
            let cost = Cost { per_send: total as f64 / send_count, per_delivery: total as f64 / delivery_count };
            (total > 0 && send_count > 0.0 && delivery_count > 0.0).then_some(cost)
        };
        let get_counter_cost = |name| get_cost(*usage.counters.get(name)?);
        let get_efficiency = |cpu_us: u64| (cpu_us > 0).then(|| delivery_count * 1e6 / cpu_us as f64);
        let get_cores = |cpu_us: u64| cpu_us as f64 / 1e6 / seconds;
        let summarize_role = |usage: &RoleUsage| RoleSummary {
            node_count: usage.count_nodes(),
            cores: get_cores(usage.cpu_us),
            busiest_node_cores: get_cores(usage.busiest_node.cpu_us),
            busiest_node: usage.busiest_node.clone(),
            private_p50_mib: usage.get_memory_mib(0.5),
            private_p99_mib: usage.get_memory_mib(0.99),
            private_max_mib: usage.get_memory_mib(1.0),
        };
        let get_busiest_cores = |is_selected: fn(Role) -> bool| {
            let selected = usage.roles.iter().filter(|(role, _)| is_selected(**role));
            get_cores(selected.map(|(_, usage)| usage.busiest_node.cpu_us).max().unwrap_or(0))
        };
        Self {
            roles: usage.roles.iter().map(|(&role, usage)| (role, summarize_role(usage))).collect(),
            node_cores: get_cores(usage.node_cpu_us),
            driver_cores: get_cores(usage.driver_cpu_us),
            busiest_node_cores: get_busiest_cores(|_| true),
            busiest_controller_cores: get_busiest_cores(|role| {
                matches!(role, Role::Controller | Role::ControllerWithShard)
            }),
            deliveries_per_cpu_second: get_efficiency(usage.node_cpu_us + usage.driver_cpu_us),
            deliveries_per_node_cpu_second: get_efficiency(usage.node_cpu_us),
            node_cpu_us: get_cost(usage.node_cpu_us),
            driver_cpu_us: get_cost(usage.driver_cpu_us),
            datagrams: get_counter_cost(DATAGRAM_COUNTER),
            bytes: get_counter_cost(BYTE_COUNTER),
            fsyncs: get_counter_cost(FSYNC_COUNTER),
            log_entries: get_counter_cost(LOG_ENTRY_COUNTER),
            key_agreements: get_counter_cost(KEY_AGREEMENT_COUNTER),
            node_context_switches: get_cost(usage.node_context_switch_count),
            driver_context_switches: get_cost(usage.driver_context_switch_count),
            node_memory_mib: usage.node_memory_bytes as f64 / BYTES_PER_MIB,
            largest_node_memory_mib: usage.largest_node_memory_bytes as f64 / BYTES_PER_MIB,
            driver_memory_mib: usage.driver_memory_bytes as f64 / BYTES_PER_MIB,
            counters: usage.counters.clone(),
        }
    }
}

#[derive(Debug, Serialize)]
pub struct PhaseSummary {
    #[serde(flatten)]
    pub phase: Phase,
    /// Seconds since the start of the first phase.
    pub start_second: u64,
    /// Whether p99 is below the latency limit, also in the last quarter of the phase, where a backlog would show.
    pub has_passed: bool,
    pub sends_per_second: f64,
    pub deliveries_per_second: f64,
    /// The deliveries that the acknowledged sends owe to the groups' initial members.
    pub owed_deliveries_per_second: f64,
    pub acknowledged_share: Option<f64>,
    pub delivery: Option<Latency>,
    pub delivery_by_group_size: Vec<(&'static str, Option<Latency>)>,
    pub delivery_to_undisturbed_members: Option<Latency>,
    /// The same, without the hot group.
    pub delivery_in_other_groups: Option<Latency>,
    pub delivery_to_last_member: Option<Latency>,
    pub delivery_to_last_undisturbed_member: Option<Latency>,
    pub acknowledgment: Option<Latency>,
    /// Of the sends that were refused as `overloaded`.
    pub refusal: Option<Latency>,
    pub membership_change: Option<Latency>,
    pub catch_up: Option<Latency>,
    pub schedule_lag: Option<Latency>,
    /// Present if the nodes and the driver have logged [`listcast_wire::timing`].
    pub stages: Option<StageSummary>,
    /// The longest time to the result of a send whose sender stayed online.
    pub longest_stall_ms: f64,
    pub longest_stall_second: u64,
    pub failures: BTreeMap<String, u64>,
    pub departures: BTreeMap<String, u64>,
    /// Sends that were not made, because their machine was late for the phase.
    pub skipped_send_count: u64,
    pub resources: Resources,
    /// The machines that have completed the phase.
    pub machines: Vec<MachineSummary>,
}

impl PhaseSummary {
    fn summarize(
        scheduled: &ScheduledPhase,
        measurements: &Measurements,
        results: &[MachineResult],
        sampled_deliveries: &[SampledDelivery],
        first_second: u64,
        limit_ms: f64,
    ) -> Self {
        let default_statistics = PhaseStatistics::default();
        let statistics = measurements.phases.get(usize::from(scheduled.index)).unwrap_or(&default_statistics);
        let (range, seconds) = (scheduled.get_seconds(), f64::from(scheduled.phase.seconds));
        let sum_seconds = |start: u64| measurements.sum_seconds(std::iter::once(start..range.end));
        let (total, tail) =
            (sum_seconds(range.start), sum_seconds(range.end - u64::from(scheduled.phase.seconds.div_ceil(4))));
        let worst_second = measurements.timeline.range(range.clone()).max_by_key(|(_, second)| second.max_stall_us);
        let delivery = Latency::summarize(&statistics.merge_delivery_latencies());
        let acknowledgment = Latency::summarize(&statistics.acknowledgment_latency);
        let by_size = statistics.delivery_latency.iter().map(Latency::summarize);
        Self {
            phase: scheduled.phase.clone(),
            start_second: range.start.saturating_sub(first_second),
            has_passed: delivery.is_none_or(|latency| latency.p99_ms.0 < limit_ms)
                && tail.late_count * 100 <= tail.delivery_count,
            sends_per_second: total.acknowledged_count as f64 / seconds,
            deliveries_per_second: total.delivery_count as f64 / seconds,
            owed_deliveries_per_second: total.owed_count as f64 / seconds,
            acknowledged_share: acknowledgment.map(|latency| latency.get_finite_share()),
            delivery,
            delivery_by_group_size: SizeClass::NAMES.into_iter().zip(by_size).collect(),
            delivery_to_undisturbed_members: Latency::summarize(&statistics.undisturbed_latency),
            delivery_in_other_groups: Latency::summarize(&statistics.other_group_latency),
            delivery_to_last_member: Latency::summarize(&statistics.last_member_latency),
            delivery_to_last_undisturbed_member: Latency::summarize(&statistics.last_undisturbed_latency),
            acknowledgment,
            refusal: Latency::summarize(&statistics.refusal_latency),
            membership_change: Latency::summarize(&statistics.membership_latency),
            catch_up: Latency::summarize(&statistics.catch_up_time),
            schedule_lag: Latency::summarize(&statistics.schedule_lag),
            stages: StageSummary::summarize(sampled_deliveries, range.clone()),
            longest_stall_ms: total.max_stall_us as f64 / 1e3,
            longest_stall_second: worst_second.map_or(0, |(second, _)| second.saturating_sub(first_second)),
            failures: statistics.count_failures(),
            departures: statistics.departures.clone(),
            skipped_send_count: statistics.skipped_send_count,
            machines: results.iter().filter_map(|result| MachineSummary::summarize(result, &[scheduled])).collect(),
            resources: Resources::summarize(&statistics.usage, &total, seconds),
        }
    }
}

#[derive(Debug, Serialize)]
pub struct TimelineRow {
    /// Seconds since the start of the first phase.
    pub second: u64,
    #[serde(flatten)]
    pub counts: Second,
}

#[derive(Debug, Serialize)]
pub struct Report {
    #[serde(flatten)]
    pub description: RunDescription,
    /// Whether every recorded delivery was audited, and none was wrong or missing.
    pub is_correct: bool,
    pub outcome: CheckOutcome,
    pub verdict: Verdict,
    pub audits: Vec<AuditSummary>,
    /// The machines by what they were doing when they wrote their results.
    pub steps: BTreeMap<String, Vec<u32>>,
    pub finished_steps: Vec<StepSummary>,
    pub logs: LogDigest,
    /// Machines without a result, or that were lost before the last audit. The figures have only what they had written.
    pub missing_machines: Vec<u32>,
    /// The largest possible error of a latency between two machines.
    pub clock_error_ms: f64,
    /// The Unix time of the start of the first phase.
    pub start_time: u64,
    #[serde(flatten)]
    pub setup: Setup,
    pub groups_created_per_second: f64,
    pub backlog: BacklogFigures,
    /// The phases that at least one machine has completed.
    pub phases: Vec<PhaseSummary>,
    pub overviews: Vec<Overview>,
    /// The index of the phase that a search ended with, if it passed.
    pub search_result: Option<usize>,
    /// The index of the phase with the peak rate of an overload test.
    pub peak_phase: Option<usize>,
    pub timeline: Vec<TimelineRow>,
}

impl Report {
    /// Merges the results of the machines of one run.
    pub fn merge_results(results: &[MachineResult]) -> Result<Self> {
        let first = results.iter().max_by_key(|result| result.phases.len()).context("there is no result")?;
        let (mut measurements, mut verdict, mut setup) =
            (Measurements::default(), Verdict::default(), Setup::default());
        let (mut machine_indexes, mut steps, mut logs) =
            (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new(), LogDigest::default());
        let mut backlog = BacklogFigures::default();
        for result in results {
            let (index, is_same_run) = (result.machine_index, is_same_run(first, result));
            ensure!(is_same_run, "the results of machines {} and {index} are from different runs", first.machine_index);
            ensure!(machine_indexes.insert(index), "there are two results of machine {index}");
            measurements.merge(&result.measurements);
            verdict.merge(&result.verdict);
            backlog.merge(&result.backlog);
            steps.entry(result.step.clone()).or_default().push(index);
            logs.merge_machine(index, &result.logs);
            setup.ready_seconds = setup.ready_seconds.max(result.setup.ready_seconds);
            setup.is_unsettled |= result.setup.is_unsettled;
            setup.start_seconds = setup.start_seconds.max(result.setup.start_seconds);
            setup.create_seconds = setup.create_seconds.max(result.setup.create_seconds);
            setup.created_group_count += result.setup.created_group_count;
        }
        let get_last_attempt =
            |result: &&MachineResult| result.audits.last().map(|audit| (audit.get_scope(), audit.seconds.to_bits()));
        let audited = results.iter().max_by_key(get_last_attempt).unwrap_or(first);
        measurements.merge(&audited.audit_measurements);
        let planned_scope = first.planned_phase_count.map(|count| (count, first.description.has_absent_members));
        let (outcome, verdict) =
            judge_run(verdict, audited.audits.last(), planned_scope.unwrap_or((first.phases.len(), false)));
        let is_missing = |index: &u32| {
            !machine_indexes.contains(index)
                || audited.audits.last().is_some_and(|audit| audit.absent_machines.contains(index))
        };
        let is_completed = |phase: &&ScheduledPhase| {
            measurements.phases.get(usize::from(phase.index)).is_some_and(|phase| phase.usage.machine_count > 0)
        };
        let phases: Vec<_> = first.phases.iter().filter(is_completed).collect();
        let mut clock_errors_us: Vec<_> = results.iter().map(|result| result.clock_error_us).collect();
        clock_errors_us.sort_unstable();
        let (description, start_time) =
            (first.description.clone(), first.phases.first().map_or(0, |phase| phase.start_second));
        let deliveries =
            SampledDelivery::join_events(&Vec::from_iter(results.iter().map(|result| &result.stage_events)));
        let summarize = |phase| {
            PhaseSummary::summarize(
                phase,
                &measurements,
                results,
                &deliveries,
                start_time,
                description.latency_limit_ms,
            )
        };
        let rows = measurements.timeline.range(start_time..);
        Ok(Self {
            is_correct: outcome == CheckOutcome::Passed,
            outcome,
            audits: audited.audits.clone(),
            steps,
            finished_steps: StepSummary::summarize_all(results),
            logs,
            verdict,
            missing_machines: (0..description.machine_count).filter(is_missing).collect(),
            clock_error_ms: clock_errors_us.iter().rev().take(2).map(|&error_us| error_us as f64 / 1e3).sum(),
            start_time,
            setup,
            groups_created_per_second: setup.created_group_count as f64 / setup.create_seconds,
            backlog,
            phases: phases.iter().copied().map(summarize).collect(),
            overviews: Overview::summarize_all(&phases, &measurements, results),
            search_result: None,
            peak_phase: None,
            timeline: rows.map(|(second, &counts)| TimelineRow { second: second - start_time, counts }).collect(),
            description,
        })
    }

    pub fn format_verdict(&self) -> String {
        format!("check {}", format_outcome(self.outcome, &self.verdict))
    }

    pub fn require_correct(&self) -> Result<()> {
        ensure!(self.is_correct, "{}", self.format_verdict());
        Ok(())
    }
}

/// Combines the last audit of a run, which should have `scope`, with the `immediate` findings of the whole run.
fn judge_run(immediate: Verdict, audit: Option<&AuditSummary>, scope: (usize, bool)) -> (CheckOutcome, Verdict) {
    let (mut outcome, mut verdict) =
        audit.map_or((CheckOutcome::Unfinished, Verdict::default()), |audit| (audit.outcome, audit.verdict.clone()));
    if audit.is_none_or(|audit| audit.get_scope() < scope) {
        verdict.delivery_count = verdict.delivery_count.max(immediate.delivery_count);
        outcome = if outcome == CheckOutcome::Failed { outcome } else { CheckOutcome::Unfinished };
    }
    // The audit has counted the immediate findings that its machines had by then.
    for (&violation, &count) in &immediate.violations {
        let total = verdict.violations.entry(violation).or_default();
        (*total, outcome) = (count.max(*total), CheckOutcome::Failed);
    }
    let examples: Vec<_> = immediate.examples.iter().filter(|example| !verdict.examples.contains(example)).collect();
    examples.into_iter().for_each(|example| verdict.add_example(example));
    (outcome, verdict)
}

/// `other` may have been written earlier than `latest`.
fn is_same_run(latest: &MachineResult, other: &MachineResult) -> bool {
    latest.description == other.description && latest.phases.starts_with(&other.phases)
}

#[cfg(test)]
mod tests {
    use super::{super::result::tests::create_result, *};

    #[test]
    fn results_of_one_run_add_up() {
        let report = Report::merge_results(&[create_result(0, 2, 4), create_result(1, 2, 4)]).unwrap();
        assert!(report.is_correct && report.missing_machines.is_empty());
        assert!((9000.0..11_000.0).contains(&report.phases[1].deliveries_per_second));
        assert_eq!((report.phases[1].delivery.unwrap().count, report.timeline.len()), (40_000, 8));
        assert_eq!(report.clock_error_ms, 0.2);
    }

    #[test]
    fn missing_foreign_and_unaudited_results_are_detected() {
        let mut result = create_result(1, 1, 1);
        assert!(Report::merge_results(&[result.clone(), result.clone()]).is_err());
        assert!(Report::merge_results(&[result.clone(), create_result(0, 1, 2)]).is_err());
        result.audits.clear();
        let report = Report::merge_results(&[result]).unwrap();
        assert_eq!((report.is_correct, report.missing_machines), (false, vec![0]));
    }

    #[test]
    fn results_of_different_ages_keep_an_earlier_audit_and_leave_the_run_unfinished() {
        let (earlier, mut later) = (create_result(0, 1, 4), create_result(1, 3, 4));
        let paused = MachineResult { planned_phase_count: Some(3), ..earlier.clone() };
        assert_eq!(Report::merge_results(&[paused]).unwrap().outcome, CheckOutcome::Unfinished);
        later.audits = earlier.audits.clone();
        later.measurements.phases[2].usage.machine_count = 0;
        let report = Report::merge_results(&[earlier.clone(), later.clone()]).unwrap();
        assert_eq!((report.outcome, report.audits[0].outcome), (CheckOutcome::Unfinished, CheckOutcome::Passed));
        assert_eq!(report.phases.iter().map(|phase| phase.machines.len()).collect::<Vec<_>>(), [2, 1]);
        later.verdict.record_violation(crate::check::Violation::WrongPayload, format_args!(""));
        assert_eq!(Report::merge_results(&[earlier, later]).unwrap().outcome, CheckOutcome::Failed);
    }

    #[test]
    fn run_with_absent_members_is_unfinished_until_their_backlog_is_audited() {
        let mut result = MachineResult { planned_phase_count: Some(1), ..create_result(0, 1, 1) };
        result.description.has_absent_members = true;
        assert_eq!(Report::merge_results(&[result.clone()]).unwrap().outcome, CheckOutcome::Unfinished);
        result.record_audit(AuditSummary { covers_backlog: true, ..result.audits[0].clone() }, Measurements::default());
        let report = Report::merge_results(&[result]).unwrap();
        assert_eq!((report.outcome, report.audits.len()), (CheckOutcome::Passed, 2));
    }

    #[test]
    fn overview_merges_phases_by_name_and_compares_churn_with_its_baseline() {
        let mut result = create_result(0, 4, 4);
        result.measurements.timeline.values_mut().for_each(|second| second.delivery_count = 1000);
        for (index, datagram_count) in [100, 140, 900, 160].into_iter().enumerate() {
            result.measurements.phases[index].usage.counters.insert(DATAGRAM_COUNTER.into(), datagram_count);
        }
        for ScheduledPhase { phase, .. } in &mut result.phases[1..] {
            (phase.name, phase.churn) = ("churn".into(), 0.02);
        }
        result.phases[2].phase.join_count = 1;
        let [baseline, churn] = &Report::merge_results(&[result]).unwrap().overviews[..] else {
            panic!("expected 2 names")
        };
        assert_eq!(baseline.churn_datagram_ratio, None);
        assert!((churn.churn_datagram_ratio.unwrap() - 1.5).abs() < 1e-9);
        let latencies = [churn.delivery, churn.delivery_in_join_burst, churn.delivery_outside_join_burst];
        assert_eq!(latencies.map(|latency| latency.unwrap().count), [60_000, 20_000, 40_000]);
    }

    #[test]
    fn backlog_in_the_last_quarter_fails_a_phase() {
        let mut result = create_result(0, 1, 8);
        assert!(Report::merge_results(&[result.clone()]).unwrap().phases[0].has_passed);
        result.measurements.timeline.last_entry().unwrap().get_mut().late_count = 500;
        assert!(!Report::merge_results(&[result]).unwrap().phases[0].has_passed);
    }
}
