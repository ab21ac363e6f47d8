//! One node process.

use std::fs::OpenOptions;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

const MQTT_PORT_OFFSET: u16 = 1000;

/// A node's command line and its process, which ends when this is dropped.
pub struct NodeProcess {
    pub binary: PathBuf,
    pub data_directory: PathBuf,
    pub log_path: PathBuf,
    /// The arguments that never change.
    pub arguments: Vec<String>,
    /// The UDP address for peers and the TCP address of the API.
    pub address: SocketAddr,
    pub seeds: Vec<String>,
    /// Whether it serves anonymous MQTT clients.
    pub has_mqtt: bool,
    pub disk_quota: Option<&'static str>,
    /// Whether the node may exit with an error, as on a full disk. It may never panic.
    pub may_fail: bool,
    /// Whether the node will exit by itself, and must not be restarted.
    pub is_draining: bool,
    pub child: Option<Child>,
}

impl NodeProcess {
    pub fn start(&mut self) -> Result<()> {
        if self.child.is_some() {
            return Ok(());
        }
        let log = OpenOptions::new().create(true).append(true).open(&self.log_path)?;
        let address = self.address.to_string();
        let mut command = Command::new(&self.binary);
        command.arg("node").arg("--data-dir").arg(&self.data_directory).args(["--listen", &address, "--api", &address]);
        command.args(&self.arguments).args(self.seeds.iter().flat_map(|seed| ["--seed", seed]));
        command.args(self.disk_quota.iter().flat_map(|quota| ["--disk-quota", quota]));
        command.args(
            self.get_mqtt_address().iter().flat_map(|address| [format!("--mqtt={address}"), "--mqtt-anonymous".into()]),
        );
        command.env("RUST_BACKTRACE", "1").stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        self.child = Some(command.spawn().with_context(|| format!("cannot start {}", self.binary.display()))?);
        Ok(())
    }

    pub fn get_mqtt_address(&self) -> Option<SocketAddr> {
        self.has_mqtt.then(|| (self.address.ip(), self.address.port() + MQTT_PORT_OFFSET).into())
    }

    pub fn send_signal(&self, signal: Signal) {
        if let Some(child) = &self.child {
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }

    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    /// Returns the exit status once, if the process has ended.
    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.child = None;
        Some(status)
    }

    pub fn read_peak_memory(&self) -> Option<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.child.as_ref()?.id())).ok()?;
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
        Some(line.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.kill();
    }
}
