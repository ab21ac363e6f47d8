//! The cluster of one measurement: three storage processes, and the application's peer, which stores nothing.

use crate::features::interface::{Answer, Call, Interface, InterfaceKind, NativeInterface};
use crate::features::table::{Table, find_median};
use anyhow::{Context, Result};
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};
use listcast_node::{Node, NodeOptions};
use listcast_wire::PeerId;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use std::{
    net::Ipv4Addr,
    path::Path,
    time::{Duration, Instant},
};

/// The largest number of unanswered calls in a pipeline.
pub const PIPELINE_DEPTH: usize = 1024;

pub struct Fixture<'a> {
    pub kind: InterfaceKind,
    /// The measured interface.
    pub interface: Interface,
    /// Prepares inputs and checks effects as the same peer.
    pub setup: NativeInterface,
    /// The application's node, unless it is embedded.
    pub application: Option<LocalCluster>,
    pub storage: LocalCluster,
    divisor: usize,
    rng: SmallRng,
    table: &'a mut Table,
}

impl<'a> Fixture<'a> {
    pub async fn start(executable: &Path, kind: InterfaceKind, divisor: usize, table: &'a mut Table) -> Result<Self> {
        let storage = LocalCluster::start(LocalClusterOptions {
            replica_count: Some(3),
            write_quorum: Some(2),
            ..LocalClusterOptions::new(executable, 3)
        })
        .await?;
        let seeds = vec![storage.get_node(0)?.listen_address.to_string()];
        let (interface, setup, application) = if kind == InterfaceKind::Library {
            let (directory, listen) = (storage.directory().join("application"), (Ipv4Addr::LOCALHOST, 0).into());
            let defaults = NodeOptions::new(directory, storage.get_secret_file(), listen);
            let node = Node::start(NodeOptions { seeds, is_storage: false, ..defaults }).await?;
            node.wait_until_ready().await?;
            (Interface::Native(NativeInterface::from_node(node.clone())), NativeInterface::from_node(node), None)
        } else {
            let application = LocalCluster::launch(LocalClusterOptions {
                seeds,
                should_create: false,
                secret_file: Some(storage.get_secret_file()),
                host_prefix: "application-".into(),
                node_arguments: vec!["--no-storage".into()],
                ..LocalClusterOptions::new(executable, 1)
            })
            .await?;
            let setup = NativeInterface::connect(&application.get_data_directory(0)).await?;
            (Interface::connect(kind, executable, &application).await?, setup, Some(application))
        };
        Ok(Self { kind, interface, setup, application, storage, divisor, rng: SmallRng::seed_from_u64(1), table })
    }

    pub async fn stop(self) -> Result<()> {
        self.setup.abort_embedded_node().await
    }

    /// Returns `count` divided by `--divisor`.
    pub fn scale_count(&self, count: usize) -> usize {
        count.div_ceil(self.divisor)
    }

    /// Returns the IDs of peers that are offline.
    pub fn generate_peers(&mut self, count: usize) -> Vec<PeerId> {
        (0..count).map(|_| PeerId(self.rng.random())).collect()
    }

    pub fn record_time(&mut self, feature: &str, time: Duration) {
        self.table.add_sample(feature, self.kind, time);
    }

    pub fn record_median(&mut self, feature: &str, times: Vec<Duration>) -> Result<()> {
        self.record_time(feature, find_median(times).with_context(|| format!("{feature} has no samples"))?);
        Ok(())
    }

    /// Runs `calls` one at a time, and records the median latency.
    pub async fn measure_latency(&mut self, feature: &str, calls: Vec<Call>) -> Result<Vec<Answer>> {
        let (mut times, mut answers) = (Vec::new(), Vec::new());
        for call in calls {
            let start = Instant::now();
            answers.extend(self.interface.run_calls(vec![call]).await.context(feature.to_owned())?);
            times.push(start.elapsed());
        }
        self.record_median(feature, times).map(|()| answers)
    }

    /// Runs `calls` in a pipeline, and records the time per call. The CLI has no pipeline, so `setup` runs its calls.
    pub async fn measure_pipeline(&mut self, feature: &str, calls: Vec<Call>) -> Result<Vec<Answer>> {
        if self.kind == InterfaceKind::Cli {
            return self.setup.run_calls(calls).await;
        }
        let (call_count, start) = (calls.len() as u32, Instant::now());
        let answers = self.interface.run_calls(calls).await.context(feature.to_owned())?;
        self.record_time(&format!("{feature}, pipelined"), start.elapsed() / call_count);
        Ok(answers)
    }
}
