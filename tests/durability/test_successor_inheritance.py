"""A successor that starts from an old controller log keeps what the peers that move to it know."""

import shutil
import time
from urllib.parse import quote

import pytest

from harness import RELEASE_EXECUTABLE, poll_until, wait_until

REVOKED_EXIT_CODE = 78


def create_token(node):
    return node.run_command("token", "create", "--prefix", "team-", "--rights", "read")


def is_token_accepted(node, token):
    return node.send_http("GET", "/v1/status", headers={"Authorization": f"Bearer {token}"})[0] == 200


def save_controller_logs(cluster):
    """Saves the images of the storage nodes, from which `start_successor_from_old_logs` takes only that log."""
    cluster.back_up_nodes(cluster.storage_nodes)


def start_successor_from_old_logs(cluster):
    """The shards and the stored directories are current, as if the only surviving controller had been absent."""
    nodes = cluster.storage_nodes
    cluster.stop_nodes(nodes)
    for node in nodes:
        shutil.rmtree(node.data_directory / "controller")
        shutil.copytree(node.image_directory / "controller", node.data_directory / "controller")
    nodes[0].create_successor_secret()
    for node in nodes:
        node.start_process()
    time.sleep(2)
    nodes[0].run_command("cluster", "recover", "--accept-data-loss")
    for node in cluster.nodes:
        node.wait_until_ready()


def test_restore_repeats_the_revocations_and_kicks_that_a_member_knows(start_cluster):
    cluster = start_cluster(3, 1, init_arguments=["--replicas", "1"])
    (node, *_, member), source = cluster.nodes, cluster.directory / "backups"
    revoked_token, kept_token = create_token(node), create_token(node)
    node.run_command("cluster", "backup", source)
    node.run_command("user", "kick", "alice")
    node.run_command("token", "revoke", revoked_token)
    wait_until(lambda: not is_token_accepted(member, revoked_token), "the revocation at the member")
    cluster.stop_nodes(cluster.nodes)

    cluster.secret_file.unlink()
    restored_node = cluster.create_node()
    restored_node.run_command("cluster", "restore", source, "--secret-file", cluster.secret_file)
    restored_node.start()
    new_token = create_token(restored_node)
    member.seeds = [restored_node.address]
    member.start()
    assert [is_token_accepted(member, token) for token in (revoked_token, kept_token, new_token)] == [False, True, True]
    assert "alice" in member.run_command("user", "list")


def assert_successor_keeps_later_home_sites(cluster):
    """The old log lacks the second site, and both namespaces."""
    (member,), groups = cluster.member_nodes, ["first/room", "second/room"]
    save_controller_logs(cluster)
    late_node = cluster.add_node(arguments=["--site", "late"])
    cluster.wait_until_settled()
    member.run_command("namespace", "create", "first/", "--site", "late")
    member.run_command("namespace", "create", "second/", "--site", member.get_field("site"))
    for group in groups:
        member.create_group(quote(group, safe=""), [member])
    saved = member.save_messages(groups, 3)
    cluster.wait_until_settled()
    shutil.copytree(cluster.storage_nodes[0].image_directory, late_node.image_directory)
    shutil.rmtree(late_node.image_directory / "controller")
    (late_node.image_directory / "controller").mkdir()

    start_successor_from_old_logs(cluster)
    assert [member.send_http("GET", f"/v1/groups/{quote(group, safe='')}")[0] for group in groups] == [200, 200]
    member.assert_delivery(saved)


def test_successor_keeps_the_groups_of_later_home_sites(start_cluster):
    assert_successor_keeps_later_home_sites(start_cluster(3, 1))


@pytest.mark.known_issue(1426)
def test_successor_keeps_the_groups_of_later_home_sites_before_the_activation(start_cluster, find_release):
    cluster = start_cluster(3, 1, executable=find_release("0.5.0"))
    cluster.upgrade_nodes()
    assert_successor_keeps_later_home_sites(cluster)


def test_successor_keeps_a_later_activation(start_cluster, find_release):
    cluster = start_cluster(3, 1, executable=find_release("0.4.0"))
    (member,) = cluster.member_nodes
    save_controller_logs(cluster)
    cluster.upgrade_nodes(RELEASE_EXECUTABLE)
    member.run_command("cluster", "upgrade", "--activate")
    active_version = member.get_field("active_version", "/v1/cluster/upgrade")
    start_successor_from_old_logs(cluster)
    assert member.get_field("active_version", "/v1/cluster/upgrade") == active_version


def test_successor_repeats_the_revocation_of_a_replica(start_cluster):
    cluster = start_cluster(4, 1)
    (member,), revoked_node = cluster.member_nodes, cluster.storage_nodes[-1]
    member.create_group("room", [member, revoked_node])
    save_controller_logs(cluster)
    member.run_command("peer", "revoke", revoked_node.peer_id)
    revoked_node.process.wait(30)
    cluster.wait_until_settled()
    cluster.nodes.remove(revoked_node)
    start_successor_from_old_logs(cluster)

    cluster.nodes.append(revoked_node)
    revoked_node.start_process()
    assert poll_until(lambda: not revoked_node.is_running(), 30), "the revoked peer runs in the successor"
    assert revoked_node.process.returncode == REVOKED_EXIT_CODE
    assert member.get_field("member_count", "/v1/groups/room") == 1
