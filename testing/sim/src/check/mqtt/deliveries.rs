//! Checks the PUBLISH packets that a client reads: none is foreign, out of order, repeated at QoS 2, or missing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU16;

use listcast_edge::Delivery;
use listcast_group::{Operation, Sequence};
use rmqtt_codec::types::Publish;
use rmqtt_codec::v5::QoS;
use serde_json::Value;

use super::filters::Filter;
use super::log::{Save, find_edge_number, find_number, find_property, get_group};
use super::require;
use super::sessions::Session;
use crate::check::{Promise, Violation};
use crate::history::Stamp;
use crate::mqtt::{ConnectionNumber, GAP_TOPIC, GROUPS, MqttConnection};

/// A group, and the first and the last of some sequences in it.
type Span<'a> = (&'a str, Sequence, Sequence);

/// What the session has got on all its connections.
#[derive(Default)]
pub struct Inbox<'a> {
    /// The messages and gaps that the client has read and not processed, by the stamps of their packets.
    unprocessed: BTreeMap<Stamp, Span<'a>>,
    processed: BTreeSet<(&'a str, Sequence)>,
    processed_gaps: Vec<Span<'a>>,
    /// The messages that have started an exchange at QoS 2.
    exactly_once: BTreeSet<(&'a str, Sequence)>,
    /// The message of each identifier that has had no PUBREL, and whether it is a retained value.
    held_ids: BTreeMap<NonZeroU16, (&'a str, Sequence, bool)>,
    /// Those of them for which the client has sent no PUBREC.
    pub unanswered_ids: BTreeSet<NonZeroU16>,
}

impl Inbox<'_> {
    pub fn finish_delivery(&mut self, receipt: Stamp) {
        match self.unprocessed.remove(&receipt) {
            Some((group, first, last)) if first == last => _ = self.processed.insert((group, first)),
            span => self.processed_gaps.extend(span),
        }
    }

    fn is_processed(&self, group: &str, sequence: Sequence) -> bool {
        let is_in_gap = |&(name, first, last): &Span| name == group && (first..=last).contains(&sequence);
        self.processed.contains(&(group, sequence)) || self.processed_gaps.iter().any(is_in_gap)
    }
}

/// What one connection has got.
#[derive(Default)]
pub struct Stream<'a> {
    pub number: Option<ConnectionNumber>,
    /// The edge's deliveries after that of the last PUBLISH. They have the sequences, which most packets lack.
    pub edge_deliveries: VecDeque<(&'a str, &'a Delivery)>,
    /// The identifiers of the deliveries that the client has not finished.
    pub open_ids: BTreeSet<NonZeroU16>,
    /// The indexes of the new filters whose retained values are not checked yet.
    pub value_filters: Vec<usize>,
    last_sequences: BTreeMap<&'a str, Sequence>,
    values: BTreeSet<(&'a str, Sequence)>,
}

impl<'a> Session<'a> {
    fn get_connection(&self) -> &'a MqttConnection {
        self.log.connections[self.stream.number.expect("a session starts with a connection")].connection
    }

    /// Returns whether `save` may have expired, or exceeds the client's Maximum Packet Size.
    fn may_be_dropped(&self, Save { message, .. }: Save) -> bool {
        let limit = self.get_connection().connect.max_packet_size;
        message.may_expire || limit.is_some_and(|limit| message.packet_bytes > limit.get() as usize)
    }

    /// Returns whether a SUBSCRIBE for `topic` may have taken effect after the requests of a later connection.
    fn has_filter_of_known_issue_1556(&self, topic: &str) -> bool {
        self.filters
            .list
            .iter()
            .any(|filter| filter.matches_topic(topic) && self.log.has_known_issue_1556(filter.connection))
    }

    fn is_owed(&self, save: Save) -> bool {
        self.filters.find_owed_qos(save, self.log.has_version_5_rules(save.message.start)).is_some()
    }

    /// Checks that the client has what it is owed of `group`, after this connection's last message and up to `through`.
    fn check_received(&self, group: &'a str, through: Sequence) -> Result<(), Violation> {
        let first = self.stream.last_sequences.get(group).map_or(0, |last| last + 1);
        let acceptance = self.stream.number.and_then(|number| self.log.connections[number].acceptance);
        let is_owed = |save: &Save| {
            let is_earlier = acceptance.is_none_or(|(stamp, _)| save.message.start < stamp);
            // Before protocol version 6, only its connection knows of an ended filter.
            let needs_active_filter = is_earlier && self.log.has_version_5_rules(save.message.start);
            self.filters
                .find_owed_qos(*save, needs_active_filter)
                .is_some_and(|qos| qos > QoS::AtMostOnce || !is_earlier)
        };
        let mut saves =
            self.log.iter_saves(group, first, through).filter(|save| !self.inbox.is_processed(group, save.sequence));
        let missed = saves.find(|save| is_owed(save) && !self.may_be_dropped(*save));
        require(missed.is_none(), Promise::SavedIsDelivered, || format!("the session has missed {missed:?}"))
    }

    fn advance_sequence(&mut self, stamp: Stamp, (group, first, last): Span<'a>) -> Result<(), Violation> {
        self.check_received(group, first - 1)?;
        let previous = self.stream.last_sequences.insert(group, last).unwrap_or(0);
        self.inbox.unprocessed.insert(stamp, (group, first, last));
        require(previous < first && first <= last, Promise::NoDuplicates, || {
            format!("{first} follows the sequence {previous}")
        })
    }

    fn check_notice(&mut self, stamp: Stamp, payload: &[u8]) -> Result<(), Violation> {
        let (log, notice) = (self.log, serde_json::from_slice::<Value>(payload).unwrap_or_default());
        if notice["reason"] == "possibly_restored" {
            let may_skip = log.history.marker_loss_time.is_some_and(|time| time <= stamp.time);
            return require(may_skip, Promise::GapOnlyIfExpired, || format!("no lost marker explains {notice}"));
        }
        let Some(group) = GROUPS.into_iter().find(|group| notice["group"] == *group) else {
            return Promise::GapOnlyIfExpired.fail(format!("the notice {notice} names no group of the clients"));
        };
        let [first, last] = ["first_sequence", "last_sequence"].map(|name| notice[name].as_u64());
        self.stream.value_filters.retain(|&index| get_group(self.filters.list[index].text) != group);
        let (has_cause, promise) = match notice["reason"].as_str() {
            Some("removed") => {
                (log.iter_removals(self.client, group).any(|call| call.start < stamp), Promise::MembershipEvents)
            }
            Some("purged") => {
                (log.iter_calls(group, Operation::Purge).any(|call| call.start < stamp), Promise::GapOnlyIfPurged)
            }
            reason => {
                let (retention, saves) =
                    (log.get_shortest_retention(), || log.iter_saves(group, first.unwrap_or(0), last.unwrap_or(0)));
                let is_younger = |save: Save, count: u32| stamp.time - save.message.start.time < count * retention;
                // The gap of a dormant member, which has been behind for seven periods, reaches up to its return.
                let is_early = saves().any(|save| is_younger(save, 1)) && saves().all(|save| is_younger(save, 7));
                (reason == Some("expired") && !log.has_long_retention() && !is_early, Promise::GapOnlyIfExpired)
            }
        };
        require(has_cause, promise, || format!("nothing explains the notice {notice}"))?;
        if let Some((first, last)) = first.zip(last) {
            return self.advance_sequence(stamp, (group, first, last));
        }
        self.check_received(group, last.unwrap_or(0))?;
        self.filters.handle_removal(group, log.has_version_5_rules(self.get_connection().start));
        Ok(())
    }

    /// Returns the retained values that `filter` must get, because they have not changed from its SUBSCRIBE until `stamp`.
    fn list_stable_values(&self, filter: &Filter<'a>, stamp: Stamp) -> Vec<Save<'a>> {
        let (log, group) = (self.log, get_group(filter.text));
        let retained = log
            .iter_saves(group, 0, Sequence::MAX)
            .filter(|save| save.message.is_retained && save.message.start < stamp);
        let mut values = BTreeMap::from_iter(retained.map(|save| (save.message.topic, save)));
        for message in
            log.messages.values().filter(|next| next.is_retained && next.open_attempt_count > 0 && next.start < stamp)
        {
            values.remove(message.topic);
        }
        let is_stable = |save: &Save| save.end < filter.request_stamp && save.message.payload_bytes > 0;
        let may_be_removed = log.iter_removals(self.client, group).any(|call| call.start < stamp);
        values
            .into_values()
            .filter(|save| is_stable(save) && filter.matches_topic(save.message.topic) && !may_be_removed)
            .collect()
    }

    /// Checks that the filters whose SUBACK precedes `boundary` have got their values in `group` before `stamp`.
    fn check_values_received(&mut self, group: &str, boundary: Stamp, stamp: Stamp) -> Result<(), Violation> {
        let is_due = |index: &mut usize| {
            let filter = &self.filters.list[*index];
            get_group(filter.text) == group && filter.answer_stamp < Some(boundary)
        };
        for index in Vec::from_iter(self.stream.value_filters.extract_if(.., is_due)) {
            let filter = &self.filters.list[index];
            let is_missing =
                |save: &Save| !self.stream.values.contains(&(group, save.sequence)) && !self.may_be_dropped(*save);
            let missed =
                self.list_stable_values(filter, stamp).into_iter().find(is_missing).filter(|_| filter.is_active());
            require(missed.is_none(), Promise::ExactReads, || format!("{filter:?} has missed the value {missed:?}"))?;
        }
        Ok(())
    }

    fn check_value(&mut self, save: Save<'a>, publish: &Publish) -> Result<(), Violation> {
        let (topic, group) = (save.message.topic, save.message.get_group());
        let first_request =
            self.filters.iter().find(|filter| filter.matches_topic(topic)).map(|filter| filter.request_stamp);
        let earliest_read = first_request.map(|stamp| stamp.max(self.get_connection().start));
        let mut later = self.log.iter_saves(group, save.sequence + 1, Sequence::MAX);
        let is_replaced =
            later.any(|next| next.message.is_retained && next.message.topic == topic && Some(next.end) < earliest_read);
        self.stream.values.insert((group, save.sequence));
        let is_valid = publish.retain
            && save.message.is_retained
            && save.message.payload_bytes > 0
            && (first_request.is_some() || self.has_filter_of_known_issue_1556(topic));
        require(is_valid && !is_replaced, Promise::ExactReads, || {
            format!("{save:?} is no current value of a new filter")
        })
    }

    fn check_message(&mut self, stamp: Stamp, save: Save<'a>, publish: &Publish) -> Result<(), Violation> {
        let (Save { sequence, message, .. }, group) = (save, save.message.get_group());
        require(
            self.filters.may_select(save) || self.has_filter_of_known_issue_1556(message.topic),
            Promise::MembershipBoundaries,
            || format!("no filter selects {save:?}"),
        )?;
        let min_qos = self.filters.find_owed_qos(save, self.log.has_version_5_rules(message.start));
        // An ended filter leaves the session after its acks, so a repetition may have the QoS of another.
        let min_qos = min_qos.filter(|_| !self.inbox.is_processed(group, sequence));
        let is_intact = min_qos <= Some(publish.qos) && (message.is_retained || !publish.retain);
        require(is_intact, Promise::OneSequence, || format!("expected at least {min_qos:?} for {save:?}"))?;
        let mut later_values = self.stream.values.range((group, sequence + 1)..=(group, Sequence::MAX));
        require(later_values.next().is_none(), Promise::SendOrder, || {
            format!("{save:?} follows a newer retained value")
        })?;
        self.check_values_received(group, message.start, stamp)?;
        self.advance_sequence(stamp, (group, sequence, sequence))
    }

    /// Returns the save that `publish` delivers, and whether that is a retained value.
    fn identify_publish(&mut self, publish: &Publish) -> Option<(Save<'a>, bool)> {
        let position = find_property(publish, "position").and_then(|text| text.parse().ok());
        let later_values = Vec::from_iter(self.stream.edge_deliveries.iter().filter_map(|&(group, delivery)| {
            if let Delivery::Value(value, _) = delivery { Some((group, value.sequence)) } else { None }
        }));
        std::iter::from_fn(|| self.stream.edge_deliveries.pop_front()).find_map(|(group, delivery)| {
            let (Delivery::Message(message, _) | Delivery::Value(message, _)) = delivery else { return None };
            let (save, is_value) =
                (self.log.get_save(group, message.sequence), matches!(delivery, Delivery::Value(..)));
            let is_equal = (save.message.topic, &message.payload) == (&*publish.topic, &publish.payload)
                && find_number(publish).is_none_or(|number| {
                    Some(number) == find_edge_number(&message.payload, &message.headers.properties)
                })
                && position.is_none_or(|position: Sequence| position == message.sequence);
            // The connection drops a message that the client has had at QoS 2, and its value or an equal removal may follow.
            let is_dropped = !is_value
                && !publish.dup
                && self.inbox.exactly_once.contains(&(group, save.sequence))
                && (find_number(publish).is_none()
                    || (publish.retain && later_values.contains(&(group, save.sequence))));
            (is_equal && !is_dropped).then_some((save, is_value))
        })
    }

    pub fn check_publish(
        &mut self,
        stamp: Stamp,
        number: ConnectionNumber,
        publish: &Publish,
    ) -> Result<(), Violation> {
        let MqttConnection { connect, denied_group, start, .. } = self.log.connections[number].connection;
        let is_new_id = publish.packet_id.is_none_or(|id| self.stream.open_ids.insert(id));
        let max_count = connect.receive_max.map_or(usize::MAX, |count| count.get().into());
        let is_in_window = self.stream.open_ids.len() <= max_count;
        require(is_new_id && is_in_window, Promise::NoDuplicates, || {
            "its identifier is open, or exceeds the Receive Maximum".into()
        })?;
        if publish.topic == GAP_TOPIC {
            return self.check_notice(stamp, &publish.payload);
        }
        let Some((save, is_value)) = self.identify_publish(publish).filter(|(save, _)| publish.qos <= save.message.qos)
        else {
            return Promise::OneSequence.fail("no such message is saved");
        };
        let (group, sequence) = (save.message.get_group(), save.sequence);
        require(*denied_group != Some(group), Promise::MembershipBoundaries, || "the token does not cover it".into())?;
        if let (QoS::ExactlyOnce, Some(packet_id)) = (publish.qos, publish.packet_id) {
            let held = self.inbox.held_ids.insert(packet_id, (group, sequence, is_value));
            self.inbox.unanswered_ids.extend(held.is_none().then_some(packet_id));
            // A client may also count the identifiers that it holds from earlier connections.
            let held_count = self.inbox.held_ids.len();
            let is_exceeded = held.is_none() && held_count > max_count && !self.log.has_version_5_rules(*start);
            require(!is_exceeded, Promise::NoDuplicates, || format!("the client holds {held_count} identifiers"))?;
            let is_other = held.is_some_and(|held| held != (group, sequence, is_value));
            require(!is_other, Promise::SavedIsDelivered, || format!("the client holds its identifier for {held:?}"))?;
            let is_repeated = held.is_none() && !is_value && !self.inbox.exactly_once.insert((group, sequence));
            require(!is_repeated, Promise::NoDuplicates, || format!("the client gets {save:?} twice at QoS 2"))?;
        }
        if is_value { self.check_value(save, publish) } else { self.check_message(stamp, save, publish) }
    }

    /// A client may pass a message on only at its PUBREL, so those must be in order too.
    pub fn check_release(&mut self, packet_id: NonZeroU16) -> Result<(), Violation> {
        let is_unanswered = self.inbox.unanswered_ids.remove(&packet_id);
        let Some((group, sequence, false)) = self.inbox.held_ids.remove(&packet_id) else { return Ok(()) };
        let (limit, save) = (self.get_connection().connect.max_packet_size, self.log.get_save(group, sequence));
        let is_too_large = limit.is_some_and(|limit| save.message.packet_bytes > limit.get() as usize);
        let is_given_up = is_unanswered && !is_too_large && self.is_owed(save);
        require(!is_given_up || self.log.may_lose_messages(self.client), Promise::SavedIsDelivered, || {
            format!("the started delivery of {sequence} in {group} is not repeated")
        })?;
        let passed = self.inbox.held_ids.values().find(|held| held.0 == group && held.1 < sequence && !held.2);
        require(passed.is_none(), Promise::SendOrder, || {
            format!("the PUBREL of {sequence} precedes that of {passed:?}")
        })
    }

    /// Checks that the client's last connection has got all messages and values.
    pub fn check_complete(&mut self) -> Result<(), Violation> {
        let (stamp, client, number) = (self.log.history.last_stamp, self.client, self.stream.number);
        let end = Stamp { order: stamp.order + 1, ..stamp };
        let result = GROUPS.into_iter().try_for_each(|group| {
            self.check_received(group, Sequence::MAX).and(self.check_values_received(group, end, end))
        });
        let mut held = self.inbox.held_ids.values();
        let unreleased =
            held.find(|&&(group, sequence, is_value)| !is_value && self.is_owed(self.log.get_save(group, sequence)));
        let result =
            result.and(require(unreleased.is_none(), Promise::Progress, || format!("{unreleased:?} has no PUBREL")));
        result.or_else(|Violation { promise, details }| {
            promise.fail(format!("MQTT connection {number:?} of client {client} at the end: {details}"))
        })
    }
}
