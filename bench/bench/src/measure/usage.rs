//! CPU time, context switches and memory from `/proc`, and the nodes' own counters. Without `/proc` the former are 0.

use super::{NodeUsage, Role, RoleUsage, RunQueueWait, merge_counts};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::{collections::BTreeMap, fs};

/// The resources used during one phase. Memory is resident memory at its end.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// The machines that have completed the phase.
    pub machine_count: u32,
    /// The shards that have a primary at its end.
    pub primary_count: u64,
    pub roles: BTreeMap<Role, RoleUsage>,
    pub node_cpu_us: u64,
    /// The part of `node_cpu_us` in the kernel, which is mostly sending, receiving and switching.
    pub node_kernel_us: u64,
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
        self.node_kernel_us += other.node_kernel_us;
        self.machine_count += other.machine_count;
        self.primary_count += other.primary_count;
        other.roles.iter().for_each(|(&role, usage)| self.roles.entry(role).or_default().merge(usage));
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
    kernel_us: u64,
    run_queue: RunQueueWait,
    context_switch_count: u64,
    memory_bytes: u64,
    /// Resident memory that no file backs, so without the code that all nodes share.
    private_bytes: u64,
}

impl ProcessSample {
    fn read_process(process_id: u32) -> Option<Self> {
        let stat = fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
        // The command name, field 2, may contain spaces. The numbers are those of proc_pid_stat(5).
        let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
        let get_field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
        let get_time_us = |number| Some(get_field(number)? * 1_000_000 / rustix::param::clock_ticks_per_second());
        let threads: Vec<_> = fs::read_dir(format!("/proc/{process_id}/task")).ok()?.flatten().collect();
        let read_files =
            |name| threads.iter().filter_map(move |thread| fs::read_to_string(thread.path().join(name)).ok());
        let statuses: Vec<_> = read_files("status").collect();
        Some(Self {
            cpu_us: get_time_us(14)? + get_time_us(15)?,
            kernel_us: get_time_us(15)?,
            run_queue: (read_files("schedstat").filter_map(|text| RunQueueWait::parse_statistics(&text)))
                .fold(RunQueueWait::default(), |total, wait| total.combine_counters(wait, u64::saturating_add)),
            context_switch_count: statuses.iter().map(|status| sum_fields(status, "voluntary_ctxt_switches:")).sum(),
            private_bytes: sum_fields(statuses.first()?, "RssAnon:") * 1024,
            memory_bytes: get_field(24)? * rustix::param::page_size() as u64,
        })
    }
}

/// Returns the sum of the numbers in the lines of `status` whose label ends with `suffix`.
fn sum_fields(status: &str, suffix: &str) -> u64 {
    status.lines().filter_map(|line| line.split_once(suffix)?.1.split_whitespace().next()?.parse::<u64>().ok()).sum()
}

/// What a node last reported.
#[derive(Debug, Default)]
struct NodeStatus {
    role: Role,
    primary_count: u64,
    counters: BTreeMap<String, u64>,
    /// The counters that have grown in this interval.
    growth: BTreeMap<String, u64>,
}

/// Turns the cumulative figures of processes and nodes, which restart, into the usage of consecutive intervals.
#[derive(Debug, Default)]
pub struct UsageMeter {
    last_samples: FxHashMap<u32, ProcessSample>,
    statuses: FxHashMap<u32, NodeStatus>,
    interval: Usage,
}

impl UsageMeter {
    /// Adds the usage of a node's process since its last sample, which should be at the start of the interval.
    pub fn sample_node(&mut self, peer: u32, process_id: u32) {
        let growth = self.sample_process(process_id);
        let status = self.statuses.entry(peer).or_default();
        let node = NodeUsage { peer, cpu_us: growth.cpu_us, counters: std::mem::take(&mut status.growth) };
        self.interval.merge(&Usage {
            node_cpu_us: growth.cpu_us,
            node_kernel_us: growth.kernel_us,
            primary_count: status.primary_count,
            roles: [(status.role, RoleUsage::new(node, growth.private_bytes, growth.run_queue))].into(),
            node_context_switch_count: growth.context_switch_count,
            node_memory_bytes: growth.memory_bytes,
            largest_node_memory_bytes: growth.memory_bytes,
            ..Usage::default()
        });
    }

    /// Adds the last usage of the node of `peer`, which is about to be stopped.
    pub fn retire_node(&mut self, peer: u32, process_id: u32) {
        let growth = self.sample_process(process_id);
        self.interval.node_cpu_us += growth.cpu_us;
        self.interval.node_kernel_us += growth.kernel_us;
        self.interval.node_context_switch_count += growth.context_switch_count;
        self.last_samples.remove(&process_id);
        self.statuses.remove(&peer);
    }

    /// Stores the role in the object of `GET /v1/status` of `peer`, and adds the growth of its counters.
    pub fn record_status(&mut self, peer: u32, mut status: Value) {
        let last = self.statuses.entry(peer).or_default();
        last.role = Role::from_status(&status);
        last.primary_count = status["primary_shards"].as_array().map_or(0, |shards| shards.len() as u64);
        let counters = status.get_mut("counters").map(Value::take).unwrap_or_default();
        let Ok(counters) = serde_json::from_value::<BTreeMap<String, u64>>(counters) else { return };
        let growth = counters.iter().filter_map(|(name, value)| {
            let growth = value.saturating_sub(last.counters.get(name).copied().unwrap_or(0));
            *self.interval.counters.entry(name.clone()).or_default() += growth;
            (growth > 0).then(|| (name.clone(), growth))
        });
        (last.growth, last.counters) = (growth.collect(), counters);
    }

    /// Samples the driver's process, and returns the interval's usage.
    pub fn finish_interval(&mut self) -> Usage {
        let growth = self.sample_process(std::process::id());
        Usage {
            machine_count: 1,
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
            kernel_us: sample.kernel_us.saturating_sub(last.kernel_us),
            run_queue: sample.run_queue.combine_counters(last.run_queue, u64::saturating_sub),
            context_switch_count: sample.context_switch_count.saturating_sub(last.context_switch_count),
            ..sample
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
        meter.record_status(0, serde_json::json!({ "counters": create_counters(100) }));
        meter.finish_interval();
        meter.record_status(0, serde_json::json!({ "counters": create_counters(130) }));
        meter.retire_node(0, std::process::id());
        meter.record_status(0, serde_json::json!({ "counters": create_counters(5) }));
        assert_eq!(meter.finish_interval().counters, create_counters(35));
    }
}
