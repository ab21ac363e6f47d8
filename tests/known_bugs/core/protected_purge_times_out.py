"""Purges a group whose deleted predecessors of another admin have 600,000 archived former members.
With --control, the predecessors have the same admin."""

import asyncio
import os
import time

from support import encode_payload, run_test


async def run_scenario(cluster, is_control):
    nodes = await cluster.start_nodes(3, 2, ["--shards", "1"])
    first_admin, second_admin = [await node.open_stream() for node in nodes[3:]]
    for _ in range(6):
        await first_admin.call("create", group="room", members=[os.urandom(16).hex() for _ in range(100_000)])
        await first_admin.call("send", group="room", payload=encode_payload("x"))
        await first_admin.call("delete", group="room")
        await asyncio.sleep(8)
    admin = first_admin if is_control else second_admin
    await admin.call("create", group="room", members=[nodes[0].peer_id])
    outcomes = []
    for _ in range(2):
        for op, fields in [("send", {"payload": encode_payload("x")}), ("purge", {})]:
            start_time = time.monotonic()
            frame = await admin.request(op, group="room", **fields)
            outcomes.append(frame.get("outcome", "acknowledged"))
            print(op, frame, f"after {time.monotonic() - start_time:.1f} s")
    return ["acknowledged"] * 4, outcomes


run_test(run_scenario)
