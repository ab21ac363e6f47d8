//! MQTT clients in the cases that random seeds reach too seldom. The checker of the seeds judges them.

use std::num::NonZeroU16;
use std::time::Duration;

use listcast_group::Operation;
use listcast_sim::check::Violation;
use listcast_sim::history::PeerNumber;
use listcast_sim::mqtt::packets::{create_publish, create_subscribe, create_unsubscribe, format_payload};
use listcast_sim::mqtt::{
    ClientNumber, ConnectionNumber, GAP_TOPIC, GROUPS, MqttItem, MqttOptions, PERMANENT_GROUP, Pace,
    format_session_name,
};
use listcast_sim::{RunConfiguration, Simulation};
use rmqtt_codec::types::Publish;
use rmqtt_codec::v5::{Connect, Disconnect, LastWill, Packet, PublishProperties, QoS, SubscriptionOptions};

use crate::support::*;

const EDGES: [PeerNumber; 2] = [7, 8];
/// Subscribes to the group of the wills.
const OBSERVER: ClientNumber = 0;
const CLIENT: ClientNumber = 1;
const PUBLISHER: ClientNumber = 2;
const NO_ACKS: Pace = Pace {
    max_read_bytes: None,
    max_ack_count: Some(0),
    is_blocking: false,
    withholds_pubacks: false,
    keeps_acks: false,
};

fn create_options() -> MqttOptions {
    let connect = Connect { session_expiry_interval_secs: 100_000, ..Connect::default() };
    MqttOptions { connect, ..MqttOptions::default() }
}

fn create_number(simulation: &Simulation) -> u64 {
    simulation.get_history().last_stamp.order
}

fn create_options_with_will(simulation: &Simulation) -> MqttOptions {
    let mut options = create_options();
    options.connect.last_will = Some(LastWill {
        qos: QoS::AtLeastOnce,
        retain: false,
        topic: PERMANENT_GROUP.into(),
        message: format_payload(create_number(simulation), 0),
        will_delay_interval_sec: None,
        correlation_data: None,
        message_expiry_interval: None,
        content_type: None,
        user_properties: Vec::new(),
        is_utf8_payload: None,
        response_topic: None,
    });
    options
}

fn call_group(simulation: &mut Simulation, group: &str, operation: Operation) -> TestResult {
    simulation.complete_device_group_call(SENDER, group.parse().unwrap(), operation)?.unwrap().unwrap();
    Ok(())
}

/// Starts a cluster with all groups, an observer and a publisher.
fn start_with_clients(adjust: fn(&mut RunConfiguration)) -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(1, 4, adjust)?;
    simulation.set_cluster_stable(true);
    for group in GROUPS {
        call_group(&mut simulation, group, Operation::Create { members: Vec::new(), is_open: false })?;
    }
    connect(&mut simulation, OBSERVER, SENDER, create_options())?;
    subscribe(&mut simulation, OBSERVER, &[PERMANENT_GROUP], QoS::AtLeastOnce)?;
    connect(&mut simulation, PUBLISHER, SENDER, create_options())?;
    Ok(simulation)
}

/// Returns the connection once it has its CONNACK.
fn connect(
    simulation: &mut Simulation,
    client: ClientNumber,
    edge: PeerNumber,
    options: MqttOptions,
) -> Result<ConnectionNumber, Violation> {
    let connection = simulation.connect_mqtt_client(client, edge, options);
    let has_packet = |next: &Simulation| next.get_history().mqtt.iter_received(connection).next().is_some();
    assert!(simulation.wait_until(SECOND * 20, has_packet)?, "connection {connection} has no CONNACK");
    Ok(connection)
}

fn subscribe(simulation: &mut Simulation, client: ClientNumber, filters: &[&str], qos: QoS) -> TestResult {
    simulation.send_mqtt_packet(client, create_subscribe(filters, SubscriptionOptions { qos, ..<_>::default() }));
    simulation.advance_time(SECOND / 2)
}

fn send_publications(
    simulation: &mut Simulation,
    client: ClientNumber,
    topic: &str,
    qos: QoS,
    (count, bytes): (usize, usize),
) {
    for _ in 0..count {
        let publish = create_publish(topic, qos, create_number(simulation) + 1, bytes);
        simulation.send_mqtt_packet(client, Packet::Publish(publish.into()));
    }
}

