"""A connection handles the packets that have arrived before it ends, and an abandoned one has no effect."""

import contextlib
import socket
import time

import pytest

from harness import RELEASE_EXECUTABLE, drop_packets, heal_network, partition_nodes, wait_until
from harness.mqtt import MQTT_PORT, WEBSOCKET_PORT, MqttClient, add_edge
from harness.raw_mqtt import (
    PacketType,
    RawClient,
    encode_ack,
    encode_packet,
    encode_publish,
    encode_string,
    encode_unsubscribe,
)

DISCONNECT = encode_packet(PacketType.DISCONNECT)
CLEAN_CONNECT = encode_packet(
    PacketType.CONNECT, encode_string("MQTT") + bytes([5, 2, 0, 0, 0]) + encode_string("sensor")
)
WEBSOCKET_REQUEST = (
    b"GET /mqtt HTTP/1.1\r\nHost: node\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
    b"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Protocol: mqtt\r\n\r\n"
)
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


def test_reconnect_that_closes_right_behind_its_packets_sends_no_will_before_version_6(start_cluster, find_release):
    cluster = start_cluster(1, init_arguments=["--replicas", "1"], executable=find_release("0.5.0"))
    cluster.executable = RELEASE_EXECUTABLE
    edge = add_edge(cluster, "--mqtt-anonymous", is_storage=False)
    edge.create_group("log", [edge])
    first = RawClient(edge, "sensor", will=WILL)
    first.send_packets(*[encode_publish("log", "reading")] * 600, DISCONNECT)
    second = RawClient(edge, "sensor", waits_for_connack=False)
    second.send_packets(encode_publish("other", "reading"), DISCONNECT)
    second.close()
    # The client leaves the close of its first connection to the node.
    while first.socket.recv(4096):
        pass
    RawClient(edge, "sensor").disconnect()
    assert list_payloads(edge) == ["reading"] * 600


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


@pytest.mark.parametrize("early_count", [0, 100])
def test_claim_at_a_cut_off_edge_ends_with_its_connection(edges, early_count):
    partition_nodes([edges[1]], [node for node in edges[0].cluster.nodes if node is not edges[1]])
    abandoned = RawClient(edges[1], "sensor", is_clean=True, waits_for_connack=False)
    abandoned.send_packets(*[encode_publish("log", "." * 4000)] * early_count)
    time.sleep(1)
    abandoned.close()
    client = RawClient(edges[0], "sensor", is_clean=True)
    client.subscribe_filters("log")
    heal_network()
    time.sleep(4)
    edges[0].save_message("log", "current")
    assert client.receive_packet().payload == b"current"


def test_open_identifier_of_an_earlier_process_closes_only_one_connection(edges):
    def publish_message(payload):
        """Uses MQTT 3.1.1, QoS 2 and the identifier 1, and sends no PUBREL. Returns whether it gets a PUBREC."""
        with socket.create_connection((edges[0].ip, MQTT_PORT), 30) as connection:
            body = encode_string("MQTT") + bytes([4, 0, 0, 0]) + encode_string("meter")
            connection.sendall(encode_packet(PacketType.CONNECT, body))
            assert connection.recv(4)[3] == 0
            connection.sendall(encode_packet(PacketType.PUBLISH, encode_string("log") + b"\0\x01" + payload, 4))
            return connection.recv(4) == encode_ack(PacketType.PUBREC, 1)

    assert [publish_message(payload) for payload in (b"first", b"second", b"second")] == [True, False, True]
    assert list_payloads(edges[0]) == ["first", "second"]


def publish_at_qos_2(publisher, topic, payloads):
    for start in range(0, len(payloads), 100):
        batch = list(enumerate(payloads[start : start + 100], 1))
        publisher.send_packets(*(encode_publish(topic, payload, 2, packet_id) for packet_id, payload in batch))
        publisher.receive_through(PacketType.PUBREC, len(batch))
        publisher.send_packets(*(encode_ack(PacketType.PUBREL, packet_id) for packet_id, _ in batch))
        publisher.receive_through(PacketType.PUBCOMP, len(batch))


