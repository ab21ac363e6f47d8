"""A shard's backlog is sealed into segments, which other hosts hold, repair, serve and delete."""

import collections
import itertools
import shutil
import subprocess
import time

from harness import build_shim, get_messages, poll_until, require, set_disk_fault, wait_until

GROUPS = [f"room-{index}" for index in range(8)]
COPY_COUNT = 3
INIT_ARGUMENTS = ["--shards=1", "--seal-size=4MiB", f"--segment-copies={COPY_COUNT}"]


def list_copies(node):
    return sorted((node.data_directory / "sealed").glob("*.required"))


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


def find_segment_holders(cluster):
    """Returns the nodes with a copy of one segment, which is on no replica."""
    holders = collections.defaultdict(list)
    for node in cluster.storage_nodes:
        for segment in count_copies([node]):
            holders[segment].append(node)
    spare_nodes = find_holders(cluster)
    return next(nodes for nodes in holders.values() if all(node in spare_nodes for node in nodes))


def test_replicas_drop_sealed_messages_and_status_counts_the_copies(start_cluster):
    cluster = start_cluster(2, 2, init_arguments=INIT_ARGUMENTS[:2])
    saved = seal_backlog(cluster)
    # Rows of 16 MiB were stored, and less than a run of 4 MiB is unsealed.
    assert poll_until(lambda: max(node.get_segment_mib() for node in cluster.storage_nodes) < 7, 60)
    totals = cluster.get_status()["segments"]
    assert (totals["segment_count"], totals["lowest_copy_count"]) == (sum_metric(cluster, "shard_segments"), 2)
    assert "0 under-replicated, fewest copies: 2" in cluster.nodes[0].run_command("status")
    cluster.member_nodes[1].assert_delivery(saved, 60)
    assert sum_metric(cluster, "shard_sealed_read_total") > len(saved) / 2


def test_unreachable_segment_delays_its_reader_until_a_holder_returns_or_its_loss_is_accepted(start_cluster):
    cluster = start_cluster(9, 2, init_arguments=[*INIT_ARGUMENTS[:2], "--replicas=2", "--write-quorum=2"])
    saved, member = seal_backlog(cluster), cluster.member_nodes[1]
    holders = find_segment_holders(cluster)
    cluster.kill_nodes(holders)
    assert poll_until(lambda: cluster.get_status().get("unavailable_shard_count") == 1, 60)
    events = member.receive_through(saved, 10)
    assert len(get_messages(events)) < len(saved) and not [event for event in events if event["type"] == "gap"]
    exit_code, output = member.try_command("peer", "decommission", holders[0].peer_id)
    assert exit_code != 0 and "too few complete live copies" in output, output
    exit_code, output = member.try_command("cluster", "recover")
    assert exit_code != 0 and "--accept-data-loss" in output, output

    cluster.start_nodes(holders)
    member.assert_delivery(saved, 60)
    cluster.wait_until_settled()

    # The surplus copies of the first outage must not count.
    segment, _ = count_copies(cluster.storage_nodes).most_common()[-1]
    holders = [node for node in cluster.storage_nodes if segment in count_copies([node])]
    cluster.kill_nodes(holders)
    for node in holders:
        for path in (node.data_directory / "sealed").glob(f"{segment}.*"):
            path.unlink()
    cluster.start_nodes(holders)
    assert poll_until(lambda: "sealed segment" in str(cluster.get_status().get("unavailable_shards")), 60)
    member.run_command("cluster", "recover", "--accept-data-loss")
    cluster.wait_until_settled()
    retained = member.read_retained_messages(GROUPS)
    assert retained.items() < saved.items() and len(saved) - len(retained) <= 70


def test_raised_copy_count_applies_to_existing_segments(start_cluster):
    cluster = start_cluster(5, 2, init_arguments=[*INIT_ARGUMENTS, "--replicas=3", "--write-quorum=2"])
    seal_backlog(cluster)
    node = cluster.member_nodes[0]
    exit_code, output = node.try_command("cluster", "settings", "--segment-copies=1")
    assert exit_code != 0 and "must be 2 (the write quorum) to 16, got 1" in output, output
    assert "segment copies     5" in node.run_command("cluster", "settings", "--segment-copies=5")
    cluster.wait_until_settled()
    assert set(count_copies(cluster.storage_nodes).values()) == {5}


def test_drained_holders_can_be_erased(start_cluster):
    cluster = start_cluster(7, 2, init_arguments=[*INIT_ARGUMENTS[:2], "--replicas=2", "--write-quorum=2"])
    saved = seal_backlog(cluster)
    holders = find_segment_holders(cluster)
    for process in [subprocess.Popen(node.build_command("peer", "drain")) for node in holders]:
        assert process.wait(90) == 0
    assert not count_copies(holders)
    cluster.member_nodes[1].assert_delivery(saved, 60)


def test_backup_restores_sealed_messages_that_were_deleted_since(start_cluster):
    cluster = start_cluster(6, 2, init_arguments=[*INIT_ARGUMENTS, "--replicas=3", "--write-quorum=2"])
    saved, (sender, member) = seal_backlog(cluster), cluster.member_nodes
    cluster.back_up_nodes(cluster.storage_nodes)
    for group in GROUPS:
        sender.run_command("group", "purge", group)
    assert poll_until(lambda: not count_copies(cluster.storage_nodes), 60)
    cluster.restore_nodes(cluster.storage_nodes)
    cluster.storage_nodes[0].force_recovery()
    member.wait_until_ready()
    assert get_messages(member.receive_through(saved, 60)) == saved


