//! One connection, from its claim of a session until its last call has ended. An *adoption* is a connection without a
//! device, which does what is due in a session that has no owner.

use crate::edge::Shared;
use crate::outbox::{Caller, Timer};
use crate::publications::Publications;
use crate::stream::{ACK_DELAY, Change, Stream};
use crate::subject::check_pattern;
use crate::topic::move_send;
use crate::window::{OpenDelivery, Window, is_long_wait};
use crate::{
    ConnectionId, Delivery, DeliveryId, DeviceCommand, DeviceEvent, MAX_PENDING_COMMANDS, OpenGroup, Subscribe,
};
use bytes::Bytes;
use listcast_directory::Context;
use listcast_group::device::{
    DeliveredMessage, DeviceAction, DeviceCall, DeviceSend, Epoch, Filter, MAX_SUBSCRIPTION_COUNT, OTHER_DEVICE, Owner,
    SessionScope, SessionState, SessionTerms, StoredWill, YieldTerms, is_transient,
};
use listcast_group::edge::Attachment;
use listcast_group::headers::Headers;
use listcast_group::{ErrorCode, GroupName, Operation, OperationError, Response, Sequence};
use listcast_wire::{Backoff, PeerId, Time};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The intervals at which a claim asks again whether the earlier connection has ended.
const MIN_CLAIM_DELAY: Duration = Duration::from_millis(4);
const MAX_CLAIM_DELAY: Duration = Duration::from_millis(500);

pub(crate) struct Identity {
    pub session: GroupName,
    pub device: PeerId,
    /// The owner's epoch, once its claim is answered.
    pub epoch: Epoch,
}

impl Identity {
    pub fn create_operation(&self, action: DeviceAction) -> Operation {
        Operation::Device(DeviceCall { device: self.device, epoch: self.epoch, action }.into())
    }

    /// A session's fence is its epoch, which a call to a group of the same name would confuse with that of a group.
    pub fn check_group(&self, group: &GroupName) -> Result<(), OperationError> {
        if group.get_hash() == self.session.get_hash() {
            let message = format!("the session {:?} cannot use a group of its own name", self.session);
            return Err(OperationError::refused(ErrorCode::InvalidRequest, message));
        }
        Ok(())
    }
}

/// What a stream needs of its connection and its edge.
pub(crate) struct Link<'a> {
    pub context: &'a Context<'a>,
    pub shared: &'a mut Shared,
    pub id: ConnectionId,
    pub identity: &'a Identity,
    pub window: &'a mut Window,
    /// Whether a device takes deliveries.
    pub is_serving: bool,
    /// Whether the session outlives the connection.
    pub is_durable: bool,
}

impl Link<'_> {
    pub fn push_event(&mut self, event: DeviceEvent) {
        self.shared.outbox.events.push_back((self.id, event));
    }

    pub fn push_delivery(&mut self, group: &GroupName, sequence: Sequence, delivery: Delivery) {
        let statistics = &mut self.shared.outbox.statistics;
        statistics.delivery_count += u64::from(matches!(delivery, Delivery::Message(..)));
        statistics.gap_count += u64::from(matches!(delivery, Delivery::Gap { .. }));
        let message = match &delivery {
            Delivery::Message(message, _) => Some(DeliveredMessage { sequence: message.sequence, is_value: false }),
            Delivery::Value(message, _) => Some(DeliveredMessage { sequence: message.sequence, is_value: true }),
            Delivery::Gap { .. } | Delivery::Removed { .. } => None,
        };
        let id = self.window.push_delivery(self.context.now, OpenDelivery { group: group.clone(), sequence, message });
        self.push_event(DeviceEvent::Delivery(id, group.clone(), delivery));
    }

    pub fn attach(&mut self, name: &GroupName, needs_session: bool) -> u64 {
        let Shared { routes, outbox, .. } = self.shared;
        routes.attach((self.context, outbox), (self.id, self.identity.device), name, needs_session)
    }

    pub fn fetch_messages(&mut self, group: &GroupName, range: (Sequence, Sequence)) {
        let Shared { routes, outbox, .. } = self.shared;
        routes.fetch_messages((self.context, outbox), (self.id, self.identity.device), group, range, self.window.size);
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd)]
enum Phase {
    Claiming,
    /// Waits for the session's record.
    Loading,
    /// Sends the will of an earlier connection if that is due, and clears it.
    SendingWill,
    Established,
}

