#!/usr/bin/env python3
"""After a restore, one valid cursor ends a member's whole subscription with `invalid_request`.

At the backup, the member is offline and is owed the `left` of a deleted group. The name is created again after the backup.
With --control, the member acknowledges that `left` before the backup.
"""

import asyncio
import shutil
import subprocess

import listcast
from support import run_test, wait_until


async def test_cursor_after_restore(cluster, is_control):
    *storage_nodes, member = await cluster.start_nodes(3, 1, ["--shards", "1"])
    admin, payloads, errors, cursors = storage_nodes[0], [], [], {}

    async def consume_events():
        client = await listcast.connect(member.api_address, token=member.read_token())
        try:
            subscription = await client.subscribe(cursors=dict(cursors), takeover=True)
            while True:
                event = await subscription.receive()
                client.ack_message(event)
                if isinstance(event, listcast.Message):
                    cursors[event.group] = event.sequence
                    payloads.append(event.payload.decode())
        except Exception as error:
            errors.append(repr(error))
        finally:
            await client.close()

    async def deliver_message(group, payload):
        await admin.call("POST", f"/v1/groups/{group}/messages", payload)
        return await wait_until(lambda: payload in payloads, 15)

    consumer = asyncio.create_task(consume_events())
    for group in ("room", "other"):
        await admin.call("PUT", f"/v1/groups/{group}", {"members": [member.peer_id]})
    assert await deliver_message("room", "first")
    if not is_control:
        await asyncio.sleep(2)
        await member.terminate()
        await asyncio.sleep(5)
    await admin.call("DELETE", "/v1/groups/room")
    await asyncio.sleep(4)
    await member.terminate()

    await asyncio.gather(*(node.terminate() for node in storage_nodes))
    for node in storage_nodes:
        subprocess.run(
            ["cp", "-a", "--sparse=always", node.data_directory, node.data_directory.with_suffix(".backup")], check=True
        )
    await asyncio.gather(*(node.restart() for node in cluster.nodes))
    await admin.call("PUT", "/v1/groups/room", {"members": [member.peer_id]})
    assert await deliver_message("room", "undone")
    consumer.cancel()
    await asyncio.wait([consumer])

    await asyncio.gather(*(node.terminate() for node in storage_nodes))
    for node in storage_nodes:
        shutil.rmtree(node.data_directory)
        node.data_directory.with_suffix(".backup").rename(node.data_directory)
        node.start()
    exit_code, output = await admin.run_command("cluster", "recover", "--accept-data-loss")
    assert exit_code == 0, output
    assert await wait_until(cluster.is_healthy, 40)
    consumer = asyncio.create_task(consume_events())
    await asyncio.sleep(3)
    is_delivered = await deliver_message("other", "after the restore")
    consumer.cancel()
    return {"is_delivered": True, "errors": []}, {"is_delivered": is_delivered, "errors": errors}


run_test(test_cursor_after_restore)
