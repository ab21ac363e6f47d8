//! The cluster of one measurement: three storage processes, and the application's peer, which stores nothing.

use crate::features::FeatureArguments;
use crate::features::interface::{Answer, Call, CliInterface, Interface, InterfaceKind, NativeInterface};
use crate::features::table::{Table, find_median};
use anyhow::{Context, Result, ensure};
use listcast_api::ApiServer;
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};
use listcast_node::{Node, NodeOptions};
use listcast_wire::PeerId;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use std::{
    net::Ipv4Addr,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};
use tokio::net::TcpListener;

/// The largest number of unanswered calls in a pipeline.
pub const PIPELINE_DEPTH: usize = 1024;
pub const EVENT_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Fixture<'a> {
    pub kind: InterfaceKind,
    /// The measured interface.
    pub interface: Interface,
    /// Prepares inputs and checks effects as the same peer.
    pub setup: NativeInterface,
    /// The application's node, unless it is embedded.
    pub application: Option<LocalCluster>,
    pub storage: LocalCluster,
    /// Precedes the name of each recorded feature.
    pub label_prefix: &'static str,
    embedded_node: Option<(Node, ApiServer)>,
    executable: PathBuf,
    data_directory: PathBuf,
    divisor: usize,
    rng: SmallRng,
    table: &'a mut Table,
}

impl<'a> Fixture<'a> {
    pub async fn start(
        executable: &Path,
        arguments: &FeatureArguments,
        kind: InterfaceKind,
        is_embedded: bool,
        table: &'a mut Table,
    ) -> Result<Self> {
        let storage = LocalCluster::start(LocalClusterOptions {
            replica_count: Some(3),
            write_quorum: Some(2),
            ..LocalClusterOptions::new(executable, 3)
        })
        .await?;
        let seeds = vec![storage.get_node(0)?.listen_address.to_string()];
        let (data_directory, embedded_node, application) = if is_embedded {
            let (directory, listen) = (storage.directory().join("application"), (Ipv4Addr::LOCALHOST, 0).into());
            let defaults = NodeOptions::new(&directory, storage.get_secret_file(), listen);
            let node = Node::start(NodeOptions { seeds, is_storage: false, ..defaults }).await?;
            node.wait_until_ready().await?;
            let server = ApiServer::start(TcpListener::bind(listen).await?, node.clone())?;
            (directory, Some((node, server)), None)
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
            (application.get_data_directory(0), None, Some(application))
        };
        let interface = match &embedded_node {
            Some((node, _)) if kind == InterfaceKind::Library => {
                Interface::Native(NativeInterface::from_node(node.clone()))
            }
            _ => Interface::connect(kind, executable, arguments.sdk_directory.as_deref(), &data_directory).await?,
        };
        let setup = NativeInterface::connect(&data_directory).await?;
        let (executable, divisor, rng) = (executable.into(), arguments.divisor as usize, SmallRng::seed_from_u64(1));
        Ok(Self {
            kind,
            interface,
            setup,
            application,
            storage,
            label_prefix: "",
            embedded_node,
            executable,
            data_directory,
            divisor,
            rng,
            table,
        })
    }

    pub async fn stop(self) -> Result<()> {
        if let Some((node, server)) = self.embedded_node {
            node.abort().await?;
            server.shutdown().await?;
        }
        Ok(())
    }

    pub fn create_cli(&self) -> CliInterface {
        CliInterface::new(&self.executable, &self.data_directory)
    }

    pub async fn wait_for_subscribers(&self, count: usize) -> Result<()> {
        let node = self.application.as_ref().context("the application's node is embedded")?.get_node(0)?;
        let (client, url) = (
            reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?,
            format!("http://{}/metrics", node.api_address),
        );
        let (line, start) = (format!("\nlistcast_stream_subscribers {count}\n"), Instant::now());
        while !client.get(&url).bearer_auth(&node.api_token).send().await?.text().await?.contains(&line) {
            ensure!(start.elapsed() < EVENT_TIMEOUT, "the node did not get {count} subscribers");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Ok(())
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
        self.table.add_sample(&format!("{}{feature}", self.label_prefix), self.kind, time);
    }

    /// Returns the time since `start`, which is from [`Interface::read_clock`].
    pub fn get_elapsed(&self, start: Instant) -> Duration {
        self.interface.read_clock() - start
    }

    pub fn record_median(&mut self, feature: &str, times: Vec<Duration>) -> Result<()> {
        self.record_time(feature, find_median(times).with_context(|| format!("{feature} has no samples"))?);
        Ok(())
    }

    /// Runs `calls` one at a time, and returns their latencies and answers.
    pub async fn time_calls(&mut self, calls: Vec<Call>) -> Result<(Vec<Duration>, Vec<Answer>)> {
        let (mut times, mut answers) = (Vec::new(), Vec::new());
        for call in calls {
            let start = self.interface.read_clock();
            answers.extend(self.interface.run_calls(vec![call]).await?);
            times.push(self.get_elapsed(start));
        }
        Ok((times, answers))
    }

    /// Runs `calls` one at a time, and records the median latency.
    pub async fn measure_latency(&mut self, feature: &str, calls: Vec<Call>) -> Result<Vec<Answer>> {
        let (times, answers) = self.time_calls(calls).await.context(feature.to_owned())?;
        self.record_median(feature, times).map(|()| answers)
    }

    /// Runs `calls` in a pipeline, and records the time per call. `setup` runs those that the CLI cannot pipeline.
    pub async fn measure_pipeline(&mut self, feature: &str, calls: Vec<Call>) -> Result<Vec<Answer>> {
        if self.kind == InterfaceKind::Cli && !CliInterface::can_pipeline(&calls) {
            return self.setup.run_calls(calls).await;
        }
        let (call_count, start) = (calls.len() as u32, self.interface.read_clock());
        let answers = self.interface.run_calls(calls).await.context(feature.to_owned())?;
        self.record_time(&format!("{feature}, pipelined"), self.get_elapsed(start) / call_count);
        Ok(answers)
    }
}
