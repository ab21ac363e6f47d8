//! Delays the nodes' UDP traffic by routing it through a TUN device, because many kernels lack netem.

use std::collections::VecDeque;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;
use tokio::time::{Instant, timeout_at};

use super::Injector;
use crate::cluster::run_command;

/// The rule for the local table moves behind the new one. That one does not match a packet that returns from the device.
const SETUP_SCRIPT: &str = "
    cd /proc/sys/net/ipv4/conf
    echo 1 | tee blackbox/route_localnet blackbox/accept_local
    echo 0 | tee all/rp_filter blackbox/rp_filter
    ip route add default dev blackbox table 100
    ip rule add priority 20 table local
    ip rule delete priority 0
    ip rule add priority 10 iif lo ipproto udp table 100";
const CLEANUP_SCRIPT: &str =
    "ip rule add priority 0 table local; ip rule delete priority 10; ip rule delete priority 20";

impl Injector<'_> {
    pub(super) async fn delay_datagrams(&mut self) -> Result<()> {
        let delay = Duration::from_millis(self.random.random_range(20..400));
        let end_time = Instant::now() + Duration::from_millis(self.random.random_range(3_000..10_000));
        self.cluster.history.report_fault(format!("delay every datagram by {delay:?}"));
        let device = tokio_tun::Tun::builder().name("blackbox").up().build()?.pop().context("no TUN queue")?;
        run_command(Command::new("sh").args(["-ec", SETUP_SCRIPT]))?;
        let (mut packets, mut buffer) = (VecDeque::<(Instant, Vec<u8>)>::new(), [0; 1500]);
        while Instant::now() < end_time {
            while let Some((_, packet)) = packets.pop_front_if(|(due_time, _)| *due_time <= Instant::now()) {
                device.send(&packet).await?;
            }
            let deadline = packets.front().map_or(end_time, |(due_time, _)| *due_time);
            if let Ok(length) = timeout_at(deadline, device.recv(&mut buffer)).await {
                packets.push_back((Instant::now() + delay, buffer[..length?].to_vec()));
            }
        }
        self.cluster.history.report_fault("heal the network".into());
        run_command(Command::new("sh").args(["-ec", CLEANUP_SCRIPT]))
    }
}
