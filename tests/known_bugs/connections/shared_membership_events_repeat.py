"""Workers of `listen --shared` are added while the earlier ones have an unread `joined` line in their pipes.

Promises C11 and G9: nothing repeats when a worker is added, and `joined` arrives once through a client library.
With --control, the readers read at once.
"""

import json
import subprocess
import threading
import time

from support import IS_CONTROL, Cluster, run_check, start_process


def read_joined_groups(process, groups, start_event):
    start_event.wait()
    for line in process.stdout:
        if (event := json.loads(line))["type"] == "joined":
            groups.append(event["group"])


def detect_bug():
    print("expected: one `joined` per group")
    groups, start_event = [], threading.Event()
    with Cluster() as cluster:
        for index in range(12):
            cluster.nodes[0].create_group(f"group-{index}", [node := cluster.nodes[1]])
        if IS_CONTROL:
            start_event.set()
        for _ in range(12):
            process = start_process(node.build_command("listen", "--shared", "--json"), stdout=subprocess.PIPE)
            threading.Thread(target=read_joined_groups, args=(process, groups, start_event), daemon=True).start()
            time.sleep(0.2)
        start_event.set()
        time.sleep(2)
    print(f"actual: {len(groups)} events for {len(set(groups))} groups")
    return len(groups) > len(set(groups))


run_check(detect_bug)
