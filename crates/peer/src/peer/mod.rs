//! The core's construction and its interface to the driver's socket and timer.

mod drain;
pub(crate) mod evacuation;
mod exports;
mod inspection;
mod member_queue;
mod prefetch;
mod receive;
mod report_queue;
mod reports;
mod route;
mod segments;
mod shard_outputs;
mod shedding;
mod succession;

use crate::PeerOptions;
use crate::application::roles::MemberRoles;
use crate::message::FORWARD_CHANNEL_TAG;
use crate::network::Network;
use crate::shards::Shards;
pub(crate) use drain::{DrainPhase, get_serving_context};
use inspection::Traces;
use listcast_cluster::{Cluster, ClusterOptions, FatalError};
use listcast_controller::{Controller, ControllerOptions};
use listcast_directory::control::AdmissionRequest;
use listcast_directory::{ClusterSettings, Directory, DirectoryCache, RecentDeltas};
use listcast_forward::{EnvelopeMerger, Forwarder};
use listcast_group::EventSink;
use listcast_shard::{Continuity, MulticastSource, ShardActivity, ShardHost};
use listcast_storage::{Storage, StorageError};
use listcast_transport::{ClusterSecret, Identity, Transmit, TransmitBatch, Transport};
use listcast_wire::{Incarnation, PeerId, Time};
use member_queue::MemberLocation;
pub(crate) use route::MAX_FLUSH_ROUNDS;
use std::net::SocketAddr;
use xxhash_rust::xxh3::xxh3_64;

/// Writes the state of a new cluster, whose only controller is the peer of `identity_seed`. The driver must make it
/// durable before that peer starts.
pub fn create_cluster(
    controller_storage: &mut dyn Storage,
    identity_seed: [u8; 32],
    cluster_id: [u8; 16],
    settings: ClusterSettings,
) {
    let founder = Identity::from_seed(identity_seed).peer_id();
    listcast_controller::create_cluster(controller_storage, founder, cluster_id, settings);
}

/// The part of a [`crate::Peer`] that faces the other peers: the transport, and every role but the member and the edge.
pub struct PeerCore {
    network: Network,
    pub(crate) cluster: Cluster,
    forwarder: Forwarder,
    report_merger: EnvelopeMerger,
    report_queue: report_queue::ReportQueue,
    pub(crate) member: MemberLocation,
    shards: Shards,
    /// Present on a peer that has a store for sealed segments.
    holder: Option<Box<listcast_holder::Holder>>,
    controller: Controller,
    unflushed: UnflushedRoles,
    pub(crate) has_status_input: bool,
    /// The timeouts as of each role's last flush. Most wake-ups then need not touch the memory of these roles.
    shard_timeout: Option<Time>,
    holder_timeout: Option<Time>,
    controller_timeout: Option<Time>,
    /// Before this time, only an input makes the shards flush.
    shards_idle_until: Time,
    /// The transport's key agreements as of the shards' last flush.
    key_agreement_count: u64,
    /// Whether only a message can give the holder work.
    is_holder_idle: bool,
    /// Set if the last flush stopped at its round limit.
    resume_time: Option<Time>,
    evacuation: evacuation::Evacuation,
    pub(crate) drain_phase: DrainPhase,
    succession: succession::Succession,
    pub(crate) traces: Traces,
    /// Present once a backup has been taken through this peer.
    exports: Option<Box<exports::Exports>>,
    input_backlog: shedding::InputBacklog,
    malformed_frame_count: u64,
}

/// The roles that have had an input since they were last flushed.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct UnflushedRoles {
    member: bool,
    shards: bool,
    holder: bool,
    controller: bool,
}

