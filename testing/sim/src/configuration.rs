//! What a seed decides before the run starts.

use std::time::Duration;

use listcast_directory::{ClusterSettings, ProtocolVersion, Release};
use listcast_wire::ThresholdKind;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::{LinkModel, LinkQuality, Random, draw_duration};

/// A class of faults that the injector draws from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FaultKind {
    /// SIGKILL and a later restart.
    Kill,
    /// SIGTERM and a later restart.
    Drain,
    /// SIGSTOP and a later SIGCONT.
    Pause,
    /// Several kills of one peer, each soon after its start.
    CrashLoop,
    /// All peers, or those of one site, lose power and their unsynced writes.
    PowerLoss,
    /// All peers get SIGTERM at once.
    ClusterRestart,
    /// One peer stays down for about the retention period.
    OfflineAroundRetention,
    /// One peer is down, paused or cut off, or its application hangs, for 6 to 11 retention periods.
    LongAbsence,
    /// The operator shortens or extends a short retention period of the cluster.
    RetentionChange,
    /// Some or all peers restart with the next release, or go back, and the operator tries to activate its version.
    RollingUpgrade,
    /// A peer without storage restarts with a lease, and is killed for good.
    LeaseExpiry,
    /// The operator creates namespaces with a home site before the workload, and creates or deletes others during it.
    HomeSiteChange,
    /// All peers of one site lose power for 5 to 40 s.
    SiteLoss,
    /// A symmetric, one-way, partial or site partition.
    Partition,
    /// Heavy loss, duplication and reordering on all links.
    DegradedNetwork,
    /// Up to 400 ms of delay at one peer, or up to 80 ms at all.
    Delay,
    /// A host that is saturated, or loses up to 30% on all its links, for a while.
    SlowHost,
    /// A lasting change of the MTU, with silent drops.
    Mtu,
    /// A disk that is slow, small or full for a while, or whose reads or writes fail or stall.
    DegradedDisk,
    /// The disks have different capacities, until every backlog is delivered.
    UnequalDisks,
    /// New peers join, which moves and splits shards.
    Growth,
    /// Flipped bits in the files of every peer, running or not.
    FlippedBits,
    /// A restart on an empty disk.
    EmptyDisk,
    /// A restart on an older image of the disk.
    RolledBackDisk,
    /// A restart on a disk whose logs have lost durable records.
    TruncatedDisk,
    /// Lost and misdirected writes in one peer's files and log.
    LostWrites,
    /// One or several peers are drained at once, and their disks are deleted.
    Evacuation,
    /// A lost peer is decommissioned, or live ones are, each as soon as the controllers allow it.
    Decommission,
    /// A new peer joins and an old one leaves permanently.
    Replacement,
    /// Every peer is replaced, one after another.
    FleetReplacement,
    /// A start from a whole data directory of any earlier moment, the first node's earliest included, at first without
    /// a network.
    OldImage,
    /// The run starts with a restore or a forced recovery, and the disks of the lost history return during the workload.
    LostHistory,
}

impl FaultKind {
    /// Each kind, and the probability that a run uses it.
    const PROBABILITIES: [(Self, f64); 24] = [
        (Self::Kill, 0.7),
        (Self::Drain, 0.4),
        (Self::Pause, 0.5),
        (Self::CrashLoop, 0.3),
        (Self::PowerLoss, 0.3),
        (Self::ClusterRestart, 0.1),
        (Self::OfflineAroundRetention, 0.3),
        (Self::Partition, 0.6),
        (Self::DegradedNetwork, 0.3),
        (Self::Delay, 0.25),
        (Self::Mtu, 0.2),
        (Self::DegradedDisk, 0.3),
        (Self::Growth, 0.2),
        (Self::EmptyDisk, 0.2),
        (Self::RolledBackDisk, 0.2),
        (Self::TruncatedDisk, 0.15),
        (Self::LostWrites, 0.3),
        (Self::Replacement, 0.2),
        (Self::FleetReplacement, 0.04),
        (Self::FlippedBits, 0.3),
        (Self::LongAbsence, 0.4),
        (Self::RetentionChange, 0.5),
        (Self::Evacuation, 0.2),
        (Self::Decommission, 0.2),
    ];

