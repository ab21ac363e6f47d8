"""A request that waits for an unavailable shard causes no will, and no gap in another group."""

import contextlib
import time

import pytest

from harness import SetupError
from harness.mqtt import Issuer, MqttClient, add_edge
from harness.raw_mqtt import PacketType, RawClient, encode_ack, encode_packet, encode_publish, encode_subscribe

RETENTION_S = 4


class DegradedCluster:
    """Has one copy of each shard, and a storage node that is down."""

    def __init__(self, start_cluster, edge_arguments=("--mqtt-anonymous",), **settings):
        cluster, groups = start_cluster(3, init_arguments=["--replicas=1"]), [f"room-{index}" for index in range(30)]
        self.edges = [add_edge(cluster, *edge_arguments, is_storage=False) for _ in range(2)]
        for group in groups:
            self.edges[0].create_group(group, [], **settings)
        self.stopped_node = next(node for node in cluster.storage_nodes if node is not cluster.find_leader())
        self.stopped_node.kill_process()
        names = {self.edges[0].send_http("GET", f"/v1/groups/{name}?timeout_ms=300")[0]: name for name in groups}
        self.available_group, self.unavailable_group = names[200], names[503]

    def connect_client(self, **options):
        """Returns the ID and the connection of a session whose shard is available."""
        for client_id in (f"device-{index}" for index in range(30)):
            client = RawClient(self.edges[0], client_id, waits_for_connack=False, **options)
            client.socket.settimeout(1)
            with contextlib.suppress(TimeoutError):
                if client.receive_packet().payload[1] == 0:
                    client.socket.settimeout(30)
                    return client_id, client
            client.close()
        raise SetupError("no session has an available shard")


@pytest.mark.parametrize("is_subscribe", [False, True])
def test_disconnect_behind_a_waiting_request_discards_the_will(start_cluster, is_subscribe):
    cluster = DegradedCluster(start_cluster, history_ms=3_600_000)
    client_id, client = cluster.connect_client(will=(cluster.available_group, "offline"))
    group = cluster.unavailable_group
    request = encode_subscribe([group]) if is_subscribe else encode_publish(group, "reading")
    client.send_packets(request, encode_packet(PacketType.DISCONNECT))
    client.close()
    RawClient(cluster.edges[1], client_id).disconnect()
    assert cluster.edges[0].read_retained_messages([cluster.available_group]) == {}


@pytest.mark.parametrize(
    ("payload", "edge_index"), [("reading", 1), ("." * 1200, 0), ("." * 1200, 1)], ids=["small", "local", "remote"]
)
def test_disconnect_behind_a_full_request_queue_discards_the_will(start_cluster, payload, edge_index):
    cluster = DegradedCluster(start_cluster, history_ms=3_600_000)
    client_id, client = cluster.connect_client(will=(cluster.available_group, "offline"))
    publications = [encode_publish(cluster.unavailable_group, payload)] * 300
    client.send_packets(*publications, encode_packet(PacketType.DISCONNECT))
    client.close()
    RawClient(cluster.edges[edge_index], client_id).disconnect()
    assert cluster.edges[0].read_retained_messages([cluster.available_group]) == {}


def test_revocation_of_an_ended_filter_ignores_the_shard_of_its_group(start_cluster, tmp_path):
    issuer = Issuer(tmp_path / "keys.json")
    cluster = DegradedCluster(start_cluster, ("--mqtt-jwks", issuer.key_file))
    edge, group = cluster.edges[0], cluster.unavailable_group
    users = (f"user-{index}" for index in range(30))
    user = next(user for user in users if MqttClient(edge, "phone", issuer.create_token(user)).code == 0)
    cluster.stopped_node.start()
    edge.save_message(group, "before the subscribe")
    client = MqttClient(edge, "phone", issuer.create_token(user))
    client.paho.manual_ack_set(True)
    assert client.subscribe(group) == 1
    edge.save_message(group, "unacknowledged")
    client.receive_message()
    client.unsubscribe(group)
    client.disconnect()
    cluster.stopped_node.kill_process()
    assert MqttClient(edge, "phone", issuer.create_token(user, subscribe=[cluster.available_group])).code == 0


def test_backlog_does_not_expire_while_acks_wait_behind_a_subscribe(start_cluster):
    cluster = DegradedCluster(start_cluster, retention_ms=RETENTION_S * 1000)
    (client_id, client), group = cluster.connect_client(), cluster.available_group
    client.subscribe_filters(group)
    client.disconnect()
    cluster.edges[0].save_messages([group], 500, 4000)
    client = RawClient(cluster.edges[0], client_id)
    client.send_packets(encode_subscribe([cluster.unavailable_group]), *[encode_publish(f"{group}/status", "x")] * 300)
    payloads = client.receive_payloads(128)
    time.sleep(4 * RETENTION_S)
    cluster.stopped_node.start()
    while len(payloads) < 500:
        packet = client.receive_packet()
        assert packet.type != PacketType.DISCONNECT, f"the session has ended after {len(payloads)} messages"
        if packet.type == PacketType.PUBLISH:
            payloads.append(packet.payload)
            client.send_packets(encode_ack(PacketType.PUBACK, packet.packet_id))
