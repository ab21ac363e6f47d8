#!/usr/bin/env python3
"""A subscriber that never acknowledges loses nothing to expiry if its node restarts once per retention period.

With --control, the node does not restart.
"""

import asyncio
import time

from support import run_test

RETENTION_S = 10


async def test_expiry(cluster, is_control):
    admin, _, _, member = await cluster.start_nodes(3, 1, ["--shards", "1"])
    await admin.call("PUT", "/v1/groups/room", {"members": [member.peer_id], "retention_ms": RETENTION_S * 1000})
    stream = await member.open_stream()
    await stream.call("subscribe")
    await admin.call("POST", "/v1/groups/room/messages", "never acknowledged")
    end_time = time.monotonic() + 3 * RETENTION_S
    while time.monotonic() < end_time:
        await asyncio.sleep(0.8 * RETENTION_S)
        if not is_control:
            member.kill()
            await member.restart()
            stream = await member.open_stream()
            await stream.call("subscribe")
    summary = await admin.call("GET", "/v1/groups/room")
    return {"retained_message_count": 0}, {"retained_message_count": summary["retained_message_count"]}


run_test(test_expiry)
