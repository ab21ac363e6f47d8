"""Neither an operator's command nor read errors destroy the last copy of a message."""

import time

from harness import SetupError, build_shim, get_messages, poll_until, print_line, require, set_disk_fault


def crash_both_replicas(start_cluster):
    """Two nodes crash, and one restarts with an empty disk. Returns the cluster, the other one and the messages."""
    for _ in range(3):
        cluster = start_cluster(5, 2, init_arguments=["--replicas", "2", "--shards", "64"])
        (sender, member), groups = cluster.member_nodes, [f"room-{index}" for index in range(256)]
        for group in groups:
            sender.create_group(group, [member])
        saved = sender.save_messages(groups, 4)
        cluster.wait_until_settled()
        replaced_node, absent_node = cluster.storage_nodes[3:]
        cluster.kill_nodes([replaced_node, absent_node])
        replaced_node.erase_disk()
        replaced_node.start()
        time.sleep(10)
        status = sender.get_json("/v1/cluster")
        if status["unavailable_shard_count"] > 0:
            assert absent_node.peer_id in [peer["peer_id"] for peer in status["awaited_peers"]], status
            return cluster, absent_node, saved
        assert get_messages(member.receive_through(saved)) == saved
        cluster.close()
    raise SetupError("in three random placements, no shard had its two replicas on the two crashed nodes")


def test_decommission_of_peer_with_only_log_is_refused(start_cluster):
    """With `--replicas 2`, the empty disk of the other replica must not count as a copy."""
    cluster, absent_node, saved = crash_both_replicas(start_cluster)
    sender, member = cluster.member_nodes
    exit_code, output = sender.try_command("peer", "decommission", absent_node.peer_id)
    assert exit_code != 0, output
    absent_node.start_process()
    poll_until(lambda: absent_node.is_ready() or not absent_node.is_running(), 20)
    time.sleep(5)
    for options in [], ["--accept-data-loss"]:
        print_line("cluster recover", *options, *sender.try_command("cluster", "recover", *options, timeout_s=40))
    received = get_messages(member.receive_through(saved))
    assert [key for key, payload in saved.items() if received.get(key) != payload] == []


def test_intermittent_read_errors_neither_erase_nor_duplicate_histories(start_cluster):
    """Three hosts store 31 MiB of histories. For 15 s, a quarter of the reads fail on two, as with a bad SAN path."""
    arguments = ["--disk-quota", "60MiB"]
    cluster = start_cluster(3, 1, storage_arguments=arguments, environment=build_shim(), is_in_memory=True)
    (sender,), groups = cluster.member_nodes, [f"group-{index}" for index in range(16)]
    for group in groups:
        sender.create_group(group, [], history_ms=86_400_000)
    saved = sender.save_messages(groups, 500, 4000)
    time.sleep(2)
    for node in cluster.storage_nodes[:2]:
        set_disk_fault(node, "flaky-read")
    for group in groups:
        sender.send_http("GET", f"/v1/groups/{group}/messages?timeout_ms=500")
    sizes_mib = []
    for _ in range(5):
        time.sleep(3)
        sizes_mib += [node.get_segment_mib() for node in cluster.storage_nodes]
    for node in cluster.storage_nodes[:2]:
        set_disk_fault(node, "flaky-read", False)
    cluster.wait_until_settled()
    assert sender.read_retained_messages(groups).keys() == saved.keys()
    require(max(sizes_mib) > 0, "the nodes have no segment files")
    assert max(sizes_mib) < 40
