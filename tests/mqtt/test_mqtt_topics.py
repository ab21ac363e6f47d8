"""A filter gets the messages and the retained values of all topics that it matches."""

import itertools
import threading
import time

import pytest

from harness import Stream, poll_until, require, wait_until
from harness.mqtt import MqttClient, add_edge
from harness.raw_mqtt import (
    PacketType,
    RawClient,
    encode_ack,
    encode_packet,
    encode_publish,
    encode_subscribe,
    encode_unsubscribe,
)


@pytest.fixture
def edge(start_cluster):
    return add_edge(start_cluster(init_arguments=["--replicas", "1"]), "--mqtt-anonymous")


def connect_subscriber(edge, topic_filter):
    client = MqttClient(edge, is_clean=True)
    require(client.subscribe(topic_filter) == 1, "the subscription was refused")
    return client


def assert_next_payload(client, expected):
    assert poll_until(client.messages.qsize, 10), "no message has arrived"
    assert client.receive_message().payload == expected


def test_filter_matches_the_key_of_a_peer_with_an_empty_first_level(edge):
    edge.create_group("config", [edge], compact=True)
    client = connect_subscriber(edge, "config//app/mode")
    edge.call_route("POST", "/v1/groups/config/messages?key=/app/mode", "on")
    assert_next_payload(client, b"on")
    assert_next_payload(connect_subscriber(edge, "config//app/#"), b"on")


def publish_values(edge, values):
    publisher = RawClient(edge, "publisher")
    for topic, payload in values:
        publisher.send_packets(encode_publish(topic, payload, qos=1, is_retained=True))
        publisher.receive_through(PacketType.PUBACK)


def test_retained_value_follows_the_backlog_of_an_ended_filter(edge):
    client, payloads = RawClient(edge, "subscriber"), [str(number) for number in range(301)]
    client.subscribe_filters("sensor/state")
    publish_values(edge, [("sensor/state", payload) for payload in payloads[:-1]])
    client.send_packets(encode_unsubscribe("sensor/state"))
    packets = client.receive_through(PacketType.UNSUBACK, sends_acks=False)
    publish_values(edge, [("sensor/state", payloads[-1])])
    client.send_packets(encode_subscribe(["sensor/state"]))
    packets += client.receive_through(PacketType.SUBACK, sends_acks=False)
    messages = [packet for packet in packets if packet.type == PacketType.PUBLISH]
    client.send_packets(*(encode_ack(PacketType.PUBACK, message.packet_id) for message in messages))
    first_payloads = [message.payload.decode() for message in messages]
    assert first_payloads + client.receive_payloads(len(payloads) - len(messages)) == payloads


@pytest.mark.parametrize("is_repeated_subscribe", [False, True])
def test_value_behind_a_backlog_survives_a_reconnect(edge, is_repeated_subscribe):
    edge.create_group("home", [])
    publish_values(edge, [("home/config", "value")])
    client = RawClient(edge, "subscriber")
    client.subscribe_filters("home")
    if is_repeated_subscribe:
        client.subscribe_filters("home/config")
        assert client.receive_payloads(1) == ["value"]
    edge.save_messages(["home"], 300)
    client.send_packets(encode_subscribe(["home/config"]))
    client.receive_through(PacketType.SUBACK, sends_acks=False)
    client.disconnect()
    edge.save_message("home", "last")
    client = RawClient(edge, "subscriber")
    assert client.receive_payloads(301)[-1] == "value"
    assert client.receive_payloads(1) == ["last"]
    wait_until(lambda: min(edge.get_cursors("home").values()) >= 301, "the ack of the backlog")
    client.disconnect()
    edge.save_message("home", "next")
    assert RawClient(edge, "subscriber").receive_payloads(1) in (["last"], ["next"])


def test_deleted_value_that_waits_for_the_window_is_not_delivered(edge):
    payloads = [f"{number:03}" for number in range(1, 201)]
    edge.create_group("room", [])
    publish_values(edge, [(f"room/{payload}", payload) for payload in payloads])
    client = RawClient(edge, "subscriber")
    client.subscribe_filters("room/#")
    first, *others = client.receive_through(PacketType.PUBLISH, 128, sends_acks=False)
    # This makes the node read the next page.
    client.send_packets(encode_ack(PacketType.PUBACK, first.packet_id))
    others += client.receive_through(PacketType.PUBLISH, sends_acks=False)
    Stream(edge).require_result("delete_message", group="room", sequence=150)
    time.sleep(1)
    client.send_packets(*(encode_ack(PacketType.PUBACK, message.packet_id) for message in others))
    assert client.receive_payloads(70) == payloads[129:149] + payloads[150:]


@pytest.mark.parametrize("is_value", [True, False])
def test_deleted_message_within_the_window_is_not_delivered(start_cluster, is_value):
    edge = add_edge(start_cluster(init_arguments=["--replicas=1", "--max-payload-bytes=200000"]), "--mqtt-anonymous")
    edge.create_group("room", [])
    # The earlier values exceed the buffers of both sockets.
    values = [(f"room/{number:03}", "." * 150_000) for number in range(120)]
    client = RawClient(edge, "subscriber")
    if not is_value:
        client.subscribe_filters("room/#")
    publish_values(edge, [*values, ("room/120", "deleted"), ("room/121", "kept")])
    if is_value:
        client.subscribe_filters("room/#")
    time.sleep(2)
    Stream(edge).require_result("delete_message", group="room", sequence=121)
    time.sleep(3)
    assert client.receive_payloads(121)[-1] == "kept"


