"""A cluster with many shards starts in time, and its silent shards delay no others."""

import time

import pytest

from harness import Stream, Subscription, encode_payload, heal_network, partition_nodes, poll_until, require, wait_until


@pytest.mark.known_issue(1009, is_intermittent=True)
def test_empty_cluster_with_many_shards_becomes_available(start_cluster):
    """An eighth of these shards take 3 to 8 s."""
    cluster = start_cluster(init_arguments=["--shards=32768"], is_in_memory=True)
    for _ in range(5):
        cluster.create_node().start_process()
    assert poll_until(lambda: cluster.get_status().get("unavailable_shard_count") == 0, 64, 3)


def send_repeatedly(stream, groups, duration_s):
    """Keeps one send per group in flight, at most one a second. Returns the time of each group's first success."""
    start_time, send_times, pending_groups, success_times = time.monotonic(), {}, set(), {}
    while (now := time.monotonic()) < start_time + duration_s:
        for group in groups:
            if group not in pending_groups and send_times.get(group, 0) < now - 1:
                pending_groups.add(group)
                send_times[group] = now
                request = {"op": "send", "group": group, "payload": encode_payload("message"), "timeout_ms": 3000}
                stream.send_requests(request | {"id": [group, str(start_time)]})
        for answer in stream.receive_items():
            group, phase = answer["id"]
            if phase == str(start_time):
                pending_groups.discard(group)
                if answer["type"] == "result":
                    success_times.setdefault(group, round(time.monotonic() - start_time, 1))
    return success_times


def test_healthy_shards_resume_beside_silent_shards(start_cluster):
    """The controllers lose their majority, and a sender is then cut off for 6 s."""
    init_arguments = ["--shards=128", "--replicas=3", "--write-quorum=2"]
    cluster = start_cluster(8, 1, init_arguments=init_arguments, is_in_memory=True)
    (member,) = cluster.member_nodes
    stream, groups = Stream(member, 0.02), [f"group-{index}" for index in range(200)]
    stream.run_pipeline({"op": "create", "group": group, "members": []} for group in groups)
    voter_ids = [row["peer_id"] for row in cluster.get_status()["controllers"] if row["is_voter"]]
    cluster.kill_nodes([node for node in cluster.nodes if node.peer_id in voter_ids][len(voter_ids) // 2 :])
    healthy_groups = list(send_repeatedly(stream, groups, 4))
    require(10 < len(healthy_groups) < 150, f"{len(healthy_groups)} of 200 groups are available")
    partition_nodes([member], cluster.storage_nodes)
    send_repeatedly(stream, groups, 6)
    heal_network()
    success_times = send_repeatedly(stream, groups, 15)
    blocked_groups = [group for group in healthy_groups if group not in success_times]
    assert not blocked_groups, f"{len(blocked_groups)} of {len(healthy_groups)} healthy groups take no send for 15 s"


def test_durable_ack_ignores_silent_shards(start_cluster):
    """The controllers lose their majority, and other acks wait for the shards of dead primaries."""
    init_arguments = ["--shards=128", "--replicas=3", "--write-quorum=2"]
    cluster = start_cluster(8, 1, init_arguments=init_arguments, is_in_memory=True)
    (member,) = cluster.member_nodes
    stream, groups = Stream(member, 0.02), [f"group-{index}" for index in range(300)]
    send = {"op": "send", "payload": encode_payload("message"), "timeout_ms": 3000}
    stream.run_pipeline({"op": "create", "group": group, "members": [member.peer_id]} for group in groups)
    stream.run_pipeline(send | {"group": group} for group in groups)
    subscription = Subscription(member, is_acknowledging=False)
    wait_until(lambda: len(subscription.list_events("message")) == len(groups), "the messages")
    voter_ids = [row["peer_id"] for row in cluster.get_status()["controllers"] if row["is_voter"]]
    cluster.kill_nodes([node for node in cluster.nodes if node.peer_id in voter_ids][len(voter_ids) // 2 :])
    answers = stream.run_batch(send | {"group": group, "id": group} for group in groups)
    healthy_groups = sorted(answer["id"] for answer in answers if answer["type"] == "result")
    require(10 <= len(healthy_groups) < 250, f"{len(healthy_groups)} of 300 groups are available")
    for group in set(groups) - set(healthy_groups):
        subscription.start_call("ack", group=group, sequence=1, timeout_ms=60_000)
    durations_s = []
    for group in healthy_groups[:8]:
        time.sleep(1)
        start_time = time.monotonic()
        subscription.call_operation("ack", group=group, sequence=1, timeout_ms=5000)
        durations_s.append(round(time.monotonic() - start_time, 2))
    assert max(durations_s) < 1.5, f"the durable acks of healthy shards took {durations_s} s"


def test_restart_of_all_nodes_downloads_no_snapshot(start_cluster):
    """These shards give the directory's snapshot several chunks, as 512 peers do. The member's stored one is behind."""
    cluster = start_cluster(3, 2, init_arguments=["--shards=1024"], is_in_memory=True)
    stale_member, restarted_member = cluster.member_nodes
    stale_member.stop_process()
    cluster.restart_nodes([restarted_member])
    cluster.kill_nodes(node for node in cluster.nodes if node is not stale_member)
    cluster.start_nodes(cluster.nodes)
    assert [node.get_field("counters")["cluster_snapshot_chunks_served"] for node in cluster.nodes] == [0] * 5
