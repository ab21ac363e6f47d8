"""A replaced disk of the same size gets its replica, while the other disks take sends and are under two thirds full."""

import time

from harness import Stream, generate_peer_id, poll_until


def test_replaced_disk_gets_archived_members(start_cluster):
    cluster = start_cluster(3, 1, init_arguments=["--shards=1", "--replicas=3"], is_in_memory=True, disk_mib=64)
    (member,), nodes = cluster.member_nodes, cluster.storage_nodes
    stream, peers = Stream(member), [generate_peer_id() for _ in range(10_000)]

    def create_group(group):
        return stream.call_operation("create", group=group, members=peers, retention_ms=100)["type"] == "result"

    for group in (f"room-{index}" for index in range(115)):
        assert poll_until(lambda group=group: create_group(group), 20, 0.5), f"{group} is refused"
        stream.call_operation("send", group=group, payload="eA==")
    time.sleep(8)
    assert member.send_message("room-0", "x")[0] == 200
    nodes[1].kill_process()
    nodes[1].erase_disk()
    nodes[1].start()
    time.sleep(3)
    assert poll_until(cluster.is_settled, 25), "the replaced disk gets no replica"
