"""Deleting groups frees no space, so another group's sends stay refused with `storage_full`.

Quotas are 32 MiB, and one group has a backlog of 16 MiB. Empty groups are created until that group is refused, and
are then all deleted. With --control, a purged backlog takes their space instead.
ADMIN_COUNT and BACKLOG_MIB vary the sizes.
"""

import collections
import os
import time

from support import IS_CONTROL, Cluster, Stream, get_segment_mib, print_line, require, run_script

ADMIN_COUNT = int(os.environ.get("ADMIN_COUNT", "1000"))
BACKLOG_MIB = int(os.environ.get("BACKLOG_MIB", "16"))


def call_all(stream, requests):
    stream.send_requests(*(request | {"id": 1} for request in requests))
    items = []
    while len(items) < len(requests):
        items += stream.receive_items()
    return [request["group"] for request in requests], collections.Counter(item.get("code", "ok") for item in items)


def main():
    with Cluster(3, 1, node_arguments=["--disk-quota", "32MiB"]) as cluster:
        member, groups, refusal_count = cluster.member_nodes[0], [], 0
        member.create_group("backlog", [member])
        member.create_group("filler", [member])
        member.send_messages(["backlog"], BACKLOG_MIB * 260, 4000)
        stream = Stream(member, 15)
        admins = [member.peer_id] + [os.urandom(16).hex() for _ in range(ADMIN_COUNT - 1)]
        while refusal_count < 4:
            if IS_CONTROL:
                for _ in range(20):
                    member.send_message("filler", bytes(4000))
            else:
                names = [os.urandom(60).hex() for _ in range(max(1, 2000 // (ADMIN_COUNT + 10)))]
                groups += call_all(stream, [{"op": "create", "group": name, "admins": admins} for name in names])[0]
            if member.send_message("backlog", b"x")[0] == 507:
                refusal_count += 1
                time.sleep(1.5)
            else:
                refusal_count = 0
        time.sleep(15)  # The deferred checkpoints store the records.
        while member.send_message("backlog", bytes(4000))[0] != 507:
            pass
        member.send_http("POST", "/v1/groups/filler/purge")
        for index in range(0, len(groups), 500):
            outcomes = call_all(stream, [{"op": "delete", "group": name} for name in groups[index : index + 500]])[1]
            require(outcomes.keys() <= {"ok", "group_not_found"}, f"the deletions ended with {outcomes}")
        print_line(len(groups), "groups are deleted")
        for _ in range(int(os.environ.get("ROUND_COUNT", "3"))):
            answers = [time.sleep(0.04) or member.send_message("backlog", bytes(4000))[1] for _ in range(250)]
            outcomes = collections.Counter(answer.get("code", "ok") for answer in answers)
            print_line(dict(outcomes), "segment MiB:", [get_segment_mib(node) for node in cluster.storage_nodes])
        return "sends are saved 20 s after the deletions", answers[-1], outcomes["storage_full"] > 0


run_script(main)
