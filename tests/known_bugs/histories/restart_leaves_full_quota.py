"""With three replicas, a restart leaves a quota full of copies, and most sends are refused with all hosts back.

HOST_COUNT hosts hold a backlog at PERCENT of their quotas. One host is stopped for 22 s. Sends of 50 bytes are
counted until DURATION_S after its start. With --control, no host is stopped.
"""

import collections
import os
import time

from support import IS_CONTROL, Cluster, get_segment_mib, print_line, run_script

GROUPS = [f"group-{index}" for index in range(256)]
DEFAULTS = {"HOST_COUNT": 5, "PERCENT": 82, "QUOTA_MIB": 64, "DURATION_S": 90}
HOST_COUNT, PERCENT, QUOTA_MIB, DURATION_S = (int(os.environ.get(name, value)) for name, value in DEFAULTS.items())


def main() -> tuple[str, dict, bool]:
    node_arguments = ["--disk-quota", f"{QUOTA_MIB}MiB"]
    with Cluster(HOST_COUNT, 1, ["--shards", "32", "--replicas", "3"], node_arguments=node_arguments) as cluster:
        member, nodes = cluster.member_nodes[0], cluster.storage_nodes

        def count_outcomes(label, duration_s):
            outcomes, deadline = collections.Counter(), time.monotonic() + duration_s
            while time.monotonic() < deadline:
                outcomes[member.send_message(GROUPS[outcomes.total() % 256], bytes(50))[1].get("code", "ok")] += 1
                time.sleep(0.05)
            status = cluster.get_status()
            counts = {kind: status.get(f"{kind}_shard_count") for kind in ("under_replicated", "moving")}
            print_line(label, dict(outcomes), [get_segment_mib(node) for node in nodes], counts)
            return outcomes

        for group in GROUPS:
            member.create_group(group, [member])
        member.send_messages(GROUPS, int(QUOTA_MIB * 2**20 * PERCENT / 100 * HOST_COUNT / 3 / 4032 / 256), 4000)
        count_outcomes("filled:", 3)
        if not IS_CONTROL:
            print_line("exit code", nodes[0].stop_process())
        count_outcomes("stopped:", 22)
        if not IS_CONTROL:
            nodes[0].start_process()
        for _ in range(DURATION_S // 15):
            outcomes = count_outcomes("all running:", 15)
        print(member.run_command("status")[1])
        return "no send is refused in the last 15 s", dict(outcomes), outcomes["storage_full"] > 0


run_script(main)