impl PeerCore {
    pub(crate) fn new(
        now: Time,
        options: PeerOptions,
        shard_storage: Box<dyn Storage>,
        controller_storage: Box<dyn Storage>,
    ) -> Result<Self, StorageError> {
        let PeerOptions { advertised_address: address, site, host, is_storage, seeds, expected_cluster_id, .. } =
            options;
        let identity = Identity::from_seed(options.identity_seed);
        let secret = ClusterSecret::from_bytes(&options.secret);
        let successor_id = secret.get_successor_id();
        let mut transport = Transport::new(identity, secret, options.random_seed);
        transport.set_protocols(options.release.protocols);
        if let Some(cluster_id) = expected_cluster_id {
            transport.set_cluster_ids(cluster_id, successor_id);
        }
        let (peer_id, exchange_key) = (transport.peer_id(), transport.exchange_key());
        // The roles' generators are not secure, so they are seeded from the public key and not from the secret seed.
        let [cluster_seed, controller_seed, forwarder_seed, member_seed] =
            std::array::from_fn(|index| xxh3_64(&exchange_key[index * 8..][..8]));
        let controller_options = ControllerOptions {
            peer_id,
            exchange_key,
            address,
            seeds: seeds.clone(),
            expected_cluster_id,
            successor_id,
            random_seed: controller_seed,
        };
        let admission = AdmissionRequest {
            nonce: xxh3_64(&exchange_key),
            address,
            site,
            host,
            is_storage,
            expected_cluster_id,
            replaced_incarnation: None,
            has_directory: false,
            position: None,
            release: options.release,
            inherited_removals: None,
            inherited_directory: None,
            lease: None,
        };
        let controller = Controller::open(now, controller_options, controller_storage)?;
        let mut cluster = Cluster::new(now, ClusterOptions { peer_id, admission, seeds, random_seed: cluster_seed });
        cluster.inherit_removals(controller.list_predecessor_removals());
        controller.get_predecessor_directory().into_iter().for_each(|directory| cluster.inherit_directory(directory));
        Ok(Self {
            network: Network::new(transport, address),
            cluster,
            forwarder: Forwarder::new(FORWARD_CHANNEL_TAG, forwarder_seed),
            report_merger: EnvelopeMerger::default(),
            report_queue: report_queue::ReportQueue::default(),
            member: MemberLocation::Attached(MemberRoles::new(member_seed)),
            shards: Shards::new(ShardHost::open(shard_storage)?),
            holder: None,
            controller,
            unflushed: UnflushedRoles { member: true, shards: true, holder: true, controller: true },
            has_status_input: true,
            shard_timeout: None,
            holder_timeout: None,
            controller_timeout: None,
            shards_idle_until: Time::default(),
            key_agreement_count: 0,
            is_holder_idle: false,
            resume_time: None,
            evacuation: evacuation::Evacuation::default(),
            drain_phase: DrainPhase::Serving,
            succession: succession::Succession::new(successor_id),
            traces: Traces::default(),
            exports: None,
            input_backlog: shedding::InputBacklog::default(),
            malformed_frame_count: 0,
        })
    }

    /// The peer's permanent name.
    pub fn peer_id(&self) -> PeerId {
        self.network.transport.peer_id()
    }

    /// Returns whether the peer is admitted, has the directory and is not marked down.
    pub fn is_ready(&self) -> bool {
        self.cluster.is_ready()
    }

    /// Returns whether other peers' sends have recently waited for this peer.
    pub fn get_shard_activity(&self, now: Time) -> ShardActivity {
        self.shards.get_activity(now)
    }

    /// Returns why the process must exit, if it must.
    pub fn get_fatal_error(&self) -> Option<&FatalError> {
        self.cluster.get_fatal_error()
    }

    /// Returns whether the directory has removed this process, after a long pause or partition, or the secret has
    /// moved it to another cluster. The driver then drops the peer, reopens both storages and creates a new peer with a new `random_seed`, as after a restart.
    pub fn needs_restart(&self) -> bool {
        self.cluster.needs_restart() || self.controller.has_forked() || self.succession.needs_restart
    }

