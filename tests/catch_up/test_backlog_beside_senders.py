"""A slow service delays no other service of its node."""

import contextlib
import sys
import time

from harness import Stream, encode_payload, require

PAYLOAD_BYTES = 4000
CHAT_SEND_COUNT = 500
# With the bulk service on another node, the sends take about 0.1 s.
MAX_SEND_DURATION_S = 2
BULK_SERVICE = """
import asyncio, sys, time, listcast

async def main():
    client = await listcast.connect(data_directory=sys.argv[1])
    async for event in await client.subscribe(prefix="bulk-"):
        end_time = time.perf_counter() + 0.0003
        while time.perf_counter() < end_time:
            pass
        client.ack_message(event)

asyncio.run(main())
"""


def test_sends_of_another_prefix_keep_their_rate(start_cluster):
    cluster = start_cluster(3, 1)
    (node,) = cluster.member_nodes
    cluster.nodes[0].create_group("bulk-1", cluster.member_nodes)
    cluster.nodes[0].save_messages(["bulk-1"], 30_000, PAYLOAD_BYTES)
    node.create_group("chat-1", cluster.nodes)
    cluster.start_process([sys.executable, "-c", BULK_SERVICE, node.data_directory])
    time.sleep(1.5)
    send = {"op": "send", "group": "chat-1", "payload": encode_payload(b"." * PAYLOAD_BYTES)}
    with contextlib.closing(Stream(node)) as sender:
        start_time = time.monotonic()
        counts = sender.run_pipeline([send] * CHAT_SEND_COUNT, window=32)
        duration_s = time.monotonic() - start_time
    require(counts == {"ok": CHAT_SEND_COUNT}, f"sends have failed: {counts}")
    assert duration_s < MAX_SEND_DURATION_S, f"{CHAT_SEND_COUNT} sends of the chat service took {duration_s:.1f} s"
