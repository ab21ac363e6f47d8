"""A node that starts before its advertised address is assigned answers from another address until its next start.

The first node's route prefers 192.168.77.1, which the others cannot reach. It has `--advertise 10.0.0.1:7400`, and that
address is assigned 3 s after the start of all nodes, as at a boot. `--control` assigns it before the start.
"""

import time

from support import IS_CONTROL, LanCluster, Stream, format_address, run_command, run_script, wait_until


def assign_address(node):
    prefix = f"ip -n {node.host}"
    run_command(f"{prefix} address add {node.ip}/24 dev eth0 noprefixroute")
    run_command(f"{prefix} route replace 10.0.0.0/24 dev eth0 src 192.168.77.1")


class TwoAddressCluster(LanCluster):
    def prepare_node(self, node):
        super().prepare_node(node)
        node.arguments += ["--advertise", format_address(node.ip)]
        if node.index == 0:
            run_command(f"ip -n {node.host} address add 192.168.77.1/32 dev eth0")
            run_command(f"ip -n {node.host} address delete {node.ip}/24 dev eth0")
            assign_address(node)


def can_send(node):
    return node.send_http("POST", "/v1/groups/room/messages?timeout_ms=1000", b"x", timeout_s=3)[0] == 200


def is_ready(node):
    return node.send_http("GET", "/healthz", timeout_s=3)[0] == 200


def main():
    with TwoAddressCluster(5, 0, seeds="10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400") as cluster:
        node = cluster.nodes[0]
        Stream(node).require_result("create", group="room", members=[node.peer_id])
        node.stop_process()
        if not IS_CONTROL:
            run_command(f"ip -n {node.host} address delete {node.ip}/24 dev eth0")
        node.start_process()
        time.sleep(3)
        if not IS_CONTROL:
            assign_address(node)
        recovery_s = wait_until(lambda: is_ready(node) and can_send(node), 45, 1)
        reason = node.get_json("/v1/status").get("not_ready_reason")
    return recovery_s is None, "the node is ready within 45 s", f"ready after {recovery_s} s; reason: {reason}"


run_script(main)
