//! The report as text.

use super::{
    PhaseSummary, Report,
    backlog::format_backlog,
    machines::format_machines,
    overload::format_overload,
    overview::format_overviews,
    steps::format_steps,
    summary::{Latency, Resources},
    time_shares::format_time_shares,
};
use crate::measure::ClusterSample;
use std::collections::BTreeMap;

/// A longer list of machines is left out.
const MAX_LISTED_MACHINES: usize = 10;

pub fn format_report(report: &Report, has_timeline: bool, has_logs: bool) -> String {
    let (mut lines, is_fleet) = (format_header(report), report.description.machine_count > 1);
    for phase in &report.phases {
        lines.push(String::new());
        lines.extend(format_phase(phase));
        lines.extend(phase.stages.iter().flat_map(|stages| stages.format_lines()));
        lines.extend(if is_fleet { format_machines(&phase.machines) } else { Vec::new() });
    }
    if report.description.has_absent_members {
        lines.push(String::new());
        lines.extend(format_backlog(&report.backlog));
    }
    if has_timeline {
        lines.push(String::new());
        lines.extend(format_timeline(report));
    }
    lines.push(String::new());
    if is_fleet {
        lines.extend(format_logs(report, has_logs));
        lines.push(String::new());
        lines.extend(format_steps(&report.finished_steps));
        lines.push(String::new());
        for overview in &report.overviews {
            lines.extend(format_time_shares(&overview.name, &overview.time_shares));
            lines.push(String::new());
        }
        lines.extend(format_overviews(&report.overviews));
        lines.push(String::new());
        lines.extend(format_progress(report));
    }
    if let Some(best) = report.search_result.and_then(|index| report.phases.get(index)) {
        lines.push(format!(
            "highest rate with p99 under {} ms: {:.0} sends/s, {:.0} deliveries/s",
            report.description.latency_limit_ms, best.sends_per_second, best.deliveries_per_second
        ));
    }
    lines.extend(format_overload(report));
    lines.push(report.format_verdict());
    let examples = report.verdict.examples.iter().flat_map(|example| example.lines());
    lines.extend(examples.map(|line| format!("  {}", line.replace(char::is_control, " "))));
    lines.join("\n")
}

fn format_logs(report: &Report, has_lines: bool) -> Vec<String> {
    let kinds = &report.logs.0;
    let mut lines: Vec<_> = kinds.values().filter(|_| has_lines).flat_map(|kind| kind.lines.iter().cloned()).collect();
    lines.sort_unstable();
    lines.push("lines in the nodes' logs:".into());
    lines.extend(kinds.iter().map(|(name, kind)| format!("{:>10} {name}", kind.count)));
    lines.iter().map(|line| line.replace(char::is_control, " ")).collect()
}

fn format_progress(report: &Report) -> impl Iterator<Item = String> {
    let steps = report.steps.iter().map(|(step, machines)| {
        let listed = if machines.len() <= MAX_LISTED_MACHINES { format!(" {machines:?}") } else { String::new() };
        format!("{} machines{listed}: {}", machines.len(), step.escape_debug())
    });
    let audits = report.audits.iter().map(|audit| {
        let last_phase = audit.phase_count.checked_sub(1).and_then(|index| report.phases.get(index));
        let name = last_phase.map_or("", |summary| &summary.phase.name);
        match audit.get_scope() {
            (_, true) => format!("audit with the absent members {audit}"),
            (0, false) => format!("audit of the preload {audit}"),
            (phase_count, false) => format!("audit of the {phase_count} phases up to {name:?} {audit}"),
        }
    });
    steps.chain(audits)
}

fn format_header(report: &Report) -> Vec<String> {
    let (description, workload) = (&report.description, &report.description.workload);
    let mut title = format!(
        "{}: {} peers, {} groups, seed {}",
        description.system.escape_debug(),
        workload.peer_count(),
        workload.group_count(),
        workload.seed()
    );
    title
        .extend((workload.site_count() > 1).then(|| format!(", each group in one of {} sites", workload.site_count())));
    title.extend(description.replicas.map(|count| format!(", {count} replicas")));
    title.extend(description.write_quorum.map(|count| format!(", write quorum {count}")));
    let setup = format!(
        "all nodes ready in {:.1} s, {} {:.1} s; groups created in {:.2} s ({:.0}/s)",
        report.setup.ready_seconds,
        if report.setup.is_unsettled { "not settled after" } else { "settled in" },
        report.setup.start_seconds,
        report.setup.create_seconds,
        report.groups_created_per_second
    );
    let fleet = format!(
        "{} machines, lost or without a result: {:?}; clock error of a latency at most {:.2} ms",
        description.machine_count, report.missing_machines, report.clock_error_ms
    );
    [title, setup].into_iter().chain((description.machine_count > 1).then_some(fleet)).collect()
}

fn format_phase(summary: &PhaseSummary) -> Vec<String> {
    let phase = &summary.phase;
    let mut lines = vec![
        format!(
            "{}: {:.0} sends/s offered for {} s, {} the latency limit",
            phase.name.escape_debug(),
            phase.load.rate + phase.load.large_group_rate,
            phase.seconds,
            if summary.has_passed { "within" } else { "over" }
        ),
        format!(
            "  {:.0} sends/s, {:.0} deliveries/s, {:.3}% acknowledged, longest stall {:.1} ms in second {}",
            summary.sends_per_second,
            summary.deliveries_per_second,
            summary.acknowledged_share.unwrap_or(1.0) * 100.0,
            summary.longest_stall_ms,
            summary.longest_stall_second
        ),
    ];
    lines.extend(format_counts("failed sends", &summary.failures));
    lines.extend(format_counts("departures", &summary.departures));
    if summary.skipped_send_count > 0 {
        lines.push(format!("  late machines skipped {} sends", summary.skipped_send_count));
    }
    lines.extend(format_latencies(summary));
    lines.extend(format_resources(&summary.resources));
    lines
}

