//! Sends to one very large group under churn, while the processes of each host share two cores and some hosts are saturated.

use super::large_faults::CHURN_WARM_UP;
use super::large_group::Run;
use crate::CpuCost;
use crate::fleet::churn::Churn;
use crate::fleet::experiment::Experiment;
use crate::fleet::peers::WORKER_COUNT;
use crate::fleet::{FleetOptions, Report};
use anyhow::Result;
use listcast_workload::MAX_PAYLOAD_BYTES;
use rand::seq::index::sample;
use std::time::Duration;

const CORES_PER_HOST: usize = 2;
/// The saturation lasts this long after the last send.
const TAIL_DURATION: Duration = Duration::from_secs(3);

/// Options of [`run_saturated_hosts`].
#[derive(Clone, Debug, clap::Args)]
pub struct SaturationOptions {
    /// The size of the group.
    #[arg(long = "members", default_value_t = 800)]
    pub member_count: u32,
    /// The number of 4 KB sends, each from a random member.
    #[arg(long = "large-sends", default_value_t = 200)]
    pub send_count: u32,
    /// The number of those sends per second.
    #[arg(long = "large-rate", default_value_t = 10.0)]
    pub large_send_rate: f64,
    /// The percentage of the peers that leave or join in a minute.
    #[arg(long = "percentage", default_value_t = 2.0)]
    pub churn_percentage: f64,
    /// The percentage of the hosts that are saturated.
    #[arg(long = "saturated-percentage", default_value_t = 5.0)]
    pub saturated_percentage: f64,
    /// The simulated traffic gets one part in this many of a healthy host's cores. The rest stands for the fleet's other load.
    #[arg(long = "healthy-divisor", default_value_t = 4)]
    pub healthy_divisor: u32,
    /// The same for a saturated host.
    #[arg(long = "saturated-divisor", default_value_t = 50)]
    pub saturated_divisor: u32,
}

/// Measures the last member on a healthy host, and the copies. The sends from saturated hosts are reported apart.
pub fn run_saturated_hosts(fleet_options: &FleetOptions, options: &SaturationOptions) -> Result<Report> {
    let host_count = fleet_options.get_host_count().next_multiple_of(WORKER_COUNT as u32);
    let fleet_options = &FleetOptions { host_count: Some(host_count), ..fleet_options.clone() };
    let mut experiment = Experiment::set_up(fleet_options, vec![options.member_count], fleet_options.peer_count / 20)?;
    let (group, mut report) = (experiment.workload.large_groups().start, Report::default());
    let saturated_count = (f64::from(host_count) * options.saturated_percentage / 100.0).ceil() as usize;
    let hosts = sample(&mut experiment.random, host_count as usize, saturated_count).into_vec();
    let machines = 0..experiment.fleet.machine_count() as usize;
    let is_saturated = |peer: &usize| hosts.contains(&(fleet_options.get_host(*peer as u32) as usize));
    experiment.measurements.saturated_peers = machines.clone().filter(is_saturated).collect();
    (0..host_count as usize).for_each(|peer| experiment.fleet.simulation.share_cores(peer, CORES_PER_HOST));
    let set_costs = |experiment: &mut Experiment, saturated_divisor| {
        for peer in machines.clone() {
            let divisor = if is_saturated(&peer) { saturated_divisor } else { options.healthy_divisor };
            experiment.fleet.simulation.set_cpu_cost(peer, CpuCost::from_core_divisor(divisor));
        }
    };

    set_costs(&mut experiment, options.saturated_divisor);
    let mut churn = Churn::new(fleet_options.peer_count);
    experiment.begin_phase();
    experiment.start_traffic()?;
    churn.run_for(&mut experiment, options.churn_percentage, CHURN_WARM_UP)?;
    let slow_sender_phase = experiment.begin_phase();
    let mut run = Run::new(&mut experiment, &mut report, group)?;
    let interval = Duration::from_secs_f64(1.0 / options.large_send_rate);
    run.measure_fault("healthy hosts", |run| {
        for position in 0..options.send_count {
            let sender = run.choose_sender();
            let Experiment { fleet, phase, .. } = run.experiment;
            let phase = if is_saturated(&(sender as usize)) { slow_sender_phase } else { *phase };
            fleet.schedule_send(fleet.now() + interval * position, sender, group, MAX_PAYLOAD_BYTES, phase);
        }
        churn.run_for(run.experiment, options.churn_percentage, interval * options.send_count)?;
        run.experiment.run_for(TAIL_DURATION)?;
        set_costs(run.experiment, options.healthy_divisor);
        let duration = run.experiment.drain_deliveries(TAIL_DURATION)?;
        run.report.add_figure("catch-up after the saturation, s", duration.as_secs_f64());
        Ok(())
    })?;
    let record = experiment.take_phase(slow_sender_phase);
    report.add_figure("senders on saturated hosts: failed sends", record.failed_count as f64);
    let latencies = record.last_established_latencies.into_values().collect();
    report.add_latencies("senders on saturated hosts: last established member", latencies);
    Ok(report)
}
