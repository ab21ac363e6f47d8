"""The nodes that a forced recovery has given up keep saving sends after a partition, if the recovered nodes have moved.

`--control` leaves the recovered nodes at their addresses.
"""

import shutil
import signal
import subprocess
import time

from support import IS_CONTROL, Cluster, Node, force_recovery, require, run_script, wait_until

PARTITION_RULES = """table ip faults {
chain input {
type filter hook input priority 0;
ip saddr 127.0.1.2-127.0.1.5 ip daddr != 127.0.1.2-127.0.1.5 udp dport 7400 drop
ip saddr != 127.0.1.2-127.0.1.5 ip daddr 127.0.1.2-127.0.1.5 udp dport 7400 drop
}
}
"""


def main():
    with Cluster(5) as cluster:
        survivor, *absent_nodes = cluster.storage_nodes
        survivor.create_group("room", cluster.storage_nodes)
        cluster.wait_until_settled()
        cluster.stop_nodes(cluster.nodes, signal.SIGKILL)
        replacement = Node(cluster, len(cluster.nodes))
        shutil.copy(cluster.secret_file, replacement.secret_file)
        if not IS_CONTROL:
            survivor.address = "127.0.3.1:7400"
        for node in (survivor, replacement):
            node.start_process([survivor.address, replacement.address])
        force_recovery(survivor)
        recovered_version = survivor.get_json("/v1/status")["directory_version"]
        subprocess.run(["nft", "-f", "-"], input=PARTITION_RULES, text=True, check=True)
        for node in absent_nodes:
            node.start_process()
        sender = absent_nodes[0]
        require(wait_until(lambda: sender.send_message("room", b"x", timeout_ms=2000)[0] == 200, 30), "no saved send")
        time.sleep(25)
        subprocess.run(["nft", "delete table ip faults"], check=True)
        has_rejoined = wait_until(
            lambda: (sender.get_json("/v1/status").get("directory_version") or 0) >= recovered_version, 20
        )
        return "the absent nodes rejoin within 20 s", f"has_rejoined {has_rejoined}", not has_rejoined


run_script(main)
