//! A backup under load, which is restored as another cluster and read.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use tokio::time::{Instant, sleep, timeout};

use super::Injector;
use crate::check::Promise;
use crate::client::Api;
use crate::cluster::run_command;
use crate::history::Microseconds;

/// A restored cluster serves once it has two hosts.
const RESTORED_NODE_COUNT: usize = 2;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

impl Injector<'_> {
    /// All backups of a recording share one destination, so each but the first is incremental.
    pub(super) async fn restore_backup(&mut self) -> Result<()> {
        if !self.is_activated() {
            return Ok(());
        }
        let destination = self.cluster.options.data_directory.join("backups");
        let mut second = Self::new(self.cluster, self.retention, self.random.random());
        let restart = async {
            if second.random.random() {
                return Ok(());
            }
            second.sleep_randomly(0, 300).await;
            second.restart_some_nodes(2, false).await
        };
        let (period, restart_result) = tokio::join!(self.take_backup(&destination), restart);
        restart_result?;
        let result = match period {
            Ok(period) => self.read_backup(&destination, period).await,
            Err(error) => Err(error),
        };
        if let Err(error) = result {
            self.cluster.history.report_anomaly("", Promise::Backup, format!("{error:#}"));
        }
        Ok(())
    }

    /// Repeats the command until it succeeds, and returns the start and the end of that attempt.
    async fn take_backup(&mut self, destination: &Path) -> Result<(Microseconds, Microseconds)> {
        let options = &self.cluster.options;
        let deadline = Instant::now() + options.recovery_timeout;
        loop {
            let (nodes, start_time) = ([self.choose_node()], self.cluster.history.get_time());
            self.report_step("back up through", &nodes);
            let mut command = tokio::process::Command::new(&options.binary);
            command.args(["cluster", "backup", "--keep=2"]).arg(destination);
            let output = command.arg("--data-dir").arg(&nodes[0].data_directory).kill_on_drop(true).output().await?;
            if output.status.success() {
                return Ok((start_time, self.cluster.history.get_time()));
            }
            ensure!(Instant::now() < deadline, "no backup succeeds: {}", String::from_utf8_lossy(&output.stderr));
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn read_backup(&mut self, source: &Path, period: (Microseconds, Microseconds)) -> Result<()> {
        let options = &self.cluster.options;
        let directory = options.data_directory.join("restored");
        if directory.exists() {
            fs::remove_dir_all(&directory)?;
        }
        fs::create_dir(&directory)?;
        let secret_file = directory.join("secret");
        let mut processes = Vec::from_iter((0..RESTORED_NODE_COUNT).map(|index| {
            let name = format!("{}-restored-{index}", options.name);
            let mut process = self.cluster.create_process(&name, index, "default");
            process.arguments =
                ["--secret-file", &secret_file.to_string_lossy(), "--host", &name].map(String::from).into();
            (process.data_directory, process.has_mqtt) = (directory.join(name), false);
            process
        }));
        let (seed, data_directory) = (processes[0].address.to_string(), processes[0].data_directory.clone());
        let mut command = Command::new(&options.binary);
        command.args(["cluster", "restore"]).arg(source).arg("--data-dir").arg(&data_directory);
        run_command(command.arg("--secret-file").arg(&secret_file))?;
        for process in &mut processes {
            process.seeds = vec![seed.clone()];
            process.start()?;
        }
        let (reader, api) = (self.choose_node(), Api::new(data_directory)?.to_operator());
        let reads = timeout(options.recovery_timeout, reader.client.read_restored_groups(&api, period));
        reads.await.context("the restored cluster does not answer")?;
        self.report_step("the restored backup is read", &[]);
        Ok(())
    }
}
