"""A cluster with 24 groups, for faults of the controllers' disks."""

from concurrent.futures import ThreadPoolExecutor

from support import *

GROUPS = [f"group-{index}" for index in range(24)]


def count_saved_sends(sender):
    with ThreadPoolExecutor(24) as pool:
        return sum(pool.map(lambda group: sender.send_message(group, "x", timeout_ms=1000)[0] == 200, GROUPS))


def prepare_cluster(cluster):
    sender = cluster.member_nodes[0]
    for group in GROUPS:
        sender.create_group(group, [sender])
    require(
        wait_until(
            lambda: (
                sum(item["is_voter"] for item in cluster.get_status().get("controllers", []))
                >= min(7, cluster.storage_count)
            ),
            30,
        ),
        "too few voters",
    )
    cluster.wait_until_settled()
    leader_id = next(item["peer_id"] for item in cluster.get_status()["controllers"] if item["is_leader"])
    return sender, sorted(
        cluster.storage_nodes, key=lambda node: (node.peer_id == leader_id, node.peer_id), reverse=True
    )
