"""The sealed messages of a holder whose disk is read-only, hangs or fails stay readable, and move to other hosts."""

import collections

from harness import build_shim, get_messages, poll_until, require, run_shell, set_disk_fault, wait_until

INIT_ARGUMENTS = ["--shards=1", "--seal-size=1MiB", "--replicas=2", "--write-quorum=2"]


def list_holders(cluster):
    """Returns the nodes that have a file of each segment."""
    holders = collections.defaultdict(set)
    for node in cluster.storage_nodes:
        for path in (node.data_directory / "sealed").glob("*.required"):
            holders[path.name.rsplit(".", 2)[0]].add(node)
    return list(holders.values())


def seal_messages(cluster):
    """Returns the saved messages, and the two holders of one segment, which have no replica."""
    sender, member = cluster.member_nodes
    sender.create_group("room", [member])
    saved = sender.save_messages(["room"], 400, 4000)

    def is_sealed():
        nodes = cluster.storage_nodes
        return list_holders(cluster) and not any(node.get_metric("shard_sealing_shards") for node in nodes)

    wait_until(is_sealed, "the end of the sealing run", 60)
    spare_nodes = {node for node in cluster.storage_nodes if not node.get_metric("shard_groups")}
    return saved, next(nodes for nodes in list_holders(cluster) if nodes <= spare_nodes)


def test_drain_moves_the_last_copies_off_a_read_only_volume(start_cluster):
    cluster = start_cluster(7, 2, init_arguments=INIT_ARGUMENTS)
    saved, (drained_node, lost_node) = seal_messages(cluster)
    cluster.kill_nodes([drained_node, lost_node])
    directory = drained_node.data_directory / "sealed"
    run_shell(f"mount --bind -o ro {directory} {directory}")
    try:
        drained_node.start()
        drained_node.run_command("peer", "drain")
        require(poll_until(lambda: not drained_node.is_running(), 30), f"{drained_node} has not exited")
    finally:
        run_shell(f"umount --lazy {directory}")
    assert get_messages(cluster.member_nodes[1].receive_through(saved, 20)) == saved


def test_copies_move_off_disks_whose_reads_hang_or_fail(start_cluster):
    cluster = start_cluster(7, 2, init_arguments=[*INIT_ARGUMENTS, "--segment-copies=3"], environment=build_shim())
    saved, (hung_node, failing_node, _) = seal_messages(cluster)
    set_disk_fault(hung_node, "hung-read")
    set_disk_fault(failing_node, "read")
    try:
        assert poll_until(
            lambda: all(len(nodes - {hung_node, failing_node}) >= 3 for nodes in list_holders(cluster)), 90
        )
        assert get_messages(cluster.member_nodes[1].receive_through(saved, 20)) == saved
    finally:
        set_disk_fault(hung_node, "hung-read", False)
