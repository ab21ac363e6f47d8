//! The command line of the scenarios.

use super::FleetOptions;
use super::scenarios::*;
use anyhow::Result;
use clap::{Args, Subcommand};
use std::path::PathBuf;

/// A scenario with its options.
#[derive(Args)]
pub struct FleetCommand {
    #[command(subcommand)]
    scenario: Scenario,
    #[command(flatten)]
    fleet: FleetOptions,
    /// The number of threads. It does not affect the results.
    #[arg(long, global = true, default_value_t = 4)]
    threads: usize,
    /// Writes the latency curves to this SVG file.
    #[arg(long, global = true)]
    plot: Option<PathBuf>,
    /// Plots only the curves whose labels contain one of these words.
    #[arg(long, global = true, value_delimiter = ',', default_value = "")]
    curves: Vec<String>,
}

#[derive(Subcommand)]
enum Scenario {
    /// A relay without storage as the only path, and the memory of a membership.
    Relay,
    /// The datagrams, reports and log entries per send, and the repair of a lost last message.
    Traffic,
    /// Sends to one very large group.
    LargeGroup(LargeGroupOptions),
    /// Sends to one very large group while its senders and members fail.
    LargeFaults(LargeFaultOptions),
    /// Sends to one very large group under churn, while some hosts are saturated.
    SaturatedHosts(SaturationOptions),
    /// The whole reference load on busy hosts, of which some lose a part of their CPU time.
    SlowedHosts(SlowedHostOptions),
    /// Packet loss or a surge of the load, on busy hosts.
    Disturbance(DisturbanceOptions),
    /// A rolling restart and the loss of hosts, on busy hosts.
    MovingRoles(MovingRoleOptions),
    /// The first seconds of a busy shard's new primary.
    NewPrimary(NewPrimaryOptions),
    /// Bursts of joins and leaves.
    Joins(JoinOptions),
    /// The memory and idle CPU time of one peer.
    Footprint,
    /// Detection and repair windows, and the loss rate.
    Durability(DurabilityOptions),
    /// The large-group, joins, churn and footprint scenarios on one fleet.
    Series(SeriesOptions),
    /// Churn at several rates and, with three sites, the loss of one.
    Churn(ChurnOptions),
    /// Peers that leave for good, and are decommissioned.
    Decommissions(DecommissionOptions),
    /// Growth from three peers, and a restart of the whole fleet.
    Growth(GrowthOptions),
    /// The splitting and spreading of a shard that has all the traffic.
    HotShard(HotShardOptions),
    /// A member that returns to the backlog of one busy group.
    Backlog(BacklogOptions),
    /// A member that returns to many idle groups and a few live ones.
    ManyGroups(ManyGroupsOptions),
    /// A part of the fleet that restarts under load.
    Restarts(RestartOptions),
    /// A restart of many peers, a partition or an outage, on busy hosts.
    Recovery(RecoveryOptions),
}

impl FleetCommand {
    /// Runs the scenario, and prints its figures.
    pub fn run_scenario(self) -> Result<()> {
        let Self { scenario, fleet, threads, plot, curves } = self;
        crate::trace::install_subscriber(&std::env::var("RUST_LOG").unwrap_or_default());
        let report = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?.install(|| match &scenario {
            Scenario::Relay => run_relay(&fleet),
            Scenario::Traffic => run_traffic(&fleet),
            Scenario::LargeGroup(options) => run_large_group(&fleet, options),
            Scenario::LargeFaults(options) => run_large_faults(&fleet, options),
            Scenario::SaturatedHosts(options) => run_saturated_hosts(&fleet, options),
            Scenario::SlowedHosts(options) => run_slowed_hosts(&fleet, options),
            Scenario::Disturbance(options) => run_disturbance(&fleet, options),
            Scenario::MovingRoles(options) => run_moving_roles(&fleet, options),
            Scenario::NewPrimary(options) => run_new_primary(&fleet, options),
            Scenario::Joins(options) => run_joins(&fleet, options),
            Scenario::Footprint => run_footprint(&fleet),
            Scenario::Durability(options) => run_durability(&fleet, options),
            Scenario::Series(options) => run_series(&fleet, options),
            Scenario::Churn(options) => run_churn(&fleet, options),
            Scenario::Decommissions(options) => run_decommissions(&fleet, options),
            Scenario::Growth(options) => run_growth(&fleet, options),
            Scenario::HotShard(options) => run_hot_shard(&fleet, options),
            Scenario::Backlog(options) => run_backlog(&fleet, options),
            Scenario::ManyGroups(options) => run_many_groups(&fleet, options),
            Scenario::Recovery(options) => run_recovery(&fleet, options),
            Scenario::Restarts(options) => run_restarts(&fleet, options),
        })?;
        print!("{report}");
        if let Some(path) = plot {
            report.write_plot(&path, &format!("{} peers, {} site(s)", fleet.peer_count, fleet.site_count), &curves)?;
        }
        Ok(())
    }
}
