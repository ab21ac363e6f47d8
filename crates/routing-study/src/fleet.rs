//! The modelled peers and their links.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub const SITE_COUNT: usize = 3;
const ONE_WAY_MICROSECONDS: [[u64; SITE_COUNT]; SITE_COUNT] =
    [[500, 15_000, 40_000], [15_000, 500, 30_000], [40_000, 30_000, 500]];
/// The fraction of the peers that departs each second, and that arrives to replace them: 2% a minute.
pub const CHURN_PER_SECOND: f64 = 0.02 / 60.0;
/// Half of the departures are crashes, and each goes undetected for 3 s.
const UNDETECTED_CRASH_FRACTION: f64 = CHURN_PER_SECOND * 0.5 * 3.0;

/// One peer per host. Peers are numbered in the order of their random overlay IDs.
pub struct Fleet {
    pub overlay_ids: Vec<u64>,
    pub peers_by_site: [Vec<u32>; SITE_COUNT],
    sites: Vec<u8>,
}

impl Fleet {
    pub fn new(peer_count: u32, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let mut overlay_ids: Vec<u64> = (0..peer_count).map(|_| random.random()).collect();
        overlay_ids.sort_unstable();
        let sites: Vec<u8> = (0..peer_count).map(|_| random.random_range(0..SITE_COUNT as u8)).collect();
        let get_peers = |site| (0..peer_count).filter(|&peer| usize::from(sites[peer as usize]) == site).collect();
        Self { overlay_ids, peers_by_site: std::array::from_fn(get_peers), sites }
    }

    pub fn peer_count(&self) -> u32 {
        self.sites.len() as u32
    }

    pub fn get_site(&self, peer: u32) -> usize {
        self.sites[peer as usize].into()
    }

    pub fn get_one_way_microseconds(&self, from: u32, to: u32) -> u64 {
        ONE_WAY_MICROSECONDS[self.get_site(from)][self.get_site(to)]
    }
}

/// Returns whether `peer` has crashed, unknown to the others, at the time of the send with `send_seed`.
pub fn is_crashed(peer: u32, send_seed: u64) -> bool {
    (hash_pair(peer.into(), send_seed) as f64) < UNDETECTED_CRASH_FRACTION * u64::MAX as f64
}

pub fn hash_pair(first: u64, second: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&first.to_le_bytes(), second)
}
