//! A rolling upgrade in steps, between which the other faults hit a cluster of two releases.

use std::process::Command;
use std::sync::atomic::Ordering;

use anyhow::Result;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::Injector;
use crate::check::Promise;
use crate::cluster::{Node, run_command};

/// In the first step, half of the nodes get the new release. In the second, those go back and the others get it. In the
/// third, all do. The last one activates its protocol version.
pub(super) const STEP_COUNT: usize = 4;
const ACTIVATION_ATTEMPT_COUNT: usize = 10;

impl Injector<'_> {
    pub(super) async fn continue_rolling_upgrade(&mut self) -> Result<()> {
        let options = &self.cluster.options;
        let Some(previous_binary) = options.previous_binary.as_ref() else { return Ok(()) };
        self.upgrade_step_count += 1;
        let mut nodes = Vec::from_iter(self.cluster.get_nodes().into_iter().enumerate());
        nodes.shuffle(&mut self.random);
        for (index, node) in nodes {
            let is_upgraded = self.upgrade_step_count > 2 || (index + self.upgrade_step_count) % 2 == 1;
            let binary = if is_upgraded { &options.binary } else { previous_binary };
            self.check_decoding(&node).await;
            if node.lock_process().binary != *binary {
                let (nodes, is_graceful) = ([node], self.random.random_bool(0.7));
                self.stop_nodes(&nodes, is_graceful).await;
                self.report_step(if is_upgraded { "upgrade" } else { "downgrade" }, &nodes);
                nodes[0].lock_process().binary.clone_from(binary);
                nodes[0].lock_process().has_mqtt = options.has_mqtt && is_upgraded;
                self.start_nodes(&nodes)?;
                self.sleep_randomly(500, 2_000).await;
            }
        }
        if self.upgrade_step_count == STEP_COUNT {
            self.activate_version().await?;
        }
        Ok(())
    }

    /// Reports a node that has received a frame which its release does not know.
    async fn check_decoding(&self, node: &Node) {
        let Ok(status) = node.client.api.get_json("/v1/status").await else { return };
        for (name, count) in status["counters"].as_object().into_iter().flatten() {
            if name.ends_with("malformed_frame_count") && *count != 0 {
                let description = format!("{} of release {} has a {name} of {count}", node.name, status["version"]);
                self.cluster.history.report_anomaly(&node.client.peer, Promise::Protocol, description);
            }
        }
    }

    async fn activate_version(&mut self) -> Result<()> {
        let mut result = Ok(());
        for _ in 0..ACTIVATION_ATTEMPT_COUNT {
            self.cluster.wait_until_healthy().await;
            let nodes = [self.choose_node()];
            self.report_step("activate through", &nodes);
            let mut command = Command::new(&self.cluster.options.binary);
            result = run_command(
                command.args(["cluster", "upgrade", "--activate", "--data-dir"]).arg(&nodes[0].data_directory),
            );
            if result.is_ok() {
                self.cluster.wait_until_healthy().await;
                self.cluster.options.workload.is_activated.store(true, Ordering::Relaxed);
                break;
            }
        }
        result
    }
}
