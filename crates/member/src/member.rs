//! The member state machine's inputs and outputs.

use crate::calls::Calls;
use crate::inbox::{AbsenceState, AckSource, Inbox, Notice, Spool, UnsavedAck};
use crate::outbox::{MemberOutput, Outbox};
use crate::queries::Queries;
use documented::DocumentedFields;
use listcast_directory::{Context, DirectoryUpdate};
use listcast_group::delivery::Broadcast;
use listcast_group::edge::EDGE_ID_FLAG;
use listcast_group::protocol::{ToMember, ToShard};
use listcast_group::transient::MemberAnswer;
use listcast_group::{
    ErrorCode, EventId, EventSink, GroupName, GroupOrder, Operation, OperationError, Request, Response, Sequence,
    SessionId, SubscriberId,
};
use listcast_wire::{DestinationSet, DirectoryVersion, Endpoint, Lane, Time};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::time::Duration;

const DESTINATIONS_TIMEOUT: Duration = Duration::from_secs(2);

/// Counters since the member started, and its current sizes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, DocumentedFields)]
pub struct MemberStatistics {
    /// Operations submitted.
    pub call_count: u64,
    /// Calls transmitted again.
    pub call_retry_count: u64,
    /// Messages written to the subscriber.
    pub delivery_count: u64,
    /// Gap notices written to the subscriber.
    pub gap_count: u64,
    /// Transient messages written to the subscriber.
    pub transient_delivery_count: u64,
    /// Transient messages that arrived and were dropped, as late or for lack of a subscriber with room.
    pub transient_drop_count: u64,
    /// Fetches sent.
    pub fetch_count: u64,
    /// Positions reported.
    pub cursor_report_count: u64,
    /// Unresolved operations now.
    pub pending_calls: u64,
    /// Groups tracked now.
    pub groups: u64,
    /// Bytes of messages that wait in memory for their delivery now.
    pub buffered_bytes: u64,
    /// Bytes of messages that wait in the spool for their delivery now.
    pub spooled_bytes: u64,
}

/// The member role of one incarnation. Call [`Member::flush`] after each batch of inputs and at
/// [`Member::poll_timeout`]; then drain the `poll_*` methods.
pub struct Member {
    calls: Calls,
    queries: Queries,
    inbox: Inbox,
    outbox: Outbox,
    /// Starts at a random number, because restored controllers give out incarnations again.
    last_session_number: u64,
    needed_directory: Option<(Endpoint, DirectoryVersion)>,
    destination_requests: VecDeque<(Time, u64, GroupName)>,
    destination_results: VecDeque<(u64, Result<DestinationSet, OperationError>)>,
}

/// Returns the version of a primary's directory, if its `tenancy` has a change that the local directory lacks.
pub(crate) fn find_tenancy_version(
    context: &Context,
    tenancy: Option<(u64, DirectoryVersion)>,
) -> Option<DirectoryVersion> {
    let (revision, version) = tenancy?;
    (revision > context.directory.tenancy().revision() && version > context.directory.version()).then_some(version)
}

impl Member {
    /// Creates a member that knows no group.
    pub fn new(random_seed: u64) -> Self {
        Self {
            calls: Calls::default(),
            queries: Queries::default(),
            inbox: Inbox::new(random_seed),
            outbox: Outbox::default(),
            last_session_number: random_seed >> 32,
            needed_directory: None,
            destination_requests: VecDeque::new(),
            destination_results: VecDeque::new(),
        }
    }

    /// Gives the member a place for the live messages that exceed its memory while it is behind. It may be called once.
    pub fn set_spool(&mut self, spool: Box<dyn Spool>) {
        self.inbox.set_spool(spool);
    }

    /// Panics if the state is inconsistent. It holds after each flush.
    pub fn check_invariants(&self) {
        self.inbox.check_invariants();
    }

