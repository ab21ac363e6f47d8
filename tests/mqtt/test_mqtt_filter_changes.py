"""A subscribe, an unsubscribe or a revocation loses no message or notice, and waits for no ack."""

import json
import time

import pytest

from harness.mqtt import Issuer, MqttClient, add_edge
from harness.raw_mqtt import PacketType, RawClient, encode_publish, encode_subscribe, encode_unsubscribe

GAP_TOPIC = "$listcast/gap"


@pytest.fixture
def edge(start_cluster):
    return add_edge(start_cluster(init_arguments=["--replicas", "1"]), "--mqtt-anonymous")


def publish_messages(edge, messages, qos=1, **options):
    writer = MqttClient(edge, "writer")
    for topic, payload in messages:
        assert writer.publish(topic, payload, qos, **options) == 0
    writer.disconnect()


@pytest.mark.parametrize("qos", [1, 2])
def test_unacknowledged_messages_survive_an_unsubscribe(edge, qos):
    client, expected = RawClient(edge, "phone"), [str(number) for number in range(150)]
    client.subscribe_filters("room/chat", "room/end", qos=qos)
    publish_messages(edge, [("room/chat", payload) for payload in expected], qos)
    client.send_packets(encode_unsubscribe("room/chat"))
    client.receive_through(PacketType.UNSUBACK, sends_acks=False)
    client.close()
    publish_messages(edge, [("room/chat", "after the UNSUBACK"), ("room/end", "end")], qos)
    assert RawClient(edge, "phone").receive_payloads(151) == [*expected, "end"]


def test_started_delivery_at_qos_2_is_repeated_after_its_expiry(edge):
    client = RawClient(edge, "phone")
    client.subscribe_filters("jobs", qos=2)
    publish_messages(edge, [("jobs", "job")], 2, MessageExpiryInterval=3)
    client.receive_through(PacketType.PUBLISH, sends_acks=False)
    client.close()
    time.sleep(3)
    assert RawClient(edge, "phone").receive_packet().payload == b"job"


def test_gap_is_reported_during_an_unsubscribe(edge):
    edge.create_group("room", [])
    client = RawClient(edge, "phone")
    client.subscribe_filters("room", GAP_TOPIC)
    client.disconnect()
    edge.save_message("room", "purged")
    edge.call_route("POST", "/v1/groups/room/purge")
    edge.save_message("room", "kept")
    client = RawClient(edge, "phone", waits_for_connack=False)
    client.send_packets(encode_unsubscribe("room"))
    notice, payload = client.receive_payloads(2)
    assert (json.loads(notice)["reason"], payload) == ("purged", "kept")


def test_subscribe_that_overlaps_a_removal_is_an_ordinary_one(edge):
    edge.create_group("room", [])
    client = RawClient(edge, "phone")
    client.subscribe_filters("room", GAP_TOPIC)
    client.disconnect()
    edge.call_route("DELETE", "/v1/groups/room")
    edge.create_group("room", [])
    client = RawClient(edge, "phone", waits_for_connack=False)
    client.send_packets(encode_subscribe(["room"]))
    _, notice, answer = client.receive_through(PacketType.SUBACK)
    assert (json.loads(notice.payload)["reason"], answer.payload) == ("removed", b"\1")
    edge.save_message("room", "first")
    assert client.receive_payloads(1) == ["first"]
    client.send_packets(encode_unsubscribe("room"))
    assert client.receive_through(PacketType.UNSUBACK)[-1].payload == b"\0"


def test_requests_are_answered_without_any_ack(edge):
    """The retained values exceed the window of 128, and the publications the queue of 256 requests."""
    publish_messages(edge, [(f"state/lights/{index}", "on") for index in range(200)], retain=True)
    client = RawClient(edge, "phone")
    publications = [encode_publish("telemetry", "")] * 300 + [encode_publish("telemetry", "", qos=1)]
    changes = [encode_subscribe(["state/lights/#", "state/doors/#"]), encode_unsubscribe("state/doors/#")]
    client.send_packets(*changes, *publications)
    types = [packet.type for packet in client.receive_through(PacketType.PUBACK, sends_acks=False)]
    assert [each for each in types if each != PacketType.PUBLISH][:2] == [PacketType.SUBACK, PacketType.UNSUBACK]


def test_repeated_and_ended_filters_do_not_count_against_the_limit(edge):
    filters = [f"old{number}/#" for number in range(200)]
    client = RawClient(edge, "phone")
    client.subscribe_filters(*filters)
    client.subscribe_filters(*filters, "further/#")
    RawClient(edge, "phone", is_clean=True).subscribe_filters(*(f"new{number}/#" for number in range(200)))


def test_revoked_filter_is_removed_before_the_connack(start_cluster, tmp_path):
    issuer = Issuer(tmp_path / "keys.json")
    edge = add_edge(start_cluster(init_arguments=["--replicas", "1"]), "--mqtt-jwks", issuer.key_file)
    edge.create_group("room", [])
    client = MqttClient(edge, "phone", issuer.create_token())
    assert [client.subscribe("room"), client.subscribe("room/end")] == [1, 1]
    client.disconnect()
    edge.save_messages(["room"], 5000)
    MqttClient(edge, "phone", issuer.create_token(subscribe=["room/end"])).disconnect()
    client = MqttClient(edge, "phone", issuer.create_token())
    assert client.publish("room/end", "end") == 0
    client.assert_messages([("room/end", "end")])
