//! Dispatches messages and events to the mechanisms.

use super::Cluster;
use crate::ClusterMessage;
use crate::admission::MIN_OVERLOAD_PEER_COUNT;
use crate::admission_pacer::AdmissionPacer;
use crate::ancestors::Ancestors;
use crate::condition::Condition;
use crate::outbox::{create_address_recipient, find_recipient};
use crate::spreader::get_spread_interval;
use listcast_directory::control::{FromController, Recipient, Refusal, Sender, ToController};
use listcast_directory::{Context, Delta, Directory, DirectoryUpdate, HostId, RecentDeltas};
use listcast_wire::{DirectoryVersion, Endpoint, PeerIndex, Time};
use rand::RngExt;
use std::net::SocketAddr;
use std::time::Duration;

/// How long a batch of deltas may take to arrive after it was spread, or after a later batch has arrived.
const MULTICAST_DELAY: Duration = Duration::from_millis(100);
const NOTIFICATION_INTERVAL: Duration = Duration::from_millis(2);

impl Cluster {
    /// Handles a message from the cluster role of another peer.
    pub fn handle_peer_message(&mut self, now: Time, from: Sender, message: ClusterMessage) {
        self.is_dirty = true;
        let source = Recipient::from(from);
        match message {
            ClusterMessage::Ping { timestamp, version, is_reliable } => {
                let (is_listed, is_isolated) = (from.endpoint.is_some(), self.reachability.has_failed());
                let pong = ClusterMessage::Pong {
                    timestamp,
                    version: self.follower.version(),
                    is_reliable,
                    is_listed,
                    is_isolated,
                    has_quorum: self.has_quorum,
                };
                self.outbox.send_to_peer(source, pong);
                self.expect_spread_version(now, version, Some(source));
            }
            ClusterMessage::Pong { timestamp, version, is_listed, is_isolated, has_quorum, .. } => {
                if is_isolated && self.local.is_some() {
                    self.reachability.start_check(now);
                }
                self.handle_pong(now, from, now - Time(timestamp), is_listed, has_quorum || self.has_quorum);
                self.expect_spread_version(now, version, Some(source));
            }
            ClusterMessage::RequestDirectory { cluster_id, version, is_repeated, needed_version } => {
                if self.follower.cluster_id() == Some(cluster_id) {
                    let answer = self.snapshot_server.answer_request(
                        now,
                        &self.follower,
                        (from.address, version, is_repeated),
                        needed_version,
                        &mut self.outbox.random,
                    );
                    self.send_directory_answer(source, answer);
                    if let Some(version) = needed_version.filter(|&version| version > self.follower.version()) {
                        self.catch_up.forward_request(version);
                        self.start_asking_ancestors(now);
                    }
                }
            }
            ClusterMessage::RequestChunk { version, chunk_index } => {
                let answer = self.snapshot_server.get_chunk(now, from.address, version, chunk_index);
                self.send_directory_answer(source, answer);
            }
            ClusterMessage::Deltas { deltas, latest_version } => {
                let previous_version = self.follower.version();
                deltas
                    .into_iter()
                    .for_each(|delta| self.follower.handle_delta(now, delta, &mut self.outbox.statistics));
                let has_advanced = self.follower.version() > previous_version;
                self.catch_up.handle_deltas(now, &self.follower, source, latest_version, has_advanced);
            }
            ClusterMessage::Referral { sources } => {
                // After a download, few deltas are missing. The named sources have them sooner than a chain of polls brings them.
                let prefers_ancestors = self.is_directory_stale || self.catch_up.has_used_prompt_attempts();
                let needs_source = self.catch_up.handle_referral(now, &self.follower, from.address, sources);
                if needs_source && prefers_ancestors && self.admission.endpoint().is_some() {
                    self.start_asking_ancestors(now);
                }
            }
            ClusterMessage::QueryAdmission => {
                let is_admitted = self.admission.endpoint().is_some();
                self.outbox.send_to_peer(source, ClusterMessage::AdmissionStatus { is_admitted });
            }
            ClusterMessage::AdmissionStatus { is_admitted } => {
                self.admission.pacer.iter_mut().for_each(|pacer| pacer.record_answer(is_admitted));
            }
            ClusterMessage::Chunk { version, chunk_index, bytes } => {
                let chunk = (version, chunk_index, &bytes[..]);
                self.catch_up.handle_chunk(now, &mut self.follower, source, chunk, &mut self.outbox);
            }
        }
        self.process_directory_change(now);
    }