    /// Starts an operation. [`Member::poll_completion`] returns its result with `token`, within its timeout.
    /// `token` must differ from that of every unresolved operation.
    pub fn submit_request(&mut self, context: &Context, token: u64, mut request: Request) {
        self.outbox.statistics.call_count += 1;
        if let Operation::ListGroups(query) = &mut request.operation
            && query.order == GroupOrder::Owed
            && !context.directory.is_version_6_active()
        {
            query.order = GroupOrder::Backlog;
        }
        if let Operation::Ack { sequence, event_id } = request.operation {
            self.inbox.ack_durably(context, token, &request, (sequence, event_id));
            if self.inbox.is_ack_waiting(token) {
                self.calls.add_ack_barrier(token, request);
            }
            return;
        }
        if let Operation::SendTransient { .. } = request.operation {
            return self.calls.submit_transient(context, token, request);
        }
        if let Some(request) = self.queries.submit_request(context.now, token, request) {
            self.calls.submit_request(context, &mut self.outbox, token, request);
        }
    }

    /// Fails if `request` is excess load. That is much cheaper than the same refusal from [`Member::submit_request`].
    pub fn check_admission(&mut self, context: &Context, request: &Request) -> Result<(), OperationError> {
        self.calls.check_admission(context, request)
    }

    /// Returns whether [`Member::check_admission`] fails for a new send of `caller` with `heap_bytes`, and counts that refusal.
    pub fn try_refuse_send(
        &mut self,
        context: &Context,
        caller: SubscriberId,
        group: &GroupName,
        heap_bytes: usize,
    ) -> bool {
        self.calls.try_refuse_send(context, caller, group, heap_bytes)
    }

    /// Records that a multicast to `group`, which owes `delivered_bytes` in all, waits on the links to all its `next_hops`.
    pub fn pause_sends(&mut self, now: Time, group: GroupName, next_hops: Vec<Endpoint>, delivered_bytes: usize) {
        self.outbox.record_saturation(now);
        self.calls.fan_out_pauses.pause_group(now, group, next_hops, delivered_bytes);
    }

    /// Returns whether this peer's calls keep a queue, because it offers more than a shard takes.
    pub fn is_saturating(&self) -> bool {
        self.outbox.saturated_until.is_some()
    }

    /// Ends the pauses of [`Member::pause_sends`] that are over. Must precede each [`Member::flush`].
    #[inline]
    pub fn resume_sends(&mut self, context: &Context, sink: &dyn EventSink, has_backlog: impl Fn(Endpoint) -> bool) {
        self.calls.resume_groups(context, &mut self.outbox, |group, to| match to == context.local {
            true => sink.is_group_falling_behind(group),
            false => has_backlog(to),
        });
    }

    /// Pauses the sends to each group that has a multicast among the outputs, and whose local subscriber falls behind.
    #[cold]
    pub fn pause_sends_for_sink(&mut self, context: &Context, sink: &dyn EventSink) {
        for index in 0..self.outbox.outputs.len() {
            if let MemberOutput::Multicast { destinations, body, .. } = &self.outbox.outputs[index]
                && destinations.indexes().binary_search(&context.local.index).is_ok()
                && let Ok(Broadcast::Message(message)) = listcast_wire::decode(body)
                && let Ok(group) = message.group.parse()
                && sink.is_group_falling_behind(&group)
            {
                let delivered_bytes = body.len() * destinations.indexes().len();
                self.pause_sends(context.now, group, vec![context.local], delivered_bytes);
            }
        }
    }

    /// Ends a list of groups or a wait for receipts. A call of it that is in flight may still complete with `token`.
    pub fn cancel_query(&mut self, token: u64) {
        self.queries.cancel_query(token);
    }

    /// Delivers the groups that start with `prefix` to `subscriber`, after `cursors` or else their acks. If that subscriber
    /// exists, its other groups go on. The sink refuses the events of the groups that nobody reads.
    pub fn subscribe(&mut self, subscriber: SubscriberId, prefix: &str, cursors: Vec<(GroupName, Sequence)>) {
        self.inbox.subscribe(subscriber, prefix, cursors);
    }

    /// Takes the last sequences that the shared subscriber `worker` has read, which it drops as repeats. They are checked
    /// like cursors.
    pub fn add_read_positions(&mut self, worker: SubscriberId, positions: Vec<(GroupName, Sequence)>) {
        self.inbox.add_read_positions(worker, positions);
    }

    /// Ends the subscription of `subscriber`. Events that were not acknowledged come again in the next one.
    pub fn unsubscribe(&mut self, subscriber: SubscriberId) {
        self.inbox.unsubscribe(subscriber);
    }

