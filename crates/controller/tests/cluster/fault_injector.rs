//! Seeded faults that are timed by the changes of a small controller group.

use self::Fault::*;
use crate::disk_tracker::DiskTracker;
use crate::harness::{Cluster, LinkFault, get_peer_id};
use crate::raft_monitor::{LogCondition, MemberChange};
use crate::votes::{Votes, collect_elections, needs_forced_vote};
use listcast_directory::ClusterSettings;
use listcast_storage::DiskImage;
use rand::RngExt;
use rand::seq::IndexedRandom;
use std::time::Duration;

const ROUND_COUNT: usize = 8;
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

/// The state of the cluster once all peers are up and connected. A fork is a panic of the harness.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Settled,
    /// There is no leader, and more voters have lost their logs than `docs/guarantees.md` tolerates.
    DocumentedRefusal,
    UndocumentedRefusal {
        empty_disk_count: usize,
        has_rollback: bool,
    },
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
            // Only such a group shrinks to one voter.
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
        for round in 1..=ROUND_COUNT {
            self.start_group_changes();
            if self.cluster.random.random() {
                self.inject_mixed_faults()
            } else {
                self.interrupt_voter_change()
            }
            self.run_for_at_most(Duration::from_secs(2));
            if (round == ROUND_COUNT || self.cluster.random.random_bool(0.75)) && !self.recover_leader() {
                return self.classify_refusal();
            }
        }
        self.cluster.wait_until_settled();
        Outcome::Settled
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
            changes.filter(|change| includes_learners || !matches!(change, MemberChange::AddLearner { .. })).count()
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
            Drain => {
                if let Some(process) = &mut cluster.nodes[node].process {
                    process.is_draining = true;
                    process.controller.begin_drain(cluster.now);
                }
            }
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

    fn erase_disk(&mut self, node: usize) {
        if self.cluster.directory.controllers().len() > 1 && self.disks.empty_nodes.len() < self.max_empty_disk_count {
            self.cluster.print_trace(format_args!("node {node} is erased"));
            // Either the whole data directory is lost, or only the controller's log.
            self.cluster.nodes[node].has_joined &= self.cluster.random.random::<bool>();
            self.restart_with_image(node, DiskImage::default());
        }
    }

    fn roll_back_disk(&mut self, node: usize) {
        let write_count = *[3, 6, 6, 12, 30, 200].choose(&mut self.cluster.random).unwrap();
        if let Some(&image) = self.disks.list_rollback_images(node, write_count).choose(&mut self.cluster.random) {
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

    /// Ends all faults. Forces a vote where that is documented and no other disk is rolled back. Returns whether there is a leader.
    fn recover_leader(&mut self) -> bool {
        self.heal_network();
        for node in 0..self.cluster.nodes.len() {
            self.cluster.nodes[node].extra_sync_time = Duration::ZERO;
            if self.cluster.nodes[node].process.as_ref().is_none_or(|process| process.is_draining) {
                self.restart_node(node);
            }
        }
        if self.wait_for_leader() {
            return true;
        }
        // A disk that is rolled back to before it had caught up counts as empty too.
        let mut faulty_nodes = self.disks.empty_nodes.iter().copied().chain(self.disks.rolled_back_node);
        let node = faulty_nodes.find(|&node| needs_forced_vote(&self.cluster, node));
        node.filter(|&node| self.disks.rolled_back_node.is_none_or(|other| other == node)).is_some_and(|node| {
            self.cluster.print_trace(format_args!("node {node} is forced to vote"));
            self.cluster.get_process(node).controller.force_vote();
            self.disks.rolled_back_node = Some(node);
            assert!(self.wait_for_leader(), "a forced vote elected no leader");
            true
        })
    }

    /// Returns whether there is a leader for longer than one lasts without a majority.
    fn wait_for_leader(&mut self) -> bool {
        let mut start_time = self.cluster.nodes.iter().map(|node| node.pause_deadline).fold(self.cluster.now, Ord::max);
        self.run_until(RECOVERY_TIMEOUT, |cluster| {
            if cluster.find_nodes(|process| process.controller.is_leader()).is_empty() {
                start_time = start_time.max(cluster.now);
            }
            cluster.now > start_time + Duration::from_millis(1500)
        })
    }

    fn classify_refusal(&self) -> Outcome {
        let DiskTracker { empty_nodes, rolled_back_node, .. } = &self.disks;
        self.cluster.print_trace(format_args!("empty: {empty_nodes:?}, rolled back: {rolled_back_node:?}"));
        let is_faulty = |node: usize| empty_nodes.contains(&node) || *rolled_back_node == Some(node);
        let get_tolerance = |voter_count: usize| voter_count.saturating_sub(2) / 2;
        let has_too_many_empty_votes = |votes: &Votes| {
            let empty_votes =
                votes.iter().filter(|&(&node, &vote)| is_faulty(node) && vote == Some(LogCondition::Empty));
            empty_votes.count() > get_tolerance(votes.len())
        };
        // If every log of the group is lost or old, no election shows its voters.
        let directory = &self.cluster.directory;
        let empty_indexes = empty_nodes.iter().filter_map(|&node| directory.find_index(&get_peer_id(node)));
        let empty_voter_count = empty_indexes.filter(|index| directory.controllers().contains(index)).count();
        if empty_voter_count > get_tolerance(directory.controllers().len())
            || collect_elections(&self.cluster).iter().flatten().any(has_too_many_empty_votes)
        {
            return Outcome::DocumentedRefusal;
        }
        Outcome::UndocumentedRefusal { empty_disk_count: empty_nodes.len(), has_rollback: rolled_back_node.is_some() }
    }
}
