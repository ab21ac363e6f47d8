"""A retained value that the device has acknowledged with its whole backlog is not delivered again."""

import time

from harness.mqtt import MqttClient, add_edge
from harness.raw_mqtt import PacketType, RawClient, encode_ack, encode_packet, encode_subscribe, encode_unsubscribe


def receive_pending_payloads(device):
    """Completes every exchange that the node starts within a second, and returns the payloads."""
    packets = []
    for _ in range(4):
        time.sleep(0.25)
        device.send_packets(encode_packet(PacketType.PINGREQ))
        packets += device.receive_through(PacketType.PINGRESP)
    return [packet.payload.decode() for packet in packets if packet.type == PacketType.PUBLISH]


def test_acknowledged_value_is_not_repeated(start_cluster):
    """The group gets a message between the UNSUBSCRIBE and the next SUBSCRIBE."""
    edge = add_edge(start_cluster(3, is_in_memory=True), "--mqtt-anonymous", is_storage=False)
    device, publisher = RawClient(edge, "phone"), MqttClient(edge, "publisher")
    assert publisher.publish("home/config", "value", 2, retain=True) == 0
    device.subscribe_filters("home/events")
    assert publisher.publish("home/events", "owed") == 0
    owed = device.receive_through(PacketType.PUBLISH, sends_acks=False)[-1]
    device.send_packets(encode_unsubscribe("home/events"))
    device.receive_through(PacketType.UNSUBACK)
    assert publisher.publish("home/events", "not owed") == 0
    device.send_packets(encode_subscribe(["home/config"], 2))
    device.receive_through(PacketType.SUBACK)
    device.send_packets(encode_ack(PacketType.PUBACK, owed.packet_id))
    payloads = [receive_pending_payloads(device)]
    for _ in range(3):
        device.disconnect()
        device = RawClient(edge, "phone")
        assert device.is_session_present
        payloads.append(receive_pending_payloads(device))
    assert payloads == [["value"], [], [], []], f"the payloads of four connections are {payloads}"
