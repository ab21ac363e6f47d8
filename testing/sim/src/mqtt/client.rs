//! A client that follows the standard: it keeps its session's state across connections, and repeats what is open.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU16;
use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use bytestring::ByteString;
use listcast_wire::Time;
use rmqtt_codec::types::Publish;
use rmqtt_codec::v5::{Connect, ConnectAckReason, Packet, PublishAck, PublishAck2, QoS};

use super::codec::ClientCodec;
use super::history::{ConnectionNumber, MqttItem, Recorder};
use super::tcp::Tcp;
use crate::history::Stamp;

/// How a client treats its deliveries. It may change at any time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    /// The most bytes that it reads in one step after the CONNACK.
    pub max_read_bytes: Option<usize>,
    /// The most acks that it sends in one step.
    pub max_ack_count: Option<usize>,
    /// Whether it sends no ack while a SUBSCRIBE or an UNSUBSCRIBE is unanswered, like a handler that waits for that.
    pub is_blocking: bool,
    /// Whether it sends no PUBACK, but its acks at QoS 2, like a library with manual acks.
    pub withholds_pubacks: bool,
    /// Whether the next connection gets the PUBACKs that this one has not.
    pub keeps_acks: bool,
}

pub(super) struct Link {
    pub number: ConnectionNumber,
    pub tcp: Rc<RefCell<Tcp>>,
    codec: ClientCodec,
    input: BytesMut,
    pub is_accepted: bool,
    /// Whether it has sent DISCONNECT, and only waits for the node to close.
    pub is_disconnected: bool,
    aliased_topics: BTreeMap<NonZeroU16, ByteString>,
    /// The identifiers of the unanswered SUBSCRIBE and UNSUBSCRIBE packets.
    request_ids: BTreeSet<NonZeroU16>,
    ping_interval: Option<Duration>,
    last_send_time: Time,
}

/// A publication above QoS 0 that is not complete.
struct Exchange {
    /// The PUBLISH, or the PUBREL once that is due.
    packet: Packet,
    packet_id: NonZeroU16,
    connection: ConnectionNumber,
}

#[derive(Default)]
pub(super) struct ModelClient {
    pub pace: Pace,
    pub link: Option<Link>,
    /// Whether it has discarded its session, and has had no CONNACK since.
    needs_clean_start: bool,
    exchanges: VecDeque<Exchange>,
    /// The identifiers of the deliveries at QoS 2 that have had no PUBREL.
    held_ids: BTreeSet<NonZeroU16>,
    /// The acks that are due, each with its connection, and the stamp of its PUBLISH at QoS 1.
    acks: Vec<(ConnectionNumber, Packet, Option<Stamp>)>,
}

impl ModelClient {
    /// Returns whether a packet before the CONNACK would pass no repetition.
    pub fn may_send_early(&self) -> bool {
        let number = self.link.as_ref().map(|link| link.number);
        self.exchanges.iter().all(|exchange| Some(exchange.connection) == number)
    }

    pub fn count_exchanges(&self) -> usize {
        self.exchanges.len()
    }

    pub fn is_blocked(&self) -> bool {
        self.pace.is_blocking && self.link.as_ref().is_some_and(|link| !link.request_ids.is_empty())
    }

    /// Returns whether it is connected, and has no open request or delivery.
    pub fn is_idle(&self) -> bool {
        let is_link_idle = |link: &Link| link.is_accepted && !link.is_disconnected && link.request_ids.is_empty();
        self.link.as_ref().is_some_and(is_link_idle) && self.exchanges.is_empty() && self.acks.is_empty()
    }

    /// Starts the connection `number`. It sets Clean Start in `connect` until a CONNACK has confirmed an earlier one.
    pub fn open_link(
        &mut self,
        now: Time,
        number: ConnectionNumber,
        is_version_5: bool,
        connect: &mut Connect,
    ) -> Rc<RefCell<Tcp>> {
        self.needs_clean_start |= connect.clean_start;
        connect.clean_start = self.needs_clean_start;
        if connect.clean_start {
            self.discard_session(number);
        }
        let mut link = Link {
            number,
            tcp: Rc::default(),
            codec: ClientCodec::new(is_version_5),
            input: BytesMut::new(),
            is_accepted: false,
            is_disconnected: false,
            aliased_topics: BTreeMap::new(),
            request_ids: BTreeSet::new(),
            ping_interval: (connect.keep_alive > 0).then(|| Duration::from_millis(900) * connect.keep_alive.into()),
            last_send_time: now,
        };
        link.write_packet(now, Packet::Connect(connect.clone().into()));
        self.link.insert(link).tcp.clone()
    }

