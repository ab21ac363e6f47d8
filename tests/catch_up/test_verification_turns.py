"""Without a controller leader, the unavailable shards delay no event of a healthy shard."""

import asyncio
import time

from harness import Stream, poll_until, require
from harness.links import delay_nodes
from harness.networks import Router
from harness.stream import Subscription

GROUPS = [f"group-{index}" for index in range(64)]


def measure_gaps(cluster, member, sender):
    """Restarts `member`, kills most controllers, and returns the delays of the healthy groups' gaps."""
    member.kill_process()
    member.start()
    voter_ids = {row["peer_id"] for row in cluster.get_status()["controllers"] if row["is_voter"]}
    cluster.kill_nodes([node for node in cluster.storage_nodes if node.peer_id in voter_ids][: len(voter_ids) // 2 + 1])
    read = {"op": "members", "timeout_ms": 3000}
    answers = Stream(sender, 0.05).run_batch(read | {"group": group, "id": group} for group in GROUPS)
    healthy_groups = {answer["id"] for answer in answers if answer["type"] == "result"}
    require(0 < len(healthy_groups) < len(GROUPS), f"{len(healthy_groups)} groups are healthy: {answers[0]}")
    stream, start_time, delays_s = Stream(member, 0.05), time.monotonic(), {}
    stream.start_call("subscribe", cursors=dict.fromkeys(GROUPS, 0))
    while healthy_groups - delays_s.keys() and time.monotonic() < start_time + 60:
        gaps = [item for item in stream.receive_items() if item["type"] == "gap"]
        delays_s |= {gap["group"]: round(time.monotonic() - start_time, 1) for gap in gaps}
    return sorted({delays_s.get(group, 60) for group in healthy_groups})


def test_silent_primaries_delay_no_gap(start_cluster):
    """The member's round trip is 100 ms. It also passes cursors of unavailable shards."""
    arguments = ["--shards=14", "--replicas=3"]
    cluster = start_cluster(init_arguments=arguments, network=Router(), is_in_memory=True)
    cluster.add_node()
    cluster.start_nodes([cluster.create_node() for _ in range(13)])
    cluster.start_nodes([cluster.create_node(is_storage=False) for _ in range(28)])
    cluster.wait_until_settled()
    member, sender = cluster.member_nodes[:2]
    for group in GROUPS:
        sender.create_group(group, [member])
    sender.save_messages(GROUPS, 2)
    subscription = Subscription(member)
    is_acknowledged = poll_until(lambda: all(sender.get_cursors(group)[member.peer_id] == 2 for group in GROUPS), 20)
    require(is_acknowledged, "the acks are not replicated")
    subscription.close()

    async def measure_distant_member():
        with delay_nodes({member: 0.05}):
            return await asyncio.to_thread(measure_gaps, cluster, member, sender)

    delays_s = asyncio.run(measure_distant_member())
    assert delays_s[-1] < 4 * len(delays_s), f"the gaps of the healthy shards arrived after {delays_s} s"
