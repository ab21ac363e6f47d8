//! The entry point of all commands, and the steps of one iteration.

use crate::absence::{AbsenceDeliveries, AbsenceNotice};
use crate::handover::{Handover, format_cluster_id};
use crate::holds::{Holds, has_prefix};
use crate::subscriptions::{SINK_ID, Subscriptions};
use crate::{Adapter, Caller, Output, Progress, SessionCounters};
use listcast_frames::{Command, MAX_FLUSH_GROUP_COUNT, Reply, refuse_invalid};
use listcast_group::{ABSENCE_ACK_GROUP, ErrorCode, EventId, GroupName, Operation, OperationError, Request, Sequence};
use listcast_peer::{AckSource, Notice, Peer};
use listcast_wire::Time;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// A peer that starts after a crash knows no holders, so shared groups wait this long for the acks that reconnecting workers
/// repeat. It is three times the longest backoff of a client library.
const STARTUP_DELAY: Duration = Duration::from_millis(750);
/// At a stop, the peer keeps its roles for at most this time while workers finish their messages.
const DRAIN_DELAY: Duration = Duration::from_secs(1);

/// Shared subscriptions deliver only while it is `Serving`.
#[derive(Clone, Copy)]
pub(crate) enum Lifecycle {
    /// The deadline is set once the peer serves.
    Starting {
        deadline: Option<Time>,
    },
    Serving,
    /// The peer's own drain begins at the deadline at the latest, which is then cleared.
    Draining {
        deadline: Option<Time>,
    },
}

impl Default for Lifecycle {
    fn default() -> Self {
        Self::Starting { deadline: None }
    }
}

/// The counters of [`Sessions`].
pub struct SessionStatistics {
    /// The events that were written to subscribers.
    pub event_count: u64,
    /// The callers that have a subscription, or hold a group of a closed one.
    pub subscriber_count: usize,
}

/// The applications of one node, across the instances of its peer. One iteration of an adapter is:
///
/// 1. [`Self::submit`] for each command.
/// 2. [`Self::prepare_flush`], `Peer::flush` with a sink that calls [`Self::push_event`], and [`Self::finish_flush`].
/// 3. [`Self::poll_completion`] and [`Self::poll_query`], and a wait until [`Self::poll_timeout`].
#[derive(Default)]
pub struct Sessions {
    pub(crate) subscriptions: Subscriptions,
    pub(crate) event_count: u64,
    pub(crate) absence_notice: Option<AbsenceNotice>,
    pub(crate) absence_deliveries: AbsenceDeliveries,
    /// The prefixes that have confirmed the last `long_absence`, if this node has written one.
    pub(crate) confirmed_absence_prefixes: Option<BTreeSet<String>>,
    /// Whether those have changed since the driver last took them.
    pub(crate) are_absence_prefixes_unstored: bool,
    pub(crate) accepts_other_groups: bool,
    pub(crate) is_falling_behind: bool,
    /// No paused group resumes before this time.
    pub(crate) group_resume_time: Time,
    pub(crate) lifecycle: Lifecycle,
    /// The shared groups that had an event while the lifecycle was `Starting`.
    pub(crate) startup_groups: FxHashSet<GroupName>,
    pub(crate) holds: Holds,
    pub(crate) handover: Handover,
    session_counters: SessionCounters,
    last_token: u64,
    /// The pending flushes that cover more groups than their callers may know of, so their errors must name none.
    restricted_flushes: FxHashSet<u64>,
    /// The pending acks that exceed the head which the member knows. They count once they have succeeded.
    unverified_acks: FxHashMap<u64, (GroupName, Sequence, EventId)>,
    flush_results: VecDeque<(u64, Result<Reply, OperationError>)>,
    queries: VecDeque<(u64, Command)>,
}

