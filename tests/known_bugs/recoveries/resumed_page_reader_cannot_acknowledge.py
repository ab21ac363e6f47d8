"""After a restore, a page reader still cannot acknowledge the backup's messages unless it reads them all again.

It reads 1..10 before the restore and 11..20 after it. The trigger is an earlier restart of all storage nodes, which
`--control` omits. `--upgrade` replaces that restart with an upgrade from 0.1.0.
The reader's node is stopped from before the backup until after the restore, unless `--keep-running` is given.
"""

import sys
import time

from support import (
    BINARY,
    IS_CONTROL,
    OLD_BINARY,
    Cluster,
    Stream,
    back_up_nodes,
    force_recovery,
    print_line,
    require,
    restart_nodes,
    restore_nodes,
    run_script,
)

IS_UPGRADE = "--upgrade" in sys.argv


def acknowledge_sequence(member, group, sequence):
    """Send an ack with an `id`, repeat it while it is `unavailable`, and return the last answer."""
    for _ in range(20):
        stream = Stream(member, 15)
        stream.send_requests({"op": "ack", "id": 1, "group": group, "sequence": sequence})
        (answer,) = stream.receive_items()
        stream.close()
        if answer.get("code") != "unavailable":
            break
        time.sleep(0.5)
    return answer


def read_page(member, after):
    page = member.send_http("GET", f"/v1/groups/room/messages?after={after}&limit=10", role="api")[1]
    require(len(page.get("messages", [])) == 10, f"the page after {after} is {page}")


def main():
    with Cluster(3, 1, binary=OLD_BINARY if IS_UPGRADE else BINARY) as cluster:
        sender, (member,) = cluster.storage_nodes[0], cluster.member_nodes
        sender.create_group("room", [member])
        if not IS_CONTROL:
            for node in cluster.nodes:
                node.binary = BINARY
            restart_nodes(cluster, cluster.nodes if IS_UPGRADE else cluster.storage_nodes)
            cluster.wait_until_settled()
        sender.send_messages(["room"], 20)
        read_page(member, 0)
        if "--keep-running" not in sys.argv:
            member.stop_process()
        back_up_nodes(cluster, cluster.storage_nodes)
        restore_nodes(cluster, cluster.storage_nodes)
        force_recovery(sender)
        if not member.is_running():
            member.start_process()
        member.wait_until_ready()
        time.sleep(2)
        read_page(member, 10)
        answer = acknowledge_sequence(member, "room", 20)
        print_line([event for event in member.receive_events(lambda _: False, 3) if event["type"] == "gap"])
        return "the ack of a message of the backup is saved", answer, answer["type"] != "result"


run_script(main)
