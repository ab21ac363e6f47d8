//! The seeded fault schedule: rounds that each contain every selected fault once, in random order.
//!
//! Faults that destroy data stay within the fault model: one disk at a time, with full replication before and after.
//! On three hosts, a controller's lost log and a restart of all nodes need an operator, whose command the schedule runs.
//! All other faults follow each other without waiting for recovery, and overlap with network faults.

mod backlog;
mod backup;
mod delay;
mod disk;
mod lease;
mod network;
mod overload;
mod process;
mod rehearsal;
mod sites;
mod upgrade;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::cluster::{Cluster, Node};
use crate::history::Microseconds;

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Fault {
    /// SIGKILL of one to three nodes, which return after up to 4 s
    Kill,
    /// SIGTERM of one or two nodes
    Terminate,
    /// SIGSTOP of one to three nodes, then of others
    Pause,
    /// Repeated SIGKILL of a node during its start
    CrashLoop,
    /// SIGKILL or SIGTERM of all nodes at once
    RestartAll,
    /// SIGKILL of all nodes and the loss of their markers, after which sequences skip
    Reboot,
    /// A restart of all nodes with a backlog, from --initial-binary to --binary
    Upgrade,
    /// Restarts of one node after the other between --previous-binary and --binary, and at last the activation
    RollingUpgrade,
    /// SIGKILL of a further node that has a lease and a leased key
    Lease,
    /// A backup, sometimes during restarts, which is restored as another cluster and read
    Backup,
    /// A new namespace with a home site, which races with the creation of its groups
    HomeSite,
    /// SIGKILL of all nodes of one site, until the others serve (needs --sites)
    SiteLoss,
    /// A return with only identity.key, on a new address
    EmptyDisk,
    /// A return with an older copy of the data directory
    Rollback,
    /// A successor cluster from copies of all nodes, on the same network
    Rehearsal,
    /// A return with truncated files
    Truncate,
    /// A return with flipped bits
    BitFlip,
    /// A flipped bit in every storage file of every running node, sometimes followed by a restart of all
    BitRot,
    /// Zeroed sectors in the storage files of one running node, or their deletion
    LostWrites,
    /// Permanent replacement of the oldest node
    Replace,
    /// Permanent replacement of every node, one at a time
    ReplaceAll,
    /// Drains of any number of nodes at once, each followed by the deletion of its disk
    Drain,
    /// A disk quota below the stored size, on some nodes
    Quota,
    /// A node offline until just before, then until just after the end of the retention period
    Offline,
    /// A backlog of ten times a node's memory for an offline member
    Backlog,
    /// A full file system, also across a restart (needs root)
    FullDisk,
    /// Two sides that cannot reach each other (needs root)
    Partition,
    /// One side that cannot send to the other (needs root)
    OneWayPartition,
    /// Random cut links (needs root)
    PartialPartition,
    /// Random loss of 5% to 40% of all datagrams (needs root)
    Loss,
    /// A delay of 20 to 400 ms for all datagrams (needs root)
    Delay,
    /// Silent drops of packets above 1,280 bytes, until the end of the run (needs root)
    SmallMtu,
    /// Sends to one group at a rate that rises until they are refused
    Overload,
}

impl Fault {
    /// Whether the fault needs private network and mount namespaces.
    pub fn needs_namespaces(self) -> bool {
        matches!(self, Self::FullDisk | Self::SmallMtu) || self.is_network_fault()
    }

    fn is_network_fault(self) -> bool {
        matches!(self, Self::Partition | Self::OneWayPartition | Self::PartialPartition | Self::Loss | Self::Delay)
    }

    fn destroys_data(self) -> bool {
        matches!(
            self,
            Self::EmptyDisk
                | Self::Rollback
                | Self::Truncate
                | Self::BitFlip
                | Self::LostWrites
                | Self::Replace
                | Self::Drain
                | Self::FullDisk
        )
    }
}

pub(crate) struct Injector<'a> {
    cluster: &'a Cluster,
    random: StdRng,
    retention: Duration,
    upgrade_step_count: usize,
    /// The node whose disk this episode has damaged while all nodes were stopped.
    node_damaged_in_full_stop: Option<Arc<Node>>,
    bit_flips: Vec<disk::BitFlip>,
}

impl<'a> Injector<'a> {
    pub fn new(cluster: &'a Cluster, retention: Duration, seed: u64) -> Self {
        let random = StdRng::seed_from_u64(seed);
        Self {
            cluster,
            random,
            retention,
            upgrade_step_count: 0,
            node_damaged_in_full_stop: None,
            bit_flips: Vec::new(),
        }
    }

