//! The messages that clients and peers have sent, and the sequences with which any edge has seen them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::BytesMut;
use listcast_edge::{Delivery, DeviceCommand, DeviceEvent, get_device_id};
use listcast_group::{Event, Operation, Outcome, Response, Sequence};
use rmqtt_codec::types::Publish;
use rmqtt_codec::v5::{self, Packet, QoS};
use tokio_util::codec::Encoder;

use super::connections::{Summary, summarize_connections};
use crate::RunConfiguration;
use crate::check::{Promise, Violation};
use crate::features::FeatureCall;
use crate::history::{History, Stamp};
use crate::mqtt::packets::{NUMBER_PROPERTY, parse_payload};
use crate::mqtt::{ClientNumber, ConnectionNumber, GROUPS, MqttItem, format_session_name};

/// The error of the age that a yielding claim reports, as in `docs/known-issues.md`.
const INPUT_AGE_PRECISION: Duration = Duration::from_millis(10);

/// A publication, a will, or the send of a peer.
#[derive(Debug)]
pub struct Message<'a> {
    pub number: u64,
    pub topic: &'a str,
    pub qos: QoS,
    /// The size of its payload, and of a PUBLISH in MQTT 5 with its properties.
    pub payload_bytes: usize,
    pub packet_bytes: usize,
    pub is_retained: bool,
    pub has_key: bool,
    /// Whether its Message Expiry Interval can end within the run.
    pub may_expire: bool,
    pub is_will: bool,
    /// The connection of its first attempt, unless a peer has sent it.
    pub connection: Option<ConnectionNumber>,
    /// When its first and its last attempt were sent.
    pub start: Stamp,
    pub last_start: Stamp,
    /// The attempts that have reached an edge, and may be saved with a sequence that nobody has seen.
    pub open_attempt_count: usize,
    pub sequences: Vec<Sequence>,
}

/// One sequence of a group.
#[derive(Clone, Copy, Debug)]
pub struct Save<'a> {
    pub sequence: Sequence,
    pub message: &'a Message<'a>,
    /// It was saved after the start of `message`, and before this.
    pub end: Stamp,
}

pub struct Log<'a> {
    pub history: &'a History,
    pub connections: Vec<Summary<'a>>,
    pub messages: BTreeMap<u64, Message<'a>>,
    saves: BTreeMap<(&'a str, Sequence), (u64, Stamp)>,
}

pub fn get_group(topic: &str) -> &str {
    topic.split('/').next().unwrap_or(topic)
}

pub fn find_property<'a>(publish: &'a Publish, name: &str) -> Option<&'a str> {
    publish.properties.as_ref()?.user_properties.iter().find(|(next, _)| next == name).map(|(_, value)| &**value)
}

/// Returns the number of the message in `publish`. In MQTT 3.1.1, the removal of a value has none.
pub fn find_number(publish: &Publish) -> Option<u64> {
    parse_payload(&publish.payload).or_else(|| find_property(publish, NUMBER_PROPERTY)?.parse().ok())
}

/// The same, for a message at an edge.
pub fn find_edge_number(payload: &[u8], properties: &[(String, String)]) -> Option<u64> {
    parse_payload(payload).or_else(|| properties.iter().find(|(name, _)| name == NUMBER_PROPERTY)?.1.parse().ok())
}

impl<'a> Message<'a> {
    fn new(number: u64, topic: &'a str, payload: &[u8], start: Stamp) -> Self {
        Self {
            number,
            topic,
            qos: QoS::AtLeastOnce,
            payload_bytes: payload.len(),
            packet_bytes: 0,
            is_retained: false,
            has_key: false,
            may_expire: false,
            is_will: false,
            connection: None,
            start,
            last_start: start,
            open_attempt_count: 0,
            sequences: Vec::new(),
        }
    }

    pub fn get_group(&self) -> &'a str {
        get_group(self.topic)
    }
}

