//! CPU time, context switches and memory from `/proc`, and the nodes' own counters. Without `/proc` the former are 0.

use super::merge_counts;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fs};

/// The resources used during one phase. Memory is resident memory at its end.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub node_cpu_us: u64,
    pub busiest_node_cpu_us: u64,
    pub busiest_controller_cpu_us: u64,
    pub driver_cpu_us: u64,
    pub node_context_switch_count: u64,
    pub driver_context_switch_count: u64,
    pub node_memory_bytes: u64,
    pub largest_node_memory_bytes: u64,
    pub driver_memory_bytes: u64,
    /// The growth of each counter in the nodes' status.
    pub counters: BTreeMap<String, u64>,
}

impl Usage {
    pub fn merge(&mut self, other: &Self) {
        self.node_cpu_us += other.node_cpu_us;
        self.busiest_node_cpu_us = self.busiest_node_cpu_us.max(other.busiest_node_cpu_us);
        self.busiest_controller_cpu_us = self.busiest_controller_cpu_us.max(other.busiest_controller_cpu_us);
        self.driver_cpu_us += other.driver_cpu_us;
        self.node_context_switch_count += other.node_context_switch_count;
        self.driver_context_switch_count += other.driver_context_switch_count;
        self.node_memory_bytes += other.node_memory_bytes;
        self.largest_node_memory_bytes = self.largest_node_memory_bytes.max(other.largest_node_memory_bytes);
        self.driver_memory_bytes += other.driver_memory_bytes;
        merge_counts(&mut self.counters, &other.counters);
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct ProcessSample {
    cpu_us: u64,
    context_switch_count: u64,
    memory_bytes: u64,
}

impl ProcessSample {
    fn read_process(process_id: u32) -> Option<Self> {
        let stat = fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
        // The command name, field 2, may contain spaces. The numbers are those of proc_pid_stat(5).
        let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
        let get_field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
        let threads = fs::read_dir(format!("/proc/{process_id}/task")).ok()?.flatten();
        let statuses = threads.filter_map(|thread| fs::read_to_string(thread.path().join("status")).ok());
        Some(Self {
            cpu_us: (get_field(14)? + get_field(15)?) * 1_000_000 / rustix::param::clock_ticks_per_second(),
            context_switch_count: statuses.map(|status| parse_context_switch_count(&status)).sum(),
            memory_bytes: get_field(24)? * rustix::param::page_size() as u64,
        })
    }
}

fn parse_context_switch_count(status: &str) -> u64 {
    status.lines().filter_map(|line| line.split_once("voluntary_ctxt_switches:")?.1.trim().parse::<u64>().ok()).sum()
}

/// Turns the cumulative figures of processes and nodes, which restart, into the usage of consecutive intervals.
#[derive(Debug, Default)]
pub struct UsageMeter {
    last_samples: FxHashMap<u32, ProcessSample>,
    last_counters: FxHashMap<usize, BTreeMap<String, u64>>,
    interval: Usage,
}

impl UsageMeter {
    /// Adds the usage of a node's process since its last sample, which should be at the start of the interval.
    pub fn sample_node(&mut self, process_id: u32, is_controller: bool) {
        let growth = self.sample_process(process_id);
        self.interval.merge(&Usage {
            node_cpu_us: growth.cpu_us,
            busiest_node_cpu_us: growth.cpu_us,
            busiest_controller_cpu_us: if is_controller { growth.cpu_us } else { 0 },
            node_context_switch_count: growth.context_switch_count,
            node_memory_bytes: growth.memory_bytes,
            largest_node_memory_bytes: growth.memory_bytes,
            ..Usage::default()
        });
    }

    /// Adds the last usage of the node at `index`, which is about to be stopped.
    pub fn retire_node(&mut self, index: usize, process_id: u32) {
        let growth = self.sample_process(process_id);
        self.interval.node_cpu_us += growth.cpu_us;
        self.interval.node_context_switch_count += growth.context_switch_count;
        self.last_samples.remove(&process_id);
        self.last_counters.remove(&index);
    }

    /// Adds the growth of the counters of the node at `index`.
    pub fn record_counters(&mut self, index: usize, counters: BTreeMap<String, u64>) {
        let last_counters = self.last_counters.entry(index).or_default();
        for (name, value) in &counters {
            let growth = value.saturating_sub(last_counters.get(name).copied().unwrap_or(0));
            *self.interval.counters.entry(name.clone()).or_default() += growth;
        }
        *last_counters = counters;
    }

    /// Samples the driver's process, and returns the interval's usage.
    pub fn finish_interval(&mut self) -> Usage {
        let growth = self.sample_process(std::process::id());
        Usage {
            driver_cpu_us: growth.cpu_us,
            driver_context_switch_count: growth.context_switch_count,
            driver_memory_bytes: growth.memory_bytes,
            ..std::mem::take(&mut self.interval)
        }
    }

    fn sample_process(&mut self, process_id: u32) -> ProcessSample {
        let Some(sample) = ProcessSample::read_process(process_id) else { return ProcessSample::default() };
        let last = self.last_samples.insert(process_id, sample).unwrap_or_default();
        ProcessSample {
            cpu_us: sample.cpu_us.saturating_sub(last.cpu_us),
            context_switch_count: sample.context_switch_count.saturating_sub(last.context_switch_count),
            memory_bytes: sample.memory_bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_add_up_across_a_restart() {
        let create_counters = |value| BTreeMap::from([("datagrams".to_owned(), value)]);
        let mut meter = UsageMeter::default();
        meter.record_counters(0, create_counters(100));
        meter.finish_interval();
        meter.record_counters(0, create_counters(130));
        meter.retire_node(0, std::process::id());
        meter.record_counters(0, create_counters(5));
        assert_eq!(meter.finish_interval().counters, create_counters(35));
    }
}