    /// Reports that the sink has room again for `subscriber`.
    pub fn resume_subscriber(&mut self, subscriber: SubscriberId) {
        self.inbox.resume_subscriber(subscriber);
    }

    /// Returns whether `sequence` is above the last one in the status of `group`.
    pub fn is_beyond_head(&self, group: &GroupName, sequence: Sequence) -> bool {
        self.inbox.is_beyond_head(group, sequence)
    }

    /// Lets a group deliver again that the sink has paused. If `should_rewind`, it repeats the events after its last ack.
    pub fn resume_group(&mut self, group: &GroupName, should_rewind: bool) {
        self.inbox.resume_group(group.as_str(), should_rewind);
    }

    /// Must be called when `holder` loses `group`. The time that its messages have waited in that holder's buffers then
    /// still does not count as idle.
    pub fn keep_group_progress(&mut self, holder: SubscriberId, group: &GroupName) {
        self.inbox.keep_group_progress(holder, group);
    }

    /// Like [`Member::keep_group_progress`], for the end of a `holder` that has had all groups that start with `prefix`.
    pub fn keep_prefix_progress(&mut self, holder: SubscriberId, prefix: &str) {
        self.inbox.keep_prefix_progress(holder, prefix);
    }

    /// Returns when this process learned of its oldest unacknowledged message. It is late by up to a report period.
    pub fn get_oldest_unacknowledged_time(&self) -> Option<Time> {
        self.inbox.get_oldest_unacknowledged_time()
    }

    /// Returns whether a subscription exists.
    pub fn has_subscriber(&self) -> bool {
        self.inbox.has_subscriber()
    }

    /// Acknowledges the messages of `group` up to `sequence` and its membership events up to `event_id`, and replicates
    /// that later. A refusal becomes a [`Notice`].
    #[inline]
    pub fn ack(&mut self, context: &Context, source: AckSource, group: &str, sequence: Sequence, event_id: EventId) {
        self.inbox.ack(context, source, group, (sequence, event_id));
    }

    /// Has the earlier acks of `groups`, or of all groups, replicated, and that of `long_absence`. [`Member::poll_notice`]
    /// returns the result with `token`, within `timeout`.
    pub fn flush_acks(&mut self, context: &Context, token: u64, timeout: Duration, groups: Option<&[GroupName]>) {
        self.inbox.flush_acks(token, context.now + timeout, groups);
    }

    /// Returns a session ID that is greater than every earlier one of this peer.
    pub fn create_session(&mut self, context: &Context) -> SessionId {
        let first_number = SessionId::get_first_number(context.directory.homes().move_count());
        self.last_session_number = first_number.max(self.last_session_number + 1);
        SessionId { incarnation: context.local.incarnation, number: self.last_session_number }
    }

    /// Asks for the live members of `group`. [`Member::poll_destinations`] returns them with `token`.
    pub fn request_destinations(&mut self, context: &Context, token: u64, group: GroupName) {
        self.destination_requests.push_back((context.now + DESTINATIONS_TIMEOUT, token, group.clone()));
        if let Some(primary) = self.outbox.find_primary(context, &group) {
            self.outbox.send_to_shard(primary, Lane::Data, ToShard::GetDestinations { token, group });
        }
    }

    fn require_directory(&mut self, context: &Context, source: Endpoint, version: DirectoryVersion) {
        if version > context.directory.version() {
            self.needed_directory = Some((source, version));
        }
    }

