"""Each restore is a history of its own, which shares no destination, secret or log with another."""

import re
import secrets
import shutil
import time

import pytest

from harness import RELEASE_EXECUTABLE, find_delivery_error, get_messages, poll_until, summarize_events, wait_until

GROUPS = [f"room-{index}" for index in range(16)]


def restore_parts(cluster, source, secret_name, node_count, part_count=1):
    """Returns `node_count` stopped nodes with a new secret, of which the first `part_count` have the backup."""
    nodes = [cluster.create_node() for _ in range(node_count)]
    for node in nodes:
        node.secret_file, node.seeds = cluster.directory / secret_name, [nodes[0].address]
    for number, node in enumerate(nodes[:part_count], 1):
        part = f"--part={number}/{part_count}"
        node.run_command("cluster", "restore", source, "--secret-file", node.secret_file, part)
    return nodes


def move_node(node, successor_node):
    node.secret_file, node.seeds = successor_node.secret_file, [successor_node.address]


def list_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_destination_takes_only_one_history(start_cluster):
    cluster = start_cluster(1, init_arguments=["--replicas", "1"])
    (live_node,), live_destination = cluster.nodes, cluster.directory / "live"
    live_node.run_command("cluster", "backup", live_destination)
    (rehearsal_node,) = restore_parts(cluster, live_destination, "rehearsal-secret", 1)
    rehearsal_node.start()
    rehearsal_destination = cluster.directory / "rehearsal"
    rehearsal_node.run_command("cluster", "backup", rehearsal_destination)
    for node, destination in [(rehearsal_node, live_destination), (live_node, rehearsal_destination)]:
        files = list_files(destination)
        exit_code, output = node.try_command("cluster", "backup", destination, "--keep=1")
        assert exit_code == 1 and "backup 1 is of another history" in output, output
        assert list_files(destination) == files


def test_secret_serves_one_restore_and_only_its_parts(start_cluster):
    cluster = start_cluster(1, init_arguments=["--replicas", "1"])
    (live_node,), source = cluster.nodes, cluster.directory / "backups"
    for _ in range(2):
        live_node.run_command("cluster", "backup", source)
    first_node, node = restore_parts(cluster, source, "new-secret", 2)
    secret_file = first_node.secret_file
    shutil.rmtree(first_node.data_directory)
    exit_code, output = first_node.try_command("cluster", "restore", source, "--secret-file", secret_file)
    assert exit_code == 1 and "needs a new secret" in output, output

    secret_file.unlink()
    first_node.run_command("cluster", "restore", source, "--secret-file", secret_file, "--part=1/2")
    for arguments in (["--part=2/3"], ["--part=2/2", "--id=1"]):
        exit_code, output = node.try_command("cluster", "restore", source, "--secret-file", secret_file, *arguments)
        assert exit_code == 1 and "is not from part 1 of a restore of this backup" in output, output
    node.run_command("cluster", "restore", source, "--secret-file", secret_file, "--part=2/2")


def test_restore_overwrites_disks_of_a_rehearsal_of_its_backup(start_cluster):
    """The rehearsal's nodes get the new secret, and start before the last part."""
    cluster = start_cluster(2, 1)
    (member,), sender, source = cluster.member_nodes, cluster.storage_nodes[0], cluster.directory / "backups"
    for group in GROUPS:
        sender.create_group(group, [member], public=True)
    saved = sender.save_messages(GROUPS, 5)
    sender.run_command("cluster", "backup", source)
    cluster.kill_nodes(cluster.nodes)

    spare_nodes = restore_parts(cluster, source, "rehearsal-secret", 3)
    cluster.start_nodes(spare_nodes)
    for group in GROUPS:
        spare_nodes[0].save_message(group, "rehearsal")
        spare_nodes[0].call_route("POST", f"/v1/groups/{group}/purge", role="operator")
    cluster.stop_nodes(spare_nodes)

    parts = restore_parts(cluster, source, "new-secret", 2, 2)
    for node in [*spare_nodes, member]:
        move_node(node, parts[0])
    parts[0].start()
    for node in spare_nodes:
        node.start_process()
    time.sleep(5)
    cluster.start_nodes([parts[-1], member])
    assert find_delivery_error(member.receive_through(saved, 60), saved) is None


