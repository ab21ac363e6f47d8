"""A cluster whose smaller disks 11f5469 has filled to the last byte recovers after the upgrade, on the same disks.

A member is offline while it sends until nothing commits. All nodes start with the new build while the sends go on, and
are killed once more. The member then subscribes and acknowledges. DISK_SIZES_MIB lists the disks. With --control, the
new build also fills them.
"""

import base64
import os
import signal
import time

from support import (
    BINARY,
    IS_CONTROL,
    PREVIOUS_BINARY,
    Cluster,
    Node,
    Stream,
    get_messages,
    print_line,
    run_script,
    wait_until,
)

GROUPS = [f"group-{index}" for index in range(16)]
PAYLOAD = os.urandom(4000)


def fill_backlog(sender: Node, max_failed_round_count: int) -> set[tuple[str, int]]:
    """Send until `max_failed_round_count` consecutive rounds have saved nothing. Return the saved messages."""
    stream, saved, failed_round_count = Stream(sender, 15), set[tuple[str, int]](), 0
    send = {"op": "send", "payload": base64.b64encode(PAYLOAD).decode(), "timeout_ms": 3000}
    while failed_round_count < max_failed_round_count:
        stream.send_requests(*(send | {"id": group, "group": group} for group in GROUPS * 10))
        items = []
        while len(items) < len(GROUPS) * 10:
            items += stream.receive_items()
        results = {(item["id"], item["sequence"]) for item in items if item["type"] == "result"}
        saved, failed_round_count = saved | results, 0 if results else failed_round_count + 1
        time.sleep(0.02)
    stream.close()
    return saved


def consume_backlog(member: Node, saved: set[tuple[str, int]], timeout_s: float) -> int:
    """Receive and acknowledge until `saved` has arrived. Return the number of its messages that did not."""
    stream, missing, deadline = Stream(member, 0.3), set(saved), time.monotonic() + timeout_s
    stream.send_requests({"op": "subscribe", "id": 1})
    while missing and time.monotonic() < deadline:
        keys = [key for key, payload in get_messages(stream.receive_items()).items() if payload == PAYLOAD]
        missing.difference_update(keys)
        stream.send_requests(*({"op": "ack", "group": group, "sequence": last} for group, last in dict(keys).items()))
    time.sleep(1)
    stream.close()
    return len(missing)


def main() -> tuple[str, str, bool]:
    sizes = [int(size) for size in os.environ.get("DISK_SIZES_MIB", "300,64,64").split(",")]
    with Cluster(len(sizes), 1, binary=BINARY if IS_CONTROL else PREVIOUS_BINARY, disk_mib=sizes) as cluster:
        member = cluster.member_nodes[0]
        for group in GROUPS:
            member.create_group(group, [member])
        saved = fill_backlog(member, 5)
        for _ in range(2):
            print_line(len(saved), "saved; free blocks:", [os.statvfs(node.disk).f_bavail for node in cluster.nodes])
            cluster.stop_nodes(cluster.nodes, signal.SIGKILL)
            for node in cluster.nodes:
                node.binary = BINARY
                node.start_process()
            member.wait_until_ready()
            saved |= fill_backlog(member, 3)
            time.sleep(3)
        missing_count = consume_backlog(member, saved, 60)
        is_sending = wait_until(lambda: all(member.send_message(group, b"x")[0] == 200 for group in GROUPS), 60)
        is_settled = wait_until(cluster.is_settled, 60)
        return (
            f"{len(saved)} messages are delivered, sends resume, and every replica is rebuilt",
            f"{missing_count} are missing; sends resume: {is_sending}; rebuilt: {is_settled}",
            missing_count > 0 or not is_sending or not is_settled,
        )


run_script(main)
