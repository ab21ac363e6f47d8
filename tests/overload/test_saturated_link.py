"""Sends beyond what a link can carry are delayed or refused, but do not end as unknown."""

import asyncio
import time

import pytest

from harness import print_line
from harness.links import get_link_bytes, limit_shared_uplink
from harness.traffic import Traffic


async def send_until(sender, group, end_time):
    while time.monotonic() < end_time:
        answer = await asyncio.wait_for(sender.send_message(group, 4096), 30)
        if "outcome" in answer:
            await asyncio.sleep(1)


@pytest.mark.known_issue(818, is_intermittent=True)
async def test_no_send_is_unknown_when_senders_with_400_groups_saturate_shared_link(start_cluster):
    """Each of 20 peers has one send of 4 KiB in flight per group. A round takes 2.9 s on the link of 100 Mbit/s."""
    traffic, groups = Traffic(start_cluster()), [f"group-{index}" for index in range(400)]
    await traffic.start_storage(5, is_subscribing=False)
    senders = await traffic.start_members(20, is_subscribing=False)
    for group in groups:
        await senders[0].create_group(group, [], admins=[sender.node.peer_id for sender in senders])
    await asyncio.sleep(3)
    limit_shared_uplink([sender.node for sender in senders], 100_000)
    end_time = time.monotonic() + 50
    await asyncio.gather(*(send_until(sender, group, end_time) for sender in senders for group in groups))
    print_line(dict(traffic.outcome_counts), f"{get_link_bytes() >> 20} MiB on the link")
    assert traffic.outcome_counts["unknown"] == 0