/// The call to the session's name that the connection waits for.
#[derive(Clone, Copy)]
enum ConnectionCall {
    Claim,
    SaveState(u64),
    ClearDueWill,
    DiscardWill,
    Release,
}

/// A claim that reads the session's epoch before each attempt, and takes effect only under that epoch.
struct PendingClaim {
    terms: SessionTerms,
    scope: Option<Box<SessionScope>>,
    /// How long it waits for an earlier connection, from its first attempt on.
    timeout: Duration,
    deadline: Option<Time>,
    backoff: Backoff,
    is_yielding: bool,
    /// As in [`YieldTerms`].
    first_epoch: Option<Epoch>,
    may_end_filters: bool,
    /// [`crate::ConnectOptions::age`], and when that was given.
    age: (Duration, Time),
    needs_confirmation: bool,
    /// The epoch that waits for [`DeviceCommand::ConfirmClaim`], and whether it was recent.
    unconfirmed_epoch: Option<(Epoch, bool)>,
}

struct Closing {
    discards_will: bool,
    expiry: Option<Duration>,
    is_released: bool,
}

pub(crate) struct Connection {
    id: ConnectionId,
    pub identity: Identity,
    /// The epoch under which the session was offered, if this is an adoption.
    pub adopted_epoch: Option<Epoch>,
    phase: Phase,
    claim: Option<Box<PendingClaim>>,
    /// Whether a device gets the events. That ends with [`DeviceEvent::Closed`].
    has_device: bool,
    is_durable: bool,
    closing: Option<Closing>,
    /// Whether a later owner has the session, so that nothing is left to do.
    is_superseded: bool,
    /// Whether the device has discarded its will, and the record has yet to follow.
    needs_will_discard: bool,
    call: Option<ConnectionCall>,
    /// The attach to the session's name, and the log index of its last answer. A later one shows a takeover.
    attach_id: Option<u64>,
    verified_index: u64,
    /// When that answer has arrived.
    verification_time: Time,
    /// When an ack has last made the streams report their waits.
    report_time: Time,
    publications: Publications,
    /// The states that the device has asked to save, with their tokens.
    unsaved_states: VecDeque<(u64, Bytes)>,
    /// The state in the session's record, until the device has it.
    loaded_state: Bytes,
    is_restored: bool,
    may_be_restored: bool,
    /// The commands from before [`DeviceEvent::Connected`]. Their checks need the session's filters.
    deferred_commands: Vec<DeviceCommand>,
    /// Boxed, because a node of the map has room for eleven.
    streams: BTreeMap<GroupName, Box<Stream>>,
    window: Window,
}

impl Connection {
    /// Returns a connection that has yet to start its claim. With a `window` of size 0, it has no device.
    pub fn new(id: ConnectionId, identity: Identity, window: Window) -> Self {
        Self {
            id,
            identity,
            adopted_epoch: None,
            phase: Phase::Claiming,
            claim: None,
            has_device: window.size > 0,
            is_durable: false,
            closing: None,
            is_superseded: false,
            needs_will_discard: false,
            call: None,
            attach_id: None,
            verified_index: 0,
            verification_time: window.activity_time,
            report_time: window.activity_time,
            publications: Publications::default(),
            unsaved_states: VecDeque::new(),
            loaded_state: Bytes::new(),
            is_restored: false,
            may_be_restored: false,
            deferred_commands: Vec::new(),
            streams: BTreeMap::new(),
            window,
        }
    }

    fn get_owner(&self, context: &Context) -> Owner {
        Owner { edge: context.local, connection: self.id.0 }
    }

    pub fn start_adoption(&mut self, context: &Context, shared: &mut Shared) {
        self.adopted_epoch = Some(self.identity.epoch);
        self.start_call(shared, ConnectionCall::Claim, DeviceAction::Adopt(self.get_owner(context)));
    }

