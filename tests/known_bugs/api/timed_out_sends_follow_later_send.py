"""A send with an unknown outcome never follows a later send of the same peer.

While the node is paused, 3,000 sends time out in the Python client, whose connection stays open. Another client
of that node then sends a message. With --control, the first client sends it.
"""

import asyncio
import os
import signal
import sys
from pathlib import Path

from support import IS_CONTROL, Cluster, print_line, run_script

SEND_COUNT, ROUND_COUNT = 3000, 5


async def run_round(listcast, node, group):
    """Return whether an unknown send has followed the later one."""
    producer, successor = [await listcast.connect(data_directory=node.directory) for _ in range(2)]
    await producer.create_group(group)
    await successor.describe_group(group)
    node.process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(0.05)
    futures = [producer.send(group, "old", timeout=0.5) for _ in range(SEND_COUNT)]
    outcomes = await asyncio.gather(*futures, return_exceptions=True)
    assert all(isinstance(outcome, listcast.OperationError) for outcome in outcomes), "a send has not timed out"
    assert any(isinstance(outcome, listcast.UnknownOutcomeError) for outcome in outcomes), "no send is unknown"
    later_send = (producer if IS_CONTROL else successor).send(group, "new")
    await asyncio.sleep(0.1)
    node.process.send_signal(signal.SIGCONT)
    sequence = await later_send
    await asyncio.sleep(1)
    last_sequence = (await successor.describe_group(group)).last_sequence
    print_line(f"{group}: the later send has sequence {sequence} of {last_sequence}")
    await producer.close()
    await successor.close()
    return sequence != last_sequence


def main():
    sys.path.insert(0, str(Path(os.environ["LISTCAST_SOURCE"]) / "sdk/python/src"))
    import listcast

    with Cluster(storage_count=3, member_count=1) as cluster:
        count = sum(
            asyncio.run(run_round(listcast, cluster.member_nodes[0], f"room-{index}")) for index in range(ROUND_COUNT)
        )
        return (
            count > 0,
            "the later send is the group's last",
            f"unknown sends follow it in {count} of {ROUND_COUNT} rounds",
        )


run_script(main)