def test_later_value_replaces_none_that_an_ended_filter_is_owed(edge):
    edge.create_group("config", [edge], compact=True)
    client = RawClient(edge, "subscriber")
    client.subscribe_filters("config/mode", "config/end")
    edge.call_route("POST", "/v1/groups/config/messages?key=mode", "owed")
    client.send_packets(encode_unsubscribe("config/mode"))
    client.receive_through(PacketType.UNSUBACK, sends_acks=False)
    client.disconnect()
    edge.call_route("POST", "/v1/groups/config/messages?key=mode", "later")
    edge.call_route("POST", "/v1/groups/config/messages?key=end", "end")
    # An edge that has not cached the first value.
    assert RawClient(add_edge(edge.cluster, "--mqtt-anonymous"), "subscriber").receive_payloads(1) == ["owed"]


def test_wildcard_matches_the_parent_of_a_namespace(edge):
    edge.run_command("namespace", "create", "flat/", "--group-levels", "0")
    client = connect_subscriber(edge, "flat/#")
    writer = MqttClient(edge, "writer")
    writer.publish("flat", "parent")
    assert_next_payload(client, b"parent")
    client.unsubscribe("flat/#")
    assert client.subscribe("flat") == 1
    for topic in ("flat/a", "flat"):
        writer.publish(topic, topic)
    assert_next_payload(client, b"flat")
    client.unsubscribe("flat")
    wait_until(lambda: edge.send_http("GET", "/v1/groups/flat")[0] == 404, "the deletion of the parent's group")


def test_will_follows_a_new_namespace(edge):
    client = MqttClient(edge, "phone", will=("room/42/presence", "gone"))
    edge.run_command("namespace", "create", "room/")
    subscriber = connect_subscriber(edge, "room/42/#")
    client.paho.loop_stop()
    client.paho.socket().close()
    assert_next_payload(subscriber, b"gone")


def test_connected_publisher_follows_a_new_namespace(edge):
    publisher = MqttClient(edge, "publisher")
    other_edge = add_edge(edge.cluster, "--mqtt-anonymous", is_storage=False)
    late_publisher = MqttClient(other_edge, "late")
    for number in range(3):
        edge.run_command("namespace", "create", f"room{number}/")
        subscriber = connect_subscriber(edge, f"room{number}/42/#")
        for client in (publisher, late_publisher):
            assert client.publish(f"room{number}/42/chat", "hello") == 0
            assert_next_payload(subscriber, b"hello")


@pytest.mark.parametrize("prefix", ["room/", "other/", "roo"])
def test_absent_session_ends_if_a_deleted_namespace_has_moved_its_filter(edge, prefix):
    client = RawClient(edge, "phone")
    client.subscribe_filters("room/#")
    client.disconnect()
    edge.run_command("namespace", "create", prefix)
    edge.run_command("namespace", "delete", prefix)
    client = RawClient(edge, "phone")
    client.send_packets(encode_packet(PacketType.PINGREQ))
    assert client.receive_packet().type == (PacketType.DISCONNECT if prefix == "room/" else PacketType.PINGRESP)


def test_valid_topics_and_properties_are_accepted(edge):
    client = connect_subscriber(edge, "/sensors/#")
    for data in (b"x" * 1000, bytes(range(250)) * 16):
        assert client.publish("/sensors/kitchen", "call", CorrelationData=data) == 0
        message = client.receive_message()
        assert (message.topic, message.properties.CorrelationData) == ("/sensors/kitchen", data)


def test_state_is_readable_after_the_last_value_is_removed(edge):
    edge.create_group("room", [])
    publish_values(edge, [("room/first", "value"), ("room/first", "")])
    time.sleep(2)
    assert edge.get_json("/v1/groups/room/state")["entries"] == []


def test_unacknowledged_value_is_repeated_until_its_ack(edge):
    assert MqttClient(edge, "publisher").publish("home/config", "value", 2, retain=True) == 0
    client = RawClient(edge, "subscriber")
    client.subscribe_filters("home/config")
    client.disconnect()
    client = RawClient(edge, "subscriber")
    assert client.receive_payloads(1) == ["value"]
    client.disconnect()
    assert MqttClient(edge, "publisher").publish("home/config", "next", 2) == 0
    assert RawClient(edge, "subscriber").receive_payloads(1) == ["next"]


@pytest.mark.known_issue(1536)
def test_group_is_deleted_with_its_expired_value(edge):
    require(MqttClient(edge, "sensor").publish("sensor", "1", retain=True, MessageExpiryInterval=1) == 0, "a refusal")
    assert poll_until(lambda: edge.send_http("GET", "/v1/groups/sensor")[0] == 404, 10)


def test_new_filter_gets_a_retained_message_of_a_topic_that_is_being_updated(edge):
    sender, stop_event = MqttClient(edge, "sender"), threading.Event()
    require(sender.publish("room/value", "first", retain=True) == 0, "the publication was refused")

    def replace_value():
        for value in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
            sender.start_publish("room/value", str(value), qos=0, retain=True)
            time.sleep(0.002)

    threading.Thread(target=replace_value, daemon=True).start()
    try:
        for _ in range(30):
            client = connect_subscriber(edge, "room/value")
            assert client.receive_message().retain
            client.disconnect()
    finally:
        stop_event.set()
