"""At the storage limit, a leave that ends many key leases stops no shard."""

import contextlib
import random
import time

import pytest

from harness import Stream, poll_until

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


@pytest.mark.known_issue(1126, is_intermittent=True)
def test_shard_serves_after_the_end_of_leases_on_a_full_disk(start_cluster):
    arguments = ["--shards=1", "--replicas=1"]
    cluster = start_cluster(1, 1, init_arguments=arguments, is_in_memory=True, disk_mib=DISK_MIB)
    (member,) = cluster.member_nodes
    member.create_group("other", [member])
    with contextlib.closing(Stream(member)) as stream:
        for group in GROUPS:
            member.create_group(group, [member], compact=True)
        fill_groups(stream)
        for group in GROUPS:
            stream.call_operation("leave", group=group, timeout_ms=3000)
    time.sleep(6)

    def is_serving():
        return member.send_http("PUT", "/v1/groups/other/members/self?timeout_ms=1000")[0] != 503

    assert poll_until(is_serving, 15), "the shard is unavailable"
