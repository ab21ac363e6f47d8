"""A peer with many groups delivers new messages while it catches up. Its variables make it a benchmark."""

import asyncio
import contextlib
import os
import time

from harness import print_line, require
from harness.links import delay_nodes
from harness.polling import poll_until_async

GROUP_COUNT = int(os.environ.get("CATCH_UP_GROUPS", 20_000))
MISSED_COUNT = int(os.environ.get("CATCH_UP_MESSAGES", 3))
ROUND_TRIP_S = float(os.environ.get("CATCH_UP_ROUND_TRIP_MS", 60)) / 1000


async def run_for_each(groups, action):
    remaining_groups = iter(groups)

    async def run_actions():
        for group in remaining_groups:
            await action(group)

    await asyncio.gather(*(run_actions() for _ in range(400)))


async def test_groups_with_live_traffic_go_first_after_restart(routed_traffic):
    """The member has a cursor in each group, and has missed messages in all. 50 groups go on sending."""
    idle_groups = [f"idle-{index}" for index in range(GROUP_COUNT)]
    live_groups = [f"live-{index}" for index in range(50)]
    groups, latencies_s = idle_groups + live_groups, []
    await routed_traffic.start_storage(3)
    sender, member = await routed_traffic.start_members(2)
    await run_for_each(groups, lambda group: sender.create_group(group, [member]))
    await run_for_each(groups, lambda group: sender.save_messages(group, 1, 200))
    require(await poll_until_async(lambda: len(member.cursors) == len(groups), 600), "the first messages are missing")
    require((await member.call_operation("flush_acks", timeout_ms=120_000))["type"] == "result", "acks are unsaved")
    member.node.kill_process()
    await run_for_each(idle_groups, lambda group: sender.save_messages(group, MISSED_COUNT, 200))
    await run_for_each(live_groups, lambda group: sender.save_messages(group, 20, 200))

    async def measure_latencies(group):
        while True:
            start_time = time.monotonic()
            await sender.save_messages(group, 1, 200)
            await poll_until_async(lambda: member.count_missing_messages([group]) == 0, 300, 0.02)
            latencies_s.append(time.monotonic() - start_time)
            await asyncio.sleep(0.5)

    def has_caught_up():
        while remaining_groups and member.count_missing_messages(remaining_groups[-1:]) == 0:
            remaining_groups.pop()
        return not remaining_groups and len(latencies_s) >= len(live_groups)

    remaining_groups, delay = list(idle_groups), delay_nodes({member.node: ROUND_TRIP_S / 2})
    with delay if ROUND_TRIP_S else contextlib.nullcontext():
        member.node.start_process()
        await member.wait_until_ready()
        start_time, loads = time.monotonic(), [asyncio.create_task(measure_latencies(group)) for group in live_groups]
        await poll_until_async(has_caught_up, 300, 0.02)
        duration_s = time.monotonic() - start_time
        # A message that is still waiting counts too.
        await poll_until_async(lambda: member.count_missing_messages(live_groups) == 0, 300, 0.02)
        for load in loads:
            load.cancel()
        await asyncio.sleep(1)
    fetch_count = member.node.get_metric("member_fetch_total")
    print_line(
        f"catch-up {duration_s:.1f} s; new messages {min(latencies_s):.2f} to {max(latencies_s):.2f} s;", fetch_count
    )
    assert not remaining_groups and routed_traffic.list_violations({group: [member] for group in groups}) == []
    assert max(latencies_s) < max(2, duration_s / 2)
