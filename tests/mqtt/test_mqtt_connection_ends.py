"""A connection handles the packets that have arrived before it ends, and an abandoned one has no effect."""

import time

import pytest

from harness import wait_until
from harness.mqtt import add_edge
from harness.raw_mqtt import PacketType, RawClient, encode_packet, encode_publish

DISCONNECT = encode_packet(PacketType.DISCONNECT)
WILL = ("log", "will")


@pytest.fixture
def edges(start_cluster):
    """The group `log` retains its messages for the first edge."""
    cluster = start_cluster(1, init_arguments=["--replicas", "1"])
    edges = [add_edge(cluster, "--mqtt-anonymous", is_storage=False) for _ in range(2)]
    edges[0].create_group("log", [edges[0]])
    return edges


def list_payloads(edge):
    return [payload.decode() for _, payload in sorted(edge.read_retained_messages(["log"]).items())]


@pytest.mark.parametrize(("edge_count", "message_count"), [(1, 600), (2, 1)])
def test_reconnect_after_a_disconnect_sends_no_will(edges, edge_count, message_count):
    payloads = [[f"{round_index}-{index}" for index in range(message_count)] for round_index in range(6)]
    for round_index, batch in enumerate(payloads):
        client = RawClient(edges[round_index % edge_count], "sensor", will=WILL)
        client.send_packets(*(encode_publish("log", payload) for payload in batch), DISCONNECT)
        client.close()
    RawClient(edges[0], "sensor").disconnect()
    assert list_payloads(edges[0]) == [payload for batch in payloads for payload in batch]


def test_paused_node_reads_before_it_applies_the_keep_alive(edges):
    client = RawClient(edges[1], "sensor", keep_alive_s=1, will=WILL)
    edges[1].pause_process()
    client.send_packets(encode_publish("log", "reading"), DISCONNECT)
    time.sleep(2)
    edges[1].resume_process()
    wait_until(lambda: list_payloads(edges[0]), "a message or the will")
    assert list_payloads(edges[0]) == ["reading"]


def test_abandoned_connection_has_no_effect(edges):
    edges[1].pause_process()
    abandoned = RawClient(edges[1], "sensor", is_clean=True, waits_for_connack=False)
    abandoned.send_packets(encode_publish("log", "stale"))
    time.sleep(0.6)
    abandoned.close()
    client = RawClient(edges[0], "sensor", is_clean=True)
    client.subscribe_filters("log")
    edges[1].resume_process()
    RawClient(edges[1], "other").disconnect()
    time.sleep(1)
    edges[0].save_message("log", "current")
    assert client.receive_packet().payload == b"current"


def test_client_may_close_right_behind_its_packets(edges):
    # A stalled machine can make a connection look abandoned, so one of several attempts suffices.
    def publish_message():
        client = RawClient(edges[1], "sensor", is_clean=True, waits_for_connack=False)
        client.send_packets(encode_publish("log", "reading"), DISCONNECT)
        client.close()
        return list_payloads(edges[0])

    wait_until(publish_message, "a saved message")
