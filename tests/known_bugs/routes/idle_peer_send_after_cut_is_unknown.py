"""The sends that idle members make 3 s after they were cut off with a minority must be refused.

With `--control`, each member also sends right after the cut, and so is not idle.
"""

import asyncio
import collections

from support import IS_CONTROL, match_partition, run_script, set_drop_rules


async def main(cluster) -> bool:
    storage = await cluster.start_storage(5)
    members = await cluster.start_members(10)
    await storage[0].require_operation("create", group="room", members=[node.peer_id for node in members])
    await asyncio.sleep(5)
    set_drop_rules(*match_partition(storage[:3], storage[3:] + members))
    earlier_sends = [asyncio.ensure_future(node.send_message("room")) for node in members if IS_CONTROL]
    await asyncio.sleep(3)
    answers = await asyncio.gather(*(node.send_message("room") for node in members))
    await asyncio.gather(*earlier_sends)
    outcomes = collections.Counter(answer.get("outcome") for answer in answers)
    print(f"expected: every send refused\nactual:   {dict(outcomes)}")
    return set(outcomes) != {"refused"}


run_script(main)
