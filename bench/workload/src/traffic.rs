//! Who sends how much to which group.

use crate::{MAX_PAYLOAD_BYTES, MIN_PAYLOAD_BYTES, Workload, WorkloadError, groups::sample_log_normal};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc};

/// The group that [`Load::hot_group_share`] applies to.
pub const HOT_GROUP: u32 = 0;
const MEDIAN_PAYLOAD_BYTES: f64 = 200.0;

/// The traffic of the whole cluster. Rates are in sends per second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// The rate of all regular groups together.
    pub rate: f64,
    /// The highest Zipf rate of one group. The excess goes to the other groups.
    pub max_group_rate: Option<f64>,
    /// The share of `rate`, 0 to 1, that goes to group 0 in addition to its Zipf rate.
    pub hot_group_share: f64,
    /// The rate of all large groups together, in addition to `rate`. Their payloads have the largest size.
    pub large_group_rate: f64,
    /// The length of every payload to a regular group, instead of log-normal ones.
    pub payload_bytes: Option<usize>,
}

impl Load {
    /// Checks that `workload` can carry this load.
    pub fn validate(&self, workload: &Workload) -> Result<(), WorkloadError> {
        let fail = |message| Err(WorkloadError::InvalidLoad(message));
        let Self { rate, max_group_rate, hot_group_share, large_group_rate, payload_bytes } = *self;
        if let Some(length) = payload_bytes.filter(|length| !(MIN_PAYLOAD_BYTES..=MAX_PAYLOAD_BYTES).contains(length)) {
            return fail(format!("payload_bytes must be {MIN_PAYLOAD_BYTES} to {MAX_PAYLOAD_BYTES}, got {length}"));
        }
        let group_count = workload.regular_group_count();
        if [rate, large_group_rate, max_group_rate.unwrap_or(0.0)].iter().any(|rate| !(0.0..=1e9).contains(rate)) {
            return fail(format!("every rate must be 0 to 1e9 sends/s, got {self:?}"));
        }
        if !(0.0..=1.0).contains(&hot_group_share) {
            return fail(format!("hot_group_share must be 0 to 1, got {hot_group_share}"));
        }
        if let Some(limit) = max_group_rate.filter(|limit| limit * f64::from(group_count) < self.get_zipf_rate()) {
            return fail(format!("{group_count} groups with max_group_rate {limit} cannot carry rate {rate}"));
        }
        if large_group_rate > 0.0 && workload.large_groups().is_empty() {
            return fail(format!("large_group_rate is {large_group_rate}, but the workload has no large group"));
        }
        Ok(())
    }

    fn get_zipf_rate(&self) -> f64 {
        self.rate * (1.0 - self.hot_group_share)
    }

    /// Returns `scale` such that the rates `min(max_group_rate, scale / rank)` add up to the Zipf rate.
    fn find_zipf_scale(&self, group_count: u32) -> f64 {
        let limit = self.max_group_rate.unwrap_or(f64::INFINITY);
        let mut remaining_weight: f64 = (1..=group_count).map(|rank| f64::from(rank).recip()).sum();
        let mut remaining_rate = self.get_zipf_rate();
        for rank in (1..=group_count).map(f64::from) {
            if remaining_rate / remaining_weight / rank <= limit {
                return remaining_rate / remaining_weight;
            }
            remaining_rate -= limit;
            remaining_weight -= rank.recip();
        }
        f64::INFINITY
    }
}

/// A group with at least one member among the senders.
#[derive(Debug)]
struct SenderGroup {
    group: u32,
    size: u32,
    /// Indexes into `Senders::members`. Empty if every member is a sender.
    member_range: Range<u32>,
}

/// The memberships of the peers whose sends one process generates.
#[derive(Debug)]
pub struct Senders {
    workload: Workload,
    groups: Vec<SenderGroup>,
    members: Vec<u32>,
}

impl Senders {
    /// Finds the memberships of `peers`. Unless these are all peers, it computes every roster once.
    pub fn new(workload: &Workload, peers: Range<u32>) -> Self {
        let (mut groups, mut members) = (Vec::new(), Vec::new());
        let has_all_peers = peers == (0..workload.peer_count());
        for group in 0..workload.group_count() {
            let (roster, start) = (workload.get_roster(group), members.len() as u32);
            if !has_all_peers {
                members.extend(roster.iter_members().filter(|peer| peers.contains(peer)));
            }
            if has_all_peers || members.len() as u32 > start {
                groups.push(SenderGroup { group, size: roster.size(), member_range: start..members.len() as u32 });
            }
        }
        Self { workload: workload.clone(), groups, members }
    }

    /// Returns the groups that have a member among the senders, in increasing order.
    pub fn iter_groups(&self) -> impl Iterator<Item = u32> {
        self.groups.iter().map(|entry| entry.group)
    }
}

/// One send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlannedSend {
    /// The group.
    pub group: u32,
    /// The size of the group's roster.
    pub group_size: u32,
    /// A uniformly chosen member.
    pub sender: u32,
    /// The length of the payload.
    pub payload_bytes: usize,
}

/// The endless sequence of the sends of some peers. The sequences of disjoint sets of peers add up to the whole load.
#[derive(Debug)]
pub struct Traffic {
    senders: Arc<Senders>,
    /// For each of `Senders::groups`, the rate of the senders in it and in all earlier groups.
    cumulative_rates: Vec<f64>,
    payload_bytes: Option<usize>,
    random: Xoshiro256PlusPlus,
}

