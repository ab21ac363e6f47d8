"""A limit of docs/guarantees.md: an idle peer notices only after about 10 s that it is cut off."""

import asyncio

from harness import partition_nodes


async def test_sends_of_idle_minority_are_unknown_at_first_and_refused_later(traffic):
    storage = await traffic.start_storage(5)
    members = await traffic.start_members(20)
    await storage[0].create_group("room", members)
    await asyncio.sleep(5)
    partition_nodes([each.node for each in storage[:3]], [each.node for each in storage[3:] + members])

    async def send_after(delay_s, senders):
        await asyncio.sleep(delay_s)
        answers = await asyncio.gather(*(sender.send_message("room") for sender in senders))
        return {answer.get("outcome", "saved") for answer in answers}

    early_outcomes, late_outcomes = await asyncio.gather(send_after(3, members[:10]), send_after(15, members[10:]))
    assert "unknown" in early_outcomes and "saved" not in early_outcomes
    assert late_outcomes == {"refused"}