    /// Returns whether this kind destroys a copy of durable data.
    pub fn is_destructive(self) -> bool {
        self >= Self::EmptyDisk
    }
}

/// The first peers of a cluster.
#[derive(Clone, Debug)]
pub struct Topology {
    /// The number of peers that may hold replicas. They have the lowest peer numbers.
    pub storage_peer_count: usize,
    /// The number of peers without storage.
    pub relay_peer_count: usize,
    /// Consecutive peers share a host.
    pub peers_per_host: usize,
    /// Hosts are spread evenly over 1 to 3 sites.
    pub site_count: usize,
}

/// The parameters of one run.
#[derive(Clone, Debug)]
pub struct RunConfiguration {
    /// The source of all randomness.
    pub seed: u64,
    /// The settings of `init`.
    pub settings: ClusterSettings,
    /// The first peers.
    pub topology: Topology,
    /// The network's condition between faults.
    pub link_quality: LinkQuality,
    /// The latency and the buffers of the links.
    pub link_model: LinkModel,
    /// The uplink of each peer.
    pub uplink_bytes_per_second: u64,
    /// The typical duration of an fsync.
    pub sync_latency: Duration,
    /// Storages report their sizes `2^storage_size_shift` times too large, so that short runs take checkpoints.
    pub storage_size_shift: u32,
    /// The longest time between a peer's input and its flush, which sets how much it batches.
    pub max_scheduling_delay: Duration,
    /// If set, each process detaches its shards and its core most of the time, and each of its threads stalls for up to this long.
    pub max_thread_delay: Option<Duration>,
    /// The number of workers, which run in parallel. With more than one, the peers share their directories.
    pub worker_count: usize,
    /// Whether two of three peers leave their multicasts to the primary.
    pub has_primary_multicast: bool,
    /// Whether the workload reads the receipts of its messages.
    pub reads_receipts: bool,
    /// Whether the workload has MQTT clients.
    pub has_devices: bool,
    /// The number of group names that the workload uses.
    pub group_count: usize,
    /// The mean time between two steps of the workload.
    pub workload_interval: Duration,
    /// The probability that a payload is near the size limit.
    pub large_payload_probability: f64,
    /// Whether the workload purges groups, and changes their `retention_ms` and `max_bytes`.
    pub changes_group_settings: bool,
    /// The thresholds that are lowered, on the thread that creates the simulation. `worker_count` must then be 1.
    pub lowered_thresholds: Vec<ThresholdKind>,
    /// The size of each process's spool.
    pub spool_bytes: usize,
    /// A spool loses one block in this many.
    pub spool_loss_interval: Option<u64>,
    /// The protocol version with which the cluster is created. Below the newest, `worker_count` must be 1.
    pub initial_version: ProtocolVersion,
    /// The kinds of fault to draw from.
    pub fault_kinds: Vec<FaultKind>,
    /// Whether an operator takes backups all the time.
    pub has_backups: bool,
    /// The number of faults to draw.
    pub fault_count: usize,
    /// Whether a destructive fault may overlap other faults. No safe recovery may exist then, so only safety is checked.
    pub overlaps_destructive_faults: bool,
}

impl RunConfiguration {
    /// A retention period that no run reaches.
    pub const LONG_RETENTION: Duration = Duration::from_secs(24 * 3600);

