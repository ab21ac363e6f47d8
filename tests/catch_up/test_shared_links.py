"""Members of one site catch up with a busy group, and do not hold each other back."""

import asyncio

import pytest

from harness import print_line, require
from harness.links import get_link_bytes, limit_downlinks, limit_shared_downlink
from harness.packet_filter import heal_network, partition_nodes
from harness.polling import poll_until_async

# With payloads of 4 KiB, this is 5.5 Mbit/s on a link.
SEND_RATE = 150


def get_lag_s(member):
    return round(member.count_missing_messages(["room"]) / SEND_RATE, 1)


@pytest.mark.parametrize(
    ("group_count", "absence_s", "spool_size"), [(16, 12, "1GiB"), (1000, 12, "1GiB"), (1000, 16, "0")]
)
async def test_three_members_catch_up_after_absence_of_one(traffic, group_count, absence_s, spool_size):
    """They share a downlink of 12 Mbit/s, with 8 Mbit/s of payloads. Without a spool, the memory overflows."""

    async def measure_lag_s():
        start_bytes = get_link_bytes()
        await asyncio.sleep(10)
        lag_s = round(members[0].count_missing_messages(groups) / send_rate, 1)
        print_line(f"lag {lag_s} s, link use {(get_link_bytes() - start_bytes) * 8 / 10 / 12e6:.0%}")
        return lag_s

    groups, send_rate = [f"room-{index}" for index in range(group_count)], 250
    await traffic.start_storage(5)
    (sender,) = await traffic.start_members(1)
    members = await traffic.start_members(3, site="remote", arguments=["--spool-size", spool_size])
    for group in groups:
        await sender.create_group(group, members)
    limit_shared_downlink([member.node for member in members], 12_000)
    load = sender.start_load(groups, send_rate)
    require(await measure_lag_s() <= 2, "the member is behind before its listener stops")
    await members[0].interrupt_subscription(absence_s)
    for _ in range(8):
        if (lag_s := await measure_lag_s()) <= 2:
            break
    load.cancel()
    assert lag_s <= 2


async def test_three_members_catch_up_after_burst_whose_multicasts_are_late(traffic):
    """The link of the previous test takes 3 s for the burst, so the reminders overtake its multicasts."""
    groups = [f"room-{index}" for index in range(1000)]
    await traffic.start_storage(5)
    (sender,) = await traffic.start_members(1)
    members = await traffic.start_members(3, site="remote")
    for group in groups:
        await sender.create_group(group, members)
    limit_shared_downlink([member.node for member in members], 12_000)
    load = sender.start_load(groups, 250)
    await asyncio.sleep(5)
    await asyncio.gather(*(sender.send_message(group, 4096) for group in groups))
    await asyncio.sleep(2)
    require(members[0].count_missing_messages(groups) > 250, "the burst has left no lag")
    has_caught_up = await poll_until_async(
        lambda: all(member.count_missing_messages(groups) <= 250 for member in members), 58
    )
    load.cancel()
    assert has_caught_up


async def test_60_members_catch_up_after_partition_of_their_site(traffic):
    """They share a downlink of 40 Mbit/s, which one copy of the group's messages for each would exceed threefold."""
    storage = await traffic.start_storage(5)
    (sender,) = await traffic.start_members(1)
    members = await traffic.start_members(60, site="remote")
    await sender.create_group("room", members)
    nodes = [member.node for member in members]
    limit_shared_downlink(nodes, 40_000)
    load = sender.start_load(["room"], 60)
    await asyncio.sleep(5)
    partition_nodes(nodes, [application.node for application in [*storage, sender]])
    await asyncio.sleep(5)
    heal_network()
    await asyncio.sleep(30)
    missing_counts = [member.count_missing_messages(["room"]) for member in members]
    load.cancel()
    assert max(missing_counts) <= 5 * 60, missing_counts
    await poll_until_async(lambda: not any(member.count_missing_messages(["room"]) for member in members), 20)
    assert traffic.list_violations({"room": members}) == []


async def test_20_members_catch_up_after_pause_although_one_keeps_stalling(traffic):
    """They share a downlink of 12 Mbit/s. One of them stays stopped for 90% of the time."""
    await traffic.start_storage(3)
    (sender,) = await traffic.start_members(1)
    members = await traffic.start_members(20, site="remote")
    await sender.create_group("room", members)
    limit_shared_downlink([member.node for member in members], 12_000)
    load = sender.start_load(["room"], SEND_RATE)
    await asyncio.sleep(3)
    for index, member in enumerate(members):
        member.set_paused(True)
        asyncio.get_running_loop().call_later(3 + index * 0.3, member.set_paused, False)
    for _ in range(80):
        for is_paused, duration_s in [(True, 0.9), (False, 0.1)]:
            members[0].set_paused(is_paused)
            await asyncio.sleep(duration_s)
    lags_s = sorted(map(get_lag_s, members))
    load.cancel()
    assert lags_s[10] <= 2, lags_s


async def test_member_with_spare_bandwidth_catches_up_beside_one_whose_link_is_full(traffic):
    """They have separate downlinks of 5.6 and 8 Mbit/s, and are both paused for 3 s."""
    await traffic.start_storage(3)
    (sender,) = await traffic.start_members(1)
    members = slow_member, fast_member = await traffic.start_members(2)
    await sender.create_group("room", members)
    limit_downlinks({fast_member.node: 8000, slow_member.node: 5600})
    load = sender.start_load(["room"], SEND_RATE)
    await asyncio.sleep(3)
    for member in members:
        member.set_paused(True)
        asyncio.get_running_loop().call_later(3, member.set_paused, False)
    for _ in range(8):
        await asyncio.sleep(8)
        print_line("lags of the slower and the faster member in s:", *map(get_lag_s, members))
    load.cancel()
    assert get_lag_s(fast_member) <= 2


async def test_members_without_limit_keep_up_beside_members_with_slow_links(traffic):
    """There is no fault. Four members have no limit, and five have 500 kbit/s each."""
    await traffic.start_storage(3)
    (sender,) = await traffic.start_members(1)
    fast_members = await traffic.start_members(4, site="remote")
    slow_members = await traffic.start_members(5, site="remote")
    await sender.create_group("room", fast_members + slow_members)
    limit_downlinks({member.node: 500 for member in slow_members})
    load = sender.start_load(["room"], SEND_RATE)
    await asyncio.sleep(3)
    max_lag_s = 0.0
    for _ in range(60):
        await asyncio.sleep(1)
        max_lag_s = max(max_lag_s, *map(get_lag_s, fast_members))
    load.cancel()
    require(traffic.max_latency_s <= 2, f"a send took {traffic.max_latency_s:.1f} s, so the machine is overloaded")
    assert max_lag_s <= 8
