//! A relay without storage as the only path between two sets of peers.

use crate::fleet::experiment::Experiment;
use crate::fleet::{FleetOptions, Report};
use crate::{Fault, Partition};
use anyhow::{Context, Result};
use listcast_workload::Workload;
use std::ops::Range;
use std::time::Duration;

/// Peers 0 to 4 hold the shards, 5 to 7 are members without storage, and 8 is the relay.
const FIRST_MEMBER: u32 = 5;
const RELAY: u32 = 8;
const FIRST_GROUP_COUNT: u32 = 1000;
const SEND_INTERVAL: Duration = Duration::from_micros(500);
const SENDS_PER_STEP: u32 = 1000;

/// Sends once to each of 1,000 groups and then, through a restarted relay, to each of the options' groups.
pub fn run_relay(fleet_options: &FleetOptions) -> Result<Report> {
    let group_count = fleet_options.group_count.max(FIRST_GROUP_COUNT);
    let options = FleetOptions { peer_count: RELAY + 1, site_count: 1, ..fleet_options.clone() };
    let workload = Workload::new(options.seed, RELAY, group_count, Vec::new())?;
    let (mut experiment, mut report) = (Experiment::new(&options, workload, 0), Report::default());
    for peer in FIRST_MEMBER..=RELAY {
        experiment.fleet.get_machine_mut(peer).is_storage = false;
    }
    experiment.start_fleet()?;
    experiment.create_groups(0..group_count)?;
    let [sources, destinations] =
        [0..FIRST_MEMBER, FIRST_MEMBER..RELAY].map(|peers| peers.map(|peer| peer as usize).collect());
    experiment.fleet.simulation.apply_fault(Fault::AddPartition(Partition {
        sources,
        destinations,
        is_symmetric: true,
    }))?;
    for (label, groups) in [("1,000 groups", 0..FIRST_GROUP_COUNT), ("all groups, after a restart", 0..group_count)] {
        experiment.fleet.schedule_start(experiment.fleet.now(), RELAY, &[0]);
        experiment.run_for(Duration::from_secs(3))?;
        let phase = experiment.begin_phase();
        send_to_groups(&mut experiment, groups)?;
        report.add_figure(format!("{label}: failed sends"), experiment.take_phase(phase).failed_count as f64);
        let counters = experiment.fleet.get_peer(RELAY).context("the relay has exited")?.get_status().counters;
        report.add_figure(format!("{label}: datagrams relayed"), counters["transport_datagrams_relayed"] as f64);
        // Cursor reports are on their way for a while.
        experiment.run_for(Duration::from_secs(2))?;
        if label.starts_with("all") {
            measure_membership(&mut experiment, &mut report)?;
        }
        let heap_bytes = experiment.fleet.kill_and_measure_heap(RELAY).unwrap_or(0);
        report.add_figure(format!("{label}: heap of the relay, KiB"), heap_bytes as f64 / 1024.0);
    }
    Ok(report)
}

fn send_to_groups(experiment: &mut Experiment, groups: Range<u32>) -> Result<()> {
    for group in groups {
        let time = experiment.fleet.now() + SEND_INTERVAL * (group % SENDS_PER_STEP);
        experiment.fleet.schedule_send(
            time,
            experiment.workload.get_roster(group).get_member(0),
            group,
            32,
            experiment.phase,
        );
        if (group + 1) % SENDS_PER_STEP == 0 {
            experiment.run_for(SEND_INTERVAL * SENDS_PER_STEP)?;
        }
    }
    experiment.check_deliveries()
}

/// Divides the whole heap of a member without storage by its number of groups.
fn measure_membership(experiment: &mut Experiment, report: &mut Report) -> Result<()> {
    let member = experiment.fleet.get_peer(FIRST_MEMBER).context("the member has exited")?;
    let membership_count = member.get_status().counters["member_groups"] as f64;
    let heap_bytes = experiment.fleet.kill_and_measure_heap(FIRST_MEMBER).unwrap_or(0);
    report.add_figure("memberships of one member", membership_count);
    report.add_figure("bytes per idle membership", heap_bytes as f64 / membership_count);
    Ok(())
}