/// Saves `count` messages of `bytes` each.
fn publish(simulation: &mut Simulation, topic: &str, qos: QoS, (count, bytes): (usize, usize)) -> TestResult {
    (0..count).step_by(100).try_for_each(|start| {
        send_publications(simulation, PUBLISHER, topic, qos, ((count - start).min(100), bytes));
        simulation.advance_time(SECOND / 2)
    })
}

fn list_topics(simulation: &Simulation, connection: ConnectionNumber) -> Vec<&str> {
    let packets = simulation.get_history().mqtt.iter_received(connection);
    packets
        .filter_map(|packet| if let Packet::Publish(publish) = packet { Some(&*publish.topic) } else { None })
        .collect()
}

/// Lets the wills and the last deliveries arrive, and checks every promise.
fn check_promises(simulation: &mut Simulation) -> TestResult {
    simulation.set_mqtt_pace(CLIENT, Pace::default());
    simulation.advance_time(SECOND * 5)?;
    simulation.wait_until_mqtt_clients_are_served()
}

#[test]
fn repetition_with_a_lower_expiry_is_not_saved_in_a_later_group() -> TestResult {
    let mut simulation = start_with_clients(|_| {})?;
    connect(&mut simulation, CLIENT, EDGES[0], create_options())?;
    subscribe(&mut simulation, CLIENT, &[GAP_TOPIC], QoS::AtLeastOnce)?;
    simulation.block_mqtt_output(CLIENT);
    let properties = Some(PublishProperties { message_expiry_interval: 100_000.try_into().ok(), ..<_>::default() });
    let publish = Publish { properties, ..create_publish(GROUPS[3], QoS::ExactlyOnce, 1, 0) };
    simulation.send_mqtt_packet(CLIENT, Packet::Publish(publish.into()));
    simulation.advance_time(SECOND)?;
    call_group(&mut simulation, GROUPS[3], Operation::Delete)?;
    subscribe(&mut simulation, PUBLISHER, &[GROUPS[3]], QoS::ExactlyOnce)?;
    connect(&mut simulation, CLIENT, EDGES[1], create_options())?;
    check_promises(&mut simulation)
}

#[test]
fn repetition_of_a_dropped_publication_follows_no_later_one() -> TestResult {
    let with_key = |publish| {
        let user_properties = vec![("idempotency-key".into(), "first".into())];
        Publish { properties: Some(PublishProperties { user_properties, ..<_>::default() }), ..publish }
    };
    // MQTT 3.1.1 has no limit for the unanswered publications.
    for (is_version_3, qos, count) in
        [(false, QoS::ExactlyOnce, 100), (true, QoS::ExactlyOnce, 200), (false, QoS::AtLeastOnce, 1)]
    {
        let (mut simulation, options) = (start_with_clients(|_| {})?, MqttOptions { is_version_3, ..create_options() });
        call_group(&mut simulation, GROUPS[3], Operation::Delete)?;
        connect(&mut simulation, CLIENT, EDGES[0], options.clone())?;
        subscribe(&mut simulation, CLIENT, &[GAP_TOPIC], QoS::AtLeastOnce)?;
        simulation.block_mqtt_output(CLIENT);
        for _ in 0..count {
            let publish = create_publish(GROUPS[3], qos, create_number(&simulation) + 1, 0);
            let publish = if qos == QoS::AtLeastOnce { with_key(publish) } else { publish };
            simulation.send_mqtt_packet(CLIENT, Packet::Publish(publish.into()));
        }
        simulation.advance_time(SECOND)?;
        let subscriber = connect(&mut simulation, PUBLISHER, SENDER, create_options())?;
        subscribe(&mut simulation, PUBLISHER, &[GROUPS[3]], QoS::ExactlyOnce)?;
        send_publications(&mut simulation, CLIENT, GROUPS[3], QoS::ExactlyOnce, (1, 0));
        simulation.advance_time(SECOND)?;
        connect(&mut simulation, CLIENT, EDGES[1], options)?;
        check_promises(&mut simulation)?;
        assert_eq!(list_topics(&simulation, subscriber), [GROUPS[3]]);
    }
    Ok(())
}

