use super::*;
use crate::token::Authenticator;
use crate::topic::GAP_TOPIC;
use bytes::Bytes;
use listcast_edge::{Delivery, DeviceMessage, Filter, Headers, get_device_id};
use listcast_group::{ErrorCode, GapReason, OperationError};
use rmqtt_codec::types::Publish;
use rmqtt_codec::v5::{self, PublishAck, QoS, SubscriptionOptions};
use std::num::{NonZeroU16, NonZeroU32};
use tokio_util::codec::{Decoder, Encoder};

/// Plays the client and the device of a connection.
struct Driver {
    connection: Connection,
    now: Instant,
    /// The last saved state of the session.
    state: Bytes,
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
        let mut driver = Self::start(&[("room", "#")], Bytes::new(), false);
        assert!(driver.take_session_present());
        assert!(matches!(driver.take_commands()[..], [DeviceCommand::StartDeliveries { .. }]));
        driver.connection.handle_drained_input(driver.now);
        driver.send_packet(Packet::PingRequest);
        assert_eq!((driver.take_commands(), driver.take_packets()), (vec![], vec![Packet::PingResponse]));
        driver
    }

    /// Returns after the claim of a session with these groups and patterns.
    fn start(filters: &[(&str, &str)], state: Bytes, is_restored: bool) -> Self {
        let (mut codec, policy, now) =
            (Codec::new(1000), Arc::new(Policy { is_version_6_active: true, ..Policy::default() }), Instant::now());
        let connect =
            v5::Connect { client_id: "a".into(), keep_alive: 10, session_expiry_interval_secs: 60, ..<_>::default() };
        v5::Codec::default().encode(Packet::Connect(connect.into()), &mut codec.input).unwrap();
        let packet = codec.decode_packet().unwrap().unwrap();
        let handshake = Handshake::check_packet(packet, &Authenticator::Anonymous, &policy, 0).unwrap();
        let connection = Connection::new(codec, handshake, Arc::default(), policy, (now, 0), rand::random());
        let mut driver = Self { connection, now, state: state.clone() };
        let subscriptions = Vec::from_iter(filters.iter().map(|&(group, pattern)| {
            let group = match group {
                GAP_TOPIC => format!("{GAP_TOPIC}/{}", get_device_id(&driver.connection.session)),
                group => group.into(),
            };
            (
                group.parse().unwrap(),
                Filter { pattern: pattern.into(), options: 1, first_sequence: 1, end: None, value_boundary: None },
            )
        }));
        driver.push_event(DeviceEvent::Connected {
            device: get_device_id(&driver.connection.session),
            subscriptions,
            state,
            is_restored,
            may_be_restored: false,
        });
        driver
    }

    fn take_session_present(&mut self) -> bool {
        let [Packet::ConnectAck(answer)] = &self.take_packets()[..] else { panic!("expected only CONNACK") };
        answer.session_present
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

    /// Answers each save of the state, and returns the other commands.
    fn take_commands(&mut self) -> Vec<DeviceCommand> {
        let mut commands = Vec::new();
        while let Some(command) = self.connection.poll_command() {
            match command {
                DeviceCommand::SaveState(version, state) => {
                    self.state = state;
                    self.push_event(DeviceEvent::StateSaved(version));
                }
                command => commands.push(command),
            }
        }
        commands
    }

    fn take_publish_id(&mut self) -> u16 {
        self.take_commands();
        let [Packet::Publish(publish)] = &self.take_packets()[..] else { panic!("expected only PUBLISH") };
        publish.packet_id.unwrap().get()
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
fn takeover_finds_a_disconnect_that_arrives_after_its_first_search() {
    let mut driver = Driver::connect();
    driver.connection.has_will = true;
    (0..300).for_each(|_| driver.send_packet(create_publish("a", 0)));
    assert_eq!(driver.take_commands().len(), 256);
    driver.connection.request_takeover(driver.now);
    driver.connection.scan_input(ScanCause::Takeover);
    // The connection handles packets that the search has not seen.
    (0..300).for_each(|_| driver.send_packet(create_publish("a", 0)));
    (0..100).for_each(|token| driver.push_event(DeviceEvent::Published(token, Ok(1))));
    driver.connection.decode_input(driver.now);
    assert_eq!(driver.take_commands().len(), 100);
    let mut bytes = BytesMut::new();
    for packet in [create_publish("a", 0), Packet::Disconnect(Disconnect::default())] {
        v5::Codec::default().encode(packet, &mut bytes).unwrap();
    }
    for byte in bytes {
        assert_eq!(driver.take_commands(), []);
        driver.connection.codec.input.extend_from_slice(&[byte]);
        driver.connection.scan_input(ScanCause::Takeover);
    }
    assert_eq!(driver.take_commands(), [DeviceCommand::DiscardWill]);
}

#[test]
fn client_that_does_not_read_has_bounded_output_and_times_out() {
    let mut driver = Driver::connect();
    (1..1000).for_each(|id| driver.push_message(id, 0));
    assert!((MAX_OUTPUT_BYTES..MAX_OUTPUT_BYTES + 200).contains(&driver.connection.codec.output.len()));
    (0..200_000).for_each(|_| driver.send_packet(Packet::PingRequest));
    assert!(driver.connection.codec.output.len() <= 2 * MAX_OUTPUT_BYTES + MAX_HELD_BYTES + 1002);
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

#[test]
fn late_puback_acknowledges_no_message_of_the_next_connection() {
    let mut first = Driver::connect();
    first.push_message(1, 1);
    let late_id = first.take_publish_id();
    let mut driver = Driver::start(&[("room", "#")], first.state, false);
    assert!(driver.take_session_present());
    driver.push_message(1, 1);
    let packet_id = driver.take_publish_id();
    driver.acknowledge_packet(late_id);
    assert_eq!(driver.take_commands(), []);
    driver.acknowledge_packet(packet_id);
    assert_eq!(driver.take_commands(), [DeviceCommand::Ack(1)]);
}

#[test]
fn answer_passes_the_deliveries_that_wait_for_output() {
    let mut driver = Driver::connect();
    (1..1000).for_each(|id| driver.push_message(id, 0));
    driver.send_packet(create_publish("a", 1));
    assert!(matches!(driver.take_commands()[..], [DeviceCommand::Publish(0, _)]));
    driver.push_event(DeviceEvent::Published(0, Ok(1)));
    assert!(matches!(driver.take_packets().last(), Some(Packet::PublishAck(_))));
}

#[test]
fn packet_behind_connect_does_not_confirm_a_new_session() {
    for is_confirmed in [false, true] {
        let mut first = Driver::start(&[], Bytes::new(), false);
        first.send_packet(create_subscribe("room/#"));
        first.connection.handle_drained_input(first.now);
        assert!(matches!(
            first.take_commands()[..],
            [DeviceCommand::StartDeliveries { .. }, DeviceCommand::Subscribe(..)]
        ));
        if is_confirmed {
            first.send_packet(Packet::PingRequest);
            first.take_commands();
        }
        let mut driver = Driver::start(&[("room", "#")], first.state, false);
        if !is_confirmed {
            assert_eq!(driver.take_commands(), [DeviceCommand::Revoke(0, "room".parse().unwrap(), None)]);
            assert_eq!(driver.take_packets(), []);
            driver.push_event(DeviceEvent::Unsubscribed(0, None));
        }
        assert_eq!(driver.take_session_present(), is_confirmed);
    }
}

#[test]
fn notice_of_a_restore_is_repeated_until_its_ack_and_identifiers_are_released_before_their_use() {
    let filters = [("room", "#"), (GAP_TOPIC, "")];
    let mut first = Driver::start(&filters, Bytes::new(), true);
    assert_eq!((first.take_session_present(), first.take_commands()), (true, vec![]));
    let mut driver = Driver::start(&filters, first.state, false);
    let [Packet::ConnectAck(_), Packet::Publish(notice)] = &driver.take_packets()[..] else { panic!("no notice") };
    assert_eq!(notice.payload, r#"{"reason":"restored"}"#);
    driver.acknowledge_packet(notice.packet_id.unwrap().get());
    assert!(matches!(driver.take_commands()[..], [DeviceCommand::StartDeliveries { .. }]));
    let headers = Headers { properties: vec![("\0q".into(), "2".into())], ..Headers::default() };
    let create_exact_message = |sequence| DeviceMessage { headers: headers.clone(), ..create_message(sequence) };
    driver.push_delivery(1, Delivery::Message(create_exact_message(1).into(), [2].into_iter().collect()));
    driver.push_delivery(2, Delivery::Message(create_exact_message(2).into(), [2].into_iter().collect()));
    driver.take_commands();
    let mut packets = driver.take_packets();
    // No undone delivery has had an identifier outside the ring.
    let Some(Packet::Publish(first)) = packets.pop() else { panic!("no PUBLISH") };
    assert!(first.packet_id.is_some_and(|id| id < notice.packet_id.unwrap()));
    assert!(packets.iter().all(|packet| matches!(packet, Packet::PublishRelease(_))));
    let [Packet::PublishRelease(first), .., Packet::PublishRelease(last)] = &packets[..] else { unreachable!() };
    driver.send_packet(Packet::PublishComplete(last.clone()));
    assert_eq!(driver.take_publish_id(), first.packet_id.get());
}

#[test]
fn closing_connection_stays_within_the_command_limit() {
    let mut driver = Driver::connect();
    (0..2 * MAX_PENDING_COMMANDS).for_each(|_| {
        driver.connection.requests.push_request(requests::Request::Internal, Ok(requests::Command::ListFilters));
    });
    driver.connection.exchanges.record_change();
    driver.connection.close(driver.now, None);
    assert_eq!(std::iter::from_fn(|| driver.connection.poll_command()).count(), MAX_PENDING_COMMANDS);
}

#[test]
fn repeated_publication_of_an_earlier_connection_is_sent_with_its_key() {
    let publish_message = |driver: &mut Driver, dup, expiry_seconds| {
        let Packet::Publish(publish) = create_publish("a", 1) else { unreachable!() };
        let properties =
            v5::PublishProperties { message_expiry_interval: NonZeroU32::new(expiry_seconds), ..<_>::default() };
        driver.send_packet(Packet::Publish(
            Publish { dup, qos: QoS::ExactlyOnce, properties: Some(properties), ..*publish }.into(),
        ));
        let Some(DeviceCommand::Publish(_, publication)) = driver.take_commands().pop() else {
            panic!("no publication")
        };
        publication.idempotency_key.unwrap()
    };
    let mut first = Driver::connect();
    let key = publish_message(&mut first, false, 60);
    let mut driver = Driver::start(&[], Bytes::new(), false);
    driver.take_packets();
    // The session ends with this connection.
    driver.connection.exchanges = Exchanges::new(false);
    driver.connection.exchanges.load_state(&first.state, |_| true).unwrap();
    assert_eq!(publish_message(&mut driver, true, 55), key);
    driver.push_event(DeviceEvent::Published(0, Err(OperationError::refused(ErrorCode::IdempotencyConflict, ""))));
    assert!(matches!(&driver.take_packets()[..], [Packet::PublishReceived(answer)] if answer.reason_code as u8 == 0));
}
