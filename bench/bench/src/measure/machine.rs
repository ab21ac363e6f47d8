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
            dropped_datagram_count: dropped_count.parse().ok()?,
        })
    }

    /// Applies `operation` to each counter and its counterpart in `other`.
    pub fn combine_counters(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            total_ticks: operation(self.total_ticks, other.total_ticks),
            busy_ticks: operation(self.busy_ticks, other.busy_ticks),
            stolen_ticks: operation(self.stolen_ticks, other.stolen_ticks),
            dropped_datagram_count: operation(self.dropped_datagram_count, other.dropped_datagram_count),
        }
    }

    /// Returns the percentage of the time that was busy or stolen. A machine is saturated at 100.
    pub fn get_used_percent(&self) -> f64 {
        100.0 * (self.busy_ticks + self.stolen_ticks) as f64 / self.total_ticks.max(1) as f64
    }

    pub fn get_stolen_percent(&self) -> f64 {
        100.0 * self.stolen_ticks as f64 / self.total_ticks.max(1) as f64
    }
}