impl Sessions {
    /// Checks that `caller` may give `command`, and applies it. The adapter adds the clock to the answer of a `Hello`, joins
    /// the pages of cursors, and enforces deadlines and heartbeats.
    #[inline]
    pub fn submit(
        &mut self,
        peer: &mut Peer,
        now: Time,
        adapter: &mut impl Adapter,
        caller: Caller<'_>,
        mut command: Command,
    ) -> Result<Progress, OperationError> {
        caller.identity.authorize(&mut command, peer.peer_id())?;
        self.apply_handover(peer, now);
        match command {
            Command::Request { request, .. } => return self.start_request(peer, now, caller, request),
            Command::Ack { group, sequence, event_id } => {
                self.record_ack(peer, now, caller, &group, sequence, event_id)
            }
            Command::FlushAcks { timeout, groups } => {
                let token = self.start_flush(peer, now, timeout, groups.as_deref())?;
                if groups.is_none() && !caller.identity.get_prefix().is_empty() {
                    self.restricted_flushes.insert(token);
                }
                return Ok(Progress::Pending(token));
            }
            Command::Subscribe(subscribe) => self.subscribe(peer, now, adapter, caller, *subscribe)?,
            Command::Unsubscribe => {
                self.remove_worker(peer, caller.id, false);
                return Ok(Progress::Answered(Reply::Done));
            }
            Command::Credit { byte_count } => {
                let worker = self.subscriptions.iter_workers_mut().find(|worker| worker.id == caller.id);
                worker.into_iter().for_each(|worker| worker.credit = worker.credit.saturating_add_unsigned(byte_count));
            }
            Command::Release(release) => self.release_group(peer, now, adapter, caller.id, release),
            Command::Hello => {
                let (session, cluster_id) = (peer.create_session(now)?, format_cluster_id(peer).unwrap_or_default());
                return Ok(Progress::Answered(Reply::Hello { session, cluster_id, clock_us: now.0 }));
            }
            Command::Heartbeat { .. } => return Ok(Progress::Answered(Reply::Done)),
            Command::Cursors(_) => {}
            query @ (Command::Status | Command::Cluster | Command::Trace(_)) => {
                let token = self.allocate_token();
                self.queries.push_back((token, query));
                return Ok(Progress::Pending(token));
            }
        }
        Ok(Progress::Applied)
    }

    fn allocate_token(&mut self) -> u64 {
        self.last_token += 1;
        self.last_token
    }

    #[inline]
    fn start_request(
        &mut self,
        peer: &mut Peer,
        now: Time,
        caller: Caller<'_>,
        mut request: Request,
    ) -> Result<Progress, OperationError> {
        (request.source, request.is_operator) = (caller.id, caller.identity.acts_as_admin(&request.operation));
        request.token_id = caller.identity.get_token_id();
        let ack = if let Operation::Ack { sequence, event_id } = request.operation {
            Some((sequence, event_id))
        } else {
            None
        };
        // Neither of these reaches a shard of its own, so the answer is that of a flush.
        if let Some((sequence, event_id)) =
            ack.filter(|&ack| is_absence_ack(&request.group, ack) || !peer.is_admitted())
        {
            self.record_ack(peer, now, caller, &request.group, sequence, event_id);
            if !peer.is_admitted() {
                let message = "this peer is not admitted yet; it saves the ack once it is";
                return Err(OperationError::unknown(ErrorCode::Unavailable, message));
            }
            return self.start_flush(peer, now, request.timeout, Some(&[])).map(Progress::Pending);
        }
        self.session_counters.record_request(&request)?;
        let (token, acknowledged_group) = (self.allocate_token(), ack.map(|_| request.group.clone()));
        peer.submit_request(now, token, request);
        if let Some((group, (sequence, event_id))) = acknowledged_group.zip(ack) {
            if peer.is_beyond_head(&group, sequence) {
                self.unverified_acks.insert(token, (group.clone(), sequence, event_id));
            }
            self.observe_ack(peer, &group, sequence, event_id);
        }
        Ok(Progress::Pending(token))
    }

    #[inline]
    fn record_ack(
        &mut self,
        peer: &mut Peer,
        now: Time,
        Caller { id, identity }: Caller<'_>,
        group: &GroupName,
        sequence: Sequence,
        event_id: EventId,
    ) {
        let token_id = identity.get_token_id();
        if is_absence_ack(group, (sequence, event_id)) {
            self.ack_absence_notice(peer, id);
        } else if peer.is_admitted() {
            peer.record_ack(now, AckSource { subscriber: id, token_id }, group, sequence, event_id);
            self.observe_ack(peer, group, sequence, event_id);
        } else {
            self.handover.record_ack((group.clone(), sequence, event_id, token_id));
        }
    }

    /// Ends what has waited for an ack that the member has just been given, unless it refuses that.
    #[inline]
    fn observe_ack(&mut self, peer: &mut Peer, group: &GroupName, sequence: Sequence, event_id: EventId) {
        if (self.absence_notice.is_none() && self.holds.is_empty()) || peer.is_beyond_head(group, sequence) {
            return;
        }
        // This is for a subscriber that sends no ack of its own for the notice.
        if self.absence_notice.as_ref().is_some_and(|notice| notice.is_confirmed_by(group.as_str(), sequence, event_id))
        {
            self.confirm_absence_notice(peer, group.as_str());
        }
        self.holds.observe_ack(peer, group, sequence, event_id);
    }