def test_lease_waits_until_its_member_can_have_the_secret(start_cluster):
    cluster = start_cluster(1, init_arguments=["--replicas", "1"])
    (node,), source = cluster.nodes, cluster.directory / "backups"
    member = cluster.add_member(arguments=["--lease=1s"])
    member.create_group("room", [member])
    saved = member.save_messages(["room"], 10)
    node.run_command("cluster", "backup", source)
    node.kill_process()

    (restored_node,) = restore_parts(cluster, source, "new-secret", 1)
    restored_node.start()
    time.sleep(10)
    move_node(member, restored_node)
    cluster.restart_nodes([member])
    events = member.receive_through(saved, 30)
    assert get_messages(events) == saved, summarize_events(events)


def test_peer_that_has_expired_since_the_backup_joins_the_successor(start_cluster):
    """The former storage node knows of the expiry, and the successor repeats it while its shards cannot serve."""
    cluster = start_cluster(3)
    member, source = cluster.add_member(arguments=["--lease=1s"]), cluster.directory / "backups"
    survivor = cluster.storage_nodes[-1]
    survivor.create_group("room", [member], open=True)
    survivor.run_command("cluster", "backup", source)
    member.stop_process()
    wait_until(lambda: not survivor.get_cursors("room"), "the expiry")
    cluster.kill_nodes(cluster.storage_nodes)

    first_node, second_node = restore_parts(cluster, source, "new-secret", 2, 2)
    for node in (survivor, member):
        move_node(node, first_node)
    first_node.start()
    survivor.start()
    member.start_process()
    assert not poll_until(lambda: not member.is_running(), 3), member.log_file.read_text()
    second_node.start()
    member.wait_until_ready()


def test_recovery_refuses_to_choose_between_live_disks_and_a_rehearsal(start_cluster):
    """One of two hosts is lost, and a spare with the data directory of a rehearsal replaces it."""
    cluster = start_cluster(2, 1)
    (member,), (survivor, lost_node), source = cluster.member_nodes, cluster.storage_nodes, cluster.directory / "b"
    survivor.create_group("room", [member], public=True)
    survivor.run_command("cluster", "backup", source)
    _, spare = rehearsal_nodes = restore_parts(cluster, source, "rehearsal-secret", 2)
    cluster.start_nodes(rehearsal_nodes)
    spare.save_message("room", "rehearsal")
    cluster.stop_nodes(rehearsal_nodes)
    saved = survivor.save_messages(["room"], 3)

    lost_node.kill_process()
    survivor.create_successor_secret()
    move_node(spare, survivor)
    spare.start_process()
    wait_until(lambda: spare.address in survivor.try_command("status")[1], "the status to name the spare")
    exit_code, output = survivor.try_command("cluster", "recover", "--accept-data-loss")
    assert exit_code == 3 and f"[{survivor.address}] are of the original cluster" in output, output

    spare.kill_process()
    spare.erase_disk()
    spare.start_process()
    wait_until(lambda: "are of the original" not in survivor.try_command("status")[1], "the spare's report")
    survivor.run_command("cluster", "recover", "--accept-data-loss")
    member.wait_until_ready()
    assert find_delivery_error(member.receive_through(saved, 30), saved) is None


