"""Members that share a link must catch up after a pause, although one of them stays stopped for 90% of the time.

20 members share 12 Mbit/s, and their group has 150 sends of 4 KiB per second. `--control` stops no member.
"""

import asyncio

from support import IS_CONTROL, limit_bandwidth, run_script, send_steadily

SEND_RATE = 150
MAX_LAG_S = 2


async def main(cluster) -> bool:
    await cluster.start_storage(3)
    (sender,) = await cluster.start_members(1)
    members = await cluster.start_members(20, lambda index: {"site": "remote"})
    await sender.require_operation("create", group="room", members=[node.peer_id for node in members])
    limit_bandwidth(members, 12_000)
    load = asyncio.ensure_future(send_steadily(sender, "room", SEND_RATE))
    await asyncio.sleep(3)
    for index, node in enumerate(members):
        node.set_paused(not IS_CONTROL)
        asyncio.get_running_loop().call_later(3 + index * 0.3, node.set_paused, False)
    for _ in range(80):
        for is_paused, duration_s in [(not IS_CONTROL, 0.9), (False, 0.1)]:
            members[0].set_paused(is_paused)
            await asyncio.sleep(duration_s)
    lags = sorted((max(cluster.saved["room"]) - node.cursors["room"]) / SEND_RATE for node in members)
    load.cancel()
    print(f"expected: a median lag of at most {MAX_LAG_S} s\nactual:   {lags[10]:.1f} s")
    return lags[10] > MAX_LAG_S


run_script(main)
