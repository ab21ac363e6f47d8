"""After an upgrade through 11f5469, a restore of a backup of 0.1.0 changes `cluster_id`, so cursors are refused.

`--control` takes the backup right after the upgrade instead of before it.
"""

import asyncio
import os
import shutil

import listcast
from support import (
    BINARY,
    IS_CONTROL,
    OLD_BINARY,
    Cluster,
    back_up_nodes,
    force_recovery,
    print_line,
    restart_nodes,
    restore_nodes,
    run_script,
)


async def run_scenario(cluster, member):
    errors = []
    client = await listcast.connect(data_directory=member.directory)
    cursors = {"room": await client.send("room", b"before")}
    cluster_id = client.cluster_id
    await asyncio.to_thread(restore_nodes, cluster, cluster.storage_nodes)
    await asyncio.to_thread(force_recovery, cluster.storage_nodes[0])
    await asyncio.to_thread(member.wait_until_ready)
    await asyncio.to_thread(restart_nodes, cluster, [member])  # The client reconnects.
    await asyncio.sleep(2)
    try:
        await client.send("room", b"after")
    except listcast.RefusedError as error:
        errors.append(f"the running client: {error}")
    await client.close()
    async with await listcast.connect(data_directory=member.directory) as client:
        try:
            await client.subscribe(cursors=cursors, cluster_id=cluster_id)
        except listcast.RefusedError as error:
            errors.append(f"a subscription with the stored cursors: {error}")
    for error in errors:
        print_line(error)
    return "the running client and the stored cursors stay valid", f"{len(errors)} of them are refused", bool(errors)


def main():
    with Cluster(3, 1, binary=OLD_BINARY) as cluster:
        (member,) = cluster.member_nodes
        member.create_group("room", [member])
        cluster.stop_nodes(cluster.nodes)
        for node in [] if IS_CONTROL else cluster.storage_nodes:
            shutil.copytree(node.directory, f"{node.directory}.backup")
        for binary in (os.environ["LISTCAST_PREVIOUS_BINARY"], BINARY):
            cluster.stop_nodes([node for node in cluster.nodes if node.is_running()])
            for node in cluster.nodes:
                node.binary = binary
                node.start_process()
            for node in cluster.nodes:
                node.wait_until_ready()
            cluster.wait_until_settled()
        if IS_CONTROL:
            back_up_nodes(cluster, cluster.storage_nodes)
        return asyncio.run(run_scenario(cluster, member))


run_script(main)
