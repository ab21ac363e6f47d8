"""Release 0.5.0 has restored more archived members than its full disks can store, and its shard has stopped."""

import time

import pytest

from harness import RELEASE_EXECUTABLE, Stream, encode_payload, generate_peer_id, poll_until, require, resize_disk

DISK_MIB = 40
MEMBER_COUNT = 1000
OLD_GROUPS = [f"old-{index}" for index in range(1100)]
LARGE_GROUPS = [f"large-{index}" for index in range(40)]


def archive_members(cluster, stream):
    members = [generate_peer_id() for _ in range(MEMBER_COUNT)]
    for group in OLD_GROUPS:
        for op, fields in [("create", {"members": members}), ("send", {"payload": "aGk="})]:
            poll_until(
                lambda: stream.call_operation(op, group=group, **fields).get("code") in (None, "group_exists"), 30
            )
    min_count = 0.9 * MEMBER_COUNT * len(OLD_GROUPS)
    nodes = cluster.storage_nodes
    is_archived = poll_until(
        lambda: max(node.get_metric("shard_archived_recipients") for node in nodes) >= min_count, 90
    )
    require(is_archived, f"the shard has archived fewer than {min_count} members")


def fill_disks(stream):
    sends = [{"op": "send", "group": group, "payload": encode_payload(bytes(4000))} for group in LARGE_GROUPS * 5]
    refusal_count = 0
    while refusal_count < 3:
        refusal_count = 0 if "ok" in stream.run_pipeline(sends, window=20) else refusal_count + 1
        time.sleep(1 if refusal_count else 0.1)


def try_send_after_purges(member):
    Stream(member).run_pipeline({"op": "purge", "group": group, "timeout_ms": 3000} for group in LARGE_GROUPS)
    return member.send_message(LARGE_GROUPS[0], "x", timeout_ms=3000)[0] == 200


@pytest.mark.known_issue(1111, is_intermittent=True)
@pytest.mark.timeout(600)
def test_shard_recovers_on_the_same_disks(start_cluster, find_release):
    """If it does not, it must recover once space is added."""
    arguments = ["--shards=1", "--retention=4s"]
    cluster = start_cluster(3, 1, init_arguments=arguments, executable=find_release("0.5.0"), disk_mib=DISK_MIB)
    (member,) = cluster.member_nodes
    for group in LARGE_GROUPS:
        member.create_group(group, [], history_ms=3_600_000)
    stream = Stream(member)
    archive_members(cluster, stream)
    member.run_command("cluster", "settings", "--retention", "24h")
    fill_disks(stream)
    stream.run_pipeline(({"op": "purge", "group": name, "timeout_ms": 30_000} for name in OLD_GROUPS), len(OLD_GROUPS))
    cluster.kill_nodes(cluster.nodes)
    cluster.set_executable(RELEASE_EXECUTABLE)
    for node in cluster.nodes:
        node.start_process()
    has_recovered = poll_until(lambda: member.is_ready() and try_send_after_purges(member), 20, 1)
    for node in cluster.storage_nodes:
        resize_disk(node, DISK_MIB + 256)
    member.wait_until_ready()
    require(poll_until(lambda: try_send_after_purges(member), 90, 1), "the shard has not recovered on larger disks")
    assert has_recovered