fn format_counts(label: &str, counts: &BTreeMap<String, u64>) -> Option<String> {
    let parts: Vec<_> = counts.iter().map(|(name, count)| format!("{count} {}", name.escape_debug())).collect();
    (!parts.is_empty()).then(|| format!("  {label}: {}", parts.join("; ")))
}

fn format_latencies(summary: &PhaseSummary) -> Vec<String> {
    let mut rows = vec![("delivery".to_owned(), summary.delivery)];
    rows.extend(
        summary.delivery_by_group_size.iter().map(|&(name, latency)| (format!("  group size {name}"), latency)),
    );
    let other_rows = [
        ("  last member, large groups", summary.delivery_to_last_member),
        ("  undisturbed members", summary.delivery_to_undisturbed_members.filter(|_| summary.phase.has_faults())),
        (
            "  last undisturbed member",
            summary.delivery_to_last_undisturbed_member.filter(|_| summary.phase.has_faults()),
        ),
        ("acknowledgment", summary.acknowledgment),
        ("refusal as overloaded", summary.refusal),
        ("join or leave", summary.membership_change),
        ("catch-up after a return", summary.catch_up),
        ("driver's schedule lag", summary.schedule_lag),
    ];
    rows.extend(other_rows.map(|(name, latency)| (name.to_owned(), latency)));
    let header =
        format!("  {:<28}{:>12}{:>10}{:>10}{:>10}{:>10}", "latency, ms", "count", "p50", "p99", "p99.9", "max");
    let rows = rows.into_iter().filter_map(|(name, latency)| {
        let Latency { count, p50_ms, p99_ms, p999_ms, max_ms, .. } = latency?;
        Some(format!(
            "  {name:<28}{count:>12}{:>10.2}{:>10.2}{:>10.2}{:>10.2}",
            p50_ms.0, p99_ms.0, p999_ms.0, max_ms.0
        ))
    });
    std::iter::once(header).chain(rows).collect()
}

fn format_resources(resources: &Resources) -> Vec<String> {
    let costs = [
        ("node CPU, us", resources.node_cpu_us),
        ("driver CPU, us", resources.driver_cpu_us),
        ("datagrams", resources.datagrams),
        ("datagram bytes", resources.bytes),
        ("fsyncs", resources.fsyncs),
        ("log entries", resources.log_entries),
        ("key agreements", resources.key_agreements),
        ("node context switches", resources.node_context_switches),
        ("driver context switches", resources.driver_context_switches),
    ];
    let mut lines = vec![format!("  {:<28}{:>12}{:>20}", "cost", "per send", "per delivery")];
    lines.extend(costs.into_iter().filter_map(|(name, cost)| {
        cost.map(|cost| format!("  {name:<28}{:>12.2}{:>20.2}", cost.per_send, cost.per_delivery))
    }));
    lines.push(format!(
        "  CPU cores: nodes {:.2} (busiest {:.3}, busiest controller {:.3}), driver {:.2}",
        resources.node_cores, resources.busiest_node_cores, resources.busiest_controller_cores, resources.driver_cores
    ));
    if let Some(total) = resources.deliveries_per_cpu_second {
        let nodes_only =
            resources.deliveries_per_node_cpu_second.map(|count| format!(", {count:.0} without the driver"));
        lines.push(format!("  deliveries per CPU-second: {total:.0}{}", nodes_only.unwrap_or_default()));
    }
    lines.push(format!(
        "  memory, MiB: nodes {:.0} (largest {:.1}), driver {:.0}",
        resources.node_memory_mib, resources.largest_node_memory_mib, resources.driver_memory_mib
    ));
    lines.extend(resources.roles.iter().map(|(role, summary)| {
        format!(
            "    {role:?}: {} nodes, private MiB p50 {:.1}, max {:.1}; {:.2} cores, peer {} has {:.3}",
            summary.node_count,
            summary.private_p50_mib,
            summary.private_max_mib,
            summary.cores,
            summary.busiest_node.peer,
            summary.busiest_node_cores
        )
    }));
    lines
}

fn format_timeline(report: &Report) -> impl Iterator<Item = String> {
    let header = "second     sends  deliveries    failed      late  slowest delivery, ms  stall, ms  CPU %  max %  machine   dropped  \
                  live peers, shards (unavailable, under-replicated, moving)".to_owned();
    std::iter::once(header).chain(report.timeline.iter().map(|row| {
        let counts = row.counts;
        let cluster = counts.cluster.map(|sample| {
            let ClusterSample { live_peer_count, shard_count, unavailable_shard_count, under_replicated_shard_count, moving_shard_count } = sample;
            format!("  {live_peer_count}, {shard_count} ({unavailable_shard_count}, {under_replicated_shard_count}, {moving_shard_count})")
        });
        format!(
            "{:>6}{:>10}{:>12}{:>10}{:>10}{:>22.1}{:>11.1}{:>7.0}{:>7}{:>9}{:>10}{}",
            row.second,
            counts.acknowledged_count,
            counts.delivery_count,
            counts.failed_count,
            counts.late_count,
            counts.max_delivery_latency_us as f64 / 1e3,
            counts.max_stall_us as f64 / 1e3,
            counts.machine_load.get_used_percent(),
            counts.busiest_machine.0,
            counts.busiest_machine.1,
            counts.machine_load.dropped_datagram_count,
            cluster.unwrap_or_default()
        )
    }))
}
