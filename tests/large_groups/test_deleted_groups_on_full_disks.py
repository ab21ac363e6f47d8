"""Deleting the groups whose absent members have filled a disk frees it after seven retention periods."""

import time

from harness import Stream, generate_peer_id, poll_until

MEMBER_COUNT = 10_000


def test_deleted_groups_free_a_full_disk(start_cluster):
    """The retention period is 1 s, so ended memberships are dropped after 7 s."""
    arguments = ["--shards=1", "--replicas=1", "--retention=1s"]
    cluster = start_cluster(
        1, 1, init_arguments=arguments, storage_arguments=["--disk-quota", "16MiB"], is_in_memory=True
    )
    storage_node, member = cluster.nodes
    stream, peers = Stream(member), [generate_peer_id() for _ in range(MEMBER_COUNT)]
    groups, refused_count = [], 0
    while refused_count < 6:
        group = f"room-{len(groups)}"
        if stream.call_operation("create", group=group, members=peers, retention_ms=100)["type"] == "result":
            groups.append(group)
            stream.call_operation("send", group=group, payload="eA==")
            refused_count = 0
        else:
            refused_count += 1
            time.sleep(1)
    time.sleep(2)
    assert storage_node.get_metric("shard_archived_recipients") > 0, "no member is archived"
    for group in groups:
        stream.call_operation("delete", group=group)

    def count_archived_members():
        return storage_node.get_metric("shard_archived_recipients")

    initial_count = count_archived_members()
    is_freed = poll_until(lambda: count_archived_members() < initial_count / 2, 30, 1)
    assert is_freed, f"{count_archived_members()} of {initial_count} archived members remain"
    assert poll_until(lambda: count_archived_members() == 0, 30, 1), "some archived members remain"

    def create_group():
        return stream.call_operation("create", group="later", members=peers)["type"] == "result"

    assert poll_until(create_group, 10, 0.5), "the disk stays full"
