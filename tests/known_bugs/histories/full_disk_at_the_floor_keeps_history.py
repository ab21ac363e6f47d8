"""While two of five hosts are down, history on a smaller disk never gives way, and all sends are refused.

One host has a quota of 24 MiB, and four have 256 MiB. The groups have a history and no members. Two large hosts are
killed, and sends continue. With --control, only one is killed.
"""

import base64
import collections
import os
import signal
import time

from support import IS_CONTROL, Cluster, Stream, get_segment_mib, print_line, run_script

GROUPS = [f"group-{index}" for index in range(64)]


def main() -> tuple[str, dict, bool]:
    with Cluster(4, 1, node_arguments=["--disk-quota", "256MiB"]) as cluster:
        member, small_node = cluster.member_nodes[0], cluster.add_node(arguments=["--disk-quota", "24MiB"])
        time.sleep(3)
        cluster.wait_until_settled()
        for group in GROUPS:
            member.create_group(group, [], history_ms=86_400_000)
        member.send_messages(GROUPS, 64, 4000)
        cluster.stop_nodes(cluster.storage_nodes[3 if IS_CONTROL else 2 :], signal.SIGKILL)
        stream, payload = Stream(member, 15), base64.b64encode(os.urandom(4000)).decode()
        for _ in range(7):
            outcomes, deadline = collections.Counter(), time.monotonic() + 15
            while time.monotonic() < deadline:
                stream.send_requests(*({"op": "send", "id": 1, "group": group, "payload": payload} for group in GROUPS))
                items = []
                while len(items) < len(GROUPS):
                    items += stream.receive_items()
                outcomes.update(item.get("code", "ok") for item in items)
                time.sleep(0.4)
            print_line(dict(outcomes), "segment MiB of the small host:", get_segment_mib(small_node))
        return "history gives way, at the latest after a minute", dict(outcomes), outcomes["storage_full"] > 0


run_script(main)
