"""A successor regains the groups of a lost home site unless a client has used their prefix."""

import shutil
import time

import pytest

from harness import poll_until, require


def start_successor_from_old_directories(outdated_nodes):
    """The shards' logs are current. The controllers' logs and the stored directories are from the images."""
    for node in outdated_nodes:
        shutil.rmtree(node.data_directory / "controller")
        shutil.copytree(node.image_directory / "controller", node.data_directory / "controller")
        for name in ("directory.log", "directory.position"):
            shutil.copy(node.image_directory / name, node.data_directory)
    outdated_nodes[0].create_successor_secret()
    for node in outdated_nodes:
        node.start_process()
    time.sleep(2)
    outdated_nodes[0].run_command("cluster", "recover", "--accept-data-loss")
    outdated_nodes[0].wait_until_ready()


@pytest.mark.known_issue(1454)
def test_successor_regains_the_groups_of_a_second_home_site(start_cluster):
    """`west-` has the second home site. No client uses that prefix in the successor."""
    cluster = start_cluster(0)
    for site in ("east", "west", "east", "west"):
        cluster.add_node(arguments=["--site", site])
    cluster.wait_until_settled()
    *outdated_nodes, late_node = cluster.nodes
    node = outdated_nodes[0]
    cluster.back_up_nodes(outdated_nodes)
    late_node.run_command("namespace", "create", "east-", "--site", "east")
    late_node.run_command("namespace", "create", "west-", "--site", "west")
    late_node.create_group("west-room", [node], history_ms=3_600_000)
    saved = late_node.save_messages(["west-room"], 3)
    cluster.wait_until_settled()
    cluster.stop_nodes(cluster.nodes)

    start_successor_from_old_directories(outdated_nodes)
    require("west-" not in node.run_command("namespace", "list"), "the successor has the home already")
    node.create_group("east-other", [])
    late_node.start()
    assert poll_until(lambda: node.send_http("GET", "/v1/groups/west-room")[0] == 200, 20), "west-room is not found"
    assert node.read_retained_messages(["west-room"]) == saved
