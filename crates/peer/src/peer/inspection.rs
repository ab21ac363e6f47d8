//! Operators' calls: status, revocation, forced recovery and traces.

use super::PeerCore;
use super::drain::DrainPhase;
use crate::counters::{PeerStatistics, StorageStatistics, add_counters};
use crate::{ClusterStatus, PeerRoles, PeerStatus};
use listcast_cluster::QueryError;
use listcast_directory::control::{CommandError, HostNames, OperatorCommand};
use listcast_directory::{Context, Directory};
use listcast_forward::{Forwarder, Trace, TraceId};
use listcast_group::{ErrorCode, OperationError};
use listcast_shard::ShardHost;
use listcast_storage::StorageHealth;
use listcast_wire::{DestinationSet, PeerId, Time};
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

/// The padding of a traced frame: the median payload of the reference workload.
const TRACE_BODY_BYTES: u16 = 200;

/// The callers' tokens of the forwarder's traces. The forwarder limits how many run at once.
#[derive(Default)]
pub(crate) struct Traces {
    running: Vec<(TraceId, u64)>,
    pub results: VecDeque<(u64, Result<Trace, OperationError>)>,
}

impl Traces {
    pub fn handle_destinations(
        &mut self,
        context: &Context,
        forwarder: &mut Forwarder,
        token: u64,
        destinations: Result<DestinationSet, OperationError>,
    ) {
        let trace_id = destinations.and_then(|destinations| {
            let result = forwarder.start_trace(context, &destinations, TRACE_BODY_BYTES);
            result.map_err(|error| OperationError::refused(ErrorCode::Overloaded, error.to_string()))
        });
        match trace_id {
            Ok(trace_id) => self.running.push((trace_id, token)),
            Err(error) => self.results.push_back((token, Err(error))),
        }
    }

    pub fn handle_completion(&mut self, trace: Trace) {
        if let Some(index) = self.running.iter().position(|&(trace_id, _)| trace_id == trace.trace_id) {
            self.results.push_back((self.running.swap_remove(index).1, Ok(trace)));
        }
    }
}

impl PeerCore {
    /// Returns the peer's state, without the counters of the member's roles.
    pub(crate) fn get_core_status(&self) -> PeerStatus {
        let (directory, request) = (self.cluster.get_directory(), self.cluster.admission_request());
        PeerStatus {
            peer_id: self.peer_id(),
            is_ready: self.is_ready(),
            not_ready_reason: self.cluster.get_not_ready_reason(),
            cluster_id: self.get_cluster_id().map(hex::encode),
            endpoint: self.cluster.local_endpoint(),
            address: request.address,
            site: request.site.clone(),
            host: request.host.clone(),
            live_peer_count: directory.map_or(0, Directory::live_peer_count),
            directory_version: directory.map_or(0, Directory::version),
            primary_shards: self
                .cluster
                .get_context(Time::default())
                .iter()
                .flat_map(super::drain::iter_primary_shards)
                .collect(),
            drain: self.evacuation.is_accepted.then(|| self.get_drain_progress()).flatten(),
            roles: self.get_roles(),
            counters: self.collect_counters(),
        }
    }

    /// Returns what the peer does besides forwarding and membership.
    pub fn get_roles(&self) -> PeerRoles {
        PeerRoles {
            is_storage: self.cluster.admission_request().is_storage,
            is_controller: self.controller.is_controller(),
            is_controller_leader: self.controller.is_leader(),
            reports_cluster_status: self.controller.reports_status(),
            is_draining: self.evacuation.is_accepted || self.drain_phase != DrainPhase::Serving,
        }
    }

    /// Returns the directory, once the peer is admitted.
    pub fn get_directory(&self) -> Option<&Directory> {
        self.cluster.get_directory()
    }

    /// Returns the ID of the cluster that has admitted this process.
    pub fn get_cluster_id(&self) -> Option<[u8; 16]> {
        self.get_directory().map(Directory::cluster_id)
    }

    /// Returns the addresses to use as seeds after a restart.
    pub fn get_remembered_addresses(&self) -> Vec<SocketAddr> {
        self.cluster.get_remembered_addresses()
    }

    /// Asks the controllers for their view. The result comes from [`Self::poll_cluster_status`] within 2 s.
    pub fn query_cluster_status(&mut self, now: Time, token: u64) {
        self.cluster.query_status(now, token);
    }

