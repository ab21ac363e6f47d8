//! Latencies and counts by phase and by second.

use super::{Histogram, MachineLoad, Usage, merge_counts};
use crate::clock::MICROSECONDS_PER_SECOND;
use listcast_workload::Workload;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range};

/// A range of initial group sizes, or the workload's large groups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SizeClass(u8);

impl SizeClass {
    pub const NAMES: [&str; 5] = ["1-5", "6-15", "16-63", "64+", "large"];
    pub const LARGE: Self = Self(4);

    pub fn classify_group(workload: &Workload, group: u32) -> Self {
        match workload.get_roster(group).size() {
            _ if workload.large_groups().contains(&group) => Self::LARGE,
            ..6 => Self(0),
            6..16 => Self(1),
            16..64 => Self(2),
            64.. => Self(3),
        }
    }
}

/// The results of the operations that were scheduled in one phase, whenever they ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PhaseStatistics {
    /// Scheduled send to delivery at a member that stayed online, by [`SizeClass`].
    pub delivery_latency: [Histogram; SizeClass::NAMES.len()],
    /// The same, only at members whose node has never been stopped, and without infinite samples.
    pub undisturbed_latency: Histogram,
    /// The same, without the hot group.
    pub other_group_latency: Histogram,
    /// Scheduled send to its refusal as `overloaded`.
    pub refusal_latency: Histogram,
    /// Scheduled send to a large group to its last delivery at a member that stayed online.
    pub last_member_latency: Histogram,
    /// The same, only at members whose node has never been stopped, and without infinite samples.
    pub last_undisturbed_latency: Histogram,
    /// The same, only on the machines that have been healthy in this phase.
    pub last_healthy_latency: Histogram,
    pub acknowledgment_latency: Histogram,
    /// Scheduled join or leave to its acknowledgment.
    pub membership_latency: Histogram,
    /// A member's return to the delivery of a message that was sent before it.
    pub catch_up_time: Histogram,
    /// Scheduled send to the call of the client library: the driver's own delay.
    pub schedule_lag: Histogram,
    /// One round trip a second from the driver to that of machine 0, which shows the network's queues.
    pub probe_round_trip: Histogram,
    /// The other sends that were not acknowledged, by outcome and error code.
    pub failures: BTreeMap<String, u64>,
    /// Sends that were not made, because their machine was late for the phase.
    pub skipped_send_count: u64,
    /// Departures of nodes, by kind.
    pub departures: BTreeMap<String, u64>,
    pub usage: Usage,
}

impl PhaseStatistics {
    pub fn get_delivery_latency(&mut self, class: SizeClass) -> &mut Histogram {
        &mut self.delivery_latency[usize::from(class.0)]
    }

    /// Returns the numbers of the sends that were not acknowledged, by outcome and error code.
    pub fn count_failures(&self) -> BTreeMap<String, u64> {
        let refusals = Some(self.refusal_latency.get_count()).filter(|&count| count > 0);
        self.failures.clone().into_iter().chain(refusals.map(|count| ("Refused Overloaded".into(), count))).collect()
    }

    /// Returns the delivery latency of all sizes together.
    pub fn merge_delivery_latencies(&self) -> Histogram {
        let mut total = Histogram::default();
        self.delivery_latency.iter().for_each(|histogram| total.merge(histogram));
        total
    }

    pub fn merge(&mut self, other: &Self) {
        self.delivery_latency.iter_mut().zip(&other.delivery_latency).for_each(|(total, other)| total.merge(other));
        self.undisturbed_latency.merge(&other.undisturbed_latency);
        self.other_group_latency.merge(&other.other_group_latency);
        self.refusal_latency.merge(&other.refusal_latency);
        self.last_member_latency.merge(&other.last_member_latency);
        self.last_undisturbed_latency.merge(&other.last_undisturbed_latency);
        self.last_healthy_latency.merge(&other.last_healthy_latency);
        self.acknowledgment_latency.merge(&other.acknowledgment_latency);
        self.membership_latency.merge(&other.membership_latency);
        self.catch_up_time.merge(&other.catch_up_time);
        self.schedule_lag.merge(&other.schedule_lag);
        self.probe_round_trip.merge(&other.probe_round_trip);
        merge_counts(&mut self.failures, &other.failures);
        self.skipped_send_count += other.skipped_send_count;
        merge_counts(&mut self.departures, &other.departures);
        self.usage.merge(&other.usage);
    }
}

