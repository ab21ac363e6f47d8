//! The copies of sealed segments spread over the sites, also over those that are added later.

use std::collections::BTreeSet;

use listcast_sim::check::Violation;
use listcast_sim::history::{Action, PeerNumber};
use listcast_sim::{Fault, RunConfiguration, Simulation};

use crate::segments::{save_messages, seal_every_message, wait_for_segments};
use crate::support::*;

const SEGMENT_COUNT: usize = 12;
const SITE_COUNT: usize = 3;

/// Seals `SEGMENT_COUNT` messages on five hosts of site 0. Returns the site of each peer.
fn start_in_one_site() -> Result<(Simulation, Vec<usize>), Violation> {
    let mut configuration = RunConfiguration::new(1, 1, 0);
    seal_every_message(&mut configuration);
    (configuration.topology.site_count, configuration.settings.initial_shard_count) = (SITE_COUNT, 1);
    let mut simulation = Simulation::start(configuration)?;
    (1..=RECEIVER).try_for_each(|peer| simulation.add_peer_on_host(peer < SENDER, peer * SITE_COUNT).map(drop))?;
    simulation.wait_until_healthy()?;
    acknowledge_call(&mut simulation, SENDER, Action::Create { members: vec![SENDER, RECEIVER], is_open: true })?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    save_messages(&mut simulation, SEGMENT_COUNT)?;
    wait_for_segments(&mut simulation, SEGMENT_COUNT).map(|()| (simulation, vec![0; RECEIVER + 1]))
}

fn add_hosts(simulation: &mut Simulation, peer_sites: &mut Vec<usize>, sites: &[usize]) -> TestResult {
    for &site in sites {
        simulation.add_peer_on_host(true, peer_sites.len() * SITE_COUNT + site)?;
        peer_sites.push(site);
    }
    simulation.advance_time(SECOND * 30)?;
    simulation.wait_until_segments_settle()
}

/// Returns the distinct numbers of copies per site that the segments have.
fn count_site_copies(simulation: &Simulation, peer_sites: &[usize]) -> BTreeSet<[usize; SITE_COUNT]> {
    let count_copies = |holders: BTreeSet<PeerNumber>| {
        std::array::from_fn(|site| holders.iter().filter(|&&peer| peer_sites[peer] == site).count())
    };
    simulation.list_sealed_segments().into_values().map(count_copies).collect()
}

fn count_repairs(simulation: &Simulation, peer_count: usize) -> usize {
    (0..peer_count).map(|peer| simulation.get_counter(peer, "shard_segment_repair_count") as usize).sum()
}

#[test]
fn copies_move_to_each_added_site_once() -> TestResult {
    let (mut simulation, mut peer_sites) = start_in_one_site()?;
    let steps: [(&[usize], _, _); 4] =
        [(&[1], [4, 1, 0], 1), (&[1, 1], [3, 2, 0], 2), (&[2], [2, 2, 1], 3), (&[2, 2, 0], [2, 2, 1], 3)];
    for (sites, expected_counts, move_count) in steps {
        add_hosts(&mut simulation, &mut peer_sites, sites)?;
        assert_eq!(count_site_copies(&simulation, &peer_sites), [expected_counts].into());
        assert_eq!(count_repairs(&simulation, peer_sites.len()), move_count * SEGMENT_COUNT);
    }
    simulation.check_convergence()
}

#[test]
fn full_disk_keeps_the_only_copies_of_its_site() -> TestResult {
    let (mut simulation, mut peer_sites) = start_in_one_site()?;
    add_hosts(&mut simulation, &mut peer_sites, &[1])?;
    // The repairs of this outage leave five copies in site 0.
    let remote_peer = peer_sites.len() - 1;
    simulation.apply_fault(Fault::Kill(remote_peer))?;
    simulation.advance_time(SECOND * 60)?;
    apply_faults(&mut simulation, [Fault::SetQuota(remote_peer, 1), Fault::Start(remote_peer)])?;
    simulation.advance_time(SECOND * 180)?;
    assert_eq!(count_site_copies(&simulation, &peer_sites), [[5, 1, 0]].into());
    Ok(())
}
