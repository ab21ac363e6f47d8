"""What members keep, and are told, when a restore or a forced recovery undoes a part of the history."""

import time

import pytest

from harness import (
    Subscription,
    drop_packets,
    heal_network,
    partition_nodes,
    poll_until,
    require,
    summarize_events,
    wait_until,
)


def list_replicas(cluster):
    return [node for node in cluster.storage_nodes if node.is_running() and node.get_metric("shard_groups") > 0]


def find_primary(cluster):
    return next(node for node in list_replicas(cluster) if node.get_field("primary_shards"))


@pytest.mark.known_issue(1412)
def test_forced_shard_stops_its_partitioned_replicas(start_cluster):
    """A write quorum of the shard and a sender are cut off, and the other side accepts the loss."""
    cluster = start_cluster(7, 2, init_arguments=["--shards=1", "--replicas=3", "--write-quorum=2"])
    near_sender, far_sender = cluster.member_nodes
    near_sender.create_group("room", cluster.member_nodes)
    wait_until(lambda: len(list_replicas(cluster)) == 3, "the group on all replicas")
    primary = find_primary(cluster)
    near_side = [primary, next(node for node in list_replicas(cluster) if node is not primary), near_sender]
    partition_nodes(near_side, [node for node in cluster.nodes if node not in near_side])
    time.sleep(10)
    far_sender.run_command("cluster", "recover", "--accept-data-loss")
    assert near_sender.send_message("room", "near", timeout_ms=10_000)[0] != 200


def test_member_is_notified_of_undone_messages_and_of_its_undone_leave(start_cluster):
    cluster = start_cluster(3, 2)
    sender, member = cluster.member_nodes
    sender.create_group("room", [member])
    subscription = Subscription(member)
    kept_sequence = sender.save_message("room", "kept")
    wait_until(lambda: sender.get_cursors("room")[member.peer_id] == kept_sequence, "the ack of the kept message")
    for step in ("pause_process", "copy_data_directory", "resume_process"):
        for node in cluster.storage_nodes:
            getattr(node, step)()
    undone_sequence = sender.save_message("room", "undone")
    wait_until(lambda: sender.get_cursors("room")[member.peer_id] == undone_sequence, "the ack of the undone message")
    member.call_route("DELETE", "/v1/groups/room/members/self")
    wait_until(lambda: subscription.list_events("left_confirmed"), "the event left_confirmed")
    event_count = len(subscription.events)

    cluster.kill_nodes(cluster.storage_nodes)
    cluster.restore_nodes(cluster.storage_nodes)
    wait_until(lambda: sender.send_http("GET", "/v1/groups/room")[0] == 200, "the restored group")
    later_sequence = sender.save_message("room", "later")
    wait_until(lambda: subscription.list_events("message")[-1]["sequence"] == later_sequence, "the later message")
    events = subscription.events[event_count:]
    is_notified = any(event["type"] == "long_absence" or event.get("reason") == "lost" for event in events)
    assert is_notified, summarize_events(subscription.events)


def test_former_storage_node_deletes_the_segments_that_a_restore_has_undone(start_cluster):
    cluster = start_cluster(1, init_arguments=["--replicas=1", "--shards=1", "--seal-size=1MiB"])
    (former_node,), source = cluster.nodes, cluster.directory / "backups"
    former_node.create_group("room", [former_node])
    former_node.run_command("cluster", "backup", source)
    former_node.save_messages(["room"], 1000, payload_bytes=4096)

    def count_copies():
        return len(list(former_node.data_directory.glob("sealed/*-*")))

    wait_until(count_copies, "a sealed segment")
    former_node.kill_process()
    cluster.secret_file.unlink()
    restored_node = cluster.create_node()
    restored_node.run_command("cluster", "restore", source, "--secret-file", cluster.secret_file)
    former_node.seeds = [restored_node.address]
    cluster.start_nodes([restored_node, former_node])
    assert poll_until(lambda: count_copies() == 0, 20)


