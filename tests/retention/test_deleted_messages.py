"""A deleted message is hidden from every reader at once, and its payload leaves every running node's files."""

import base64
import contextlib
import random
import time

from harness import get_messages, poll_until, require

ERASURE_TIMEOUT_S = 60


def find_payloads(nodes, payloads):
    """Returns each file of `nodes` that has one of `payloads`. A block boundary may divide one, so a part suffices."""
    paths = []
    for path in (path for node in nodes for path in node.data_directory.rglob("*")):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            content = path.read_bytes()
            if any(payload[:32] in content for payload in payloads):
                paths.append(path)
    return paths


def read_history(node):
    """Returns the messages of `room` by sequence, from its backward pages."""
    messages, before = {}, "latest"
    while before is not None:
        page = node.get_json(f"/v1/groups/room/messages?before={before}&limit=1000")
        messages |= {message["sequence"]: message for message in page["messages"]}
        assert page["remaining_count"] == page["messages"][0]["sequence"] - 1
        before = page["next_before"]
    return messages


def test_deleted_payloads_leave_logs_rows_and_sealed_segments(start_cluster):
    arguments = ["--shards=1", "--seal-size=4MiB", "--segment-copies=3", "--replicas=3", "--write-quorum=2"]
    cluster = start_cluster(5, 2, init_arguments=arguments)
    sender, member = cluster.member_nodes
    sender.create_group("room", [member], public=True, history_ms=3_600_000)
    generator, payloads = random.Random(1), {}

    def save_payload(node=sender):
        payload = generator.randbytes(16).hex().encode() * 8
        payloads[node.save_message("room", payload)] = payload

    def count_segments():
        return sum(node.get_metric("shard_segments") for node in cluster.storage_nodes)

    for _ in range(3):
        save_payload()
        sender.save_messages(["room"], 400, 4096)
    sealed_directories = [node.data_directory / "sealed" for node in cluster.storage_nodes]
    require(poll_until(lambda: count_segments() >= 16, 90), "the backlog is not sealed")
    # The checkpoint of the first deletion turns this one into a row.
    save_payload()
    save_payload(cluster.storage_nodes[0])
    expected, (first, second, _, unsealed, foreign) = read_history(member), payloads

    def delete_messages(node, *sequences):
        for sequence in sequences:
            assert find_payloads(cluster.nodes, [payloads[sequence]])
            assert node.call_route("DELETE", f"/v1/groups/room/messages/{sequence}") == {"sequence": sequence}
            expected[sequence] |= {"payload": "", "deleted": True}
            assert read_history(member) == expected

    def assert_erasure(nodes):
        deleted = [payloads[sequence] for sequence, message in expected.items() if message.get("deleted")]
        assert poll_until(lambda: not find_payloads(nodes, deleted), ERASURE_TIMEOUT_S), find_payloads(nodes, deleted)

    assert {path.parent for path in find_payloads(cluster.nodes, [payloads[first]])} & set(sealed_directories)
    assert member.send_http("DELETE", f"/v1/groups/room/messages/{first}")[0] == 403
    start_time = time.monotonic()
    delete_messages(sender, first)
    delete_messages(cluster.storage_nodes[0], foreign)
    assert_erasure(cluster.nodes)
    print(f"erased after {time.monotonic() - start_time:.1f} s")

    # One replica misses the deletions, and the primary is killed before it has erased anything.
    replicas = [node for node in cluster.storage_nodes if node.get_metric("shard_groups")]
    absent_node, *_, primary = sorted(replicas, key=lambda node: bool(node.get_field("primary_shards")))
    cluster.kill_nodes([absent_node])
    delete_messages(sender, second, unsealed)
    cluster.kill_nodes([primary])
    cluster.start_nodes([absent_node, primary])
    cluster.wait_until_settled()
    assert_erasure(cluster.nodes)

    assert read_history(member) == expected
    delivered = get_messages(member.receive_through(dict.fromkeys((("room", sequence) for sequence in expected), b"")))
    assert delivered == {("room", next): base64.b64decode(message["payload"]) for next, message in expected.items()}


