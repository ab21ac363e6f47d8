//! Where the machines' time goes under load, for machines that are ranked by the p99 of the deliveries to them.

use super::{MachineResult, overview::format_columns, summary::Latency};
use crate::{
    measure::{PhaseStatistics, Role, Second},
    phase::ScheduledPhase,
};
use serde::Serialize;

/// Each range of ranks, with its end in percent of the machines.
const RANK_RANGES: [(&str, usize); 4] = [("best 50%", 50), ("to 90%", 90), ("to 98%", 98), ("last 2%", 100)];

/// The machines in one range of ranks. Each percentage is of the time of all their cores.
#[derive(Debug, Serialize)]
pub struct TimeShares {
    pub ranks: &'static str,
    /// In the order of their ranks.
    pub machines: Vec<u32>,
    pub delivery: Option<Latency>,
    /// Of the sends from these machines.
    pub acknowledgment: Option<Latency>,
    pub schedule_lag: Option<Latency>,
    pub probe_round_trip: Option<Latency>,
    pub node_user_percent: f64,
    pub node_kernel_percent: f64,
    pub driver_percent: f64,
    /// Other programs and the kernel's threads, which include a network tunnel.
    pub other_percent: f64,
    pub stolen_percent: f64,
    /// Idle while a thread waited for the disk.
    pub disk_percent: f64,
    pub idle_percent: f64,
    /// The mean time from a wake-up to a core, for plain nodes, backups and primaries.
    pub run_queue_ms: [f64; 3],
    /// Per machine and second.
    pub delivery_rate: f64,
    pub late_count: u64,
    pub dropped_datagram_count: u64,
}

struct MachineTotals {
    index: u32,
    statistics: PhaseStatistics,
    counts: Second,
}

impl TimeShares {
    /// Ranks the machines that have completed all of `phases`.
    pub fn summarize_all(results: &[MachineResult], phases: &[&ScheduledPhase]) -> Vec<Self> {
        let sum_machine = |result: &MachineResult| MachineTotals {
            index: result.machine_index,
            statistics: result.measurements.sum_phases(phases.iter().map(|phase| phase.index)),
            counts: result.measurements.sum_seconds(phases.iter().map(|phase| phase.get_seconds())),
        };
        let is_complete = |machine: &MachineTotals| machine.statistics.usage.machine_count as usize == phases.len();
        let mut machines: Vec<_> = results.iter().map(sum_machine).filter(is_complete).collect();
        let get_p99 = |machine: &MachineTotals| machine.statistics.undisturbed_latency.get_quantile_ms(0.99);
        machines.sort_by_cached_key(|machine| get_p99(machine).map(f64::to_bits));
        let (seconds, mut start) = (phases.iter().map(|scheduled| f64::from(scheduled.phase.seconds)).sum(), 0);
        let summaries = RANK_RANGES.into_iter().filter_map(|(ranks, end_percent)| {
            let end = machines.len() * end_percent / 100;
            let selected = &machines[std::mem::replace(&mut start, end)..end];
            (!selected.is_empty()).then(|| Self::summarize(ranks, selected, seconds))
        });
        summaries.collect()
    }

    fn summarize(ranks: &'static str, machines: &[MachineTotals], seconds: f64) -> Self {
        let (mut statistics, mut counts) = (PhaseStatistics::default(), Second::default());
        for machine in machines {
            statistics.merge(&machine.statistics);
            counts.merge(&machine.counts);
        }
        let (usage, load) = (&statistics.usage, counts.machine_load);
        let get_percent = |cpu_us: u64| load.get_percent(cpu_us * rustix::param::clock_ticks_per_second() / 1_000_000);
        let get_wait_ms = |role| usage.roles.get(&role).map_or(0.0, |role| role.run_queue.get_mean_ms());
        Self {
            ranks,
            machines: machines.iter().map(|machine| machine.index).collect(),
            delivery: Latency::summarize(&statistics.undisturbed_latency),
            acknowledgment: Latency::summarize(&statistics.acknowledgment_latency),
            schedule_lag: Latency::summarize(&statistics.schedule_lag),
            probe_round_trip: Latency::summarize(&statistics.probe_round_trip),
            node_user_percent: get_percent(usage.node_cpu_us.saturating_sub(usage.node_kernel_us)),
            node_kernel_percent: get_percent(usage.node_kernel_us),
            driver_percent: get_percent(usage.driver_cpu_us),
            other_percent: load.get_percent(load.busy_ticks) - get_percent(usage.node_cpu_us + usage.driver_cpu_us),
            stolen_percent: load.get_stolen_percent(),
            disk_percent: load.get_percent(load.disk_ticks),
            idle_percent: 100.0 - load.get_used_percent() - load.get_percent(load.disk_ticks),
            run_queue_ms: [Role::Plain, Role::Backup, Role::Primary].map(get_wait_ms),
            delivery_rate: counts.delivery_count as f64 / seconds / machines.len() as f64,
            late_count: counts.late_count,
            dropped_datagram_count: load.dropped_datagram_count,
        }
    }