def test_rehearsal_sends_nothing_to_the_live_cluster_and_repeats_no_token_id(start_cluster):
    cluster = start_cluster(1, 3, init_arguments=["--replicas", "1"])
    live_nodes, source = list(cluster.nodes), cluster.directory / "backups"
    live_nodes[0].run_command("cluster", "backup", source)
    token_arguments = ["token", "create", "--prefix", "team-", "--rights", "read"]
    undone_token = live_nodes[0].run_command(*token_arguments)
    (restored_node,) = restore_parts(cluster, source, "rehearsal-secret", 1)
    restored_node.start()
    token = restored_node.run_command(*token_arguments)
    restored_node.try_command("token", "revoke", undone_token)
    assert restored_node.send_http("GET", "/v1/status", headers={"Authorization": f"Bearer {token}"})[0] == 200
    time.sleep(8)
    assert [node.get_metric("transport_wrong_secret_datagrams_total") for node in live_nodes] == [0] * 4


def test_member_that_missed_the_restore_joins_with_a_rotated_secret(start_cluster):
    cluster = start_cluster(1, 1, init_arguments=["--replicas", "1"])
    (node, member), source = cluster.nodes, cluster.directory / "backups"
    node.create_group("room", [member])
    member.stop_process()
    saved = node.save_messages(["room"], 5)
    node.run_command("cluster", "backup", source)
    node.kill_process()
    (restored_node,) = restore_parts(cluster, source, "new-secret", 1)
    restored_node.start()

    secret_file, accepted_file = restored_node.secret_file, cluster.directory / "new-secret.accepted"
    accepted_file.touch(0o600)
    accepted_file.write_text(secrets.token_hex(32))
    exit_code, output = restored_node.try_command("secret", "reload")
    assert exit_code == 3, output
    (prefix,) = re.findall("listcast-rotated-[0-9a-f]{16}-", output)
    old_secret, new_secret = secret_file.read_text(), prefix + secrets.token_hex(32)
    for current, accepted in [(old_secret, new_secret), (new_secret, old_secret), (new_secret, None)]:
        secret_file.write_text(current)
        accepted_file.write_text(accepted) if accepted else accepted_file.unlink()
        restored_node.run_command("secret", "reload")
    cluster.restart_nodes([restored_node])
    move_node(member, restored_node)
    member.start()
    assert get_messages(member.receive_through(saved, 30)) == saved


def test_restored_node_does_not_start_with_the_secret_of_the_live_cluster(start_cluster):
    cluster = start_cluster(1, init_arguments=["--replicas=1"])
    (live_node,), source, new_secret_file = (
        cluster.nodes,
        cluster.directory / "backups",
        cluster.directory / "new-secret",
    )
    live_node.create_group("room", [live_node])
    live_node.run_command("cluster", "backup", source)
    node = cluster.create_node()
    node.run_command("cluster", "restore", source, "--secret-file", new_secret_file)
    node.seeds = [live_node.address]
    node.start_process()
    assert poll_until(lambda: not node.is_running(), 20)
    assert "the secret is not that of its restore" in node.log_file.read_text()
    node.secret_file, node.seeds = new_secret_file, [node.address]
    node.start()
    assert node.get_field("member_count", "/v1/groups/room") == 1


def test_rehearsal_node_that_restarts_with_the_live_secret_leaves_the_live_messages(start_cluster):
    cluster = start_cluster(1, init_arguments=["--replicas=1"])
    (live_node,), source = cluster.nodes, cluster.directory / "backups"
    live_node.create_group("room", [live_node], history_ms=3_600_000)
    live_node.run_command("cluster", "backup", source)
    saved = live_node.save_messages(["room"], 10)
    (node,) = restore_parts(cluster, source, "new-secret", 1)
    node.start()
    time.sleep(8)
    node.kill_process()
    node.secret_file, node.seeds = cluster.secret_file, [live_node.address]
    node.start_process()
    assert poll_until(lambda: not node.is_running(), 20)
    assert "the secret is not that of its restore" in node.log_file.read_text()
    status, page = live_node.send_http("GET", "/v1/groups/room/messages?after=0")
    assert (status, len(page.get("messages", []))) == (200, len(saved))


