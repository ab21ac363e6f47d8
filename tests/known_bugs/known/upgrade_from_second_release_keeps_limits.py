"""Release 11f5469 did not store the period of a deleted group's keys.

The script also checks what the upgrade does recover: the number of keys, and what archived members are owed.
LISTCAST_PREVIOUS_BINARY is a build of 11f5469. `--control` writes the data with the current release.
"""

import os
import time

from support import BINARY, IS_CONTROL, Cluster, Stream, require, run_script, wait_until


def require_result(node, method, path, body=None):
    status, answer = node.send_http(method, f"/v1/groups/{path}", body)
    require(status == 200, f"{method} {path} failed: {answer}")
    return answer


def force_checkpoint(node):
    """Without one, the new release would compute the missing state from the log."""
    node.create_group("filler", [])
    initial_count = node.get_counter("storage_checkpoint_count")
    while node.get_counter("storage_checkpoint_count") < initial_count + 2:
        node.send_messages(["filler"], 200, size=4000)


def acknowledge_message(node, group, sequence):
    stream = Stream(node)
    stream.send_requests({"op": "ack", "id": 1, "group": group, "sequence": sequence})
    items = stream.collect_items(bool, 10)
    stream.close()
    require(items and items[0]["type"] == "result", f"the ack failed: {items}")


def main():
    with Cluster(2, 1, binary=BINARY if IS_CONTROL else os.environ["LISTCAST_PREVIOUS_BINARY"]) as cluster:
        admin, _, member = cluster.nodes
        member.stop_process()
        admin.create_group("deleted", [], retention_ms=3_600_000)
        require(admin.send_message("deleted", "first", "key")[0] == 200, "cannot send")
        require_result(admin, "DELETE", "deleted")
        admin.create_group("room", [member])
        admin.send_messages(["room"], 20, size=4000)
        peers = [os.urandom(16).hex() for _ in range(300)]
        for peer in peers:
            require_result(admin, "PUT", f"room/members/{peer}")
        require(admin.send_message("room", "small", "key")[0] == 200, "cannot send")
        for peer in [member.peer_id, *peers]:
            require_result(admin, "DELETE", f"room/members/{peer}")
        time.sleep(3)
        force_checkpoint(admin)
        cluster.upgrade_nodes()
        acknowledge_message(member, "room", 21)
        wait_until(lambda: require_result(admin, "GET", "room")["retained_bytes"] < 4000, 3)
        [group] = [group for group in admin.get_json("/v1/groups")["groups"] if "room" in group.values()]
        exit_code, output = admin.run_command("cluster", "settings", "--retention", "2s")
        require(exit_code == 0, output)
        wait_until(lambda: admin.send_message("deleted", "first", "key")[0] != 200, 10, 0.5)
        status, _ = admin.send_message("deleted", "first", "key")
        actual = (group["retained_bytes"] < 4000, group["idempotency_key_bytes"], status)
        expected = "(acknowledged messages are released, key bytes, status of a retry) = (True, 40, 200)"
        return expected, actual, actual != (True, 40, 200)


run_script(main)
