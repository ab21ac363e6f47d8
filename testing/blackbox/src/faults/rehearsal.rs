//! A rehearsal of a restore beside the running cluster, which must not notice it.

use std::fs;
use std::process::Command;

use anyhow::Result;
use rustix::process::Signal;
use tokio::time::timeout;

use super::Injector;
use super::disk::copy_directory;
use crate::cluster::{NodeProcess, run_command};

impl Injector<'_> {
    /// Starts a successor from snapshots of all nodes, with the originals among its seeds, and then restarts those.
    pub(super) async fn rehearse_restore(&mut self) -> Result<()> {
        let (options, nodes) = (&self.cluster.options, self.cluster.get_nodes());
        let directory = options.data_directory.join("rehearsal");
        let secret_file = directory.join("secret");
        fs::create_dir(&directory)?;
        run_command(Command::new(&options.binary).args(["secret", "create-successor"]).arg(&secret_file))?;
        self.report_step("Rehearsal", &nodes);
        let addresses = Vec::from_iter(nodes.iter().map(|_| self.cluster.allocate_address()));
        let original_addresses = nodes.iter().map(|node| node.lock_process().address);
        let seeds = Vec::from_iter(addresses.iter().copied().chain(original_addresses).map(|seed| seed.to_string()));
        let mut copies = Vec::new();
        for (node, address) in nodes.iter().zip(addresses) {
            let (original, data_directory) = (node.lock_process(), directory.join(&node.name));
            original.send_signal(Signal::STOP);
            let result = copy_directory(&node.data_directory, &data_directory);
            original.send_signal(Signal::CONT);
            result?;
            // A copy has the peer ID of its original, and would replace its marker.
            let [secret_file, runtime_directory] = [&secret_file, &directory].map(|path| path.to_string_lossy());
            let arguments = ["--secret-file", &secret_file, "--runtime-dir", &runtime_directory, "--host", &node.name];
            let mut copy = NodeProcess {
                has_mqtt: false,
                binary: options.binary.clone(),
                data_directory,
                log_path: options.log_directory.join(format!("{}-rehearsal.log", node.name)),
                arguments: arguments.map(String::from).into(),
                address,
                seeds: seeds.clone(),
                disk_quota: None,
                may_fail: false,
                is_draining: false,
                child: None,
            };
            copy.start()?;
            copies.push(copy);
        }
        let mut command = tokio::process::Command::new(&options.binary);
        command.args(["cluster", "recover", "--accept-data-loss", "--data-dir"]).arg(&copies[0].data_directory);
        // The snapshots are of different times, and a network fault may overlap, so the recovery need not succeed.
        let output = timeout(options.recovery_timeout, command.kill_on_drop(true).output()).await.ok().transpose()?;
        let outcome = output.map_or("a timeout".into(), |output| output.status.to_string());
        self.cluster.history.report_fault(format!("the rehearsal's recovery has ended with {outcome}"));
        self.restart_all_nodes().await?;
        self.sleep_randomly(2_000, 6_000).await;
        drop(copies);
        Ok(fs::remove_dir_all(directory)?)
    }
}