    /// Handles a message from a shard.
    pub fn handle_shard_message(&mut self, context: &Context, from: Endpoint, message: ToMember) {
        if !matches!(message, ToMember::Redirect { .. } | ToMember::NoQuorum { .. }) {
            self.outbox.contacts.record_answer(from);
        }
        match message {
            ToMember::Reply { counter, result, fan_out, credit } => {
                let is_saved = result.is_ok();
                // The fan-out waits for this version, and few peers besides the primary have it until it is spread.
                self.require_directory(
                    context,
                    from,
                    fan_out.as_ref().map_or(0, |fan_out| fan_out.destinations.version()),
                );
                let call = self.calls.handle_reply(context, &mut self.outbox, counter, result, fan_out, credit);
                if let Some((group, Operation::Ack { .. })) = call.filter(|_| is_saved) {
                    self.inbox.handle_void_ack(&group);
                }
            }
            ToMember::Redirect { group, primary, directory_version } => {
                self.require_directory(context, from, directory_version);
                self.outbox.set_hint(context, &group, primary);
                self.calls.handle_redirect(context, &group);
                self.inbox.handle_redirect(context, &self.outbox, &group);
            }
            ToMember::Busy { group, credit } => self.calls.handle_busy(context, &mut self.outbox, &group, credit),
            ToMember::Serving(group) => self.calls.handle_serving(context, &mut self.outbox, &group),
            ToMember::NoQuorum { counter } => self.calls.handle_no_quorum(context, &mut self.outbox, counter),
            ToMember::AbsenceNotice { id, age_millis } => self.inbox.absence.handle_notice(context, id, age_millis),
            ToMember::Edge(_) => {}
            ToMember::Members(query, answer) => {
                if let MemberAnswer::Confirmed(members) = &answer {
                    self.require_directory(context, from, members.destinations.version());
                    // The node may have been cut off since before a revocation. It repeats the query.
                    if let Some(version) = find_tenancy_version(context, members.tenancy)
                        && self.calls.transients.has_team_token(&query.group)
                    {
                        return self.require_directory(context, from, version);
                    }
                }
                self.calls.transients.handle_answer(context.now, query, answer);
            }
            ToMember::AbsenceAckSaved(id) => self.inbox.absence.handle_saved_ack(id),
            ToMember::Statuses(statuses) => {
                statuses.into_iter().for_each(|status| self.inbox.handle_status(context, status))
            }
            ToMember::Answers(answers) => {
                for answer in answers {
                    if let Some(version) = find_tenancy_version(context, answer.tenancy)
                        && self.inbox.has_unverified_token(&answer.status.group)
                    {
                        self.require_directory(context, from, version);
                    }
                    self.inbox.handle_answer(context, &mut self.outbox, answer);
                }
            }
            ToMember::Destinations { token, result } => {
                let index = self.destination_requests.iter().position(|(_, requested, _)| *requested == token);
                if let Some((_, _, group)) = index.and_then(|index| self.destination_requests.remove(index)) {
                    let result = result.map_err(|refusal| refusal.into_error(&group));
                    self.destination_results.push_back((token, result));
                }
            }
        }
    }

