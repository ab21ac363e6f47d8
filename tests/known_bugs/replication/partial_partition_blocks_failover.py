"""A primary that reaches neither a write quorum nor the controllers' leader keeps its shards, which stay stopped (F2).

Four of five storage nodes and the sender are fully connected. The fifth, a primary, has a link only to one relay, which
has none to the leader and to one other storage node. With --control, the primary has no link at all.
"""

import time

from support import *


def main():
    with Cluster() as cluster:
        nodes = cluster.add_nodes(5)
        relay, sender = cluster.add_nodes(2, "--no-storage")
        cluster.wait_settled()
        create_groups(sender)
        time.sleep(2)
        leader_id = cluster.get_status(sender)["controllers"][0]["peer_id"]
        leader = next(node for node in nodes if node.peer_id == leader_id)
        followers = [node for node in nodes if node is not leader]
        primary, backup = sorted(
            followers,
            key=lambda node: (
                -node.get_metrics()["listcast_shard_send_total"] - node.get_metrics()["listcast_shard_entry_total"]
            ),
        )[:2]
        links = [(primary, node) for node in cluster.nodes if node is not primary and (node is not relay or IS_CONTROL)]
        links += [(relay, leader), (relay, backup)]
        cluster.block_links(links + [link[::-1] for link in links])
        time.sleep(3)
        wait_until(lambda: count_serving_groups(sender) == len(GROUPS), 60, 1)
        serving_count = count_serving_groups(sender)
        print_line(sender.run_command("status")[1])
        return (
            serving_count < len(GROUPS),
            f"{len(GROUPS)} groups serve within 60 s, on the four connected storage nodes",
            f"{serving_count} groups serve",
        )


run_script(main)
