//! All traffic goes to the groups of one shard, which splits and spreads while the sends go on.

use crate::fleet::experiment::Experiment;
use crate::fleet::{FleetOptions, Report};
use anyhow::{Context, Result};
use rand::RngExt;
use rand::seq::IndexedRandom;
use std::collections::BTreeSet;
use std::time::Duration;

const PAYLOAD_BYTES: usize = 200;
const SECOND: Duration = Duration::from_secs(1);

/// Options of [`run_hot_shard`].
#[derive(Clone, Debug, clap::Args)]
pub struct HotShardOptions {
    /// The length of the traffic.
    #[arg(long = "seconds", default_value_t = 30)]
    pub second_count: u32,
}

/// Sends at the options' rate to the groups of one shard, and compares the first second with the last.
pub fn run_hot_shard(fleet_options: &FleetOptions, options: &HotShardOptions) -> Result<Report> {
    let (mut experiment, mut report) = (Experiment::set_up(fleet_options, Vec::new(), 0)?, Report::default());
    let find_shard = |group| experiment.fleet.find_shard(group);
    let groups: Vec<_> = (0..fleet_options.group_count).filter(|&group| find_shard(group) == find_shard(0)).collect();
    let phase = experiment.begin_phase();
    for second in 0..options.second_count {
        let primaries: BTreeSet<_> = groups.iter().filter_map(|&group| experiment.find_primary(group)).collect();
        let get_sent_bytes = |experiment: &Experiment, peer| experiment.fleet.get_machine(peer).usage.sent_bytes;
        let start_bytes: Vec<_> = primaries.iter().map(|&peer| (peer, get_sent_bytes(&experiment, peer))).collect();
        send_for_one_second(&mut experiment, &groups)?;
        if second == 0 || second + 1 == options.second_count {
            let label = if second == 0 { "first second" } else { "last second" };
            let hosts: BTreeSet<_> = primaries.iter().map(|&peer| fleet_options.get_host(peer)).collect();
            let max_bytes = start_bytes.iter().map(|&(peer, bytes)| get_sent_bytes(&experiment, peer) - bytes).max();
            report.add_figure(format!("{label}: primaries"), primaries.len() as f64);
            report.add_figure(format!("{label}: their hosts"), hosts.len() as f64);
            report.add_figure(format!("{label}: kB from the busiest"), max_bytes.unwrap_or(0) as f64 / 1e3);
        }
    }
    experiment.check_deliveries()?;
    report.add_phase("hot shard", experiment.take_phase(phase));
    Ok(report)
}

fn send_for_one_second(experiment: &mut Experiment, groups: &[u32]) -> Result<()> {
    for _ in 0..experiment.options.send_rate as u32 {
        let group = *groups.choose(&mut experiment.random).context("expected at least one group")?;
        let time = experiment.fleet.now() + SECOND.mul_f64(experiment.random.random());
        experiment.fleet.schedule_send(
            time,
            experiment.workload.get_roster(group).get_member(0),
            group,
            PAYLOAD_BYTES,
            experiment.phase,
        );
    }
    experiment.run_for(SECOND)
}
