"""An upgraded cluster that has yet to activate protocol version 6 delivers the retained values of a new filter."""

import pytest

from harness import require
from harness.mqtt import MqttClient, add_edge
from harness.raw_mqtt import PacketType, RawClient, encode_subscribe


@pytest.mark.known_issue(1550)
def test_unsent_value_survives_a_reconnect_before_the_activation(start_cluster, find_release):
    cluster = start_cluster(1, init_arguments=["--replicas", "1"], executable=find_release("0.5.0"))
    edge = add_edge(cluster, "--mqtt-anonymous", is_storage=False)
    cluster.upgrade_nodes()
    publisher, client = MqttClient(edge, "publisher"), RawClient(edge, "subscriber", receive_maximum=1)
    require(publisher.publish("home/config", "value", retain=True) == 0, "the value was refused")
    client.subscribe_filters("home/events")
    require(publisher.publish("home/events", "backlog") == 0, "the backlog was refused")
    client.receive_through(PacketType.PUBLISH, sends_acks=False)
    client.send_packets(encode_subscribe(["home/config"]))
    client.receive_through(PacketType.SUBACK, sends_acks=False)
    client.disconnect()
    require(publisher.publish("home/events", "last") == 0, "the last message was refused")
    assert RawClient(edge, "subscriber").receive_payloads(2) == ["backlog", "value"]