    /// Injects `faults` until `end_time`, or until the cluster fails to recover. Every fault is removed on return.
    pub async fn run_schedule(
        &mut self,
        faults: &[Fault],
        end_time: Microseconds,
        completes_first_round: bool,
    ) -> Result<()> {
        let network_faults: Vec<_> = faults.iter().copied().filter(|fault| fault.is_network_fault()).collect();
        let mut is_required = completes_first_round;
        while self.cluster.history.get_time() < end_time || is_required {
            let mut round = faults.to_vec();
            let upgrade_steps = faults.iter().filter(|fault| **fault == Fault::RollingUpgrade);
            round.extend(upgrade_steps.flat_map(|fault| [fault; upgrade::STEP_COUNT - 1]));
            round.shuffle(&mut self.random);
            self.sleep_randomly(200, 1_000).await;
            for fault in round.into_iter().flat_map(|fault| self.expand_fault(fault)).collect::<Vec<_>>() {
                if self.cluster.history.get_time() >= end_time && !is_required {
                    break;
                }
                let is_combined = !fault.is_network_fault()
                    && !matches!(fault, Fault::Backlog | Fault::Lease)
                    && self.random.random_bool(0.3);
                let overlap = network_faults.choose(&mut self.random).copied().filter(|_| is_combined);
                if !self.run_episode(fault, overlap).await? {
                    return Ok(());
                }
                self.sleep_randomly(0, 2_000).await;
            }
            is_required = false;
        }
        Ok(())
    }

    fn expand_fault(&self, fault: Fault) -> Vec<Fault> {
        if fault == Fault::ReplaceAll { vec![Fault::Replace; self.cluster.get_nodes().len()] } else { vec![fault] }
    }

    /// Returns whether the cluster was healthy whenever the fault model required it.
    async fn run_episode(&mut self, fault: Fault, overlap: Option<Fault>) -> Result<bool> {
        if fault.destroys_data() && !self.cluster.wait_until_healthy().await {
            return Ok(false);
        }
        let mut second = Self::new(self.cluster, self.retention, self.random.random());
        let overlap = async {
            let Some(fault) = overlap else { return Ok(()) };
            second.sleep_randomly(0, 1_000).await;
            second.disturb_network(fault).await
        };
        tokio::try_join!(self.inject_fault(fault), overlap)?;
        let deadline = tokio::time::Instant::now() + self.cluster.options.recovery_timeout;
        if let Some(node) = self.node_damaged_in_full_stop.take() {
            self.recover_three_controllers(&node, deadline).await?;
        }
        Ok(!fault.destroys_data() || self.cluster.wait_until_healthy_before(deadline).await)
    }

    async fn inject_fault(&mut self, fault: Fault) -> Result<()> {
        match fault {
            Fault::Kill => self.restart_some_nodes(3, false).await,
            Fault::Terminate => self.restart_some_nodes(2, true).await,
            Fault::Pause => self.pause_nodes().await,
            Fault::CrashLoop => self.crash_repeatedly().await,
            Fault::RestartAll => self.restart_all_nodes().await,
            Fault::Reboot => self.reboot_all_nodes().await,
            Fault::Replace | Fault::ReplaceAll => self.replace_oldest_node().await,
            Fault::Drain => self.drain_nodes().await,
            Fault::Upgrade => self.upgrade_all_nodes().await,
            Fault::RollingUpgrade => self.continue_rolling_upgrade().await,
            Fault::Lease => self.expire_lease().await,
            Fault::Backup => self.restore_backup().await,
            Fault::HomeSite => self.create_home_site().await,
            Fault::SiteLoss => self.lose_site().await,
            Fault::Quota => self.limit_quota().await,
            Fault::Offline => self.approach_retention().await,
            Fault::Backlog => self.build_backlog().await,
            Fault::EmptyDisk | Fault::Rollback | Fault::Truncate | Fault::BitFlip => self.damage_disk(fault).await,
            Fault::Rehearsal => self.rehearse_restore().await,
            Fault::BitRot => self.flip_bits_everywhere().await,
            Fault::LostWrites => self.lose_writes().await,
            Fault::Overload => self.overload_group().await,
            Fault::SmallMtu => self.lower_mtu(),
            Fault::FullDisk => self.fill_disk().await,
            Fault::Partition | Fault::OneWayPartition | Fault::PartialPartition | Fault::Loss | Fault::Delay => {
                self.disturb_network(fault).await
            }
        }
    }

    /// Returns between one and `maximum_count` random nodes.
    fn choose_nodes(&mut self, maximum_count: usize) -> Vec<Arc<Node>> {
        let mut nodes = self.cluster.get_nodes();
        nodes.shuffle(&mut self.random);
        nodes.truncate(self.random.random_range(1..=maximum_count.max(1)));
        nodes
    }

    fn is_activated(&self) -> bool {
        self.cluster.options.workload.is_activated.load(Ordering::Relaxed)
    }

    fn choose_node(&mut self) -> Arc<Node> {
        self.choose_nodes(1).remove(0)
    }

    async fn sleep_randomly(&mut self, minimum_milliseconds: u64, maximum_milliseconds: u64) {
        tokio::time::sleep(Duration::from_millis(self.random.random_range(minimum_milliseconds..maximum_milliseconds)))
            .await;
    }

    fn report_step(&self, step: &str, nodes: &[Arc<Node>]) {
        let names: Vec<_> = nodes.iter().map(|node| node.name.as_str()).collect();
        self.cluster.history.report_fault(format!("{step} {}", names.join(" ")));
    }
}
