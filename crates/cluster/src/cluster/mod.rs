//! The role's interface to the composition. `input` dispatches messages to the mechanisms, and `flush` runs them.

mod flush;
mod input;

use crate::admission::Admission;
use crate::catch_up::CatchUp;
use crate::condition::{Condition, ConditionReporter};
use crate::follower::Follower;
use crate::leader::LeaderLocator;
use crate::obstacles::{Obstacle, Obstacles};
use crate::outbox::Outbox;
use crate::prober::Prober;
use crate::queries::Queries;
use crate::reachability::{ISOLATION_REASON, Reachability, iter_remote_controllers};
use crate::shard_relay::ShardRelay;
use crate::snapshot_server::SnapshotServer;
use crate::spreader::{Spreader, StandbyDeltas};
use crate::suspicions::Suspicions;
use crate::{ClusterOutput, ClusterStatistics, FatalError, QueryError};
use listcast_directory::control::{
    AdmissionRequest, ClusterStatus, HostNames, OperatorCommand, StateChunk, StateCursor, ToController,
};
use listcast_directory::{Context, Directory, DirectoryCache, DirectoryUpdate, NetworkConditions, ShardReport};
use listcast_wire::{DirectoryVersion, Endpoint, PeerId, RateBudget, Time};
use std::net::SocketAddr;

/// The number of ordinary peers that are remembered besides the controllers.
const REMEMBERED_PEER_COUNT: usize = 8;

/// What the cluster role needs to know about its process.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The local identity.
    pub peer_id: PeerId,
    /// How the process describes itself to the controllers.
    pub admission: AdmissionRequest,
    /// Addresses of other peers. The local address may be among them.
    pub seeds: Vec<SocketAddr>,
    /// The seed for jitter and for the choice of peers.
    pub random_seed: u64,
}

/// The cluster role of one process. After any input, call [`Self::take_directory_update`] before the other roles use
/// the directory; after a batch of inputs or at [`Self::poll_timeout`], call [`Self::flush`] and take the outputs.
pub struct Cluster {
    peer_id: PeerId,
    /// The local endpoint, once the directory has reached its incarnation.
    local: Option<Endpoint>,
    update: Option<DirectoryUpdate>,
    /// Whether an input has arrived since the last flush.
    is_dirty: bool,
    is_directory_offered: bool,
    /// Whether the directory is the stored one of an earlier run, and nothing newer has been asked for.
    is_directory_stale: bool,
    /// Whether this peer has searched for the controllers in the current ring round.
    is_searching: bool,
    deadline: Option<Time>,
    outbox: Outbox,
    network: NetworkConditions,
    obstacles: Obstacles,
    leader: LeaderLocator,
    admission: Admission,
    reporter: ConditionReporter,
    follower: Follower,
    catch_up: CatchUp,
    snapshot_server: SnapshotServer,
    spreader: Spreader,
    standby_deltas: StandbyDeltas,
    notification_budget: RateBudget,
    prober: Prober,
    reachability: Reachability,
    suspicions: Suspicions,
    /// Answers [`listcast_directory::control::FromController::CheckPort`].
    pub port_checker: Option<fn(std::net::SocketAddr) -> Option<bool>>,
    /// Whether this process is a controller with a leader, or a primary with a write quorum.
    pub has_quorum: bool,
    shard_relay: ShardRelay,
    status_queries: Queries<ClusterStatus>,
    host_name_queries: Queries<HostNames>,
    absent_peer_queries: Queries<listcast_directory::AbsentPeerPage>,
    state_queries: Queries<Option<StateChunk>>,
    operator_commands: Queries<()>,
}

