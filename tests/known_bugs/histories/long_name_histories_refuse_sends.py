#!/usr/bin/env python3
"""Fills a quota with histories of groups that have no member, so that there is no backlog. No send may get `storage_full` (R6).
5,000 groups with long names get short messages, and 3 get large ones. --control gives all groups short names."""

import random

from support import *

NAME_BYTES = 6 if IS_CONTROL else int(os.environ.get("NAME_BYTES", 250))


def call_all(stream, requests):
    stream.send_requests(*({"id": 1, **request} for request in requests))
    items = []
    while len(items) < len(requests):
        items += stream.receive_items()
    return collections.Counter(item.get("code", "ok") for item in items)


def main():
    large_groups = [f"L{index:05}" for index in range(3)]
    small_groups = [f"s{index:05}".ljust(NAME_BYTES, "x") for index in range(5000)]
    with Cluster(3, 1, node_arguments=["--disk-quota", "32MiB"]) as cluster:
        stream, groups, outcomes = (
            Stream(cluster.member_nodes[0], 15),
            large_groups + small_groups,
            collections.Counter(),
        )
        for start in range(0, len(groups), 500):
            requests = [
                {"op": "create", "group": group, "members": [], "history_ms": 86400000}
                for group in groups[start : start + 500]
            ]
            require(set(call_all(stream, requests)) == {"ok"}, "a creation failed")
        create_send = lambda groups, size: {
            "op": "send",
            "group": random.choice(groups),
            "payload": base64.b64encode(bytes(size)).decode(),
        }
        send_round = lambda: call_all(
            stream,
            [create_send(large_groups, 4000) for _ in range(30)] + [create_send(small_groups, 10) for _ in range(900)],
        )
        get_sizes = lambda: [get_segment_mib(node) for node in cluster.storage_nodes]
        for round_index in range(1, int(os.environ.get("ROUND_COUNT", 250)) + 1):
            outcomes += send_round()
            time.sleep(float(os.environ.get("DELAY_S", 0.1)))
            if round_index % 50 == 0:
                print_line(dict(outcomes), "segments in MiB:", get_sizes())
        time.sleep(20)
        print_line("after 20 s without sends:", get_sizes(), dict(send_round()))
        return "0 storage_full", f"{outcomes['storage_full']} storage_full", outcomes["storage_full"] > 0


run_script(main)
