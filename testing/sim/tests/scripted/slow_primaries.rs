//! Primaries whose CPU or link is slow, while their shards have load.

use std::collections::BTreeSet;
use std::time::Duration;

use listcast_sim::check::Violation;
use listcast_sim::history::PeerNumber;
use listcast_sim::{CpuCost, Fault, Simulation};

use crate::load::LoadedCluster;
use crate::support::*;

const SENDS_PER_PEER_SECOND: usize = 50;

#[derive(Clone, Copy, Debug)]
enum Slowness {
    /// The process runs once in 30 ms, as beside a dozen busy loops.
    SharedCore,
    /// The process runs once in 400 ms, as on a host with far more work than CPU time.
    StarvedHost,
    /// A tenth of its datagrams are lost, in both directions.
    Loss,
}

fn slow_down_peer(simulation: &mut Simulation, peer: PeerNumber, slowness: Slowness) -> TestResult {
    match slowness {
        Slowness::SharedCore | Slowness::StarvedHost => {
            let per_iteration = MILLISECOND * if matches!(slowness, Slowness::SharedCore) { 30 } else { 400 };
            simulation.set_cpu_cost(peer, CpuCost { per_iteration, ..CpuCost::default() });
            Ok(())
        }
        Slowness::Loss => simulation.apply_fault(Fault::SetLoss(peer, 0.1)),
    }
}

/// A cluster with one shard per host.
struct Fleet {
    cluster: LoadedCluster,
    host_count: usize,
}

impl Fleet {
    fn start(seed: u64, host_count: usize, shard_count: usize) -> Result<Self, Violation> {
        let cluster = LoadedCluster::start(seed, host_count, shard_count as u32, Duration::ZERO)?;
        let mut fleet = Self { cluster, host_count };
        fleet.offer_sends(SECOND)?;
        Ok(fleet)
    }

    fn offer_sends(&mut self, duration: Duration) -> TestResult {
        self.cluster.offer_sends(duration, (SENDS_PER_PEER_SECOND * self.host_count) as u32).map(drop)
    }

    /// Returns the primary of each group.
    fn list_primaries(&self) -> Vec<PeerNumber> {
        (0..5 * self.host_count).map(|group| self.cluster.simulation.find_primary(group).unwrap()).collect()
    }

    /// Returns the number of seconds out of `duration_seconds` in which a primary changes.
    fn count_seconds_with_moves(&mut self, duration_seconds: usize) -> Result<usize, Violation> {
        (0..duration_seconds).try_fold(0, |count, _| {
            let primaries = self.list_primaries();
            self.offer_sends(SECOND)?;
            Ok(count + usize::from(primaries != self.list_primaries()))
        })
    }
}

fn check_handover(seed: u64, host_count: usize, slow_count: usize, slowness: Slowness) -> TestResult {
    let mut fleet = Fleet::start(seed, host_count, host_count.next_power_of_two())?;
    let primaries = fleet.list_primaries();
    let slow_peers = Vec::from_iter(BTreeSet::from_iter(primaries.iter().copied()).into_iter().rev().take(slow_count));
    slow_peers.iter().try_for_each(|&peer| slow_down_peer(&mut fleet.cluster.simulation, peer, slowness))?;
    for duration in [SECOND * 2, SECOND * 5] {
        fleet.offer_sends(duration)?;
        let remaining =
            BTreeSet::from_iter(fleet.list_primaries().into_iter().filter(|peer| slow_peers.contains(peer)));
        assert!(
            remaining.is_empty(),
            "seed {seed}, {slowness:?}: {remaining:?} of {slow_peers:?} lead after {duration:?}"
        );
    }
    Ok(())
}

#[test]
fn primary_that_shares_its_core_or_loses_datagrams_hands_over_within_two_seconds() -> TestResult {
    (1..=3).try_for_each(|seed| {
        [Slowness::SharedCore, Slowness::Loss]
            .into_iter()
            .try_for_each(|slowness| check_handover(seed, 10, 1, slowness))
    })
}

#[test]
fn primary_on_a_starved_host_is_replaced_within_two_seconds() -> TestResult {
    (1..=3).try_for_each(|seed| check_handover(seed, 10, 1, Slowness::StarvedHost))
}

#[test]
fn five_percent_of_the_hosts_hand_over_at_once() -> TestResult {
    [Slowness::SharedCore, Slowness::Loss].into_iter().try_for_each(|slowness| check_handover(1, 60, 3, slowness))
}

#[test]
fn no_role_moves_while_all_hosts_are_equally_slow() -> TestResult {
    for slowness in [Slowness::SharedCore, Slowness::Loss] {
        let mut fleet = Fleet::start(1, 16, 16)?;
        (0..16).try_for_each(|peer| slow_down_peer(&mut fleet.cluster.simulation, peer, slowness))?;
        assert_eq!(fleet.count_seconds_with_moves(30)?, 0, "{slowness:?}");
    }
    Ok(())
}

#[test]
fn shard_that_makes_each_of_its_primaries_slow_stops_moving() -> TestResult {
    let mut fleet = Fleet::start(1, 40, 1)?;
    fleet.host_count = 2;
    let mut move_count = 0;
    for _ in 0..100 {
        let primary = fleet.list_primaries()[0];
        slow_down_peer(&mut fleet.cluster.simulation, primary, Slowness::SharedCore)?;
        move_count += fleet.count_seconds_with_moves(1)?;
        fleet.cluster.simulation.set_cpu_cost(primary, CpuCost::default());
    }
    assert_eq!(move_count, 2);
    Ok(())
}

#[test]
fn idle_shards_hand_over_to_successors_that_were_slow_while_they_joined() -> TestResult {
    let mut configuration = listcast_sim::RunConfiguration::new(1, 5, 0);
    configuration.settings.initial_shard_count = 16;
    let mut simulation = Simulation::start(configuration)?;
    simulation.wait_until_healthy()?;
    let mut new_peers = Vec::new();
    for _ in 0..8 {
        new_peers.push(simulation.add_peer(true)?);
    }
    apply_faults(&mut simulation, new_peers.iter().map(|&peer| Fault::SetDelay(peer, 150 * MILLISECOND)))?;
    simulation.advance_time(4 * SECOND)?;
    apply_faults(&mut simulation, new_peers.iter().map(|&peer| Fault::SetDelay(peer, Duration::ZERO)))?;
    simulation.advance_time(8 * SECOND)?;
    assert_eq!(simulation.query_cluster_status(0)?.unwrap().moving_shard_count, 0);
    Ok(())
}