def start_rehearsal_of_single_node(cluster, executable):
    """Returns the two running nodes of the rehearsal, and what the live node has saved since its backup."""
    (live_node,), source = cluster.nodes, cluster.directory / "backups"
    live_node.create_group("room", [live_node], history_ms=3_600_000)
    live_node.run_command("cluster", "backup", source)
    saved = live_node.save_messages(["room"], 10)
    restored_node, _ = nodes = [cluster.create_node() for _ in range(2)]
    for node in nodes:
        node.secret_file, node.seeds = cluster.directory / "new-secret", [restored_node.address]
        node.executable = executable
    restored_node.run_command("cluster", "restore", source, "--secret-file", restored_node.secret_file)
    cluster.start_nodes(nodes)
    time.sleep(8)
    return nodes, saved


def assert_live_node_keeps_messages(cluster, rehearsal_nodes, saved):
    """Reads the messages while `rehearsal_nodes` may run, and again after their end and a restart of the live node."""
    live_node = cluster.nodes[0]

    def read_history():
        status, page = live_node.send_http("GET", "/v1/groups/room/messages?after=0")
        return status, len(page.get("messages", []))

    results = [read_history()]
    cluster.kill_nodes(rehearsal_nodes)
    live_node.stop_process()
    live_node.start_process()
    poll_until(live_node.is_ready, 15)
    results.append(read_history())
    assert results == [(200, len(saved))] * 2


def test_node_that_has_joined_a_rehearsal_leaves_the_live_messages(start_cluster):
    cluster = start_cluster(1, init_arguments=["--replicas=1"])
    live_node = cluster.nodes[0]
    nodes, saved = start_rehearsal_of_single_node(cluster, live_node.executable)
    cluster.kill_nodes(nodes)
    joined_node = nodes[-1]
    joined_node.secret_file, joined_node.seeds = cluster.secret_file, [live_node.address]
    joined_node.start_process()
    poll_until(lambda: not joined_node.is_running(), 15)
    assert_live_node_keeps_messages(cluster, nodes, saved)
    assert "the secret is not that of its restore" in joined_node.log_file.read_text()


@pytest.mark.parametrize("node_indexes", [[1], [0, 1]], ids=["joined", "both"])
def test_rehearsal_of_the_previous_release_leaves_the_live_messages(start_cluster, find_release, node_indexes):
    """Its nodes start, because their directories equal those of a successor whose secret that release has rotated."""
    cluster = start_cluster(1, executable=find_release("0.5.0"), init_arguments=["--replicas=1"])
    live_node = cluster.nodes[0]
    nodes, saved = start_rehearsal_of_single_node(cluster, live_node.executable)
    cluster.kill_nodes(cluster.nodes)
    cluster.set_executable(RELEASE_EXECUTABLE)
    live_node.start()
    for node in (nodes[index] for index in node_indexes):
        node.secret_file, node.seeds = cluster.secret_file, [live_node.address]
        node.start_process()
    time.sleep(15)
    assert_live_node_keeps_messages(cluster, nodes, saved)


def test_rehearsal_of_a_successor_leaves_its_messages(start_cluster):
    """The live secret names a successor too, so it is the consent to move the joined node there."""
    cluster = start_cluster(1, init_arguments=["--replicas=1"])
    live_node = cluster.nodes[0]
    live_node.force_recovery()
    live_node.wait_until_ready()
    nodes, saved = start_rehearsal_of_single_node(cluster, live_node.executable)
    restored_node, joined_node = nodes
    shutil.copy(cluster.secret_file, restored_node.secret_file)
    exit_code, output = restored_node.try_command("secret", "reload")
    assert exit_code == 3 and "the secret is not that of its restore" in output, output
    cluster.kill_nodes(nodes)
    move_node(joined_node, live_node)
    joined_node.start()
    cluster.wait_until_settled()
    assert live_node.read_retained_messages(["room"]) == saved