#[test]
fn slow_reader_with_a_large_window_keeps_its_connection() -> TestResult {
    let (mut simulation, mut options) = (start_with_clients(|_| {})?, create_options());
    (options.connect.keep_alive, options.connect.receive_max) = (1, NonZeroU16::new(1024));
    let connection = connect(&mut simulation, CLIENT, EDGES[0], options)?;
    subscribe(&mut simulation, CLIENT, &[GROUPS[3]], QoS::ExactlyOnce)?;
    simulation.set_mqtt_pace(CLIENT, Pace { max_read_bytes: Some(100), ..Pace::default() });
    publish(&mut simulation, GROUPS[3], QoS::ExactlyOnce, (300, 3000))?;
    simulation.advance_time(SECOND * 5)?;
    check_promises(&mut simulation)?;
    assert_eq!(list_topics(&simulation, connection).len(), 300);
    Ok(())
}

#[test]
fn closing_connection_with_the_most_filters_stays_within_the_command_limit() -> TestResult {
    let mut simulation = start_with_clients(|_| {})?;
    connect(&mut simulation, CLIENT, EDGES[0], create_options())?;
    subscribe(&mut simulation, CLIENT, &[GROUPS[2]], QoS::ExactlyOnce)?;
    simulation.set_mqtt_pace(CLIENT, NO_ACKS);
    publish(&mut simulation, GROUPS[2], QoS::ExactlyOnce, (2, 0))?;
    // The first PUBREC starts a save, which gets no answer, and the close saves the second.
    simulation.set_cluster_stable(false);
    simulation.apply_fault(listcast_sim::Fault::SetLoss(EDGES[0], 1.0))?;
    simulation.set_mqtt_pace(CLIENT, Pace { max_ack_count: Some(1), ..NO_ACKS });
    simulation.advance_time(MILLISECOND * 200)?;
    for count in [255, 256] {
        let filters = Vec::from_iter((0..count).map(|index| format!("{}/{index}", GROUPS[3])));
        simulation.send_mqtt_packet(CLIENT, create_unsubscribe(&filters));
    }
    simulation.stall_mqtt_group(GROUPS[3], SECOND * 5);
    simulation.advance_time(MILLISECOND * 200)?;
    simulation.connect_mqtt_client(CLIENT, EDGES[0], create_options());
    simulation.advance_time(SECOND * 4)?;
    simulation.heal_faults()?;
    simulation.wait_until_healthy()?;
    connect(&mut simulation, CLIENT, EDGES[0], create_options())?;
    check_promises(&mut simulation)
}

/// Sends a DISCONNECT behind publications that wait, and reconnects to `edge` while the socket is still open.
fn disconnect_behind_requests(edge: PeerNumber, publications: (usize, usize)) -> TestResult {
    let mut simulation = start_with_clients(|_| {})?;
    let options = create_options_with_will(&simulation);
    connect(&mut simulation, CLIENT, EDGES[0], options)?;
    simulation.stall_mqtt_group(GROUPS[3], SECOND * 8);
    send_publications(&mut simulation, CLIENT, GROUPS[3], QoS::AtMostOnce, publications);
    simulation.send_mqtt_packet(CLIENT, Packet::Disconnect(Disconnect::default()));
    simulation.advance_time(SECOND)?;
    simulation.detach_mqtt_connection(CLIENT);
    connect(&mut simulation, CLIENT, edge, create_options())?;
    check_promises(&mut simulation)
}

#[test]
fn disconnect_behind_a_waiting_request_discards_the_will() -> TestResult {
    disconnect_behind_requests(EDGES[1], (1, 0))
}

#[test]
fn disconnect_behind_a_full_request_queue_discards_the_will() -> TestResult {
    disconnect_behind_requests(EDGES[1], (2000, 10))
}

#[test]
fn disconnect_in_transit_at_a_takeover_discards_the_will() -> TestResult {
    disconnect_behind_requests(EDGES[1], (800, 1000))
}

#[test]
fn reconnect_that_closes_right_behind_its_packets_sends_no_will_before_version_6() -> TestResult {
    let mut simulation = start_with_clients(|configuration| configuration.initial_version = 5)?;
    let options = create_options_with_will(&simulation);
    connect(&mut simulation, CLIENT, EDGES[0], options)?;
    simulation.stall_mqtt_group(GROUPS[3], SECOND / 4);
    send_publications(&mut simulation, CLIENT, GROUPS[3], QoS::AtMostOnce, (600, 0));
    simulation.send_mqtt_packet(CLIENT, Packet::Disconnect(Disconnect::default()));
    simulation.detach_mqtt_connection(CLIENT);
    send_and_close(&mut simulation, EDGES[0], None);
    simulation.advance_time(SECOND * 2)?;
    connect(&mut simulation, CLIENT, EDGES[0], create_options())?;
    check_promises(&mut simulation)
}

