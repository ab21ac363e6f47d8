"""A resumed session continues its deliveries in a way that stock clients can follow."""

import socket
import time

import pytest
from paho.mqtt import client as paho

from harness.mqtt import MQTT_PORT, MqttClient, add_edge
from harness.raw_mqtt import PacketType, RawClient, encode_ack, encode_publish


@pytest.fixture
def edge(start_cluster):
    return add_edge(start_cluster(init_arguments=["--replicas", "1"]), "--mqtt-anonymous")


def publish_at_qos_2(edge, topic, payloads):
    publisher = RawClient(edge, "publisher", is_clean=True)
    for start in range(0, len(payloads), 100):
        batch = list(enumerate(payloads[start : start + 100], 1))
        publisher.send_packets(*(encode_publish(topic, payload, 2, packet_id) for packet_id, payload in batch))
        publisher.receive_through(PacketType.PUBREC, len(batch))
        publisher.send_packets(*(encode_ack(PacketType.PUBREL, packet_id) for packet_id, _ in batch))
        publisher.receive_through(PacketType.PUBCOMP, len(batch))
    publisher.disconnect()


def receive_within_limit(client, held_ids, receive_maximum, message_count):
    """Returns the payloads. Like mqtt.js, it counts the identifiers of earlier connections until their PUBRELs."""
    payloads = []
    while len(payloads) < message_count:
        packet = client.receive_packet()
        if packet.type == PacketType.PUBLISH:
            held_ids.add(packet.packet_id)
            assert len(held_ids) <= receive_maximum
            payloads.append(packet.payload.decode())
            client.send_packets(encode_ack(PacketType.PUBREC, packet.packet_id))
        else:
            held_ids.discard(packet.packet_id)
            client.send_packets(encode_ack(PacketType.PUBCOMP, packet.packet_id))
    return payloads


@pytest.mark.parametrize(("open_group", "other_group"), [("alerts", "orders"), ("orders", "alerts")])
@pytest.mark.parametrize("receive_maximum", [1, 10])
def test_held_identifiers_count_toward_the_receive_maximum(edge, open_group, other_group, receive_maximum):
    client = RawClient(edge, "phone", receive_maximum=receive_maximum)
    client.subscribe_filters(open_group, other_group, qos=2)
    payloads = {group: [f"{group} {index}" for index in range(20)] for group in (open_group, other_group)}
    publish_at_qos_2(edge, open_group, payloads[open_group])
    held_ids = {packet.packet_id for packet in client.receive_through(PacketType.PUBLISH, receive_maximum, False)}
    client.close()
    publish_at_qos_2(edge, other_group, payloads[other_group])
    client = RawClient(edge, "phone", receive_maximum=receive_maximum)
    received = receive_within_limit(client, held_ids, receive_maximum, 40)
    assert {group: [text for text in received if text.startswith(group)] for group in payloads} == payloads


def test_deleted_message_frees_its_identifier_for_other_groups(edge):
    client = RawClient(edge, "phone", receive_maximum=1)
    client.subscribe_filters("alerts", "orders", qos=2)
    publish_at_qos_2(edge, "orders", ["deleted"])
    held_ids = {client.receive_packet().packet_id}
    client.close()
    edge.run_command("group", "delete-message", "--operator", "orders", "1")
    publish_at_qos_2(edge, "alerts", ["later"])
    assert receive_within_limit(RawClient(edge, "phone", receive_maximum=1), held_ids, 1, 1) == ["later"]


def test_identifier_of_a_repeated_publish_is_not_used_again(edge):
    """libmosquitto keeps a second copy of the repetition, and would pass that on in place of the later message."""
    client = RawClient(edge, "reader")
    client.subscribe_filters("door", qos=2)
    publish_at_qos_2(edge, "door", ["repeated"])
    repeated_id = client.receive_packet().packet_id
    client.close()
    client = RawClient(edge, "reader")
    assert client.receive_through(PacketType.PUBREL)[0].packet_id == repeated_id
    for is_resumed in (False, True):
        if is_resumed:
            client.disconnect()
            client = RawClient(edge, "reader")
        publish_at_qos_2(edge, "door", ["later"])
        assert client.receive_through(PacketType.PUBREL)[0].packet_id != repeated_id


def test_unanswered_releases_of_earlier_connections_stop_no_delivery(edge):
    """With manual acks, Paho answers no PUBREL that it has handled on an earlier connection."""
    window, client = 1024, RawClient(edge, "phone")
    client.subscribe_filters("jobs", qos=2)
    client.disconnect()
    for number in range(4):
        payloads, received = [f"{number} {index}" for index in range(window)], {}
        publish_at_qos_2(edge, "jobs", payloads)
        client, released_count = RawClient(edge, "phone", receive_maximum=window), 0
        while released_count < window:
            packet = client.receive_packet()
            if packet.type == PacketType.PUBLISH:
                received[packet.packet_id] = packet.payload.decode()
                client.send_packets(encode_ack(PacketType.PUBREC, packet.packet_id))
            else:
                released_count += packet.packet_id in received
        client.close()
        assert list(received.values()) == payloads


@pytest.mark.parametrize(("old_qos", "new_qos"), [(1, 2), (2, 1)])
def test_message_keeps_its_qos_when_that_of_its_filter_changes(edge, old_qos, new_qos):
    reader, writer = MqttClient(edge, "reader"), MqttClient(edge, "writer")
    reader.paho.manual_ack_set(True)
    for payload, qos in [("before", old_qos), ("after", new_qos)]:
        assert (reader.subscribe("orders", qos), writer.publish("orders", payload, qos=2)) == (qos, 0)
        assert reader.receive_message().qos == qos
    time.sleep(0.2)
    reader.disconnect()
    reader = MqttClient(edge, "reader")
    assert writer.publish("orders", "last", qos=2) == 0
    # Only the delivery at QoS 1 is repeated.
    reader.assert_messages([("orders", "before" if old_qos == 1 else "after"), ("orders", "last")])


def test_paho_keeps_a_session_that_it_has_subscribed_before_the_connack(edge):
    client, answers = paho.Client(paho.CallbackAPIVersion.VERSION2, "phone", clean_session=False), []
    client.on_subscribe = lambda *_arguments: answers.append("SUBACK")
    client.connect(edge.ip, MQTT_PORT)
    client.subscribe("orders", 1)
    while not answers:
        assert client.loop() == paho.MQTT_ERR_SUCCESS
    client.socket().shutdown(socket.SHUT_RDWR)
    assert MqttClient(edge, "writer").publish("orders", "backlog") == 0
    client = MqttClient(edge, "phone", version=3)
    assert client.is_session_present
    client.assert_messages([("orders", "backlog")])


def test_release_of_an_oversized_repetition_follows_earlier_ones(edge):
    client = RawClient(edge, "phone")
    client.subscribe_filters("orders", qos=2)
    publish_at_qos_2(edge, "orders", ["short", "long" * 500])
    packet_ids = [packet.packet_id for packet in client.receive_through(PacketType.PUBLISH, 2, sends_acks=False)]
    client.close()
    packets = RawClient(edge, "phone", max_packet_bytes=1000).receive_through(PacketType.PUBREL, 2)
    assert [packet.packet_id for packet in packets if packet.type == PacketType.PUBREL] == packet_ids
