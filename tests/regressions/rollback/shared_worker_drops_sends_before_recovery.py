"""Bug 125: a shared worker gets each send from before a recovery, or a gap. `--control` sends after the recovery."""

import asyncio

import listcast
from support import IS_CONTROL, Cluster, back_up_nodes, force_recovery, require, restore_nodes, run_script, wait_until


def run_restore(cluster, sender, member):
    member.stop_process()
    restore_nodes(cluster, cluster.storage_nodes)
    if IS_CONTROL:
        force_recovery(sender)
    sender.wait_until_ready()
    saved = sender.send_messages(["room"], 3, label="saved")
    if not IS_CONTROL:
        force_recovery(sender)
    member.start_process()
    member.wait_until_ready()
    return saved | sender.send_messages(["room"], 1, label="last")


async def consume_events(cluster, sender, member):
    payloads, gaps = [], []
    async with await listcast.connect(data_directory=member.directory) as client:

        async def read_events():
            async for event in await client.subscribe(shared=True):
                if isinstance(event, listcast.Message):
                    payloads.append(bytes(event.payload))
                elif isinstance(event, listcast.Gap):
                    gaps.append((event.first_sequence, event.last_sequence))
                client.ack_message(event)

        task = asyncio.create_task(read_events())
        await asyncio.to_thread(sender.send_messages, ["room"], 5, label="undone")
        require(await asyncio.to_thread(wait_until, lambda: len(payloads) == 5, 10), f"no deliveries: {task}")
        saved = await asyncio.to_thread(run_restore, cluster, sender, member)
        require(
            await asyncio.to_thread(wait_until, lambda: payloads[-1].startswith(b"last"), 20),
            f"no last message: {task}",
        )
        task.cancel()
    skipped = [
        sequence
        for (_, sequence), payload in saved.items()
        if payload not in payloads and not any(first <= sequence <= last for first, last in gaps)
    ]
    return "each acknowledged send is delivered or within a gap", f"gaps {gaps}, skipped {skipped}", bool(skipped)


def main():
    with Cluster(3, 1) as cluster:
        sender, (member,) = cluster.storage_nodes[0], cluster.member_nodes
        sender.create_group("room", [member])
        back_up_nodes(cluster, cluster.storage_nodes)
        return asyncio.run(consume_events(cluster, sender, member))


run_script(main)
