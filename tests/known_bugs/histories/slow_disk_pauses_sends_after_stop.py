"""Sends pause after one of three hosts stops, if another's disk is slower than the load.

With --control, no disk is slow.
"""

import concurrent.futures
import itertools
import threading
import time

from support import IS_CONTROL, Cluster, Stream, build_shim, print_line, run_script, set_disk_fault

GROUPS = [f"group-{index}" for index in range(150)]
PAYLOAD = "eHh4" * 1333


def main() -> tuple[str, str, bool]:
    with Cluster(3, 1, environment=build_shim()) as cluster, concurrent.futures.ThreadPoolExecutor(16) as executor:
        member, nodes = cluster.member_nodes[0], cluster.storage_nodes
        for group in GROUPS:
            member.create_group(group, [], history_ms=86_400_000)
        set_disk_fault(nodes[2], "slow-write", not IS_CONTROL)
        stream = Stream(member, 15)

        def send_load(groups: list[str], duration_s: float) -> None:
            deadline = time.monotonic() + duration_s
            while time.monotonic() < deadline:
                stream.send_requests(*({"op": "send", "id": 1, "group": group, "payload": PAYLOAD} for group in groups))
                items = []
                while len(items) < len(groups):
                    items += stream.receive_items()
                time.sleep(0.05)

        send_load(GROUPS, 40)
        threading.Thread(target=send_load, args=(GROUPS[16:], 25), daemon=True).start()
        print_line("exit code", nodes[0].stop_process())

        def measure_longest_outage(group: str) -> float:
            success_times = [time.monotonic()]
            while time.monotonic() < success_times[0] + 30:
                if member.send_message(group, b"x")[0] == 200:
                    success_times.append(time.monotonic())
                time.sleep(0.3)
            success_times.append(time.monotonic())
            return round(max(later - earlier for earlier, later in itertools.pairwise(success_times)), 1)

        outages_s = sorted(executor.map(measure_longest_outage, GROUPS[:16]))
        return "no group waits over 5 s for a saved send", f"longest waits in s: {outages_s}", outages_s[-1] > 5


run_script(main)