    /// Handles a message from the controller role of any peer, the local one included.
    pub fn handle_controller_message(&mut self, now: Time, from: Sender, message: FromController) {
        self.is_dirty = true;
        if !matches!(
            message,
            FromController::Redirect { .. } | FromController::Refused(_, Refusal::WrongCluster | Refusal::Diverged)
        ) {
            self.leader.handle_answer(now, from, self.follower.directory());
            self.admission.pacer.iter_mut().for_each(AdmissionPacer::handle_leader_message);
        }
        let source = Recipient::from(from);
        match message {
            FromController::Redirect { leader, controllers, peer_count } => {
                let is_informed = from.peer_id != self.peer_id || !controllers.is_empty();
                self.admission.handle_redirect(is_informed, leader.is_some(), peer_count);
                self.leader.handle_redirect(now, (from.address, peer_count), leader, controllers);
                if from.peer_id != self.peer_id {
                    self.leader.responder = Some(from.address);
                }
            }
            FromController::Admitted { endpoint, .. } if self.is_own_controller_forked(from, endpoint) => {}
            FromController::Admitted {
                nonce, cluster_id, endpoint, snapshot_sources, decommission_version, ..
            } => {
                if nonce == self.admission.request().nonce && self.admission.handle_admitted(cluster_id, endpoint) {
                    self.admission.decommission_version = decommission_version;
                    self.follower.set_cluster_id(cluster_id);
                    self.catch_up.require_version(now, endpoint.incarnation, snapshot_sources);
                    self.process_directory_change(now);
                }
            }
            FromController::SendRemovals { nonce } => self.admission.handle_removals_request(now, nonce),
            FromController::FetchDirectory { cluster_id, snapshot_sources } => {
                let has_directory = self.follower.directory().is_some();
                if (!has_directory || self.is_directory_stale) && self.admission.begin_directory_fetch(cluster_id) {
                    self.follower.set_cluster_id(cluster_id);
                    self.is_directory_stale = false;
                    match self.follower.directory() {
                        Some(_) => self.catch_up.refresh_stored_directory(now, snapshot_sources),
                        None => self.catch_up.require_version(now, 1, snapshot_sources),
                    }
                }
            }
            FromController::AdmissionConflict { peer_id, .. } | FromController::Refused(peer_id, _)
                if peer_id != self.peer_id => {}
            FromController::AdmissionConflict { current_incarnation, .. } => {
                self.admission.handle_conflict(now, current_incarnation);
            }
            FromController::Refused(_, refusal) => self.handle_refusal(now, source, refusal),
            FromController::Ping => {
                // A forced recovery waits for a storage peer that answers before its admission.
                let is_starting = self.admission.endpoint().is_none() && self.admission.request().is_storage;
                if is_starting || (self.admission.endpoint().is_some() && self.reporter.is_running()) {
                    self.outbox.send_to_controller(source, self.reporter.condition().into());
                }
                if is_starting {
                    self.admission.repeat_request(now);
                }
            }
            FromController::Probe { probe_id, target } => {
                if self.local.is_some() {
                    self.request_version(now, target.incarnation, Some(source));
                    self.prober.start_witness_probe(now, target, probe_id, source);
                }
            }
            FromController::CheckPort { target } => {
                let record = self.get_directory().and_then(|directory| directory.get_peer(target.index));
                let record = record.filter(|record| record.incarnation == target.incarnation);
                if let Some(is_open) =
                    record.zip(self.port_checker).and_then(|(record, check_port)| check_port(record.address))
                {
                    self.outbox.send_to_controller(source, ToController::PortStatus { target, is_open });
                }
            }
            FromController::AliveConfirmed { is_draining, is_storage_full, directory_version } => {
                self.reporter.handle_alive_confirmed(Condition { is_draining, is_storage_full }, directory_version);
                self.request_version(now, directory_version, Some(source));
            }
            FromController::ExitConfirmed => self.reporter.handle_exit_confirmed(),
            FromController::CommandResult { token, command, result } => {
                let result = result.map_err(crate::QueryError::Refused);
                self.operator_commands.handle_answer(&ToController::Command { token, command }, result);
            }
            FromController::Shards(directive) => {
                let version = self.shard_relay.add_directive(directive);
                self.request_version(now, version, Some(source));
            }
            FromController::AbsentPeers { token, peers } => self.absent_peer_queries.complete_query(token, peers),
            FromController::State { token, chunk } => self.state_queries.complete_query(token, chunk),
            FromController::HostNames { token, names } => self.host_name_queries.complete_query(token, names),
            FromController::Status { token, status } => {
                self.status_queries.handle_answer(&ToController::QueryStatus { token }, Ok(*status));
            }
        }
    }

