"""A primary whose only link is to one backup keeps its shards, although a sender without that link cannot reach it (F2).

The sender and three storage nodes, the leader among them, are fully connected. `--control` also blocks the primary's last link.
"""

from support import *


def main():
    with Cluster() as cluster:
        nodes = cluster.add_nodes(5)
        sender = cluster.add_node("--no-storage")
        cluster.wait_settled()
        create_groups(sender)
        time.sleep(2)
        count_serving_groups(sender)
        leader_id = cluster.get_status(sender)["controllers"][0]["peer_id"]
        followers = [node for node in nodes if node.peer_id != leader_id]
        primary, backup = sorted(followers, key=lambda node: -node.get_metrics()["listcast_shard_send_total"])[:2]
        links = [
            (primary, node) for node in cluster.nodes if node is not primary and (node is not backup or IS_CONTROL)
        ]
        links.append((sender, backup))
        cluster.block_links(links + [link[::-1] for link in links])
        time.sleep(3)
        wait_until(lambda: count_serving_groups(sender) == len(GROUPS), 60, 1)
        counts = Stream(sender).run_pipeline(
            {"op": "send", "group": group, "payload": "eA==", "timeout_ms": 3000} for group in GROUPS
        )
        print_line(summarize_status(cluster.get_status(sender)), "healthz", sender.send_http("GET", "/healthz")[0])
        return counts["ok"] < len(GROUPS), f"{len(GROUPS)} groups serve within 60 s", dict(counts)


run_script(main)
