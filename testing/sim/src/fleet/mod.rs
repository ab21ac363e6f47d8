//! Scenarios with up to 150,000 peers under the reference workload. Each checks its history, and reports figures.

mod churn;
mod command;
mod experiment;
mod measurements;
mod options;
mod peers;
mod report;
pub mod scenarios;

pub use command::FleetCommand;
pub use options::FleetOptions;
pub use report::Report;
