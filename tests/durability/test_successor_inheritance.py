"""A successor that starts from an old controller log keeps what the peers that move to it know."""

import os
import shutil
import time
from urllib.parse import quote

import pytest

from harness import (
    RELEASE_EXECUTABLE,
    build_shim,
    heal_network,
    partition_nodes,
    poll_until,
    require,
    set_disk_fault,
    wait_until,
)

REVOKED_EXIT_CODE = 78
OUTDATED_EXIT_CODE = 78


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


def restore_on_new_node(cluster, source):
    cluster.kill_nodes(cluster.nodes)
    cluster.secret_file.unlink()
    node = cluster.create_node()
    node.run_command("cluster", "restore", source, "--secret-file", cluster.secret_file)
    node.start()
    return node


def test_second_restore_repeats_the_revocations_that_a_member_knows_and_not_those_of_a_rehearsal(start_cluster):
    """The first restore is of an older backup, so it has never had `later_token`."""
    cluster = start_cluster(3, 1, init_arguments=["--replicas", "1"])
    (node, *_, member), sources = cluster.nodes, [cluster.directory / name for name in ("older", "newer")]
    revoked_token, rehearsed_token = create_token(node), create_token(node)
    node.run_command("cluster", "backup", sources[0])
    later_token = create_token(node)
    node.run_command("cluster", "backup", sources[1])
    node.run_command("user", "kick", "alice")
    node.run_command("token", "revoke", revoked_token)
    wait_until(lambda: not is_token_accepted(member, revoked_token), "the revocation at the member")
    member.stop_process()

    first_node = restore_on_new_node(cluster, sources[0])
    member.seeds = [first_node.address]
    member.start()
    member.stop_process()
    rehearsal_node = restore_on_new_node(cluster, sources[1])
    rehearsal_node.run_command("token", "revoke", rehearsed_token)
    rehearsal_node.stop_process()
    second_node = restore_on_new_node(cluster, sources[1])
    for moving_node in (rehearsal_node, member):
        moving_node.seeds = [second_node.address]
        moving_node.start()
    tokens = (revoked_token, rehearsed_token, later_token)
    assert [is_token_accepted(member, token) for token in tokens] == [False, True, True]
    assert "alice" in member.run_command("user", "list")


def test_restore_of_a_successor_repeats_the_revocations_of_a_member_that_has_missed_it(start_cluster):
    """The first restore forgets one kick, and makes another that is later than the member's."""
    cluster = start_cluster(3, 1, init_arguments=["--replicas", "1"])
    (node, *_, member), sources = cluster.nodes, [cluster.directory / name for name in ("first", "second")]
    revoked_token, kept_token = create_token(node), create_token(node)
    node.run_command("user", "kick", "bob")
    node.run_command("cluster", "backup", sources[0])
    node.run_command("user", "kick", "alice")
    node.run_command("token", "revoke", revoked_token)
    wait_until(lambda: not is_token_accepted(member, revoked_token), "the revocation at the member")
    member.stop_process()

    first_node = restore_on_new_node(cluster, sources[0])
    later_token = create_token(first_node)
    first_node.run_command("user", "forget", "bob")
    first_node.run_command("user", "kick", "carol")
    first_node.run_command("cluster", "backup", sources[1])
    member.seeds = [restore_on_new_node(cluster, sources[1]).address]
    member.start()
    tokens, users = (revoked_token, kept_token, later_token), member.run_command("user", "list")
    assert [is_token_accepted(member, token) for token in tokens] == [False, True, True]
    assert [user in users for user in ("alice", "bob", "carol")] == [True, False, True]


def test_host_of_a_rehearsal_passes_on_no_removal(start_cluster):
    """It also joins a second time with the rehearsal's files, as after a crash that follows its admission."""
    cluster = start_cluster(3, 2, init_arguments=["--replicas", "1"])
    node, members, source = cluster.nodes[0], cluster.member_nodes, cluster.directory / "backups"
    node.create_group("room", members)
    saved = node.save_messages(["room"], 5)
    node.run_command("cluster", "backup", source)
    rehearsal_node = restore_on_new_node(cluster, source)
    for command, member in zip(("decommission", "revoke"), members, strict=True):
        rehearsal_node.run_command("peer", command, member.peer_id)
    rehearsal_node.stop_process()
    rehearsal_node.save_image()

    restored_node = restore_on_new_node(cluster, source)
    for moving_node in (rehearsal_node, *members):
        moving_node.seeds = [restored_node.address]
    rehearsal_node.start()
    rehearsal_node.stop_process()
    rehearsal_node.restore_image()
    rehearsal_node.start()
    for member in members:
        member.start_process()
    assert not poll_until(lambda: not all(member.is_running() for member in members), 3)
    for member in members:
        member.wait_until_ready()
        member.assert_delivery(saved, 20)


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


def test_successor_keeps_the_groups_of_later_home_sites_before_the_activation(start_cluster, find_release):
    cluster = start_cluster(3, 1, executable=find_release("0.5.0"))
    cluster.upgrade_nodes()
    assert_successor_keeps_later_home_sites(cluster)


