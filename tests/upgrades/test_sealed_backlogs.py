"""The backlog of every earlier release is sealed in the background, and its rows are dropped."""

import pytest

from harness import find_delivery_error, poll_until

GROUPS = [f"room-{index}" for index in range(4)]


def get_totals(cluster):
    return cluster.get_status().get("segments") or {"byte_count": 0}


def assert_sealed(cluster, min_sealed_mib, max_row_mib):
    assert poll_until(lambda: get_totals(cluster)["byte_count"] >= min_sealed_mib << 20, 240), get_totals(cluster)
    assert poll_until(lambda: max(node.get_segment_mib() for node in cluster.storage_nodes) <= max_row_mib, 120), [
        (node.get_segment_mib(), node.get_metric("shard_replicas"), node.get_metric("shard_sealing_shards"))
        for node in cluster.storage_nodes
    ]


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0"])
def test_backlog_above_the_default_seal_size_is_sealed_after_the_upgrade(start_cluster, find_release, version):
    """These releases have no `--seal-size`, so this is also the test of the default."""
    arguments = ["--shards=1", "--replicas=2", "--write-quorum=2", "--max-payload-bytes=65536"]
    cluster = start_cluster(2, 2, init_arguments=arguments, executable=find_release(version))
    sender, member = cluster.member_nodes
    for group in GROUPS:
        sender.create_group(group, [member])
    saved = sender.save_messages(GROUPS, 2100, 65_536)
    cluster.upgrade_nodes()
    assert_sealed(cluster, 525, 64)
    # `assert_delivery` would decode all earlier payloads again after each frame.
    events = member.receive_events(lambda events: sum(item["type"] == "message" for item in events) >= len(saved), 120)
    error = find_delivery_error(events, saved)
    assert error is None, error


def test_segments_of_the_previous_release_replace_their_rows_only_after_the_activation(start_cluster, find_release):
    arguments = ["--shards=1", "--replicas=3", "--write-quorum=2", "--seal-size=4MiB"]
    cluster = start_cluster(5, 2, init_arguments=arguments, executable=find_release("0.4.0"))
    sender, member = cluster.member_nodes
    for group in GROUPS:
        sender.create_group(group, [member])
    saved = sender.save_messages(GROUPS, 1000, 4096)
    assert poll_until(lambda: sum(node.get_metric("shard_segments") for node in cluster.storage_nodes) >= 16, 90)
    cluster.upgrade_nodes()
    saved |= sender.save_messages(GROUPS, 500, 4096, "later")
    assert not poll_until(lambda: max(node.get_segment_mib() for node in cluster.storage_nodes) < 12, 10)
    cluster.upgrade_nodes(find_release("0.4.0"))
    member.assert_delivery(saved, 60)
    cluster.upgrade_nodes()
    sender.run_command("cluster", "upgrade", "--activate")
    assert_sealed(cluster, 19, 7)
    member.assert_delivery(saved, 60)