    /// Keeps only what it has started on the connection `number`.
    fn discard_session(&mut self, number: ConnectionNumber) {
        self.exchanges.retain(|exchange| exchange.connection == number);
        self.held_ids.clear();
        self.acks.clear();
    }

    pub fn close_link(&mut self, recorder: &mut Recorder, is_by_node: bool) {
        if let Some(Link { tcp, .. }) = &self.link {
            tcp.borrow_mut().to_node.is_closed = true;
            tcp.borrow_mut().transfer_to_node(recorder.now);
        }
        self.detach_link(recorder, is_by_node);
    }

    /// Stops using the socket without closing it.
    pub fn detach_link(&mut self, recorder: &mut Recorder, is_by_node: bool) {
        let Some(Link { number, .. }) = self.link.take() else { return };
        recorder.record_item(number, MqttItem::Closed { is_by_node });
        let keeps_acks = self.pace.keeps_acks;
        self.acks.retain(|(connection, _, stamp)| keeps_acks && *connection == number && stamp.is_some());
    }

    /// Returns the lowest free identifier, so that a stale state of the node shows soon.
    fn find_free_id(&self, link: &Link) -> NonZeroU16 {
        let is_free =
            |id: &_| !link.request_ids.contains(id) && self.exchanges.iter().all(|next| next.packet_id != *id);
        (1..).filter_map(NonZeroU16::new).find(is_free).expect("a client has few open packets")
    }

    /// Sends a PUBLISH, SUBSCRIBE or UNSUBSCRIBE with a free identifier, or a DISCONNECT.
    pub fn send_request(&mut self, recorder: &mut Recorder, mut packet: Packet) {
        let Some(packet_id) = self.link.as_ref().map(|link| self.find_free_id(link)) else { return };
        let Some(link) = &mut self.link else { return };
        match &mut packet {
            Packet::Publish(publish) if publish.qos != QoS::AtMostOnce => {
                publish.packet_id = Some(packet_id);
                self.exchanges.push_back(Exchange { packet: packet.clone(), packet_id, connection: link.number });
            }
            Packet::Subscribe(rmqtt_codec::v5::Subscribe { packet_id: id, .. })
            | Packet::Unsubscribe(rmqtt_codec::v5::Unsubscribe { packet_id: id, .. }) => {
                *id = packet_id;
                link.request_ids.insert(packet_id);
            }
            _ => {}
        }
        link.send_packet(recorder, packet);
    }

    /// Reads, acknowledges and pings. Returns the packets that it has read.
    pub fn run_step(&mut self, recorder: &mut Recorder) -> Vec<Packet> {
        let mut packets = Vec::new();
        let Some(link) = &mut self.link else { return packets };
        let is_ended = {
            let pipe = &mut link.tcp.borrow_mut().to_client;
            let max_bytes = self.pace.max_read_bytes.filter(|_| link.is_accepted).unwrap_or(usize::MAX);
            link.input.extend_from_slice(&pipe.unread.split_to(pipe.unread.len().min(max_bytes)));
            pipe.unread.is_empty() && pipe.end_time.is_some()
        };
        while let Some((stamp, packet)) = self.link.as_mut().and_then(|link| link.receive_packet(recorder)) {
            self.handle_packet(recorder, stamp, &packet);
            packets.push(packet);
        }
        if is_ended {
            self.close_link(recorder, true);
        }
        let max_ack_count = if self.is_blocked() { 0 } else { self.pace.max_ack_count.unwrap_or(usize::MAX) };
        if let Some(link) = self.link.as_mut().filter(|link| link.is_accepted && !link.is_disconnected) {
            let is_due = |ack: &mut (_, _, Option<Stamp>)| ack.2.is_none() || !self.pace.withholds_pubacks;
            for (_, packet, stamp) in self.acks.extract_if(.., is_due).take(max_ack_count) {
                stamp.into_iter().for_each(|stamp| _ = recorder.record_item(link.number, MqttItem::Processed(stamp)));
                link.send_packet(recorder, packet);
            }
            if link.ping_interval.is_some_and(|interval| link.last_send_time + interval <= recorder.now) {
                link.write_packet(recorder.now, Packet::PingRequest);
            }
        }
        packets
    }