def test_open_deliveries_of_other_groups_end_no_session(edges):
    window, groups = 1024, [f"jobs-{index}" for index in range(8)]
    client, publisher = RawClient(edges[0], "device"), RawClient(edges[0], "publisher")
    client.subscribe_filters(*groups, qos=2)
    client.disconnect()
    for group in reversed(groups):
        publish_at_qos_2(publisher, group, [f"{group} {number:04}" for number in range(window)])
        client = RawClient(edges[0], "device", receive_maximum=window)
        assert client.receive_packet().type == PacketType.PUBLISH
        # With 2,048 open deliveries, the node waits for an answer before the window is full.
        client.socket.settimeout(1)
        with contextlib.suppress(TimeoutError):
            for _ in range(window - 1):
                assert client.receive_packet().type == PacketType.PUBLISH
        client.close()
    payloads = RawClient(edges[0], "device", receive_maximum=window).receive_payloads(len(groups) * window)
    assert sorted(payloads, key=lambda payload: payload.split()[0]) == [
        f"{group} {number:04}" for group in groups for number in range(window)
    ]


def test_open_deliveries_of_two_lost_connections_end_no_session(edges):
    window, payloads = 1024, [str(number) for number in range(3000)]
    client, publisher = RawClient(edges[0], "device"), RawClient(edges[0], "publisher")
    client.subscribe_filters("jobs", qos=2)
    client.disconnect()
    publish_at_qos_2(publisher, "jobs", payloads)
    client = RawClient(edges[0], "device", receive_maximum=window)
    packets = client.receive_through(PacketType.PUBLISH, window, sends_acks=False)
    client.send_packets(*(encode_ack(PacketType.PUBREC, packet.packet_id) for packet in packets))
    client.receive_through(PacketType.PUBREL, window, sends_acks=False)
    client.close()
    client = RawClient(edges[0], "device", receive_maximum=window)
    client.receive_through(PacketType.PUBLISH, window, sends_acks=False)
    client.close()
    client = RawClient(edges[0], "device", receive_maximum=window)
    time.sleep(0.5)
    assert client.receive_payloads(len(payloads) - window) == payloads[window:]


def test_packet_that_crosses_a_lost_connack_confirms_no_session(edges):
    drop_packets(f"tcp sport {MQTT_PORT} tcp flags psh")
    client = RawClient(edges[0], "phone", waits_for_connack=False)
    time.sleep(0.5)
    client.send_packets(encode_publish("log", "online"))
    wait_until(lambda: list_payloads(edges[0]), "the publication")
    client.close()
    heal_network()
    assert not RawClient(edges[0], "phone").is_session_present


@pytest.mark.known_issue(1544)
def test_connack_that_only_a_proxy_has_received_confirms_no_session(edges):
    """The socket stands for a proxy: its TCP acknowledges the CONNACK, which no client reads."""
    client = RawClient(edges[0], "phone", waits_for_connack=False)
    client.socket.recv(1, socket.MSG_PEEK)
    client.send_packets(encode_publish("log", "online"))
    wait_until(lambda: list_payloads(edges[0]), "the publication")
    client.close()
    assert not RawClient(edges[0], "phone").is_session_present


@pytest.mark.parametrize("is_connected", [True, False])
def test_connection_that_closes_right_behind_its_packets_displaces_no_later_one(edges, is_connected):
    edges[1].pause_process()
    with socket.create_connection((edges[1].ip, MQTT_PORT)) as abandoned:
        abandoned.sendall(CLEAN_CONNECT + encode_publish("other", "reading") + DISCONNECT)
    client = RawClient(edges[0], "sensor", is_clean=True)
    client.subscribe_filters("log")
    if not is_connected:
        client.disconnect()
    edges[1].resume_process()
    time.sleep(1)
    edges[0].save_message("log", "current")
    if not is_connected:
        client = RawClient(edges[0], "sensor")
        assert client.is_session_present
    assert client.receive_packet().type == PacketType.PUBLISH


@pytest.mark.parametrize(
    "packets",
    [encode_unsubscribe("log") + DISCONNECT, encode_packet(PacketType.DISCONNECT, b"\0\x05\x11\0\0\0\0")],
    ids=["unsubscribe", "zero_expiry"],
)
def test_packets_of_a_closed_connection_end_no_later_subscription(edges, packets):
    edges[1].pause_process()
    abandoned = RawClient(edges[1], "sensor", waits_for_connack=False)
    abandoned.send_packets(packets)
    abandoned.close()
    client = RawClient(edges[0], "sensor")
    client.subscribe_filters("log")
    client.disconnect()
    edges[1].resume_process()
    time.sleep(1)
    edges[0].save_message("log", "current")
    client = RawClient(edges[0], "sensor")
    assert client.is_session_present
    assert client.receive_payloads(1) == ["current"]


