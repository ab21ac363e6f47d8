"""Release 0.2.0 has filled two of three disks to the last byte before the upgrade."""

import itertools
import os
import shutil
import time

import pytest

from harness import (
    RELEASE_EXECUTABLE,
    Stream,
    encode_payload,
    get_messages,
    poll_until,
    print_line,
    require,
    resize_disk,
)

GROUPS = [f"group-{index}" for index in range(16)]
PAYLOAD = os.urandom(4000)
SEND = {"op": "send", "payload": encode_payload(PAYLOAD), "timeout_ms": 3000}
SMALL_DISK_MIB = 64
# A backup of the write quorum must log a snapshot of each shard and the first acks. Without any space, it cannot.
MIN_RECLAIMABLE_BYTES = 128 << 10


@pytest.fixture
def cluster(start_cluster, find_release):
    """The only member of `GROUPS` does not subscribe."""
    disk_mib = [300, SMALL_DISK_MIB, SMALL_DISK_MIB]
    cluster = start_cluster(3, 1, executable=find_release("0.2.0"), disk_mib=disk_mib, is_in_memory=True)
    for group in GROUPS:
        cluster.member_nodes[0].create_group(group, cluster.member_nodes)
    return cluster


def fill_backlog(sender, max_failed_round_count, timeout_ms=3000):
    """Sends until `max_failed_round_count` consecutive rounds have saved nothing. Returns the saved messages."""
    stream, saved, failed_round_count = Stream(sender, 15), {}, 0
    while failed_round_count < max_failed_round_count:
        answers = stream.run_batch(
            SEND | {"id": group, "group": group, "timeout_ms": timeout_ms} for group in GROUPS * 10
        )
        results = {(answer["id"], answer["sequence"]): PAYLOAD for answer in answers if answer["type"] == "result"}
        saved |= results
        failed_round_count = 0 if results else failed_round_count + 1
        time.sleep(0.02)
    stream.close()
    return saved


def kill_and_upgrade_nodes(cluster):
    cluster.kill_nodes(cluster.nodes)
    cluster.set_executable(RELEASE_EXECUTABLE)
    for node in cluster.nodes:
        node.start_process()
    cluster.member_nodes[0].wait_until_ready()


def enlarge_small_disks(cluster):
    for node in cluster.storage_nodes[1:]:
        resize_disk(node, 600)


def lose_large_disk(cluster):
    """Deletes the shards of the only disk that was never full, and then enlarges the others."""
    large_node = cluster.storage_nodes[0]
    large_node.kill_process()
    shutil.rmtree(large_node.data_directory / "shards")
    large_node.start_process()
    enlarge_small_disks(cluster)


def list_missing_messages(member, keys, timeout_s):
    return sorted(keys - get_messages(member.receive_through(dict.fromkeys(keys, PAYLOAD), timeout_s)).keys())


def consume_backlog(member, saved, timeout_s):
    """Receives and acknowledges until `saved` has arrived. Returns the number of its messages that did not."""
    stream, missing, deadline = Stream(member, 0.3), set(saved), time.monotonic() + timeout_s
    stream.start_call("subscribe")
    while missing and time.monotonic() < deadline:
        keys = [key for key, payload in get_messages(stream.receive_items()).items() if payload == PAYLOAD]
        missing.difference_update(keys)
        stream.send_requests(*({"op": "ack", "group": group, "sequence": last} for group, last in dict(keys).items()))
    time.sleep(1)
    stream.close()
    return len(missing)


def list_unfinished_segments(node):
    """Returns the segments of the unfinished checkpoint, which the next start deletes."""
    directory = node.data_directory / "shards"
    manifest_time_ns = max(path.stat().st_mtime_ns for path in directory.glob("manifest-*"))
    return [path for path in directory.glob("segment-*") if path.stat().st_mtime_ns > manifest_time_ns]


def count_reclaimable_bytes(node):
    return sum(path.stat().st_size for path in list_unfinished_segments(node))


def ensure_space_for_first_acks(cluster):
    """A start frees 0 to 4 MiB per small disk. If neither reaches `MIN_RECLAIMABLE_BYTES`, one is enlarged."""
    node = max(cluster.storage_nodes[1:], key=count_reclaimable_bytes)
    resize_disk(node, SMALL_DISK_MIB + max(MIN_RECLAIMABLE_BYTES - count_reclaimable_bytes(node), 0) / 2**20)


