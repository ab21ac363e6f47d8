//! The death of a peer with a lease. It has a group of its own, which the workload and the history's checks do not know.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;
use tokio::time::{Instant, sleep};

use super::Injector;
use crate::check::Promise;
use crate::cluster::run_command;

const LEASE: Duration = Duration::from_secs(3);
const MAX_EXPIRY_DELAY: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Injector<'_> {
    pub(super) async fn expire_lease(&mut self) -> Result<()> {
        if self.cluster.get_binary() != self.cluster.options.binary || !self.cluster.wait_until_healthy().await {
            return Ok(());
        }
        let (observer, name) = (self.choose_node(), format!("leased-{:08x}", self.random.random::<u32>()));
        let mut process = self.cluster.create_process(&name, 0, "default");
        process.arguments.extend(["--no-storage".into(), format!("--lease={}s", LEASE.as_secs())]);
        process.start()?;
        let admin = observer.client.api.get_json("/v1/status").await?;
        let admin = admin["peer_id"].as_str().context("the status has no \"peer_id\"")?;
        for arguments in [
            &["group", "create", &name, "--compact", "--member", "self", "--admin", admin][..],
            &["send", &name, "online", "--key", "presence", "--leased"],
        ] {
            let mut command = Command::new(&process.binary);
            run_command(command.args(arguments).args(["--timeout=60s", "--data-dir"]).arg(&process.data_directory))?;
        }
        self.report_step(&format!("SIGKILL {name}"), &[]);
        let kill_time = Instant::now();
        process.kill();
        let path = format!("/v1/groups/{name}");
        let is_cleared = async || {
            let summary = observer.client.api.get_json(&path).await;
            summary.is_ok_and(|summary| summary["member_count"] == 0 && summary["retained_message_count"] == 0)
        };
        while !is_cleared().await && kill_time.elapsed() < LEASE + MAX_EXPIRY_DELAY {
            sleep(POLL_INTERVAL).await;
        }
        if !(LEASE..LEASE + MAX_EXPIRY_DELAY).contains(&kill_time.elapsed()) {
            let description =
                format!("the wait for the lease of {LEASE:?} of {name} ended after {:?}", kill_time.elapsed());
            self.cluster.history.report_anomaly("", Promise::Membership, description);
        }
        Ok(std::fs::remove_dir_all(&process.data_directory)?)
    }
}
