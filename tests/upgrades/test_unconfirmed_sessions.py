"""A session that a node of 0.5.0 has served keeps its filters and its backlog when that node is upgraded."""

import time

from harness import RELEASE_EXECUTABLE, require
from harness.mqtt import MqttClient, add_edge
from harness.raw_mqtt import PacketType, RawClient, encode_subscribe


def test_session_survives_upgrade_of_its_edge(start_cluster, find_release):
    cluster = start_cluster(init_arguments=["--replicas", "1"], executable=find_release("0.5.0"))
    storage_node = cluster.add_node()
    new_edge, old_edge = (add_edge(cluster, "--mqtt-anonymous", is_storage=False) for _ in range(2))
    storage_node.executable = new_edge.executable = RELEASE_EXECUTABLE
    cluster.restart_nodes([storage_node, new_edge])
    cluster.wait_until_settled()

    # Paho does this for `connect(); subscribe(); loop_forever()`.
    client = RawClient(new_edge, "phone", waits_for_connack=False)
    client.send_packets(encode_subscribe(["orders"]))
    client.receive_through(PacketType.SUBACK)
    time.sleep(0.5)
    client.close()
    time.sleep(0.5)

    writer = MqttClient(new_edge, "writer")
    for index in range(2):
        client = MqttClient(old_edge, "phone")
        require(client.is_session_present, "0.5.0 has no session")
        client.subscribe("orders")
        require(writer.publish("orders", f"live {index}") == 0, "the publication is refused")
        require(client.receive_message().payload.decode() == f"live {index}", "0.5.0 has delivered another message")
        time.sleep(0.5)
        client.disconnect()
    require(writer.publish("orders", "backlog") == 0, "the publication is refused")
    old_edge.executable = RELEASE_EXECUTABLE
    cluster.restart_nodes([old_edge])

    client = MqttClient(old_edge, "phone")
    assert client.is_session_present
    client.assert_messages([("orders", "backlog")])