impl Cluster {
    /// Creates the role. The first flush asks for admission.
    pub fn new(now: Time, options: ClusterOptions) -> Self {
        Self {
            peer_id: options.peer_id,
            local: None,
            update: None,
            is_dirty: true,
            is_directory_offered: false,
            is_directory_stale: false,
            is_searching: false,
            deadline: Some(now),
            outbox: Outbox::new(options.random_seed),
            network: NetworkConditions::UNMEASURED,
            obstacles: Obstacles::default(),
            leader: LeaderLocator::new(options.admission.address, options.seeds),
            follower: Follower::new(options.admission.expected_cluster_id),
            admission: Admission::new(now, options.admission),
            reporter: ConditionReporter::default(),
            catch_up: CatchUp::default(),
            snapshot_server: SnapshotServer::default(),
            spreader: Spreader::default(),
            standby_deltas: StandbyDeltas::default(),
            notification_budget: RateBudget::default(),
            prober: Prober::default(),
            reachability: Reachability::default(),
            suspicions: Suspicions::default(),
            port_checker: None,
            has_quorum: false,
            shard_relay: ShardRelay::default(),
            status_queries: Queries::new(),
            host_name_queries: Queries::new(),
            absent_peer_queries: Queries::new(),
            state_queries: Queries::new(),
            operator_commands: Queries::new(),
        }
    }

