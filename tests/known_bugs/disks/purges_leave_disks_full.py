"""A purge enlarges the record of each offline member, so sends are still refused after all backlogs have been purged.

Three disks of 128 MiB hold 1,600 groups of 1,000 offline members. With --control, the backlogs expire instead.
"""

import os
import random
import time

from support import IS_CONTROL, Cluster, Stream, encode_base64, run_script, wait_until

LARGE_GROUPS = [f"group-{index}" for index in range(1600)]
PROBE_GROUPS = [f"other-{index}" for index in range(20)]
SMALL_SEND = {"op": "send", "payload": encode_base64(b"hi")}
EXPECTED_COUNTS = {"ok": len(PROBE_GROUPS)}


def call_large_groups(stream: Stream, request: dict) -> None:
    for index in range(0, len(LARGE_GROUPS), 20):
        counts = stream.run_pipeline(request | {"group": group} for group in LARGE_GROUPS[index : index + 20])
        assert set(counts) == {"ok"}, f"{request['op']} failed: {counts}"
        time.sleep(0.05)


def send_probes(stream: Stream) -> dict[str, int]:
    return stream.run_pipeline(SMALL_SEND | {"group": group} for group in PROBE_GROUPS)


def fill_disks(stream: Stream) -> None:
    send, refused_batch_count = {"op": "send", "payload": encode_base64(bytes(4000))}, 0
    while refused_batch_count < 40:
        counts = stream.run_pipeline((send | {"group": random.choice(LARGE_GROUPS)} for _ in range(100)), window=100)
        refused_batch_count += counts.get("storage_full", 0) > 90
        time.sleep(0.05)


def main() -> tuple[bool, str, str]:
    with Cluster() as cluster:
        node, *_ = (cluster.add_node(disk_mib=128) for _ in range(3))
        cluster.wait_replicated()
        stream = Stream(node)
        stream.run_pipeline({"op": "create", "group": group, "members": ["ab" * 16]} for group in PROBE_GROUPS)
        call_large_groups(stream, {"op": "create", "members": [os.urandom(16).hex() for _ in range(1000)]})
        call_large_groups(stream, SMALL_SEND)
        time.sleep(5)
        assert send_probes(stream) == EXPECTED_COUNTS, "sends are refused without a backlog"
        fill_disks(stream)
        call_large_groups(stream, {"op": "update", "retention_ms": 10_000} if IS_CONTROL else {"op": "purge"})
        time.sleep(15)
        wait_until(lambda: send_probes(stream) == EXPECTED_COUNTS, 60, 2)
        time.sleep(15)
        counts = send_probes(stream)
        return counts == EXPECTED_COUNTS, str(EXPECTED_COUNTS), f"{counts}, {node.get_segment_mib()} MiB of segments"


run_script(main)
