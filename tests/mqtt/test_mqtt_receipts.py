"""The receipts of a group count what its devices have acknowledged."""

import time

from harness.mqtt import add_edge
from harness.raw_mqtt import PacketType, RawClient, encode_unsubscribe


def test_receipts_remain_after_a_device_has_acknowledged_and_unsubscribed(start_cluster):
    edge = add_edge(start_cluster(init_arguments=["--replicas=1"]), "--mqtt-anonymous")
    edge.create_group("room", [edge])
    first_sequence = edge.save_message("room", "before the device's subscription")
    device = RawClient(edge, "phone")
    device.subscribe_filters("room")
    last_sequence = edge.save_message("room", "hello")
    assert device.receive_payloads(1) == ["hello"]
    device.send_packets(encode_unsubscribe("room"))
    device.receive_through(PacketType.UNSUBACK)
    time.sleep(2)
    for sequence in (first_sequence, last_sequence):
        status, answer = edge.send_http("GET", f"/v1/groups/room/receipts/{sequence}")
        assert (status, answer.get("pending")) == (200, [edge.peer_id]), answer