    /// Handles a batch that the leader has multicast.
    pub fn handle_spread_deltas(&mut self, now: Time, deltas: Vec<Delta>) {
        self.standby_deltas.handle_batch(&deltas);
        self.prober.is_heard = true;
        let last_version = deltas.last().map_or(0, |delta| delta.version);
        if let Some(directory) = self.follower.directory() {
            directory.prefetch_deltas(&deltas);
        }
        deltas.into_iter().for_each(|delta| self.follower.handle_delta(now, delta, &mut self.outbox.statistics));
        if last_version > self.follower.version() {
            self.expect_spread_version(now, last_version, None);
            self.is_dirty = true;
        }
        self.process_directory_change(now);
    }

    /// Handles a delta that the local controller has committed. The leader spreads it.
    pub fn handle_committed_delta(&mut self, now: Time, delta: Delta, is_leader: bool) {
        self.snapshot_server.is_leader = is_leader;
        if !self.is_directory_offered {
            if is_leader {
                let deltas = self.standby_deltas.take_deltas().into_iter().chain([delta.clone()]);
                deltas.for_each(|delta| self.spreader.add_delta(delta));
                self.is_dirty = true;
            } else {
                self.standby_deltas.add_delta(delta.clone());
            }
        }
        self.follower.handle_delta(now, delta, &mut self.outbox.statistics);
        self.process_directory_change(now);
    }

    /// Starts from the `directory` that an earlier run has stored. Only its descendants are followed from then on.
    pub fn restore_directory(&mut self, now: Time, directory: &Directory, recent_deltas: &RecentDeltas) {
        self.offer_directory(now, directory, recent_deltas);
        self.is_directory_stale = self.follower.directory().is_some();
        self.follower.directory().into_iter().for_each(|directory| self.leader.handle_stored_directory(directory));
    }

    /// Lets the controllers and the replicas of a large stored directory be admitted first, and this process in its turn.
    pub fn pace_admission(&mut self) {
        let create_pacer = |directory| AdmissionPacer::new(directory, &self.peer_id, self.admission.request().address);
        self.admission.pacer = self.follower.directory().and_then(create_pacer);
    }

    /// Records the `position` that an earlier run has reached, if the restored directory is absent or ends before it.
    pub fn restore_position(&mut self, position: listcast_directory::DirectoryPosition) {
        self.admission.lost_position = Some(position).filter(|position| position.version > self.follower.version());
    }

    /// Makes the leader repeat the `removals` of a predecessor before it admits this process.
    pub fn inherit_removals(&mut self, removals: impl IntoIterator<Item = listcast_directory::Removal>) {
        self.admission.inherit_removals(removals);
    }

    /// Makes the leader take what it lacks of a predecessor's `directory` before it admits this process.
    pub fn inherit_directory(&mut self, directory: &Directory) {
        self.admission.inherit_directory(directory);
    }

