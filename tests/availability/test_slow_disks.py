"""A disk that is slower than the load does not stop the sends."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Stream, build_shim, encode_payload, generate_peer_id, set_disk_fault

GROUPS = [f"group-{index}" for index in range(150)]
PAYLOAD = encode_payload("x" * 3999)


def send_load(stream, groups, duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        stream.run_batch({"op": "send", "group": group, "payload": PAYLOAD} for group in groups)
        time.sleep(0.05)


def measure_longest_outage_s(sender, group):
    success_times = [time.monotonic()]
    while time.monotonic() < success_times[0] + 30:
        if sender.send_message(group, "x")[0] == 200:
            success_times.append(time.monotonic())
        time.sleep(0.3)
    success_times.append(time.monotonic())
    return round(max(later - earlier for earlier, later in itertools.pairwise(success_times)), 1)


@pytest.mark.known_issue(352, is_intermittent=True)
def test_sends_continue_when_one_of_three_hosts_stops_beside_slow_disk(start_cluster):
    """The members of idle groups give each shard over 1 MiB of records."""
    cluster = start_cluster(3, 1, environment=build_shim(), is_in_memory=True)
    (member,), nodes = cluster.member_nodes, cluster.storage_nodes
    for group in GROUPS:
        member.create_group(group, [], history_ms=86_400_000)
    absent_peers = [generate_peer_id() for _ in range(3000)]
    for index in range(120):
        member.call_route("PUT", f"/v1/groups/idle-{index}", {"members": absent_peers})
    set_disk_fault(nodes[2], "slow-write")
    stream = Stream(member, 15)
    send_load(stream, GROUPS, 40)
    with ThreadPoolExecutor(17) as executor:
        executor.submit(send_load, stream, GROUPS[16:], 25)
        nodes[0].stop_process()
        outages_s = sorted(executor.map(measure_longest_outage_s, [member] * 16, GROUPS[:16]))
    assert outages_s[-1] <= 5, outages_s
