"""Without any fault, members with unlimited links must keep up beside members of their site that have slow links.

Four members have no limit, and five have 500 kbit/s each. Their group has 5.5 Mbit/s. The bug shows, in some runs, as a
lag of over 8 s of an unlimited member. `--control` gives the slow members another site.
"""

import asyncio

from support import IS_CONTROL, limit_downlinks, run_script, send_steadily

SEND_RATE, MAX_LAG_S, MAX_SEND_LATENCY_MS = 150, 8, 2000


async def main(cluster) -> bool:
    await cluster.start_storage(3)
    (sender,) = await cluster.start_members(1)
    fast_members = await cluster.start_members(4, lambda index: {"site": "remote"})
    slow_members = await cluster.start_members(5, lambda index: {"site": "slow" if IS_CONTROL else "remote"})
    peer_ids = [node.peer_id for node in fast_members + slow_members]
    await sender.require_operation("create", group="room", members=peer_ids)
    limit_downlinks(dict.fromkeys(slow_members, 500))
    load = asyncio.ensure_future(send_steadily(sender, "room", SEND_RATE))
    await asyncio.sleep(3)
    max_lag_s = 0.0
    for _ in range(60):
        await asyncio.sleep(1)
        min_cursor = min(node.cursors.get("room", 0) for node in fast_members)
        max_lag_s = max(max_lag_s, (max(cluster.saved["room"]) - min_cursor) / SEND_RATE)
    load.cancel()
    if (latency_ms := cluster.summarize_sends()["max_ms"]) > MAX_SEND_LATENCY_MS:
        raise RuntimeError(f"a send took {latency_ms} ms, so the machine is overloaded")
    print(f"expected: a lag of at most {MAX_LAG_S} s\nactual:   {max_lag_s:.1f} s")
    return max_lag_s > MAX_LAG_S


run_script(main)
