"""A site with three members of 16 groups must catch up after one listener was away for 12 s.

The load and the link are those of bug 820 (8 Mbit/s of payloads, a downlink of 12 Mbit/s); the group and member counts differ.
`--control` leaves out the absence. GROUP_COUNT, SEND_RATE, LINK_KBIT and INTERVAL_COUNT vary it.
"""

import asyncio

from support import IS_CONTROL, get_link_bytes, get_parameter, get_time, limit_bandwidth, print_line, run_script

SEND_RATE, LINK_KBIT = get_parameter("SEND_RATE", 250), get_parameter("LINK_KBIT", 12_000)
GROUPS = [f"room-{index}" for index in range(get_parameter("GROUP_COUNT", 16))]
ABSENCE_S = get_parameter("ABSENCE_S", 12.0)
INTERVAL_S, INTERVAL_COUNT, MAX_LAG_S = 10, get_parameter("INTERVAL_COUNT", 8), 2


async def main(cluster):
    await cluster.start_storage(5)
    (sender,) = await cluster.start_members(1)
    members = await cluster.start_members(get_parameter("MEMBER_COUNT", 3), lambda index: {"site": "remote"})
    member = members[0]
    for group in GROUPS:
        await sender.require_operation("create", group=group, members=[node.peer_id for node in members])
    limit_bandwidth(members, LINK_KBIT)

    async def send_in_turn():
        start_time, send_count = get_time(), 0
        while True:
            await asyncio.sleep(0.01)
            while send_count < (get_time() - start_time) * SEND_RATE:
                send_count += 1
                asyncio.ensure_future(sender.send_message(GROUPS[send_count % len(GROUPS)], 4096))

    def count_delivered():
        return sum(map(len, member.messages.values()))

    def get_lag():
        return round((sum(map(len, cluster.saved.values())) - count_delivered()) / SEND_RATE, 1)

    async def report_interval():
        start_bytes, start_count, start_metrics = get_link_bytes(), count_delivered(), await member.get_metrics()
        await asyncio.sleep(INTERVAL_S)
        link_bytes, metrics = get_link_bytes() - start_bytes, await member.get_metrics()
        names = [name for name in metrics if name.startswith("member") and metrics[name] != start_metrics.get(name)]
        print_line(
            f"lag {get_lag()} s, link use {link_bytes * 8 / 1000 / INTERVAL_S / LINK_KBIT:.0%},",
            f"{link_bytes // max(count_delivered() - start_count, 1)} bytes per delivery",
            {name: int(metrics[name] - start_metrics.get(name, 0)) for name in names},
            "deliveries per member:",
            [sum(map(len, node.messages.values())) for node in members],
        )

    load_task = asyncio.ensure_future(send_in_turn())
    await report_interval()
    if get_lag() > MAX_LAG_S:
        raise RuntimeError("the member is behind before its listener stops")
    if not IS_CONTROL:
        await member.restart_listener(ABSENCE_S)
    for _ in range(INTERVAL_COUNT):
        await report_interval()
        if get_lag() <= MAX_LAG_S and not IS_CONTROL:
            break
    load_task.cancel()
    print(f"expected: a lag of at most {MAX_LAG_S} s within {INTERVAL_S * INTERVAL_COUNT} s\nactual:   {get_lag()} s")
    return get_lag() > MAX_LAG_S


run_script(main)
