"""Measures the catch-up of distant members after a pause, and the latency of their other traffic."""

import asyncio
import collections

from routed import run_shell
from support import get_parameter, get_time, print_line, run_script, wait_until
from wan import delay_links

SEND_RATE, LINK_KBIT, DURATION_S = (
    get_parameter("SEND_RATE", 200),
    get_parameter("LINK_KBIT", 0),
    get_parameter("DURATION_S", 52),
)


async def main(cluster):
    await cluster.start_storage(3)
    sender, *members = await cluster.start_members(1 + get_parameter("MEMBER_COUNT", 1))
    groups = {f"room-{index}": members for index in range(get_parameter("GROUP_COUNT", 1))}
    names, lags, member = list(groups), collections.defaultdict(list), members[0]
    for group in [*groups, "quiet"]:
        await sender.require_operation("create", group=group, members=[node.peer_id for node in members])
    delay_links(cluster, members[get_parameter("NEAR_COUNT", 0) :])
    for node in members[: get_parameter("LIMITED_COUNT", 1)] if LINK_KBIT else ():
        run_shell(
            f"tc qdisc add dev {node.device} root tbf rate {LINK_KBIT}kbit burst 32k latency {get_parameter('QUEUE_MS', 50)}ms"
        )
    for _ in range(30):
        await sender.send_message(names[0])
        await asyncio.sleep(0.1)
    pause_s, loop = get_parameter("PAUSE_S", 8), asyncio.get_running_loop()
    for node in members if pause_s else ():
        loop.call_later(3, node.set_paused, True)
        loop.call_later(3 + pause_s, node.set_paused, False)
    delivery_times, flush_times = [], []

    async def probe_latency():
        await asyncio.sleep(6 + pause_s)
        while True:
            start = get_time()
            answer = await sender.send_message("quiet")
            await wait_until(lambda: member.cursors.get("quiet", 0) >= answer.get("sequence", 0), 20, 0.02)
            delivery_times.append(round(get_time() - start, 1))
            start = get_time()
            await member.call_operation("flush_acks")
            flush_times.append(round(get_time() - start, 1))
            await asyncio.sleep(0.3)

    probe = asyncio.ensure_future(probe_latency())
    start_time, tasks = get_time(), []
    for elapsed_s in range(4, DURATION_S + 1, 4):
        while get_time() - start_time < elapsed_s:
            await asyncio.sleep(get_parameter("BATCH_INTERVAL_S", 0.01))
            while len(tasks) < (get_time() - start_time) * SEND_RATE:
                tasks.append(
                    asyncio.ensure_future(
                        sender.send_message(names[len(tasks) % len(names)], get_parameter("PAYLOAD_BYTES", 4096))
                    )
                )
        missing = cluster.count_missing(groups)
        for node in members[:3]:
            lags[node].append(
                round(sum(count for (other, _), count in missing.items() if other is node) / SEND_RATE, 1)
            )
    probe.cancel()
    print_line(dict(lags), cluster.summarize_sends())
    print_line("quiet", len(delivery_times), sorted(delivery_times)[-3:], "flush", sorted(flush_times)[-3:])
    await asyncio.gather(*tasks)
    drain_s = await wait_until(lambda: not cluster.count_missing(groups), 25)
    print_line("drain", drain_s, cluster.check_deliveries(groups)[:3])
    return any(values[-1] > 3 for values in lags.values())


run_script(main)