    /// Sets the function that tells whether an address of this machine has a socket, or `None` for another machine's.
    pub fn set_port_checker(&mut self, check_port: fn(SocketAddr) -> Option<bool>) {
        self.cluster.port_checker = Some(check_port);
    }

    /// Tells the roles what is known of rollbacks of their storage. Must precede the first input.
    pub fn set_continuity(&mut self, continuity: Continuity) {
        self.controller.may_be_early_image = continuity.first_incarnation != Some(0);
        self.shards.update_host(|host| host.set_continuity(continuity));
    }

    /// Returns the incarnation of this process, once it is admitted.
    pub fn get_incarnation(&self) -> Option<Incarnation> {
        self.cluster.local_endpoint().map(|endpoint| endpoint.incarnation)
    }

    /// Sets the time for which this peer may be down before it is decommissioned. It must precede the first flush.
    pub fn set_lease(&mut self, lease: std::time::Duration) {
        self.cluster.set_lease(lease);
    }

    /// Selects who multicasts the messages of the shards that this peer leads.
    pub fn set_multicast_source(&mut self, source: MulticastSource) {
        self.shards.update_host(move |host| host.set_multicast_source(source));
    }

    /// Returns whether the driver should resolve the seeds' names again and call [`Self::set_seeds`].
    pub fn needs_seeds(&self) -> bool {
        self.cluster.needs_seeds()
    }

    /// Returns whether the driver should replace an advertised address that is no longer valid.
    pub fn may_be_unreachable(&self) -> bool {
        self.cluster.may_be_unreachable()
    }

    /// Replaces the addresses at which the peer looks for its cluster.
    pub fn set_seeds(&mut self, seeds: Vec<SocketAddr>) {
        self.controller.set_seeds(seeds.clone());
        self.cluster.set_seeds(seeds);
    }

    /// Sets how many of the first seeds an operator has given. The others are remembered addresses.
    pub fn set_given_seed_count(&mut self, count: usize) {
        self.cluster.set_given_seed_count(count);
    }

    /// Shares directory versions and recent deltas with the other peers of this process that use `cache`.
    pub fn set_directory_cache(&mut self, cache: DirectoryCache) {
        self.cluster.set_directory_cache(cache);
    }

    /// Starts from the `directory` that an earlier run has stored. Only its descendants are followed from then on,
    /// unless it is a predecessor's, which is only passed on to the leader.
    /// Returns false if the controller knows this disk to be of another history. The driver must then delete `directory`.
    #[must_use]
    pub fn restore_directory(&mut self, now: Time, directory: &Directory, recent_deltas: &RecentDeltas) -> bool {
        if self.succession.is_predecessor(directory.final_id()) {
            self.cluster.inherit_directory(directory);
            return true;
        }
        if self.controller.is_log_superseded() {
            return false;
        }
        self.cluster.restore_directory(now, directory, recent_deltas);
        if !self.controller.is_controller() && !self.shards.read_host(|host| host.has_replicas()) {
            self.cluster.pace_admission();
        }
        if let Some(directory) = self.cluster.get_latest_directory() {
            self.network.transport.set_cluster_ids(directory.cluster_id(), directory.get_handshake_id());
        }
        true
    }

    /// Lets only a directory that contains `position` admit this process, also if the stored directory is lost or older.
    /// Returns false under the same condition as [`Self::restore_directory`], which it must follow.
    pub fn restore_position(&mut self, position: listcast_directory::DirectoryPosition) -> bool {
        if self.succession.is_predecessor(Some(position.final_id)) {
            return true;
        }
        let is_valid = !self.controller.is_log_superseded();
        if is_valid {
            self.cluster.restore_position(position);
        }
        is_valid
    }

    /// Returns the concatenated encodings of the deltas from `version` to the directory, if all are retained.
    pub fn encode_deltas_after(&self, version: listcast_wire::DirectoryVersion) -> Option<Vec<u8>> {
        self.cluster.encode_deltas_after(version)
    }

