"""After a split, history shrinks to far below two thirds of the disk.

A shard has the archived former members of a short and of a long group name, and splits between them. One half moves to a
second host, and a history fills the disk of the half with the short name. With --control, both names are short.
"""

import os
import time

from support import IS_CONTROL, MIB, Cluster, Node, Stream, encode_base64, run_script, wait_until

QUOTA_MIB = 128
FORMER_MEMBER_COUNT = 150_000
# The hashes of these two names are in the upper half, and that of OTHER_NAME is in the lower.
SHORT_NAME, HISTORY_NAME = "a", "history"
OTHER_NAME = "b" if IS_CONTROL else "x" * 255
# Two thirds of the quota, without the 64 bytes and the name of each former member.
EXPECTED_MIB = QUOTA_MIB * 2 / 3 - FORMER_MEMBER_COUNT * 65 / MIB


def archive_former_members(node: Node) -> None:
    for group in [SHORT_NAME, OTHER_NAME] * (FORMER_MEMBER_COUNT // 10_000):
        members = [os.urandom(16).hex() for _ in range(10_000)]
        requests = [{"op": "create", "group": group, "members": members}, {"op": "delete", "group": group}]
        assert Stream(node).run_pipeline(requests, window=1) == {"ok": 2}
    assert wait_until(lambda: node.get_metric("archived_recipients") >= 2 * FORMER_MEMBER_COUNT - 1000, 60)


def split_shard(node: Node) -> None:
    stream, groups = Stream(node), [f"backlog-{index}" for index in range(32)]
    stream.run_pipeline({"op": "create", "group": group, "members": ["ab" * 16]} for group in groups)
    stream.run_pipeline(({"op": "send", "group": group, "payload": ""} for group in groups * 16_500), window=1000)
    assert wait_until(lambda: node.get_json("/v1/cluster")["shard_count"] == 2, 120)
    assert stream.run_pipeline({"op": "purge", "group": group} for group in groups) == {"ok": len(groups)}


def main() -> tuple[bool, str, str]:
    with Cluster(["--replicas", "1", "--shards", "1"]) as cluster:
        arguments = ["--disk-quota", f"{QUOTA_MIB}MiB"]
        node = cluster.add_node(arguments=arguments)
        archive_former_members(node)
        split_shard(node)
        cluster.add_node(arguments=arguments)
        assert wait_until(lambda: node.get_metric("archived_recipients") <= FORMER_MEMBER_COUNT, 120)
        stream = Stream(node)
        stream.run_pipeline([{"op": "create", "group": HISTORY_NAME, "members": [], "history_ms": 3_600_000}])
        send = {"op": "send", "group": HISTORY_NAME, "payload": encode_base64(bytes(4000))}
        while (group := node.get_json(f"/v1/groups/{HISTORY_NAME}"))["retained_message_count"] == group[
            "last_sequence"
        ]:
            assert stream.run_pipeline([send] * 250) == {"ok": 250}
            time.sleep(0.2)
        retained_mib = group["retained_bytes"] / MIB
        return retained_mib > 0.9 * EXPECTED_MIB, f"about {EXPECTED_MIB:.0f} MiB of history", f"{retained_mib:.0f} MiB"


run_script(main)