    /// Returns the inputs of the other roles, once the process is admitted and has a directory that contains it.
    #[inline]
    pub fn get_context(&self, now: Time) -> Option<Context<'_>> {
        Some(Context {
            now,
            local: self.local?,
            directory: self.follower.directory()?,
            local_id: self.peer_id,
            network: &self.network,
        })
    }

    /// Returns the directory, under the same condition as [`Self::get_context`].
    #[inline]
    pub fn get_directory(&self) -> Option<&Directory> {
        self.local.and(self.follower.directory())
    }

    /// Returns the directory, which before admission is the stored or downloaded one.
    pub fn get_latest_directory(&self) -> Option<&Directory> {
        self.follower.directory()
    }

    /// Returns the local endpoint, under the same condition as [`Self::get_context`].
    #[inline]
    pub fn local_endpoint(&self) -> Option<Endpoint> {
        self.local
    }

    /// How the process describes itself to the controllers.
    pub fn admission_request(&self) -> &AdmissionRequest {
        self.admission.request()
    }

    /// Returns what has changed in the directory since the last call. The first update is a reset.
    #[inline]
    pub fn take_directory_update(&mut self) -> Option<DirectoryUpdate> {
        self.update.take()
    }

    /// Returns whether the process is admitted, live in its own directory, not isolated and free of fatal errors.
    pub fn is_ready(&self) -> bool {
        let is_live =
            self.local.zip(self.follower.directory()).is_some_and(|(local, directory)| directory.is_live(local));
        is_live
            && !self.reachability.has_failed()
            && !self.reachability.is_address_unconfirmed()
            && self.get_fatal_error().is_none()
    }

    /// Returns whether the reachability check has failed. That precedes [`NetworkConditions::is_isolated`] by up to 11 s.
    pub fn is_cut_off(&self) -> bool {
        self.reachability.has_failed()
    }

    /// Says why [`Self::is_ready`] is false.
    pub fn get_not_ready_reason(&self) -> Option<String> {
        (!self.is_ready()).then(|| match (self.get_fatal_error(), self.admission.endpoint(), self.local) {
            (Some(error), ..) => error.to_string(),
            (None, None, _) => self.obstacles.extend_reason(self.admission.describe_progress(&self.leader)),
            (None, Some(_), None) => "admitted, and fetching the directory".into(),
            _ if self.reachability.has_failed() => self.obstacles.extend_reason(ISOLATION_REASON.into()),
            _ if self.reachability.is_address_unconfirmed() => "no peer has reached its advertised address yet".into(),
            (None, Some(_), Some(_)) => "marked down by the controllers".into(),
        })
    }

    /// Returns why the process must exit, if it must. The role is silent from then on.
    pub fn get_fatal_error(&self) -> Option<&FatalError> {
        self.admission.fatal_error()
    }

    /// Returns whether the directory has removed this process, so that only a new process can be admitted.
    pub fn needs_restart(&self) -> bool {
        self.admission.needs_restart()
    }

    /// Returns the addresses to use as seeds after a restart: the controllers and a few ring successors.
    pub fn get_remembered_addresses(&self) -> Vec<SocketAddr> {
        let Some((local, directory)) = self.local.zip(self.follower.directory()) else { return Vec::new() };
        let controllers = directory.controllers().iter().copied().filter(|&index| index != local.index);
        let successors = directory.iter_live_successors(local.index).map(|endpoint| endpoint.index);
        let others = successors.filter(|index| !directory.controllers().contains(index)).take(REMEMBERED_PEER_COUNT);
        controllers.chain(others).filter_map(|index| Some(directory.get_peer(index)?.address)).collect()
    }

    /// Returns the concatenated encodings of the deltas from `version` to the directory, if all are retained.
    pub fn encode_deltas_after(&self, version: DirectoryVersion) -> Option<Vec<u8>> {
        self.follower.history().encode_deltas_after(self.follower.directory()?, version)
    }

    /// Returns the version at which this peer was last decommissioned, once it is admitted again.
    pub fn get_decommission_version(&self) -> Option<DirectoryVersion> {
        self.admission.decommission_version
    }

    /// Returns whether the process may depend on its seeds to reach the controllers.
    pub fn needs_seeds(&self) -> bool {
        self.is_searching || self.reachability.is_in_doubt() || self.may_be_unreachable()
    }

    /// Returns whether the next flush reads [`Self::has_quorum`], because there is no other live controller to ask.
    pub fn needs_quorum_update(&self) -> bool {
        (self.local.zip(self.follower.directory()))
            .is_some_and(|(local, directory)| iter_remote_controllers(directory, local).next().is_none())
    }

    /// Returns whether the advertised address may be out of date. A cluster's only storage node stays ready if nobody answers.
    pub fn may_be_unreachable(&self) -> bool {
        let are_peers_silent = |directory: &Directory| {
            directory.peer_count() > 1 && (self.reachability.lacks_witness || directory.live_peer_count() == 1)
        };
        !self.is_ready() || self.follower.directory().is_some_and(are_peers_silent)
    }

    /// Replaces the seeds, for example after their names were resolved again.
    pub fn set_seeds(&mut self, seeds: Vec<SocketAddr>) {
        self.leader.set_seeds(seeds);
    }

    /// Sets how many of the first seeds an operator has given. The others are remembered addresses.
    pub fn set_given_seed_count(&mut self, count: usize) {
        self.leader.given_seed_count = count;
    }

    /// Shares directory versions and recent deltas with the other peers of this process.
    pub fn set_directory_cache(&mut self, cache: DirectoryCache) {
        self.follower.set_cache(cache);
    }

    /// Sets whether a simulator offers every directory version. Then no delta is multicast, and an offer is no reset.
    pub fn set_directory_offered(&mut self, is_offered: bool) {
        self.is_directory_offered = is_offered;
    }

    /// Sends a report of the local shard replicas to the leader at the next flush.
    pub fn submit_shard_report(&mut self, now: Time, report: ShardReport) {
        self.shard_relay.add_report(now, report);
        self.is_dirty = true;
    }

    /// Tells the controllers whether the shard storage is full, if that has changed.
    #[inline]
    pub fn set_storage_full(&mut self, is_storage_full: bool) {
        self.set_condition(Condition { is_storage_full, ..self.reporter.condition() });
    }

    /// Takes over the round trips and the queueing delay that the transport has measured.
    pub fn set_measurements(&mut self, measured: &NetworkConditions) {
        let NetworkConditions { is_isolated, is_alone, may_be_isolated, .. } = self.network;
        self.network = *measured;
        (self.network.is_isolated, self.network.is_alone) = (is_isolated, is_alone);
        self.network.may_be_isolated = may_be_isolated;
    }

    /// Delays the readiness of a newly admitted process until a peer has reached its advertised address, unless that is the
    /// `reached_address` of its handshakes.
    pub fn verify_address(&mut self, now: Time, reached_address: SocketAddr) {
        if reached_address != self.admission.request().address {
            self.reachability.start_address_check(now);
            self.is_dirty = true;
        }
    }

    /// Records why the process at `address` is of no use to this one, for the log and [`Self::get_not_ready_reason`].
    pub fn report_obstacle(&mut self, now: Time, address: SocketAddr, obstacle: Obstacle) {
        self.obstacles.record_obstacle(now, address, obstacle);
    }

    /// Asks the controllers to move every role away from this process.
    pub fn begin_drain(&mut self) {
        self.set_condition(Condition { is_draining: true, ..self.reporter.condition() });
    }

    /// Asks the controllers to mark this process down, so that nobody waits for it to time out.
    pub fn announce_exit(&mut self, now: Time) {
        self.is_dirty |= self.reporter.is_running();
        self.reporter.begin_exit(now);
    }

    /// Returns whether [`Self::announce_exit`] has been confirmed or has timed out.
    pub fn has_exited(&self) -> bool {
        self.reporter.has_exited()
    }

    /// Asks the leader for its view of the cluster. The result comes from [`Self::poll_status`] within 2 s.
    pub fn query_status(&mut self, now: Time, token: u64) {
        self.status_queries.start_query(now, token, ToController::QueryStatus { token });
        self.is_dirty = true;
    }

    /// Returns the result of a [`Self::query_status`] call, with its token.
    pub fn poll_status(&mut self) -> Option<(u64, Result<ClusterStatus, QueryError>)> {
        self.status_queries.poll_result()
    }

    /// Asks the leader for the host names of `peer_ids`. The result comes from [`Self::poll_host_names`] within 2 s.
    pub fn query_host_names(&mut self, now: Time, token: u64, peer_ids: Vec<PeerId>) {
        self.host_name_queries.start_query(now, token, ToController::QueryHostNames { token, peer_ids });
        self.is_dirty = true;
    }

    /// Returns the result of a [`Self::query_host_names`] call, with its token.
    pub fn poll_host_names(&mut self) -> Option<(u64, Result<HostNames, QueryError>)> {
        self.host_name_queries.poll_result()
    }

    /// Sets [`AdmissionRequest::lease`]. It must precede the first flush.
    pub fn set_lease(&mut self, lease: std::time::Duration) {
        self.admission.set_lease(lease);
    }

    /// Asks the leader for the absent peers after `after`. The result comes from [`Self::poll_absent_peers`] within 2 s.
    pub fn query_absent_peers(&mut self, now: Time, token: u64, after: Option<PeerId>) {
        self.absent_peer_queries.start_query(now, token, ToController::QueryAbsentPeers { token, after });
        self.is_dirty = true;
    }

    /// Returns the result of a [`Self::query_absent_peers`] call, with its token.
    pub fn poll_absent_peers(&mut self) -> Option<(u64, Result<listcast_directory::AbsentPeerPage, QueryError>)> {
        self.absent_peer_queries.poll_result()
    }

    /// Asks the leader for a chunk of its state. The result comes from [`Self::poll_state`] within 2 s.
    pub fn query_state(&mut self, now: Time, token: u64, cursor: Option<StateCursor>) {
        self.state_queries.start_query(now, token, ToController::ReadState { token, cursor });
        self.is_dirty = true;
    }

    /// Returns the result of a [`Self::query_state`] call, with its token.
    pub fn poll_state(&mut self) -> Option<(u64, Result<Option<StateChunk>, QueryError>)> {
        self.state_queries.poll_result()
    }

    /// Sends `command` to the controllers. The result comes from [`Self::poll_operator_result`] within 2 s.
    pub fn submit_command(&mut self, now: Time, token: u64, command: OperatorCommand) {
        self.operator_commands.start_query(now, token, ToController::Command { token, command });
        self.is_dirty = true;
    }

    /// Returns the result of a [`Self::submit_command`] call, with its token.
    pub fn poll_operator_result(&mut self) -> Option<(u64, Result<(), QueryError>)> {
        self.operator_commands.poll_result()
    }

    /// Returns the next thing to do.
    #[inline]
    pub fn poll_output(&mut self) -> Option<ClusterOutput> {
        self.outbox.outputs.pop_front()
    }

    /// Returns the next deadline, as of the last flush.
    #[inline]
    pub fn poll_timeout(&self) -> Option<Time> {
        self.deadline
    }

    /// The counters.
    pub fn statistics(&self) -> ClusterStatistics {
        self.outbox.statistics
    }

    fn set_condition(&mut self, condition: Condition) {
        if condition != self.reporter.condition() {
            self.reporter.set_condition(condition);
            self.is_dirty = true;
        }
    }
}
