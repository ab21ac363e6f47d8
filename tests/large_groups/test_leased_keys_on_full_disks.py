"""At the storage limit, the end of many key leases removes the keys and stops no shard."""

import contextlib
import random
import time

import pytest

from harness import Stream, generate_peer_id, poll_until

DISK_MIB = 128
KEY_BYTES = 250
GROUPS = [f"presence-{index}" for index in range(4)]
BATCH_COUNT = 4000


def fill_groups(stream):
    """Sets new leased keys until four batches are refused."""
    generator, refused_count = random.Random(1), 0
    while refused_count < 4:
        keys = (generator.randbytes(KEY_BYTES // 2).hex() for _ in range(BATCH_COUNT))
        sends = (
            {"op": "send", "group": GROUPS[index % len(GROUPS)], "key": key, "payload": "eA==", "leased": True}
            for index, key in enumerate(keys)
        )
        counts = stream.run_pipeline(sends, 200)
        assert counts["ok"] or counts["storage_full"], f"the sends have failed: {counts}"
        if not counts["ok"]:
            refused_count += 1
            time.sleep(1)


@pytest.mark.parametrize(
    ("replica_count", "absent_count", "cause"), [(1, 0, "leave"), (3, 1, "leave"), (3, 1, "expiry")]
)
def test_shard_serves_after_the_end_of_leases_on_a_full_disk(start_cluster, replica_count, absent_count, cause):
    """An absent member is owed the removals, so they free no space."""
    arguments = ["--shards=1", f"--replicas={replica_count}"]
    cluster = start_cluster(replica_count, 2, init_arguments=arguments, is_in_memory=True, disk_mib=DISK_MIB)
    owner, admin = cluster.member_nodes
    if cause == "expiry":
        owner.stop_process()
        owner.arguments = [*owner.arguments, "--lease", "1s"]
        owner.start()
    admin.create_group("other", [admin])
    members = [owner.peer_id] + [generate_peer_id() for _ in range(absent_count)]
    for group in GROUPS:
        admin.call_route("PUT", f"/v1/groups/{group}", {"members": members, "compact": True})
    with contextlib.closing(Stream(owner)) as stream:
        fill_groups(stream)
        for group in GROUPS if cause == "leave" else []:
            stream.call_operation("leave", group=group, timeout_ms=3000)
    if cause == "expiry":
        owner.kill_process()
    time.sleep(6)

    def has_no_keys(group):
        status, page = admin.send_http("GET", f"/v1/groups/{group}/state?limit=1&timeout_ms=1000")
        return status == 200 and not page["entries"]

    def is_serving():
        return admin.send_http("PUT", "/v1/groups/other/members/self?timeout_ms=1000")[0] != 503

    assert poll_until(is_serving, 15), "the shard is unavailable"
    assert poll_until(lambda: all(map(has_no_keys, GROUPS)), 60), "a group has keys, or is unavailable"
    for group in GROUPS:
        admin.call_route("DELETE", f"/v1/groups/{group}")
