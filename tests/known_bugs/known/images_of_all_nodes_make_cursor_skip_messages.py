"""A member receives messages beyond images of the running nodes, its own included. All nodes start from those images
without `cluster recover`. The member must not skip saved messages.

With --control, the member keeps its data directory.
"""

import signal

from support import IS_CONTROL, Cluster, get_messages, require, run_script, summarize_events, wait_until

EXPECTED = "the nodes or the member refuse, or the subscription gets an error, a gap, or new-0 to new-4"


def main():
    with Cluster(3, 1) as cluster:
        (member,), sender = cluster.member_nodes, cluster.storage_nodes[0]
        sender.create_group("room", [member])
        for node in cluster.nodes:
            node.save_image()
        require(
            all(sender.send_message("room", f"old-{index}".encode())[0] == 200 for index in range(3)), "cannot send"
        )
        require(
            len(get_messages(member.receive_events(lambda events: len(get_messages(events)) == 3, 10))) == 3,
            "no delivery",
        )
        cluster_id = member.get_cluster_id()
        cluster.stop_nodes(cluster.nodes, signal.SIGKILL)
        for node in cluster.storage_nodes:
            node.restore_image()
            node.start_process()
        if not wait_until(lambda: sender.send_message("room", b"new-0", "new-0", 2000)[0] == 200, 35):
            outage = cluster.get_status().get("outage")
            require(outage, "the restored nodes neither serve nor report an outage")
            return EXPECTED, f"the restored nodes do not serve: {outage}", False
        answers = [sender.send_message("room", f"new-{index}".encode(), f"new-{index}") for index in range(5)]
        require(all(status == 200 for status, _ in answers), f"cannot send: {answers}")
        if not IS_CONTROL:
            member.restore_image()
        member.start_process()
        if not wait_until(member.is_ready, 20):
            return EXPECTED, member.get_json("/v1/status")["not_ready_reason"], False
        events = member.receive_events(
            lambda events: b"new-4" in get_messages(events).values(), 15, {"room": 3}, cluster_id=cluster_id
        )
        is_noticed = any(event["type"] in ("error", "gap") for event in events)
        return (
            EXPECTED,
            f"the member is ready and gets {summarize_events(events)}",
            not is_noticed and len(get_messages(events)) < 5,
        )


run_script(main)
