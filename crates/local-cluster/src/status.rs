//! Queries of the nodes' HTTP API, and waits that are built on them.

use crate::LocalCluster;
use anyhow::{Context, Result, bail, ensure};
use listcast_auth::Role;
use listcast_wire::PeerId;
use reqwest::{RequestBuilder, Url};
use serde_json::{Value, json};
use std::{fs, time::Duration};
use tokio::time::{Instant, sleep};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The number of log lines in the error for a node that has ended.
const LOG_TAIL_LINE_COUNT: usize = 10;

/// Checks in the object of `GET /v1/cluster` that `peer_count` peers are live, and that no shard is unavailable,
/// moving or, if enough hosts are live, under-replicated.
pub fn check_cluster_settled(status: &Value, peer_count: usize) -> Result<()> {
    ensure!(status["live_peer_count"] == peer_count, "expected {peer_count} live peers in {status}");
    check_shards_settled(status)
}

fn check_shards_settled(status: &Value) -> Result<()> {
    ensure!(status["outage"].is_null(), "the controllers have no leader in {status}");
    let voters = status["controllers"].as_array().into_iter().flatten().filter(|member| member["is_voter"] == true);
    let expected_voter_count = status["live_storage_host_count"].as_u64().unwrap_or(0).min(5);
    ensure!(voters.count() as u64 >= expected_voter_count, "expected {expected_voter_count} voters in {status}");
    let has_all_hosts = status["live_storage_host_count"].as_u64() >= status["replica_target"].as_u64();
    let names = ["unavailable_shard_count", "moving_shard_count"].into_iter();
    for name in names.chain(has_all_hosts.then_some("under_replicated_shard_count")) {
        ensure!(status[name] == 0, "{name} is not 0 in {status}");
    }
    Ok(())
}

impl LocalCluster {
    /// Returns the body of a successful `GET` of `path` from a node's API.
    pub async fn get_text(&self, index: usize, path: &str) -> Result<String> {
        let node = self.get_node(index)?;
        let request = self.http_client.get(format!("http://{}{path}", node.api_address));
        let response = request.bearer_auth(node.api_token).timeout(REQUEST_TIMEOUT).send().await?;
        let (status, body) = (response.status(), response.text().await?);
        ensure!(status.is_success(), "GET {path} on node {index} returned {status}: {}", body.trim());
        Ok(body)
    }

    /// Returns the JSON body of a successful `GET` of `path` from a node's API.
    pub async fn get_json(&self, index: usize, path: &str) -> Result<Value> {
        serde_json::from_str(&self.get_text(index, path).await?).with_context(|| format!("GET {path} is not JSON"))
    }

    /// Creates the namespace `prefix` in the site `site_name` through the first node, unless it exists.
    pub async fn create_home_namespace(&self, prefix: &str, site_name: &str) -> Result<()> {
        let token = fs::read_to_string(self.get_data_directory(0).join(Role::Operator.token_file_name()))?;
        let mut url = Url::parse(&format!("http://{}/v1/namespaces", self.get_node(0)?.api_address))?;
        let send_request =
            |request: RequestBuilder| request.bearer_auth(token.trim()).timeout(self.options.timeout).send();
        let list: Value = send_request(self.http_client.get(url.clone())).await?.json().await?;
        if list["namespaces"].as_array().into_iter().flatten().any(|namespace| namespace["prefix"] == prefix) {
            return Ok(());
        }
        url.path_segments_mut().ok().context("the URL has no path")?.push(prefix);
        let response = send_request(self.http_client.put(url).json(&json!({ "site": site_name }))).await?;
        ensure!(response.status().is_success(), "the node answered {}", response.text().await?.trim());
        Ok(())
    }

    /// Returns the peer ID of a running node.
    pub async fn get_peer_id(&self, index: usize) -> Result<PeerId> {
        let status = self.get_json(index, "/v1/status").await?;
        Ok(status["peer_id"].as_str().context("/v1/status has no peer_id")?.parse()?)
    }

    /// Waits until a node answers `/healthz` with success. Fails at once if its process ends.
    pub async fn wait_until_ready(&self, index: usize) -> Result<()> {
        self.wait_until_bound(index).await?;
        let description = format!("node {index} to become ready");
        self.wait_until(&description, &[index], || self.get_text(index, "/healthz")).await.map(drop)
    }

    /// Waits until exactly the running nodes are live, and no shard is unavailable, under-replicated or moving.
    pub async fn wait_until_settled(&self) -> Result<()> {
        self.wait_until_settled_at(self.list_running_nodes().len()).await
    }

    /// Like [`Self::wait_until_settled`], for a cluster of `peer_count` live peers that includes other machines.
    pub async fn wait_until_settled_at(&self, peer_count: usize) -> Result<()> {
        let running = self.list_running_nodes();
        let &first_index = running.first().context("no node is running")?;
        self.wait_until("the cluster to settle", &running, || async {
            let status = self.get_json(first_index, "/v1/cluster").await?;
            check_cluster_settled(&status, peer_count)
        })
        .await?;
        for &index in &running {
            self.wait_until(&format!("node {index} to see {peer_count} live peers"), &[index], || async {
                let live_peer_count = self.get_json(index, "/v1/status").await?["live_peer_count"].take();
                ensure!(live_peer_count == peer_count, "live_peer_count is {live_peer_count}");
                Ok(())
            })
            .await?;
        }
        Ok(())
    }

    /// Like [`Self::wait_until_settled`], with any number of live peers.
    pub(crate) async fn wait_until_shards_settled(&self) -> Result<()> {
        let running = self.list_running_nodes();
        let &first_index = running.first().context("no node is running")?;
        self.wait_until("the cluster to settle", &running, || async {
            let status = self.get_json(first_index, "/v1/cluster").await?;
            check_shards_settled(&status)?;
            for &index in &running {
                let live_peer_count = self.get_json(index, "/v1/status").await?["live_peer_count"].take();
                ensure!(
                    live_peer_count.as_u64() >= Some(running.len() as u64),
                    "node {index} sees {live_peer_count} live peers"
                );
            }
            Ok(())
        })
        .await
    }

    /// Fails with the end of its log if a node has ended although it was not stopped.
    pub fn check_process(&self, index: usize) -> Result<()> {
        let Some(status) = self.get_exit_status(index) else { return Ok(()) };
        let log = fs::read(self.get_log_file(index)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
        bail!("node {index} ended with {status}:\n{tail}")
    }

    /// Repeats `attempt` until it succeeds, one of the nodes in `indexes` ends, or the timeout expires.
    pub(crate) async fn wait_until<T, F: Future<Output = Result<T>>>(
        &self,
        description: &str,
        indexes: &[usize],
        mut attempt: impl FnMut() -> F,
    ) -> Result<T> {
        let (timeout, start) = (self.options.timeout, Instant::now());
        loop {
            let error = match attempt().await {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            indexes.iter().try_for_each(|&index| self.check_process(index))?;
            if start.elapsed() > timeout {
                return Err(error.context(format!("waited {timeout:?} for {description}")));
            }
            sleep((start.elapsed() / 8).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
        }
    }
}
