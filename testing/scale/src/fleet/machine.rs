//! One peer's disks and links, and the process that runs on them.

use super::application::Application;
use super::network::{Link, get_address};
use super::{Environment, Usage};
use listcast_directory::ClusterSettings;
use listcast_peer::{Peer, PeerOptions, create_cluster};
use listcast_storage::{CrashOutcome, DiskImage, MemoryDisk, MemoryStorage};
use listcast_wire::Time;
use rand::{RngExt, SeedableRng};
use std::net::SocketAddr;

const CLUSTER_ID: [u8; 16] = *b"simulated fleet.";

pub fn derive_seed(fleet_seed: u64, peer: u32, run_count: u32) -> [u8; 32] {
    crate::Random::seed_from_u64(fleet_seed << 44 ^ u64::from(run_count) << 24 ^ u64::from(peer)).random()
}

/// The handle of one storage of a running process. One sync and one checkpoint run at a time.
pub struct Volume {
    pub disk: MemoryDisk,
    pub is_syncing: bool,
    pub is_checkpointing: bool,
}

pub struct Process {
    pub peer: Peer,
    pub application: Application,
    /// The shard storage and the controller storage.
    pub volumes: [Volume; 2],
    /// The time of the one valid timeout event.
    pub wake_time: Option<Time>,
    pub is_draining: bool,
    pub is_killed_at_acknowledgment: bool,
    pub is_forwarding: bool,
}

#[derive(Default)]
pub struct Machine {
    pub process: Option<Box<Process>>,
    pub run_count: u32,
    pub uplink: Link,
    pub downlink: Link,
    pub usage: Usage,
    /// A probe's processes share no directory, so that their memory and CPU time are those of a node.
    pub is_probe: bool,
    /// Whether its CPU time is measured.
    pub is_timed: bool,
    pub is_storage_disabled: bool,
    images: [DiskImage; 2],
    cluster_id: Option<[u8; 16]>,
    remembered_addresses: Vec<SocketAddr>,
}

impl Machine {
    pub fn create_cluster(&mut self, identity_seed: [u8; 32], peers_per_shard: u32) {
        let mut storage = MemoryStorage::new();
        create_cluster(
            &mut storage,
            identity_seed,
            CLUSTER_ID,
            ClusterSettings { peers_per_shard, ..ClusterSettings::default() },
        );
        self.images[1] = storage.get_disk().capture_image(CrashOutcome::KEEP_ALL);
    }

    pub fn start_process(&mut self, now: Time, environment: &Environment, number: u32, seeds: &[u32]) {
        self.run_count += 1;
        let fleet = &environment.options;
        let options = PeerOptions {
            identity_seed: derive_seed(fleet.seed, number, 0),
            secret: b"the secret of a simulated fleet".to_vec(),
            advertised_address: get_address(number),
            site: format!("site{}", fleet.get_site(number)),
            host: format!("host{}", fleet.get_host(number)),
            is_storage: !self.is_storage_disabled,
            seeds: seeds.iter().copied().map(get_address).chain(self.remembered_addresses.clone()).collect(),
            expected_cluster_id: self.cluster_id,
            random_seed: derive_seed(fleet.seed, number, self.run_count),
        };
        let storages = std::mem::take(&mut self.images).map(MemoryStorage::open);
        let create_volume = |disk| Volume { disk, is_syncing: false, is_checkpointing: false };
        let volumes = storages.each_ref().map(MemoryStorage::get_disk).map(create_volume);
        let [shard_storage, controller_storage] = storages.map(Box::new);
        let mut peer = Peer::new(now, options, shard_storage, controller_storage).expect("the disks are intact");
        if !self.is_probe {
            peer.set_directory_cache(environment.cache.clone());
        }
        peer.set_directory_offered(environment.offered_directory.is_some());
        self.process = Some(Box::new(Process {
            peer,
            application: Application::default(),
            volumes,
            wake_time: None,
            is_draining: false,
            is_killed_at_acknowledgment: false,
            is_forwarding: true,
        }));
    }

    /// Ends the process, and returns its application and the heap bytes that the peer owned.
    pub fn stop_process(&mut self) -> Option<(Application, usize)> {
        let Process { peer, application, volumes, .. } = *self.process.take()?;
        if let Some(cluster_id) = peer.get_cluster_id() {
            (self.cluster_id, self.remembered_addresses) = (Some(cluster_id), peer.get_remembered_addresses());
        }
        let heap_bytes = size_of::<Peer>() + crate::heap::measure_freed_bytes(peer);
        self.images = volumes.map(|volume| volume.disk.capture_image(CrashOutcome::default()));
        Some((application, heap_bytes))
    }
}
