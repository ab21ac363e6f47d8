"""The time for which a connected client waits for the cluster does not count toward the retention period."""

import time

from harness import wait_until
from harness.mqtt import MqttClient, add_edge
from harness.raw_mqtt import PacketType, RawClient, encode_ack

RETENTION_S = 4


def find_spare_holders(cluster):
    """Returns the holders of a segment that only nodes without a replica have, once sealing has ended."""
    holders = {}
    for node in cluster.storage_nodes:
        if node.get_metric("shard_sealing_shards") or node.get_metric("shard_under_replicated_segments"):
            return None
        for path in (node.data_directory / "sealed").glob("*.required"):
            holders.setdefault(path.name.rsplit(".", 2)[0], []).append(node)
    spare_nodes = {node for node in cluster.storage_nodes if node.get_metric("shard_groups") == 0}
    return next((nodes for nodes in holders.values() if spare_nodes.issuperset(nodes)), None)


def test_client_that_waits_for_holders_gets_no_gap(start_cluster):
    cluster = start_cluster(7, init_arguments=["--shards=1", "--seal-size=1MiB", "--replicas=2", "--write-quorum=2"])
    edge = add_edge(cluster, "--mqtt-anonymous", is_storage=False)
    edge.create_group("room", [])
    client = MqttClient(edge, "phone")
    assert [client.subscribe("room"), client.subscribe("$listcast/gap")] == [1, 1]
    client.disconnect()
    saved = edge.save_messages(["room"], 400, 4000)
    wait_until(lambda: find_spare_holders(cluster), "a sealed segment")
    time.sleep(2)
    wait_until(lambda: find_spare_holders(cluster), "the end of sealing")
    holders = find_spare_holders(cluster)
    cluster.stop_nodes(holders)
    client = MqttClient(edge, "phone")
    time.sleep(1)
    edge.run_command("cluster", "settings", "--retention", f"{RETENTION_S}s")
    time.sleep(2.5 * RETENTION_S)
    assert client.messages.qsize() < len(saved), "the client does not wait for the holders"
    cluster.start_nodes(holders)
    for _ in saved:
        assert client.receive_message().topic == "room"


def test_steady_device_gets_no_gap_after_a_short_outage(start_cluster):
    """A message waits behind the device's work for over a period. The outage takes a third of one."""
    retention_s = 9
    edge = add_edge(start_cluster(init_arguments=["--replicas=1"]), "--mqtt-anonymous")
    edge.create_group("bulk", [])
    edge.create_group("orders", [], retention_ms=retention_s * 1000)
    client = RawClient(edge, "device")
    client.subscribe_filters("bulk", "orders", "$listcast/gap")
    edge.save_messages(["bulk"], 50)
    packets = client.receive_through(PacketType.PUBLISH, 50, sends_acks=False)
    edge.save_message("orders", "order")
    for packet in packets:
        time.sleep(1.3 * retention_s / len(packets))
        client.send_packets(encode_ack(PacketType.PUBACK, packet.packet_id))
    client.disconnect()
    time.sleep(retention_s / 3)
    assert RawClient(edge, "device").receive_payloads(1) == ["order"]