    fn format_cells(&self) -> Vec<(&'static str, Option<String>)> {
        let format_latency = |latency: Option<Latency>| {
            latency.map(|Latency { p50_ms, p99_ms, .. }| format!("{:.1}; {:.0}", p50_ms.0, p99_ms.0))
        };
        let format_number = |number: f64| Some(format!("{number:.0}"));
        vec![
            ("  machines by their deliveries' p99", Some(self.ranks.into())),
            ("  count; the last one", self.machines.last().map(|last| format!("{}; {last}", self.machines.len()))),
            ("  delivery p50; p99, ms", format_latency(self.delivery)),
            ("  acknowledgment", format_latency(self.acknowledgment)),
            ("  the driver's delay", format_latency(self.schedule_lag)),
            ("  round trip to machine 0", format_latency(self.probe_round_trip)),
            ("  CPU %: nodes in user space", format_number(self.node_user_percent)),
            ("    nodes in the kernel", format_number(self.node_kernel_percent)),
            ("    driver", format_number(self.driver_percent)),
            ("    other programs", format_number(self.other_percent)),
            ("    stolen", format_number(self.stolen_percent)),
            ("    idle, waiting for the disk", format_number(self.disk_percent)),
            ("    idle", format_number(self.idle_percent)),
            (
                "  run queue, ms: plain; backup; primary",
                Some(self.run_queue_ms.map(|wait| format!("{wait:.1}")).join("; ")),
            ),
            ("  deliveries/s per machine", format_number(self.delivery_rate)),
            ("  late deliveries", Some(self.late_count.to_string())),
            ("  failed sends", self.acknowledgment.map(|latency| latency.infinite_count.to_string())),
            ("  datagrams dropped at full sockets", Some(self.dropped_datagram_count.to_string())),
        ]
    }
}

pub fn format_time_shares(phase_name: &str, shares: &[TimeShares]) -> Vec<String> {
    let title = format!("time in {phase_name:?}");
    std::iter::once(title).chain(format_columns(shares.iter().map(TimeShares::format_cells))).collect()
}

#[cfg(test)]
mod tests {
    use super::{super::result::tests::create_result, *};
    use crate::measure::MachineLoad;

    #[test]
    fn slowest_machine_is_last_and_its_shares_add_up() {
        let mut results: Vec<_> = (0..11).map(|index| create_result(index, 1, 1)).collect();
        results[10].measurements.phases[0].usage.machine_count = 0;
        let (measurements, tick_us) =
            (&mut results[3].measurements, 1_000_000 / rustix::param::clock_ticks_per_second());
        (0..100).for_each(|_| measurements.phases[0].undisturbed_latency.record_duration(9_000_000));
        let usage = &mut measurements.phases[0].usage;
        (usage.node_cpu_us, usage.node_kernel_us, usage.driver_cpu_us) = (30 * tick_us, 10 * tick_us, 5 * tick_us);
        measurements.timeline.first_entry().unwrap().get_mut().machine_load =
            MachineLoad { total_ticks: 100, busy_ticks: 50, stolen_ticks: 40, disk_ticks: 3, ..Default::default() };

        let shares = TimeShares::summarize_all(&results, &[&results[0].phases[0]]);
        let [best, middle, last] = &shares[..] else { panic!("expected 3 ranges, got {shares:?}") };
        assert_eq!((best.machines.len(), middle.machines.len(), &last.machines[..]), (5, 4, &[3][..]));
        assert_eq!([last.node_user_percent, last.node_kernel_percent, last.driver_percent], [20.0, 10.0, 5.0]);
        assert_eq!(
            [last.other_percent, last.stolen_percent, last.disk_percent, last.idle_percent],
            [15.0, 40.0, 3.0, 7.0]
        );
    }
}
