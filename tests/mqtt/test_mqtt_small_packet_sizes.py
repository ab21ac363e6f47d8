"""A client's Maximum Packet Size causes no panic."""

import contextlib
import socket
import struct
import time

from harness.mqtt import MQTT_PORT, add_edge
from harness.raw_mqtt import PacketType, encode_packet, encode_publish, encode_string, encode_subscribe


def test_small_maximum_packet_size_causes_no_panic(start_cluster):
    edge = add_edge(start_cluster(1, init_arguments=["--replicas", "1"]), "--mqtt-anonymous", is_storage=False)
    for max_packet_bytes in range(1, 13):
        properties = struct.pack(">BBI", 5, 0x27, max_packet_bytes)
        body = encode_string("MQTT") + bytes([5, 2, 0, 0]) + properties + encode_string("sensor")
        packets = [encode_packet(PacketType.CONNECT, body), encode_subscribe(["t"]), encode_publish("t", "x", 1)]
        with contextlib.suppress(OSError), socket.create_connection((edge.ip, MQTT_PORT), 1) as connection:
            connection.sendall(b"".join(packets))
            time.sleep(0.3)
        assert "panicked" not in edge.log_file.read_text(), f"{max_packet_bytes=}"
        assert edge.is_running()