    /// Adopts a committed directory that this process has from elsewhere, if it is newer. This costs no copy.
    pub fn offer_directory(&mut self, now: Time, directory: &Directory, recent_deltas: &RecentDeltas) {
        self.follower.share_directory(directory);
        // A controller keeps more deltas than the stored directory may.
        if self.is_directory_stale && self.follower.directory() == Some(directory) {
            self.follower.replace_history(now, recent_deltas);
        }
        self.is_directory_stale &= directory.version() < self.follower.version();
        if self.follower.is_newer_snapshot(directory) {
            let was_admitted = self.local.is_some();
            self.follower.install_snapshot(now, directory.clone(), recent_deltas, &mut self.outbox.statistics);
            self.process_directory_change(now);
            if let Some(update) = self.update.as_mut().filter(|_| was_admitted && self.is_directory_offered) {
                update.is_reset = false;
            }
        }
    }

    /// Sets whether the local controller is the leader.
    pub fn set_local_leader(&mut self, now: Time, is_leader: bool) {
        self.is_dirty |= self.leader.set_local_leader(now, is_leader);
    }

    /// Fetches directory `version` at once from `endpoint`, which has that version, or else from any peer.
    pub fn request_version_from_endpoint(&mut self, now: Time, endpoint: Option<Endpoint>, version: DirectoryVersion) {
        let source = self.follower.directory().and_then(|directory| find_recipient(directory, endpoint?));
        self.request_version(now, version, source);
    }

    /// Fetches directory `version` at once from the peer at `address`, which the local directory may not contain.
    pub fn request_version_from_address(&mut self, now: Time, address: SocketAddr, version: DirectoryVersion) {
        // A peer that addresses this process by its endpoint has the version that admitted it.
        let version = version.max(self.admission.endpoint().map_or(0, |endpoint| endpoint.incarnation));
        self.request_version(now, version, Some(create_address_recipient(address)));
    }

    /// Reports `endpoint`, which does not answer, and checks whether that is because this process is cut off.
    /// `answer_delay` is how much slower than its site `endpoint` has been.
    pub fn suspect_peer(&mut self, now: Time, endpoint: Endpoint, answer_delay: Duration) {
        if self.get_directory().is_some_and(|directory| directory.is_live(endpoint)) {
            self.is_dirty = true;
            self.suspicions.add_evidence(now, endpoint, answer_delay);
            self.reachability.start_check(now);
        }
    }

    /// Records that another process has answered a call of this one.
    pub fn record_reply(&mut self, now: Time) {
        self.prober.is_heard = true;
        self.reachability.handle_reply(now);
    }

    /// Tells `endpoint`, which is marked down and so gets no deltas, that there is a newer directory.
    pub fn notify_down_peer(&mut self, now: Time, endpoint: Endpoint) {
        if let Some(directory) = self.follower.directory()
            && let Some(recipient) = find_recipient(directory, endpoint)
            && self.notification_budget.try_charge_cost(now, NOTIFICATION_INTERVAL, NOTIFICATION_INTERVAL * 100)
        {
            self.outbox.send_ping(now, recipient, directory, false);
            self.is_dirty = true;
        }
    }

    fn handle_pong(&mut self, now: Time, from: Sender, round_trip: Duration, is_listed: bool, has_quorum: bool) {
        let Some((local, directory)) = self.local.zip(self.follower.directory()) else { return };
        // A peer that has this one marked down answers by address, so only its key identifies the process.
        let endpoint = from.endpoint.or_else(|| {
            let index = directory.find_index(&from.peer_id)?;
            let record = directory.get_peer(index).filter(|record| record.exchange_key == from.exchange_key)?;
            Some(record.get_endpoint(index))
        });
        if let Some(endpoint) = endpoint {
            let context = Context { now, directory, local, local_id: self.peer_id, network: &self.network };
            let is_anchor = self.prober.handle_pong(&context, endpoint, round_trip, &mut self.outbox);
            self.suspicions.clear_suspicion(endpoint);
            if is_listed {
                self.reachability.handle_pong(now, directory, endpoint, has_quorum);
            }
            if is_anchor && !(is_listed && has_quorum) {
                self.reachability.start_check(now);
            }
        }
    }

