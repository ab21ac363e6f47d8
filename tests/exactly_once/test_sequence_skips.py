"""A sequence never names two messages, and only a start that may be a restore skips any."""

import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

import pytest

from harness import get_messages, require

NOBODY = 65534


def create_room(cluster):
    """Returns the sender and the member of a group with the messages 1 to 3."""
    sender, member = cluster.storage_nodes[0], cluster.nodes[-1]
    sender.create_group("room", [member])
    require([sender.save_message("room") for _ in range(3)] == [1, 2, 3], "the first sequences are not 1 to 3")
    return sender, member


def assert_skip_without_gap(sender, member):
    sequences = [sender.save_message("room") for _ in range(2)]
    assert 10**14 < sequences[0] == sequences[1] - 1 < 2**53
    events = member.receive_through({("room", sequences[-1]): b"payload"})
    assert [event.get("sequence", event["type"]) for event in events] == ["joined", 1, 2, 3, *sequences]


@pytest.mark.parametrize("node_count", [1, 3, 5])
def test_sequences_stay_consecutive_through_crashes_and_restarts_of_all_processes(start_cluster, node_count):
    cluster = start_cluster(node_count, init_arguments=[f"--replicas={node_count}"])
    sender, _ = create_room(cluster)
    for expected_sequence, signal_number in enumerate([signal.SIGKILL, signal.SIGTERM, signal.SIGKILL], 4):
        cluster.stop_nodes(cluster.nodes, signal_number)
        cluster.start_nodes(cluster.nodes)
        assert sender.save_message("room") == expected_sequence


def test_sequences_stay_consecutive_through_upgrade_from_release_without_markers(start_cluster, find_release):
    cluster = start_cluster(3, executable=find_release("0.3.0"))
    sender, _ = create_room(cluster)
    cluster.upgrade_nodes()
    assert sender.save_message("room") == 4
    cluster.restart_nodes(cluster.nodes)
    assert sender.save_message("room") == 5


def test_old_backup_of_release_without_markers_skips(start_cluster, find_release):
    cluster = start_cluster(3, executable=find_release("0.3.0"))
    sender, member = create_room(cluster)
    cluster.stop_nodes(cluster.nodes)
    backup_time = time.time() - 2 * 3600
    for path in cluster.directory.rglob("*"):
        os.utime(path, (backup_time, backup_time))
    cluster.upgrade_nodes()
    assert_skip_without_gap(sender, member)


def assert_recent_copy_repeats_no_sequence(start_cluster, find_release, copy_file):
    cluster = start_cluster(1, executable=find_release("0.3.0"), init_arguments=["--replicas=1"])
    node, _ = create_room(cluster)
    node.stop_process()
    node.save_image()
    node.start()
    undone_sequence = node.save_message("room")
    node.stop_process()
    shutil.rmtree(node.data_directory)
    shutil.copytree(node.image_directory, node.data_directory, copy_function=copy_file)
    cluster.upgrade_nodes()
    assert node.save_message("room") > undone_sequence


def test_recent_copy_of_release_without_markers_repeats_no_sequence(start_cluster, find_release):
    assert_recent_copy_repeats_no_sequence(start_cluster, find_release, shutil.copy2)


@pytest.mark.known_issue(1428)
def test_copy_of_release_without_markers_and_without_file_times_repeats_no_sequence(start_cluster, find_release):
    assert_recent_copy_repeats_no_sequence(start_cluster, find_release, shutil.copy)


def test_only_loss_of_most_markers_skips_and_gives_no_gap(start_cluster, tmp_path):
    """A reboot empties the runtime directory."""
    runtime_directory = tmp_path / "run"
    cluster = start_cluster(3, 1, environment={"LISTCAST_RUNTIME_DIR": str(runtime_directory)})
    sender, member = create_room(cluster)
    sender.create_group("probe", [])
    for expected_sequence, node in enumerate(cluster.storage_nodes, 1):
        cluster.kill_nodes(cluster.nodes)
        (runtime_directory / f"listcast-{os.geteuid()}" / node.peer_id).unlink()
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_settled()
        assert sender.save_message("probe") == expected_sequence
    cluster.kill_nodes(cluster.nodes)
    shutil.rmtree(runtime_directory)
    cluster.start_nodes(cluster.nodes)
    assert_skip_without_gap(sender, member)