/// Part of the object of `GET /v1/cluster`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClusterSample {
    pub live_peer_count: u32,
    pub shard_count: u32,
    pub unavailable_shard_count: u32,
    pub under_replicated_shard_count: u32,
    pub moving_shard_count: u32,
}

/// One second of the timeline.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    /// Sends that were acknowledged during this second.
    pub acknowledged_count: u64,
    /// The deliveries that those sends owe to the groups' initial members.
    pub owed_count: u64,
    /// Deliveries during this second.
    pub delivery_count: u64,
    /// Refused and unknown sends. This and the following fields are about the sends scheduled in this second.
    pub failed_count: u64,
    /// Deliveries that exceeded the latency limit.
    pub late_count: u64,
    pub max_delivery_latency_us: u64,
    /// The longest time to the result of a send whose sender stayed online.
    pub max_stall_us: u64,
    pub machine_load: MachineLoad,
    /// The highest CPU use of one machine in percent, and that machine's index.
    pub busiest_machine: (u8, u32),
    pub cluster: Option<ClusterSample>,
}

impl Second {
    pub fn merge(&mut self, other: &Self) {
        self.acknowledged_count += other.acknowledged_count;
        self.owed_count += other.owed_count;
        self.delivery_count += other.delivery_count;
        self.failed_count += other.failed_count;
        self.late_count += other.late_count;
        self.max_delivery_latency_us = self.max_delivery_latency_us.max(other.max_delivery_latency_us);
        self.max_stall_us = self.max_stall_us.max(other.max_stall_us);
        self.machine_load = self.machine_load.combine_counters(other.machine_load, u64::saturating_add);
        self.busiest_machine = self.busiest_machine.max(other.busiest_machine);
        self.cluster = self.cluster.or(other.cluster);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measurements {
    pub phases: Vec<PhaseStatistics>,
    /// By Unix time in seconds.
    pub timeline: BTreeMap<u64, Second>,
}

impl Measurements {
    pub fn get_phase(&mut self, index: u8) -> &mut PhaseStatistics {
        let index = usize::from(index);
        if index >= self.phases.len() {
            self.phases.resize_with(index + 1, PhaseStatistics::default);
        }
        &mut self.phases[index]
    }

    pub fn get_second(&mut self, time_us: u64) -> &mut Second {
        self.timeline.entry(time_us / MICROSECONDS_PER_SECOND).or_default()
    }

    pub fn sum_phases(&self, indexes: impl IntoIterator<Item = u8>) -> PhaseStatistics {
        let mut total = PhaseStatistics::default();
        indexes.into_iter().filter_map(|index| self.phases.get(usize::from(index))).for_each(|part| total.merge(part));
        total
    }

    /// Returns the sum of the timeline over `ranges` of Unix times.
    pub fn sum_seconds(&self, ranges: impl IntoIterator<Item = Range<u64>>) -> Second {
        let mut total = Second::default();
        ranges.into_iter().flat_map(|range| self.timeline.range(range)).for_each(|(_, second)| total.merge(second));
        total
    }

    pub fn merge(&mut self, other: &Self) {
        for (index, phase) in (0..=u8::MAX).zip(&other.phases) {
            self.get_phase(index).merge(phase);
        }
        for (&second, counts) in &other.timeline {
            self.timeline.entry(second).or_default().merge(counts);
        }
    }
}