fn send_and_close(simulation: &mut Simulation, edge: PeerNumber, packet: Option<Packet>) {
    simulation.connect_mqtt_client(CLIENT, edge, create_options());
    for packet in packet.into_iter().chain([Packet::Disconnect(Disconnect::default())]) {
        simulation.send_mqtt_packet(CLIENT, packet);
    }
    simulation.close_mqtt_client(CLIENT);
}

#[test]
fn packets_of_a_closed_connection_end_no_later_subscription() -> TestResult {
    let mut simulation = start_with_clients(|_| {})?;
    simulation.stall_mqtt_server(EDGES[0], MILLISECOND * 350);
    send_and_close(&mut simulation, EDGES[0], Some(create_unsubscribe(&[GROUPS[3]])));
    connect(&mut simulation, CLIENT, EDGES[1], create_options())?;
    let options = SubscriptionOptions { qos: QoS::AtLeastOnce, ..<_>::default() };
    simulation.send_mqtt_packet(CLIENT, create_subscribe(&[GROUPS[3]], options));
    simulation.advance_time(MILLISECOND * 150)?;
    simulation.close_mqtt_client(CLIENT);
    simulation.advance_time(SECOND)?;
    publish(&mut simulation, GROUPS[3], QoS::AtLeastOnce, (1, 0))?;
    let connection = connect(&mut simulation, CLIENT, EDGES[1], create_options())?;
    check_promises(&mut simulation)?;
    assert_eq!(list_topics(&simulation, connection), [GROUPS[3]]);
    Ok(())
}

/// Lets the session expire, and loses the CONNACK of a connection that sends a packet after `delay`.
fn lose_connack(delay: Duration) -> TestResult {
    let (mut simulation, mut options) = (start_with_clients(|_| {})?, create_options());
    options.connect.session_expiry_interval_secs = 1;
    connect(&mut simulation, CLIENT, EDGES[0], options)?;
    subscribe(&mut simulation, CLIENT, &[GROUPS[3]], QoS::AtLeastOnce)?;
    simulation.close_mqtt_client(CLIENT);
    simulation.advance_time(SECOND * 5)?;
    publish(&mut simulation, GROUPS[3], QoS::AtLeastOnce, (1, 0))?;
    simulation.connect_mqtt_client(CLIENT, EDGES[0], create_options());
    simulation.block_mqtt_output(CLIENT);
    if !delay.is_zero() {
        simulation.advance_time(delay)?;
    }
    subscribe(&mut simulation, CLIENT, &[GROUPS[2]], QoS::AtLeastOnce)?;
    connect(&mut simulation, CLIENT, EDGES[1], create_options())?;
    check_promises(&mut simulation)
}

#[test]
fn packet_behind_connect_confirms_no_session() -> TestResult {
    lose_connack(Duration::ZERO)
}

#[test]
fn packet_that_crosses_a_lost_connack_confirms_no_session() -> TestResult {
    lose_connack(SECOND)
}

#[test]
fn resumed_session_that_ends_with_its_connection_saves_its_open_publication() -> TestResult {
    let (mut simulation, mut options) = (start_with_clients(|_| {})?, create_options());
    connect(&mut simulation, CLIENT, EDGES[0], create_options())?;
    simulation.stall_mqtt_group(PERMANENT_GROUP, SECOND * 5);
    send_publications(&mut simulation, CLIENT, PERMANENT_GROUP, QoS::ExactlyOnce, (1, 0));
    simulation.advance_time(SECOND / 2)?;
    options.connect.session_expiry_interval_secs = 0;
    connect(&mut simulation, CLIENT, EDGES[1], options)?;
    check_promises(&mut simulation)
}

#[test]
fn lost_membership_of_the_gap_topic_is_renewed_without_a_notice() -> TestResult {
    let mut simulation = start_with_clients(|_| {})?;
    let connection = connect(&mut simulation, CLIENT, EDGES[0], create_options())?;
    subscribe(&mut simulation, CLIENT, &[GAP_TOPIC, GROUPS[3]], QoS::AtLeastOnce)?;
    // A backup that copies the two shards at different times has the same effect.
    let device = listcast_edge::get_device_id(&listcast_sim::mqtt::format_session_name(CLIENT));
    call_group(&mut simulation, &format!("{GAP_TOPIC}/{device}"), Operation::Leave { peer: Some(device) })?;
    simulation.advance_time(SECOND * 2)?;
    assert_eq!(list_topics(&simulation, connection), [""; 0]);
    let connection = connect(&mut simulation, CLIENT, EDGES[1], create_options())?;
    call_group(&mut simulation, GROUPS[3], Operation::Delete)?;
    check_promises(&mut simulation)?;
    assert_eq!(list_topics(&simulation, connection), [GAP_TOPIC]);
    Ok(())
}

