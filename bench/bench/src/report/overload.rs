//! The table of an overload test.

use super::{PhaseSummary, Report, summary::Latency};

/// Returns a row for the peak and for each phase after the probes, or nothing if `report` is of another test.
pub fn format_overload(report: &Report) -> Vec<String> {
    let Some(peak_index) = report.peak_phase else { return Vec::new() };
    let peak = &report.phases[peak_index];
    let header = [
        "                 offered     acknowledged             deliveries          refused       unknown  delivery p99, ms",
        "phase            sends/s  sends/s  of peak        /s  of peak  of owed  share  p99, ms    share  accepted  not hot",
    ];
    let later_phases = report.phases[peak_index..].iter().filter(|summary| summary.phase.name != peak.phase.name);
    let rows = later_phases.map(|summary| format_row(&summary.phase.name, summary, peak));
    header.map(String::from).into_iter().chain([format_row("peak", peak, peak)]).chain(rows).collect()
}

fn format_row(name: &str, summary: &PhaseSummary, peak: &PhaseSummary) -> String {
    let send_count = summary.acknowledgment.map_or(1, |latency| latency.count) as f64;
    let count_failures = |outcome| -> u64 {
        summary.failures.iter().filter(|(failure, _)| failure.starts_with(outcome)).map(|(_, count)| count).sum()
    };
    let format_p99 = |latency: Option<Latency>| latency.map_or("-".into(), |next| format!("{:.1}", next.p99_ms.0));
    format!(
        "{name:<15}{:>9.0}{:>9.0}{:>8.0}%{:>10.0}{:>8.0}%{:>8.0}%{:>6.1}%{:>9}{:>8.3}%{:>10}{:>9}",
        summary.phase.load.rate,
        summary.sends_per_second,
        100.0 * summary.sends_per_second / peak.sends_per_second,
        summary.deliveries_per_second,
        100.0 * summary.deliveries_per_second / peak.deliveries_per_second,
        100.0 * summary.deliveries_per_second / summary.owed_deliveries_per_second,
        100.0 * count_failures("Refused") as f64 / send_count,
        format_p99(summary.refusal),
        100.0 * count_failures("Unknown") as f64 / send_count,
        format_p99(summary.delivery_to_undisturbed_members),
        format_p99(summary.delivery_in_other_groups),
    )
}
