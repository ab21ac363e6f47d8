//! NATS JetStream in its fastest layout for this job: replicated streams republish each stored message to core
//! subscriptions. That layout has no catch-up, so it is an upper bound for NATS, and the benchmark stops no server.

mod connection;
mod publisher;

use super::{Backend, Connection};
use anyhow::{Context, Result, ensure};
use async_nats::{Client, ConnectOptions};
use connection::NatsConnection;
use futures_util::future::BoxFuture;
use listcast_local_cluster::{ChildProcess, LocalClusterOptions, ProcessGroup};
use listcast_workload::Workload;
use serde_json::{Value, json};
use std::{
    fs,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    sync::Arc,
    time::Duration,
};
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

const SERVER_COUNT: usize = 3;
/// Each stream has one Raft log. With fsync, both fewer and more streams are slower.
const STREAM_COUNT: u32 = 6;
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const DUPLICATE_WINDOW: Duration = Duration::from_secs(30);

/// Three NATS servers on loopback.
pub struct NatsBackend {
    servers: Vec<ChildProcess>,
    _process_group: ProcessGroup,
    _temporary_directory: TempDir,
    addresses: Vec<SocketAddr>,
    /// The groups of each peer.
    peer_groups: Vec<Vec<u32>>,
    timeout: Duration,
}

impl NatsBackend {
    /// Starts `options.executable` three times and creates the streams.
    pub async fn start(options: &LocalClusterOptions, workload: &Workload, should_fsync: bool) -> Result<Self> {
        let temporary_directory = TempDir::with_prefix("listcast-nats-")?;
        let directory = options.directory.as_deref().unwrap_or(temporary_directory.path());
        fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let (process_group, mut addresses) = (ProcessGroup::new()?, find_free_addresses(2 * SERVER_COUNT)?);
        let route_addresses = addresses.split_off(SERVER_COUNT);
        let routes: Vec<_> = route_addresses.iter().map(|address| format!("nats://{address}")).collect();
        let mut servers = Vec::new();
        for index in 0..SERVER_COUNT {
            let mut configuration = json!({
                "server_name": format!("server-{index}"),
                "listen": addresses[index],
                "cluster": {"name": "bench", "listen": route_addresses[index], "routes": routes},
                "jetstream": {"store_dir": directory.join(format!("server-{index}"))},
            });
            if should_fsync {
                configuration["jetstream"]["sync_interval"] = "always".into();
            }
            let configuration_file = directory.join(format!("server-{index}.conf"));
            fs::write(&configuration_file, format!("{configuration:#}"))?;
            let mut command = process_group.create_command(&options.executable, options.get_cpu_list(index));
            command.arg("--config").arg(configuration_file);
            servers.push(ChildProcess::spawn(command, &directory.join(format!("server-{index}.log")))?);
        }
        let backend = Self {
            servers,
            _process_group: process_group,
            _temporary_directory: temporary_directory,
            addresses,
            peer_groups: list_peer_groups(workload),
            timeout: options.timeout,
        };
        backend.create_streams().await?;
        Ok(backend)
    }

    async fn create_streams(&self) -> Result<()> {
        let client = self.connect_server(0).await?;
        let state_stream = json!({"name": "STATE", "subjects": ["state.>"], "max_msgs_per_subject": 1});
        let message_streams = (0..STREAM_COUNT).map(|index| {
            json!({
                "name": format!("MESSAGES{index}"),
                "subjects": [format!("in.{index}.>")],
                "republish": {"src": format!("in.{index}.>"), "dest": format!("out.{index}.>")},
                "duplicate_window": DUPLICATE_WINDOW.as_nanos() as u64,
            })
        });
        for mut stream in message_streams.chain([state_stream]) {
            (stream["storage"], stream["num_replicas"]) = ("file".into(), SERVER_COUNT.into());
            let subject = format!("$JS.API.STREAM.CREATE.{}", stream["name"].as_str().unwrap_or_default());
            retry_until_timeout(self.timeout, || async {
                let reply = client.request(subject.clone(), stream.to_string().into()).await?;
                let reply: Value = serde_json::from_slice(&reply.payload)?;
                ensure!(reply["error"].is_null(), "{subject} failed: {}", reply["error"]);
                Ok(())
            })
            .await?;
        }
        Ok(())
    }

    async fn connect_server(&self, index: usize) -> Result<Client> {
        let address = self.addresses[index % SERVER_COUNT].to_string();
        retry_until_timeout(self.timeout.min(Duration::from_secs(20)), || async {
            let options = ConnectOptions::new().ignore_discovered_servers().subscription_capacity(1 << 20);
            options.connect(&address).await.with_context(|| format!("cannot connect to the NATS server at {address}"))
        })
        .await
    }
}

impl Backend for NatsBackend {
    fn connect_application(&self, index: usize) -> BoxFuture<'_, Result<Arc<dyn Connection>>> {
        Box::pin(async move {
            let (client, groups) = (self.connect_server(index).await?, self.peer_groups[index].clone());
            Ok(Arc::new(NatsConnection::start(client, index as u32, groups).await?) as _)
        })
    }

    fn get_process_id(&self, index: usize) -> Option<u32> {
        self.servers.get(index).map(ChildProcess::process_id)
    }

    /// Waits until every server routes to the subscriptions that the others have now. Interest travels in order per
    /// route, so it is enough that each reaches one new subscription.
    fn wait_until_settled(&self, _peer_count: usize) -> BoxFuture<'_, Result<()>> {
        Box::pin(async {
            let clients =
                futures_util::future::try_join_all((0..SERVER_COUNT).map(|index| self.connect_server(index))).await?;
            for receiver in &clients {
                for sender in &clients {
                    connection::wait_until_routed(sender, receiver, self.timeout).await?;
                }
            }
            Ok(())
        })
    }

    fn has_consecutive_sequences(&self) -> bool {
        false
    }
}

fn list_peer_groups(workload: &Workload) -> Vec<Vec<u32>> {
    let mut peer_groups = vec![Vec::new(); workload.peer_count() as usize];
    for group in 0..workload.group_count() {
        workload.get_roster(group).iter_members().for_each(|peer| peer_groups[peer as usize].push(group));
    }
    peer_groups
}

fn find_free_addresses(count: usize) -> Result<Vec<SocketAddr>> {
    let listeners: Vec<_> =
        (0..count).map(|_| TcpListener::bind((Ipv4Addr::LOCALHOST, 0))).collect::<Result<_, _>>()?;
    Ok(listeners.iter().map(TcpListener::local_addr).collect::<Result<_, _>>()?)
}

async fn retry_until_timeout<T, F: Future<Output = Result<T>>>(
    timeout: Duration,
    attempt: impl Fn() -> F,
) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
            result => return result,
        }
    }
}
