"""A restore rehearsal on retired machines must not undo the sends of the healthy cluster that lists them as seeds.

The cluster moves from nodes 0..2 to nodes 3..5 by drains. Its nodes keep running with their original `--seed`.
A backup from before the move is restored on nodes 0..2, whose seeds are only each other, and recovered there.
`--control` omits `cluster recover`. The sides are partitioned until the recovery has ended, unless `--no-partition`.
"""

import subprocess
import sys
import time

from support import (
    IS_CONTROL,
    Cluster,
    back_up_nodes,
    compare_deliveries,
    force_recovery,
    print_line,
    replace_directory,
    require,
    run_script,
)

PARTITION_RULES = """table ip faults {
chain input {
type filter hook input priority 0;
ip saddr 127.0.1.1-127.0.1.3 ip daddr 127.0.1.4-127.0.1.7 drop
ip saddr 127.0.1.4-127.0.1.7 ip daddr 127.0.1.1-127.0.1.3 drop
}
}
"""


def print_states(cluster):
    versions = [node.get_json("/v1/status").get("directory_version") for node in cluster.nodes]
    print_line("versions", versions, "exit codes", [node.process.poll() for node in cluster.nodes])


def main():
    with Cluster(3) as cluster:
        retired_nodes, groups = list(cluster.nodes), ["before-backup", "after-backup"]
        retired_nodes[0].create_group(groups[0], [])
        back_up_nodes(cluster, retired_nodes)
        for _ in range(3):
            cluster.add_node()
        member = cluster.add_node(is_storage=False)
        answer = retired_nodes[0].send_http("PUT", f"/v1/groups/{groups[0]}/members/{member.peer_id}")
        require(answer[0] < 300, f"the join failed: {answer}")
        member.create_group(groups[1], [member])
        for node in retired_nodes:
            require(node.run_command("peer", "drain")[0] == 0 and node.process.wait(40) == 0, "the drain failed")
        saved = member.send_messages(groups, 50)
        if "--no-partition" not in sys.argv:
            subprocess.run(["nft", "-f", "-"], input=PARTITION_RULES, text=True, check=True)
        for node in retired_nodes:
            replace_directory(node, f"{node.directory}.backup")
            node.start_process([seed.address for seed in retired_nodes])
        time.sleep(4)
        print_states(cluster)
        if not IS_CONTROL:
            force_recovery(retired_nodes[0])
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        time.sleep(20)
        print_states(cluster)
        for group in groups:
            print_line(str(member.get_json(f"/v1/groups/{group}"))[:260])
        return compare_deliveries(member, saved, 8)


run_script(main)