fn count_processed(simulation: &Simulation, client: ClientNumber) -> usize {
    let history = &simulation.get_history().mqtt;
    let items = history.items.iter().filter(|(_, number, _)| history.connections[*number].client == client);
    items.filter(|(.., item)| matches!(item, MqttItem::Processed(_))).count()
}

/// Makes the client send its next PUBACK, and keep the others for its next connection if `keeps_acks`.
fn send_next_ack(simulation: &mut Simulation, keeps_acks: bool) -> TestResult {
    let count = count_processed(simulation, CLIENT);
    simulation.set_mqtt_pace(CLIENT, Pace { max_ack_count: Some(1), ..NO_ACKS });
    assert!(simulation.wait_until(SECOND, |next| count_processed(next, CLIENT) > count)?);
    simulation.set_mqtt_pace(CLIENT, Pace { keeps_acks, ..NO_ACKS });
    simulation.advance_time(SECOND)
}

/// Returns a cluster whose client has a filter at `qos` in the last group, and acknowledges nothing.
fn start_with_subscriber(qos: QoS, options: MqttOptions) -> Result<Simulation, Violation> {
    let mut simulation = start_with_clients(|_| {})?;
    connect(&mut simulation, CLIENT, EDGES[0], options)?;
    subscribe(&mut simulation, CLIENT, &[GAP_TOPIC], QoS::AtLeastOnce)?;
    subscribe(&mut simulation, CLIENT, &[GROUPS[3]], qos)?;
    simulation.set_mqtt_pace(CLIENT, NO_ACKS);
    Ok(simulation)
}

#[test]
fn late_puback_acknowledges_no_other_message() -> TestResult {
    let mut simulation = start_with_subscriber(QoS::AtLeastOnce, create_options())?;
    publish(&mut simulation, GROUPS[3], QoS::AtLeastOnce, (2, 0))?;
    send_next_ack(&mut simulation, true)?;
    connect(&mut simulation, CLIENT, EDGES[1], create_options())?;
    publish(&mut simulation, GROUPS[3], QoS::AtLeastOnce, (1, 0))?;
    send_next_ack(&mut simulation, false)?;
    send_next_ack(&mut simulation, false)?;
    connect(&mut simulation, CLIENT, EDGES[0], create_options())?;
    check_promises(&mut simulation)
}

#[test]
fn started_delivery_is_repeated_after_its_expiry() -> TestResult {
    let mut simulation = start_with_subscriber(QoS::ExactlyOnce, create_options())?;
    let properties = Some(PublishProperties { message_expiry_interval: 2.try_into().ok(), ..<_>::default() });
    let publish = Publish { properties, ..create_publish(GROUPS[3], QoS::ExactlyOnce, 1, 0) };
    simulation.send_mqtt_packet(PUBLISHER, Packet::Publish(publish.into()));
    simulation.advance_time(SECOND * 4)?;
    let connection = connect(&mut simulation, CLIENT, EDGES[1], create_options())?;
    check_promises(&mut simulation)?;
    assert_eq!(list_topics(&simulation, connection), [GROUPS[3]]);
    Ok(())
}

#[test]
fn open_identifier_of_an_earlier_process_blocks_no_publication() -> TestResult {
    let (mut simulation, options) =
        (start_with_clients(|_| {})?, MqttOptions { is_version_3: true, ..create_options() });
    connect(&mut simulation, CLIENT, EDGES[0], options.clone())?;
    subscribe(&mut simulation, CLIENT, &[GAP_TOPIC], QoS::AtLeastOnce)?;
    simulation.block_mqtt_output(CLIENT);
    send_publications(&mut simulation, CLIENT, PERMANENT_GROUP, QoS::ExactlyOnce, (1, 0));
    simulation.advance_time(SECOND)?;
    // The client breaks the standard, which costs it one connection.
    simulation.set_cluster_stable(false);
    simulation.restart_mqtt_client(CLIENT);
    connect(&mut simulation, CLIENT, EDGES[0], options.clone())?;
    send_publications(&mut simulation, CLIENT, PERMANENT_GROUP, QoS::ExactlyOnce, (1, 0));
    simulation.advance_time(SECOND)?;
    connect(&mut simulation, CLIENT, EDGES[0], options)?;
    check_promises(&mut simulation)
}