    pub fn start_claim(
        &mut self,
        context: &Context,
        shared: &mut Shared,
        (terms, scope): (SessionTerms, Option<Box<SessionScope>>),
        (timeout, needs_confirmation): (Duration, bool),
        (is_yielding, age): (bool, Duration),
    ) {
        self.is_durable = terms.expiry_millis > 0;
        if (timeout.is_zero() && scope.is_none()) || !context.directory.is_version_6_active() {
            return self.start_call(shared, ConnectionCall::Claim, DeviceAction::Claim(self.get_owner(context), terms));
        }
        let (deadline, backoff, first_epoch) = Default::default();
        let claim = PendingClaim {
            terms,
            scope,
            timeout,
            deadline,
            backoff,
            is_yielding,
            first_epoch,
            may_end_filters: true,
            age: (age, context.now),
            needs_confirmation,
            unconfirmed_epoch: None,
        };
        self.claim = Some(claim.into());
        self.request_epoch(context, shared);
    }

    /// Starts the next attempt to claim the session, unless the connection is closing.
    pub fn request_epoch(&mut self, context: &Context, shared: &mut Shared) {
        if self.closing.is_none() {
            let name = self.identity.session.clone();
            self.attach_id = Some(self.open_link(context, shared).0.attach(&name, false));
        }
    }

    fn send_conditional_claim(
        &mut self,
        context: &Context,
        shared: &mut Shared,
        (epoch, is_epoch_recent): (Epoch, bool),
    ) {
        let owner = self.get_owner(context);
        let Some(claim) = &mut self.claim else { return };
        let waits_for_release = context.now < *claim.deadline.get_or_insert(context.now + claim.timeout);
        let (terms, first_epoch) = (claim.terms.clone(), *claim.first_epoch.get_or_insert(epoch));
        let age_millis = get_millis(claim.age.0.saturating_add(context.now - claim.age.1));
        let yield_terms = claim.is_yielding.then_some(YieldTerms {
            first_epoch,
            may_end_filters: claim.may_end_filters,
            age_millis,
            is_epoch_recent,
        });
        let scope = claim.scope.clone();
        let action = DeviceAction::ConditionalClaim { owner, terms, waits_for_release, yield_terms, scope };
        let operation = Operation::Device(DeviceCall { device: self.identity.device, epoch, action }.into());
        shared.outbox.start_call(Caller::Connection(self.id), &self.identity.session, operation, false);
        self.call = Some(ConnectionCall::Claim);
    }

    pub fn request_release(&self, shared: &mut Shared) {
        if self.is_open() && self.phase == Phase::Established {
            self.push_event(shared, DeviceEvent::ReleaseRequested);
        }
    }

    /// Returns whether the device has acknowledged a delivery, or has waited for the cluster, within `period`.
    pub fn is_active(&self, now: Time, period: Duration) -> bool {
        let change_times = self.streams.values().filter_map(|stream| stream.get_wait_start());
        matches!(self.call, Some(ConnectionCall::SaveState(_)))
            || !self.window.is_stalled(now, period)
            || change_times.chain(self.publications.get_wait_start()).any(|time| is_long_wait(time, now))
    }

    pub fn is_open(&self) -> bool {
        self.has_device && self.closing.is_none()
    }

    /// Returns whether the edge can drop the connection.
    pub fn is_finished(&self) -> bool {
        self.is_superseded || (self.closing.as_ref().is_some_and(|next| next.is_released) && self.streams.is_empty())
    }

    pub fn find_stream(&mut self, group: &GroupName) -> Option<&mut Stream> {
        self.streams.get_mut(group).map(Box::as_mut)
    }

