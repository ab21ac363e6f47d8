"""After a restore, a worker that subscribes first and acknowledges nothing makes another worker drop saved sends.

The first worker has read a lost history of 40 groups. The second one is given the sends from before `cluster recover`,
processes none, and unsubscribes. The first one then reconnects. `--control` leaves the second worker out.
`--unshared` uses unshared subscriptions.
"""

import asyncio
import collections
import sys
import time

import listcast
from support import (
    IS_CONTROL,
    Cluster,
    Stream,
    back_up_nodes,
    force_recovery,
    get_messages,
    print_line,
    require,
    restore_nodes,
    run_script,
    wait_until,
)

GROUPS = [f"room-{index}" for index in range(40)]
IS_SHARED = "--unshared" not in sys.argv


def run_second_worker(member, message_count):
    stream, events, deadline = Stream(member, 0.3), [], time.monotonic() + 6
    stream.send_requests({"op": "subscribe", "id": 1, "shared": IS_SHARED})
    while time.monotonic() < deadline and len(get_messages(events)) < message_count:
        events += stream.receive_items()
    print_line("the second worker was given", collections.Counter(event["type"] for event in events))
    stream.send_requests({"op": "unsubscribe", "id": 2})
    stream.receive_items()
    stream.close()


def run_restore(cluster, sender, member):
    member.stop_process()
    restore_nodes(cluster, cluster.storage_nodes)
    sender.wait_until_ready()
    saved = sender.send_messages(GROUPS, 3, label="saved")
    force_recovery(sender)
    member.start_process()
    member.wait_until_ready()
    if not IS_CONTROL:
        run_second_worker(member, len(saved))
    return saved


async def consume_events(cluster, sender, member):
    payloads, gaps = set(), []
    async with await listcast.connect(data_directory=member.directory) as client:

        async def read_events():
            async for event in await client.subscribe(shared=IS_SHARED):
                if isinstance(event, listcast.Message):
                    payloads.add(bytes(event.payload))
                elif isinstance(event, listcast.Gap):
                    gaps.append(event)
                client.ack_message(event)

        async def receive_messages(label, count):
            sent = await asyncio.to_thread(sender.send_messages, GROUPS, count, label=label)
            is_received = await asyncio.to_thread(wait_until, lambda: payloads >= set(sent.values()), 30)
            require(is_received, f"the messages {label!r} are not delivered: {task}")

        task = asyncio.create_task(read_events())
        await receive_messages("undone", 5)
        await asyncio.sleep(3)
        # This blocks the event loop, so the first worker reconnects after the second one.
        saved = run_restore(cluster, sender, member)
        await receive_messages("last", 1)
        task.cancel()
    skipped = [
        (group, sequence)
        for (group, sequence), payload in saved.items()
        if payload not in payloads
        and not any(gap.group == group and gap.first_sequence <= sequence <= gap.last_sequence for gap in gaps)
    ]
    return "each saved send is delivered or within a gap", f"{len(skipped)} of {len(saved)} are not", bool(skipped)


def main():
    with Cluster(3, 1) as cluster:
        sender, (member,) = cluster.storage_nodes[0], cluster.member_nodes
        for group in GROUPS:
            sender.create_group(group, [member])
        back_up_nodes(cluster, cluster.storage_nodes)
        return asyncio.run(consume_events(cluster, sender, member))


run_script(main)