    fn start_flush(
        &mut self,
        peer: &mut Peer,
        now: Time,
        timeout: Duration,
        groups: Option<&[GroupName]>,
    ) -> Result<u64, OperationError> {
        if groups.is_some_and(|groups| groups.len() > MAX_FLUSH_GROUP_COUNT) {
            return Err(refuse_invalid(format!("a flush names at most {MAX_FLUSH_GROUP_COUNT} groups")));
        }
        let token = self.allocate_token();
        peer.flush_acks(now, token, timeout, groups);
        Ok(token)
    }

    /// Runs the due timers, and resumes the workers that have room.
    pub fn prepare_flush(&mut self, peer: &mut Peer, now: Time, adapter: &mut impl Adapter) {
        self.apply_handover(peer, now);
        if !matches!(self.lifecycle, Lifecycle::Serving) {
            self.advance_lifecycle(peer, now);
        }
        self.update_absence_notice(peer, now, adapter);
        self.resume_workers(peer, now, adapter);
        for sharing in self.subscriptions.0.iter_mut().filter_map(|subscription| subscription.sharing.as_mut()) {
            sharing.end_overdue_releases(peer, now);
        }
        let is_draining = matches!(self.lifecycle, Lifecycle::Draining { .. });
        self.holds.end_overdue_holds(peer, now, |groups| {
            !is_draining && self.subscriptions.0.iter().any(|subscription| has_prefix(groups, &subscription.prefix))
        });
    }

    /// Must follow each flush of the peer.
    pub fn finish_flush(&mut self, peer: &mut Peer, now: Time, adapter: &mut impl Adapter) {
        self.update_lag(now);
        // A local shard's notice arrives in the flush.
        self.update_absence_notice(peer, now, adapter);
        self.handle_notices(peer, adapter);
    }

    #[cold]
    fn advance_lifecycle(&mut self, peer: &mut Peer, now: Time) {
        match &mut self.lifecycle {
            Lifecycle::Starting { deadline } => {
                *deadline = deadline.or_else(|| peer.is_serving().then(|| now + STARTUP_DELAY));
                if deadline.is_some_and(|deadline| deadline <= now) {
                    self.lifecycle = Lifecycle::Serving;
                    std::mem::take(&mut self.startup_groups).iter().for_each(|group| peer.resume_group(group));
                }
            }
            Lifecycle::Serving => {}
            Lifecycle::Draining { deadline } => {
                let mut sharings = self.subscriptions.0.iter().filter_map(|subscription| subscription.sharing.as_ref());
                let are_acks_expected =
                    sharings.any(|sharing| sharing.awaits_release()) || self.holds.iter_callers().next().is_some();
                if deadline.take_if(|deadline| !are_acks_expected || *deadline <= now).is_some() {
                    peer.begin_drain(now);
                }
                peer.set_acks_expected(are_acks_expected);
            }
        }
    }

    pub(crate) fn handle_notices(&mut self, peer: &mut Peer, adapter: &mut impl Adapter) {
        while let Some(notice) = peer.poll_notice() {
            match notice {
                Notice::AcksFlushed { token, mut result } => {
                    if self.restricted_flushes.remove(&token)
                        && let Err(error) = &mut result
                    {
                        error.message = "the acks of this node were not confirmed".into();
                    }
                    self.flush_results.push_back((token, result.map(|()| Reply::Done)))
                }
                Notice::AckRefused { subscriber, group, sequence, error } => {
                    adapter.write_output(subscriber, Output::AckRefused(group, sequence, error))
                }
                Notice::SubscriptionFailed { subscriber, group, error } => {
                    let id = if subscriber == SINK_ID { self.find_holder(&group) } else { Some(subscriber) };
                    id.into_iter().for_each(|id| self.end_subscription(peer, adapter, id, error.clone()));
                }
            }
        }
    }

    /// Returns the next result of a command that was [`Progress::Pending`].
    #[inline]
    pub fn poll_completion(&mut self, peer: &mut Peer) -> Option<(u64, Result<Reply, OperationError>)> {
        let completion = peer.poll_completion().map(|(token, result)| (token, result.map(Reply::Response)));
        if let Some((token, result)) = completion.as_ref().filter(|_| !self.unverified_acks.is_empty())
            && let Some((group, sequence, event_id)) = self.unverified_acks.remove(token).filter(|_| result.is_ok())
        {
            self.observe_ack(peer, &group, sequence, event_id);
        }
        completion.or_else(|| self.flush_results.pop_front())
    }

