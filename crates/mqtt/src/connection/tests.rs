use super::*;
use crate::token::Authenticator;
use listcast_edge::{Delivery, DeviceMessage, Headers};
use listcast_group::{ErrorCode, GapReason, OperationError};
use rmqtt_codec::types::Publish;
use rmqtt_codec::v5::{self, PublishAck, QoS, SubscriptionOptions};
use std::num::NonZeroU16;
use tokio_util::codec::{Decoder, Encoder};

/// Plays the client and the device of a connection.
struct Driver {
    connection: Connection,
    now: Instant,
}

fn create_publish(topic: &str, packet_id: u16) -> Packet {
    let (packet_id, topic, payload) = (NonZeroU16::new(packet_id), topic.into(), "payload".into());
    let qos = if packet_id.is_some() { QoS::AtLeastOnce } else { QoS::AtMostOnce };
    Packet::Publish(Publish { dup: false, retain: false, qos, topic, packet_id, payload, properties: None }.into())
}

fn create_subscribe(filter: &str) -> Packet {
    let topic_filters = vec![(filter.into(), SubscriptionOptions { qos: QoS::AtLeastOnce, ..<_>::default() })];
    Packet::Subscribe(v5::Subscribe {
        packet_id: NonZeroU16::MIN,
        id: None,
        user_properties: Vec::new(),
        topic_filters,
    })
}

fn create_message(sequence: u64) -> DeviceMessage {
    let (sender, headers, saved_at_ms) = Default::default();
    DeviceMessage {
        sequence,
        sender,
        headers,
        is_retained: false,
        payload: vec![0; 100].into(),
        saved_at_ms,
        is_deleted: false,
    }
}

impl Driver {
    /// Resumes a session with the filter `room/#`.
    fn connect() -> Self {
        let (mut codec, policy, now) = (Codec::new(1000), Arc::new(Policy::default()), Instant::now());
        let connect =
            v5::Connect { client_id: "a".into(), keep_alive: 10, session_expiry_interval_secs: 60, ..<_>::default() };
        v5::Codec::default().encode(Packet::Connect(connect.into()), &mut codec.input).unwrap();
        let packet = codec.decode_packet().unwrap().unwrap();
        let handshake = Handshake::check_packet(packet, &Authenticator::Anonymous, &policy, 0).unwrap();
        let mut driver = Self { connection: Connection::new(codec, handshake, Arc::default(), policy, (now, 0)), now };
        let filter = Filter { pattern: "#".into(), options: 1, first_sequence: 1 };
        driver.push_event(DeviceEvent::Connected {
            subscriptions: vec![("room".parse().unwrap(), filter)],
            state: <_>::default(),
        });
        assert!(matches!(&driver.take_packets()[..], [Packet::ConnectAck(answer)] if answer.session_present));
        driver
    }

    fn send_packet(&mut self, packet: Packet) {
        v5::Codec::default().encode(packet, &mut self.connection.codec.input).unwrap();
        self.connection.decode_input(self.now);
    }

    fn acknowledge_packet(&mut self, packet_id: u16) {
        self.send_packet(Packet::PublishAck(PublishAck { packet_id: packet_id.try_into().unwrap(), ..<_>::default() }));
    }

    fn push_event(&mut self, event: DeviceEvent) {
        self.connection.handle_event(self.now, event);
    }

    fn push_delivery(&mut self, id: u64, delivery: Delivery) {
        self.push_event(DeviceEvent::Delivery(id, "room".parse().unwrap(), delivery));
    }

    fn push_message(&mut self, id: u64, qos: u64) {
        self.push_delivery(id, Delivery::Message(create_message(id).into(), [qos].into_iter().collect()));
    }

    fn take_packets(&mut self) -> Vec<Packet> {
        let (mut bytes, mut codec): (BytesMut, _) = (self.connection.codec.output.split(), v5::Codec::default());
        std::iter::from_fn(|| codec.decode(&mut bytes).unwrap().map(|(packet, _)| packet)).collect()
    }

    fn take_commands(&mut self) -> Vec<DeviceCommand> {
        std::iter::from_fn(|| self.connection.poll_command()).collect()
    }

    fn take_disconnect_code(&mut self) -> u8 {
        self.push_event(DeviceEvent::Closed(Ok(())));
        let [Packet::Disconnect(packet)] = &self.take_packets()[..] else { panic!("expected only DISCONNECT") };
        packet.reason_code as u8
    }
}

#[test]
fn ack_covers_only_the_finished_prefix() {
    let mut driver = Driver::connect();
    [1, 1, 0].into_iter().zip(1..).for_each(|(qos, id)| driver.push_message(id, qos));
    [2, 3, 9].into_iter().for_each(|packet_id| driver.acknowledge_packet(packet_id));
    assert_eq!(driver.take_commands(), []);
    driver.acknowledge_packet(1);
    assert_eq!(driver.take_commands(), [DeviceCommand::Ack(2)]);
    assert_eq!(driver.take_packets().len(), 3);
    assert_eq!(driver.take_commands(), [DeviceCommand::Ack(3)]);
}

#[test]
fn expiry_interval_counts_from_the_save() {
    let mut driver = Driver::connect();
    let headers = Headers { properties: vec![("\0e".into(), "5".into())], ..Headers::default() };
    for (id, age_ms, expected_seconds) in [(1, 0, Some(5)), (2, 4999, Some(1)), (3, 5000, None)] {
        let message = DeviceMessage { headers: headers.clone(), saved_at_ms: Some(0), ..create_message(id) };
        driver.now = driver.connection.start_time.0 + Duration::from_millis(age_ms);
        driver.push_delivery(id, Delivery::Message(message.into(), [0].into_iter().collect()));
        let seconds = driver.take_packets().pop().map(|packet| match packet {
            Packet::Publish(publish) => publish.properties.unwrap().message_expiry_interval.unwrap().get(),
            packet => panic!("{packet:?}"),
        });
        assert_eq!((seconds, driver.take_commands()), (expected_seconds, vec![DeviceCommand::Ack(id)]));
    }
}

