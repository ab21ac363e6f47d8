//! A cluster of storage peers under an open-loop load, and the latencies of its deliveries.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use listcast_group::DEFAULT_TIMEOUT;
use listcast_sim::check::Violation;
use listcast_sim::history::{Action, GroupNumber, Observation, PeerNumber};
use listcast_sim::{Fault, RunConfiguration, Simulation};

use crate::support::{SECOND, apply_faults};

const MEMBER_COUNT: usize = 10;
const GROUPS_PER_PEER: usize = 5;

/// From the call to the delivery at each member. A missing delivery counts as [`Duration::MAX`].
#[derive(Debug)]
pub struct Latencies {
    pub p50: Duration,
    pub p99: Duration,
    pub p999: Duration,
    pub max: Duration,
}

pub struct LoadedCluster {
    pub simulation: Simulation,
    /// These peers do not send, and their deliveries are not measured.
    pub excluded_peers: BTreeSet<PeerNumber>,
    peer_count: usize,
}

impl LoadedCluster {
    /// Starts peers whose datagrams all take `delay` longer, and creates their groups.
    pub fn start(seed: u64, peer_count: usize, shard_count: u32, delay: Duration) -> Result<Self, Violation> {
        let mut configuration = RunConfiguration::new(seed, peer_count, 0);
        (configuration.settings.initial_shard_count, configuration.settings.peers_per_shard) = (shard_count, 500);
        let mut cluster =
            Self { simulation: Simulation::start(configuration)?, excluded_peers: BTreeSet::new(), peer_count };
        cluster.simulation.wait_until_healthy()?;
        apply_faults(&mut cluster.simulation, (0..peer_count).map(|peer| Fault::SetDelay(peer, delay)))?;
        for group in 0..peer_count * GROUPS_PER_PEER {
            let action = Action::Create { members: cluster.iter_members(group).collect(), is_open: false };
            cluster.simulation.start_call(group % peer_count, group, action, DEFAULT_TIMEOUT).unwrap();
        }
        cluster.simulation.advance_time(SECOND * 20)?;
        Ok(cluster)
    }

    fn iter_members(&self, group: GroupNumber) -> impl Iterator<Item = PeerNumber> + Clone {
        let members = (0..MEMBER_COUNT).map(move |index| (group + index * 7919) % self.peer_count);
        members.filter(|peer| !self.excluded_peers.contains(peer))
    }

    /// Makes `rate` sends a second, to all groups in turn. Returns their indexes in the history.
    pub fn offer_sends(&mut self, duration: Duration, rate: u32) -> Result<Range<usize>, Violation> {
        let first_index = self.simulation.get_history().calls.len();
        for index in (first_index..).take((duration * rate).as_secs() as usize) {
            let group = index * 101 % (self.peer_count * GROUPS_PER_PEER);
            let sender = self.iter_members(group).cycle().nth(index % 7).unwrap();
            let send = self.simulation.create_send(sender, 200, false);
            self.simulation.start_call(sender, group, send, DEFAULT_TIMEOUT).unwrap();
            self.simulation.advance_time(SECOND / rate)?;
        }
        Ok(first_index..self.simulation.get_history().calls.len())
    }

    /// Waits 3 s for the last deliveries of `sends`.
    pub fn measure_latencies(&mut self, sends: Range<usize>) -> Result<Latencies, Violation> {
        self.simulation.advance_time(SECOND * 3)?;
        let (history, mut delivery_times, mut latencies) = (self.simulation.get_history(), BTreeMap::new(), Vec::new());
        for record in &history.records {
            if let Observation::Message { message, .. } = record.observation {
                delivery_times.entry((message, record.peer)).or_insert(record.stamp.time);
            }
        }
        for call in &history.calls[sends] {
            let times = self.iter_members(call.group).map(|peer| delivery_times.get(&(call.get_message(), peer)));
            latencies.extend(times.map(|time| time.map_or(Duration::MAX, |&time| time - call.get_start().time)));
        }
        latencies.sort_unstable();
        let [p50, p99, p999, max] =
            [500, 990, 999, 1000].map(|permille| latencies[(latencies.len() - 1) * permille / 1000]);
        Ok(Latencies { p50, p99, p999, max })
    }
}
