#!/usr/bin/env python3
"""A keyed retry is saved again in the third group of a name, if the second group has used its key for another payload.

With --control, the second group uses another key.
"""

import asyncio
import base64

from support import run_test


async def test_keyed_retry(cluster, is_control):
    admin, member, _ = await cluster.start_nodes(3, 0, ["--shards", "1"])
    stream = await member.open_stream()
    await stream.call("subscribe")
    for key, payload in (("1", "order A"), ("2" if is_control else "1", "order B"), ("1", "order A")):
        await admin.call("PUT", "/v1/groups/room", {"members": [member.peer_id]})
        status, _ = await admin.request("POST", "/v1/groups/room/messages", payload, headers={"Idempotency-Key": key})
        await admin.call("DELETE", "/v1/groups/room")
    await asyncio.sleep(2)
    payloads = [base64.b64decode(event["payload"]).decode() for event in stream.list_events("message")]
    return (409, ["order A", "order B"]), (status, payloads)


run_test(test_keyed_retry)
