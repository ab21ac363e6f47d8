//! Seeded faults that are timed by the changes of a small controller group.

use self::Fault::*;
use crate::disk_tracker::DiskTracker;
use crate::harness::{Cluster, LinkFault, get_peer_id};
use crate::operator::get_tolerated_empty_count;
use crate::raft_monitor::MemberChange;
use listcast_directory::ClusterSettings;
use listcast_storage::DiskImage;
use rand::RngExt;
use rand::seq::IndexedRandom;
use std::time::Duration;

const ROUND_COUNT: usize = 8;
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

/// The most that a run has needed to settle. A fork or a stopped directory is a panic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Automatic,
    /// More voters had lost their logs than `docs/guarantees.md` tolerates, and one command lost nothing.
    Command,
    /// A disk was rolled back as well, or a majority of the logs was lost.
    AcceptedDataLoss,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Isolate,
    DropInbound,
    DropOutbound,
    DropLink,
    DelayLink,
    Partition,
    Pause,
    SlowDisk,
    Kill,
    Drain,
    Restart,
    RestartSubset,
    RollBack,
    Erase,
}

pub struct FaultInjector {
    cluster: Cluster,
    disks: DiskTracker,
    max_node_count: usize,
    max_empty_disk_count: usize,
}

impl FaultInjector {
    pub fn new(seed: u64) -> Self {
        let mut settings = ClusterSettings { initial_shard_count: 2, ..Default::default() };
        if seed % 5 == 4 {
            settings.replica_count = 1;
        }
        let mut cluster = Cluster::new(seed, if seed % 7 == 6 { 3 } else { 1 }, settings);
        let max_node_count = *[2, 3, 3, 3, 4, 4, 5].choose(&mut cluster.random).unwrap();
        let max_empty_disk_count = *[0, 0, 0, 1, 1, 2].choose(&mut cluster.random).unwrap();
        (cluster.has_local_views, cluster.seeds) = (true, (0..max_node_count).collect());
        cluster.add_nodes(2);
        Self { cluster, disks: DiskTracker::default(), max_node_count, max_empty_disk_count }
    }

    pub fn run_faults(mut self) -> Outcome {
        let mut outcome = Outcome::Automatic;
        for round in 1..=ROUND_COUNT {
            self.start_group_changes();
            if self.cluster.random.random() {
                self.inject_mixed_faults()
            } else {
                self.interrupt_voter_change()
            }
            self.run_for_at_most(Duration::from_secs(2));
            if round == ROUND_COUNT || self.cluster.random.random_bool(0.75) {
                outcome = outcome.max(self.recover_leader());
            }
        }
        self.cluster.wait_until_settled();
        outcome
    }

    fn start_group_changes(&mut self) {
        if self.cluster.nodes.len() < self.max_node_count && self.cluster.random.random_bool(0.7) {
            self.cluster.add_nodes(1);
        } else if self.cluster.random.random_bool(0.9) {
            self.inject_any(&[Restart, Restart, Restart, Drain, Kill, Isolate]);
        }
    }

    /// Runs until one of the next two promotions or removals is proposed, or until any change if `includes_learners`.
    fn wait_for_change(&mut self, includes_learners: bool) {
        let count_changes = |cluster: &Cluster| {
            let changes = cluster.monitor.member_changes.values();
            changes.filter(|change| includes_learners || **change != MemberChange::Learners).count()
        };
        let change_count = count_changes(&self.cluster) + self.cluster.random.random_range(1..=2);
        self.run_until(Duration::from_secs(2), |cluster| count_changes(cluster) >= change_count);
    }

    /// Lets some members store a change but miss its commit, and then damages the disks of any members.
    fn interrupt_voter_change(&mut self) {
        self.wait_for_change(false);
        (0..self.cluster.random.random_range(1..=self.cluster.nodes.len() / 2))
            .for_each(|_| self.inject_any(&[DropInbound]));
        self.run_for_at_most(Duration::from_millis(15));
        self.inject_any(&[RollBack]);
        self.inject_any(&[Erase, Restart, Restart]);
        self.inject_any(&[RestartSubset]);
        self.heal_network();
        if self.cluster.random.random() {
            self.inject_any(&[Isolate, DropLink, DelayLink, Pause]);
        }
    }

