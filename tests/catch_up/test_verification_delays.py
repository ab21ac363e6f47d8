"""A cursor below the last ack gets its `acknowledged` gap without a long delay on a healthy, idle cluster."""

import asyncio
import time

from harness import Stream, poll_until, require
from harness.links import delay_nodes
from harness.networks import Router
from harness.stream import Subscription

GROUPS = [f"group-{index}" for index in range(64)]


def measure_gaps(member):
    """Restarts `member`, subscribes with the cursor 0, and returns the delay of each group's gap."""
    member.kill_process()
    member.start()
    stream, start_time, delays_s = Stream(member, 0.05), time.monotonic(), {}
    stream.start_call("subscribe", cursors=dict.fromkeys(GROUPS, 0))
    while len(delays_s) < len(GROUPS):
        require(time.monotonic() < start_time + 60, f"only {len(delays_s)} gaps have arrived")
        gaps = [item for item in stream.receive_items() if item["type"] == "gap"]
        delays_s |= {gap["group"]: round(time.monotonic() - start_time, 1) for gap in gaps}
    return sorted(set(delays_s.values()))


async def measure_distant_member(member):
    with delay_nodes({member: 0.05}):
        return await asyncio.to_thread(measure_gaps, member)


def test_paced_verification_delays_no_gap(start_cluster):
    """The member's round trip is 100 ms. The cluster has more peers than shards."""
    arguments = ["--shards=8"]
    cluster = start_cluster(init_arguments=arguments, network=Router(), is_in_memory=True)
    cluster.add_node()
    cluster.start_nodes([cluster.create_node() for _ in range(7)])
    cluster.start_nodes([cluster.create_node(is_storage=False) for _ in range(16)])
    cluster.wait_until_settled()
    member, sender = cluster.member_nodes[:2]
    for group in GROUPS:
        sender.create_group(group, [member])
    sender.save_messages(GROUPS, 2)
    subscription = Subscription(member)
    is_acknowledged = poll_until(lambda: all(sender.get_cursors(group)[member.peer_id] == 2 for group in GROUPS), 20)
    require(is_acknowledged, "the acks are not replicated")
    subscription.close()
    delays_s = asyncio.run(measure_distant_member(member))
    assert delays_s[-1] < 4, f"the gaps arrived after {delays_s} s"
