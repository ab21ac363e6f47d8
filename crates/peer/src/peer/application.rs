//! The application's operations on groups.

use super::Peer;
use super::drain::DrainPhase;
use listcast_cluster::Cluster;
use listcast_directory::Context;
use listcast_group::{ErrorCode, OperationError, Outcome, Request, Response, SessionId};
use listcast_wire::Time;

impl Peer {
    /// Starts an operation. [`Self::poll_completion`] returns its result with `token`, within its timeout. Before
    /// admission and during a drain it fails at once as `unavailable`, except that a drain takes acks, and any
    /// operation while [`Self::set_acks_expected`] makes it wait.
    pub fn submit_request(&mut self, now: Time, token: u64, request: Request) {
        if request.operation.is_for_devices() {
            let error = OperationError::refused(ErrorCode::InvalidRequest, "only an edge acts for a device");
            return self.rejections.push_back((token, error));
        }
        let is_ack = matches!(request.operation, listcast_group::Operation::Ack { .. });
        let drain_phase = if is_ack { DrainPhase::Serving } else { self.drain_phase.get_phase_for_requests() };
        match get_serving_context(&self.cluster, drain_phase, now) {
            Ok(context)
                if matches!(
                    request.operation,
                    listcast_group::Operation::SendLeased { .. } | listcast_group::Operation::SendTransient { .. }
                ) && !context.directory.is_version_5_active() =>
            {
                let message = "a leased or transient send needs protocol version 5; see `listcast cluster upgrade`";
                // The earlier attempt of a retry may have reached a peer whose directory was newer.
                let is_retry = request.session.is_some_and(|session| session.is_retry);
                let create_error = if is_retry { OperationError::unknown } else { OperationError::refused };
                self.rejections.push_back((token, create_error(ErrorCode::InvalidRequest, message)));
            }
            Ok(context) => self.member.submit_request(&context, token, request),
            Err(mut error) => {
                if request.session.is_some_and(|session| session.is_retry) {
                    error.outcome = Outcome::Unknown;
                }
                self.rejections.push_back((token, error));
            }
        }
    }

    /// Fails if `request` is excess load. That is much cheaper than the same refusal from [`Self::submit_request`].
    pub fn check_admission(&mut self, now: Time, request: &Request) -> Result<(), OperationError> {
        self.cluster.get_context(now).map_or(Ok(()), |context| self.member.check_admission(&context, request))
    }

    /// Ends a list of groups or a wait for receipts. [`Self::poll_completion`] may still return `token`.
    pub fn cancel_query(&mut self, token: u64) {
        self.member.cancel_query(token);
    }

    /// Returns whether [`Self::submit_request`] takes any operation.
    pub fn is_serving(&self) -> bool {
        get_serving_context(&self.cluster, self.drain_phase.get_phase_for_requests(), Time::default()).is_ok()
    }

    /// Returns the next finished operation.
    pub fn poll_completion(&mut self) -> Option<(u64, Result<Response, OperationError>)> {
        let mut completion = self.member.poll_completion();
        completion.iter_mut().flat_map(|(_, result)| result).for_each(Response::strip_headers);
        completion.or_else(|| self.rejections.pop_front().map(|(token, error)| (token, Err(error))))
    }

    /// Returns a session ID that is greater than every earlier one of this peer.
    pub fn create_session(&mut self, now: Time) -> Result<SessionId, OperationError> {
        Ok(self.member.create_session(&get_serving_context(
            &self.cluster,
            self.drain_phase.get_phase_for_requests(),
            now,
        )?))
    }
}

/// Returns the roles' context if the peer takes new work, and otherwise an error that names the cause.
pub(super) fn get_serving_context(
    cluster: &Cluster,
    drain_phase: DrainPhase,
    now: Time,
) -> Result<Context<'_>, OperationError> {
    let is_serving = drain_phase == DrainPhase::Serving && cluster.get_fatal_error().is_none();
    cluster.get_context(now).filter(|_| is_serving).ok_or_else(|| {
        let reason = cluster.get_not_ready_reason().unwrap_or_else(|| "shutting down".into());
        OperationError::refused(ErrorCode::Unavailable, format!("this peer is not ready: {reason}"))
    })
}
