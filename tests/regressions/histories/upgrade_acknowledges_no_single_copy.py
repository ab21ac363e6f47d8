"""After the upgrade of disks that 11f5469 has filled, a retry is acknowledged only if it survives a lost disk.

The sends have idempotency keys. Those that ended as unknown are repeated after the upgrade. If none is acknowledged,
they are repeated again on larger disks. The shards of the only disk that was never full are then deleted.
"""

import base64
import itertools
import os
import shutil
import signal
import subprocess
import time

from support import BINARY, PREVIOUS_BINARY, Cluster, Node, Stream, print_line, require, run_script

GROUPS = [f"group-{index}" for index in range(16)]
PAYLOAD = base64.b64encode(os.urandom(4000)).decode()


def send_numbers(sender: Node, numbers: list[int]) -> tuple[set[tuple[str, int]], list[int]]:
    """Send one message under each of `numbers` as its key. Return the saved messages, and the unknown numbers."""
    stream, items = Stream(sender, 15), []
    send = {"op": "send", "payload": PAYLOAD, "timeout_ms": 3000}
    groups = {number: GROUPS[number % len(GROUPS)] for number in numbers}
    stream.send_requests(*(send | {"id": key, "group": groups[key], "idempotency_key": str(key)} for key in numbers))
    while len(items) < len(numbers):
        items += stream.receive_items()
    stream.close()
    saved = {(groups[item["id"]], item["sequence"]) for item in items if item["type"] == "result"}
    return saved, [item["id"] for item in items if item.get("outcome") == "unknown"]


def enlarge_disks(nodes: list[Node]) -> None:
    for node in nodes:
        subprocess.run(["mount", "-o", "remount,size=600m", node.disk], check=True)


def list_keys(events: list[dict]) -> set[tuple[str, int]]:
    return {(event["group"], event["sequence"]) for event in events if event["type"] == "message"}


def main() -> tuple[str, str, bool]:
    with Cluster(3, 1, binary=PREVIOUS_BINARY, disk_mib=[300, 64, 64]) as cluster:
        (large, *small_nodes), member = cluster.storage_nodes, cluster.member_nodes[0]
        for group in GROUPS:
            member.create_group(group, [member])
        numbers, unknown_numbers, failed_round_count = itertools.count(), [], 0
        while failed_round_count < 5:
            saved, unknown = send_numbers(member, list(itertools.islice(numbers, 160)))
            unknown_numbers, failed_round_count = unknown_numbers + unknown, 0 if saved else failed_round_count + 1
            time.sleep(0.02)
        cluster.stop_nodes(cluster.nodes, signal.SIGKILL)
        for node in cluster.nodes:
            node.binary = BINARY
            node.start_process()
        member.wait_until_ready()
        time.sleep(10)
        saved, _ = send_numbers(member, unknown_numbers[:320])
        if not saved:
            print_line("no retry is acknowledged on the full disks")
            enlarge_disks(small_nodes)
            cluster.wait_until_settled()
            saved, _ = send_numbers(member, unknown_numbers[:320])
        require(saved, "no retry is acknowledged")
        print_line(len(unknown_numbers), "sends were unknown, and", len(saved), "retries are acknowledged")
        large.stop_process(signal.SIGKILL)
        shutil.rmtree(large.directory / "shards")
        large.start_process()
        enlarge_disks(small_nodes)
        events = member.receive_events(lambda events: saved <= list_keys(events), 60)
        missing = saved - list_keys(events)
        return "every acknowledged retry is delivered", f"{len(missing)} of {len(saved)} are missing", bool(missing)


run_script(main)
