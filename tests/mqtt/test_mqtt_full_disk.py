"""At the storage limit, MQTT publications that are not saved take no space, so leaves continue."""

import base64
import contextlib
import os
import shutil
import struct
import time

from harness import Stream, poll_until
from harness.mqtt import add_edge
from harness.raw_mqtt import PacketType, RawClient, encode_packet, encode_string

DEVICE_COUNT, TOPIC_COUNT, BATCH_COUNT, ROUND_COUNT = 12, 1000, 100, 50


def fill_disk(node, members):
    payloads = (base64.b64encode(os.urandom(3900)).decode() for _ in iter(int, 1))
    with contextlib.closing(Stream(node)) as stream:
        for group in [f"backlog-{index}" for index in range(4)]:
            node.create_group(group, members)
            for _ in range(3):
                sends = ({"op": "send", "group": group, "payload": payload} for payload in payloads)
                while stream.run_pipeline([next(sends) for _ in range(500)], 100)["ok"]:
                    pass
                time.sleep(0.3)


def encode_reading(index, key):
    """Returns a PUBLISH at QoS 1 to a topic without a group."""
    properties = b"\x26" + encode_string("idempotency-key") + encode_string(key) if key else b""
    header = encode_string(f"sensor-{index}/value") + struct.pack(">HB", index + 1, len(properties))
    return encode_packet(PacketType.PUBLISH, header + properties + b"1", 2)


def publish_round(devices, key):
    for first in range(0, TOPIC_COUNT, BATCH_COUNT):
        packets = [encode_reading(index, key) for index in range(first, first + BATCH_COUNT)]
        for device in devices:
            device.send_packets(*packets)
        for device in devices:
            device.receive_through(PacketType.PUBACK, BATCH_COUNT)


def test_shard_serves_after_dropped_publications(start_cluster):
    cluster = start_cluster(1, 0, init_arguments=["--shards=1", "--replicas=1"], is_in_memory=True, disk_mib=128)
    (storage,) = cluster.storage_nodes
    edge = add_edge(cluster, "--mqtt-anonymous", is_storage=False)
    edge.create_group("other", [edge])
    devices = [RawClient(edge, f"device-{index}") for index in range(DEVICE_COUNT)]
    publish_round(devices, None)
    fill_disk(edge, [edge, storage])
    # The node closes the connections once the shard is unavailable.
    with contextlib.suppress(OSError, ValueError):
        for number in range(ROUND_COUNT):
            publish_round(devices, f"key-{number}")

    def has_left():
        return edge.send_http("DELETE", "/v1/groups/other/members/self?timeout_ms=2000")[0] == 200

    assert poll_until(has_left, 30), f"the leave fails with {shutil.disk_usage(storage.disk).free} free bytes"
