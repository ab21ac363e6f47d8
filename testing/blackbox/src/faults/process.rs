//! Faults that stop, pause and replace processes.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use rand::RngExt;
use rustix::process::Signal;

use super::Injector;
use crate::cluster::Node;
use crate::history::Entry;

/// The time that a restarted node has to make progress before the retention period ends.
const RETENTION_MARGIN: Duration = Duration::from_secs(2);

impl Injector<'_> {
    pub(super) async fn stop_nodes(&self, nodes: &[Arc<Node>], is_graceful: bool) {
        self.report_step(if is_graceful { "SIGTERM" } else { "SIGKILL" }, nodes);
        if is_graceful {
            join_all(nodes.iter().map(|node| self.cluster.terminate_node(node))).await;
        } else {
            nodes.iter().for_each(|node| node.lock_process().kill());
        }
    }

    pub(super) fn start_nodes(&self, nodes: &[Arc<Node>]) -> Result<()> {
        self.report_step("start", nodes);
        nodes.iter().try_for_each(|node| self.cluster.start_node(node, true))
    }

    pub(super) async fn restart_some_nodes(&mut self, maximum_count: usize, is_graceful: bool) -> Result<()> {
        let nodes = self.choose_nodes(maximum_count);
        self.stop_nodes(&nodes, is_graceful).await;
        self.sleep_randomly(0, 4_000).await;
        if self.random.random_bool(0.75) {
            return self.start_nodes(&nodes);
        }
        self.report_step("start without seeds", &nodes);
        nodes.iter().try_for_each(|node| self.cluster.start_node(node, false))
    }

    pub(super) async fn restart_all_nodes(&mut self) -> Result<()> {
        let (nodes, is_graceful) = (self.cluster.get_nodes(), self.random.random_bool(0.3));
        self.stop_nodes(&nodes, is_graceful).await;
        self.sleep_randomly(0, 1_000).await;
        self.start_nodes(&nodes)
    }

    pub(super) async fn reboot_all_nodes(&mut self) -> Result<()> {
        let nodes = self.cluster.get_nodes();
        self.stop_nodes(&nodes, false).await;
        self.cluster.history.append("", Entry::MarkerLoss);
        self.report_step("delete the markers of", &nodes);
        let runtime_directory = std::env::var_os("LISTCAST_RUNTIME_DIR").unwrap_or("/dev/shm".into());
        let user_directory = format!("listcast-{}", rustix::process::geteuid().as_raw());
        for entry in Path::new(&runtime_directory).join(user_directory).read_dir().into_iter().flatten().flatten() {
            if nodes.iter().any(|node| entry.file_name().to_string_lossy().starts_with(node.client.peer.as_str())) {
                std::fs::remove_file(entry.path())?;
            }
        }
        self.start_nodes(&nodes)
    }

    /// One node stops earlier, so that the replicas convert different logs and that node's peer is owed a backlog.
    pub(super) async fn upgrade_all_nodes(&mut self) -> Result<()> {
        let (first_nodes, nodes, is_graceful) = (self.choose_nodes(1), self.cluster.get_nodes(), self.random.random());
        self.stop_nodes(&first_nodes, false).await;
        self.sleep_randomly(3_000, 20_000).await;
        self.stop_nodes(&nodes, is_graceful).await;
        if self.cluster.options.workload.is_before_upgrade.swap(false, Ordering::Relaxed) {
            self.cluster.history.append("", Entry::Upgrade);
            self.report_step("upgrade", &nodes);
            nodes.iter().for_each(|node| node.lock_process().binary = self.cluster.get_binary());
        }
        self.start_nodes(&nodes)
    }

    pub(super) async fn pause_nodes(&mut self) -> Result<()> {
        for _ in 0..2 {
            let (nodes, start) = (self.choose_nodes(3), self.cluster.history.get_time());
            self.report_step("SIGSTOP", &nodes);
            nodes.iter().for_each(|node| node.lock_process().send_signal(Signal::STOP));
            self.sleep_randomly(100, 5_000).await;
            self.report_step("SIGCONT", &nodes);
            for node in &nodes {
                node.lock_process().send_signal(Signal::CONT);
                self.cluster.history.append(&node.client.peer, Entry::Pause { start });
            }
        }
        Ok(())
    }

    pub(super) async fn crash_repeatedly(&mut self) -> Result<()> {
        let nodes = self.choose_nodes(1);
        self.report_step("crash loop", &nodes);
        for _ in 0..self.random.random_range(4..12) {
            nodes[0].lock_process().kill();
            self.cluster.start_node(&nodes[0], true)?;
            self.sleep_randomly(5, 700).await;
        }
        Ok(())
    }

    pub(super) async fn replace_oldest_node(&mut self) -> Result<()> {
        let (nodes, is_graceful) = (self.cluster.get_nodes(), self.random.random_bool(0.4));
        self.stop_nodes(&nodes[..1], is_graceful).await;
        self.report_step("retire", &nodes[..1]);
        self.cluster.retire_node(&nodes[0])?;
        self.cluster.add_node().await
    }

    pub(super) async fn drain_nodes(&mut self) -> Result<()> {
        let nodes = self.choose_nodes(self.cluster.get_nodes().len());
        for _ in &nodes {
            self.cluster.add_node().await?;
        }
        self.cluster.wait_until_healthy().await;
        self.report_step("drain", &nodes);
        try_join_all(nodes.iter().map(|node| self.cluster.drain_node(node))).await.map(drop)
    }

    pub(super) async fn limit_quota(&mut self) -> Result<()> {
        let nodes = self.choose_nodes(self.cluster.get_nodes().len());
        for quota in [Some("64KiB"), None] {
            self.report_step(&format!("restart with disk quota {quota:?}"), &nodes);
            for node in &nodes {
                node.lock_process().kill();
                node.lock_process().disk_quota = quota;
                self.cluster.start_node(node, true)?;
            }
            self.sleep_randomly(2_000, 5_000).await;
        }
        Ok(())
    }

    pub(super) async fn approach_retention(&mut self) -> Result<()> {
        for offline_period in [self.retention.saturating_sub(RETENTION_MARGIN), self.retention + RETENTION_MARGIN] {
            let nodes = self.choose_nodes(1);
            self.stop_nodes(&nodes, false).await;
            tokio::time::sleep(offline_period).await;
            self.start_nodes(&nodes)?;
            self.sleep_randomly(2_000, 4_000).await;
        }
        Ok(())
    }
}
