//! Replays the connections of one client, and checks Session Present and the answers to its subscribes.

use listcast_edge::DeviceEvent;
use rmqtt_codec::v5::{ConnectAck, ConnectAckReason, Packet, SubscribeAck};

use super::deliveries::{Inbox, Stream};
use super::filters::Filters;
use super::log::{Log, get_group};
use super::require;
use crate::check::{Promise, Violation};
use crate::history::Stamp;
use crate::mqtt::{ClientNumber, ConnectionNumber, MqttItem};

pub struct Session<'a> {
    pub log: &'a Log<'a>,
    pub client: ClientNumber,
    pub filters: Filters<'a>,
    pub inbox: Inbox<'a>,
    /// The client's last connection.
    pub stream: Stream<'a>,
    /// The last connection with a CONNACK.
    accepted_number: Option<ConnectionNumber>,
    /// Whether the node must have stored that the client knows of the session.
    is_confirmed: bool,
}

impl<'a> Session<'a> {
    pub fn new(log: &'a Log<'a>, client: ClientNumber) -> Self {
        let (filters, inbox, stream) = Default::default();
        Self { log, client, filters, inbox, stream, accepted_number: None, is_confirmed: false }
    }

    /// Returns the connections of the client from `first` to `last`.
    fn iter_connections(
        &self,
        first: ConnectionNumber,
        last: ConnectionNumber,
    ) -> impl Iterator<Item = ConnectionNumber> {
        (first..=last).filter(|&number| self.log.connections[number].connection.client == self.client)
    }

    /// Returns whether a loss may end the session, because it has no filter for the notice.
    fn may_end_at_gap(&self) -> bool {
        !self.filters.has_gap_filter() && self.log.may_lose_messages(self.client)
    }

    /// Returns whether the session may have ended between the start of the connection `first` and the claim of `last`.
    fn may_have_ended(&self, first: ConnectionNumber, last: ConnectionNumber) -> bool {
        let (log, connections) = (self.log, &self.log.connections);
        // Before protocol version 6, the delayed claim of an earlier connection can follow that of `first`.
        let is_unfenced = log.has_version_5_rules(connections[first].connection.start);
        let first = if is_unfenced { 0 } else { first };
        // A claim that yields spares only the filters of a later connection.
        let may_be_erased = !self.filters.iter().any(|filter| filter.is_active())
            && self.iter_connections(0, last).any(|number| {
                log.has_known_issue_1556(number) && connections[number].claim_stamp > connections[first].claim_stamp
            });
        self.may_end_at_gap()
            || may_be_erased
            || self.iter_connections(first, last).any(|number| {
                let connection = connections[number].connection;
                // A session of MQTT 3.1.1 expires after the cluster's retention period.
                let may_expire =
                    connections[number].has_short_expiry() || !(connection.is_version_5 || log.has_long_retention());
                ((number > first || is_unfenced) && connection.connect.clean_start) || (number < last && may_expire)
            })
    }

    fn check_connack(&mut self, number: ConnectionNumber, answer: &ConnectAck) -> Result<(), Violation> {
        let previous = self.accepted_number.replace(number);
        if answer.session_present {
            let is_known = previous.is_some() && !self.log.connections[number].connection.connect.clean_start;
            return require(is_known, Promise::SessionsHold, || "the client has no session".into());
        }
        let is_lost = self.is_confirmed && previous.is_some_and(|previous| !self.may_have_ended(previous, number));
        (self.inbox, self.is_confirmed) = (Inbox::default(), false);
        self.filters.start_session(number);
        require(!is_lost, Promise::SessionsHold, || format!("the session of connection {previous:?} is gone"))
    }

    fn check_suback(&mut self, stamp: Stamp, number: ConnectionNumber, answer: &SubscribeAck) -> Result<(), Violation> {
        for (index, code) in self.filters.handle_suback(stamp, answer) {
            let filter = &self.filters.list[index];
            let is_denied = self.log.connections[number].connection.denied_group == Some(get_group(filter.text));
            let is_expected =
                if code < 0x80 { !is_denied } else { is_denied || self.log.history.mqtt.may_refuse_sends };
            require(is_expected, Promise::CallsEnd, || format!("{filter:?} has the code {code:#x}"))?;
            let is_repeated = self.filters.list[index + 1..].iter().any(|later| later.text == filter.text);
            self.stream.value_filters.extend((code < 0x80 && filter.needs_values && !is_repeated).then_some(index));
        }
        Ok(())
    }

    pub fn replay_item(&mut self, stamp: Stamp, number: ConnectionNumber, item: &'a MqttItem) -> Result<(), Violation> {
        for next in Vec::from_iter(self.iter_connections(self.stream.number.map_or(0, |last| last + 1), number)) {
            self.stream = Stream::default();
            self.stream.number = Some(next);
            self.filters.start_connection(self.log.connections[next].connection.denied_group);
        }
        if matches!(
            item,
            MqttItem::Received(Packet::SubscribeAck(_) | Packet::UnsubscribeAck(_) | Packet::PublishAck(_))
        ) {
            self.is_confirmed |= !self.log.connections[number].is_pipelined;
        }
        match item {
            _ if self.stream.number != Some(number) => {}
            MqttItem::Sent(Packet::Subscribe(packet)) => {
                // A repeated subscribe moves the values that are still due to its own position.
                let is_repeated =
                    |index: usize| packet.topic_filters.iter().any(|(text, _)| text == self.filters.list[index].text);
                self.stream.value_filters.retain(|&index| !is_repeated(index));
                self.filters.handle_subscribe(stamp, number, packet);
            }
            MqttItem::Sent(Packet::Unsubscribe(packet)) => self.filters.handle_unsubscribe(stamp, packet),
            MqttItem::Sent(Packet::PublishAck(answer)) => _ = self.stream.open_ids.remove(&answer.packet_id),
            MqttItem::Sent(Packet::PublishReceived(answer)) => _ = self.inbox.unanswered_ids.remove(&answer.packet_id),
            MqttItem::Sent(Packet::PublishComplete(answer)) => _ = self.stream.open_ids.remove(&answer.packet_id),
            MqttItem::Received(Packet::ConnectAck(answer)) if answer.reason_code == ConnectAckReason::Success => {
                self.check_connack(number, answer)?;
            }
            MqttItem::Received(Packet::SubscribeAck(answer)) => self.check_suback(stamp, number, answer)?,
            MqttItem::Received(Packet::UnsubscribeAck(_)) => self.filters.handle_unsuback(stamp),
            MqttItem::Received(Packet::Publish(publish)) => self.check_publish(stamp, number, publish)?,
            MqttItem::Received(Packet::PublishRelease(answer)) => self.check_release(answer.packet_id)?,
            MqttItem::Received(Packet::Disconnect(packet)) if packet.reason_code as u8 == 0x98 => {
                require(self.may_end_at_gap(), Promise::SessionsHold, || {
                    "the session has a filter for notices".into()
                })?;
            }
            MqttItem::Processed(receipt) => self.inbox.finish_delivery(*receipt),
            MqttItem::Event(DeviceEvent::Delivery(_, group, delivery)) => {
                self.stream.edge_deliveries.push_back((group.as_str(), delivery));
            }
            _ => {}
        }
        Ok(())
    }
}