#[test]
fn packet_identifiers_wrap() {
    let mut driver = Driver::connect();
    for id in 1..70_000 {
        driver.push_message(id, 1);
        let [Packet::Publish(publish)] = &driver.take_packets()[..] else { panic!("expected only PUBLISH") };
        driver.acknowledge_packet(publish.packet_id.unwrap().get());
        assert_eq!(driver.take_commands(), [DeviceCommand::Ack(id)]);
    }
}

#[test]
fn requests_are_issued_and_answered_in_order() {
    let mut driver = Driver::connect();
    let packets = [create_subscribe("a"), create_publish("a", 1), create_publish("a/#", 2), create_subscribe("b")];
    packets.into_iter().for_each(|packet| driver.send_packet(packet));
    driver.send_packet(Packet::Disconnect(Disconnect::default()));
    assert!(matches!(driver.take_commands()[..], [DeviceCommand::Subscribe(0, _)]));
    driver.push_event(DeviceEvent::Subscribed(0, Ok(1)));
    assert!(matches!(driver.take_commands()[..], [DeviceCommand::Publish(1, _)]));
    assert!(matches!(driver.take_packets()[..], [Packet::SubscribeAck(_)]));
    driver.push_event(DeviceEvent::Published(1, Ok(1)));
    let [Packet::PublishAck(first), Packet::PublishAck(second)] = &driver.take_packets()[..] else { panic!() };
    assert_eq!([first, second].map(|ack| (ack.packet_id.get(), ack.reason_code as u8)), [(1, 0), (2, 0x90)]);
    assert!(matches!(driver.take_commands()[..], [DeviceCommand::Subscribe(3, _)]));
    driver.push_event(DeviceEvent::Subscribed(3, Ok(1)));
    assert_eq!(driver.take_commands(), [DeviceCommand::Disconnect { discards_will: true, expiry: None }]);
}

#[test]
fn publication_with_an_unknown_outcome_gets_no_answer() {
    let mut driver = Driver::connect();
    [create_publish("a", 1), create_publish("a/#", 2)].into_iter().for_each(|packet| driver.send_packet(packet));
    assert_eq!(driver.take_commands().len(), 1);
    let error = OperationError::unknown(ErrorCode::Unavailable, "timeout");
    driver.push_event(DeviceEvent::Published(0, Err(error.clone())));
    driver.push_event(DeviceEvent::Closed(Err(error)));
    assert!(matches!(&driver.take_packets()[..], [Packet::Disconnect(packet)] if packet.reason_code as u8 == 0x89));
}

#[test]
fn gap_ends_a_session_that_has_not_subscribed_to_gaps() {
    let mut driver = Driver::connect();
    driver.push_delivery(1, Delivery::Gap { first_sequence: 1, last_sequence: 2, reason: GapReason::Purged });
    driver.push_message(2, 0);
    let disconnect = DeviceCommand::Disconnect { discards_will: false, expiry: Some(Duration::ZERO) };
    assert_eq!((driver.take_packets(), driver.take_commands()), (vec![], vec![disconnect]));
    assert_eq!(driver.take_disconnect_code(), 0x98);
}

#[test]
fn flood_stops_the_input_without_a_timeout() {
    let mut driver = Driver::connect();
    (0..1000).for_each(|_| driver.send_packet(create_publish("a", 0)));
    assert_eq!((driver.take_commands().len(), driver.connection.poll_timeout()), (256, None));
    driver.push_event(DeviceEvent::Published(0, Ok(1)));
    driver.connection.decode_input(driver.now);
    assert!(matches!(driver.take_commands()[..], [DeviceCommand::Publish(256, _)]));
}

#[test]
fn client_that_does_not_read_has_bounded_output_and_times_out() {
    let mut driver = Driver::connect();
    for id in 1..1000 {
        if driver.connection.accepts_events() {
            driver.push_message(id, 0);
        }
    }
    assert!((MAX_OUTPUT_BYTES..MAX_OUTPUT_BYTES + 200).contains(&driver.connection.codec.output.len()));
    (0..50_000).for_each(|_| driver.send_packet(Packet::PingRequest));
    assert!(driver.connection.codec.output.len() <= 2 * MAX_OUTPUT_BYTES + 1002);
    driver.connection.handle_timeout(driver.now + Duration::from_millis(14_999));
    assert_eq!(driver.take_commands(), []);
    driver.connection.handle_timeout(driver.now + Duration::from_secs(15));
    assert_eq!(driver.take_commands(), [DeviceCommand::Disconnect { discards_will: false, expiry: None }]);
    driver.take_packets();
    assert_eq!(driver.take_disconnect_code(), 0x8D);
}

#[test]
fn oversized_packet_is_refused_by_its_header() {
    let mut driver = Driver::connect();
    driver.connection.codec.input.extend([0x30, 0xff, 0xff, 0xff, 0x7f]);
    driver.connection.decode_input(driver.now);
    assert_eq!(driver.take_disconnect_code(), 0x95);
}

#[test]
fn receive_maximum_is_enforced() {
    let mut driver = Driver::connect();
    (1..=RECEIVE_MAXIMUM.get() + 1).for_each(|packet_id| driver.send_packet(create_publish("a", packet_id)));
    assert_eq!(driver.take_disconnect_code(), 0x93);
}
