"""The cost of a compact group's summary does not depend on its keys."""

import contextlib
import time

import pytest

from harness import Stream, generate_peer_id, require


def measure_summaries(stream, group, key_count):
    """Returns the duration of 500 summaries of a new group with `key_count` keys and one absent member."""
    stream.require_result("create", group=group, compact=True, members=[generate_peer_id()])
    send = {"op": "send", "group": group, "payload": "eA==", "timeout_ms": 60_000}
    counts = stream.run_pipeline((send | {"key": str(index)} for index in range(key_count)), 500)
    require(set(counts) == {"ok"}, f"the sends ended as {counts}")
    start_time = time.monotonic()
    counts = stream.run_pipeline([{"op": "show", "group": group, "timeout_ms": 60_000}] * 500, 100)
    require(set(counts) == {"ok"}, f"the summaries ended as {counts}")
    return time.monotonic() - start_time


@pytest.mark.known_issue(1133, is_intermittent=True)
def test_summary_visits_no_key(start_cluster):
    cluster = start_cluster(1, 1, init_arguments=["--shards=1", "--replicas=1"], is_in_memory=True)
    with contextlib.closing(Stream(cluster.member_nodes[0])) as stream:
        small_duration_s = measure_summaries(stream, "small", 100)
        large_duration_s = measure_summaries(stream, "large", 100_000)
    assert large_duration_s < 3 * small_duration_s
