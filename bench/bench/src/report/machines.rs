//! The load of each machine during a phase.

use super::MachineResult;
use crate::{measure::Second, phase::ScheduledPhase};
use serde::Serialize;

const LISTED_MACHINE_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct MachineSummary {
    pub index: u32,
    /// The shards whose primary it runs at the end of the phase.
    pub primary_count: u64,
    /// The share of its CPU time that was busy or stolen, whatever program used it.
    pub cpu_percent: f64,
    pub stolen_percent: f64,
    pub dropped_datagram_count: u64,
    pub failed_count: u64,
    pub late_count: u64,
}

impl MachineSummary {
    /// Returns `None` unless the machine has completed all of `phases`.
    pub fn summarize(result: &MachineResult, phases: &[&ScheduledPhase]) -> Option<Self> {
        let usage = &result.measurements.phases.get(usize::from(phases.last()?.index))?.usage;
        let Second { machine_load, failed_count, late_count, .. } =
            result.measurements.sum_seconds(phases.iter().map(|phase| phase.get_seconds()));
        (usage.machine_count > 0).then_some(Self {
            index: result.machine_index,
            primary_count: usage.primary_count,
            cpu_percent: machine_load.get_used_percent(),
            stolen_percent: machine_load.get_stolen_percent(),
            dropped_datagram_count: machine_load.dropped_datagram_count,
            failed_count,
            late_count,
        })
    }
}

/// Returns the median and the maximum of the CPU use of the machines with or without a primary.
pub fn format_cpu_percent(machines: &[MachineSummary], has_primary: bool) -> Option<String> {
    let selected = machines.iter().filter(|machine| (machine.primary_count > 0) == has_primary);
    let mut percentages: Vec<_> = selected.map(|machine| machine.cpu_percent).collect();
    percentages.sort_by(f64::total_cmp);
    Some(format!("{:.0}; {:.0}", percentages.get(percentages.len() / 2)?, percentages.last()?))
}

pub fn format_machines(machines: &[MachineSummary]) -> Vec<String> {
    let mut machines = machines.to_vec();
    machines.sort_by(|left, right| right.cpu_percent.total_cmp(&left.cpu_percent));
    let [with_primary, without_primary] =
        [true, false].map(|has_primary| format_cpu_percent(&machines, has_primary).unwrap_or("-".into()));
    let header = format!(
        "  CPU of {} machines, % (median; max): {} with a primary {with_primary}, others {without_primary}",
        machines.len(),
        machines.iter().filter(|machine| machine.primary_count > 0).count()
    );
    let rows = machines.iter().take(LISTED_MACHINE_COUNT).map(|machine| {
        let MachineSummary { index, primary_count, cpu_percent, stolen_percent, dropped_datagram_count, .. } = machine;
        format!(
            "    machine {index}: {cpu_percent:.0}% with {stolen_percent:.0}% stolen, {primary_count} primaries, \
             {dropped_datagram_count} datagrams dropped"
        )
    });
    std::iter::once(header).chain(rows).collect()
}