    /// Starts loading the state of `groups`, whose multicasts follow, so that their cache misses overlap.
    pub fn prefetch_memberships<'a>(&self, groups: impl Iterator<Item = &'a str>) {
        self.inbox.prefetch_memberships(groups);
    }

    /// Handles a multicast that lists this peer. A message that is in order is written to `sink` at once.
    /// Returns whether [`Member::flush`] must follow.
    #[inline]
    pub fn handle_broadcast(&mut self, context: &Context, broadcast: Broadcast, sink: &mut dyn EventSink) -> bool {
        self.inbox.handle_broadcast(context, &mut self.outbox, sink, broadcast)
    }

    /// Redirects the calls and fetches whose primary has changed.
    pub fn handle_directory_update(&mut self, context: &Context, update: &DirectoryUpdate) {
        self.outbox.remove_stale_hints(context, update);
        self.inbox.follow_recoveries(context);
        self.inbox.reroute_fetches(context, &self.outbox, update);
        self.calls.reroute_calls(context, &mut self.outbox);
        self.calls.expedite_probes(context, &update.shards);
    }

    /// Runs due timers and the work that earlier inputs have made possible.
    pub fn flush(&mut self, context: &Context, sink: &mut dyn EventSink) {
        self.calls.run_timers(context, &mut self.outbox);
        self.queries.flush(context, &mut self.outbox, &mut self.calls);
        while let Some((token, request)) = self.inbox.poll_void_ack() {
            self.calls.submit_request(context, &mut self.outbox, token, request);
        }
        self.inbox.flush(context, &mut self.outbox, sink);
        while let Some(token) = self.inbox.poll_ended_ack() {
            self.calls.remove_ack_barrier(context, &mut self.outbox, token);
        }
        while let Some((_, token, group)) = self.destination_requests.pop_front_if(|request| request.0 <= context.now) {
            let message = format!("the shard of group {group:?} did not answer within {DESTINATIONS_TIMEOUT:?}");
            self.destination_results.push_back((token, Err(OperationError::refused(ErrorCode::Unavailable, message))));
        }
    }

    /// Returns the next message to send.
    pub fn poll_output(&mut self) -> Option<MemberOutput> {
        self.outbox.outputs.pop_front()
    }

    /// Returns the next finished operation.
    pub fn poll_completion(&mut self) -> Option<(u64, Result<Response, OperationError>)> {
        // The result of an edge's call stays until the edge takes it.
        if self.calls.completions.front().is_some_and(|(token, _)| token & EDGE_ID_FLAG != 0) {
            return None;
        }
        self.queries.poll_completion(&mut self.calls).or_else(|| self.inbox.poll_ack_result())
    }

    /// Removes and returns the finished operations whose tokens have [`EDGE_ID_FLAG`].
    pub fn take_edge_completions(&mut self) -> VecDeque<(u64, Result<Response, OperationError>)> {
        if self.calls.completions.iter().all(|(token, _)| token & EDGE_ID_FLAG == 0) {
            return VecDeque::new();
        }
        let taken;
        (taken, self.calls.completions) =
            self.calls.completions.drain(..).partition(|(token, _)| token & EDGE_ID_FLAG != 0);
        taken
    }

    /// Returns the next result of an ack or a subscription.
    pub fn poll_notice(&mut self) -> Option<Notice> {
        self.inbox.notices.pop_front()
    }

    /// Returns the next answer to [`Member::request_destinations`].
    pub fn poll_destinations(&mut self) -> Option<(u64, Result<DestinationSet, OperationError>)> {
        self.destination_results.pop_front()
    }

    /// Returns a neighbor whose newer directory this member needs.
    pub fn poll_needed_directory(&mut self) -> Option<(Endpoint, DirectoryVersion)> {
        self.needed_directory.take()
    }

    /// Returns when [`Member::flush`] must run next.
    pub fn poll_timeout(&self) -> Option<Time> {
        let destinations_timeout = self.destination_requests.front().map(|request| request.0);
        [
            self.calls.poll_timeout(),
            self.queries.poll_timeout(&self.calls),
            self.inbox.poll_timeout(),
            destinations_timeout,
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Prepares for exit: from the next flush on, acks are saved without delay, and no event is delivered.
    pub fn begin_drain(&mut self) {
        self.inbox.begin_drain();
    }

    /// Returns whether the acks of `group` so far, replicated or not, cover `sequence` and `event_id`.
    pub fn is_acknowledged(&self, group: &GroupName, sequence: Sequence, event_id: EventId) -> bool {
        self.inbox.is_acknowledged(group, sequence, event_id)
    }

    /// Returns whether an ack is not known to be replicated.
    pub fn has_unsaved_acks(&self) -> bool {
        self.inbox.has_unsaved_acks()
    }

    /// Returns the acks that are not known to be replicated, other than that of `long_absence`.
    pub fn list_unsaved_acks(&self) -> Vec<UnsavedAck> {
        self.inbox.list_unsaved_acks()
    }

    /// Returns the state of `long_absence`, which the driver writes to the subscribers.
    pub fn get_absence_state(&mut self) -> &mut AbsenceState {
        &mut self.inbox.absence
    }

    /// See [`AbsenceState::is_due`].
    pub fn is_absence_notice_due(&self) -> bool {
        self.inbox.absence.is_due()
    }

    /// Returns whether an operation has yet to end.
    pub fn has_pending_calls(&self) -> bool {
        self.calls.get_pending_count() > 0
    }

    /// Returns whether a backlog is being fetched.
    pub fn is_catching_up(&self) -> bool {
        self.inbox.is_catching_up()
    }

    /// Returns the counters.
    pub fn statistics(&self) -> MemberStatistics {
        let (pending_calls, groups) = (self.calls.get_pending_count() as u64, self.inbox.get_group_count() as u64);
        let (buffered_bytes, spooled_bytes) = self.inbox.get_buffered_bytes();
        MemberStatistics {
            pending_calls,
            groups,
            buffered_bytes: buffered_bytes as u64,
            spooled_bytes: spooled_bytes as u64,
            ..self.outbox.statistics
        }
    }
}
