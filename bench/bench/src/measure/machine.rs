//! The load of whole machines from `/proc`, which includes the kernel's threads and other programs.

use serde::{Deserialize, Serialize};
use std::fs;

/// Counters since the boot, or their growth during some time. CPU times are in clock ticks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MachineLoad {
    pub total_ticks: u64,
    /// Time that was neither idle nor stolen.
    pub busy_ticks: u64,
    /// Time that the hypervisor gave to others.
    pub stolen_ticks: u64,
    /// Idle time in which a thread waited for the disk.
    pub disk_ticks: u64,
    /// UDP datagrams that found their socket's receive buffer full.
    pub dropped_datagram_count: u64,
}

impl MachineLoad {
    pub fn read_counters() -> Option<Self> {
        let (stat, snmp) = (fs::read_to_string("/proc/stat").ok()?, fs::read_to_string("/proc/net/snmp").ok()?);
        let ticks: Vec<u64> = stat.split_whitespace().skip(1).map_while(|field| field.parse().ok()).collect();
        let &[user, nice, system, idle, io_wait, interrupt, soft_interrupt, stolen_ticks] = ticks.first_chunk()?;
        let busy_ticks = user + nice + system + interrupt + soft_interrupt;
        let mut rows = snmp.lines().filter(|line| line.starts_with("Udp:")).map(str::split_whitespace);
        let (_, dropped_count) = rows.next()?.zip(rows.next()?).find(|(name, _)| *name == "RcvbufErrors")?;
        Some(Self {
            total_ticks: busy_ticks + idle + io_wait + stolen_ticks,
            busy_ticks,
            stolen_ticks,
            disk_ticks: io_wait,
            dropped_datagram_count: dropped_count.parse().ok()?,
        })
    }

    /// Applies `operation` to each counter and its counterpart in `other`.
    pub fn combine_counters(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            total_ticks: operation(self.total_ticks, other.total_ticks),
            busy_ticks: operation(self.busy_ticks, other.busy_ticks),
            stolen_ticks: operation(self.stolen_ticks, other.stolen_ticks),
            disk_ticks: operation(self.disk_ticks, other.disk_ticks),
            dropped_datagram_count: operation(self.dropped_datagram_count, other.dropped_datagram_count),
        }
    }

    /// Returns the percentage of the time that was busy or stolen. A machine is saturated at 100.
    pub fn get_used_percent(&self) -> f64 {
        self.get_percent(self.busy_ticks + self.stolen_ticks)
    }

    pub fn get_stolen_percent(&self) -> f64 {
        self.get_percent(self.stolen_ticks)
    }

    /// Returns whether the machine has been neither saturated nor starved by its hypervisor.
    pub fn is_healthy(&self) -> bool {
        const MAX_USED_PERCENT: f64 = 90.0;
        const MAX_STOLEN_PERCENT: f64 = 20.0;
        self.get_used_percent() < MAX_USED_PERCENT && self.get_stolen_percent() < MAX_STOLEN_PERCENT
    }

    /// Returns `tick_count` as a percentage of the time of all cores.
    pub fn get_percent(&self, tick_count: u64) -> f64 {
        100.0 * tick_count as f64 / self.total_ticks.max(1) as f64
    }
}

/// One step of a machine's run, such as the start of its nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StepUsage {
    pub name: String,
    pub seconds: f64,
    pub load: MachineLoad,
}

/// How long threads were runnable without a core.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RunQueueWait {
    pub wait_us: u64,
    /// How often a thread then got a core.
    pub dispatch_count: u64,
}

impl RunQueueWait {
    /// Parses a thread's `schedstat`.
    pub fn parse_statistics(text: &str) -> Option<Self> {
        let mut numbers = text.split_whitespace().skip(1).map_while(|field| field.parse::<u64>().ok());
        Some(Self { wait_us: numbers.next()? / 1000, dispatch_count: numbers.next()? })
    }

    /// Applies `operation` to each counter and its counterpart in `other`.
    pub fn combine_counters(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            wait_us: operation(self.wait_us, other.wait_us),
            dispatch_count: operation(self.dispatch_count, other.dispatch_count),
        }
    }

    pub fn get_mean_ms(&self) -> f64 {
        self.wait_us as f64 / 1e3 / self.dispatch_count.max(1) as f64
    }
}
