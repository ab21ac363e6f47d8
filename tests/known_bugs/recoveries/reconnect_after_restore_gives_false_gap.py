"""After a documented restore, a reconnect gives a `lost` gap over messages that were first delivered after the recovery.

The Python client reads the backup's 10 messages, whose handlers have not finished when its node restarts. It acknowledges
each gap as documented, and then exits. `--control` leaves out the restart.
"""

import asyncio

import listcast
from support import *


async def consume_events(cluster, member):
    events = []
    async with await listcast.connect(data_directory=member.directory) as client:

        async def read_events():
            async for event in await client.subscribe():
                events.append(event)
                if not isinstance(event, listcast.Message):
                    client.ack_message(event)
                elif event.sequence == 10:
                    await has_free_slot.wait()

        has_free_slot = asyncio.Event()
        task = asyncio.create_task(read_events())
        require(await asyncio.to_thread(wait_until, lambda: len(events) == 11, 20), f"unexpected events: {events}")
        if not IS_CONTROL:
            await asyncio.to_thread(restart_nodes, cluster, [member])
        await asyncio.sleep(4)
        has_free_slot.set()
        await asyncio.sleep(4)
        task.cancel()
    return [(event.first_sequence, event.last_sequence) for event in events if isinstance(event, listcast.Gap)]


def main():
    with Cluster(3, 1) as cluster:
        sender, (member,) = cluster.storage_nodes[0], cluster.member_nodes
        sender.create_group("room", [member])
        member.stop_process()
        saved = sender.send_messages(["room"], 20)
        back_up_nodes(cluster, cluster.storage_nodes)
        restore_nodes(cluster, cluster.storage_nodes)
        force_recovery(sender)
        member.start_process()
        member.wait_until_ready()
        gaps = asyncio.run(consume_events(cluster, member))
        received = get_messages(member.receive_events(lambda events: False, 4))
        missing = sorted(sequence for _, sequence in saved.keys() - received.keys())
        return (
            "no gap below 21, and the next subscription gets all 20 messages, of which none was acknowledged",
            f"gaps {gaps}, missing {missing}",
            bool(missing) or any(first <= 20 for first, _ in gaps),
        )


run_script(main)
