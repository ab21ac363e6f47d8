//! The application's operations on groups.

use super::Peer;
use crate::peer::DrainPhase;
use listcast_group::{ErrorCode, GroupName, OperationError, Outcome, Request, Response, SessionId, SubscriberId};
use listcast_wire::Time;

impl Peer {
    /// Starts an operation. [`Self::poll_completion`] returns its result with `token`, within its timeout. Before
    /// admission and during a drain it fails at once as `unavailable`, except that a drain takes acks, and any
    /// operation while [`crate::PeerCore::set_acks_expected`] makes it wait.
    pub fn submit_request(&mut self, now: Time, token: u64, request: Request) {
        if request.operation.is_for_devices() {
            let error = OperationError::refused(ErrorCode::InvalidRequest, "only an edge acts for a device");
            return self.rejections.push_back((token, error));
        }
        let is_ack = matches!(request.operation, listcast_group::Operation::Ack { .. });
        let select_phase =
            |phase: DrainPhase| if is_ack { DrainPhase::Serving } else { phase.get_phase_for_requests() };
        match self.open_serving_roles(now, select_phase) {
            Ok((_, context))
                if let Some(feature) = request.operation.find_version_5_feature()
                    && !context.directory.is_version_5_active() =>
            {
                let message = format!("{feature} needs protocol version 5; see `listcast cluster upgrade`");
                // The earlier attempt of a retry may have reached a peer whose directory was newer.
                let is_retry = request.session.is_some_and(|session| session.is_retry);
                let create_error = if is_retry { OperationError::unknown } else { OperationError::refused };
                self.rejections.push_back((token, create_error(ErrorCode::InvalidRequest, message)));
            }
            Ok((roles, context)) => roles.member.submit_request(&context, token, request),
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
        let (roles, context) = self.open_roles(now);
        context.map_or(Ok(()), |context| roles.member.check_admission(&context, request))
    }

    /// Returns whether [`Self::check_admission`] fails for a new send of `caller` with `heap_bytes`, and counts that refusal.
    pub fn try_refuse_send(&mut self, now: Time, caller: SubscriberId, group: &GroupName, heap_bytes: usize) -> bool {
        let (roles, context) = self.open_roles(now);
        context.is_some_and(|context| roles.member.try_refuse_send(&context, caller, group, heap_bytes))
    }

    /// Ends a list of groups or a wait for receipts. [`Self::poll_completion`] may still return `token`.
    pub fn cancel_query(&mut self, token: u64) {
        self.get_member_roles_mut().member.cancel_query(token);
    }

    /// Returns whether [`Self::submit_request`] takes any operation.
    pub fn is_serving(&self) -> bool {
        self.check_serving(DrainPhase::get_phase_for_requests).is_ok()
    }

    /// Returns the next finished operation.
    pub fn poll_completion(&mut self) -> Option<(u64, Result<Response, OperationError>)> {
        let mut completion = self.get_member_roles_mut().member.poll_completion();
        completion.iter_mut().flat_map(|(_, result)| result).for_each(Response::strip_headers);
        completion.or_else(|| self.rejections.pop_front().map(|(token, error)| (token, Err(error))))
    }

    /// Returns a session ID that is greater than every earlier one of this peer.
    pub fn create_session(&mut self, now: Time) -> Result<SessionId, OperationError> {
        let (roles, context) = self.open_serving_roles(now, DrainPhase::get_phase_for_requests)?;
        Ok(roles.member.create_session(&context))
    }

    /// Sends a probe along the paths that a send to `group` would take from this peer. Nothing is delivered to the
    /// members. The result comes from [`crate::PeerCore::poll_trace`] within 5 s.
    pub fn start_trace(&mut self, now: Time, token: u64, group: GroupName) {
        match self.open_serving_roles(now, |phase| phase) {
            Ok((roles, context)) => roles.member.request_destinations(&context, token, group),
            Err(error) => self.traces.results.push_back((token, Err(error))),
        }
    }
}
