"""A replica's memory stays within what the manual states."""

import re
import time
from pathlib import Path

import pytest

from harness import Stream, generate_peer_id, require

MAX_RESULT_COUNT = 2_097_152
BURST_SEND_COUNT = 105_000


@pytest.mark.timeout(600)
def test_shard_remembers_no_more_results_than_its_limit(start_cluster):
    """Two peers run ten jobs each. A job has its own session, whose `floor` stays at 1, like that of one burst."""
    nodes = start_cluster(1, 1, init_arguments=["--shards=1", "--replicas=1"], is_in_memory=True).nodes
    nodes[0].create_group("room", [], public=True)
    send, first_retries, saved_count = {"op": "send", "group": "room", "payload": "", "timeout_ms": 60_000}, [], 0
    while saved_count <= MAX_RESULT_COUNT:
        for node in nodes:
            stream = Stream(node)
            tag = {"id": stream.require_result("hello")["session"], "floor": 1, "retry": False}
            sends = (send | {"session": tag | {"counter": counter + 1}} for counter in range(BURST_SEND_COUNT))
            counts = stream.run_pipeline(sends, window=2000)
            stream.close()
            require(counts["ok"] > BURST_SEND_COUNT / 2, f"a job of {node} ended with {counts}")
            saved_count += counts["ok"]
            first_retries.append((node, send | {"session": tag | {"counter": 1, "retry": True}}))
    codes = [Stream(node).call_operation(**retry).get("code") for node, retry in first_retries]
    assert "session_expired" in codes, f"the shard remembers the first result of each of {len(codes)} sessions"


def test_memory_of_small_groups_follows_the_deployment_guide(start_cluster):
    group_count = 300_000
    (node,) = start_cluster(1, init_arguments=["--replicas=1"], is_in_memory=True).nodes
    creation = {"op": "create", "members": [generate_peer_id()], "timeout_ms": 60_000}
    counts = Stream(node).run_pipeline((creation | {"group": f"room-{index}"} for index in range(group_count)), 500)
    require(counts["ok"] > 0.99 * group_count, f"creations have failed: {counts}")
    time.sleep(5)
    memory_kib = int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1])
    assert memory_kib << 10 <= 1.5 * ((80 << 20) + (500 + 130) * group_count)