    /// Injects faults during changes of the group, and more during the elections and the recoveries that follow.
    fn inject_mixed_faults(&mut self) {
        if self.cluster.random.random_bool(0.3) {
            self.inject_any(&[SlowDisk, DropLink, DelayLink]);
        }
        for _ in 0..self.cluster.random.random_range(1..=2) {
            self.wait_for_change(true);
            self.run_for_at_most(Duration::from_millis(4));
            self.inject_any(&[
                Isolate,
                DropInbound,
                DropOutbound,
                DropLink,
                DelayLink,
                Partition,
                Pause,
                SlowDisk,
                Kill,
            ]);
        }
        for _ in 0..self.cluster.random.random_range(1..=3) {
            if self.cluster.random.random_bool(0.3) {
                let term = self.cluster.monitor.leader_term;
                self.run_until(Duration::from_secs(2), |cluster| cluster.monitor.leader_term > term);
            }
            let max_delay_ms = *[1, 4, 4, 10, 100, 1500].choose(&mut self.cluster.random).unwrap();
            self.run_for_at_most(Duration::from_millis(max_delay_ms));
            self.inject_any(&[RollBack, RollBack, RollBack, Erase, Restart]);
            if self.cluster.random.random() {
                self.inject_any(&[RestartSubset]);
            }
            if self.cluster.random.random_bool(0.7) {
                self.heal_network();
            }
            if self.cluster.random.random() {
                self.inject_any(&[Isolate, Partition, Partition, DropInbound, DropOutbound, DropLink, DelayLink]);
            }
        }
    }

    fn run_until(&mut self, timeout: Duration, mut condition: impl FnMut(&Cluster) -> bool) -> bool {
        self.cluster.run_until(timeout, |cluster| {
            self.disks.observe_disks(cluster);
            condition(cluster)
        })
    }

    fn run_for_at_most(&mut self, max_duration: Duration) {
        let duration = max_duration.mul_f64(self.cluster.random.random());
        self.run_until(duration, |_| false);
    }

    /// Returns a random node, with a bias to leaders.
    fn choose_node(&mut self) -> usize {
        let mut nodes = self.cluster.find_nodes(|process| process.controller.is_leader());
        nodes.extend(0..self.cluster.nodes.len());
        *nodes.choose(&mut self.cluster.random).unwrap()
    }

    fn inject_any(&mut self, faults: &[Fault]) {
        let (node, other_node) = (self.choose_node(), self.choose_node());
        let cluster = &mut self.cluster;
        let fault = *faults.choose(&mut cluster.random).unwrap();
        let duration = Duration::from_millis(1 << cluster.random.random_range(1..12));
        cluster.print_trace(format_args!("{fault:?}: node {node}, other node {other_node}, {duration:?}"));
        let other_nodes = (0..cluster.nodes.len()).filter(|&other| other != node);
        let link = (node != other_node).then_some((node, other_node));
        match fault {
            Isolate => cluster.nodes[node].partition = 2 + node,
            DropInbound => cluster.link_faults.extend(other_nodes.map(|from| ((from, node), LinkFault::Drop))),
            DropOutbound => cluster.link_faults.extend(other_nodes.map(|to| ((node, to), LinkFault::Drop))),
            DropLink => cluster.link_faults.extend(link.map(|link| (link, LinkFault::Drop))),
            DelayLink => cluster.link_faults.extend(link.map(|link| (link, LinkFault::Delay(duration)))),
            Partition => {
                cluster.nodes.iter_mut().for_each(|node| node.partition = cluster.random.random_range(0..2));
                let partitions = Vec::from_iter(cluster.nodes.iter().map(|node| node.partition));
                cluster.print_trace(format_args!("partitions: {partitions:?}"));
            }
            Pause => cluster.nodes[node].pause_deadline = cluster.now + duration,
            SlowDisk => cluster.nodes[node].extra_sync_time = duration,
            Kill => cluster.kill_node(node),
            Drain => cluster.drain_node(node),
            Restart => self.restart_node(node),
            RestartSubset => {
                let probability = *[0.5, 1.0].choose(&mut cluster.random).unwrap();
                for node in 0..cluster.nodes.len() {
                    if self.cluster.random.random_bool(probability) {
                        self.restart_node(node);
                    }
                }
            }
            RollBack => self.roll_back_disk(self.disks.rolled_back_node.unwrap_or(node)),
            Erase => self.erase_disk(node),
        }
    }