    /// Returns a fault-free configuration with default settings on one site, as the base of a scripted scenario.
    pub fn new(seed: u64, storage_peer_count: usize, relay_peer_count: usize) -> Self {
        Self {
            seed,
            settings: ClusterSettings { retention: Self::LONG_RETENTION, ..ClusterSettings::default() },
            topology: Topology { storage_peer_count, relay_peer_count, peers_per_host: 1, site_count: 1 },
            link_quality: LinkQuality::default(),
            uplink_bytes_per_second: 125_000_000,
            sync_latency: Duration::from_millis(1),
            storage_size_shift: 0,
            max_scheduling_delay: Duration::from_micros(50),
            max_thread_delay: None,
            link_model: LinkModel::default(),
            worker_count: 1,
            has_primary_multicast: seed % 5 == 1,
            reads_receipts: false,
            has_devices: false,
            group_count: 4,
            workload_interval: Duration::from_millis(100),
            large_payload_probability: 0.02,
            changes_group_settings: false,
            lowered_thresholds: Vec::new(),
            spool_bytes: 1 << 30,
            spool_loss_interval: None,
            initial_version: Release::CURRENT.protocols.max,
            fault_kinds: Vec::new(),
            has_backups: false,
            fault_count: 0,
            overlaps_destructive_faults: false,
        }
    }

    /// Makes every shard seal its messages once it has `seal_bytes` of them, with small blocks and short intervals.
    pub fn enable_sealing(&mut self, seal_bytes: u64) {
        self.settings.seal_bytes = Some(seal_bytes);
        self.lowered_thresholds.push(ThresholdKind::Segment);
    }

    /// Like [`Self::from_seed`], but always with MQTT clients. An even seed has a small cluster without faults, in which
    /// their promises with a time limit apply too.
    pub fn from_mqtt_seed(seed: u64) -> Self {
        let mut configuration = if seed.is_multiple_of(2) { Self::new(seed, 3, 0) } else { Self::from_seed(seed) };
        if seed.is_multiple_of(2) {
            let random = &mut Random::seed_from_u64(!seed);
            configuration.settings.initial_shard_count = 2;
            configuration.sync_latency = draw_duration(random, Duration::from_micros(100), Duration::from_millis(30));
            configuration.workload_interval = Duration::from_secs(5);
        }
        Self { has_devices: true, ..configuration }
    }