    /// Returns the next command that asks for a document, with its token. The driver answers it.
    pub fn poll_query(&mut self) -> Option<(u64, Command)> {
        self.queries.pop_front()
    }

    /// Returns when the next flush is due.
    pub fn poll_timeout(&self, adapter: &impl Adapter) -> Option<Time> {
        let lifecycle_deadline = match self.lifecycle {
            Lifecycle::Starting { deadline } => deadline.filter(|_| !self.startup_groups.is_empty()),
            Lifecycle::Serving => None,
            Lifecycle::Draining { deadline } => deadline,
        };
        let release_deadlines =
            self.subscriptions.0.iter().filter_map(|subscription| subscription.sharing.as_ref()?.poll_timeout());
        let deadlines = [lifecycle_deadline, self.holds.poll_timeout(), self.get_group_resume_time(adapter)];
        deadlines.into_iter().flatten().chain(release_deadlines).min()
    }

    /// Begins an orderly stop. The workers are asked to release their groups, and the peer's drain waits for their acks,
    /// because any of them may get a group after the restart.
    pub fn begin_drain(&mut self, now: Time, adapter: &mut impl Adapter) {
        self.lifecycle = Lifecycle::Draining { deadline: Some(now + DRAIN_DELAY) };
        for sharing in self.subscriptions.0.iter_mut().filter_map(|subscription| subscription.sharing.as_mut()) {
            sharing.request_releases(now, adapter, |_, _| true);
        }
    }

    /// Ends the subscriptions of a peer that has stopped, and keeps its unsaved acks and held groups for the next one. No
    /// pending command of that peer gets a result.
    pub fn handle_peer_stopped(&mut self, peer: &mut Peer, adapter: &mut impl Adapter) {
        for id in Vec::from_iter(self.subscriptions.iter_workers().map(|worker| worker.id)) {
            self.remove_worker(peer, id, true);
            let error = OperationError::refused(ErrorCode::Unavailable, "the node stopped or restarted");
            adapter.write_output(id, Output::Unsubscribed(error));
        }
        self.handover.take_over(peer, std::mem::take(&mut self.holds).into_holders());
        (self.lifecycle, self.startup_groups, self.restricted_flushes) = Default::default();
    }

    /// Replaces the counters of the client sessions, and returns the previous ones. A node carries them to its next process.
    pub fn replace_session_counters(&mut self, counters: SessionCounters) -> SessionCounters {
        std::mem::replace(&mut self.session_counters, counters)
    }

    /// Returns the counters.
    pub fn get_statistics(&self) -> SessionStatistics {
        let workers = self.subscriptions.iter_workers().map(|worker| worker.id);
        let subscriber_count = FxHashSet::from_iter(workers.chain(self.holds.iter_callers())).len();
        SessionStatistics { event_count: self.event_count, subscriber_count }
    }

    /// Panics if the state is inconsistent. It holds after each call.
    pub fn check_invariants(&self) {
        let subscriptions = &self.subscriptions.0;
        for (subscription, next) in subscriptions.iter().zip(subscriptions.iter().skip(1)) {
            let is_disjoint = subscription.prefix < next.prefix && !next.prefix.starts_with(&subscription.prefix);
            assert!(
                is_disjoint,
                "the prefixes {:?} and {:?} overlap or are unsorted",
                subscription.prefix, next.prefix
            );
        }
        for subscription in subscriptions {
            match &subscription.sharing {
                Some(sharing) => sharing.check_invariants(subscription.workers.len().max(1)),
                None => assert_eq!(subscription.workers.len(), 1, "an exclusive subscription has one worker"),
            }
        }
        let mut ids = FxHashSet::default();
        assert!(
            self.subscriptions.iter_workers().all(|worker| ids.insert(worker.id)),
            "a caller has two subscriptions"
        );
        self.holds.check_invariants();
        for group in self.holds.iter_groups() {
            assert_eq!(self.find_holder(group), None, "the held group {group:?} has a worker");
        }
    }
}

pub(crate) fn is_absence_ack(group: &GroupName, ack: (Sequence, EventId)) -> bool {
    ack == (0, 0) && group.as_str() == ABSENCE_ACK_GROUP
}