def test_replica_erases_a_dropped_message_although_it_has_missed_many_later_deletions(start_cluster):
    cluster = start_cluster(3, 1, init_arguments=["--shards=1", "--replicas=3", "--write-quorum=2"])
    (member,) = cluster.member_nodes
    payload, later_payloads = (random.Random(seed).randbytes(16).hex().encode() * 8 for seed in (1, 2))
    for group in ["room", "kept", "later"]:
        member.create_group(group, [member])
    # The live rows keep an ordinary compaction from rewriting the segment.
    member.save_messages(["kept"], 500, 4096)
    sequence = member.save_message("room", payload)
    member.call_route("DELETE", f"/v1/groups/later/messages/{member.save_message('later', later_payloads)}")
    require(poll_until(lambda: not find_payloads(cluster.nodes, [later_payloads]), 30), "no checkpoint has run")
    absent_node = min(cluster.storage_nodes, key=lambda node: bool(node.get_field("primary_shards")))
    absent_node.stop_process()
    member.call_route("DELETE", f"/v1/groups/room/messages/{sequence}")
    member.run_command("group", "purge", "room")
    for _, later_sequence in member.save_messages(["later"], 300, 4096):
        member.call_route("DELETE", f"/v1/groups/later/messages/{later_sequence}")
    # After a restart, the other replicas lack the log that the absent one needs.
    others = [node for node in cluster.storage_nodes if node is not absent_node]
    cluster.stop_nodes(others)
    require(find_payloads([absent_node], [payload]), "the absent replica lacks the payload")
    cluster.start_nodes(cluster.storage_nodes)
    cluster.wait_until_settled()
    require(absent_node.get_metric("shard_installed_copy_total"), "the absent replica has got no snapshot")
    assert poll_until(lambda: not find_payloads(cluster.nodes, [payload]), ERASURE_TIMEOUT_S)


def test_released_replica_erases_its_log_although_its_node_crashes(start_cluster):
    cluster = start_cluster(4, 1, init_arguments=["--shards=1", "--replicas=3", "--write-quorum=2"])
    (member,) = cluster.member_nodes
    payload = random.Random(1).randbytes(16).hex().encode() * 8
    member.create_group("room", [member])
    # The later records of the log overwrite only its start.
    member.save_messages(["room"], 100, 4096)
    sequence = member.save_message("room", payload)
    replicas = [node for node in cluster.storage_nodes if node.get_metric("shard_groups")]
    node = min(replicas, key=lambda node: bool(node.get_field("primary_shards")))
    require(poll_until(lambda: find_payloads([node], [payload]), 10), "the replica lacks the payload")
    node.kill_process()
    others = [other for other in cluster.storage_nodes if other is not node]
    require(poll_until(lambda: all(other.get_metric("shard_groups") for other in others), 60), "no substitute")
    # An unfinished substitute would give way to the returning replica.
    cluster.wait_until_settled()
    node.start()
    require(poll_until(lambda: not node.get_metric("shard_groups"), 60), "the replica is not released")
    time.sleep(1)
    node.kill_process()
    member.call_route("DELETE", f"/v1/groups/room/messages/{sequence}")
    node.start()
    assert poll_until(lambda: not find_payloads(cluster.nodes, [payload]), ERASURE_TIMEOUT_S)


def check_erasure_after_lost_manifests(cluster, is_replaced):
    (sender,), payload = cluster.member_nodes, random.Random(1).randbytes(64).hex().encode()
    sender.create_group("room", [], history_ms=3_600_000)
    sequence = sender.save_message("room", payload)

    def list_replicas():
        return [node for node in cluster.storage_nodes if node.is_running() and node.get_metric("shard_groups")]

    require(poll_until(lambda: len(list_replicas()) == 3, 30), "the shard lacks replicas")
    node = next(node for node in list_replicas() if not node.get_field("primary_shards"))
    require(poll_until(lambda: find_payloads([node], [payload]), 30), f"{node} lacks the payload")
    cluster.kill_nodes([node])
    if is_replaced:
        require(poll_until(lambda: len(list_replicas()) == 3, 60), f"the replica of {node} is not replaced")
        node.arguments += ["--no-storage"]
    for name in ["manifest-0", "manifest-1"]:
        (node.data_directory / "shards" / name).write_bytes(bytes(4096))
    cluster.start_nodes([node])
    cluster.wait_until_settled()

    sender.call_route("DELETE", f"/v1/groups/room/messages/{sequence}")
    is_erased = poll_until(lambda: not find_payloads(cluster.nodes, [payload]), ERASURE_TIMEOUT_S)
    assert is_erased, find_payloads(cluster.nodes, [payload])


def test_deleted_payload_leaves_a_storage_that_was_set_aside(start_cluster):
    check_erasure_after_lost_manifests(start_cluster(3, 1, init_arguments=["--shards=1"]), is_replaced=False)


def test_deleted_payload_leaves_a_storage_that_was_set_aside_on_a_node_without_replicas(start_cluster):
    cluster = start_cluster(4, 1, init_arguments=["--shards=1", "--replicas=3", "--write-quorum=2"])
    check_erasure_after_lost_manifests(cluster, is_replaced=True)
