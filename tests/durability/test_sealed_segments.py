"""A shard's backlog is sealed into segments, which other hosts hold, repair, serve and delete."""

import collections
import time

from harness import poll_until, require

GROUPS = [f"room-{index}" for index in range(8)]
COPY_COUNT = 3
INIT_ARGUMENTS = ["--shards=1", "--seal-size=4MiB", f"--segment-copies={COPY_COUNT}"]


def list_copies(node):
    return sorted((node.data_directory / "sealed").glob("*.evictable"))


def count_copies(nodes):
    """Returns the number of `nodes` that have a file of each segment. A name ends with the ID of its placement."""
    segments = ({path.name.rsplit(".", 2)[0] for path in list_copies(node)} for node in nodes)
    return collections.Counter(segment for node_segments in segments for segment in node_segments)


def sum_metric(cluster, name):
    return sum(node.get_metric(name) for node in cluster.storage_nodes if node.is_running())


def assert_copies(cluster, segments):
    """Asserts that the running nodes get enough copies of exactly `segments`, and that the shard counts them."""

    def is_repaired():
        counts = count_copies(node for node in cluster.storage_nodes if node.is_running())
        has_files = counts.keys() == segments and min(counts.values()) >= COPY_COUNT
        return has_files and sum_metric(cluster, "shard_under_replicated_segments") == 0

    assert poll_until(is_repaired, 60), count_copies(cluster.storage_nodes)


def seal_backlog(cluster):
    """Saves 16 MiB for a member without a subscriber. Returns the messages, once sealing has ended."""
    sender, member = cluster.member_nodes
    for group in GROUPS:
        sender.create_group(group, [sender, member])
    saved = sender.save_messages(GROUPS, 500, 4096)
    # The messages after the start of the last run stay unsealed.
    assert poll_until(lambda: sum_metric(cluster, "shard_sealed_bytes_total") >= 12 << 20, 90)
    sealed_bytes = 0
    while sealed_bytes != (sealed_bytes := sum_metric(cluster, "shard_sealed_bytes_total")):
        time.sleep(4)
    return saved


def find_holders(cluster):
    """Returns the running nodes that have a copy and no replica."""
    nodes = (node for node in cluster.storage_nodes if node.is_running() and list_copies(node))
    return [node for node in nodes if node.get_metric("shard_groups") == 0]


def test_segments_are_repaired_after_kills_and_disk_faults_and_then_collected(start_cluster):
    cluster = start_cluster(8, 2, init_arguments=[*INIT_ARGUMENTS, "--replicas=3", "--write-quorum=2"])
    saved = seal_backlog(cluster)
    segments = count_copies(cluster.storage_nodes).keys()
    assert len(segments) == sum_metric(cluster, "shard_segments") >= 40
    assert_copies(cluster, segments)

    absent_node, erased_node, damaged_node, *_ = find_holders(cluster)
    primary = next(node for node in cluster.storage_nodes if node.get_field("primary_shards"))
    cluster.kill_nodes([absent_node, primary])
    assert_copies(cluster, segments)

    cluster.kill_nodes([erased_node, damaged_node])
    for path in list_copies(erased_node):
        path.unlink()
    for path in list_copies(damaged_node):
        path.write_bytes(path.read_bytes()[:1000])
    cluster.start_nodes([erased_node, damaged_node, primary, absent_node])
    assert poll_until(lambda: all(path.stat().st_size > 1000 for path in list_copies(damaged_node)), 60)
    assert_copies(cluster, segments)

    cluster.kill_nodes(cluster.storage_nodes)
    cluster.start_nodes(cluster.storage_nodes)
    cluster.wait_until_settled()
    assert_copies(cluster, segments)
    sender, member = cluster.member_nodes
    member.assert_delivery(saved, 60)

    # This holder misses the releases, and reports its orphans when it returns.
    absent_node = find_holders(cluster)[0]
    cluster.kill_nodes([absent_node])
    for group in GROUPS:
        sender.run_command("group", "purge", group)
    assert poll_until(lambda: sum_metric(cluster, "shard_segments") == 0, 60)
    absent_node.start()
    assert poll_until(lambda: not count_copies(cluster.storage_nodes), 60), count_copies(cluster.storage_nodes)


def test_member_gets_sealed_messages_whose_only_rows_are_damaged(start_cluster):
    cluster = start_cluster(4, 2, init_arguments=[*INIT_ARGUMENTS, "--replicas=1"])
    saved = seal_backlog(cluster)
    replica = next(node for node in cluster.storage_nodes if node.get_metric("shard_groups") > 0)
    # The first message of a group is sealed, and a block that has it has no later kind of row.
    markers = [saved[group, 1][:40] for group in GROUPS]
    damaged_count = 0
    for path in (replica.data_directory / "shards").glob("segment-*"):
        contents = path.read_bytes()
        with path.open("r+b") as file:
            for offset in (contents.find(marker) for marker in markers if marker in contents):
                file.seek(offset)
                file.write(bytes(1024))
                damaged_count += 1
    require(damaged_count > 0, f"the files of {replica} have none of the first messages")
    cluster.member_nodes[1].assert_delivery(saved, 60)
    assert replica.get_metric("shard_sealed_read_total") >= damaged_count


def test_node_serves_although_its_segment_directory_cannot_be_opened(start_cluster):
    cluster = start_cluster(1, init_arguments=["--replicas=1"])
    (node,) = cluster.storage_nodes
    node.create_group("room", [node])
    node.stop_process()
    (node.data_directory / "sealed").touch()
    node.start()
    node.assert_delivery(node.save_messages(["room"], 1))