@pytest.mark.parametrize("fault", ["file", "shared"])
def test_unusable_runtime_directory_only_causes_skip(start_cluster, tmp_path, fault):
    runtime_directory = tmp_path / "run"
    if fault == "file":
        runtime_directory.touch()
    else:
        (user_directory := runtime_directory / f"listcast-{os.geteuid()}").mkdir(parents=True)
        user_directory.chmod(0o777)
    cluster = start_cluster(3, 1, environment={"LISTCAST_RUNTIME_DIR": str(runtime_directory)})
    sender, member = create_room(cluster)
    cluster.kill_nodes(cluster.nodes)
    cluster.start_nodes(cluster.nodes)
    assert_skip_without_gap(sender, member)
    assert "cannot use --runtime-dir" in sender.log_file.read_text()


def test_default_runtime_directory_works_without_root(start_cluster):
    cluster = start_cluster(init_arguments=["--replicas=1"])
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        node = cluster.create_node()
        node.executable = Path(shutil.copy(node.executable, directory))
        node.secret_file = Path(shutil.copy(node.secret_file, directory))
        node.data_directory = Path(shutil.move(node.data_directory, directory))
        if os.geteuid() == 0:
            for path in [directory, *directory.rglob("*")]:
                os.chown(path, NOBODY, NOBODY)
            start_process = cluster.start_process
            cluster.start_process = lambda *arguments, **options: start_process(*arguments, user=NOBODY, **options)
        node.start()
        create_room(cluster)
        node.kill_process()
        node.start()
        assert node.save_message("room") == 4
        node.kill_process()


def test_member_that_has_read_many_groups_since_undone_messages_gets_every_send(start_cluster):
    """The member keeps its directory, and is killed after it has read the older backlogs of 40 other groups."""
    cluster = start_cluster(3, 1)
    sender, (member,) = cluster.storage_nodes[0], cluster.member_nodes
    groups = [f"other-{index}" for index in range(40)]
    for group in ["room", *groups]:
        sender.create_group(group, [member])
    backlog = sender.save_messages(groups, 150, 2000)
    for node in cluster.storage_nodes:
        node.save_image()
    undone = sender.save_messages(["room"], 3, label="undone")
    member.assert_delivery(undone, cursors=dict.fromkeys(groups, 150))
    member.assert_delivery(backlog, cursors={"room": 3})
    cluster.kill_nodes(cluster.nodes)
    cluster.restore_nodes(cluster.storage_nodes)
    sender.wait_until_ready()
    saved = sender.save_messages(["room"], 5, label="saved")
    member.start()
    events = member.receive_through(saved, cursors={"room": 3} | dict.fromkeys(groups, 150))
    gaps = [(event["group"], event["first_sequence"], event["reason"]) for event in events if event["type"] == "gap"]
    assert (gaps, get_messages(events)) == ([("room", 4, "lost")], saved)


@pytest.mark.known_issue(1013)
def test_sequences_stay_consecutive_after_reboot_of_minority(start_cluster):
    cluster = start_cluster(init_arguments=["--shards=1"], is_in_memory=True)
    for _ in range(5):
        node = cluster.create_node()
        (node.disk / "runtime").mkdir()
        node.arguments += ["--runtime-dir", node.disk / "runtime"]
        node.start()
    cluster.wait_until_settled()
    sender, *_, last_node = cluster.nodes
    sender.create_group("room", [sender])
    previous_sequence = sender.save_message("room")
    require(previous_sequence < 1000, f"the first sequence {previous_sequence} is above a skip")

    cluster.kill_nodes(cluster.nodes)
    # A reboot empties the runtime directory, and with it the marker.
    for node in cluster.nodes[:2]:
        shutil.rmtree(node.disk / "runtime")
        (node.disk / "runtime").mkdir()
    cluster.start_nodes(cluster.nodes[:4])
    sender.get_json("/v1/groups/room")
    last_node.start()
    cluster.wait_until_settled()

    assert sender.save_message("room") == previous_sequence + 1
