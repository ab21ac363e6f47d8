"""`monitor.token` must not read a group's member list or start a trace, which both name the group's members.

With --control, it requests the group's messages and receipts.
"""

from support import IS_CONTROL, Cluster, print_line, require, run_script


def main():
    routes = ("messages", "receipts/1") if IS_CONTROL else ("members", "trace")
    with Cluster(3) as cluster:
        sender = cluster.nodes[0].open_stream()
        sender.require_result("create", group="room", members=[cluster.nodes[1].peer_id])
        sender.send_message("room", "payload")
        answers = {
            route: cluster.nodes[2].send_http("GET", f"/v1/groups/room/{route}", token_name="monitor")
            for route in routes
        }
        print_line(answers)
        statuses = {route: status for route, (status, _) in answers.items()}
        require(set(statuses.values()) <= {200, 403}, f"unexpected statuses: {statuses}")
        return 200 in statuses.values(), "403 for each route", statuses


run_script(main)
