"""The operator's manual finds a backlog with `group list --sort backlog`, and the peers that hold it with `group show`.

A deleted group that still owes an offline member a message is listed, so a read of the group must name that member.
With --control, the group is not deleted.
"""

from support import IS_CONTROL, Cluster, require, run_script, wait_until


def main():
    with Cluster(3, 1) as cluster:
        node, member = cluster.nodes[0], cluster.nodes[3]
        admin = node.open_stream()
        member.stop_process()
        admin.require_result("create", group="room", members=[member.peer_id])
        admin.send_message("room", "payload")
        if not IS_CONTROL:
            admin.require_result("delete", group="room")
        require(
            wait_until(lambda: "room" in str(node.get_json("/v1/groups", sort="backlog")), 10),
            "the group is not listed",
        )
        answers = {
            route: node.send_http("GET", f"/v1/groups/room{route}", token_name="operator")
            for route in ("", "/members", "/receipts/1", "/trace")
        }
        is_named = any(status == 200 and member.peer_id in str(body) for status, body in answers.values())
        return not is_named, f"an answer names the holder {member.peer_id}", answers


run_script(main)
