//! A seeded simulator that runs the production [`listcast_peer::Peer`] on a simulated network, disk and clock.
//!
//! Invariants:
//! - Everything but measured CPU time is a function of the seed, whatever the number of threads.
//! - Checkers read only the [`history::History`], which holds what applications did and saw.
//! - Safety is checked in every run. Progress is demanded unless the faults may have destroyed a recovery quorum.
//! - No datagram arrives within the time window in which it was sent, so the workers of a window are independent.
//! - The cost of an event does not depend on the number of peers.

mod backups;
pub mod check;
mod client;
mod cluster;
mod configuration;
mod convergence;
pub mod devices;
mod disk;
mod driver;
mod fault;
pub mod features;
pub mod fleet;
mod heap;
pub mod history;
mod homes;
mod injector;
mod journal;
mod leases;
mod machine;
pub mod mqtt;
mod namespaces;
mod network;
mod operator;
mod processor;
mod queue;
mod restore;
mod run;
mod segment_volume;
mod segments;
mod shortages;
mod simulation;
mod socket;
mod subscriber;
pub mod trace;
mod upgrades;
mod usage;
mod worker;
mod workload;

pub use backups::BackupResult;
pub use configuration::{FaultKind, RunConfiguration, Topology};
pub use disk::{DiskCondition, DiskDamage};
pub use fault::Fault;
pub use network::{LinkModel, LinkQuality, Partition};
pub use processor::CpuCost;
pub use restore::MachineImage;
pub use run::{RunReport, run_configuration, run_seed};
pub use simulation::Simulation;
pub use subscriber::Interruption;
pub use upgrades::NEXT_RELEASE;

/// A generator whose output does not depend on the platform.
type Random = rand::rngs::Xoshiro256PlusPlus;

/// Returns a duration between `min` and `max` whose logarithm is roughly uniform, so every scale is equally likely.
fn draw_duration(random: &mut Random, min: std::time::Duration, max: std::time::Duration) -> std::time::Duration {
    use rand::RngExt;
    let (min, max) = ((min.as_micros() as u64).max(1), (max.as_micros() as u64).max(1));
    let lower_bound = min << random.random_range(0..=(max / min).ilog2());
    std::time::Duration::from_micros(random.random_range(lower_bound..=max.min(lower_bound * 2)))
}
