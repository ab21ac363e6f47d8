"""Intermittent read errors neither erase the histories nor make replicas store their rows again.

HOST_COUNT hosts (default 3) store 31 MiB of histories, with a quota of 60 MiB. For 15 s, a quarter of the reads fail
with EIO on FAULTY_COUNT of them (default 2), as with one bad path to a shared SAN. With --control, no read fails.
"""

import os
import time

from support import IS_CONTROL, Cluster, build_shim, get_segment_mib, read_history, run_script, set_disk_fault


def main():
    with Cluster(
        int(os.environ.get("HOST_COUNT", 3)), 1, environment=build_shim(), node_arguments=["--disk-quota", "60MiB"]
    ) as cluster:
        sender, groups = cluster.member_nodes[0], [f"group-{index}" for index in range(16)]
        for group in groups:
            sender.create_group(group, [], history_ms=86400000)
        saved = sender.send_messages(groups, 500, 4000)
        time.sleep(2)
        faulty_nodes = cluster.storage_nodes[: int(os.environ.get("FAULTY_COUNT", 2))]
        for node in faulty_nodes:
            set_disk_fault(node, "flaky-read", not IS_CONTROL)
        for group in groups:
            sender.get_json(f"/v1/groups/{group}/messages?timeout_ms=500")
        sizes = []
        for _ in range(5):
            time.sleep(3)
            sizes += [get_segment_mib(node) for node in cluster.storage_nodes]
        for node in faulty_nodes:
            set_disk_fault(node, "flaky-read", False)
        cluster.wait_until_settled()
        stored_count = sum(len(read_history(sender, group)) for group in groups)
        return (
            f"{len(saved)} messages in the histories, and under 40 MiB of segments",
            f"{stored_count} messages, and up to {max(sizes)} MiB",
            stored_count < len(saved) or max(sizes) >= 40,
        )


run_script(main)