#[test]
fn open_deliveries_of_two_lost_connections_end_no_session() -> TestResult {
    let mut options = create_options();
    options.connect.receive_max = NonZeroU16::new(1024);
    let mut simulation = start_with_subscriber(QoS::ExactlyOnce, options.clone())?;
    publish(&mut simulation, GROUPS[3], QoS::ExactlyOnce, (2100, 0))?;
    simulation.block_mqtt_output(CLIENT);
    simulation.set_mqtt_pace(CLIENT, Pace::default());
    simulation.advance_time(SECOND)?;
    simulation.set_mqtt_pace(CLIENT, NO_ACKS);
    for edge in EDGES {
        connect(&mut simulation, CLIENT, edge, options.clone())?;
        simulation.advance_time(SECOND * 2)?;
    }
    check_promises(&mut simulation)
}

/// Restores the storage peers to their state before `act`. The checker has no model of that.
fn undo_actions(simulation: &mut Simulation, act: impl FnOnce(&mut Simulation) -> TestResult) -> TestResult {
    simulation.advance_time(SECOND * 2)?;
    let images = Vec::from_iter(STORAGE_PEERS.map(|peer| simulation.copy_image(peer)));
    act(simulation)?;
    [OBSERVER, CLIENT, PUBLISHER].into_iter().for_each(|client| simulation.close_mqtt_client(client));
    simulation.advance_time(SECOND)?;
    STORAGE_PEERS.zip(&images).try_for_each(|(peer, image)| simulation.restore_image(peer, image))?;
    simulation.heal_faults()?;
    simulation.recover_cluster(0)?;
    simulation.wait_until_healthy()
}

#[test]
fn restored_session_gets_a_notice_or_ends() -> TestResult {
    let mut simulation = start_with_subscriber(QoS::AtLeastOnce, create_options())?;
    undo_actions(&mut simulation, |simulation| subscribe(simulation, CLIENT, &[GROUPS[2]], QoS::AtLeastOnce))?;
    let connections =
        [CLIENT, OBSERVER].map(|client| connect(&mut simulation, client, EDGES[0], create_options()).unwrap());
    simulation.advance_time(SECOND)?;
    let is_present = |connection| {
        let mut packets = simulation.get_history().mqtt.iter_received(connection);
        packets.any(|packet| matches!(packet, Packet::ConnectAck(answer) if answer.session_present))
    };
    assert_eq!(
        (connections.map(is_present), list_topics(&simulation, connections[0])),
        ([true, false], vec![GAP_TOPIC])
    );
    Ok(())
}

#[test]
fn identifier_from_before_a_restore_hides_no_new_message() -> TestResult {
    let mut simulation = start_with_subscriber(QoS::ExactlyOnce, create_options())?;
    undo_actions(&mut simulation, |simulation| publish(simulation, GROUPS[3], QoS::ExactlyOnce, (1, 0)))?;
    simulation.set_mqtt_pace(CLIENT, Pace::default());
    connect(&mut simulation, CLIENT, EDGES[0], create_options())?;
    connect(&mut simulation, PUBLISHER, EDGES[1], create_options())?;
    simulation.advance_time(SECOND * 2)?;
    let count = count_processed(&simulation, CLIENT);
    publish(&mut simulation, GROUPS[3], QoS::ExactlyOnce, (1, 0))?;
    simulation.advance_time(SECOND * 2)?;
    assert_eq!(count_processed(&simulation, CLIENT), count + 1);
    Ok(())
}

#[test]
fn abandoned_connection_at_a_stalled_node_displaces_no_later_one() -> TestResult {
    let mut simulation = start_with_clients(|_| {})?;
    simulation.stall_mqtt_server(EDGES[0], SECOND * 2);
    send_and_close(&mut simulation, EDGES[0], None);
    connect(&mut simulation, CLIENT, EDGES[1], create_options())?;
    check_promises(&mut simulation)
}

