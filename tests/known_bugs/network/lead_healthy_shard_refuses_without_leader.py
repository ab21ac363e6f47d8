"""Without a controller leader, idle members declare themselves cut off, and refuse sends to a healthy shard.

Default settings, STORAGE_COUNT storage nodes and 30 members. A bare majority of the controllers is killed. Each
member then sends to a group whose shard still saves, once in 20 s. `--control` kills one fewer.
"""

import asyncio
import collections
import itertools

from support import IS_CONTROL, get_parameter, print_line, run_script, wait_until

STORAGE_COUNT, GROUP_COUNT, SEND_INTERVAL_S = get_parameter("STORAGE_COUNT", 10), 48, 20


async def main(cluster):
    storage_nodes = await cluster.start_storage(STORAGE_COUNT)
    members = await cluster.start_members(30)

    async def is_settled():
        status = await cluster.get_status()
        return status["moving_shard_count"] == 0 and len(status["controllers"]) >= 5

    await asyncio.sleep(8)
    await wait_until(is_settled, 60, 0.5)
    groups = [f"room-{index}" for index in range(GROUP_COUNT)]
    for group in groups:
        await members[0].require_operation("create", group=group, members=[node.peer_id for node in members])
    status = await cluster.get_status()
    controller_ids = {controller["peer_id"] for controller in status["controllers"]}
    controllers = [node for node in storage_nodes if node.peer_id in controller_ids]
    victims = controllers[: len(controllers) // 2 + (not IS_CONTROL)]
    for node in victims:
        node.process.kill()
    print_line(f"killed {victims} of {len(controllers)} controllers")
    answers = await asyncio.gather(*(members[0].send_message(group, timeout_ms=4000) for group in groups))
    healthy_groups = [group for group, answer in zip(groups, answers, strict=True) if answer["type"] == "result"]
    print_line(f"{len(healthy_groups)} of {GROUP_COUNT} groups still save")
    if not healthy_groups:
        raise RuntimeError("no shard is healthy; the placement is random, so run it again")
    outcomes = collections.Counter()

    async def send_periodically(node, delay_s):
        await asyncio.sleep(delay_s)
        for _ in range(3):
            await asyncio.sleep(SEND_INTERVAL_S)
            answer = await node.send_message(healthy_groups[0], timeout_ms=4000)
            outcomes[answer.get("message", "saved")] += 1

    async def report_readiness():
        for _ in itertools.count():
            await asyncio.sleep(5)
            print_line(f"{sum([await node.is_ready() for node in members])} of {len(members)} members are ready")

    task = asyncio.ensure_future(report_readiness())
    await asyncio.gather(*(send_periodically(node, index / 3) for index, node in enumerate(members)))
    task.cancel()
    print("expected: every send to the healthy shard is saved")
    print(f"actual:   {dict(outcomes)}")
    return set(outcomes) != {"saved"}


run_script(main)
