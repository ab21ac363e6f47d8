"""A node that is cut off during an activation never keeps or spreads a directory that lacks fields."""

import pytest

from harness import RELEASE_EXECUTABLE, heal_network, partition_nodes, poll_until, wait_until

OUTDATED_EXIT_CODE = 78


def create_token(node):
    return node.run_command("token", "create", "--prefix", "team-", "--rights", "read")


def is_token_accepted(node, token):
    return node.send_http("GET", "/v1/status", headers={"Authorization": f"Bearer {token}"})[0] == 200


def install_release(nodes, executable):
    for node in nodes:
        node.stop_process()
        node.executable = executable
        node.start()
        node.cluster.wait_until_settled()


def miss_activation(cluster, executable):
    """Upgrades all nodes but the member to `executable`. Returns a new token, once the member has exited."""
    (late_node,), node = cluster.member_nodes, cluster.storage_nodes[0]
    partition_nodes([late_node], cluster.storage_nodes)
    wait_until(lambda: node.get_field("live_peer_count") == 3, "the member to be marked down")
    install_release(cluster.storage_nodes, executable)
    node.run_command("cluster", "upgrade", "--activate")
    token = create_token(node)
    heal_network()
    assert late_node.process.wait(90) == OUTDATED_EXIT_CODE
    return token


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_node_that_missed_the_activation_replaces_its_directory(start_cluster, find_release, release):
    cluster = start_cluster(3, 1, executable=find_release(release))
    (late_node,) = cluster.member_nodes
    token = miss_activation(cluster, RELEASE_EXECUTABLE)
    late_node.executable = RELEASE_EXECUTABLE
    late_node.start()
    assert is_token_accepted(late_node, token)
    assert "lacks the fields of protocol version 6" in late_node.log_file.read_text()


def test_activation_repairs_directory_that_has_lost_its_tokens(start_cluster, find_release):
    """Release 0.5.0 accepts the directory that 0.4.0 has stored after the activation of version 5."""
    cluster = start_cluster(3, 1, executable=find_release("0.4.0"))
    (late_node,), node = cluster.member_nodes, cluster.storage_nodes[0]
    token = miss_activation(cluster, find_release("0.5.0"))
    late_node.executable = RELEASE_EXECUTABLE
    late_node.start()
    install_release(cluster.storage_nodes, RELEASE_EXECUTABLE)
    node.run_command("cluster", "upgrade", "--activate")
    assert poll_until(lambda: is_token_accepted(late_node, token), 30)


def test_outdated_node_exits_although_it_cannot_decode_the_activation(start_cluster, find_release):
    """The other peers have all deltas since the member's version, and one of them has a change of version 6."""
    cluster = start_cluster(3, 1, executable=find_release("0.5.0"))
    (late_node,), node = cluster.member_nodes, cluster.storage_nodes[0]
    install_release(cluster.storage_nodes, RELEASE_EXECUTABLE)
    create_token(node)
    partition_nodes([late_node], cluster.storage_nodes)
    wait_until(lambda: node.get_field("live_peer_count") == 3, "the member to be marked down")
    node.run_command("cluster", "upgrade", "--activate")
    heal_network()
    assert late_node.process.wait(90) == OUTDATED_EXIT_CODE


def test_controller_that_missed_the_activation_starts_with_the_later_release(start_cluster, find_release):
    """All nodes start at once, so the controllers' recovery sends their snapshot to the outdated one."""
    cluster = start_cluster(3, executable=find_release("0.5.0"), init_arguments=["--shards=2"])
    *nodes, late_node = cluster.nodes
    install_release(nodes, RELEASE_EXECUTABLE)
    late_node.stop_process()
    wait_until(lambda: nodes[0].try_command("cluster", "upgrade", "--activate")[0] == 0, "the activation")
    cluster.kill_nodes(nodes)
    for node in [late_node, *nodes]:
        node.start_process()
    assert late_node.process.wait(90) == OUTDATED_EXIT_CODE

    late_node.executable = RELEASE_EXECUTABLE
    late_node.start_process()
    poll_until(lambda: not late_node.is_running() or late_node.is_ready(), 60)
    log = late_node.log_file.read_text()
    assert late_node.is_ready(), log.splitlines()[-1]
    assert "the controller's log is treated as empty" in log
