"""A forced recovery runs while other nodes of the same cluster can still serve."""

import time

import pytest

from harness import get_messages, heal_network, partition_nodes, poll_until, print_line, require


def test_restore_rehearsal_on_former_seeds_undoes_no_send(start_cluster):
    """The cluster moves from nodes 0 to 2 to nodes 3 to 5 by drains, and keeps its original `--seed` options.

    A backup from before the move is restored on nodes 0 to 2, whose seeds are only each other. The sides are
    partitioned until its recovery has ended.
    """
    cluster = start_cluster(3)
    retired_nodes, groups = cluster.storage_nodes, ["before-backup", "after-backup"]
    retired_nodes[0].create_group(groups[0], [])
    cluster.back_up_nodes(retired_nodes)
    new_nodes, member = [cluster.add_node() for _ in range(3)], cluster.add_member()
    retired_nodes[0].call_route("PUT", f"/v1/groups/{groups[0]}/members/{member.peer_id}")
    member.create_group(groups[1], [member])
    for node in retired_nodes:
        node.run_command("peer", "drain")
        require(node.process.wait(40) == 0, f"the drained {node} exited with {node.process.returncode}")
    saved = member.save_messages(groups, 50)
    partition_nodes(retired_nodes, [*new_nodes, member])
    for node in retired_nodes:
        node.restore_image()
        node.start_process([seed.address for seed in retired_nodes])
    time.sleep(4)
    retired_nodes[0].force_recovery()
    heal_network()
    time.sleep(20)
    print_line("directory versions:", [node.get_field("directory_version") for node in cluster.nodes])
    member.assert_delivery(saved, 8)


@pytest.mark.known_issue(144)
def test_sends_of_abandoned_majority_are_not_lost(start_cluster):
    """The nodes that a forced recovery has given up start while the recovered ones are down."""
    cluster = start_cluster(5)
    member, *absent_nodes = cluster.storage_nodes
    member.create_group("room", cluster.storage_nodes)
    cluster.wait_until_settled()
    cluster.kill_nodes(absent_nodes)
    seeds = [node.address for node in cluster.nodes]
    replacement = cluster.create_node()
    for node in cluster.nodes:
        node.seeds = seeds
    replacement.start_process()
    member.force_recovery()
    cluster.kill_nodes([member, replacement])
    for node in absent_nodes:
        node.start_process()
    saved, deadline = set(), time.monotonic() + 20
    while len(saved) < 5 and time.monotonic() < deadline:
        payload = f"message-{time.monotonic_ns()}".encode()
        if absent_nodes[0].send_message("room", payload, timeout_ms=2000)[0] == 200:
            saved.add(payload)
        time.sleep(0.1)
    for node in (member, replacement):
        node.start_process()
    member.wait_until_ready()
    last = member.save_messages(["room"], 1, label="last")
    received = get_messages(member.receive_through(last, 30))
    require(received.keys() >= last.keys(), "the last message is not delivered")
    assert saved - set(received.values()) == set()


@pytest.mark.known_issue(157)
def test_abandoned_nodes_rejoin_recovered_nodes_that_have_moved(start_cluster):
    """The nodes that a forced recovery has given up save sends during a partition of 25 s."""
    cluster = start_cluster(5)
    survivor, *absent_nodes = cluster.storage_nodes
    survivor.create_group("room", cluster.storage_nodes)
    cluster.wait_until_settled()
    cluster.kill_nodes(cluster.nodes)
    survivor.address = "127.0.3.1:7400"
    for node in absent_nodes:
        node.seeds = [seed.address for seed in (survivor, *absent_nodes)]
    recovered_nodes = [survivor, cluster.create_node()]
    for node in recovered_nodes:
        node.start_process([seed.address for seed in recovered_nodes])
    survivor.force_recovery()
    recovered_version = survivor.get_json("/v1/status")["directory_version"]
    partition_nodes(absent_nodes, recovered_nodes)
    for node in absent_nodes:
        node.start_process()
    sender = absent_nodes[0]
    require(poll_until(lambda: sender.send_message("room", "x", timeout_ms=2000)[0] == 200, 30), "no send is saved")
    time.sleep(25)
    heal_network()
    assert poll_until(lambda: (sender.get_field("directory_version") or 0) >= recovered_version, 20)