def test_successor_takes_the_home_site_of_a_storage_peer_that_joins_late(start_cluster):
    """The successor starts from disks that were copied before the namespace, and serves without the current one."""
    cluster = start_cluster(4)
    *outdated_nodes, late_node = cluster.nodes
    cluster.back_up_nodes(outdated_nodes)
    late_node.run_command("namespace", "create", "first/", "--site", site := late_node.get_field("site"))
    cluster.wait_until_settled()
    cluster.stop_nodes(cluster.nodes)
    outdated_nodes[0].create_successor_secret()
    cluster.restore_nodes(outdated_nodes)
    outdated_nodes[0].run_command("cluster", "recover", "--accept-data-loss")
    late_node.start()
    assert poll_until(lambda: site in late_node.run_command("namespace", "list"), 5)


def start_successor_without_homes(cluster):
    """Returns the messages of the groups whose homes only the last node knows. The second namespace is deleted."""
    *outdated_nodes, late_node = cluster.nodes
    site, groups = late_node.get_field("site"), ["first-room", "second-room"]
    cluster.back_up_nodes(outdated_nodes)
    for prefix in ("empty-", "first-", "second-"):
        late_node.run_command("namespace", "create", prefix, "--site", site)
    for group in groups:
        late_node.create_group(group, outdated_nodes[:1], history_ms=3_600_000)
    late_node.run_command("namespace", "delete", "second-")
    saved = late_node.save_messages(groups, 3)
    cluster.wait_until_settled()
    cluster.stop_nodes(cluster.nodes)
    for node in outdated_nodes:
        shutil.rmtree(node.data_directory / "controller")
        shutil.copytree(node.image_directory / "controller", node.data_directory / "controller")
        for name in ("directory.log", "directory.position"):
            shutil.copy(node.image_directory / name, node.data_directory)

    node = outdated_nodes[0]
    node.create_successor_secret()
    for outdated_node in outdated_nodes:
        outdated_node.start_process()
    time.sleep(2)
    node.run_command("cluster", "recover", "--accept-data-loss")
    node.wait_until_ready()
    require("first-" not in node.run_command("namespace", "list"), "the successor has the home already")
    return saved


def test_successor_regains_the_groups_of_home_sites_after_its_shards_have_served(start_cluster):
    cluster, groups = start_cluster(4), ["first-room", "second-room"]
    node, *_, late_node = cluster.nodes
    saved = start_successor_without_homes(cluster)
    node.create_group("empty-room", [], history_ms=3_600_000)
    later_saved = node.save_messages(["empty-room"], 3)
    late_node.start()
    assert poll_until(lambda: all(node.send_http("GET", f"/v1/groups/{group}")[0] == 200 for group in groups), 60)
    assert (node.read_retained_messages(groups), node.read_retained_messages(["empty-room"])) == (saved, later_saved)
    wait_until(lambda: "second-" not in node.run_command("namespace", "list"), "the deletion of the namespace")
    assert "first-" in (namespaces := node.run_command("namespace", "list")) and "empty-" not in namespaces


@pytest.mark.known_issue(1426)
def test_successor_regains_the_groups_of_a_home_site_whose_prefix_it_has_used(start_cluster):
    cluster = start_cluster(4)
    node, *_, late_node = cluster.nodes
    start_successor_without_homes(cluster)
    node.create_group("first-other", [])
    late_node.start()
    assert poll_until(lambda: node.send_http("GET", "/v1/groups/first-room")[0] == 200, 10)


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


def test_successor_from_images_keeps_groups_of_a_later_home_site(start_cluster):
    """Only the member knows the home site, and it has the secret during the recovery."""
    cluster = start_cluster(3, 1, init_arguments=["--shards=8"])
    (member,), nodes = cluster.member_nodes, cluster.storage_nodes
    groups = [f"team-{index}" for index in range(8)]
    for group in groups:
        nodes[0].create_group(group, [], history_ms=3_600_000)
    saved = nodes[0].save_messages(groups, 3)
    cluster.back_up_nodes(nodes)

    for group in groups:
        nodes[0].call_route("DELETE", f"/v1/groups/{group}")
        nodes[0].send_http("POST", f"/v1/groups/{group}/purge", role="operator")
    arguments = ["namespace", "create", "team-", "--site", nodes[0].get_field("site")]
    nodes[0].run_command(*arguments)
    wait_until(lambda: "team-" in member.run_command("namespace", "list"), "the namespace at the member")

    cluster.stop_nodes(cluster.nodes)
    for node in nodes:
        node.restore_image()
    nodes[0].create_successor_secret()
    for node in cluster.nodes:
        node.start_process()
    time.sleep(2)
    nodes[0].run_command("cluster", "recover", "--accept-data-loss")
    for node in cluster.nodes:
        node.wait_until_ready()
    cluster.wait_until_settled()

    statuses = [nodes[0].send_http("GET", f"/v1/groups/{group}")[0] for group in groups]
    require(set(statuses) <= {200, 404}, f"a shard does not serve: {statuses}")
    assert statuses == [200] * len(groups), nodes[0].run_command("namespace", "list")
    assert nodes[0].read_retained_messages(groups) == saved


