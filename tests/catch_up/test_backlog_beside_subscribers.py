"""While a member catches up, its live groups do not wait, also if its node has a second service."""

import contextlib
import subprocess
import sys
import time

from harness import Stream, Subscription, require

GROUP_COUNT = 8000
# Without the second subscriber, a live message waits only for the client's window, which takes about 0.1 s.
MAX_LATENCY_S = 2
SERVICE = """
import asyncio, sys, time, listcast

async def main():
    client = await listcast.connect(data_directory=sys.argv[1])
    latencies = []
    async for event in await client.subscribe(prefix="chat-"):
        if isinstance(event, listcast.Message):
            if event.group == "chat-live":
                latencies.append(time.monotonic() - float(event.payload))
            if len(latencies) == 30:
                return print(max(latencies))
            time.sleep(0.0005)
        client.ack_message(event)

asyncio.run(main())
"""


def test_live_messages_overtake_the_backlog(start_cluster):
    """The subscriber of the other prefix has no group and gets no event."""
    cluster = start_cluster(3, 1)
    (node,), sender = cluster.member_nodes, cluster.nodes[0]
    groups = [f"chat-{index}" for index in range(GROUP_COUNT)]
    with contextlib.closing(Stream(sender)) as stream:
        creations = ({"op": "create", "group": group, "members": [node.peer_id]} for group in [*groups, "chat-live"])
        require(stream.run_pipeline(creations) == {"ok": GROUP_COUNT + 1}, "a creation has failed")
    sender.save_messages(groups, 8, 1000)
    with contextlib.closing(Subscription(node, prefix="billing-")):
        service = cluster.start_process([sys.executable, "-c", SERVICE, node.data_directory], stdout=subprocess.PIPE)
        time.sleep(2)
        while service.poll() is None:
            sender.save_message("chat-live", str(time.monotonic()))
            time.sleep(0.25)
    latency_s = float(service.stdout.read())
    print(f"the highest latency is {latency_s:.2f} s")
    assert latency_s < MAX_LATENCY_S, f"a live message has waited for {latency_s:.1f} s"