    /// Returns the result of a [`Self::query_cluster_status`] call, with its token.
    pub fn poll_cluster_status(&mut self) -> Option<(u64, Result<ClusterStatus, OperationError>)> {
        let (token, result) = self.cluster.poll_status()?;
        Some((token, result.map_err(|error| OperationError::refused(get_error_code(error), error.to_string()))))
    }

    /// Asks the controllers for host names. The result comes from [`Self::poll_host_names`] within 2 s.
    pub fn query_host_names(&mut self, now: Time, token: u64, peer_ids: Vec<PeerId>) {
        self.cluster.query_host_names(now, token, peer_ids);
    }

    /// Returns the result of a [`Self::query_host_names`] call, with its token. It is empty if the query failed.
    pub fn poll_host_names(&mut self) -> Option<(u64, HostNames)> {
        self.cluster.poll_host_names().map(|(token, result)| (token, result.unwrap_or_default()))
    }

    /// Panics if the controllers' state is inconsistent.
    pub fn check_controller_invariants(&self) {
        self.controller.check_invariants();
    }

    /// Asks the controllers for a page of absent peers, which needs protocol version 5. The result comes from
    /// [`Self::poll_absent_peers`] within 2 s.
    pub fn query_absent_peers(&mut self, now: Time, token: u64, after: Option<PeerId>) {
        self.cluster.query_absent_peers(now, token, after);
    }

    /// Returns the result of a [`Self::query_absent_peers`] call, with its token.
    pub fn poll_absent_peers(&mut self) -> Option<(u64, Result<listcast_directory::AbsentPeerPage, OperationError>)> {
        let (token, result) = self.cluster.poll_absent_peers()?;
        Some((token, result.map_err(|error| OperationError::refused(get_error_code(error), error.to_string()))))
    }

    /// Sends `command` to the controllers. The result comes from [`Self::poll_operator_result`] within 2 s.
    pub fn submit_command(&mut self, now: Time, token: u64, command: OperatorCommand) {
        self.cluster.submit_command(now, token, command);
    }

    /// Returns the result of a [`Self::submit_command`] call, with its token.
    pub fn poll_operator_result(&mut self) -> Option<(u64, Result<(), OperationError>)> {
        let (token, result) = self.poll_command_result()?;
        let convert_error = |error: QueryError| match error {
            QueryError::TimedOut | QueryError::Refused(CommandError::Conflict) => {
                OperationError::unknown(get_error_code(error), error.to_string())
            }
            _ => OperationError::refused(get_error_code(error), error.to_string()),
        };
        Some((token, result.map_err(convert_error)))
    }

    /// Returns the result of a [`crate::Peer::start_trace`] call, with its token.
    pub fn poll_trace(&mut self) -> Option<(u64, Result<Trace, OperationError>)> {
        self.traces.results.pop_front()
    }

    /// Returns the counter `transport_key_agreements`, without the cost of collecting the others.
    pub fn count_key_agreements(&self) -> u64 {
        self.network.transport.count_key_agreements()
    }

    fn collect_counters(&self) -> BTreeMap<String, u64> {
        let mut counters = BTreeMap::new();
        let full = u64::from(self.shards.read_host(ShardHost::get_storage_health) == StorageHealth::Full);
        add_counters(&mut counters, "storage", StorageStatistics { full });
        add_counters(
            &mut counters,
            "peer",
            PeerStatistics {
                report_frame_count: self.network.report_frame_count,
                detached_shard_hosts: self.shards.is_detached().into(),
                detached_cores: matches!(self.member, super::MemberLocation::Detached(_)).into(),
                shed_request_count: self.input_backlog.shed_count,
                malformed_frame_count: self.malformed_frame_count,
            },
        );
        add_counters(&mut counters, "transport", self.network.transport.statistics());
        add_counters(&mut counters, "forward", self.forwarder.statistics());
        add_counters(&mut counters, "cluster", self.cluster.statistics());
        add_counters(&mut counters, "controller", self.controller.statistics());
        add_counters(&mut counters, "shard", self.shards.read_host(ShardHost::statistics));
        add_counters(
            &mut counters,
            "holder",
            self.holder.as_ref().map(|holder| holder.statistics()).unwrap_or_default(),
        );
        counters
    }
}

fn get_error_code(error: QueryError) -> ErrorCode {
    match error {
        QueryError::TooManyPending | QueryError::Refused(CommandError::TooManyDecommissions) => ErrorCode::Overloaded,
        QueryError::TimedOut | QueryError::Refused(CommandError::Conflict) => ErrorCode::Unavailable,
        QueryError::Refused(_) => ErrorCode::InvalidRequest,
    }
}