    fn open_link<'a>(
        &'a mut self,
        context: &'a Context<'a>,
        shared: &'a mut Shared,
    ) -> (Link<'a>, &'a mut BTreeMap<GroupName, Box<Stream>>) {
        let is_serving = self.is_open() && self.phase == Phase::Established;
        let Self { id, identity, window, streams, is_durable, .. } = self;
        (Link { context, shared, id: *id, identity, window, is_serving, is_durable: *is_durable }, streams)
    }

    fn push_event(&self, shared: &mut Shared, event: DeviceEvent) {
        shared.outbox.events.extend(self.has_device.then_some((self.id, event)));
    }

    /// Gives the device its last event.
    pub fn dismiss_device(&mut self, shared: &mut Shared, result: Result<(), OperationError>) {
        self.push_event(shared, DeviceEvent::Closed(result));
        self.has_device = false;
    }

    fn begin_closing(&mut self, context: &Context, shared: &mut Shared, discards_will: bool, expiry: Option<Duration>) {
        if self.closing.is_none() {
            self.closing = Some(Closing { discards_will, expiry, is_released: false });
            let (mut link, streams) = self.open_link(context, shared);
            streams.values_mut().for_each(|stream| stream.abandon_device(&mut link));
            self.advance_all_streams(context, shared);
        }
    }

    /// Ends the connection without the device's request. A publication that has not started never will.
    pub fn fail(&mut self, context: &Context, shared: &mut Shared, error: OperationError) {
        // The will of a connection that was never established is void.
        let discards_will = self.window.size > 0 && self.phase != Phase::Established;
        self.dismiss_device(shared, Err(error));
        self.publications.cancel_sends();
        self.unsaved_states.clear();
        self.begin_closing(context, shared, discards_will, None);
    }

    fn handle_takeover(&mut self, context: &Context, shared: &mut Shared) {
        // A device takes `taken_over` for a reason not to reconnect.
        let (code, cause) = match shared.routes.has_paused_since(self.verification_time, context.now) {
            true => (ErrorCode::Unavailable, "was taken from this node during its pause"),
            false => (ErrorCode::TakenOver, "has another connection, or has ended"),
        };
        self.fail(
            context,
            shared,
            OperationError::refused(code, format!("the session {:?} {cause}", self.identity.session)),
        );
        shared.outbox.statistics.takeover_count += 1;
        self.is_superseded = true;
    }

    pub fn handle_command(&mut self, context: &Context, shared: &mut Shared, command: DeviceCommand) {
        match command {
            _ if !self.is_open() => {}
            DeviceCommand::Ack(id) => self.handle_ack(context, shared, id),
            DeviceCommand::YieldClaim { may_end_filters } => {
                if let Some(claim) = &mut self.claim {
                    (claim.is_yielding, claim.may_end_filters) = (true, may_end_filters);
                }
            }
            DeviceCommand::ConfirmClaim => {
                if let Some(epoch) = self.claim.as_mut().and_then(|claim| claim.unconfirmed_epoch.take()) {
                    self.send_conditional_claim(context, shared, epoch);
                }
            }
            DeviceCommand::StartDeliveries { open_groups, max_held_count } if self.window.is_paused => {
                (self.window.is_paused, self.window.max_held_count) = (false, max_held_count.max(1) as usize);
                open_groups.into_iter().for_each(|open| self.reserve_window(context, shared, open));
            }
            DeviceCommand::StartDeliveries { .. } => {}
            DeviceCommand::Disconnect { discards_will, expiry } => {
                self.begin_closing(context, shared, discards_will || self.phase != Phase::Established, expiry);
            }
            _ if self.publications.len() + self.unsaved_states.len() + self.count_changes() >= MAX_PENDING_COMMANDS => {
                let message = format!("the connection has {MAX_PENDING_COMMANDS} unanswered commands");
                self.fail(context, shared, OperationError::refused(ErrorCode::Overloaded, message));
            }
            DeviceCommand::Publish(..) if self.phase != Phase::Established => {
                let message = "a publication must follow the event `Connected`";
                self.fail(context, shared, OperationError::refused(ErrorCode::InvalidRequest, message));
            }
            DeviceCommand::Publish(token, publication) => {
                let target = (publication.group.clone(), publication.topic_origin);
                let terms = (publication.is_refusal_fatal, publication.repeat_terms);
                let first_version = publication.first_topic_version.filter(|_| context.directory.is_version_6_active());
                let send = self.identity.check_group(&target.0).and(publication.encode(&self.identity.session, false));
                self.publications.push_send(Some(token), target, send.map(|(_, send)| send), terms);
                first_version
                    .into_iter()
                    .for_each(|next| self.publications.add_probes(context.directory.tenancy(), next));
            }
            _ if self.phase != Phase::Established => self.deferred_commands.push(command),
            DeviceCommand::DiscardWill => self.needs_will_discard = context.directory.is_version_6_active(),
            DeviceCommand::SaveState(token, state) => self.unsaved_states.push_back((token, state)),
            DeviceCommand::Subscribe(token, request) => {
                let result = check_pattern(&request.pattern).and(self.identity.check_group(&request.group));
                match result.and(self.check_filter_count(&request)) {
                    Ok(()) => {
                        self.push_change(context, shared, request.group.clone(), token, Change::Subscribe(request))
                    }
                    Err(error) => self.push_event(shared, DeviceEvent::Subscribed(token, Err(error))),
                }
            }
            DeviceCommand::Unsubscribe(token, group, _) | DeviceCommand::Revoke(token, group, _)
                if self.identity.check_group(&group).is_err() =>
            {
                self.push_event(shared, DeviceEvent::Unsubscribed(token, None));
            }
            DeviceCommand::Unsubscribe(token, group, pattern) => {
                self.push_change(context, shared, group, token, Change::Unsubscribe(pattern));
            }
            DeviceCommand::Revoke(token, group, pattern) => {
                self.push_change(context, shared, group, token, Change::Revoke(pattern));
            }
            DeviceCommand::ListFilters(token) => {
                self.push_event(shared, DeviceEvent::Filters(token, self.list_filters()))
            }
        }
    }

    fn list_filters(&self) -> Vec<(GroupName, Filter)> {
        let streams = self.streams.iter();
        streams.flat_map(|(group, stream)| stream.iter_requested_filters().map(|next| (group.clone(), next))).collect()
    }

    fn count_changes(&self) -> usize {
        self.deferred_commands.len() + self.streams.values().map(|stream| stream.get_change_count()).sum::<usize>()
    }

    fn check_filter_count(&self, Subscribe { group, pattern, options, .. }: &Subscribe) -> Result<(), OperationError> {
        let stream = self.streams.get(group);
        let is_new = stream.is_none_or(|stream| !stream.list_future_patterns().contains(pattern.as_str()));
        let ends_filter =
            stream.and_then(|stream| stream.find_filter(pattern)).is_some_and(|old| old.options != *options);
        let count = self.streams.values().map(|stream| stream.list_future_patterns().len()).sum::<usize>();
        let filters = self.streams.values().flat_map(|stream| stream.get_filters());
        let kind = match (count, filters.filter(|filter| filter.end.is_some()).count()) {
            (MAX_SUBSCRIPTION_COUNT.., _) if is_new => "subscriptions",
            (_, MAX_SUBSCRIPTION_COUNT..) if is_new || ends_filter => {
                "ended subscriptions with unacknowledged messages"
            }
            _ => return Ok(()),
        };
        let message = format!("a session has at most {MAX_SUBSCRIPTION_COUNT} {kind}");
        Err(OperationError::refused(ErrorCode::InvalidRequest, message))
    }

    fn push_change(&mut self, context: &Context, shared: &mut Shared, group: GroupName, token: u64, change: Change) {
        self.streams.entry(group.clone()).or_insert_with(|| Stream::new(group.clone()).into()).push_change(
            token,
            context.now,
            change,
        );
        self.advance_stream(context, shared, &group);
    }

    fn handle_ack(&mut self, context: &Context, shared: &mut Shared, id: DeliveryId) {
        while let Some(OpenDelivery { group, sequence, .. }) = self.window.pop_delivery(context.now, id) {
            let (mut link, streams) = self.open_link(context, shared);
            let stream = streams.get_mut(&group).expect("a stream outlives its deliveries while the device is there");
            if stream.handle_ack(&mut link, sequence) {
                self.advance_stream(context, shared, &group);
            }
            if context.now - self.report_time >= ACK_DELAY {
                self.report_time = context.now;
                let (mut link, streams) = self.open_link(context, shared);
                streams.values_mut().for_each(|stream| stream.report_wait(&mut link));
            }
        }
    }

    fn reserve_window(&mut self, context: &Context, shared: &mut Shared, open: OpenGroup) {
        let (mut link, streams) = self.open_link(context, shared);
        match streams.iter_mut().find(|(group, stream)| group.get_hash() == open.hash && stream.open_group.is_none()) {
            Some((_, stream)) => {
                link.window.inherited_count += open.delivery_count as usize;
                stream.open_group = Some(open.into());
                stream.finish_repetitions(&mut link);
            }
            None => link.push_event(DeviceEvent::RepetitionsEnded(open.hash)),
        }
    }

    /// Removes the first blocked stream for which the window has room.
    fn pop_blocked_group(&mut self) -> Option<GroupName> {
        let Self { window, streams, .. } = self;
        let has_room = |group| window.has_room(streams.get(group).is_some_and(|stream| stream.is_repeating()));
        let index = window.has_room(true).then(|| window.blocked_groups.iter().position(has_room))??;
        window.blocked_groups.remove(index)
    }

    fn advance_blocked_streams(&mut self, context: &Context, shared: &mut Shared) {
        while self.is_open()
            && let Some(group) = self.pop_blocked_group()
        {
            self.streams.get_mut(&group).into_iter().for_each(|stream| stream.is_blocked = false);
            self.advance_stream(context, shared, &group);
        }
    }

    pub fn advance_stream(&mut self, context: &Context, shared: &mut Shared, group: &GroupName) {
        let (is_established, is_open) = (self.phase == Phase::Established, self.is_open());
        let (mut link, streams) = self.open_link(context, shared);
        let Some(stream) = streams.get_mut(group) else { return };
        if is_established {
            stream.advance(&mut link);
        }
        // The streams of a connection that was never established are left to the next owner.
        if stream.is_finished(!is_open) || !(is_open || is_established) {
            streams.remove(group);
        }
    }

    fn advance_all_streams(&mut self, context: &Context, shared: &mut Shared) {
        Vec::from_iter(self.streams.keys().cloned())
            .iter()
            .for_each(|group| self.advance_stream(context, shared, group));
    }

    fn start_call(&mut self, shared: &mut Shared, call: ConnectionCall, action: DeviceAction) {
        let operation = self.identity.create_operation(action);
        // A repeated claim could take the session from the device's next connection.
        let is_repeated = !matches!(call, ConnectionCall::Claim);
        shared.outbox.start_call(Caller::Connection(self.id), &self.identity.session, operation, is_repeated);
        self.call = Some(call);
    }

    /// Takes the connection's own next steps.
    pub fn advance(&mut self, context: &Context, shared: &mut Shared) {
        self.advance_blocked_streams(context, shared);
        if self.phase == Phase::Established && self.window.size == 0 && self.streams.is_empty() {
            self.begin_closing(context, shared, false, None);
        }
        self.publications.follow_namespaces(context.directory.tenancy());
        while let Some((token, result, has_failed)) = self.publications.poll_answer() {
            let error = result.as_ref().err().cloned();
            match (token, &error) {
                (Some(token), _) => self.push_event(shared, DeviceEvent::Published(token, result)),
                (None, Some(error)) => tracing::debug!(session = ?self.identity.session, %error, "a will was refused"),
                (None, None) => {}
            }
            match error.filter(|_| has_failed) {
                Some(error) if is_transient(&error) => self.fail(context, shared, error),
                // The device may have to save its state before it disconnects.
                Some(_) => self.publications.cancel_sends(),
                None => {}
            }
        }
        self.verify_ownership(context, shared);
        self.publications.start_round(context, &mut shared.outbox, self.id, &self.identity);
        if self.call.is_some() || self.is_superseded {
            return;
        }
        if std::mem::take(&mut self.needs_will_discard) {
            return self.start_call(shared, ConnectionCall::DiscardWill, DeviceAction::DiscardWill);
        }
        match (self.unsaved_states.pop_front(), &self.closing) {
            (Some((token, state)), _) => {
                self.start_call(shared, ConnectionCall::SaveState(token), DeviceAction::SetState(state));
            }
            _ if !self.publications.is_idle() => {}
            (None, &Some(Closing { discards_will, expiry, is_released: false })) => {
                let owner = self.get_owner(context);
                let is_withdrawn = self.adopted_epoch.is_none() && self.phase != Phase::Established && expiry.is_none();
                let action = match is_withdrawn && context.directory.is_version_6_active() {
                    true => DeviceAction::Withdraw(owner),
                    false => DeviceAction::Release { owner, discards_will, expiry_millis: expiry.map(get_millis) },
                };
                self.start_call(shared, ConnectionCall::Release, action);
            }
            (None, None) if self.phase == Phase::SendingWill => {
                self.start_call(shared, ConnectionCall::ClearDueWill, DeviceAction::ClearDueWill);
            }
            (None, _) => {}
        }
    }

    /// Keeps the connection attached to its session's name, whose floor rises with each takeover.
    fn verify_ownership(&mut self, context: &Context, shared: &mut Shared) {
        let name = &self.identity.session;
        if self.closing.is_some() {
            return shared.routes.detach(&mut shared.outbox, self.id, name, self.attach_id.take());
        }
        let is_verified = self.verified_index > 0
            && shared.routes.get_route(name).is_some_and(|route| route.is_current(self.verified_index));
        if self.phase != Phase::Claiming && self.attach_id.is_none() && !is_verified {
            let (name, needs_session) = (name.clone(), self.phase == Phase::Loading);
            self.attach_id = Some(self.open_link(context, shared).0.attach(&name, needs_session));
        }
    }

    pub fn handle_attachment(&mut self, context: &Context, shared: &mut Shared, attachment: Attachment) {
        let Attachment { epoch, status, session, is_epoch_recent, retention_millis, .. } = attachment;
        let (name, is_session) = (status.group.clone(), status.group == self.identity.session);
        if self.phase == Phase::Claiming {
            self.attach_id = None;
            match self.claim.as_mut().filter(|claim| claim.needs_confirmation) {
                Some(claim) => {
                    claim.unconfirmed_epoch = Some((epoch, is_epoch_recent));
                    self.push_event(shared, DeviceEvent::ClaimPrepared);
                }
                None => self.send_conditional_claim(context, shared, (epoch, is_epoch_recent)),
            }
        } else if epoch > self.identity.epoch || (is_session && epoch < self.identity.epoch) {
            self.handle_takeover(context, shared);
        } else if is_session {
            (self.attach_id, self.verified_index, self.verification_time) = (None, status.log_index, context.now);
            if self.phase == Phase::Loading {
                self.load_session(context, shared, session.unwrap_or_default());
            }
        } else if let Some(stream) = self.streams.get_mut(&name) {
            stream.handle_attachment(status, retention_millis);
            self.advance_stream(context, shared, &name);
        }
    }

    fn load_session(
        &mut self,
        context: &Context,
        shared: &mut Shared,
        SessionState { groups, due_will, front_end_state, is_restored, has_displaced_will, may_be_restored }: SessionState,
    ) {
        (self.loaded_state, self.is_restored, self.may_be_restored) = (front_end_state, is_restored, may_be_restored);
        for (group, filters) in groups {
            self.streams.entry(group.clone()).or_insert_with(|| Stream::new(group).into()).load_filters(filters);
        }
        if due_will.is_none() && !has_displaced_will {
            return self.establish(context, shared);
        }
        if let Some((epoch, StoredWill { mut group, mut send, token, .. })) = due_will
            && token.is_none_or(|token| !token.is_kicked(context.directory.tenancy().kicks()))
        {
            let is_namespace =
                Headers::decode_prefix(self.identity.device, &send.payload).and_then(|next| next.is_namespace_topic);
            let origin = is_namespace
                .map(|next| move_send(context.directory.tenancy(), (&mut group, &mut send), next))
                .transpose();
            let send = origin.clone().map(|_| DeviceSend { idempotency_key: Some(format!("$will/{epoch}")), ..send });
            self.publications.push_send(None, (group, origin.unwrap_or_default()), send, (false, None));
        }
        self.phase = Phase::SendingWill;
    }

    fn establish(&mut self, context: &Context, shared: &mut Shared) {
        self.phase = Phase::Established;
        let (subscriptions, state) = (self.list_filters(), std::mem::take(&mut self.loaded_state));
        let event = DeviceEvent::Connected {
            device: self.identity.device,
            subscriptions,
            state,
            is_restored: self.is_restored,
            may_be_restored: self.may_be_restored,
        };
        self.push_event(shared, event);
        for command in std::mem::take(&mut self.deferred_commands) {
            self.handle_command(context, shared, command);
        }
        self.advance_all_streams(context, shared);
    }

    /// Handles the result of a call of the connection, of one of its streams, or of one of its publications.
    pub fn handle_result(
        &mut self,
        (context, shared): (&Context, &mut Shared),
        caller: Caller,
        result: Result<Response, OperationError>,
    ) {
        if result.as_ref().is_err_and(|error| error.code == ErrorCode::Superseded) {
            return self.handle_takeover(context, shared);
        }
        if let Caller::Stream(_, group) = &caller {
            let (mut link, streams) = self.open_link(context, shared);
            streams.get_mut(group).expect("a stream outlives its call").handle_result(&mut link, result);
            return self.advance_stream(context, shared, group);
        }
        let number = result.map(|response| match response {
            Response::Sent { sequence } | Response::Acked { sequence } => sequence,
            _ => 0,
        });
        if let Caller::Publication(_, send_number) = caller {
            self.publications.get_wait_start().into_iter().for_each(|time| self.window.finish_wait(time, context.now));
            shared.outbox.statistics.publication_count +=
                u64::from(self.publications.handle_result(send_number, number));
            return;
        }
        match (self.call.take().expect("only a connection with a call gets a result"), number) {
            (ConnectionCall::Claim, Ok(0)) if let Some(claim) = &mut self.claim => {
                let delay = claim.backoff.next_delay(MIN_CLAIM_DELAY, MAX_CLAIM_DELAY);
                shared.outbox.timers.set(Timer::RepeatClaim(self.id), context.now + delay);
            }
            (ConnectionCall::Claim, Ok(OTHER_DEVICE))
                if let Some(PendingClaim { scope: Some(scope), first_epoch, .. }) = self.claim.as_deref_mut() =>
            {
                (self.identity.device, *first_epoch) = (scope.get_other_device(self.identity.device), None);
                self.request_epoch(context, shared);
            }
            (ConnectionCall::Claim, Ok(epoch)) => {
                (self.identity.epoch, self.phase, self.claim) = (epoch, Phase::Loading, None);
            }
            (ConnectionCall::SaveState(token), Ok(_)) => {
                // The front end may have held its deliveries back until now.
                self.window.activity_time = context.now;
                self.push_event(shared, DeviceEvent::StateSaved(token));
            }
            (ConnectionCall::Claim | ConnectionCall::SaveState(_), Err(error)) => self.fail(context, shared, error),
            (ConnectionCall::ClearDueWill, _) if self.closing.is_none() => self.establish(context, shared),
            (ConnectionCall::ClearDueWill | ConnectionCall::DiscardWill, _) => {}
            (ConnectionCall::Release, _) => self.closing.iter_mut().for_each(|closing| closing.is_released = true),
        }
    }

    /// Panics if the window, the streams and the routes disagree.
    pub fn check_invariants(&self, shared: &Shared) {
        assert!(
            self.window.deliveries.len() <= self.window.size as usize,
            "connection {} exceeds its window",
            self.id.0
        );
        assert!(!self.is_finished(), "connection {} is finished", self.id.0);
        for (group, stream) in &self.streams {
            let delivery_count = self.window.deliveries.iter().filter(|next| next.group == *group).count();
            let is_routed = shared.routes.get_route(group).is_some_and(|route| route.connections.contains(&self.id));
            stream.check_invariants(delivery_count, is_routed);
        }
    }
}

pub(crate) fn get_millis(duration: Duration) -> u64 {
    u64::try_from(duration.as_millis()).unwrap_or(u64::MAX)
}
