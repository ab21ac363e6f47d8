"""A forced recovery prefers intact running replicas to a snapshot of the first node from while the second one joins.

The second node's disk is slow, so that moment lasts long enough for a copy. With --control, nothing is restored.
"""

import shutil
import signal
import subprocess
import time

from support import IS_CONTROL, Cluster, Node, build_shim, get_messages, require, run_script, set_disk_fault, wait_until

GROUPS = [f"group-{index}" for index in range(32)]
DROP_RULES = "table ip cut { chain input { type filter hook input priority 0; udp dport 7400 drop; }; }"


class UnsettledCluster(Cluster):
    """Starts although no shard can serve on one host."""

    def wait_until_settled(self, timeout_s: float = 90) -> None:
        if len(self.nodes) > 1:
            super().wait_until_settled(timeout_s)


def main() -> tuple[str, str, bool]:
    with UnsettledCluster(1, environment=build_shim()) as cluster:
        first, second, image = cluster.nodes[0], Node(cluster, 1), cluster.directory / "image"
        shutil.copy(cluster.secret_file, second.secret_file)
        cluster.nodes.append(second)
        set_disk_fault(second, "slow-write", True)
        second.start_process()
        require(wait_until(lambda: first.get_json("/v1/cluster")["live_peer_count"] == 2, 60, 0.005), "no admission")
        time.sleep(0.08)
        first.process.send_signal(signal.SIGSTOP)
        subprocess.run(["cp", "-a", first.directory, image], check=True)
        first.process.send_signal(signal.SIGCONT)
        set_disk_fault(second, "slow-write", False)
        [cluster.add_node() for _ in range(3)]
        member = cluster.add_node(is_storage=False)
        cluster.wait_until_settled()
        for group in GROUPS:
            member.create_group(group, [member])
        saved = member.send_messages(GROUPS, 3)
        time.sleep(3)
        cluster.stop_nodes(cluster.nodes, signal.SIGKILL)
        if not IS_CONTROL:
            shutil.rmtree(first.directory)
            image.rename(first.directory)
        subprocess.run(["nft", DROP_RULES], check=True)
        first.start_process()
        time.sleep(5)
        subprocess.run(["nft", "delete table ip cut"], check=True)
        for node in [*cluster.nodes[1:3], member]:
            node.start_process()
        time.sleep(4)
        print(second.run_command("cluster", "recover", "--accept-data-loss"), flush=True)
        member.wait_until_ready()
        received = get_messages(member.receive_events(lambda events: get_messages(events) == saved, 10))
        return f"{len(saved)} messages are delivered", f"{len(received)} are delivered", received != saved


run_script(main)
