"""Sends resume soon after a backup has failed, although the disks read slowly and many members are archived."""

from harness import build_shim, generate_peer_id, poll_until, set_disk_fault, wait_until

GROUP_COUNT = 5
MEMBER_COUNT = 10_000


def test_backup_is_replaced_on_slow_disks_with_archived_members(start_cluster):
    """Each read of every storage node takes 100 ms."""
    arguments = ["--shards=1", "--replicas=3"]
    cluster = start_cluster(5, 1, init_arguments=arguments, environment=build_shim(), is_in_memory=True)
    (sender,) = cluster.member_nodes
    sender.create_group("room", [])
    absent_peers = [generate_peer_id() for _ in range(MEMBER_COUNT)]
    for index in range(GROUP_COUNT):
        sender.call_route("PUT", f"/v1/groups/absent-{index}", {"members": absent_peers, "retention_ms": 100})
        sender.save_message(f"absent-{index}")
    primary = next(node for node in cluster.storage_nodes if node.get_field("primary_shards"))
    min_count = 0.9 * GROUP_COUNT * MEMBER_COUNT
    wait_until(lambda: primary.get_metric("shard_archived_recipients") >= min_count, "the archiving of the members")
    # The checkpoint of these messages moves the members' pages to a segment.
    sender.create_group("history", [], history_ms=3_600_000)
    sender.save_messages(["history"], 4800, 4000)
    wait_until(lambda: primary.get_segment_mib() > 10, "a checkpoint")
    backups = [node for node in cluster.storage_nodes if node is not primary and node.get_metric("shard_groups")]

    for node in cluster.storage_nodes:
        set_disk_fault(node, "slow-read", True)
    backups[0].kill_process()
    is_saved = poll_until(lambda: sender.send_message("room", "later", "key", 2000)[0] == 200, 30)
    assert is_saved, sender.try_command("status")[1]
