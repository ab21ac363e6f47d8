//! Peers in the driver's process, each on the thread of its application.

use super::{Backend, Connection, EVENT_BATCH_LIMIT, EventSource};
use anyhow::{Context, Result};
use futures_util::{FutureExt, future::BoxFuture};
use listcast_group::{Event, GroupName, Operation, OperationError, Request, Response, Sequence, SubscribeOptions};
use listcast_local_cluster::{LocalClusterOptions, check_cluster_settled};
use listcast_node::{
    ClusterSettings, DirectoryCache, InitOptions, Namespace, Node, NodeOptions, Subscription, init_cluster,
};
use listcast_wire::PeerId;
use parking_lot::Mutex;
use serde_json::Value;
use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};
use tempfile::TempDir;
use tokio::time::{Instant, sleep, timeout};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The controllers scan every peer to answer, and every machine of a fleet asks.
const POLL_INTERVAL_PER_PEER: Duration = Duration::from_micros(50);
/// A start creates about 25 versions a second, and a peer that falls further behind copies the directory.
const CACHED_DIRECTORY_COUNT: usize = 2048;
/// The peers that wait for admission at one time. The controllers share their threads with hundreds of peers, so they
/// cannot answer tens of thousands that keep retrying.
const MAX_JOINING_COUNT: usize = 200;
const JOIN_TIMEOUT: Duration = Duration::from_secs(10);

pub struct EmbeddedBackend {
    options: LocalClusterOptions,
    /// The first is the seed of the others.
    nodes: Mutex<Vec<Node>>,
    directory: PathBuf,
    secret_file: PathBuf,
    directory_cache: DirectoryCache,
    _temporary_directory: TempDir,
}

impl EmbeddedBackend {
    /// Creates the cluster if `options` say so. Each node starts when its application connects, node 0 first.
    pub fn create(options: LocalClusterOptions) -> Result<Self> {
        let temporary_directory = TempDir::with_prefix("listcast-")?;
        let directory = options.directory.clone().unwrap_or_else(|| temporary_directory.path().to_owned());
        let defaults = ClusterSettings::default();
        let replica_count = options.replica_count.unwrap_or(defaults.replica_count);
        let settings = ClusterSettings {
            replica_count,
            write_quorum: options.write_quorum.unwrap_or(defaults.write_quorum.min(replica_count)),
            initial_shard_count: options.shard_count.unwrap_or(defaults.initial_shard_count),
            segment_copy_count: options.segment_copy_count,
            seal_bytes: options.seal_bytes,
            ..defaults
        };
        let secret_file = options.secret_file.clone().unwrap_or_else(|| directory.join("secret"));
        if options.should_create {
            init_cluster(InitOptions {
                data_directory: directory.join("node-0"),
                secret_file: secret_file.clone(),
                settings,
            })?;
        }
        let directory_cache = DirectoryCache::new(CACHED_DIRECTORY_COUNT);
        Ok(Self {
            options,
            nodes: Mutex::default(),
            directory,
            secret_file,
            directory_cache,
            _temporary_directory: temporary_directory,
        })
    }

    fn join_data_directory(&self, index: usize) -> PathBuf {
        self.directory.join(format!("node-{index}"))
    }

    async fn check_settled(&self, nodes: &[Node], peer_count: usize) -> Result<()> {
        let status = nodes.first().context("no node is running")?.get_cluster_status().await?;
        check_cluster_settled(&serde_json::to_value(status)?, peer_count)?;
        for node in nodes {
            let live_peer_count = node.get_status().await?.live_peer_count;
            anyhow::ensure!(live_peer_count == peer_count, "peer {} sees {live_peer_count} live peers", node.peer_id());
        }
        Ok(())
    }
}

impl Backend for EmbeddedBackend {
    fn connect_application(&self, index: usize) -> BoxFuture<'_, Result<Arc<dyn Connection>>> {
        Box::pin(async move {
            let earlier_node =
                index.checked_sub(MAX_JOINING_COUNT).and_then(|index| self.nodes.lock().get(index).cloned());
            if let Some(node) = earlier_node {
                // `wait_until_settled` reports a peer that is never admitted.
                drop(timeout(JOIN_TIMEOUT, node.wait_until_ready()).await);
            }
            let data_directory = self.join_data_directory(index);
            let port = self.options.base_port.map_or(0, |base_port| base_port + 2 * index as u16);
            let local_seed = self.nodes.lock().first().map(|seed| seed.local_address().to_string());
            let options = NodeOptions {
                seeds: local_seed.into_iter().chain(self.options.seeds.iter().cloned()).collect(),
                advertise: self.options.advertised_ip.map(|ip| SocketAddr::new(ip, port).to_string()),
                directory_cache: Some(self.directory_cache.clone()),
                is_storage: index < self.options.node_count,
                host: Some(self.options.format_host(index)),
                site: self.options.get_site(index).map(String::from),
                ..NodeOptions::new(data_directory, &self.secret_file, (self.options.listen_ip, port).into())
            };
            let node = Node::start(options).await?;
            self.nodes.lock().push(node.clone());
            Ok(Arc::new(node) as _)
        })
    }

    fn get_data_directory(&self, index: usize) -> Option<PathBuf> {
        Some(self.join_data_directory(index))
    }

    fn create_namespace<'a>(&'a self, prefix: &'a str, site_name: &'a str) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let node = self.nodes.lock().first().cloned().context("no node is running")?;
            let (site, prefix) = (Some(node.find_storage_site(site_name).await?), prefix.parse()?);
            if !node.get_current_tenancy().await?.namespaces().contains_key(&prefix) {
                node.create_namespace(Namespace { prefix, site, ..Namespace::default() }).await?;
            }
            Ok(())
        })
    }

    fn get_process_id(&self, _index: usize) -> Option<u32> {
        None
    }

    fn wait_until_settled(&self, peer_count: usize) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let (nodes, deadline) = (self.nodes.lock().clone(), Instant::now() + self.options.timeout);
            for node in &nodes {
                timeout(self.options.timeout, node.wait_until_ready()).await.context("a peer was not admitted")??;
            }
            loop {
                match self.check_settled(&nodes, peer_count).await {
                    Err(_) if Instant::now() < deadline => {
                        sleep(POLL_INTERVAL + POLL_INTERVAL_PER_PEER * peer_count as u32).await
                    }
                    result => return result.context("the cluster did not settle"),
                }
            }
        })
    }
}

impl Connection for Node {
    fn peer_id(&self) -> PeerId {
        Node::peer_id(self)
    }

    fn submit_operation(
        &self,
        group: GroupName,
        operation: Operation,
    ) -> BoxFuture<'static, Result<Response, OperationError>> {
        self.submit(Request::new(group, operation)).boxed()
    }

    fn start_subscription(&self) -> BoxFuture<'_, Result<Box<dyn EventSource>>> {
        Box::pin(async { Ok(Box::new(self.subscribe(SubscribeOptions::default()).await?) as _) })
    }

    fn ack_message(&self, group: &GroupName, sequence: Sequence) {
        self.ack(group, sequence);
    }

    fn get_status(&self) -> BoxFuture<'_, Result<Value>> {
        Box::pin(async { Ok(serde_json::to_value(Node::get_status(self).await?)?) })
    }
}

impl EventSource for Subscription {
    fn receive_events<'a>(&'a mut self, events: &'a mut Vec<Event>) -> BoxFuture<'a, Result<()>> {
        Box::pin(async { Ok(self.recv_many(events, EVENT_BATCH_LIMIT).await.map(drop)?) })
    }
}
