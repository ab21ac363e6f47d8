//! The main figures of a fleet's run, with one column for all phases of the same name.

use super::{
    MachineResult,
    machines::{MachineSummary, format_cpu_percent},
    summary::{Latency, Resources},
    time_shares::TimeShares,
};
use crate::{
    measure::{Histogram, Measurements, PhaseStatistics, Role},
    phase::ScheduledPhase,
};
use serde::Serialize;

/// The phases of one name together.
#[derive(Debug, Serialize)]
pub struct Overview {
    pub name: String,
    pub seconds: u32,
    pub sends_per_second: f64,
    pub acknowledgment: Option<Latency>,
    pub delivery: Option<Latency>,
    pub delivery_to_regular_groups: Option<Latency>,
    pub delivery_in_join_burst: Option<Latency>,
    pub delivery_outside_join_burst: Option<Latency>,
    pub membership_change_in_join_burst: Option<Latency>,
    pub delivery_to_last_member: Option<Latency>,
    pub delivery_to_last_undisturbed_member: Option<Latency>,
    /// The same on the machines that were under 90% used and had under 20% stolen.
    pub delivery_to_last_healthy_member: Option<Latency>,
    /// Datagrams per delivery outside the join burst, divided by those of the last earlier phase with the same load
    /// and no faults.
    pub churn_datagram_ratio: Option<f64>,
    /// Its node counts and its sums of memory count a node once per phase.
    pub resources: Resources,
    pub time_shares: Vec<TimeShares>,
    #[serde(skip)]
    machines: Vec<MachineSummary>,
}

fn merge_phases(measurements: &Measurements, phases: &[&ScheduledPhase]) -> (PhaseStatistics, Resources, f64) {
    let total = measurements.sum_phases(phases.iter().map(|phase| phase.index));
    let counts = measurements.sum_seconds(phases.iter().map(|phase| phase.get_seconds()));
    let seconds = phases.iter().map(|scheduled| f64::from(scheduled.phase.seconds)).sum();
    let resources = Resources::summarize(&total.usage, &counts, seconds);
    (total, resources, counts.acknowledged_count as f64 / seconds)
}

impl Overview {
    /// Returns one overview for each name in `phases`.
    pub fn summarize_all(
        phases: &[&ScheduledPhase],
        measurements: &Measurements,
        results: &[MachineResult],
    ) -> Vec<Self> {
        let mut overviews: Vec<Self> = Vec::new();
        for first in phases {
            if overviews.iter().all(|overview| overview.name != first.phase.name) {
                overviews.push(Self::summarize(first, phases, measurements, results));
            }
        }
        overviews
    }

    fn summarize(
        first: &ScheduledPhase,
        all_phases: &[&ScheduledPhase],
        measurements: &Measurements,
        results: &[MachineResult],
    ) -> Self {
        let phases: Vec<_> = all_phases.iter().copied().filter(|other| other.phase.name == first.phase.name).collect();
        let (bursts, others): (Vec<_>, Vec<_>) = phases.iter().partition(|scheduled| scheduled.phase.join_count > 0);
        let (total, resources, sends_per_second) = merge_phases(measurements, &phases);
        let ((burst, ..), (outside, outside_resources, _)) =
            (merge_phases(measurements, &bursts), merge_phases(measurements, &others));
        let baseline = all_phases.iter().rfind(|ScheduledPhase { index, phase, .. }| {
            first.phase.churn > 0.0 && *index < first.index && phase.load == first.phase.load && !phase.has_faults()
        });
        let baseline_datagrams = baseline.and_then(|baseline| merge_phases(measurements, &[baseline]).1.datagrams);
        let (mut regular_latency, [regular_classes @ .., _]) = (Histogram::default(), &total.delivery_latency);
        regular_classes.iter().for_each(|histogram| regular_latency.merge(histogram));
        Self {
            name: first.phase.name.clone(),
            seconds: phases.iter().map(|scheduled| scheduled.phase.seconds).sum(),
            sends_per_second,
            acknowledgment: Latency::summarize(&total.acknowledgment_latency),
            delivery: Latency::summarize(&total.merge_delivery_latencies()),
            delivery_to_regular_groups: Latency::summarize(&regular_latency),
            delivery_in_join_burst: Latency::summarize(&burst.merge_delivery_latencies()),
            delivery_outside_join_burst: Latency::summarize(&outside.merge_delivery_latencies()),
            membership_change_in_join_burst: Latency::summarize(&burst.membership_latency),
            delivery_to_last_member: Latency::summarize(&total.last_member_latency),
            delivery_to_last_undisturbed_member: Latency::summarize(&total.last_undisturbed_latency),
            delivery_to_last_healthy_member: Latency::summarize(&total.last_healthy_latency),
            churn_datagram_ratio: (outside_resources.datagrams.zip(baseline_datagrams))
                .map(|(cost, baseline)| cost.per_delivery / baseline.per_delivery),
            resources,
            time_shares: TimeShares::summarize_all(results, &phases),
            machines: results.iter().filter_map(|result| MachineSummary::summarize(result, &phases)).collect(),
        }
    }

