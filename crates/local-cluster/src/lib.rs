//! Starts and controls real `listcast node` processes on this machine, for `cluster up`, `demo`, `bench` and tests.
//!
//! Invariants:
//! - No child process outlives its [`LocalCluster`], even if the parent process gets SIGKILL.
//! - A node keeps its index, its directory and its ports across restarts.
//! - Nodes are controlled only through the command line, signals and the HTTP API.

mod cluster;
pub mod duration;
mod options;
mod port;
mod process;
mod status;

pub use cluster::{LocalCluster, NodeInfo};
pub use options::LocalClusterOptions;
pub use process::{ChildProcess, ProcessGroup, Signal};
pub use status::check_cluster_settled;