    /// Returns the encoded size of all deltas that this process has applied.
    pub fn count_applied_delta_bytes(&self) -> u64 {
        self.cluster.statistics().delta_bytes_applied
    }

    /// Adopts the directory of another peer of this process if it is newer, which saves a snapshot download.
    pub fn offer_directory(&mut self, now: Time, directory: &Directory) {
        if self.succession.is_predecessor(directory.final_id()) {
            return;
        }
        self.cluster.offer_directory(now, directory, &RecentDeltas::default());
        self.publish_directory_update(now);
    }

    /// For a simulator that starts a fleet in which no peer fails, and calls [`Self::offer_directory`] before every
    /// input: no delta is multicast, and the roles are not told what an offer has changed. See `journal/fleet-start.md`.
    pub fn set_directory_offered(&mut self, is_offered: bool) {
        self.cluster.set_directory_offered(is_offered);
    }

    /// Processes one datagram, which is decrypted in place. A message that is in order goes to `sink` at once.
    ///
    /// Returns whether [`Self::flush`] must follow. If not, the peer has no new output and no new timeout, which is the
    /// case after most deliveries. See `journal/cold-node.md`.
    pub fn handle_datagram(
        &mut self,
        now: Time,
        from: SocketAddr,
        datagram: &mut [u8],
        sink: &mut dyn EventSink,
    ) -> bool {
        #[cfg(debug_assertions)]
        let previous_timeout = self.poll_timeout();
        let mut needs_flush = true;
        if let Some(received) =
            self.network.transport.handle_datagram(now, self.cluster.get_directory(), from, datagram)
        {
            needs_flush = received.needs_poll;
            if received.frames.len() >= prefetch::MIN_FRAME_COUNT {
                self.prefetch_groups(now, &received.frames);
            }
            for frame in &received.frames {
                needs_flush |= self.dispatch_frame(now, received.source, frame, sink);
            }
        }
        if needs_flush {
            self.dispatch_inputs(now, sink);
        } else {
            self.publish_conditions();
        }
        #[cfg(debug_assertions)]
        assert!(
            needs_flush || self.poll_timeout() == previous_timeout,
            "the timeout changed, but needs_flush is false"
        );
        needs_flush
    }

    /// Replaces the content of `buffer` with the next datagrams for one address.
    pub fn poll_transmit(&mut self, now: Time, buffer: &mut Vec<u8>) -> Option<Transmit> {
        buffer.clear();
        self.network.transport.poll_transmit(now, self.cluster.get_directory(), buffer)
    }

    /// Like [`Self::poll_transmit`], but adds the datagrams to `batch`, which encrypts them. Returns false if there are none.
    pub fn append_transmit(&mut self, now: Time, batch: &mut TransmitBatch) -> bool {
        self.network.transport.append_transmit(now, self.cluster.get_directory(), batch)
    }

    /// Returns when [`Self::flush`] must run next. Call it after [`Self::poll_transmit`], which starts timers.
    pub fn poll_timeout(&self) -> Option<Time> {
        let is_admitted = self.cluster.local_endpoint().is_some();
        let deadlines = [
            self.resume_time,
            self.network.transport.poll_timeout(),
            self.cluster.poll_timeout(),
            self.controller_timeout,
            self.forwarder.poll_timeout(),
            self.forwarder.get_branch_deadline().filter(|_| is_admitted),
            self.report_merger.poll_timeout(),
            self.member.poll_timeout().filter(|_| is_admitted),
            self.shard_timeout.filter(|_| is_admitted),
            self.holder_timeout.filter(|_| is_admitted),
            self.drain_phase.poll_timeout(),
            self.exports.as_ref().and_then(|exports| exports.poll_timeout()).filter(|_| is_admitted),
        ];
        deadlines.into_iter().flatten().min()
    }
}