impl<'a> Log<'a> {
    pub fn new(history: &'a History) -> Result<Self, Violation> {
        let connections = summarize_connections(&history.mqtt);
        let mut log = Self { history, connections, messages: BTreeMap::new(), saves: BTreeMap::new() };
        for (index, connection) in history.mqtt.connections.iter().enumerate() {
            if let Some(will) = &connection.connect.last_will
                && let Some(number) = parse_payload(&will.message)
            {
                let message = Message::new(number, &will.topic, &will.message, connection.start);
                log.messages.insert(
                    number,
                    Message {
                        qos: will.qos,
                        is_retained: will.retain,
                        is_will: true,
                        connection: Some(index),
                        ..message
                    },
                );
            }
        }
        for call in history.devices.calls.iter().filter(|call| GROUPS.contains(&call.request.group.as_str())) {
            let (Operation::Send { payload, .. }, group) = (&call.request.operation, call.request.group.as_str())
            else {
                continue;
            };
            let number = parse_payload(payload).expect("each payload has a number");
            log.messages.insert(number, Message::new(number, group, payload, call.start));
            if let Some((stamp, Ok(Response::Sent { sequence }))) = call.end {
                log.record_save(Some(number), (group, sequence), stamp)?;
            }
        }
        log.add_items()?;
        for (stamp, _, event) in &history.features.events {
            if let Event::Message { group, sequence, payload, .. } = event
                && GROUPS.contains(&group.as_str())
                && !payload.is_empty()
            {
                log.record_save(parse_payload(payload), (group.as_str(), *sequence), *stamp)?;
            }
        }
        let mut next_save = None;
        for (&(group, _), (_, end)) in log.saves.iter_mut().rev() {
            *end = next_save.filter(|(name, _)| *name == group).map_or(*end, |(_, next_end)| next_end).min(*end);
            next_save = Some((group, *end));
        }
        Ok(log)
    }

    fn add_items(&mut self) -> Result<(), Violation> {
        let mut attempts = BTreeMap::new();
        for &(stamp, connection, ref item) in &self.history.mqtt.items {
            match item {
                MqttItem::Sent(Packet::Publish(publish)) => self.add_publication(stamp, connection, publish),
                MqttItem::Command(DeviceCommand::Publish(token, publication)) => {
                    let number = find_edge_number(&publication.payload, &publication.properties).unwrap_or(0);
                    attempts.insert((connection, token), (number, publication.group.as_str()));
                    self.messages.entry(number).and_modify(|message| message.open_attempt_count += 1);
                }
                MqttItem::Event(DeviceEvent::Published(token, result)) => {
                    let (number, group) = attempts[&(connection, token)];
                    if !result.as_ref().is_err_and(|error| error.outcome == Outcome::Unknown) {
                        self.messages.entry(number).and_modify(|message| message.open_attempt_count -= 1);
                    }
                    result.iter().try_for_each(|&sequence| self.record_save(Some(number), (group, sequence), stamp))?;
                }
                MqttItem::Event(DeviceEvent::Delivery(
                    _,
                    group,
                    Delivery::Message(next, _) | Delivery::Value(next, _),
                )) => {
                    let number = find_edge_number(&next.payload, &next.headers.properties);
                    self.record_save(number, (group.as_str(), next.sequence), stamp)?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn add_publication(&mut self, stamp: Stamp, connection: ConnectionNumber, publish: &'a Publish) {
        let number = find_number(publish).expect("each publication has a number");
        let create_message = || {
            let mut bytes = BytesMut::new();
            v5::Codec::default()
                .encode(Packet::Publish(publish.clone().into()), &mut bytes)
                .expect("the packet is valid");
            Message {
                qos: publish.qos,
                packet_bytes: bytes.len(),
                is_retained: publish.retain,
                has_key: find_property(publish, "idempotency-key").is_some(),
                may_expire: (publish.properties.as_ref().and_then(|properties| properties.message_expiry_interval))
                    .is_some_and(|seconds| u64::from(seconds.get()) < RunConfiguration::LONG_RETENTION.as_secs()),
                connection: Some(connection),
                ..Message::new(number, &publish.topic, &publish.payload, stamp)
            }
        };
        self.messages.entry(number).or_insert_with(create_message).last_start = stamp;
    }

    fn record_save(
        &mut self,
        number: Option<u64>,
        (group, sequence): (&'a str, Sequence),
        stamp: Stamp,
    ) -> Result<(), Violation> {
        let message = number.and_then(|number| self.messages.get_mut(&number)).filter(|next| next.get_group() == group);
        let Some(message) = message else {
            return Promise::OneSequence.fail(format!("nobody has sent the message {number:?} to {group}"));
        };
        let (other, end) = self.saves.entry((group, sequence)).or_insert((message.number, stamp));
        *end = stamp.min(*end);
        if let Err(index) = message.sequences.binary_search(&sequence) {
            message.sequences.insert(index, sequence);
        }
        super::require(*other == message.number, Promise::OneSequence, || {
            format!("the sequence {sequence} was seen for the message {other} and for {message:?}")
        })
    }

    /// Returns the known saves of `group` from `first` to `last`.
    pub fn iter_saves(&'a self, group: &'a str, first: Sequence, last: Sequence) -> impl Iterator<Item = Save<'a>> {
        let saves =
            self.saves.range((group, first)..).take_while(move |((name, next), _)| *name == group && *next <= last);
        saves.map(|(&(_, sequence), &(number, end))| Save { sequence, message: &self.messages[&number], end })
    }

    pub fn get_save(&'a self, group: &'a str, sequence: Sequence) -> Save<'a> {
        self.iter_saves(group, sequence, sequence).next().expect("the log has every sequence of an edge")
    }

    pub fn find_first_save(&'a self, message: &Message<'a>) -> Option<Save<'a>> {
        message.sequences.first().map(|&sequence| self.get_save(message.get_group(), sequence))
    }

    pub fn get_shortest_retention(&self) -> Duration {
        self.history.retention_settings.iter().map(|setting| setting.period).min().unwrap_or_default()
    }

    pub fn has_long_retention(&self) -> bool {
        self.get_shortest_retention() >= RunConfiguration::LONG_RETENTION
    }

    /// Returns the operator's calls with `operation` to `group`.
    pub fn iter_calls(&self, group: &str, operation: Operation) -> impl Iterator<Item = &'a FeatureCall> {
        let calls = self.history.devices.calls.iter();
        calls.filter(move |call| call.request.group.as_str() == group && call.request.operation == operation)
    }

    /// Returns the calls that may have ended the membership of `client` in `group`.
    pub fn iter_removals(&self, client: ClientNumber, group: &str) -> impl Iterator<Item = &'a FeatureCall> {
        let leave = Operation::Leave { peer: Some(get_device_id(&format_session_name(client))) };
        self.iter_calls(group, Operation::Delete).chain(self.iter_calls(group, leave))
    }

