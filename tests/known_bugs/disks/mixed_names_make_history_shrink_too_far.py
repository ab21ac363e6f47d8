"""Histories shrink to far below two thirds of the disk if a few long names have most bytes, and many short names most rows.

With --control, all names are short.
"""

import random
import time

from support import IS_CONTROL, Cluster, Stream, encode_base64, run_script

LARGE_GROUPS = [f"l{index}".ljust(6 if IS_CONTROL else 250, "x") for index in range(1000)]
SMALL_GROUPS = [f"s{index:05}" for index in range(30_000)]
# The groups, the number of sends and the payload size of each part of a round.
ROUND_PARTS = [(LARGE_GROUPS, 30, 4000), (LARGE_GROUPS, 900, 10), (SMALL_GROUPS, 900, 10)]


def main() -> tuple[bool, str, str]:
    with Cluster(["--replicas", "1"]) as cluster:
        node = cluster.add_node(arguments=["--disk-quota", "48MiB"])
        stream, groups = Stream(node), LARGE_GROUPS + SMALL_GROUPS
        creations = ({"op": "create", "group": group, "members": [], "history_ms": 3_600_000} for group in groups)
        assert stream.run_pipeline(creations, window=500) == {"ok": len(groups)}
        peak_bytes, min_ratio = 1.0, 1.0
        for _ in range(300):
            for part_groups, send_count, payload_bytes in ROUND_PARTS:
                send = {"op": "send", "payload": encode_base64(bytes(payload_bytes))}
                stream.run_pipeline(
                    (send | {"group": group} for group in random.choices(part_groups, k=send_count)), 900
                )
            time.sleep(0.05)
            retained_bytes = node.get_metric("shard_retained_bytes")
            peak_bytes = max(peak_bytes, retained_bytes)
            min_ratio = min(min_ratio, retained_bytes / peak_bytes)
        return min_ratio >= 0.75, "about 89% of the history stays, and at least 75%", f"{min_ratio:.0%} stays"


run_script(main)
