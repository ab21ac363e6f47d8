"""Groups with a history and no member fill a disk. Sends are then refused, and no message is dropped."""

import collections
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Stream, encode_payload, generate_peer_id, print_line, require, wait_until

MIB = 1 << 20


def count_outcomes(stream, requests):
    return collections.Counter(answer.get("code", "ok") for answer in stream.run_batch(requests))


def assert_whole_histories(node, groups):
    summaries = Stream(node, 15).run_batch({"op": "show", "group": group} for group in groups)
    assert [group for group in summaries if group["retained_message_count"] != group["last_sequence"]] == []


def assert_purge_ends_refusals(node, groups):
    for start in range(0, len(groups), 500):
        run_successful_pipeline(node, ({"op": "purge", "group": group} for group in groups[start : start + 500]))
    sends = [{"op": "send", "group": group, "payload": encode_payload(bytes(4000))} for group in groups[:64]]
    wait_until(lambda: set(count_outcomes(Stream(node, 15), sends)) == {"ok"}, "the end of the refusals", 60)


def test_history_on_small_disk_stays_whole_while_two_of_five_hosts_are_down(start_cluster):
    """One host has a quota of 24 MiB, and four have 256 MiB."""
    cluster = start_cluster(4, 1, storage_arguments=["--disk-quota", "256MiB"], is_in_memory=True)
    (member,), groups = cluster.member_nodes, [f"group-{index}" for index in range(64)]
    small_node = cluster.add_node(arguments=["--disk-quota", "24MiB"])
    time.sleep(3)
    cluster.wait_until_settled()
    for group in groups:
        member.create_group(group, [], history_ms=86_400_000)
    member.save_messages(groups, 64, 4000)
    cluster.kill_nodes(cluster.storage_nodes[2:4])
    stream, payload = Stream(member, 15), encode_payload(os.urandom(4000))
    for _ in range(7):
        outcomes, deadline = collections.Counter(), time.monotonic() + 15
        while time.monotonic() < deadline:
            outcomes += count_outcomes(stream, ({"op": "send", "group": group, "payload": payload} for group in groups))
            time.sleep(0.4)
        print_line(dict(outcomes), "segment MiB of the small host:", small_node.get_segment_mib())
    require(outcomes["storage_full"] > 0, "the small disk is not full")
    assert set(outcomes) <= {"ok", "storage_full"}
    assert_whole_histories(member, groups)
    assert_purge_ends_refusals(member, groups)


def test_histories_under_long_names_stay_whole(start_cluster):
    """5,000 groups with long names get short messages, and 3 get large ones."""

    def create_sends(groups, send_count, payload_bytes):
        payload = encode_payload(bytes(payload_bytes))
        return [{"op": "send", "group": random.choice(groups), "payload": payload} for _ in range(send_count)]

    large_groups = [f"L{index:05}" for index in range(3)]
    small_groups = [f"s{index:05}".ljust(250, "x") for index in range(5000)]
    cluster = start_cluster(3, 1, storage_arguments=["--disk-quota", "32MiB"], is_in_memory=True)
    stream, groups, outcomes = Stream(cluster.member_nodes[0], 15), large_groups + small_groups, collections.Counter()
    for start in range(0, len(groups), 500):
        creation = {"op": "create", "members": [], "history_ms": 86_400_000}
        counts = count_outcomes(stream, (creation | {"group": group} for group in groups[start : start + 500]))
        require(set(counts) == {"ok"}, f"a creation failed: {counts}")
    for _ in range(250):
        outcomes += count_outcomes(stream, create_sends(large_groups, 30, 4000) + create_sends(small_groups, 900, 10))
        time.sleep(0.1)
    assert_whole_histories(cluster.member_nodes[0], groups)
    assert set(outcomes) == {"ok", "storage_full"}
    assert_purge_ends_refusals(cluster.member_nodes[0], groups)


def run_successful_pipeline(node, requests, window=64):
    counts = Stream(node).run_pipeline(requests, window)
    require(set(counts) == {"ok"}, f"a request failed: {counts}")


def split_shard(cluster, node):
    """Loads both halves of the shard. A busy shard splits only while the cluster has more peers than shards."""

    def send_and_check_split():
        with ThreadPoolExecutor(len(groups)) as executor:
            list(executor.map(lambda group: node.try_command("send", group, "--lines", input="x\n" * 50_000), groups))
        return node.get_field("shard_count", "/v1/cluster") == 2

    cluster.add_member()
    # Three hashes are in each half. One group's guaranteed 1 MB/s would be half of the load that a split needs.
    groups = [f"busy-{index}" for index in (0, 1, 3, 2, 8, 11)]
    for group in groups:
        node.create_group(group, [node])
    wait_until(send_and_check_split, "the split", 120)
    run_successful_pipeline(node, ({"op": "purge", "group": group} for group in groups))


def test_history_fills_disk_and_stays_whole_after_split(start_cluster):
    """A shard has the archived former members of a short and of a long group name, and splits between them.

    One half moves to a second host, and a history fills the disk of the half with the short name.
    """

    def count_archived_recipients():
        return sum(value for name, value in node.get_metrics().items() if "archived_recipients" in name)

    quota_mib, former_member_count = 128, 150_000
    # The hashes of "a" and "history" are in the upper half, and that of the long name is in the lower.
    names, arguments = ["a", "x" * 255], ["--disk-quota", f"{quota_mib}MiB"]
    cluster = start_cluster(init_arguments=["--replicas", "1", "--shards", "1"])
    node = cluster.add_node(arguments=arguments)
    for group in names * (former_member_count // 10_000):
        creation = {"op": "create", "group": group, "members": [generate_peer_id() for _ in range(10_000)]}
        run_successful_pipeline(node, [creation, {"op": "delete", "group": group}], window=1)
    wait_until(lambda: count_archived_recipients() >= 2 * former_member_count - 1000, "the archive")
    split_shard(cluster, node)
    cluster.add_node(arguments=arguments)
    wait_until(lambda: count_archived_recipients() <= former_member_count, "the move of one half", 120)
    node.create_group("history", [], history_ms=3_600_000)
    send = {"op": "send", "group": "history", "payload": encode_payload(bytes(4000))}
    while set(counts := Stream(node).run_pipeline([send] * 250)) == {"ok"}:
        assert_whole_histories(node, ["history"])
        time.sleep(0.2)
    assert set(counts) <= {"ok", "storage_full"}
    assert_whole_histories(node, ["history"])
    group = node.get_json("/v1/groups/history")
    # Two thirds of the quota, without the 64 bytes and the name of each former member.
    expected_mib = quota_mib * 2 / 3 - former_member_count * 65 / MIB
    assert group["retained_bytes"] / MIB > 0.9 * expected_mib
