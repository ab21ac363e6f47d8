//! Replays the connections of one session, and checks each event against the filters that the device knows of.

use std::collections::{BTreeMap, BTreeSet};

use listcast_edge::{
    Delivery, DeliveryId, DeviceCommand, DeviceEvent, DeviceMessage, Filter, FilterEnd, get_device_id, matches_subject,
};
use listcast_group::{GapReason, GroupName, Operation, Response, Sequence};

use super::log::Log;
use crate::RunConfiguration;
use crate::check::{Promise, Violation};
use crate::devices::{ConnectionNumber, Item};
use crate::features::FeatureCall;
use crate::history::{History, Stamp};

/// The group and the pattern.
type FilterKey<'a> = (&'a GroupName, &'a str);

#[derive(Clone, Copy)]
struct KnownFilter {
    first_sequence: Sequence,
    /// It is [`Sequence::MAX`] until the filter has ended.
    last_sequence: Sequence,
    options: u64,
}

/// What the device knows of one connection.
#[derive(Default)]
struct Connection<'a> {
    filters: BTreeMap<FilterKey<'a>, KnownFilter>,
    /// The filters that have ended, and may still be owed messages.
    ended_filters: Vec<(FilterKey<'a>, KnownFilter)>,
    /// The groups whose next notice of a removal is a repetition, and ends no filter.
    repeated_removals: BTreeSet<&'a GroupName>,
    /// The unanswered commands by token, and when each was written.
    commands: BTreeMap<u64, (Stamp, &'a DeviceCommand)>,
    /// When each subscribe was written, by its options.
    subscribe_stamps: BTreeMap<u64, Stamp>,
    last_sequences: BTreeMap<&'a GroupName, Sequence>,
    /// The group and the sequence of each message, by its delivery.
    messages: BTreeMap<DeliveryId, (&'a GroupName, Sequence)>,
    last_delivery_id: DeliveryId,
    acknowledged_id: DeliveryId,
    is_disconnecting: bool,
    /// Whether it has had an event. Until then, its claim may follow that of any later connection.
    has_event: bool,
}

pub struct Session<'a> {
    history: &'a History,
    log: &'a Log<'a>,
    name: &'a GroupName,
    connections: BTreeMap<ConnectionNumber, Connection<'a>>,
    /// The first sequences of the filters that the next connection must have, and the filters that it may have.
    required_filters: BTreeMap<FilterKey<'a>, Sequence>,
    allowed_filters: BTreeSet<FilterKey<'a>>,
    /// The ended filters that the next connection must have, unless the device has got all their messages.
    required_ended_filters: Vec<(FilterKey<'a>, KnownFilter)>,
    /// The messages that the device has got, or got a gap for.
    received: BTreeSet<(&'a GroupName, Sequence)>,
    /// The sequence up to which each filter, with its first sequence, is known to have missed nothing.
    complete_sequences: BTreeMap<(FilterKey<'a>, Sequence), Sequence>,
    /// The acks of the connections that have closed in order, and when that was.
    saved_acks: BTreeMap<&'a GroupName, (Stamp, Sequence)>,
    /// The last state that the device knows to be saved, and the later ones that it has tried to save, by their tokens.
    saved_state: &'a [u8],
    attempted_states: BTreeMap<u64, &'a [u8]>,
}

fn require(condition: bool, promise: Promise, details: impl FnOnce() -> String) -> Result<(), Violation> {
    if condition { Ok(()) } else { promise.fail(details()) }
}

impl<'a> Session<'a> {
    pub fn new(history: &'a History, log: &'a Log<'a>, name: &'a GroupName) -> Self {
        let (connections, required_filters, allowed_filters, received, complete_sequences, saved_acks) =
            Default::default();
        Self {
            history,
            log,
            name,
            connections,
            required_filters,
            allowed_filters,
            required_ended_filters: Vec::new(),
            received,
            complete_sequences,
            saved_acks,
            saved_state: Default::default(),
            attempted_states: BTreeMap::new(),
        }
    }

    /// Returns whether a connection that has started before `stamp` may have ended the session.
    fn may_have_ended(&self, stamp: Stamp) -> bool {
        let connections = self.history.devices.connections.iter();
        connections.filter(|(start, options)| *start < stamp && options.session == *self.name).any(|(_, options)| {
            options.is_clean || options.expiry.is_some_and(|expiry| expiry < RunConfiguration::LONG_RETENTION)
        })
    }

    /// Returns whether a connection of the session has started before `stamp` under protocol version 5.
    fn has_version_5_connection(&self, stamp: Stamp) -> bool {
        let devices = &self.history.devices;
        let mut connections = devices.version_5_connections.iter().map(|&number| &devices.connections[number]);
        connections.any(|(start, options)| *start < stamp && options.session == *self.name)
    }

    /// Returns the calls to `group` that may have ended the device's membership.
    fn iter_removals(&self, group: &GroupName) -> impl Iterator<Item = &'a FeatureCall> {
        let leave = Operation::Leave { peer: Some(get_device_id(self.name)) };
        let calls = self.history.devices.calls.iter().filter(move |call| call.request.group == *group);
        calls.filter(move |call| call.request.operation == Operation::Delete || call.request.operation == leave)
    }

    fn list_filters(&self, number: ConnectionNumber, group: &GroupName) -> Vec<(FilterKey<'a>, KnownFilter)> {
        let Connection { filters, ended_filters, .. } = &self.connections[&number];
        let filters = filters.iter().map(|(&key, &filter)| (key, filter)).chain(ended_filters.iter().copied());
        filters.filter(|((name, _), _)| *name == group).collect()
    }

    /// Checks that the filters of the connection in `group` have missed no message up to `through`.
    fn check_received(
        &mut self,
        number: ConnectionNumber,
        group: &'a GroupName,
        through: Sequence,
    ) -> Result<(), Violation> {
        self.list_filters(number, group)
            .into_iter()
            .try_for_each(|(key, filter)| self.check_filter(key, filter, through))
    }

    fn check_filter(&mut self, key: FilterKey<'a>, filter: KnownFilter, through: Sequence) -> Result<(), Violation> {
        let ((group, pattern), KnownFilter { first_sequence, last_sequence, .. }) = (key, filter);
        let complete = self.complete_sequences.entry((key, first_sequence)).or_insert(first_sequence - 1);
        let through = through.min(last_sequence);
        let mut owed = self
            .log
            .iter_saved(group, complete.saturating_add(1), through)
            .filter(|(_, send)| matches_subject(pattern, send.subject));
        if let Some((_, send)) = owed.find(|(sequence, _)| !self.received.contains(&(group, *sequence))) {
            return Promise::SavedIsDelivered
                .fail(format!("the filter {key:?} from {first_sequence} has missed {send:?}"));
        }
        *complete = through.max(*complete);
        Ok(())
    }

    /// Checks that the messages from `boundary` on are those saved after some instant from `start` to `end`.
    fn check_boundary(
        &self,
        group: &'a GroupName,
        boundary: Sequence,
        start: Option<Stamp>,
        end: Stamp,
    ) -> Result<(), Violation> {
        let misplaced =
            self.log.iter_saved(group, 0, Sequence::MAX).find(|(sequence, send)| match *sequence < boundary {
                true => end < send.start,
                false => send.end.is_some_and(|saved| Some(saved) < start),
            });
        require(misplaced.is_none(), Promise::MembershipBoundaries, || format!("{boundary} misplaces {misplaced:?}"))
    }

    fn advance_sequence(
        &mut self,
        number: ConnectionNumber,
        group: &'a GroupName,
        (first, last): (Sequence, Sequence),
    ) -> Result<(), Violation> {
        let previous = self.connections.entry(number).or_default().last_sequences.insert(group, last).unwrap_or(0);
        require(previous < first && first <= last, Promise::NoDuplicates, || {
            format!("it follows the sequence {previous}")
        })?;
        let start = self.history.devices.connections[number].0;
        let saved_ack = self.saved_acks.get(group).filter(|(stamp, sequence)| *stamp < start && first <= *sequence);
        require(saved_ack.is_none(), Promise::AcksHold, || {
            format!("a closed connection has acknowledged {saved_ack:?}")
        })?;
        self.check_received(number, group, first - 1)?;
        self.received.extend(self.log.iter_saved(group, first, last).map(|(sequence, _)| (group, sequence)));
        Ok(())
    }

    fn check_message(
        &mut self,
        number: ConnectionNumber,
        group: &'a GroupName,
        message: &DeviceMessage,
        options: &[u64],
    ) -> Result<(), Violation> {
        let (sequence, mut filters) = (message.sequence, self.list_filters(number, group));
        filters.retain(|((_, pattern), filter)| {
            (filter.first_sequence..=filter.last_sequence).contains(&sequence)
                && matches_subject(pattern, &message.headers.subject)
        });
        let expected = BTreeSet::from_iter(filters.iter().map(|(_, filter)| filter.options));
        let is_expected =
            !expected.is_empty() && expected.len() <= options.len() && expected == options.iter().copied().collect();
        require(is_expected, Promise::MembershipBoundaries, || format!("it matches the filters {expected:?}"))?;
        for (_, response) in self.iter_removals(group).filter_map(FeatureCall::get_response) {
            let (Response::Left { last_sequence } | Response::Deleted { last_sequence }) = *response else { continue };
            let is_removed =
                filters.iter().any(|(_, filter)| (filter.first_sequence..sequence).contains(&last_sequence));
            require(!is_removed, Promise::MembershipBoundaries, || {
                format!("the device was removed at {last_sequence}")
            })?;
        }
        self.advance_sequence(number, group, (sequence, sequence))
    }

    fn check_value(
        &self,
        number: ConnectionNumber,
        group: &'a GroupName,
        value: &DeviceMessage,
        options: u64,
    ) -> Result<(), Violation> {
        let subject = value.headers.subject.as_str();
        let is_selected = |((_, pattern), filter): &(FilterKey, KnownFilter)| {
            filter.options == options && matches_subject(pattern, subject)
        };
        let start = self.connections[&number].subscribe_stamps.get(&options).copied();
        let mut later = self.log.iter_saved(group, value.sequence + 1, Sequence::MAX);
        let is_replaced = later.any(|(_, send)| {
            send.is_retained && send.subject == subject && send.end.is_some_and(|end| Some(end) < start)
        });
        let is_valid =
            value.is_retained && !value.payload.is_empty() && self.list_filters(number, group).iter().any(is_selected);
        require(is_valid && !is_replaced, Promise::ExactReads, || "it is no current value of a new filter".into())
    }

    fn get_shortest_retention(&self) -> std::time::Duration {
        self.history.retention_settings.iter().map(|setting| setting.period).min().unwrap_or_default()
    }

    fn check_gap(
        &self,
        stamp: Stamp,
        group: &'a GroupName,
        (first, last): (Sequence, Sequence),
        reason: GapReason,
    ) -> Result<(), Violation> {
        if reason == GapReason::Purged {
            let mut calls =
                self.history.devices.calls.iter().filter(|call| call.start < stamp && call.request.group == *group);
            let is_purged = calls.any(|call| call.request.operation == Operation::Purge);
            return require(is_purged, Promise::GapOnlyIfPurged, || "nobody has purged the group".into());
        }
        let retention = self.get_shortest_retention();
        let recent = self.log.iter_saved(group, first, last).find(|(_, send)| stamp.time - send.start.time < retention);
        // The gap of a dormant member, which has been behind for seven periods, reaches up to its return.
        let oldest = self.log.iter_saved(group, first, last).next();
        let recent = recent.filter(|_| oldest.is_none_or(|(_, send)| stamp.time - send.start.time < 7 * retention));
        let is_expired =
            reason == GapReason::Expired && recent.is_none() && retention < RunConfiguration::LONG_RETENTION;
        require(is_expired, Promise::GapOnlyIfExpired, || format!("it includes {recent:?}"))
    }

    /// Returns whether an ended filter starts at `first_sequence`, and is so old that the group can have dropped its
    /// membership with the cursor. Its gap then includes the acknowledged messages.
    fn may_be_dropped_filter(
        &self,
        (stamp, number): (Stamp, ConnectionNumber),
        group: &'a GroupName,
        first_sequence: Sequence,
    ) -> bool {
        let mut ended_filters = self.connections[&number].ended_filters.iter();
        let oldest = self.log.iter_saved(group, first_sequence, Sequence::MAX).next();
        ended_filters.any(|((name, _), filter)| *name == group && filter.first_sequence == first_sequence)
            && oldest.is_some_and(|(_, send)| stamp.time - send.start.time >= 7 * self.get_shortest_retention())
    }

    fn check_removal(
        &mut self,
        (stamp, number): (Stamp, ConnectionNumber),
        group: &'a GroupName,
        last_sequence: Option<Sequence>,
    ) -> Result<(), Violation> {
        let may_be_dropped = self.get_shortest_retention() < RunConfiguration::LONG_RETENTION;
        let has_cause =
            self.iter_removals(group).any(|call| call.start < stamp) && (last_sequence.is_some() || may_be_dropped);
        require(has_cause, Promise::MembershipEvents, || "no call explains the removal".into())?;
        if self.connections.entry(number).or_default().repeated_removals.remove(group) {
            return Ok(());
        }
        self.check_received(number, group, last_sequence.unwrap_or(0))?;
        let connection = self.connections.entry(number).or_default();
        connection.filters.retain(|(name, _), _| *name != group);
        connection.ended_filters.retain(|((name, _), _)| *name != group);
        self.required_ended_filters.retain(|((name, _), _)| *name != group);
        self.required_filters.retain(|(name, _), _| *name != group);
        Ok(())
    }

    fn check_delivery(
        &mut self,
        (stamp, number): (Stamp, ConnectionNumber),
        id: DeliveryId,
        group: &'a GroupName,
        delivery: &Delivery,
    ) -> Result<(), Violation> {
        let (connection, window) =
            (self.connections.entry(number).or_default(), self.history.devices.connections[number].1.window);
        connection.last_delivery_id += 1;
        let is_in_window = id == connection.last_delivery_id && id <= connection.acknowledged_id + u64::from(window);
        require(is_in_window, Promise::NoDuplicates, || {
            format!("it is out of order, or beyond the window of {window}")
        })?;
        match *delivery {
            Delivery::Message(ref message, ref options) => {
                connection.messages.insert(id, (group, message.sequence));
                self.check_message(number, group, message, options)
            }
            Delivery::Value(ref value, options) => self.check_value(number, group, value, options),
            Delivery::Gap { first_sequence, last_sequence, reason } => {
                self.check_gap(stamp, group, (first_sequence, last_sequence), reason)?;
                if reason == GapReason::Expired && self.may_be_dropped_filter((stamp, number), group, first_sequence) {
                    self.saved_acks.remove(group);
                }
                self.advance_sequence(number, group, (first_sequence, last_sequence))
            }
            Delivery::Removed { last_sequence } => self.check_removal((stamp, number), group, last_sequence),
        }
    }

    fn check_state(&self, (stamp, number): (Stamp, ConnectionNumber), state: &[u8]) -> Result<(), Violation> {
        let is_kept = state == self.saved_state || self.attempted_states.values().any(|attempt| *attempt == state);
        let is_clean = self.history.devices.connections[number].1.is_clean;
        let is_valid = (is_kept && !is_clean) || (state.is_empty() && self.may_have_ended(stamp));
        require(is_valid, Promise::SessionsHold, || format!("the session has saved the state {:?}", self.saved_state))
    }

    fn check_connected(
        &mut self,
        (stamp, number): (Stamp, ConnectionNumber),
        subscriptions: &'a [(GroupName, Filter)],
    ) -> Result<(), Violation> {
        let connection = self.connections.entry(number).or_default();
        let mut filters = BTreeMap::new();
        for &(ref group, Filter { ref pattern, options, first_sequence, end, .. }) in subscriptions {
            let (key, filter) =
                ((group, pattern.as_str()), KnownFilter { first_sequence, last_sequence: Sequence::MAX, options });
            match end {
                None => _ = filters.insert(key, filter),
                Some(FilterEnd::Unsubscribed(last_sequence)) => {
                    connection.ended_filters.push((key, KnownFilter { last_sequence, ..filter }));
                }
                Some(FilterEnd::Removed(_)) => _ = connection.repeated_removals.insert(group),
            }
        }
        let ended_filters = connection.ended_filters.clone();
        for (key, filter) in std::mem::replace(&mut self.required_ended_filters, ended_filters.clone()) {
            let is_kept =
                ended_filters.iter().any(|next| (next.0, next.1.first_sequence) == (key, filter.first_sequence));
            if !is_kept && !self.may_have_ended(stamp) && !self.has_version_5_connection(stamp) {
                self.check_filter(key, filter, Sequence::MAX)?;
            }
        }
        let is_clean = self.history.devices.connections[number].1.is_clean;
        let extra = filters.keys().find(|key| is_clean || !self.allowed_filters.contains(key));
        require(extra.is_none(), Promise::SessionsHold, || format!("the session must not have the filter {extra:?}"))?;
        let is_missing = |(key, first): &(&FilterKey, &Sequence)| {
            filters.get(key).is_none_or(|filter| filter.first_sequence != **first)
        };
        let missing = self.required_filters.iter().find(is_missing).filter(|_| !self.may_have_ended(stamp));
        require(missing.is_none(), Promise::SessionsHold, || format!("the session has lost the filter {missing:?}"))?;
        let (mut subscribed, mut unsubscribed) = (BTreeSet::new(), BTreeSet::new());
        self.iter_pending_commands(number).for_each(|command| match command {
            DeviceCommand::Subscribe(_, request) => _ = subscribed.insert((&request.group, request.pattern.as_str())),
            DeviceCommand::Unsubscribe(_, group, pattern) => _ = unsubscribed.insert((group, pattern.as_str())),
            _ => {}
        });
        self.allowed_filters = filters.keys().copied().chain(subscribed).collect();
        let kept = filters.iter().filter(|(key, _)| !unsubscribed.contains(key));
        self.required_filters = kept.map(|(&key, filter)| (key, filter.first_sequence)).collect();
        self.connections.entry(number).or_default().filters = filters;
        Ok(())
    }

    /// Returns the unanswered commands of the connection, and of those that may still take the session from it.
    fn iter_pending_commands(&self, number: ConnectionNumber) -> impl Iterator<Item = &'a DeviceCommand> {
        let connections = self.connections.iter().filter(move |(next, other)| **next == number || !other.has_event);
        connections.flat_map(|(_, connection)| connection.commands.values().map(|&(_, command)| command))
    }

    /// Returns whether a subscribe, or else an unsubscribe, of `key` is among [`Self::iter_pending_commands`].
    fn has_pending_change(&self, number: ConnectionNumber, key: FilterKey, is_subscribe: bool) -> bool {
        self.iter_pending_commands(number).any(|command| match command {
            DeviceCommand::Subscribe(_, request) => is_subscribe && (&request.group, request.pattern.as_str()) == key,
            DeviceCommand::Unsubscribe(_, group, pattern) => !is_subscribe && (group, pattern.as_str()) == key,
            _ => false,
        })
    }

    fn check_answer(
        &mut self,
        (stamp, number): (Stamp, ConnectionNumber),
        token: u64,
        event: &DeviceEvent,
    ) -> Result<(), Violation> {
        let connection = self.connections.entry(number).or_default();
        match (connection.commands.remove(&token), event) {
            (Some((start, DeviceCommand::Subscribe(_, request))), &DeviceEvent::Subscribed(_, Ok(first_sequence))) => {
                let key = (&request.group, request.pattern.as_str());
                connection.subscribe_stamps.insert(request.options, start);
                let old = connection.filters.insert(
                    key,
                    KnownFilter { first_sequence, last_sequence: Sequence::MAX, options: request.options },
                );
                let is_kept = old.is_none_or(|old| old.first_sequence == first_sequence);
                require(is_kept, Promise::MembershipBoundaries, || "it has moved the start of a filter".into())?;
                if !self.has_pending_change(number, key, false) {
                    self.required_filters.insert(key, first_sequence);
                }
                self.check_boundary(key.0, first_sequence, old.is_none().then_some(start), stamp)
            }
            (
                Some((start, DeviceCommand::Unsubscribe(_, group, pattern))),
                &DeviceEvent::Unsubscribed(_, last_sequence),
            ) => {
                let key = (group, pattern.as_str());
                let filter = connection.filters.remove(&key);
                require(filter.is_some() == last_sequence.is_some(), Promise::MembershipBoundaries, || {
                    format!("had_filter is {}", filter.is_some())
                })?;
                if let Some((filter, last_sequence)) = filter.zip(last_sequence) {
                    let ended = (key, KnownFilter { last_sequence, ..filter });
                    connection.ended_filters.push(ended);
                    self.required_ended_filters.push(ended);
                    self.check_boundary(group, last_sequence + 1, Some(start), stamp)?;
                }
                if !self.has_pending_change(number, key, true) {
                    self.allowed_filters.remove(&key);
                }
                Ok(())
            }
            (Some((_, DeviceCommand::SaveState(_, state))), DeviceEvent::StateSaved(_)) => {
                self.saved_state = state;
                // The claim of a connection without an event may follow this one's, and its commands with it.
                let is_early = |token: &u64| {
                    self.connections.values().any(|next| !next.has_event && next.commands.contains_key(token))
                };
                self.attempted_states.retain(|other, _| *other > token || is_early(other));
                Ok(())
            }
            (Some((_, DeviceCommand::Subscribe(..))), DeviceEvent::Subscribed(..))
            | (Some((_, DeviceCommand::Publish(..))), DeviceEvent::Published(..)) => Ok(()),
            (command, _) => Promise::CallsEnd.fail(format!("it answers {command:?}")),
        }
    }

    pub fn replay_item(&mut self, stamp: Stamp, number: ConnectionNumber, item: &'a Item) -> Result<(), Violation> {
        let connection = self.connections.entry(number).or_default();
        connection.has_event |= matches!(item, Item::Event(_));
        match item {
            Item::Command(_) if connection.is_disconnecting => {}
            Item::Command(DeviceCommand::Disconnect { .. }) => connection.is_disconnecting = true,
            Item::Command(
                DeviceCommand::StartDeliveries { .. }
                | DeviceCommand::DiscardWill
                | DeviceCommand::YieldClaim { .. }
                | DeviceCommand::ConfirmClaim,
            )
            | Item::Event(
                DeviceEvent::ClaimPrepared
                | DeviceEvent::ReleaseRequested
                | DeviceEvent::Deleted(_)
                | DeviceEvent::RepetitionsEnded(_),
            ) => {}
            Item::Command(DeviceCommand::Revoke(..) | DeviceCommand::ListFilters(_)) => {
                return Promise::CallsEnd.fail("the checker has no model of this command");
            }
            Item::Command(DeviceCommand::Ack(id)) => connection.acknowledged_id = *id,
            Item::Command(command @ DeviceCommand::Publish(token, _)) => {
                _ = connection.commands.insert(*token, (stamp, command))
            }
            Item::Command(command @ DeviceCommand::Subscribe(token, request)) => {
                connection.commands.insert(*token, (stamp, command));
                self.allowed_filters.insert((&request.group, &request.pattern));
            }
            Item::Command(command @ DeviceCommand::Unsubscribe(token, group, pattern)) => {
                connection.commands.insert(*token, (stamp, command));
                self.required_filters.remove(&(group, pattern.as_str()));
            }
            Item::Command(command @ DeviceCommand::SaveState(token, state)) => {
                connection.commands.insert(*token, (stamp, command));
                self.attempted_states.insert(*token, state);
            }
            Item::Event(DeviceEvent::Connected { subscriptions, state, .. }) => {
                self.check_state((stamp, number), state)?;
                return self.check_connected((stamp, number), subscriptions);
            }
            Item::Event(DeviceEvent::Delivery(id, group, delivery)) => {
                return self.check_delivery((stamp, number), *id, group, delivery);
            }
            Item::Event(
                event @ (DeviceEvent::Subscribed(token, _)
                | DeviceEvent::Unsubscribed(token, _)
                | DeviceEvent::Filters(token, _)
                | DeviceEvent::StateSaved(token)
                | DeviceEvent::Published(token, _)),
            ) => return self.check_answer((stamp, number), *token, event),
            Item::Event(DeviceEvent::Closed(Ok(()))) => {
                for (_, &(group, sequence)) in connection.messages.range(..=connection.acknowledged_id) {
                    self.saved_acks.insert(group, (stamp, sequence));
                }
            }
            Item::Event(DeviceEvent::Closed(Err(_))) => {}
        }
        Ok(())
    }

    /// Checks that the open connection `number` has all its answers and messages, and no filter in a group that it has lost.
    pub fn check_complete(&mut self, number: ConnectionNumber) -> Result<(), Violation> {
        let connection = self.connections.entry(number).or_default();
        let command = connection.commands.values().next();
        require(command.is_none(), Promise::Progress, || format!("connection {number} has no answer to {command:?}"))?;
        let keys = connection.filters.keys().chain(connection.ended_filters.iter().map(|(key, _)| key));
        let groups = BTreeSet::from_iter(keys.map(|(group, _)| *group));
        let result = groups.into_iter().try_for_each(|group| self.check_received(number, group, Sequence::MAX));
        result.or_else(|violation| {
            violation.promise.fail(format!("connection {number} of {:?}: {}", self.name, violation.details))
        })
    }
}
