"""A session continues safely after a start from disk images, which no node can tell from a power loss."""

import pytest

from harness.mqtt import MqttClient, add_edge
from harness.raw_mqtt import PacketType, RawClient, encode_ack, encode_publish

GAP_TOPIC = "$listcast/gap"
DUP_FLAG = 8


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(init_arguments=["--replicas", "1"])
    add_edge(cluster, "--mqtt-anonymous")
    cluster.wait_until_settled()
    return cluster


def start_from_images(cluster):
    cluster.restore_nodes(cluster.nodes)
    cluster.nodes[0].wait_until_ready()
    cluster.wait_until_settled()


@pytest.mark.parametrize(
    ("is_new", "has_dup_flag"),
    [
        (False, False),
        (False, True),
        pytest.param(True, False, marks=pytest.mark.known_issue(1561)),
        pytest.param(True, True, marks=pytest.mark.known_issue(1561)),
    ],
)
def test_publication_with_an_open_identifier_of_the_image_is_saved_once(cluster, is_new, has_dup_flag):
    edge, publish = cluster.nodes[0], encode_publish("door", "opened", qos=2)
    edge.create_group("door", [], history_ms=3_600_000, public=True)
    client = RawClient(edge, "sensor")
    client.send_packets(publish)
    client.receive_through(PacketType.PUBREC)
    cluster.back_up_nodes(cluster.nodes)
    if is_new:
        client = RawClient(edge, "sensor")
        client.send_packets(encode_ack(PacketType.PUBREL, 1))
        client.receive_through(PacketType.PUBCOMP)
    start_from_images(cluster)
    client = RawClient(edge, "sensor")
    client.send_packets(bytes([publish[0] | DUP_FLAG * has_dup_flag]) + publish[1:])
    client.receive_through(PacketType.PUBREC)
    assert len(edge.read_retained_messages(["door"])) == 1 + is_new


def test_sessions_keep_their_backlogs_and_a_subscriber_of_gaps_is_told(cluster):
    edge = cluster.nodes[0]
    for client_id, filters in [("told", ["orders", GAP_TOPIC]), ("plain", ["orders"])]:
        client = RawClient(edge, client_id)
        client.subscribe_filters(*filters, qos=2)
        client.disconnect()
    assert MqttClient(edge, "writer").publish("orders", "backlog", 2) == 0
    cluster.back_up_nodes(cluster.nodes)
    start_from_images(cluster)
    assert RawClient(edge, "told").receive_payloads(2) == ['{"reason":"possibly_restored"}', "backlog"]
    assert RawClient(edge, "plain").receive_payloads(1) == ["backlog"]


@pytest.mark.known_issue(1561)
def test_session_without_the_gap_topic_learns_of_an_undone_subscribe(cluster):
    edge = cluster.nodes[0]
    RawClient(edge, "phone").subscribe_filters("lobby")
    cluster.back_up_nodes(cluster.nodes)
    RawClient(edge, "phone").subscribe_filters("orders")
    start_from_images(cluster)
    client, writer = RawClient(edge, "phone"), MqttClient(edge, "writer")
    for topic in ("orders", "lobby"):
        writer.publish(topic, topic)
    assert not client.is_session_present or client.receive_payloads(1) == ["orders"]


def test_identifier_that_the_receiver_holds_is_released_before_its_reuse(cluster):
    edge = cluster.nodes[0]
    RawClient(edge, "receiver").subscribe_filters("orders", qos=2)
    cluster.back_up_nodes(cluster.nodes)
    client = RawClient(edge, "receiver")
    assert MqttClient(edge, "first").publish("orders", "undone", 2) == 0
    held_id = client.receive_packet().packet_id
    start_from_images(cluster)
    client = RawClient(edge, "receiver")
    assert MqttClient(edge, "second").publish("orders", "after", 2) == 0
    *releases, publish = client.receive_through(PacketType.PUBLISH)
    assert (publish.payload, held_id in {release.packet_id for release in releases}) == (b"after", True)
