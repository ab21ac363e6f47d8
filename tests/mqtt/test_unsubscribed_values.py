"""A filter that gets the messages after its SUBACK first gets the retained value."""

import time

import pytest

from harness.mqtt import add_edge
from harness.raw_mqtt import PacketType, RawClient, encode_ack, encode_publish, encode_unsubscribe


def publish_message(client, topic, payload, is_retained=False):
    client.send_packets(encode_publish(topic, payload, 1, is_retained=is_retained))
    client.receive_through(PacketType.PUBACK)


@pytest.mark.known_issue(1579)
def test_unsubscribe_keeps_retained_value(start_cluster):
    """The UNSUBSCRIBE arrives while the value waits behind the backlog of another filter of the group."""
    cluster = start_cluster(3)
    edge = add_edge(cluster, "--mqtt-anonymous", is_storage=False)
    device, publisher = RawClient(edge, "device", receive_maximum=1), RawClient(edge, "publisher")
    publish_message(publisher, "room/state", "value", is_retained=True)
    device.subscribe_filters("room/chat")
    for index in range(3):
        publish_message(publisher, "room/chat", f"chat-{index}")
    (first,) = device.receive_through(PacketType.PUBLISH, sends_acks=False)
    device.subscribe_filters("room/state")
    publish_message(publisher, "room/state", "later")
    time.sleep(0.5)
    device.send_packets(encode_unsubscribe("room/state"))
    device.receive_through(PacketType.UNSUBACK)
    publish_message(publisher, "room/chat", "end")
    device.send_packets(encode_ack(PacketType.PUBACK, first.packet_id))
    payloads = []
    while "end" not in payloads:
        payloads += device.receive_payloads(1)
    assert payloads == ["chat-1", "chat-2", "value", "later", "end"]