def test_cluster_recovers_on_same_disks_once_its_member_acknowledges(cluster):
    """The sends go on after the upgrade, and all nodes are killed once more."""
    (member,) = cluster.member_nodes
    saved = fill_backlog(member, 5)
    cluster.kill_nodes(cluster.nodes)
    ensure_space_for_first_acks(cluster)
    for _ in range(2):
        print_line(len(saved), "saved; free blocks:", [os.statvfs(node.disk).f_bavail for node in cluster.nodes])
        kill_and_upgrade_nodes(cluster)
        saved |= fill_backlog(member, 3)
        time.sleep(3)
    assert consume_backlog(member, saved, 60) == 0
    assert poll_until(lambda: all(member.send_message(group, "x")[0] == 200 for group in GROUPS), 60)
    assert poll_until(cluster.is_settled, 60)


def test_cluster_whose_start_frees_no_space_recovers_once_space_is_added(cluster):
    """Another program takes every block that the start would free. The changelog's step then adds 256 MiB."""
    (member,) = cluster.member_nodes
    saved = fill_backlog(member, 3, timeout_ms=1500)
    cluster.kill_nodes(cluster.nodes)
    for node in cluster.storage_nodes[1:]:
        for path in list_unfinished_segments(node):
            path.rename(node.disk / path.name)
    kill_and_upgrade_nodes(cluster)
    saved |= fill_backlog(member, 2, timeout_ms=1500)
    for node in cluster.storage_nodes[1:]:
        resize_disk(node, SMALL_DISK_MIB + 256)
    assert consume_backlog(member, saved, 60) == 0
    assert poll_until(lambda: all(member.send_message(group, "x")[0] == 200 for group in GROUPS), 60)
    assert poll_until(cluster.is_settled, 60)


def send_with_keys(sender, numbers):
    """Sends one message under each of `numbers` as its key. Returns the saved messages, and the unknown numbers."""
    stream, groups = Stream(sender, 15), {number: GROUPS[number % len(GROUPS)] for number in numbers}
    answers = stream.run_batch(SEND | {"id": key, "group": groups[key], "idempotency_key": str(key)} for key in numbers)
    stream.close()
    saved = {(groups[answer["id"]], answer["sequence"]) for answer in answers if answer["type"] == "result"}
    return saved, [answer["id"] for answer in answers if answer.get("outcome") == "unknown"]


def test_acknowledged_retry_of_unknown_send_survives_lost_disk(cluster):
    """If no retry is acknowledged on the full disks, they are repeated on larger ones."""
    (member,) = cluster.member_nodes
    numbers, unknown_numbers, failed_round_count = itertools.count(), [], 0
    while failed_round_count < 5:
        saved, unknown = send_with_keys(member, list(itertools.islice(numbers, 160)))
        unknown_numbers += unknown
        failed_round_count = 0 if saved else failed_round_count + 1
        time.sleep(0.02)
    kill_and_upgrade_nodes(cluster)
    time.sleep(10)
    saved, _ = send_with_keys(member, unknown_numbers[:320])
    if not saved:
        enlarge_small_disks(cluster)
        cluster.wait_until_settled()
        saved, _ = send_with_keys(member, unknown_numbers[:320])
    require(saved, f"no retry of {len(unknown_numbers)} unknown sends is acknowledged")
    lose_large_disk(cluster)
    assert list_missing_messages(member, saved, 60) == []


def list_missing_messages_after_upgrade_and_lost_disk(cluster):
    """Returns the groups' last messages after the upgrade that the member lacks once the large disk is lost."""
    (member,) = cluster.member_nodes
    kill_and_upgrade_nodes(cluster)
    time.sleep(10)
    last_messages = {(group, member.get_json(f"/v1/groups/{group}")["last_sequence"]) for group in GROUPS}
    lose_large_disk(cluster)
    return list_missing_messages(member, last_messages, 30)


@pytest.mark.known_issue(346, is_intermittent=True)
def test_unknown_send_that_has_taken_effect_survives_lost_disk(cluster):
    fill_backlog(cluster.member_nodes[0], 3, timeout_ms=1500)
    assert list_missing_messages_after_upgrade_and_lost_disk(cluster) == []


def test_unknown_send_that_has_taken_effect_survives_lost_disk_if_space_was_added_for_the_upgrade(cluster):
    """The changelog's step adds 256 MiB. Release 0.2.0 is stopped first, so that it stores no further copy itself."""
    fill_backlog(cluster.member_nodes[0], 3, timeout_ms=1500)
    cluster.kill_nodes(cluster.nodes)
    for node in cluster.storage_nodes[1:]:
        resize_disk(node, SMALL_DISK_MIB + 256)
    assert list_missing_messages_after_upgrade_and_lost_disk(cluster) == []
