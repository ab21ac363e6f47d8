//! The reference workload. A group's members are a function of its number, so no group is stored.

use crate::fleet::{Fleet, hash_pair};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::{LogNormal, Zipf};

/// 3 million groups on 150,000 peers.
pub const GROUPS_PER_PEER: u64 = 20;
const MAX_PAYLOAD_BYTES: usize = 4096;
/// No group exceeds 500 of the fleet's 500,000 sends a second.
const MAX_GROUP_SHARE: f64 = 0.001;

pub struct Group {
    /// The peer that is responsible for the group's key in a Scribe overlay.
    pub root: u32,
    /// In ascending order.
    pub members: Vec<u32>,
}

pub struct GroupSend {
    pub seed: u64,
    pub group: Group,
    /// One of the members.
    pub sender: u32,
    pub payload_bytes: usize,
}

/// Returns a group of `member_count` members, or of a log-normal count with median 6.
pub fn create_group(fleet: &Fleet, group_seed: u64, member_count: Option<usize>) -> Group {
    let mut random = StdRng::seed_from_u64(group_seed);
    let peer_count = fleet.peer_count() as usize;
    let member_count = member_count.unwrap_or_else(|| sample_log_normal(&mut random, 6.0)).clamp(1, peer_count);
    let members = rand::seq::index::sample(&mut random, peer_count, member_count);
    let mut members: Vec<_> = members.iter().map(|peer| peer as u32).collect();
    members.sort_unstable();
    Group { root: random.random_range(0..fleet.peer_count()), members }
}

/// Returns sends with Zipf(1.0) popularity and log-normal payloads with median 200 bytes.
pub fn create_reference_sends(fleet: &Fleet, send_count: usize, seed: u64) -> Vec<GroupSend> {
    let mut random = StdRng::seed_from_u64(seed);
    let group_count = (u64::from(fleet.peer_count()) * GROUPS_PER_PEER) as f64;
    let popularity = Zipf::new(group_count, 1.0).expect("the group count is at least 1");
    let mut sends = Vec::with_capacity(send_count);
    while sends.len() < send_count {
        let rank: f64 = random.sample(popularity);
        let uncapped_share = 1.0 / (rank * group_count.ln());
        if random.random::<f64>() * uncapped_share <= MAX_GROUP_SHARE {
            let payload_bytes = sample_log_normal(&mut random, 200.0).min(MAX_PAYLOAD_BYTES);
            let group = create_group(fleet, hash_pair(rank as u64, seed), None);
            sends.push(create_send(&mut random, group, payload_bytes));
        }
    }
    sends
}

/// Returns sends of `payload_bytes` to different groups of `member_count` members.
pub fn create_uniform_sends(
    fleet: &Fleet,
    send_count: usize,
    member_count: usize,
    payload_bytes: usize,
    seed: u64,
) -> Vec<GroupSend> {
    let mut random = StdRng::seed_from_u64(seed);
    let groups = (0..send_count as u64).map(|number| create_group(fleet, hash_pair(number, seed), Some(member_count)));
    groups.map(|group| create_send(&mut random, group, payload_bytes)).collect()
}

fn create_send(random: &mut StdRng, group: Group, payload_bytes: usize) -> GroupSend {
    let sender = *group.members.choose(random).expect("a group has at least one member");
    GroupSend { seed: random.random(), group, sender, payload_bytes }
}

fn sample_log_normal(random: &mut StdRng, median: f64) -> usize {
    random.sample(LogNormal::new(median.ln(), 1.0).expect("sigma is finite")).round() as usize
}
