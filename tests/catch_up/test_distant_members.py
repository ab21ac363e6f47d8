"""A long round trip does not keep a member from catching up."""

import asyncio

import pytest

from harness import print_line
from harness.links import delay_nodes, limit_routed_downlink
from harness.polling import poll_until_async


async def use_quiet_group(sender, member, delay_s):
    """After `delay_s`, alternates between the delivery of one small message and a flush of the member's acks."""
    await asyncio.sleep(delay_s)
    while True:
        await sender.send_message("quiet")
        await poll_until_async(lambda: member.count_missing_messages(["quiet"]) == 0, 20, 0.02)
        await member.call_operation("flush_acks")
        await asyncio.sleep(0.3)


@pytest.mark.known_issue(852, is_intermittent=True)
async def test_member_catches_up_on_distant_link_that_is_nearly_full(routed_traffic):
    """It is paused for 8 s. Its link has 12 Mbit/s, of which the payloads take 82%, and a round trip of 140 ms."""
    await routed_traffic.start_storage(3)
    sender, member = await routed_traffic.start_members(2)
    for group in ["room", "quiet"]:
        await sender.create_group(group, [member])
    send_rate, loop = 300, asyncio.get_running_loop()
    with delay_nodes({member.node: 0.07}):
        limit_routed_downlink(member.node, 12_000)
        for _ in range(30):
            await sender.send_message("room")
            await asyncio.sleep(0.1)
        loop.call_later(3, member.set_paused, True)
        loop.call_later(11, member.set_paused, False)
        tasks = [asyncio.create_task(use_quiet_group(sender, member, 14)), sender.start_load(["room"], send_rate)]
        lags_s = []
        for _ in range(13):
            await asyncio.sleep(4)
            lags_s.append(round(member.count_missing_messages(["room"]) / send_rate, 1))
        print_line("lags in s:", *lags_s)
        for task in tasks:
            task.cancel()
    assert lags_s[-1] <= 3, lags_s


async def test_backlog_arrives_after_route_has_become_longer(routed_traffic):
    """A sender with a round trip of 1 s sends 100 bytes per second to each of 30 rooms.

    After the nodes have connected, the member's one-way delay rises by 40 ms, without jitter, loss or a rate limit.
    Its listener is absent while 5,000 messages are saved to another group.
    """
    rooms, archive_count = [f"room-{index}" for index in range(30)], 5000
    admin, *_ = await routed_traffic.start_storage(3)
    sender, member = await routed_traffic.start_members(2)
    await admin.create_group("archive", [member])
    for group in rooms:
        await sender.create_group(group, [member, admin])
    with delay_nodes({sender.node: 0.5, member.node: 0.04}):
        loads = []
        for group in rooms:
            loads.append(sender.start_load([group], 1, 100))
            await asyncio.sleep(1 / len(rooms))
        await asyncio.sleep(5)
        absence = asyncio.create_task(member.interrupt_subscription(4))
        await asyncio.sleep(0.5)
        await asyncio.gather(absence, *(admin.save_messages("archive", archive_count // 50) for _ in range(50)))
        await poll_until_async(lambda: len(member.messages["archive"]) == archive_count, 40)
        print_line("messages that the rooms lack:", member.count_missing_messages(rooms))
        for load in loads:
            load.cancel()
    assert len(member.messages["archive"]) == archive_count
