"""B5, L11: more sends than a link of 100 Mbit/s can carry are delayed or refused, and its goodput remains.

Each of 20 peers has one send of 4 KiB in flight in each of 400 groups. A round takes 2.9 s on the link, of the default
timeout of 10 s. With --control, each has 400 sends in flight in one group.
"""

import asyncio
import collections
import time

from support import encode_payload, run_test

SENDER_COUNT = 20
GROUP_COUNT = 400
DURATION_S = 50


async def test_small_sends(cluster, is_control):
    senders = (await cluster.start_nodes(5, SENDER_COUNT))[5:]
    streams, results = [await node.open_stream() for node in senders], collections.Counter()
    groups = [f"group-{index}" for index in range(GROUP_COUNT)]
    for group in groups:
        await streams[0].call("create", group=group, admins=[node.peer_id for node in senders])
    await asyncio.sleep(3)
    cluster.limit_bandwidth(senders, 100_000, is_uplink=True)
    payload, end_time = encode_payload("x" * 4096), time.monotonic() + DURATION_S

    async def send_messages(stream, group):
        while time.monotonic() < end_time:
            frame = await stream.request("send", group=group, payload=payload)
            results[frame.get("outcome", "saved")] += 1
            if "outcome" in frame:
                await asyncio.sleep(1)

    pairs = [
        (stream, groups[index] if is_control else group) for index, stream in enumerate(streams) for group in groups
    ]
    await asyncio.gather(*(send_messages(*pair) for pair in pairs))
    print(f"{dict(results)}: {results['saved'] >> 8} MiB saved, {cluster.get_link_bytes() >> 20} MiB on the link")
    return {"unknown_count": 0}, {"unknown_count": results["unknown"]}


run_test(test_small_sends)
