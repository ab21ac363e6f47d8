"""A node returns with a disk from a history that a restore or a forced recovery has undone. It must change nothing."""

import time

from harness import poll_until, require

GROUPS = [f"group-{index}" for index in range(32)]


def return_node(cluster, node):
    node.start()
    time.sleep(5)
    cluster.wait_until_settled()


def test_returning_disk_drops_no_restored_backlog(start_cluster):
    """A backlog is backed up, a fourth node joins, and the groups are purged by mistake. The backup is restored."""
    cluster = start_cluster(3, 2)
    restored_nodes, (admin, member) = cluster.storage_nodes, cluster.member_nodes
    for group in GROUPS:
        admin.create_group(group, [member])
    saved = admin.save_messages(GROUPS, 200, 1000)
    cluster.back_up_nodes(restored_nodes)
    late_node = cluster.add_node()
    time.sleep(2)
    cluster.wait_until_settled()
    for group in GROUPS:
        admin.call_route("POST", f"/v1/groups/{group}/purge")
    time.sleep(5)

    cluster.restore_nodes(restored_nodes)
    restored_nodes[0].force_recovery()
    cluster.restart_nodes(cluster.member_nodes)
    cluster.wait_until_settled()
    require(admin.read_retained_messages(GROUPS) == saved, "the restore has not brought the backlog back")

    return_node(cluster, late_node)
    member.assert_delivery(saved)


def test_returning_disk_replaces_no_saved_payload(start_cluster):
    """No `--no-storage` peer runs, so the restored nodes become ready by themselves, and save before the recovery."""
    cluster = start_cluster(3)
    admin, member, _ = restored_nodes = cluster.storage_nodes
    for group in GROUPS:
        admin.create_group(group, [member])
    cluster.back_up_nodes(restored_nodes)
    admin.save_messages(GROUPS, 50, label="undone")
    late_node = cluster.add_node()
    time.sleep(2)
    cluster.wait_until_settled()

    cluster.restore_nodes(restored_nodes)
    if not admin.is_ready():
        admin.force_recovery()
    cluster.wait_until_settled()
    saved = admin.save_messages(GROUPS, 50, label="saved")
    admin.force_recovery()
    cluster.restart_nodes([member])
    cluster.wait_until_settled()
    require(admin.read_retained_messages(GROUPS) == saved, "the recovery has not kept the saved messages")

    return_node(cluster, late_node)
    member.assert_delivery(saved)


def test_disk_that_returns_after_64_epochs_replaces_no_saved_payload(start_cluster):
    """Of three nodes, one crashes, and then the others. A recovery with two new nodes is followed by 70 restarts."""
    cluster = start_cluster(3)
    survivor, late_node, lost_node = cluster.storage_nodes
    for group in GROUPS:
        survivor.create_group(group, [survivor])
    survivor.kill_process()
    time.sleep(3)
    for group in GROUPS:
        late_node.call_route("PUT", f"/v1/groups/{group}/admins/{late_node.peer_id}", role="operator")
    late_node.save_messages(GROUPS, 50, label="undone")
    time.sleep(1)
    cluster.kill_nodes([late_node, lost_node])

    survivor.start_process()
    time.sleep(3)
    survivor.create_successor_secret()
    survivor.try_command("cluster", "recover", "--accept-data-loss", timeout_s=8)
    nodes = [survivor, cluster.add_node(), cluster.add_node()]
    survivor.run_command("cluster", "recover", "--accept-data-loss")
    for node in (late_node, lost_node):
        survivor.run_command("peer", "decommission", node.peer_id)
    cluster.wait_until_settled()
    saved = survivor.save_messages(GROUPS, 50, label="saved")
    for _ in range(70):
        cluster.restart_nodes(nodes)
        require(poll_until(cluster.is_settled, 60), "the cluster is not settled after a restart")
    require(survivor.read_retained_messages(GROUPS) == saved, "the cluster lacks saved messages before the return")

    return_node(cluster, late_node)
    survivor.assert_delivery(saved)