def test_rotation_by_restarts_needs_the_prefix_of_the_successor(start_cluster):
    cluster = start_cluster(1, init_arguments=["--replicas=1"])
    (node,), accepted_file = cluster.nodes, cluster.secret_file.with_name(cluster.secret_file.name + ".accepted")
    node.force_recovery()
    node.wait_until_ready()
    old_secret, new_secret = node.secret_file.read_text(), secrets.token_hex(32)
    accepted_file.touch(0o600)
    accepted_file.write_text(new_secret)
    cluster.restart_nodes([node])
    exit_code, output = node.try_command("secret", "reload")
    assert exit_code == 3, output
    node.stop_process()
    node.secret_file.write_text(new_secret)
    accepted_file.write_text(old_secret)
    node.start_process()
    assert poll_until(lambda: not node.is_running(), 20)

    (prefix,) = re.findall("listcast-rotated-[0-9a-f]{16}-", output)
    new_secret = prefix + new_secret
    for current, accepted in [(old_secret, new_secret), (new_secret, old_secret), (new_secret, None)]:
        node.secret_file.write_text(current)
        accepted_file.write_text(accepted) if accepted else accepted_file.unlink()
        node.start()
        node.stop_process()


def test_original_cluster_refuses_a_rotation_to_the_secret_of_a_successor(start_cluster):
    """A restart in step 1 must not skip the check."""
    cluster = start_cluster(1, init_arguments=["--replicas=1"])
    (node,), accepted_file = cluster.nodes, cluster.secret_file.with_name(cluster.secret_file.name + ".accepted")
    old_secret, new_secret = node.secret_file.read_text(), "listcast-rotated-ac3f71c1bc1c6ca4-" + secrets.token_hex(32)
    accepted_file.touch(0o600)
    accepted_file.write_text(new_secret)
    results = [node.try_command("secret", "reload")]
    cluster.restart_nodes([node])
    node.secret_file.write_text(new_secret)
    accepted_file.write_text(old_secret)
    results.append(node.try_command("secret", "reload"))
    assert all(exit_code == 3 and "names another successor" in output for exit_code, output in results), results
    node.create_group("room", [node])


def test_successor_finishes_a_rotation_of_the_previous_release_without_the_prefix(start_cluster, find_release):
    cluster = start_cluster(1, executable=find_release("0.5.0"), init_arguments=["--replicas=1"])
    (node,), accepted_file = cluster.nodes, cluster.secret_file.with_name(cluster.secret_file.name + ".accepted")
    node.create_group("room", [node])
    node.force_recovery()
    node.wait_until_ready()
    node.stop_process()
    cluster.set_executable(RELEASE_EXECUTABLE)
    accepted_file.touch(0o600)
    old_secret, new_secret = node.secret_file.read_text(), secrets.token_hex(32)
    for current, accepted in [(old_secret, new_secret), (new_secret, old_secret), (new_secret, None)]:
        node.secret_file.write_text(current)
        accepted_file.write_text(accepted) if accepted else accepted_file.unlink()
        node.start()
        assert node.get_field("member_count", "/v1/groups/room") == 1
        node.stop_process()


def test_later_part_keeps_a_linked_controller_directory(start_cluster):
    cluster = start_cluster(1, init_arguments=["--replicas=1"])
    source, volume = cluster.directory / "backups", cluster.directory / "volume"
    cluster.nodes[0].run_command("cluster", "backup", source)
    first_node, node = [cluster.create_node() for _ in range(2)]
    volume.mkdir()
    node.data_directory.mkdir(parents=True, exist_ok=True)
    (node.data_directory / "controller").symlink_to(volume)
    for number, part_node in enumerate([first_node, node], 1):
        part_node.secret_file, part_node.seeds = cluster.directory / "new-secret", [first_node.address]
        part = f"--part={number}/2"
        part_node.run_command("cluster", "restore", source, "--secret-file", part_node.secret_file, part)
    assert (node.data_directory / "controller").is_symlink() and not list_files(volume)
    cluster.start_nodes([first_node, node])
    wait_until(lambda: list_files(volume), "the log of the controller in the linked directory")