    /// Returns whether the local controller has admitted this process as `endpoint` in another history than the directory's.
    /// That of an image of the founder leads alone until it has seen the cluster's directory.
    fn is_own_controller_forked(&self, from: Sender, endpoint: Endpoint) -> bool {
        let directory = self.follower.directory().filter(|directory| directory.version() >= endpoint.incarnation);
        let lacks_process = |directory: &Directory| {
            directory.get_peer(endpoint.index).is_none_or(|record| record.exchange_key != from.exchange_key)
        };
        from.peer_id == self.peer_id && directory.is_some_and(lacks_process)
    }

    fn handle_refusal(&mut self, now: Time, source: Recipient, refusal: Refusal) {
        self.admission.handle_refusal(refusal);
        if matches!(refusal, Refusal::WrongCluster | Refusal::Diverged) {
            self.report_obstacle(now, source.address, crate::Obstacle::Refused(refusal));
        }
        if self.local.is_some()
            && matches!(refusal, Refusal::NotAdmitted | Refusal::DecommissionedAt(_) | Refusal::Superseded)
        {
            self.catch_up.request_refresh(now, Some(source));
        }
    }

    /// Has no effect in a small cluster, whose leader can serve every peer.
    fn start_asking_ancestors(&mut self, now: Time) {
        let request = self.admission.request();
        let directory =
            self.follower.directory().filter(|directory| directory.index_limit() >= MIN_OVERLOAD_PEER_COUNT);
        let leader = self.leader.get_leader(now).filter(|leader| leader.address != request.address);
        let Some((directory, leader)) = directory.zip(leader) else { return };
        self.catch_up.start_asking_ancestors(now, || {
            let index = directory.find_index(&self.peer_id).unwrap_or(PeerIndex(directory.index_limit()));
            let host = directory.get_peer(index).map_or_else(|| HostId::from_name(&request.host), |record| record.host);
            Ancestors::new(directory, (index, host), leader.address)
        });
    }

    fn send_directory_answer(&mut self, to: Recipient, answer: Option<ClusterMessage>) {
        let Some(answer) = answer else { return };
        self.outbox.statistics.snapshot_chunks_served += u64::from(matches!(answer, ClusterMessage::Chunk { .. }));
        self.outbox.send_to_peer(to, answer);
    }

    fn request_version(&mut self, now: Time, version: DirectoryVersion, source: Option<Recipient>) {
        if version > self.follower.version() && self.follower.directory().is_some() {
            self.catch_up.request_version(now, version, source);
            self.is_dirty = true;
        }
    }

    /// Handles a neighbor or a batch that is ahead, which is normal until the batches on their way have arrived.
    fn expect_spread_version(&mut self, now: Time, version: DirectoryVersion, source: Option<Recipient>) {
        let Some(directory) = self.follower.directory().filter(|directory| directory.version() < version) else {
            return;
        };
        // The peers of a host miss a batch together. With jitter, most then get it from one that has fetched it.
        let interval = get_spread_interval(directory.peer_count()).mul_f64(self.outbox.random.random_range(1.0..2.0));
        self.catch_up.expect_version(now + interval + MULTICAST_DELAY, version, source);
    }

    /// Publishes what the follower has applied, and activates the process once the directory contains it.
    fn process_directory_change(&mut self, now: Time) {
        let update = self.follower.take_update();
        let Some(directory) = self.follower.directory() else { return };
        if update.is_none() && self.local.is_some() {
            return;
        }
        self.is_dirty = true;
        self.leader.handle_directory(now, directory);
        self.admission.check_active_version(directory.active_version());
        let Some(local) = self.admission.endpoint().filter(|local| local.incarnation <= directory.version()) else {
            return;
        };
        self.admission.check_entry(directory, local, self.peer_id);
        if directory.is_live(local) && directory.index_limit() >= MIN_OVERLOAD_PEER_COUNT {
            self.reachability.handle_new_version(now, directory);
        }
        if self.local.is_none() {
            let start_time = now + self.admission.estimate_remaining_duration();
            self.suspicions.exhaust_budget(start_time, directory, self.outbox.random.random());
        }
        // An update that was not taken is merged with this one into a reset.
        let is_reset = self.local.replace(local).is_none() || self.update.is_some();
        self.update = if is_reset { Some(DirectoryUpdate::new_reset()) } else { update };
    }
}