#[test]
fn closed_connection_displaces_no_recent_one_of_the_same_node() -> TestResult {
    let mut simulation = start_with_clients(|_| {})?;
    // The node's threads can take the two connections in either order.
    let connection = connect(&mut simulation, CLIENT, EDGES[0], create_options())?;
    simulation.detach_mqtt_connection(CLIENT);
    send_and_close(&mut simulation, EDGES[0], None);
    simulation.advance_time(SECOND * 2)?;
    let mut items = simulation.get_history().mqtt.items.iter().filter(|(_, number, _)| *number == connection);
    assert!(!items.any(|(.., item)| matches!(item, MqttItem::Event(listcast_edge::DeviceEvent::Closed(_)))));
    Ok(())
}

#[test]
fn keep_alive_pauses_while_requests_wait_for_the_cluster() -> TestResult {
    let (mut simulation, mut options) = (start_with_clients(|_| {})?, create_options());
    options.connect.keep_alive = 1;
    connect(&mut simulation, CLIENT, EDGES[0], options)?;
    simulation.stall_mqtt_group(GROUPS[3], SECOND * 4);
    send_publications(&mut simulation, CLIENT, GROUPS[3], QoS::AtMostOnce, (300, 0));
    check_promises(&mut simulation)
}

#[test]
fn unacknowledged_message_survives_a_higher_qos() -> TestResult {
    let mut simulation = start_with_subscriber(QoS::AtLeastOnce, create_options())?;
    simulation.set_mqtt_pace(CLIENT, Pace { withholds_pubacks: true, ..Pace::default() });
    publish(&mut simulation, GROUPS[3], QoS::ExactlyOnce, (1, 0))?;
    subscribe(&mut simulation, CLIENT, &[GROUPS[3]], QoS::ExactlyOnce)?;
    publish(&mut simulation, GROUPS[3], QoS::ExactlyOnce, (1, 0))?;
    connect(&mut simulation, CLIENT, EDGES[1], create_options())?;
    check_promises(&mut simulation)
}

#[test]
fn claim_waits_while_the_thread_of_its_closed_connection_stalls() -> TestResult {
    let mut simulation = start_with_clients(|_| {})?;
    simulation.apply_fault(listcast_sim::Fault::SetDelay(EDGES[0], MILLISECOND * 300))?;
    simulation.connect_mqtt_client(CLIENT, EDGES[0], create_options());
    simulation.advance_time(MILLISECOND * 100)?;
    simulation.stall_mqtt_server(EDGES[0], SECOND * 2);
    connect(&mut simulation, CLIENT, EDGES[1], create_options())?;
    simulation.advance_time(SECOND * 5)?;
    check_promises(&mut simulation)
}

#[test]
fn notice_of_a_removal_follows_the_suback_of_a_filter_that_it_ends() -> TestResult {
    let mut simulation = start_with_clients(|_| {})?;
    let connection = connect(&mut simulation, CLIENT, EDGES[0], create_options())?;
    subscribe(&mut simulation, CLIENT, &[GAP_TOPIC], QoS::AtLeastOnce)?;
    simulation.stall_mqtt_group(GROUPS[3], SECOND * 3);
    subscribe(&mut simulation, CLIENT, &[GROUPS[2], GROUPS[3]], QoS::AtLeastOnce)?;
    let peer = Some(listcast_edge::get_device_id(&format_session_name(CLIENT)));
    call_group(&mut simulation, GROUPS[2], Operation::Leave { peer })?;
    simulation.advance_time(SECOND * 4)?;
    publish(&mut simulation, GROUPS[2], QoS::AtLeastOnce, (1, 0))?;
    check_promises(&mut simulation)?;
    assert_eq!(list_topics(&simulation, connection), [GAP_TOPIC]);
    Ok(())
}

#[test]
fn held_identifiers_count_toward_the_receive_maximum() -> TestResult {
    let mut options = create_options();
    options.connect.receive_max = NonZeroU16::new(4);
    // Either group may be the first to attach.
    for groups in [[GROUPS[2], GROUPS[3]], [GROUPS[3], GROUPS[2]]] {
        let mut simulation = start_with_subscriber(QoS::ExactlyOnce, options.clone())?;
        subscribe(&mut simulation, CLIENT, &[GROUPS[2]], QoS::ExactlyOnce)?;
        groups.into_iter().try_for_each(|group| publish(&mut simulation, group, QoS::ExactlyOnce, (4, 0)))?;
        connect(&mut simulation, CLIENT, EDGES[1], options.clone())?;
        check_promises(&mut simulation)?;
    }
    Ok(())
}