    /// Draws every parameter from `seed`. Each run omits some fault kinds, so that rare combinations get their turn.
    pub fn from_seed(seed: u64) -> Self {
        let random = &mut Random::seed_from_u64(!seed);
        let (replica_count, write_quorum) =
            choose_value(random, &[(5, 4), (5, 4), (5, 4), (5, 3), (3, 2), (3, 3), (2, 2), (1, 1)]);
        let retention = match random.random_bool(0.3) {
            true => Duration::from_secs(random.random_range(4..=10)),
            false => Self::LONG_RETENTION,
        };
        let initial_shard_count = choose_value(random, &[1, 1, 2, 4, 8]);
        let host_count = choose_value(random, &[2, 3, 3, 4, 5, 5, 6, 6, 7, 8]);
        let peers_per_host = if host_count <= 5 && random.random_bool(0.15) { 2 } else { 1 };
        // One lost copy is survivable only with a second replica and a controller majority without it.
        let tolerates_data_loss = replica_count >= 2 && host_count >= 3;
        let mut fault_kinds: Vec<FaultKind> = (FaultKind::PROBABILITIES.iter())
            .filter(|(kind, probability)| {
                random.random_bool(*probability)
                    && match kind {
                        FaultKind::Evacuation => true,
                        FaultKind::RetentionChange => retention < Self::LONG_RETENTION,
                        _ => tolerates_data_loss || !kind.is_destructive(),
                    }
            })
            .map(|(kind, _)| *kind)
            .collect();
        if fault_kinds.is_empty() {
            fault_kinds.push(FaultKind::Kill);
        }
        let mut configuration = Self {
            settings: ClusterSettings {
                replica_count,
                write_quorum,
                retention,
                initial_shard_count,
                // Small clusters split too.
                peers_per_shard: 2,
                // The limit sets the backlog that gets an extra replica: two messages, or a million by default.
                max_payload_bytes: if seed.is_multiple_of(4) {
                    1 << 31
                } else {
                    ClusterSettings::default().max_payload_bytes
                },
                ..ClusterSettings::default()
            },
            topology: Topology {
                storage_peer_count: host_count * peers_per_host,
                relay_peer_count: choose_value(random, &[0, 0, 1, 2, 4]),
                peers_per_host,
                site_count: choose_value(random, &[1, 1, 2, 3]),
            },
            link_quality: LinkQuality {
                loss_probability: choose_value(random, &[0.0, 0.0, 0.001, 0.02]),
                duplication_probability: choose_value(random, &[0.0, 0.0, 0.01]),
                reordering_probability: choose_value(random, &[0.0, 0.01, 0.1]),
                max_reordering_delay: Duration::from_millis(10),
            },
            uplink_bytes_per_second: choose_value(random, &[1_250_000, 12_500_000, 125_000_000]),
            sync_latency: draw_duration(random, Duration::from_micros(100), Duration::from_millis(20)),
            max_scheduling_delay: draw_duration(random, Duration::from_micros(10), Duration::from_millis(1)),
            group_count: random.random_range(1..=8),
            workload_interval: draw_duration(random, Duration::from_millis(50), Duration::from_millis(400)),
            large_payload_probability: choose_value(random, &[0.0, 0.02, 0.02, 0.5]),
            fault_kinds,
            fault_count: random.random_range(2..=12),
            overlaps_destructive_faults: random.random_bool(0.25),
            storage_size_shift: choose_value(random, &[0, 8, 11, 14]),
            changes_group_settings: random.random_bool(0.4),
            lowered_thresholds: ThresholdKind::ALL.into_iter().filter(|_| random.random_bool(0.3)).collect(),
            reads_receipts: seed % 3 == 2,
            max_thread_delay: matches!(seed % 11, 4..=6 | 8)
                .then(|| Duration::from_millis([1, 10, 100][(seed / 11 % 3) as usize])),
            has_devices: seed % 4 == 1,
            has_backups: seed % 13 < 4,
            spool_bytes: [0, 16 << 10, 1 << 30][(seed / 3 % 3) as usize],
            spool_loss_interval: (seed % 7 < 3).then_some(3),
            ..Self::new(seed, 0, 0)
        };
        // An old image is the one rolled-back disk, so it overlaps no other loss.
        if tolerates_data_loss && !configuration.overlaps_destructive_faults {
            let kinds = [FaultKind::OldImage, FaultKind::LostHistory].into_iter();
            configuration.fault_kinds.extend(kinds.filter(|_| random.random_bool(0.2)));
        }
        configuration.fault_kinds.extend((seed % 7 == 4).then_some(FaultKind::SlowHost));
        configuration.fault_kinds.extend((seed % 5 == 3).then_some(FaultKind::RollingUpgrade));
        match seed % 15 {
            3 => configuration.initial_version = 4,
            8 => configuration.initial_version = 5,
            _ => {}
        }
        configuration.fault_kinds.extend((seed % 7 == 4).then_some(FaultKind::LeaseExpiry));
        if matches!(seed % 11, 2 | 4 | 5) {
            configuration.fault_kinds.extend([FaultKind::HomeSiteChange; 2].into_iter().chain([FaultKind::SiteLoss]));
            configuration.topology.site_count = configuration.topology.site_count.max(seed as usize % 11 - 2);
        }
        // A destructive fault waits for every replica, for which a small disk may have no room.
        if !configuration.fault_kinds.iter().any(|kind| kind.is_destructive()) && random.random_bool(0.5) {
            configuration.fault_kinds.push(FaultKind::UnequalDisks);
        }
        if random.random_bool(0.4) {
            configuration.enable_sealing(choose_value(random, &[256, 2048, 16_384]));
            configuration.settings.segment_copy_count = choose_value(random, &[None, None, Some(1), Some(3), Some(6)]);
        }
        configuration
    }
}

pub(crate) fn choose_value<T: Copy>(random: &mut Random, values: &[T]) -> T {
    *values.choose(random).expect("values must not be empty")
}