def test_restore_gives_lost_gap_to_member_that_returns_after_the_retention_period(start_cluster):
    cluster = start_cluster(1, 1, init_arguments=["--replicas=1"])
    (node, member), source = cluster.nodes, cluster.directory / "backups"
    node.create_group("room", [member], retention_ms=1000, public=True)
    node.run_command("cluster", "backup", source)
    undone = node.save_messages(["room"], 3)
    member.assert_delivery(undone)
    cluster.kill_nodes(cluster.nodes)

    cluster.secret_file.unlink()
    restored_node = cluster.create_node()
    restored_node.run_command("cluster", "restore", source, "--secret-file", cluster.secret_file)
    restored_node.start()
    restored_node.save_message("room", "first")
    time.sleep(4)
    last_sequence = restored_node.save_message("room", "second")
    member.seeds = [restored_node.address]
    member.start()

    def is_complete(events):
        return any(last_sequence in (event.get("sequence"), event.get("last_sequence")) for event in events)

    events = member.receive_events(is_complete, 20, {"room": max(undone)[1]})
    require(is_complete(events), f"the member has not caught up: {summarize_events(events)}")
    assert any(event.get("reason") == "lost" for event in events), summarize_events(events)


def test_giving_up_a_backlog_keeps_long_absent_members(start_cluster):
    """The last complete replica is lost while its new backup copies the backlog."""
    cluster = start_cluster(5, 1, init_arguments=["--shards=1", "--replicas=2", "--write-quorum=2"])
    (sender,), groups = cluster.member_nodes, [f"room-{index}" for index in range(8)]
    absent_peers = [f"{number:032x}" for number in range(1, 301)]

    def count_members():
        return [sender.get_field("member_count", f"/v1/groups/{group}") for group in groups]

    for group in groups:
        sender.call_route("PUT", f"/v1/groups/{group}", {"members": absent_peers, "retention_ms": 100})
        sender.save_message(group, "expired")
        sender.create_group(f"{group}-backlog", [sender])
    sender.save_messages([f"{group}-backlog" for group in groups], 400, payload_bytes=4096)
    primary = find_primary(cluster)
    wait_until(lambda: primary.get_metric("shard_archived_recipients") >= 2000, "the archiving of the members")
    require(count_members() == [len(absent_peers)] * len(groups), "a group lacks members before the loss")
    (backup,) = (node for node in list_replicas(cluster) if node is not primary)
    drop_packets(f"ip saddr {primary.ip} udp length > 1000 limit rate over 300 kbytes/second")
    backup.kill_process()
    wait_until(lambda: len(list_replicas(cluster)) == 2, "the new backup")
    sender.save_message(groups[0], "in the new configuration")
    primary.kill_process()
    heal_network()
    time.sleep(5)
    sender.run_command("cluster", "recover", "--accept-data-loss")
    # A list makes the shard read the archived members.
    for group in groups:
        sender.send_http("GET", f"/v1/groups/{group}/members")
    assert not poll_until(lambda: min(count_members()) < len(absent_peers), 10), count_members()


def test_sequences_do_not_recur_when_rolled_back_volume_returns_to_its_first_host(start_cluster):
    """Another `--runtime-dir` stands for the second host."""
    cluster = start_cluster(1, init_arguments=["--replicas=1"])
    (node,), other_runtime_directory = cluster.nodes, cluster.directory / "other-host"
    node.create_group("room", [node])
    node.save_message("room", "kept")
    cluster.restart_nodes([node])
    node.stop_process()
    node.save_image()
    other_runtime_directory.mkdir()
    node.arguments = ["--runtime-dir", other_runtime_directory]
    node.start()
    undone_sequence = node.save_message("room", "undone")
    node.stop_process()
    node.restore_image()
    node.arguments = []
    node.start()
    assert node.save_message("room", "later") > undone_sequence