    /// Returns whether the run may have a gap or a removal for `client`.
    pub fn may_lose_messages(&self, client: ClientNumber) -> bool {
        let has_call =
            |group| self.iter_removals(client, group).chain(self.iter_calls(group, Operation::Purge)).next().is_some();
        !self.has_long_retention() || GROUPS.into_iter().any(has_call)
    }

    /// Returns whether the client of the connection `number` has closed it right behind its packets, and it has got the
    /// session after a later connection. That one must have started within [`INPUT_AGE_PRECISION`] and the claim's transit
    /// time after the close.
    pub fn has_known_issue_1556(&self, number: ConnectionNumber) -> bool {
        let (summary, later) = (&self.connections[number], &self.connections[number + 1..]);
        let (None, Some(close), Some(attempt), Some(claim)) =
            (summary.acceptance, summary.close_stamp, summary.attempt_stamp, summary.claim_stamp)
        else {
            return false;
        };
        let last_start_time = close.time + INPUT_AGE_PRECISION + (claim.time - attempt.time);
        let mut successors = later.iter().filter(|next| next.connection.client == summary.connection.client);
        claim.time - summary.connection.start.time < Duration::from_millis(500)
            && successors.any(|next| {
                next.connection.start.time <= last_start_time && next.claim_stamp.is_some_and(|stamp| stamp < claim)
            })
    }

    /// Returns whether a connection has started after `stamp` under protocol version 5, which lacks some promises.
    pub fn has_version_5_rules(&self, stamp: Stamp) -> bool {
        self.history.mqtt.last_version_5_stamp.is_some_and(|last| stamp < last)
    }
}