    fn restart_node(&mut self, node: usize) {
        self.cluster.print_trace(format_args!("node {node} restarts"));
        self.cluster.kill_node(node);
        self.cluster.nodes[node].pause_deadline = self.cluster.now;
        self.cluster.start_node(node);
    }

    fn restart_with_image(&mut self, node: usize, image: DiskImage) {
        self.cluster.kill_node(node);
        self.cluster.nodes[node].image = image;
        self.restart_node(node);
        if !self.cluster.get_process(node).controller.is_controller() {
            self.disks.empty_nodes.insert(node);
        }
    }

    /// Returns whether a voter other than `node` has a disk without a fault. Nothing can replace the last one.
    fn has_other_copy(&self, node: usize) -> bool {
        let directory = &self.cluster.directory;
        let is_intact = |other: &usize| {
            *other != node && !self.disks.empty_nodes.contains(other) && self.disks.rolled_back_node != Some(*other)
        };
        let mut indexes = (0..self.cluster.nodes.len())
            .filter(is_intact)
            .filter_map(|other| directory.find_index(&get_peer_id(other)));
        directory.final_id().is_some() && indexes.any(|index| directory.controllers().contains(&index))
    }

    fn erase_disk(&mut self, node: usize) {
        if self.has_other_copy(node) && self.disks.empty_nodes.len() < self.max_empty_disk_count {
            self.cluster.print_trace(format_args!("node {node} is erased"));
            // Either the whole data directory is lost, or only the controller's log.
            self.cluster.nodes[node].has_joined &= self.cluster.random.random::<bool>();
            self.restart_with_image(node, DiskImage::default());
        }
    }

    fn roll_back_disk(&mut self, node: usize) {
        let write_count = *[3, 6, 6, 12, 30, 200].choose(&mut self.cluster.random).unwrap();
        if let Some(&image) = self.disks.list_rollback_images(node, write_count).choose(&mut self.cluster.random)
            && self.has_other_copy(node)
        {
            self.cluster.print_trace(format_args!("node {node} is rolled back"));
            self.restart_with_image(node, image.clone());
            self.disks.rolled_back_node = Some(node);
        }
    }

    fn heal_network(&mut self) {
        self.cluster.print_trace(format_args!("the network heals"));
        self.cluster.link_faults.clear();
        self.cluster.nodes.iter_mut().for_each(|node| node.partition = 0);
    }

    /// Ends all faults and obtains a leader, with an operator's command only where the documentation requires one.
    fn recover_leader(&mut self) -> Outcome {
        self.heal_network();
        for node in 0..self.cluster.nodes.len() {
            self.cluster.nodes[node].extra_sync_time = Duration::ZERO;
            if self.cluster.nodes[node].process.as_ref().is_none_or(|process| process.is_draining) {
                self.restart_node(node);
            }
        }
        if self.wait_for_leader() {
            return Outcome::Automatic;
        }
        let (empty_count, voter_count) = (self.disks.empty_nodes.len(), self.cluster.monitor.min_voter_count);
        assert!(
            empty_count > get_tolerated_empty_count(voter_count),
            "the directory stopped; {empty_count} of {voter_count} empty"
        );
        let has_rollback = self.disks.rolled_back_node.is_some_and(|node| !self.disks.empty_nodes.contains(&node));
        let accepts_data_loss = has_rollback || 2 * empty_count > voter_count;
        self.cluster.recover_controllers(accepts_data_loss);
        assert!(self.wait_for_leader(), "the command started no leader");
        if !accepts_data_loss {
            return Outcome::Command;
        }
        // The successor keeps a leader through a restart of each node.
        for node in 0..self.cluster.nodes.len() {
            self.restart_node(node);
            assert!(self.wait_for_leader(), "the directory stopped after a restore");
        }
        Outcome::AcceptedDataLoss
    }

    /// Returns whether there is a leader for longer than one lasts without a majority.
    fn wait_for_leader(&mut self) -> bool {
        let mut start_time = self.cluster.nodes.iter().map(|node| node.pause_deadline).fold(self.cluster.now, Ord::max);
        self.run_until(RECOVERY_TIMEOUT, |cluster| {
            if cluster
                .find_nodes(|process| process.controller.is_leader())
                .iter()
                .all(|&node| cluster.is_provisional_fork(node))
            {
                start_time = start_time.max(cluster.now);
            }
            cluster.now > start_time + Duration::from_millis(1500)
        })
    }
}
