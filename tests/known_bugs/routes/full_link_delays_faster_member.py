"""What remains of 846: a member whose link suffices must catch up beside one whose link is full.

Two members of a site have separate downlinks of 5.6 and 8 Mbit/s. Their group has 150 sends of 4 KiB per second (5.5 Mbit/s).
Both get SIGSTOP for 3 s. The bug shows if the faster member's lag exceeds 2 s after 64 s. `--control` omits the slower link's limit.
"""

import asyncio

from support import IS_CONTROL, get_parameter, limit_downlinks, print_line, run_script, send_steadily

SEND_RATE, INTERVAL_S, MAX_LAG_S = 150, 8, 2


async def main(cluster):
    await cluster.start_storage(3)
    (sender,) = await cluster.start_members(1)
    members = slow_member, fast_member = await cluster.start_members(2)
    await sender.require_operation("create", group="room", members=[node.peer_id for node in members])
    slow_rates_kbit = {} if IS_CONTROL else {slow_member: get_parameter("SLOW_KBIT", 5600)}
    limit_downlinks({fast_member: get_parameter("FAST_KBIT", 8000)} | slow_rates_kbit)
    load = asyncio.ensure_future(send_steadily(sender, "room", SEND_RATE))
    await asyncio.sleep(3)
    for node in members:
        node.set_paused(True)
        asyncio.get_running_loop().call_later(3, node.set_paused, False)
    for _ in range(get_parameter("INTERVAL_COUNT", 8)):
        await asyncio.sleep(INTERVAL_S)
        lags = [round((max(cluster.saved["room"]) - node.cursors["room"]) / SEND_RATE, 1) for node in members]
        print_line(f"lags of the slower and the faster member: {lags} s")
    load.cancel()
    print(f"expected: the faster member lags by at most {MAX_LAG_S} s\nactual:   {lags[1]} s")
    return lags[1] > MAX_LAG_S


run_script(main)