impl Traffic {
    /// Creates the share of `load` that `senders` send. Different values of `stream` give independent sequences.
    pub fn new(senders: Arc<Senders>, load: &Load, stream: u64) -> Result<Self, WorkloadError> {
        let workload = &senders.workload;
        load.validate(workload)?;
        let (scale, large_groups) = (load.find_zipf_scale(workload.regular_group_count()), workload.large_groups());
        let get_group_rate = |group: u32| {
            if large_groups.contains(&group) {
                return load.large_group_rate / large_groups.len() as f64;
            }
            let hot_rate = if group == HOT_GROUP { load.rate * load.hot_group_share } else { 0.0 };
            (scale / f64::from(group + 1)).min(load.max_group_rate.unwrap_or(f64::INFINITY)) + hot_rate
        };
        let cumulative_rates = senders.groups.iter().scan(0.0, |total, entry| {
            let sender_count = if entry.member_range.is_empty() { entry.size } else { entry.member_range.len() as u32 };
            *total += get_group_rate(entry.group) * f64::from(sender_count) / f64::from(entry.size);
            Some(*total)
        });
        let random = Xoshiro256PlusPlus::seed_from_u64(crate::permutation::mix_bits(!workload.seed()) ^ stream);
        Ok(Self { cumulative_rates: cumulative_rates.collect(), payload_bytes: load.payload_bytes, random, senders })
    }

    /// Returns the sends per second of these senders.
    pub fn get_rate(&self) -> f64 {
        self.cumulative_rates.last().copied().unwrap_or(0.0)
    }
}

impl Iterator for Traffic {
    type Item = PlannedSend;

    /// Returns `None` only if the rate is 0.
    fn next(&mut self) -> Option<PlannedSend> {
        let point = self.random.random::<f64>() * self.get_rate();
        let entry = self.senders.groups.get(self.cumulative_rates.partition_point(|&rate| rate <= point))?;
        let workload = &self.senders.workload;
        let sender = if entry.member_range.is_empty() {
            workload.get_roster(entry.group).get_member(self.random.random_range(0..entry.size))
        } else {
            self.senders.members[self.random.random_range(entry.member_range.clone()) as usize]
        };
        let payload_bytes = if workload.large_groups().contains(&entry.group) {
            MAX_PAYLOAD_BYTES
        } else if let Some(length) = self.payload_bytes {
            length
        } else {
            (sample_log_normal(&mut self.random, MEDIAN_PAYLOAD_BYTES) as usize)
                .clamp(MIN_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES)
        };
        Some(PlannedSend { group: entry.group, group_size: entry.size, sender, payload_bytes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_workload() -> Workload {
        Workload::new(3, 100, 1000, vec![80]).unwrap()
    }

    fn create_traffic(peers: Range<u32>, load: Load) -> Traffic {
        Traffic::new(Arc::new(Senders::new(&create_workload(), peers)), &load, 0).unwrap()
    }

    fn measure_group_rate(load: Load, group: u32) -> f64 {
        let traffic = create_traffic(0..100, load);
        traffic.get_rate() * traffic.take(100_000).filter(|send| send.group == group).count() as f64 / 1e5
    }

    #[test]
    fn shares_of_disjoint_peers_add_up_to_the_load() {
        let load = Load {
            rate: 5000.0,
            max_group_rate: Some(50.0),
            hot_group_share: 0.1,
            large_group_rate: 10.0,
            payload_bytes: None,
        };
        let total: f64 = [0..30, 30..31, 31..100].map(|peers| create_traffic(peers, load).get_rate()).iter().sum();
        assert!((total - 5010.0).abs() < 1e-6, "{total}");
    }

    #[test]
    fn senders_are_local_members() {
        let (workload, load) = (create_workload(), Load { rate: 100.0, large_group_rate: 10.0, ..Load::default() });
        for peers in [0..100, 20..30] {
            for send in create_traffic(peers.clone(), load).take(5000) {
                assert!(peers.contains(&send.sender) && workload.get_roster(send.group).contains(send.sender));
            }
        }
    }

    #[test]
    fn group_rates_follow_zipf_the_limit_and_the_hot_share() {
        let load = Load { rate: 7485.0, ..Load::default() };
        assert!((970.0..1030.0).contains(&measure_group_rate(load, 0)));
        assert!((230.0..270.0).contains(&measure_group_rate(load, 3)));
        assert!((180.0..220.0).contains(&measure_group_rate(Load { max_group_rate: Some(200.0), ..load }, 0)));
        assert!((4150.0..4350.0).contains(&measure_group_rate(Load { hot_group_share: 0.5, ..load }, 0)));
    }

    #[test]
    fn payloads_have_median_200() {
        let traffic = create_traffic(0..100, Load { rate: 1.0, ..Load::default() });
        let mut lengths: Vec<_> = traffic.take(20_000).map(|send| send.payload_bytes).collect();
        lengths.sort_unstable();
        assert!((190..210).contains(&lengths[10_000]));
        assert_eq!((lengths[0], lengths[19_999]), (MIN_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES));
    }

    #[test]
    fn impossible_loads_are_refused() {
        let load = Load { rate: 2000.0, ..Load::default() };
        assert!(Load { max_group_rate: Some(1.0), ..load }.validate(&create_workload()).is_err());
        assert!(Load { rate: f64::NAN, ..load }.validate(&create_workload()).is_err());
        assert_eq!(create_traffic(0..100, Load::default()).next(), None);
    }
}
