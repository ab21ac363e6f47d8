//! Runs production [`listcast_peer::Peer`]s at fleet size, on modelled links and disks. `docs/benchmarks.md` has the
//! model.
//!
//! Invariants:
//! - Every figure but CPU time is a function of the options, whatever the number of threads.
//! - No datagram arrives within the time window in which it was sent, so the partitions of a window are independent.
//! - A scenario that returns a report has checked every delivery.

mod checker;
mod churn;
mod experiment;
mod fleet;
mod heap;
mod options;
mod report;
pub mod scenarios;

pub use options::FleetOptions;
pub use report::Report;

/// A generator whose output does not depend on the platform.
type Random = rand::rngs::Xoshiro256PlusPlus;
