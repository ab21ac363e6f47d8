"""A forced recovery of a shard returns decommissioned peers to their groups and admin roles.

The controllers lose nothing, and still refuse the revoked peer. A replica crashes, and two peers are then revoked and
decommissioned. The current replicas are lost, and `shard recover` (`--cluster`: `cluster recover`) continues from the
crashed one. `--control` removes the peers before the crash.
"""

import signal
import sys
import time

from support import IS_CONTROL, Cluster, get_messages, print_line, require, run_script, wait_until


def main():
    with Cluster(7, 3, init_arguments=["--replicas", "2", "--shards", "1"]) as cluster:
        admin, revoked, decommissioned = cluster.member_nodes

        def list_replicas():
            nodes = [node for node in cluster.storage_nodes if node.is_running()]
            return [node for node in nodes if "listcast_shard_replicas 1" in node.get_json("/metrics")]

        def remove_peers():
            for command, node in (("revoke", revoked), ("decommission", decommissioned)):
                require(admin.run_command("peer", command, node.peer_id)[0] == 0, f"{command} failed")
            require(wait_until(lambda: admin.get_json("/v1/groups/room")["member_count"] == 1, 20), "no removal")
            time.sleep(5)

        admin.create_group("room", cluster.member_nodes, admins=[node.peer_id for node in cluster.member_nodes])
        if IS_CONTROL:
            remove_peers()
        crashed_node = list_replicas()[0]
        crashed_node.stop_process(signal.SIGKILL)
        time.sleep(5)
        cluster.wait_until_settled()
        if not IS_CONTROL:
            remove_peers()
        cluster.stop_nodes(list_replicas(), signal.SIGKILL)
        crashed_node.start_process()
        crashed_node.wait_until_ready()
        time.sleep(13)
        command = ["cluster", "recover"] if "--cluster" in sys.argv else ["shard", "recover", "1"]
        exit_code, output = admin.run_command(*command, "--accept-data-loss")
        require(exit_code == 0, output)
        time.sleep(10)
        admin.send_messages(["room"], 3)
        for node in (revoked, decommissioned):
            node.start_process()
        decommissioned.wait_until_ready()
        print_line("exit code of the revoked node:", revoked.process.wait(30))
        message_count = len(get_messages(decommissioned.receive_events(lambda _: False, 3)))
        print(admin.run_command("group", "show", "room")[1])
        group = admin.get_json("/v1/groups/room")
        status, _ = decommissioned.send_http("DELETE", "/v1/groups/room", role="api")
        template = "{} members, {} admins; the decommissioned peer receives {} new messages, and its deletion gets {}"
        expected, actual = (1, 1, 0, 403), (group["member_count"], len(group["admins"]), message_count, status)
        return template.format(*expected), template.format(*actual), expected != actual


run_script(main)