def test_late_member_repeats_no_forgotten_kick(start_cluster):
    """The controllers' leader restarts before the second member joins."""
    cluster = start_cluster(3, 2, init_arguments=["--replicas=1"])
    node, members, source = cluster.nodes[0], cluster.member_nodes, cluster.directory / "backups"
    node.run_command("user", "kick", "alice")
    node.run_command("cluster", "backup", source)
    create_token(node)
    wait_until(lambda: all("team-" in member.run_command("token", "list") for member in members), "the token")
    cluster.stop_nodes(cluster.nodes)

    cluster.secret_file.unlink()
    restored_node = cluster.create_node()
    restored_node.run_command("cluster", "restore", source, "--secret-file", cluster.secret_file)
    restored_node.start()
    for member in members:
        member.seeds = [restored_node.address]
    members[0].start()
    restored_node.run_command("user", "forget", "alice")
    require("alice" not in restored_node.run_command("user", "list"), "the kick is not forgotten")
    cluster.restart_nodes([restored_node])
    members[1].start()
    assert "alice" not in restored_node.run_command("user", "list")


def test_crash_right_after_a_deferred_revocation_needs_no_recovery(start_cluster):
    """The revoked peer is one of three voters, and the others crash as soon as it knows."""
    cluster = start_cluster(3, 1, init_arguments=["--shards=2"], environment=build_shim())
    (member,), nodes = cluster.member_nodes, cluster.storage_nodes
    *kept_nodes, revoked_node = nodes
    cluster.back_up_nodes(nodes)
    member.run_command("peer", "revoke", revoked_node.peer_id)
    revoked_node.process.wait(30)
    time.sleep(1)
    cluster.stop_nodes(cluster.nodes)
    for node in nodes:
        node.restore_image()
    nodes[0].create_successor_secret()
    for node in nodes:
        node.start_process()
    time.sleep(2)
    nodes[0].run_command("cluster", "recover", "--accept-data-loss")
    for node in nodes:
        node.wait_until_ready()
    cluster.wait_until_settled()
    wait_until(lambda: sum(item["is_voter"] for item in cluster.get_status()["controllers"]) == 3, "three voters")
    time.sleep(2)

    for node in kept_nodes:
        set_disk_fault(node, "slow-write")
    log_size = revoked_node.log_file.stat().st_size
    member.start_process()
    deadline = time.monotonic() + 30
    with revoked_node.log_file.open("rb") as log:
        while b"revoked" not in os.pread(log.fileno(), 1 << 16, log_size) and time.monotonic() < deadline:
            time.sleep(0.0002)
    cluster.kill_nodes(kept_nodes)
    revoked_node.process.wait(10)
    for node in kept_nodes:
        set_disk_fault(node, "slow-write", False)
    for node in kept_nodes:
        node.start_process()
    is_ready = poll_until(lambda: all(node.is_ready() for node in kept_nodes), 25)
    assert is_ready, kept_nodes[0].try_command("status")[1]


def assert_damaged_directory_revokes_no_token(start_cluster, find_release, kicked_users):
    """The member of 0.4.0 is cut off during the activation of version 5, so its directory loses the token."""
    cluster, previous = start_cluster(3, 1, executable=find_release("0.4.0")), find_release("0.5.0")
    (member,), node, source = cluster.member_nodes, cluster.storage_nodes[0], cluster.directory / "backups"
    partition_nodes([member], cluster.storage_nodes)
    wait_until(lambda: node.get_field("live_peer_count") == 3, "the member to be marked down")
    for storage_node in cluster.storage_nodes:
        storage_node.stop_process()
        storage_node.executable = previous
        storage_node.start()
        cluster.wait_until_settled()
    node.run_command("cluster", "upgrade", "--activate")
    token = create_token(node)
    heal_network()
    require(member.process.wait(90) == OUTDATED_EXIT_CODE, "the member has not exited as outdated")
    member.executable = previous
    member.start()
    node.run_command("cluster", "backup", source)
    for user in kicked_users:
        node.run_command("user", "kick", user)
    time.sleep(2)
    cluster.stop_nodes(cluster.nodes)

    cluster.secret_file.unlink()
    cluster.set_executable(RELEASE_EXECUTABLE)
    restored_node = cluster.create_node()
    restored_node.run_command("cluster", "restore", source, "--secret-file", cluster.secret_file)
    restored_node.start()
    require(is_token_accepted(restored_node, token), "the backup lacks the token")
    member.seeds = [restored_node.address]
    member.start()
    assert is_token_accepted(restored_node, token)


def test_member_that_missed_an_activation_revokes_no_token(start_cluster, find_release):
    assert_damaged_directory_revokes_no_token(start_cluster, find_release, ["alice", "bob"])


@pytest.mark.known_issue(1436)
def test_member_that_missed_an_activation_revokes_no_token_after_repeated_kicks(start_cluster, find_release):
    assert_damaged_directory_revokes_no_token(start_cluster, find_release, ["alice"] * 3)
