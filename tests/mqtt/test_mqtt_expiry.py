"""The time for which a connected client waits for the cluster does not count toward the retention period."""

import time

from harness import wait_until
from harness.mqtt import MqttClient, add_edge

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
