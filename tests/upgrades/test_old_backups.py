"""The upgrade steps of CHANGELOG.md ask for a new backup, because one of 0.1.0 has another `cluster_id`."""

import asyncio

import listcast
import pytest

from harness import RELEASE_EXECUTABLE


def restore_backup(cluster):
    (member,) = cluster.member_nodes
    cluster.restore_nodes(cluster.storage_nodes)
    cluster.storage_nodes[0].force_recovery()
    member.wait_until_ready()
    # This makes the client reconnect.
    cluster.restart_nodes([member])


async def list_refused_calls(cluster):
    """Restores the backup while a client runs. Returns which of a send and a subscription with cursors are refused."""
    (member,), refused_calls = cluster.member_nodes, []
    client = await listcast.connect(data_directory=member.data_directory)
    cursors, cluster_id = {"room": await client.send("room", b"before")}, client.cluster_id
    await asyncio.to_thread(restore_backup, cluster)
    await asyncio.sleep(2)
    try:
        await client.send("room", b"after")
    except listcast.RefusedError:
        refused_calls.append("send")
    await client.close()
    async with await listcast.connect(data_directory=member.data_directory) as client:
        try:
            await client.subscribe(cursors=cursors, cluster_id=cluster_id)
        except listcast.RefusedError:
            refused_calls.append("subscribe")
    return refused_calls


@pytest.mark.parametrize(("backup", "expected_refusals"), [("old", ["send", "subscribe"]), ("new", [])])
async def test_only_new_backup_keeps_clients_and_cursors_valid(start_cluster, find_release, backup, expected_refusals):
    """The cluster is upgraded from 0.1.0 through 0.2.0."""
    cluster = start_cluster(3, 1, executable=find_release("0.1.0"))
    cluster.member_nodes[0].create_group("room", cluster.member_nodes)
    cluster.stop_nodes(cluster.nodes)
    for node in cluster.storage_nodes:
        node.save_image()
    for executable in (find_release("0.2.0"), RELEASE_EXECUTABLE):
        cluster.upgrade_nodes(executable)
    if backup == "new":
        cluster.back_up_nodes(cluster.storage_nodes)
    assert await list_refused_calls(cluster) == expected_refusals
