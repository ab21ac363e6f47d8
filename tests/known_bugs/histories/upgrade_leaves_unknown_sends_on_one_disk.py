"""After the upgrade of disks that 11f5469 has filled, every send that has taken effect must survive one lost disk.

LISTCAST_PREVIOUS_BINARY is a build of 11f5469. `--control` enlarges the full disks before the upgrade.
"""

import base64
import os
import shutil
import signal
import subprocess
import time

from support import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, Node, Stream, run_script

GROUPS = [f"group-{index}" for index in range(16)]
SEND = {"op": "send", "id": 1, "payload": base64.b64encode(os.urandom(4000)).decode(), "timeout_ms": 1500}


def fill_disks(sender: Node) -> None:
    stream, failed_round_count = Stream(sender, 15), 0
    while failed_round_count < 3:
        stream.send_requests(*(SEND | {"group": group} for group in 10 * GROUPS))
        items = []
        while len(items) < 10 * len(GROUPS):
            items += stream.receive_items()
        failed_round_count = 0 if any(item["type"] == "result" for item in items) else failed_round_count + 1
        time.sleep(0.02)
    stream.close()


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
        fill_disks(member)
        cluster.stop_nodes(cluster.nodes, signal.SIGKILL)
        if IS_CONTROL:
            enlarge_disks(small_nodes)
        for node in cluster.nodes:
            node.binary = BINARY
            node.start_process()
        member.wait_until_ready()
        time.sleep(10)
        expected = {(group, member.get_json(f"/v1/groups/{group}")["last_sequence"]) for group in GROUPS}
        large.stop_process(signal.SIGKILL)
        shutil.rmtree(large.directory / "shards")
        large.start_process()
        enlarge_disks(small_nodes)
        missing = expected - list_keys(member.receive_events(lambda events: expected <= list_keys(events), 30))
        return "each group's last message is delivered", f"{len(missing)} of {len(GROUPS)} are missing", bool(missing)


run_script(main)