    fn handle_packet(&mut self, recorder: &mut Recorder, stamp: Stamp, packet: &Packet) {
        let Some(link) = &mut self.link else { return };
        let number = link.number;
        match packet {
            Packet::ConnectAck(answer) if answer.reason_code == ConnectAckReason::Success => {
                (link.is_accepted, self.needs_clean_start) = (true, false);
                if !answer.session_present {
                    return self.discard_session(number);
                }
                for exchange in self.exchanges.iter_mut().filter(|exchange| exchange.connection != number) {
                    if let Packet::Publish(publish) = &mut exchange.packet {
                        mark_repetition(publish);
                    }
                    link.send_packet(recorder, exchange.packet.clone());
                }
            }
            Packet::Publish(publish) => match (publish.qos, publish.packet_id) {
                (QoS::AtLeastOnce, Some(packet_id)) => {
                    self.acks.push((
                        number,
                        Packet::PublishAck(PublishAck { packet_id, ..<_>::default() }),
                        Some(stamp),
                    ));
                }
                (QoS::ExactlyOnce, Some(packet_id)) => {
                    if self.held_ids.insert(packet_id) {
                        recorder.record_item(number, MqttItem::Processed(stamp));
                    }
                    self.acks.push((number, Packet::PublishReceived(PublishAck { packet_id, ..<_>::default() }), None));
                }
                _ => _ = recorder.record_item(number, MqttItem::Processed(stamp)),
            },
            &Packet::PublishRelease(PublishAck2 { packet_id, .. }) => {
                self.held_ids.remove(&packet_id);
                self.acks.push((number, Packet::PublishComplete(PublishAck2 { packet_id, ..<_>::default() }), None));
            }
            &Packet::PublishReceived(PublishAck { packet_id, reason_code, .. }) if (reason_code as u8) < 0x80 => {
                let packet = Packet::PublishRelease(PublishAck2 { packet_id, ..<_>::default() });
                let exchange = self.exchanges.iter_mut().find(|exchange| exchange.packet_id == packet_id);
                exchange.into_iter().for_each(|exchange| exchange.packet = packet.clone());
                link.send_packet(recorder, packet);
            }
            Packet::PublishAck(PublishAck { packet_id, .. })
            | Packet::PublishReceived(PublishAck { packet_id, .. })
            | Packet::PublishComplete(PublishAck2 { packet_id, .. }) => {
                self.exchanges.retain(|exchange| exchange.packet_id != *packet_id);
            }
            Packet::SubscribeAck(answer) => _ = link.request_ids.remove(&answer.packet_id),
            Packet::UnsubscribeAck(answer) => _ = link.request_ids.remove(&answer.packet_id),
            _ => {}
        }
    }
}

/// Sets DUP, and lowers the Message Expiry Interval as a bridge does.
fn mark_repetition(publish: &mut Publish) {
    publish.dup = true;
    if let Some(seconds) = publish.properties.as_mut().and_then(|next| next.message_expiry_interval.as_mut()) {
        *seconds = (seconds.get() - 1).try_into().unwrap_or(*seconds);
    }
}

impl Link {
    fn write_packet(&mut self, now: Time, packet: Packet) {
        let mut tcp = self.tcp.borrow_mut();
        self.codec.encode_packet(packet, &mut tcp.to_node.unsent);
        tcp.transfer_to_node(now);
        self.last_send_time = now;
    }

    fn send_packet(&mut self, recorder: &mut Recorder, packet: Packet) {
        if !self.is_disconnected {
            self.is_disconnected = matches!(packet, Packet::Disconnect(_));
            recorder.record_item(self.number, MqttItem::Sent(packet.clone()));
            self.write_packet(recorder.now, packet);
        }
    }

    fn receive_packet(&mut self, recorder: &mut Recorder) -> Option<(Stamp, Packet)> {
        let mut packets = std::iter::from_fn(|| self.codec.decode_packet(&mut self.input));
        let mut packet = packets.find(|packet| *packet != Packet::PingResponse)?;
        if let Packet::Publish(publish) = &mut packet
            && let Some(alias) = publish.properties.as_ref().and_then(|properties| properties.topic_alias)
        {
            if !publish.topic.is_empty() {
                self.aliased_topics.insert(alias, publish.topic.clone());
            }
            publish.topic = self.aliased_topics.get(&alias).expect("the node has defined the topic alias").clone();
        }
        Some((recorder.record_item(self.number, MqttItem::Received(packet.clone())), packet))
    }
}