@pytest.mark.known_issue(1556, is_intermittent=True)
def test_publication_of_a_closed_connection_at_a_paused_edge_follows_no_later_one(edges):
    edges[1].pause_process()
    abandoned = RawClient(edges[1], "sensor", waits_for_connack=False)
    abandoned.send_packets(encode_publish("log", "old"), DISCONNECT)
    abandoned.close()
    client = RawClient(edges[0], "sensor")
    client.send_packets(encode_publish("log", "new", qos=1))
    client.receive_through(PacketType.PUBACK)
    client.disconnect()
    edges[1].resume_process()
    time.sleep(1)
    assert list_payloads(edges[0])[-1] == "new"


def encode_frame(opcode, payload=b""):
    return bytes([0x80 | opcode, 0x80 | len(payload), 0, 0, 0, 0]) + payload


@pytest.mark.parametrize("is_websocket", [False, True])
def test_closing_packet_hides_no_abandoned_connection(edges, is_websocket):
    with socket.create_connection((edges[1].ip, WEBSOCKET_PORT if is_websocket else MQTT_PORT)) as abandoned:
        if is_websocket:
            abandoned.sendall(WEBSOCKET_REQUEST)
            assert b" 101 " in abandoned.recv(4096)
        edges[1].pause_process()
        abandoned.sendall(encode_frame(2, CLEAN_CONNECT) if is_websocket else CLEAN_CONNECT)
        time.sleep(0.6)
        # A browser keeps its socket open until the node has answered the Close frame.
        abandoned.sendall(encode_frame(8) if is_websocket else DISCONNECT)
        if not is_websocket:
            abandoned.close()
        client = RawClient(edges[0], "sensor", is_clean=True)
        client.subscribe_filters("log")
        edges[1].resume_process()
        time.sleep(1)
    edges[0].save_message("log", "current")
    assert client.receive_packet().payload == b"current"


def test_client_may_idle_before_it_writes_its_packets_and_closes(edges):
    # A stalled machine can make a connection look abandoned, so one of several attempts suffices.
    def publish_message():
        with socket.create_connection((edges[1].ip, MQTT_PORT)) as connection:
            time.sleep(0.8)
            connection.sendall(CLEAN_CONNECT + encode_publish("log", "reading") + DISCONNECT)
        return list_payloads(edges[0])

    wait_until(publish_message, "a saved message")


def test_client_may_close_right_behind_its_packets(edges):
    # A stalled machine can make a connection look abandoned, so one of several attempts suffices.
    def publish_message():
        client = RawClient(edges[1], "sensor", is_clean=True, waits_for_connack=False)
        client.send_packets(encode_publish("log", "reading"), DISCONNECT)
        client.close()
        return list_payloads(edges[0])

    wait_until(publish_message, "a saved message")


def test_publication_does_not_overtake_one_whose_refusal_closes_the_connection(edges):
    edges[0].create_group("orders", [], max_bytes=5000)
    receiver, sender = MqttClient(edges[0], "receiver"), MqttClient(edges[0], "sender", version=3)
    assert receiver.subscribe("orders") == 1
    receiver.disconnect()
    assert sender.publish("orders", "1".ljust(3000)) == 0
    # The backlog leaves room for the third message, but not for the second. Both share a segment.
    connection = sender.paho.socket()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    sender.start_publish("orders", "2".ljust(3000))
    sender.start_publish("orders", "3")
    time.sleep(0.1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
    wait_until(lambda: not sender.paho.is_connected(), "the refusal")
    receiver = MqttClient(edges[0], "receiver")
    wait_until(lambda: all(edges[0].get_cursors("orders").values()), "the ack of the backlog")
    assert sender.resume_session(edges[0])
    assert [int(receiver.receive_message().payload) for _ in range(3)] == [1, 2, 3]


def test_revoked_device_can_neither_send_nor_join_nor_connect(start_cluster):
    edge = add_edge(start_cluster(init_arguments=["--replicas", "1"]), "--mqtt-anonymous")
    edge.create_group("room", [])
    client = MqttClient(edge, "phone")
    assert client.subscribe("room") == 1
    (device_id,) = edge.get_cursors("room")
    client.unsubscribe("room")
    wait_until(lambda: not edge.get_cursors("room"), "the end of the membership")
    edge.run_command("peer", "revoke", device_id)
    assert [client.publish("room", "text"), client.subscribe("room")] == [0x87, 0x87]
    assert MqttClient(edge, "phone").code == 0x87