def test_forced_recovery_that_undoes_a_rewrite_keeps_the_rewritten_messages(start_cluster):
    cluster = start_cluster(3, 2, init_arguments=INIT_ARGUMENTS[:2])
    saved, (sender, member) = seal_backlog(cluster), cluster.member_nodes
    cluster.back_up_nodes(cluster.storage_nodes)
    for group in GROUPS[1:]:
        sender.run_command("group", "purge", group)
    require(poll_until(lambda: sum_metric(cluster, "shard_segment_rewrite_total"), 60), "no segment was rewritten")
    cluster.wait_until_settled()
    # Only the logs go back. The holders keep the rewritten segments, as those without a replica would.
    cluster.stop_nodes(cluster.storage_nodes)
    for node in cluster.storage_nodes:
        shutil.rmtree(node.image_directory / "sealed")
        shutil.copytree(node.data_directory / "sealed", node.image_directory / "sealed")
    cluster.restore_nodes(cluster.storage_nodes)
    cluster.storage_nodes[0].force_recovery()
    member.wait_until_ready()
    assert len(member.read_retained_messages(GROUPS[:1])) == len(saved) // len(GROUPS)


def test_node_serves_although_its_segment_directory_cannot_be_opened(start_cluster):
    cluster = start_cluster(1, init_arguments=["--replicas=1"])
    (node,) = cluster.storage_nodes
    node.create_group("room", [node])
    node.stop_process()
    (node.data_directory / "sealed").touch()
    node.start()
    node.assert_delivery(node.save_messages(["room"], 1))


def test_copies_move_off_a_disk_that_fails_reads_and_accepts_writes(start_cluster):
    cluster = start_cluster(6, 1, init_arguments=["--shards=1", "--seal-size=1MiB"], environment=build_shim())
    (sender,) = cluster.member_nodes
    sender.create_group("room", [], history_ms=3_600_000)
    sender.save_messages(["room"], 300, 4096)
    require(poll_until(lambda: sum_metric(cluster, "shard_segments") >= 16, 60), "the backlog is not sealed")
    require(poll_until(lambda: sum_metric(cluster, "shard_sealing_shards") == 0, 60), "the run has not ended")
    (holder,) = find_holders(cluster)
    healthy_nodes = [node for node in cluster.storage_nodes if node is not holder]
    segments = count_copies(cluster.storage_nodes).keys()

    set_disk_fault(holder, "read")
    require(poll_until(lambda: holder.get_metric("holder_damage_total"), 90), "no damage is found")
    is_repaired = poll_until(lambda: count_copies(healthy_nodes) == dict.fromkeys(segments, 5), 90, 1)
    assert is_repaired, count_copies(healthy_nodes)


def test_successor_revokes_no_holder_of_a_last_copy_before_its_repair(start_cluster):
    """The holder is revoked after the disks were copied. The other copy of one of its segments is lost."""
    arguments = ["--shards=1", "--seal-size=4MiB", "--segment-copies=2", "--replicas=3", "--write-quorum=2"]
    cluster = start_cluster(12, 2, init_arguments=arguments)
    saved, member, nodes = seal_backlog(cluster), cluster.member_nodes[1], cluster.storage_nodes
    cluster.back_up_nodes(nodes)
    controller_ids = {controller["peer_id"] for controller in cluster.get_status()["controllers"]}
    copy_counts = count_copies(nodes)
    pairs = (
        (first, second)
        for first, second in itertools.permutations(find_holders(cluster), 2)
        if first.peer_id not in controller_ids
        and any(count == 2 == copy_counts[segment] for segment, count in count_copies([first, second]).items())
    )
    pair = next(pairs, None)
    require(pair is not None, "no segment has suitable holders")
    revoked_node, lost_node = pair
    member.run_command("peer", "revoke", revoked_node.peer_id)
    revoked_node.process.wait(30)
    cluster.stop_nodes(cluster.nodes)
    cluster.nodes.remove(lost_node)
    for node in cluster.storage_nodes:
        node.restore_image()
    member.create_successor_secret()
    for node in cluster.nodes:
        node.start_process()
    time.sleep(2)
    next(node for node in cluster.storage_nodes if node is not revoked_node).run_command(
        "cluster", "recover", "--accept-data-loss"
    )
    member.wait_until_ready()
    assert len(get_messages(member.receive_through(saved, 30))) == len(saved)
    assert poll_until(lambda: not revoked_node.is_running(), 60), "the revoked peer runs in the successor"


def test_sealed_messages_survive_the_loss_of_the_first_site(start_cluster):
    cluster = start_cluster(init_arguments=["--seal-size=1MiB", "--shards=2"])
    first_site_nodes = [cluster.add_node(site="a") for _ in range(5)]
    member = cluster.add_member(site="b")
    cluster.wait_until_settled()
    for group in GROUPS:
        member.create_group(group, [member])
    saved = member.save_messages(GROUPS, 150, 4000)
    member.stop_process()
    wait_until(lambda: cluster.get_status()["segments"]["segment_count"] >= 32, "the sealing")
    for site in ("b", "b", "c", "c"):
        cluster.add_node(site=site)
    cluster.wait_until_settled()
    wait_until(lambda: not cluster.get_status()["critical_sites"], "the spread of all copies over the sites")

    cluster.kill_nodes(first_site_nodes)
    member.start()

    member.assert_delivery(saved, 60)