    fn format_cells(&self) -> Vec<(&'static str, Option<String>)> {
        let resources = &self.resources;
        let format_p99 = |latency: Option<Latency>| latency.map(|latency| format!("{:.0}", latency.p99_ms.0));
        let format_quantiles =
            |Latency { p50_ms, p99_ms, p999_ms, .. }| format!("{:.0}; {:.0}; {:.0}", p50_ms.0, p99_ms.0, p999_ms.0);
        let format_memory = |role| {
            let summary = resources.roles.get(&role)?;
            Some(format!(
                "{:.1}; {:.1}; {:.1}",
                summary.private_p50_mib, summary.private_p99_mib, summary.private_max_mib
            ))
        };
        let burst = self.delivery_in_join_burst.zip(self.delivery_outside_join_burst);
        let cpu = resources.node_cpu_us.zip(resources.driver_cpu_us);
        let dropped_count: u64 = self.machines.iter().map(|machine| machine.dropped_datagram_count).sum();
        vec![
            ("phases", Some(self.name.escape_debug().to_string())),
            ("seconds; machines", Some(format!("{}; {}", self.seconds, self.machines.len()))),
            ("sends/s", Some(format!("{:.0}", self.sends_per_second))),
            (
                "acknowledged, %",
                self.acknowledgment.map(|latency| format!("{:.4}", 100.0 * latency.get_finite_share())),
            ),
            ("delivery p50; p99; p99.9, ms", self.delivery.map(format_quantiles)),
            ("  without the large groups", self.delivery_to_regular_groups.map(format_quantiles)),
            ("last online member of a large group, p99", format_p99(self.delivery_to_last_member)),
            ("  of those that were never stopped", format_p99(self.delivery_to_last_undisturbed_member)),
            ("    and are on healthy machines", format_p99(self.delivery_to_last_healthy_member)),
            (
                "delivery p99 in; outside the join burst",
                burst.map(|(inside, outside)| format!("{:.0}; {:.0}", inside.p99_ms.0, outside.p99_ms.0)),
            ),
            ("join p99 in the burst", format_p99(self.membership_change_in_join_burst)),
            ("datagrams per send", resources.datagrams.map(|cost| format!("{:.1}", cost.per_send))),
            ("  ratio to those without churn", self.churn_datagram_ratio.map(|ratio| format!("{ratio:.2}"))),
            ("key agreements per send", resources.key_agreements.map(|cost| format!("{:.2}", cost.per_send))),
            (
                "CPU per delivery: nodes; driver, us",
                cpu.map(|(nodes, driver)| format!("{:.0}; {:.0}", nodes.per_delivery, driver.per_delivery)),
            ),
            ("private MiB, p50; p99; max: plain node", format_memory(Role::Plain)),
            ("  controller", format_memory(Role::Controller)),
            ("  backup", format_memory(Role::Backup)),
            ("  primary", format_memory(Role::Primary)),
            ("  controller with a shard", format_memory(Role::ControllerWithShard)),
            ("machine CPU %, p50; max: with a primary", format_cpu_percent(&self.machines, true)),
            ("  without", format_cpu_percent(&self.machines, false)),
            ("datagrams dropped at full sockets", Some(dropped_count.to_string())),
        ]
    }
}

pub fn format_overviews(overviews: &[Overview]) -> Vec<String> {
    format_columns(overviews.iter().map(Overview::format_cells))
}

/// Returns the lines of a table. Each of `columns` has the same labels.
pub fn format_columns(columns: impl Iterator<Item = Vec<(&'static str, Option<String>)>>) -> Vec<String> {
    let mut lines: Vec<String> = Vec::new();
    for cells in columns {
        if lines.is_empty() {
            lines.extend(cells.iter().map(|(label, _)| format!("{label:<41}")));
        }
        let width = cells.iter().filter_map(|(_, cell)| cell.as_ref()).map(String::len).max().unwrap_or(0);
        for (line, (_, cell)) in lines.iter_mut().zip(&cells) {
            *line += &format!(" | {:>width$}", cell.as_deref().unwrap_or(""));
        }
    }
    lines
}
