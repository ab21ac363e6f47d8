"""A member whose link carries 1.5 times the traffic of its 16 groups never catches up after its listener was away for 12 s.

Default settings. The groups save 8 Mbit/s, and the member's downlink has 12 Mbit/s. `--control` leaves out the absence.
Needs `tc` and `nft`. SEND_RATE, LINK_KBIT and ABSENCE_S vary it.
"""

import asyncio

from support import IS_CONTROL, get_link_bytes, get_parameter, limit_bandwidth, print_line, run_script, send_steadily

SEND_RATE, LINK_KBIT = get_parameter("SEND_RATE", 250), get_parameter("LINK_KBIT", 12_000)
ABSENCE_S = get_parameter("ABSENCE_S", 12)
GROUPS = [f"room-{index}" for index in range(16)]
INTERVAL_S, INTERVAL_COUNT, MAX_LAG_S = 10, 4, 2


async def main(cluster):
    await cluster.start_storage(5)
    sender, member = await cluster.start_members(2)
    for group in GROUPS:
        await sender.require_operation("create", group=group, members=[member.peer_id])
    limit_bandwidth([member], LINK_KBIT)
    load_task = asyncio.gather(*(send_steadily(sender, group, SEND_RATE / len(GROUPS)) for group in GROUPS))

    def get_lag():
        message_count = sum(max(cluster.saved[group]) - member.cursors.get(group, 0) for group in GROUPS)
        return round(message_count / SEND_RATE, 1)

    await asyncio.sleep(5)
    if get_lag() > MAX_LAG_S:
        raise RuntimeError("the member is behind before its listener stops")
    if not IS_CONTROL:
        await member.restart_listener(ABSENCE_S)
    for _ in range(INTERVAL_COUNT):
        start_bytes = get_link_bytes()
        await asyncio.sleep(INTERVAL_S)
        link_share = (get_link_bytes() - start_bytes) * 8 / 1000 / INTERVAL_S / LINK_KBIT
        print_line(f"lag {get_lag()} s, link use {link_share:.0%}")
        if get_lag() <= MAX_LAG_S:
            break
    load_task.cancel()
    print(f"expected: a lag of at most {MAX_LAG_S} s within {INTERVAL_S * INTERVAL_COUNT} s")
    print(f"actual:   {get_lag()} s")
    return get_lag() > MAX_LAG_S


run_script(main)
