//! The scenarios. Each returns an error if a delivery is wrong or missing, or if the fleet does not recover.

mod catch_up;
mod churn;
mod decommissions;
mod disturbances;
mod durability;
mod footprint;
mod growth;
mod hot_shard;
mod joins;
mod large_faults;
mod large_group;
mod moving_roles;
mod new_primary;
mod recovery;
mod relay;
mod saturated_hosts;
mod slowed_hosts;
mod traffic;

pub use catch_up::{BacklogOptions, ManyGroupsOptions, RestartOptions, run_backlog, run_many_groups, run_restarts};
pub use churn::{ChurnOptions, run_churn};
pub use decommissions::{DecommissionOptions, run_decommissions};
pub use disturbances::{DisturbanceOptions, run_disturbance};
pub use durability::{DurabilityOptions, run_durability};
pub use footprint::run_footprint;
pub use growth::{GrowthOptions, run_growth};
pub use hot_shard::{HotShardOptions, run_hot_shard};
pub use joins::{JoinOptions, run_joins};
pub use large_faults::{LargeFault, LargeFaultOptions, run_large_faults};
pub use large_group::{LargeGroupOptions, run_large_group};
pub use moving_roles::{MovingRoleOptions, run_moving_roles};
pub use new_primary::{NewPrimaryOptions, run_new_primary};
pub use recovery::{CorrelatedFault, RecoveryOptions, run_recovery};
pub use relay::run_relay;
pub use saturated_hosts::{SaturationOptions, run_saturated_hosts};
pub use slowed_hosts::{SlowedHostOptions, run_slowed_hosts};
pub use traffic::run_traffic;

use crate::fleet::churn::Churn;
use crate::fleet::experiment::Experiment;
use crate::fleet::{FleetOptions, Report};
use anyhow::Result;

/// Options of [`run_series`].
#[derive(Clone, Debug, clap::Args)]
pub struct SeriesOptions {
    #[command(flatten)]
    large_group: LargeGroupOptions,
    #[command(flatten)]
    joins: JoinOptions,
    #[command(flatten)]
    churn: ChurnOptions,
}

/// Runs the large-group, join, footprint and churn scenarios on one fleet, whose set-up takes minutes at full size.
pub fn run_series(fleet_options: &FleetOptions, options: &SeriesOptions) -> Result<Report> {
    let large_group_sizes = vec![joins::FIRST_MEMBER_COUNT, options.large_group.member_count];
    let mut experiment = Experiment::set_up(fleet_options, large_group_sizes, fleet_options.peer_count / 20)?;
    let (first_group, mut report) = (experiment.workload.large_groups().start, Report::default());
    let mut churn = Churn::new(fleet_options.peer_count);
    large_group::measure_large_group(&mut experiment, &mut report, first_group + 1, &options.large_group)?;
    joins::measure_joins(&mut experiment, &mut report, first_group, &options.joins)?;
    churn::measure_churn(&mut experiment, &mut report, &mut churn, &options.churn)?;
    footprint::measure_footprint(&mut experiment, &mut report, &mut churn)?;
    churn::measure_site_loss(&mut experiment, &mut report)?;
    Ok(report)
}
