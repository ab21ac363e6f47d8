"""After a standby's crash during its takeover, the old host stays a member if the last tick cannot be read.

The standby gets SIGKILL when its `replace_admins` has taken effect; a pause of the storage nodes delays the answer.
It is restarted. By default the host has sent no tick. With --acknowledged, it has sent ticks, and has been restarted
as a standby, which acknowledges them. With --control, it is paused after some ticks.
"""

import signal
import subprocess
import sys
import time

from support import IS_CONTROL, SOURCE_DIRECTORY, Cluster, Node, run_check, start_process, wait_until


def start_host(node: Node, *options: str) -> subprocess.Popen[str]:
    command = [
        sys.executable,
        SOURCE_DIRECTORY / "examples/host-migration/host.py",
        node.data_directory,
        "match",
        *options,
    ]
    return start_process(command, stdout=subprocess.PIPE, text=True)


def detect_bug() -> bool:
    with Cluster(3) as cluster:
        host_node, standby_node = cluster.add_member(), cluster.add_member()
        members = ",".join(member.peer_id for member in (host_node, standby_node))
        host_node.run_command(
            "group", "create", "match", "--member", members, "--admin", standby_node.peer_id, check=True
        )
        if IS_CONTROL or "--acknowledged" in sys.argv:
            host = start_host(host_node)
            assert host.stdout.readline() == "sent tick 1\n"
            host.send_signal(signal.SIGSTOP if IS_CONTROL else signal.SIGKILL)
        standby, storage_nodes = start_host(standby_node, "--standby"), cluster.nodes[:3]
        wait_until(lambda: standby_node.request_json("/v1/status")["has_subscriber"], "the subscription")
        time.sleep(0.4)
        for node in storage_nodes:
            node.process.send_signal(signal.SIGSTOP)
        time.sleep(1)
        standby.send_signal(signal.SIGSTOP)
        for node in storage_nodes:
            node.process.send_signal(signal.SIGCONT)
        wait_until(
            lambda: host_node.request_json("/v1/groups/match")["admins"] == [standby_node.peer_id], "the takeover", 15
        )
        standby.kill()
        time.sleep(1)
        assert host_node.peer_id in standby_node.get_cursors("match")
        if "--acknowledged" in sys.argv:
            print("old host:", start_host(host_node, "--standby").communicate(timeout=20)[0].strip())
        standby = start_host(standby_node, "--standby")
        print("standby:", standby.stdout.readline().strip())
        is_member = host_node.peer_id in standby_node.get_cursors("match")
        print(f"the old host is still a member: {is_member}")
        if is_member:
            print("old host:", start_host(host_node).stdout.readline().strip())
            time.sleep(1)
            print(f"exit code of the standby, the only admin: {standby.poll()}")
        return is_member


run_check(detect_bug)
