"""A forced recovery runs while other nodes of the same cluster can still serve."""

import shutil
import time

from harness import get_messages, heal_network, partition_nodes, poll_until, print_line, require


def separate_secret(nodes):
    """Gives `nodes` their own copy of the secret file from their next start on, so that only they get a successor's."""
    secret_file = shutil.copy(nodes[0].secret_file, nodes[0].cluster.directory / "separate-secret")
    for node in nodes:
        node.secret_file = secret_file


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
    separate_secret(retired_nodes)
    for node in retired_nodes:
        node.restore_image()
        node.start_process([seed.address for seed in retired_nodes])
    time.sleep(4)
    retired_nodes[0].force_recovery()
    heal_network()
    time.sleep(20)
    print_line("directory versions:", [node.get_field("directory_version") for node in cluster.nodes])
    member.assert_delivery(saved, 8)


def test_rehearsal_with_copies_of_running_nodes_changes_nothing(start_cluster):
    """The copies run on the cluster's network, with its nodes among their seeds. Both sides then restart."""
    cluster = start_cluster(3, 1)
    originals, (member,) = cluster.storage_nodes, cluster.member_nodes
    member.create_group("room", [member])
    saved = member.save_messages(["room"], 5, label="before")
    cluster.back_up_nodes(originals)
    saved |= member.save_messages(["room"], 5, label="after")
    copies = [cluster.create_node() for _ in originals]
    separate_secret(copies)
    copies[0].create_successor_secret()
    for original, copy in zip(originals, copies, strict=True):
        shutil.copytree(original.image_directory, copy.data_directory)
        copy.start_process()
    copies[0].run_command("cluster", "recover", "--accept-data-loss")
    assert copies[0].get_json("/v1/groups/room", "operator")["last_sequence"] > 10
    saved |= member.save_messages(["room"], 5, label="during")
    cluster.restart_nodes(cluster.nodes)
    saved |= member.save_messages(["room"], 5, label="restarted")
    events = member.receive_through(saved)
    assert get_messages(events) == saved
    assert [event for event in events if event["type"] in ("gap", "long_absence")] == []


def recover_without_majority(cluster, survivor_address=None):
    """Starts a successor on the first of five nodes and a new one. Returns those two, and the four that are stopped."""
    survivor, *absent_nodes = cluster.storage_nodes
    survivor.create_group("room", cluster.storage_nodes)
    cluster.wait_until_settled()
    cluster.kill_nodes(cluster.nodes)
    survivor.address = survivor_address or survivor.address
    recovered_nodes = [survivor, cluster.create_node()]
    separate_secret(recovered_nodes)
    for node in recovered_nodes:
        node.start_process()
    survivor.force_recovery()
    return recovered_nodes, absent_nodes


def test_sends_of_abandoned_majority_are_not_lost(start_cluster):
    """The nodes that a forced recovery has given up start while the recovered ones are down."""
    cluster = start_cluster(5)
    recovered_nodes, absent_nodes = recover_without_majority(cluster)
    recovered = recovered_nodes[0].save_messages(["room"], 5, label="recovered")
    cluster.kill_nodes(recovered_nodes)
    cluster.start_nodes(absent_nodes)
    abandoned = absent_nodes[0].save_messages(["room"], 5, label="abandoned")
    cluster.start_nodes(recovered_nodes)
    time.sleep(20)
    for node, saved in (recovered_nodes[0], recovered), (absent_nodes[0], abandoned):
        saved |= node.save_messages(["room"], 1, label="last")
        assert get_messages(node.receive_through(saved, 30)) == saved


def test_abandoned_nodes_with_successor_secret_save_nothing_and_join_nodes_that_have_moved(start_cluster):
    cluster = start_cluster(5)
    recovered_nodes, absent_nodes = recover_without_majority(cluster, "127.0.3.1:7400")
    recovered_version = recovered_nodes[0].get_json("/v1/status")["directory_version"]
    partition_nodes(absent_nodes, recovered_nodes)
    for node in absent_nodes:
        node.secret_file = recovered_nodes[0].secret_file
        node.start_process()
    sender = absent_nodes[0]
    assert not poll_until(lambda: sender.send_message("room", "x", timeout_ms=2000)[0] == 200, 25)
    heal_network()
    assert poll_until(lambda: (sender.get_field("directory_version") or 0) >= recovered_version, 20)


def test_recovery_of_restored_nodes_without_successor_secret_is_refused(start_cluster):
    cluster = start_cluster(3)
    cluster.back_up_nodes(cluster.nodes)
    cluster.restore_nodes(cluster.nodes)
    exit_code, output = cluster.nodes[0].try_command("cluster", "recover", "--accept-data-loss")
    assert exit_code == 3 and "secret create-successor" in output, output
    cluster.nodes[0].force_recovery()
    # An operator repeats a command whose result was lost.
    cluster.nodes[1].run_command("cluster", "recover", "--accept-data-loss")
